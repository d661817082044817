//! Decides to delete a branch, and for how long it can be undeleted. [`super::change`] does the rest.

use silt_api::Timestamp;
use silt_base::{ErrorKind, Result, TenantId};

use super::change::record;
use super::protection::check_unprotected;
use super::{BranchPath, Branches};
use crate::history;
use crate::rows::{AuditEntry, Branch, Change, Receipt, RequestId, Task, Timeline, Transaction};

/// Why Silt deletes a branch that nobody named.
#[derive(Clone, Copy)]
enum Reason {
    Expiry,
    TenantPurge,
}

impl Branches {
    /// Returns until when it can be undeleted.
    pub async fn delete(
        &self,
        path: BranchPath<'_>,
        purge: bool,
        request: RequestId,
    ) -> Result<Option<Timestamp>> {
        let rows = self.rows.guessing();
        let begin = rows.transact(|transaction| async move {
            Receipt::expect_none(&transaction, request);
            let (tenant, receipt, ()) = tokio::try_join!(
                request.caller.reconfirm(&transaction, path.tenant),
                Receipt::find(&transaction, request),
                transaction.prefetch(path.key()),
            )?;
            if let Some(receipt) = receipt {
                return Ok((None, receipt.made.and_then(|time| time.parse().ok())));
            }
            let branch = self.settled(&transaction, path).await?;
            request.caller.require_access(&branch)?;
            check_unprotected(path, &branch, "deleted")?;
            if purge {
                request.caller.require_right_to_purge(&branch)?;
            }
            let timeline = history::row_of(&transaction, branch.timeline_ref()).await?;
            let is_kept = !purge && branch.is_worth_keeping();
            let purge_at = tenant.purge_time_from_now().filter(|_| is_kept);
            let made = purge_at.map(|time| time.to_string());
            transaction.put(&Receipt { made, ..Receipt::new(request) });
            let entry = path.audit(request, "branch.delete");
            Ok((Some((record_deletion(&transaction, branch, purge_at, entry), timeline)), purge_at))
        });
        match begin.await {
            Ok((Some(((branch, backstop), timeline)), purge_at)) => {
                self.seal_and_move(&branch, &timeline, Some(&backstop)).await.map(|()| purge_at)
            }
            Ok((None, purge_at)) => {
                self.finish_change(path.tenant.facts.id, path.name).await.map(|()| purge_at)
            }
            Err(error) if purge && error.kind() == ErrorKind::NotFound => {
                let check = |transaction| async move {
                    request.caller.reconfirm(&transaction, path.tenant).await
                };
                let tenant = &self.rows.transact(check).await?;
                self.purge_deleted(BranchPath { tenant, ..path }, request).await.map(|()| None)
            }
            Err(error) => Err(error),
        }
    }

    /// Deletes the branch if its time to live has run out.
    pub async fn expire(&self, tenant: TenantId, name: &str) -> Result<()> {
        self.delete_unasked(tenant, name, Reason::Expiry).await
    }

    /// Deletes the branch for good even if it is protected, since its tenant is being purged.
    pub async fn delete_with_tenant(&self, tenant: TenantId, name: &str) -> Result<()> {
        self.delete_unasked(tenant, name, Reason::TenantPurge).await
    }

    async fn delete_unasked(&self, tenant: TenantId, name: &str, reason: Reason) -> Result<()> {
        let is_doomed = |branch: &Branch| match reason {
            Reason::Expiry => branch.expires_at.is_some_and(|due| due <= Timestamp::now()),
            Reason::TenantPurge => true,
        };
        loop {
            self.finish_change(tenant, name).await?;
            let begin = self.rows.transact(|transaction| async move {
                let branch = transaction.get(&Branch::at(tenant, name)).await?.filter(is_doomed);
                let is_needed = branch.is_some();
                match (branch.filter(|branch| branch.change.is_none()), reason) {
                    (Some(branch), Reason::Expiry) => {
                        let facts =
                            history::row_of(&transaction, branch.timeline_ref()).await?.tenant;
                        let purge_at = self.purge_time(&facts, branch.is_worth_keeping()).await?;
                        let entry = AuditEntry::new(None, "branch.expire", name).of(&facts);
                        record_deletion(&transaction, branch, purge_at, entry);
                    }
                    (Some(branch), _) => drop(record(&transaction, branch, Change::Delete)),
                    (None, _) => {}
                }
                Ok(is_needed)
            });
            if !begin.await? {
                return Ok(());
            }
        }
    }

    /// Ends the sessions of a branch whose tenant is deleted, and may be undeleted.
    pub async fn suspend_with_tenant(&self, branch: &Branch) -> Result<()> {
        let Err(error) = self.stop_and_fence(branch).await else { return Ok(()) };
        // No writer can commit if the branch has just been sealed, or has lost its quorum.
        let timeline = self.rows.get(&Timeline::at(branch.timeline_ref())).await?;
        let is_silent = timeline.is_none_or(|it| it.is_ended || self.is_quorum_displaced(&it));
        if is_silent { Ok(()) } else { Err(error) }
    }
}

fn record_deletion(
    transaction: &Transaction,
    branch: Branch,
    purge_at: Option<Timestamp>,
    entry: AuditEntry,
) -> (Branch, Task) {
    let (change, detail) = match purge_at {
        Some(purge_at) => (Change::DeleteAndKeep { purge_at }, format!("kept until {purge_at}")),
        None => (Change::Delete, "for good".into()),
    };
    entry.with_detail(detail).record(transaction);
    record(transaction, branch, change)
}
