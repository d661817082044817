//! When a timeline's WAL was saved. Acceptors' stamps tell that for as long as they hold the WAL,
//! and [`files`] in object storage afterwards.

mod files;

use std::ops::Range;
use std::time::SystemTime;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use silt_base::{Error, Lsn, Member, Membership, Result, Retention};
use silt_consensus::TimelineState;
use silt_consensus::dates::{self, Date, StampReport, WallTime};
use silt_objects::Objects;
use tokio::time::{Instant, timeout_at};

use self::files::{DateFiles, summary};
use crate::Log;
use crate::log::{CALL_TIMEOUT, COURTESY_TIMEOUT};

/// An object is closed once it has this many dates.
const DATES_PER_FILE: usize = 100_000;

/// Whose stamps are enough to date WAL.
#[derive(Clone, Copy)]
pub enum Witnesses {
    Majority,
    /// Whoever answers, for when the majority is lost. What they hold is known to be the committed
    /// WAL up to `agreed_through`, and as far as they say so.
    Survivors {
        agreed_through: Lsn,
    },
}

/// The dates of a timeline's own WAL up to some LSN.
pub struct Dates {
    /// They ascend and leave no gap. WAL before the first is from a release that made no stamps.
    pub list: Vec<Date>,
    /// Why the last of them is unknown, if acceptors should have told it.
    pub failure: Option<Error>,
}

impl Log {
    /// The dates of the committed WAL up to `end`. A stretch is given as one date that covers it,
    /// unless `needs_detail` says otherwise of that one.
    pub async fn dates(
        &self,
        end: Result<Lsn>,
        witnesses: Witnesses,
        objects: &Objects,
        needs_detail: impl Fn(&Date) -> bool,
    ) -> Result<Dates> {
        let (files, limit) = (DateFiles::of(self, objects), end.clone().unwrap_or(Lsn::MAX));
        let mut found = Dates { list: Vec::new(), failure: None };
        if limit <= self.start {
            return Ok(found);
        }
        let mut stored = files.list_after(self.start).await?;
        let stored_end = stored.last().map_or(self.start, |last| last.wal.end);
        let (mut from, mut stamped, silent) = (stored_end, Vec::new(), &mut Vec::new());
        while from < limit && found.failure.is_none() {
            let asked = async { self.ask_for_dates(from..end.clone()?, witnesses, silent).await };
            match asked.await {
                Ok((dates, reached)) => {
                    let whole = summary(&dates).filter(|whole| !needs_detail(whole));
                    stamped.extend(whole.map_or(dates, |whole| vec![whole]));
                    from = reached;
                }
                Err(error) => {
                    stamped.push(Date::unknown(from..limit));
                    found.failure = Some(error);
                }
            }
        }
        // What a member has trimmed meanwhile was stored first.
        let stamped_bytes: u64 = stamped.iter().map(|it| it.wal.end.since(it.wal.start)).sum();
        if stamped_bytes < limit.since(stored_end) {
            stored.extend(files.list_after(stored_end).await?);
        }
        for summary in stored.into_iter().filter(|it| it.wal.start < limit) {
            match needs_detail(&summary) {
                true => found.list.extend(files.get(&summary).await?),
                false => found.list.push(summary),
            }
        }
        found.list.extend(stamped);
        found.list = joined(found.list, limit);
        found.failure.take_if(|_| found.list.last().is_some_and(|it| it.latest < WallTime::MAX));
        Ok(found)
    }

    /// Makes sure that the dates of the committed `wal` are in object storage.
    pub async fn store_dates(
        &self,
        wal: Range<Lsn>,
        witnesses: Witnesses,
        objects: &Objects,
    ) -> Result<()> {
        self.copy_dates(self, wal, witnesses, objects).await
    }

    /// Stores them as those of `heir`, which has a copy of that WAL.
    pub async fn copy_dates(
        &self,
        heir: &Self,
        wal: Range<Lsn>,
        witnesses: Witnesses,
        objects: &Objects,
    ) -> Result<()> {
        let (files, mut dates, silent) =
            (DateFiles::of(heir, objects), Vec::new(), &mut Vec::new());
        let mut from = files.reach().await?.unwrap_or_default().max(wal.start);
        while from < wal.end {
            let (more, reached) = self.ask_for_dates(from..wal.end, witnesses, silent).await?;
            let has_gap = more.first().is_none_or(|first| first.wal.start > from);
            if has_gap || dates.len() >= DATES_PER_FILE {
                files.put(&std::mem::take(&mut dates)).await?;
            }
            dates.extend(more);
            from = reached;
        }
        files.put(&dates).await
    }

    pub async fn discard_dates(&self, kept: &Retention, objects: &Objects) -> Result<()> {
        DateFiles::of(self, objects).discard(kept).await
    }

    /// Whether a member has trimmed up to `lsn`, so that the dates before it are stored.
    pub async fn has_any_trimmed(&self, lsn: Lsn) -> bool {
        let Some(membership) = self.membership() else { return false };
        let replies = self.poll_everyone(&membership);
        replies.any(async |reply| reply.is_some_and(|it| it.status.trimmed >= lsn)).await
    }

