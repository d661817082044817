//! The special space of a GIN index's pages.

use silt_base::Result;

use crate::page::{Field, HEADER_BYTES, NO_BLOCK, PAGE_BYTES};
use crate::redo::delta::Delta;
use crate::redo::edit::Edit;

const SPECIAL_BYTES: u8 = 8;
const SPECIAL: usize = PAGE_BYTES - SPECIAL_BYTES as usize;
pub const RIGHT: Field<u32> = Field::at(SPECIAL);
/// Children on an inner page of a posting tree, and table rows on a page of the pending list.
pub const COUNT: Field<u16> = Field::at(SPECIAL + 4);
pub const FLAGS: Field<u16> = Field::at(SPECIAL + 6);

pub const POSTING_TREE: u16 = 1 << 0;
pub const LEAF: u16 = 1 << 1;
pub const DELETED: u16 = 1 << 2;
pub const META: u16 = 1 << 3;
pub const PENDING: u16 = 1 << 4;
pub const ENDS_ROW: u16 = 1 << 5;
pub const INCOMPLETE_SPLIT: u16 = 1 << 6;
pub const COMPRESSED: u16 = 1 << 7;

/// A posting tree's page has no line pointers. Its contents follow an upper bound for its rows.
pub const CONTENTS_AT: usize = HEADER_BYTES + 8;
pub const CONTENTS_BYTES_MAX: usize = SPECIAL - CONTENTS_AT;

pub(super) fn initialize(delta: &mut Delta, flags: u16) -> Result<()> {
    delta.push(Edit::Initialize { special_bytes: SPECIAL_BYTES })?;
    delta.set(RIGHT, NO_BLOCK)?;
    delta.set(FLAGS, flags)
}
