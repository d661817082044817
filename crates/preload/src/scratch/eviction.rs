//! Keeps the scratch within its limit.
//!
//! Whichever process reads or writes offers the oldest pages to the host, which compares each with
//! storage's copy, and applies the answers that have come meanwhile. It waits for one only when the
//! scratch is full. No transaction pins a page: what the WAL lacks is kept as a patch.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use rustix::io::{Errno, Result};
use silt_preload_protocol::{CANDIDATES_MAX, Candidate, Outcome, Patch, Verdict, monotonic_nanos};

use super::page_table::{BLOCKS_MAX, Entry, PatchPlace};
use super::slots::List;
use super::{FileId, Location, Locked, Scratch};
use crate::host::Host;
use crate::path::Kind;
use crate::postgres;

/// Enough to keep page servers busy across a round trip.
const OFFERED_MAX: u32 = 8 * CANDIDATES_MAX as u32;
/// Of each offer, this many are pages that had to be kept before: their WAL may have come since.
const SECOND_LOOKS: usize = CANDIDATES_MAX / 8;
/// Another process may take the answer that this one waits for.
const ANSWER_PATIENCE: Duration = Duration::from_millis(5);
/// Long enough for a statement that has failed to give back its room.
const STUCK_PATIENCE: Duration = Duration::from_secs(3);

impl Scratch {
    /// Does what eviction needs done now, without waiting.
    pub fn evict_in_passing(&self, host: &impl Host) {
        if self.slots.length(List::Offered) > 0
            && let Some(outcomes) = host.outcomes(Duration::ZERO)
        {
            self.apply(outcomes);
        }
        let (limit, target) = (&self.control.scratch_limit, &self.control.scratch_target);
        let is_crowded = self.slots.used() > limit.load(Relaxed) / 4 * 3;
        let target = target.load(Relaxed);
        let batch = target.clamp(1, CANDIDATES_MAX as u32);
        if self.slots.length(List::Evictable) >= batch + if is_crowded { 0 } else { target } {
            self.offer(host, SECOND_LOOKS);
        }
    }

    /// A detached slot for a write of this page.
    pub(super) fn take_slot(
        &self,
        host: &impl Host,
        file: FileId,
        kind: Kind,
        block: u32,
    ) -> Result<u32> {
        self.wait_for_room(host, (file, kind), block, |locked, limit| {
            self.slots.allocate(&locked.guard, limit)
        })
    }

    /// Whether a relation's growth would have to wait for room. Takes no lock.
    pub fn is_full(&self) -> bool {
        let limit = self.control.scratch_limit.load(Relaxed);
        self.slots.used() >= limit_for_buffers(limit) - self.room_for_buffers(limit)
    }

    /// Call it before Postgres fills buffers that will each need a new slot.
    pub fn wait_for_room_to_grow(&self, host: &impl Host, file: FileId) -> Result<()> {
        let has_room = |_: &Locked, limit| (self.slots.used() < limit).then_some(());
        self.wait_for_room(host, (file, Kind::Logged), BLOCKS_MAX, has_room)
    }

    /// A quarter more lets logged pages pass through beside buffers that must all stay.
    fn room_for_buffers(&self, limit: u32) -> u32 {
        (self.control.shared_buffers.load(Relaxed) / 4 * 5).min(limit / 3)
    }

    /// Calls `take` under the lock, with the number of slots that may be in use after a write of
    /// this page, until it succeeds. Meanwhile it evicts. It fails if the pages that cannot be
    /// evicted are too many by themselves, if page servers stay silent, or if it is cancelled.
    ///
    /// Growth leaves room for dirty buffers, but the limit can fall afterwards, and pruning changes
    /// pages unasked. Postgres can then neither read nor drop anything, so it needs a clean stop.
    /// The buffers pass the limit in that stop, and wherever an error would be a PANIC.
    fn wait_for_room<T>(
        &self,
        host: &impl Host,
        (file, kind): (FileId, Kind),
        block: u32,
        take: impl Fn(&Locked, u32) -> Option<T>,
    ) -> Result<T> {
        let mut wait = None;
        loop {
            let locked = self.lock();
            let whole = self.control.scratch_limit.load(Relaxed);
            let limit = locked.limit_for(whole, file, kind, block)?;
            if let Some(taken) = take(&locked, limit) {
                if limit <= limit_for_buffers(whole) {
                    self.state.stuck_since.set(0);
                }
                return Ok(taken);
            }
            let is_buffer = limit >= limit_for_buffers(whole);
            let is_shutdown = is_buffer && self.control.is_stopping.load(Relaxed) != 0;
            let wait = wait.get_or_insert_with(|| Wait::begin(&locked));
            let is_hopeless = wait.staying(self) >= limit;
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
            if let Some(outcomes) = host.outcomes(ANSWER_PATIENCE) {
                self.apply(outcomes);
            }
        }
    }

