//! Bringing back a deleted branch, or purging it. Whichever transaction removes its row decides.

use futures::TryStreamExt;
use silt_api::{Timestamp, UndeleteBranch, check_branch_name};
use silt_base::{Error, Lsn, Result, TenantId};

use super::{BranchPath, Branches, put_branch, taken};
use crate::rows::{
    AuditEntry, Branch, BranchId, Caller, DeletedBranch, Key, Receipt, RequestId, Row, Timeline,
    TimelineRef, Transaction, Work,
};

impl Branches {
    /// The branch comes back with its history and its URL, and with no time to live.
    pub async fn undelete(
        &self,
        path: BranchPath<'_>,
        wanted: &UndeleteBranch,
        request: RequestId,
    ) -> Result<Branch> {
        request.caller.require_whole_tenant()?;
        let target = BranchPath { name: wanted.name.as_deref().unwrap_or(path.name), ..path };
        check_branch_name(target.name)?;
        let undelete = self.rows.transact(|transaction| async move {
            path.tenant.check_alive(&transaction).await?;
            if Receipt::find(&transaction, request).await?.is_some() {
                return self.settled(&transaction, target).await;
            }
            // A deletion that is still under way leaves its row when it finishes.
            self.finish_change(path.tenant.facts.id, path.name).await?;
            let mut candidates = self.deleted_as(path).await?;
            candidates
                .retain(|it| wanted.id.as_ref().is_none_or(|id| *id == it.branch.id.to_string()));
            let deleted = match candidates.iter().max_by_key(|deleted| deleted.deleted_at) {
                Some(last) => transaction.get(&last.key()).await?,
                None => None,
            };
            let deleted = deleted.ok_or_else(|| {
                Error::not_found(format_args!("there is no deleted branch {path} to bring back"))
            })?;
            if transaction.get(&target.key()).await?.is_some() {
                return Err(taken(target).context("give it another name"));
            }
            remove(&transaction, &deleted);
            let branch = Branch { name: target.name.into(), ..deleted.branch };
            put_branch(&transaction, &branch);
            transaction.put(&Receipt::new(request));
            let detail = format_args!("{} was deleted at {}", path.name, deleted.deleted_at);
            target.audit(request, "branch.undelete").with_detail(detail).record(&transaction);
            Ok(branch)
        });
        undelete.await
    }

    /// Purges every branch that was deleted under this name.
    pub(super) async fn purge_deleted(
        &self,
        path: BranchPath<'_>,
        request: RequestId,
    ) -> Result<()> {
        let (all, caller) = (self.deleted_as(path).await?, request.caller);
        if all.is_empty() {
            return Err(path.not_found());
        }
        all.iter().try_for_each(|deleted| caller.require_right_to_purge(&deleted.branch))?;
        for deleted in &all {
            self.purge_if(&deleted.key(), Some(caller), |_| true).await?;
        }
        // A repeat must not purge a later branch of this name.
        self.rows.write(|transaction| transaction.put(&Receipt::new(request))).await
    }

    /// Purges a deleted branch whose time is up. It may since have come back and gone again.
    pub async fn purge_if_due(&self, tenant: TenantId, name: &str, id: BranchId) -> Result<()> {
        let is_due = |deleted: &DeletedBranch| deleted.purge_at <= Timestamp::now();
        self.purge_if(&DeletedBranch::at(tenant, name, id), None, is_due).await
    }

    /// For a tenant that is being purged, and has no other branch left.
    pub async fn purge_all_deleted(&self, tenant: TenantId) -> Result<()> {
        let purge =
            async |deleted: DeletedBranch| self.purge_if(&deleted.key(), None, |_| true).await;
        let mut all = self.rows.scan(DeletedBranch::starting(tenant, ""));
        while let Some(deleted) = all.try_next().await? {
            purge(deleted).await?;
        }
        Ok(())
    }

    async fn purge_if(
        &self,
        key: &Key<DeletedBranch>,
        caller: Option<Caller>,
        is_doomed: fn(&DeletedBranch) -> bool,
    ) -> Result<()> {
        let purge = self.rows.transact(|transaction| async move {
            let Some(deleted) = transaction.get(key).await?.filter(is_doomed) else {
                return Ok(());
            };
            let branch = &deleted.branch;
            caller.map_or(Ok(()), |caller| caller.require_right_to_purge(branch))?;
            remove(&transaction, &deleted);
            for id in [deleted.sealed, branch.timeline] {
                // The sealed one has been reclaimed already if nothing was ever written to it.
                let reference = TimelineRef { tenant: branch.tenant, id };
                let Some(timeline) = transaction.get(&Timeline::at(reference)).await? else {
                    continue;
                };
                if id == branch.timeline {
                    let entry = AuditEntry::new(caller, "branch.purge", &branch.name);
                    entry.of(&timeline.tenant).record(&transaction);
                }
                transaction.put(&Timeline { is_ended: true, horizon: Lsn::MAX, ..timeline });
                transaction.put(&Work::Reclaim(reference).now());
            }
            Ok(())
        });
        purge.await
    }

    /// The tenant's limit on branches bounds their number.
    pub(super) async fn deleted_as(&self, path: BranchPath<'_>) -> Result<Vec<DeletedBranch>> {
        let prefix = format!("{}/", path.name);
        self.rows.all(DeletedBranch::starting(path.tenant.facts.id, &prefix)).await
    }
}

fn remove(transaction: &Transaction, deleted: &DeletedBranch) {
    transaction.delete(deleted.key());
    transaction.delete(deleted.purge_task().key());
}
