//! The store: what all timelines and images of one process share.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use silt_base::{ClusterVersion, Error, ImageId, Replay, Result, Shard, TenantId, TimelineId};
use silt_objects::{Hedge, Objects};

use crate::background::{Budget, Threads, Turns};
use crate::metrics::METRICS;
use crate::residency::{Listing, Residency, ResidencyTotals, ShardResidency, Use};
use crate::storage::{Cache, Home, Spill, layers_of};
use crate::timeline::{Core, OwnerEpochs, Writers};
use crate::{Image, Options, Origin, Timeline, TimelineName, Tuning};

/// Prefetch requests under way, of up to 2 MiB each. One tenant gets half of them.
const PREFETCHES_AT_ONCE: usize = 32;
/// Each upload holds a layer in memory.
const UPLOADS_AT_ONCE: usize = 8;
/// Each key range that is being rewritten holds a layer, and about as much again of its input: 256 MiB in all.
const MERGES_AT_ONCE: usize = 8;
const MERGES_PER_TENANT: usize = 6;
const MANIFESTS_AT_ONCE: usize = 16;
/// Room for one whole memtable, so that ingest goes on however short memory is.
const UNFLUSHED_PERCENT_MIN: u64 = 25;

/// Opens timelines and images. It keeps nothing of one that nobody holds.
#[derive(Clone)]
pub struct Store(Arc<Shared>);

pub struct Shared {
    pub objects: Objects,
    pub replay: Arc<dyn Replay>,
    pub tuning: Tuning,
    pub cache: Cache,
    pub residency: Arc<Residency>,
    pub spill: Spill,
    pub unflushed: Arc<Budget>,
    pub writers: Writers,
    pub owner_epochs: Arc<OwnerEpochs>,
    pub threads: Threads,
    /// For flushes and merges of spilled runs, which must go on while object storage is down.
    pub local_turns: Turns,
    pub draft_turns: Turns,
    pub upload_turns: Turns,
    pub merge_turns: Turns,
    pub prefetch_turns: Turns,
    pub manifest_hedge: Hedge,
    images: Mutex<HashMap<ImageId, Weak<Core>>>,
    cluster_version: AtomicU32,
}

impl Shared {
    /// It decides which formats are written.
    pub fn cluster_version(&self) -> ClusterVersion {
        ClusterVersion(self.cluster_version.load(Relaxed))
    }
}

impl Store {
    pub fn new(objects: Objects, replay: Arc<dyn Replay>, options: Options) -> Result<Self> {
        let mut tuning = options.tuning;
        if tuning.chain_max == 0 || tuning.chunk_bytes == 0 || tuning.merge_width < 2 {
            return Err(Error::invalid(format_args!("no store can work with {tuning:?}")));
        }
        // A memtable is spilled whole, and others may keep half of the disk's share for long.
        let smaller_budget = options.unflushed_bytes.min(options.spill_bytes);
        tuning.memtable_bytes = tuning.memtable_bytes.min(smaller_budget as usize / 4);
        let cache = Cache::new(objects.clone(), &options)?;
        Ok(Self(Arc::new(Shared {
            spill: Spill::new(&options, cache.chunks.clone())?,
            residency: Residency::new(cache.chunks.clone(), &options),
            cache,
            unflushed: Budget::new(options.unflushed_bytes, &METRICS.unflushed_bytes),
            writers: Writers::default(),
            owner_epochs: Arc::default(),
            threads: Threads::new(options.background_threads)?,
            local_turns: Turns::new(options.background_threads / 2),
            draft_turns: Turns::new(options.background_threads),
            upload_turns: Turns::new(UPLOADS_AT_ONCE),
            merge_turns: Turns::with_share(MERGES_AT_ONCE, MERGES_PER_TENANT),
            prefetch_turns: Turns::new(PREFETCHES_AT_ONCE),
            manifest_hedge: Hedge::default(),
            images: Mutex::default(),
            cluster_version: AtomicU32::default(),
            objects,
            replay,
            tuning,
        })))
    }

    /// Lets the store write the formats of `version`. Until then it writes what every release reads.
    pub fn set_cluster_version(&self, version: ClusterVersion) {
        self.0.cluster_version.store(version.0, Relaxed);
    }

    /// Opens a finished image, or shares the handle of one that is open.
    pub async fn image(&self, id: ImageId) -> Result<Image> {
        if let Some(core) = self.0.images.lock().get(&id).and_then(Weak::upgrade) {
            return Ok(Image(core));
        }
        let image = Image::open(self.0.clone(), id).await?;
        let mut images = self.0.images.lock();
        images.retain(|_, core| core.strong_count() > 0);
        images.insert(id, Arc::downgrade(&image.0));
        Ok(image)
    }

