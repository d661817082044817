//! One step of a search in a B-tree whose first column is an integer, for those who guess which rows
//! are read next. A page's contents are untrusted, and any other type of column only misleads it.

use super::layout::{FLAGS, LEAF, META, META_FAST_ROOT, SPECIAL, first_data_slot};
use super::leaf::{BtreeLeaf, LeafEntry};
use crate::page::{Page, header};
use crate::redo::index_tuple::{HEADER_BYTES, TID};

/// Where one page sends a search.
#[derive(Debug, PartialEq, Eq)]
pub enum BtreeStep {
    /// To these blocks of the index.
    Down(Vec<u32>),
    /// To these blocks of the table, one for each row.
    Rows(Vec<u32>),
}

impl BtreeStep {
    /// Looks for the rows that have any of `numbers` as their [`LeafEntry::number`]. A search begins
    /// at block zero. `None` if the page is not a B-tree's.
    pub fn at(page: &[u8], numbers: &[u32]) -> Option<Self> {
        if let Some(leaf) = BtreeLeaf::new(page) {
            let rows =
                leaf.entries().filter(|it| it.number().is_some_and(|it| numbers.contains(&it)));
            return Some(Self::Rows(rows.map(|row| row.block).collect()));
        }
        let page = Page::from_bytes(page).ok()?;
        if usize::from(page.get(header::SPECIAL)) != SPECIAL || page.get(FLAGS) & LEAF != 0 {
            return None;
        }
        if page.get(FLAGS) & META != 0 {
            return Some(Self::Down(vec![page.get(META_FAST_ROOT)]));
        }
        // The first pivot has no columns, and stands for minus infinity.
        let pivot = |slot| {
            let tuple = page.item(slot).ok()?;
            let entry =
                LeafEntry { key: tuple.get(HEADER_BYTES..)?, block: TID.read(tuple).ok()?.block };
            Some((entry.number().unwrap_or(0), entry.block))
        };
        let slots = first_data_slot(&page)..=page.slot_count().ok()?;
        let pivots: Vec<(u32, u32)> = slots.map(pivot).collect::<Option<_>>()?;
        // Rows with a pivot's number may lie on both sides of it.
        let ends = pivots.iter().skip(1).map(|(least, _)| *least).chain([u32::MAX]);
        let children = pivots.iter().zip(ends).filter_map(|(&(least, child), most)| {
            numbers.iter().any(|it| (least..=most).contains(it)).then_some(child)
        });
        Some(Self::Down(children.collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::page::PAGE_BYTES;

    fn page(flags: u16, tuples: &[(Option<u64>, u16)]) -> Page {
        let mut page = Page::empty(16);
        page.set(FLAGS, flags);
        for &(number, block) in tuples {
            let length = if number.is_some() { 16 } else { 8 };
            let mut tuple = [0, block, 1, length].map(u16::to_le_bytes).concat();
            tuple.extend(number.into_iter().flat_map(u64::to_le_bytes));
            page.append_item(&tuple).unwrap();
        }
        page
    }

    fn inner() -> Page {
        page(0, &[(None, 1), (Some(100), 2), (Some(300), 4)])
    }

    #[test]
    fn a_search_goes_from_the_meta_page_through_each_child_that_may_have_its_rows() {
        let step = |page: &Page, numbers: &[u32]| BtreeStep::at(page.bytes(), numbers).unwrap();
        let mut meta = page(META, &[]);
        meta.set(META_FAST_ROOT, 3);
        assert_eq!(step(&meta, &[7]), BtreeStep::Down(vec![3]));
        assert_eq!(step(&inner(), &[7, 301]), BtreeStep::Down(vec![1, 4]));
        assert_eq!(step(&inner(), &[100]), BtreeStep::Down(vec![1, 2]));
        let leaf = page(LEAF, &[(Some(6), 50), (Some(7), 51), (Some(7), 58), (Some(8), 52)]);
        assert_eq!(step(&leaf, &[7]), BtreeStep::Rows(vec![51, 58]));
        assert_eq!(BtreeStep::at(&[0; PAGE_BYTES], &[7]), None);
    }

    #[test]
    fn a_malformed_page_gives_a_bounded_number_of_blocks() {
        let page = inner();
        for (at, byte) in (0..PAGE_BYTES).flat_map(|at| [(at, 0), (at, 0x2E), (at, 0xFF)]) {
            let mut bytes = *page.bytes();
            bytes[at] = byte;
            if let Some(BtreeStep::Down(it) | BtreeStep::Rows(it)) = BtreeStep::at(&bytes, &[7]) {
                assert!(it.len() <= PAGE_BYTES / 4);
            }
        }
    }
}
