//! Keeps the scratch within its limit: decides which write waits for room, and which fails.
//!
//! Postgres can read no page while it cannot write a dirty buffer. So the limit has tiers, and
//! whatever adds pages that cannot be evicted is refused while there is still room for all buffers.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use rustix::io::{Errno, Result};
use silt_preload_protocol::{CANDIDATES_MAX, monotonic_nanos};

use super::slots::List;
use super::{FileId, Location, Locked, PAGE, Scratch};
use crate::host::Host;
use crate::path::Kind;
use crate::postgres;

/// Another process may take the answer that this one waits for.
const ANSWER_PATIENCE: Duration = Duration::from_millis(5);
/// Long enough for a statement that has failed to give back its room.
const STUCK_PATIENCE: Duration = Duration::from_secs(3);
/// An empty index has fewer pages, and `TRUNCATE` must be able to make those of an unlogged table.
const SMALL_FILE_BYTES: u64 = 8 * PAGE;

impl Scratch {
    /// A detached slot for a write of this page.
    pub(super) fn take_slot(
        &self,
        host: &impl Host,
        file: FileId,
        kind: Kind,
        block: u32,
    ) -> Result<u32> {
        let limit = |locked: &Locked, whole| locked.limit_for(whole, file, kind, block);
        self.wait_for_room(host, kind, limit, |locked, limit| {
            self.slots.allocate(&locked.guard, limit)
        })
    }

    /// Whether more pages that cannot be evicted would have to wait for room. Takes no lock.
    pub fn is_full(&self) -> bool {
        self.slots.used() >= self.limit_for_staying(self.control.scratch_limit.load(Relaxed))
    }

    /// With more slots in use than this, every page goes that can.
    pub(super) fn crowded_above(&self) -> u32 {
        let limit = self.control.scratch_limit.load(Relaxed);
        self.limit_for_staying(limit).min(limit / 4 * 3)
    }

    /// Call it before Postgres fills buffers of `file` that will each need a new slot.
    pub fn wait_for_room_to_grow(&self, host: &impl Host, file: FileId) -> Result<()> {
        let limit = |locked: &Locked, whole| locked.limit_for_growth(whole, file);
        self.wait_for_room(host, Kind::Logged, limit, has_room)
    }

    /// The same before it changes pages of an unlogged relation.
    pub fn wait_for_room_for_unlogged(&self, host: &impl Host) -> Result<()> {
        let limit = |_: &Locked, whole| Ok(self.limit_for_staying(whole));
        self.wait_for_room(host, Kind::Logged, limit, has_room)
    }

    /// A quarter more lets logged pages pass through beside buffers that must all stay.
    fn room_for_buffers(&self, limit: u32) -> u32 {
        (self.control.shared_buffers.load(Relaxed) / 4 * 5).min(limit / 3)
    }

    fn limit_for_staying(&self, limit: u32) -> u32 {
        limit_for_buffers(limit) - self.room_for_buffers(limit)
    }

    /// Calls `take` under the lock until it succeeds, with the number of slots that `limit` allows
    /// of the whole limit. Meanwhile it evicts. It fails if the pages that cannot be evicted are too
    /// many even for the room that other computes are giving back, if page servers stay silent, or if
    /// it is cancelled.
    ///
    /// Growth leaves room for dirty buffers, but pruning and vacuums change unlogged pages unasked.
    /// Postgres can then neither read nor drop anything, so it needs a clean stop. The buffers pass
    /// the limit in that stop, and wherever an error would be a PANIC.
    fn wait_for_room<T>(
        &self,
        host: &impl Host,
        kind: Kind,
        limit: impl Fn(&Locked, u32) -> Result<u32>,
        take: impl Fn(&Locked, u32) -> Option<T>,
    ) -> Result<T> {
        let mut wait = None;
        loop {
            let locked = self.lock();
            let whole = self.control.scratch_limit.load(Relaxed);
            let eventual = self.control.scratch_eventual_limit.load(Relaxed).max(whole);
            let (limit, eventual_limit) = (limit(&locked, whole)?, || limit(&locked, eventual));
            if let Some(taken) = take(&locked, limit) {
                if limit <= limit_for_buffers(whole) {
                    self.state.stuck_since.set(0);
                }
                return Ok(taken);
            }
            if self.slots.length(List::Copies) > 0 {
                drop(locked);
                self.drop_copies(true);
                continue;
            }
            let is_buffer = limit >= limit_for_buffers(whole);
            let is_shutdown = is_buffer && self.control.is_stopping.load(Relaxed) != 0;
            let wait = wait.get_or_insert_with(|| Wait::begin(&locked));
            let is_hopeless = wait.staying(self) >= eventual_limit()?;
            if is_hopeless && is_buffer && locked.note_stuck() > STUCK_PATIENCE {
                self.control.needs_stop.store(1, Relaxed);
            }
            let has_given_up = is_shutdown && self.state.is_overdrawn.get() != 0;
            if is_hopeless || has_given_up || wait.is_out_of_patience(self) {
                self.state.is_overdrawn.update(|it| it | u32::from(is_shutdown));
                let must_succeed = is_shutdown || is_buffer && postgres::is_in_critical_section();
                return must_succeed.then(|| take(&locked, u32::MAX)).flatten().ok_or(Errno::NOSPC);
            }
            drop(locked);
            // Postgres can write an SLRU after it has committed, where an error is a PANIC.
            if kind != Kind::Auxiliary && postgres::is_cancelled(wait.began) {
                return Err(Errno::CANCELED);
            }
            while self.offer(host, wait.second_looks_left(self).min(CANDIDATES_MAX / 2)) {}
            self.take_outcomes(host, ANSWER_PATIENCE);
        }
    }
}

