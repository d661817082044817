//! One timeline's cache: its [`Versions`], a file of slots, and a saved copy of its index.
//!
//! Nothing is ever synced. A saved index is true however old it is, since it has its own K, and a
//! slot that has changed since fails its checksum.

use std::fs::{self, File};
use std::io::{self, IoSlice};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rustix::fs::OFlags;
use silt_base::{Key, KeySet, Lsn, checksum};
use silt_preload_protocol::{
    CELL_BYTES, CacheEntry, CacheIndex, PAGE_BYTES, WritableIndex, page_checksum,
};

use crate::metrics::METRICS;
use crate::misses::Misses;
use crate::page::{PageCopy, page_key};
use crate::sizes::KnownSizes;
use crate::versions::{Knowledge, Room, Table, Version, Versions};

pub const SLOTS_EXTENSION: &str = "pages";
pub const INDEX_EXTENSION: &str = "index";
const DRAFT_EXTENSION: &str = "draft";
/// Changes with the saved index's layout, and with what a page of a given LSN looks like.
const FORMAT: u8 = 1;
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
    /// What computes are given: the index's memory, and the slots for reading only.
    shared: [OwnedFd; 2],
    /// For lookups that need no lock.
    index: CacheIndex,
    /// What the index has room for, and how many of those the host allows it for now.
    slots_max: u32,
    share: AtomicU32,
    budget: Arc<Budget>,
    /// Held from taking slots until they are entered, and to shorten the file. It has the number of
    /// slots that the budget is charged for.
    writing: Mutex<u32>,
    versions: Mutex<Versions>,
    is_unsaved: AtomicBool,
    pub sizes: Mutex<KnownSizes>,
    pub misses: Mutex<Misses>,
}

impl Budget {
    /// This many hundredths of the limit.
    pub fn part(&self, percent: u64) -> u64 {
        self.limit.load(Relaxed) * percent / 100
    }

    /// How many slots nobody has. Fills leave some for reads.
    fn free(&self, cause: Cause) -> u32 {
        let limit = self.part(if cause == Cause::Fill { 97 } else { 100 });
        u32::try_from(limit.saturating_sub(self.used.load(Relaxed))).unwrap_or(u32::MAX)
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
        let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NOATIME;
        let read_only = rustix::fs::open(&slots_path, flags, 0.into())?;
        let (knowledge, entries) = load(&path).unwrap_or((blank, Vec::new()));
        let length = slots.metadata()?.len() / PAGE;
        let length = if entries.is_empty() { 0 } else { length.min(slots_max.into()) };
        slots.set_len(length * PAGE)?;

        let (index, memory) = WritableIndex::create(Table::cells_for(slots_max as usize))?;
        let cache = Self {
            path,
            slots,
            index: CacheIndex::map(&memory)?,
            shared: [memory, read_only],
            slots_max,
            share: slots_max.into(),
            budget,
            writing: Mutex::new(charged),
            versions: Mutex::new(Versions::new(index, knowledge, length as u32, entries)),
            is_unsaved: false.into(),
            sizes: Mutex::default(),
            misses: Mutex::default(),
        };
        cache.charge(&mut cache.writing.lock());
        Ok(cache)
    }

    /// The index, and the slots.
    pub fn descriptors(&self) -> [BorrowedFd<'_>; 2] {
        self.shared.each_ref().map(AsFd::as_fd)
    }

