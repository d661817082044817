//! Tells whether a writer's end has emptied unlogged tables. Where no host has said, only the WAL can.

use std::time::Duration;

use silt_base::{Error, ErrorKind, Lsn, Result};
use silt_postgres::directory::Snapshot;
use silt_wire::protocol::compute::unlogged_data_lost;
use tokio::time::timeout;

use super::{BranchPath, Branches};
use crate::rows::{Branch, Timeline, TimelineRef};

/// A change that has taken effect waits no longer for storage, and warns instead.
pub(super) const WARNING_PATIENCE: Duration = Duration::from_secs(2);
const HOST_IS_SILENT: &str = "the compute's host does not answer, so its unlogged tables are not \
    saved yet. They keep their rows only if that host returns before a client wakes the branch";

/// Where the WAL of the last writer that has ended ends.
struct WriterEnd {
    position: Lsn,
    has_successor: bool,
}

impl Branches {
    /// For the branch that was last deleted under that name.
    pub async fn deleted_may_lack_rows(&self, path: BranchPath<'_>) -> Result<bool> {
        match self.kept_as(path, None).await? {
            Some(deleted) => self.kept_may_lack_rows(&deleted.branch).await,
            None => Ok(false),
        }
    }

    /// For a branch that goes on where its former timeline was sealed.
    pub async fn kept_may_lack_rows(&self, kept: &Branch) -> Result<bool> {
        match self.rows.get(&Timeline::at(kept.timeline_ref())).await? {
            Some(Timeline { parent: Some(id), start, .. }) => {
                self.may_lack_rows(TimelineRef { tenant: kept.tenant, id }, Some(start)).await
            }
            _ => Ok(false),
        }
    }

    /// Whether a crash has emptied unlogged tables by `at`, or storage does not promptly rule that out.
    pub async fn may_lack_rows(&self, timeline: TimelineRef, at: Option<Lsn>) -> Result<bool> {
        let Some(timeline) = self.if_in_doubt(timeline).await? else { return Ok(false) };
        let answer = timeout(WARNING_PATIENCE, Box::pin(self.has_lost_rows(&timeline, at))).await;
        Ok(answer != Ok(Ok(false)))
    }

    async fn if_in_doubt(&self, timeline: TimelineRef) -> Result<Option<Timeline>> {
        Ok(self.rows.get(&Timeline::at(timeline)).await?.filter(|it| it.may_have_crashed))
    }

    /// What to tell of a writer that was asked to stop, and for whose end no host has vouched.
    pub(super) async fn loss_by_last_stop(&self, timeline: &Timeline) -> Result<Option<Error>> {
        let end = self.end_of_last_writer(timeline).await?;
        let may_return =
            timeline.has_lost_a_writer && !end.has_successor && self.computes.is_any_host_down();
        let loss = match may_return {
            true => Error::conflict(HOST_IS_SILENT),
            false => unlogged_data_lost("it crashed, or its host is lost"),
        };
        Ok(self.lacks_rows_at(timeline, end.position, true).await?.then_some(loss))
    }

    /// Whether unlogged rows are missing from a fork at `at`, or else after the last writer's end.
    async fn has_lost_rows(&self, timeline: &Timeline, at: Option<Lsn>) -> Result<bool> {
        let position = match at {
            Some(at) => at,
            None => self.end_of_last_writer(timeline).await?.position,
        };
        self.lacks_rows_at(timeline, position, at.is_none()).await
    }

    /// The head says nothing of that writer once another runs, which has not saved anything yet.
    async fn end_of_last_writer(&self, timeline: &Timeline) -> Result<WriterEnd> {
        let log = self.history.log(timeline);
        let mut head = log.head().await?;
        loop {
            if let Some(successor) = self.computes.writer(timeline.id).await? {
                match self.computes.inspect(&successor).await {
                    Ok(info) => {
                        return Ok(WriterEnd { position: info.started_at, has_successor: true });
                    }
                    Err(over) if over.kind() == ErrorKind::NotFound => {}
                    Err(_) if self.computes.has_lost_host(&successor) => {}
                    Err(error) => return Err(error),
                }
            }
            // A successor may have been running when the head was read, and have stopped since.
            let earlier = std::mem::replace(&mut head, log.head().await?);
            if earlier == head {
                return Ok(WriterEnd { position: head, has_successor: false });
            }
        }
    }

    /// If it `is_final`, the timeline's own writer has ended at `at`. Otherwise a fork begins there.
    async fn lacks_rows_at(&self, timeline: &Timeline, at: Lsn, is_final: bool) -> Result<bool> {
        if at <= timeline.start {
            return Ok(false);
        }
        let pages = self.history.pages(timeline).await?;
        let mut snapshot = Snapshot::read(&pages, at).await?;
        if is_final {
            snapshot.end_writer(timeline.start);
        }
        snapshot.loses_unlogged_rows(&pages).await
    }
}
