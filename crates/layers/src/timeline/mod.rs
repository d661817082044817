//! One shard of one timeline: its handle, and the ways in which its contents change.
//!
//! Locks are taken in this order: a draft turn or the right to clean, a stored run's claim, a merge
//! turn, `appending` or `flushing`, `publishing`, a local or upload turn, and last the snapshot's,
//! which is never held across a wait. A read may take `publishing`, to reload.

mod append;
mod background;
mod carry_over;
mod draft;
mod flush;
mod owner;
mod owner_epoch;
mod parts;
mod prefetch;
mod pressure;
mod reload;
mod resident;
mod settle;
mod snapshot;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::{Either, select, try_join};
use parking_lot::RwLock;
use silt_base::{Change, Error, Generation, Key, KeyRange, KeySet, Lsn, Result, Shard, TenantId};
use silt_objects::Objects;
use tokio::sync::{Mutex, watch};

pub use self::draft::Draft;
use self::draft::Oversized;
pub use self::owner::{Confirm, Owner, Ownership, Uploads};
pub use self::owner_epoch::OwnerEpochs;
use self::prefetch::Prefetch;
pub use self::pressure::{Backlog, Writers};
pub use self::snapshot::Snapshot;
use crate::background::Chore;
use crate::residency::LastManifest;
use crate::scrub::{Scrub, scrub_newest};
use crate::storage::{Home, Reuse};
use crate::store::Shared;
use crate::{Batch, Image, Read, TimelineName};

/// What a timeline forks from.
#[derive(Clone)]
pub enum Origin {
    Image(Image),
    Fork { parent: Timeline, at: Lsn },
}

/// A handle on one shard of one timeline. It keeps its ancestors open.
#[derive(Clone)]
pub struct Timeline {
    name: TimelineName,
    pub(crate) core: Arc<Core>,
}

/// A timeline, or an image, which is read as one that has no parent and never changes.
pub struct Core {
    pub shared: Arc<Shared>,
    pub home: Home,
    pub parent: Option<Arc<Core>>,
    /// Its own versions all lie after this position.
    pub start: Lsn,
    snapshot: RwLock<Arc<Snapshot>>,
    last_manifest: LastManifest,
    /// Follows the snapshot, and is set only under its lock.
    ingested: watch::Sender<Lsn>,
    /// Held to write to the open memtable, or to freeze it.
    appending: Mutex<()>,
    /// Held to turn frozen memtables into runs.
    flushing: Mutex<()>,
    /// Held to upload or merge spilled runs, and to write or adopt a manifest.
    pub publishing: Mutex<()>,
    /// Written while ingest must wait for a manifest to be adopted. Ingest only tries to read it.
    reloading: tokio::sync::RwLock<()>,
    /// The last record that did not fit on the local disk while this was a reader.
    oversized: parking_lot::Mutex<Option<Oversized>>,
    /// How often a spilled layer has proved damaged or missing.
    local_losses: AtomicU64,
    allows_overflow: AtomicBool,
    /// While this is set, upkeep is requested and nothing overflows.
    overflow_has_failed: AtomicBool,
    freeze_chore: Chore,
    flush_chore: Chore,
    upkeep_chore: Chore,
    prefetch: Prefetch,
    residency_renewed: parking_lot::Mutex<Option<tokio::time::Instant>>,
}

impl Timeline {
    pub(crate) async fn open(
        shared: Arc<Shared>,
        name: TimelineName,
        origin: impl Future<Output = Result<Origin>>,
        log_suffices: impl Future<Output = bool>,
    ) -> Result<Self> {
        let home = Home::Timeline(name);
        let fetch = || home.newest_manifest(&shared.objects, None);
        let manifest = Box::pin(async {
            if let Some(remembered) = shared.residency.last_manifest(home) {
                return Ok((remembered, true));
            }
            let (fetched, log_suffices) =
                (pin!(shared.manifest_hedge.race(fetch(), fetch())), pin!(log_suffices));
            let newest = match select(fetched, log_suffices).await {
                Either::Left((Err(error), suffices)) if error.is_retryable() => {
                    return suffices.await.then(|| (Arc::default(), true)).ok_or(error);
                }
                Either::Right((true, _)) => return Ok((Arc::default(), true)),
                Either::Left((fetched, _)) => fetched?,
                Either::Right((false, fetched)) => fetched.await?,
            };
            Ok((Arc::new(newest.into()), false))
        });
        let (origin, (manifest, may_be_behind)) = try_join(origin, manifest).await?;
        let (start, parent) = match origin {
            Origin::Image(image) => (image.position(), image.0),
            Origin::Fork { parent, at } if parent.name.shard == name.shard => (at, parent.core),
            Origin::Fork { parent, .. } => {
                return Err(Error::invalid(format_args!("{name} cannot fork {}", parent.name)));
            }
        };
        let core = Core::new(shared, home, Some(parent), start, manifest)?;
        if may_be_behind {
            core.refresh_in_background();
        }
        Ok(Self { name, core })
    }

