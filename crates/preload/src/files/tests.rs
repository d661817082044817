//! Random histories of one file, against a model that is a plain vector of bytes.

mod caching;

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, HashSet, VecDeque};
use std::fs::File;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use proptest::prelude::*;
use silt_preload_protocol::*;

use super::*;
use crate::host::Page;
use crate::scratch::crc;

const SCAN_LEAD: u32 = 512;
const PATH: &str = "base/5/20000";
const INHERITED_BLOCKS: u32 = 40;
const LIMIT: u32 = 64;
const PAGE: u64 = PAGE_BYTES as u64;

/// Stores what it is offered but for the first bytes of each page, which become the patch.
struct ModelHost {
    scratch: File,
    stored: RefCell<HashMap<u32, Page>>,
    offers: RefCell<VecDeque<Vec<Candidate>>>,
    verdicts: Cell<u32>,
    evicted_reads: Cell<u32>,
    inherited_blocks: Cell<u32>,
    /// Inherited blocks that have been read or prefetched.
    cached: RefCell<HashSet<u32>>,
    /// Reads that had to wait for a page server.
    misses: Cell<u32>,
    pages_copied: Cell<u32>,
    /// For this many calls, it answers only offers of pages that it keeps.
    ingest_lag: Cell<u32>,
    /// What another process does while the answer to the next read of evicted pages is on its way.
    during_read: Cell<Option<Box<dyn FnOnce()>>>,
    keeps: fn(&Candidate) -> bool,
    control: &'static ControlBlock,
}

fn inherited(block: u32) -> Page {
    [(block as u8).wrapping_add(1); PAGE_BYTES]
}

impl ModelHost {
    fn judge(&self, candidate: &Candidate) -> Verdict {
        let mut page = [0; PAGE_BYTES];
        let _ =
            self.scratch.read_exact_at(&mut page, u64::from(candidate.slot) * PAGE_BYTES as u64);
        if (self.keeps)(candidate) || crc(&page) != candidate.checksum {
            return Verdict::Keep;
        } else if self.verdicts.replace(self.verdicts.get() + 1).is_multiple_of(5) {
            return Verdict::Retry;
        }
        let unlogged = &mut page[..candidate.serial as usize % 7];
        let patch = Patch { fingerprint: 0, bytes: unlogged.to_vec() };
        unlogged.fill(0xEE);
        self.stored.borrow_mut().insert(candidate.block, page);
        Verdict::Evict(patch)
    }
}

impl Host for ModelHost {
    fn list_files(&self, _: &str, numbers: RangeInclusive<u32>) -> Result<Vec<StoredFile>> {
        let first = PageKey { fork: 1, block: 0 };
        let blocks = self.inherited_blocks.get();
        let file = StoredFile { name: "20000".into(), blocks, first, is_reset: false };
        Ok(Vec::from_iter(numbers.contains(&20_000).then_some(file)))
    }

    fn read_pages(&self, first: PageKey, pages: &mut [Page]) -> Result<()> {
        let before = self.cached.borrow().len();
        self.prefetch(first, pages.len() as u32);
        self.misses.set(self.misses.get() + u32::from(self.cached.borrow().len() > before));
        self.pages_copied.set(self.pages_copied.get() + pages.len() as u32);
        (first.block..).zip(pages).for_each(|(block, page)| *page = inherited(block));
        Ok(())
    }

    fn read_evicted(
        &self,
        _: &str,
        blocks: Vec<(u32, Patch)>,
        pages: &mut [Page],
    ) -> Result<usize> {
        self.evicted_reads.set(self.evicted_reads.get() + 1);
        for ((block, patch), page) in blocks.iter().zip(pages) {
            *page = self.stored.borrow()[block];
            page[..patch.bytes.len()].copy_from_slice(&patch.bytes);
        }
        self.during_read.take().into_iter().for_each(|work| work());
        Ok(blocks.len())
    }

    fn prefetch(&self, first: PageKey, count: u32) {
        self.cached.borrow_mut().extend(first.block..first.block + count);
    }

    fn scan_lead_pages(&self) -> u32 {
        SCAN_LEAD
    }

    fn offer(&self, candidates: &[Candidate]) -> bool {
        self.offers.borrow_mut().push_back(candidates.into());
        true
    }

    /// Answers lag, so that pages are written again while they are on offer.
    fn outcomes(&self, patience: Duration) -> Option<Vec<Outcome>> {
        let mut offers = self.offers.borrow_mut();
        let is_lagging = self.ingest_lag.replace(self.ingest_lag.get().saturating_sub(1)) > 0;
        let next = offers.iter().position(|it| !is_lagging || it.iter().all(self.keeps))?;
        let offer = (offers.len() > 2 || !patience.is_zero()).then(|| offers.remove(next))??;
        let outcome =
            |it: &Candidate| Outcome { slot: it.slot, serial: it.serial, verdict: self.judge(it) };
        Some(offer.iter().map(outcome).collect())
    }

