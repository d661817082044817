//! What a running Postgres cannot be made to show. The rest is in `tests/replay.rs`.

use silt_base::{ErrorKind, Replay};

use super::delta::Delta;
use super::gin::GinEdit;
use super::heap::edit::{HeapEdit, NewTuple};
use super::slots::Slots;
use super::visibility::{BOTH_BITS, VisibilityEdit};
use super::*;
use crate::page::{HEADER_BYTES, PAGE_BYTES, Tid, header};
use crate::reader::Reader;

fn bytes_of(value: Value) -> Bytes {
    let (Value::Delta(bytes) | Value::Seed(bytes) | Value::Image(bytes)) = value;
    bytes
}

fn delta_of<'a>(edits: impl IntoIterator<Item = Edit<'a>>) -> Bytes {
    let mut delta = Delta::default();
    edits.into_iter().for_each(|edit| delta.push(edit).unwrap());
    bytes_of(delta.to_value())
}

/// Decodes each pair of leading bytes, followed by ones. That shows every tag and the order of
/// every field. A line of `edits.txt` may be added, but never changed.
#[test]
fn stored_edits_keep_their_meaning() {
    let mut lines = String::new();
    for tag in 0..0x7F {
        let decode = |second| {
            let bytes = [&[tag, second][..], &[1; 0x100]].concat();
            let (edit, rest) = postcard::take_from_bytes::<Edit>(&bytes).ok()?;
            Some(format!("{tag} {second}, {} bytes: {edit:?}\n", bytes.len() - rest.len()))
        };
        let has_inner_tag = decode(0x7F).is_none();
        lines.extend(if has_inner_tag { 0..0x7F } else { 1..2 }.filter_map(decode));
    }
    assert!(lines == include_str!("edits.txt"), "the format is now:\n{lines}");
}

#[test]
fn an_unknown_format_is_refused() {
    let error = replay(None, &[(Lsn(8), Bytes::from_static(&[2]))]).unwrap_err();
    assert!(error.to_string().contains("unknown delta format"), "{error}");
}

#[test]
fn a_change_to_an_absent_page_is_an_error() {
    let delta = delta_of([Edit::SetFlags { at: 8188, flags: 1 }, Edit::SetPageLsn]);
    let chain = [(Lsn(8), delta)];
    assert_eq!(replay(None, &chain).unwrap_err().kind(), ErrorKind::Damaged);
    assert!(replay(Some(Page::empty(16).bytes()), &chain).is_ok());
}

#[test]
fn an_absent_visibility_map_page_is_empty() {
    let delta = delta_of([VisibilityEdit::Clear { entry: 5, bits: BOTH_BITS }.into()]);
    assert_eq!(replay(None, &[(Lsn(8), delta)]).unwrap(), Page::empty(0).as_ref());
}

#[test]
fn truncation_clears_the_map_from_the_first_lost_block() {
    const ENTRIES_PER_PAGE: u32 = 32_672;
    assert_eq!(visibility::truncate(2 * ENTRIES_PER_PAGE), None);
    assert_eq!(visibility::pages_for(2 * ENTRIES_PER_PAGE), 2);
    assert_eq!(visibility::pages_for(2 * ENTRIES_PER_PAGE + 5), 3);

    let mut page = Page::empty(0);
    page.bytes_mut()[HEADER_BYTES..].fill(0xFF);
    let (block, value) = visibility::truncate(2 * ENTRIES_PER_PAGE + 5).unwrap();
    apply(&mut page, Lsn(8), &bytes_of(value)).unwrap();
    let mut expected = Page::empty(0);
    expected.write(HEADER_BYTES, &[0xFF, 0b11]).unwrap();
    assert_eq!((block, page.bytes()), (2, expected.bytes()));
}

/// Only an index that came through `pg_upgrade` from before PostgreSQL 9.4 has such a leaf.
#[test]
fn a_gin_leaf_of_plain_rows_is_compressed_by_its_first_change() {
    let mut page = Page::empty(8);
    let (first, second, added) = ([0, 0, 1, 0, 2, 0], [0, 0, 2, 0, 3, 0], [0, 0, 1, 0, 7, 0]);
    page.write(32, &[first, second].concat()).unwrap();
    let (two_rows, posting_leaf, compressed) = (2, 0x03, 0x80);
    page.write(PAGE_BYTES - 4, &[two_rows, 0, posting_leaf, 0]).unwrap();

    let add_one_row_to_first_segment = [&[0, 4, 1, 0][..], &added].concat();
    let delta = delta_of([GinEdit::ChangeSegments(&add_one_row_to_first_segment).into()]);
    apply(&mut page, Lsn(8), &delta).unwrap();

    // From row (1, 2) it is 5 to row (1, 7), and then 2044 to row (2, 3).
    let segment = [&first[..], &[3, 0], &[5, 0xFC, 0x0F], &[0]].concat();
    assert_eq!(page.bytes()[32..page.get(header::LOWER).into()], segment);
    assert_eq!(page.bytes()[PAGE_BYTES - 4..], [0, 0, posting_leaf | compressed, 0]);
}

