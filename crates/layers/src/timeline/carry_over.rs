//! Keeps what a new owner has ingested beyond the manifest that it starts from.
//!
//! If the acceptors are lost, that is the last copy. It cannot be kept as it is: it overlaps the
//! manifest, and its chains were measured against other runs. So it is ingested again, from here.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use silt_base::{Change, Error, Lsn, Result, planted};

use super::{Core, Snapshot};
use crate::Batch;
use crate::compaction::{Merged, erasures_of};
use crate::memtable::Memtable;
use crate::run::Run;

/// A stretch is about one memtable's worth. Only a giant record makes it this many times more.
const STRETCH_EXCESS_MAX: usize = 4;

type Changes = Vec<(Lsn, Change)>;

impl Core {
    /// Adds to `next` as much as it can of what is local and later. The caller holds `publishing`.
    pub(super) async fn carry_over(&self, next: &mut Snapshot) {
        let current = self.snapshot();
        let is_cut =
            current.stored_upto < next.stored_upto && next.stored_upto < current.open.ingested();
        // A timeline that is known to be deleted leaves records out.
        let is_whole = current.kept.horizon != Lsn::MAX && next.kept.horizon != Lsn::MAX;
        if is_cut
            && is_whole
            && !planted::is_on("new-owner-drops-its-ingest")
            && let Err(error) = self.ingest_into(next, &current).await
        {
            tracing::warn!(%error, "{} drops what is not uploaded, to ingest it again", self.home);
        }
    }

    /// Works on a twin, which has locks of its own and is seen by no read.
    async fn ingest_into(&self, next: &mut Snapshot, current: &Snapshot) -> Result<()> {
        let twin =
            Core::new(self.shared.clone(), self.home, self.parent.clone(), self.start, None)?;
        twin.update(|snapshot| *snapshot = next.clone());
        for run in &current.spilled {
            let stretches = run.raw_bytes() / self.shared.tuning.memtable_bytes as u64 + 1;
            let length = run.upto.since(run.after).div_ceil(stretches);
            for limit in (1..=stretches).map(|count| run.upto.min(run.after + count * length)) {
                let changes = twin.changes_of(run, next.open.after..limit).await?;
                // Only the positions of changes, and the run's end, are known to be records' ends.
                twin.take(changes, (limit == run.upto).then_some(limit), next).await?;
            }
        }
        for memtable in current.frozen.iter().chain([&current.open]) {
            let end = memtable.ingested();
            twin.take(changes_in(memtable, next.open.after..end), Some(end), next).await?;
        }
        Ok(())
    }

    /// Those after the first position of `stretch`, up to the second.
    async fn changes_of(&self, run: &Arc<Run>, stretch: Range<Lsn>) -> Result<Changes> {
        if stretch.is_empty() {
            return Ok(Vec::new());
        }
        let runs = std::slice::from_ref(run);
        let erasures = erasures_of(self, runs).await?.into_iter();
        let erasures = erasures.filter(|it| is_within(it.position, &stretch));
        let mut changes =
            Vec::from_iter(erasures.map(|it| (it.position, Change::Erase(it.range()))));
        let mut room = STRETCH_EXCESS_MAX * self.shared.tuning.memtable_bytes;
        let mut entries = Merged::open(self, runs).await?;
        while let Some(entry) = entries.next().await? {
            if is_within(entry.position, &stretch) {
                let left = room.checked_sub(entry.bytes.len());
                room = left.ok_or_else(|| Error::busy("a record is too large for memory"))?;
                let value = entry.kind.join(Bytes::copy_from_slice(&entry.bytes));
                changes.push((entry.position, Change::Write(entry.key, value)));
            }
        }
        Ok(changes)
    }

    /// Ingests and flushes `changes`, and only then makes `next` the result.
    async fn take(
        self: &Arc<Self>,
        mut changes: Changes,
        end: Option<Lsn>,
        next: &mut Snapshot,
    ) -> Result<()> {
        let mut batch = Batch::new(next.open.after);
        changes.sort_by_key(|(position, _)| *position);
        changes.into_iter().for_each(|(position, change)| batch.push(position, change));
        batch.advance(end.unwrap_or_default());
        {
            let _appending = self.appending.lock().await;
            self.insert(&self.snapshot(), &batch)?;
        }
        self.flush().await?;
        let result = self.snapshot();
        if result.manifest != next.manifest || result.open.after != batch.end() {
            return Err(Error::conflict("it was reloaded meanwhile"));
        }
        *next = Snapshot::clone(&result);
        // The twin goes on with a memtable of its own.
        next.open = Memtable::new(batch.end(), self.shared.unflushed.empty_charge()).into();
        Ok(())
    }
}

fn changes_in(memtable: &Memtable, stretch: Range<Lsn>) -> Changes {
    let contents = memtable.contents.read();
    let erasures = contents.erasures.iter().filter(|it| is_within(it.position, &stretch));
    let writes = contents.entries().filter(|it| is_within(it.position, &stretch)).map(|entry| {
        let value = entry.kind.join(Bytes::copy_from_slice(entry.bytes));
        (entry.position, Change::Write(entry.key, value))
    });
    erasures.map(|it| (it.position, Change::Erase(it.range()))).chain(writes).collect()
}

fn is_within(position: Lsn, stretch: &Range<Lsn>) -> bool {
    stretch.start < position && position <= stretch.end
}
