//! The special space of a hash index's pages, and its bitmap pages.

use silt_base::{Error, Result};

use crate::page::{Array, Field, HEADER_BYTES, NO_BLOCK, PAGE_BYTES};
use crate::redo::delta::Delta;
use crate::redo::edit::Edit;

const SPECIAL_BYTES: u8 = 16;
const SPECIAL: usize = PAGE_BYTES - SPECIAL_BYTES as usize;
/// A bucket's first page has none, and keeps here the highest bucket at the time of its last split.
pub const PREVIOUS: Field<u32> = Field::at(SPECIAL);
pub const NEXT: Field<u32> = Field::at(SPECIAL + 4);
pub const BUCKET: Field<u32> = Field::at(SPECIAL + 8);
pub const FLAGS: Field<u16> = Field::at(SPECIAL + 12);
const PAGE_KIND: Field<u16> = Field::at(SPECIAL + 14);
const HASH_PAGE: u16 = 0xFF80;
const NO_BUCKET: u32 = u32::MAX;

pub const UNUSED: u16 = 0;
pub const OVERFLOW: u16 = 1 << 0;
pub const PRIMARY: u16 = 1 << 1;
pub const BITMAP: u16 = 1 << 2;
pub const META: u16 = 1 << 3;
pub const BEING_SPLIT: u16 = 1 << 5;
pub const NEEDS_SPLIT_CLEANUP: u16 = 1 << 6;
pub const HAS_DEAD_TUPLES: u16 = 1 << 7;

pub const USABLE_BYTES: usize = SPECIAL - HEADER_BYTES;
const BITMAP_WORDS: Array<u16> = Array::at(HEADER_BYTES, USABLE_BYTES / 2);

pub(super) fn initialize_in_bucket(
    delta: &mut Delta,
    previous: u32,
    bucket: u32,
    flags: u16,
) -> Result<()> {
    delta.push(Edit::Initialize { special_bytes: SPECIAL_BYTES })?;
    delta.set(PREVIOUS, previous)?;
    delta.set(NEXT, NO_BLOCK)?;
    delta.set(BUCKET, bucket)?;
    delta.set(FLAGS, flags)?;
    delta.set(PAGE_KIND, HASH_PAGE)
}

pub(super) fn initialize(delta: &mut Delta, flags: u16) -> Result<()> {
    initialize_in_bucket(delta, NO_BLOCK, NO_BUCKET, flags)
}

/// A new bitmap says that every page is in use.
pub(super) fn build_bitmap(delta: &mut Delta, bytes: u16) -> Result<()> {
    static ALL_IN_USE: [u8; USABLE_BYTES] = [u8::MAX; USABLE_BYTES];
    let bitmap = ALL_IN_USE.get(..bytes.into());
    let bitmap = bitmap.ok_or_else(|| Error::damaged("its bitmap does not fit on a page"))?;
    initialize(delta, BITMAP)?;
    delta.write(HEADER_BYTES, bitmap)?;
    delta.end_contents_at(HEADER_BYTES + bitmap.len())
}

/// The word of a bitmap page that holds `bit`, and the bit's mask in it.
pub fn locate_bit(bit: u32) -> Result<(Field<u16>, u16)> {
    Ok((BITMAP_WORDS.element(bit / u16::BITS)?, 1 << (bit % u16::BITS)))
}
