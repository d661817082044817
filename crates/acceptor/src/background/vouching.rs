//! Leaves the traces of a run that counts on an operator's word, and looks for them at a start.
//!
//! Such a run may meet only one peer, and a copy of its disk that is left in another place the other.

use std::time::Duration;

use futures::future::join_all;
use silt_base::{Context, Error, Result};
use silt_objects::disks;
use tokio::time::{sleep, timeout};

use super::BackgroundTasks;
use super::marks::{CATALOG_TIMEOUT, STORE_TIMEOUT};

const RETRY_PAUSE: Duration = Duration::from_millis(500);

impl BackgroundTasks {
    /// Ends this disk's doubts, once no earlier copy can pass for it.
    pub async fn vouch(&self) -> Result<()> {
        let store = &self.engine.store;
        // Controllers copy it to the catalog, where one that was never reported would expose this disk.
        let sequence = store.mark().sequence;
        if !self.node.options().controllers.is_empty() && !self.report_last_mark().await {
            return Err(Error::unavailable("a vouch must be recorded in the catalog"));
        }
        let recorded = disks::record_vouch(self.objects()?, self.me(), sequence).await;
        recorded.context("record the vouch in object storage")?;
        // A peer that this misses gets its mark from the clients of both.
        let marking = self.running_peers().await.into_iter().map(|peer| self.exchange_marks(peer));
        timeout(CATALOG_TIMEOUT, join_all(marking)).await.ok();
        self.engine.check(store.vouch())
    }

    /// Asks object storage, so that a restart beside a dead peer needs no controller.
    pub async fn look_for_a_vouch(&self) -> Result<()> {
        let store = &self.engine.store;
        let look = async || disks::last_vouch(self.objects()?, self.me()).await;
        let vouched = loop {
            match timeout(STORE_TIMEOUT, look()).await {
                Ok(Ok(vouched)) => break vouched,
                _ => sleep(RETRY_PAUSE).await,
            }
        };
        if vouched.is_some_and(|sequence| store.has_lost(sequence)) {
            return Err(Error::damaged("an operator has vouched for a later copy of this disk"));
        }
        store.rule_out_a_vouch();
        Ok(())
    }
}
