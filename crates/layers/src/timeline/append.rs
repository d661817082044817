//! Ingest: inserts a batch, cuts the chains that it made too long, and only then shows it to reads.

use std::sync::Arc;

use parking_lot::RwLockWriteGuard;
use silt_base::{Change, Error, Lsn, Result};

use super::{Core, Snapshot};
use crate::Batch;

/// Reads of the memtable get a turn after this many insertions.
const CHANGES_PER_LOCK: usize = 256;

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
        let changes = batch.changes_after(contents.written)?;
        let last = snapshot.last_needed();
        let changes = &changes[..changes.partition_point(|(position, _)| *position <= last)];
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
}

impl Snapshot {
    /// Nobody reads a deleted timeline beyond its last point, and cleanup may have dropped what later
    /// records apply to.
    pub(super) fn last_needed(&self) -> Lsn {
        match self.kept.horizon {
            Lsn::MAX => self.kept.points.last().copied().unwrap_or_default(),
            _ => Lsn::MAX,
        }
    }
}
