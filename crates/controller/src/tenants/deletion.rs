//! Deleting a tenant, bringing it back, and purging it.
//!
//! 1. A transaction marks the tenant. From then on no branch is made or woken.
//! 2. Its writers are fenced. For a purge its branches are deleted, which fences them too.
//! 3. A transaction frees the name. Unless it is a purge, the row becomes a [`DeletedTenant`].
//!
//! A tenant is undeleted only from such a row, and only until that is marked as being purged. So
//! no branch is deleted of a tenant that can still come back.

use futures::TryStreamExt;
use silt_api::{Timestamp, UndeleteTenant};
use silt_base::{Error, Result, TenantId};

use super::{Tenants, check_same, taken};
use crate::rows::{
    AuditEntry, Branch, Caller, DeletedTenant, Receipt, RequestId, Row, Tenant, TenantFacts,
    Transaction, Work,
};

const BRANCHES_AT_ONCE: usize = 64;

impl Tenants {
    /// Deletes the tenant that has the name. Returns until when, at least, it can be undeleted.
    pub async fn delete(
        &self,
        name: &str,
        purge: bool,
        request: RequestId,
    ) -> Result<Option<Timestamp>> {
        let begin = self.rows.transact(|transaction| async move {
            let tenant = transaction.get(&Tenant::at(name)).await?;
            if let Some(receipt) = Receipt::find(&transaction, request).await? {
                let purge_at = receipt.made.and_then(|time| time.parse().ok());
                return Ok(Some((tenant.map(|tenant| tenant.facts), purge_at)));
            }
            let Some(tenant) = tenant else { return Ok(None) };
            let facts = tenant.facts.clone();
            Ok(Some((Some(facts), record_deletion(&transaction, tenant, purge, request))))
        });
        let begun = begin.await?;
        if let Some((Some(facts), _)) = &begun {
            self.finish_deletion(facts).await?;
        }
        self.branches.end_stray_readers_of_tenant(name).await?;
        match begun {
            Some((_, purge_at)) => Ok(purge_at),
            None if purge && self.kept_as(name, None).await?.is_some() => {
                Err(Error::conflict(format_args!(
                    "no tenant is called {name} now. To purge one that was deleted under that name, \
                     add its --id from `silt tenant list --deleted`"
                )))
            }
            None => Err(Tenant::not_found(name)),
        }
    }

    /// Takes steps 2 and 3, if the tenant is marked.
    pub async fn finish_deletion(&self, facts: &TenantFacts) -> Result<()> {
        let is_marked = |tenant: &Tenant| tenant.facts.id == facts.id && tenant.is_being_deleted;
        let marked = self.rows.get(&Tenant::at(&facts.name)).await?.filter(is_marked);
        let Some(purge_at) = marked.map(|tenant| tenant.policy.purge_at) else { return Ok(()) };
        if purge_at.is_some() {
            let fence = |branch| async move {
                self.branches.suspend_with_tenant(facts, &branch).await?;
                self.branches.record_stray_readers(&branch).await
            };
            let branches = self.rows.scan(Branch::of(facts.id));
            branches.try_for_each_concurrent(BRANCHES_AT_ONCE, fence).await?;
        } else {
            self.purge_branches(facts.id).await?;
        }
        let finish = self.rows.transact(|transaction| async move {
            let tenant = transaction.get(&Tenant::at(&facts.name)).await?.filter(is_marked);
            let Some(tenant) = tenant.filter(|it| it.policy.purge_at == purge_at) else {
                return Ok(());
            };
            transaction.delete(tenant.key());
            match purge_at {
                Some(promised) => {
                    // Only now can it be undeleted, however long the fences took.
                    let deleted_at = Timestamp::now();
                    let purge_at = promised.max(deleted_at + tenant.policy.undelete_window);
                    let row =
                        DeletedTenant { deleted_at, purge_at, is_being_purged: false, tenant };
                    transaction.put(&row.purge_task());
                    transaction.put(&row);
                    transaction.put(&Work::FinishTenantDeletion(facts.clone()).now());
                }
                None => transaction.put(&Work::ReclaimTenant(tenant.into()).now()),
            }
            Ok(())
        });
        finish.await
    }

    /// Whether a branch of the tenant that was last deleted under `name` may have lost unlogged rows.
    pub async fn deleted_may_lack_rows(&self, name: &str) -> Result<bool> {
        let Some(deleted) = self.kept_as(name, None).await? else { return Ok(false) };
        let branches = self.rows.scan(Branch::of(deleted.tenant.facts.id));
        let checks = branches.map_ok(|it| self.branches.may_lack_rows(it.timeline_ref(), None));
        checks.try_buffer_unordered(BRANCHES_AT_ONCE).try_any(std::future::ready).await
    }

    /// The tenant comes back with its branches, its history, its URLs and its tokens.
    pub async fn undelete(
        &self,
        name: &str,
        wanted: &UndeleteTenant,
        request: RequestId,
    ) -> Result<Tenant> {
        let undelete = self.rows.transact(|transaction| async move {
            let live = transaction.get(&Tenant::at(name)).await?;
            match (Receipt::find(&transaction, request).await?, live) {
                (Some(receipt), named) => return check_same(&receipt, name, named),
                (None, Some(other)) => return Err(taken(&other)),
                (None, None) => {}
            }
            let deleted = match self.kept_as(name, wanted.id.as_deref()).await? {
                Some(last) => transaction.get(&last.key()).await?,
                None => None,
            };
            let deleted = deleted.filter(|it| !it.is_being_purged).ok_or_else(|| {
                Error::not_found(format_args!("there is no deleted tenant {name} to bring back"))
            })?;
            transaction.delete(deleted.key());
            transaction.delete(deleted.purge_task().key());
            let mut tenant = Tenant { is_being_deleted: false, ..deleted.tenant };
            tenant.policy.purge_at = None;
            transaction.put(&tenant);
            transaction.put(&Work::CheckStorage(tenant.facts.clone()).now());
            transaction.put(&Work::FinishTenantDeletion(tenant.facts.clone()).now());
            transaction.put(&Receipt::about(request, tenant.facts.id));
            tenant.audit(request, "tenant.undelete").record(&transaction);
            Ok(tenant)
        });
        undelete.await
    }

