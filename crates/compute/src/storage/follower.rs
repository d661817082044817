//! Follows page servers as they ingest a writer's WAL: raises the floor, and slows the writer when
//! they fall behind.

use std::sync::Arc;
use std::time::Duration;

use silt_base::{Lsn, planted};
use silt_log_client::Writer;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Storage;
use super::pace::Pace;
use crate::options::Options;
use crate::wal::Wal;

/// How often a busy writer tells page servers to keep up, so that a fork at its head need not wait.
const FOLLOW_INTERVAL: Duration = Duration::from_millis(500);
const INGEST_PATIENCE: Duration = Duration::from_millis(250);
/// Page servers that give no answer for this long are down, and commits go on without them.
const SILENCE_MAX: Duration = Duration::from_secs(2);

struct Follower {
    storage: Arc<Storage>,
    wal: Arc<Wal>,
    writer: Writer,
    options: Arc<Options>,
    /// Never beyond what this compute has saved: a later writer's WAL must not raise its floor.
    ingested: Lsn,
    floor_raised_at: Instant,
    pace: Pace,
}

pub async fn follow(storage: Arc<Storage>, wal: Arc<Wal>, writer: Writer, options: Arc<Options>) {
    tokio::select! {
        () = announce(storage.clone(), writer.clone()) => {}
        () = ask_for_ingest(storage, wal, writer, options) => {}
    }
}

/// A page server stops reading a log that is quiet, but its copy is what a rescue may have to use.
async fn announce(storage: Arc<Storage>, writer: Writer) {
    let mut announced = storage.started_at;
    while writer.wait_saved(announced + 1).await.is_ok() && !planted::is_on("writers-are-silent") {
        let (client, saved) = (storage.client.with_deadline(SILENCE_MAX), writer.saved());
        // The call outlives a compute that stops just after its commit.
        if matches!(tokio::spawn(async move { client.wake_followers().await }).await, Ok(true)) {
            announced = saved;
        }
        // A follower stays awake for much longer.
        sleep(FOLLOW_INTERVAL).await;
    }
    std::future::pending().await
}

/// Asks for no ingest until an eviction needs it, the floor is old or there is much WAL. So a brief
/// branch causes none.
async fn ask_for_ingest(
    storage: Arc<Storage>,
    wal: Arc<Wal>,
    writer: Writer,
    options: Arc<Options>,
) {
    let (start, mut wanted) = (storage.started_at, storage.wanted_floor.subscribe());
    let (floor_raised_at, pace) = (Instant::now(), Pace::new(options.ingest_lag_max));
    let mut follower =
        Follower { storage, wal, writer, options, ingested: start, floor_raised_at, pace };
    loop {
        let is_wanted = |wanted: &Lsn| *wanted > follower.storage.floor();
        let waited = timeout(FOLLOW_INTERVAL, wanted.wait_for(is_wanted)).await;
        match waited.ok().map(|wanted| wanted.map(|wanted| *wanted)) {
            Some(Ok(wanted)) => {
                if follower.writer.wait_saved(wanted).await.is_err() {
                    return;
                }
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
        let client = self.storage.client.with_deadline(SILENCE_MAX);
        self.raise_floor();
        while self.ingested < wanted {
            let asked = Instant::now();
            let Ok(reached) = client.ingest(wanted, INGEST_PATIENCE).await else {
                self.wal.throttle.set_rate(None, asked.into());
                sleep_until(asked + INGEST_PATIENCE).await;
                continue;
            };
            let saved = self.writer.saved();
            self.ingested = self.ingested.max(saved.min(reached));
            self.raise_floor();
            let now = Instant::now();
            self.wal.throttle.set_rate(self.pace.limit(reached, saved, now), now.into());
        }
    }
}
