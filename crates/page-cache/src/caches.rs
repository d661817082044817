//! All caches of a host, and the limits on what they take together.
//!
//! A cache is *open* while its index is in memory, and *in use* while a compute or a fill has it.
//! Those that were used longest ago are closed first, and deleted first.

use std::collections::HashMap;
use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use silt_base::{Context, Error, Result, TenantId, TimelineId};
use silt_preload_protocol::PAGE_BYTES;

use crate::fill::{FilledCache, Turns};
use crate::metrics::METRICS;
use crate::timeline::{self, Budget, INDEX_EXTENSION, SLOTS_EXTENSION, TimelineCache};
use crate::versions::Knowledge;

const TIMELINES_MAX: usize = 50_000;
/// Beyond these, open caches that are not in use are closed. Each has a descriptor.
const OPEN_MAX: usize = 256;
const INDEX_BYTES_MAX: usize = 1 << 30;
/// Above this part of the limit caches that are not in use are deleted, and above the second the
/// largest that is in use is shortened.
const DELETE_ABOVE_PERCENT: u64 = 80;
const SHRINK_ABOVE_PERCENT: u64 = 95;
const UPKEEP_INTERVAL: Duration = Duration::from_secs(1);
/// How often indexes are saved, which is what a crash of the host can cost.
const SAVE_EVERY_ROUNDS: u64 = 60;
const PAGE: u64 = PAGE_BYTES as u64;

/// The page caches of one compute host.
pub struct PageCaches {
    directory: PathBuf,
    bytes_max: u64,
    budget: Arc<Budget>,
    turns: Arc<Turns>,
    records: Mutex<HashMap<TimelineId, Arc<Record>>>,
}

/// A timeline that has a cache.
struct Record {
    tenant: TenantId,
    timeline: TimelineId,
    /// Held while its files are opened, saved or deleted.
    state: Mutex<State>,
}

struct State {
    used_at: SystemTime,
    stage: Stage,
    /// It is deleted as soon as it is not in use.
    is_unwanted: bool,
}

enum Stage {
    Closed {
        slots: u32,
    },
    Open(Arc<FilledCache>),
    /// And no longer among the records.
    Deleted,
}

impl PageCaches {
    /// Takes up the caches that an earlier run left in `directory`. Together they take at most
    /// `bytes_max`, and half of what the file system could give them.
    pub fn open(directory: PathBuf, bytes_max: u64) -> Result<Arc<Self>> {
        let made = DirBuilder::new().recursive(true).mode(0o700).create(&directory);
        made.context(directory.display())?;
        let (budget, mut records) = (Arc::<Budget>::default(), HashMap::new());
        for file in fs::read_dir(&directory).context(directory.display())?.flatten() {
            let path = file.path();
            let has = |extension| path.with_extension(extension).exists();
            match Record::left_at(&path).filter(|_| has(INDEX_EXTENSION)) {
                Some((record, slots)) => {
                    budget.used.fetch_add(slots.into(), Relaxed);
                    records.insert(record.timeline, Arc::new(record));
                }
                None if path == path.with_extension(INDEX_EXTENSION) && has(SLOTS_EXTENSION) => {}
                None => drop(fs::remove_file(path)),
            }
        }
        let (records, turns) = (Mutex::new(records), Arc::default());
        let caches = Self { directory, bytes_max, budget, turns, records };
        caches.set_limit();
        Ok(Arc::new(caches))
    }

    /// Keeps the caches within their limits, and their indexes saved.
    pub async fn maintain_forever(self: &Arc<Self>) {
        for round in 1.. {
            tokio::time::sleep(UPKEEP_INTERVAL).await;
            self.in_background(move |caches| {
                caches.trim();
                if round % SAVE_EVERY_ROUNDS == 0 {
                    caches.save_all();
                }
            })
            .await;
        }
    }

    /// Saves the indexes, for the host's next run.
    pub async fn save(self: &Arc<Self>) {
        self.in_background(Self::save_all).await;
    }

