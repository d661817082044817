//! Predicts which table pages an index scan will read next. There is no I/O here.
//!
//! Postgres gives no hints during an index scan, and fetches one row after another. But the B-tree
//! leaf that it is following has just passed through the library, and lists those rows in order.
//! A lookup of one row predicts nothing.

use std::collections::VecDeque;

use silt_preload_protocol::{PAGE_BYTES, PageKey};

use crate::host::Page;

/// A join follows a few indexes at once.
const LEAVES_MAX: usize = 8;
/// How many pages are predicted after the first, the second, and each later miss in one leaf.
const WINDOWS: [usize; 3] = [16, 16, 64];
/// Integers differ in their first four bytes. A larger group is more likely a tenant's rows, which
/// are read one at a time, than a parent's children.
const FIRST_COLUMN_BYTES: usize = 4;
const GROUP_ROWS_MAX: usize = 16;

// `PageHeaderData`, `BTPageOpaqueData` and `IndexTupleData`, which are the same from 13 on.
const PD_LOWER: usize = 12;
const PD_SPECIAL: usize = 16;
const PD_LINP: usize = 24;
const OPAQUE: usize = PAGE_BYTES - 16;
const BTPO_NEXT: usize = OPAQUE + 4;
const BTPO_FLAGS: usize = OPAQUE + 12;
const BTPO_CYCLEID: usize = OPAQUE + 14;
/// Other kinds of index have a higher number in that place.
const MAX_BT_CYCLE_ID: usize = 0xFF7F;
const BTP_LEAF: usize = 1;
const TID_BYTES: usize = 6;
const TUPLE_HEADER_BYTES: usize = 8;
const INDEX_SIZE_MASK: usize = 0x1FFF;
const INDEX_ALT_TID_MASK: usize = 0x2000;
const INDEX_VAR_MASK: usize = 0x4000;

/// The leaves that one process has read last, the newest first.
pub struct IndexScans(VecDeque<Leaf>);

struct Leaf {
    page: Box<Page>,
    /// The relation fork and the row of the last miss that it explained.
    last_miss: Option<(u128, usize)>,
    misses: usize,
}

/// One heap TID of a leaf.
struct Row<'a> {
    key: &'a [u8],
    is_fixed_width: bool,
    block: u32,
}

/// Whether `page` is an index's, of whatever kind.
pub fn is_index(page: &Page) -> bool {
    half_word(page, PD_SPECIAL).is_some_and(|special| (1..PAGE_BYTES).contains(&special))
}

impl IndexScans {
    pub const fn new() -> Self {
        Self(VecDeque::new())
    }

    /// Postgres has read `page`.
    pub fn note_read(&mut self, page: &Page) {
        let is_leaf = half_word(page, PD_SPECIAL) == Some(OPAQUE)
            && half_word(page, BTPO_CYCLEID) <= Some(MAX_BT_CYCLE_ID)
            && half_word(page, BTPO_FLAGS).is_some_and(|flags| flags & BTP_LEAF != 0);
        if !is_leaf {
            return;
        }
        let oldest = (self.0.len() == LEAVES_MAX).then(|| self.0.pop_back()).flatten();
        let mut copy = oldest.map_or_else(|| Box::new([0; PAGE_BYTES]), |leaf| leaf.page);
        *copy = *page;
        self.0.push_front(Leaf { page: copy, last_miss: None, misses: 0 });
    }

    /// The blocks of the same table that are likely to be read after `missed`.
    pub fn after_miss(&mut self, missed: PageKey) -> Vec<u32> {
        let mut leaves = self.0.iter_mut().enumerate();
        let found = leaves.find_map(|(place, leaf)| Some((place, leaf.predict(missed)?)));
        let Some((place, blocks)) = found else { return Vec::new() };
        self.0.make_contiguous()[..=place].rotate_right(1);
        blocks
    }
}

impl Leaf {
    /// `None` if it has no row on the page that was missed.
    fn predict(&mut self, missed: PageKey) -> Option<Vec<u32>> {
        if self.last_miss.is_some_and(|(fork, _)| fork != missed.fork) {
            return None;
        }
        let rows = rows(&self.page);
        let place = rows.iter().position(|row| row.block == missed.block)?;
        let window = WINDOWS[self.misses.min(WINDOWS.len() - 1)];
        self.misses += 1;
        let (before, after) = (rows[..place].iter().rev(), rows[place + 1..].iter());
        let next: Vec<&Row> = match self.last_miss.replace((missed.fork, place)) {
            None => rows_looked_up_with(&rows, place),
            Some((_, earlier)) if place < earlier => before.collect(),
            Some(_) => after.collect(),
        };
        let mut blocks = Vec::new();
        for row in next {
            if blocks.len() < window && row.block != missed.block && !blocks.contains(&row.block) {
                blocks.push(row.block);
            }
        }
        Some(blocks)
    }
}