    pub fn name(&self) -> TimelineName {
        self.name
    }

    /// Where it forks from its parent or its image.
    pub fn start(&self) -> Lsn {
        self.core.start
    }

    /// The position up to which reads are answered, and from which ingest continues.
    ///
    /// It can jump either way when a newer manifest is adopted or a local layer is lost.
    pub fn ingested(&self) -> Lsn {
        *self.core.ingested.borrow()
    }

    /// Whether all that is ingested is in object storage, where another server can find it.
    /// That may take [`Self::salvage`].
    pub fn is_uploaded(&self) -> bool {
        !self.core.snapshot().has_more_than_published()
    }

    pub fn watch_ingested(&self) -> watch::Receiver<Lsn> {
        self.core.ingested.subscribe()
    }

    /// Adds the records of `batch` that are not ingested yet, leaving out other shards' keys.
    ///
    /// It reads in order to keep chains short, so the ancestors must be ingested up to their forks.
    /// It may be cancelled or repeated. After `Busy` or `Unavailable`, offer the batch again; after
    /// `Conflict`, resume from [`Self::ingested`].
    pub async fn append(&self, batch: &Batch) -> Result<()> {
        self.core.append(batch).await
    }

    /// Waits as [`Self::append`] would for memory and disk, and fails as it would with `Busy`.
    pub async fn wait_for_room(&self) -> Result<()> {
        self.core.wait_for_room().await
    }

    /// Starts the record at `position`, if it is too large for a batch. It must come right after
    /// `after`, which is ingested. `first` has its erasures, and any few writes in any order.
    pub async fn draft(&self, after: Lsn, position: Lsn, first: &[Change]) -> Result<Draft> {
        Draft::begin(self.core.clone(), after, position, first).await
    }

    /// Reads a key, without suspending if all that it needs is in memory.
    ///
    /// A position that is not ingested, here or in an ancestor, is `Unavailable`. One that cleanup
    /// has given up is `NotKept`.
    pub async fn get(&self, key: Key, at: Lsn) -> Result<Read> {
        self.core.get(key, at).await
    }

    /// Reads several keys, loading their blocks together.
    pub async fn get_many(&self, keys: &[Key], at: Lsn) -> Result<Vec<Read>> {
        self.core.get_many(keys, at, Reuse::Likely).await
    }

    /// As [`Self::get_many`], for a reader that caches the values, so that the store need not.
    pub async fn get_to_cache(&self, keys: &[Key], at: Lsn) -> Result<Vec<Read>> {
        self.core.get_many(keys, at, Reuse::Unlikely).await
    }

    /// A set of at most `ranges_max` ranges that has every key which was written or erased after
    /// `after` and up to `upto`, and may have others. `after` is not before this timeline's start.
    /// From the start itself, it may lack a key that is absent there and at every LSN still kept.
    pub async fn changes(&self, after: Lsn, upto: Lsn, ranges_max: usize) -> Result<KeySet> {
        self.core.changes(after, upto, ranges_max).await
    }

    /// Where one of this shard's keys in `range` was last written or erased by `at`, or zero. It may
    /// overlook a key that is absent at every LSN still kept.
    pub async fn last_change(&self, range: KeyRange, at: Lsn) -> Result<Lsn> {
        self.core.last_change(range, at).await
    }

    /// This shard's first `limit` live keys in `range`, with their values.
    pub async fn scan(&self, range: KeyRange, at: Lsn, limit: usize) -> Result<Vec<(Key, Bytes)>> {
        self.core.scan(range, at, limit).await
    }

    /// As [`crate::scrub_timeline`], but in turns with the store's other work. It also finds premature images.
    pub async fn scrub(&self) -> Result<Scrub> {
        scrub_newest(&self.core.shared.objects, self.core.home, Some(&self.core)).await
    }

    /// Says that many reads are coming. From now on, layers of this timeline and its ancestors are
    /// fetched to the disk cache ahead of them. Only the first call costs anything.
    pub fn prefetch(&self) {
        self.core.begin_prefetch();
    }

    /// Moves all that is ingested from memory to local layers.
    pub async fn flush(&self) -> Result<()> {
        let core = self.core.clone();
        self.core.shared.threads.run(async move { core.flush().await }).await?;
        self.core.request_upkeep();
        Ok(())
    }

    /// Adopts the newest manifest if another owner wrote it, and returns [`Self::ingested`]. What
    /// this server has ingested beyond that manifest is kept.
    pub async fn refresh(&self) -> Result<Lsn> {
        self.core.refresh().await?;
        Ok(self.ingested())
    }

    /// Like [`Self::refresh`], but only if that goes further than what is ingested.
    pub async fn skip_ahead(&self) -> Result<()> {
        self.core.refresh_beyond(self.ingested()).await
    }

    /// Uploads again what deposed owners have stored beyond `uploaded`, even if a later owner's manifest
    /// outranks theirs, and returns how far it gets. `upload` must take the shard back and upload it.
    ///
    /// It gives up a manifest whose layers are swept or damaged. If the local disk is at fault, it fails.
    pub async fn salvage<Upload: Future<Output = Result<Lsn>>>(
        &self,
        uploaded: Lsn,
        upload: impl Fn() -> Upload,
    ) -> Result<Lsn> {
        self.core.salvage(uploaded, upload).await
    }

