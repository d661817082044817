//! The disposable forks of Silt 0.2, whose writers answer without asking a quorum.
//!
//! So nothing may take the place of such a writer until it has let go of its claim. On its own
//! timeline the election sees to that. A reset, a restore, a rescue and an undelete continue the
//! branch on another timeline, and must check here.

use std::time::Duration;

use futures::{FutureExt, StreamExt, TryStreamExt};
use silt_base::{BootId, Error, ErrorKind, NodeName, Result};
use silt_log_client::{Head, Log};

use super::Branches;
use super::change::discard;
use crate::history;
use crate::rows::{
    AuditEntry, Branch, Change, DeletedBranch, Disposability, Key, Row, Timeline, TimelineRef,
    Transaction,
};

const POLLS_AT_ONCE: usize = 32;
const PROMPT_INTERVAL: Duration = Duration::from_secs(1);

impl Branches {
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
        let Some(claim) = claim else { return Ok(()) };
        // A final refusal would say that nothing will happen.
        self.computes.end_holder(&claim).await.map_err(|error| {
            Error::unavailable(format_args!(
                "the change will finish once its host has let go: {error}"
            ))
        })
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

    /// Makes a disposable fork an ordinary one, once its host agrees. Its sessions go on.
    pub async fn make_ordinary(&self, branch: &Branch, audit: Option<&AuditEntry>) -> Result<()> {
        if !branch.disposability.may_have_claim() {
            return Ok(());
        }
        self.release_claim(branch).await?;
        let update = self.rows.transact(|transaction| async move {
            let is_same = |now: &Branch| now.timeline == branch.timeline && now.change.is_none();
            let now = transaction.get(&branch.key()).await?.filter(is_same);
            let now = now.ok_or_else(|| Error::unavailable("the branch is being changed"))?;
            if now.disposability == Disposability::Disposable {
                transaction.put(&Branch { disposability: Disposability::Former, ..now });
                audit.inspect(|&entry| entry.clone().record(&transaction));
            }
            Ok(())
        });
        update.await?;
        // A writer that was recorded before that commit may not have made its claim yet.
        self.computes.await_start(branch.timeline).await?;
        self.release_claim(branch).await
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

    /// It never ends a holder that runs.
    async fn release_claim(&self, branch: &Branch) -> Result<()> {
        let timeline = self.rows.get(&Timeline::at(branch.timeline_ref())).await?;
        let Some(log) = timeline.map(|it| self.history.log(&it)) else { return Ok(()) };
        let head = log.head_in_detail().await?;
        let Some(claim) = &head.claim else { return Ok(()) };
        self.computes.check_holder(claim).await?;
        if !self.computes.is_declared_off(claim.holder).await? {
            let released = tokio::select! {
                released = self.computes.release_claim(claim) => released,
                released = prompt_until_released(&log) => return released,
            };
            if !released.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotFound) {
                return released;
            }
        }
        self.computes.end_holder(claim).await?;
        log.clear_claim(&head).await.map_err(Error::unavailable)
    }
}

/// A holder releases its claim by winning another term. It drops that campaign on news of other
/// members, and begins another only to defend its term.
async fn prompt_until_released(log: &Log) -> Result<()> {
    loop {
        tokio::time::sleep(PROMPT_INTERVAL).await;
        let head = log.head_in_detail().await?;
        if head.claim.is_none() {
            return Ok(());
        }
        log.prompt_election(&head).await;
    }
}
