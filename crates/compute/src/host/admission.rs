//! Decides when a compute may start. Overload costs new computes time, and running ones nothing,
//! unless their tenant keeps others out. A tenant alone may fill the host.

use std::collections::HashMap;
use std::fs;
use std::sync::Arc;
use std::time::Duration;

use silt_base::scheduling::RunQueue;
use silt_base::{Error, Result, TenantId};
use tokio::time::{Instant, sleep, timeout};

use super::line::{Line, Rank, Ticket};
use crate::compute::Compute;

/// A host that is short of room stops a compute that has been idle for this long.
pub const IDLE_ENOUGH_TO_YIELD: Duration = Duration::from_secs(10);
const QUEUE_TIMEOUT: Duration = Duration::from_secs(8);
/// Most runs are short, so a place usually frees itself sooner than this.
const DISPLACE_AFTER: Duration = Duration::from_secs(3);
const RECHECK_INTERVAL: Duration = Duration::from_millis(10);
/// Processors are short when each has this many threads waiting, and this many computes in use.
const RUNNABLE_PER_CORE: usize = 3;
const IN_USE_PER_CORE: usize = 4;
/// No more of one tenant's count against another, so it cannot keep others out by itself.
const RIVALS_PER_CORE_MAX: usize = IN_USE_PER_CORE / 2;
/// They are also short when all are wanted, and each has a compute in use that is this young. More
/// brief runs at once would finish no more of them, and would only hold up commits.
const YOUTH: Duration = Duration::from_secs(2);
/// Lets a small host take up many long jobs before their wait in line runs out.
const YOUNG_ALLOWED_MIN: usize = 8;
/// Memory is short when less than this part of it is available.
const MEMORY_RESERVE: u64 = 10;

pub struct Admission {
    line: Line,
    computes_max: usize,
    cores: usize,
    /// What the host was last seen to lack.
    shortage: parking_lot::Mutex<Shortage>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Shortage {
    Places,
    Memory,
    Processors,
}

/// What the machine and the host are doing at one instant.
#[derive(Clone, Copy, Default)]
struct Load {
    free_places: usize,
    is_hosting: bool,
    /// Computes that are starting or answering queries, as far as they count against one start.
    in_use: usize,
    young_in_use: usize,
    runnable_threads: usize,
    memory_total: u64,
    memory_available: u64,
}

impl Load {
    fn of_machine() -> Self {
        let memory = fs::read_to_string("/proc/meminfo").unwrap_or_default();
        let kibibytes = |name| {
            let line = memory.lines().find_map(|line| line.strip_prefix(name))?;
            line.split_whitespace().next()?.parse().ok()
        };
        Self {
            runnable_threads: RunQueue::open().threads().unwrap_or(0),
            memory_total: kibibytes("MemTotal:").unwrap_or(0),
            memory_available: kibibytes("MemAvailable:").unwrap_or(u64::MAX),
            ..Self::default()
        }
    }

    /// Other programs' load alone never keeps out a compute, since waiting would not help it.
    fn shortage(self, cores: usize) -> Option<Shortage> {
        if self.free_places == 0 {
            Some(Shortage::Places)
        } else if self.memory_available < self.memory_total / MEMORY_RESERVE && self.is_hosting {
            Some(Shortage::Memory)
        } else {
            let is_crowded = self.runnable_threads >= RUNNABLE_PER_CORE * cores
                && self.in_use >= IN_USE_PER_CORE * cores;
            let is_rushed =
                self.runnable_threads > cores && self.young_in_use >= cores.max(YOUNG_ALLOWED_MIN);
            (is_crowded || is_rushed).then_some(Shortage::Processors)
        }
    }
}

impl Admission {
    pub fn new(computes_max: usize) -> Self {
        Self {
            line: Line::default(),
            computes_max,
            cores: std::thread::available_parallelism().map_or(1, usize::from),
            shortage: Shortage::Places.into(),
        }
    }

    /// Waits in line for a place, which is given back when it is dropped.
    pub async fn admit(
        &self,
        tenant: TenantId,
        running: impl Fn() -> Vec<Arc<Compute>>,
    ) -> Result<Ticket> {
        let ticket = self.line.join(tenant);
        let mut displace_at = Some(Instant::now() + DISPLACE_AFTER);
        let wait = async {
            loop {
                // Places and memory go only to the first, for whom others may have been displaced.
                if ticket.until_ahead().await == Rank::Oldest
                    && *self.shortage.lock() != Shortage::Processors
                {
                    sleep(RECHECK_INTERVAL).await;
                    continue;
                }
                let running = running();
                let shortage = match self.measure(tenant, &running).shortage(self.cores) {
                    None if ticket.take_place(self.computes_max) => return,
                    shortage => shortage.unwrap_or(Shortage::Places),
                };
                *self.shortage.lock() = shortage;
                if shortage != Shortage::Processors
                    && !make_room(&running)
                    && displace_at.is_some_and(|due| Instant::now() >= due)
                    && self.displace_for(tenant, &running)
                {
                    displace_at = None;
                }
                sleep(RECHECK_INTERVAL).await;
            }
        };
        timeout(QUEUE_TIMEOUT, wait).await.map_err(|_| self.refusal())?;
        Ok(ticket)
    }