/// What a lookup that has found the row at `place` reads: the rows and old versions of one key, or
/// the few that share its first column.
fn rows_looked_up_with<'a>(rows: &'a [Row<'a>], place: usize) -> Vec<&'a Row<'a>> {
    let alike = |bytes: usize| {
        let is_alike =
            |row: &&Row| row.key.iter().take(bytes).eq(rows[place].key.iter().take(bytes));
        let (before, after) = (rows[..place].iter().rev(), rows[place + 1..].iter());
        Vec::from_iter(after.take_while(is_alike).chain(before.take_while(is_alike)))
    };
    let group = rows[place].is_fixed_width.then(|| alike(FIRST_COLUMN_BYTES));
    group.filter(|group| group.len() < GROUP_ROWS_MAX).unwrap_or_else(|| alike(PAGE_BYTES))
}

/// In the index's order. What is malformed is left out.
fn rows(page: &Page) -> Vec<Row<'_>> {
    // On all but the rightmost leaf, the first item is the high key.
    let has_high_key = page[BTPO_NEXT..BTPO_NEXT + 4] != [0; 4];
    let lines = half_word(page, PD_LOWER).and_then(|lower| page.get(PD_LINP..lower));
    let lines = lines.unwrap_or_default().chunks_exact(4).skip(has_high_key.into());
    let item = |line: &[u8]| {
        let tuple = page.get(half_word(line, 0)? & 0x7FFF..)?;
        let t_info = half_word(tuple, TID_BYTES)?;
        let tuple = tuple.get(..t_info & INDEX_SIZE_MASK)?;
        let (head, tids) = match t_info & INDEX_ALT_TID_MASK {
            0 => (tuple, tuple.get(..TID_BYTES)?),
            // A posting list. In place of a block, `t_tid` has the offset of its TIDs.
            _ => tuple.split_at_checked(block_of(tuple)? as usize)?,
        };
        let (key, is_fixed_width) = (head.get(TUPLE_HEADER_BYTES..)?, t_info & INDEX_VAR_MASK == 0);
        let blocks = tids.chunks_exact(TID_BYTES).filter_map(block_of);
        Some(blocks.map(move |block| Row { key, is_fixed_width, block }))
    };
    lines.filter_map(item).flatten().collect()
}

fn block_of(tid: &[u8]) -> Option<u32> {
    Some((half_word(tid, 0)? << 16 | half_word(tid, 2)?) as u32)
}

fn half_word(bytes: &[u8], at: usize) -> Option<usize> {
    Some(u16::from_ne_bytes(*bytes.get(at..)?.first_chunk()?).into())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn put(page: &mut Page, at: usize, value: usize) {
        page[at..at + 2].copy_from_slice(&(value as u16).to_ne_bytes());
    }

    /// A rightmost leaf with an item for each key and block.
    fn scans_of(items: impl IntoIterator<Item = (u8, usize)>) -> IndexScans {
        let mut page = [0; PAGE_BYTES];
        put(&mut page, PD_SPECIAL, OPAQUE);
        put(&mut page, BTPO_FLAGS, BTP_LEAF);
        for (number, (key, block)) in items.into_iter().enumerate() {
            let (line, tuple) = (PD_LINP + 4 * number, OPAQUE - 16 * (number + 1));
            put(&mut page, PD_LOWER, line + 4);
            put(&mut page, line, tuple);
            put(&mut page, tuple + 2, block);
            put(&mut page, tuple + TID_BYTES, 16);
            page[tuple + TUPLE_HEADER_BYTES] = key;
        }
        let mut scans = IndexScans::new();
        scans.note_read(&page);
        scans
    }

    fn table(block: u32) -> PageKey {
        PageKey { fork: 1, block }
    }

    #[test]
    fn a_lookup_predicts_only_the_other_rows_of_its_key() {
        let items = [(1, 10), (2, 20), (2, 25), (2, 27), (3, 30)];
        assert!(scans_of(items).after_miss(table(10)).is_empty());
        assert_eq!(scans_of(items).after_miss(table(20)), [25, 27]);
        assert!(scans_of(items).after_miss(table(11)).is_empty());
    }

    #[test]
    fn a_second_miss_in_a_leaf_predicts_in_its_direction() {
        let leaf = || scans_of((0..200).map(|key| (key, 1000 - 3 * usize::from(key))));
        for (misses, first) in [([700, 697], 694), ([700, 703], 706)] {
            let mut scans = leaf();
            let [_, blocks] = misses.map(|block| scans.after_miss(table(block)));
            assert_eq!((blocks[0], blocks.len()), (first, WINDOWS[1]));
        }
    }

    proptest! {
        #[test]
        fn no_page_makes_it_fail(bytes in prop::collection::vec(any::<u8>(), PAGE_BYTES), lower in 0..9000usize) {
            let mut page: Page = bytes.try_into().unwrap();
            put(&mut page, PD_LOWER, lower);
            rows(&page);
        }
    }
}
