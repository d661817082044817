//! Keeps evidence of how far this disk has come where a rollback of the disk cannot reach it.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use silt_base::{Error, Member, MountedPath, NodeName, Result};
use silt_wire::Role;
use silt_wire::protocol::log;
use tokio::time::{sleep, timeout};

use super::BackgroundTasks;
use crate::store::is_same_stretch;

/// A controller's mark is at most this far behind a busy disk. An idle one reports nothing.
pub(super) const MARK_INTERVAL: Duration = Duration::from_millis(50);
/// The catalog's mark is at most this far behind a disk that stays busy. In a burst of up to
/// `CATALOG_BURST` reports, it gets each of them.
const CATALOG_INTERVAL: Duration = Duration::from_secs(1);
const CATALOG_BURST: u32 = 40;
pub(super) const CATALOG_TIMEOUT: Duration = Duration::from_secs(1);
const PEER_TIMEOUT: Duration = Duration::from_millis(250);
/// For a call that waits for a peer's disk, or for object storage.
pub(super) const STORE_TIMEOUT: Duration = Duration::from_secs(10);
/// How often a running acceptor asks whether anyone has seen its disk further on.
const WITNESS_INTERVAL: Duration = Duration::from_millis(500);
/// How long a start waits for a controller before the word of peers will do.
const CATALOG_PATIENCE: Duration = Duration::from_secs(2);
/// No sequence is lower, so reporting this one leaves the catalog's mark as it is.
pub(super) const ONLY_ASK: u64 = 0;

/// Rations this acceptor's writes to the catalog, as a token bucket.
struct CatalogWrites {
    /// When the bucket will be full again.
    full_at: Instant,
}

impl CatalogWrites {
    fn new(now: Instant) -> Self {
        Self { full_at: now }
    }

    fn take(&mut self, now: Instant) -> bool {
        let full_at = self.full_at.max(now) + CATALOG_INTERVAL;
        let has_token = full_at <= now + CATALOG_INTERVAL * CATALOG_BURST;
        if has_token {
            self.full_at = full_at;
        }
        has_token
    }
}

impl BackgroundTasks {
    /// Waits until the catalog, or failing that a peer, has been asked whether it has seen this
    /// disk further on. Fails as `Damaged` if anyone has.
    pub async fn prove_disk_is_current(&self) -> Result<()> {
        if self.engine.store.is_new() {
            return Ok(());
        }
        self.ask_witnesses().await
    }

