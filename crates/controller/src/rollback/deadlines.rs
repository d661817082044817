//! An old catalog's deadlines destroy nothing. The lost one may have lifted any of them, by an
//! undelete or a longer time to live, and the branch may have taken commits since.
//!
//! This keeps such branches in reach. It is the [`super::DeletionGate`] that keeps data.

use std::time::Duration;

use silt_api::Timestamp;
use silt_base::Result;

use super::catalog_restore::CatalogRestore;
use crate::rows::{Branch, Change, DeletedBranch, DeletedTenant, Tenant};

/// What is deleted stays until somebody purges it, but its row must name a time.
const KEPT_FOR: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

pub fn never() -> Timestamp {
    Timestamp::now() + KEPT_FOR
}

/// Lifts every time to live, and puts off every purge that has not begun. The tasks for the old
/// deadlines stay, and find nothing due.
pub async fn lift_all(catalog_restore: &CatalogRestore) -> Result<()> {
    let never = never();
    catalog_restore
        .rewrite(|transaction, mut branch: Branch| {
            let lifted = branch.expires_at.take();
            if let Some(due) = lifted {
                tracing::warn!(tenant = %branch.tenant, branch.name, %due, "lifted a time to live");
                branch.time_to_live = None;
                transaction.put_settings(&branch);
            }
            if let Some(Change::DeleteAndKeep { purge_at }) = &mut branch.change {
                *purge_at = never;
                transaction.put(&branch);
            }
        })
        .await?;
    catalog_restore
        .rewrite(|transaction, mut tenant: Tenant| {
            if tenant.policy.purge_at.is_some() {
                tenant.policy.purge_at = Some(never);
                transaction.put(&tenant);
            }
        })
        .await?;
    catalog_restore
        .rewrite(|transaction, deleted: DeletedBranch| {
            transaction.put(&DeletedBranch { purge_at: never, ..deleted });
        })
        .await?;
    catalog_restore
        .rewrite(|transaction, deleted: DeletedTenant| {
            if !deleted.is_being_purged {
                transaction.put(&DeletedTenant { purge_at: never, ..deleted });
            }
        })
        .await
}
