//! Storage's part in a replica: it fetches the pages that redo is about to read, and raises the floor.
//!
//! Redo changes every page that the WAL names, as the writer did, and the floor never passes what is replayed.
//! So a page that Postgres has not changed is the same at every later floor, and none comes from the future.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use silt_base::{Error, Key, Lsn};
use silt_log_client::Log;
use silt_postgres::wal::NamedPage;
use silt_preload_protocol::PREFETCHED_PAGES_MAX;
use tokio::time::{sleep, timeout};

use super::Storage;
use crate::wal::Replay;

const INGEST_PATIENCE: Duration = Duration::from_millis(250);
/// With fewer places free ahead of redo, a backlog would be fetched in small requests.
const BATCH_PAGES_MIN: usize = 128;
/// About 10 MiB. Beyond that all are forgotten, and some are then fetched in vain.
const SEEN_MAX: usize = 1 << 18;

/// Returns why the replica must end.
pub async fn replicate(
    storage: Arc<Storage>,
    replay: Arc<Replay>,
    log: Log,
    floor_age: Duration,
) -> Error {
    let lead = Mutex::new(Lead::default());
    let fetch = |pages| {
        let mut lead = lead.lock();
        lead.add(pages);
        if let Some(view) = storage.inherited.view_if_ready() {
            let room = view.prefetch_pages_max().min(PREFETCHED_PAGES_MAX as usize);
            let keys = lead.take_due(replay.replayed(), *replay.decoded.borrow(), room);
            storage.inherited.prefetch(keys.into_iter(), storage.floor());
        }
    };
    let keep_ahead = async {
        let mut decoded = replay.decoded.subscribe();
        while decoded.changed().await.is_ok() {
            fetch(Vec::new());
        }
    };
    tokio::select! {
        failure = replay.follow(&log, fetch) => failure,
        _ = async { tokio::join!(keep_ahead, raise_floor(&storage, &replay, floor_age)) } => {
            unreachable!("the replay outlives this")
        }
    }
}

/// Only when an eviction needs it, or the floor is old and so holds back cleanup.
async fn raise_floor(storage: &Storage, replay: &Replay, floor_age: Duration) {
    let mut wanted = storage.wanted_floor.subscribe();
    loop {
        let _ = timeout(floor_age, wanted.wait_for(|wanted| *wanted > storage.floor())).await;
        let replayed = replay.replayed();
        if replayed > storage.floor() {
            match storage.client.ingest(replayed, INGEST_PATIENCE).await {
                Ok(reached) => storage.floor.send_modify(|it| *it = reached.min(replayed).max(*it)),
                Err(_) => sleep(INGEST_PATIENCE).await,
            }
        }
    }
}

/// The pages that redo will read for the first time, in the order of their records.
#[derive(Default)]
struct Lead {
    /// A page that an earlier record has named is in Postgres's buffers or the scratch, or was evicted.
    seen: HashSet<Key>,
    waiting: VecDeque<NamedPage>,
    /// The ends of the records whose pages were asked for, and that Postgres has not decoded yet.
    asked: VecDeque<Lsn>,
}

impl Lead {
    fn add(&mut self, pages: Vec<NamedPage>) {
        if self.seen.len() > SEEN_MAX {
            self.seen.clear();
        }
        let is_first_read = |page: &NamedPage| self.seen.insert(page.key) && !page.is_replaced;
        self.waiting.extend(pages.into_iter().filter(is_first_read));
    }

    /// The pages to ask for now, so that at most `lead_max` lie beyond what Postgres has `decoded`. The
    /// host hears of redo only when Postgres reads WAL, so a lead over that would run out in between.
    fn take_due(&mut self, replayed: Lsn, decoded: Lsn, lead_max: usize) -> Vec<Key> {
        while self.asked.pop_front_if(|by| *by <= decoded).is_some() {}
        while self.waiting.pop_front_if(|page| page.by <= replayed).is_some() {}
        let room = lead_max.saturating_sub(self.asked.len());
        if room < BATCH_PAGES_MIN.min(lead_max).min(self.waiting.len()) {
            return Vec::new();
        }
        let due = self.waiting.drain(..room.min(self.waiting.len()));
        due.inspect(|page| self.asked.push_back(page.by)).map(|page| page.key).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_is_fetched_in_whole_batches_and_no_page_twice() {
        let page = |block: u32, is_replaced| NamedPage {
            key: Key { block, ..Key::MIN },
            by: Lsn(u64::from(block) + 1),
            is_replaced,
        };
        let mut lead = Lead::default();
        lead.add(Vec::from_iter((0..1000).map(|block| page(block, block == 0))));
        lead.add(Vec::from_iter((0..1000).map(|block| page(block, false))));
        let mut take = |replayed| {
            let keys = lead.take_due(Lsn(replayed), Lsn(replayed), 400);
            keys.first().map(|first| (first.block, keys.len()))
        };
        assert_eq!(take(0), Some((1, 400)), "a page that its record replaces is not read");
        assert_eq!(take(100), None);
        assert_eq!(take(201), Some((401, 200)));
        assert_eq!(take(900), Some((900, 100)), "redo has fetched the others itself");
        assert_eq!(take(1000), None);
    }
}
