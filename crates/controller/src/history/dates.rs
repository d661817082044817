//! How much of a lineage's WAL was saved by a time, by the dates that acceptors gave it.

use silt_api::Timestamp;
use silt_base::{Error, ErrorKind, Lsn, Result};
use silt_consensus::dates::{Date, WallTime};
use silt_log_client::{Dates, Witnesses};
use silt_postgres::legacy;
use silt_wire::protocol::pages::Moment;

use super::History;
use crate::cluster::SETBACK_TOLERANCE;
use crate::rows::{Timeline, WriteOff};

/// The end of the WAL that was saved by a time. It lies from `least` to `most`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Saved {
    pub least: Lsn,
    pub most: Lsn,
    /// Whether the search came to WAL that has no dates. `least` is then only where that ends.
    pub is_undated: bool,
}

impl Timeline {
    /// See [`Witnesses::Survivors`].
    pub fn survivors(&self, agreed_through: Lsn) -> Witnesses {
        Witnesses::Survivors { agreed_through, is_stamped: self.stamps_begin() == Some(self.start) }
    }
}

impl History {
    /// The end of the last record that the lineage had surely saved by `time`. It may no longer be kept.
    pub(super) async fn position_by(&self, timeline: &Timeline, time: Timestamp) -> Result<Lsn> {
        let log = self.log(timeline);
        let head = match log.head().await {
            // The search would take the lack of members for a lack of WAL.
            Err(error) if timeline.membership.is_none() => return Err(error),
            head => head,
        };
        let mut saved = self.saved_by(timeline, time, head.clone()).await?;
        // The member whose clock would decide may be just about to get the last commits.
        if saved.least < saved.most && head.is_ok() && log.catch_up().await.is_ok() {
            saved = self.saved_by(timeline, time, head).await?;
        }
        self.sure_end(timeline, time, saved).await
    }

    /// Searches the WAL up to `end`. If that is unknown, only a later date can settle the matter.
    pub(super) async fn saved_by(
        &self,
        timeline: &Timeline,
        time: Timestamp,
        end: Result<Lsn>,
    ) -> Result<Saved> {
        let (wall_time, mut end) = (WallTime(time.0), end);
        let mut most = end.clone().unwrap_or(Lsn::MAX);
        let (mut least, mut is_undated, mut unheard) = (most, true, None);
        let mut may_be_late = false;
        for holder in self.ancestry(timeline).await?.timelines() {
            if end.as_ref().is_ok_and(|end| *end <= holder.start) {
                continue;
            }
            let is_around = |date: &Date| (date.earliest..date.latest).contains(&wall_time);
            let Dates { list, failure } =
                self.dates(holder, end, Witnesses::Majority, is_around).await?;
            unheard = failure.zip(list.last().map(|last| last.wal.start)).or(unheard);
            let mut unsure = list.iter().rev().take_while(|date| date.latest > wall_time);
            may_be_late |= unsure.any(Date::is_only_upper_bound);
            if let Some(found) = search(&list, wall_time, &mut most) {
                (least, is_undated) = (found, false);
                break;
            }
            least = list.first().map_or(least, |first| first.wal.start);
            if least > holder.start {
                break;
            }
            end = Ok(least);
        }
        // WAL whose acceptors cannot be asked does not matter if it follows some that came too late.
        if let Some((failure, from)) = unheard.filter(|(_, from)| most > *from) {
            let follows_undated = is_undated && least == from;
            if !follows_undated || self.has_commit_after(timeline, time, from).await != Ok(true) {
                return Err(failure);
            }
            most = from;
        }
        let saved = Saved { least, most, is_undated };
        if may_be_late
            && least < most
            && Box::pin(self.are_doubtful_commits_later(timeline, time, saved)).await?
        {
            return Ok(Saved { most: least, ..saved });
        }
        Ok(saved)
    }

    /// Whether the WAL in doubt has commits, and their own times show that none was saved by `time`.
    /// A commit is saved after the time that it bears, so the host's clock can bound stamps that may
    /// be late. WAL without a commit has no such bound: all of it, and more, may have been saved.
    async fn are_doubtful_commits_later(
        &self,
        timeline: &Timeline,
        time: Timestamp,
        saved: Saved,
    ) -> Result<bool> {
        let are_later = async {
            Ok::<_, Error>(
                self.locate(timeline, Moment::LastCommit, saved.most).await? > saved.least
                    && self.undated_commit_by(timeline, time, saved.most).await? <= saved.least,
            )
        };
        match are_later.await {
            Err(error) if matches!(error.kind(), ErrorKind::NotKept | ErrorKind::Invalid) => {
                Ok(false)
            }
            are_later => are_later,
        }
    }

    /// The end of the WAL that was surely saved, unless a later commit may have been saved too.
    /// Acceptors never split a record, so each date ends where a record does.
    async fn sure_end(
        &self,
        timeline: &Timeline,
        time: Timestamp,
        Saved { least, most, is_undated }: Saved,
    ) -> Result<Lsn> {
        let end = match is_undated {
            true => self.undated_commit_by(timeline, time, least).await?,
            false => least,
        };
        if least == most {
            return Ok(end);
        }
        // Garbage collection drops dates too, and that is no fault of a clock.
        let ancestry = self.ancestry(timeline).await?;
        if most <= ancestry.oldest_kept() {
            return Err(ancestry.not_kept(format_args!("history does not go back to {time}")));
        }
        match self.locate(timeline, Moment::LastCommit, most).await? {
            latest if latest <= least => Ok(end),
            latest => Err(wrong_clock(time, latest)),
        }
    }

