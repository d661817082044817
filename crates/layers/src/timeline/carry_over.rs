//! Adopts a manifest, and keeps what was ingested beyond it.
//!
//! If the acceptors are lost, that is the last copy. It cannot be kept as it is: it overlaps the
//! manifest, and its chains were measured against other runs. So it is ingested again, from here.
//! That goes for a deposed owner's last uploads too, which its successor's manifest may not list, and
//! for a reader that has adopted those.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use silt_base::{Change, Error, Lsn, Result, planted};

use super::{Core, Ownership, Snapshot};
use crate::Batch;
use crate::compaction::{Destination, Merged, Output, erasures_of};
use crate::erasures::Erasures;
use crate::memtable::Memtable;
use crate::sorted_run::SortedRun;
use crate::storage::Layer;
use crate::version::{Entry, Kind};

/// A stretch is about one memtable's worth. One that has this many times more is divided.
const STRETCH_EXCESS_MAX: usize = 4;
/// Each stretch reads all of its run. A run that would have more is divided into this many runs first.
const STRETCHES_MAX: u64 = 8;

type Changes = Vec<(Lsn, Change)>;

/// What a run has in a stretch of LSNs.
enum Gathered {
    All(Changes),
    /// It does not fit in memory. `middle` is the end of a record amid it.
    TooMuch {
        middle: Lsn,
    },
}

/// The next snapshot, as far as it has been made. No read sees it.
struct Successor<'a> {
    core: &'a Core,
    /// Its open memtable is empty.
    next: Snapshot,
    /// Whether the disk has failed it, so that it spills to object storage.
    may_overflow: bool,
}

impl Core {
    /// Replaces the snapshot with `next`, which is a manifest's. If that would lose what is ingested
    /// and intact, it fails and changes nothing. The caller holds `publishing`.
    pub(super) fn adopt(
        &self,
        next: Snapshot,
        ownership: Option<Arc<Ownership>>,
    ) -> BoxFuture<'_, Result<()>> {
        let adopt = async move {
            self.update(|current| doubt_beyond(current, next.stored_upto));
            let mut successor = Successor { core: self, next, may_overflow: false };
            let (mut pause, mut outcome) = (None, None);
            while !self.update(|current| replace(current, &successor.next, &ownership)) {
                match outcome {
                    None => {}
                    // Ingest has gone on meanwhile, and must wait for the rest.
                    Some(Ok(())) if pause.is_none() => pause = Some(self.reloading.write().await),
                    Some(Ok(())) => {}
                    Some(Err(_)) if !successor.may_overflow => successor.may_overflow = true,
                    Some(Err(error)) => {
                        let home = self.home;
                        return Err(Error::unavailable(format_args!(
                            "{home} cannot keep what is not uploaded, so it stays as it is: {error}"
                        )));
                    }
                }
                if planted::is_on("damage-is-found-amid-a-reload") {
                    self.discard_local(&Error::damaged("as if by a read on another thread"));
                }
                outcome = Some(successor.catch_up(&self.snapshot()).await);
            }
            Ok(())
        };
        adopt.boxed()
    }
}

/// Has the stored runs beyond `position` count as unconfirmed, since a later manifest goes only that
/// far. They are a deposed owner's, whose manifest holds them.
fn doubt_beyond(current: &mut Snapshot, position: Lsn) {
    let end = current.unconfirmed.first().map_or(current.stored_upto, |run| run.after);
    // Below its horizon a run lacks some changes, and folded runs are out of order.
    let in_order_from = current.kept.horizon.max(SortedRun::folded_upto(&current.stored));
    if end <= position || in_order_from > position {
        return;
    }
    let (mut runs, mut after) = (Vec::new(), position);
    for run in current.stored.iter().filter(|run| run.complete_upto > position && run.after < end) {
        let held = run.layers.iter().map(|layer| Layer::held(layer.home, layer.record.clone()));
        let upto = run.complete_upto.min(end);
        runs.push(SortedRun::with_bounds(after, upto, run.holds_upto, held.collect()));
        after = upto;
    }
    runs.extend((after < end).then(|| SortedRun::new(after, end, Vec::new())));
    current.unconfirmed.splice(..0, runs);
}

