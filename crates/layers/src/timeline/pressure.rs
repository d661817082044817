//! Keeps ingest within the store's budgets: by flushing, then by slowing it, then by making it wait.

use std::cmp::Reverse;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use silt_base::{Error, Result};

use super::{Core, Snapshot};
use crate::Batch;
use crate::memtable::Memtable;
use crate::metrics::METRICS;

/// So that one timeline cannot take the memory of all.
const FROZEN_MAX: usize = 2;
/// Reads stay cheap only while runs are few. Merging keeps far below this unless it is behind.
const RUNS_MAX: usize = 64;
/// From here to [`RUNS_MAX`], ingest is slowed more and more, down to the rate below.
const RUNS_UNSLOWED: usize = 40;
const SLOWEST_BYTES_PER_SECOND: f64 = 2e6;
/// Readers try another server if they see no progress for longer than a second.
const SLOWDOWN_MAX: Duration = Duration::from_millis(750);
const WAIT_STEP: Duration = Duration::from_millis(5);
const WAIT_STEPS_MAX: usize = 400;

/// The work that a timeline has ahead of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backlog {
    pub unflushed_bytes: u64,
    /// Spilled layers, which only an upload or a newer manifest can free.
    pub spilled_bytes: u64,
    pub runs: usize,
    /// Whether ingest has to wait.
    pub is_behind: bool,
}

/// The memtables that hold something, so that the largest can be flushed when memory is short.
#[derive(Default)]
pub struct Writers(Mutex<Vec<(Weak<Core>, Weak<Memtable>)>>);

impl Writers {
    pub(super) fn add(&self, core: &Arc<Core>, memtable: &Arc<Memtable>) {
        let mut writers = self.0.lock();
        if writers.len() == writers.capacity() {
            writers.retain(|(_, memtable)| memtable.strong_count() > 0);
        }
        writers.push((Arc::downgrade(core), Arc::downgrade(memtable)));
    }

    /// Has the largest open memtables flushed, until the rest fit in `room`.
    fn shed(&self, room: u64) {
        let writers = self.0.lock().clone();
        let weigh = |(core, memtable): (Weak<Core>, Weak<Memtable>)| {
            let (core, memtable) = (core.upgrade()?, memtable.upgrade()?);
            Arc::ptr_eq(&core.snapshot().open, &memtable).then(|| (memtable.weight(), core))
        };
        let mut open: Vec<_> = writers.into_iter().filter_map(weigh).collect();
        open.sort_by_key(|(weight, _)| Reverse(*weight));
        let mut total: u64 = open.iter().map(|(weight, _)| weight).sum();
        for (weight, core) in open {
            if total <= room {
                break;
            }
            total -= weight;
            core.request_freeze();
        }
    }
}

impl Core {
    pub(super) fn backlog(&self) -> Backlog {
        let snapshot = self.snapshot();
        Backlog {
            unflushed_bytes: snapshot.memtables().map(|memtable| memtable.weight()).sum(),
            spilled_bytes: spilled_bytes(&snapshot),
            runs: snapshot.runs().count(),
            is_behind: self.shortage(&snapshot).is_some() || self.awaits_owner(&snapshot).is_some(),
        }
    }

    pub(super) async fn wait_for_room(self: &Arc<Self>) -> Result<()> {
        let (memory, mut steps) = (&self.shared.unflushed, 0);
        loop {
            if memory.used() > memory.present_limit() / 4 * 3 {
                self.shared.writers.shed(memory.present_limit() / 2);
            }
            let reload = self.reloading.try_read().is_err().then_some("it is being reloaded");
            let Some(shortage) = reload.or(self.shortage(&self.snapshot())) else { return Ok(()) };
            if steps == WAIT_STEPS_MAX {
                METRICS.refused_appends.inc();
                self.request_upkeep();
                return Err(Error::busy(format_args!("{} must wait: {shortage}", self.home)));
            }
            steps += 1;
            tokio::time::sleep(WAIT_STEP).await;
        }
    }

    /// Delays a batch more the nearer the timeline is to a limit. So ingest settles at the rate of
    /// uploads and merges, where at the limit it would stand still for as long as a merge takes.
    pub(super) async fn slow_down(&self, batch: &Batch) {
        let pressure = self.pressure(&self.snapshot());
        if pressure > 0.0 {
            let seconds = batch.value_bytes() as f64 / SLOWEST_BYTES_PER_SECOND * pressure.powi(3);
            let delay = SLOWDOWN_MAX.min(Duration::from_secs_f64(seconds));
            if delay >= Duration::from_millis(1) {
                METRICS.slowed_appends.inc();
                tokio::time::sleep(delay).await;
            }
        }
    }

    /// From zero, while background work keeps up, to one, where appends have to wait for it.
    fn pressure(&self, snapshot: &Snapshot) -> f64 {
        let excess_runs = runs_merged_here(snapshot).saturating_sub(RUNS_UNSLOWED);
        let of_runs = excess_runs as f64 / (RUNS_MAX - RUNS_UNSLOWED) as f64;
        let disk = &self.shared.spill.budget;
        let of_disk = match self.spills_much(snapshot) && !self.may_overflow(snapshot) {
            true => 4.0 * disk.used() as f64 / disk.limit as f64 - 1.0,
            false => 0.0,
        };
        of_runs.max(of_disk).min(1.0)
    }

    fn shortage(&self, snapshot: &Snapshot) -> Option<&'static str> {
        let memory = &self.shared.unflushed;
        if memory.used() >= memory.present_limit() || snapshot.frozen.len() >= FROZEN_MAX {
            Some("flushing is behind")
        } else if self.crowds_disk(snapshot) && !self.may_overflow(snapshot) {
            Some("too much of it is not uploaded")
        } else if runs_merged_here(snapshot) > RUNS_MAX {
            Some("merging is behind")
        } else {
            None
        }
    }

    /// Whether it must leave the rest of the disk's share to lighter writers.
    pub(super) fn crowds_disk(&self, snapshot: &Snapshot) -> bool {
        let disk = &self.shared.spill.budget;
        disk.used() > disk.limit / 2 && self.spills_much(snapshot)
    }

    /// Without the catalog nothing is confirmed, and ingest must not run out of disk for that.
    pub(super) fn has_room_for_originals(&self) -> bool {
        let disk = &self.shared.spill.budget;
        disk.used() <= disk.limit / 8
    }

    /// Whether this is one of the few timelines that can be blamed for a full disk.
    pub(super) fn spills_much(&self, snapshot: &Snapshot) -> bool {
        spilled_bytes(snapshot) > self.shared.spill.budget.limit / 16
    }
}

fn runs_merged_here(snapshot: &Snapshot) -> usize {
    match snapshot.ownership {
        Some(_) => snapshot.runs().count(),
        None => snapshot.spilled.len(),
    }
}

fn spilled_bytes(snapshot: &Snapshot) -> u64 {
    snapshot.spilled.iter().map(|run| run.bytes).sum()
}
