//! Tells whether a writer's end has emptied unlogged tables. Where no host has said, only the WAL can.

use std::time::Duration;

use silt_base::{Lsn, Result};
use silt_postgres::directory::Snapshot;
use tokio::time::timeout;

use super::{BranchPath, Branches};
use crate::rows::{Branch, Timeline, TimelineRef};

/// A change that has taken effect waits no longer for storage, and warns instead.
const WARNING_PATIENCE: Duration = Duration::from_secs(2);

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

    /// Whether there are unlogged relations at `at`, or else at the head, that no stop has saved there.
    pub(super) async fn has_lost_rows(&self, timeline: &Timeline, at: Option<Lsn>) -> Result<bool> {
        let position = match at {
            Some(at) => at,
            None => self.history.log(timeline).head().await?,
        };
        if position <= timeline.start {
            return Ok(false);
        }
        let pages = self.history.pages(timeline).await?;
        let mut snapshot = Snapshot::read(&pages, position).await?;
        // What goes on from a given LSN is a fork, which no crash of its parent's concerns.
        if at.is_none() {
            snapshot.end_writer(timeline.start);
        }
        snapshot.resets_any(&pages).await
    }
}
