//! What is left to do for a timeline that has ended without a majority of its acceptors.

use silt_base::{Error, ErrorKind, Member, Result, Term};
use silt_consensus::TimelineState;

use super::{Branches, new_branch, put_branch};
use crate::history::{self, Point};
use crate::rows::{
    AuditEntry, Branch, Eras, Holder, Pin, Row, Tenant, Timeline, TimelineRef, Transaction, Work,
    WriteOff,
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
                let outcome = announced.and(fenced);
                if timeline.is_ended
                    && is_empty_fork(timeline, write_off)
                    && (outcome.is_ok() || self.history.continuation_of(timeline).await?.is_none())
                {
                    self.unpin(timeline).await?;
                }
                outcome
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
        if write_off.covers(end) {
            return Ok(());
        }
        let Some(source) = &self.history.continuation_of(rescued).await? else { return Ok(()) };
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

    /// Lets go of a timeline that only [`pin_for_latecomers`] has kept.
    async fn unpin(&self, rescued: &Timeline) -> Result<()> {
        let pins = &self.rows.all(Pin::on_position(rescued.id, rescued.start)).await?;
        let release = self.rows.transact(|transaction| async move {
            for pin in pins {
                history::release_pin(&transaction, rescued.tenant.id, *pin).await?;
            }
            Ok(())
        });
        release.await
    }
}

/// A rescue that kept none of `old`'s WAL leaves its `successor` forked from an ancestor. Nothing would
/// then keep `old` for the acceptors that may return with that WAL, so the successor pins it until they
/// are fenced.
pub(super) async fn pin_for_latecomers(
    transaction: &Transaction,
    old: &Timeline,
    successor: &Timeline,
) -> Result<()> {
    let write_off = transaction.get(&WriteOff::at(old.id)).await?;
    if write_off.is_some_and(|it| is_empty_fork(old, it)) && successor.start == old.start {
        let holder = Holder(successor.id.0);
        transaction.put(&Pin { timeline: old.id, position: old.start, holder, author: Term(0) });
        transaction.put(&Work::Seal(old.reference()).now());
    }
    Ok(())
}

/// Nothing else pins the start of such a timeline, since its parent holds that position.
fn is_empty_fork(rescued: &Timeline, write_off: WriteOff) -> bool {
    rescued.parent.is_some() && write_off.end == rescued.start
}
