mod losses;

use proptest::prelude::*;

use super::*;
use crate::page::{Field, LinePointer, LineState, PAGE_BYTES};
use crate::slru::{Outcome, Patches};

const XMIN: Field<u32> = Field::at(0);
const CID: Field<u32> = Field::at(8);
const INFOMASK: Field<u16> = Field::at(20);
const XMIN_COMMITTED: u16 = 0x0100;
const FROZEN: u16 = 0x0300;
const XMAX_INVALID: u16 = 0x0800;
const RUNNING: u32 = 700;
const COMMITTED: u32 = 701;

/// A page that a record has stamped.
fn logged(special_bytes: u8) -> Page {
    let mut page = Page::empty(special_bytes);
    page.set(header::LSN, Lsn(0x100_0000));
    page
}

/// A heap page with one tuple for each `(xmin, cid, infomask)`.
fn heap(tuples: impl IntoIterator<Item = (u32, u32, u16)>) -> Page {
    let mut page = logged(0);
    for (xmin, cid, infomask) in tuples {
        let mut tuple = [7; 29];
        XMIN.write(&mut tuple, xmin).unwrap();
        CID.write(&mut tuple, cid).unwrap();
        INFOMASK.write(&mut tuple, infomask | XMAX_INVALID).unwrap();
        page.append_item(&tuple).unwrap();
    }
    page
}

fn finished() -> Finished {
    let mut patches = Patches::default();
    patches.set_outcome(COMMITTED, Outcome::Committed);
    let Some(silt_base::Change::Write(key, silt_base::Value::Delta(delta))) =
        patches.into_changes().next()
    else {
        unreachable!("an outcome is one delta")
    };
    Finished { pages: [(key, slru::replay(None, &[(Lsn(1), delta)]).unwrap())].into() }
}

/// The length of the patch, and the page that it gives back.
fn round_trip(written: &Page, replayed: &Page) -> (usize, Page) {
    let patch = diff(Key { block: 1, ..Key::MIN }, written, replayed, &finished()).unwrap();
    let mut page = replayed.clone();
    apply(&mut page, &patch).unwrap();
    (patch.len(), page)
}

#[test]
fn hints_and_the_command_ids_of_finished_transactions_cost_nothing() {
    let replayed = heap([(COMMITTED, 0, 0), (RUNNING, 0, 0)]);
    let mut written = heap([(COMMITTED, 9, 0), (RUNNING, 4, XMIN_COMMITTED)]);
    written.set(header::PRUNE_XID, 5);
    written.bytes_mut()[4000] = 1;
    written.bytes_mut()[PAGE_BYTES - 1] = 1;
    assert!(round_trip(&written, &replayed) == (0, replayed));
}

#[test]
fn a_statements_rows_and_a_loops_rows_take_a_few_bytes() {
    let page = |cid: fn(u32) -> u32| heap((0..200).map(|row| (RUNNING, cid(row), 0)));
    for (cid, bytes) in [((|_| 70_000) as fn(u32) -> u32, 3), (|row| 70_000 + row, 5)] {
        assert!(round_trip(&page(cid), &page(|_| 0)) == (bytes, page(cid)));
    }
}

#[test]
fn a_full_page_has_a_patch_whatever_its_command_ids() {
    let page = |cid: fn(u32) -> u32| heap((0..226).map(|row| (RUNNING, cid(row), 0)));
    type OfRow = fn(u32) -> u32;
    let cases: [(OfRow, usize); 4] = [
        (|row| 700_000 + 2 * row, 16),
        (|row| 700_000 - 5 * row, 16),
        (|row| 700_000 + 9 * row + row * row % 7, 200),
        (|row| (row * row).wrapping_mul(0x9E37_79B9), PATCH_BYTES_MAX),
    ];
    for (cid, bytes_max) in cases {
        let (bytes, patched) = round_trip(&page(cid), &page(|_| 0));
        assert!(bytes <= bytes_max && patched == page(cid), "{bytes} bytes");
    }
}

#[test]
fn a_page_of_rows_that_hold_only_nulls_has_a_patch() {
    let page = |stride: u32| {
        let mut page = Page::empty(0);
        for row in 0..291 {
            let mut tuple = [7; 24];
            XMIN.write(&mut tuple, RUNNING).unwrap();
            CID.write(&mut tuple, stride.wrapping_mul(row * row)).unwrap();
            INFOMASK.write(&mut tuple, XMAX_INVALID).unwrap();
            page.append_item(&tuple).unwrap();
        }
        page
    };
    let patch = |stride| diff(Key { block: 1, ..Key::MIN }, &page(stride), &page(0), &finished());
    patch(1).unwrap();
    assert!(patch(0x9E37_79B9).is_some(), "it stays in the scratch");
}

#[test]
fn a_frozen_row_is_no_hint() {
    let written = heap([(COMMITTED, 0, FROZEN)]);
    for infomask in [0, XMIN_COMMITTED] {
        assert!(round_trip(&written, &heap([(COMMITTED, 0, infomask)])).1 == written);
    }
}

