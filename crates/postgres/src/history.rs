//! Finds positions in a timeline's past, without its log.

use std::fmt::Display;
use std::ops::RangeInclusive;
use std::time::SystemTime;

use silt_base::{Error, ErrorKind, Lsn, Result};

use crate::Store;
use crate::state::{self, CommitTime, DISORDER_MAX, LastRecord, LatestCommit, Setback, Setbacks};
use crate::wal::Boundary;

/// The last record that lies wholly before `at`.
pub async fn last_record(store: &impl Store, at: Lsn) -> Result<Boundary> {
    state::read::<LastRecord>(store, at).await.map(Boundary::from)
}

/// The position with just the commits made by `time`. If a clock was set back across that time
/// there is none, and nothing tells whether the clock was wrong before or after.
pub async fn position_at(
    store: &impl Store,
    time: SystemTime,
    range: RangeInclusive<Lsn>,
) -> Result<Lsn> {
    let wanted = CommitTime::of(time);
    let setbacks = state::read::<Setbacks>(store, *range.end()).await?;
    let first = before_first_commit_after(store, time, range.clone()).await;
    let mut setback = setbacks.around(wanted);
    if setback.is_none() && first.is_ok() && setbacks.may_have_forgotten(wanted) {
        let soon_after = before_first_commit_after(store, time + DISORDER_MAX, range).await?;
        setback = state::read::<Setbacks>(store, soon_after).await?.around(wanted);
    }
    let Some(Setback { to, from }) = setback else { return first };
    let [to, from] = [to, from].map(readable);
    let hint =
        first.map(|first| format!(", such as {first}, where it first came")).unwrap_or_default();
    Err(Error::invalid(format_args!(
        "that time may have come twice, since a compute's clock went back between {to} and {from}; \
         give a position{hint}"
    )))
}

/// The end of the last record before the first commit made after `time`, which is where Postgres's
/// own recovery to that time stops. The earlier positions of `range` may no longer be kept.
async fn before_first_commit_after(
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
    let (mut low, mut high) =
        (*range.start(), before_first_commit_after(store, time, range).await?);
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
    Ok(state::read::<LatestCommit>(store, at).await?.time.to_system_time())
}

/// A hostile log can name a time that has no such form.
fn readable(time: CommitTime) -> impl Display {
    humantime::format_rfc3339_micros(time.min(CommitTime::LATEST_READABLE).to_system_time())
}

async fn time_at(store: &impl Store, position: Lsn) -> Result<Option<CommitTime>> {
    match state::read::<LatestCommit>(store, position).await {
        Err(error) if error.kind() == ErrorKind::NotKept => Ok(None),
        result => result.map(|latest| Some(latest.time)),
    }
}
