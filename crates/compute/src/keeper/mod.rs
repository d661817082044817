//! Keeps a compute's scratch within its limit, and its floor from growing old.
//!
//! A page may leave the scratch once storage would give back one that is as good:
//!
//! 1. every transaction that may have changed it has ended ([`rule`]);
//! 2. all log made by then is saved ([`monitor`]), since some changes leave no position on a page;
//! 3. every shard has ingested that log, and the floor has risen to its end ([`follower`]).

mod follower;
mod monitor;
mod rule;

use std::sync::Arc;
use std::time::Duration;

use silt_base::{Result, planted};
use silt_log_client::Writer;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use self::follower::Release;
pub use self::monitor::Monitor;
use self::rule::Pins;
use crate::compute::Compute;
use crate::files::{Epoch, Files};
use crate::metrics::METRICS;

/// The planted bug that drops a page as soon as its log is ingested.
pub const IGNORES_TRANSACTIONS: &str = "scratch-ignores-transactions";

/// Rounds come often enough that the scratch cannot fill between two at this rate.
const FILL_BYTES_PER_SECOND: f64 = 2e9;
const PAUSE_MIN: Duration = Duration::from_millis(5);
const PAUSE_MAX: Duration = Duration::from_secs(1);
const ROUND_TIMEOUT: Duration = Duration::from_secs(15);

struct Keeper {
    compute: Arc<Compute>,
    writer: Writer,
    pins: Pins,
    releases: watch::Sender<Release>,
    released_at: Instant,
    /// The first epoch after whose end no look at the transactions has succeeded.
    unobserved: Epoch,
    used_before: u64,
}

pub fn start(compute: &Arc<Compute>) {
    let Some(writer) = compute.log.writer() else {
        return compute.fate().spawn(drop_hints(compute.files.clone()));
    };
    let position = compute.storage.floor();
    let (releases, released) = watch::channel(Release { epoch: Epoch::default(), position });
    let keeper = Keeper {
        compute: compute.clone(),
        writer: writer.clone(),
        pins: Pins::default(),
        releases,
        released_at: Instant::now(),
        unobserved: Epoch::default(),
        used_before: 0,
    };
    compute.fate().spawn(keeper.run());
    compute.fate().spawn(follower::follow(compute.clone(), writer.clone(), released));
}

/// A read-only Postgres writes a stored page only to note hints on it, and those may go at once.
async fn drop_hints(files: Arc<Files>) {
    loop {
        files.filling.notified().await;
        let closed = files.with_scratch(|scratch| scratch.close_epoch());
        files.drop_before(closed.next()).await;
        sleep(PAUSE_MIN).await;
    }
}

impl Keeper {
    async fn run(mut self) {
        loop {
            let _ = timeout(PAUSE_MAX, self.compute.files.filling.notified()).await;
            let used = self.used();
            let limit = self.compute.scratch_bounds().limit;
            let is_running_out = used > self.used_before && used > limit / 4 * 3;
            self.used_before = used;
            if is_running_out || self.is_above_target() || self.has_old_floor() {
                match timeout(ROUND_TIMEOUT, self.round(is_running_out)).await {
                    Ok(Ok(())) => {}
                    Ok(Err(error)) => tracing::warn!(%error, "cannot tend a compute's scratch"),
                    Err(_) => tracing::warn!("Postgres is slow to tell of its transactions"),
                }
            }
            let room = limit.saturating_sub(self.used()) as f64;
            let pause = Duration::from_secs_f64(room / FILL_BYTES_PER_SECOND);
            sleep(pause.clamp(PAUSE_MIN, PAUSE_MAX)).await;
        }
    }

    fn used(&self) -> u64 {
        self.compute.files.with_scratch(|scratch| scratch.used_bytes())
    }

    fn bytes_since(&self, epoch: Epoch) -> u64 {
        self.compute.files.with_scratch(|scratch| scratch.bytes_since(epoch))
    }

    fn is_above_target(&self) -> bool {
        let released = self.releases.borrow().epoch;
        let unreleased = self.bytes_since(released).saturating_sub(self.bytes_since(Epoch::KEPT));
        unreleased > self.compute.scratch_bounds().target
    }

    fn has_old_floor(&self) -> bool {
        self.released_at.elapsed() > self.compute.options.floor_age
            && self.writer.end() > self.releases.borrow().position
    }

    async fn round(&mut self, is_running_out: bool) -> Result<()> {
        let monitor = Monitor::connect(&self.compute.socket).await?;
        let closed = self.compute.files.with_scratch(|scratch| scratch.close_epoch());
        let writers = monitor.writers().await?;
        let mut epoch = self.pins.observe(self.unobserved, closed, writers);
        self.unobserved = closed.next();
        if planted::is_on(IGNORES_TRANSACTIONS) {
            epoch = closed.next();
        }
        if is_running_out {
            self.end_pinning_transactions(&monitor).await?;
        }
        if epoch > self.releases.borrow().epoch || self.has_old_floor() {
            let position = monitor.save_log(&self.compute.log).await?;
            self.releases.send_replace(Release { epoch, position });
            self.released_at = Instant::now();
        }
        Ok(())
    }

    /// Ends each transaction that keeps half of the scratch from being dropped.
    async fn end_pinning_transactions(&self, monitor: &Monitor) -> Result<()> {
        for (transaction, first) in self.pins.iter() {
            if self.bytes_since(first) >= self.compute.scratch_bounds().limit / 2 {
                self.compute.sessions.note_evicted(transaction.backend);
                METRICS.transactions_ended.inc();
                tracing::warn!(compute = self.compute.label, "a transaction pins a full scratch");
                monitor.end(transaction).await?;
            }
        }
        Ok(())
    }
}
