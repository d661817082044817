//! The special space of a B-tree's pages, and its metapage.

use silt_base::Result;

use crate::page::{Field, HEADER_BYTES, PAGE_BYTES, Page};
use crate::reader::Reader;
use crate::redo::delta::Delta;
use crate::redo::edit::Edit;

const SPECIAL_BYTES: u8 = 16;
pub const SPECIAL: usize = PAGE_BYTES - SPECIAL_BYTES as usize;
pub const LEFT: Field<u32> = Field::at(SPECIAL);
pub const RIGHT: Field<u32> = Field::at(SPECIAL + 4);
const LEVEL: Field<u32> = Field::at(SPECIAL + 8);
pub const FLAGS: Field<u16> = Field::at(SPECIAL + 12);
pub const VACUUM_CYCLE: Field<u16> = Field::at(SPECIAL + 14);

/// Block zero is the metapage, so it can stand for no sibling.
pub const NO_SIBLING: u32 = 0;

pub const LEAF: u16 = 1 << 0;
pub const ROOT: u16 = 1 << 1;
pub const DELETED: u16 = 1 << 2;
pub const META: u16 = 1 << 3;
pub const HALF_DEAD: u16 = 1 << 4;
pub const HAS_GARBAGE: u16 = 1 << 6;
pub const INCOMPLETE_SPLIT: u16 = 1 << 7;
pub const HAS_FULL_XID: u16 = 1 << 8;

const META_MAGIC: Field<u32> = Field::at(HEADER_BYTES);
/// The version, the two roots with their levels, and a count of deleted pages.
const META_LOGGED_AT: usize = HEADER_BYTES + 4;
const META_LOGGED_BYTES: usize = 24;
/// Where searches begin: `btm_fastroot`.
pub const META_FAST_ROOT: Field<u32> = Field::at(HEADER_BYTES + 16);
/// `btm_root` and `btm_fastroot`, each with its level.
pub const META_ROOTS: [(Field<u32>, Field<u32>); 2] = [
    (Field::at(HEADER_BYTES + 8), Field::at(HEADER_BYTES + 12)),
    (META_FAST_ROOT, Field::at(HEADER_BYTES + 20)),
];
const META_OBSOLETE_ROW_COUNT: Field<f64> = Field::at(HEADER_BYTES + 32);
const META_MAY_DEDUPLICATE: Field<u8> = Field::at(HEADER_BYTES + 40);
const META_END: usize = HEADER_BYTES + 48;
const BTREE_MAGIC: u32 = 0x0005_3162;

/// A page's place in the tree. Leaves are level zero.
#[derive(Clone, Copy)]
pub struct Place {
    pub left: u32,
    pub right: u32,
    pub level: u32,
}

impl Place {
    /// Makes an empty page here.
    pub(super) fn initialize(self, delta: &mut Delta, flags: u16) -> Result<()> {
        delta.push(Edit::Initialize { special_bytes: SPECIAL_BYTES })?;
        delta.set(LEFT, self.left)?;
        delta.set(RIGHT, self.right)?;
        delta.set(LEVEL, self.level)?;
        delta.set(FLAGS, flags | level_flag(self.level))
    }
}

pub fn level_flag(level: u32) -> u16 {
    if level == 0 { LEAF } else { 0 }
}

/// Whether it is the leftmost page of `level`.
pub fn begins_level(page: &Page, level: u32) -> bool {
    (page.get(LEFT), page.get(LEVEL), page.get(FLAGS) & DELETED) == (NO_SIBLING, level, 0)
}

/// Every page but the last of its level begins with an upper bound for its keys.
pub fn first_data_slot(page: &Page) -> u16 {
    if page.get(RIGHT) == NO_SIBLING { 1 } else { 2 }
}

pub(super) fn build_meta(delta: &mut Delta, mut data: Reader) -> Result<()> {
    delta.push(Edit::Initialize { special_bytes: SPECIAL_BYTES })?;
    delta.set(FLAGS, META)?;
    delta.set(META_MAGIC, BTREE_MAGIC)?;
    delta.write(META_LOGGED_AT, data.take(META_LOGGED_BYTES)?)?;
    delta.set(META_OBSOLETE_ROW_COUNT, -1.0)?;
    delta.set(META_MAY_DEDUPLICATE, data.u8()?)?;
    delta.end_contents_at(META_END)
}
