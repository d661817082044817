//! One whole log record, decoded without copying.
//!
//! A record is a fixed header, a directory that describes its parts, and then the parts in the
//! directory's order: each block's image and data, and last the main data.

mod directory;
mod image;
mod manager;
mod pglz;
#[cfg(test)]
mod tests;

use bytes::BufMut;
use silt_base::{Error, Lsn, PostgresVersion, Result};

pub(super) use self::directory::{TAG_MAIN_LONG, TAG_ORIGIN};
pub use self::image::{Compression, Image};
pub use self::manager::Manager;
use crate::PageId;
use crate::legacy::ClockError;
use crate::reader::Reader;

/// The length of the header that begins every record.
pub const HEADER_BYTES: usize = 24;
/// Block ids are below this.
const BLOCKS_MAX: usize = 33;
/// Two bytes that Postgres does not use.
const PADDING_AT: usize = 18;
/// The checksum is the header's last field.
pub(super) const CHECKSUM_AT: usize = 20;
/// The rest of the header's `info` holds flags that replay has no use for.
const OPERATION_MASK: u8 = 0xF0;

/// The fixed start of a record, as it is: nothing in it has been checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    /// Of the whole record, with this header and without padding.
    pub length: u32,
    pub xid: u32,
    /// Where the record before this one begins.
    pub previous: Lsn,
    pub info: u8,
    pub manager: u8,
    pub checksum: u32,
}

/// A record of no transaction that has only `main`, to follow the one that begins at `previous`.
pub(crate) fn plain(manager: Manager, info: u8, previous: Lsn, main: &[u8]) -> Vec<u8> {
    let directory = match u8::try_from(main.len()) {
        Ok(length) => vec![directory::TAG_MAIN_SHORT, length],
        Err(_) => [&[TAG_MAIN_LONG][..], &(main.len() as u32).to_le_bytes()].concat(),
    };
    let length = (HEADER_BYTES + directory.len() + main.len()) as u32;
    let header = Header { length, xid: 0, previous, info, manager: manager as u8, checksum: 0 };
    let mut record = [&header.encode()[..], &directory, main].concat();
    let header = Header { checksum: checksum(&record), ..header };
    record[..HEADER_BYTES].copy_from_slice(&header.encode());
    record
}

impl Header {
    /// Reads the first [`HEADER_BYTES`] of `bytes`.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let mut reader = Reader::new(bytes);
        Ok(Self {
            length: reader.u32()?,
            xid: reader.u32()?,
            previous: Lsn(reader.u64()?),
            info: reader.u8()?,
            manager: reader.u8()?,
            checksum: reader.skip(2)?.u32()?,
        })
    }

    pub fn encode(&self) -> [u8; HEADER_BYTES] {
        let mut bytes = [0; HEADER_BYTES];
        let mut rest = &mut bytes[..];
        rest.put_u32_le(self.length);
        rest.put_u32_le(self.xid);
        rest.put_u64_le(self.previous.0);
        rest.put_slice(&[self.info, self.manager, 0, 0]);
        rest.put_u32_le(self.checksum);
        bytes
    }
}

/// The checksum that belongs in the header of `record`.
pub fn checksum(record: &[u8]) -> u32 {
    let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc32Iscsi);
    digest.update(record.get(HEADER_BYTES..).unwrap_or_default());
    digest.update(record.get(..CHECKSUM_AT).unwrap_or_default());
    digest.finalize() as u32
}

/// Whether `bytes` are exactly one record, with the length and checksum that its header states.
pub fn is_intact(bytes: &[u8]) -> bool {
    Header::decode(bytes).is_ok_and(|header| {
        header.length as usize == bytes.len() && header.checksum == checksum(bytes)
    })
}

/// A page that a record changes.
#[derive(Clone, Copy, Debug)]
pub struct Block<'a> {
    /// Tells the page's role in the record. Ids ascend, and may have gaps.
    pub id: u8,
    pub page: PageId,
    /// Whether the record builds the page from nothing.
    pub will_initialize: bool,
    pub image: Option<Image<'a>>,
    pub data: &'a [u8],
}

/// A record whose parts have been found. What they mean depends on `manager` and `operation`.
#[derive(Clone, Debug)]
pub struct Record<'a> {
    /// Of the Postgres that wrote it.
    pub version: PostgresVersion,
    /// The transaction or subtransaction that wrote it, or zero.
    pub xid: u32,
    pub manager: Manager,
    /// The high four bits of the header's `info`, in place.
    pub operation: u8,
    /// The replication origin, or zero.
    pub origin: u16,
    /// Means something only in a commit.
    pub clock_error: ClockError,
    /// On the heap: room for the most that there can be would be copied with every record.
    pub blocks: Vec<Block<'a>>,
    pub main: &'a [u8],
}

impl<'a> Record<'a> {
    /// Checks and decodes `bytes`: one record, without page headers or padding.
    pub fn decode(version: PostgresVersion, bytes: &'a [u8]) -> Result<Self> {
        if !is_intact(bytes) {
            return Err(Error::damaged("a log record has the wrong length or checksum"));
        }
        Self::decode_intact(version, bytes)
    }

    /// Like [`Record::decode`], for a caller that has already asked [`is_intact`].
    pub fn decode_intact(version: PostgresVersion, bytes: &'a [u8]) -> Result<Self> {
        let header = Header::decode(bytes)?;
        let mut record = Self {
            version,
            xid: header.xid,
            manager: Manager::from_id(header.manager)?,
            operation: header.info & OPERATION_MASK,
            origin: 0,
            clock_error: ClockError(Reader::new(bytes).skip(PADDING_AT)?.u16()?),
            blocks: Vec::new(),
            main: &[],
        };
        directory::find_parts(&bytes[HEADER_BYTES..], &mut record)
            .map_err(|error| error.context(format_args!("a {:?} record", record.manager)))?;
        Ok(record)
    }

    pub fn block(&self, id: u8) -> Option<&Block<'a>> {
        self.blocks.iter().find(|block| block.id == id)
    }
}
