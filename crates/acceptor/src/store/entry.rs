//! What the journal records. Changing any of it, or a type inside it, needs a new format number.

use std::ops::Range;

use serde::{Deserialize, Serialize, Serializer};
use silt_base::{Error, Lsn, Result};
use silt_consensus::{DiskWatermark, Record};

use super::LogId;

#[derive(Debug, Serialize, Deserialize)]
pub enum Entry<'a> {
    /// A process started or woke from a long stop, and its sequence goes on from here.
    Boot { first_sequence: u64 },
    /// How far a peer's disk was seen to have come.
    Witness(DiskWatermark),
    /// A step of the log's rules. Only an append has bytes.
    Record {
        id: LogId,
        record: Record,
        #[serde(serialize_with = "as_bytes")]
        bytes: &'a [u8],
    },
    /// A new copy of log that is already held, in place of one that is damaged or pins a segment.
    Rewrite {
        id: LogId,
        start: Lsn,
        #[serde(serialize_with = "as_bytes")]
        bytes: &'a [u8],
    },
    /// Log below `position` may be in object storage. Zero says that none is left there.
    Offloaded { id: LogId, position: Lsn },
}

impl<'a> Entry<'a> {
    pub fn decode(bytes: &'a [u8]) -> Result<Self> {
        postcard::from_bytes(bytes).map_err(|_| Error::damaged("a journal entry makes no sense"))
    }

    /// The stretch of `wanted`'s log that this entry carries, if any.
    pub fn log_of(&self, wanted: LogId) -> Option<(Range<Lsn>, &'a [u8])> {
        match *self {
            Self::Record { id, record: Record::Append { start, .. }, bytes }
            | Self::Rewrite { id, start, bytes }
                if id == wanted =>
            {
                Some((start..start + bytes.len() as u64, bytes))
            }
            _ => None,
        }
    }
}

/// Serde would otherwise write a slice one byte at a time.
fn as_bytes<S: Serializer>(bytes: &[u8], to: S) -> Result<S::Ok, S::Error> {
    to.serialize_bytes(bytes)
}