    /// Opens a timeline's shard as a reader, from its newest manifest or else from its fork. One
    /// that is active begins with the last manifest that this store knows, and so waits for no request.
    ///
    /// Each call makes a separate handle with a memtable of its own, so keep one for each name.
    pub async fn timeline(&self, name: TimelineName, origin: Origin) -> Result<Timeline> {
        self.timeline_beside(name, async { Ok(origin) }, async { false }).await
    }

    /// As [`Self::timeline`], but fetches the manifest while `origin` is still being opened.
    ///
    /// If `log_suffices` comes true while object storage gives no answer, the timeline starts at its
    /// fork, as a reader that had opened it before any upload.
    pub async fn timeline_beside(
        &self,
        name: TimelineName,
        origin: impl Future<Output = Result<Origin>>,
        log_suffices: impl Future<Output = bool>,
    ) -> Result<Timeline> {
        Timeline::open(self.0.clone(), name, origin, log_suffices).await
    }

    /// The size of the disk cache's file and of the spilled layers.
    pub fn disk_bytes(&self) -> u64 {
        self.0.cache.disk_bytes() + self.0.spill.budget.used()
    }

    /// The size that the disk cache may reach now.
    pub fn disk_cache_limit(&self) -> u64 {
        self.0.cache.chunks.capacity_bytes()
    }

    /// The memory that the disk cache's index takes.
    pub fn disk_index_bytes(&self) -> u64 {
        self.0.cache.chunks.index_bytes()
    }

    /// Makes timelines of a shard resident as their newest manifests list them, and opens none. The
    /// shard is then a standby: it gives way to others, until [`Timeline::make_resident`] or
    /// [`Timeline::own`].
    pub async fn mirror(
        &self,
        tenant: TenantId,
        shard: Shard,
        timelines: Vec<TimelineId>,
        image: Option<ImageId>,
    ) -> Result<()> {
        let list = |timeline| async move {
            let home = Home::Timeline(TimelineName { tenant, timeline, shard });
            Listing::newest(&self.0.objects, home).await.map(|listing| (home, listing))
        };
        let listings = stream::iter(timelines).map(list).buffer_unordered(MANIFESTS_AT_ONCE);
        let mut homes: Vec<_> = listings.try_collect().await?;
        if let Some(id) = image {
            let image = self.image(id).await?;
            if image.can_shrink() {
                image.0.refresh().await?;
            }
            homes.push((Home::Image(id), image.0.listing()));
        }
        self.0.residency.note_use((tenant, shard), Use::Standby, homes.into_iter());
        Ok(())
    }

    /// `None` unless the shard is active here.
    pub fn residency(&self, tenant: TenantId, shard: Shard) -> Option<ShardResidency> {
        self.0.residency.of((tenant, shard))
    }

    pub fn residency_totals(&self) -> ResidencyTotals {
        self.0.residency.totals()
    }

    /// Has closed timelines read their manifests when they are next opened.
    pub fn forget_manifests(&self) {
        self.0.residency.forget_manifests();
    }

    /// Lets a shard's layers be evicted again.
    pub fn release_shard(&self, tenant: TenantId, shard: Shard) {
        self.0.residency.release_shard((tenant, shard));
    }

    /// The same for a timeline that was deleted.
    pub fn release_timeline(&self, tenant: TenantId, timeline: TimelineId) {
        self.0.residency.release(tenant, Some(timeline));
    }

    /// Frees the memory in which closed timelines and images are still cached, fits the disk cache
    /// to what others have left of the disk, and expires and saves residency. It may visit every
    /// cached item, so call it every few seconds, and where blocking is allowed.
    pub fn shed(&self) {
        self.0.spill.fit_cache(0);
        self.0.residency.maintain();
        self.0.cache.shed();
    }

    /// Holds the memory cache, the memtables, and the merges and uploads under way to `percent` of
    /// their sizes. It may block for a while.
    pub fn limit_memory(&self, percent: u64) {
        self.0.merge_turns.allow_percent(percent);
        self.0.upload_turns.allow_percent(percent);
        self.0.unflushed.allow_percent(percent.max(UNFLUSHED_PERCENT_MIN));
        self.0.cache.limit_memory(percent);
    }

    /// Empties the caches of a tenant's stored layers, so that its next reads are cold.
    pub async fn forget(&self, tenant: TenantId) -> Result<()> {
        self.0.residency.release(tenant, None);
        let (timelines, layers) = layers_of(&self.0.objects, tenant).await?.into_iter().unzip();
        self.0.cache.evict(&layers, &timelines);
        Ok(())
    }
}
