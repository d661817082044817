//! Deletes the [`Unconfirmed`] marks of changes that have been confirmed.

use std::convert::Infallible;
use std::sync::atomic::Ordering::SeqCst;

use silt_base::{Error, ErrorKind, Result};
use silt_catalog::at_leisure;
use tokio::time::sleep;

use super::{CHANGES_NOTED_MAX, CatalogRollbackGuard, INTERVAL};
use crate::rows::{Key, Unconfirmed};

impl CatalogRollbackGuard {
    /// Apart from the raises, since no answer needs it, and it must go on if the next one hangs.
    pub(super) async fn forget_confirmed(&self) -> Infallible {
        let mut confirmed = self.confirmed.subscribe();
        loop {
            let changes = confirmed.borrow_and_update().1.clone();
            match self.rows.forget_confirmed(&changes).await {
                Ok(()) => confirmed.changed().await.expect("the sender is in `self`"),
                Err(_) => tokio::time::sleep(INTERVAL).await,
            }
        }
    }

    /// A raise that only witnesses confirm has no time to list the marks, but this controller knows
    /// its own. They go within a second, since one that starts without its witnesses shows no marked change.
    pub(super) async fn keep_forgetting_witnessed(&self) -> Infallible {
        let mut witnessed = self.uncopied.subscribe();
        loop {
            witnessed.changed().await.expect("the sender is in `self`");
            let marks = self.rows.take_own_marks(self.commits_confirmed.load(SeqCst));
            if let Err(error) = at_leisure(self.rows.forget_confirmed(&marks)).await {
                tracing::debug!(%error, "cannot forget confirmed changes");
                sleep(INTERVAL).await;
            }
        }
    }

    /// For marks whose controller has died or failed to delete them. Returns only if the catalog
    /// has gone back.
    pub(super) async fn keep_forgetting_leftovers(&self) -> Error {
        let mut seen = Vec::new();
        loop {
            // By then a controller that is well has forgotten even the marks that nobody awaits.
            sleep(3 * INTERVAL).await;
            match self.forget_leftovers(&mut seen).await {
                Err(error) if error.kind() == ErrorKind::Damaged => return error,
                Err(error) => tracing::debug!(%error, "cannot forget confirmed changes"),
                Ok(()) => {}
            }
        }
    }

    /// This takes a raise, which requests would queue behind. So it acts only if a mark has stayed
    /// since the last look.
    async fn forget_leftovers(&self, seen: &mut Vec<Unconfirmed>) -> Result<()> {
        if !self.lease.lock().is_held() {
            return Ok(());
        }
        let marks = self.rows.page(&Key::all(), None, CHANGES_NOTED_MAX).await?;
        let earlier = std::mem::replace(seen, marks);
        if earlier.iter().any(|mark| seen.contains(mark)) {
            self.confirm().await?;
            self.rows.forget_confirmed(seen).await?;
        }
        Ok(())
    }
}
