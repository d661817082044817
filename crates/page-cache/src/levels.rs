//! The caches that one compute reads, and which of them answers for a key.
//!
//! The first *level* is the cache of the timeline that wrote the compute's starting LSN. If that
//! timeline has changed few keys, it answers only for those, and the others are read from its
//! parent's cache at the fork; and so on. So a fork of a fork finds its grandparent's pages.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use silt_base::{BootId, Key, KeySet, Lineage, Lsn, Result, TimelineId, TimelineSpec};
use silt_page_client::{PageClient, WalFingerprint};
use silt_postgres::directory::StoredFork;
use tokio::sync::OnceCell;

use crate::caches::PageCaches;
use crate::metrics::METRICS;
use crate::pacing::FilledCache;
use crate::page::Fetched;
use crate::sizes::{KnownSizes, Sizes};
use crate::timeline::TimelineCache;
use crate::usage::{Access, Class, Counts};
use crate::versions::Knowledge;

/// The most caches that one compute reads.
const LEVELS_MAX: usize = 4;

/// Gives the pages of one lineage at one LSN.
pub struct Levels {
    pub caches: Arc<PageCaches>,
    pub client: PageClient,
    pub start: Lsn,
    sizes: OnceCell<Option<Sizes>>,
    /// Invariant: only the last answers for all keys, and each cache's K has reached its LSN.
    levels: Vec<Level>,
}

struct Level {
    timeline: TimelineId,
    filled: Arc<FilledCache>,
    lsn: Lsn,
    /// Has every key that this level's timeline changed up to `lsn`.
    only: Option<Arc<KeySet>>,
    /// Whether that is the compute's own timeline, whose later LSNs it may read too.
    is_own: bool,
}

impl Levels {
    /// See [`crate::View::open`].
    pub async fn open(
        caches: &Arc<PageCaches>,
        client: &PageClient,
        start: Lsn,
        controller: BootId,
    ) -> Result<Self> {
        let (lineage, mut levels, mut lsn) = (client.lineage(), Vec::new(), start);
        loop {
            let timeline = lineage.writer_before(lsn).unwrap_or(eldest(lineage));
            let filled = bring_up_to(caches, client, timeline, lsn, controller).await?;
            let diverged = filled.cache.versions().knowledge().diverged;
            let only = diverged.filter(|_| levels.len() + 1 < LEVELS_MAX);
            let (is_last, is_own) = (only.is_none(), timeline.id == lineage.timeline.id);
            levels.push(Level { timeline: timeline.id, filled, lsn, only, is_own });
            if is_last {
                break;
            }
            lsn = timeline.start;
        }
        Ok(Self {
            caches: caches.clone(),
            client: client.clone(),
            start,
            sizes: OnceCell::new(),
            levels,
        })
    }

    /// The cache that answers for all keys that no other does.
    pub fn base(&self) -> &FilledCache {
        &self.levels.last().expect("there is one").filled
    }

    pub fn base_timeline(&self) -> TimelineId {
        self.levels.last().expect("there is one").timeline
    }

    /// The keys for which the other caches answer.
    pub fn diverged(&self) -> impl Iterator<Item = &KeySet> {
        self.levels.iter().filter_map(|level| level.only.as_deref())
    }

    /// How many pages [`Self::read`] is likely to give. It does not wait for the disk.
    pub fn count(&self, keys: &[Key]) -> usize {
        self.until_miss(keys, |level, keys| level.filled.cache.count(keys, level.lsn))
    }

    /// Leaves in `keys` those that are not cached. It does not wait for the disk.
    pub fn retain_lacking(&self, keys: &mut Vec<Key>) {
        keys.drain(..self.count(keys));
        keys.retain(|key| self.count(&[*key]) == 0);
    }

    /// Whether the page is cached as it was at any LSN.
    pub fn has_any(&self, key: Key) -> bool {
        self.levels[self.level_of(key)].filled.cache.versions().has_any(key)
    }

    /// The pages of `keys`, up to the first that is not cached. It may wait for the disk.
    pub fn read(&self, keys: &[Key], access: Access) -> Vec<Bytes> {
        let mut pages = Vec::new();
        self.until_miss(keys, |level, keys| {
            let before = pages.len();
            pages.extend(level.filled.cache.read(keys, level.lsn, access));
            pages.len() - before
        });
        pages
    }

    /// See [`crate::View::store`]. Returns false if there was no room for all.
    pub fn store(&self, pages: &[Fetched], floor: Lsn, access: Access) -> bool {
        assert!(floor >= self.start);
        let (all, mut had_room) = (pages.len() as u64, true);
        self.caches.make_room(Counts { all, read: if access.is_read() { all } else { 0 } });
        for (number, level) in self.levels.iter().enumerate() {
            let own = pages.iter().filter(|page| self.level_of(page.key) == number);
            // An absent page has no version that would tell since when it has been so.
            let own = own.filter(|page| page.version.is_some() || floor == self.start);
            let until = if level.is_own { floor } else { level.lsn };
            let copies = own.filter_map(|page| page.copy(self.client.lineage(), level.lsn, until));
            let copies = Vec::from_iter(copies);
            if !copies.is_empty() {
                had_room &= level.filled.cache.store(&copies, access);
            }
        }
        had_room
    }

    /// Moves a filled page that nobody has read to `class`.
    pub fn promote(&self, key: Key, class: Class) {
        let level = &self.levels[self.level_of(key)];
        level.filled.cache.versions().promote(key, level.lsn, class);
    }

