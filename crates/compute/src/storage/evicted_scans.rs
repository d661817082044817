//! Reads ahead of a scan of pages that the compute has written and evicted.
//!
//! The host's cache has only pages of the compute's start, so these wait in memory. Each answers
//! only reads at the floor at which it was fetched, and so is what a page server would answer.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use parking_lot::Mutex;
use silt_base::waits::{self, Wait, Waits};
use silt_base::{Key, Lsn, Result};
use silt_page_client::Page;
use silt_preload_protocol::PAGES_PER_READ_MAX;
use tokio_util::task::AbortOnDropHandle;

use super::inherited::HOST_PREFETCHES;

/// Each request adds at most one batch, so a scan is never further ahead than it has come.
const BATCH_PAGES: u32 = 2 * PAGES_PER_READ_MAX;
/// 8 MiB for a scan, and 32 MiB for a compute.
const SCAN_BATCHES_MAX: u32 = 8;
const BATCHES_MAX: usize = 32;
/// A scan that has not come for a batch by then has ended.
const KEPT_FOR: Duration = Duration::from_secs(2);

/// With the round trips that they took.
type Values = Shared<oneshot::Receiver<(Arc<[Option<Bytes>]>, Waits)>>;

/// One compute's.
#[derive(Default)]
pub struct EvictedScans {
    /// By floor and first key.
    batches: Arc<Mutex<HashMap<(Lsn, Key), Batch>>>,
}

struct Batch {
    /// Cancelled if the fetch has failed.
    values: Values,
    _task: AbortOnDropHandle<()>,
}

impl EvictedScans {
    /// The values of `keys`, which `fetch` reads at `floor`.
    pub async fn read<Fetch: Future<Output = Result<Vec<Page>>> + Send + 'static>(
        &self,
        keys: &[Key],
        floor: Lsn,
        fetch: impl Fn(Vec<Key>) -> Fetch,
    ) -> Result<Vec<Option<Bytes>>> {
        let is_scan = keys.len() == PAGES_PER_READ_MAX as usize
            && keys.is_sorted_by(|key, next| key.successor() == Some(*next));
        if is_scan {
            self.advance(keys[0], floor, &fetch);
        }
        match self.prefetched(keys, floor).await {
            Some(values) => Ok(values),
            None => Ok(fetch(keys.to_vec()).await?.into_iter().map(|page| page.value).collect()),
        }
    }

    async fn prefetched(&self, keys: &[Key], floor: Lsn) -> Option<Vec<Option<Bytes>>> {
        let (mut found, wait) = (Vec::new(), Wait::begin());
        for keys in keys.chunk_by(|key, next| batch_of(*key) == batch_of(*next)) {
            let values = self.batches.lock().get(&(floor, batch_of(keys[0])))?.values.clone();
            let came_in_time = values.clone().now_or_never().is_some();
            let (values, took) = values.await.ok()?;
            if !came_in_time {
                wait.end(took);
            }
            found.extend(keys.iter().map(|key| values[(key.block % BATCH_PAGES) as usize].clone()));
        }
        Some(found)
    }

    /// Drops what a scan that has come to `key` has passed, and begins to fetch one more batch.
    fn advance<Fetch: Future<Output = Result<Vec<Page>>> + Send + 'static>(
        &self,
        key: Key,
        floor: Lsn,
        fetch: impl Fn(Vec<Key>) -> Fetch,
    ) -> Option<()> {
        let (mut batches, current) = (self.batches.lock(), batch_of(key));
        // A parallel worker may still need the batch just behind.
        let passed = current.block.checked_sub(2 * BATCH_PAGES).map(|block| Key { block, ..key });
        batches.retain(|&(at, first), _| at >= floor && Some(first) != passed);
        let ahead =
            (1..=SCAN_BATCHES_MAX).map_while(|it| current.block.checked_add(it * BATCH_PAGES));
        let mut ahead = ahead.map(|block| Key { block, ..key });
        let first = ahead.find(|first| !batches.contains_key(&(floor, *first)))?;
        let room = HOST_PREFETCHES.try_acquire_many(BATCH_PAGES).ok();
        let room = room.filter(|_| batches.len() < BATCHES_MAX)?;

        let pages =
            fetch((0..BATCH_PAGES).map(|it| Key { block: first.block + it, ..key }).collect());
        let ((waiters, values), all) = (oneshot::channel(), Arc::downgrade(&self.batches));
        let _task = AbortOnDropHandle::new(tokio::spawn(async move {
            // Whoever needs one of these pages asks again, and gets the error.
            match waits::apart(pages).await {
                (Ok(pages), took) => {
                    drop(waiters.send((pages.into_iter().map(|it| it.value).collect(), took)))
                }
                (Err(_), _) => drop(waiters),
            }
            tokio::time::sleep(KEPT_FOR).await;
            all.upgrade().inspect(|all| drop(all.lock().remove(&(floor, first))));
            drop(room);
        }));
        batches.insert((floor, first), Batch { values: values.shared(), _task });
        Some(())
    }
}

fn batch_of(key: Key) -> Key {
    Key { block: key.block - key.block % BATCH_PAGES, ..key }
}

#[cfg(test)]
mod tests {
    use silt_base::Error;
    use tokio::time::{Instant, sleep};

    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(10);
    const DAMAGED_BLOCK: u32 = 100_100;

    fn value(key: Key, floor: Lsn) -> Option<Bytes> {
        Some(format!("{key} at {floor}").into())
    }

    /// Makes these requests of a scan, and checks each page.
    async fn scan(scans: &EvictedScans, requests: std::ops::Range<u32>, floor: Lsn) -> Result<()> {
        let fetch = |keys: Vec<Key>| async move {
            sleep(ROUND_TRIP).await;
            let (version, records_replayed, layers_visited) = (floor, 0, 0);
            let page = |key: Key| match key.block {
                DAMAGED_BLOCK => Err(Error::damaged(key)),
                _ => Ok(Page {
                    key,
                    value: value(key, floor),
                    version,
                    records_replayed,
                    layers_visited,
                }),
            };
            keys.into_iter().map(page).collect()
        };
        for request in requests {
            let key = |it| Key { block: request * PAGES_PER_READ_MAX + it, ..Key::MIN };
            let keys = Vec::from_iter((0..PAGES_PER_READ_MAX).map(key));
            let expected = Vec::from_iter(keys.iter().map(|key| value(*key, floor)));
            assert_eq!(scans.read(&keys, floor, fetch).await?, expected);
        }
        Ok(())
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_scan_waits_for_few_of_its_requests_and_leaves_nothing_behind() {
        let (scans, began) = (EvictedScans::default(), Instant::now());
        scan(&scans, 0..400, Lsn(1)).await.unwrap();
        assert!(began.elapsed() <= 35 * ROUND_TRIP, "{:?}", began.elapsed());
        sleep(2 * KEPT_FOR).await;
        assert!(scans.batches.lock().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn what_was_read_ahead_never_answers_at_another_floor() {
        let scans = EvictedScans::default();
        for (step, floor) in (0..).zip([1, 2, 1, 3]) {
            scan(&scans, step * 10..step * 10 + 10, Lsn(floor)).await.unwrap();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_damaged_page_fails_only_the_request_that_names_it() {
        let (scans, damaged) = (EvictedScans::default(), DAMAGED_BLOCK / PAGES_PER_READ_MAX);
        scan(&scans, damaged - 20..damaged, Lsn(1)).await.unwrap();
        scan(&scans, damaged..damaged + 1, Lsn(1)).await.unwrap_err();
        scan(&scans, damaged + 1..damaged + 20, Lsn(1)).await.unwrap();
    }
}
