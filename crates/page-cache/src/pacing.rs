//! How much fills may fetch, and how fast.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use silt_base::{Error, Key, Result};
use tokio::sync::{
    Mutex as AsyncMutex, OnceCell, OwnedMutexGuard, OwnedSemaphorePermit, Semaphore,
};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until};

use crate::joins::Joins;
use crate::listings::Listings;
use crate::profile::ReadProfile;
use crate::timeline::TimelineCache;

/// For all of a host's fills. Reads for Postgres do not wait for them.
const HOST_BATCHES_AT_ONCE: usize = 12;
/// For this long after a miss, more are expected.
const MISSES_EXPECTED_FOR: Duration = Duration::from_millis(100);
/// A batch that takes longer has met a slow link or a busy server, where a miss waits behind it.
const QUICK_BATCH: Duration = Duration::from_millis(8);
/// Beside misses, the next one then waits for so many times the excess.
const RESTS_PER_EXCESS: u32 = 3;
const REST_MAX: Duration = Duration::from_millis(200);

/// A cache, with what the fills of its computes share.
pub struct FilledCache {
    pub cache: TimelineCache,
    /// The calls that raise its K.
    pub listings: Listings<Option<Result<bool>>>,
    pub credit: Credit,
    /// Whether a compute has started since the cache was opened or emptied.
    pub is_wanted: AtomicBool,
    /// Held to fill small relations, so that forks that start together fetch them once.
    pub small_relations: AsyncMutex<()>,
    /// Held to fill large indexes. It has the key at which the next fill goes on.
    pub large_indexes: AsyncMutex<Key>,
    /// Held to fetch scattered pages that the cache has never had.
    pub whole_tables: AsyncMutex<()>,
    /// The sizes of a timeline that has too many for each compute to list.
    pub many_sizes: OnceCell<Vec<(Key, Bytes)>>,
    pub profile: Mutex<ReadProfile>,
    /// Set once the stored profile has been added to that one, or there is none to add.
    pub profile_loaded: OnceCell<()>,
    pub profile_stored_at: Mutex<Option<Instant>>,
    pub joins: Mutex<Joins>,
}

/// How many pages a timeline's fills may still fetch. Each page that Postgres reads earns one.
#[derive(Default)]
pub struct Credit(AtomicI64);

/// Bounds the fills of all of a host's caches together.
pub struct Turns {
    batches: Arc<Semaphore>,
    /// Held by the one batch that is not urgent, and is on its way beside misses. It has the time
    /// before which the next may not leave.
    beside_misses: Arc<AsyncMutex<Instant>>,
    missed_at: Mutex<Option<Instant>>,
}

/// The right to have a batch on its way, until it is stored.
pub struct Turn {
    beside_misses: Option<OwnedMutexGuard<Instant>>,
    _batch: OwnedSemaphorePermit,
}

impl FilledCache {
    pub fn new(cache: TimelineCache) -> Self {
        let (credit, is_wanted, small_relations, many_sizes) = Default::default();
        let large_indexes = AsyncMutex::new(Key::MIN);
        let (profile, profile_loaded, profile_stored_at) = Default::default();
        Self {
            cache,
            listings: Listings::default(),
            credit,
            is_wanted,
            small_relations,
            large_indexes,
            whole_tables: AsyncMutex::default(),
            many_sizes,
            profile,
            profile_loaded,
            profile_stored_at,
            joins: Mutex::default(),
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.cache.index_bytes() + self.profile.lock().memory_bytes()
    }

    /// Drops all pages. Nothing is fetched in the background until the next compute starts.
    pub fn empty(&self) {
        self.is_wanted.store(false, Relaxed);
        self.cache.clear();
    }
}

impl Credit {
    pub fn earn(&self, pages: usize) {
        self.0.fetch_add(pages as i64, Relaxed);
    }

    pub fn set(&self, pages: u64) {
        self.0.store(pages as i64, Relaxed);
    }

