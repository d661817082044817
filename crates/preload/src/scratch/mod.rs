//! The pages that Postgres has written, copies of some that it has read, and the names and sizes of its paged files.
//!
//! Pages are in slots of one file that is never synced. The tables that lead to them are in memory
//! that all processes of the compute share, so reading and writing involve no other process.
//!
//! Invariants, under the lock:
//! - an [`Entry::InScratch`] or [`Entry::Copied`] and its slot name each other, and no other slot
//!   holds a live page;
//! - a file has no entry at or beyond its length, and what its last page holds beyond it is zeros;
//! - a slot's bytes never change while an entry names it: each write takes a new slot.

mod copies;
mod eviction;
mod heap;
#[allow(unsafe_code)]
mod memory;
mod names;
mod page_table;
mod room;
mod slots;

use std::fs::File;
use std::io;
use std::os::fd::BorrowedFd;
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::Relaxed;

use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::{Errno, Result};
use silt_preload_protocol::{ControlBlock, PAGE_BYTES, PageKey, Patch, StoredFile};

pub use self::copies::Miss;
use self::heap::Heap;
use self::memory::{BumpAllocator, Guard, Lock, U32, U64, shared_struct};
pub use self::names::FileId;
use self::names::{Names, Record};
use self::page_table::{BLOCKS_MAX, Entry, PageTable, PatchPlace};
use self::slots::{List, Slots};
use crate::host::{Host, Page};
use crate::path::{self, INIT_FORK_SUFFIX, Kind, PagedPath};

const PAGE: u64 = PAGE_BYTES as u64;
const WRITE_COUNTERS: usize = 1 << 12;
/// A removed file's slots go back to the file system where this many lie together.
const PUNCHED_SLOTS_MIN: usize = 128;

shared_struct! {
    struct State {
        lock: Lock,
        /// How far Postgres has flushed its WAL.
        flushed_lsn: U64,
        /// How many pages were evicted, and how many kept ones were offered again.
        evicted: U64,
        second_looks: U64,
        /// When a dirty buffer first found no room, as `monotonic_nanos`. Zero once there is room.
        stuck_since: U64,
        /// Nonzero once a stop has passed the limit, after which its writes wait for no eviction.
        is_overdrawn: U32,
        /// Each counts the writes to the pages that hash to it.
        write_counters: [U32; WRITE_COUNTERS],
    }
}

pub struct Scratch {
    state: &'static State,
    names: Names,
    slots: Slots,
    heap: Heap,
    file: File,
    control: &'static ControlBlock,
}

/// Where to get a page.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Location {
    Zeros,
    InScratch {
        slot: u32,
        checksum: u32,
    },
    /// It is inherited or evicted, and this slot has what storage gives.
    Copied {
        slot: u32,
        checksum: u32,
    },
    /// The compute has not changed it.
    Inherited(PageKey),
    Evicted(Patch),
}

impl Location {
    /// Its slot and its checksum, if the scratch file has the page.
    pub fn slot(&self) -> Option<(u32, u32)> {
        match *self {
            Self::InScratch { slot, checksum } | Self::Copied { slot, checksum } => {
                Some((slot, checksum))
            }
            Self::Zeros | Self::Inherited(_) | Self::Evicted(_) => None,
        }
    }
}

/// The tables, while their lock is held.
pub struct Locked<'a> {
    scratch: &'a Scratch,
    guard: Guard<'a>,
}

impl Scratch {
    /// `tables` is memory of `TABLES_BYTES`, all zeros.
    pub fn new(tables: BorrowedFd, file: File, control: &'static ControlBlock) -> io::Result<Self> {
        let memory = &mut BumpAllocator::new(tables);
        let (state, names) = (memory.one()?, Names::new(memory)?);
        Ok(Self {
            state,
            names,
            slots: Slots::new(memory)?,
            heap: Heap::new(memory)?,
            file,
            control,
        })
    }

