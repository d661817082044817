//! When a timeline's WAL was saved. Acceptors' stamps tell that for as long as they hold the WAL,
//! and [`files`] in object storage afterwards.

mod files;
mod index;

use std::ops::Range;
use std::time::{Duration, SystemTime};

use futures::StreamExt;
use futures::stream::{self, FuturesUnordered};
use object_store::path::Path;
use silt_base::{Error, Lsn, Member, Membership, Result, Retention};
use silt_consensus::TimelineState;
use silt_consensus::dates::{self, Date, StampReport, WallTime};
use silt_objects::Objects;
use tokio::time::{Instant, timeout_at};

use self::files::{DateFiles, summary};
pub(crate) use self::files::{FOLDER, check};
use crate::Log;
use crate::log::{CALL_TIMEOUT, COURTESY_TIMEOUT};

/// How many objects, and how many rounds of reports, a lookup holds date by date. A hostile writer
/// can make all of them seem to need that. The narrowest are chosen, since they tell the most.
const DETAILED_MAX: usize = 8;

/// The index is extended after one in so many stores. A lookup can use it while it lacks under 1,000.
const STORES_PER_INDEX: u32 = 100;

/// Whose stamps are enough to date WAL.
#[derive(Clone, Copy)]
pub enum Witnesses {
    Majority,
    /// Whoever answers, for when the majority is lost. What they hold is known to be the committed
    /// WAL up to `agreed_through`, and as far as they say so.
    Survivors {
        agreed_through: Lsn,
        /// Whether all of the timeline's WAL is known to have had stamps.
        is_stamped: bool,
    },
}

/// What the rounds of one lookup, or of one copy, have in common.
struct Inquiry {
    witnesses: Witnesses,
    /// Whether one report starts the short wait for the others. Otherwise it takes a majority's.
    is_hurried: bool,
    /// Members that have kept a round waiting. They are not asked again.
    silent: Vec<Member>,
}

/// The dates of a timeline's own WAL up to some LSN.
pub struct Dates {
    /// They ascend and leave no gap. WAL before the first had no stamps, or its dates are lost.
    pub list: Vec<Date>,
    /// Why the last of them is unknown, if acceptors should have told it.
    pub failure: Option<Error>,
}

