//! Disposable forks, whose writers answer without asking a quorum.
//!
//! So nothing may take the place of such a writer until it has let go of its claim. On its own
//! timeline the election sees to that. A reset, a restore, a rescue and an undelete continue the
//! branch on another timeline, and must check here.

use std::sync::Arc;

use futures::{FutureExt, StreamExt, TryStreamExt};
use silt_base::{BootId, Error, NodeName, Result, Term};
use silt_consensus::Claim;
use silt_log_client::Head;

use super::change::discard;
use super::{BranchPath, Branches};
use crate::history;
use crate::rows::{
    Branch, Change, Compute, DeletedBranch, Disposability, Key, RequestId, Timeline, TimelineRef,
    Transaction,
};

const POLLS_AT_ONCE: usize = 32;

impl Branches {
    /// Ends the sole writer before `successor`, if it has not let go, and returns its claim's term.
    pub(super) async fn clear_way_for(
        &self,
        successor: &Compute,
        timeline: &Timeline,
    ) -> Result<Term> {
        let claim = self.history.log(timeline).known_claim().await;
        let Some(claim) = claim.filter(|claim| claim.holder.compute != successor.id) else {
            return Ok(Term(0));
        };
        // A start that was held up must not end the writer that has come after it.
        if self.computes.writer(timeline.id).await?.is_none_or(|it| it.id != successor.id) {
            return Ok(Term(0));
        }
        self.computes.end_holder(&claim).await.map(|()| claim.term)
    }

    /// Makes room for a successor of a compute whose host does not answer. A sole writer can have
    /// none, and its run may still go on. So it keeps its lease, and its claim is returned.
    pub(super) async fn end_lease_unheard(&self, compute: &Compute) -> Result<Option<Arc<Claim>>> {
        if compute.is_for_a_run
            && let Some(timeline) = self.rows.get(&Timeline::at(compute.timeline)).await?
            && let Some(claim) = Box::pin(self.history.log(&timeline).known_claim()).await
            && claim.holder.compute == compute.id
            && !self.computes.is_declared_off(claim.holder).await?
        {
            return Ok(Some(claim));
        }
        self.computes.record_lost(compute).await.map(|()| None)
    }

    /// Keeps a change from being recorded that [`Self::end_sole_writer`] would hold up.
    pub(super) async fn check_replaceable(
        &self,
        branch: &Branch,
        timeline: &Timeline,
    ) -> Result<()> {
        if branch.disposability.may_have_claim()
            && let Some(claim) = self.history.log(timeline).known_claim().await
        {
            self.computes.check_holder(&claim).await?;
        }
        Ok(())
    }

    /// Must succeed before a change moves the name from `old`. `seal` is how sealing that has ended.
    pub(super) async fn end_sole_writer(
        &self,
        branch: &Branch,
        old: &Timeline,
        seal: &Result<Head>,
    ) -> Result<()> {
        let has_successor = matches!(branch.change, Some(Change::Replace { .. } | Change::Rescue));
        let claim = match seal {
            _ if !has_successor || !branch.disposability.may_have_claim() => None,
            Ok(head) => head.claim.clone(),
            Err(_) => self.history.log(old).known_claim().await,
        };
        match claim {
            Some(claim) => self.computes.end_holder(&claim).await,
            None => Ok(()),
        }
    }

    /// Gives up a reset or a restore that waits for a sole writer's host, or else fails with `error`.
    /// The log may be sealed already, so `transaction` must go on to record the branch's deletion.
    pub(super) async fn abandon_change(
        &self,
        transaction: &Transaction,
        key: Key<Branch>,
        error: Error,
    ) -> Result<Branch> {
        let Some(mut branch) = transaction.get(&key).await? else { return Err(error) };
        let Some(Change::Replace { timeline: id, keep_as, .. }) = branch.change.take() else {
            return Err(error);
        };
        let old = history::row_of(transaction, branch.timeline_ref()).await?;
        if self.check_replaceable(&branch, &old).await.is_ok() {
            return Err(error);
        }
        let tenant = branch.tenant;
        discard(transaction, history::row_of(transaction, TimelineRef { tenant, id }).await?);
        keep_as.inspect(|reserved| transaction.delete(Branch::at(tenant, reserved)));
        Ok(branch)
    }