    /// Purges one deleted tenant. A name alone would not do: once its tenant is purged, a repeat
    /// would find an earlier one under it.
    pub async fn purge_deleted(&self, name: &str, id: &str, request: RequestId) -> Result<()> {
        let key = &DeletedTenant::starting(&format!("{name}/{id}"));
        let begin = self.rows.transact(|transaction| async move {
            let deleted = transaction.get(key).await?;
            let facts = deleted.as_ref().map(|it| it.tenant.facts.clone());
            if Receipt::find(&transaction, request).await?.is_none() {
                let deleted = deleted.ok_or_else(|| {
                    Error::not_found(format_args!("there is no deleted tenant {name} with that id"))
                })?;
                if !deleted.is_being_purged {
                    mark(&transaction, deleted, Some(request.caller));
                }
                transaction.put(&Receipt::new(request));
            }
            Ok(facts)
        });
        match begin.await? {
            Some(facts) => self.purge(&facts).await,
            None => Ok(()),
        }
    }

    /// Purges a deleted tenant if its time is up, or if its purge has begun.
    pub async fn purge(&self, facts: &TenantFacts) -> Result<()> {
        let key = &DeletedTenant::at(facts);
        let begin = self.rows.transact(|transaction| async move {
            let Some(deleted) = transaction.get(key).await? else { return Ok(false) };
            let DeletedTenant { deleted_at, purge_at, .. } = deleted;
            let (clock, window) = (self.rows.clock(), deleted.tenant.policy.undelete_window);
            if deleted.is_being_purged || !clock.is_purge_due(deleted_at, purge_at, window)? {
                return Ok(deleted.is_being_purged);
            }
            // It cannot be undeleted while the deletion of a namesake waits, so its window begins anew.
            let namesake = transaction.get(&Tenant::at(&facts.name)).await?;
            if namesake.is_some_and(|it| it.is_being_deleted) {
                let prolonged = DeletedTenant { purge_at: Timestamp::now() + window, ..deleted };
                transaction.put(&prolonged.purge_task());
                transaction.put(&prolonged);
                return Ok(false);
            }
            mark(&transaction, deleted, None);
            Ok(true)
        });
        if !begin.await? {
            return Ok(());
        }
        self.purge_branches(facts.id).await?;
        let finish = self.rows.transact(|transaction| async move {
            if let Some(deleted) = transaction.get(key).await? {
                assert!(deleted.is_being_purged);
                transaction.delete(deleted.key());
                transaction.delete(deleted.purge_task().key());
                transaction.put(&Work::ReclaimTenant(deleted.tenant.into()).now());
            }
            Ok(())
        });
        finish.await
    }

    /// The deleted ones go last, since a deletion that was under way may add to them.
    async fn purge_branches(&self, tenant: TenantId) -> Result<()> {
        let delete =
            |branch: Branch| async move { self.branches.delete_with_tenant(&branch).await };
        self.rows
            .scan(Branch::of(tenant))
            .try_for_each_concurrent(BRANCHES_AT_ONCE, delete)
            .await?;
        self.branches.purge_all_deleted(tenant).await
    }

    /// The last tenant of that name, and of that `id` if given, that can be undeleted.
    async fn kept_as(&self, name: &str, id: Option<&str>) -> Result<Option<DeletedTenant>> {
        let mut all = self.rows.all(DeletedTenant::starting(&format!("{name}/"))).await?;
        all.retain(|it| {
            !it.is_being_purged && id.is_none_or(|id| id == it.tenant.facts.id.to_string())
        });
        Ok(all.into_iter().max_by_key(|deleted| deleted.deleted_at))
    }
}

/// Takes step 1. Returns until when, at least, the tenant is kept.
pub(super) fn record_deletion(
    transaction: &Transaction,
    mut tenant: Tenant,
    purge: bool,
    request: RequestId,
) -> Option<Timestamp> {
    let purge_at = match tenant.is_being_deleted {
        _ if purge => None,
        true => tenant.policy.purge_at,
        false => tenant.purge_time_from_now(),
    };
    (tenant.is_being_deleted, tenant.policy.purge_at) = (true, purge_at);
    transaction.put(&tenant);
    transaction.put(&Work::FinishTenantDeletion(tenant.facts.clone()).backstop());
    let made = purge_at.map(|time| time.to_string());
    transaction.put(&Receipt { made, ..Receipt::new(request) });
    let detail = purge_at.map_or("for good".into(), |time| format!("kept until {time}"));
    tenant.audit(request, "tenant.delete").with_detail(detail).record(transaction);
    purge_at
}

fn mark(transaction: &Transaction, deleted: DeletedTenant, caller: Option<Caller>) {
    let facts = &deleted.tenant.facts;
    transaction.put(&Work::PurgeTenant(facts.clone()).backstop());
    AuditEntry::new(caller, "tenant.purge", &facts.name).of(facts).record(transaction);
    transaction.put(&DeletedTenant { is_being_purged: true, ..deleted });
}
