//! Replay of the records that change relation pages.

use bytes::Bytes;
use silt_base::{Error, Lsn, Result, Value};

use crate::PageId;
use crate::wal::record::Record;

/// Turns records into deltas. It keeps only buffers from one record to the next.
#[derive(Default)]
pub struct Translator {}

impl Translator {
    /// What `record` does to relation pages: one value for each page. Values are made as the
    /// iterator is consumed, so merely checking a record allocates nothing.
    pub fn translate(&mut self, record: &Record) -> Result<impl Iterator<Item = (PageId, Value)>> {
        if record.blocks.is_empty() {
            return Ok(std::iter::empty());
        }
        Err(Error::invalid(format_args!("{:?} records cannot be replayed", record.manager)))
    }
}

/// Applies `deltas`, oldest first, to a page. An absent page is all zeros.
pub fn replay(base: Option<&[u8]>, deltas: &[(Lsn, Bytes)]) -> Result<Bytes> {
    match (base, deltas) {
        (Some(base), []) => Ok(Bytes::copy_from_slice(base)),
        _ => Err(Error::invalid("unknown delta")),
    }
}
