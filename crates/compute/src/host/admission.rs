//! Decides when a compute may start. Overload costs new computes time, and running ones nothing,
//! unless their tenant keeps others out. A tenant alone may fill the host.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use silt_base::{Error, Result, TenantId, planted};
use tokio::time::{Instant, sleep, timeout};

use super::displacement::{self, Holding, Need, Rank, Suspects, is_excessive};
use super::line::{Line, Ticket};
use super::load::{IN_USE_PER_CORE, Load, Shortage, YOUTH};
use crate::compute::Compute;

/// A host that is short of room stops a compute that has been idle for this long.
pub const IDLE_ENOUGH_TO_YIELD: Duration = Duration::from_secs(10);
/// A stop that takes longer is not counted on to make room.
const STOP_DUE: Duration = Duration::from_secs(1);
const QUEUE_TIMEOUT: Duration = Duration::from_secs(8);
/// How long a start that another host might take waits for memory. An idle compute may free some.
const DECLINE_AFTER: Duration = Duration::from_millis(500);
/// Most runs are short, so a place usually frees itself sooner than this.
const DISPLACE_AFTER: Duration = Duration::from_secs(3);
/// Any role can make a clean stop take longer than a start waits. So after this long, what a displaced
/// compute still holds counts only against its own tenant.
const DISPLACED_STOP_DUE: Duration = Duration::from_millis(1500);
/// Lets freed memory show before another compute is displaced.
const DISPLACE_INTERVAL: Duration = Duration::from_millis(500);
const RECHECK_INTERVAL: Duration = Duration::from_millis(10);
/// No more of one tenant's count against another, so it cannot keep others out by itself.
const RIVALS_PER_CORE_MAX: usize = IN_USE_PER_CORE / 2;
/// Where computes have less than this part of the memory, it is other programs that have taken it.
const PRODUCTION_POOL_PART: u64 = 4;
/// What a compute is expected to take, when shares of memory are compared.
const NEW_COMPUTE_BYTES: u64 = 32 << 20;

pub struct Admission {
    line: Line,
    computes_max: usize,
    cores: usize,
    /// What the host was last seen to lack.
    shortage: parking_lot::Mutex<Shortage>,
    displacing: tokio::sync::Mutex<Displacing>,
}

/// Nobody is displaced until the last victims have gone or are overdue, whoever is first in the line.
#[derive(Default)]
struct Displacing {
    last_victims: Vec<Weak<Compute>>,
    not_before: Option<Instant>,
    waiting_for_stop_since: Option<Instant>,
    /// Since a start last got a place.
    suspects: Suspects,
}

impl Admission {
    pub fn new(computes_max: usize) -> Self {
        Self {
            line: Line::default(),
            computes_max,
            cores: std::thread::available_parallelism().map_or(1, usize::from),
            shortage: Shortage::Places.into(),
            displacing: Default::default(),
        }
    }

