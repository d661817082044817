//! All caches of a host, and the limits on what they take together.
//!
//! A cache is *open* while its index is in memory, and *in use* while a compute or a fill has it.
//! Those that were used longest ago are closed first. Room is made page by page, in open and closed
//! caches alike.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::fs::{self, DirBuilder};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use silt_base::{Context, Error, Lsn, PostgresVersion, Result, TenantId, TimelineId};
use silt_preload_protocol::PAGE_BYTES;

use crate::metrics::METRICS;
use crate::pacing::{FilledCache, Turns};
use crate::profile::ReadProfile;
use crate::timeline::{self, Budget, INDEX_EXTENSION, SLOTS_EXTENSION, TimelineCache};
use crate::usage::{self, Class, Counts, Group, Usage};
use crate::versions::{INDEX_BYTES_PER_PAGE, Knowledge};

const TIMELINES_MAX: usize = 50_000;
/// Beyond these, open caches that are not in use are closed. Each has a descriptor.
const OPEN_MAX: usize = 256;
const INDEX_BYTES_MAX: usize = 1 << 30;
const UPKEEP_INTERVAL: Duration = Duration::from_secs(1);
/// How often indexes are saved, which is what a crash of the host can cost.
const SAVE_EVERY_ROUNDS: u64 = 60;
const STAT_BLOCK_BYTES: u64 = 512;
const PAGE: u64 = PAGE_BYTES as u64;

/// The page caches of one compute host.
pub struct PageCaches {
    directory: PathBuf,
    bytes_max: u64,
    budget: Arc<Budget>,
    pub(crate) turns: Turns,
    /// As last counted, less those that fills have claimed since.
    idle_pages: AtomicU64,
    /// The catalog pages that all tenants' computes have read. They are much the same for each.
    pub(crate) catalog_profiles: Mutex<HashMap<PostgresVersion, ReadProfile>>,
    /// Held while pages are chosen and evicted, and taken before any other lock.
    evicting: Mutex<()>,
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
    Closed(Summary),
    Open(Arc<FilledCache>),
    /// And no longer among the records.
    Deleted,
}

/// What a closed cache holds.
#[derive(Default)]
struct Summary {
    /// The budget is charged for these.
    counts: Counts,
    groups: Vec<Group>,
}

impl PageCaches {
    /// Takes up the caches that an earlier run left in `directory`. Together they take at most
    /// `bytes_max`, and half of what the file system could give them. They hold no more pages than
    /// indexes of `memory_max` bytes can list.
    pub fn open(directory: PathBuf, bytes_max: u64, memory_max: u64) -> Result<Arc<Self>> {
        let bytes_max = (bytes_max / PAGE).min(memory_max / INDEX_BYTES_PER_PAGE as u64) * PAGE;
        let made = DirBuilder::new().recursive(true).mode(0o700).create(&directory);
        made.context(directory.display())?;
        let (budget, mut records) = (Arc::<Budget>::default(), HashMap::new());
        for file in fs::read_dir(&directory).context(directory.display())?.flatten() {
            let path = file.path();
            let has = |extension| path.with_extension(extension).exists();
            match Record::left_at(&path).filter(|_| has(INDEX_EXTENSION)) {
                Some((record, counts)) => {
                    budget.recharge(Counts::default(), counts);
                    records.insert(record.timeline, Arc::new(record));
                }
                None if path == path.with_extension(INDEX_EXTENSION) && has(SLOTS_EXTENSION) => {}
                None => drop(fs::remove_file(path)),
            }
        }
        let (records, (turns, idle_pages, catalog_profiles, evicting)) =
            (Mutex::new(records), Default::default());
        let caches = Self {
            directory,
            bytes_max,
            budget,
            turns,
            idle_pages,
            catalog_profiles,
            evicting,
            records,
        };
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
                    caches.count_idle_pages(SystemTime::now());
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

    /// How far ahead of one scan pages may be prefetched, so that none is evicted before it is read.
    pub fn scan_lead_pages(&self) -> u32 {
        usage::scan_lead(self.pages_max())
    }

    /// Whether so many more pages would evict none.
    pub fn has_room_for(&self, pages: u64) -> bool {
        self.budget.used().has_room_for(pages, self.pages_max())
    }

    /// Whether so many more filled pages would evict none, or only as many as are idle. So the
    /// tables of timelines that do not fit together cannot evict each other at every fork.
    pub(crate) fn claim_spare_room(&self, pages: u64) -> bool {
        self.has_room_for(pages)
            || self.idle_pages.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(pages)).is_ok()
    }

