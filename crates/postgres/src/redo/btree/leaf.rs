//! Where a B-tree leaf points, for those who guess which rows are read next.

use super::layout::{FLAGS, LEAF, SPECIAL, VACUUM_CYCLE, first_data_slot};
use super::posting::Parts;
use crate::page::{Page, Scalar, Tid, header};
use crate::redo::index_tuple::HEADER_BYTES;

/// Hash and GiST pages have a special space of the same size, and a higher number in this place.
const VACUUM_CYCLE_MAX: u16 = 0xFF7F;
/// Postgres's `MaxTIDsPerBTreePage`. A forged page could name more, with tuples that overlap.
const ENTRIES_MAX: usize = 1358;

/// A copy of a page that says it is a leaf. Its contents are untrusted.
pub struct BtreeLeaf(Page);

/// One row of the indexed table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LeafEntry<'a> {
    /// The indexed columns, as they are stored.
    pub key: &'a [u8],
    /// The table's block that has the row.
    pub block: u32,
}

impl LeafEntry<'_> {
    /// The first column, if that is an `integer` or a `bigint` from 0 to 2³² − 1.
    pub fn number(&self) -> Option<u32> {
        self.key.first_chunk().copied().map(u32::from_le_bytes)
    }
}

impl BtreeLeaf {
    /// `None` for any other kind of page, at the cost of three comparisons.
    pub fn new(page: &[u8]) -> Option<Self> {
        let is_leaf = usize::from(header::SPECIAL.read(page).ok()?) == SPECIAL
            && VACUUM_CYCLE.read(page).ok()? <= VACUUM_CYCLE_MAX
            && FLAGS.read(page).ok()? & LEAF != 0;
        is_leaf.then(|| Page::from_bytes(page).ok().map(Self))?
    }

    /// In the index's order. Malformed tuples are left out.
    pub fn entries(&self) -> impl Iterator<Item = LeafEntry<'_>> {
        let slots = first_data_slot(&self.0)..=self.0.slot_count().unwrap_or(0);
        let tuples = slots.filter_map(|slot| {
            let tuple = self.0.item(slot).ok()?;
            let Parts { key, rows } = Parts::of(tuple).ok()?;
            let key = tuple.get(HEADER_BYTES..key.end)?;
            let rows = tuple.get(rows)?.chunks_exact(Tid::BYTES);
            Some(rows.map(move |row| LeafEntry { key, block: Tid::load(row).block }))
        });
        tuples.flatten().take(ENTRIES_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::super::layout::RIGHT;
    use super::super::posting::Builder;
    use super::*;
    use crate::page::PAGE_BYTES;

    /// Tuple `n` has a key of bytes `n`, and rows in the blocks `tuples[n]`. The first is the high key.
    fn leaf(tuples: &[&[u32]]) -> Page {
        let (mut page, mut builder) = (Page::empty(16), Builder::default());
        page.set(FLAGS, LEAF);
        page.set(RIGHT, 9);
        for (key, blocks) in (0..).zip(tuples) {
            builder.start(&[key; 16]).unwrap();
            for &block in *blocks {
                let mut row = [0; Tid::BYTES];
                Tid { block, slot: 1 }.store(&mut row);
                builder.extend(&row).unwrap();
            }
            page.append_item(builder.finish().unwrap()).unwrap();
        }
        page
    }

    #[test]
    fn a_leaf_gives_every_row_of_its_posting_lists_but_not_its_high_key() {
        let leaf = BtreeLeaf::new(leaf(&[&[5], &[70_000], &[3, 8]]).bytes()).unwrap();
        let entries = Vec::from_iter(leaf.entries().map(|entry| (entry.key[0], entry.block)));
        assert_eq!(entries, [(1, 70_000), (2, 3), (2, 8)]);
        assert!(BtreeLeaf::new(Page::empty(0).bytes()).is_none());
    }

    #[test]
    fn a_malformed_leaf_gives_a_bounded_number_of_entries() {
        let mut page = leaf(&[&[5], &[7; 400], &[1], &[1], &[1], &[1]]);
        let long = page.line_pointer(2).unwrap();
        (3..=6).for_each(|slot| page.set_line_pointer(slot, long).unwrap());
        assert_eq!(BtreeLeaf(page.clone()).entries().count(), ENTRIES_MAX);
        for (at, byte) in (0..PAGE_BYTES).flat_map(|at| [(at, 0), (at, 0x2F), (at, 0xFF)]) {
            let mut bytes = *page.bytes();
            bytes[at] = byte;
            assert!(BtreeLeaf::new(&bytes).is_none_or(|it| it.entries().count() <= ENTRIES_MAX));
        }
    }
}
