//! Shares the host's processors between forks and primaries, by what each has used.
//!
//! A short run mostly waits to be woken, and a low priority would double its time. So a fork has a
//! primary's priority for its first second of processor time, and a sixth of it from then on. That
//! time is charged to its tenant, who cannot keep the priority by starting ever more forks.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use silt_base::TenantId;
use silt_sandbox::{Priority, Sandbox};
use tokio::time::{Instant, sleep};

const FAVOURED_PROCESSOR_TIME: Duration = Duration::from_secs(1);
/// Bounds the work of watching a fork that stays idle.
const FAVOURED_AGE_MAX: Duration = Duration::from_secs(30);
const FORK_INTERVAL: Duration = Duration::from_millis(250);
/// A tenant earns a second of favoured processor time in so many seconds.
const EARNING_SECONDS: u32 = 2;
/// And may spend this much ahead.
const DEBT_MAX: Duration = Duration::from_secs(10);

const BUSY_PRIMARY_INTERVAL: Duration = Duration::from_secs(2);
const IDLE_PRIMARY_INTERVAL: Duration = Duration::from_secs(10);
/// A primary that has used less since the last look is idle.
const IDLE_PROCESSOR_TIME: Duration = Duration::from_millis(100);
/// About how long primaries' work is remembered. A short burst moves no forks.
const PRIMARIES_REMEMBERED: Duration = Duration::from_secs(10);

static DEBTS: LazyLock<Mutex<Debts>> = LazyLock::new(Mutex::default);
static PRIMARIES: LazyLock<Mutex<RecentWork>> = LazyLock::new(|| Mutex::new(RecentWork::new()));

/// Gives a compute's sandbox its priority, and watches what it uses for as long as that matters.
pub fn share_with(sandbox: &Arc<Sandbox>, tenant: TenantId, is_fork: bool) {
    let watched = Arc::downgrade(sandbox);
    if !is_fork {
        sandbox.set_priority(Priority::Primary);
        tokio::spawn(count_primary(watched));
    } else if DEBTS.lock().may_spend(tenant) {
        sandbox.set_priority(Priority::NewFork);
        tokio::spawn(async move {
            until_favour_ends(&DEBTS, tenant, || processor_time(watched.clone())).await;
            watched.upgrade().inspect(|sandbox| sandbox.set_priority(Priority::Fork));
        });
    } else {
        sandbox.set_priority(Priority::Fork);
    }
}

/// How much of the host's processors its primaries have lately used.
pub fn primaries_busy_percent() -> u64 {
    static PROCESSORS: LazyLock<usize> =
        LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
    (100.0 * PRIMARIES.lock().processors() / *PROCESSORS as f64).round() as u64
}

/// `None` once the sandbox has ended.
async fn processor_time(sandbox: Weak<Sandbox>) -> Option<Duration> {
    tokio::task::spawn_blocking(move || sandbox.upgrade()?.processor_time()).await.ok().flatten()
}

async fn until_favour_ends<F: Future<Output = Option<Duration>>>(
    debts: &Mutex<Debts>,
    tenant: TenantId,
    processor_time: impl Fn() -> F,
) {
    let (began, mut charged) = (Instant::now(), Duration::ZERO);
    while charged < FAVOURED_PROCESSOR_TIME
        && began.elapsed() < FAVOURED_AGE_MAX
        && debts.lock().may_spend(tenant)
    {
        sleep(FORK_INTERVAL).await;
        // What it did last can no longer be read, so it is taken to have kept a processor busy.
        let Some(used) = processor_time().await else {
            return debts.lock().charge(tenant, FORK_INTERVAL);
        };
        debts.lock().charge(tenant, used.saturating_sub(charged));
        charged = charged.max(used);
    }
}

async fn count_primary(sandbox: Weak<Sandbox>) {
    let (mut counted, mut interval) = (Duration::ZERO, BUSY_PRIMARY_INTERVAL);
    loop {
        sleep(interval).await;
        let Some(used) = processor_time(sandbox.clone()).await else { return };
        let more = used.saturating_sub(counted);
        PRIMARIES.lock().add(more);
        counted += more;
        interval =
            if more < IDLE_PROCESSOR_TIME { IDLE_PRIMARY_INTERVAL } else { BUSY_PRIMARY_INTERVAL };
    }
}

/// When each tenant will have earned what its forks have spent. Others owe nothing.
#[derive(Default)]
struct Debts(HashMap<TenantId, Instant>);

impl Debts {
    fn may_spend(&self, tenant: TenantId) -> bool {
        self.0.get(&tenant).is_none_or(|paid| *paid < Instant::now() + DEBT_MAX * EARNING_SECONDS)
    }

    fn charge(&mut self, tenant: TenantId, used: Duration) {
        let now = Instant::now();
        self.0.retain(|_, paid| *paid > now);
        *self.0.entry(tenant).or_insert(now) += used * EARNING_SECONDS;
    }
}

/// Processor time, of which older parts count for exponentially less.
struct RecentWork {
    seconds: f64,
    at: Instant,
}

impl RecentWork {
    fn new() -> Self {
        Self { seconds: 0.0, at: Instant::now() }
    }

    fn seconds_now(&self) -> f64 {
        self.seconds * (-self.at.elapsed().div_duration_f64(PRIMARIES_REMEMBERED)).exp()
    }

    fn add(&mut self, used: Duration) {
        *self = Self { seconds: self.seconds_now() + used.as_secs_f64(), at: Instant::now() };
    }

    /// How many it has kept busy.
    fn processors(&self) -> f64 {
        self.seconds_now() / PRIMARIES_REMEMBERED.as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const TENANT: TenantId = TenantId(1);

    /// How long a fork is favoured that keeps `processors` busy for `life`.
    async fn favoured(debts: &Mutex<Debts>, processors: f64, life: Duration) -> Duration {
        let began = Instant::now();
        let used =
            || async { (began.elapsed() < life).then(|| began.elapsed().mul_f64(processors)) };
        until_favour_ends(debts, TENANT, used).await;
        began.elapsed().min(life)
    }

    #[tokio::test(start_paused = true)]
    async fn a_fork_is_favoured_for_a_second_of_processor_time_or_half_a_minute() {
        for (processors, expected) in [(4.0, SECOND / 4), (0.25, 4 * SECOND), (0.0, 30 * SECOND)] {
            assert_eq!(favoured(&Mutex::default(), processors, Duration::MAX).await, expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_tenant_that_keeps_forking_is_favoured_on_half_a_processor() {
        // The shorter forks end before anybody has looked at them.
        for life in [FORK_INTERVAL, Duration::MAX] {
            let (debts, end) = (Mutex::default(), Instant::now() + 200 * SECOND);
            let keep_forking = async || {
                let mut sum = Duration::ZERO;
                while Instant::now() < end {
                    sum += favoured(&debts, 1.0, life).await;
                    sleep(SECOND / 100).await;
                }
                sum
            };
            let all: Duration = join_all((0..8).map(|_| keep_forking())).await.into_iter().sum();
            assert!((108..=113).contains(&all.as_secs()), "{all:?}");
            assert!(debts.lock().may_spend(TenantId(2)));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn primaries_count_as_busy_while_they_are() {
        let mut work = RecentWork::new();
        for _ in 0..30 {
            work.add(3 * BUSY_PRIMARY_INTERVAL);
            sleep(BUSY_PRIMARY_INTERVAL).await;
        }
        assert_eq!(work.processors().round(), 3.0);
        sleep(3 * PRIMARIES_REMEMBERED).await;
        assert!(work.processors() < 0.2);
    }
}
