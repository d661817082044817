//! Finds the branch that went on from a rescued timeline.

use std::future::ready;

use futures::{StreamExt, TryStreamExt};
use silt_base::{Error, Result};

use super::History;
use crate::rows::{Branch, DeletedBranch, Pin, Timeline, TimelineRef, WriteOff};

impl History {
    /// A branch, perhaps deleted, whose own past includes all that a rescue kept of `rescued`. A fork
    /// of it does not count. There is none after a purge or a reset, or if there was no rescue.
    pub async fn continuation_of(&self, rescued: &Timeline) -> Result<Option<Branch>> {
        let Some(write_off) = self.rows.get(&WriteOff::at(rescued.id)).await? else {
            return Ok(None);
        };
        let forks = self.rows.all(Pin::on_position(rescued.id, write_off.end)).await?;
        if forks.is_empty() {
            return Ok(None);
        }
        let is_fork = |it: &Timeline| forks.iter().any(|pin| pin.holder.0 == it.id.0);
        let tenant = rescued.tenant.id;
        let named = || self.rows.scan(Branch::of(tenant));
        let deleted = self.rows.scan(DeletedBranch::starting(tenant, "")).map_ok(|it| it.branch);
        // Again at the end, for one that is undeleted meanwhile.
        let all = named().chain(deleted).chain(named());
        let mut candidates = all.try_filter(|it| ready(it.forked_at <= rescued.start));
        while let Some(branch) = candidates.try_next().await? {
            let key = Timeline::at(TimelineRef { tenant, id: branch.timeline });
            let Some(timeline) = self.rows.get(&key).await? else {
                return Err(Error::busy("a branch is being changed"));
            };
            let ancestry = self.ancestry(&timeline).await.map_err(Error::busy)?;
            if ancestry.timelines().iter().any(is_fork) {
                return Ok(Some(branch));
            }
        }
        Ok(None)
    }
}
