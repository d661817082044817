//! Fetches pages in the background, so that they are on the host before Postgres asks.
//!
//! Each compute has a fill of its own, which reads with its credentials and at its LSN, and ends
//! with it. So a fork of the past is served as one of the head is. A fill takes what is lacking of:
//!
//! 1. the pages that computes have read lately and that keep changing;
//! 2. the catalogs and the smallest relations, which for a small timeline are all;
//! 3. a stretch of the large indexes that computes have used. Those outlast pages that were read
//!    once, since a leaf serves many more rows than a table's page does.
//!
//! See `journal/eviction-and-fills.md`.

use std::cmp::{Ordering, Reverse};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures::{StreamExt, TryStreamExt, stream};
use silt_base::{Error, Key, Result};
use silt_postgres::directory::{StoredFork, is_index, written_blocks};
use tokio::task::{consume_budget, spawn_blocking};

use crate::levels::Levels;
use crate::metrics::METRICS;
use crate::page::Fetched;
use crate::usage::{Access, Class, PROTECTED_PERCENT, Time};
use crate::versions::CHANGING_MAX;

/// A timeline is small up to a fiftieth of the cache, within these bounds: 32 and 256 MiB.
const SMALL_PARTS: u64 = 50;
const SMALL_PAGES_BOUNDS: (u64, u64) = (1 << 12, 1 << 15);
/// One timeline's small relations take at most one part in this many.
const TIMELINE_PARTS: u64 = 8;
/// How much of the large indexes one fill looks through, if its credit lasts: 256 MiB.
const STRETCH_PAGES: usize = 1 << 15;
/// About as many catalog pages as an application reads.
const WARM_PAGES: usize = 256;
const PAGES_PER_BATCH: usize = 128;
const BATCHES_AT_ONCE: usize = 4;
/// A fill's first 32 MiB prevent more misses than they delay, and so do not yield to them.
const URGENT_BATCHES: usize = 32;
/// One small record can make a relation four billion pages long. So a fill keeps no absent page of
/// a batch that has little else, and leaves the rest to be read on demand after this many such.
const HOLLOW_BATCHES_MAX: usize = 32;
/// Relation forks beyond these are left to be read on demand.
const FORKS_MAX: usize = 1 << 16;

struct Fill {
    levels: Arc<Levels>,
    batches: AtomicUsize,
    /// Those that were mostly absent pages.
    hollow_batches: AtomicUsize,
}

/// The steps above.
#[derive(Clone, Copy, PartialEq)]
enum Step {
    Changing,
    Small,
    Indexes,
}

/// Why a fill ends early.
enum Halt {
    NoRoom,
    NoCredit,
    Hollow,
    Unwanted,
    Failed(Error),
}

impl From<Error> for Halt {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

/// Fills the caches for a compute that is starting.
pub async fn fill(levels: Arc<Levels>, is_fork: bool) {
    let fill = Fill { levels, batches: 0.into(), hollow_batches: 0.into() };
    if let Err(Halt::Failed(error)) = fill.run(is_fork).await {
        tracing::debug!(%error, "cannot fill a page cache");
    }
}

impl Fill {
    async fn run(&self, is_fork: bool) -> Result<(), Halt> {
        let (base, limit) = (self.levels.base(), self.levels.caches.pages_max());
        let ((least, most), share) = (SMALL_PAGES_BOUNDS, limit / TIMELINE_PARTS);
        let small_pages = (limit / SMALL_PARTS).clamp(least, most).min(share);
        if small_pages == 0 {
            return Err(Halt::NoRoom);
        }
        // Nothing has been read from it yet, so it gets an advance.
        if !base.is_wanted.swap(true, Relaxed) || base.cache.versions().counts().all == 0 {
            base.credit.set(small_pages);
        }
        self.fetch_lacking(self.likeliest().into_iter(), Step::Changing).await?;

        let mut small = self.forks().await?;
        // The catalog pages that computes need are here by now. The others would be evicted unread,
        // and take each fill's credit.
        let is_warm = base.cache.versions().count(Class::Reread) >= WARM_PAGES;
        if is_warm && count_within(&small, small_pages) < small.len() {
            small.retain(|fork| !fork.is_catalog());
        }
        let large = small.split_off(count_within(&small, small_pages));
        // A primary starts seldom, and then keeps what it needs in its own buffers.
        if !large.is_empty() && !is_fork {
            return Ok(());
        }
        let turn = base.small_relations.lock().await;
        self.fetch_lacking(keys_from(small, Key::MIN), Step::Small).await?;
        drop(turn);

        let mut indexes = self.used_indexes(large).await?;
        indexes.truncate(count_within(&indexes, limit * PROTECTED_PERCENT / 100));
        self.fetch_stretch(indexes).await
    }

    /// The changing pages and what the branch itself wrote, those that were read most first.
    fn likeliest(&self) -> Vec<Key> {
        let mut keys = self.levels.base().cache.versions().changing();
        let written = self.levels.diverged().flat_map(|keys| keys.ranges()).flat_map(|range| {
            written_blocks(range).into_iter().flatten().map(|block| Key { block, ..*range.start() })
        });
        keys.extend(written.take(CHANGING_MAX));
        keys.sort_unstable();
        let mut repeats = Vec::from_iter(keys.chunk_by(Key::eq));
        repeats.sort_by_key(|repeats| Reverse(repeats.len()));
        repeats.into_iter().map(|repeats| repeats[0]).collect()
    }

