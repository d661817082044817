//! The records that a compute's host adds after Postgres's shutdown checkpoint, for what Postgres
//! has written to its files and not to its WAL. `directory::StopLog` makes them. Three more say
//! what has become of the saved unlogged relations, and are written only from cluster version 7 on.

use serde::{Deserialize, Serialize};
use silt_base::{Error, Lsn, Result};

use crate::page::{NO_BLOCK, PAGE_BYTES};
use crate::wal::operation::xlog;
use crate::wal::record::{self, Manager, Record};
use crate::{Fork, RelationFile};

/// The forks that Postgres does not log for an unlogged relation.
pub const UNLOGGED_FORKS: [Fork; 3] = [Fork::Main, Fork::FreeSpace, Fork::Visibility];

/// This is a stored format: add variants only at the end.
#[derive(Debug, Serialize, Deserialize)]
pub enum StopRecord {
    /// Unlike `XLOG_FPI`, it leaves the page's LSN and the fork's length as they are.
    Page { relation: RelationFile, fork: Fork, block: u32, image: PageImage },
    /// With this compute's pages, storage has an unlogged relation whole. `blocks` are the lengths
    /// of its [`UNLOGGED_FORKS`], or `None` for one that does not exist.
    Relation { relation: RelationFile, blocks: [Option<u32>; 3], epoch: Lsn },
    /// All are saved. See [`crate::state::CleanStop`].
    Marker { epoch: Lsn },
    /// Comes before the first checkpoint of a compute that starts with the saved relations.
    Resumed { epoch: Lsn },
    /// Comes before that of a compute that starts without them.
    Emptied,
    /// An unlogged relation differs from what is saved. The library inside Postgres writes this one.
    Changed,
}

/// A whole page, which is encoded as an LZ4 block.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "serde_bytes::ByteBuf", try_from = "serde_bytes::ByteBuf")]
pub struct PageImage(pub Box<[u8; PAGE_BYTES]>);

impl From<PageImage> for serde_bytes::ByteBuf {
    fn from(image: PageImage) -> Self {
        lz4_flex::block::compress(&image.0[..]).into()
    }
}

impl TryFrom<serde_bytes::ByteBuf> for PageImage {
    type Error = &'static str;

    fn try_from(compressed: serde_bytes::ByteBuf) -> Result<Self, Self::Error> {
        let mut page = Box::new([0; PAGE_BYTES]);
        match lz4_flex::block::decompress_into(&compressed, &mut page[..]) {
            Ok(PAGE_BYTES) => Ok(Self(page)),
            _ => Err("it is not a whole page"),
        }
    }
}

impl StopRecord {
    pub fn decode(record: &Record) -> Result<Self> {
        match postcard::from_bytes(record.main) {
            Ok(Self::Page { block: NO_BLOCK, .. }) | Err(_) => {
                Err(Error::damaged("the record of a clean stop is malformed"))
            }
            Ok(decoded) => Ok(decoded),
        }
    }

    /// The whole record, to follow the one that begins at `last_start`.
    pub fn encode(&self, last_start: Lsn) -> Vec<u8> {
        let main = postcard::to_stdvec(self).expect("plain data can be encoded");
        record::plain(Manager::Xlog, xlog::CLEAN_STOP, last_start, &main)
    }

    /// A [`Self::Marker`] which also says that no saved index is in doubt: see
    /// [`crate::legacy::unlogged_indexes`]. Silt 0.2 passes over the word at its end and never writes
    /// it, but does store the length of a last record. So that length is part of the format.
    pub fn encode_vouching_marker(epoch: Lsn, last_start: Lsn) -> Vec<u8> {
        const WORD: [u8; 8] = *b"lossless";
        let main = postcard::to_stdvec(&(Self::Marker { epoch }, WORD));
        let main = main.expect("plain data can be encoded");
        record::plain(Manager::Xlog, xlog::CLEAN_STOP, last_start, &main)
    }
}
