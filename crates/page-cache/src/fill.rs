//! Fetches a timeline's pages in the background, so that they are on the host before Postgres asks.
//!
//! The first *pass* fetches all that the cache lacks, and each later one what has changed since the
//! last. A fill has no credentials of its own: it reads as the newest compute did, at its LSN.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use silt_base::{Error, Key, KeySet, Lsn, Result};
use silt_page_client::PageClient;
use silt_postgres::directory::{StoredFork, is_index};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::{AbortHandle, spawn_blocking};

use crate::batch::{Batch, PAGES_PER_BATCH};
use crate::shares::FIRST_SLOTS;
use crate::sizes::Sizes;
use crate::timeline::{Cause, TimelineCache};

/// A timeline of up to 256 MiB is fetched for any compute. Of a larger one, each fork pays for 2 GiB,
/// so one look at a huge tenant does not fetch it whole. Up to 16 GiB can be saved up.
const SMALL_PAGES_MAX: u64 = FIRST_SLOTS as u64;
const PAGES_PER_FORK: u32 = 1 << 18;
const CREDIT_MAX: u32 = 8 * PAGES_PER_FORK;
/// For all of a host's small timelines, and for all its large ones. Postgres waits for neither.
const BATCHES_AT_ONCE: usize = 8;
/// A pass begins again after 512 MiB, or after an eighth of what is cached if that is more.
const PAGES_PER_PLAN: usize = 1 << 16;
/// How long a fill waits for other caches to be evicted, which is done once a second.
const ROOM_PATIENCE: Duration = Duration::from_millis(1500);
/// Relation forks beyond these are left to be read on demand.
const FORKS_MAX: usize = 1 << 16;
/// Forks of up to 1 MiB come before all larger ones, whatever they hold.
const SMALL_FORK_BLOCKS: u32 = 128;
/// How many keys are looked up before other tasks get a turn.
const LOOKUPS_AT_ONCE: u32 = 2048;

/// A cache, with what fills it.
pub struct FilledCache {
    pub cache: TimelineCache,
    pace: Arc<Pace>,
    state: Mutex<State>,
}

/// Bounds the network traffic of the fills of all of a host's caches together.
pub struct Pace {
    pub compresses: bool,
    small: Semaphore,
    large: Semaphore,
    /// Each running fork has a clone.
    forks: Arc<()>,
}

/// A way to read a timeline at an LSN that its cache's K has reached.
#[derive(Clone)]
pub struct Source {
    pub client: PageClient,
    pub lsn: Lsn,
    /// If there are such, all other keys are read from an ancestor's cache.
    pub only: Option<Arc<KeySet>>,
    /// Of about that LSN. They decide only what is fetched.
    pub sizes: Option<Sizes>,
}

#[derive(Default)]
struct State {
    /// There is one while there is a task.
    running: Option<(Source, AbortHandle)>,
    /// The LSN of the last pass that was not cut short by a failure.
    passed: Option<Lsn>,
    /// What was wanted at some pass, and has all been fetched. An eviction undoes it.
    complete: Option<Scope>,
    /// How many pages of a large timeline may yet be fetched.
    credit: u32,
    /// How many pages the cache answers for.
    pages: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Scope {
    Diverged,
    AllKeys,
}

/// Consecutive blocks of the fork that `key` is in.
struct Run {
    key: Key,
    blocks: Range<u32>,
}

/// Why a pass ends early.
enum Halt {
    /// Of disk or of credit.
    RanOut,
    /// Misses since then may call for another order.
    PlanIsOld,
    Unwanted,
    Failed(Error),
}

impl Pace {
    pub fn new(compresses: bool) -> Self {
        let [small, large] = [BATCHES_AT_ONCE; 2].map(Semaphore::new);
        Self { compresses, small, large, forks: Arc::default() }
    }

    /// A fork is running until the result is dropped.
    pub fn count_fork(&self) -> Arc<()> {
        self.forks.clone()
    }

    /// While a fork runs, large timelines fetch one batch at a time. Every query and commit shares
    /// the network with them, and would queue behind their megabytes.
    async fn turn(&self, is_small: bool) -> Option<SemaphorePermit<'_>> {
        match (is_small, Arc::strong_count(&self.forks) > 1) {
            (true, _) => self.small.acquire().await.ok(),
            (false, true) => self.large.acquire_many(BATCHES_AT_ONCE as u32).await.ok(),
            (false, false) => self.large.acquire().await.ok(),
        }
    }
}

impl From<Error> for Halt {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

impl FilledCache {
    pub fn new(cache: TimelineCache, pace: Arc<Pace>) -> Self {
        Self { cache, pace, state: Mutex::default() }
    }