    /// Deletes the pages of one timeline.
    pub async fn forget(self: &Arc<Self>, timeline: TimelineId) {
        let record = self.records.lock().get(&timeline).cloned();
        if let Some(record) = record {
            self.in_background(move |caches| caches.empty(&record)).await;
        }
    }

    /// Deletes the pages of all timelines of `tenant`.
    pub async fn evict(self: &Arc<Self>, tenant: TenantId) {
        self.in_background(move |caches| {
            caches.all().iter().filter(|it| it.tenant == tenant).for_each(|it| caches.empty(it));
        })
        .await;
    }

    /// How many pages all may hold together.
    pub(crate) fn pages_max(&self) -> u64 {
        self.budget.limit.load(Relaxed)
    }

    /// The cache of `timeline`. One that is new begins with `blank`.
    pub(crate) async fn get(
        self: &Arc<Self>,
        tenant: TenantId,
        timeline: TimelineId,
        blank: Knowledge,
    ) -> Result<Arc<FilledCache>> {
        let record = self.records.lock().get(&timeline).cloned();
        if let Some(open) = record.and_then(|record| record.state.try_lock()?.take_up()) {
            return Ok(open);
        }
        let caches = self.clone();
        let open = move || caches.get_blocking(tenant, timeline, blank);
        tokio::task::spawn_blocking(open).await.map_err(Error::internal)?
    }

    /// Has the next [`Self::get`] of `timeline` begin anew, unless `stale` has been replaced already.
    pub(crate) async fn discard(self: &Arc<Self>, timeline: TimelineId, stale: Arc<FilledCache>) {
        let Some(record) = self.records.lock().get(&timeline).cloned() else { return };
        self.in_background(move |_| {
            let mut state = record.state.lock();
            if matches!(&state.stage, Stage::Open(open) if Arc::ptr_eq(open, &stale)) {
                tracing::info!(%timeline, "dropping a page cache that does not match the WAL");
                stale.cache.give_up_path();
                state.stage = Stage::Closed { slots: 0 };
            }
        })
        .await;
    }

    fn get_blocking(
        &self,
        tenant: TenantId,
        timeline: TimelineId,
        blank: Knowledge,
    ) -> Result<Arc<FilledCache>> {
        loop {
            let new = || Arc::new(Record::new(tenant, timeline, SystemTime::now(), 0));
            let record = self.records.lock().entry(timeline).or_insert_with(new).clone();
            let mut state = record.state.lock();
            if let Stage::Closed { slots } = state.stage {
                let slots_max = u32::try_from(self.bytes_max / PAGE).unwrap_or(u32::MAX);
                let (path, budget) = (self.path(&record), (self.budget.clone(), slots));
                let cache = TimelineCache::open(path, blank.clone(), budget, slots_max)?;
                state.stage = Stage::Open(Arc::new(FilledCache::new(cache, self.turns.clone())));
            }
            if let Some(open) = state.take_up() {
                return Ok(open);
            }
        }
    }

    fn set_limit(&self) {
        let found = rustix::fs::statvfs(&self.directory);
        let free = found.map_or(0, |found| found.f_bavail * found.f_frsize) / PAGE;
        let used = self.budget.used.load(Relaxed);
        self.budget.limit.store((self.bytes_max / PAGE).min((used + free) / 2), Relaxed);
        METRICS.bytes.set((used * PAGE) as i64);
    }