    fn fail(&self, reason: &str) {
        panic!("{reason}");
    }
}

fn files(keeps: fn(&Candidate) -> bool) -> Files<ModelHost> {
    let control = &*Box::leak(Box::new(ControlBlock::create().unwrap().0));
    control.scratch_limit.store(LIMIT, Relaxed);
    control.scratch_target.store(4, Relaxed);
    control.scratch_patience.store(60, Relaxed);
    let tables = rustix::fs::memfd_create("tables", rustix::fs::MemfdFlags::CLOEXEC).unwrap();
    rustix::fs::ftruncate(&tables, TABLES_BYTES).unwrap();
    let file = tempfile::tempfile().unwrap();
    let scratch = Scratch::new(tables.as_fd(), file.try_clone().unwrap(), control).unwrap();
    let (stored, offers, verdicts, ingest_lag) = Default::default();
    Files {
        scratch,
        host: ModelHost {
            evicted_reads: 0.into(),
            inherited_blocks: INHERITED_BLOCKS.into(),
            cached: RefCell::default(),
            misses: 0.into(),
            pages_copied: 0.into(),
            scratch: file,
            stored,
            offers,
            verdicts,
            ingest_lag,
            during_read: None.into(),
            keeps,
            control,
        },
    }
}

fn open(files: &Files<ModelHost>, path: &str) -> OpenFile {
    files.open(&PagedPath::parse(path).unwrap(), OFlags::CREATE, || Ok(())).unwrap()
}

#[derive(Clone, Debug)]
enum Step {
    Write {
        offset: usize,
        length: usize,
        byte: u8,
    },
    /// By one of two processes, a page at a time, so that it reads ahead.
    Scan {
        process: usize,
        first: usize,
        pages: usize,
    },
    /// By the first process, which then reads these pages along with the first that it misses.
    Hint(Vec<usize>),
    Truncate(usize),
    Recreate,
    /// The host sets a target, and says whether inherited pages are kept.
    Retarget(u32, bool),
}

