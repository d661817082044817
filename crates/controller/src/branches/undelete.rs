//! Bringing back a deleted branch, or purging it. Whichever transaction removes its row decides.

use futures::TryStreamExt;
use silt_api::{UndeleteBranch, check_branch_name};
use silt_base::{Error, Lsn, Result, TenantId};

use super::{BranchPath, Branches, put_branch, sanitizing, taken};
use crate::rows::{
    AuditEntry, Branch, BranchId, Caller, Continuation, DeletedBranch, Key, Receipt, RequestId,
    Row, Sanitizing, Timeline, TimelineRef, Transaction, Work,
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
            let tenant = path.tenant.check_alive(&transaction).await?;
            if let Some(receipt) = Receipt::find(&transaction, request).await? {
                return target.check_same(&receipt, self.settled(&transaction, target).await?);
            }
            // A deletion that is still under way leaves its row when it finishes.
            self.finish_change(path.tenant.facts.id, path.name).await?;
            let deleted = match self.kept_as(path, wanted.id.as_deref()).await? {
                Some(last) => transaction.get(&last.key()).await?,
                None => None,
            };
            let deleted = deleted.ok_or_else(|| {
                Error::not_found(format_args!("there is no deleted branch {path} to bring back"))
            })?;
            if transaction.get(&target.key()).await?.is_some() {
                return Err(taken(target).context("give it another name"));
            }
            deleted.branch.check_may_become(target.name)?;
            remove(&transaction, &deleted);
            if tenant.policy.sanitizing == Sanitizing::InDoubt {
                sanitizing::close(&transaction, &deleted.branch).await?;
            }
            // It takes back the note of the deletion, which the last timeline with a writer has.
            let kept = transaction.get(&Timeline::at(deleted.branch.timeline_ref())).await?;
            if let Some(written) = kept.and_then(|it| it.parent_ref()) {
                transaction.put(&Work::Reclaim(written).now());
            }
            let origin = deleted.branch.origin_of(deleted.sealed);
            let continues = Some(Continuation { timeline: deleted.branch.timeline, origin });
            let branch = Branch { name: target.name.into(), continues, ..deleted.branch };
            put_branch(&transaction, &branch);
            transaction.put(&Receipt::about(request, branch.id));
            let detail = format_args!("{} was deleted at {}", path.name, deleted.deleted_at);
            target.audit(request, "branch.undelete").with_detail(detail).record(&transaction);
            Ok(branch)
        });
        undelete.await
    }

    /// Purges one deleted branch. A name alone would not do: once its branch is purged, a repeat
    /// would find an earlier one under it.
    pub async fn purge_deleted(
        &self,
        path: BranchPath<'_>,
        id: &str,
        request: RequestId,
    ) -> Result<()> {
        let key = &DeletedBranch::starting(path.tenant.facts.id, &format!("{}/{id}", path.name));
        let purge = self.rows.transact(|transaction| async move {
            request.caller.reconfirm(&transaction, path.tenant).await?;
            if Receipt::find(&transaction, request).await?.is_some() {
                return Ok(Vec::new());
            }
            let Some(deleted) = transaction.get(key).await? else {
                // A forks-only token gets one answer for all that is not its own.
                request.caller.require_whole_tenant()?;
                return Err(Error::not_found(format_args!(
                    "there is no deleted branch {path} with that id"
                )));
            };
            transaction.put(&Receipt::new(request));
            self.purge(&transaction, &deleted, Some(request.caller)).await
        });
        self.history.drop_if_unclaimed(&purge.await?).await
    }

    /// Purges a deleted branch whose time is up. It may since have come back and gone again.
    pub async fn purge_if_due(&self, tenant: TenantId, name: &str, id: BranchId) -> Result<()> {
        let key = DeletedBranch::at(tenant, name, id);
        let Some(seen) = self.rows.get(&key).await? else { return Ok(()) };
        let Some(timeline) = self.rows.get(&Timeline::at(seen.branch.timeline_ref())).await? else {
            return Ok(());
        };
        let owner = self.rows.tenant_until_purged(&timeline.tenant).await?;
        let window = owner.map(|it| it.policy.undelete_window).unwrap_or_default();
        if !self.rows.clock().is_purge_due(seen.deleted_at, seen.purge_at, window)? {
            return Ok(());
        }
        self.purge_if(&key, |deleted| deleted.purge_at == seen.purge_at).await
    }

    /// For a tenant that is being purged, and has no other branch left.
    pub async fn purge_all_deleted(&self, tenant: TenantId) -> Result<()> {
        let purge = async |deleted: DeletedBranch| self.purge_if(&deleted.key(), |_| true).await;
        let mut all = self.rows.scan(DeletedBranch::starting(tenant, ""));
        while let Some(deleted) = all.try_next().await? {
            purge(deleted).await?;
        }
        Ok(())
    }

    async fn purge_if(
        &self,
        key: &Key<DeletedBranch>,
        is_doomed: impl Fn(&DeletedBranch) -> bool + Copy,
    ) -> Result<()> {
        let purge = self.rows.transact(|transaction| async move {
            match transaction.get(key).await?.filter(is_doomed) {
                Some(deleted) => self.purge(&transaction, &deleted, None).await,
                None => Ok(Vec::new()),
            }
        });
        self.history.drop_if_unclaimed(&purge.await?).await
    }

    /// The last branch that was deleted under the name, and has that `id` if one is given.
    pub(super) async fn kept_as(
        &self,
        path: BranchPath<'_>,
        id: Option<&str>,
    ) -> Result<Option<DeletedBranch>> {
        let prefix = format!("{}/", path.name);
        // The tenant's limit on branches bounds their number.
        let mut all = self.rows.all(DeletedBranch::starting(path.tenant.facts.id, &prefix)).await?;
        all.retain(|it| id.is_none_or(|id| id == it.branch.id.to_string()));
        Ok(all.into_iter().max_by_key(|deleted| deleted.deleted_at))
    }

    /// Returns the branch's earlier timelines, whose history another branch may share.
    async fn purge(
        &self,
        transaction: &Transaction,
        deleted: &DeletedBranch,
        caller: Option<Caller>,
    ) -> Result<Vec<Timeline>> {
        let (branch, mut earlier) = (&deleted.branch, Vec::new());
        caller.map_or(Ok(()), |caller| caller.require_right_to_purge(branch))?;
        remove(transaction, deleted);
        for id in [deleted.sealed, branch.timeline] {
            // The sealed one has been reclaimed already if nothing was ever written to it.
            let reference = TimelineRef { tenant: branch.tenant, id };
            let Some(timeline) = transaction.get(&Timeline::at(reference)).await? else { continue };
            if id == branch.timeline {
                let entry = AuditEntry::new(caller, "branch.purge", &branch.name);
                entry.of(&timeline.tenant).record(transaction);
                earlier = self.history.earlier_timelines(branch, &timeline).await?;
            }
            transaction.put(&Timeline { is_ended: true, horizon: Lsn::MAX, ..timeline });
            transaction.put(&Work::Reclaim(reference).now());
        }
        earlier.retain(|it| it.id != deleted.sealed);
        queue_cleanups(transaction, &earlier);
        Ok(earlier)
    }
}

/// A cleanup drops a history that nobody claims, should the purge be cut short before it does.
pub(super) fn queue_cleanups(transaction: &Transaction, timelines: &[Timeline]) {
    timelines.iter().for_each(|it| transaction.put(&Work::Reclaim(it.reference()).now()));
}

fn remove(transaction: &Transaction, deleted: &DeletedBranch) {
    transaction.delete(deleted.key());
    transaction.delete(deleted.purge_task().key());
}