    /// Says whether a reader may spill to object storage when its disk is short, rather than wait
    /// for an owner. That is for as long as the catalog is silent.
    pub fn allow_overflow(&self, is_allowed: bool) {
        self.core.allows_overflow.store(is_allowed, Relaxed);
    }

    pub fn backlog(&self) -> Backlog {
        self.core.backlog()
    }

    /// Starts to upload, merge and delete, from the newest manifest.
    ///
    /// `generation` must have been claimed by this process. It may be used again for a timeline
    /// once the earlier owner and its work are gone; until then this fails with `Superseded`. The
    /// owner has it confirmed after each manifest, and uploads by itself after each flush.
    ///
    /// `uploaded` is the furthest upload ever confirmed. If no manifest reaches it this fails with
    /// `Damaged`, since the owner would take the layers of the missing one for orphans.
    pub async fn own(
        &self,
        generation: Generation,
        uploaded: Lsn,
        confirm: Confirm,
    ) -> Result<Owner> {
        self.core.own(generation, uploaded, confirm).await
    }

    /// `None` for a reader, and once the generation is found to be superseded.
    pub fn owner(&self) -> Option<Owner> {
        self.core.owner()
    }
}

/// Whether some owner, confirmed or not, has uploaded the shard beyond `position`.
pub async fn is_stored_beyond(
    objects: &Objects,
    name: TimelineName,
    position: Lsn,
) -> Result<bool> {
    Ok(!Home::Timeline(name).manifests_beyond(objects, position, &[]).await?.is_empty())
}

/// Deletes all objects of one shard of a timeline that nobody reads any more. It may be repeated.
pub async fn delete_timeline(objects: &Objects, name: TimelineName) -> Result<()> {
    Home::Timeline(name).delete(objects).await
}

impl Core {
    pub fn new(
        shared: Arc<Shared>,
        home: Home,
        parent: Option<Arc<Core>>,
        start: Lsn,
        last_manifest: LastManifest,
    ) -> Result<Arc<Self>> {
        let manifest = last_manifest.lock().clone();
        let snapshot = Snapshot::new(&shared, home, start, manifest)?;
        shared.cache.note_opened(home);
        Ok(Arc::new(Self {
            shared,
            home,
            parent,
            start,
            ingested: watch::Sender::new(snapshot.stored_upto),
            snapshot: RwLock::new(Arc::new(snapshot)),
            last_manifest,
            appending: Mutex::default(),
            flushing: Mutex::default(),
            publishing: Mutex::default(),
            reloading: tokio::sync::RwLock::default(),
            oversized: parking_lot::Mutex::default(),
            local_losses: AtomicU64::new(0),
            allows_overflow: AtomicBool::new(false),
            overflow_has_failed: AtomicBool::new(false),
            freeze_chore: Chore::default(),
            flush_chore: Chore::default(),
            upkeep_chore: Chore::default(),
            prefetch: Prefetch::default(),
            residency_renewed: parking_lot::Mutex::default(),
        }))
    }

    pub fn shard(&self) -> Shard {
        match self.home {
            Home::Timeline(name) => name.shard,
            Home::Image(_) => Shard::WHOLE,
        }
    }

    /// Whose turn its background work takes. An image has no such work.
    pub fn tenant(&self) -> TenantId {
        match self.home {
            Home::Timeline(name) => name.tenant,
            Home::Image(_) => TenantId(0),
        }
    }

    pub fn snapshot(&self) -> Arc<Snapshot> {
        self.snapshot.read().clone()
    }

    /// Replaces the snapshot with a changed copy, in one step.
    pub fn update<T>(&self, change: impl FnOnce(&mut Snapshot) -> T) -> T {
        let mut current = self.snapshot.write();
        let mut next = Snapshot::clone(&current);
        let outcome = change(&mut next);
        next.assert_ordered();
        self.announce(&next);
        let is_same_stored =
            next.stored.iter().map(Arc::as_ptr).eq(current.stored.iter().map(Arc::as_ptr));
        let replaced = std::mem::replace(&mut *current, Arc::new(next));
        // Freeing a memtable takes a while, and reads should not wait for it.
        drop(current);
        drop(replaced);
        if !is_same_stored {
            self.note_stored_layers();
        }
        outcome
    }

    fn announce(&self, snapshot: &Snapshot) {
        let ingested = snapshot.open.ingested();
        self.ingested.send_if_modified(|known| std::mem::replace(known, ingested) != ingested);
    }
}

/// Frees a long line of ancestors in a loop, where recursion could overflow the stack.
impl Drop for Core {
    fn drop(&mut self) {
        self.shared.cache.note_closed(self.home);
        let mut next = self.parent.take();
        while let Some(mut core) = next.and_then(Arc::into_inner) {
            next = core.parent.take();
        }
    }
}
