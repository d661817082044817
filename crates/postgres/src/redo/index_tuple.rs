//! The header that the tuples of B-tree, hash, GIN and GiST indexes share.

use silt_base::{Error, Result};

use super::delta::Delta;
use super::edit::Edit;
use crate::page::{Field, Tid};
use crate::reader::Reader;

/// The row or the child page that the tuple leads to, unless the access method says otherwise.
pub(super) const TID: Field<Tid> = Field::at(0);
/// The tuple's size, and flags above it.
pub(super) const INFO: Field<u16> = Field::at(6);
pub(super) const SIZE_MASK: u16 = 0x1FFF;
pub(super) const HEADER_BYTES: usize = 8;

/// Takes one tuple, by the size that it states.
pub(super) fn read<'a>(reader: &mut Reader<'a>) -> Result<&'a [u8]> {
    let size = usize::from(INFO.read(reader.rest())? & SIZE_MASK);
    if size < HEADER_BYTES {
        return Err(Error::damaged("an index tuple is shorter than its header"));
    }
    reader.take(size)
}

/// Appends to the page each tuple that `reader` has left.
pub(super) fn append_all(delta: &mut Delta, mut reader: Reader) -> Result<()> {
    while !reader.is_empty() {
        delta.push(Edit::AppendItem(read(&mut reader)?))?;
    }
    Ok(())
}
