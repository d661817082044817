//! Turns a time into a position: the end of the last record that was surely saved by then.

use std::time::Duration;

use silt_api::Timestamp;
use silt_base::{Error, ErrorKind, Lsn, Result};
use silt_consensus::dates::SYNC_TOLERANCE;
use silt_wire::protocol::pages::Moment;

use super::dates::wrong_clock;
use super::{History, Point};
use crate::rows::{Branch, Era, Eras, PreviousHistory, Rows, Timeline, TimelineRef, Transaction};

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
        let position = match eras.around(time) {
            None => self.position_by(timeline, time).await?,
            Some(era) => self.position_within(timeline, era, time).await?,
        };
        for margin in eras.margins_around(time) {
            // If the present history had saved WAL by `time`, the era was over by then.
            let is_certain = position > margin.own_after
                || Box::pin(self.has_same_commits(margin.left, time, position)).await?;
            if !is_certain {
                return Err(ambiguous(time, position));
            }
        }
        match self.kept_point(transaction, timeline, position).await {
            Err(error) if error.kind() == ErrorKind::NotKept => {
                Box::pin(self.oldest_undated_point(transaction, timeline, time)).await?.ok_or(error)
            }
            point => point,
        }
    }

    /// Like [`History::position_by`], for a time within `era`.
    async fn position_within(
        &self,
        timeline: &Timeline,
        era: &Era,
        time: Timestamp,
    ) -> Result<Lsn> {
        let is_shared = self.has_all_saved_by(timeline, era, time).await?;
        match self.position_by(timeline, time).await {
            // The controller that ended the era may have been ahead of the acceptors.
            Ok(position) if era.shared_through.is_some_and(|shared| position > shared) => {
                Err(ambiguous(time, position))
            }
            Err(error) if error.kind() == ErrorKind::Invalid => Err(error),
            position if is_shared => position,
            _ => Err(self.left_behind(timeline, era, time).await?),
        }
    }

    /// Whether the lineage is sure to have all the WAL of `era` that was saved by `time`.
    async fn has_all_saved_by(
        &self,
        timeline: &Timeline,
        era: &Era,
        time: Timestamp,
    ) -> Result<bool> {
        let Some(shared) = era.shared_through else { return Ok(false) };
        let saved = self.saved_by(timeline, time, Ok(shared)).await?;
        if saved.most < shared
            || saved.is_undated && self.has_commit_after(timeline, time, saved.least).await?
        {
            return Ok(true);
        }
        // Only the timeline that was left knows when its next record came.
        let Some(previous_history) = &era.previous_history else { return Ok(false) };
        let left = self.left_timeline(previous_history, time).await?;
        Ok(self.left_position_by(left, time).await?.is_some_and(|(_, position)| position <= shared))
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

    /// Whether a timeline that was left had reached `position` by `time`, and had no later commit.
    /// Its other records do not count, since by the cluster's time it was left before `time`.
    async fn has_same_commits(
        &self,
        left: Option<TimelineRef>,
        time: Timestamp,
        position: Lsn,
    ) -> Result<bool> {
        let Some((left, reached)) = self.left_position_by(left, time).await? else {
            return Ok(false);
        };
        if reached <= position {
            return Ok(reached == position);
        }
        match self.locate(&left, Moment::LastCommit, reached).await {
            Err(error) if error.kind() == ErrorKind::NotKept => Ok(false),
            commit => Ok(commit? <= position),
        }
    }

    /// A timeline that was left and what `time` means there, if it still has its history.
    async fn left_position_by(
        &self,
        left: Option<TimelineRef>,
        time: Timestamp,
    ) -> Result<Option<(Timeline, Lsn)>> {
        let Some(left) = left else { return Ok(None) };
        let left = self.rows.get(&Timeline::at(left)).await?;
        let Some(left) = left.filter(|left| left.horizon < Lsn::MAX) else { return Ok(None) };
        match self.position_by(&left, time).await {
            Err(error) if matches!(error.kind(), ErrorKind::NotKept | ErrorKind::NotFound) => {
                Ok(None)
            }
            position => Ok(Some((left, position?))),
        }
    }

    /// The refusal of a time within `era`.
    async fn left_behind(&self, timeline: &Timeline, era: &Era, time: Timestamp) -> Result<Error> {
        let whereabouts =
            match self.present_previous_history(era.previous_history.clone(), time).await? {
                Some(name) => format!("branch {}/{name} has it", timeline.tenant.name),
                None => "the history that had it was reset, deleted or lost".into(),
            };
        let shared = era.shared_through.map(|lsn| format!(". The two histories part at {lsn}"));
        Ok(Error::not_kept(format_args!(
            "{time} is not in the branch's present history, which began at {}; {whereabouts}{}",
            era.until,
            shared.unwrap_or_default()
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
}

fn ambiguous(time: Timestamp, position: Lsn) -> Error {
    Error::invalid(format_args!(
        "{time} is ambiguous, since clocks disagreed on whether the branch's present history had \
         begun; give an LSN, such as {position}, where that history's own times put it"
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