    /// When the committed WAL that ends at `lsn` was saved, for showing to people. If stamps do not
    /// tell, as when their acceptors are lost, it is the last commit's own time, within their bounds.
    pub async fn time_of(&self, timeline: &Timeline, lsn: Lsn) -> Result<Timestamp> {
        let ancestry = self.ancestry_down_to(timeline, lsn).await?;
        let witnesses = ancestry.last().survivors(lsn);
        let is_last = |date: &Date| date.wal.end >= lsn;
        let dates = self.dates(ancestry.last(), Ok(lsn), witnesses, is_last).await?;
        let (earliest, latest) = match dates.list.last() {
            Some(date) if date.is_narrow() => return Ok(Timestamp(date.earliest.0)),
            Some(date) => (date.earliest, date.latest),
            None => (WallTime::MIN, WallTime::MAX),
        };
        let Timestamp(recorded) =
            legacy::last_commit_time(&self.pages(timeline).await?, lsn).await?.into();
        Ok(Timestamp(recorded.max(earliest.0).min(latest.0)))
    }

    async fn dates(
        &self,
        timeline: &Timeline,
        end: Result<Lsn>,
        mut witnesses: Witnesses,
        needs_detail: impl Fn(&Date) -> bool,
    ) -> Result<Dates> {
        // The rescue has stored all dates that there are.
        if self.rows.get(&WriteOff::at(timeline.id)).await?.is_some() {
            witnesses = timeline.survivors(Lsn::ZERO);
        }
        let (log, limit) = (self.log(timeline), end.clone().unwrap_or(Lsn::MAX));
        let mut dates = log.dates(end, witnesses, &self.search.objects, needs_detail).await?;
        let dated_from = dates.list.first().map_or(limit, |first| first.wal.start);
        if let Some(stamped_from) = timeline.stamps_begin().filter(|from| *from < dated_from) {
            dates.list.insert(0, Date::unknown(stamped_from..dated_from));
        }
        Ok(dates)
    }
}

/// Returns how far the WAL of `dates` was surely saved by `time`, if any was, and lowers `most` to
/// where it surely was not. WAL is saved in order, so each date also bounds its neighbours'.
fn search(dates: &[Date], time: WallTime, most: &mut Lsn) -> Option<Lsn> {
    let sure = dates.iter().rposition(|date| date.latest <= time);
    let (before, after) = dates.split_at(sure.map_or(0, |last| last + 1));
    if let Some(later) = after.iter().find(|date| date.earliest > time) {
        *most = later.wal.start;
    }
    // Only clocks that went back give such a date, and then `time` came twice.
    match before.iter().find(|date| date.earliest.since(time) > SETBACK_TOLERANCE) {
        Some(first_passage) => Some(first_passage.wal.start),
        None => before.last().map(|date| date.wal.end),
    }
}

/// `latest` has every commit that may have been saved by `time`.
pub(super) fn wrong_clock(time: Timestamp, latest: Lsn) -> Error {
    Error::invalid(format_args!(
        "{time} is ambiguous, since a clock was wrong, an acceptor lagged or the WAL's dates are \
         lost; give an LSN, such as {latest}, which has all that may have been saved by then"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The least and the most of `dates` that were saved by each of `times`. All are in seconds.
    fn counts<const N: usize>(dates: &[[u64; 2]], times: [u64; N]) -> [[u64; 2]; N] {
        let time = |seconds| WallTime(1_000_000 * seconds);
        let date = |(start, &[earliest, latest]): (u64, &[u64; 2])| Date {
            wal: Lsn(start)..Lsn(start + 1),
            earliest: time(earliest),
            latest: time(latest),
        };
        let dates = Vec::from_iter((0..).zip(dates).map(date));
        times.map(|at| {
            let mut most = Lsn(dates.len() as u64);
            [search(&dates, time(at), &mut most).unwrap_or_default().0, most.0]
        })
    }

    #[test]
    fn only_the_times_between_two_clocks_are_in_doubt_and_a_right_date_ends_that() {
        let fast = [[10, 10], [20, 9000], [30, 30]];
        assert_eq!(counts(&fast, [9, 19, 20, 29, 30]), [[0, 0], [1, 1], [1, 2], [1, 2], [3, 3]]);
        let slow = [[10, 10], [0, 20], [30, 30]];
        assert_eq!(counts(&slow, [9, 10, 19, 20]), [[0, 0], [1, 2], [1, 2], [2, 2]]);
    }

    #[test]
    fn a_time_that_came_twice_is_in_doubt() {
        let dates = [[10, 10], [50, 50], [20, 20], [60, 60]];
        assert_eq!(counts(&dates, [15, 30, 55]), [[1, 1], [1, 3], [3, 3]]);
    }
}