#[test]
fn a_catalog_page_that_an_earlier_release_copied_pruned_takes_the_records_of_the_unpruned_one() {
    let insert = |slot| {
        let (tid, body) = (Tid { block: 0, slot }, &[slot as u8; 9]);
        let new = NewTuple { tid, xmin: 9, xmax: 0, infomask2: 1, flags: 0, hoff: 24, body };
        (Lsn(8), delta_of([HeapEdit::Insert(new).into()]))
    };
    let [none, unused] = [&[][..], &[2, 0, 3, 0]].map(|slots| Slots::rest(Reader::new(slots)));
    let prune =
        || (Lsn(8), delta_of([HeapEdit::Prune { redirected: none, dead: none, unused }.into()]));
    let copied = replay(Some(Page::empty(0).bytes()), &[1, 2, 3].map(insert)).unwrap();
    let stored = replay(Some(&copied), &[prune()]).unwrap();
    let read = |object, records: &[_]| {
        let key = Key { kind: Key::STRIPED, object, ..Key::MIN };
        crate::Replayer.replay(key, Some(stored.clone()), records)
    };
    let contents = |bytes: Bytes| {
        let layout = Page::from_bytes(&bytes).unwrap().layout().unwrap();
        [&bytes[..layout.lower], &bytes[layout.upper..]].concat()
    };

    for records in [&[prune()][..], &[insert(4), prune()]] {
        let in_postgres = contents(replay(Some(&copied), records).unwrap());
        assert_eq!(contents(read(crate::catalog::PG_CLASS, records).unwrap()), in_postgres);
    }
    assert_eq!(read(20_000, &[insert(4)]).unwrap_err().kind(), ErrorKind::Damaged);
}

/// [`Replay::stamp`] promises this, since nothing shows that such a page has had a record already.
#[test]
fn records_that_may_leave_no_stamp_can_be_replayed_twice() {
    use crate::free_space::Edit as MapEdit;
    use crate::slru::{Outcome, Patches};

    let visibility = [
        VisibilityEdit::Set { entry: 5, bits: 1 },
        VisibilityEdit::Clear { entry: 5, bits: BOTH_BITS },
        VisibilityEdit::Set { entry: 9, bits: BOTH_BITS },
        VisibilityEdit::ClearFrom { entry: 7 },
        VisibilityEdit::Set { entry: 5, bits: BOTH_BITS },
    ];
    let free_space = [
        MapEdit::Set { slot: 5, value: 200 },
        MapEdit::ClearFrom { slot: 3 },
        MapEdit::Set { slot: 4, value: 9 },
    ];
    let status = (1..4).map(|number| {
        let mut patches = Patches::default();
        patches.set_outcome(number, Outcome::Committed);
        patches.set_offset(1, number);
        Vec::from_iter(patches.into_changes())
    });
    let status = status.flatten().map(|change| match change {
        silt_base::Change::Write(_, value) => bytes_of(value),
        silt_base::Change::Erase(_) => unreachable!("patches only write"),
    });
    let kinds: [(u8, Vec<Bytes>); 3] = [
        (Key::STRIPED, visibility.map(|edit| delta_of([edit.into()])).into()),
        (crate::key::FREE_SPACE, free_space.map(|edit| edit.encode().to_vec().into()).into()),
        (crate::key::STATUS, status.collect()),
    ];
    for (kind, deltas) in kinds {
        let key = Key { kind, ..Key::MIN };
        let records = Vec::from_iter((1..).map(Lsn).zip(deltas));
        let once = crate::Replayer.replay(key, None, &records).unwrap();
        for first in 0..records.len() {
            let twice = crate::Replayer.replay(key, Some(once.clone()), &records[first..]).unwrap();
            let lsn_bytes = if kind == Key::STRIPED { size_of::<Lsn>() } else { 0 };
            assert!(twice[lsn_bytes..] == once[lsn_bytes..], "kind {kind}, from record {first} on");
        }
    }
}
