//! One timeline's cache: its [`Versions`], a file of slots, and a saved copy of its index.
//!
//! Nothing is ever synced. A saved index is true however old it is, since it has its own K, and a
//! slot that has changed since fails its checksum. But it is true only of the WAL that it was filled
//! from, and a restore from a backup gives the timeline other WAL at the same LSNs. So it has that
//! WAL's fingerprint, and no compute reads it until a page server has found the same.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, IoSlice};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use silt_base::{BootId, Key, Lsn, checksum};
use silt_page_client::Changes;
use silt_preload_protocol::PAGE_BYTES;

use crate::metrics::METRICS;
use crate::page::PageCopy;
use crate::sizes::KnownSizes;
use crate::versions::{CacheEntry, Capacity, Knowledge, Version, Versions};

pub const SLOTS_EXTENSION: &str = "pages";
pub const INDEX_EXTENSION: &str = "index";
const DRAFT_EXTENSION: &str = "draft";
/// Changes with the saved index's layout, and with what a page of a given LSN looks like.
const FORMAT: u8 = 2;
/// How much of the index is copied for saving before readers get a turn.
const CELLS_PER_LOCK: usize = 1 << 14;
/// More than a cluster has controllers.
const CHECKS_REMEMBERED: usize = 32;
const PAGE: u64 = PAGE_BYTES as u64;

/// The disk that all caches of a host share, in slots.
#[derive(Default)]
pub struct Budget {
    pub used: AtomicU64,
    pub limit: AtomicU64,
}

/// Why pages are stored.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cause {
    /// Postgres has asked for them.
    Read,
    Fill,
}

pub struct TimelineCache {
    /// Without an extension.
    path: PathBuf,
    slots: File,
    slots_max: u32,
    budget: Arc<Budget>,
    /// Held from taking slots until they are entered, and to shorten the file. It has the number of
    /// slots that the budget is charged for.
    writing: Mutex<u32>,
    versions: Mutex<Versions>,
    is_unsaved: AtomicBool,
    /// Another cache has its path. It lives on for the computes that read it.
    is_replaced: AtomicBool,
    /// The runs of controllers for whose computes its fingerprint has been checked.
    checked_for: Mutex<VecDeque<BootId>>,
    pub sizes: Mutex<KnownSizes>,
}

impl Budget {
    /// This many hundredths of the limit.
    pub fn part(&self, percent: u64) -> u64 {
        self.limit.load(Relaxed) * percent / 100
    }

    /// How far a cache of `slots` may grow. Fills leave room for reads, and one cache for others.
    pub fn slots_max(&self, slots: u32, cause: Cause) -> u32 {
        let (for_one, for_all) = if cause == Cause::Fill { (70, 90) } else { (75, 100) };
        let free = self.part(for_all).saturating_sub(self.used.load(Relaxed));
        u32::try_from(self.part(for_one).min(u64::from(slots) + free)).unwrap_or(u32::MAX)
    }
}

impl TimelineCache {
    /// Takes up what was saved at `path`, or else begins with `blank` and no pages. The budget has
    /// been charged for `charged` slots of it.
    pub fn open(
        path: PathBuf,
        blank: Knowledge,
        (budget, charged): (Arc<Budget>, u32),
        slots_max: u32,
    ) -> io::Result<Self> {
        let slots_path = path.with_extension(SLOTS_EXTENSION);
        let mut options = File::options();
        let slots = options.read(true).write(true).create(true).mode(0o600).open(&slots_path)?;
        let (knowledge, entries) = load(&path).unwrap_or((blank, Vec::new()));
        let length = slots.metadata()?.len() / PAGE;
        let length = if entries.is_empty() { 0 } else { length.min(slots_max.into()) };
        slots.set_len(length * PAGE)?;

        let cache = Self {
            path,
            slots,
            slots_max,
            budget,
            writing: Mutex::new(charged),
            versions: Mutex::new(Versions::new(slots_max, knowledge, length as u32, entries)),
            is_unsaved: false.into(),
            is_replaced: false.into(),
            checked_for: Mutex::default(),
            sizes: Mutex::default(),
        };
        cache.charge(&mut cache.writing.lock());
        Ok(cache)
    }

