//! Leaf tuples: a key with one row, or a *posting list*, which is a key with several.
//!
//! A posting list keeps its rows after its key, and uses the header's row address to say where
//! they begin and how many they are.

use std::ops::Range;

use arrayvec::ArrayVec;
use silt_base::{Error, Result};

use crate::page::{Scalar, Tid, aligned};
use crate::redo::index_tuple::{HEADER_BYTES, INFO, SIZE_MASK, TID};

/// In [`INFO`]: the header's row address means something else.
pub const TID_REPURPOSED: u16 = 0x2000;
/// In the slot of a repurposed address.
const IS_POSTING: u16 = 0x2000;
const COUNT_MASK: u16 = 0x0FFF;

/// Where the parts of a leaf tuple lie in it.
pub struct Parts {
    /// With the header.
    pub key: Range<usize>,
    pub rows: Range<usize>,
}

impl Parts {
    pub fn of(tuple: &[u8]) -> Result<Self> {
        let (tid, info) = (TID.read(tuple)?, INFO.read(tuple)?);
        let parts = if info & TID_REPURPOSED != 0 && tid.slot & IS_POSTING != 0 {
            let start = tid.block as usize;
            let end = start + usize::from(tid.slot & COUNT_MASK) * Tid::BYTES;
            Self { key: 0..start, rows: start..end }
        } else {
            Self { key: 0..usize::from(info & SIZE_MASK), rows: 0..Tid::BYTES }
        };
        if parts.key.end < HEADER_BYTES || parts.key.end.max(parts.rows.end) > tuple.len() {
            return Err(Error::damaged("a B-tree tuple's parts do not lie within it"));
        }
        Ok(parts)
    }
}

/// Puts `row` at `index` of a posting list. The list keeps its size: its last row is returned.
pub fn displace(tuple: &mut [u8], index: u16, row: Tid) -> Result<Tid> {
    let rows = Parts::of(tuple)?.rows;
    let from_index = tuple[rows].get_mut(usize::from(index) * Tid::BYTES..);
    let Some(rows) = from_index.filter(|rows| index > 0 && !rows.is_empty()) else {
        return Err(Error::damaged("a posting list is split outside its rows"));
    };
    rows.rotate_right(Tid::BYTES);
    let last = TID.read(rows)?;
    TID.write(rows, row)?;
    Ok(last)
}

/// Builds a leaf tuple from a key and its rows.
#[derive(Default)]
pub struct Builder {
    bytes: ArrayVec<u8, { SIZE_MASK as usize }>,
    key_bytes: usize,
}

impl Builder {
    pub fn start(&mut self, key: &[u8]) -> Result<()> {
        self.bytes.clear();
        self.key_bytes = key.len();
        self.extend(key)
    }

    pub fn extend(&mut self, rows: &[u8]) -> Result<()> {
        let too_long = |_| Error::damaged("a posting list outgrows its page");
        self.bytes.try_extend_from_slice(rows).map_err(too_long)
    }

    pub fn finish(&mut self) -> Result<&[u8]> {
        let rows = &self.bytes[self.key_bytes..];
        let (tid, repurposed) = match rows.len() / Tid::BYTES {
            0 => return Err(Error::damaged("a posting list is left without rows")),
            1 => {
                let row = TID.read(rows)?;
                self.bytes.truncate(self.key_bytes);
                (row, 0)
            }
            count => {
                let padding = aligned(self.bytes.len()) - self.bytes.len();
                self.extend(&[0; 8][..padding])?;
                let slot = count as u16 | IS_POSTING;
                (Tid { block: self.key_bytes as u32, slot }, TID_REPURPOSED)
            }
        };
        let size = self.bytes.len() as u16;
        TID.write(&mut self.bytes, tid)?;
        INFO.update(&mut self.bytes, |info| {
            info & !(SIZE_MASK | TID_REPURPOSED) | repurposed | size
        })?;
        Ok(&self.bytes)
    }
}
