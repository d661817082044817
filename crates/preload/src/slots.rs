//! Turns Postgres's changes to the files of its replication slots into WAL, and refuses the slots that
//! a tenant may not have. `postgres/src/wal/effect/slots.rs` describes the records.

use std::ffi::CStr;
use std::io;
use std::sync::atomic::Ordering::Relaxed;

use silt_preload_protocol::SlotControl;

use crate::path::SLOTS_DIRECTORY;

/// Postgres would load any library that a slot names.
const PLUGINS: [&[u8]; 3] = [b"pgoutput", b"test_decoding", b"wal2json"];

const SAVED: u8 = 0x40;
const DROPPED: u8 = 0x41;
/// Places in `ReplicationSlotOnDisk`, which are the same in every version.
const DATABASE_AT: usize = 80;
const RESTART_LSN_AT: usize = 96;
const PLUGIN_AT: usize = 129;

/// What a `rename` does to a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change<'a> {
    /// Its first `state` file is put in a directory that does not have the slot's name yet.
    Begun {
        directory: &'a str,
    },
    /// That directory gets the name.
    Created,
    Saved,
    Dropped {
        name: &'a str,
    },
}

/// Why a slot cannot be saved.
pub type Refusal = &'static CStr;

impl<'a> Change<'a> {
    /// `to` is the new name.
    pub fn of(to: &'a str) -> Option<Self> {
        let inside = to.strip_prefix(SLOTS_DIRECTORY)?.strip_prefix('/')?;
        Some(match (inside.strip_suffix("/state"), inside.strip_suffix(".tmp")) {
            (Some(slot), _) if slot.ends_with(".tmp") => {
                Self::Begun { directory: to.strip_suffix("/state")? }
            }
            (Some(_), _) => Self::Saved,
            (None, Some(name)) => Self::Dropped { name },
            (None, None) => Self::Created,
        })
    }

    /// The record that must be saved before `from` is renamed, if any.
    pub fn record(self, from: &str, control: &SlotControl) -> Result<Option<Vec<u8>>, Refusal> {
        let unreadable = |_| c"the files of the replication slot cannot be read";
        match self {
            Self::Begun { .. } => {
                let state = std::fs::read(from).map_err(unreadable)?;
                if state.get(DATABASE_AT..DATABASE_AT + 4) == Some(&[0; 4]) {
                    Err(c"Silt has only logical replication slots, and no physical ones")
                } else if names().len() >= control.slots_max.load(Relaxed) as usize {
                    Err(c"all replication slots are in use")
                } else {
                    Ok(None)
                }
            }
            Self::Created | Self::Saved => {
                let path = if self == Self::Saved { from } else { &format!("{from}/state") };
                let state = std::fs::read(path).map_err(unreadable)?;
                check_plugin(&state)?;
                let snapshot = read_snapshot(&state).map_err(unreadable)?;
                if snapshot.len() > control.snapshot_bytes_max.load(Relaxed) as usize {
                    return Err(c"the snapshot of the replication slot is too large");
                }
                let length = (state.len() as u32).to_le_bytes();
                Ok(Some([&[SAVED][..], &length, &state, &snapshot].concat()))
            }
            Self::Dropped { name } => Ok(Some([&[DROPPED], name.as_bytes()].concat())),
        }
    }
}

/// Of the slots that exist.
pub fn names() -> Vec<String> {
    let entries = std::fs::read_dir(SLOTS_DIRECTORY).into_iter().flatten().flatten();
    let names = entries.filter_map(|entry| entry.file_name().into_string().ok());
    names.filter(|name| !name.contains('.')).collect()
}

/// Postgres saves a new slot with its plugin's name before it loads that.
fn check_plugin(state: &[u8]) -> Result<(), Refusal> {
    let name = state.get(PLUGIN_AT..).and_then(|rest| rest.split(|byte| *byte == 0).next());
    match name {
        Some(name) if name.is_empty() || PLUGINS.contains(&name) => Ok(()),
        _ => Err(c"Silt allows only the output plugins pgoutput, test_decoding and wal2json"),
    }
}

/// The one at the slot's `restart_lsn`. A new slot has none yet, and needs none.
fn read_snapshot(state: &[u8]) -> io::Result<Vec<u8>> {
    let lsn = state.get(RESTART_LSN_AT..).and_then(<[u8]>::first_chunk);
    let lsn = u64::from_le_bytes(*lsn.ok_or(io::ErrorKind::InvalidData)?);
    match std::fs::read(format!("pg_logical/snapshots/{:X}-{:X}.snap", lsn >> 32, lsn as u32)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        read => read,
    }
}

/// Whether Postgres may write WAL. It may not in recovery, nor during its shutdown checkpoint.
pub fn is_in_production() -> io::Result<bool> {
    const STATE_AT: usize = 16;
    const IN_PRODUCTION: [u8; 4] = 6u32.to_le_bytes();
    let control = std::fs::read("global/pg_control")?;
    Ok(control.get(STATE_AT..STATE_AT + 4) == Some(&IN_PRODUCTION))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_rename_of_a_slots_file_is_recognized() {
        for (to, change) in [
            ("pg_replslot/a.tmp/state", Some(Change::Begun { directory: "pg_replslot/a.tmp" })),
            ("pg_replslot/a", Some(Change::Created)),
            ("pg_replslot/state", Some(Change::Created)),
            ("pg_replslot/state/state", Some(Change::Saved)),
            ("pg_replslot/a.tmp", Some(Change::Dropped { name: "a" })),
            ("pg_logical/snapshots/0-1.snap", None),
        ] {
            assert_eq!(Change::of(to), change, "{to}");
        }
    }
}
