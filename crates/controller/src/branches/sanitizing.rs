//! Keeps ordinary roles out of the states that `silt tenant sanitize` has not reached.
//!
//! That command cannot change the past, and a fork, a restore, an undelete or a read-only URL can
//! bring it back. All of them still succeed, and an operator's URL still opens the result.

use futures::future::join_all;
use silt_api::SanitizedBranch;
use silt_base::{Error, Result, TimelineId};
use silt_wire::ComputeMode;
use silt_wire::protocol::control::Login;

use super::{BranchPath, Branches};
use crate::rows::{
    Branch, Compute, DeletedBranch, Key, Receipt, RequestId, Sanitized, Sanitizing, Tenant,
    Timeline, TimelineRef, Transaction,
};

impl Branches {
    pub async fn record_sanitized(
        &self,
        path: BranchPath<'_>,
        done: &SanitizedBranch,
        request: RequestId,
    ) -> Result<()> {
        if done.has_changed {
            self.raise_doubt(path.tenant, done.timeline).await?;
        }
        let record = self.rows.transact(|transaction| async move {
            let (_, timeline) = self.open(&transaction, path).await?;
            if Receipt::find(&transaction, request).await?.is_some() {
                return Ok(());
            }
            if timeline.id != done.timeline {
                return Err(Error::conflict(format_args!(
                    "{path} was reset or restored meanwhile"
                )));
            }
            if done.has_changed || !timeline.is_sanitized(None) {
                let head = self.history.resolve(&transaction, &timeline, None).await?;
                transaction.put(&Timeline { sanitized_from: Some(head.position), ..timeline });
                path.audit(request, "branch.sanitize").record(&transaction);
            }
            transaction.put(&Receipt::new(request));
            Ok(())
        });
        record.await
    }

    /// What was removed from a branch that passed for sanitized may be in the deleted ones too. This
    /// holds even if the branch has left that timeline since.
    async fn raise_doubt(&self, tenant: &Tenant, changed: TimelineId) -> Result<()> {
        let key = &Timeline::at(TimelineRef { tenant: tenant.facts.id, id: changed });
        let raise = self.rows.transact(|transaction| async move {
            let mut tenant = tenant.check_alive(&transaction).await?;
            if transaction.get(key).await?.is_none_or(|timeline| timeline.is_sanitized(None)) {
                tenant.policy.sanitizing = Sanitizing::InDoubt;
                transaction.put_settings(&tenant);
            }
            Ok(())
        });
        raise.await
    }

    /// Comes before the doubt ends. A branch that this misses was examined, or undeleted in doubt.
    pub async fn close_deleted_if_in_doubt(&self, tenant: &Tenant) -> Result<()> {
        let now = |transaction| async move { tenant.check_alive(&transaction).await };
        if self.rows.transact(now).await?.policy.sanitizing != Sanitizing::InDoubt {
            return Ok(());
        }
        for deleted in &self.rows.all(DeletedBranch::starting(tenant.facts.id, "")).await? {
            let close = |transaction| async move { close(&transaction, &deleted.branch).await };
            self.rows.transact(close).await?;
        }
        Ok(())
    }

    /// Ends the sessions that [`check_login`] would now refuse.
    pub async fn stop_unsanitized(&self, tenant: &Tenant) -> Result<()> {
        let stop =
            async |compute: &Compute| match self.rows.get(&Timeline::at(compute.timeline)).await? {
                Some(timeline) if timeline.is_sanitized(compute.mode().read_only_at()) => Ok(()),
                _ => self.computes.stop(compute, false).await,
            };
        let computes = self.rows.all(Key::<Compute>::all()).await?;
        let its_own = computes.iter().filter(|compute| compute.timeline.tenant == tenant.facts.id);
        join_all(its_own.map(stop)).await.into_iter().collect()
    }
}

/// Takes the branch's mark away, so that only an operator opens any of its states.
pub(super) async fn close(transaction: &Transaction, branch: &Branch) -> Result<()> {
    if let Some(timeline) = transaction.get(&Timeline::at(branch.timeline_ref())).await? {
        transaction.put(&Timeline { sanitized_from: None, ..timeline });
    }
    Ok(())
}

/// Fails if `role` may not open `branch`, whose timeline this is, in `mode`.
pub(super) fn check_login(
    tenant: &Tenant,
    branch: &Branch,
    timeline: &Timeline,
    role: &str,
    mode: ComputeMode,
) -> Result<()> {
    let at = mode.read_only_at();
    if tenant.policy.sanitized != Sanitized::InPart
        || role == Login::ADMIN_ROLE
        || timeline.is_sanitized(at)
    {
        return Ok(());
    }
    let (tenant, branch) = (&tenant.facts.name, &branch.name);
    let (state, cure) = match at {
        None => (format!("{tenant}/{branch}"), format!("--branch {branch}`")),
        Some(at) => (format!("{tenant}/{branch} at {at}"), "--branch FORK` on a fork of it".into()),
    };
    Err(Error::conflict(format_args!(
        "{state} is from before the tenant was sanitized, so only `silt url --admin` opens it: \
         have an operator run `silt tenant sanitize {tenant} {cure}"
    )))
}
