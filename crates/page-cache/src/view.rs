//! What one compute gets of its host's caches.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::MutexGuard;
use silt_base::{BootId, Key, Lsn, Result};
use silt_page_client::PageClient;
use silt_postgres::directory::{is_index, is_system};
use tokio_util::task::AbortOnDropHandle;

use crate::caches::PageCaches;
use crate::fill::fill;
use crate::joins::Joins;
use crate::levels::Levels;
use crate::page::Fetched;
use crate::recorder::Recorder;
use crate::sizes::Sizes;
use crate::usage::{Access, Time};

/// One request prefetches at most one part in this many of the host's cache.
const PREFETCH_PARTS: u64 = 8;
/// So few stay in the processor's cache from their read to their checksum and their copy.
const PAGES_AT_ONCE: usize = 16;
/// A batch brings at least this many pages in the time that one miss takes.
const CREDIT_PER_INDEX_MISS: usize = 32;

/// Gives the pages of one lineage at one LSN.
pub struct View {
    levels: Arc<Levels>,
    recorder: Arc<Recorder>,
    opened_at: Time,
    _fill: AbortOnDropHandle<()>,
}

impl View {
    /// For a compute that starts at `start`. It takes one request to each shard, unless the host
    /// knows all changes up to there already, and has checked that since `controller` started. It
    /// also begins to fill the caches.
    pub async fn open(
        caches: &Arc<PageCaches>,
        client: &PageClient,
        start: Lsn,
        is_fork: bool,
        controller: BootId,
    ) -> Result<Self> {
        let levels = Arc::new(Levels::open(caches, client, start, controller).await?);
        let recorder = Arc::new(Recorder::new(levels.clone(), is_fork));
        let _fill =
            AbortOnDropHandle::new(tokio::spawn(fill(levels.clone(), recorder.clone(), is_fork)));
        Ok(Self { levels, recorder, opened_at: Time::now(), _fill })
    }

    /// The most pages that are worth prefetching at once.
    pub fn prefetch_pages_max(&self) -> usize {
        (self.levels.caches.pages_max() / PREFETCH_PARTS) as usize
    }

    /// Whether [`Self::read`] is likely to find `key`. It does not wait for the disk.
    pub fn has(&self, key: Key) -> bool {
        self.levels.count(&[key]) == 1
    }

    /// How many pages [`Self::read_run`] is likely to give. It does not wait for the disk.
    pub fn count_run(&self, keys: &[Key]) -> usize {
        self.levels.count(keys)
    }

    /// The page as it was at the compute's start. It may wait for the disk.
    pub fn read(&self, key: Key) -> Option<Bytes> {
        self.read_run(std::iter::once(key)).next()
    }

    /// The same for each of `keys`, up to the first that is not cached. Neighbours are read together.
    pub fn read_run(&self, mut keys: impl Iterator<Item = Key>) -> impl Iterator<Item = Bytes> {
        let (access, mut has_missed) = (self.access(), false);
        let read_some = move || {
            let keys = Vec::from_iter(keys.by_ref().take(PAGES_AT_ONCE));
            if has_missed || keys.is_empty() {
                return None;
            }
            let pages = self.levels.read(&keys, access);
            has_missed = pages.len() < keys.len();
            Some(pages)
        };
        std::iter::from_fn(read_some).flatten()
    }

    /// Takes note of a page on its way to Postgres, whether or not it was cached.
    pub fn note_read(&self, key: Key, page: &[u8]) {
        self.levels.base().credit.earn(1);
        self.recorder.note_read(key, is_index(page));
    }

    /// Keeps those of `pages` that are as they were at the compute's start. They were read at
    /// `floor`, which is saved, and not before that start. It may wait for the disk.
    pub fn store(&self, pages: &[Fetched], floor: Lsn) {
        self.levels.caches.turns.note_miss();
        if matches!(pages, [page] if is_index(&page.bytes) && !is_system(page.key)) {
            self.levels.base().credit.earn(CREDIT_PER_INDEX_MISS);
        }
        self.levels.store(pages, floor, self.access());
    }

    /// Those that the timeline's computes on this host have made.
    pub fn joins(&self) -> MutexGuard<'_, Joins> {
        self.levels.base().joins.lock()
    }

    /// The lengths of all relations at the compute's start, unless there are too many.
    pub async fn read_sizes(&self) -> Result<Option<Sizes>> {
        self.levels.sizes().await
    }

    fn access(&self) -> Access {
        Access { at: Time::now(), reader_started: Some(self.opened_at) }
    }
}

impl Drop for View {
    fn drop(&mut self) {
        self.recorder.store();
    }
}
