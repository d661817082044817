//! The records that keep logical replication slots, which Postgres has only in files.
//!
//! They have the type of a clean stop's records, and a first byte that none of those has. The library
//! inside Postgres writes both kinds, and a start writes `Dropped` for each slot that it leaves out.
//!
//! | First byte | Then |
//! |---|---|
//! | 0x40 | the length of the slot's `state` file in four bytes, that file, and the snapshot at its `restart_lsn` if there is one |
//! | 0x41 | the name of a slot that is dropped |

use silt_base::{Error, Lsn, Result};

use crate::reader::Reader;
use crate::wal::operation::xlog;
use crate::wal::record::{self, Manager, Record};

const SAVED: u8 = 0x40;
const DROPPED: u8 = 0x41;
/// `NAMEDATALEN`.
const NAME_BYTES: usize = 64;
/// Over twice what any version's `state` file has.
const STATE_BYTES_MAX: usize = 512;
/// Room for a million transactions that changed the catalog.
pub const SLOT_SNAPSHOT_BYTES_MAX: usize = 4 << 20;

#[derive(Debug)]
pub enum SlotRecord<'a> {
    /// Without `snapshot`, a restarted slot would skip the transactions that commit before decoding
    /// has built a new one.
    Saved {
        state: SlotState<'a>,
        snapshot: &'a [u8],
    },
    Dropped {
        name: &'a str,
    },
}

/// A `ReplicationSlotOnDisk`, and the fields of it that storage needs. All versions have those alike.
#[derive(Debug)]
pub struct SlotState<'a> {
    pub file: &'a [u8],
    pub name: &'a str,
    /// Whether it outlasts its session. One that is still being created does not.
    pub is_persistent: bool,
    /// Zero until the slot has reserved WAL.
    pub restart_lsn: Lsn,
    pub is_invalidated: bool,
}

impl<'a> SlotRecord<'a> {
    /// `None` if `record`, which has Silt's own type, is a clean stop's.
    pub fn decode(record: &Record<'a>) -> Result<Option<Self>> {
        let reader = &mut Reader::new(record.main);
        Ok(match reader.u8()? {
            SAVED => {
                let length = reader.u32()? as usize;
                let (state, snapshot) = (SlotState::decode(reader.take(length)?)?, reader.rest());
                if length > STATE_BYTES_MAX || snapshot.len() > SLOT_SNAPSHOT_BYTES_MAX {
                    return Err(Error::damaged("the record of a replication slot is too long"));
                }
                Some(Self::Saved { state, snapshot })
            }
            DROPPED => Some(Self::Dropped { name: decode_name(reader.rest())? }),
            _ => None,
        })
    }

    /// The whole record of a [`Self::Dropped`], to follow the one that begins at `last_start`.
    pub fn encode_dropped(name: &str, last_start: Lsn) -> Vec<u8> {
        let main = [&[DROPPED], name.as_bytes()].concat();
        record::plain(Manager::Xlog, xlog::CLEAN_STOP, last_start, &main)
    }
}

impl<'a> SlotState<'a> {
    fn decode(file: &'a [u8]) -> Result<Self> {
        const HEADER_BYTES: usize = 16;
        const PERSISTENT: u32 = 0;
        let reader = &mut Reader::new(file);
        let name = decode_name(reader.skip(HEADER_BYTES)?.take(NAME_BYTES)?)?;
        let (_database, persistency, _xmins) = (reader.u32()?, reader.u32()?, reader.u64()?);
        let (restart_lsn, is_invalidated) = (Lsn(reader.u64()?), reader.u64()? != 0);
        Ok(Self {
            file,
            name,
            is_persistent: persistency == PERSISTENT,
            restart_lsn,
            is_invalidated,
        })
    }
}

/// It becomes a part of a path, so it must be one that Postgres allows.
fn decode_name(padded: &[u8]) -> Result<&str> {
    let name = padded.split(|byte| *byte == 0).next().unwrap_or_default();
    let is_allowed = |byte: &u8| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_');
    let is_valid = (1..NAME_BYTES).contains(&name.len()) && name.iter().all(is_allowed);
    let name = str::from_utf8(name).ok().filter(|_| is_valid);
    name.ok_or_else(|| Error::damaged("a replication slot has a malformed name"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slots_name_cannot_leave_its_directory() {
        assert_eq!(decode_name(b"feed_2\0junk"), Ok("feed_2"));
        for name in ["", "..", "a/b", "a.tmp", "Feed", &"a".repeat(NAME_BYTES)] {
            assert!(decode_name(name.as_bytes()).is_err(), "{name}");
        }
    }
}