    pub fn versions(&self) -> MutexGuard<'_, Versions> {
        self.versions.lock()
    }

    /// How many pages a fill could bring it to.
    pub fn fill_limit(&self) -> u32 {
        self.budget.slots_max(self.versions().slots(), Cause::Fill).min(self.slots_max)
    }

    pub fn index_bytes(&self) -> usize {
        size_of_val(self.versions().cells())
    }

    /// Whether [`Self::read`] is likely to find `key`. K must have reached `lsn`.
    pub fn has(&self, key: Key, lsn: Lsn) -> bool {
        self.versions().find(key, lsn).is_some()
    }

    /// K must have reached `lsn`.
    pub fn read(&self, key: Key, lsn: Lsn) -> Option<Bytes> {
        let (entry, mut page) = (self.versions().find(key, lsn)?, Box::new([0; PAGE_BYTES]));
        let read = self.slots.read_exact_at(&mut page[..], u64::from(entry.slot) * PAGE);
        if read.is_err() || page_checksum(&page[..]) != entry.checksum {
            self.versions().discard(entry);
            return None;
        }
        Some(Bytes::from(page as Box<[u8]>))
    }

    /// Whether no compute has been let at it since it was made or loaded.
    pub fn is_unused(&self) -> bool {
        self.checked_for.lock().is_empty()
    }

    pub fn is_checked_for(&self, controller: BootId) -> bool {
        self.checked_for.lock().contains(&controller)
    }

    pub fn note_checked_for(&self, controller: BootId) {
        let mut checked_for = self.checked_for.lock();
        checked_for.retain(|other| *other != controller);
        checked_for.push_front(controller);
        checked_for.truncate(CHECKS_REMEMBERED);
    }

    /// Deletes its files. Their room goes back to the budget when it is dropped.
    pub fn give_up_path(&self) {
        self.is_replaced.store(true, Relaxed);
        remove(&self.path);
    }

    /// See [`Versions::advance`].
    pub fn advance(&self, Changes { after, upto, keys, fingerprint_upto, .. }: Changes) {
        let mut versions = self.versions();
        let closed = versions.advance(after, upto, keys);
        versions.set_fingerprint(upto, fingerprint_upto);
        METRICS.pages_outdated.inc_by(closed as u64);
        self.is_unsaved.store(true, Relaxed);
    }

    /// Returns false if there was no room for all.
    pub fn store(&self, copies: &[PageCopy], cause: Cause) -> bool {
        let version = |&PageCopy { key, from, until, ref bytes }| Version {
            key,
            from,
            until,
            checksum: page_checksum(bytes),
        };
        let mut new = Vec::from_iter(copies.iter().map(|copy| (version(copy), &copy.bytes)));
        let (mut charged, mut versions) = (self.writing.lock(), self.versions());
        new.retain(|(version, _)| !versions.confirm(*version));
        let slots_max = self.budget.slots_max(*charged, cause).min(self.slots_max);
        let room = Capacity { slots_max, may_evict: cause == Cause::Read };
        let placed = new.iter().map_while(|page| Some((versions.take_slot(room)?, page)));
        let placed = Vec::from_iter(placed);
        drop(versions);

        let mut is_complete = placed.len() == new.len();
        for run in placed.chunk_by(|(slot, _), (next, _)| slot + 1 == *next) {
            let pages = Vec::from_iter(run.iter().map(|(_, (_, bytes))| IoSlice::new(bytes)));
            let written = rustix::io::pwritev(&self.slots, &pages, u64::from(run[0].0) * PAGE);
            let (written, mut versions) = (written.unwrap_or(0) / PAGE_BYTES, self.versions());
            run[..written].iter().for_each(|&(slot, (version, _))| versions.insert(*version, slot));
            run[written..].iter().for_each(|&(slot, _)| versions.release(slot));
            is_complete &= written == run.len();
        }
        self.charge(&mut charged);
        self.is_unsaved.store(true, Relaxed);
        is_complete
    }

    /// Gives the disk beyond `slots` back. Computes that read there miss.
    pub fn shrink(&self, slots: u32) {
        let mut charged = self.writing.lock();
        self.versions().shrink(slots);
        self.charge(&mut charged);
        let _ = self.slots.set_len(u64::from(*charged) * PAGE);
        self.is_unsaved.store(true, Relaxed);
    }

    /// Saves the index, if it has changed.
    pub fn save(&self) -> io::Result<()> {
        if !self.is_unsaved.swap(false, Relaxed) || self.is_replaced.load(Relaxed) {
            return Ok(());
        }
        // An entry that is seen after K was read is true for that K too, so the lock can be let go.
        let (knowledge, mut entries) = (self.versions().knowledge(), Vec::<CacheEntry>::new());
        for number in 0.. {
            let versions = self.versions();
            let Some(cells) = versions.cells().chunks(CELLS_PER_LOCK).nth(number) else { break };
            entries
                .extend(cells.iter().flatten().filter(|it| it.from <= knowledge.known_through.0));
            MutexGuard::unlock_fair(versions);
        }
        let saved = (self.path.file_name().map(|name| name.to_string_lossy()), knowledge, entries);
        let mut bytes = postcard::to_extend(&saved, vec![FORMAT]).map_err(io::Error::other)?;
        bytes.extend(checksum(&bytes).to_le_bytes());
        let draft = self.path.with_extension(DRAFT_EXTENSION);
        fs::write(&draft, bytes)?;
        fs::rename(draft, self.path.with_extension(INDEX_EXTENSION))
    }

    fn charge(&self, charged: &mut u32) {
        let slots = self.versions().slots();
        self.budget.used.fetch_add(slots.into(), Relaxed);
        self.budget.used.fetch_sub(std::mem::replace(charged, slots).into(), Relaxed);
    }
}

impl Drop for TimelineCache {
    fn drop(&mut self) {
        if *self.is_replaced.get_mut() {
            self.budget.used.fetch_sub((*self.writing.get_mut()).into(), Relaxed);
        }
    }
}

/// CRC-64, since it alone tells a page from whatever else has been put in its slot.
fn page_checksum(page: &[u8]) -> u64 {
    crc_fast::crc64_nvme(page)
}

/// Deletes the files of the cache at `path`.
pub fn remove(path: &Path) {
    for extension in [INDEX_EXTENSION, DRAFT_EXTENSION, SLOTS_EXTENSION] {
        let _ = fs::remove_file(path.with_extension(extension));
    }
}

/// `None` if the index is missing, damaged, another timeline's, of another format, or cannot be
/// checked against the WAL.
fn load(path: &Path) -> Option<(Knowledge, Vec<CacheEntry>)> {
    let bytes = fs::read(path.with_extension(INDEX_EXTENSION)).ok()?;
    let (body, sum) = bytes.split_last_chunk()?;
    let body = body.strip_prefix(&[FORMAT]).filter(|_| checksum(body).to_le_bytes() == *sum)?;
    let (name, knowledge, entries): (Option<&str>, Knowledge, _) =
        postcard::from_bytes(body).ok()?;
    (name? == path.file_name()? && knowledge.fingerprint.is_some()).then_some((knowledge, entries))
}
