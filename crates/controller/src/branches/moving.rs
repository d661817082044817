//! The last step of a [`Change`]: moves a branch's name off its sealed timeline, and keeps or drops the old state.

use silt_api::Timestamp;
use silt_base::{Error, Lsn, Result, TimelineId};
use silt_consensus::TermLsn;

use super::change::discard;
use super::protection::renew;
use super::{Branches, delete_branch, put_branch};
use crate::history::{self, Point};
use crate::rows::{
    Branch, BranchId, Change, DeletedBranch, Eras, PreviousHistory, Timeline, TimelineRef,
    Transaction, Work, WriteOff,
};

impl Branches {
    /// `end` is where the log of the branch's present timeline was sealed.
    pub(super) async fn move_name(
        &self,
        transaction: &Transaction,
        branch: Branch,
        end: TermLsn,
    ) -> Result<()> {
        let mut old = history::row_of(transaction, branch.timeline_ref()).await?;
        match branch.change.clone() {
            Some(Change::Replace { timeline, forked_at, keep_as }) => {
                let former = branch.clone();
                let mut branch = Branch { timeline, forked_at, change: None, ..branch };
                let new = history::row_of(transaction, branch.timeline_ref()).await?;
                // The old WAL is sealed by now, so the era covers all of its commits.
                let now = Box::pin(self.history.clocks.now()).await?;
                let mut eras = Eras::of(transaction, new.id).await?;
                match keep_as {
                    Some(name) => {
                        let previous_history =
                            self.keep_old_state(transaction, &old, &name, end, now.own).await?;
                        eras.end(
                            new.start,
                            Some(PreviousHistory::of(&previous_history, &old)),
                            now,
                        );
                    }
                    None => {
                        let is_kept = branch.safeguards.was_protected;
                        let purge_at = self.purge_time(&old.tenant, is_kept).await?;
                        let former =
                            Branch { id: BranchId::generate(), salt: rand::random(), ..former };
                        self.keep_or_drop(transaction, former, &mut old, end, purge_at).await?;
                        let former = Eras::of(transaction, old.id).await?;
                        eras.drop_all_of(&branch, &former, new.start, now);
                        branch.moment = now.latest();
                    }
                }
                eras.inherit(transaction, &new);
                renew(transaction, &mut branch, now.own);
                put_branch(transaction, &branch);
            }
            // The old timeline keeps its history window, as after a restore.
            Some(Change::Rescue) => {
                let new = self.successor(transaction, &old, end).await?;
                let eras = Eras::of(transaction, old.id).await?;
                let now = Box::pin(self.history.clocks.now()).await?;
                eras.rescue(transaction, new.id, end.position, now);
                put_branch(transaction, &Branch { timeline: new.id, change: None, ..branch });
            }
            change => {
                let purge_at = match change {
                    // Only now can it be undeleted, however long the seal took.
                    Some(Change::DeleteAndKeep { purge_at }) => {
                        self.purge_time(&old.tenant, true).await?.max(Some(purge_at))
                    }
                    _ => None,
                };
                delete_branch(transaction, &branch);
                self.keep_or_drop(transaction, branch, &mut old, end, purge_at).await?;
            }
        }
        if let Some(unused) = take_heir(transaction, &old, None).await? {
            discard(transaction, unused);
        }
        transaction.put(&Work::Reclaim(old.reference()).now());
        transaction.put(&Timeline { is_ended: true, ..old });
        Ok(())
    }

    /// The old log is sealed, so the state before a restore lives on as a fork at its end. The old
    /// timeline keeps its history window, since it is the past of both branches.
    async fn keep_old_state(
        &self,
        transaction: &Transaction,
        old: &Timeline,
        name: &str,
        end: TermLsn,
        now: Timestamp,
    ) -> Result<Branch> {
        let reserved = transaction.get(&Branch::at(old.tenant.id, name)).await?;
        let reserved = reserved.ok_or_else(|| Error::internal("a reserved name has gone"))?;
        let timeline = self.fork_at_end(transaction, old, end).await?;
        let mut previous_history = Branch { timeline, change: None, ..reserved };
        renew(transaction, &mut previous_history, now);
        put_branch(transaction, &previous_history);
        Ok(previous_history)
    }

    /// Keeps `branch` with all the history of `old` until `purge_at`, or else drops that history.
    async fn keep_or_drop(
        &self,
        transaction: &Transaction,
        branch: Branch,
        old: &mut Timeline,
        end: TermLsn,
        purge_at: Option<Timestamp>,
    ) -> Result<()> {
        let Some(purge_at) = purge_at else {
            old.horizon = Lsn::MAX;
            return Ok(());
        };
        let timeline = self.fork_at_end(transaction, old, end).await?;
        let mut branch = Branch { timeline, change: None, expires_at: None, ..branch };
        branch.safeguards.is_protected = false;
        let row = DeletedBranch { deleted_at: Timestamp::now(), purge_at, sealed: old.id, branch };
        transaction.put(&row.purge_task());
        transaction.put(&row);
        Ok(())
    }

    /// A timeline that goes on where `old` was sealed.
    async fn fork_at_end(
        &self,
        transaction: &Transaction,
        old: &Timeline,
        end: TermLsn,
    ) -> Result<TimelineId> {
        let child = self.successor(transaction, old, end).await?;
        Eras::of(transaction, old.id).await?.inherit(transaction, &child);
        Ok(child.id)
    }

    /// A new fork at `end`, or the one that a rescue has prepared.
    async fn successor(
        &self,
        transaction: &Transaction,
        old: &Timeline,
        end: TermLsn,
    ) -> Result<Timeline> {
        let successor = match take_heir(transaction, old, Some(end.position)).await? {
            Some(heir) => heir,
            None => {
                let point = self.history.kept_point(transaction, old, end.position).await?;
                let author = end.author.max(point.author);
                history::add_fork(transaction, &Point { author, ..point })
            }
        };
        super::late_seals::pin_for_latecomers(transaction, old, &successor).await?;
        Ok(successor)
    }
}

/// The heir of a timeline that is written off, once. If the acceptors came back at the last moment
/// and gave another `end`, they know better.
async fn take_heir(
    transaction: &Transaction,
    old: &Timeline,
    end: Option<Lsn>,
) -> Result<Option<Timeline>> {
    transaction.expect_absent(WriteOff::at(old.id));
    let write_off = transaction.get(&WriteOff::at(old.id)).await?;
    let write_off = write_off.filter(|write_off| end.is_none_or(|end| end == write_off.end));
    let Some(write_off @ WriteOff { heir: Some(id), .. }) = write_off else { return Ok(None) };
    transaction.put(&WriteOff { heir: None, ..write_off });
    // The task that came with the write-off may have found the heir without a name.
    transaction.put(&Work::Seal(old.reference()).now());
    history::row_of(transaction, TimelineRef { tenant: old.tenant.id, id }).await.map(Some)
}
