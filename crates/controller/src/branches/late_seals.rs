//! What is left to do for a timeline that has ended without a majority of its acceptors.

use silt_base::{Error, Member, Result};
use silt_consensus::TimelineState;

use super::Branches;
use crate::rows::{Timeline, TimelineRef, WriteOff};

impl Branches {
    /// Performs a [`crate::rows::Work::Seal`].
    pub async fn seal_late(&self, timeline: TimelineRef) -> Result<()> {
        let Some(timeline) = &self.rows.get(&Timeline::at(timeline)).await? else { return Ok(()) };
        match self.rows.get(&WriteOff::at(timeline.id)).await? {
            Some(_) => {
                let announce = Box::pin(self.history.search.announce_heir(timeline.reference()));
                let (announced, fenced) = tokio::join!(announce, self.fence_latecomers(timeline));
                announced.and(fenced)
            }
            None => self.seal(timeline).await.map(drop),
        }
    }

    /// Fences the members that a rescue could not reach. It is `Busy` while those that are silent,
    /// and still in the cluster, could be a writer's quorum.
    async fn fence_latecomers(&self, timeline: &Timeline) -> Result<()> {
        let log = self.history.log(timeline);
        let census = log.census([]).await;
        for (member, status) in
            census.statuses.iter().filter(|it| it.1.timeline_state == TimelineState::Open)
        {
            log.fence(*member, status).await?;
        }
        let roster = self.nodes.roster();
        let may_return = |it: &Member| census.silent.contains(it) && roster.get(it.node).is_some();
        match log.membership().is_some_and(|membership| membership.is_quorum(may_return)) {
            true => Err(Error::busy("most acceptors of a rescued timeline are not fenced yet")),
            false => Ok(()),
        }
    }
}
