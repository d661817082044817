//! A membership in object storage: a format byte, a postcard record and a [`seal`].
//!
//! A timeline's first members have its [`BranchRecord`] before the seal. Silt 0.2 passes over both,
//! and writes neither.

use object_store::path::Path;
use silt_base::{Error, Generation, Membership, Result};
use silt_objects::seal;

use crate::rows::BranchRecord;

const FORMAT_VERSION: u8 = 1;

pub fn encode(path: &Path, membership: &Membership, record: Option<&BranchRecord>) -> Vec<u8> {
    let mut object = postcard::to_extend(membership, vec![FORMAT_VERSION]).expect("plain data");
    object.extend(record.into_iter().flat_map(BranchRecord::encode));
    seal::append(path, object)
}

/// Without a seal they get the lowest generation, so that whatever acceptors show outranks them.
pub fn first_members(path: &Path, object: &[u8]) -> Result<Membership> {
    Ok(match split(path, object)? {
        (sealed, Some(_)) => sealed,
        (unsealed, None) => Membership { generation: Generation(1), ..unsealed },
    })
}

/// It may have no seal, so the caller must check that it ends the change.
pub fn ending(path: &Path, object: &[u8]) -> Result<Membership> {
    Ok(split(path, object)?.0)
}

pub fn branch_record(path: &Path, object: &[u8]) -> Result<Option<BranchRecord>> {
    let (_, record) = split(path, object)?;
    record.filter(|bytes| !bytes.is_empty()).map(BranchRecord::decode).transpose()
}

/// The membership, and what lies between it and the seal if there is one.
fn split<'a>(path: &Path, object: &'a [u8]) -> Result<(Membership, Option<&'a [u8]>)> {
    let parse = |bytes: &'a [u8]| {
        let fields = bytes.strip_prefix(&[FORMAT_VERSION]);
        let parsed = fields.and_then(|it| postcard::take_from_bytes::<Membership>(it).ok());
        parsed.ok_or_else(|| Error::damaged("it is damaged, or of an unknown format"))
    };
    if let (unsealed, []) = parse(object)? {
        return Ok((unsealed, None));
    }
    let (membership, rest) = parse(seal::strip(path, object)?)?;
    Ok((membership, Some(rest)))
}
