//! Keeps evidence of how far this disk has come where a rollback of the disk cannot reach it.

use std::time::{Duration, Instant};

use futures::future::join_all;
use silt_base::{Error, Result};
use silt_wire::Role;
use silt_wire::protocol::log;
use tokio::time::sleep;

use super::Duties;

/// The catalog's mark is at most this far behind a busy disk. An idle one reports nothing.
const MARK_INTERVAL: Duration = Duration::from_millis(50);
const CATALOG_TIMEOUT: Duration = Duration::from_secs(1);
const PEER_TIMEOUT: Duration = Duration::from_millis(250);
/// How long a start waits for a controller before the word of peers will do.
const CATALOG_PATIENCE: Duration = Duration::from_secs(2);

impl Duties {
    /// Waits until the catalog, or failing that a peer, has been asked whether it has seen this
    /// disk further on. Fails as `Damaged` if anyone has.
    pub async fn prove_disk_is_current(&self) -> Result<()> {
        if self.engine.store.is_new() {
            return Ok(());
        }
        let began = Instant::now();
        loop {
            let (catalog_agrees, a_peer_agrees) =
                tokio::try_join!(self.mark_catalog(0), self.ask_peers())?;
            if catalog_agrees {
                return Ok(());
            }
            if a_peer_agrees && began.elapsed() >= CATALOG_PATIENCE {
                tracing::warn!(
                    "no controller answers, so only peers vouch for this disk; it elects no new writer yet"
                );
                return Ok(());
            }
            sleep(MARK_INTERVAL).await;
        }
    }

    /// Like [`Self::prove_disk_is_current`], but no peer's word will do, if there is a catalog.
    pub async fn hear_catalog(&self) -> Result<()> {
        let is_needless = self.engine.store.is_new() || self.node.options().controllers.is_empty();
        while !is_needless && !self.mark_catalog(0).await? {
            sleep(MARK_INTERVAL).await;
        }
        Ok(())
    }

    pub(super) async fn report_marks(&self) -> Result<()> {
        // Raising the catalog's mark would wipe out its evidence, which a start may not have heard.
        self.hear_catalog().await?;
        let mut reported = 0;
        loop {
            let sequence = self.engine.store.mark().sequence;
            if sequence == reported {
                self.engine.progress.notified().await;
                continue;
            }
            let pause = sleep(MARK_INTERVAL);
            if self.mark_catalog(sequence).await? {
                reported = sequence;
            }
            pause.await;
        }
    }

    /// After a clean stop, no older copy passes for this disk, however recent.
    pub async fn report_last_mark(&self) {
        let sequence = self.engine.store.mark().sequence;
        if self.mark_catalog(0).await == Ok(true) {
            self.mark_catalog(sequence).await.ok();
        }
    }

    /// Raises the catalog's mark to `sequence`, and says whether a controller answered.
    async fn mark_catalog(&self, sequence: u64) -> Result<bool> {
        match self.node.control().with_timeout(CATALOG_TIMEOUT).mark_disk(self.me(), sequence).await
        {
            Ok(known) if self.engine.store.has_lost(known) => Err(Error::damaged(
                "the catalog has seen this disk further on, so it is an old copy",
            )),
            answer => Ok(answer.is_ok()),
        }
    }

    /// Says whether any peer answered.
    async fn ask_peers(&self) -> Result<bool> {
        let (dialer, me) = (self.node.dialer(), self.me());
        let peers =
            dialer.directory().nodes_of(Role::Acceptor).into_iter().filter(|&peer| peer != me.node);
        let ask = async |peer| match log::Client::new(dialer, peer)
            .with_timeout(PEER_TIMEOUT)
            .mark_of(me)
            .await
        {
            Ok(Some(mark)) if self.engine.store.is_exposed_by(mark) => Err(Error::damaged(
                format_args!("{peer} has seen this disk further on, so it is an old copy"),
            )),
            answer => Ok(answer.is_ok()),
        };
        join_all(peers.map(ask))
            .await
            .into_iter()
            .try_fold(false, |any, answered| Ok(answered? || any))
    }
}