fn has_room(locked: &Locked, limit: u32) -> Option<()> {
    (locked.scratch.slots.used() < limit).then_some(())
}

/// How many slots may be in use after the write of a relation's dirty buffer. Whatever makes a
/// relation or temporary data longer gets fewer.
fn limit_for_buffers(limit: u32) -> u32 {
    limit - limit / 32
}

/// One write's wait for room.
struct Wait {
    began: Instant,
    /// The count of second looks at which each page that was kept before the wait has had one.
    all_looked_at: u64,
    /// The count of evicted pages, and when it last rose.
    evicted: (u64, Instant),
}

impl Wait {
    fn begin(&Locked { scratch, .. }: &Locked) -> Self {
        let kept = u64::from(scratch.slots.length(List::Kept));
        Self {
            began: Instant::now(),
            all_looked_at: scratch.state.second_looks.get() + kept,
            evicted: (scratch.state.evicted.get(), Instant::now()),
        }
    }

    fn second_looks_left(&self, scratch: &Scratch) -> usize {
        self.all_looked_at.saturating_sub(scratch.state.second_looks.get()) as usize
    }

    /// How many pages cannot go. Evictions alone are no reason to go on waiting: other processes may
    /// keep writing pages that can.
    fn staying(&self, scratch: &Scratch) -> u32 {
        let is_kept_for_good = self.second_looks_left(scratch) == 0;
        let kept = if is_kept_for_good { scratch.slots.length(List::Kept) } else { 0 };
        scratch.slots.length(List::Resident) + kept
    }

    fn is_out_of_patience(&mut self, scratch: &Scratch) -> bool {
        if scratch.state.evicted.get() != self.evicted.0 {
            self.evicted = (scratch.state.evicted.get(), Instant::now());
        }
        let patience = Duration::from_secs(scratch.control.scratch_patience.load(Relaxed).into());
        self.evicted.1.elapsed() > patience
    }
}

impl Locked<'_> {
    /// How many slots may be in use after a write of this page.
    ///
    /// Whatever makes a file longer must leave room for dirty buffers. Beyond that, temporary data
    /// cannot take the room that relations need to go on, and only commits and the rewriting of a
    /// page can take the last.
    fn limit_for(&self, limit: u32, file: FileId, kind: Kind, block: u32) -> Result<u32> {
        let is_rewritten = matches!(self.locate(file, block)?, Location::InScratch { .. });
        Ok(match kind {
            _ if is_rewritten => limit,
            Kind::Auxiliary => limit - limit / 64,
            Kind::Logged if self.scratch.is_beyond_end(file, block) => {
                self.limit_for_growth(limit, file)?
            }
            Kind::Logged => limit_for_buffers(limit),
            Kind::Temporary => limit - limit / 8 - self.scratch.room_for_buffers(limit),
        })
    }

    /// A relation whose pages can be evicted takes no room for long. So it may grow through a few
    /// slots even when other relations have filled the scratch.
    fn limit_for_growth(&self, limit: u32, file: FileId) -> Result<u32> {
        let (for_staying, room) =
            (self.scratch.limit_for_staying(limit), self.scratch.room_for_buffers(limit));
        let for_passing =
            (self.scratch.slots.staying() + room / 5).min(limit_for_buffers(limit) - room / 10);
        let may_pass = for_passing > for_staying
            && (self.scratch.length(file) < SMALL_FILE_BYTES
                || self.record(file)?.was_last_kept.get() == 0 && !self.is_unlogged(file)?);
        Ok(if may_pass { for_passing } else { for_staying })
    }

    /// A dirty buffer has found no room. Returns for how long there has been none.
    fn note_stuck(&self) -> Duration {
        let now = monotonic_nanos();
        let since = self.scratch.state.stuck_since.update(|it| if it == 0 { now } else { it });
        Duration::from_nanos(now.saturating_sub(since))
    }
}
