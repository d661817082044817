//! Shared memory through which a process of Postgres gets cached pages from a thread of the host.
//!
//! The host *leases* a mailbox to one process, and may end that lease at any moment, even amid a
//! query. So the process accepts an answer only if it repeats the query, and if the lease still
//! stands once the pages are copied. Anything else counts as a miss.

use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64, fence};
use std::time::{Duration, Instant};

use rustix::mm::{Advice, madvise};
use rustix::thread::{futex, sched_getcpu, sched_yield};
use serde::{Deserialize, Serialize};

use crate::control::Padded;
use crate::{PAGE_BYTES, PageKey};

/// How many of a compute's processes can have a mailbox at once.
pub const MAILBOXES_MAX: usize = 64;
/// The most pages in one answer.
pub const MAILBOX_PAGES: usize = 64;
/// A process that sleeps is woken on some idle processor, which costs more than the page does. So
/// it first offers its own processor to the host's thread, for long enough to wake that on another.
const YIELDING_MAX: Duration = Duration::from_micros(200);

const WORD_BYTES: usize = size_of::<u64>();

// A mailbox's state is its lease's serial number times `PHASES`, plus one of the other four.
const PHASES: u32 = 4;
const CLOSED: u32 = 0;
const ASKED: u32 = 1;
/// Asked, and the process sleeps.
const AWAITED: u32 = 2;
const ANSWERED: u32 = 3;

/// All of a compute's. Only those in use take memory.
#[repr(C)]
pub struct Mailboxes {
    /// These come first, so that each begins at a page of memory and can be freed alone.
    pages: [Pages; MAILBOXES_MAX],
    headers: [Padded<Header>; MAILBOXES_MAX],
}

type Pages = [[AtomicU64; PAGE_BYTES / WORD_BYTES]; MAILBOX_PAGES];
type QueryWords = [AtomicU64; 4];

#[repr(C)]
struct Header {
    state: AtomicU32,
    /// From the library: where the process runs.
    processor: AtomicU32,
    /// From the library.
    query: QueryWords,
    /// From the host: the query as it read it.
    answered: QueryWords,
    /// From the host: how many of those pages, from the first on, are cached.
    cached: AtomicU32,
}

/// One process's right to a mailbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    pub index: usize,
    /// Tells this use of the mailbox from others.
    pub serial: u32,
}

/// Asks how many of these consecutive pages, from the first on, the host has cached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Query {
    pub first: PageKey,
    pub count: u32,
    /// Whether it is to hand them over too.
    pub is_read: bool,
}

/// A mailbox under one lease.
#[derive(Clone, Copy)]
pub struct Mailbox<'a> {
    header: &'a Header,
    pages: &'a Pages,
    serial: u32,
}

impl Mailboxes {
    pub fn get(&self, Lease { index, serial }: Lease) -> Mailbox<'_> {
        Mailbox { header: &self.headers[index], pages: &self.pages[index], serial }
    }
}

impl Query {
    fn store(self, words: &QueryWords) {
        let Self { first: PageKey { fork, block }, count, is_read } = self;
        let blocks = u64::from(block) << 32 | u64::from(count);
        let values = [(fork >> 64) as u64, fork as u64, blocks, is_read.into()];
        words.iter().zip(values).for_each(|(word, value)| word.store(value, Relaxed));
    }

    fn load(words: &QueryWords) -> Self {
        let [high, low, blocks, is_read] = words.each_ref().map(|word| word.load(Relaxed));
        let (fork, block) = (u128::from(high) << 64 | u128::from(low), (blocks >> 32) as u32);
        Self { first: PageKey { fork, block }, count: blocks as u32, is_read: is_read != 0 }
    }
}

