//! Decides when one compute has missed often enough in a region to read all of it.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use super::Region;

/// One miss says little, and in a huge table few regions ever see a second.
const MISSES_NEEDED: u32 = 2;
/// For this long after a region was asked for, its misses are taken for that very read.
const READING_LASTS: Duration = Duration::from_secs(10);
const REGIONS_MAX: usize = 4096;

enum State {
    Missed(u32),
    ReadWhole(Instant),
}

#[derive(Default)]
pub struct Misses(HashMap<Region, State>);

impl Misses {
    /// Returns whether to read the region now.
    pub fn note(&mut self, region: &Region, now: Instant) -> bool {
        let count = match self.0.get(region) {
            Some(State::ReadWhole(at)) if now < *at + READING_LASTS => return false,
            Some(State::Missed(count)) => count + 1,
            _ => 1,
        };
        let is_enough = count >= MISSES_NEEDED;
        let state = if is_enough { State::ReadWhole(now) } else { State::Missed(count) };
        // Forgetting is also what keeps a table far larger than memory from being read in vain.
        if self.0.len() >= REGIONS_MAX {
            self.0.clear();
        }
        self.0.insert(region.clone(), state);
        is_enough
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn region(offset: u64) -> Region {
        Region { path: "base/5/16384".into(), offset }
    }

    #[test]
    fn a_second_miss_reads_the_region_once_until_it_is_missed_anew() {
        let (mut misses, now) = (Misses::default(), Instant::now());
        assert_eq!([(); 4].map(|()| misses.note(&region(0), now)), [false, true, false, false]);
        let later = now + READING_LASTS;
        assert_eq!([(); 2].map(|()| misses.note(&region(0), later)), [false, true]);
    }

    #[test]
    fn misses_far_apart_read_nothing_more() {
        let (mut misses, now) = (Misses::default(), Instant::now());
        let mut twice_around = (0..2).flat_map(|_| 0..2 * REGIONS_MAX as u64);
        assert!(!twice_around.any(|offset| misses.note(&region(offset), now)));
    }
}
