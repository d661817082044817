//! Ingest: inserts a batch, cuts the chains that it made too long, and only then shows it to reads.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::RwLockWriteGuard;
use silt_base::{Change, Error, ErrorKind, Key, Lsn, Result};

use super::{Core, Snapshot};
use crate::Batch;
use crate::memtable::{Memtable, Obstacle};
use crate::metrics::METRICS;

/// Reads of the memtable get a turn after this many insertions.
const CHANGES_PER_LOCK: usize = 256;
/// How many keys may wait for layers at once while their chains are measured or cut.
const KEYS_AT_ONCE: usize = 32;

impl Core {
    pub(super) async fn append(self: &Arc<Self>, batch: &Batch) -> Result<()> {
        self.slow_down(batch).await;
        self.wait_for_room().await?;
        let _appending = self.appending.lock().await;
        let snapshot = self.snapshot();
        let memtable = snapshot.open.clone();
        self.insert(&snapshot, batch)?;
        drop(snapshot);
        let settled = self.settle(&memtable).await;
        if !Arc::ptr_eq(&memtable, &self.snapshot().open) {
            return Err(Error::conflict(format_args!("{} was reloaded during ingest", self.home)));
        }
        settled?;
        if memtable.weight() >= self.shared.tuning.memtable_bytes as u64 {
            self.freeze_settled(&memtable);
            self.request_flush();
        }
        Ok(())
    }

    pub(super) fn insert(self: &Arc<Self>, snapshot: &Snapshot, batch: &Batch) -> Result<()> {
        let chain_max = self.shared.tuning.chain_max;
        let was_weightless = snapshot.open.weight() == 0;
        let mut contents = snapshot.open.contents.write();
        let mut changes = batch.changes_after(contents.written)?;
        if snapshot.kept.horizon == Lsn::MAX {
            // Nobody reads a deleted timeline beyond its last point, and cleanup may have dropped
            // what later records apply to.
            let last = snapshot.kept.points.last().copied().unwrap_or_default();
            changes = &changes[..changes.partition_point(|(position, _)| *position <= last)];
        }
        for some in changes.chunks(CHANGES_PER_LOCK) {
            for (position, change) in some {
                if self.concerns(change) {
                    contents.insert(*position, change, chain_max);
                }
            }
            RwLockWriteGuard::bump(&mut contents);
        }
        contents.written = contents.written.max(batch.end());
        contents.recharge();
        drop(contents);
        if was_weightless && snapshot.open.weight() > 0 {
            self.shared.writers.add(self, &snapshot.open);
        }
        Ok(())
    }

    pub(super) fn concerns(&self, change: &Change) -> bool {
        match change {
            Change::Write(key, _) => self.shard().holds(*key),
            Change::Erase(_) => true,
        }
    }

    /// Bounds the chain of every version inserted, then raises the ingested position. If it fails
    /// or is cancelled, the next call takes up the rest. The caller holds `appending`.
    pub(super) async fn settle(self: &Arc<Self>, memtable: &Memtable) -> Result<()> {
        let keys = memtable.contents.read().unsettled.clone();
        let settle_key = |key| self.settle_key(memtable, key);
        stream::iter(keys).map(Ok).try_for_each_concurrent(KEYS_AT_ONCE, settle_key).await?;
        let mut contents = memtable.contents.write();
        contents.unsettled.clear();
        assert!([memtable.after, contents.ingested, contents.written].is_sorted());
        contents.ingested = contents.written;
        contents.recharge();
        drop(contents);
        self.announce(&self.snapshot.read());
        Ok(())
    }

    async fn settle_key(self: &Arc<Self>, memtable: &Memtable, key: Key) -> Result<()> {
        let chain_max = self.shared.tuning.chain_max;
        loop {
            let obstacle = memtable.contents.write().settle(key, chain_max);
            match obstacle {
                None => return Ok(()),
                Some(Obstacle::Inheritance) => {
                    let measured = self.unless_damaged(self.measure(key, memtable.after).await)?;
                    let (newest, depth) = measured.unwrap_or((None, chain_max));
                    memtable.contents.write().inherit(key, newest, depth);
                }
                Some(Obstacle::LongChain(position)) => {
                    let image = self.unless_damaged(self.rebuild(key, position).await)?.flatten();
                    METRICS.chain_images.inc_by(u64::from(image.is_some()));
                    memtable.contents.write().cut_chain(key, image.as_deref());
                }
            }
        }
    }

    /// A key that cannot be read keeps its records as they are, and holds up no other.
    fn unless_damaged<T>(&self, outcome: Result<T>) -> Result<Option<T>> {
        match outcome {
            Err(error) if error.kind() == ErrorKind::Damaged => {
                METRICS.failed_images.inc();
                tracing::warn!(%error, "{} leaves a chain of records uncut", self.home);
                Ok(None)
            }
            outcome => outcome.map(Some),
        }
    }
}