/// Whether `current` has more to carry over, and has it from where `next` ends.
fn must_catch_up(current: &Snapshot, next: &Snapshot) -> bool {
    let local_after = current.unconfirmed.first().map_or(current.stored_upto, |run| run.after);
    let is_cut = current.stored_upto != next.stored_upto
        && (local_after..current.open.ingested()).contains(&next.open.after);
    is_cut && is_whole(current) && is_whole(next)
}

/// A timeline that is known to be deleted leaves records out, which another snapshot may not know.
fn is_whole(snapshot: &Snapshot) -> bool {
    snapshot.kept.horizon != Lsn::MAX
}

/// Returns false, and does nothing, if `next` must first catch up.
fn replace(current: &mut Snapshot, next: &Snapshot, ownership: &Option<Arc<Ownership>>) -> bool {
    if must_catch_up(current, next) {
        return false;
    }
    let mut next = Snapshot { ownership: ownership.clone(), ..next.clone() };
    if current.stored_upto == next.stored_upto && is_whole(current) {
        next.spilled = std::mem::take(&mut current.spilled);
        next.frozen = std::mem::take(&mut current.frozen);
        next.open = current.open.clone();
    }
    *current = next;
    true
}

impl Successor<'_> {
    /// After a failure, another call takes up the rest.
    async fn catch_up(&mut self, current: &Snapshot) -> Result<()> {
        // A read may have discarded the local copies since `replace` looked, which leaves a gap.
        if !must_catch_up(current, &self.next) {
            return Ok(());
        }
        for run in current.unconfirmed.iter().chain(&current.spilled) {
            self.take_run(run.clone(), run.complete_upto).await?;
        }
        for memtable in current.frozen.iter().chain([&current.open]) {
            let end = memtable.ingested();
            self.take(changes_in(memtable, self.next.open.after..end), Some(end)).await?;
        }
        Ok(())
    }

    /// Only `end`, and the positions of changes, are known to be records' ends.
    async fn take_run(&mut self, run: Arc<SortedRun>, end: Lsn) -> Result<()> {
        let memtables = run.raw_bytes() / self.core.shared.tuning.memtable_bytes as u64 + 1;
        let stretches = memtables.min(STRETCHES_MAX);
        let length = run.complete_upto.since(run.after).div_ceil(stretches);
        let limits = (1..=stretches).map(|count| run.complete_upto.min(run.after + count * length));
        let mut limits = Vec::from_iter(limits.rev());
        let mut after = self.next.open.after.max(run.after);
        while let Some(limit) = limits.pop() {
            if limit <= after {
                continue;
            }
            if memtables > STRETCHES_MAX && limit > after + 1 {
                let part =
                    SortedRun::new(after, limit, self.copy(&run, after..limit, false).await?);
                // A large record is in a part of each size, and the disk must not hold them all.
                if part.raw_bytes() > run.raw_bytes() / 2 {
                    let rest = SortedRun::new(
                        limit,
                        run.complete_upto,
                        self.copy(&run, limit..run.complete_upto, false).await?,
                    );
                    drop(run);
                    self.take_part(part, end).await?;
                    return self.take_part(rest, end).await;
                }
                self.take_part(part, end).await?;
                after = limit;
                continue;
            }
            match self.gather(&run, after..limit).await? {
                Gathered::All(changes) => {
                    self.take(changes, (limit == end).then_some(limit)).await?;
                }
                Gathered::TooMuch { .. } if limit == after + 1 => {
                    self.take_large_record(&run, limit).await?;
                }
                Gathered::TooMuch { middle } => {
                    limits.extend([limit, middle, Lsn(middle.0 - 1)]);
                    continue;
                }
            }
            after = limit;
        }
        Ok(())
    }

    /// Names the future's type, which recursion needs.
    fn take_part(&mut self, part: Arc<SortedRun>, end: Lsn) -> BoxFuture<'_, Result<()>> {
        self.take_run(part, end).boxed()
    }

    /// The changes after the first position of `stretch`, up to the second.
    async fn gather(&self, run: &Arc<SortedRun>, stretch: Range<Lsn>) -> Result<Gathered> {
        let runs = std::slice::from_ref(run);
        let erasures = erasures_of(self.core, runs).await?.into_iter();
        let erasures = erasures.filter(|it| is_within(it.position, &stretch));
        let mut changes =
            Vec::from_iter(erasures.map(|it| (it.position, Change::Erase(it.range()))));
        let mut room = STRETCH_EXCESS_MAX * self.core.shared.tuning.memtable_bytes;
        let mut entries = Merged::open(self.core, runs).await?;
        while let Some(entry) = entries.next().await? {
            if is_within(entry.position, &stretch) {
                let value = entry.kind.join(Bytes::copy_from_slice(&entry.bytes));
                changes.push((entry.position, Change::Write(entry.key, value)));
                let Some(left) = room.checked_sub(entry.bytes.len()) else {
                    changes.sort_unstable_by_key(|(position, _)| *position);
                    return Ok(Gathered::TooMuch { middle: changes[changes.len() / 2].0 });
                };
                room = left;
            }
        }
        Ok(Gathered::All(changes))
    }

    /// Ingests and flushes `changes`, and only then makes `next` the result.
    async fn take(&mut self, mut changes: Changes, end: Option<Lsn>) -> Result<()> {
        let mut batch = Batch::new(self.next.open.after);
        changes.sort_by_key(|(position, _)| *position);
        changes.into_iter().for_each(|(position, change)| batch.push(position, change));
        batch.advance(end.unwrap_or_default());
        let twin = self.twin()?;
        {
            let _appending = twin.appending.lock().await;
            twin.insert(&twin.snapshot(), &batch)?;
        }
        twin.flush().await?;
        let result = twin.snapshot();
        if result.manifest != self.next.manifest || result.open.after != batch.end() {
            return Err(Error::conflict("it was reloaded meanwhile"));
        }
        self.next = Snapshot::clone(&result);
        Ok(())
    }

    /// Copies the record at `position` to a run of its own.
    async fn take_large_record(&mut self, run: &Arc<SortedRun>, position: Lsn) -> Result<()> {
        let layers = self.copy(run, Lsn(position.0 - 1)..position, true).await?;
        self.next.spilled.push(SortedRun::new(self.next.open.after, position, layers));
        self.next.open = self.empty_after(position);
        Ok(())
    }

    /// Spills what `run` has in `stretch`, without what it knows of chains. If that `is_next_record`,
    /// it is not ingested again, so its chains are cut here.
    async fn copy(
        &self,
        run: &Arc<SortedRun>,
        stretch: Range<Lsn>,
        is_next_record: bool,
    ) -> Result<Vec<Arc<Layer>>> {
        let (twin, runs, mut layers) = (self.twin()?, std::slice::from_ref(run), Vec::new());
        let mut erasures = erasures_of(self.core, runs).await?;
        erasures.retain(|erasure| is_within(erasure.position, &stretch));
        let erased = Erasures::from(erasures.clone());
        let mut output = Output::new(&twin, runs, erasures, Destination::Spill(&mut layers)).await;
        let mut entries = Merged::open(self.core, runs).await?;
        while let Some(mut entry) = entries.next().await? {
            let Entry { key, position, kind, .. } = entry;
            if !is_within(position, &stretch) {
                continue;
            }
            if is_next_record && kind == Kind::Delta && erased.latest(key, position).is_none() {
                let look_up =
                    twin.image_in_place_of(key, self.next.open.after, (position, &entry.bytes));
                if let Some(image) = output.without_turn(Box::pin(look_up)).await? {
                    (entry.kind, entry.bytes) = (Kind::Image, image);
                }
            }
            output.push(&Entry { follows: None, depth: entry.kind.depth(), ..entry }).await?;
        }
        output.finish().await?;
        Ok(layers)
    }

    /// A timeline that holds `next`, and has locks of its own.
    fn twin(&self) -> Result<Arc<Core>> {
        let Core { shared, home, parent, start, last_manifest, .. } = self.core;
        let twin = Core::new(shared.clone(), *home, parent.clone(), *start, last_manifest.clone())?;
        let open = self.empty_after(self.next.open.after);
        twin.update(|snapshot| *snapshot = Snapshot { open, ..self.next.clone() });
        twin.allows_overflow.store(self.may_overflow, Relaxed);
        Ok(twin)
    }

    fn empty_after(&self, position: Lsn) -> Arc<Memtable> {
        Memtable::new(position, self.core.shared.unflushed.empty_charge()).into()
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
