//! Reads and eviction over a whole host, on real files.

use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use silt_base::{Key, Lsn, TenantId, TimelineId};
use silt_page_client::{Changes, WalFingerprint};
use silt_preload_protocol::PAGE_BYTES;
use tempfile::TempDir;

use crate::PageCaches;
use crate::pacing::FilledCache;
use crate::page::PageCopy;
use crate::sizes::KnownSizes;
use crate::usage::{Access, Counts, Time};
use crate::versions::Knowledge;

const LIMIT: u32 = 1000;
const LSN: Lsn = Lsn(100);

struct Host {
    directory: TempDir,
    caches: Arc<PageCaches>,
    now: Time,
}

fn key(block: u32) -> Key {
    Key { block, ..Key::MIN }
}

fn page(block: u32) -> Bytes {
    (block + 1).to_le_bytes().repeat(PAGE_BYTES / 4).into()
}

impl Host {
    fn start(directory: TempDir) -> Self {
        let bytes = u64::from(LIMIT) * PAGE_BYTES as u64;
        let caches = PageCaches::open(directory.path().into(), bytes, u64::MAX).unwrap();
        Self { directory, caches, now: Time(0) }
    }

    fn new() -> Self {
        Self::start(tempfile::tempdir().unwrap())
    }

    async fn restart(self) -> Self {
        self.caches.save().await;
        Self { now: Time::now(), ..Self::start(self.directory) }
    }

    async fn cache(&self, timeline: u8) -> Arc<FilledCache> {
        let fingerprint = Some(WalFingerprint(1));
        let blank = Knowledge { known_through: LSN, fingerprint, diverged: None };
        self.caches.get(TenantId(1), TimelineId(timeline.into()), blank).await.unwrap()
    }

    fn tick(&mut self) -> Time {
        self.now.0 += 1;
        self.now
    }

    async fn access(&mut self, timeline: u8, blocks: Range<u32>, is_read: bool) {
        let (filled, reader_started) = (self.cache(timeline).await, is_read.then(|| self.tick()));
        for block in blocks {
            let (key, bytes) = (key(block), page(block));
            let access = Access { at: self.tick(), reader_started };
            if let Some(found) = filled.cache.read(&[key], LSN, access).pop() {
                assert_eq!(found, bytes);
                continue;
            }
            self.caches.make_room(Counts { all: 1, read: is_read.into() });
            assert!(filled.cache.store(&[PageCopy { key, from: LSN, until: LSN, bytes }], access));
            assert!(
                self.disk_pages() <= self.caches.pages_max() * 102 / 100,
                "a little is the file system's"
            );
        }
        self.caches.trim();
    }

    /// A new compute reads these.
    async fn read(&mut self, timeline: u8, blocks: Range<u32>) {
        self.access(timeline, blocks, true).await;
    }

    async fn fill(&mut self, timeline: u8, blocks: Range<u32>) {
        self.access(timeline, blocks, false).await;
    }

    async fn cached(&self, timeline: u8, blocks: Range<u32>) -> usize {
        let (filled, look) =
            (self.cache(timeline).await, Access { at: self.now, reader_started: None });
        blocks.filter(|&it| filled.cache.read(&[key(it)], LSN, look) == [page(it)]).count()
    }

    fn disk_pages(&self) -> u64 {
        let files = self.directory.path().read_dir().unwrap();
        let blocks: u64 = files.map(|file| file.unwrap().metadata().unwrap().blocks()).sum();
        blocks * 512 / PAGE_BYTES as u64
    }
}

#[tokio::test]
async fn whole_tables_get_only_free_room_and_that_of_pages_that_were_filled_in_vain() {
    let mut host = Host { now: Time::now(), ..Host::new() };
    let (began, hour) = (SystemTime::now(), Duration::from_secs(3600));
    host.read(1, 0..600).await;
    assert!(host.caches.claim_spare_room(150));
    host.fill(2, 0..200).await;
    host.caches.count_idle_pages(began + hour / 2);
    assert!(!host.caches.claim_spare_room(1));
    host.caches.count_idle_pages(began + 2 * hour);
    assert_eq!(
        [201, 150, 51, 50].map(|it| host.caches.claim_spare_room(it)),
        [false, true, false, true]
    );
}

#[tokio::test]
async fn filled_pages_evict_only_each_other() {
    let mut host = Host::new();
    host.fill(1, 0..400).await;
    host.read(1, 0..390).await;
    host.read(2, 0..390).await;
    host.fill(3, 0..3 * LIMIT).await;
    assert_eq!((host.cached(1, 0..400).await, host.cached(2, 0..390).await), (390, 390));
}

#[tokio::test]
async fn a_cache_that_is_full_of_read_pages_has_room_to_fill_for_a_new_tenant() {
    let mut host = Host::new();
    host.read(1, 0..3 * LIMIT).await;
    let before = host.cached(1, 0..3 * LIMIT).await;
    host.fill(2, 0..LIMIT / 8).await;
    assert_eq!(host.cached(2, 0..LIMIT).await, LIMIT as usize / 8);
    assert_eq!(host.cached(1, 0..3 * LIMIT).await, before);
}

#[tokio::test]
async fn a_scan_of_several_times_the_cache_spares_its_neighbours_and_what_runs_share() {
    let mut host = Host::new();
    host.read(1, 0..200).await;
    host.read(2, 0..100).await;
    host.read(2, 0..100).await;
    host.read(2, 100..4 * LIMIT).await;
    assert_eq!((host.cached(1, 0..200).await, host.cached(2, 0..100).await), (200, 100));
}