impl Mailbox<'_> {
    /// Whether the lease stands.
    pub fn is_open(self) -> bool {
        matches!(self.phase_of(self.header.state.load(Acquire)), ASKED | AWAITED | ANSWERED)
    }

    fn state(self, phase: u32) -> u32 {
        self.serial.wrapping_mul(PHASES) + phase
    }

    /// Under another lease, this is more than any phase.
    fn phase_of(self, state: u32) -> u32 {
        state.wrapping_sub(self.state(CLOSED))
    }

    fn change(self, from: u32, to: u32) -> bool {
        let (from, to) = (self.state(from), self.state(to));
        self.header.state.compare_exchange(from, to, AcqRel, Acquire).is_ok()
    }

    fn is_in(self, phase: u32) -> bool {
        self.header.state.load(Acquire) == self.state(phase)
    }

    /// Sleeps while the state is `state`, and may return early. False once `due` has passed.
    fn sleep(self, state: u32, due: Instant) -> bool {
        let Some(left) = due.checked_duration_since(Instant::now()) else { return false };
        let left = futex::Timespec::try_from(left).expect("no wait is that long");
        let _ = futex::wait(&self.header.state, futex::Flags::empty(), state, Some(&left));
        true
    }

    fn wake(self) {
        let _ = futex::wake(&self.header.state, futex::Flags::empty(), i32::MAX as u32);
    }
}

/// The library's side.
impl Mailbox<'_> {
    /// Returns how many pages are cached, and for a read puts them in `pages`. After `None` the
    /// lease must not be used again, and `pages` may hold anything.
    pub fn ask(
        self,
        query: Query,
        pages: &mut [[u8; PAGE_BYTES]],
        patience: Duration,
    ) -> Option<u32> {
        query.store(&self.header.query);
        self.header.processor.store(sched_getcpu() as u32, Relaxed);
        self.change(ANSWERED, ASKED).then(|| self.wake())?;
        let asked_at = Instant::now();
        while self.is_in(ASKED) && asked_at.elapsed() < YIELDING_MAX {
            sched_yield();
        }
        if self.change(ASKED, AWAITED) {
            let due = asked_at + patience;
            while self.is_in(AWAITED) && self.sleep(self.state(AWAITED), due) {}
        }
        if !self.is_in(ANSWERED) || Query::load(&self.header.answered) != query {
            return None;
        }
        self.take(pages)
    }

    /// Copies an answer that has come, unless the lease ends before that is done.
    fn take(self, pages: &mut [[u8; PAGE_BYTES]]) -> Option<u32> {
        let cached = self.header.cached.load(Relaxed);
        for (page, words) in pages.iter_mut().zip(self.pages).take(cached as usize) {
            for (bytes, word) in page.as_chunks_mut().0.iter_mut().zip(words) {
                *bytes = word.load(Relaxed).to_ne_bytes();
            }
        }
        fence(Acquire);
        self.is_in(ANSWERED).then_some(cached)
    }
}