    pub fn lock(&self) -> Locked<'_> {
        Locked { scratch: self, guard: self.state.lock.acquire() }
    }

    pub fn flushed_lsn(&self) -> u64 {
        self.state.flushed_lsn.get()
    }

    /// Only the holder of Postgres's `WALWriteLock` calls this.
    pub fn note_flushed(&self, lsn: u64) {
        self.state.flushed_lsn.set(lsn);
    }

    /// Zero once the file has been removed. Takes no lock, since Postgres asks for every query.
    pub fn length(&self, file: FileId) -> u64 {
        let length = self.names.record_at(file.index).length.get();
        self.names.record(file).map_or(0, |_| length)
    }

    /// For a page that is about to be read, which is then the last to be evicted. Takes no lock for
    /// a file of which the scratch has never had a page.
    pub fn locate(&self, file: FileId, block: u32) -> Result<Location> {
        let record = self.names.record_at(file.index);
        let unwritten = (record.root.get() == 0).then(|| unwritten(record, block));
        if let Some(location) = unwritten.filter(|_| self.names.record(file).is_some()) {
            return Ok(location);
        }
        let locked = self.lock();
        let location = locked.locate(file, block)?;
        location.slot().inspect(|&(slot, _)| self.slots.note_use(&locked.guard, slot));
        Ok(location)
    }

    /// A number that changes whenever this page is written.
    pub fn write_count(&self, file: FileId, block: u32) -> u32 {
        self.write_counter(file, block).get()
    }

    /// Returns false if the slot no longer holds that page, or is damaged.
    pub fn read(&self, slot: u32, checksum: u32, page: &mut Page) -> bool {
        self.file.read_exact_at(page, u64::from(slot) * PAGE).is_ok() && crc(page) == checksum
    }

    /// Replaces one page, and makes the file at least `length` long.
    pub fn write(
        &self,
        host: &impl Host,
        (file, kind): (FileId, Kind),
        block: u32,
        page: &Page,
        length: u64,
    ) -> Result<()> {
        if block >= BLOCKS_MAX {
            return Err(Errno::FBIG);
        }
        // Other backends set hints in a shared buffer while it is written, so the slot and its
        // checksum must come from one copy. The compiler could otherwise read the original again.
        let mut copy = *page;
        let page = &*std::hint::black_box(&mut copy);
        // Postgres extends a relation with zeros, and fills the page in its buffers. They take no
        // slot, but this is where it expects to hear of a full disk.
        if *page == [0; PAGE_BYTES] {
            if kind == Kind::Logged && self.is_beyond_end(file, block) {
                self.wait_for_room_to_grow(host, file)?;
            }
            return self.lock().install(file, block, Entry::Zeros, length);
        }
        let slot = self.take_slot(host, file, kind, block)?;
        let entry = self.fill(slot, page).map(|checksum| Entry::InScratch { slot, checksum });

        let locked = self.lock();
        let installed = entry.and_then(|entry| locked.install(file, block, entry, length));
        let record = self.slots.get(slot);
        record.file.set(file.index);
        record.block.set(block);
        record.flushed_lsn_or_origin.set(self.flushed_lsn());
        let list = if kind == Kind::Logged { List::Evictable } else { List::Resident };
        locked.move_slot(slot, installed.map_or(List::Free, |()| list));
        installed
    }

    /// Sets a file's length. What its last page holds beyond `length` must be zeros.
    pub fn truncate(&self, file: FileId, length: u64) -> Result<()> {
        let mut slots = Vec::new();
        self.lock().truncate(file, length, &mut slots)?;
        self.release(slots, PUNCHED_SLOTS_MIN);
        Ok(())
    }

    pub fn remove(&self, path: &str) -> Result<()> {
        let (locked, mut slots) = (self.lock(), Vec::new());
        let file = locked.find(path).ok_or(Errno::NOENT)?;
        locked.truncate(file, 0, &mut slots)?;
        self.names.remove(&locked.guard, &self.heap, path, file);
        drop(locked);
        self.release(slots, PUNCHED_SLOTS_MIN);
        Ok(())
    }

    /// Writes a page to a detached slot, and returns its checksum.
    fn fill(&self, slot: u32, page: &Page) -> Result<u32> {
        let written = self.file.write_all_at(page, u64::from(slot) * PAGE);
        written.map(|()| crc(page)).map_err(|it| Errno::from_io_error(&it).unwrap_or(Errno::IO))
    }

    /// Frees detached slots, and gives runs of `punched_min` or more back to the file system. That
    /// also saves the kernel from writing them to disk.
    fn release(&self, mut slots: Vec<u32>, punched_min: usize) {
        if slots.is_empty() {
            return;
        }
        slots.sort_unstable();
        let runs = || slots.chunk_by(|slot, next| slot + 1 == *next);
        for run in runs().filter(|run| run.len() >= punched_min) {
            let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            let _ = fallocate(&self.file, hole, u64::from(run[0]) * PAGE, run.len() as u64 * PAGE);
        }
        let locked = self.lock();
        for run in runs() {
            let list = if run.len() >= punched_min { List::Punched } else { List::Free };
            run.iter().for_each(|&slot| locked.move_slot(slot, list));
        }
    }

    fn is_beyond_end(&self, file: FileId, block: u32) -> bool {
        u64::from(block) * PAGE >= self.length(file)
    }

    fn write_counter(&self, file: FileId, block: u32) -> &U32 {
        const SCATTER: u32 = 0x9E37_79B9;
        let index = file.index.wrapping_mul(SCATTER).wrapping_add(block);
        &self.state.write_counters[index as usize % WRITE_COUNTERS]
    }
}