    /// Brings the cache up to the LSN of `source`, unless it has been filled for a later one.
    pub fn fill_from(self: &Arc<Self>, source: Source, is_fork: bool) {
        let state = &mut *self.state.lock();
        if is_fork {
            state.credit = CREDIT_MAX.min(state.credit + PAGES_PER_FORK);
        }
        let is_done = state.passed >= Some(source.lsn) && state.complete >= Some(source.scope());
        match &mut state.running {
            Some((current, _)) if current.lsn <= source.lsn => *current = source,
            None if !is_done && self.cache.fill_limit() > 0 => {
                state.running = Some((source, tokio::spawn(self.clone().fill()).abort_handle()));
            }
            _ => {}
        }
    }

    /// The timeline's size in pages, and how many more of them a fill would fetch if it had room.
    pub fn needs(&self) -> (u64, u32) {
        let cached = self.cache.versions().current_pages() as u64;
        let state = self.state.lock();
        let lacking = if state.complete.is_some() { 0 } else { state.pages.saturating_sub(cached) };
        (state.pages, lacking.min(state.credit.into()) as u32)
    }

    /// Gives the disk beyond `slots` back.
    pub fn shrink(&self, slots: u32) {
        self.cache.shrink(slots);
        self.state.lock().complete = None;
    }

    /// Drops all pages. Nothing is fetched in the background until the next compute starts.
    pub fn empty(&self) {
        let state = std::mem::take(&mut *self.state.lock());
        state.running.inspect(|(_, task)| task.abort());
        *self.cache.sizes.lock() = Default::default();
        self.cache.shrink(0);
    }

    async fn fill(self: Arc<Self>) {
        while let Ok(source) = self.source() {
            let outcome = self.pass(&source).await;
            let mut state = self.state.lock();
            let Some((newest, _)) = &state.running else { return };
            let is_newest = newest.lsn == source.lsn;
            match outcome {
                Ok(()) | Err(Halt::RanOut) => state.passed = state.passed.max(Some(source.lsn)),
                Err(Halt::Failed(error)) => tracing::debug!(%error, "cannot fill a page cache"),
                Err(Halt::PlanIsOld) => continue,
                Err(Halt::Unwanted) => {}
            }
            if is_newest {
                state.running = None;
                return;
            }
        }
    }

    async fn pass(self: &Arc<Self>, source: &Source) -> Result<(), Halt> {
        let (passed, complete) = {
            let state = self.state.lock();
            (state.passed, state.complete)
        };
        // Without room, a page can only take the place of a version that it supersedes.
        let only_changes = complete >= Some(source.scope()) || !self.has_room();
        let changed = (passed.filter(|_| only_changes))
            .map(|passed| self.cache.versions().changed_after(passed, Key::MIN..=Key::MAX))
            .filter(|changed| *changed != KeySet::all());
        if changed.as_ref().is_some_and(|changed| changed.ranges().is_empty()) {
            return Ok(());
        }
        let forks = source.forks().await?;
        let all = KeySet::all();
        let own = source.only.as_deref().unwrap_or(&all);
        let pages = forks.iter().flat_map(|fork| runs(*fork, own)).map(|it| it.blocks.len() as u64);
        let pages = pages.sum();
        self.state.lock().pages = pages;

        let keys = changed.as_ref().unwrap_or(own);
        let outcome = async {
            let forks = self.in_order(forks, keys, pages).await?;
            self.fetch_all(Vec::from_iter(forks.iter().flat_map(|it| runs(*it, keys)))).await
        };
        let outcome = outcome.await;
        match (&outcome, changed) {
            (Ok(()), None) => self.state.lock().complete = Some(source.scope()),
            (Err(Halt::RanOut), _) => self.state.lock().complete = None,
            _ => {}
        }
        outcome
    }

    /// Those of `forks` that have any of `keys`, with the likeliest pages first: catalogs, small
    /// relations, indexes and tables, each kind by how often it was missed for its size.
    async fn in_order(
        self: &Arc<Self>,
        mut forks: Vec<StoredFork>,
        keys: &KeySet,
        pages: u64,
    ) -> Result<Vec<StoredFork>, Halt> {
        forks.retain(|fork| runs(*fork, keys).next().is_some());
        let is_large =
            move |fork: &StoredFork| pages > SMALL_PAGES_MAX && fork.blocks > SMALL_FORK_BLOCKS;
        let first_page = |fork: &StoredFork| Run { key: fork.first, blocks: 0..1 };
        self.fetch_all(forks.iter().filter(|it| is_large(it)).map(first_page).collect()).await?;
        let (filled, lsn) = (self.clone(), self.source()?.lsn);
        let sort = move || {
            let cache = &filled.cache;
            let expected = pages.min(cache.fill_limit().into());
            cache.versions().reserve(expected as usize);
            forks.sort_by_cached_key(|fork| {
                let is_table =
                    is_large(fork) && !cache.read(fork.first, lsn).is_some_and(|it| is_index(&it));
                (!fork.is_catalog(), is_table, cache.misses.lock().blocks_per_miss(*fork))
            });
            forks
        };
        Ok(spawn_blocking(sort).await.map_err(Error::internal)?)
    }

