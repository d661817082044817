//! How far each replication origin has come.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use silt_base::{Error, Result, checksum};

/// Bounds what one commit makes ingest write. A compute has room for ten new ones, unless its host allows more.
const ORIGINS_MAX: usize = 1024;
/// `InvalidRepOriginId` and `DoNotReplicateId`.
const UNTRACKED: [u16; 2] = [0, u16::MAX];
const REPLICATION_STATE_MAGIC: u32 = 0x1257_DADE;

/// The remote LSN of each, by its id.
///
/// Invariant: it is what the writer's Postgres has in memory, which logs the drop of no other origin.
/// So it is absent until the first checkpoint of a compute that is given it, unless an import brings it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origins(BTreeMap<u16, u64>);

/// What a record does to one origin's progress.
#[derive(Clone, Copy, Debug)]
pub enum Progress {
    Advance(u64),
    /// It may go back.
    Set(u64),
    Drop,
}

impl Origins {
    /// Returns whether anything has changed.
    pub fn apply(&mut self, origin: u16, progress: Progress) -> bool {
        let before = self.0.get(&origin).copied();
        if UNTRACKED.contains(&origin) || before.is_none() && self.count() >= ORIGINS_MAX {
            return false;
        }
        match progress {
            Progress::Advance(lsn) => self.0.insert(origin, lsn.max(before.unwrap_or(0))),
            Progress::Set(lsn) => self.0.insert(origin, lsn),
            Progress::Drop => self.0.remove(&origin),
        };
        self.0.get(&origin) != before.as_ref()
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Room for these and for `spare` more, as far as their progress can be kept.
    pub fn slots_with(&self, spare: usize) -> usize {
        (self.count() + spare).min(ORIGINS_MAX)
    }

    /// `replorigin_checkpoint`: a magic number, each `ReplicationStateOnDisk`, and a checksum.
    pub fn file(&self) -> Vec<u8> {
        let mut file = Vec::from(REPLICATION_STATE_MAGIC.to_le_bytes());
        for (&origin, &remote_lsn) in &self.0 {
            file.extend([origin.into(), remote_lsn].map(u64::to_le_bytes).as_flattened());
        }
        file.extend(checksum(&file).to_le_bytes());
        file
    }

    /// Those in Postgres's own [`Self::file`] that have made any progress.
    pub fn of_file(file: &[u8]) -> Result<Self> {
        let states = || {
            let (body, sum) = file.split_last_chunk()?;
            let states = body.strip_prefix(&REPLICATION_STATE_MAGIC.to_le_bytes())?;
            let (states, rest) = states.as_chunks::<16>();
            (rest.is_empty() && checksum(body).to_le_bytes() == *sum).then_some(states)
        };
        let mut origins = Self::default();
        for state in states().ok_or_else(|| Error::invalid("it is damaged"))? {
            let state = u128::from_le_bytes(*state);
            let (origin, remote_lsn) = (state as u16, (state >> 64) as u64);
            if remote_lsn == 0 {
                continue;
            }
            if origins.count() == ORIGINS_MAX {
                return Err(Error::invalid(format_args!(
                    "over {ORIGINS_MAX} replication origins have made progress: drop some"
                )));
            }
            origins.apply(origin, Progress::Set(remote_lsn));
        }
        Ok(origins)
    }
}
