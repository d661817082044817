//! Keeps the scratch at its target.
//!
//! The pages that were used longest ago go first. A copy is simply dropped. A written page is offered
//! to the host, which compares it with storage's. Whichever process reads or writes does that, and
//! applies the answers that have come meanwhile. No transaction pins a page: what the WAL lacks is
//! kept as a patch.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use silt_preload_protocol::{CANDIDATES_MAX, Candidate, Outcome, Patch, Verdict};

use super::page_table::{Entry, PatchPlace};
use super::slots::List;
use super::{Locked, Scratch};
use crate::host::Host;
use crate::path;

/// Enough to keep page servers busy across a round trip.
const OFFERED_MAX: u32 = 8 * CANDIDATES_MAX as u32;
/// Of each offer, this many are pages that had to be kept before: their WAL may have come since.
const SECOND_LOOKS: usize = CANDIDATES_MAX / 8;
/// A scratch that keeps its size uses its free slots again at once. More go back to the file system.
const FREE_SLOTS_MAX: u32 = 2 * OFFERED_MAX;
/// How long a step in the background waits for the host's answer.
const BACKGROUND_PATIENCE: Duration = Duration::from_millis(50);

impl Scratch {
    /// Does what eviction needs done now, without waiting.
    pub fn evict_in_passing(&self, host: &impl Host) {
        if self.slots.length(List::Offered) > 0 {
            self.take_outcomes(host, Duration::ZERO);
        }
        self.evict_batch(host);
    }

    /// One step towards the target, for a process that has nothing else to do. Without it, an idle
    /// compute would keep room that the host wants back. Returns whether there was anything to do.
    pub fn evict_in_background(&self, host: &impl Host) -> bool {
        if self.evict_batch(host) {
            return true;
        } else if self.slots.length(List::Offered) > 0 {
            self.take_outcomes(host, BACKGROUND_PATIENCE);
            return true;
        }
        let locked = self.lock();
        let wanted = FREE_SLOTS_MAX.min(self.target() / 4);
        let surplus = self.slots.length(List::Free).saturating_sub(wanted);
        let next = |_| {
            let slot = self.slots.first(&locked.guard, List::Free);
            slot.inspect(|&slot| locked.move_slot(slot, List::Detached))
        };
        let slots = Vec::from_iter((0..surplus.min(OFFERED_MAX)).map_while(next));
        drop(locked);
        self.release(slots, 1);
        surplus > 0
    }

    /// Whether it takes enough of the disk for the host to miss.
    pub fn is_large(&self) -> bool {
        self.slots.used() + self.slots.length(List::Free) > FREE_SLOTS_MAX
    }

    pub(super) fn target(&self) -> u32 {
        self.control.scratch_target.load(Relaxed)
    }

    /// How many pages go together.
    pub(super) fn batch(&self) -> u32 {
        self.target().clamp(1, CANDIDATES_MAX as u32)
    }

    /// The pages that count against the target.
    pub(super) fn droppable(&self) -> u32 {
        self.slots.length(List::Evictable) + self.slots.length(List::Copies)
    }

    /// Drops or offers one batch, if there is one too many. Returns whether it did.
    fn evict_batch(&self, host: &impl Host) -> bool {
        let target = if self.slots.used() > self.crowded_above() { 0 } else { self.target() };
        let excess = self.droppable().saturating_sub(target);
        if excess < self.batch() {
            return false;
        }
        // Written pages go only as fast as page servers answer.
        let is_urgent = target == 0 || excess > target / 8 + OFFERED_MAX;
        self.drop_copies(false)
            || self.offer(host, SECOND_LOOKS)
            || is_urgent && self.drop_copies(true)
    }

    /// Drops up to a batch of copies. Unless `is_urgent`, only those that are older than every
    /// evictable page. Returns whether there were any.
    pub(super) fn drop_copies(&self, is_urgent: bool) -> bool {
        let locked = self.lock();
        let oldest = |list| self.slots.oldest_use(&locked.guard, list).unwrap_or(u64::MAX);
        let next = |_| {
            let is_due = is_urgent || oldest(List::Copies) < oldest(List::Evictable);
            is_due.then(|| locked.drop_oldest_copy())?
        };
        let dropped = Vec::from_iter((0..self.batch()).map_while(next));
        let has_dropped = !dropped.is_empty();
        self.finish_eviction(locked, dropped);
        has_dropped
    }

    pub(super) fn take_outcomes(&self, host: &impl Host, patience: Duration) {
        host.outcomes(patience).into_iter().for_each(|outcomes| self.apply(outcomes));
    }

    /// Offers one list, with up to `second_looks` kept pages in it. Returns whether it did.
    pub(super) fn offer(&self, host: &impl Host, second_looks: usize) -> bool {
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
        self.finish_eviction(locked, evicted);
    }

    fn finish_eviction(&self, locked: Locked, detached: Vec<u32>) {
        self.state.evicted.update(|count| count + detached.len() as u64);
        drop(locked);
        let is_shrinking = self.slots.length(List::Free) >= FREE_SLOTS_MAX;
        self.release(detached, if is_shrinking { 1 } else { usize::MAX });
    }
}

impl Locked<'_> {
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
            (slots.get(slot).serial.get(), slots.get(slot).flushed_lsn_or_origin.get());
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
        record.was_last_kept.set(entry.is_none().into());
        let Some(entry) = entry else {
            // A write that finds no room looks at every kept page again, before it fails.
            let path =
                self.scratch.names.path_at(&self.guard, &self.scratch.heap, owner.file.get());
            let is_never_logged = self.has_init_fork(&path) && !path::is_init_fork(&path);
            return if is_never_logged { List::Resident } else { List::Kept };
        };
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