    async fn fetch_all(self: &Arc<Self>, runs: Vec<Run>) -> Result<(), Halt> {
        let pieces = runs.into_iter().flat_map(|Run { key, blocks }| {
            let piece =
                move |first: u32| first..blocks.end.min(first.saturating_add(LOOKUPS_AT_ONCE));
            let firsts = (blocks.start..blocks.end).step_by(LOOKUPS_AT_ONCE as usize);
            firsts.map(move |first| Run { key, blocks: piece(first) })
        });
        let lacking = stream::iter(pieces).then(|Run { key, blocks }| async move {
            if blocks.len() > PAGES_PER_BATCH {
                tokio::task::yield_now().await;
            }
            let lsn = self.source().map(|source| source.lsn).ok();
            let keys = blocks.map(move |block| Key { block, ..key });
            stream::iter(
                keys.filter(move |&key| lsn.is_some_and(|it| self.cache.find(key, it).is_none())),
            )
        });
        let batches_max =
            PAGES_PER_PLAN.max(self.cache.versions().current_pages() / 8) / PAGES_PER_BATCH;
        let batches =
            lacking.flatten().chunks(PAGES_PER_BATCH).enumerate().map(move |(number, keys)| {
                (number < batches_max).then_some(keys).ok_or(Halt::PlanIsOld)
            });
        batches.boxed().try_for_each_concurrent(BATCHES_AT_ONCE, |keys| self.fetch(keys)).await
    }

    async fn fetch(self: &Arc<Self>, keys: Vec<Key>) -> Result<(), Halt> {
        let is_small = self.pay_for(keys.len() as u32)?;
        let turn = self.pace.turn(is_small).await;
        let Source { client, lsn, .. } = self.source()?;
        let batch =
            Batch::fetch(&client, (&keys, lsn), self.pace.compresses, |_| &self.cache).await?;
        drop(turn);
        let filled = self.clone();
        let store = move || {
            let pages = batch.unpack(|_| &filled.cache).into_iter();
            let copies = Vec::from_iter(pages.filter_map(|it| it.copy(client.lineage(), lsn, lsn)));
            (filled.cache.store(&copies, Cause::Fill), copies)
        };
        let (is_stored, copies) = spawn_blocking(store).await.map_err(Error::internal)?;
        if is_stored {
            return Ok(());
        }
        tokio::time::sleep(ROOM_PATIENCE).await;
        let filled = self.clone();
        let store = spawn_blocking(move || filled.cache.store(&copies, Cause::Fill));
        store.await.map_err(Error::internal)?.then_some(()).ok_or(Halt::RanOut)
    }

    /// Says whether the timeline is small, and so costs no credit.
    fn pay_for(&self, pages: u32) -> Result<bool, Halt> {
        let mut state = self.state.lock();
        let is_small = state.pages <= SMALL_PAGES_MAX;
        if !is_small {
            state.credit = state.credit.checked_sub(pages).ok_or(Halt::RanOut)?;
        }
        Ok(is_small)
    }

    fn has_room(&self) -> bool {
        let slots = self.cache.versions().slots();
        self.cache.fill_limit().saturating_sub(slots) as usize >= BATCHES_AT_ONCE * PAGES_PER_BATCH
    }

    fn source(&self) -> Result<Source, Halt> {
        self.state.lock().running.as_ref().map(|(source, _)| source.clone()).ok_or(Halt::Unwanted)
    }
}

impl Source {
    fn scope(&self) -> Scope {
        if self.only.is_some() { Scope::Diverged } else { Scope::AllKeys }
    }

    async fn forks(&self) -> Result<Vec<StoredFork>> {
        let sizes = match &self.sizes {
            Some(sizes) => sizes.clone(),
            None => Sizes::read_up_to(&self.client, self.lsn, FORKS_MAX).await?,
        };
        Ok(sizes.forks().collect())
    }
}

/// The blocks of `fork` that are among `keys`.
fn runs(fork: StoredFork, keys: &KeySet) -> impl Iterator<Item = Run> {
    let last = fork.blocks.checked_sub(1).map(|block| Key { block, ..fork.first });
    let inside = last.into_iter().flat_map(move |last| keys.within(fork.first..=last));
    inside.map(|range| Run {
        key: *range.start(),
        blocks: range.start().block..range.end().block + 1,
    })
}
