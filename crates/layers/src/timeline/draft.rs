//! Ingests one record whose changes do not fit in memory, such as the copy of a database.
//!
//! Nor need they fit on the disk. They come in the order of their keys, so each layer is final when
//! it is made, and an owner uploads it at once if the disk is short. A reader gets the
//! record with the owner's next manifest, unless it may overflow.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use silt_base::{Change, Error, ErrorKind, Key, Lsn, Result, Value, planted};

use super::{Core, Snapshot, Uploads};
use crate::Tuning;
use crate::background::{Turn, blocking};
use crate::erasures::Erasures;
use crate::format::{NewLayer, RunWriter};
use crate::memtable::Memtable;
use crate::sorted_run::SortedRun;
use crate::storage::Layer;
use crate::version::{Entry, Kind};

/// How long a draft keeps its turn while it waits for changes.
const IDLE_TURN_MAX: Duration = Duration::from_secs(2);

/// The changes so far of the record that follows a timeline's ingested position. Reads do not see
/// them, and dropping the draft drops them. After an error, start afresh.
pub struct Draft {
    writer: RunWriter,
    erasures: Erasures,
    /// The writes that it began with, by key, until the ascending ones pass them.
    waiting: VecDeque<(Key, Value)>,
    /// The key that was added last.
    last_key: Option<Key>,
    layers: Layers,
    /// A draft holds a layer in memory, so only a few make one at a time. Invariant: without a turn,
    /// `writer` holds no version.
    turn: Option<Turn>,
}

/// A draft's finished layers. All are spilled until one is uploaded, and then all are uploaded.
struct Layers {
    core: Arc<Core>,
    after: Lsn,
    position: Lsn,
    spilled: Vec<Arc<Layer>>,
    uploads: Option<Uploads>,
}

/// A record that a reader had no room for.
#[derive(Clone, Copy)]
pub(super) struct Oversized {
    position: Lsn,
    /// It takes at least this much.
    bytes: u64,
}

impl Draft {
    pub(super) async fn begin(
        core: Arc<Core>,
        after: Lsn,
        position: Lsn,
        first: &[Change],
    ) -> Result<Self> {
        // A reader does not make the same layers again only to run out of room again.
        let oversized = core.awaits_owner(&core.snapshot());
        let oversized = oversized.filter(|_| !core.may_overflow(&core.snapshot()));
        if oversized.is_some_and(|known| known.bytes > core.shared.spill.room_for_draft(0)) {
            return Err(core.only_for_owner(position));
        }
        let turn = Some(core.shared.draft_turns.take(core.tenant()).await);
        let (mut erasures, mut waiting) = (Erasures::default(), Vec::new());
        for change in first.iter().filter(|change| core.concerns(change)) {
            match change {
                Change::Write(key, value) => waiting.push((*key, value.clone())),
                Change::Erase(range) => erasures.insert(range, position),
            }
        }
        waiting.sort_by_key(|(key, _)| *key);
        let tuning = core.shared.tuning;
        let layer_bytes = tuning.layer_bytes.min(tuning.memtable_bytes);
        Ok(Self {
            writer: RunWriter::new(
                Tuning { layer_bytes, ..tuning },
                core.shared.cluster_version(),
                core.shard(),
                erasures.sorted(),
            ),
            erasures,
            waiting: waiting.into(),
            last_key: None,
            layers: Layers { core, after, position, spilled: Vec::new(), uploads: None },
            turn,
        })
    }

    /// Adds writes whose keys ascend, from call to call too.
    ///
    /// `Busy` if they fit nowhere: the timeline is then behind, until it has an owner here or has
    /// adopted a manifest with the record. `Conflict` if it has moved or changed hands.
    pub async fn add(&mut self, changes: &[Change]) -> Result<()> {
        if self.layers.core.snapshot().open.ingested() != self.layers.after {
            return Err(self.layers.moved());
        }
        for change in changes {
            let (key, value) = match change {
                Change::Write(key, value) if Some(*key) > self.last_key => (*key, value),
                _ => return Err(Error::invalid("the changes of a large record are out of order")),
            };
            self.last_key = Some(key);
            if self.layers.core.concerns(change) {
                self.write_waiting(key).await?;
                self.write(key, value).await?;
            }
        }
        Ok(())
    }

