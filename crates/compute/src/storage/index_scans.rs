//! Guesses, from the B-tree leaves that a compute has read, which pages of a table it reads next.
//!
//! A leaf does not name its table, but a miss in a block that it points to does. A wrong guess
//! wastes a fetch, and cannot change an answer. See `journal/index-prefetch.md`.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use silt_base::Key;
use silt_page_cache::IndexedTable;
use silt_postgres::directory::is_system;
use silt_postgres::redo::{BtreeLeaf, LeafEntry};

/// Postgres keeps a leaf in its buffers, so the host sees only the first of its uses. This is 2 MiB.
const LEAVES_MAX: usize = 256;
/// How many of the leaves that point to a missed block are followed.
const FOLLOWED_LEAVES_MAX: usize = 8;
/// No further one is followed once there are this many guesses.
const GUESSES_ENOUGH: usize = 32;
/// How many of a missed block's rows are considered.
const ROWS_MAX: usize = 64;
/// How many uncached blocks with the same first column are fetched on each side of a miss.
const SAME_KEY_BLOCKS_MAX: usize = 24;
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
    /// The blocks that it points to, ascending.
    blocks: OnceLock<Box<[u32]>>,
    /// For each scan that its latest miss may belong to, the entries read or prefetched so far.
    scans: Mutex<Vec<Range<usize>>>,
}

/// What Postgres was looking for when it missed a table's page.
#[derive(Clone)]
pub struct Lookup {
    pub of: IndexedTable,
    /// The index's first column, for each row of that page. Postgres wants one of them.
    pub numbers: Vec<u32>,
}

impl Lookup {
    /// `None` for a catalog, or unless that column seems to be an integer.
    fn new(leaf: Key, entries: &[LeafEntry], missed: Key) -> Option<Self> {
        let rows = entries.iter().filter(|entry| entry.block == missed.block);
        let mut numbers = Vec::from_iter(rows.filter_map(LeafEntry::number));
        numbers.dedup();
        let [index, table] = [leaf, missed].map(|key| Key { block: 0, ..key });
        (!is_system(missed)
            && numbers.len() <= ROWS_MAX
            && entries.is_sorted_by_key(LeafEntry::number))
        .then_some(Self { of: IndexedTable { index, table }, numbers })
    }
}

impl IndexScans {
    /// Takes note of a page on its way to Postgres. A leaf is parsed only after a miss.
    pub fn note_read(&self, key: Key, page: &[u8]) {
        let Some(leaf) = BtreeLeaf::new(page) else { return };
        let (blocks, scans) = Default::default();
        let recent = Arc::new(RecentLeaf { key, leaf, blocks, scans });
        let mut leaves = self.leaves.lock();
        leaves.truncate(LEAVES_MAX - 1);
        leaves.push_front(recent);
    }

    /// The pages that are likely to be read after `missed` and are not cached, each once, and the
    /// lookup that is likeliest to have led there.
    pub fn likely_after(
        &self,
        missed: Key,
        is_cached: impl Fn(Key) -> bool,
    ) -> (Vec<Key>, Option<Lookup>) {
        let mut leaves = self.leaves.lock().clone();
        leaves.retain(|recent| recent.is_beside(missed));
        // No leaf points to an index's page.
        if leaves.iter().any(|recent| recent.key.object == missed.object) {
            return Default::default();
        }
        let is_lacking = |block| block != missed.block && !is_cached(Key { block, ..missed });
        let pointing = leaves.iter().enumerate().filter(|(_, it)| it.points_to(missed.block));
        let (mut blocks, mut lookup) = (BTreeSet::new(), None);
        for (age, recent) in pointing.take(FOLLOWED_LEAVES_MAX) {
            let entries = Vec::from_iter(recent.leaf.entries());
            lookup = lookup.or_else(|| Lookup::new(recent.key, &entries, missed));
            blocks.extend(blocks_after(
                &mut recent.scans.lock(),
                &entries,
                missed.block,
                is_lacking,
            ));
            // The leaf that was read last explains the miss. Of older ones, any may be in use again.
            if age == 0 || blocks.len() >= GUESSES_ENOUGH {
                break;
            }
        }
        (blocks.into_iter().map(|block| Key { block, ..missed }).collect(), lookup)
    }
}