    /// Stops a compute of the tenant that has most, if that is twice what `tenant` is about to have.
    /// It is the idlest or else the newest, so that a primary outlasts its forks.
    fn displace_for(&self, tenant: TenantId, running: &[Arc<Compute>]) -> bool {
        let places = |compute: &Compute| self.line.places_of(compute.lineage.tenant);
        let excessive = 2 * (self.line.places_of(tenant) + 1);
        let forks = running.iter().filter(|compute| !compute.is_primary());
        let victim = forks.max_by_key(|it| (places(it), it.sessions.idle_for(), it.ready_at));
        let Some(victim) = victim.filter(|it| places(it) >= excessive) else { return false };
        let why = "its host is full, and its tenant has more than a fair share; retry later";
        victim.sessions.closing.end(Error::busy(why));
        true
    }

    /// The load that a start of `tenant`'s meets.
    fn measure(&self, tenant: TenantId, running: &[Arc<Compute>]) -> Load {
        let free_places = self.computes_max - self.line.places_taken();
        // A start that takes longer is waiting for storage, and must keep no other out.
        let starting = self.line.starts_younger_than(YOUTH);
        let active = || running.iter().filter(|compute| compute.sessions.are_active());
        let owners = active().map(|compute| compute.lineage.tenant);
        Load {
            free_places,
            is_hosting: free_places < self.computes_max,
            in_use: starting + count_against(tenant, owners, RIVALS_PER_CORE_MAX * self.cores),
            young_in_use: starting + active().filter(|it| it.ready_at.elapsed() < YOUTH).count(),
            ..Load::of_machine()
        }
    }

    fn refusal(&self) -> Error {
        let problem = match *self.shortage.lock() {
            Shortage::Places => format!("already runs {} computes", self.computes_max),
            Shortage::Memory => "is short of memory".into(),
            Shortage::Processors => "is short of processors".into(),
        };
        Error::busy(format_args!("the compute host {problem}: retry later"))
    }
}

/// Counts computes by their `owners`: all of `tenant`'s, and up to `rival_max` of each other's.
fn count_against(
    tenant: TenantId,
    owners: impl Iterator<Item = TenantId>,
    rival_max: usize,
) -> usize {
    let mut counts = HashMap::<_, usize>::new();
    owners.for_each(|owner| *counts.entry(owner).or_default() += 1);
    let own = counts.remove(&tenant).unwrap_or(0);
    own + counts.into_values().map(|count| count.min(rival_max)).sum::<usize>()
}

/// Stops the compute that has been idle longest, unless one is stopping already. Returns whether
/// one is stopping now.
fn make_room(running: &[Arc<Compute>]) -> bool {
    let is_one_stopping = || running.iter().any(|it| it.sessions.closing.check().is_err());
    if !is_one_stopping()
        && let Some(idlest) = running.iter().max_by_key(|compute| compute.sessions.idle_for())
    {
        idlest.sessions.close_if_idle(IDLE_ENOUGH_TO_YIELD);
    }
    is_one_stopping()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn starts_that_are_stuck_soon_stop_counting() {
        let admission = Admission::new(100);
        let tickets = [(); YOUNG_ALLOWED_MIN].map(|()| admission.line.join(TenantId(1)));
        assert!(tickets.iter().all(|ticket| ticket.take_place(100)));
        tickets[0].note_started();
        assert_eq!(admission.line.starts_younger_than(Duration::MAX), tickets.len() - 1);
        std::thread::sleep(YOUTH);
        let load = admission.measure(TenantId(1), &[]);
        assert_eq!((load.in_use, load.young_in_use), (0, 0));
    }

    #[test]
    fn a_tenants_own_computes_all_count_and_each_rivals_up_to_a_limit() {
        let count =
            |it| count_against(TenantId(it), [1, 1, 1, 1, 2, 3].map(TenantId).into_iter(), 2);
        assert_eq!([1, 2, 4].map(count), [6, 4, 4]);
    }

    #[test]
    fn a_host_is_short_only_of_what_its_own_computes_use() {
        let calm =
            Load { free_places: 1, memory_total: 100, memory_available: 50, ..Load::default() };
        let shortage = |load: Load| load.shortage(2);
        assert_eq!(shortage(Load { in_use: 400, ..calm }), None);
        assert_eq!(shortage(Load { free_places: 0, ..calm }), Some(Shortage::Places));
        let crowded = Load { runnable_threads: 90, ..calm };
        assert_eq!(shortage(Load { in_use: 7, ..crowded }), None);
        assert_eq!(shortage(Load { in_use: 8, ..crowded }), Some(Shortage::Processors));
        assert_eq!(shortage(Load { young_in_use: 8, runnable_threads: 2, ..calm }), None);
        let rushed = Load { young_in_use: 8, runnable_threads: 3, ..calm };
        assert_eq!(shortage(rushed), Some(Shortage::Processors));
        assert_eq!(shortage(Load { young_in_use: 7, ..rushed }), None);
        let cramped = Load { memory_available: 9, ..calm };
        assert_eq!(shortage(cramped), None);
        assert_eq!(shortage(Load { is_hosting: true, ..cramped }), Some(Shortage::Memory));
    }
}