impl Locked<'_> {
    pub fn find(&self, path: &str) -> Option<FileId> {
        self.scratch.names.find(&self.guard, &self.scratch.heap, path)
    }

    /// Adds an empty file, which must not exist.
    pub fn create(&self, path: &str) -> Result<FileId> {
        if path::is_init_fork(path) {
            self.scratch.control.has_unlogged_relations.store(1, Relaxed);
        }
        self.scratch.names.insert(&self.guard, &self.scratch.heap, path).ok_or(Errno::NOSPC)
    }

    /// Adds a file that the branch had at the start.
    pub fn inherit(&self, path: &str, stored: &StoredFile) -> Result<()> {
        let record = self.record(self.create(path)?)?;
        record.set_first_key(&self.guard, stored.first);
        record.inherited_blocks.set(stored.blocks);
        record.length.set(u64::from(stored.blocks) * PAGE);
        record.is_reset.set(stored.is_reset.into());
        record.is_intact.set(1);
        Ok(())
    }

    /// Whether the compute has made, written or truncated the file.
    pub fn is_changed(&self, file: FileId) -> bool {
        self.record(file).is_ok_and(|it| it.is_intact.get() == 0)
    }

    /// Whether the file is a fork of a relation that has an init fork.
    pub fn is_unlogged(&self, file: FileId) -> Result<bool> {
        Ok(self.has_init_fork(&self.path(file)?))
    }

    fn has_init_fork(&self, path: &str) -> bool {
        let relation = PagedPath::parse(path).and_then(|it| it.relation());
        relation.is_some_and(|it| self.find(&format!("{it}{INIT_FORK_SUFFIX}")).is_some())
    }

    /// Whether the file's [`Location::Inherited`] pages are those of its init fork.
    pub fn is_reset(&self, file: FileId) -> bool {
        self.record(file).is_ok_and(|it| it.is_reset.get() != 0)
    }

    pub fn path(&self, file: FileId) -> Result<String> {
        self.record(file)?;
        Ok(self.scratch.names.path_at(&self.guard, &self.scratch.heap, file.index))
    }

    pub fn paths(&self) -> impl Iterator<Item = String> {
        self.scratch.names.all(&self.guard).filter_map(|file| self.path(file).ok())
    }

    pub fn locate(&self, file: FileId, block: u32) -> Result<Location> {
        let record = self.record(file)?;
        let entry = if block < BLOCKS_MAX { self.table(record).get(block) } else { Entry::Zeros };
        Ok(self.location_of(record, block, entry))
    }

    fn location_of(&self, record: &Record, block: u32, entry: Entry) -> Location {
        match entry {
            Entry::Unwritten => unwritten(record, block),
            Entry::Zeros => Location::Zeros,
            Entry::InScratch { slot, checksum } => Location::InScratch { slot, checksum },
            Entry::Copied { slot, checksum } => Location::Copied { slot, checksum },
            Entry::Evicted { patch, fingerprint } => {
                let bytes = match patch {
                    PatchPlace::Inline { length, bytes } => bytes[..length.into()].to_vec(),
                    PatchPlace::InHeap(address) => self.scratch.heap.string(&self.guard, address),
                };
                Location::Evicted(Patch { fingerprint, bytes })
            }
        }
    }

    fn install(&self, file: FileId, block: u32, entry: Entry, length: u64) -> Result<()> {
        let record = self.record(file)?;
        let before = self.table(record).replace(block, entry).ok_or(Errno::NOSPC)?;
        if let Some(slot) = self.forget(before) {
            self.move_slot(slot, List::Free);
        }
        self.scratch.write_counter(file, block).update(|count| count.wrapping_add(1));
        record.length.update(|before| before.max(length));
        record.is_intact.set(0);
        Ok(())
    }

    /// Adds the slots that it detaches to `slots`.
    fn truncate(&self, file: FileId, length: u64, slots: &mut Vec<u32>) -> Result<()> {
        let record = self.record(file)?;
        let blocks = u32::try_from(length.div_ceil(PAGE)).ok().filter(|&it| it <= BLOCKS_MAX);
        let blocks = blocks.ok_or(Errno::FBIG)?;
        record.length.set(length);
        record.is_intact.set(0);
        record.inherited_blocks.update(|inherited| inherited.min(blocks));
        self.table(record).truncate(blocks, |entry| {
            if let Some(slot) = self.forget(entry) {
                self.move_slot(slot, List::Detached);
                slots.push(slot);
            }
        });
        Ok(())
    }

    /// Frees what a removed entry had in the heap, and returns its slot if it had one.
    fn forget(&self, entry: Entry) -> Option<u32> {
        match entry {
            Entry::InScratch { slot, .. } => return Some(slot),
            Entry::Copied { slot, .. } => return self.forget(self.origin(slot)).or(Some(slot)),
            Entry::Evicted { patch: PatchPlace::InHeap(address), .. } => {
                self.scratch.heap.free_string(&self.guard, address);
            }
            Entry::Evicted { .. } | Entry::Unwritten | Entry::Zeros => {}
        }
        None
    }

    fn move_slot(&self, slot: u32, list: List) {
        let Scratch { slots, control, .. } = self.scratch;
        slots.move_to(&self.guard, slot, list);
        control.scratch_pages.store(slots.used(), Relaxed);
        control.staying_pages.store(slots.staying(), Relaxed);
    }

    /// Postgres does not read or write a file that it has removed.
    fn record(&self, file: FileId) -> Result<&'static Record> {
        self.scratch.names.record(file).ok_or(Errno::STALE)
    }

    fn table<'a>(&'a self, record: &'a Record) -> PageTable<'a> {
        PageTable { heap: &self.scratch.heap, guard: &self.guard, root: &record.root }
    }
}

fn unwritten(record: &Record, block: u32) -> Location {
    match block < record.inherited_blocks.get() {
        true => Location::Inherited(record.first_key().plus(block)),
        false => Location::Zeros,
    }
}

/// Postgres would take a page that the disk has damaged for true, and log it.
pub fn crc(page: &Page) -> u32 {
    crc_fast::crc32_iscsi(page)
}