    /// See [`dates::from_stamps`]. Members that keep it waiting join the `silent`, who are not asked.
    async fn ask_for_dates(
        &self,
        wal: Range<Lsn>,
        witnesses: Witnesses,
        silent: &mut Vec<Member>,
    ) -> Result<(Vec<Date>, Lsn)> {
        loop {
            let membership =
                self.membership().ok_or_else(|| Error::invalid("the timeline has no acceptors"))?;
            let reports = self.ask_for_stamps(&membership, &wal, silent).await;
            if reports.iter().any(|it| it.status.timeline_state == TimelineState::Deleted) {
                return Err(Error::not_found("the timeline has been deleted"));
            } else if reports.iter().any(|it| it.status.trimmed >= wal.end) {
                return Ok((Vec::new(), wal.end));
            } else if reports.iter().any(|it| self.learn(&it.status.membership)) {
                continue;
            }
            let (heard, members) = (reports.len(), membership.members.len());
            return match witnesses {
                Witnesses::Majority if 2 * heard <= members => {
                    Err(Error::unavailable(format_args!(
                        "no majority of acceptors tells when the WAL after {} was saved \
                     ({heard} of {members} answer); give an LSN",
                        wal.start
                    )))
                }
                Witnesses::Majority => Ok(dates::from_stamps(members, &reports, wal, Lsn::MAX)),
                Witnesses::Survivors { .. } if reports.is_empty() => {
                    let (end, latest) = (wal.end, WallTime::from(SystemTime::now()));
                    // With nothing stored either, the WAL may be from a release that made no stamps.
                    let is_stamped = wal.start > self.start;
                    let lost = is_stamped.then(|| Date { latest, ..Date::unknown(wal) });
                    Ok((lost.into_iter().collect(), end))
                }
                Witnesses::Survivors { agreed_through } => {
                    Ok(dates::from_stamps(members, &reports, wal, agreed_through))
                }
            };
        }
    }

    /// Successors have only copies of the WAL from before a move, so they are not asked. That WAL's
    /// dates are stored before they take over.
    async fn ask_for_stamps(
        &self,
        membership: &Membership,
        wal: &Range<Lsn>,
        silent: &mut Vec<Member>,
    ) -> Vec<StampReport> {
        let ask = async |member: Member| {
            let client = self.client(member.node, CALL_TIMEOUT);
            (member, client.stamps(member, self.tenant, self.timeline, wal.clone()).await)
        };
        let mut awaited = membership.members.clone();
        awaited.retain(|member| !silent.contains(member));
        let mut asked = FuturesUnordered::from_iter(awaited.iter().copied().map(ask));
        let (mut reports, mut deadline) = (Vec::new(), Instant::now() + CALL_TIMEOUT);
        while let Ok(Some((member, answer))) = timeout_at(deadline, asked.next()).await {
            awaited.retain(|it| *it != member);
            let Ok(report) = answer else { continue };
            if report.status.trimmed >= wal.end {
                return vec![report];
            }
            reports.push(report);
            if 2 * reports.len() > membership.members.len() {
                deadline = deadline.min(Instant::now() + COURTESY_TIMEOUT);
            }
        }
        silent.extend(awaited);
        reports
    }
}

/// Orders `dates`, cuts off their overlaps and all after `limit`, and fills their gaps. Of two with
/// the same end, the first counts.
fn joined(mut dates: Vec<Date>, limit: Lsn) -> Vec<Date> {
    dates.sort_by_key(|date| date.wal.end);
    let mut list = Vec::<Date>::with_capacity(dates.len());
    let Some(mut end) = dates.iter().map(|date| date.wal.start).min() else { return list };
    for Date { wal, earliest, latest } in dates.into_iter().chain([Date::unknown(limit..limit)]) {
        let wal = wal.start.max(end).min(limit)..wal.end.min(limit);
        list.extend((end < wal.start).then(|| Date::unknown(end..wal.start)));
        end = end.max(wal.end);
        list.extend((!wal.is_empty()).then_some(Date { wal, earliest, latest }));
    }
    list
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overlaps_are_cut_and_gaps_are_unknown() {
        let date = |start, end, time| Date {
            wal: Lsn(start)..Lsn(end),
            earliest: WallTime(time),
            latest: WallTime(time),
        };
        let dates = vec![date(10, 20, 1), date(10, 30, 2), date(10, 20, 3), date(40, 60, 4)];
        let gap = Date::unknown(Lsn(30)..Lsn(40));
        let expected = [date(10, 20, 1), date(20, 30, 2), gap, date(40, 50, 4)];
        assert_eq!(joined(dates.clone(), Lsn(50)), expected);
        assert_eq!(joined(dates, Lsn(70)).last(), Some(&Date::unknown(Lsn(60)..Lsn(70))));
    }
}
