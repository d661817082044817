//! Finds out whether this disk is of the cluster's present history. See [`silt_consensus::enrolment`].
//!
//! Its object proves that, and so does its mark in the catalog. Only a controller may find against it.

use std::time::Duration;

use silt_base::{Error, Result};
use silt_objects::disks;
use tokio::time::{sleep, timeout};

use super::BackgroundTasks;
use super::marks::{CATALOG_TIMEOUT, STORE_TIMEOUT};
use crate::engine::blocking;

const RETRY_PAUSE_MIN: Duration = Duration::from_millis(20);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(1);

impl BackgroundTasks {
    /// Returns once the disk has enrolled, also anew if it had been removed. Nothing waits for that.
    pub async fn enrol(&self) -> Result<()> {
        insist(|| self.try_to_enrol()).await;
        if !self.node.options().controllers.is_empty() {
            insist(|| self.try_to_rejoin()).await;
        }
        Ok(())
    }

    async fn try_to_rejoin(&self) -> Result<bool> {
        if let Some(removal) = self.node.control().readmit_disk(self.me()).await? {
            let store = self.engine.store.clone();
            blocking(move || store.note_rejoined(removal)).await?;
        }
        Ok(true)
    }

    async fn try_to_enrol(&self) -> Result<bool> {
        let (objects, store) = (self.objects()?, self.engine.store.clone());
        let removal = store.standing.rejoined_after().map(|it| it.0);
        if disks::is_enrolled(objects, self.me(), removal).await? {
            store.standing.note_belonging();
        } else if store.standing.belongs() {
            disks::enrol(objects, self.me(), removal).await?;
        } else {
            return Ok(false);
        }
        blocking(move || store.note_enrolled()).await.map(|()| true)
    }

    /// For a disk of which the catalog has no mark, or perhaps only one from before its removal.
    /// Says whether it is known to belong, and fails as `Damaged` if it does not.
    pub(super) async fn ask_if_disk_belongs(&self) -> Result<bool> {
        let (standing, store) = (&self.engine.store.standing, self.engine.store.clone());
        let heard = *self.node.controllers().cluster_id().borrow();
        let is_own_cluster = self.node.cluster_id()().is_none_or(|own| heard == Some(own));
        if !standing.belongs() && is_own_cluster {
            let past = blocking(move || store.past()).await?;
            let control = self.node.control().with_timeout(CATALOG_TIMEOUT + STORE_TIMEOUT);
            match control.judge_disk(self.me(), past, standing.rejoined_after()).await {
                Ok(true) => standing.note_belonging(),
                Ok(false) => {
                    return Err(Error::damaged(
                        "neither the catalog nor object storage knows this disk, so a restore of \
                         the cluster has undone what it holds",
                    ));
                }
                Err(error) => tracing::debug!(%error, "cannot have this disk judged yet"),
            }
        }
        Ok(standing.belongs())
    }
}

async fn insist<Attempt: Future<Output = Result<bool>>>(attempt: impl Fn() -> Attempt) {
    let mut pause = RETRY_PAUSE_MIN;
    while timeout(STORE_TIMEOUT, attempt()).await != Ok(Ok(true)) {
        sleep(pause).await;
        pause = RETRY_PAUSE_MAX.min(2 * pause);
    }
}
