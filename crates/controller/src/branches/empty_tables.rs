//! Names the unlogged tables that arrive empty in a fork.
//!
//! Only a page server can tell, and most forks ask none. So a fork of the head asks only if the
//! acceptors know of a change that is not saved, and a fork of the past only if they or the timeline's
//! row say that there has been one.

use silt_api::UnloggedTable;
use silt_base::Result;
use silt_postgres::directory::lost_tables;
use tokio::time::timeout;

use super::Branches;
use super::unlogged::WARNING_PATIENCE;
use crate::rows::{Branch, Timeline, TimelineRef, Transaction};

/// Records that the timeline's writer has changed an unlogged relation.
pub(super) async fn note_change(transaction: &Transaction, timeline: TimelineRef) -> Result<()> {
    let timeline = transaction.get(&Timeline::at(timeline)).await?;
    if let Some(timeline) = timeline.filter(|it| !it.has_changed_unlogged) {
        transaction.put(&Timeline { has_changed_unlogged: true, ..timeline });
    }
    Ok(())
}

impl Branches {
    /// Takes a host's word that the timeline's writer has changed an unlogged relation.
    pub async fn note_unlogged_change(&self, timeline: TimelineRef) -> Result<()> {
        self.rows
            .transact(|transaction| async move { note_change(&transaction, timeline).await })
            .await
    }

    /// For a branch whose timeline has just been forked, at a point that this request has not seen.
    pub async fn may_begin_without_unlogged_rows(&self, branch: &Branch) -> Result<bool> {
        let timeline = self.rows.get(&Timeline::at(branch.timeline_ref())).await?;
        let Some(id) = timeline.and_then(|it| it.parent) else { return Ok(false) };
        let parent =
            self.rows.get(&Timeline::at(TimelineRef { tenant: branch.tenant, id })).await?;
        Ok(parent.is_some_and(|it| it.has_changed_unlogged))
    }

    /// Those with which the branch's timeline begins, or `None` if storage does not promptly say.
    pub async fn empty_tables(&self, branch: &Branch) -> Option<Vec<UnloggedTable>> {
        let read = async {
            let timeline = self.rows.get(&Timeline::at(branch.timeline_ref())).await.ok()??;
            lost_tables(&self.history.pages(&timeline).await.ok()?, timeline.start).await.ok()
        };
        let tables = timeout(WARNING_PATIENCE, Box::pin(read)).await.ok()??.into_iter();
        let named = tables.map(|it| UnloggedTable {
            database: it.database,
            schema: it.schema,
            name: it.name,
        });
        Some(named.collect())
    }
}