#[test]
fn an_index_page_keeps_its_dead_marks_and_its_vacuum_cycle() {
    let mut replayed = logged(16);
    (0..407).for_each(|_| drop(replayed.append_item(&[3; 16])));
    let mut written = replayed.clone();
    written.set(Field::<u16>::at(PAGE_BYTES - 2), 41);
    for slot in (1..=407).filter(|slot| slot % 3 != 0) {
        let line = written.line_pointer(slot).unwrap();
        written.set_line_pointer(slot, LinePointer { state: LineState::Dead, ..line }).unwrap();
    }
    let (bytes, patched) = round_trip(&written, &replayed);
    assert!(bytes <= 126 && patched == written, "{bytes} bytes");
}

#[test]
fn a_page_that_keeps_its_contents_below_pd_upper_has_no_hole() {
    let (replayed, mut written) = (Page::empty(8), Page::empty(8));
    written.bytes_mut()[100] = 1;
    assert!(round_trip(&written, &replayed).1 == written);
}

#[test]
fn a_page_that_replay_has_not_caught_up_with_has_no_patch() {
    let replayed = heap([(COMMITTED, 0, 0)]);
    let mut visible = replayed.clone();
    visible.set(header::FLAGS, header::ALL_VISIBLE);
    for written in [visible, heap([(RUNNING, 0, 0); 100])] {
        assert_eq!(diff(Key::MIN, &written, &replayed, &finished()), None);
    }
}

proptest! {
    #[test]
    fn every_command_id_of_a_running_transaction_comes_back(
        rows in prop::collection::vec((any::<bool>(), 0..4u32, any::<bool>()), 1..100),
        changes in prop::collection::vec((0..100usize, 23..29usize), 0..5),
    ) {
        let xid = |is_running| if is_running { RUNNING } else { COMMITTED };
        let mut written = heap(rows.iter().map(|row| (xid(row.0), row.1, u16::from(row.2) << 5)));
        for (row, byte) in changes {
            written.item_mut((row % rows.len()) as u16 + 1).unwrap()[byte] ^= 1;
        }
        let (_, mut page) = round_trip(&written, &heap(rows.iter().map(|row| (xid(row.0), 0, 0))));
        for (slot, row) in (1..).zip(&rows) {
            let from = if row.0 { 0 } else { 23 };
            let expected = &written.item_mut(slot).unwrap()[from..];
            prop_assert_eq!(&page.item_mut(slot).unwrap()[from..], expected);
        }
    }

    #[test]
    fn command_ids_of_any_size_come_back_with_their_flags(
        rows in prop::collection::vec(any::<(u32, bool)>(), 1..=226),
    ) {
        let written = heap(rows.iter().map(|row| (RUNNING, row.0, u16::from(row.1) << 5)));
        prop_assert!(round_trip(&written, &heap(rows.iter().map(|_| (RUNNING, 0, 0)))).1 == written);
    }

    #[test]
    fn any_bytes_are_a_patch_or_an_error(patch in prop::collection::vec(any::<u8>(), 0..40)) {
        let _ = apply(&mut heap([(RUNNING, 0, 0); 3]), &patch);
    }
}

#[test]
fn a_visibility_map_waits_until_replay_has_cleared_the_same_bits() {
    let relation = crate::key::Database { tablespace: 1663, id: 5 }.relation(16384);
    let key = relation.page(Fork::Visibility, 0).key();
    let (written, mut replayed) = (Page::ZEROED, Page::ZEROED);
    assert_eq!(diff(key, &written, &replayed, &Finished::default()), Some(Vec::new()));
    replayed.bytes_mut()[HEADER_BYTES] = 1;
    assert_eq!(diff(key, &written, &replayed, &Finished::default()), None);
}

#[test]
fn a_digest_gives_the_stored_page_or_none() {
    const XMAX: Field<u32> = Field::at(4);
    let heap = |tuples| {
        let mut page = heap(tuples);
        for range in Vec::from_iter(tuples::heap_tuples(&page)) {
            XMAX.write(&mut page.bytes_mut()[range], 0).unwrap();
        }
        page
    };
    let stored = heap([(COMMITTED, 0, 0), (RUNNING, 0, 0), (COMMITTED, 0, FROZEN)]);
    let mut written =
        heap([(COMMITTED, 9, XMIN_COMMITTED), (RUNNING, 4, 0), (COMMITTED, 0, FROZEN)]);
    written.set(header::PRUNE_XID, 5);
    assert!(guess_stored(&written, &digest(stored.bytes())) == Some(stored.clone()));
    assert!(guess_stored(&written, &digest(written.bytes())) == Some(written.clone()));
    assert!(guess_stored(&written, &digest(&stored.bytes()[..10])).is_none());
    for at in 0..PAGE_BYTES {
        let mut other = stored.clone();
        other.bytes_mut()[at] ^= 1;
        assert!(
            guess_stored(&written, &digest(other.bytes())).is_none_or(|it| it == other),
            "{at}"
        );
    }
}