    /// Waits for `changes`, the work that yields the next ones. If that takes long, the layer that
    /// is in memory ends early and the turn is given back, so that reads which hang keep no other
    /// record waiting. It fails as [`Self::add`] does.
    pub async fn wait_for<T>(&mut self, changes: impl Future<Output = T>) -> Result<T> {
        let mut changes = pin!(changes);
        if let Ok(in_time) = tokio::time::timeout(IDLE_TURN_MAX, &mut changes).await {
            return Ok(in_time);
        }
        let step_down = async {
            if let Some(layer) = self.writer.cut() {
                Box::pin(self.layers.keep(layer)).await?;
            }
            self.turn.take_if(|_| !planted::is_on("hung-draft-keeps-its-turn"));
            Ok(())
        };
        tokio::try_join!(step_down, changes.map(Ok)).map(|((), late)| late)
    }

    /// Makes the whole record visible at once. It fails as [`Self::add`] does.
    pub async fn commit(mut self) -> Result<()> {
        self.write_waiting(Key::MAX).await?;
        self.take_turn().await;
        let Self { writer, mut layers, turn, .. } = self;
        for layer in writer.finish() {
            layers.keep(layer).await?;
        }
        // What follows may wait for reads.
        drop(turn);
        let core = layers.core.clone();
        core.shared.threads.run(layers.install()).await.map_err(as_conflict)
    }

    async fn write_waiting(&mut self, upto: Key) -> Result<()> {
        while self.waiting.front().is_some_and(|(key, _)| *key <= upto)
            && let Some((key, value)) = self.waiting.pop_front()
        {
            self.write(key, &value).await?;
        }
        Ok(())
    }

    async fn write(&mut self, key: Key, value: &Value) -> Result<()> {
        let Layers { after, position, .. } = self.layers;
        let (mut kind, mut bytes) = Kind::split(value);
        let mut image = None;
        if kind == Kind::Delta && self.erasures.latest(key, position).is_none() {
            let core = self.layers.core.clone();
            let look_up = core.image_in_place_of(key, after, (position, bytes));
            image = Box::pin(self.wait_for(look_up)).await??;
        }
        if let Some(image) = &image {
            (kind, bytes) = (Kind::Image, image);
        }
        let entry = Entry { key, position, kind, bytes, follows: None, depth: kind.depth() };
        self.take_turn().await;
        while let Some(layer) = self.writer.cut_before(&entry) {
            Box::pin(self.layers.keep(layer)).await?;
            // Queues again, so that no record waits for the whole of another.
            self.turn = None;
            self.take_turn().await;
        }
        self.writer.push(&entry);
        Ok(())
    }

    async fn take_turn(&mut self) {
        if self.turn.is_none() {
            let core = &self.layers.core;
            self.turn = Some(core.shared.draft_turns.take(core.tenant()).await);
        }
    }
}

impl Layers {
    async fn keep(&mut self, layer: NewLayer) -> Result<()> {
        let (core, record, bytes) = (self.core.clone(), layer.record.clone(), layer.bytes.clone());
        let uploads = match &mut self.uploads {
            Some(uploads) => uploads,
            None => {
                let held: u64 = self.spilled.iter().map(|layer| layer.record.bytes()).sum();
                let needed = held + record.bytes();
                let has_room = needed <= core.shared.spill.room_for_draft(held);
                if !has_room && core.may_overflow(&core.snapshot()) {
                    self.spilled.push(core.overflow(&layer).await?);
                    return Ok(());
                }
                if has_room && self.spill(layer).await {
                    return Ok(());
                }
                let uploads = self.upload_spilled(needed).await.map_err(as_conflict)?;
                self.uploads.insert(uploads)
            }
        };
        uploads.put(record, bytes, false).await.map_err(as_conflict)
    }

