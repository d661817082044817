//! Times in WAL that acceptors did not stamp, where the times in commit records are all there is.
//!
//! Ingest cannot tell such WAL from later WAL, so it notes those times for all of it.

use std::fmt::Display;
use std::ops::RangeInclusive;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use silt_base::{Error, ErrorKind, Lsn, Result};

use super::clock_steps::{ClockSteps, DISORDER_MAX, Setback};
use crate::Store;
use crate::history::{last_commit, last_record};
use crate::slru::{Slru, commits_on};
use crate::state::{self, CommitTime, LatestCommit};
use crate::store::remainder;

/// The earliest and the latest time at which the last commit may have been made, if a wrong clock
/// dated it. Commits reach the WAL in order, so that also bounds those before and after it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Misdating(pub Option<[CommitTime; 2]>);

/// The end of the last commit record that bears `time` or an earlier one. It refuses a time that a
/// clock was set back across, or whose last commit depends on a wrong clock.
pub async fn position_at(
    store: &impl Store,
    time: SystemTime,
    range: RangeInclusive<Lsn>,
) -> Result<Lsn> {
    let wanted = CommitTime::of(time);
    let clock_steps = state::read::<ClockSteps>(store, *range.end()).await?;
    let high = before_first_commit_after(store, time, range.clone()).await;
    let first = async { last_commit(store, *range.start()..=high.clone()?).await }.await;
    let mut setback = clock_steps.around(wanted);
    if setback.is_none() && first.is_ok() && clock_steps.may_have_forgotten(wanted) {
        let soon_after =
            before_first_commit_after(store, time + DISORDER_MAX, range.clone()).await?;
        setback = state::read::<ClockSteps>(store, soon_after).await?.around(wanted);
    }
    let cause = match setback {
        Some(Setback { to, from }) => {
            format!("went back between {} and {}", readable(to), readable(from))
        }
        None => match misdating_across(store, wanted, high?, *range.end()).await? {
            Some([earliest, latest]) => format!(
                "dated a commit that may have been made from {} to {}",
                readable(earliest),
                readable(latest)
            ),
            None => return first,
        },
    };
    Err(Error::invalid(format_args!(
        "that time is ambiguous, since a clock was wrong: a compute's {cause}; give an LSN"
    )))
}

/// The possible times of the last commit through `high`, if it may have been made after `time`. Or
/// those of the next, which ends just after `high` unless that is the `end`, if it may have been before.
async fn misdating_across(
    store: &impl Store,
    time: CommitTime,
    high: Lsn,
    end: Lsn,
) -> Result<Option<[CommitTime; 2]>> {
    let misdating_at = |at| async move {
        Ok::<_, Error>(state::read_if_present::<Misdating>(store, at).await?.and_then(|it| it.0))
    };
    match misdating_at(high).await?.filter(|[_, latest]| time < *latest) {
        None if high < end => {
            Ok(misdating_at(high + 1).await?.filter(|[earliest, _]| *earliest <= time))
        }
        last => Ok(last),
    }
}

/// The last position before the end of the first commit made after `time`. The earlier positions of
/// `range` may no longer be kept.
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
        Some(found) if found <= wanted => return Ok(low),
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

/// For WAL that Silt 0.1 ingested, which noted only the commit with the `latest` time. Concurrent
/// commits with earlier times may follow that one, and only `pg_xact` shows them.
pub(crate) async fn search_for_last_commit(
    store: &impl Store,
    latest: CommitTime,
    range: RangeInclusive<Lsn>,
) -> Result<Lsn> {
    const PAGES_PER_SCAN: usize = 256;
    let high = *range.end();
    let mut found =
        first_where(range, |at| async move { Ok(time_at(store, at).await? == Some(latest)) })
            .await?;
    let mut unread = Some(Slru::Xact.range());
    while let Some(pages) = unread {
        let batch = store.scan(pages.clone(), high, PAGES_PER_SCAN).await?;
        for (key, page) in &batch {
            let (key, wanted) = (*key, commits_on(page));
            let is_complete = |at| async move {
                match store.get(key, at).await {
                    Err(error) if error.kind() == ErrorKind::NotKept => Ok(false),
                    page => Ok(commits_on(&page?.unwrap_or_default()) >= wanted),
                }
            };
            if !is_complete(found).await? {
                found = first_where(found..=high, is_complete).await?;
            }
        }
        unread = remainder(&pages, &batch, PAGES_PER_SCAN);
    }
    Ok(last_record(store, found).await?.end)
}

/// The first position of `range` from which on `holds` is true. It is true at the last.
async fn first_where<F: Future<Output = Result<bool>>>(
    range: RangeInclusive<Lsn>,
    holds: impl Fn(Lsn) -> F,
) -> Result<Lsn> {
    let (mut low, mut high) = range.into_inner();
    while low < high {
        let middle = low + high.since(low) / 2;
        if holds(middle).await? {
            high = middle;
        } else {
            low = middle + 1;
        }
    }
    Ok(high)
}

/// The latest time that a commit at or before `at` bears.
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
