//! Turns a time into a position: the end of the last commit that was saved by then.

use std::time::Duration;

use silt_api::Timestamp;
use silt_base::{Error, ErrorKind, Lsn, Result};
use silt_consensus::dates::SYNC_TOLERANCE;
use silt_wire::protocol::pages::Moment;

use super::dates::{Saved, wrong_clock};
use super::{History, Point};
use crate::rows::{
    Branch, Era, Eras, Milestones, PreviousHistory, Rows, Timeline, TimelineRef, Transaction,
};

/// How far ahead of the acceptors' clocks a caller's may run.
const CLOCK_SLACK: Duration = Duration::from_secs(5);

impl History {
    /// Like [`History::resolve`], for a time. If the cluster's time went back across it, it must mean
    /// the same point in both passages.
    pub(super) async fn point_at(
        &self,
        transaction: &Transaction,
        timeline: &Timeline,
        time: Timestamp,
    ) -> Result<Point> {
        let Err(future) = Box::pin(self.until_past(time)).await else {
            return self.point_in_every_passage(transaction, timeline, time).await;
        };
        // The acceptors' clocks may have gone back, and that refusal can offer an LSN.
        if time <= Timestamp::now() {
            Box::pin(self.point_in_every_passage(transaction, timeline, time)).await?;
        }
        Err(future)
    }

    async fn point_in_every_passage(
        &self,
        transaction: &Transaction,
        timeline: &Timeline,
        time: Timestamp,
    ) -> Result<Point> {
        let dated = |time| Box::pin(self.point_dated(transaction, timeline, time));
        let point = dated(time).await?;
        // Only now, so that the clocks are compared after every commit that was searched.
        let Some([earlier, later]) = Box::pin(self.clocks.bounds(time)).await? else {
            return Ok(point);
        };
        let position_at = async |bound| match dated(bound).await {
            Err(error) if matches!(error.kind(), ErrorKind::NotKept | ErrorKind::Invalid) => {
                Ok(None)
            }
            other => other.map(|other| Some(other.position)),
        };
        match (position_at(earlier).await?, position_at(later).await?) {
            both if both == (Some(point.position), Some(point.position)) => Ok(point),
            (_, Some(latest)) => Err(wrong_clock(time, latest.max(point.position))),
            (_, None) => Err(wrong_clock(time, self.log(timeline).head().await?)),
        }
    }

    /// Returns once all WAL that is stamped `time` or earlier has been saved.
    async fn until_past(&self, time: Timestamp) -> Result<()> {
        let settled = time + SYNC_TOLERANCE;
        if settled <= self.clocks.now().await?.cluster {
            return Ok(());
        }
        self.clocks.compare().await?;
        let now = self.clocks.now().await?.cluster;
        if time > now + CLOCK_SLACK {
            return Err(Error::invalid(format_args!(
                "{time} is in the future: by the acceptors' clocks it is {now}"
            )));
        }
        tokio::time::sleep(settled.since(now)).await;
        Ok(())
    }

    /// The point that `time` means if the cluster's time has not gone back.
    async fn point_dated(
        &self,
        transaction: &Transaction,
        timeline: &Timeline,
        time: Timestamp,
    ) -> Result<Point> {
        let eras = Eras::of(transaction, timeline.id).await?;
        let commit = match eras.around(time) {
            None => self.commit_by(timeline, time).await?,
            Some(era) => self.commit_within(timeline, era, time).await?,
        };
        for margin in eras.margins_around(time) {
            // If the present history had committed by `time`, the era was over by then.
            let is_certain = commit > margin.own_after
                || self.left_commit_by(margin.left, time).await? == Some(commit);
            if !is_certain {
                return Err(ambiguous(time, commit));
            }
        }
        match self.kept_point(transaction, timeline, commit).await {
            Err(error) if error.kind() == ErrorKind::NotKept => {
                self.idle_since_oldest(transaction, timeline, time).await?.ok_or(error)
            }
            point => point,
        }
    }