    /// Returns whether the disk took the layer.
    async fn spill(&mut self, layer: NewLayer) -> bool {
        let core = self.core.clone();
        let _turn = self.core.shared.local_turns.take(core.tenant()).await;
        let spilled = blocking(move || core.spill(layer)).await;
        let spilled = spilled.inspect_err(|error| tracing::warn!(%error, "cannot spill a layer"));
        spilled.map(|layer| self.spilled.push(layer)).is_ok()
    }

    /// Leaves the disk, which has no room for `needed` bytes.
    async fn upload_spilled(&mut self, needed: u64) -> Result<Uploads> {
        let Self { core, position, .. } = &*self;
        let Some(owner) = core.owner() else {
            *core.oversized.lock() = Some(Oversized { position: *position, bytes: needed });
            return Err(core.only_for_owner(*position));
        };
        // The next manifest deletes what an earlier attempt has uploaded.
        core.request_upkeep();
        owner.hold(*position).await?;
        let mut uploads = owner.uploads();
        for layer in std::mem::take(&mut self.spilled) {
            // A spilled layer that is lost can be made again.
            let read = layer.read_whole(&self.core.shared.objects).await;
            uploads.put(layer.record.clone(), read.map_err(Error::busy)?.0, false).await?;
        }
        Ok(uploads)
    }

    /// Puts the layers behind all else that the timeline holds.
    async fn install(self) -> Result<()> {
        let Self { core, after, position, .. } = &self;
        let open = Memtable::new(*position, core.shared.unflushed.empty_charge()).into();
        core.flush().await?;
        if let Some(uploads) = &self.uploads {
            uploads.owner().store_spilled().await?;
        }
        let _appending = core.appending.lock().await;
        let is_installed = match &self.uploads {
            None => core.update(|snapshot| {
                let is_next = self.is_next_in(snapshot);
                if is_next {
                    snapshot.spilled.push(SortedRun::new(*after, *position, self.spilled.clone()));
                    snapshot.open = open;
                }
                is_next
            }),
            // A later owner epoch may have deleted the layers as orphans, so only this one may list them.
            Some(uploads) => uploads.owner().update(|snapshot| {
                let is_next = self.is_next_in(snapshot) && snapshot.stored_upto == *after;
                if is_next {
                    uploads.append_to(snapshot, *after, *position, None);
                    snapshot.open = open;
                }
                is_next
            })?,
        };
        core.request_upkeep();
        is_installed.then_some(()).ok_or_else(|| self.moved())
    }

    /// Whether the snapshot's runs end where the record begins, and it has nothing after them.
    fn is_next_in(&self, snapshot: &Snapshot) -> bool {
        self.position > self.after
            && snapshot.frozen.is_empty()
            && snapshot.open.after == self.after
            && snapshot.open.contents.read().written == self.after
    }

    fn moved(&self) -> Error {
        Error::conflict(format_args!("{} is not at {}", self.core.home, self.after))
    }
}

impl Core {
    /// The record that ingest cannot pass while this is a reader.
    pub(super) fn awaits_owner(&self, snapshot: &Snapshot) -> Option<Oversized> {
        let oversized = *self.oversized.lock();
        oversized
            .filter(|it| snapshot.ownership.is_none() && snapshot.open.ingested() < it.position)
    }

    fn only_for_owner(&self, position: Lsn) -> Error {
        Error::busy(format_args!(
            "the record at {position} of {} is too large for the local disk, and waits for the \
             shard's owner to upload it",
            self.home
        ))
    }
}

/// To lose the shard ends the draft, but not ingest.
fn as_conflict(error: Error) -> Error {
    if error.kind() == ErrorKind::Superseded { Error::conflict(error) } else { error }
}
