//! The work that a timeline does unasked. It has a task only while there is some.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use silt_base::Result;

use super::Core;
use crate::background::Chore;
use crate::metrics::METRICS;

const RETRY_PAUSE_MIN: Duration = Duration::from_millis(100);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(5);

impl Core {
    /// Has the open memtable frozen and flushed.
    pub(super) fn request_freeze(self: &Arc<Self>) {
        self.request(|core| &core.freeze_chore, |core| core.freeze_round().boxed());
    }

    /// Has the frozen memtables flushed.
    pub(super) fn request_flush(self: &Arc<Self>) {
        self.request(|core| &core.flush_chore, |core| core.flush_round().boxed());
    }

    /// Has the spilled runs uploaded, merged or replaced by a newer manifest.
    pub fn request_upkeep(self: &Arc<Self>) {
        self.request(|core| &core.upkeep_chore, |core| core.upkeep_round().boxed());
    }

    async fn freeze_round(self: Arc<Self>) -> Result<()> {
        self.freeze_for_room().await?;
        self.request_flush();
        Ok(())
    }

    async fn flush_round(self: Arc<Self>) -> Result<()> {
        let oldest = || self.snapshot().frozen.first().map(|memtable| memtable.after);
        let before = oldest();
        let flushed = self.flush_frozen().await;
        self.request_upkeep();
        // On a small disk each flush waits for the upload of the last, which is no reason to back off.
        if flushed.is_err() && oldest() != before {
            self.request_flush();
            return Ok(());
        }
        flushed
    }

    async fn upkeep_round(self: Arc<Self>) -> Result<()> {
        let stored = match self.owner() {
            Some(owner) => owner.publish().await.map(drop),
            None if self.spills_much(&self.snapshot()) => self.refresh().await,
            None => Ok(()),
        };
        let resumed = self.resume_overflow().await;
        // What was spilled during an upload goes with the next, which a merge here would hold up.
        if stored.is_err() || self.owner().is_none() {
            self.merge_spilled().await?;
        }
        stored.and(resumed)
    }

    /// Runs `round` until it succeeds. Between attempts the task does not keep the timeline alive.
    fn request(
        self: &Arc<Self>,
        chore: fn(&Self) -> &Chore,
        round: fn(Arc<Self>) -> BoxFuture<'static, Result<()>>,
    ) {
        if !chore(self).request() {
            return;
        }
        let timeline = Arc::downgrade(self);
        self.shared.threads.spawn(async move {
            let mut pause = RETRY_PAUSE_MIN;
            while let Some(core) = timeline.upgrade().filter(|core| chore(core).begin_round()) {
                let Err(error) = round(core.clone()).await else {
                    pause = RETRY_PAUSE_MIN;
                    continue;
                };
                METRICS.background_failures.inc();
                tracing::warn!(%error, "background work on {} failed", core.home);
                let _is_running = chore(&core).request();
                drop(core);
                tokio::time::sleep(pause).await;
                pause = RETRY_PAUSE_MAX.min(2 * pause);
            }
        });
    }
}
