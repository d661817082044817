//! The gate before all that frees space: reclaims, sweeps, cleanups and the end of an import.
//!
//! An old catalog lacks the forks, tenants and history windows that came later, so what it takes for
//! garbage may be their data. The parts that delete have no object storage but what this gate hands out.

use std::time::Duration;

use silt_api::DELETIONS_HELD;
use silt_base::{Error, Result};
use silt_objects::Objects;
use silt_wire::Node;

use super::CatalogRollbackGuard;
use crate::metrics::METRICS;
use crate::rows::{AuditEntry, Caller, DeletionHold, Key, Row, Rows, Timeline};

const PUBLISH_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct DeletionGate {
    rows: Rows,
    objects: Objects,
    rollback_guard: CatalogRollbackGuard,
}

impl DeletionGate {
    pub fn new(rows: Rows, objects: Objects, rollback_guard: CatalogRollbackGuard) -> Self {
        Self { rows, objects, rollback_guard }
    }

    /// The object storage to delete from. It is `Busy` while deletions are held.
    pub async fn pass(&self) -> Result<&Objects> {
        self.pass_unless(|_| true).await
    }

    /// Likewise, to delete from one timeline.
    pub async fn pass_for(&self, timeline: &Timeline) -> Result<&Objects> {
        self.pass_unless(|hold| hold.covers(timeline)).await
    }

    /// Likewise, for a timeline whose log is shown to be gone: a lost catalog has reclaimed it too.
    pub async fn pass_for_reclaimed(&self) -> Result<&Objects> {
        self.pass_unless(|_| false).await
    }

    async fn pass_unless(&self, covers: impl FnOnce(&DeletionHold) -> bool) -> Result<&Objects> {
        self.rollback_guard.check_vouched_for().await?;
        match self.rows.get(&Key::all()).await?.filter(covers) {
            None => Ok(&self.objects),
            Some(DeletionHold { lost, .. }) => Err(Error::busy(format_args!(
                "deletions are held since an old catalog was accepted: read \"The catalog\" in \
                 docs/runbook.md, and run `silt catalog release {lost}`"
            ))),
        }
    }

    /// Ends the hold that began when `edition` was given up. The tasks that wait are tried again.
    pub async fn release(&self, edition: u64, caller: Caller) -> Result<()> {
        let release = self.rows.transact(|transaction| async move {
            let Some(hold) = transaction.get(&Key::<DeletionHold>::all()).await? else {
                return Ok(());
            };
            if hold.lost != edition {
                return Err(Error::conflict(
                    "deletions are held because of another loss: see `silt status`",
                ));
            }
            transaction.delete(hold.key());
            AuditEntry::new(Some(caller), "catalog.release", edition).record(&transaction);
            Ok(())
        });
        release.await
    }

    pub async fn keep_publishing(&self, node: &Node) {
        loop {
            if let Ok(hold) = self.rows.get(&Key::<DeletionHold>::all()).await {
                METRICS.deletions_held.set(hold.is_some().into());
                node.update_status(|status| {
                    status.figures.remove(DELETIONS_HELD);
                    status.figures.extend(hold.map(|it| (DELETIONS_HELD.into(), it.lost)));
                });
            }
            tokio::time::sleep(PUBLISH_INTERVAL).await;
        }
    }
}
