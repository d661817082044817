//! Times in WAL that acceptors did not stamp: that of earlier releases, and a tenant's first image.
//! Its commits bear the times of their hosts' clocks.

use silt_api::Timestamp;
use silt_base::{Error, ErrorKind, Lsn, Result};
use silt_postgres::legacy::last_commit_time;
use silt_wire::protocol::pages::Moment;

use super::{History, Point};
use crate::rows::{ClockUncertainties, Timeline, Transaction};

impl History {
    /// The end of the last commit made by `time`, in the WAL up to `end`. Controllers used to record
    /// when a tenant's host had a wrong clock, and the commit must be the same by either clock.
    pub(super) async fn undated_commit_by(
        &self,
        timeline: &Timeline,
        time: Timestamp,
        end: Lsn,
    ) -> Result<Lsn> {
        let locate = |time: Timestamp| self.locate(timeline, Moment::HostTime(time.into()), end);
        let commit = locate(time).await?;
        let doubts = self.rows.get(&ClockUncertainties::at(Some(timeline.tenant.id))).await?;
        for bound in doubts.and_then(|doubts| doubts.bounds(time)).into_iter().flatten() {
            match locate(bound).await {
                Ok(other) if other == commit => {}
                Err(error) if !matches!(error.kind(), ErrorKind::NotKept | ErrorKind::Invalid) => {
                    return Err(error);
                }
                _ => {
                    return Err(Error::invalid(format_args!(
                        "{time} is ambiguous, since a clock was wrong and it may stand for {bound}; \
                         give an LSN"
                    )));
                }
            }
        }
        Ok(commit)
    }

    /// The oldest kept point, if it has no date and stands for `time`. An idle branch's last commit
    /// leaves the history window, and times within the window must still work. WAL between commits
    /// has no time of its own, so the catalog must vouch for its age.
    pub(super) async fn oldest_undated_point(
        &self,
        transaction: &Transaction,
        timeline: &Timeline,
        time: Timestamp,
    ) -> Result<Option<Point>> {
        let ancestry = self.ancestry(timeline).await?;
        let oldest = ancestry.oldest_kept();
        let point = self.kept_point(transaction, timeline, oldest).await?;
        let saved = self.saved_by(timeline, time, Ok(oldest)).await?;
        if !saved.is_undated || saved.least != oldest {
            return Ok(None);
        }
        let was_forked = |fork: &Timeline| {
            fork.start >= oldest && fork.created_at.is_some_and(|created| created <= time)
        };
        let was_reached = ancestry.timelines().iter().any(was_forked)
            || self.uploads(&point.timeline).await?.was_saved_by(oldest, time);
        Ok((was_reached && !self.has_commit_after(timeline, time, oldest).await?).then_some(point))
    }

    /// Whether a commit at or before the saved position `at` bears a time after `time`.
    pub(super) async fn has_commit_after(
        &self,
        timeline: &Timeline,
        time: Timestamp,
        at: Lsn,
    ) -> Result<bool> {
        Ok(Timestamp::from(last_commit_time(&self.pages(timeline).await?, at).await?) > time)
    }
}
