//! The differences between Postgres's page and replay's that no query can see.

use super::Finished;
use crate::page::{Field, HEADER_BYTES, Layout, LinePointer, LineState, PAGE_BYTES, Page, header};

// Fields of `HeapTupleHeaderData`, and the bits of its `t_infomask`.
const XMIN: Field<u32> = Field::at(0);
const XMAX: Field<u32> = Field::at(4);
const CID: Field<u32> = Field::at(8);
const INFOMASK: Field<u16> = Field::at(20);
const TUPLE_HEADER_BYTES: usize = 23;

const HEAP_COMBOCID: u16 = 0x0020;
const HEAP_XMAX_LOCK_ONLY: u16 = 0x0080;
/// `HEAP_XMIN_COMMITTED` and `HEAP_XMIN_INVALID`. Either is a hint, and both mean frozen.
const XMIN_HINTS: u16 = 0x0300;
/// `HEAP_XMAX_COMMITTED` and `HEAP_XMAX_INVALID`.
const XMAX_HINTS: u16 = 0x0C00;
const HEAP_XMAX_IS_MULTI: u16 = 0x1000;
/// Tuples that a `VACUUM FULL` from before PostgreSQL 9.0 moved keep its xid in `t_cid`'s place.
const HEAP_MOVED: u16 = 0xC000;

/// Most kinds of index end each page with a number that tells them apart.
const PAGE_ID: Field<u16> = Field::at(PAGE_BYTES - 2);

/// A tuple's `t_cid`, shifted left by one, with `HEAP_COMBOCID` in the lowest bit.
pub type CommandId = u64;

/// Makes `wanted` agree with `replayed` wherever the difference is a hint or unused space.
///
/// On a heap page that includes the command ids. If any of them matters, they are returned: one
/// for each of [`heap_tuples`], or `None` where any value will do.
pub fn forget(
    wanted: &mut Page,
    replayed: &Page,
    block: u32,
    finished: &Finished,
) -> Vec<Option<CommandId>> {
    let Some(layout) = shared_layout(wanted, replayed) else { return Vec::new() };
    const PAGE_HINTS: u16 = header::HAS_FREE_LINES | header::FULL;
    wanted
        .update(header::FLAGS, |own| own & !PAGE_HINTS | replayed.get(header::FLAGS) & PAGE_HINTS);
    wanted.set(header::CHECKSUM, replayed.get(header::CHECKSUM));
    if has_free_space_hole(wanted, layout, block) {
        copy(wanted, replayed, layout.lower..layout.upper);
    }
    if layout.special != PAGE_BYTES {
        forget_dead_marks(wanted, replayed, layout);
        return Vec::new();
    }
    let lines = HEADER_BYTES..layout.lower;
    if wanted.bytes()[lines.clone()] != replayed.bytes()[lines] {
        return Vec::new();
    }
    wanted.set(header::LSN, replayed.get(header::LSN));
    wanted.set(header::PRUNE_XID, replayed.get(header::PRUNE_XID));
    forget_in_tuples(wanted, replayed, finished)
}

/// Clears the command ids and hint bits of a heap page, as the replay of its rows leaves them.
pub fn clear_unlogged(page: &mut Page) {
    for range in Vec::from_iter(heap_tuples(page)) {
        let tuple = &mut page.bytes_mut()[range];
        set_command_id(tuple, 0);
        let infomask = field(tuple, INFOMASK);
        let of_inserter = if infomask & XMIN_HINTS == XMIN_HINTS { 0 } else { XMIN_HINTS };
        let of_deleter = if field(tuple, XMAX) == 0 { 0 } else { XMAX_HINTS };
        set_field(tuple, INFOMASK, infomask & !(of_inserter | of_deleter));
    }
}

/// The xids whose outcome decides whether a command id on this heap page still matters.
pub fn undecided_xids(page: &Page) -> Vec<u32> {
    let tuples = || heap_tuples(page).map(|range| &page.bytes()[range]);
    if tuples().all(|tuple| command_id(tuple) == 0) {
        return Vec::new();
    }
    let mut xids: Vec<u32> = tuples().flat_map(unhinted_xids).flatten().collect();
    xids.dedup();
    xids
}

/// Where each tuple of a heap page lies. Any other page has none.
pub fn heap_tuples(page: &Page) -> impl Iterator<Item = std::ops::Range<usize>> + use<'_> {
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

/// `tuple` must be one of [`heap_tuples`], here and below.
pub fn set_command_id(tuple: &mut [u8], id: CommandId) {
    let infomask = field(tuple, INFOMASK);
    if infomask & HEAP_MOVED == 0 {
        let combo = if id & 1 == 1 { HEAP_COMBOCID } else { 0 };
        set_field(tuple, INFOMASK, infomask & !HEAP_COMBOCID | combo);
        set_field(tuple, CID, (id >> 1) as u32);
    }
}