    fn trim(&self) {
        self.set_limit();
        let is_above = |percent| self.budget.used.load(Relaxed) > self.budget.part(percent);
        let (mut records, mut open, mut index_bytes) = (self.all(), 0, 0);
        records.sort_by_cached_key(|record| record.state.lock().used_at);
        // The last to be used is not deleted for the sake of room that nobody has asked for.
        for (record, younger) in records.iter().zip((0..records.len()).rev()) {
            let mut state = record.state.lock();
            let is_in_the_way = younger > 0 && is_above(DELETE_ABOVE_PERCENT);
            if state.is_in_use() {
                state.used_at = SystemTime::now();
            } else if state.is_unwanted
                || is_in_the_way
                || younger >= TIMELINES_MAX
                || is_above(100)
            {
                self.delete(record, &mut state);
            }
        }
        let mut largest: Option<Arc<FilledCache>> = None;
        for record in records.iter().rev() {
            let mut state = record.state.lock();
            let Stage::Open(it) = &state.stage else { continue };
            (open, index_bytes) = (open + 1, index_bytes + it.cache.index_bytes());
            let slots = it.cache.versions().slots();
            if !state.is_in_use() && (open > OPEN_MAX || index_bytes > INDEX_BYTES_MAX && open > 1)
            {
                save(&it.cache);
                state.stage = Stage::Closed { slots };
            } else if largest.as_ref().is_none_or(|other| other.cache.versions().slots() < slots) {
                largest = Some(it.clone());
            }
        }
        if let Some(largest) = largest.filter(|_| is_above(SHRINK_ABOVE_PERCENT)) {
            let excess = self.budget.used.load(Relaxed).saturating_sub(self.budget.part(90));
            let slots = u64::from(largest.cache.versions().slots());
            largest.cache.shrink(slots.saturating_sub(excess) as u32);
        }
    }

    fn save_all(&self) {
        for record in self.all() {
            // The lock is not held meanwhile, or a compute's start would wait for it.
            let open = match &record.state.lock().stage {
                Stage::Open(open) => open.clone(),
                Stage::Closed { .. } | Stage::Deleted => continue,
            };
            save(&open.cache);
        }
    }

    fn empty(&self, record: &Record) {
        let mut state = record.state.lock();
        match &state.stage {
            Stage::Open(open) if state.is_in_use() => {
                open.empty();
                state.is_unwanted = true;
            }
            _ => self.delete(record, &mut state),
        }
    }

    /// It is not in use.
    fn delete(&self, record: &Record, state: &mut State) {
        let slots = match std::mem::replace(&mut state.stage, Stage::Deleted) {
            Stage::Closed { slots } => slots,
            Stage::Open(open) => open.cache.versions().slots(),
            Stage::Deleted => return,
        };
        timeline::remove(&self.path(record));
        self.budget.used.fetch_sub(slots.into(), Relaxed);
        self.records.lock().remove(&record.timeline);
    }

    fn all(&self) -> Vec<Arc<Record>> {
        self.records.lock().values().cloned().collect()
    }

    fn path(&self, record: &Record) -> PathBuf {
        self.directory.join(format!("{}-{}", record.tenant, record.timeline))
    }

    async fn in_background(self: &Arc<Self>, work: impl FnOnce(&Self) + Send + 'static) {
        let caches = self.clone();
        let _ = tokio::task::spawn_blocking(move || work(&caches)).await;
    }
}

impl Record {
    fn new(tenant: TenantId, timeline: TimelineId, used_at: SystemTime, slots: u32) -> Self {
        let state = State { used_at, stage: Stage::Closed { slots }, is_unwanted: false };
        Self { tenant, timeline, state: Mutex::new(state) }
    }

    /// If `path` is a file of slots, its record and its length.
    fn left_at(path: &Path) -> Option<(Self, u32)> {
        let name = path.file_name()?.to_str()?.strip_suffix(SLOTS_EXTENSION)?.strip_suffix('.')?;
        let ((tenant, timeline), facts) = (name.split_once('-')?, path.metadata().ok()?);
        let (slots, used_at) = (u32::try_from(facts.len() / PAGE).ok()?, facts.modified().ok()?);
        Some((Self::new(tenant.parse().ok()?, timeline.parse().ok()?, used_at, slots), slots))
    }
}

impl State {
    /// A cache comes into use only under its record's lock, so a false answer holds while that does.
    fn is_in_use(&self) -> bool {
        matches!(&self.stage, Stage::Open(open) if Arc::strong_count(open) > 1)
    }

    fn take_up(&mut self) -> Option<Arc<FilledCache>> {
        let Stage::Open(open) = &self.stage else { return None };
        (self.used_at, self.is_unwanted) = (SystemTime::now(), false);
        Some(open.clone())
    }
}

fn save(cache: &TimelineCache) {
    if let Err(error) = cache.save() {
        tracing::warn!(%error, "cannot save a page cache's index");
    }
}
