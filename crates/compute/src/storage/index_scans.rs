//! Guesses, from the B-tree leaves that a compute has read, which pages of a table it reads next.
//!
//! A leaf does not name its table, but a miss in a block that it points to does. A wrong guess
//! wastes a fetch, and cannot change an answer. See `journal/index-prefetch.md`.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use silt_base::Key;
use silt_postgres::redo::{BtreeLeaf, LeafEntry};

const LEAVES_MAX: usize = 16;
/// How many entries with the same first column are fetched on each side of a miss.
const SAME_KEY_ENTRIES_MAX: usize = 24;
/// A miss this few entries outside those already fetched continues their scan.
const SCAN_GAP_MAX: usize = 3;
/// A scan that continues fetches this many times the entries that it has passed.
const SCAN_GROWTH: usize = 4;
const SCAN_ENTRIES_MAX: usize = 256;

/// One compute's.
#[derive(Default)]
pub struct IndexScans {
    /// The newest first.
    leaves: Mutex<VecDeque<Arc<RecentLeaf>>>,
}

struct RecentLeaf {
    key: Key,
    leaf: BtreeLeaf,
    /// The entries that its latest scan has read or prefetched.
    fetched: Mutex<Range<usize>>,
}

impl IndexScans {
    /// Takes note of a page on its way to Postgres. A leaf is parsed only after a miss.
    pub fn note_read(&self, key: Key, page: &[u8]) {
        let Some(leaf) = BtreeLeaf::new(page) else { return };
        let recent = Arc::new(RecentLeaf { key, leaf, fetched: Mutex::default() });
        let mut leaves = self.leaves.lock();
        leaves.truncate(LEAVES_MAX - 1);
        leaves.push_front(recent);
    }

    /// The pages that are likely to be read after `missed`, each once.
    pub fn likely_after(&self, missed: Key) -> Vec<Key> {
        let leaves = self.leaves.lock().clone();
        let found = leaves.iter().find_map(|recent| {
            let Key { space, object, part, .. } = recent.key;
            let may_index = (space, part) == (missed.space, missed.part) && object != missed.object;
            let mut entries = may_index.then(|| recent.leaf.entries())?;
            Some((recent, entries.position(|entry| entry.block == missed.block)?))
        });
        let Some((recent, at)) = found else { return Vec::new() };
        let entries = Vec::from_iter(recent.leaf.entries());
        let wanted = &entries[advance(&mut recent.fetched.lock(), &entries, at)];
        let mut keys = Vec::from_iter(wanted.iter().map(|it| Key { block: it.block, ..missed }));
        keys.sort_unstable();
        keys.dedup();
        keys
    }
}

/// The entries to fetch after a miss of the one `at`. They are added to `fetched`, or replace it.
fn advance(fetched: &mut Range<usize>, entries: &[LeafEntry], at: usize) -> Range<usize> {
    let Range { start, end } = *fetched;
    let reach = ((end - start + 1) * SCAN_GROWTH).min(SCAN_ENTRIES_MAX);
    if start < end && (end..=end + SCAN_GAP_MAX).contains(&at) {
        fetched.end = (at + 1 + reach).min(entries.len());
        return at..fetched.end;
    }
    if (at + 1..=at + 1 + SCAN_GAP_MAX).contains(&start) {
        fetched.start = at.saturating_sub(reach);
        return fetched.start..at + 1;
    }
    let column = first_column(entries[at].key);
    let is_same = |entry: &&LeafEntry| entry.key.starts_with(column);
    let before = entries[..at].iter().rev().take(SAME_KEY_ENTRIES_MAX).take_while(is_same);
    let after = entries[at + 1..].iter().take(SAME_KEY_ENTRIES_MAX).take_while(is_same);
    *fetched = at - before.count()..at + 1 + after.count();
    fetched.clone()
}

/// The bytes that tell one value of a key's first column from the next. Its type is unknown: this
/// is a whole string if it looks like one, and else four bytes, which are the low ones of a number.
fn first_column(key: &[u8]) -> &[u8] {
    let number = &key[..key.len().min(size_of::<u32>())];
    // A short string's first byte is twice its length plus one.
    let length = key.first().filter(|&&byte| byte & 1 == 1).map(|&byte| usize::from(byte >> 1));
    let string = length.and_then(|length| key.get(..length));
    string.filter(|it| it.len() > number.len() && !it.contains(&0)).unwrap_or(number)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many misses it takes to read these entries, and how many entries are fetched.
    fn cost(key: fn(u32) -> Vec<u8>, reads: impl IntoIterator<Item = usize>) -> (usize, usize) {
        let keys = Vec::from_iter((0..400).map(key));
        let entries = Vec::from_iter(keys.iter().map(|key| LeafEntry { key, block: 0 }));
        let (mut fetched, mut is_cached, mut misses) = (0..0, [false; 400], 0);
        for at in reads {
            if !is_cached[at] {
                is_cached[advance(&mut fetched, &entries, at)].fill(true);
                misses += 1;
            }
        }
        (misses, is_cached.iter().filter(|it| **it).count())
    }

    fn number(value: u32) -> Vec<u8> {
        u64::from(value).to_le_bytes().into()
    }

    #[test]
    fn a_lookup_by_unique_key_fetches_nothing_more() {
        assert_eq!(cost(number, [0, 200, 17, 399]), (4, 4));
        assert_eq!(cost(|n| format!("\x11user{n:03}").into(), [0, 200, 17, 399]), (4, 4));
    }

    #[test]
    fn rows_with_the_same_first_column_come_together() {
        let two_columns = |n: u32| [n / 10, n].map(u32::to_le_bytes).concat();
        assert_eq!(cost(two_columns, 130..140), (1, 10));
        assert_eq!(cost(two_columns, (130..140).rev()), (1, 10));
    }

    #[test]
    fn a_range_scan_fetches_more_the_longer_it_runs_in_either_direction() {
        assert_eq!(cost(number, 100..105), (2, 10));
        assert_eq!(cost(number, 0..400), (5, 400));
        assert_eq!(cost(number, (0..400).rev()), (5, 400));
    }
}
