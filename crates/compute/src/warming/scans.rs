//! Follows one compute's scans, to keep the kernel's cache filled ahead of each.
//!
//! The kernel's own reading ahead is done by the backend that it is meant to spare, stays one
//! window ahead at most, and loses the thread when several workers share a scan.
//!
//! What the kernel has cached is read without our knowing. So the first page of every *stride* is
//! left out, and the miss there says how far the scan has come.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;

use silt_postgres::page::PAGE_BYTES;

use super::RANDOM_READ_BYTES_MAX;

const STRIDE_BYTES: u64 = 4 << 20;
/// This much in long reads makes a scan.
const EVIDENCE_BYTES: u64 = 256 << 10;
/// A scan is led by as much as it has read, up to this.
const LEAD_BYTES_MAX: u64 = 4 * STRIDE_BYTES;
/// How far apart the workers of one scan are taken to be.
const SPREAD_BYTES: u64 = STRIDE_BYTES;
/// A file this large is cached only by its second scan. A fork seldom makes one, and memory that a
/// cache has to grow by costs more than reading.
const LARGE_FILE_BYTES: u64 = 128 << 20;
/// A scan is a file's first if less than this fraction of the file was fetched before.
const FIRST_SCAN_DIVISOR: u64 = 8;
const SCANS_MAX: usize = 16;
const LARGE_FILES_MAX: usize = 4096;

/// What to have the kernel do with a stretch of the scanned file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Advice {
    Read(Range<u64>),
    Forget(Range<u64>),
}

#[derive(Default)]
pub struct Scans {
    /// The most recent first.
    going: VecDeque<Scan>,
    /// For each large file, the bytes that Postgres has missed or scanned.
    fetched: HashMap<String, u64>,
}

/// Invariant: `ordered` and `forgotten` are multiples of a stride.
struct Scan {
    path: String,
    evidence: u64,
    began: u64,
    reached: u64,
    ordered: u64,
    /// `None` if what it reads is to stay in the cache.
    forgotten: Option<u64>,
}

impl Scans {
    /// Notes that Postgres has missed `range` in a file of `length`. Returns `None` if that is no
    /// part of a scan.
    pub fn note(&mut self, path: &str, range: Range<u64>, length: u64) -> Option<Vec<Advice>> {
        let is_long = range.end - range.start > RANDOM_READ_BYTES_MAX;
        let place =
            self.going.iter().position(|scan| scan.path == path && scan.owns(&range, is_long));
        let mut scan = match place.and_then(|place| self.going.remove(place)) {
            Some(scan) => scan,
            None => {
                let is_first = self.count(path, range.end - range.start, length);
                is_long.then(|| Scan::new(path, range.start, is_first))?
            }
        };
        self.count(path, range.end.saturating_sub(scan.reached), length);
        let advice = scan.advance(range, length);
        self.going.truncate(SCANS_MAX - 1);
        self.going.push_front(scan);
        Some(advice)
    }

    /// Returns whether the file is large, and little of it has been fetched.
    fn count(&mut self, path: &str, bytes: u64, length: u64) -> bool {
        if length < LARGE_FILE_BYTES {
            return false;
        }
        if self.fetched.len() >= LARGE_FILES_MAX {
            self.fetched.clear();
        }
        let fetched = self.fetched.entry(path.to_owned()).or_default();
        *fetched += bytes;
        *fetched < length / FIRST_SCAN_DIVISOR
    }
}

impl Scan {
    fn new(path: &str, began: u64, forgets: bool) -> Self {
        let ordered = began - began % STRIDE_BYTES;
        let forgotten = forgets.then_some(ordered);
        Self { path: path.to_owned(), evidence: 0, began, reached: began, ordered, forgotten }
    }

    fn owns(&self, range: &Range<u64>, is_long: bool) -> bool {
        let behind = self.reached.saturating_sub(SPREAD_BYTES);
        let is_near =
            (behind..self.reached.max(self.ordered) + SPREAD_BYTES).contains(&range.start);
        is_near && (is_long || range.start.is_multiple_of(STRIDE_BYTES))
    }

    fn advance(&mut self, range: Range<u64>, length: u64) -> Vec<Advice> {
        self.evidence += range.end - range.start;
        self.reached = self.reached.max(range.end);
        let mut advice = Vec::new();
        if self.evidence < EVIDENCE_BYTES {
            return advice;
        }
        let passed = self.reached.saturating_sub(SPREAD_BYTES) / STRIDE_BYTES * STRIDE_BYTES;
        if let Some(forgotten) = self.forgotten.as_mut().filter(|forgotten| **forgotten < passed) {
            advice.push(Advice::Forget(std::mem::replace(forgotten, passed)..passed));
        }
        let lead = (self.reached - self.began + STRIDE_BYTES).min(LEAD_BYTES_MAX);
        while self.ordered < length.min(self.reached + lead) {
            let start = self.reached.max(self.ordered + PAGE_BYTES as u64);
            self.ordered += STRIDE_BYTES;
            let stretch = start..self.ordered.min(length);
            advice.extend((!stretch.is_empty()).then_some(Advice::Read(stretch)));
        }
        advice
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const PAGE: u64 = PAGE_BYTES as u64;
    const PATH: &str = "base/5/16384";

    /// A kernel that reads ahead by a fixed window where it has nothing of the next pages.
    #[derive(Default)]
    struct Kernel {
        scans: Scans,
        cached: BTreeSet<u64>,
    }

    impl Kernel {
        /// Returns the number of misses, and the most bytes that were cached.
        fn scan(&mut self, length: u64) -> (u64, u64) {
            const WINDOW_PAGES: u64 = 16;
            let pages = |range: Range<u64>| range.start / PAGE..range.end / PAGE;
            let (mut misses, mut most) = (0, 0);
            for page in pages(0..length) {
                let lacking = (page..page + WINDOW_PAGES).take_while(|&it| self.cached.insert(it));
                let Some(last) = lacking.last() else { continue };
                misses += 1;
                for advice in self.scans.note(PATH, page * PAGE..(last + 1) * PAGE, length).unwrap()
                {
                    match advice {
                        Advice::Read(range) => self.cached.extend(pages(range)),
                        Advice::Forget(range) => {
                            self.cached.retain(|it| !pages(range.clone()).contains(it))
                        }
                    }
                }
                most = most.max(self.cached.len() as u64 * PAGE);
            }
            (misses, most)
        }
    }

    #[test]
    fn a_scan_misses_once_a_stride_and_a_small_file_stays_cached() {
        let (mut kernel, length) = (Kernel::default(), LARGE_FILE_BYTES / 2);
        assert_eq!(kernel.scan(length), (length / STRIDE_BYTES + 1, length));
        assert_eq!(kernel.scan(length).0, 0);
    }

    #[test]
    fn a_large_file_is_cached_by_its_second_scan() {
        let mut kernel = Kernel::default();
        assert!(
            kernel.scan(LARGE_FILE_BYTES).1 <= LEAD_BYTES_MAX + SPREAD_BYTES + 2 * STRIDE_BYTES
        );
        kernel.scan(LARGE_FILE_BYTES);
        assert_eq!(kernel.scan(LARGE_FILE_BYTES).0, 0);
    }

    #[test]
    fn short_reads_are_no_scan_however_close() {
        let mut scans = Scans::default();
        let mut reads = (0..1000).map(|page| page * PAGE..(page + 1) * PAGE);
        assert!(reads.all(|range| scans.note(PATH, range, LARGE_FILE_BYTES).is_none()));
    }
}