    /// Like [`History::commit_by`], for a time within `era`.
    async fn commit_within(&self, timeline: &Timeline, era: &Era, time: Timestamp) -> Result<Lsn> {
        let shared = self.shared_commit_by(timeline, era, time).await?;
        // The controller that ended the era may have been ahead of the acceptors.
        let is_after_era = |commit| era.shared_through.is_some_and(|shared| commit > shared);
        match (shared, self.commit_by(timeline, time).await) {
            (Some(shared), Ok(commit)) if shared == commit => Ok(commit),
            (_, Ok(commit)) if shared.is_some() || is_after_era(commit) => {
                Err(ambiguous(time, commit))
            }
            (_, Err(error)) if shared.is_some() || error.kind() == ErrorKind::Invalid => Err(error),
            _ => Err(self.left_behind(timeline, era, time).await?),
        }
    }

    /// The last commit by `time` in `era`, or `None` unless the lineage is sure to have it.
    async fn shared_commit_by(
        &self,
        timeline: &Timeline,
        era: &Era,
        time: Timestamp,
    ) -> Result<Option<Lsn>> {
        let Some(shared) = era.shared_through else { return Ok(None) };
        let saved = self.saved_by(timeline, time, Ok(shared)).await?;
        let has_later_commit = saved.most < shared
            && saved.most < self.locate(timeline, Moment::LastCommit, shared).await?
            || saved.is_undated && self.has_commit_after(timeline, time, saved.least).await?;
        if has_later_commit {
            return self.last_commit_of(timeline, time, saved).await.map(Some);
        }
        // Only the timeline that was left knows when its next commit came.
        let Some(previous_history) = &era.previous_history else { return Ok(None) };
        let left = self.left_timeline(previous_history, time).await?;
        Ok(self.left_commit_by(left, time).await?.filter(|commit| *commit <= shared))
    }

    /// Nothing pins a timeline that was left unwritten. Once it is gone, its keeper's stands for it.
    async fn left_timeline(
        &self,
        left: &PreviousHistory,
        time: Timestamp,
    ) -> Result<Option<TimelineRef>> {
        if self.rows.get(&Timeline::at(left.timeline)).await?.is_some() {
            return Ok(Some(left.timeline));
        }
        let keeper = self.rows.get(&Branch::at(left.timeline.tenant, &left.name)).await?;
        let Some(keeper) = keeper.filter(|it| it.id == left.id) else { return Ok(None) };
        let eras = self.rows.get(&Eras::at(keeper.timeline)).await?;
        Ok(eras.is_none_or(|eras| eras.are_all_over_by(time)).then(|| keeper.timeline_ref()))
    }

    /// The last commit by `time` of a timeline that was left, if that still has its history.
    async fn left_commit_by(
        &self,
        left: Option<TimelineRef>,
        time: Timestamp,
    ) -> Result<Option<Lsn>> {
        let Some(left) = left else { return Ok(None) };
        let left = self.rows.get(&Timeline::at(left)).await?;
        let Some(left) = left.filter(|left| left.horizon < Lsn::MAX) else { return Ok(None) };
        match self.commit_by(&left, time).await {
            Err(error) if matches!(error.kind(), ErrorKind::NotKept | ErrorKind::NotFound) => {
                Ok(None)
            }
            commit => commit.map(Some),
        }
    }

    /// The refusal of a time within `era`.
    async fn left_behind(&self, timeline: &Timeline, era: &Era, time: Timestamp) -> Result<Error> {
        let whereabouts =
            match self.present_previous_history(era.previous_history.clone(), time).await? {
                Some(name) => format!("branch {}/{name} has it", timeline.tenant.name),
                None => "the history that had it was reset, deleted or lost".into(),
            };
        Ok(Error::not_kept(format_args!(
            "{time} is not in the branch's present history, which began at {}; {whereabouts}",
            era.until
        )))
    }

