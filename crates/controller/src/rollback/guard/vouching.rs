//! What must wait until somebody has found the catalog current.
//!
//! Acceptors need a controller to start, so one opens its catalog although the witnesses are silent.
//! That catalog may lack whatever they alone have confirmed, such as a first writer or a revocation.

use std::sync::atomic::Ordering::SeqCst;

use silt_base::{Error, Result};

use super::CatalogRollbackGuard;
use crate::rows::{Key, UnvouchedRestore};

impl CatalogRollbackGuard {
    /// False while the catalog may lack changes that only its witnesses know of.
    pub fn is_vouched_for(&self) -> bool {
        self.was_vouched_for() && self.lease.lock().is_catalog_vouched_for()
    }

    /// Whether it has been since this controller started, which has watched it from then on.
    pub fn was_vouched_for(&self) -> bool {
        *self.was_vouched_for.borrow()
    }

    /// Unless it [was vouched for](Self::was_vouched_for), asks the witnesses now.
    pub async fn check_vouched_for(&self) -> Result<()> {
        if self.was_vouched_for() {
            return Ok(());
        }
        let mut vouched = self.was_vouched_for.subscribe();
        let asked = tokio::select! {
            // The confirmation goes on to object storage, which may be down.
            _ = vouched.wait_for(|it| *it) => Ok(()),
            outcome = Box::pin(self.confirm()) => outcome,
        };
        if *vouched.borrow() {
            return Ok(());
        }
        let why = asked.err().map_or("nobody has vouched for it yet".into(), |it| it.to_string());
        Err(Error::unavailable(format_args!("the catalog may be an old copy: {why}")))
    }

    /// Like [`Self::check_vouched_for`], but only a catalog that is known to come from a snapshot
    /// fails it. So a controller that has merely restarted does not wait.
    pub async fn check_restore_vouched_for(&self) -> Result<()> {
        if self.is_restored.load(SeqCst) { self.check_vouched_for().await } else { Ok(()) }
    }

    /// Must follow a read of the appointment: a lease that has seen none takes any catalog for good.
    pub(super) fn note_vouching(&self) {
        if self.lease.lock().is_catalog_vouched_for() {
            self.was_vouched_for.send_replace(true);
        }
    }

    pub(super) async fn look_for_restore(&self) -> Result<()> {
        let row = self.rows.get(&Key::<UnvouchedRestore>::all()).await?;
        self.is_restored.store(row.is_some(), SeqCst);
        Ok(())
    }

    pub(super) async fn forget_vouched_restore(&self) -> Result<()> {
        if self.is_restored.load(SeqCst) && self.is_vouched_for() {
            let key = Key::<UnvouchedRestore>::all();
            self.rows.write(|transaction| transaction.delete(key)).await?;
            self.is_restored.store(false, SeqCst);
        }
        Ok(())
    }
}
