//! Follows page servers as they ingest a writer's WAL: raises the floor, and slows the writer when
//! they fall behind.

use std::sync::Arc;
use std::time::Duration;

use silt_base::Lsn;
use silt_log_client::Writer;
use tokio::time::{Instant, sleep_until, timeout};

use super::Storage;
use crate::options::Options;
use crate::wal::Wal;

/// How often a busy writer tells page servers to keep up, so that a fork at its head need not wait.
const FOLLOW_INTERVAL: Duration = Duration::from_millis(500);
const INGEST_PATIENCE: Duration = Duration::from_millis(250);
/// Page servers that make no progress for this long are down, and commits go on without them.
const STALL_MAX: Duration = Duration::from_secs(2);
/// A writer that is too far ahead gets this share of the rate of ingest, and at least the minimum.
const CATCH_UP_SHARE: f64 = 0.8;
const RATE_MIN: f64 = 1e6;

struct Follower {
    storage: Arc<Storage>,
    wal: Arc<Wal>,
    writer: Writer,
    options: Arc<Options>,
    /// Never beyond what this compute has saved: a later writer's WAL must not raise its floor.
    ingested: Lsn,
    floor_raised_at: Instant,
}

/// Asks for no ingest until an eviction needs it, the floor is old or there is much WAL. So a brief
/// branch causes none.
pub async fn follow(storage: Arc<Storage>, wal: Arc<Wal>, writer: Writer, options: Arc<Options>) {
    let (start, mut wanted) = (storage.started_at, storage.wanted_floor.subscribe());
    let floor_raised_at = Instant::now();
    let mut follower = Follower { storage, wal, writer, options, ingested: start, floor_raised_at };
    loop {
        let is_wanted = |wanted: &Lsn| *wanted > follower.storage.floor();
        let waited = timeout(FOLLOW_INTERVAL, wanted.wait_for(is_wanted)).await;
        match waited.ok().map(|wanted| wanted.map(|wanted| *wanted)) {
            Some(Ok(wanted)) => {
                if follower.writer.wait_saved(wanted).await.is_err() {
                    return;
                }
                follower.writer.announce();
                follower.reach(wanted).await;
            }
            Some(Err(_)) => return,
            None if follower.ingested > start
                || follower.is_far_behind()
                || follower.is_floor_old() =>
            {
                follower.reach(follower.writer.saved()).await;
            }
            None => {}
        }
    }
}

impl Follower {
    fn is_far_behind(&self) -> bool {
        self.writer.saved().since(self.ingested) > self.options.ingest_lag_max
    }

    /// An old floor holds back garbage collection.
    fn is_floor_old(&self) -> bool {
        self.floor_raised_at.elapsed() > self.options.floor_age
    }

    /// Only when needed: after a page server's failure, an older floor is ready to be read sooner.
    fn raise_floor(&mut self) {
        let floor = self.storage.floor();
        if self.ingested > floor
            && (*self.storage.wanted_floor.borrow() > floor || self.is_floor_old())
        {
            self.storage.floor.send_replace(self.ingested);
            self.floor_raised_at = Instant::now();
        }
    }

    /// Returns once every shard has ingested `wanted`, however long that takes.
    async fn reach(&mut self, wanted: Lsn) {
        let client = self.storage.client.with_deadline(STALL_MAX);
        // Where ingest stood before the first answer is not known, so that one gives no rate.
        let mut progress: Option<(Lsn, Instant)> = None;
        self.raise_floor();
        while self.ingested < wanted {
            let asked = Instant::now();
            let reached = client.ingest(wanted, INGEST_PATIENCE).await;
            let own = reached.as_ref().map_or(Lsn::ZERO, |it| self.writer.saved().min(*it));
            self.ingested = self.ingested.max(own);
            self.raise_floor();
            let throttle = &self.wal.throttle;
            match (reached, progress) {
                (Ok(reached), Some((before, at))) if reached > before => {
                    let rate = reached.since(before) as f64 / at.elapsed().as_secs_f64();
                    throttle.set_rate(Some((rate * CATCH_UP_SHARE).max(RATE_MIN)));
                    progress = Some((reached, Instant::now()));
                }
                (Ok(_), Some((_, at))) if at.elapsed() < STALL_MAX => {}
                (Ok(reached), None) => progress = Some((reached, Instant::now())),
                _ => {
                    throttle.set_rate(None);
                    progress = None;
                    sleep_until(asked + INGEST_PATIENCE).await;
                }
            }
            if !self.is_far_behind() {
                throttle.set_rate(None);
            }
        }
    }
}