    pub(crate) fn count_idle_pages(&self, now: SystemTime) {
        let idle = self.all().iter().map(|it| usage::idle_pages(&it.groups(), now)).sum();
        self.idle_pages.store(idle, Relaxed);
    }

    /// Evicts pages if `wanted` more would not fit, which upkeep prevents unless they come fast.
    /// It may wait for the disk.
    pub(crate) fn make_room(&self, wanted: Counts) {
        if self.budget.free() < wanted.all.min(self.pages_max()) {
            self.evict_pages(wanted);
        }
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
                state.stage = Stage::Closed(Summary::default());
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
            let new =
                || Arc::new(Record::new(tenant, timeline, SystemTime::now(), Summary::default()));
            let record = self.records.lock().entry(timeline).or_insert_with(new).clone();
            let mut state = record.state.lock();
            if let Stage::Closed(summary) = &state.stage {
                let cache = self.load(&record, summary, blank.clone())?;
                state.stage = Stage::Open(Arc::new(FilledCache::new(cache)));
            }
            if let Some(open) = state.take_up() {
                return Ok(open);
            }
        }
    }

    fn load(&self, record: &Record, summary: &Summary, blank: Knowledge) -> Result<TimelineCache> {
        let slots_max = u32::try_from(self.bytes_max / PAGE).unwrap_or(u32::MAX);
        let budget = (self.budget.clone(), summary.counts);
        Ok(TimelineCache::open(self.path(record), blank, budget, slots_max)?)
    }

    fn set_limit(&self) {
        let found = rustix::fs::statvfs(&self.directory);
        let free = found.map_or(0, |found| found.f_bavail * found.f_frsize) / PAGE;
        let used = self.budget.used().all;
        self.budget.limit.store((self.bytes_max / PAGE).min((used + free) / 2), Relaxed);
        METRICS.bytes.set((used * PAGE) as i64);
    }

    pub(crate) fn trim(&self) {
        self.set_limit();
        let (mut records, mut open, mut index_bytes) = (self.all(), 0, 0);
        records.sort_by_cached_key(|record| Reverse(record.state.lock().used_at));
        for (younger, record) in records.iter().enumerate() {
            let mut state = record.state.lock();
            let is_in_use = state.is_in_use();
            if is_in_use {
                state.used_at = SystemTime::now();
            } else if state.is_unwanted || younger >= TIMELINES_MAX {
                self.delete(record, &mut state);
            }
            let Stage::Open(it) = &state.stage else { continue };
            (open, index_bytes) = (open + 1, index_bytes + it.memory_bytes());
            if !is_in_use && (open > OPEN_MAX || index_bytes > INDEX_BYTES_MAX && open > 1) {
                self.close(record, &it.clone().cache, &mut state);
            }
        }
        self.evict_pages(Counts::default());
    }

    /// Brings the pages within their shares, as if `wanted` had been added.
    fn evict_pages(&self, wanted: Counts) {
        let (_evicting, records, limit) = (self.evicting.lock(), self.all(), self.pages_max());
        records.iter().filter_map(|it| it.if_open()).for_each(|it| _ = it.cache.release_disk());
        let expected = || {
            let used = self.budget.used();
            Counts { all: used.all + wanted.all, read: used.read + wanted.read }
        };
        let groups = || Vec::from_iter(records.iter().map(|record| record.groups()));
        let evict = |mut chosen: Vec<(usize, Group)>| {
            chosen.sort_unstable_by_key(|(cache, _)| *cache);
            for of_cache in chosen.chunk_by(|one, next| one.0 == next.0) {
                let groups = Vec::from_iter(of_cache.iter().map(|(_, group)| *group));
                self.evict_from(&records[of_cache[0].0], &groups);
            }
        };
        if let excess @ 1.. = expected().read_excess(limit) {
            evict(usage::choose_read(&groups(), excess, limit));
        }
        if let excess @ 1.. = expected().filled_excess(limit) {
            evict(usage::choose_filled(&groups(), excess));
        }
    }

    fn evict_from(&self, record: &Record, groups: &[Group]) {
        let mut state = record.state.lock();
        match &state.stage {
            Stage::Open(open) => {
                let open = open.clone();
                drop(state);
                open.cache.evict(groups);
            }
            Stage::Closed(summary) => {
                // One whose index is lost has no pages, and so is deleted and never saved with this.
                let blank =
                    Knowledge { known_through: Lsn::ZERO, fingerprint: None, diverged: None };
                match self.load(record, summary, blank) {
                    Ok(cache) => {
                        cache.evict(groups);
                        self.close(record, &cache, &mut state);
                    }
                    Err(_) => self.delete(record, &mut state),
                }
            }
            Stage::Deleted => {}
        }
    }

    /// It is not in use. One without pages is not worth its files.
    fn close(&self, record: &Record, cache: &TimelineCache, state: &mut State) {
        cache.release_disk();
        let counts = cache.versions().counts();
        state.stage = Stage::Closed(Summary { counts, groups: cache.groups() });
        if counts.all == 0 { self.delete(record, state) } else { save(cache) }
    }

    fn save_all(&self) {
        self.all().iter().filter_map(|it| it.if_open()).for_each(|open| save(&open.cache));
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
        let charged = match std::mem::replace(&mut state.stage, Stage::Deleted) {
            Stage::Closed(summary) => summary.counts,
            Stage::Open(open) => open.cache.charged(),
            Stage::Deleted => return,
        };
        timeline::remove(&self.path(record));
        self.budget.recharge(charged, Counts::default());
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
    fn new(tenant: TenantId, timeline: TimelineId, used_at: SystemTime, summary: Summary) -> Self {
        let state = State { used_at, stage: Stage::Closed(summary), is_unwanted: false };
        Self { tenant, timeline, state: Mutex::new(state) }
    }

    /// If `path` is a file of slots, its record and what it holds. Until its index is loaded, all
    /// its pages count as read when the file was last written.
    fn left_at(path: &Path) -> Option<(Self, Counts)> {
        let name = path.file_name()?.to_str()?.strip_suffix(SLOTS_EXTENSION)?.strip_suffix('.')?;
        let ((tenant, timeline), facts) = (name.split_once('-')?, path.metadata().ok()?);
        let (pages, used_at) = (facts.blocks() * STAT_BLOCK_BYTES / PAGE, facts.modified().ok()?);
        let newest = Usage { class: Class::Read, at: used_at.into() };
        let counts = Counts { all: pages, read: pages };
        let summary = Summary { counts, groups: vec![Group { newest, pages }] };
        Some((Self::new(tenant.parse().ok()?, timeline.parse().ok()?, used_at, summary), counts))
    }

    /// For slow work, which must not hold the lock that a compute's start takes.
    fn if_open(&self) -> Option<Arc<FilledCache>> {
        match &self.state.lock().stage {
            Stage::Open(open) => Some(open.clone()),
            Stage::Closed(_) | Stage::Deleted => None,
        }
    }

    fn groups(&self) -> Vec<Group> {
        if let Stage::Closed(summary) = &self.state.lock().stage {
            return summary.groups.clone();
        }
        self.if_open().map(|open| open.cache.groups()).unwrap_or_default()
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
