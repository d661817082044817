//! Turns a time into a position: the end of the last commit made at or before it.

use std::time::Duration;

use silt_api::Timestamp;
use silt_base::{Error, ErrorKind, Lsn, Result};
use silt_postgres::history::last_commit_time;
use silt_wire::protocol::pages::Moment;

use super::{History, Point};
use crate::rows::{Branch, Era, Eras, Keeper, Rows, Timeline, Transaction};

/// How far ahead of this controller's clock a caller's may run.
const CLOCK_SLACK: Duration = Duration::from_secs(5);
/// A compute's clock that was further off than this has no more time refused on its account.
const SKEW_MAX: Duration = Duration::from_secs(600);
/// How long a restore or a reset waits for page servers to tell the times of the commits it leaves.
const COMMIT_TIMES_PATIENCE: Duration = Duration::from_secs(3);

/// How far commits that are being left behind reach beyond the times at which controllers saw
/// their branch begin and their WAL end. They bear the times of computes' clocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Overhang {
    /// Before the first of them, if that is before the branch was made.
    pub since: Option<Timestamp>,
    /// After the last of them, if that is still to come.
    pub until: Option<Timestamp>,
}

impl History {
    /// Like [`History::resolve`], for a time. If clocks disagreed about it, it must mean the same
    /// point by all of them.
    pub(super) async fn point_at(
        &self,
        transaction: &Transaction,
        timeline: &Timeline,
        time: Timestamp,
    ) -> Result<Point> {
        if time > self.clocks.not_before_now().await? + CLOCK_SLACK {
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
        let commit = match Eras::of(transaction, timeline.id).await?.around(time) {
            None => self.commit_by(timeline, time).await?,
            Some(era) => match self.shared_commit_by(timeline, era, time).await? {
                // The clock of a compute that came after the era may have been behind ours.
                Some(commit) if self.commit_by(timeline, time).await? != commit => {
                    return Err(Error::not_kept(format_args!(
                        "{time} is ambiguous: the branch has a commit by that time in the history \
                         that began only at {}, so clocks disagreed; give an LSN",
                        era.until
                    )));
                }
                Some(commit) => commit,
                None => return Err(self.left_behind(timeline, era, time).await?),
            },
        };
        match self.kept_point(transaction, timeline, commit).await {
            Err(error) if error.kind() == ErrorKind::NotKept => {
                self.idle_since_oldest(transaction, timeline, time).await?.ok_or(error)
            }
            point => point,
        }
    }

    /// The overhang of `timeline`, which is sealed at `end`, and whose branch was made at `began`.
    /// If page servers cannot tell it soon, clocks count as off by [`CLOCK_SLACK`].
    pub async fn overhang(&self, timeline: &Timeline, began: Timestamp, end: Lsn) -> Overhang {
        if end == timeline.start {
            return Overhang::default();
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
            Ok(Overhang { since, until })
        };
        let unknown =
            Overhang { since: Some(began - CLOCK_SLACK), until: Some(sealed + CLOCK_SLACK) };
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

    /// The same for a time within `era`, or `None` unless the lineage is sure to have that commit.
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
        let Some(keeper) = &era.keeper else { return Ok(None) };
        let left = self.rows.get(&Timeline::at(keeper.timeline)).await?;
        let Some(left) = left.filter(|left| left.horizon < Lsn::MAX) else { return Ok(None) };
        match self.commit_by(&left, time).await {
            Err(error) if matches!(error.kind(), ErrorKind::NotKept | ErrorKind::NotFound) => {
                Ok(None)
            }
            commit => Ok(Some(commit?).filter(|commit| *commit <= shared)),
        }
    }

    /// The refusal of a time within `era`.
    async fn left_behind(&self, timeline: &Timeline, era: &Era, time: Timestamp) -> Result<Error> {
        let whereabouts = match self.present_keeper(era.keeper.clone(), time).await? {
            Some(name) => format!("branch {}/{name} has it", timeline.tenant.name),
            None => "the history that had it was reset, deleted or lost".into(),
        };
        Ok(Error::not_kept(format_args!(
            "{time} is not in the branch's present history, which began at {}; {whereabouts}",
            era.until
        )))
    }

    /// A keeper that has been restored since may have passed `time` on to another branch.
    async fn present_keeper(
        &self,
        mut keeper: Option<Keeper>,
        time: Timestamp,
    ) -> Result<Option<String>> {
        const HANDOVERS_MAX: usize = 8;
        let mut name = None;
        for _ in 0..HANDOVERS_MAX {
            let Some(named) = keeper else { return Ok(None) };
            let branch = self.rows.get(&Branch::at(named.timeline.tenant, &named.name)).await?;
            let Some(branch) = branch.filter(|it| it.id == named.id) else { return Ok(None) };
            name = Some(named.name);
            let eras = self.rows.get(&Eras::at(branch.timeline)).await?;
            match eras.as_ref().and_then(|eras| eras.around(time)) {
                Some(era) => keeper = era.keeper.clone(),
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

/// How much history a timeline keeps: none once its branch is purged or reset.
pub async fn window(rows: &Rows, timeline: &Timeline) -> Result<Duration> {
    if timeline.horizon == Lsn::MAX {
        return Ok(Duration::ZERO);
    }
    let tenant = rows.tenant_until_purged(&timeline.tenant).await?;
    Ok(tenant.map_or(Duration::ZERO, |tenant| tenant.history))
}
