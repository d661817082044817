//! Follows page servers as they ingest a writer's log: drops the pages that they have caught up
//! with, and slows the writer when they fall behind.

use std::sync::Arc;
use std::time::Duration;

use silt_base::Lsn;
use silt_log_client::Writer;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::compute::Compute;
use crate::files::Epoch;

/// How often a busy writer tells page servers to keep up, so that a fork at its head need not wait.
const FOLLOW_INTERVAL: Duration = Duration::from_millis(500);
const INGEST_PATIENCE: Duration = Duration::from_millis(250);
/// Page servers that make no progress for this long are down, and commits go on without them.
const STALL_MAX: Duration = Duration::from_secs(2);
/// A writer that is too far ahead gets this share of the rate of ingest, and at least the minimum.
const CATCH_UP_SHARE: f64 = 0.8;
const RATE_MIN: f64 = 1e6;

/// The pages last written before `epoch` may go once every shard has ingested `position`.
#[derive(Clone, Copy, Default)]
pub struct Release {
    pub epoch: Epoch,
    pub position: Lsn,
}

struct Follower {
    compute: Arc<Compute>,
    writer: Writer,
    ingested: Lsn,
}

/// Asks for no ingest until there is a release or much log, so a brief branch causes none.
pub async fn follow(compute: Arc<Compute>, writer: Writer, mut releases: watch::Receiver<Release>) {
    let start = compute.storage.floor();
    let mut follower = Follower { compute, writer, ingested: start };
    loop {
        match timeout(FOLLOW_INTERVAL, releases.changed()).await {
            Ok(Ok(())) => {
                let release = *releases.borrow_and_update();
                follower.reach(release.position).await;
                follower.compute.storage.raise_floor(release.position);
                follower.compute.files.drop_before(release.epoch).await;
            }
            Ok(Err(_)) => return,
            Err(_) if follower.ingested > start || follower.is_far_behind() => {
                follower.reach(follower.writer.saved()).await;
            }
            Err(_) => {}
        }
    }
}

impl Follower {
    fn is_far_behind(&self) -> bool {
        self.writer.saved().since(self.ingested) > self.compute.options.ingest_lag_max
    }

    /// Returns once every shard has ingested `wanted`, however long that takes.
    async fn reach(&mut self, wanted: Lsn) {
        let client = self.compute.storage.client.with_deadline(STALL_MAX);
        // Where ingest stood before the first answer is not known, so that one gives no rate.
        let mut progress: Option<(Lsn, Instant)> = None;
        while self.ingested < wanted {
            let asked = Instant::now();
            let reached = client.ingest(wanted, INGEST_PATIENCE).await;
            self.ingested = self.ingested.max(*reached.as_ref().unwrap_or(&Lsn::ZERO));
            let pace = &self.compute.pace;
            match (reached, progress) {
                (Ok(reached), Some((before, at))) if reached > before => {
                    let rate = reached.since(before) as f64 / at.elapsed().as_secs_f64();
                    pace.follow_ingest(Some((rate * CATCH_UP_SHARE).max(RATE_MIN)));
                    progress = Some((reached, Instant::now()));
                }
                (Ok(_), Some((_, at))) if at.elapsed() < STALL_MAX => {}
                (Ok(reached), None) => progress = Some((reached, Instant::now())),
                _ => {
                    pace.follow_ingest(None);
                    progress = None;
                    tokio::time::sleep_until(asked + INGEST_PATIENCE).await;
                }
            }
            if !self.is_far_behind() {
                pace.follow_ingest(None);
            }
        }
    }
}
