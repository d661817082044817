//! Finds positions in a timeline's past, without its log.

use std::ops::RangeInclusive;
use std::time::SystemTime;

use silt_base::{Error, Lsn, Result};

use crate::Store;
use crate::state::{self, CommitTime, LastRecord};
use crate::wal::Boundary;

/// The last record that lies wholly before `at`.
pub async fn last_record(store: &impl Store, at: Lsn) -> Result<Boundary> {
    state::read::<LastRecord>(store, at).await.map(Boundary::from)
}

/// The end of the last record before the first commit made after `time`, which is where Postgres's
/// own recovery to that time stops. Every position of `kept` must be readable.
pub async fn position_at(
    store: &impl Store,
    time: SystemTime,
    kept: RangeInclusive<Lsn>,
) -> Result<Lsn> {
    let wanted = CommitTime::of(time);
    let (mut low, mut high) = kept.into_inner();
    let earliest: CommitTime = state::read(store, low).await?;
    if earliest > wanted {
        return Err(Error::not_kept(format_args!(
            "history goes back only to {}",
            humantime::format_rfc3339_micros(earliest.to_system_time().min(SystemTime::now()))
        )));
    }
    // The answer stays within `low..=high`.
    while low < high {
        let middle = low + high.since(low).div_ceil(2);
        if state::read::<CommitTime>(store, middle).await? <= wanted {
            low = middle;
        } else {
            high = Lsn(middle.0 - 1);
        }
    }
    Ok(last_record(store, low).await?.end)
}