    /// Must succeed before an undelete, since the deletion did not wait for the host.
    pub(super) async fn end_sole_writer_of(&self, deleted: &DeletedBranch) -> Result<()> {
        let key = Timeline::at(TimelineRef { tenant: deleted.branch.tenant, id: deleted.sealed });
        if deleted.branch.disposability.may_have_claim()
            && let Some(sealed) = self.rows.get(&key).await?
            && let head = self.history.log(&sealed).head_in_detail().await
            && let Some(claim) = self.history.or_written_off(&sealed, head).await?.claim
        {
            self.computes.end_holder(&claim).await?;
        }
        Ok(())
    }

    /// Ends the sessions of any writer whose host has not been told to stop it.
    pub(super) async fn depose(&self, timeline: &Timeline) -> Result<()> {
        if let Some(claim) = self.history.log(timeline).depose().await? {
            self.computes.outlast_holder(&claim).await;
        }
        Ok(())
    }

    /// Like [`Computes::stop_all`](crate::computes::Computes::stop_all). A writer that is killed
    /// releases no claim, so this tries to: the branch should not stay tied to that host.
    pub async fn stop_computes(&self, branch: &Branch, kill: bool) -> Result<Option<Error>> {
        let mut held = None;
        if kill
            && branch.disposability == Disposability::Disposable
            && let Some(timeline) = self.rows.get(&Timeline::at(branch.timeline_ref())).await?
        {
            let log = self.history.log(&timeline);
            held = log.known_claim().await.map(|claim| (log, claim));
        }
        let loss = self.computes.stop_all(branch.timeline, kill).await?;
        if let Some((log, claim)) = held
            && self.computes.end_holder(&claim).await.is_ok()
            && let Err(error) = log.clear_claim(claim.term).await
        {
            tracing::debug!(%error, "the claim of a killed writer stays");
        }
        Ok(loss)
    }

    /// Makes a disposable fork an ordinary one, once its host agrees. Its sessions go on.
    pub async fn make_ordinary(&self, path: BranchPath<'_>, request: RequestId) -> Result<Branch> {
        let branch = self.get(path).await?;
        request.caller.require_access(&branch)?;
        if !branch.disposability.may_have_claim() {
            return Ok(branch);
        }
        self.release_claim(path).await?;
        let id = branch.id;
        let update = self.rows.transact(|transaction| async move {
            let mut branch = self.settled(&transaction, path).await?;
            if branch.id != id {
                return Err(Error::conflict(format_args!("{path} is another branch by now")));
            }
            if branch.disposability == Disposability::Disposable {
                branch.disposability = Disposability::Former;
                transaction.put(&branch);
                path.audit(request, "branch.make-ordinary").record(&transaction);
            }
            Ok(branch)
        });
        let branch = update.await?;
        // A writer that was recorded before that commit may not have made its claim yet.
        self.computes.await_start(branch.timeline).await?;
        self.release_claim(path).await.map(|()| branch)
    }

    /// Whether that run of `host` holds a claim. This asks the acceptors of every disposable fork.
    pub async fn is_any_claimed_by(&self, host: NodeName, boot: BootId) -> Result<bool> {
        let live = self.rows.scan(Key::<Branch>::all());
        let deleted = self.rows.scan(Key::<DeletedBranch>::all());
        let deleted = deleted.map_ok(|it| Branch { timeline: it.sealed, ..it.branch }).boxed();
        let is_claimed = move |branch: Branch| async move {
            if branch.disposability.may_have_claim()
                && let Some(timeline) = self.rows.get(&Timeline::at(branch.timeline_ref())).await?
                && let Some(claim) = self.history.log(&timeline).known_claim().await
            {
                return Ok((claim.holder.host, claim.holder.boot) == (host, boot));
            }
            Ok(false)
        };
        let answers = live.chain(deleted).map_ok(is_claimed).try_buffer_unordered(POLLS_AT_ONCE);
        answers.try_any(std::future::ready).boxed().await
    }

    async fn release_claim(&self, path: BranchPath<'_>) -> Result<()> {
        let log = self.history.log(&self.timeline(path).await?);
        let Some(claim) = log.head_in_detail().await?.claim else { return Ok(()) };
        self.computes.check_holder(&claim).await?;
        if self.computes.release_claim(&claim).await.is_err() {
            self.computes.end_holder(&claim).await?;
            log.clear_claim(claim.term).await?;
        }
        Ok(())
    }
}