impl RecentLeaf {
    /// Whether it and `page` are of one database and fork, and both or neither of a catalog.
    fn is_beside(&self, page: Key) -> bool {
        let place = |key: Key| (key.space, key.part, is_system(key));
        place(self.key) == place(page)
    }

    fn points_to(&self, block: u32) -> bool {
        let list = || {
            let blocks = BTreeSet::from_iter(self.leaf.entries().map(|entry| entry.block));
            blocks.into_iter().collect()
        };
        self.blocks.get_or_init(list).binary_search(&block).is_ok()
    }
}

/// The blocks to fetch after a miss. A block has rows of several keys, and Postgres may be after
/// any of them, so each gets its place in `scans`.
fn blocks_after(
    scans: &mut Vec<Range<usize>>,
    entries: &[LeafEntry],
    missed: u32,
    is_lacking: impl Fn(u32) -> bool,
) -> BTreeSet<u32> {
    let (earlier, mut blocks) = (std::mem::take(scans), BTreeSet::new());
    for at in (0..entries.len()).filter(|&at| entries[at].block == missed).take(ROWS_MAX) {
        if scans.last().is_some_and(|scan| scan.contains(&at)) {
            continue;
        }
        let continued = earlier.iter().find_map(|scan| continued(scan, entries.len(), at));
        let (scan, wanted) = continued.unwrap_or_else(|| {
            let same = same_first_column(entries, at, &is_lacking);
            (same.clone(), same)
        });
        blocks.extend(entries[wanted].iter().map(|entry| entry.block));
        scans.push(scan);
    }
    blocks.retain(|&block| is_lacking(block));
    blocks
}

/// If the entry `at` continues `scan`, the longer scan and the entries that it is to fetch.
fn continued(
    &Range { start, end }: &Range<usize>,
    entries: usize,
    at: usize,
) -> Option<(Range<usize>, Range<usize>)> {
    let reach = ((end - start + 1) * SCAN_GROWTH).min(SCAN_ENTRIES_MAX);
    let (first, last) = (at.saturating_sub(reach), (at + 1 + reach).min(entries));
    if (end..=end + SCAN_GAP_MAX).contains(&at) {
        return Some((start..last, at..last));
    }
    (at + 1..=at + 1 + SCAN_GAP_MAX).contains(&start).then_some((first..end, first..at + 1))
}

