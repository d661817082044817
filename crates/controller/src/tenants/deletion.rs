//! Deleting a tenant, bringing it back, and purging it.
//!
//! 1. A transaction marks the tenant. From then on no branch is made or woken.
//! 2. Its writers are fenced. For a purge its branches are deleted, which fences them too.
//! 3. A transaction frees the name. Unless it is a purge, the row becomes a [`DeletedTenant`].
//!
//! A tenant is undeleted only from such a row, and only until that is marked as being purged. So
//! no branch is deleted of a tenant that can still come back.

use std::ops::ControlFlow::{Break, Continue};

use futures::TryStreamExt;
use silt_api::{Timestamp, UndeleteTenant};
use silt_base::{Error, Result, TenantId};

use super::{Tenants, taken};
use crate::rows::{
    AuditEntry, Branch, Caller, DeletedTenant, Receipt, RequestId, Row, Tenant, TenantFacts,
    Transaction, Work,
};

const BRANCHES_AT_ONCE: usize = 64;
/// Each takes four writes, and etcd allows 128.
const PURGES_PER_TRANSACTION: usize = 24;

impl Tenants {
    /// Returns until when it can be undeleted.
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
            let Some(mut tenant) = tenant else { return Ok(None) };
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
            tenant.audit(request, "tenant.delete").with_detail(detail).record(&transaction);
            Ok(Some((Some(tenant.facts), purge_at)))
        });
        match begin.await? {
            Some((Some(facts), purge_at)) => self.finish_deletion(&facts).await.map(|()| purge_at),
            Some((None, purge_at)) => Ok(purge_at),
            None if purge => match self.mark_deleted(name, request).await? {
                Some(marked) => {
                    for facts in &marked {
                        self.purge(facts).await?;
                    }
                    Ok(None)
                }
                None => Box::pin(self.delete(name, purge, request)).await,
            },
            None => Err(Tenant::not_found(name)),
        }
    }

    /// Takes steps 2 and 3, if the tenant is marked.
    pub async fn finish_deletion(&self, facts: &TenantFacts) -> Result<()> {
        let is_marked = |tenant: &Tenant| tenant.facts.id == facts.id && tenant.is_being_deleted;
        let marked = self.rows.get(&Tenant::at(&facts.name)).await?.filter(is_marked);
        let Some(purge_at) = marked.map(|tenant| tenant.policy.purge_at) else { return Ok(()) };
        if purge_at.is_some() {
            let fence = |branch| async move { self.branches.suspend_with_tenant(&branch).await };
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
                Some(purge_at) => {
                    let deleted_at = Timestamp::now();
                    let row =
                        DeletedTenant { deleted_at, purge_at, is_being_purged: false, tenant };
                    transaction.put(&row.purge_task());
                    transaction.put(&row);
                }
                None => transaction.put(&Work::ReclaimTenant(tenant.into()).now()),
            }
            Ok(())
        });
        finish.await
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
                (Some(_), made) => return made.ok_or_else(|| Tenant::not_found(name)),
                (None, Some(other)) => return Err(taken(&other)),
                (None, None) => {}
            }
            let mut candidates = self.deleted_as(name).await?;
            candidates.retain(|it| {
                let is_wanted = |id: &String| *id == it.tenant.facts.id.to_string();
                !it.is_being_purged && wanted.id.as_ref().is_none_or(is_wanted)
            });
            let deleted = match candidates.iter().max_by_key(|deleted| deleted.deleted_at) {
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
            transaction.put(&Receipt::new(request));
            tenant.audit(request, "tenant.undelete").record(&transaction);
            Ok(tenant)
        });
        undelete.await
    }

    /// Marks for purging every tenant that was deleted under this name, and returns them. The
    /// transaction that marks the last of them finds the name free, and writes the receipt.
    ///
    /// Returns `None` if a tenant has the name again, or another copy of the request was answered.
    async fn mark_deleted(
        &self,
        name: &str,
        request: RequestId,
    ) -> Result<Option<Vec<TenantFacts>>> {
        let mark_some = |transaction| async move {
            let is_repeat = Receipt::find(&transaction, request).await?.is_some();
            if is_repeat || transaction.get(&Tenant::at(name)).await?.is_some() {
                return Ok(Break(None));
            }
            let all = self.deleted_as(name).await?;
            if all.is_empty() {
                return Err(Tenant::not_found(name));
            }
            let mut unmarked = all.iter().filter(|deleted| !deleted.is_being_purged);
            for listed in unmarked.by_ref().take(PURGES_PER_TRANSACTION) {
                match transaction.get(&listed.key()).await? {
                    Some(deleted) => mark(&transaction, deleted, Some(request.caller)),
                    None => return Ok(Continue(())),
                }
            }
            if unmarked.next().is_some() {
                return Ok(Continue(()));
            }
            transaction.put(&Receipt::new(request));
            Ok(Break(Some(all.into_iter().map(|deleted| deleted.tenant.facts).collect())))
        };
        loop {
            if let Break(marked) = self.rows.transact(mark_some).await? {
                return Ok(marked);
            }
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

    async fn deleted_as(&self, name: &str) -> Result<Vec<DeletedTenant>> {
        self.rows.all(DeletedTenant::starting(&format!("{name}/"))).await
    }
}

fn mark(transaction: &Transaction, deleted: DeletedTenant, caller: Option<Caller>) {
    let facts = &deleted.tenant.facts;
    transaction.put(&Work::PurgeTenant(facts.clone()).backstop());
    AuditEntry::new(caller, "tenant.purge", &facts.name).of(facts).record(transaction);
    transaction.put(&DeletedTenant { is_being_purged: true, ..deleted });
}
