//! A membership in object storage: a format byte and a postcard record.
//!
//! A timeline's first members are followed by its [`BranchRecord`], which Silt 0.2 passes over.

use silt_base::{Error, Membership, Result};

use crate::rows::BranchRecord;

const FORMAT_VERSION: u8 = 1;

pub fn encode(membership: &Membership, record: Option<&BranchRecord>) -> Vec<u8> {
    let mut object = postcard::to_extend(membership, vec![FORMAT_VERSION]).expect("plain data");
    object.extend(record.into_iter().flat_map(BranchRecord::encode));
    object
}

pub fn membership(object: &[u8]) -> Option<Membership> {
    postcard::from_bytes(object.strip_prefix(&[FORMAT_VERSION])?).ok()
}

pub fn branch_record(object: &[u8]) -> Result<Option<BranchRecord>> {
    match object.strip_prefix(&[FORMAT_VERSION]).map(postcard::take_from_bytes::<Membership>) {
        Some(Ok((_, []))) => Ok(None),
        Some(Ok((_, rest))) => BranchRecord::decode(rest).map(Some),
        _ => Err(Error::damaged("it is damaged, or of an unknown format")),
    }
}
