//! What controllers keep in a [`members_object`]. A timeline's first members have its
//! [`BranchRecord`] as their appendix.

use object_store::path::Path;
use silt_base::{Generation, Membership, Result};
use silt_log_client::members_object::{self, decode};

use crate::rows::BranchRecord;

pub fn encode(path: &Path, membership: &Membership, record: Option<&BranchRecord>) -> Vec<u8> {
    members_object::encode(path, membership, &record.map(BranchRecord::encode).unwrap_or_default())
}

/// Without a seal they get the lowest generation, so that whatever acceptors show outranks them.
pub fn first_members(path: &Path, object: &[u8]) -> Result<Membership> {
    Ok(match decode(path, object)? {
        (sealed, Some(_)) => sealed,
        (unsealed, None) => Membership { generation: Generation(1), ..unsealed },
    })
}

/// It may have no seal, so the caller must check that it ends the change.
pub fn ending(path: &Path, object: &[u8]) -> Result<Membership> {
    Ok(decode(path, object)?.0)
}

pub fn branch_record(path: &Path, object: &[u8]) -> Result<Option<BranchRecord>> {
    let (_, record) = decode(path, object)?;
    record.filter(|bytes| !bytes.is_empty()).map(BranchRecord::decode).transpose()
}