    /// The catalogs and then all other forks, each the smallest first.
    async fn forks(&self) -> Result<Vec<StoredFork>> {
        let Levels { client, start, .. } = &*self.levels;
        let list = || client.scan(StoredFork::SIZES, *start, FORKS_MAX);
        let sizes = self.levels.sizes().await?;
        let sizes = match &sizes {
            Some(sizes) => sizes.values(),
            None => self.levels.base().many_sizes.get_or_try_init(list).await?,
        };
        let forks = sizes.iter().filter_map(|(key, size)| StoredFork::of_size(*key, size));
        let mut forks = Vec::from_iter(forks.filter(|fork| !fork.is_in_template()));
        forks.sort_by_key(|fork| (!fork.is_catalog(), fork.blocks));
        Ok(forks)
    }

    /// Whoever uses an index reads its first page.
    async fn used_indexes(&self, mut forks: Vec<StoredFork>) -> Result<Vec<StoredFork>> {
        let levels = self.levels.clone();
        let select = move || {
            forks.retain(|it| levels.read(&[it.first], access()).iter().any(|it| is_index(it)));
            forks
        };
        spawn_blocking(select).await.map_err(Error::internal)
    }

    /// Goes through a stretch of `indexes` from where the last fill stopped, unless another is at it.
    async fn fetch_stretch(&self, mut indexes: Vec<StoredFork>) -> Result<(), Halt> {
        let Ok(mut next) = self.levels.base().large_indexes.try_lock() else { return Ok(()) };
        indexes.sort_by_key(|fork| fork.first);
        let mut keys = keys_from(indexes, *next);
        let stretch = keys.by_ref().take(STRETCH_PAGES).inspect(|key| *next = *key);
        self.fetch_lacking(stretch, Step::Indexes).await?;
        *next = keys.next().unwrap_or(Key::MIN);
        Ok(())
    }

    async fn fetch_lacking(
        &self,
        keys: impl Iterator<Item = Key> + Send,
        step: Step,
    ) -> Result<(), Halt> {
        // Changing pages are worth a debt, which the rest must wait to see repaid.
        let debt_max = if step == Step::Changing { CHANGING_MAX } else { 0 };
        let lacking = stream::iter(keys).chunks(PAGES_PER_BATCH).then(|mut keys| async move {
            consume_budget().await;
            keys.drain(..self.levels.count(&keys));
            keys.retain(|key| self.levels.count(&[*key]) == 0);
            stream::iter(keys)
        });
        // Batches that are on their way when the credit runs out are still stored.
        let mut has_credit = true;
        let batches = lacking.flatten().chunks(PAGES_PER_BATCH).take_while(|keys| {
            has_credit = self.levels.base().credit.spend(keys.len(), debt_max);
            std::future::ready(has_credit)
        });
        let batches = batches.map(Ok).boxed();
        batches.try_for_each_concurrent(BATCHES_AT_ONCE, |keys| self.fetch(keys, step)).await?;
        has_credit.then_some(()).ok_or(Halt::NoCredit)
    }

    async fn fetch(&self, keys: Vec<Key>, step: Step) -> Result<(), Halt> {
        let is_urgent = self.batches.fetch_add(1, Relaxed) < URGENT_BATCHES;
        let (_turn, levels) = (self.levels.caches.turns.take(is_urgent).await, self.levels.clone());
        levels.base().is_wanted.load(Relaxed).then_some(()).ok_or(Halt::Unwanted)?;
        let mut pages = levels.client.for_cache().read(&keys, levels.start).await?;
        METRICS.pages_filled.inc_by(pages.len() as u64);
        if pages.iter().filter(|page| page.value.is_none()).count() > PAGES_PER_BATCH / 2 {
            if self.hollow_batches.fetch_add(1, Relaxed) >= HOLLOW_BATCHES_MAX {
                return Err(Halt::Hollow);
            }
            pages.retain(|page| page.value.is_some());
        }
        let store = move || {
            levels.base().is_wanted.load(Relaxed).then_some(()).ok_or(Halt::Unwanted)?;
            let pages = Vec::from_iter(pages.into_iter().filter_map(|it| Fetched::new(it).ok()));
            let had_room = levels.store(&pages, levels.start, access());
            if step == Step::Indexes {
                levels.protect(&keys);
            }
            had_room.then_some(()).ok_or(Halt::NoRoom)
        };
        spawn_blocking(store).await.map_err(Error::internal)?
    }
}

fn access() -> Access {
    Access { at: Time::now(), reader_started: None }
}

/// How many of `forks`, from the first on, fit in `pages`.
fn count_within(forks: &[StoredFork], pages: u64) -> usize {
    let take = |left: &mut u64, fork: &StoredFork| {
        left.checked_sub(fork.blocks.into()).map(|rest| *left = rest)
    };
    forks.iter().scan(pages, take).count()
}

/// The keys of the pages of `forks`, without those below `least`.
fn keys_from(forks: Vec<StoredFork>, least: Key) -> impl Iterator<Item = Key> + Send {
    let keys = move |StoredFork { first, blocks }| {
        let from = match first.cmp(&Key { block: 0, ..least }) {
            Ordering::Less => blocks,
            Ordering::Equal => least.block,
            Ordering::Greater => 0,
        };
        (from..blocks).map(move |block| Key { block, ..first })
    };
    forks.into_iter().flat_map(keys)
}