    /// Takes `pages`, unless that would leave a debt of more than `debt_max`.
    pub fn spend(&self, pages: usize, debt_max: usize) -> bool {
        let rest = |credit| Some(credit - pages as i64).filter(|it| *it >= -(debt_max as i64));
        self.0.fetch_update(Relaxed, Relaxed, rest).is_ok()
    }
}

impl Default for Turns {
    fn default() -> Self {
        let (beside_misses, missed_at) = (Arc::new(Instant::now().into()), Mutex::default());
        Self { batches: Arc::new(Semaphore::new(HOST_BATCHES_AT_ONCE)), beside_misses, missed_at }
    }
}

impl Turns {
    pub fn note_miss(&self) {
        *self.missed_at.lock() = Some(Instant::now());
    }

    /// A miss queues behind the batches in the network, so while there are misses the host has only
    /// one that is not urgent, and none for a while after a slow one.
    pub async fn take(&self, is_urgent: bool) -> Turn {
        let is_missing = self.missed_at.lock().is_some_and(|at| at.elapsed() < MISSES_EXPECTED_FOR);
        let beside_misses = match is_missing && !is_urgent {
            true => Some(self.beside_misses.clone().lock_owned().await),
            false => None,
        };
        if let Some(due) = beside_misses.as_deref().filter(|due| **due > Instant::now()) {
            sleep_until(*due).await;
        }
        let _batch = self.batches.clone().acquire_owned().await.expect("it is never closed");
        Turn { beside_misses, _batch }
    }
}

impl Turn {
    /// Runs the read of the batch, and notes how long that took.
    pub async fn fetch<T>(&mut self, read: impl Future<Output = T>) -> T {
        let began = Instant::now();
        let pages = read.await;
        if let Some(due) = self.beside_misses.as_deref_mut() {
            let rest = began.elapsed().saturating_sub(QUICK_BATCH) * RESTS_PER_EXCESS;
            *due = Instant::now() + rest.min(REST_MAX);
        }
        pages
    }

    /// A `store` that waits for an eviction outlasts its fill. It keeps the turn, or else each fork
    /// that ends meanwhile would leave more of the host's blocking threads waiting.
    pub async fn end_with<T: Send + 'static>(
        self,
        store: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        let store = move || {
            let _turn = self;
            store()
        };
        spawn_blocking(store).await.map_err(Error::internal)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn fills_yield_while_computes_miss() {
        let turns = Turns::default();
        let at_once = |is_urgent| {
            Vec::from_iter(std::iter::from_fn(|| turns.take(is_urgent).now_or_never())).len()
        };
        turns.note_miss();
        assert_eq!((at_once(false), at_once(true)), (1, HOST_BATCHES_AT_ONCE));
        tokio::time::advance(MISSES_EXPECTED_FOR).await;
        assert_eq!(at_once(false), HOST_BATCHES_AT_ONCE);
    }

    #[tokio::test(start_paused = true)]
    async fn beside_misses_a_slow_batch_is_followed_by_a_rest() {
        for (took, rest) in [(5, 0), (18, 30), (1000, 200)] {
            let turns = Turns::default();
            turns.note_miss();
            turns.take(false).await.fetch(tokio::time::sleep(Duration::from_millis(took))).await;
            turns.note_miss();
            assert!(turns.take(true).now_or_never().is_some());
            let began = Instant::now();
            turns.take(false).await;
            assert_eq!(began.elapsed(), Duration::from_millis(rest));
        }
    }

    #[tokio::test]
    async fn a_store_keeps_its_turn_after_its_fill_has_ended() {
        let (turns, (disk, wait)) = (Turns::default(), std::sync::mpsc::channel::<()>());
        let store = turns.take(true).await.end_with(move || wait.recv());
        assert!(store.now_or_never().is_none());
        assert_eq!(turns.batches.available_permits(), HOST_BATCHES_AT_ONCE - 1);
        drop(disk);
        assert!(turns.batches.acquire_many(HOST_BATCHES_AT_ONCE as u32).await.is_ok());
    }
}