    /// Waits in line for a place, which is given back when it is dropped.
    pub async fn admit(
        &self,
        tenant: TenantId,
        may_decline: bool,
        running: impl Fn() -> Vec<Arc<Compute>>,
    ) -> Result<Ticket> {
        let ticket = self.line.join(tenant);
        let press_at = Instant::now() + DISPLACE_AFTER;
        let wait = async {
            loop {
                ticket.until_first().await;
                let running = running();
                let (mut load, may_press) =
                    (self.measure(tenant, &running), Instant::now() >= press_at);
                let (overdue, running): (Vec<_>, Vec<_>) =
                    running.into_iter().partition(is_overdue);
                let (own, others): (Vec<_>, Vec<_>) =
                    overdue.into_iter().partition(|it| it.lineage.tenant == tenant);
                let places_max = self.computes_max + others.len();
                load.free_places = places_max.saturating_sub(self.line.places_taken());
                if !may_decline && !others.is_empty() {
                    let held = move || others.iter().map(|it| it.memory_bytes()).sum();
                    load.memory.count_as_free(tokio::task::spawn_blocking(held).await.unwrap_or(0));
                }
                let shortage = load.shortage(self.cores).filter(|it| {
                    *it != Shortage::Processors || !may_press || !self.is_outdone(tenant, &running)
                });
                let shortage = match shortage {
                    None if ticket.take_place(places_max) => return Ok(()),
                    shortage => shortage.unwrap_or(Shortage::Places),
                };
                *self.shortage.lock() = shortage;
                let holds_up_another =
                    || self.line.tenants_waiting_for(DISPLACE_AFTER).iter().any(|it| *it != tenant);
                match shortage {
                    Shortage::Processors => {}
                    _ if own.is_empty() => self.relieve(shortage, load, running).await,
                    // Those behind it may have room, and nobody is displaced for its own tenant's stop.
                    _ if holds_up_another() => return Err(self.refusal()),
                    _ => {
                        let waiting = &mut self.displacing.lock().await.waiting_for_stop_since;
                        make_room(&running, waiting).await;
                    }
                }
                sleep(RECHECK_INTERVAL).await;
            }
        };
        let lacks_memory = async {
            sleep(DECLINE_AFTER).await;
            while *self.shortage.lock() != Shortage::Memory {
                sleep(RECHECK_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            placed = timeout(QUEUE_TIMEOUT, wait) => placed.map_err(|_| self.refusal())??,
            () = lacks_memory, if may_decline => return Err(Error::conflict(self.refusal())),
        }
        if let Ok(mut displacing) = self.displacing.try_lock() {
            displacing.suspects = Suspects::default();
        }
        Ok(ticket)
    }

    /// Whether `tenant` has no compute, or another has more than a fair share of those in use.
    /// Such a start goes ahead though processors are short, since the kernel shares those out.
    fn is_outdone(&self, tenant: TenantId, running: &[Arc<Compute>]) -> bool {
        let mut counts = HashMap::<_, u64>::new();
        let active = running.iter().filter(|compute| compute.sessions.are_active());
        active.for_each(|compute| *counts.entry(compute.lineage.tenant).or_default() += 1);
        let about_to_have = counts.remove(&tenant).unwrap_or(0) + 1;
        self.line.places_of(tenant) == 0
            || counts.into_values().any(|count| is_excessive(count, about_to_have))
    }

    /// Makes room for the whole line. Its first start may be of the very tenant that must give way.
    async fn relieve(&self, shortage: Shortage, load: Load, running: Vec<Arc<Compute>>) {
        let mut displacing = self.displacing.lock().await;
        // A place is free at once.
        let pause = if shortage == Shortage::Memory { DISPLACE_INTERVAL } else { RECHECK_INTERVAL };
        let is_victim = |compute| {
            displacing.last_victims.iter().any(|victim| victim.as_ptr() == Arc::as_ptr(compute))
        };
        if running.iter().any(is_victim) {
            displacing.not_before = Some(Instant::now() + pause);
            return;
        }
        make_room(&running, &mut displacing.waiting_for_stop_since).await;
        let tenants = self.line.tenants_waiting_for(DISPLACE_AFTER);
        // A stop that has stalled keeps no other tenant out, whatever share its own has.
        let stalled = Vec::from_iter(running.iter().filter(|compute| {
            tenants.iter().any(|it| *it != compute.lineage.tenant)
                && compute.stop_stalled_for() >= Some(DISPLACE_AFTER)
        }));
        if !stalled.is_empty() {
            stalled.iter().for_each(|victim| displace(victim, shortage));
            displacing.last_victims = stalled.into_iter().map(Arc::downgrade).collect();
        } else if !tenants.is_empty() && Some(Instant::now()) >= displacing.not_before {
            let (victims, holdings): (Vec<_>, Vec<_>) =
                self.choose_victims(tenants, shortage, load, running).await.into_iter().unzip();
            if shortage == Shortage::Places || displacing.suspects.confirm(&holdings) {
                victims.iter().for_each(|victim| displace(victim, shortage));
                displacing.last_victims = victims.iter().map(Arc::downgrade).collect();
            }
            displacing.not_before = Some(Instant::now() + DISPLACE_INTERVAL);
        }
    }

    /// The computes that must give way to a start of any of `tenants`.
    async fn choose_victims(
        &self,
        tenants: BTreeSet<TenantId>,
        shortage: Shortage,
        load: Load,
        running: Vec<Arc<Compute>>,
    ) -> Vec<(Arc<Compute>, Holding)> {
        let is_for_memory = shortage == Shortage::Memory;
        let need_of = |tenant| {
            let own_running = running.iter().filter(|it| it.lineage.tenant == tenant).count();
            let starts = (self.line.places_of(tenant).saturating_sub(own_running) + 1) as u64;
            match is_for_memory {
                true => Need {
                    tenant,
                    coming: starts * NEW_COMPUTE_BYTES,
                    deficit: load.memory.deficit(),
                    production_pool_min: load.memory.total / PRODUCTION_POOL_PART,
                },
                false => Need { tenant, coming: starts, deficit: 1, production_pool_min: 0 },
            }
        };
        let needs = Vec::from_iter(tenants.into_iter().map(need_of));
        let holding = move |compute: &Arc<Compute>| Holding {
            tenant: compute.lineage.tenant,
            amount: if is_for_memory { compute.memory_bytes() } else { 1 },
            rank: rank_of(compute),
            has_unlogged_data: compute.has_unlogged_data(),
            is_stopping: compute.sessions.closing.check().is_err(),
            idle_for: compute.sessions.idle_for(),
            ready_at: compute.ready_at,
        };
        let choose = move || {
            let holdings = Vec::from_iter(running.iter().map(holding));
            let mut choices = needs.into_iter().map(|need| displacement::victims(&holdings, need));
            let victims = choices.find(|victims| !victims.is_empty()).unwrap_or_default();
            victims.into_iter().map(|index| (running[index].clone(), holdings[index])).collect()
        };
        tokio::task::spawn_blocking(choose).await.unwrap_or_default()
    }

    /// The load that a start of `tenant`'s meets.
    fn measure(&self, tenant: TenantId, running: &[Arc<Compute>]) -> Load {
        let free_places = self.computes_max.saturating_sub(self.line.places_taken());
        // A start that takes longer is waiting for storage, and must keep no other out.
        let starting = self.line.starts_younger_than(YOUTH);
        let active = || running.iter().filter(|compute| compute.sessions.are_active());
        let owners = active().map(|compute| compute.lineage.tenant);
        let machine = match planted::is_on("memory-seems-small") {
            true => Load::of_machine().with_little_memory(running),
            false => Load::of_machine(),
        };
        Load {
            free_places,
            is_hosting: free_places < self.computes_max,
            in_use: starting + count_against(tenant, owners, RIVALS_PER_CORE_MAX * self.cores),
            young_in_use: starting + active().filter(|it| it.ready_at.elapsed() < YOUTH).count(),
            ..machine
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

fn displace(victim: &Compute, shortage: Shortage) {
    tracing::warn!(compute = victim.label, ?shortage, "displaced");
    let reason =
        Error::busy("its host is full, and its tenant has more than a fair share; retry later");
    victim.displace(reason);
}

fn is_overdue(compute: &Arc<Compute>) -> bool {
    compute.displaced_at.get().is_some_and(|at| at.elapsed() >= DISPLACED_STOP_DUE)
}

fn rank_of(compute: &Compute) -> Rank {
    match compute.wal.writer() {
        Some(_) if !compute.is_fork => Rank::Main,
        Some(_) if compute.is_protected.load(Relaxed) => Rank::Protected,
        _ => Rank::Fork,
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

/// Stops the compute that has been idle longest, of those that can stop cleanly. It first waits for
/// one that is stopping already, but not for long: saving unlogged tables can take minutes.
async fn make_room(running: &[Arc<Compute>], waiting_since: &mut Option<Instant>) {
    let (mut idle, stopping): (Vec<_>, Vec<_>) =
        running.iter().partition(|it| it.sessions.closing.check().is_ok());
    if !stopping.is_empty() && waiting_since.get_or_insert_with(Instant::now).elapsed() < STOP_DUE {
        return;
    }
    idle.retain(|it| it.sessions.idle_for() >= IDLE_ENOUGH_TO_YIELD);
    idle.sort_by_cached_key(|it| Reverse(it.sessions.idle_for()));
    let checks = idle.iter().map(|it| async move { it.can_stop_cleanly().await.then_some(it) });
    let mut checks = FuturesOrdered::from_iter(checks);
    while let Some(checked) = checks.next().await {
        if let Some(idlest) = checked {
            idlest.sessions.close_if_idle(IDLE_ENOUGH_TO_YIELD);
            break;
        }
    }
    *waiting_since = None;
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::host::load::YOUNG_ALLOWED_MIN;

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
}