/// It ends only where the column changes or a block is lacking, so the scan's next miss continues it.
fn same_first_column(
    entries: &[LeafEntry],
    at: usize,
    is_lacking: impl Fn(u32) -> bool,
) -> Range<usize> {
    let column = first_column(entries[at].key);
    let reach = |side: &mut dyn Iterator<Item = &LeafEntry>| {
        let (mut previous, mut lacking) = (entries[at].block, 0);
        let is_within = |entry: &&LeafEntry| {
            lacking += usize::from(entry.block != previous && is_lacking(entry.block));
            previous = entry.block;
            lacking <= SAME_KEY_BLOCKS_MAX
        };
        side.take_while(|entry| entry.key.starts_with(column)).take_while(is_within).count()
    };
    at - reach(&mut entries[..at].iter().rev())..at + 1 + reach(&mut entries[at + 1..].iter())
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
    use std::collections::HashSet;

    use silt_postgres::page::{PAGE_BYTES, Page};

    use super::*;

    /// The one block that is cached from the start.
    const CACHED: u32 = u32::MAX;

    /// How many misses it takes to read these entries, and how many blocks are fetched.
    fn cost_with_blocks(
        key: fn(u32) -> Vec<u8>,
        block: fn(u32) -> u32,
        reads: impl IntoIterator<Item = u32>,
    ) -> (usize, usize) {
        let keys = Vec::from_iter((0..400).map(key));
        let entries = (0..).zip(&keys).map(|(at, key)| LeafEntry { key, block: block(at) });
        let entries = Vec::from_iter(entries);
        let (mut scans, mut cached, mut misses) = (Vec::new(), HashSet::from([CACHED]), 0);
        for block in reads.into_iter().map(block) {
            if !cached.contains(&block) {
                let fetched = blocks_after(&mut scans, &entries, block, |it| !cached.contains(&it));
                cached.extend(fetched);
                misses += 1;
            }
        }
        (misses, cached.len() - 1)
    }

    /// With one row to a block.
    fn cost(key: fn(u32) -> Vec<u8>, reads: impl IntoIterator<Item = u32>) -> (usize, usize) {
        cost_with_blocks(key, |at| at, reads)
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

    /// Sixteen keys take turns at five rows each, and seven rows fill a block.
    #[test]
    fn rows_come_together_also_when_other_keys_share_their_blocks() {
        let block = |at| (at / 80 * 80 + at % 5 * 16 + at / 5 % 16) / 7;
        for key in 0..80 {
            let (misses, blocks) =
                cost_with_blocks(|at| number(at / 5), block, key * 5..key * 5 + 5);
            assert!(misses == 1 && blocks <= 20, "key {key}: {misses} misses, {blocks} blocks");
        }
        assert_eq!(cost_with_blocks(number, |at| at / 7, [0, 200, 17, 399]), (4, 4));
    }

    #[test]
    fn a_range_scan_fetches_more_the_longer_it_runs_in_either_direction() {
        assert_eq!(cost(number, 100..105), (2, 10));
        assert_eq!(cost(number, 0..400), (5, 400));
        assert_eq!(cost(number, (0..400).rev()), (5, 400));
    }

    #[test]
    fn rows_that_are_cached_or_share_a_block_do_not_cut_a_keys_prefetch_short() {
        assert_eq!(cost_with_blocks(|_| number(1), |at| at / 20, 0..400), (1, 20));
        let mostly_cached = |at| if at % 30 == 0 { at } else { CACHED };
        assert_eq!(cost_with_blocks(|_| number(1), mostly_cached, 0..400), (1, 14));
    }

    const TABLE: u32 = 20_000;

    fn page_of(object: u32, block: u32) -> Key {
        Key { object, block, ..Key::MIN }
    }

    /// Reads a leaf with these values and blocks, of the index that is `index` after the table.
    fn read_leaf(scans: &IndexScans, index: u32, rows: impl IntoIterator<Item = (u32, u16)>) {
        let mut page = Page::empty(16);
        page.write(PAGE_BYTES - 4, &[1]).unwrap();
        for (value, block) in rows {
            let header = [0, block, 1, 16].map(u16::to_le_bytes).concat();
            page.append_item(&[header, number(value)].concat()).unwrap();
        }
        scans.note_read(page_of(TABLE + index, 1), page.bytes());
    }

    fn guesses(scans: &IndexScans, missed: Key) -> Vec<u32> {
        scans.likely_after(missed, |_| false).0.iter().map(|key| key.block).collect()
    }

    #[test]
    fn a_leaf_that_stays_in_shared_buffers_is_followed_though_newer_ones_name_the_same_block() {
        let scans = IndexScans::default();
        read_leaf(&scans, 1, [(7, 10), (7, 12), (7, 14)]);
        read_leaf(&scans, 2, [(3, 10)]);
        (100..200).for_each(|it| read_leaf(&scans, 1, [(it.into(), it)]));
        assert_eq!(guesses(&scans, page_of(TABLE, 10)), [12, 14]);
        assert!(guesses(&scans, page_of(TABLE + 2, 10)).is_empty(), "that is an index");
        assert!(guesses(&scans, page_of(1259, 10)).is_empty(), "that is a catalog");
        read_leaf(&scans, 3, [(1, 10)]);
        assert!(guesses(&scans, page_of(TABLE, 10)).is_empty(), "the last leaf explains it");
    }
}