#[tokio::test]
async fn the_pages_that_were_read_longest_ago_go_first_whichever_timeline_has_them() {
    let mut host = Host::new();
    for timeline in 1..=20 {
        host.read(timeline, 0..100).await;
        host.read(timeline, 0..100).await;
        host.read(1, 0..30).await;
    }
    assert_eq!((host.cached(1, 0..100).await, host.cached(2, 0..100).await), (30, 0));
    for timeline in 15..=20 {
        assert_eq!(host.cached(timeline, 0..100).await, 100);
    }
}

#[tokio::test]
async fn the_pages_that_a_scan_has_passed_go_before_those_prefetched_for_it() {
    let mut host = Host::new();
    let reader_started = Some(host.tick());
    host.read(1, 0..400).await;
    let (passed, at) = (Vec::from_iter((0..200).map(key)), host.tick());
    host.cache(1).await.cache.read(&passed, LSN, Access { at, reader_started });
    host.read(2, 0..220).await;
    host.read(3, 0..220).await;
    assert!(host.cached(1, 0..400).await < 400);
    assert_eq!(host.cached(1, 200..400).await, 200);
}

#[tokio::test]
async fn superseded_versions_go_first_unless_a_fork_of_the_past_reads_them() {
    let mut host = Host::new();
    host.read(2, 0..200).await;
    host.read(1, 0..400).await;
    host.read(1, 0..400).await;
    host.cache(1).await.cache.advance(Changes {
        timeline: TimelineId(1),
        after: LSN,
        upto: Lsn(LSN.0 + 1),
        keys: vec![key(0)..=key(399)].into(),
        fingerprint_after: None,
        fingerprint_upto: None,
    });
    host.read(1, 0..50).await;
    host.read(3, 0..250).await;
    host.read(4, 0..250).await;
    assert_eq!((host.cached(1, 0..50).await, host.cached(2, 0..200).await), (50, 200));
}

/// The ages of so many pages are only sampled.
#[tokio::test]
async fn no_part_of_a_large_index_escapes_eviction() {
    const PAGES: u32 = 4096;
    let mut host = Host::new();
    let bytes = u64::from(PAGES) * PAGE_BYTES as u64;
    host.caches = PageCaches::open(host.directory.path().into(), bytes, u64::MAX).unwrap();
    host.read(1, 0..6 * PAGES).await;
    assert_eq!(host.cached(1, 0..3 * PAGES).await, 0);
}

#[tokio::test]
async fn a_closed_cache_loses_its_unused_pages_and_keeps_the_rest_and_its_lengths() {
    let mut host = Host::new();
    host.read(1, 0..50).await;
    host.read(1, 0..200).await;
    host.fill(1, 200..600).await;
    let no_relations = postcard::from_bytes(&[0]).unwrap();
    *host.cache(1).await.cache.sizes.lock() = KnownSizes::At(LSN, no_relations);
    let mut host = host.restart().await;
    for timeline in 2..12 {
        host.fill(timeline, 0..300).await;
        host.read(timeline, 0..200).await;
    }
    assert_eq!((host.cached(1, 0..50).await, host.cached(1, 50..600).await), (50, 0));
    assert!(matches!(*host.cache(1).await.cache.sizes.lock(), KnownSizes::At(LSN, _)));
}

#[tokio::test]
async fn a_read_of_many_pages_ends_before_one_that_is_lacking_cut_off_or_damaged() {
    let mut host = Host::new();
    host.fill(1, 0..4).await;
    host.fill(1, 8..12).await;
    host.fill(1, 4..8).await;
    host.fill(1, 13..16).await;
    let (filled, keys) = (host.cache(1).await, Vec::from_iter((0..16).map(key)));
    let ends_at = |end| {
        let pages = filled.cache.read(&keys, LSN, Access { at: host.now, reader_started: None });
        pages == Vec::from_iter((0..end).map(page))
    };
    assert!(ends_at(12));
    let path = host.directory.path().read_dir().unwrap().next().unwrap().unwrap().path();
    let slots = std::fs::File::options().write(true).open(path).unwrap();
    slots.set_len(10 * PAGE_BYTES as u64 + 100).unwrap();
    assert!(ends_at(6));
    slots.write_all_at(b"damage", 2 * PAGE_BYTES as u64 + 100).unwrap();
    assert!(ends_at(2));
}

#[test]
fn the_limit_holds_on_a_file_system_that_cannot_punch_holes() {
    let read_much = async {
        let mut host = Host::new();
        for timeline in 1..=6 {
            host.read(timeline, 0..LIMIT / 2).await;
        }
        assert!(host.disk_pages() <= LIMIT.into());
    };
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    silt_base::planted::with("holes-cannot-be-punched", || runtime.block_on(read_much));
}

#[tokio::test]
async fn the_indexes_of_caches_in_use_stay_within_their_memory() {
    const MEMORY: usize = 2 << 20;
    const TIMELINES: u8 = 6;
    let mut host = Host::new();
    host.caches = PageCaches::open(host.directory.path().into(), 1 << 30, MEMORY as u64).unwrap();
    let (mut in_use, empty) = (Vec::new(), host.cache(0).await.cache.index_bytes());
    for timeline in 0..TIMELINES {
        let filled = host.cache(timeline).await;
        for first in (0..6000).step_by(100) {
            let copy = |block| PageCopy { key: key(block), from: LSN, until: LSN, bytes: page(0) };
            host.caches.make_room(Counts { all: 100, read: 0 });
            let fill = Access { at: host.tick(), reader_started: None };
            assert!(filled.cache.store(&Vec::from_iter((first..first + 100).map(copy)), fill));
        }
        in_use.push(filled);
    }
    host.caches.trim();
    let grown: usize = in_use.iter().map(|it| it.cache.index_bytes() - empty).sum();
    assert!((1..MEMORY).contains(&grown), "the indexes have grown by {grown} bytes");
    assert_eq!(in_use[5].cache.count(&[key(5999)], LSN), 1);
}