    /// A keeper that has been restored since may have passed `time` on to another branch.
    async fn present_previous_history(
        &self,
        mut previous_history: Option<PreviousHistory>,
        time: Timestamp,
    ) -> Result<Option<String>> {
        const HANDOVERS_MAX: usize = 8;
        let mut name = None;
        for _ in 0..HANDOVERS_MAX {
            let Some(named) = previous_history else { return Ok(None) };
            let branch = self.rows.get(&Branch::at(named.timeline.tenant, &named.name)).await?;
            let Some(branch) = branch.filter(|it| it.id == named.id) else { return Ok(None) };
            name = Some(named.name);
            let eras = self.rows.get(&Eras::at(branch.timeline)).await?;
            match eras.as_ref().and_then(|eras| eras.around(time)) {
                Some(era) => previous_history = era.previous_history.clone(),
                None => break,
            }
        }
        Ok(name)
    }

    /// Whether dates show that the committed WAL up to `position` was saved by `time`.
    pub async fn was_saved_by(
        &self,
        timeline: &Timeline,
        position: Lsn,
        time: Timestamp,
    ) -> Result<bool> {
        let Saved { least, is_undated, .. } = self.saved_by(timeline, time, Ok(position)).await?;
        Ok(least == position && !is_undated)
    }

    /// A position that stands for `time` for as long as that is within the history window. `commit`
    /// is what `time` means, and the horizon can pass that for the end of an upload before `time`.
    pub async fn lasting_position(
        &self,
        timeline: &Timeline,
        time: Timestamp,
        commit: Lsn,
    ) -> Result<Lsn> {
        let (mut end, mut last) = (Lsn::MAX, commit);
        for holder in self.ancestry_down_to(timeline, commit).await?.timelines() {
            let uploaded = match self.uploads(holder).await?.latest() {
                latest if latest.at <= time => Some(latest.uploaded),
                _ => self
                    .rows
                    .get(&Milestones::at(holder.id))
                    .await?
                    .and_then(|it| it.uploaded_by(time)),
            };
            // A fork point is pinned, however far the horizon goes.
            let reach = uploaded.unwrap_or_default().max(holder.horizon).min(end);
            if reach > holder.start {
                last = reach;
                break;
            }
            end = end.min(holder.start);
        }
        // Uploads are dated by a controller's clock, which must not decide what a time shows.
        let stands_for_time = last > commit
            && self.locate(timeline, Moment::LastCommit, last).await? <= commit
            && self.was_saved_by(timeline, last, time).await?;
        Ok(if stands_for_time { last } else { commit })
    }

    /// The oldest kept point, if it stands for `time`. An idle branch's last commit leaves the
    /// history window, and times within the window must still work.
    async fn idle_since_oldest(
        &self,
        transaction: &Transaction,
        timeline: &Timeline,
        time: Timestamp,
    ) -> Result<Option<Point>> {
        let ancestry = self.ancestry(timeline).await?;
        let oldest = ancestry.oldest_kept();
        let point = self.kept_point(transaction, timeline, oldest).await?;
        let stands_for_time = match self.saved_by(timeline, time, Ok(oldest)).await? {
            Saved { least, is_undated: false, .. } => least == oldest,
            Saved { least, .. } => {
                least == oldest && self.is_undated_point_older(&ancestry, &point, time).await?
            }
        };
        Ok(stands_for_time.then_some(point))
    }
}

fn ambiguous(time: Timestamp, commit: Lsn) -> Error {
    Error::invalid(format_args!(
        "{time} is ambiguous, since clocks disagreed on whether the branch's present history had \
         begun; give an LSN, such as {commit}, where that history's own times put it"
    ))
}

/// How much history a timeline keeps: none once its branch is purged or reset.
pub async fn window(rows: &Rows, timeline: &Timeline) -> Result<Duration> {
    if timeline.horizon == Lsn::MAX {
        return Ok(Duration::ZERO);
    }
    let tenant = rows.tenant_until_purged(&timeline.tenant).await?;
    Ok(tenant.map_or(Duration::ZERO, |tenant| tenant.history))
}
