//! Protecting a branch, and its time to live: the two exclude each other.

use std::time::Duration;

use silt_api::Timestamp;
use silt_base::{Error, Result, TenantId};

use super::delete::check_room_to_keep;
use super::{BranchPath, Branches, expiry};
use crate::rows::{Branch, Receipt, RequestId, Row, Task, Transaction, Work};

impl Branches {
    /// Protecting a branch also removes its time to live.
    pub async fn set_protected(
        &self,
        path: BranchPath<'_>,
        is_protected: bool,
        request: RequestId,
    ) -> Result<Branch> {
        request.caller.require_whole_tenant()?;
        let action = if is_protected { "branch.protect" } else { "branch.unprotect" };
        let change = |branch: &mut Branch| {
            let safeguards = &mut branch.safeguards;
            safeguards.is_protected = is_protected;
            safeguards.was_protected |= is_protected;
            branch.expires_at.take_if(|_| is_protected);
            Ok(String::new())
        };
        let task = Work::TellProtection { tenant: path.tenant.facts.id, branch: path.name.into() };
        let branch = self.update(path, request, action, change, Some(task.backstop())).await?;
        if let Err(error) = self.tell_protection(branch.tenant, &branch.name).await {
            tracing::debug!(%error, "the host of {path} will hear of its protection later");
        }
        Ok(branch)
    }

    /// Tells the host of a branch's writer whether the branch is protected now.
    pub async fn tell_protection(&self, tenant: TenantId, name: &str) -> Result<()> {
        let mut told = None;
        // Another controller may tell it of a later change first.
        while let Some(branch) = self.rows.get(&Branch::at(tenant, name)).await?
            && let is_protected = branch.safeguards.is_protected
            && told.replace(is_protected) != Some(is_protected)
            && let Some(writer) = self.computes.writer(branch.timeline).await?
        {
            self.computes.protect(&writer, is_protected).await?;
        }
        Ok(())
    }

    pub async fn set_time_to_live(
        &self,
        path: BranchPath<'_>,
        time_to_live: Option<Duration>,
        request: RequestId,
    ) -> Result<Branch> {
        let timeline = self.timeline(path).await?;
        let change = |branch: &mut Branch| {
            if time_to_live.is_some() {
                check_unprotected(path, branch, "given a time to live")?;
            }
            if time_to_live.is_some() && branch.is_worth_keeping(self.rows.clock()) {
                check_room_to_keep(path, &timeline)?;
            }
            // Or a time to live of a second would be a way to delete it beyond recall.
            branch.safeguards.is_long_lived = branch.is_worth_keeping(self.rows.clock());
            branch.expires_at = time_to_live.map(|ttl| Timestamp::now() + ttl);
            branch.time_to_live = time_to_live;
            Ok(branch.expires_at.map_or("never expires".into(), |due| format!("expires at {due}")))
        };
        self.update(path, request, "branch.set-ttl", change, None).await
    }

    /// Applies `change`, which returns the detail for the audit log, to a branch's row, and queues `task`.
    async fn update(
        &self,
        path: BranchPath<'_>,
        request: RequestId,
        action: &str,
        change: impl Fn(&mut Branch) -> Result<String>,
        task: Option<Task>,
    ) -> Result<Branch> {
        let (change, task) = (&change, &task);
        let update = self.rows.transact(|transaction| async move {
            let mut branch = self.settled(&transaction, path).await?;
            request.caller.require_access(&branch)?;
            if let Some(receipt) = Receipt::find(&transaction, request).await? {
                return path.check_same(&receipt, branch);
            }
            expiry(&branch).inspect(|task| transaction.delete(task.key()));
            let detail = change(&mut branch)?;
            assert!(!(branch.safeguards.is_protected && branch.expires_at.is_some()));
            transaction.put_settings(&branch);
            expiry(&branch).iter().chain(task).for_each(|task| transaction.put(task));
            transaction.put(&Receipt::about(request, branch.id));
            path.audit(request, action).with_detail(detail).record(&transaction);
            Ok(branch)
        });
        update.await
    }
}

/// Has a branch that expires live as long from `now` as it was last given. The caller puts the row.
pub(super) fn renew(transaction: &Transaction, branch: &mut Branch, now: Timestamp) {
    let Some((due, life)) = branch.deadline() else { return };
    expiry(branch).inspect(|task| transaction.delete(task.key()));
    // A clock that is behind must not shorten its life.
    (branch.expires_at, branch.time_to_live) = (Some(due.max(now + life)), Some(life));
}

/// `what` completes "it cannot be".
pub(super) fn check_unprotected(path: BranchPath<'_>, branch: &Branch, what: &str) -> Result<()> {
    match branch.safeguards.is_protected {
        true => Err(Error::conflict(format_args!(
            "{path} is protected, so it cannot be {what}; see `silt branch unprotect`"
        ))),
        false => Ok(()),
    }
}