fn step() -> impl Strategy<Value = Step> {
    let place = |pages: usize| {
        prop_oneof![(0..pages).prop_map(|it| it * PAGE_BYTES), 0..pages * PAGE_BYTES]
    };
    prop_oneof![
        20 => (place(150), place(30), 0..4u8).prop_map(|(offset, length, byte)| Step::Write { offset, length, byte }),
        20 => (0..2usize, 0..150usize, 1..40usize).prop_map(|(process, first, pages)| Step::Scan { process, first, pages }),
        3 => place(180).prop_map(Step::Truncate),
        10 => prop::collection::vec(0..150usize, 1..40).prop_map(Step::Hint),
        3 => (0..LIMIT, any::<bool>()).prop_map(|(target, keeps)| Step::Retarget(target, keeps)),
        1 => Just(Step::Recreate),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn a_file_reads_as_it_was_written(steps in prop::collection::vec(step(), 1..80)) {
        let files = files(|_| false);
        let mut model = Vec::from_iter((0..INHERITED_BLOCKS).flat_map(inherited));
        let mut processes = [(); 2].map(|()| open(&files, PATH));
        for (number, step) in (0u8..).zip(steps) {
            match step {
                Step::Write { length: 0, .. } => {}
                Step::Write { offset, length, byte } => {
                    let bytes = vec![byte.wrapping_mul(number); length];
                    processes[0].write(&files, offset as u64, &bytes).unwrap();
                    model.resize(model.len().max(offset + length), 0);
                    model[offset..][..length].copy_from_slice(&bytes);
                }
                Step::Scan { process, first, pages } => {
                    for offset in (first..first + pages).map(|block| block * PAGE_BYTES) {
                        let mut page = [9; PAGE_BYTES];
                        let length = processes[process].read(&files, offset as u64, &mut page).unwrap();
                        let expected = model.get(offset..).unwrap_or_default();
                        prop_assert!(page[..length] == expected[..expected.len().min(PAGE_BYTES)]);
                    }
                }
                Step::Hint(blocks) => {
                    blocks.iter().for_each(|&it| processes[0].prefetch(&files, it as u64 * PAGE, PAGE));
                }
                Step::Truncate(length) => {
                    processes[0].truncate(&files, length as u64).unwrap();
                    model.resize(length, 0);
                }
                Step::Retarget(target, keeps) => {
                    files.host.control.scratch_target.store(target, Relaxed);
                    files.host.control.keeps_inherited_pages.store(keeps.into(), Relaxed);
                }
                Step::Recreate => {
                    files.remove(&PagedPath::parse(PATH).unwrap()).unwrap();
                    let stale = std::mem::replace(&mut processes, [(); 2].map(|()| open(&files, PATH)));
                    prop_assert_eq!({ stale }[1].write(&files, 0, &[1]), Err(Errno::STALE));
                    model.clear();
                }
            }
            prop_assert!(files.host.scratch.metadata().unwrap().len() <= u64::from(LIMIT) * PAGE_BYTES as u64);
        }
    }
}

#[test]
fn a_removed_file_does_not_come_back_with_its_directory() {
    let (files, path) = (files(|_| false), PagedPath::parse(PATH).unwrap());
    files.remove(&path).unwrap();
    open(&files, "base/5/90000_vm");
    files.load_directory("base/5").unwrap();
    assert_eq!(files.list("base/5"), ["90000_vm"]);
    assert_eq!(files.find(&path), Err(Errno::NOENT));
}

#[test]
fn pages_that_cannot_be_evicted_fill_the_scratch_and_leave_room_for_commits() {
    let files = files(|_| true);
    let fill = |path| {
        let mut file = open(&files, path);
        let mut write = |block| file.write(&files, block * PAGE_BYTES as u64, &[1; PAGE_BYTES]);
        (0..)
            .take_while(|&block| {
                write(block).inspect_err(|&it| assert_eq!(it, Errno::NOSPC)).is_ok()
            })
            .count()
    };
    assert_eq!(["base/5/t1_9", "base/5/9", "pg_xact/0000"].map(fill), [56, 6, 1]);
    files.remove(&PagedPath::parse("base/5/t1_9").unwrap()).unwrap();
    assert_eq!(fill("base/5/10"), 55);
}

#[test]
fn a_compute_whose_limit_leaves_no_room_for_a_dirty_buffer_stops_beyond_that_limit() {
    let files = files(is_unlogged);
    let mut file = open(&files, "base/5/9");
    let mut write = |block, byte| file.write(&files, block * PAGE, &[byte; PAGE_BYTES]);
    let set_limit = |limit| files.host.control.scratch_limit.store(limit, Relaxed);
    let past_patience = || std::thread::sleep(Duration::from_millis(3100));
    files.host.control.shared_buffers.store(8, Relaxed);
    (0..50).for_each(|block| write(block, 0).unwrap());
    (0..40).for_each(|block| write(block, 1).unwrap());

    // A shortage that passes does not count towards the next, and nor does a refused extension.
    set_limit(40);
    assert_eq!(write(40, 1), Err(Errno::NOSPC));
    past_patience();
    assert_eq!(write(50, 0), Err(Errno::NOSPC));
    set_limit(LIMIT);
    write(40, 1).unwrap();

    set_limit(40);
    assert_eq!(write(41, 1), Err(Errno::NOSPC));
    past_patience();
    let control = files.host.control;
    assert_eq!(control.needs_stop.load(Relaxed), 0);
    assert_eq!((write(41, 1), control.needs_stop.load(Relaxed)), (Err(Errno::NOSPC), 1));
    control.is_stopping.store(1, Relaxed);
    (0..50).for_each(|block| write(block, 2).unwrap());
    assert_eq!(write(50, 0), Err(Errno::NOSPC));
}

#[test]
fn a_longer_length_is_growth_too() {
    let files = files(is_unlogged);
    let mut file = open(&files, "base/5/9");
    files.host.control.shared_buffers.store(8, Relaxed);
    (0..52).for_each(|block| file.write(&files, block * PAGE, &[1; PAGE_BYTES]).unwrap());
    assert_eq!(file.truncate(&files, 64 * PAGE), Err(Errno::NOSPC));
}

fn is_unlogged(candidate: &Candidate) -> bool {
    candidate.path != PATH
}

#[test]
fn a_write_waits_for_an_offer_that_later_ones_overtake() {
    let files = files(is_unlogged);
    let (mut unlogged, mut logged) = (open(&files, "base/5/9"), open(&files, PATH));
    let write = |file: &mut OpenFile, block| file.write(&files, block * PAGE, &[1; PAGE_BYTES]);
    (0..54).for_each(|block| write(&mut unlogged, block).unwrap());
    // Only what storage has waits for ingest.
    files.host.ingest_lag.set(200);
    (0..40).for_each(|block| write(&mut logged, block).unwrap());
    assert_eq!(files.host.ingest_lag.get(), 0);
}

/// A backend keeps up to 1,000 files open, and one query may scan them all.
#[test]
fn a_finished_scan_keeps_no_buffer() {
    let files = files(|_| false);
    let mut file = open(&files, PATH);
    (0..400).for_each(|block| file.write(&files, block * PAGE, &[1; PAGE_BYTES]).unwrap());
    let mut most = 0;
    for block in 0..400 {
        file.read(&files, block * PAGE, &mut [0; PAGE_BYTES]).unwrap();
        most = file.read_ahead.buffered_pages().max(most);
    }
    assert_eq!((most > 0, file.read_ahead.buffered_pages()), (true, 0));
}

/// Each of `reads` is a process and a block, of a long file that the host has not cached.
fn host_after(reads: impl Iterator<Item = (u32, u32)>) -> ModelHost {
    let (files, mut processes) = (files(|_| false), HashMap::new());
    files.host.inherited_blocks.set(100_000);
    for (process, block) in reads {
        let file = processes.entry(process).or_insert_with(|| open(&files, PATH));
        let mut page = [0; PAGE_BYTES];
        file.read(&files, u64::from(block) * PAGE, &mut page).unwrap();
        assert_eq!(page, inherited(block));
    }
    files.host
}

#[test]
fn a_parallel_scan_misses_only_at_its_start_however_short_the_turns() {
    const BLOCKS: u32 = 8192;
    for (workers, turn) in [(1, 1), (2, 1), (3, 1), (3, 4), (8, 2), (3, 16), (3, 256)] {
        let host = host_after((0..BLOCKS).map(|block| (block / turn % workers, block)));
        let (misses, copied) = (host.misses.get(), host.pages_copied.get());
        assert!(misses <= 8 * workers, "{misses} misses of {workers} workers, {turn} a turn");
        assert!(copied <= BLOCKS + BLOCKS / 8, "{copied} copies for {workers}, {turn} a turn");
    }
}

#[test]
fn a_scan_leads_by_no_more_than_the_host_can_keep() {
    let ahead = host_after((0..5000).map(|block| (0, block))).cached.borrow().len() as u32 - 5000;
    assert!((SCAN_LEAD / 2..=SCAN_LEAD).contains(&ahead), "{ahead}");
}

#[test]
fn sparse_reads_in_ascending_order_are_no_scan() {
    let host = host_after((0..1000).map(|index| (0, index * 20)));
    assert_eq!(host.cached.borrow().len(), 1000);
}

/// As `ANALYZE` reads its sample, and a bitmap scan its pages.
#[test]
fn scattered_evicted_pages_that_postgres_hints_at_come_in_few_requests() {
    const HINTS_AHEAD: u64 = 32;
    let files = files(|_| false);
    let mut file = open(&files, PATH);
    (0..2000).for_each(|block| {
        file.write(&files, block * PAGE, &[block as u8 | 1; PAGE_BYTES]).unwrap()
    });
    for index in 0..320 + HINTS_AHEAD {
        file.prefetch(&files, index * 5 * PAGE, PAGE);
        if let Some(block) = index.checked_sub(HINTS_AHEAD).map(|index| index * 5) {
            let mut page = [0; PAGE_BYTES];
            file.read(&files, block * PAGE, &mut page).unwrap();
            assert_eq!(page, [block as u8 | 1; PAGE_BYTES]);
        }
    }
    assert!((1..=11).contains(&files.host.evicted_reads.get()));
}

/// Other backends set hints in a shared buffer while it is written. Here the write itself changes
/// its source, which maps the second half of the slot that it goes to.
#[test]
#[allow(unsafe_code)]
fn a_page_that_changes_while_it_is_written_reads_back() {
    use rustix::mm::{MapFlags, ProtFlags, mmap};
    const HALF: usize = PAGE_BYTES / 2;
    let files = files(|_| false);
    let (mut file, scratch) = (open(&files, "base/5/9_fsm"), &files.host.scratch);
    let before = [[1; HALF], [2; HALF]].concat();
    scratch.write_all_at(&before, HALF as u64).unwrap();
    let (anywhere, length) = (std::ptr::null_mut(), HALF + PAGE_BYTES);
    // SAFETY: the mapping is new, lies within its file, and is never unmapped.
    let source = unsafe {
        let start = mmap(anywhere, length, ProtFlags::READ, MapFlags::SHARED, scratch, 0).unwrap();
        std::slice::from_raw_parts(start.cast::<u8>().add(HALF), PAGE_BYTES)
    };
    file.write(&files, 0, source).unwrap();
    let mut page = [0; PAGE_BYTES];
    file.read(&files, 0, &mut page).unwrap();
    assert!(page[..] == before);
}
