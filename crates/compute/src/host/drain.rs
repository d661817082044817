//! Empties a host that drains, whether an operator has asked for that or the host is about to stop.
//!
//! A run's session is never cut, so a fork leaves only once it has none. The clients of a first branch
//! never leave, so it is stopped at once, and they wake it on another host. Branches whose version of
//! Postgres no other host has stay until this one stops.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use silt_base::Error;
use silt_wire::drain::{Drain, POLL_INTERVAL};
use silt_wire::protocol::control::Heartbeat;
use tokio::time::{sleep, timeout};

use super::Host;
use crate::compute::Compute;

/// So that a fork which was started ahead of its first client is not stopped just before that comes.
const IDLE_MIN: Duration = Duration::from_secs(1);
/// Saving unlogged tables can take longer than the next step of a run would wait for its connection.
const IDLE_MIN_WITH_UNLOGGED_DATA: Duration = Duration::from_secs(10);
/// A run that cannot go on elsewhere may pause for this long, as it may at a draining gateway.
const IDLE_MIN_WITHOUT_SUCCESSOR: Duration = Duration::from_secs(15);
/// First branches go a few at a time, so that none waits in line for its start on the next host.
const MOVES_AT_ONCE: usize = 2;

impl Host {
    pub(super) async fn drain_when_asked(&self) {
        let node = &self.node;
        let mut began = None;
        loop {
            if node.controllers().drain() != Some(Drain::UnderWay) {
                timeout(Heartbeat::INTERVAL, node.until_relieved()).await.ok();
                continue;
            }
            self.close_what_can_move().await;
            if node.leaving().is_cancelled() {
                let began = *began.get_or_insert_with(Instant::now);
                let may_stop = |it: &Arc<Compute>| self.must_stay(it) && !is_in_a_run(it, began);
                let mut roster = self.roster.lock();
                if roster.entries.values().all(|entry| entry.compute().is_some_and(may_stop)) {
                    roster.close();
                    node.stopping().cancel();
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    fn must_stay(&self, compute: &Compute) -> bool {
        self.node.controllers().has_no_successor_for(compute.lineage.postgres)
    }

    async fn close_what_can_move(&self) {
        let mut computes = self.roster.lock().running();
        computes.retain(|it| it.sessions.closing.check().is_ok() && !self.must_stay(it));
        computes.retain(|it| !it.is_fork || it.sessions.idle_for() >= idle_min(it));
        let check = async |it: Arc<Compute>| it.can_stop_cleanly().await.then_some(it);
        let movable = join_all(computes.into_iter().map(check)).await.into_iter().flatten();
        let (forks, first_branches): (Vec<_>, Vec<_>) = movable.partition(|it| it.is_fork);
        for fork in forks {
            fork.sessions.close_if_idle(idle_min(&fork));
        }
        for compute in first_branches.iter().take(MOVES_AT_ONCE) {
            compute.sessions.closing.end(Error::unavailable("it is moving to another host"));
        }
    }
}

fn idle_min(fork: &Compute) -> Duration {
    if fork.has_unlogged_data() { IDLE_MIN_WITH_UNLOGGED_DATA } else { IDLE_MIN }
}

/// The pauses of runs that are younger than the drain are not waited for, or it might never end.
fn is_in_a_run(compute: &Compute, drain_began: Instant) -> bool {
    let pause = if compute.ready_at < drain_began { IDLE_MIN_WITHOUT_SUCCESSOR } else { IDLE_MIN };
    compute.is_fork && compute.sessions.idle_for() < pause
}
