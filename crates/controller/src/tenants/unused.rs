//! Deleting the tenant of a first import that failed, unless somebody has used it meanwhile.

use silt_api::{FIRST_BRANCH, UndeleteTenant};
use silt_base::{Error, Result, TenantId};

use super::Tenants;
use super::deletion::record_deletion;
use crate::history;
use crate::rows::{Branch, Change, Receipt, RequestId, Tenant, TenantFacts, Transaction};

impl Tenants {
    /// Deletes the tenant only if it has this `id`, and nothing but its first `main`, never started.
    pub async fn delete_if_unused(
        &self,
        name: &str,
        id: TenantId,
        request: RequestId,
    ) -> Result<()> {
        let begin = self.rows.transact(|transaction| async move {
            if Receipt::find(&transaction, request).await?.is_some() {
                return Ok(None);
            }
            let tenant = transaction.get(&Tenant::at(name)).await?;
            let tenant = tenant.filter(|it| !it.is_being_deleted);
            let tenant = tenant.ok_or_else(|| Tenant::not_found(name))?;
            let facts = tenant.facts.clone();
            if facts.id != id
                || !is_untouched(&transaction, id).await?
                || self.has_forks(&facts).await?
            {
                return Err(in_use(name));
            }
            record_deletion(&transaction, tenant, false, request);
            Ok(Some(facts))
        });
        let Some(facts) = &begin.await? else { return Ok(()) };
        self.finish_deletion(facts).await?;
        // A fork writes no row that the transaction has read, so one may have slipped in before it.
        if self.has_forks(facts).await? {
            let wanted = UndeleteTenant { id: Some(facts.id.to_string()) };
            let undoing = RequestId::without_key(request.caller);
            return self.undelete(name, &wanted, undoing).await.and(Err(in_use(name)));
        }
        Ok(())
    }

    async fn has_forks(&self, facts: &TenantFacts) -> Result<bool> {
        let branches = self.rows.all(Branch::of(facts.id)).await?;
        Ok(branches.iter().any(|it| it.name != FIRST_BRANCH && it.change != Some(Change::Delete)))
    }
}

async fn is_untouched(transaction: &Transaction, id: TenantId) -> Result<bool> {
    match transaction.get(&Branch::at(id, FIRST_BRANCH)).await? {
        Some(main) if main.change.is_none() => {
            let timeline = history::row_of(transaction, main.timeline_ref()).await?;
            let may_be_written =
                timeline.membership.is_some() || timeline.is_membership_unverified();
            Ok(timeline.parent.is_none() && !may_be_written)
        }
        _ => Ok(false),
    }
}

fn in_use(name: &str) -> Error {
    Error::conflict(format_args!("{name} has been used meanwhile"))
}
