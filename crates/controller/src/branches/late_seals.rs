//! What is left to do for a timeline that has ended without a majority of its acceptors.

use std::future::ready;

use futures::{StreamExt, TryStreamExt};
use silt_base::{Error, ErrorKind, Member, Result};
use silt_consensus::TimelineState;

use super::{Branches, new_branch, put_branch};
use crate::history::{self, Point};
use crate::rows::{
    AuditEntry, Branch, DeletedBranch, Eras, Pin, Row, Tenant, Timeline, TimelineRef, WriteOff,
};

impl Branches {
    /// Performs a [`crate::rows::Work::Seal`].
    pub async fn seal_late(&self, timeline: TimelineRef) -> Result<()> {
        let Some(timeline) = &self.rows.get(&Timeline::at(timeline)).await? else { return Ok(()) };
        match self.rows.get(&WriteOff::at(timeline.id)).await? {
            Some(write_off) => {
                let announce = Box::pin(self.history.search.announce_heir(timeline.reference()));
                let (announced, fenced) =
                    tokio::join!(announce, self.fence_latecomers(timeline, write_off));
                announced.and(fenced)
            }
            None => self.seal(timeline).await.map(drop),
        }
    }

    /// Fences the members that a rescue could not reach. It is `Busy` while those that are silent,
    /// and still in the cluster, could be a writer's quorum, or complete the first that answers.
    async fn fence_latecomers(&self, timeline: &Timeline, write_off: WriteOff) -> Result<()> {
        let log = self.history.log(timeline);
        let census = log.census([]).await;
        for (member, status) in
            census.statuses.iter().filter(|it| it.1.timeline_state == TimelineState::Open)
        {
            log.fence(*member, status).await?;
        }
        let answers = |it: &Member| census.statuses.contains_key(it);
        let is_back = log.membership().is_some_and(|membership| membership.is_quorum(answers));
        if is_back {
            match Box::pin(self.keep_late_commits(timeline, write_off)).await {
                // The WAL was deleted, or the pages that it needs.
                Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotKept) => {}
                outcome => outcome.map_err(Error::busy)?,
            }
        }
        let roster = self.nodes.roster();
        let may_return = |it: &Member| census.silent.contains(it) && roster.get(it.node).is_some();
        let counts = |it: &Member| may_return(it) || !is_back && answers(it);
        match log.membership().is_some_and(|membership| membership.is_quorum(counts)) {
            true => Err(Error::busy("most acceptors of a rescued timeline are not fenced yet")),
            false => Ok(()),
        }
    }

    /// A majority that is back may have commits that the rescue went without. The branch has gone on
    /// from an earlier LSN, so they get one of their own.
    async fn keep_late_commits(&self, rescued: &Timeline, write_off: WriteOff) -> Result<()> {
        if rescued.is_membership_unverified() {
            return Ok(());
        } else if !rescued.is_ended {
            return Err(Error::busy("the rescue has not finished"));
        }
        let end = self.history.log(rescued).seal_in_detail().await?.saved;
        if end.position <= write_off.tail_end.unwrap_or(write_off.end) {
            return Ok(());
        }
        let Some(source) = &self.continuation_of(rescued, write_off).await? else { return Ok(()) };
        let name = &format!("late-{}", rescued.id);
        let keep = self.rows.transact(|transaction| async move {
            let is_as_seen = |it: Branch| it.timeline == source.timeline && it.change.is_none();
            if !transaction.get(&source.key()).await?.is_some_and(is_as_seen) {
                return Err(Error::busy("the rescued branch is deleted, or is being changed"));
            }
            let is_alive = |it: Tenant| it.facts.id == source.tenant && !it.is_being_deleted;
            if !transaction.get(&Tenant::at(&rescued.tenant.name)).await?.is_some_and(is_alive) {
                return Err(Error::busy("the tenant is deleted, and may come back"));
            }
            if transaction.get(&Branch::at(source.tenant, name)).await?.is_some() {
                return Ok(());
            }
            let point = self.history.kept_point(&transaction, rescued, end.position).await?;
            let fork = history::add_fork(&transaction, &Point { author: end.author, ..point });
            let now = Box::pin(self.history.clocks.now()).await?;
            Eras::of(&transaction, rescued.id).await?.rescue(
                &transaction,
                fork.id,
                fork.start,
                now,
            );
            let branch = new_branch(name, &fork, now.earliest());
            put_branch(&transaction, &Branch { has_superuser: source.has_superuser, ..branch });
            let entry = AuditEntry::new(None, "branch.recover", name).of(&rescued.tenant);
            entry
                .with_detail(format_args!("commits that {} lacks", source.name))
                .record(&transaction);
            Ok(())
        });
        keep.await
    }

    /// The branch that went on from where the rescue ended `rescued`. There is none if it has been
    /// purged or reset since, or got the late commits after all.
    async fn continuation_of(
        &self,
        rescued: &Timeline,
        write_off: WriteOff,
    ) -> Result<Option<Branch>> {
        let forks = self.rows.all(Pin::on_position(rescued.id, write_off.end)).await?;
        let is_fork = |it: &Timeline| forks.iter().any(|pin| pin.holder.0 == it.id.0);
        let tenant = rescued.tenant.id;
        let named = || self.rows.scan(Branch::of(tenant));
        let deleted = self.rows.scan(DeletedBranch::starting(tenant, "")).map_ok(|it| it.branch);
        // Again at the end, for one that is undeleted meanwhile.
        let all = named().chain(deleted).chain(named());
        let mut candidates = all.try_filter(|it| ready(it.rescues > 0));
        while let Some(branch) = candidates.try_next().await? {
            let key = Timeline::at(TimelineRef { tenant, id: branch.timeline });
            let Some(timeline) = self.rows.get(&key).await? else {
                return Err(Error::busy("a rescued branch is being changed"));
            };
            let ancestry = self.history.ancestry(&timeline).await.map_err(Error::busy)?;
            if ancestry.timelines().iter().any(is_fork) {
                return Ok(Some(branch));
            }
        }
        Ok(None)
    }
}
