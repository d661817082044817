//! What to fetch of tables in which each compute reads other pages. There is no I/O here.
//!
//! No profile can tell which page of such a table comes next, so only having all of them saves the
//! misses. The more such pages computes read, the more a fill fetches. See `journal/whole-tables.md`.

use std::ops::Range;

use silt_base::Key;
use silt_postgres::directory::{StoredFork, is_system};

use crate::profile::Forecast;

/// How many pages a fill looks through for each scattered read of a compute.
const PAGES_PER_READ: u32 = 1024;
/// How many of those it fetches again because they have changed. They may soon change once more.
const CHANGED_PER_READ: u32 = 128;
/// For all relations together: 1 GiB and 64 MiB.
const PAGES_MAX: u32 = 1 << 17;
const CHANGED_MAX: u32 = 1 << 13;
/// A relation is left alone if it takes more fills than this to look through it.
const FILLS_MAX: u32 = 64;

/// Consecutive pages of one relation fork, which go on at the start of `blocks` after its end.
#[derive(Debug, PartialEq, Eq)]
pub struct Stretch {
    first: Key,
    /// Not empty.
    blocks: Range<u32>,
    pages: u32,
    /// How many changed pages are worth fetching.
    pub changed_max: u32,
}

impl Stretch {
    /// The most densely read first, of relations that have at most `room` pages between them.
    pub fn plan(forks: &[StoredFork], forecast: &Forecast, mut room: u64) -> Vec<Self> {
        let scattered = |fork: &StoredFork| {
            let found = forecast.scattered.get(&fork.first)?;
            let blocks = found.blocks.start..found.blocks.end.min(fork.blocks);
            (!is_system(fork.first) && !blocks.is_empty()).then_some((
                fork.first,
                blocks,
                found.reads,
            ))
        };
        let mut relations = Vec::from_iter(forks.iter().filter_map(scattered));
        relations.sort_by_key(|(_, blocks, reads)| blocks.len() / *reads as usize);
        let (mut stretches, mut pages_left, mut changed_left) =
            (Vec::new(), PAGES_MAX, CHANGED_MAX);
        for (first, blocks, reads) in relations {
            let length = blocks.end - blocks.start;
            let pages = (reads * PAGES_PER_READ).min(length).min(pages_left);
            if length <= pages * FILLS_MAX && u64::from(length) <= room {
                let changed_max = (reads * CHANGED_PER_READ).min(pages).min(changed_left);
                room -= u64::from(length);
                (pages_left, changed_left) = (pages_left - pages, changed_left - changed_max);
                stretches.push(Self { first, blocks, pages, changed_max });
            }
        }
        stretches
    }

    /// They begin anywhere, so that fills which end early get through a relation between them.
    pub fn keys(&self) -> impl Iterator<Item = Key> + use<> {
        let (first, Range { start, end }) = (self.first, self.blocks.clone());
        let from = rand::random_range(start..end);
        let blocks = (from..end).chain(start..from).take(self.pages as usize);
        blocks.map(move |block| Key { block, ..first })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::profile::ReadProfile;
    use crate::profile::tests::{TABLE, key, run};

    const ROOM: u64 = 1 << 30;

    /// The blocks, the length and the most changed pages, once computes have read these of a table.
    fn planned(length: u32, room: u64, computes: &[Vec<u32>]) -> Option<(Range<u32>, u32, u32)> {
        let mut profile = ReadProfile::default();
        computes.iter().for_each(|blocks| _ = run(&mut profile, blocks.clone()));
        let forks = [StoredFork { first: key(TABLE, 0), blocks: length }];
        let stretch = Stretch::plan(&forks, &profile.forecast(None), room).pop()?;
        let mut blocks = Vec::from_iter(stretch.keys().map(|key| key.block));
        blocks.sort_unstable();
        blocks.dedup();
        assert!(blocks.iter().all(|block| stretch.blocks.contains(block)));
        Some((stretch.blocks, blocks.len() as u32, stretch.changed_max))
    }

    fn spread(first: u32, reads: u32, gap: u32) -> Vec<u32> {
        (0..reads).map(|read| first + read * gap).collect()
    }

    #[test]
    fn a_table_is_fetched_once_two_computes_have_each_read_pages_of_their_own() {
        let (one, other) = (spread(0, 10, 1000), spread(999, 10, 1000));
        let of = |computes: &[&Vec<u32>]| {
            planned(10_000, ROOM, &Vec::from_iter(computes.iter().copied().cloned()))
        };
        assert_eq!(of(&[&one]), None);
        assert_eq!(of(&[&one, &one, &one]), None, "the profile lists these");
        assert_eq!(of(&[&other, &one, &one]), None, "as beside a primary");
        assert_eq!(of(&[&one, &other]), Some((0..10_000, 10_000, 1280)));
    }

    #[test]
    fn only_the_part_that_is_read_and_still_exists_is_fetched() {
        let newest = [spread(9_000, 5, 10), spread(9_500, 5, 10)];
        assert_eq!(planned(10_000, ROOM, &newest), Some((9_000..9_541, 541, 541)));
        assert_eq!(planned(9_100, ROOM, &newest), Some((9_000..9_100, 100, 100)));
        assert_eq!(planned(9_000, ROOM, &newest), None);
    }

    #[test]
    fn a_fill_is_bounded_and_leaves_what_would_not_fit_or_take_too_long() {
        let of = |reads, gap, room| {
            planned(u32::MAX, room, &[spread(0, reads, gap), spread(gap - 1, reads, gap)])
        };
        assert_eq!(of(2, 50_000, ROOM), Some((0..100_000, 2048, 256)));
        assert_eq!(of(2, 50_000, 99_999), None);
        assert_eq!(of(2, 100_000, ROOM), None);
        assert_eq!(of(1000, 1000, ROOM), Some((0..1_000_000, PAGES_MAX, CHANGED_MAX)));
    }
}
