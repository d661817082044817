//! Finds positions in a timeline's past, without its log.

use std::ops::RangeInclusive;
use std::time::SystemTime;

use silt_base::{Error, ErrorKind, Lsn, Result};

use crate::Store;
use crate::state::{self, CommitTime, LastRecord};
use crate::wal::Boundary;

/// The last record that lies wholly before `at`.
pub async fn last_record(store: &impl Store, at: Lsn) -> Result<Boundary> {
    state::read::<LastRecord>(store, at).await.map(Boundary::from)
}

/// The end of the last record before the first commit made after `time`, which is where Postgres's
/// own recovery to that time stops. The earlier positions of `range` may no longer be kept.
pub async fn position_at(
    store: &impl Store,
    time: SystemTime,
    range: RangeInclusive<Lsn>,
) -> Result<Lsn> {
    let wanted = CommitTime::of(time);
    let (mut low, last) = range.into_inner();
    let mut high = last;
    // The answer stays within `low..=high`.
    while low < high {
        let middle = low + high.since(low).div_ceil(2);
        if time_at(store, middle).await? <= Some(wanted) {
            low = middle;
        } else {
            high = Lsn(middle.0 - 1);
        }
    }
    let earliest = match time_at(store, low).await? {
        Some(found) if found <= wanted => return Ok(last_record(store, low).await?.end),
        Some(found) => Some(found),
        None if low < last => time_at(store, low + 1).await?,
        None => None,
    };
    let earliest = earliest.map_or(SystemTime::now(), CommitTime::to_system_time);
    Err(Error::not_kept(format_args!(
        "history goes back only to {}",
        humantime::format_rfc3339_micros(earliest.min(SystemTime::now()))
    )))
}

/// The end of the last commit made at or before `time`, or the first kept position of `range` if
/// that is later. No position that was the head after `time` lies before it.
pub async fn last_commit_by(
    store: &impl Store,
    time: SystemTime,
    range: RangeInclusive<Lsn>,
) -> Result<Lsn> {
    let (mut low, mut high) = (*range.start(), position_at(store, time, range).await?);
    let last_commit = time_at(store, high).await?;
    while low < high {
        let middle = low + high.since(low) / 2;
        if time_at(store, middle).await? < last_commit {
            low = middle + 1;
        } else {
            high = middle;
        }
    }
    Ok(last_record(store, high).await?.end)
}

/// When the last commit at or before `at` was made.
pub async fn last_commit_time(store: &impl Store, at: Lsn) -> Result<SystemTime> {
    state::read(store, at).await.map(CommitTime::to_system_time)
}

async fn time_at(store: &impl Store, position: Lsn) -> Result<Option<CommitTime>> {
    match state::read(store, position).await {
        Err(error) if error.kind() == ErrorKind::NotKept => Ok(None),
        result => result.map(Some),
    }
}