/// The host's side. Whatever the memory holds, none of these panics or waits beyond its deadline.
impl Mailbox<'_> {
    pub fn open(self) {
        self.header.state.store(self.state(ANSWERED), SeqCst);
    }

    /// Waits for a query, and returns a copy of it and the processor that it names. Neither has
    /// been checked. It gives up at `due`, or if `is_ended` holds after a [`Self::close`].
    pub fn next_query(self, due: Instant, is_ended: impl Fn() -> bool) -> Option<(Query, usize)> {
        loop {
            let state = self.header.state.load(SeqCst);
            if is_ended() {
                return None;
            }
            if matches!(self.phase_of(state), ASKED | AWAITED) {
                let processor = self.header.processor.load(Relaxed) as usize;
                return Some((Query::load(&self.header.query), processor));
            }
            self.sleep(state, due).then_some(())?;
        }
    }

    /// Hands over the first [`MAILBOX_PAGES`] of `pages`, and returns how many there were.
    pub fn put(self, pages: impl Iterator<Item = impl AsRef<[u8]>>) -> u32 {
        let mut count = 0;
        for (words, page) in self.pages.iter().zip(pages) {
            for (word, bytes) in words.iter().zip(page.as_ref().as_chunks().0) {
                word.store(u64::from_ne_bytes(*bytes), Relaxed);
            }
            count += 1;
        }
        count
    }

    pub fn answer(self, query: Query, cached: u32) {
        query.store(&self.header.answered);
        self.header.cached.store(cached, Relaxed);
        if self.header.state.swap(self.state(ANSWERED), Release) == self.state(AWAITED) {
            self.wake();
        }
    }

    /// Ends the lease, and wakes both sides.
    pub fn close(self) {
        if self.is_open() {
            self.header.state.store(CLOSED, SeqCst);
        }
        self.wake();
    }

    /// Closes it, and gives the memory of its pages back. No answer may follow.
    #[allow(unsafe_code)]
    pub fn free(self) {
        self.close();
        let address = std::ptr::from_ref(self.pages).cast_mut().cast();
        // SAFETY: the range holds only atomics, and they become zeros.
        let _ = unsafe { madvise(address, size_of::<Pages>(), Advice::LinuxRemove) };
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;
    use std::thread::scope;

    use super::*;
    use crate::ControlBlock;

    const LONG: Duration = Duration::from_secs(60);

    fn read_of(block: u32, count: u32) -> Query {
        Query { first: PageKey { fork: 7 << 100 | 9, block }, count, is_read: true }
    }

    /// Each page is filled with its block's number.
    fn answer(mailbox: Mailbox, query: Query) {
        let pages = (0..query.count).map(|n| [query.first.plus(n).block as u8; PAGE_BYTES]);
        mailbox.answer(query, mailbox.put(pages));
    }

    fn next(mailbox: Mailbox) -> Query {
        mailbox.next_query(Instant::now() + LONG, || false).unwrap().0
    }

    fn opened(control: &ControlBlock, serial: u32) -> Mailbox<'_> {
        let mailbox = control.mailboxes.get(Lease { index: 3, serial });
        mailbox.open();
        mailbox
    }

    #[test]
    fn a_process_whose_lease_has_ended_cannot_change_what_the_next_one_reads() {
        let control = ControlBlock::create().unwrap().0;
        let (earlier, later) = (opened(&control, 1), opened(&control, 2));
        scope(|threads| {
            let reader = threads.spawn(|| later.ask(read_of(5, 1), &mut [[0; _]], LONG));
            next(later);
            assert_eq!(earlier.ask(read_of(6, 1), &mut [[0; _]], LONG), None);
            answer(later, next(later));
            assert_eq!(reader.join().unwrap(), None);
        });
    }

    #[test]
    fn an_answer_counts_only_if_its_lease_outlasts_the_copy() {
        let (control, mut pages) = (ControlBlock::create().unwrap().0, [[0; _]; 2]);
        let mailbox = opened(&control, 1);
        answer(mailbox, read_of(5, 2));
        assert_eq!(mailbox.take(&mut pages), Some(2));
        assert!(pages == [[5; PAGE_BYTES], [6; PAGE_BYTES]]);
        mailbox.free();
        assert_eq!(mailbox.take(&mut pages), None);
        answer(opened(&control, 2), read_of(7, 2));
        assert_eq!(mailbox.take(&mut pages), None);
    }

    #[test]
    fn neither_side_waits_for_the_other_beyond_its_deadline() {
        let (control, short) = (ControlBlock::create().unwrap().0, Duration::from_millis(10));
        let mailbox = opened(&control, u32::MAX);
        assert_eq!(mailbox.next_query(Instant::now() + short, || false), None);
        assert_eq!(mailbox.ask(read_of(1, 1), &mut [[0; _]], short), None);
    }

    #[test]
    fn the_host_stops_when_it_is_told_to_though_queries_keep_coming() {
        let (control, is_ended) = (ControlBlock::create().unwrap().0, AtomicBool::new(false));
        let mailbox = opened(&control, 1);
        mailbox.header.state.store(mailbox.state(ASKED), SeqCst);
        let next = || mailbox.next_query(Instant::now() + LONG, || is_ended.load(SeqCst));
        assert!(next().is_some());
        is_ended.store(true, SeqCst);
        assert_eq!(next(), None);
    }

    #[test]
    fn a_mailbox_holds_so_many_pages_and_takes_no_memory_for_them_once_freed() {
        let (control, memory) = ControlBlock::create().unwrap();
        let bytes = || rustix::fs::fstat(&memory).unwrap().st_blocks as usize * 512;
        let (mailbox, before) = (opened(&control, 1), bytes());
        assert_eq!(mailbox.put(std::iter::repeat([1; PAGE_BYTES])), MAILBOX_PAGES as u32);
        assert!(bytes() > before);
        mailbox.free();
        assert_eq!(bytes(), before);
    }
}
