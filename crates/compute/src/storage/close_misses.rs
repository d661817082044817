//! Guesses from misses that lie close together which pages come next. There is no I/O here.
//!
//! Nothing else announces older pages of transaction status, or the rest of a scan whose prefetched
//! pages were evicted. A wrong guess only wastes fetches. See `journal/misses-in-a-small-cache.md`.

use std::collections::HashMap;
use std::ops::Range;

use parking_lot::Mutex;
use silt_base::Key;

/// A miss is close if it is within this many blocks of the last one, or of what that one fetched.
const CLOSE_BLOCKS: u32 = 16;
/// Two close misses are often the rows of one key, so the third begins to fetch.
const CLOSE_MISSES_MIN: u32 = 3;
/// That one fetches so many blocks, and each further one twice as many as the last.
const FIRST_REACH: u32 = 32;
const REACH_MAX: u32 = 256;
const FORKS_MAX: usize = 1024;

/// One compute's, by the key of each relation fork's first page.
#[derive(Default)]
pub struct CloseMisses(Mutex<HashMap<Key, Streak>>);

/// Misses of which each was close to the one before.
#[derive(Default)]
struct Streak {
    first: u32,
    misses: u32,
    /// Where the next one would be close.
    close: Range<u32>,
}

impl CloseMisses {
    /// The blocks to fetch after a miss. They may reach beyond the end of its relation fork.
    pub fn blocks_after(&self, missed: Key) -> Range<u32> {
        let (mut forks, block) = (self.0.lock(), missed.block);
        if forks.len() >= FORKS_MAX {
            forks.clear();
        }
        let streak = forks.entry(Key { block: 0, ..missed }).or_default();
        if !streak.close.contains(&block) {
            (streak.first, streak.misses) = (block, 0);
        }
        streak.misses = streak.misses.saturating_add(1);
        let reach = streak.misses.checked_sub(CLOSE_MISSES_MIN).map_or(0, |further| {
            FIRST_REACH.saturating_mul(2u32.saturating_pow(further)).min(REACH_MAX)
        });
        // The workers of a parallel scan pass each other, so the direction is that from the first miss.
        let blocks = match block < streak.first {
            true => block.saturating_sub(reach)..block,
            false => block..block.saturating_add(reach),
        };
        streak.close =
            blocks.start.saturating_sub(CLOSE_BLOCKS)..blocks.end.saturating_add(CLOSE_BLOCKS);
        blocks
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    /// How many misses it takes to read these blocks, and how many are fetched.
    fn cost(reads: impl IntoIterator<Item = u32>) -> (usize, usize) {
        let (guesses, mut cached, mut misses) = (CloseMisses::default(), HashSet::new(), 0);
        for block in reads {
            if cached.insert(block) {
                cached.extend(guesses.blocks_after(Key { block, ..Key::MIN }));
                misses += 1;
            }
        }
        (misses, cached.len())
    }

    #[test]
    fn scattered_reads_and_pairs_of_close_ones_fetch_nothing_more() {
        assert_eq!(cost((0..100).map(|it| it * 617 % 3000)), (100, 100));
        assert_eq!(cost((0..100).flat_map(|it| [it * 100, it * 100 + 5])), (200, 200));
    }

    #[test]
    fn a_walk_in_either_direction_misses_once_in_hundreds_of_blocks() {
        let walks = [cost(5000..7000), cost((5000..7000).rev()), cost((5000..7000).step_by(9))];
        for (misses, fetched) in walks {
            assert!(misses <= 13 && fetched <= 2000 + REACH_MAX as usize, "{misses}, {fetched}");
        }
    }

    #[test]
    fn guesses_end_with_the_numbers_of_blocks() {
        assert_eq!(cost((0..20).rev()), (3, 20));
        assert_eq!(cost(u32::MAX - 20..u32::MAX), (3, 20));
    }
}