    /// Offers one list, with up to `second_looks` kept pages in it. Returns whether it did.
    fn offer(&self, host: &impl Host, second_looks: usize) -> bool {
        if self.slots.length(List::Offered) >= OFFERED_MAX {
            return false;
        }
        let locked = self.lock();
        let mut candidates = Vec::new();
        for (list, count) in [(List::Kept, second_looks), (List::Evictable, CANDIDATES_MAX)] {
            let room = count - candidates.len();
            candidates.extend(std::iter::from_fn(|| locked.next_candidate(list)).take(room));
        }
        drop(locked);
        let is_offered = !candidates.is_empty() && host.offer(&candidates);
        if !is_offered {
            let retry = |it: &Candidate| Outcome {
                slot: it.slot,
                serial: it.serial,
                verdict: Verdict::Retry,
            };
            self.apply(candidates.iter().map(retry).collect());
        }
        is_offered
    }

    fn apply(&self, outcomes: Vec<Outcome>) {
        let (locked, mut evicted) = (self.lock(), Vec::new());
        for Outcome { slot, serial, verdict } in outcomes {
            // Otherwise the page has been written again, or truncated away.
            if self.slots.list_of(slot) == List::Offered
                && self.slots.get(slot).serial.get() == serial
            {
                let list = locked.carry_out(slot, verdict);
                locked.move_slot(slot, list);
                evicted.extend((list == List::Detached).then_some(slot));
            }
        }
        self.state.evicted.update(|count| count + evicted.len() as u64);
        drop(locked);
        // A scratch that keeps its size uses its free slots again at once.
        let is_shrinking = self.slots.length(List::Free) > 2 * OFFERED_MAX;
        self.release(evicted, if is_shrinking { 1 } else { usize::MAX });
    }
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
    /// Postgres cannot read a page while it cannot write a dirty buffer, so whatever makes a file
    /// longer must leave room for all of those. Beyond that, temporary data cannot take the room
    /// that relations need to go on, and only commits and the rewriting of a page can take the last.
    fn limit_for(&self, limit: u32, file: FileId, kind: Kind, block: u32) -> Result<u32> {
        let for_buffers = self.scratch.room_for_buffers(limit);
        let is_rewritten = matches!(self.locate(file, block)?, Location::InScratch { .. });
        let reserve = match kind {
            _ if is_rewritten => 0,
            Kind::Auxiliary => limit / 64,
            Kind::Logged if self.scratch.is_beyond_end(file, block) => limit / 32 + for_buffers,
            Kind::Logged => return Ok(limit_for_buffers(limit)),
            Kind::Temporary => limit / 8 + for_buffers,
        };
        Ok(limit - reserve)
    }

    /// A dirty buffer has found no room. Returns for how long there has been none.
    fn note_stuck(&self) -> Duration {
        let now = monotonic_nanos();
        let since = self.scratch.state.stuck_since.update(|it| if it == 0 { now } else { it });
        Duration::from_nanos(now.saturating_sub(since))
    }

    fn next_candidate(&self, list: List) -> Option<Candidate> {
        let Scratch { state, slots, names, heap, .. } = self.scratch;
        let slot = slots.first(&self.guard, list)?;
        state.second_looks.update(|count| count + u64::from(list == List::Kept));
        let (file, block) = (slots.get(slot).file.get(), slots.get(slot).block.get());
        let entry = self.table(names.record_at(file)).get(block);
        let Entry::InScratch { slot: named, checksum } = entry else {
            unreachable!("slot {slot} is in use, and its page's entry is {entry:?}")
        };
        assert_eq!(named, slot);
        self.move_slot(slot, List::Offered);
        let (serial, flushed_lsn) =
            (slots.get(slot).serial.get(), slots.get(slot).flushed_lsn.get());
        let path = names.path_at(&self.guard, heap, file);
        Some(Candidate { path, block, slot, serial, checksum, flushed_lsn })
    }

    /// Returns the list that the slot now belongs in.
    fn carry_out(&self, slot: u32, verdict: Verdict) -> List {
        let owner = self.scratch.slots.get(slot);
        let (record, block) = (self.scratch.names.record_at(owner.file.get()), owner.block.get());
        // A reset file inherits other pages than those that the host has compared with.
        let is_inherited = block < record.inherited_blocks.get() && record.is_reset.get() == 0;
        let entry = match verdict {
            Verdict::Retry => return List::Evictable,
            Verdict::Keep => None,
            Verdict::Unchanged if is_inherited => Some(Entry::Unwritten),
            Verdict::Unchanged => self.evicted_entry(&Patch::default()),
            Verdict::Evict(patch) => self.evicted_entry(&patch),
        };
        let Some(entry) = entry else { return List::Kept };
        let before = self.table(record).replace(block, entry);
        assert!(matches!(before, Some(Entry::InScratch { slot: named, .. }) if named == slot));
        List::Detached
    }

    fn evicted_entry(&self, Patch { fingerprint, bytes }: &Patch) -> Option<Entry> {
        let mut inline = [0; 3];
        let patch = match inline.get_mut(..bytes.len()) {
            Some(start) => {
                start.copy_from_slice(bytes);
                PatchPlace::Inline { length: bytes.len() as u8, bytes: inline }
            }
            None => PatchPlace::InHeap(self.scratch.heap.store_string(&self.guard, bytes)?),
        };
        Some(Entry::Evicted { patch, fingerprint: *fingerprint })
    }
}
