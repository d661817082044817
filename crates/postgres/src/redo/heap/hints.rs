//! The hints that a table's page had on its writer, and that the log leaves out.
//!
//! A Postgres that meets a row without one looks its transaction up, notes the outcome in the row,
//! and so has to write the page. Every fork would do that for every page that it reads.

use silt_base::{Key, Result};

use super::tuple::{self, Lifetime, XMAX_INVALID, XMIN_COMMITTED};
use crate::Fork;
use crate::page::{HEADER_BYTES, Layout, LinePointer, LineState, PAGE_BYTES, Scalar, header};

/// Together with [`XMIN_COMMITTED`] it means frozen.
const XMIN_INVALID: u16 = 0x0200;

/// Gives a table's page those of its writer's hints that follow from the page itself.
///
/// - Vacuum calls a page all-visible only once each row is hinted as inserted and not deleted, and
///   any later change takes the flag away. So such a page gets those hints, at any position.
/// - Pruning resets `pd_prune_xid` without logging that. Left set, it has every vacuum write the
///   page again. So it is cleared if no row is left that a transaction has tried to delete.
pub fn restore_hints(key: Key, page: &mut [u8; PAGE_BYTES]) {
    if key.kind == Key::STRIPED && key.part == Fork::Main as u8 {
        // What is wrong with a page is for Postgres to report.
        let _ = hint_page(page);
    }
}

fn hint_page(page: &mut [u8; PAGE_BYTES]) -> Result<()> {
    let Layout { lower, upper, special } = Layout::of(page)?;
    let is_all_visible = header::FLAGS.read(page)? & header::ALL_VISIBLE != 0;
    // GIN keeps something else in `pd_prune_xid`, but every index has a special space.
    if special != PAGE_BYTES || !is_all_visible && header::PRUNE_XID.read(page)? == 0 {
        return Ok(());
    }
    let (start, rows) = page.split_at_mut(upper);
    for line in start[HEADER_BYTES..lower].chunks_exact(LinePointer::BYTES) {
        let LinePointer { offset, state, .. } = LinePointer::load(line);
        let row = usize::from(offset).checked_sub(upper).and_then(|at| rows.get_mut(at..));
        match (state, row) {
            (LineState::Normal, Some(row)) if is_all_visible => hint_as_visible(row)?,
            (LineState::Normal, Some(row)) if tuple::may_be_deleted(row)? => return Ok(()),
            _ => {}
        }
    }
    header::PRUNE_XID.write(page, 0)?;
    header::FLAGS.update(page, |flags| flags & !header::FULL)
}

fn hint_as_visible(row: &mut [u8]) -> Result<()> {
    let aborted_delete = if Lifetime::of(row)?.deleter != 0 { XMAX_INVALID } else { 0 };
    let inserted = |flags| if flags & XMIN_INVALID == 0 { XMIN_COMMITTED } else { 0 };
    tuple::INFOMASK.update(row, |flags| flags | inserted(flags) | aborted_delete)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::page::Page;

    const FROZEN: u16 = XMIN_COMMITTED | XMIN_INVALID;

    /// The flags, after hints were restored, of a plain, a frozen and an aborted row.
    fn restored(key: Key, special_bytes: u8, page_flags: u16) -> [u16; 3] {
        let mut page = Page::empty(special_bytes);
        page.set(header::FLAGS, page_flags);
        for flags in [0, FROZEN, XMIN_INVALID] {
            let mut row = [0; tuple::HEADER_BYTES];
            tuple::INFOMASK.write(&mut row, flags).unwrap();
            page.append_item(&row).unwrap();
        }
        restore_hints(key, page.bytes_mut());
        [1, 2, 3].map(|slot| tuple::INFOMASK.read(page.item(slot).unwrap()).unwrap())
    }

    #[test]
    fn only_undecided_rows_of_a_tables_all_visible_page_are_hinted() {
        let (unchanged, map) = ([0, FROZEN, XMIN_INVALID], Fork::Visibility as u8);
        let hinted = [XMIN_COMMITTED, FROZEN, XMIN_INVALID];
        assert_eq!(restored(Key::MIN, 0, header::ALL_VISIBLE), hinted);
        assert_eq!(restored(Key::MIN, 0, 0), unchanged);
        assert_eq!(restored(Key::MIN, 16, header::ALL_VISIBLE), unchanged);
        assert_eq!(restored(Key { part: map, ..Key::MIN }, 0, header::ALL_VISIBLE), unchanged);
    }

    #[test]
    fn a_page_stays_prunable_only_while_a_row_may_be_dead() {
        const LOCK_ONLY: u16 = 0x0080;
        const MULTI: u16 = 0x1000;
        let restored = |page_flags, xmin, xmax, flags| {
            let mut page = Page::empty(0);
            page.set(header::FLAGS, page_flags);
            page.set(header::PRUNE_XID, 7);
            let mut row = [0; tuple::HEADER_BYTES];
            tuple::XMIN.write(&mut row, xmin).unwrap();
            tuple::XMAX.write(&mut row, xmax).unwrap();
            tuple::INFOMASK.write(&mut row, flags).unwrap();
            page.append_item(&row).unwrap();
            restore_hints(Key::MIN, page.bytes_mut());
            let flags = tuple::INFOMASK.read(page.item(1).unwrap()).unwrap();
            (page.get(header::PRUNE_XID), flags & XMAX_INVALID != 0)
        };
        assert_eq!(restored(0, 5, 0, XMAX_INVALID), (0, true));
        assert_eq!(restored(0, 5, 7, LOCK_ONLY), (0, false));
        assert_eq!(restored(0, 5, 7, 0), (7, false));
        assert_eq!(restored(0, 5, 7, MULTI), (7, false));
        assert_eq!(restored(0, 0, 0, XMAX_INVALID), (7, true));
        // On an all-visible page a delete has aborted, and a lock may still be held.
        assert_eq!(restored(header::ALL_VISIBLE, 5, 7, 0), (0, true));
        assert_eq!(restored(header::ALL_VISIBLE, 5, 7, LOCK_ONLY), (0, false));
        assert_eq!(restored(header::ALL_VISIBLE, 5, 7, MULTI), (0, false));
    }
}