impl Log {
    /// The dates of the committed WAL up to `end`. A stretch is given as one date that covers it,
    /// unless it is among the few of which `needs_detail` says otherwise.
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
        let (mut from, mut stamped, mut detailed) = (stored_end, Vec::new(), Vec::new());
        let is_hurried = matches!(witnesses, Witnesses::Survivors { .. });
        let inquiry = &mut Inquiry { witnesses, is_hurried, silent: Vec::new() };
        while from < limit && found.failure.is_none() {
            let asked = async { self.ask_for_dates(from..end.clone()?, inquiry).await };
            match asked.await {
                Ok((dates, reached)) => {
                    match summary(&dates) {
                        Some(whole) if needs_detail(&whole) => detailed.push((whole, dates)),
                        whole => stamped.extend(whole),
                    }
                    detailed.sort_by_key(|(whole, _)| width(whole));
                    let excess = detailed.split_off(DETAILED_MAX.min(detailed.len()));
                    stamped.extend(excess.into_iter().map(|(whole, _)| whole));
                    from = reached;
                }
                Err(error) => {
                    stamped.push(Date::unknown(from..limit));
                    found.failure = Some(error);
                }
            }
        }
        stamped.extend(detailed.into_iter().flat_map(|(_, dates)| dates));
        // What a member has trimmed meanwhile was stored first.
        let stamped_bytes: u64 = stamped.iter().map(|it| it.wal.end.since(it.wal.start)).sum();
        if stamped_bytes < limit.since(stored_end) {
            stored.extend(files.list_after(stored_end).await?);
        }
        stored.retain(|it| it.wal.start < limit);
        let mut chosen = Vec::from_iter(stored.iter().filter(|it| needs_detail(it)));
        chosen.sort_by_key(|it| width(it));
        chosen.truncate(DETAILED_MAX);
        for summary in &stored {
            match chosen.contains(&summary) {
                true => found.list.extend(files.get(summary).await?),
                false => found.list.push(summary.clone()),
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

    /// Call it after storing dates, from [`silt_base::ClusterVersion::CHECKED_STATE`] on. Now and then it
    /// brings their index up to date. A failure only makes lookups slower.
    pub async fn tend_index_of_dates(&self, objects: &Objects) {
        if rand::random_ratio(1, STORES_PER_INDEX)
            && let Err(error) = DateFiles::of(self, objects).extend_index().await
        {
            tracing::warn!(timeline = %self.timeline, %error, "cannot index the dates of WAL");
        }
    }

    /// Stores them as those of `heir`, which has a copy of that WAL.
    pub async fn copy_dates(
        &self,
        heir: &Self,
        wal: Range<Lsn>,
        witnesses: Witnesses,
        objects: &Objects,
    ) -> Result<()> {
        let (files, end) = (DateFiles::of(heir, objects), wal.end);
        let from = files.reach().await?.unwrap_or_default().max(wal.start);
        let ask = move |(from, mut inquiry): (Lsn, Inquiry)| async move {
            if from >= end {
                return Ok(None);
            }
            let (dates, reached) = self.ask_for_dates(from..end, &mut inquiry).await?;
            Ok(Some((dates, (reached, inquiry))))
        };
        let inquiry = Inquiry { witnesses, is_hurried: false, silent: Vec::new() };
        files.put_all(stream::try_unfold((from, inquiry), ask).boxed()).await
    }

    /// Like [`Self::store_dates`] for all WAL up to `end`. If none of it has stamps, it stores that
    /// fact, so that no lookup needs an acceptor to learn it.
    pub async fn store_end_of_unstamped(&self, end: Lsn, objects: &Objects) -> Result<()> {
        self.store_dates(self.start..end, Witnesses::Majority, objects).await?;
        let files = DateFiles::of(self, objects);
        match end > self.start && files.reach().await?.is_none() {
            true => files.put_border(end).await,
            false => Ok(()),
        }
    }

    /// Where the stored dates begin, if there are any. All later WAL has had stamps.
    pub async fn start_of_stored_dates(&self, objects: &Objects) -> Result<Option<Lsn>> {
        let stored = DateFiles::of(self, objects).list_after(self.start).await?;
        Ok(stored.iter().map(|it| it.wal.start).min())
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

    /// See [`dates::from_stamps`].
    async fn ask_for_dates(
        &self,
        wal: Range<Lsn>,
        inquiry: &mut Inquiry,
    ) -> Result<(Vec<Date>, Lsn)> {
        loop {
            let membership =
                self.membership().ok_or_else(|| Error::invalid("the timeline has no acceptors"))?;
            let reports = self.ask_for_stamps(&membership, &wal, inquiry).await;
            if reports.iter().any(|it| it.status.timeline_state == TimelineState::Deleted) {
                return Err(Error::not_found("the timeline has been deleted"));
            } else if reports.iter().any(|it| it.status.trimmed >= wal.end) {
                return Ok((Vec::new(), wal.end));
            } else if reports.iter().any(|it| self.learn(&it.status.membership)) {
                continue;
            }
            let (heard, members) = (reports.len(), membership.members.len());
            return match inquiry.witnesses {
                Witnesses::Majority if 2 * heard <= members => {
                    Err(Error::unavailable(format_args!(
                        "no majority of acceptors tells when the WAL after {} was saved \
                     ({heard} of {members} answer); give an LSN",
                        wal.start
                    )))
                }
                Witnesses::Majority => Ok(dates::from_stamps(members, &reports, wal, Lsn::MAX)),
                Witnesses::Survivors { is_stamped, .. } if reports.is_empty() => {
                    let (end, latest) = (wal.end, WallTime::from(SystemTime::now()));
                    // With nothing stored either, the WAL may be from a release that made no stamps.
                    let is_stamped = is_stamped || wal.start > self.start;
                    let lost = is_stamped.then(|| Date { latest, ..Date::unknown(wal) });
                    Ok((lost.into_iter().collect(), end))
                }
                Witnesses::Survivors { agreed_through, .. } => {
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
        Inquiry { is_hurried, silent, .. }: &mut Inquiry,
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
            if *is_hurried || 2 * reports.len() > membership.members.len() {
                deadline = deadline.min(Instant::now() + COURTESY_TIMEOUT);
            }
        }
        silent.extend(awaited);
        reports
    }
}

/// How many objects `folder` holds, if it is a timeline's folder of dates.
pub async fn count_date_objects(objects: &Objects, folder: &Path) -> Result<Option<u64>> {
    if folder.filename() != Some(FOLDER) {
        return Ok(None);
    }
    let files = DateFiles { objects, prefix: folder.clone() };
    Ok(Some(files.list_after(Lsn::ZERO).await?.len() as u64))
}

fn width(date: &Date) -> Duration {
    date.latest.since(date.earliest)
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
