//! Takes snapshots on the controller that leads, and tells operators how old the newest is.

use std::sync::Arc;
use std::time::{Duration, Instant};

use object_store::ObjectStoreExt;
use parking_lot::Mutex;
use silt_api::{CATALOG_SNAPSHOT_AGE, Timestamp};
use silt_base::{Error, Result};
use silt_objects::{Objects, classify, delete_all};
use silt_wire::Node;
use silt_wire::protocol::control::Heartbeat;
use tokio::sync::mpsc;

use super::{Snapshot, format, retention};
use crate::bootstrap::Bootstrap;
use crate::cluster::Nodes;
use crate::metrics::METRICS;
use crate::rows::{Edition, Key, LostEdition, Rows};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_PAUSE: Duration = Duration::from_secs(30);
/// etcd as deployed keeps no revision for longer.
const DEADLINE: Duration = Duration::from_secs(300);
/// An idle cluster still takes one this often, in case its newest has been damaged.
const UNCHANGED_FOR_MAX: Duration = Duration::from_hours(24);

pub struct SnapshotTaker {
    pub rows: Rows,
    pub objects: Objects,
    pub nodes: Arc<Nodes>,
    pub bootstrap: Arc<Bootstrap>,
    pub interval: Duration,
    /// The last moment whose changes are all known to be in a snapshot.
    pub covered_until: Mutex<Option<Timestamp>>,
}

impl SnapshotTaker {
    pub async fn run(&self, node: &Node) {
        tokio::join!(self.keep_taking(), self.keep_publishing(node));
    }

    async fn keep_taking(&self) {
        loop {
            if self.nodes.is_leader() && self.bootstrap.is_laid() {
                let outcome = tokio::time::timeout(DEADLINE, self.take_if_due()).await;
                let outcome = outcome.unwrap_or(Err(Error::unavailable("it takes too long")));
                let mut pause = self.interval;
                if let Err(error) = outcome {
                    tracing::warn!(%error, "cannot take a snapshot of the catalog");
                    pause = pause.min(RETRY_PAUSE);
                }
                tokio::time::sleep(pause).await;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// The metric counts from this controller's start until there is a snapshot, so that it alerts.
    async fn keep_publishing(&self, node: &Node) {
        let started = Instant::now();
        loop {
            let leads = self.nodes.is_leader();
            let age = self.covered_until.lock().map(|until| Timestamp::now().since(until));
            let seconds = if leads { age.unwrap_or(started.elapsed()).as_secs() } else { 0 };
            METRICS.catalog_snapshot_age_seconds.set(seconds as i64);
            node.update_status(|status| {
                status.figures.remove(CATALOG_SNAPSHOT_AGE);
                if leads && age.is_some() {
                    status.figures.insert(CATALOG_SNAPSHOT_AGE.into(), seconds);
                }
            });
            tokio::time::sleep(Heartbeat::INTERVAL).await;
        }
    }

    /// Two controllers may do this at once. Each deletes only what its own put has made needless.
    pub async fn take_if_due(&self) -> Result<()> {
        let (mut stored, now) = (super::list(&self.objects).await?, Timestamp::now());
        let Edition(edition) = self.rows.get(&Key::all()).await?.unwrap_or_default();
        if let Some(newest) = stored.first() {
            let (is_unchanged, taken_at) = (newest.edition == edition, newest.taken_at());
            self.cover(if is_unchanged { now } else { taken_at.min(now) });
            // So controllers that keep restarting do not flood out the older snapshots.
            let good_for = if is_unchanged { UNCHANGED_FOR_MAX } else { self.interval / 2 };
            if (taken_at..taken_at + good_for).contains(&now) {
                return Ok(());
            }
        }
        let lost_edition = self.rows.get(&Key::all()).await?.map_or(0, |LostEdition(lost)| lost);
        let snapshot =
            Snapshot { edition, seconds: now.since(Timestamp(0)).as_secs(), lost_edition };
        let object = self.read_catalog(snapshot).await?;
        // The catalog may have been emptied, or put back from a copy, under this controller.
        self.bootstrap.rollback_guard.check_current().await?;
        let bytes = object.len();
        self.objects.put(&snapshot.path(), object.into()).await.map_err(classify)?;
        tracing::debug!(%snapshot, bytes, "took a snapshot of the catalog");
        self.cover(now);
        stored.retain(|older| *older < snapshot);
        stored.insert(0, snapshot);
        let expired = retention::expired(&stored).into_iter().map(Snapshot::path);
        delete_all(&self.objects, expired.collect()).await
    }

    fn cover(&self, until: Timestamp) {
        let mut covered = self.covered_until.lock();
        *covered = Some(covered.map_or(until, |before| before.min(Timestamp::now()).max(until)));
    }

    async fn read_catalog(&self, snapshot: Snapshot) -> Result<Vec<u8>> {
        let (sender, mut pages) = mpsc::channel(1);
        let encode = tokio::task::spawn_blocking(move || {
            format::encode(&snapshot.path(), std::iter::from_fn(|| pages.blocking_recv()).flatten())
        });
        self.rows.raw().snapshot(sender).await?;
        encode.await.map_err(Error::internal)?
    }
}
