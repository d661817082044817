//! What a node finds out about its own health, by doing small pieces of real work.
//!
//! A heartbeat only shows that a process runs. So each node also writes to its disk and pings the
//! peers that it depends on, and a role adds what else it needs. Work that has not succeeded for a
//! while is a [`Symptom`], whether it failed or hangs. Symptoms ride on heartbeats, and controllers
//! compare them to decide who is at fault.

mod disk;
mod distance;
pub(crate) mod peers;
mod tracker;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use silt_base::{Error, Result};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

pub use self::disk::{FLUSHES_COUNTED, Flushes, SLOW_FLUSH, probe_disk};
pub use self::distance::{DISTANT_FROM, is_distant};
pub use self::peers::read_clock;
use self::tracker::Tracker;
pub use self::tracker::{Check, Severity, Symptom};

const TICK: Duration = Duration::from_millis(100);
/// The longest pause after a probe that failed.
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// How long work that needs a check to pass waits for that.
const REQUIRE_PATIENCE: Duration = Duration::from_secs(3);

/// One node's checks. Clones share them.
#[derive(Clone, Default)]
pub struct Health {
    tracker: Arc<Mutex<Tracker>>,
    probed: Arc<Notify>,
}

/// Keeps a check in the tracker for as long as something probes it.
struct Watched(Health, Check);

impl Drop for Watched {
    fn drop(&mut self) {
        self.0.tracker.lock().forget(self.1);
    }
}

impl Health {
    /// Runs `probe` again and again, one at a time, until the returned future is dropped. The check
    /// counts from this call on.
    pub fn watch<Probe, Done>(
        &self,
        check: Check,
        mut probe: Probe,
    ) -> impl Future<Output = ()> + use<Probe, Done>
    where
        Probe: FnMut() -> Done,
        Done: Future<Output = Result<()>>,
    {
        self.tracker.lock().begin(check);
        let watched = Watched(self.clone(), check);
        async move {
            let Watched(health, _) = &watched;
            loop {
                let outcome = probe().await;
                let pause = if outcome.is_ok() { check.interval() } else { RETRY_PAUSE };
                health.tracker.lock().record(check, outcome);
                health.probed.notify_waiters();
                sleep(pause).await;
            }
        }
    }

    pub fn symptoms(&self) -> Vec<Symptom> {
        self.tracker.lock().symptoms().collect()
    }

    /// Zero if `check` is not watched.
    pub fn since_success(&self, check: Check) -> Duration {
        self.tracker.lock().since_success(check)
    }

    /// Returns once `check` has gone without a success for `time`. One that is not watched never has.
    pub async fn until_failing_for(&self, check: Check, time: Duration) {
        loop {
            let left = time.saturating_sub(self.since_success(check));
            if left.is_zero() {
                return;
            }
            sleep(left.max(TICK)).await;
        }
    }

    /// Counts real work as a success of `check`, whose own probe may not have noticed a recovery yet.
    pub fn note_success(&self, check: Check) {
        self.tracker.lock().record(check, Ok(()));
    }

    /// Whether its own disk, journal and catalog work. Peers and object storage do not count, since their
    /// failure is seldom this node's.
    pub fn is_sound(&self) -> bool {
        !self.tracker.lock().symptoms().any(|symptom| {
            matches!(symptom.check, Check::Disk | Check::Journal | Check::Catalog)
                && symptom.severity() >= Severity::Degraded
        })
    }

    /// Waits briefly until the latest probe of `check` has passed, unless it is not watched.
    pub async fn require(&self, check: Check) -> Result<()> {
        let passed = async {
            loop {
                let probed = self.probed.notified();
                if self.tracker.lock().latest(check).is_ok() {
                    return;
                }
                probed.await;
            }
        };
        timeout(REQUIRE_PATIENCE, passed).await.ok();
        self.tracker.lock().latest(check).map_err(Error::unavailable)
    }

    /// Time is counted in ticks, so that a node that was paused blames nothing for it.
    pub(crate) async fn keep_time(self) {
        loop {
            sleep(TICK).await;
            let changes = self.tracker.lock().tick(TICK);
            for (check, symptom) in changes {
                match symptom {
                    Some(symptom) => tracing::warn!("{symptom}"),
                    None => tracing::info!("{check} works again"),
                }
            }
        }
    }
}