    /// The lengths of all relations at the compute's start, unless there are too many.
    pub async fn sizes(&self) -> Result<Option<Sizes>> {
        self.sizes.get_or_try_init(|| self.read_sizes()).await.cloned()
    }

    async fn read_sizes(&self) -> Result<Option<Sizes>> {
        let Level { filled, lsn, .. } = self.levels.last().expect("there is one");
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
        let diverged = self.diverged().flat_map(|only| only.within(StoredFork::SIZES));
        let diverged = KeySet::default().union(diverged);
        sizes.update(client, self.start, &diverged).await
    }

    /// Passes each stretch of `keys` to `find` with its level, until that finds fewer than it was
    /// given. Returns how many it found in all.
    fn until_miss(&self, keys: &[Key], mut find: impl FnMut(&Level, &[Key]) -> usize) -> usize {
        let (mut asked, mut found) = (0, 0);
        for keys in keys.chunk_by(|key, next| self.level_of(*key) == self.level_of(*next)) {
            asked += keys.len();
            found += find(&self.levels[self.level_of(keys[0])], keys);
            if found < asked {
                break;
            }
        }
        found
    }

    fn level_of(&self, key: Key) -> usize {
        let answers = |level: &Level| level.only.as_ref().is_none_or(|only| only.contains(key));
        self.levels.iter().position(answers).expect("the last level answers for all keys")
    }
}

/// The cache of `timeline`, once its K has reached `lsn` and it is known to match the WAL.
async fn bring_up_to(
    caches: &Arc<PageCaches>,
    client: &PageClient,
    timeline: &TimelineSpec,
    lsn: Lsn,
    controller: BootId,
) -> Result<Arc<FilledCache>> {
    // An empty cache may begin anywhere. One with a parent begins at its fork, to learn how it differs.
    let (known_through, diverged) = match timeline.id == eldest(client.lineage()).id {
        true => (lsn, None),
        false => (timeline.start, Some(Arc::default())),
    };
    let blank = Knowledge { known_through, fingerprint: None, diverged };
    loop {
        let filled = caches.get(client.lineage().tenant, timeline.id, blank.clone()).await?;
        if check_and_advance(&filled, client, timeline, lsn, controller).await? {
            filled.cache.note_checked_for(controller);
            return Ok(filled);
        }
        caches.discard(timeline.id, filled).await;
    }
}

/// What a cache needs before a compute may read it.
enum Need {
    Nothing,
    /// It may have been filled from other WAL, and that cannot be checked.
    Replacing,
    /// A page server's word that the WAL has this fingerprint at K.
    Comparing(Lsn, WalFingerprint),
    /// The changes since K, with a fingerprint there that matches any that the cache has.
    Listing(Lsn, Option<WalFingerprint>),
}

impl Need {
    fn of(cache: &TimelineCache, lsn: Lsn, controller: BootId) -> Self {
        let (is_unused, is_checked) = (cache.is_unused(), cache.is_checked_for(controller));
        let Knowledge { known_through, fingerprint, .. } = cache.versions().knowledge();
        // None is loaded without a fingerprint, so an unused one is empty.
        if fingerprint.is_none() && !is_unused && !is_checked {
            Self::Replacing
        } else if lsn <= known_through && is_checked {
            Self::Nothing
        } else if lsn < known_through {
            fingerprint.map_or(Self::Nothing, |it| Self::Comparing(known_through, it))
        } else {
            Self::Listing(known_through, fingerprint)
        }
    }
}

/// Raises K to `lsn`. Returns false instead if the cache was filled from other WAL, or may have been.
async fn check_and_advance(
    filled: &Arc<FilledCache>,
    client: &PageClient,
    timeline: &TimelineSpec,
    lsn: Lsn,
    controller: BootId,
) -> Result<bool> {
    loop {
        match Need::of(&filled.cache, lsn, controller) {
            Need::Nothing => return Ok(true),
            Need::Replacing => return Ok(false),
            Need::Comparing(at, fingerprint) => {
                return client.has_wal(timeline.id, at, fingerprint).await;
            }
            Need::Listing(..) => {
                let call = list_changes(filled.clone(), client.clone(), lsn, controller);
                if let Some(is_advanced) = filled.listings.ask(lsn, call).await.flatten() {
                    return is_advanced;
                }
            }
        }
    }
}

/// The same by a list of changes. `None` if by its turn the cache needs no such list.
async fn list_changes(
    filled: Arc<FilledCache>,
    client: PageClient,
    lsn: Lsn,
    controller: BootId,
) -> Option<Result<bool>> {
    let Need::Listing(after, fingerprint) = Need::of(&filled.cache, lsn, controller) else {
        return None;
    };
    let advance = async {
        let began = Instant::now();
        let changes = client.changes(after, lsn).await?;
        METRICS.changes_seconds.observe(began.elapsed().as_secs_f64());
        if fingerprint.is_some() && fingerprint != changes.fingerprint_after {
            return Ok(false);
        }
        let take_in = move || {
            filled.cache.advance(changes);
            // The compute that asked may be gone, and the next must not take it for an unused cache.
            filled.cache.note_checked_for(controller);
            true
        };
        tokio::task::spawn_blocking(take_in).await.map_err(silt_base::Error::internal)
    };
    Some(advance.await)
}

fn eldest(lineage: &Lineage) -> &TimelineSpec {
    lineage.ancestors.last().unwrap_or(&lineage.timeline)
}
