//! Turns one postcard row into a CBOR row of cluster version 1.

use serde::Serialize;
use serde::de::DeserializeOwned;
use silt_base::{Error, Result};

use super::shapes::*;
use crate::rows::encode;

/// `None` if the value is not in one of the two postcard formats.
pub fn convert(key: &str, value: &[u8]) -> Result<Option<Vec<u8>>> {
    let Some((2 | 3, body)) = value.split_first() else { return Ok(None) };
    let table = key.split('/').next().unwrap_or_default();
    let damaged = || Error::damaged(format_args!("no earlier release wrote the row {key} so"));
    convert_body(table, body).ok_or_else(damaged).map(Some)
}

fn convert_body(table: &str, body: &[u8]) -> Option<Vec<u8>> {
    // The numbers are the bytes of the fields that later releases appended.
    match table {
        "accepted-disk" => copy::<AcceptedDisk>(body, 0),
        "audit" => copy::<AuditEntry>(body, 0),
        "branch" => complete(body, 6, Branch::complete),
        "clock" => copy::<ClockRecord>(body, 0),
        "cluster" => complete(body, 1, Cluster::complete),
        "deleted-branch" => complete(body, 6, |row: &mut DeletedBranch| row.branch.complete()),
        "deleted-tenant" => complete(body, 1, |row: &mut DeletedTenant| row.tenant.complete()),
        "doubts" => copy::<ClockUncertainties>(body, 0),
        "edition" | "lost-edition" => copy::<u64>(body, 0),
        "eras" => copy::<Eras>(body, 1),
        "founder" => copy::<String>(body, 0),
        "last-comparison" => copy::<Timestamp>(body, 0),
        "mark" => copy::<DiskWatermark>(body, 0),
        "milestones" => copy::<Milestones>(body, 0),
        "node" => copy::<Node>(body, 0),
        "owned" => copy::<Owned>(body, 0),
        "owners" => copy::<Owners>(body, 0),
        "pin" => copy::<Pin<u64>>(body, 1),
        "raises" => copy::<Raises>(body, 0),
        "receipt" => copy::<Receipt>(body, 2),
        "seat" => copy::<MemberIndex>(body, 0),
        "starts" => copy::<Vec<u64>>(body, 0),
        "task" => copy::<Task>(body, 0),
        "tenant" => complete(body, 1, Tenant::complete),
        "timeline" => copy::<Timeline>(body, 3),
        "token" => complete(body, 1, Token::complete),
        "unconfirmed" => copy::<Unconfirmed>(body, 0),
        "uploads" => copy::<Uploads>(body, 1),
        "volume" => copy::<Volume>(body, 0),
        "write-off" => copy::<WriteOff>(body, 2),
        // A pin lies in the middle of these. A timestamp follows it, whose text is neither a term
        // nor the length of what is left, so at most one of the two shapes fits.
        "compute" => copy::<Compute<u64>>(body, 0).or_else(|| copy::<Compute<NoTerm>>(body, 0)),
        "slot" => copy::<Slot<u64>>(body, 0).or_else(|| copy::<Slot<NoTerm>>(body, 0)),
        "transfer" => copy::<Transfer<u64>>(body, 0).or_else(|| copy::<Transfer<NoTerm>>(body, 0)),
        _ => None,
    }
}

fn copy<T: Serialize + DeserializeOwned>(body: &[u8], appended: usize) -> Option<Vec<u8>> {
    complete(body, appended, |_: &mut T| ())
}

/// A row may stop short of fields that were appended later. The default of each is all zeros in
/// postcard, so `appended` zeros stand in for them. Every stored byte must be used.
fn complete<T: Serialize + DeserializeOwned>(
    body: &[u8],
    appended: usize,
    fill_in: impl FnOnce(&mut T),
) -> Option<Vec<u8>> {
    let padded = [body, &vec![0; appended]].concat();
    let (mut row, unused) = postcard::take_from_bytes::<T>(&padded).ok()?;
    fill_in(&mut row);
    (unused.len() <= appended).then(|| encode(&row))
}