    async fn ask_witnesses(&self) -> Result<()> {
        let began = Instant::now();
        loop {
            let (catalog_agrees, a_peer_agrees) =
                tokio::try_join!(self.mark_catalog(ONLY_ASK), self.ask_peers())?;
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
        if is_needless { Ok(()) } else { self.wait_for_catalog().await }
    }

    async fn wait_for_catalog(&self) -> Result<()> {
        while !self.mark_catalog(ONLY_ASK).await? {
            sleep(MARK_INTERVAL).await;
        }
        Ok(())
    }

    /// Says whether the catalog has taken note of where this disk lies, or has no need to. Fails if
    /// it lies under the mount point of this node's volume.
    pub async fn try_to_register(&self, directory: Option<&MountedPath>) -> Result<bool> {
        let has_catalog = !self.node.options().controllers.is_empty();
        let Some(directory) = directory.filter(|_| has_catalog) else { return Ok(true) };
        // An old copy under the mount point must not pass for a disk that was moved there.
        if !self.engine.store.is_new() && !self.mark_catalog(ONLY_ASK).await? {
            return Ok(false);
        }
        let control = self.node.control().with_timeout(CATALOG_TIMEOUT);
        match control.register_disk(self.me(), directory.clone()).await {
            Ok(Some(mount_point)) => Err(Error::conflict(format_args!(
                "the volume that {} had at {} is not mounted. Mount it, or an empty one in its \
                 place. To go on where it is now, rename this acceptor's directory and change --dir",
                self.me().node,
                mount_point.display()
            ))),
            answer => Ok(answer.is_ok()),
        }
    }

    pub async fn register(&self, directory: Option<&MountedPath>) -> Result<()> {
        while !self.try_to_register(directory).await? {
            sleep(MARK_INTERVAL).await;
        }
        Ok(())
    }

    /// A start does not wait for every peer, but the one that it missed may be the only witness. And
    /// a machine that is resumed with its memory makes no start.
    pub(super) async fn keep_asking_peers(&self) -> Result<()> {
        loop {
            self.ask_peers().await?;
            sleep(WITNESS_INTERVAL).await;
        }
    }

    /// An idle disk reports nothing, and if it has gone back, its next report comes after its vote.
    pub(super) async fn keep_asking_catalog(&self) -> Result<()> {
        loop {
            sleep(WITNESS_INTERVAL).await;
            self.mark_catalog(ONLY_ASK).await?;
        }
    }

    /// After a long stop the witnesses are asked as at a start. Nobody has to answer, since running
    /// computes must carry on without them.
    pub(super) async fn check_stops(&self) -> Result<()> {
        loop {
            if let Some(stop) = self.engine.store.unchecked_stop() {
                timeout(CATALOG_PATIENCE, self.ask_witnesses()).await.unwrap_or(Ok(()))?;
                self.engine.store.note_checked(stop);
            }
            sleep(MARK_INTERVAL).await;
        }
    }

    pub(super) async fn report_marks(&self) -> Result<()> {
        // Raising the catalog's mark would wipe out its evidence, which a start may not have heard.
        self.hear_catalog().await?;
        let (mut reported, mut stored, mut writes) = (0, 0, CatalogWrites::new(Instant::now()));
        loop {
            let sequence = self.engine.store.mark().sequence;
            if sequence == stored {
                self.engine.progress.notified().await;
                continue;
            }
            if !is_same_stretch(sequence, self.highest_report.load(Ordering::Acquire)) {
                // So would the first report after a jump, if its answer were lost.
                self.wait_for_catalog().await?;
            }
            let pause = sleep(MARK_INTERVAL);
            let is_durable = writes.take(Instant::now());
            if is_durable || sequence != reported {
                if self.send_mark(sequence, is_durable).await? {
                    (reported, stored) = (sequence, if is_durable { sequence } else { stored });
                } else {
                    // Further reports would climb past evidence that nobody has heard.
                    self.wait_for_catalog().await?;
                }
            }
            pause.await;
        }
    }

    /// After a clean stop, no older copy passes for this disk, however recent. Says whether a
    /// controller answered.
    pub(super) async fn report_last_mark(&self) -> bool {
        let sequence = self.engine.store.mark().sequence;
        self.mark_catalog(ONLY_ASK).await == Ok(true)
            && self.mark_catalog(sequence).await == Ok(true)
    }

    /// Raises the catalog's mark to `sequence`, and says whether a controller answered.
    pub(super) async fn mark_catalog(&self, sequence: u64) -> Result<bool> {
        self.send_mark(sequence, true).await
    }

    async fn send_mark(&self, sequence: u64, is_durable: bool) -> Result<bool> {
        assert!(
            sequence == ONLY_ASK || self.engine.store.standing.belongs(),
            "a mark would admit it"
        );
        let control = self.node.control().with_timeout(CATALOG_TIMEOUT);
        self.highest_report.fetch_max(sequence, Ordering::AcqRel);
        let is_unreported = |known| known > self.highest_report.load(Ordering::Acquire);
        match control.mark_disk(self.me(), sequence, is_durable).await {
            Ok(u64::MAX) => Err(Error::damaged("this disk was removed from the cluster")),
            Ok(known) if self.engine.store.has_lost(known) || is_unreported(known) => Err(
                Error::damaged("the catalog has seen this disk further on, so it is an old copy"),
            ),
            Ok(known) => {
                // Only then has the controller read the catalog.
                if is_durable {
                    self.engine.store.rule_out_a_vouch();
                }
                if known == ONLY_ASK || self.engine.store.standing.rejoined_after().is_some() {
                    return self.ask_if_disk_belongs().await;
                }
                self.engine.store.standing.note_belonging();
                Ok(true)
            }
            Err(_) => Ok(false),
        }
    }

    /// Compares marks with every peer, and says whether any answered.
    async fn ask_peers(&self) -> Result<bool> {
        let mut peers = self.node.dialer().directory().nodes_of(Role::Acceptor);
        peers.retain(|peer| *peer != self.me().node);
        let answers = try_join_all(peers.iter().map(|&peer| self.compare_marks(peer))).await?;
        Ok(answers.contains(&true))
    }

    /// Leaves a mark of this start on `peer`, which exposes any other copy of this disk. Takes
    /// the peer's in turn, since this disk may have lost one that it was left.
    pub(super) async fn exchange_marks(&self, peer: Member) -> Result<()> {
        // Our new marks may replace any that expose this disk.
        if !self.engine.check(self.compare_marks(peer.node).await)? {
            return Err(Error::unavailable("it has not compared marks"));
        }
        let client = log::Client::new(self.node.dialer(), peer.node).with_timeout(STORE_TIMEOUT);
        self.engine.witness(client.exchange_marks(peer, self.engine.store.mark()).await?).await?;
        self.engine.store.note_compared(peer);
        Ok(())
    }

    /// Each side learns what the other has seen of its disk. Says whether `peer` answered.
    async fn compare_marks(&self, peer: NodeName) -> Result<bool> {
        let client = log::Client::new(self.node.dialer(), peer).with_timeout(PEER_TIMEOUT);
        let store = &self.engine.store;
        let show = async {
            if !store.standing.shares_history_with(peer) && client.knows_disk(self.me()).await? {
                store.standing.note_acquaintance(peer);
            }
            if !store.standing.shares_history_with(peer) {
                return Err(Error::unavailable("it may be of another history"));
            }
            let marks = store.witnessed(peer);
            if marks.is_empty() { Ok(()) } else { client.show_marks(marks).await }
        };
        match tokio::join!(client.marks_of(self.me()), show) {
            (Ok(marks), _) if store.is_exposed_by_any(&marks) => Err(Error::damaged(format_args!(
                "{peer} has seen this disk further on, so it is an old copy"
            ))),
            (Ok(_), shown) => Ok(shown.is_ok()),
            (Err(_), _) => Ok(false),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_that_stays_busy_writes_to_the_catalog_once_a_second() {
        let began = Instant::now();
        let mut writes = CatalogWrites::new(began);
        let taken =
            Vec::from_iter((0..1400).map(|report| writes.take(began + MARK_INTERVAL * report)));
        assert!(taken[..CATALOG_BURST as usize].iter().all(|&is_durable| is_durable));
        assert_eq!(taken[200..].iter().filter(|&&is_durable| is_durable).count(), 60);
    }
}
