//! The parts of a heap tuple's header that the WAL lacks: its hint bits and its command id.

use std::ops::Range;

use crate::page::{Field, LinePointer, LineState, PAGE_BYTES, Page, Scalar};

// Fields of `HeapTupleHeaderData`, and the bits of its `t_infomask`.
const XMIN: Field<u32> = Field::at(0);
const XMAX: Field<u32> = Field::at(4);
const CID: Field<u32> = Field::at(8);
const INFOMASK: Field<u16> = Field::at(20);
const TUPLE_HEADER_BYTES: usize = 23;

const HEAP_COMBOCID: u16 = 0x0020;
/// `HEAP_XMIN_COMMITTED` and `HEAP_XMIN_INVALID`. Either is a hint, and both mean frozen.
const XMIN_HINTS: u16 = 0x0300;
/// `HEAP_XMAX_COMMITTED` and `HEAP_XMAX_INVALID`.
const XMAX_HINTS: u16 = 0x0C00;
const HINTS: u16 = XMIN_HINTS | XMAX_HINTS;
const HEAP_XMAX_IS_MULTI: u16 = 0x1000;
/// Tuples that a `VACUUM FULL` from before PostgreSQL 9.0 moved keep its xid in `t_cid`'s place.
const HEAP_MOVED: u16 = 0xC000;

/// Where each tuple of a heap page lies. A page with a special space has none.
pub fn heap_tuples(page: &Page) -> impl Iterator<Item = Range<usize>> + use<'_> {
    let layout = page.layout().ok().filter(|layout| layout.special == PAGE_BYTES);
    layout.into_iter().flat_map(move |layout| {
        layout.lines().filter_map(move |(_, line)| {
            let LinePointer { offset, state, length } = page.get(line);
            let range = usize::from(offset)..usize::from(offset) + usize::from(length);
            let is_sound = range.start >= layout.upper
                && range.end <= PAGE_BYTES
                && range.len() >= TUPLE_HEADER_BYTES;
            (state == LineState::Normal && is_sound).then_some(range)
        })
    })
}

/// Clears the command ids and hint bits of a heap page, as the replay of its rows leaves them.
pub fn clear_unlogged(page: &mut Page) {
    for range in Vec::from_iter(heap_tuples(page)) {
        let tuple = &mut page.bytes_mut()[range];
        set_command_id(tuple, 0);
        set_field(tuple, INFOMASK, field(tuple, INFOMASK) & !mere_hints(tuple));
    }
}

/// The xids whose outcome decides whether this heap page's hints and command ids still matter.
pub fn undecided_xids(page: &Page) -> Vec<u32> {
    let tuples = || heap_tuples(page).map(|range| &page.bytes()[range]);
    if tuples().all(|tuple| command_id(tuple) == 0 && mere_hints(tuple) == 0) {
        return Vec::new();
    }
    let mut xids: Vec<u32> = tuples().flat_map(unhinted_xids).flatten().collect();
    xids.dedup();
    xids
}

/// Whether a transaction that inserted, deleted or locked the tuple may still be running.
/// `tuple` must begin with one of [`heap_tuples`], here and below.
pub fn may_be_in_use(tuple: &[u8], has_finished: impl Fn(u32) -> bool) -> bool {
    field(tuple, INFOMASK) & (XMAX_HINTS | HEAP_XMAX_IS_MULTI) == HEAP_XMAX_IS_MULTI
        || !unhinted_xids(tuple).into_iter().flatten().all(has_finished)
}

/// Gives `tuple` the command id of `stored`, and takes away the hints which that lacks.
pub fn forget_unlogged(tuple: &mut [u8], stored: &[u8]) {
    let infomask = field(tuple, INFOMASK);
    if infomask & HEAP_MOVED == 0 {
        set_field(tuple, INFOMASK, infomask & !(mere_hints(tuple) & !field(stored, INFOMASK)));
        set_command_id(tuple, command_id(stored));
    }
}

/// `t_cid`, shifted left by one, with `HEAP_COMBOCID` in the lowest bit.
pub fn command_id(tuple: &[u8]) -> u64 {
    u64::from(field(tuple, CID)) << 1 | u64::from(field(tuple, INFOMASK) & HEAP_COMBOCID != 0)
}

pub fn set_command_id(tuple: &mut [u8], id: u64) {
    let combo = if id & 1 == 1 { HEAP_COMBOCID } else { 0 };
    set_field(tuple, INFOMASK, field(tuple, INFOMASK) & !HEAP_COMBOCID | combo);
    set_field(tuple, CID, (id >> 1) as u32);
}

/// The four hint bits, as the lowest.
pub fn hints(tuple: &[u8]) -> u64 {
    ((field(tuple, INFOMASK) & HINTS) >> HINTS.trailing_zeros()).into()
}

pub fn set_hints(tuple: &mut [u8], hints: u64) {
    let hints = (hints as u16) << HINTS.trailing_zeros() & HINTS;
    set_field(tuple, INFOMASK, field(tuple, INFOMASK) & !HINTS | hints);
}

/// Those of its bits that only repeat what `pg_xact` says.
fn mere_hints(tuple: &[u8]) -> u16 {
    let infomask = field(tuple, INFOMASK);
    let of_inserter = if infomask & XMIN_HINTS == XMIN_HINTS { 0 } else { XMIN_HINTS };
    let of_deleter = if field(tuple, XMAX) == 0 { 0 } else { XMAX_HINTS };
    infomask & (of_inserter | of_deleter)
}

/// `xmin` and `xmax`, unless hint bits say that they have finished, or the latter is a multixact.
fn unhinted_xids(tuple: &[u8]) -> [Option<u32>; 2] {
    let infomask = field(tuple, INFOMASK);
    [
        (infomask & XMIN_HINTS == 0).then(|| field(tuple, XMIN)),
        (infomask & (XMAX_HINTS | HEAP_XMAX_IS_MULTI) == 0).then(|| field(tuple, XMAX)),
    ]
}

fn field<T: Scalar>(tuple: &[u8], field: Field<T>) -> T {
    field.read(tuple).expect("a tuple is at least as long as its header")
}

fn set_field<T: Scalar>(tuple: &mut [u8], field: Field<T>, value: T) {
    field.write(tuple, value).expect("a tuple is at least as long as its header");
}
