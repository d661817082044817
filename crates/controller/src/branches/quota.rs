//! Bounds the number of a tenant's branches, the deleted ones that it keeps included.
//!
//! A counter in the catalog would make a tenant's forks conflict with each other. So a controller
//! counts the rows only now and then, and may then add a quarter of the room that it found before
//! it counts again. With one controller the limit is exact, apart from the first few forks.
//! Meanwhile it counts in the background, to learn what other controllers have added.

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
/// Counts in the background are that part of the limit apart, and at least so many forks.
const FORKS_BETWEEN_COUNTS_MIN: u64 = 4;
/// The part of the room found that may be used before the next count.
const GRANTED_PART: u64 = 4;
/// The part of the limit that forks-only tokens must leave free.
const RESERVED_PART: u64 = 10;

pub struct BranchQuota {
    rows: Rows,
    accounts: Cache<TenantId, Arc<Mutex<Account>>>,
}

#[derive(Default)]
struct Account {
    /// What the last count found that a fork has waited for.
    counted: Option<u64>,
    /// That, with what is known to have been added since.
    estimate: u64,
    is_counting: bool,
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
        let shared = self.accounts.get_or_insert_with(&id, || Ok::<_, Error>(Arc::default()))?;
        let mut account = shared.lock().await;
        let allowed = account.counted.map_or(limit / UNCOUNTED_PART, |counted| {
            counted + limit.saturating_sub(counted).div_ceil(GRANTED_PART)
        });
        let interval = FORKS_BETWEEN_COUNTS_MIN.max(whole / UNCOUNTED_PART);
        if account.estimate >= allowed {
            let under_way = Arc::strong_count(&account.under_way) as u64 - 1;
            account.estimate = under_way + count(&self.rows, id).await?;
            account.counted = Some(account.estimate);
        } else if (account.estimate + 1) % interval == 0 && !account.is_counting {
            account.is_counting = true;
            tokio::spawn(catch_up(self.rows.clone(), id, shared.clone()));
        }
        if account.estimate >= limit {
            let who = if caller.is_forks_only { " for forks-only tokens" } else { "" };
            return Err(Error::conflict(format_args!(
                "{} has reached its limit of {limit} branches{who}: delete or purge some, or have \
                 an operator raise it with `silt tenant update --branches-max`",
                tenant.facts.name
            )));
        }
        account.estimate += 1;
        Ok(account.under_way.clone())
    }
}

async fn catch_up(rows: Rows, tenant: TenantId, account: Arc<Mutex<Account>>) {
    let found = count(&rows, tenant).await.unwrap_or(0);
    let mut account = account.lock().await;
    (account.estimate, account.is_counting) = (account.estimate.max(found), false);
}

async fn count(rows: &Rows, tenant: TenantId) -> Result<u64> {
    let live = rows.scan(Branch::of(tenant)).try_fold(0, async |sum, _| Ok(sum + 1));
    let deleted = rows.scan(DeletedBranch::starting(tenant, ""));
    Ok(live.await? + deleted.try_fold(0, async |sum, _| Ok(sum + 1)).await?)
}
