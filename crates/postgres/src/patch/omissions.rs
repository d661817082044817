//! The only differences that a patch leaves out. A crash of stock Postgres loses each of them too.
//!
//! Storage's page need not be the replay of Postgres's. For an unlogged relation it is that of an
//! earlier stop, and may have nothing in common with it. So each rule first proves that both pages
//! are of its kind, and hold the same.

use std::ops::Range;

use super::Finished;
use super::tuples::{self, heap_tuples};
use crate::page::{
    Field, HEADER_BYTES, Layout, LinePointer, PAGE_BYTES, Page, aligned, header, was_never_logged,
};
use crate::redo::gin::layout as gin;

/// Each built-in index ends its pages with a number or with flags that tell it from the others.
const PAGE_ID: Field<u16> = Field::at(PAGE_BYTES - 2);
const MAX_BT_CYCLE_ID: u16 = 0xFF7F;
const HASHO_PAGE_ID: u16 = 0xFF80;
const GIST_PAGE_ID: u16 = 0xFF81;
const SPGIST_PAGE_ID: u16 = 0xFF82;
const BRIN_PAGETYPE_REVMAP: u16 = 0xF092;
const BRIN_PAGETYPE_REGULAR: u16 = 0xF093;
const GIN_FLAGS_MAX: u16 = 0xFF;
const GIN_POSTING_ITEM_BYTES: usize = 10;

/// Makes `wanted`, a page of a main fork, agree with `stored` wherever nothing is lost by that.
pub fn omit(wanted: &mut Page, stored: &Page, finished: &Finished) {
    let (Ok(layout), Ok(stored_layout)) = (wanted.layout(), stored.layout()) else { return };
    // An unlogged page has no LSN. One that was written before it was logged has an earlier one.
    let is_replay =
        !was_never_logged(stored.bytes()) && stored.get(header::LSN) >= wanted.get(header::LSN);
    if is_replay && has_left_pending_list(wanted, stored) {
        return wanted.clone_from(stored);
    }
    let bounds = |it: Layout| (it.lower, it.upper, it.special);
    if bounds(layout) != bounds(stored_layout) {
        return;
    }
    if is_replay && has_free_space_hole(wanted, layout) {
        copy(wanted, stored, layout.lower..layout.upper);
    }
    let lines = HEADER_BYTES..layout.lower;
    if layout.special == PAGE_BYTES
        && is_made_of_items(wanted, layout)
        && wanted.bytes()[lines.clone()] == stored.bytes()[lines]
    {
        if is_replay {
            heap_tuples(stored).for_each(|it| copy(wanted, stored, it.end..aligned(it.end)));
        }
        omit_heap_hints(wanted, stored, finished);
    }
}

pub fn is_brin_range_map(page: &Page) -> bool {
    kind(page) == (8, BRIN_PAGETYPE_REVMAP)
}

/// Does nothing unless the pages differ only in hints and command ids. Those of the tuples stay while
/// a transaction runs on the page: Postgres does not set every hint again on its own rows, and
/// `CLUSTER` drops one whose `HEAP_XMAX_INVALID` is missing.
fn omit_heap_hints(wanted: &mut Page, stored: &Page, finished: &Finished) {
    const PAGE_HINTS: u16 = header::HAS_FREE_LINES | header::FULL;
    let mut bare = wanted.clone();
    bare.update(header::FLAGS, |own| own & !PAGE_HINTS | stored.get(header::FLAGS) & PAGE_HINTS);
    bare.set(header::CHECKSUM, stored.get(header::CHECKSUM));
    bare.set(header::LSN, stored.get(header::LSN));
    bare.set(header::PRUNE_XID, stored.get(header::PRUNE_XID));
    for it in heap_tuples(stored) {
        tuples::forget_unlogged(&mut bare.bytes_mut()[it.clone()], &stored.bytes()[it]);
    }
    if bare == *stored {
        let is_in_use = heap_tuples(wanted)
            .any(|it| tuples::may_be_in_use(&wanted.bytes()[it], |xid| finished.contains(xid)));
        copy(wanted, stored, 0..if is_in_use { HEADER_BYTES } else { PAGE_BYTES });
    }
}

/// Postgres only flags a page that leaves a GIN pending list, and replay blanks it. Nothing leads
/// there. A deleted page of a posting tree has further flags, and scans still follow its link.
fn has_left_pending_list(wanted: &Page, stored: &Page) -> bool {
    [wanted, stored].map(kind) == [(8, gin::DELETED); 2]
        && usize::from(stored.get(header::LOWER)) == HEADER_BYTES
        && [wanted, stored].map(|it| it.get(header::PRUNE_XID)) == [0; 2]
}

/// Whether the bytes from `pd_lower` to `pd_upper` are known to be unused. Some pages keep their
/// contents there: BRIN's range map, old metapages and GIN posting trees, and maybe an extension's.
fn has_free_space_hole(page: &Page, layout: Layout) -> bool {
    /// `btpo_flags`, `hasho_flag` and GiST's `flags`, with `BTP_META` and `LH_META_PAGE`.
    const LINKED_META: (Field<u16>, u16) = (Field::at(PAGE_BYTES - 4), 1 << 3);
    const SPGIST_META: (Field<u16>, u16) = (Field::at(PAGE_BYTES - 8), 1 << 0);
    let lacks = |(flags, flag): (Field<u16>, u16)| page.get(flags) & flag == 0;
    match kind(page) {
        (0, _) | (8, BRIN_PAGETYPE_REGULAR) => is_made_of_items(page, layout),
        // A deleted page has an xid below `pd_lower`, and no items.
        (16, GIST_PAGE_ID) => true,
        (16, 0..=MAX_BT_CYCLE_ID | HASHO_PAGE_ID) => lacks(LINKED_META),
        (8, SPGIST_PAGE_ID) => lacks(SPGIST_META),
        (8, flags @ 0..=GIN_FLAGS_MAX) if flags & gin::POSTING_TREE == 0 => {
            flags & gin::META == 0 && is_made_of_items(page, layout)
        }
        (8, flags @ 0..=GIN_FLAGS_MAX) if flags & gin::LEAF != 0 => flags & gin::COMPRESSED != 0,
        (8, 0..=GIN_FLAGS_MAX) => {
            let children = usize::from(page.get(gin::COUNT));
            layout.lower == gin::CONTENTS_AT + children * GIN_POSTING_ITEM_BYTES
        }
        _ => false,
    }
}

/// Whether each word below `pd_lower` is a line pointer that has no item, or one above `pd_upper`.
fn is_made_of_items(page: &Page, layout: Layout) -> bool {
    layout.lines().all(|(_, line)| {
        let LinePointer { offset, length, .. } = page.get(line);
        let (start, length) = (usize::from(offset), usize::from(length));
        length == 0 || start >= layout.upper && start + length <= layout.special
    })
}

/// The size of the special space, and the page's last word.
fn kind(page: &Page) -> (usize, u16) {
    (PAGE_BYTES.saturating_sub(page.get(header::SPECIAL).into()), page.get(PAGE_ID))
}

fn copy(to: &mut Page, from: &Page, range: Range<usize>) {
    to.bytes_mut()[range.clone()].copy_from_slice(&from.bytes()[range]);
}