fn command_id(tuple: &[u8]) -> CommandId {
    u64::from(field(tuple, CID)) << 1 | u64::from(field(tuple, INFOMASK) & HEAP_COMBOCID != 0)
}

fn forget_in_tuples(
    wanted: &mut Page,
    replayed: &Page,
    finished: &Finished,
) -> Vec<Option<CommandId>> {
    let (mut command_ids, mut does_one_differ) = (Vec::new(), false);
    for range in heap_tuples(replayed) {
        let padding = range.end..range.end.next_multiple_of(8);
        copy(wanted, replayed, padding);
        let (own, other) = (&mut wanted.bytes_mut()[range.clone()], &replayed.bytes()[range]);
        let may_be_running = is_updated_by_multixact(own)
            || unhinted_xids(own).into_iter().flatten().any(|xid| !finished.contains(xid));
        does_one_differ |= may_be_running && command_id(own) != command_id(other);
        command_ids.push(may_be_running.then(|| command_id(own)));
        set_command_id(own, command_id(other));

        let infomask = field(own, INFOMASK);
        let is_frozen = infomask & XMIN_HINTS == XMIN_HINTS;
        let hints = if is_frozen { XMAX_HINTS } else { XMAX_HINTS | XMIN_HINTS };
        set_field(own, INFOMASK, infomask & !(hints & !field(other, INFOMASK)));
    }
    if does_one_differ { command_ids } else { Vec::new() }
}

/// The inserter and the deleter of a tuple, unless its hint bits say that they have finished.
fn unhinted_xids(tuple: &[u8]) -> [Option<u32>; 2] {
    let infomask = field(tuple, INFOMASK);
    let has_deleter = infomask & (XMAX_HINTS | HEAP_XMAX_LOCK_ONLY | HEAP_XMAX_IS_MULTI) == 0;
    [
        (infomask & XMIN_HINTS == 0).then(|| field(tuple, XMIN)),
        has_deleter.then(|| field(tuple, XMAX)),
    ]
}

fn is_updated_by_multixact(tuple: &[u8]) -> bool {
    field(tuple, INFOMASK) & (HEAP_XMAX_IS_MULTI | HEAP_XMAX_LOCK_ONLY) == HEAP_XMAX_IS_MULTI
}

/// An index scan marks the entries of dead rows `LP_DEAD`, to spare later scans the visit.
fn forget_dead_marks(wanted: &mut Page, replayed: &Page, layout: Layout) {
    for (_, line) in layout.lines() {
        let (own, other) = (wanted.get(line), replayed.get(line));
        let is_item = other.state == LineState::Normal && usize::from(other.offset) >= layout.upper;
        if is_item && own == (LinePointer { state: LineState::Dead, ..other }) {
            wanted.set(line, other);
        }
    }
}

/// Whether the bytes from `pd_lower` to `pd_upper` are unused. Some pages keep their contents
/// there, and never raise `pd_lower`: BRIN's range map, and old metapages and GIN posting trees.
fn has_free_space_hole(page: &Page, layout: Layout, block: u32) -> bool {
    const SPGIST_PAGE_ID: u16 = 0xFF82;
    const BRIN_PAGETYPE_REGULAR: u16 = 0xF093;
    /// The size of the special space in B-tree, hash and GiST indexes.
    const LINKED_SPECIAL_BYTES: usize = 16;

    let is_empty_index_page = block != 0
        && (layout.special == PAGE_BYTES - LINKED_SPECIAL_BYTES
            || [SPGIST_PAGE_ID, BRIN_PAGETYPE_REGULAR].contains(&page.get(PAGE_ID)));
    layout.lower > HEADER_BYTES || is_empty_index_page
}

pub fn is_brin_range_map(page: &Page) -> bool {
    const BRIN_PAGETYPE_REVMAP: u16 = 0xF092;
    usize::from(page.get(header::SPECIAL)) == PAGE_BYTES - 8
        && page.get(PAGE_ID) == BRIN_PAGETYPE_REVMAP
}

fn shared_layout(one: &Page, other: &Page) -> Option<Layout> {
    let bounds = [header::LOWER, header::UPPER, header::SPECIAL];
    one.layout().ok().filter(|_| bounds.iter().all(|&bound| one.get(bound) == other.get(bound)))
}

fn copy(to: &mut Page, from: &Page, range: std::ops::Range<usize>) {
    to.bytes_mut()[range.clone()].copy_from_slice(&from.bytes()[range]);
}

fn field<T: crate::page::Scalar>(tuple: &[u8], field: Field<T>) -> T {
    field.read(tuple).expect("a tuple is at least as long as its header")
}

fn set_field<T: crate::page::Scalar>(tuple: &mut [u8], field: Field<T>, value: T) {
    field.write(tuple, value).expect("a tuple is at least as long as its header");
}
