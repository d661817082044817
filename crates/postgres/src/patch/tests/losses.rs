//! What a patch must not lose, and the pages that must go all the same.

use super::*;

const XMAX: Field<u32> = Field::at(4);
const LAST_WORD: Field<u16> = Field::at(PAGE_BYTES - 2);
const GIN_DELETED: u16 = 4;
/// The size and last word of the special space: B-tree, hash, GiST, SP-GiST, bloom, IVFFlat, HNSW,
/// BRIN's metapage and summaries, GIN's entries, postings, pending list and deleted page, and none.
const KINDS: [(u8, u16); 14] = [
    (16, 0),
    (16, 0xFF80),
    (16, 0xFF81),
    (8, 0xFF82),
    (8, 0xFF83),
    (8, 0xFF84),
    (8, 0xFF90),
    (8, 0xF091),
    (8, 0xF093),
    (8, 0x02),
    (8, 0x83),
    (8, 0x10),
    (8, GIN_DELETED),
    (0, 0),
];

/// Sets the `xmax` of every `step`th row, and adds `hints`.
fn deleted(mut page: Page, step: usize, xmax: u32, cid: u32, hints: u16) -> Page {
    for slot in (1..=page.slot_count().unwrap()).step_by(step) {
        let tuple = page.item_mut(slot).unwrap();
        XMAX.write(tuple, xmax).unwrap();
        CID.write(tuple, cid).unwrap();
        INFOMASK.update(tuple, |it| it & !XMAX_INVALID | hints).unwrap();
    }
    page
}

#[test]
fn a_running_transactions_rows_remember_that_their_update_was_rolled_back() {
    let page = |hints| deleted(heap([(RUNNING, 0, 0); 226]), 1, 702, 0, hints);
    let (bytes, patched) = round_trip(&page(XMAX_INVALID), &page(0));
    assert!(bytes <= 3 && patched == page(XMAX_INVALID), "{bytes} bytes");
}

#[test]
fn a_running_delete_of_some_rows_comes_back_exactly_from_three_bytes() {
    let page = |hints, cid| deleted(heap([(COMMITTED, 0, hints); 226]), 3, RUNNING, cid, 0);
    let written = page(XMIN_COMMITTED, 300);
    assert!(round_trip(&written, &page(0, 0)) == (3, written));
}

#[test]
fn an_emptied_heap_page_costs_nothing() {
    let mut written = logged(0);
    written.bytes_mut()[HEADER_BYTES..].fill(7);
    assert_eq!(round_trip(&written, &logged(0)).0, 0);
}

#[test]
fn of_deleted_gin_pages_only_those_of_the_pending_list_are_unused() {
    let patch = |flags| {
        let mut replayed = logged(8);
        replayed.set(LAST_WORD, flags);
        let mut written = replayed.clone();
        (0..400).for_each(|_| drop(written.append_item(&[3; 16])));
        diff(Key { block: 1, ..Key::MIN }, &written, &replayed, &finished())
    };
    assert_eq!(patch(GIN_DELETED), Some(Vec::new()));
    assert_eq!(patch(GIN_DELETED | 0x83), None);
}

proptest! {
    /// Storage has the page of the last stop, whose words may look like line pointers.
    #[test]
    fn an_unlogged_page_of_any_kind_comes_back_exactly(
        (special_bytes, last_word) in prop::sample::select(&KINDS[..]),
        words in prop::collection::vec(prop_oneof![Just(0xFFFF), any::<u32>()], 0..100),
        flips in prop::collection::vec((0..120usize, prop_oneof![Just(16), 0..32usize]), 1..60),
    ) {
        let mut stored = Page::empty(special_bytes);
        stored.set(LAST_WORD, last_word);
        stored.write(HEADER_BYTES, &Vec::from_iter(words.iter().flat_map(|it| it.to_le_bytes())))?;
        stored.set(header::LOWER, (HEADER_BYTES + 4 * words.len()) as u16);
        let mut written = stored.clone();
        for (word, bit) in flips {
            written.bytes_mut()[HEADER_BYTES + 4 * word + bit / 8] ^= 1 << (bit % 8);
        }
        prop_assert!(round_trip(&written, &stored).1 == written);
    }

    #[test]
    fn other_rows_in_the_same_places_come_back_exactly(
        rows in prop::collection::vec(any::<[(u32, u16); 2]>(), 1..50),
    ) {
        let page = |side: usize, xmin| heap(rows.iter().map(|it| (xmin, it[side].0, it[side].1)));
        let written = page(0, COMMITTED);
        prop_assert!(round_trip(&written, &page(1, 5)).1 == written);
    }

    #[test]
    fn a_page_of_another_kind_or_with_overlapping_rows_comes_back_exactly(
        pages in prop::array::uniform2((
            prop::sample::select(&KINDS[..]),
            prop::collection::vec(any::<u8>(), 24..400),
            prop::collection::vec((0..200u16, 23..60u16), 0..20),
        )),
    ) {
        let [written, stored] = pages.map(|((special_bytes, last_word), item, lines)| {
            let mut page = Page::empty(special_bytes);
            page.set(LAST_WORD, last_word);
            page.append_item(&item).unwrap();
            page.update(header::LOWER, |lower| lower + 4 * lines.len() as u16);
            for (slot, (offset, length)) in (2..).zip(lines) {
                let (offset, state) = (page.get(header::UPPER) + offset, LineState::Normal);
                page.set_line_pointer(slot, LinePointer { offset, state, length }).unwrap();
            }
            page
        });
        prop_assert!(round_trip(&written, &stored).1 == written);
    }

    #[test]
    fn the_fullest_page_has_a_patch_whatever_its_hints_and_command_ids(
        rows in prop::collection::vec(any::<(u32, u16)>(), 290),
    ) {
        let page = |kept: u32| {
            let mut page = logged(0);
            for (cid, infomask) in rows.iter().chain(&[(0, 0)]) {
                let mut tuple = [7; 24];
                CID.write(&mut tuple, cid & kept).unwrap();
                INFOMASK.write(&mut tuple, infomask & 0x0F20 & kept as u16).unwrap();
                page.append_item(&tuple).unwrap();
            }
            page
        };
        prop_assert!(round_trip(&page(u32::MAX), &page(0)).1 == page(u32::MAX));
    }
}
