//! Tells one writer's WAL from another's at the same LSN, after the WAL itself is gone.

use serde::{Deserialize, Serialize};
use silt_base::checksum;

use crate::wal::operation::transaction;
use crate::wal::record::{Header, Manager};

/// A checksum of the last commit record and of every record since.
///
/// A commit record has its LSN, its transaction and its time to the microsecond, so no second writer
/// repeats it. Two WALs with one fingerprint at an LSN therefore agree before that commit too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint([u8; 4]);

impl From<Fingerprint> for u32 {
    fn from(fingerprint: Fingerprint) -> Self {
        Self::from_le_bytes(fingerprint.0)
    }
}

impl Fingerprint {
    /// As of the intact `record`. One that was unknown `before` it is known from the next commit on.
    pub fn after(before: Option<Self>, record: &[u8]) -> Option<Self> {
        let header = Header::decode(record).ok()?;
        let is_commit = header.manager == Manager::Transaction as u8
            && matches!(
                header.info & transaction::MASK,
                transaction::COMMIT | transaction::COMMIT_PREPARED
            );
        let before = if is_commit { Self::default() } else { before? };
        let both = [before.0, header.checksum.to_le_bytes()];
        // A CRC is linear, so two differences that cancel out would be too easy to come by.
        let mixed = checksum(both.as_flattened()).wrapping_mul(0x9E37_79B1);
        Some(Self(mixed.to_le_bytes()))
    }
}