    pub fn versions(&self) -> MutexGuard<'_, Versions> {
        self.versions.lock()
    }

    /// How many pages a fill could bring it to.
    pub fn fill_limit(&self) -> u32 {
        self.limit(self.versions().slots(), Cause::Fill)
    }

    /// From now on it grows to at most `slots`.
    pub fn set_share(&self, slots: u32) {
        self.share.store(slots.min(self.slots_max), Relaxed);
    }

    /// Whether it has any version of `key`.
    pub fn has_seen(&self, key: Key) -> bool {
        self.index.versions(page_key(key)).next().is_some()
    }

    pub fn index_bytes(&self) -> usize {
        self.index.cells() * CELL_BYTES
    }

    /// Looks as a compute does, so it may miss. K must have reached `lsn`.
    pub fn find(&self, key: Key, lsn: Lsn) -> Option<CacheEntry> {
        self.index.find(page_key(key), lsn.0)
    }

    /// K must have reached `lsn`.
    pub fn read(&self, key: Key, lsn: Lsn) -> Option<Bytes> {
        let entry = self.versions().find(key, lsn)?;
        self.read_entry(entry)
    }

    /// The newest version of `key` that is known to have ended before `lsn`.
    pub fn last_before(&self, key: Key, lsn: Lsn) -> Option<CacheEntry> {
        let versions = self.index.versions(page_key(key)).map(|(_, entry)| entry);
        versions.filter(|it| !it.is_open && it.until < lsn.0).max_by_key(|it| it.until)
    }

    /// `None` if its slot has been used again.
    pub fn read_entry(&self, entry: CacheEntry) -> Option<Bytes> {
        let mut page = Box::new([0; PAGE_BYTES]);
        if !entry.read(&self.slots, &mut page) {
            self.versions().discard(entry);
            return None;
        }
        Some(Bytes::from(page as Box<[u8]>))
    }

    /// See [`Versions::advance`] and [`Versions::learn_divergence`].
    pub fn advance(&self, after: Lsn, upto: Lsn, changed: KeySet, diverged: Option<KeySet>) {
        let mut versions = self.versions();
        let closed = versions.advance(after, upto, changed);
        diverged.into_iter().for_each(|keys| versions.learn_divergence(upto, keys));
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
        let room = Room { slots_max: self.limit(*charged, cause), may_evict: cause == Cause::Read };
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
        if !self.is_unsaved.swap(false, Relaxed) {
            return Ok(());
        }
        // An entry that is seen after K was read is true for that K too, so no lock is held.
        let knowledge = self.versions().knowledge();
        let entries = (0..self.index.cells()).filter_map(|cell| self.index.get(cell));
        let entries = Vec::from_iter(entries.filter(|it| it.from <= knowledge.known_through.0));
        let saved = (self.path.file_name().map(|name| name.to_string_lossy()), knowledge, entries);
        let mut bytes = postcard::to_extend(&saved, vec![FORMAT]).map_err(io::Error::other)?;
        bytes.extend(checksum(&bytes).to_le_bytes());
        let draft = self.path.with_extension(DRAFT_EXTENSION);
        fs::write(&draft, bytes)?;
        fs::rename(draft, self.path.with_extension(INDEX_EXTENSION))
    }

    /// How far it may grow from `slots`.
    fn limit(&self, slots: u32, cause: Cause) -> u32 {
        self.share.load(Relaxed).min(slots.saturating_add(self.budget.free(cause)))
    }

    fn charge(&self, charged: &mut u32) {
        let slots = self.versions().slots();
        self.budget.used.fetch_add(slots.into(), Relaxed);
        self.budget.used.fetch_sub(std::mem::replace(charged, slots).into(), Relaxed);
    }
}

/// Cuts the closed cache at `path` down to `slots`. Entries beyond are left out when it is opened.
pub fn truncate(path: &Path, slots: u32) {
    let file = File::options().write(true).open(path.with_extension(SLOTS_EXTENSION));
    let _ = file.and_then(|file| file.set_len(u64::from(slots) * PAGE));
}

/// Deletes the files of the cache at `path`.
pub fn remove(path: &Path) {
    for extension in [INDEX_EXTENSION, DRAFT_EXTENSION, SLOTS_EXTENSION] {
        let _ = fs::remove_file(path.with_extension(extension));
    }
}

/// `None` if the index is missing, damaged, another timeline's, or of another format.
fn load(path: &Path) -> Option<(Knowledge, Vec<CacheEntry>)> {
    let bytes = fs::read(path.with_extension(INDEX_EXTENSION)).ok()?;
    let (body, sum) = bytes.split_last_chunk()?;
    let body = body.strip_prefix(&[FORMAT]).filter(|_| checksum(body).to_le_bytes() == *sum)?;
    let (name, knowledge, entries): (Option<&str>, _, _) = postcard::from_bytes(body).ok()?;
    (name? == path.file_name()?).then_some((knowledge, entries))
}
