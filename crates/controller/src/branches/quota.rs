//! Bounds the number of a tenant's branches, the deleted ones that it keeps included.
//!
//! A counter in the catalog would make a tenant's forks conflict with each other. So a controller
//! counts the rows only now and then, and may then add a quarter of the room that it found before
//! it counts again. With one controller the limit is exact, apart from the first few forks.

use std::sync::Arc;

use futures::TryStreamExt;
use quick_cache::sync::Cache;
use silt_base::{Error, Result, TenantId};
use tokio::sync::Mutex;

use crate::rows::{Branch, Caller, DeletedBranch, Rows, Tenant};

const TENANTS_REMEMBERED: usize = 100_000;
/// The part of its limit that a tenant may add before this controller first counts. Most tenants
/// never get that far, so their forks cost no read.
const UNCOUNTED_PART: u64 = 500;
/// The part of the room found that may be used before the next count.
const GRANTED_PART: u64 = 4;
/// The part of the limit that forks-only tokens must leave free.
const RESERVED_PART: u64 = 10;

pub struct BranchQuota {
    rows: Rows,
    /// By tenant and limit, so that a new limit starts afresh.
    accounts: Cache<(TenantId, u64), Arc<Mutex<Account>>>,
}

struct Account {
    /// How many more branches may be made before the next count.
    allowance: u64,
    /// Has a clone for each branch that is being made, and that a count may therefore miss.
    under_way: Grant,
}

/// Leave to make one branch. Keep it until the branch's transaction has ended.
pub type Grant = Arc<()>;

impl BranchQuota {
    pub fn new(rows: Rows) -> Self {
        Self { rows, accounts: Cache::new(TENANTS_REMEMBERED) }
    }

    pub async fn grant(&self, tenant: &Tenant, caller: Caller) -> Result<Grant> {
        let (id, whole) = (tenant.facts.id, tenant.policy.branches_max);
        let limit = if caller.is_forks_only { whole - whole / RESERVED_PART } else { whole };
        let new = Account { allowance: limit / UNCOUNTED_PART, under_way: Grant::default() };
        let new = || Ok::<_, Error>(Arc::new(Mutex::new(new)));
        let account = self.accounts.get_or_insert_with(&(id, limit), new)?;
        let mut account = account.lock().await;
        if account.allowance == 0 {
            let under_way = Arc::strong_count(&account.under_way) as u64 - 1;
            let room = limit.saturating_sub(under_way + self.count(id).await?);
            account.allowance = room.div_ceil(GRANTED_PART);
        }
        account.allowance = account.allowance.checked_sub(1).ok_or_else(|| {
            let who = if caller.is_forks_only { " for forks-only tokens" } else { "" };
            Error::conflict(format_args!(
                "{} has reached its limit of {limit} branches{who}: delete or purge some, or have \
                 an operator raise it with `silt tenant update --branches-max`",
                tenant.facts.name
            ))
        })?;
        Ok(account.under_way.clone())
    }

    async fn count(&self, tenant: TenantId) -> Result<u64> {
        let live = self.rows.scan(Branch::of(tenant)).try_fold(0, async |sum, _| Ok(sum + 1));
        let deleted = self.rows.scan(DeletedBranch::starting(tenant, ""));
        Ok(live.await? + deleted.try_fold(0, async |sum, _| Ok(sum + 1)).await?)
    }
}
