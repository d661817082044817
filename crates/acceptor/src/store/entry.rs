//! What the journal records. Changing any of it, or a type inside it, needs a new format number.

use std::ops::Range;

use serde::{Deserialize, Serialize, Serializer};
use silt_base::{Error, Lsn, Result};
use silt_consensus::dates::{Arrival, Stamp};
use silt_consensus::{DiskWatermark, Record};

use super::LogId;

#[derive(Debug, Serialize, Deserialize)]
pub enum Entry<'a> {
    /// A process started or woke from a long stop, and its sequence goes on from here.
    Boot { first_sequence: u64 },
    /// How far a peer's disk was seen to have come.
    Witness(DiskWatermark),
    /// A step of the log's rules. Only an append of a release that made no stamps has bytes.
    Record {
        id: LogId,
        record: Record,
        #[serde(serialize_with = "as_bytes")]
        bytes: &'a [u8],
    },
    /// An [`Entry::Rewrite`] of a release that made no stamps.
    UnstampedRewrite {
        id: LogId,
        start: Lsn,
        #[serde(serialize_with = "as_bytes")]
        bytes: &'a [u8],
    },
    /// Log below `position` may be in object storage. Zero says that none is left there.
    Offloaded { id: LogId, position: Lsn },
    /// A [`Record::Append`], and when it came.
    Append {
        id: LogId,
        record: Record,
        arrival: Arrival,
        #[serde(serialize_with = "as_bytes")]
        bytes: &'a [u8],
    },
    /// A new copy of log that is already held, in place of one that is damaged or pins a segment.
    Rewrite {
        id: LogId,
        start: Lsn,
        stamps: Vec<Stamp>,
        #[serde(serialize_with = "as_bytes")]
        bytes: &'a [u8],
    },
}

impl<'a> Entry<'a> {
    pub fn decode(bytes: &'a [u8]) -> Result<Self> {
        postcard::from_bytes(bytes).map_err(|_| Error::damaged("a journal entry makes no sense"))
    }

    /// The stretch of `wanted`'s log that this entry carries, if any.
    pub fn log_of(&self, wanted: LogId) -> Option<(Range<Lsn>, &'a [u8])> {
        match *self {
            Self::Record { id, record: Record::Append { start, .. }, bytes }
            | Self::Append { id, record: Record::Append { start, .. }, bytes, .. }
            | Self::UnstampedRewrite { id, start, bytes }
            | Self::Rewrite { id, start, bytes, .. }
                if id == wanted =>
            {
                Some((start..start + bytes.len() as u64, bytes))
            }
            _ => None,
        }
    }

    /// The stamps of the log that it carries, which ends at `end`.
    pub fn stamps(self, end: Lsn) -> Vec<Stamp> {
        match self {
            Self::Append { record: Record::Append { commit, .. }, arrival, .. } => {
                // What was committed before it came here was saved by others, at an earlier time.
                vec![Stamp { end: commit, arrival: Arrival::Unknown }, Stamp { end, arrival }]
            }
            Self::Rewrite { stamps, .. } => stamps,
            _ => vec![Stamp { end, arrival: Arrival::Unstamped }],
        }
    }
}

/// Serde would otherwise write a slice one byte at a time.
fn as_bytes<S: Serializer>(bytes: &[u8], to: S) -> Result<S::Ok, S::Error> {
    to.serialize_bytes(bytes)
}
