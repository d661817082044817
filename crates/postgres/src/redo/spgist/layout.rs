//! The pages and tuples of an SP-GiST index.

use silt_base::{Error, Result};

use crate::page::{Field, PAGE_BYTES, Tid};
use crate::reader::Reader;
use crate::redo::delta::Delta;
use crate::redo::edit::Edit;

const SPECIAL_BYTES: u8 = 8;
const SPECIAL: usize = PAGE_BYTES - SPECIAL_BYTES as usize;
const FLAGS: Field<u16> = Field::at(SPECIAL);
pub const REDIRECT_COUNT: Field<u16> = Field::at(SPECIAL + 2);
pub const PLACEHOLDER_COUNT: Field<u16> = Field::at(SPECIAL + 4);
const PAGE_KIND: Field<u16> = Field::at(SPECIAL + 6);
const SPGIST_PAGE: u16 = 0xFF82;

pub const INNER: u16 = 0;
pub const LEAF: u16 = 1 << 2;
const NULLS: u16 = 1 << 3;

/// Every tuple begins with two bits of state. Except in an inner tuple, the rest is its size.
pub const STATE_AND_SIZE: Field<u32> = Field::at(0);
pub const STATE_BITS: u32 = 2;
pub const STATE_MASK: u32 = (1 << STATE_BITS) - 1;
pub const REDIRECT: u32 = 1;
pub const DEAD: u32 = 2;
pub const PLACEHOLDER: u32 = 3;

/// The slot of the next leaf in the chain, and two flags above it.
pub const LEAF_NEXT: Field<u16> = Field::at(4);
pub const LEAF_NEXT_MASK: u16 = 0x3FFF;

pub const STAND_IN_TARGET: Field<Tid> = Field::at(6);
pub const STAND_IN_XID: Field<u32> = Field::at(12);
pub const STAND_IN_BYTES: usize = 16;

/// An inner tuple is this header, a prefix, and its nodes, each of which is an index tuple.
pub const INNER_HEADER_BYTES: usize = 8;
pub const INNER_PREFIX_BYTES: Field<u16> = Field::at(2);
const INNER_SIZE: Field<u16> = Field::at(4);

/// Rows without a key have a tree of their own.
pub fn nulls_flag(stores_nulls: bool) -> u16 {
    if stores_nulls { NULLS } else { 0 }
}

pub fn initialize_if(is_new: bool, delta: &mut Delta, flags: u16) -> Result<()> {
    if is_new {
        delta.push(Edit::Initialize { special_bytes: SPECIAL_BYTES })?;
        delta.set(FLAGS, flags)?;
        delta.set(PAGE_KIND, SPGIST_PAGE)?;
    }
    Ok(())
}

pub fn read_leaf<'a>(reader: &mut Reader<'a>) -> Result<&'a [u8]> {
    let size = STATE_AND_SIZE.read(reader.rest())? >> STATE_BITS;
    take_tuple(reader, size as usize)
}

pub fn read_inner<'a>(reader: &mut Reader<'a>) -> Result<&'a [u8]> {
    let size = INNER_SIZE.read(reader.rest())?;
    take_tuple(reader, size.into())
}

/// Any tuple has room for the stand-in that may replace it.
fn take_tuple<'a>(reader: &mut Reader<'a>, size: usize) -> Result<&'a [u8]> {
    if size < STAND_IN_BYTES {
        return Err(Error::damaged("an SP-GiST tuple is too short"));
    }
    reader.take(size)
}
