//! The caches that one compute reads, and which of them answers for a key.
//!
//! The first *level* is the cache of the timeline that wrote the compute's starting LSN. If that
//! timeline has changed few keys, it answers only for those, and the others are read from its
//! parent's cache at the fork; and so on. So a fork of a fork finds its grandparent's pages. The
//! last level may be the empty database that tenants are created from, which they all share.

use std::collections::HashSet;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use futures::{StreamExt, stream};
use silt_base::{Error, Key, KeySet, Lineage, Lsn, Result, TenantId, TimelineId, TimelineSpec};
use silt_page_client::PageClient;
use silt_postgres::directory::StoredFork;
use silt_preload_protocol::{CACHE_LEVELS_MAX, CacheLevel};
use tokio::task::spawn_blocking;

use crate::batch::{Batch, PAGES_PER_BATCH};
use crate::caches::PageCaches;
use crate::fill::{FilledCache, Source};
use crate::metrics::METRICS;
use crate::page::{Fetched, page_key};
use crate::sizes::{KnownSizes, Sizes};
use crate::timeline::{Cause, TimelineCache};
use crate::versions::Knowledge;

/// A scan prefetches at most one part in this many of the host's cache.
const PREFETCH_PARTS: u64 = 8;

/// As a compute starts, its smallest relations are fetched up to 32 MiB, in 8 requests at once.
const EARLY_PAGES_MAX: usize = 4096;
const EARLY_BATCHES_AT_ONCE: usize = 8;
/// A page of the past is seldom of use to another fork, and no fill would have fetched it anyway.
const EARLY_PAST_PAGES_MAX: usize = 1024;
/// The owner of a shared image's cache. No tenant has this id.
const NO_TENANT: TenantId = TenantId(0);

/// What caches need to know of a compute.
#[derive(Clone, Copy)]
pub struct Reader {
    pub is_fork: bool,
    /// Whether its tenant began as the empty database, and not as an import.
    pub has_shared_image: bool,
}

/// Gives the pages of one lineage at one LSN.
pub struct View {
    caches: Arc<PageCaches>,
    client: PageClient,
    start: Lsn,
    /// A fork has one, which slows the fills of large timelines.
    running_fork: Option<Arc<()>>,
    /// Invariant: only the last answers for all keys, and each cache's K has reached its LSN.
    levels: Vec<Level>,
}

struct Level {
    filled: Arc<FilledCache>,
    lsn: Lsn,
    /// Has every key that this level's timeline changed up to `lsn`.
    only: Option<Arc<KeySet>>,
    of: Subject,
}

/// Whose pages a level has.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Subject {
    /// The compute's timeline, whose later LSNs it may read too.
    Own,
    Ancestor,
    /// It has only what Postgres has asked for, since garbage collection may have dropped its LSN.
    SharedImage,
}

impl View {
    /// For a compute that starts at `start`. It takes one request to each shard for each level,
    /// unless the host knows all changes up to there already.
    pub async fn open(
        caches: &Arc<PageCaches>,
        client: &PageClient,
        start: Lsn,
        Reader { is_fork, has_shared_image }: Reader,
    ) -> Result<Self> {
        let (lineage, mut levels, mut lsn) = (client.lineage(), Vec::new(), start);
        loop {
            let timeline = lineage.writer_before(lsn).unwrap_or(eldest(lineage));
            let is_eldest = timeline.id == eldest(lineage).id;
            let has_next = has_shared_image || !is_eldest;
            let filled = bring_up_to(caches, client, timeline, lsn, has_next).await?;
            let diverged = filled.cache.versions().knowledge().diverged;
            let only = diverged.filter(|_| has_next && levels.len() + 1 < CACHE_LEVELS_MAX);
            let is_last = only.is_none();
            let of =
                if timeline.id == lineage.timeline.id { Subject::Own } else { Subject::Ancestor };
            levels.push(Level { filled, lsn, only, of });
            lsn = timeline.start;
            if !is_last && is_eldest {
                let blank = Knowledge { known_through: lsn, diverged: None };
                let filled = caches.get(NO_TENANT, TimelineId(lineage.image.0), blank).await?;
                levels.push(Level { filled, lsn, only: None, of: Subject::SharedImage });
            }
            if is_last || is_eldest {
                break;
            }
        }
        let running_fork = is_fork.then(|| caches.pace.count_fork());
        Ok(Self { caches: caches.clone(), client: client.clone(), start, running_fork, levels })
    }

