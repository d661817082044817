//! Turns a time into a position: the end of the last commit made at or before it.

use std::time::Duration;

use silt_api::Timestamp;
use silt_base::{Error, ErrorKind, Lsn, Result};
use silt_postgres::history::last_commit_time;
use silt_wire::protocol::pages::Moment;

use super::{History, Point};
use crate::rows::{
    Branch, ClockOverrun, Era, Eras, PreviousHistory, Rows, Timeline, TimelineRef, Transaction,
};

/// How far ahead of this controller's clock a caller's may run.
const CLOCK_SLACK: Duration = Duration::from_secs(5);
/// A compute's clock that was further off than this has no more time refused on its account.
const SKEW_MAX: Duration = Duration::from_secs(600);
/// How long a restore or a reset waits for page servers to tell the times of the commits it leaves.
const COMMIT_TIMES_PATIENCE: Duration = Duration::from_secs(3);

impl History {
    /// Like [`History::resolve`], for a time. If clocks disagreed about it, it must mean the same
    /// point by all of them.
    pub(super) async fn point_at(
        &self,
        transaction: &Transaction,
        timeline: &Timeline,
        time: Timestamp,
    ) -> Result<Point> {
        if time > self.clocks.now().await?.latest() + CLOCK_SLACK {
            return Err(Error::invalid(format_args!("{time} is in the future")));
        }
        let dated = |time| Box::pin(self.point_dated(transaction, timeline, time));
        let point = dated(time).await?;
        // Only now, so that the clocks are compared after every commit that was searched.
        for bound in Box::pin(self.clocks.bounds(timeline.tenant.id, time)).await? {
            match dated(bound).await {
                Ok(other) if other.position == point.position => {}
                Err(error) if !matches!(error.kind(), ErrorKind::NotKept | ErrorKind::Invalid) => {
                    return Err(error);
                }
                _ => {
                    return Err(Error::invalid(format_args!(
                        "{time} is ambiguous, since a clock was wrong and it may stand for {bound}; \
                         give an LSN, such as {}, where the commits' own times put it",
                        point.position
                    )));
                }
            }
        }
        Ok(point)
    }

    /// The point that `time` means if commits and eras are dated rightly.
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

    /// The overhang of `timeline`, which is sealed at `end`, and whose branch was made at `began`.
    /// If page servers cannot tell it soon, clocks count as off by [`CLOCK_SLACK`].
    pub async fn overrun(&self, timeline: &Timeline, began: Timestamp, end: Lsn) -> ClockOverrun {
        if end == timeline.start {
            return ClockOverrun::default();
        }
        let sealed = Timestamp::now();
        let measure = async {
            let pages = self.pages(timeline).await?;
            let last = Timestamp::from(last_commit_time(&pages, end).await?);
            let until = (last >= sealed).then(|| last.min(sealed + SKEW_MAX) + CLOCK_SLACK);
            let since = match self.locate(timeline, Moment::LastCommitBy(began.into()), end).await {
                Ok(commit) if commit > timeline.start => {
                    let inherited = last_commit_time(&pages, timeline.start).await;
                    Some(inherited.map_or(began - SKEW_MAX, Timestamp::from).max(began - SKEW_MAX))
                }
                Err(error) if error.may_be_local() => return Err(error),
                _ => None,
            };
            Ok(ClockOverrun { since, until })
        };
        let unknown =
            ClockOverrun { since: Some(began - CLOCK_SLACK), until: Some(sealed + CLOCK_SLACK) };
        let measured = tokio::time::timeout(COMMIT_TIMES_PATIENCE, measure).await;
        measured.ok().and_then(Result::ok).unwrap_or(unknown)
    }

    /// The end of the last commit that the lineage has made by `time`.
    pub(super) async fn commit_by(&self, timeline: &Timeline, time: Timestamp) -> Result<Lsn> {
        let (log, moment) = (self.log(timeline), Moment::Time(time.into()));
        let no_head = match log.head().await {
            Ok(head) => return self.locate(timeline, moment, head).await,
            Err(error) => error,
        };
        // With no majority the answer is still certain if a later commit is known to be saved.
        let (known, ingested) =
            tokio::join!(log.last_known_saved(Lsn::MAX), self.ingested(timeline, Lsn::MAX));
        let saved = known.into_iter().chain(ingested).fold(timeline.start, Lsn::max);
        match self.has_commit_after(timeline, time, saved).await? {
            true => self.locate(timeline, moment, saved).await,
            false => Err(no_head),
        }
    }

    /// The same for a time within `era`.
    async fn commit_within(&self, timeline: &Timeline, era: &Era, time: Timestamp) -> Result<Lsn> {
        let shared = self.shared_commit_by(timeline, era, time).await?;
        // The clock of a compute that came after the era may have been behind.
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
        if self.has_commit_after(timeline, time, shared).await? {
            return self.locate(timeline, Moment::Time(time.into()), shared).await.map(Some);
        }
        // Only the timeline that was left knows when its next commit came.
        let left = era.previous_history.as_ref().map(|previous_history| previous_history.timeline);
        Ok(self.left_commit_by(left, time).await?.filter(|commit| *commit <= shared))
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
        // WAL between commits has no time of its own, so the catalog must vouch for its age.
        let was_forked = |fork: &Timeline| {
            fork.start >= oldest && fork.created_at.is_some_and(|created| created <= time)
        };
        let was_reached = ancestry.timelines().iter().any(was_forked)
            || self.uploads(&point.timeline).await?.was_saved_by(oldest, time);
        let stands_for_time = was_reached && !self.has_commit_after(timeline, time, oldest).await?;
        Ok(stands_for_time.then_some(point))
    }

    /// Whether a commit at or before the saved position `at` was made after `time`.
    pub(super) async fn has_commit_after(
        &self,
        timeline: &Timeline,
        time: Timestamp,
        at: Lsn,
    ) -> Result<bool> {
        Ok(Timestamp::from(last_commit_time(&self.pages(timeline).await?, at).await?) > time)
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
