//! Decides when one compute has missed often enough in a region, or a file, to read all of it.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use super::{REGION_BYTES, Region};

/// One miss says little, and in a huge table few regions ever see a second.
const MISSES_NEEDED: u32 = 2;
/// But where this share of a file's missed regions have seen a second, the first is enough.
const REPEATED_ONE_IN: usize = 8;
const REPEATS_MIN: usize = 16;
/// A file is read whole once it has had a miss for this many of its regions that are unread.
const REGIONS_PER_MISS: u32 = 16;
const WHOLE_FILE_BYTES_MAX: u64 = 128 << 20;
/// No more files are read whole once a compute has asked for this many regions, or it would read
/// all of a huge database that has many tables.
const EAGER_REGIONS_MAX: usize = 512;
/// For this long after a region was asked for, its misses are taken for that very read.
const READING_LASTS: Duration = Duration::from_secs(10);
const REGIONS_MAX: usize = 4096;

#[derive(Clone, Copy)]
enum State {
    Missed(u32),
    ReadWhole(Instant),
}

#[derive(Default)]
pub struct Misses {
    by_path: HashMap<String, FileMisses>,
    /// How many states the files have together.
    regions: usize,
    regions_read: usize,
}

#[derive(Default)]
struct FileMisses {
    /// Since the file was last read whole.
    count: u32,
    /// How many regions were missed more than once.
    repeats: usize,
    by_offset: HashMap<u64, State>,
}

impl Misses {
    /// Notes a miss in a file of `file_bytes`, and returns the regions to read now.
    pub fn note(&mut self, region: &Region, file_bytes: u64, now: Instant) -> Vec<Region> {
        // Forgetting is also what keeps a table far larger than memory from being read in vain.
        if self.regions >= REGIONS_MAX {
            self.by_path.clear();
            self.regions = 0;
        }
        let file = self.by_path.entry(region.path.clone()).or_default();
        let before = file.by_offset.len();
        let may_read_whole =
            file_bytes <= WHOLE_FILE_BYTES_MAX && self.regions_read < EAGER_REGIONS_MAX;
        let offsets = file.note(region.offset, may_read_whole.then_some(file_bytes), now);
        self.regions_read += offsets.len();
        self.regions += file.by_offset.len() - before;
        offsets.into_iter().map(|offset| Region { offset, ..region.clone() }).collect()
    }

    /// Notes that `region` is being read for another reason.
    pub fn note_reading(&mut self, region: &Region, now: Instant) {
        let file = self.by_path.entry(region.path.clone()).or_default();
        let former = file.by_offset.insert(region.offset, State::ReadWhole(now));
        self.regions += usize::from(former.is_none());
    }
}

impl FileMisses {
    /// `file_bytes` is `None` unless the file may be read whole.
    fn note(&mut self, offset: u64, file_bytes: Option<u64>, now: Instant) -> Vec<u64> {
        let in_region = match self.by_offset.get(&offset) {
            Some(State::ReadWhole(at)) if now < *at + READING_LASTS => return Vec::new(),
            Some(State::Missed(count)) => count + 1,
            _ => 1,
        };
        self.by_offset.insert(offset, State::Missed(in_region));
        self.count += 1;
        self.repeats += usize::from(in_region >= MISSES_NEEDED);
        let is_dense = self.repeats >= REPEATS_MIN.max(self.by_offset.len() / REPEATED_ONE_IN);
        let wanted = match file_bytes.and_then(|bytes| self.rest_if_worth_reading(bytes)) {
            Some(rest) => {
                self.count = 0;
                rest
            }
            None => Vec::from_iter((is_dense || in_region >= MISSES_NEEDED).then_some(offset)),
        };
        self.by_offset.extend(wanted.iter().map(|&offset| (offset, State::ReadWhole(now))));
        wanted
    }

    fn rest_if_worth_reading(&self, file_bytes: u64) -> Option<Vec<u64>> {
        if self.count < MISSES_NEEDED {
            return None;
        }
        let is_unread =
            |offset: &u64| !matches!(self.by_offset.get(offset), Some(State::ReadWhole(_)));
        let rest = Vec::from_iter((0..file_bytes).step_by(REGION_BYTES as usize).filter(is_unread));
        let is_worth_it = (1..=(self.count * REGIONS_PER_MISS) as usize).contains(&rest.len());
        is_worth_it.then_some(rest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HUGE: u64 = 1 << 30;

    fn region(number: u64) -> Region {
        Region { path: "base/5/16384".into(), offset: number * REGION_BYTES }
    }

    #[test]
    fn a_second_miss_reads_the_region_once_until_it_is_missed_anew() {
        let (mut misses, now) = (Misses::default(), Instant::now());
        assert_eq!([(); 4].map(|()| misses.note(&region(0), HUGE, now).len()), [0, 1, 0, 0]);
        let later = now + READING_LASTS;
        assert_eq!([(); 2].map(|()| misses.note(&region(0), HUGE, later).len()), [0, 1]);
    }

    #[test]
    fn misses_far_apart_in_a_huge_file_read_nothing_more() {
        let (mut misses, now) = (Misses::default(), Instant::now());
        let mut twice_around = (0..2).flat_map(|_| 0..2 * REGIONS_MAX as u64);
        assert!(twice_around.all(|number| misses.note(&region(number), HUGE, now).is_empty()));
    }

    #[test]
    fn a_first_miss_is_enough_only_while_second_ones_are_common() {
        let (mut misses, now) = (Misses::default(), Instant::now());
        let mut miss = |number| misses.note(&region(number as u64), HUGE, now).len();
        assert!((0..REPEATS_MIN).all(|number| [miss(number), miss(number)] == [0, 1]));
        let read: usize = (REPEATS_MIN..1000).map(miss).sum();
        assert!((1..REPEATS_MIN * REPEATED_ONE_IN).contains(&read), "{read}");
    }

    #[test]
    fn scattered_misses_read_the_rest_of_a_small_file() {
        let (mut misses, now) = (Misses::default(), Instant::now());
        let regions = u64::from(3 * REGIONS_PER_MISS) + 1;
        misses.note_reading(&region(0), now);
        let mut miss = |number| misses.note(&region(number), regions * REGION_BYTES, now);
        assert_eq!([0, 5, 9].map(&mut miss), [[], [], []]);
        assert_eq!(miss(2), Vec::from_iter((1..regions).map(region)));
        assert_eq!(miss(7), []);
    }

    #[test]
    fn only_so_many_files_are_read_whole() {
        let (mut misses, now) = (Misses::default(), Instant::now());
        let regions = u64::from(REGIONS_PER_MISS);
        let mut miss = |file: u32, number| {
            let region = Region { path: format!("base/5/{file}"), ..region(number) };
            misses.note(&region, regions * REGION_BYTES, now).len()
        };
        let read: usize = (0..1000).map(|file| miss(file, 0) + miss(file, 1)).sum();
        assert_eq!(read, EAGER_REGIONS_MAX);
    }
}