    /// Fetches the pages that the compute is likeliest to read and the caches lack: those that are
    /// hot, and the smallest relations. Then has the caches filled in the background.
    pub async fn fill(self: &Arc<Self>, sizes: Option<&Sizes>) {
        // Also if the compute ends first.
        let _then = StartFills(self, sizes);
        let mut forks = Vec::from_iter(sizes.into_iter().flat_map(Sizes::forks));
        forks.sort_by_key(|fork| fork.blocks);
        let blocks =
            |fork: StoredFork| (0..fork.blocks).map(move |block| Key { block, ..fork.first });
        let is_filled = |key: &Key| self.levels[self.level_of(*key)].of != Subject::SharedImage;
        let small = forks.into_iter().flat_map(blocks).filter(is_filled).take(EARLY_PAGES_MAX);
        let hot = self.levels.iter().flat_map(|level| level.filled.cache.misses.lock().hot_pages());
        let mut seen = HashSet::new();
        let is_past =
            |level: &Level| level.lsn < level.filled.cache.versions().knowledge().known_through;
        let most = if self.levels.iter().any(is_past) { EARLY_PAST_PAGES_MAX } else { usize::MAX };
        let room = most.min((self.caches.pages_max() / PREFETCH_PARTS) as usize);
        let lacking = hot.chain(small).filter(|key| !self.has(*key) && seen.insert(*key));
        let lacking = Vec::from_iter(lacking.take(room));

        let fetch = |keys: Vec<Key>| async move {
            let (wanted, compresses) = ((&keys[..], self.start), self.caches.pace.compresses);
            let batch = Batch::fetch(&self.client, wanted, compresses, |key| self.cache_of(key));
            let (Ok(batch), view) = (batch.await, self.clone()) else { return };
            let store = move || view.store(&batch.unpack(|key| view.cache_of(key)), view.start);
            let _ = spawn_blocking(store).await;
        };
        let batches = Vec::from_iter(lacking.chunks(PAGES_PER_BATCH).map(<[Key]>::to_vec));
        stream::iter(batches).for_each_concurrent(EARLY_BATCHES_AT_ONCE, fetch).await;
    }

    /// Postgres has asked for `key` alone, and must wait for a page server.
    pub fn note_miss(&self, key: Key) {
        let cache = self.cache_of(key);
        cache.misses.lock().note(key, cache.has_seen(key));
    }

    /// What the library needs to read the caches itself, with two descriptors for each level.
    pub fn share(&self) -> (Vec<CacheLevel>, Vec<BorrowedFd<'_>>) {
        let prefetch_pages_max = (self.caches.pages_max() / PREFETCH_PARTS).min(u32::MAX.into());
        let describe = |level: &Level| CacheLevel {
            lsn: level.lsn.0,
            ranges: (level.only.iter().flat_map(|only| only.ranges()))
                .map(|range| (page_key(*range.start()), page_key(*range.end())))
                .collect(),
            prefetch_pages_max: prefetch_pages_max as u32,
        };
        let descriptors = self.levels.iter().flat_map(|level| level.filled.cache.descriptors());
        (self.levels.iter().map(describe).collect(), descriptors.collect())
    }

    /// Whether [`Self::read`] is likely to find `key`. It never waits.
    pub fn has(&self, key: Key) -> bool {
        let level = &self.levels[self.level_of(key)];
        level.filled.cache.find(key, level.lsn).is_some()
    }

    /// The page as it was at the compute's start. It may wait for the disk.
    pub fn read(&self, key: Key) -> Option<Bytes> {
        let level = &self.levels[self.level_of(key)];
        level.filled.cache.read(key, level.lsn)
    }

    /// Keeps those of `pages` that are as they were at the compute's start. They were read at
    /// `floor`, which is saved, and not before that start. It may wait for the disk.
    pub fn store(&self, pages: &[Fetched], floor: Lsn) {
        assert!(floor >= self.start);
        for (number, level) in self.levels.iter().enumerate() {
            let own = pages.iter().filter(|page| self.level_of(page.key) == number);
            // An absent page has no version that would tell since when it has been so.
            // Those that the shared image lacks have no limit, and would outlive the tenant.
            let keeps_absent = floor == self.start && level.of != Subject::SharedImage;
            let own = own.filter(|page| page.version.is_some() || keeps_absent);
            let until = if level.of == Subject::Own { floor } else { level.lsn };
            let copies = own.filter_map(|page| page.copy(self.client.lineage(), level.lsn, until));
            let copies = Vec::from_iter(copies);
            if !copies.is_empty() {
                level.filled.cache.store(&copies, Cause::Read);
            }
        }
    }

    /// The lengths of all relations at the compute's start, unless there are too many.
    pub async fn read_sizes(&self) -> Result<Option<Sizes>> {
        let timelines = &self.levels[..self.timelines().count()];
        let (Level { filled, lsn, .. }, earlier) = timelines.split_last().expect("there is one");
        let (cache, client, lsn) = (&filled.cache, &self.client, *lsn);
        let known = cache.sizes.lock().clone();
        let sizes = match known {
            KnownSizes::TooMany => None,
            KnownSizes::Unknown => Sizes::read(client, lsn).await?,
            KnownSizes::At(then, sizes) if then == lsn => Some(sizes),
            KnownSizes::At(then, sizes) => {
                let changed = cache.versions().changed_after(then.min(lsn), StoredFork::SIZES);
                sizes.update(client, lsn, &changed).await?
            }
        };
        match (&mut *cache.sizes.lock(), &sizes) {
            (KnownSizes::At(then, _), _) if *then >= lsn => {}
            (known, Some(sizes)) => *known = KnownSizes::At(lsn, sizes.clone()),
            (known, None) => *known = KnownSizes::TooMany,
        }
        let Some(sizes) = sizes else { return Ok(None) };
        let diverged = earlier.iter().flat_map(|level| &level.only);
        let diverged = diverged.flat_map(|only| only.within(StoredFork::SIZES));
        let diverged = KeySet::default().union(diverged);
        sizes.update(client, self.start, &diverged).await
    }

    fn timelines(&self) -> impl Iterator<Item = &Level> {
        self.levels.iter().filter(|level| level.of != Subject::SharedImage)
    }

    fn cache_of(&self, key: Key) -> &TimelineCache {
        &self.levels[self.level_of(key)].filled.cache
    }

    fn level_of(&self, key: Key) -> usize {
        let answers = |level: &Level| level.only.as_ref().is_none_or(|only| only.contains(key));
        self.levels.iter().position(answers).expect("the last level answers for all keys")
    }
}

/// Starts the fills of a view's caches when it is dropped.
struct StartFills<'a>(&'a View, Option<&'a Sizes>);

impl Drop for StartFills<'_> {
    fn drop(&mut self) {
        let Self(view, sizes) = *self;
        for Level { filled, lsn, only, .. } in view.timelines() {
            let (client, only, sizes) = (view.client.clone(), only.clone(), sizes.cloned());
            filled
                .fill_from(Source { client, lsn: *lsn, only, sizes }, view.running_fork.is_some());
        }
    }
}

/// The cache of `timeline`, once its K has reached `lsn`. It `has_next` if what the timeline forks
/// from can be a level too.
async fn bring_up_to(
    caches: &Arc<PageCaches>,
    client: &PageClient,
    timeline: &TimelineSpec,
    lsn: Lsn,
    has_next: bool,
) -> Result<Arc<FilledCache>> {
    // An empty cache may begin anywhere. To learn how it differs from the next, it begins at its fork.
    let blank = match has_next {
        true => Knowledge { known_through: timeline.start, diverged: Some(Arc::default()) },
        false => Knowledge { known_through: lsn, diverged: None },
    };
    let filled = caches.get(client.lineage().tenant, timeline.id, blank).await?;
    let Knowledge { known_through: after, diverged } = filled.cache.versions().knowledge();
    if after < lsn {
        let began = Instant::now();
        let changed = client.changes(after, lsn).await?;
        // K is older than the history that is kept, as it is for most tenants that have slept.
        let diverged = match diverged.is_some() && changed == KeySet::all() {
            true => Some(client.divergence(lsn).await?),
            false => None,
        };
        METRICS.changes_seconds.observe(began.elapsed().as_secs_f64());
        let advancing = filled.clone();
        let advance = move || advancing.cache.advance(after, lsn, changed, diverged);
        spawn_blocking(advance).await.map_err(Error::internal)?;
    }
    Ok(filled)
}

fn eldest(lineage: &Lineage) -> &TimelineSpec {
    lineage.ancestors.last().unwrap_or(&lineage.timeline)
}
