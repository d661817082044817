//! Which version of a page holds at which LSN of one timeline. There is no I/O here.
//!
//! This is where a page from the wrong moment could come from. With K the LSN through which the
//! cache knows all changes, the invariant is:
//!
//! > An entry's checksum is that of its page at every LSN in `from..=until`, and if the entry is
//! > open, at every LSN in `from..=K` too.
//!
//! - No `until` is beyond K, so the cache is true for any WAL that has its fingerprint at K.
//! - K only rises, and [`Versions::advance`] closes the entries of all that changed before it does.
//! - A page that was read before K is open only if the history shows no change since.
//! - The cache is read only at an LSN that K has reached. An entry that is found is true at that LSN,
//!   however late it is used.
//!
//! No invariant concerns what a slot holds: a reader checks that against the checksum.

mod history;
mod table;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use silt_base::{Key, KeyRange, KeySet, Lsn, planted};
use silt_page_client::WalFingerprint;
use silt_preload_protocol::PageKey;

use self::history::History;
pub use self::table::CacheEntry;
use self::table::Table;
use crate::page::page_key;

/// Versions of one key share a run of cells, which must stay short.
const VERSIONS_PER_KEY_MAX: usize = 4;
/// Versions that have been superseded are kept for forks of the past. They may be a quarter of all,
/// within these bounds.
const SUPERSEDED_LIMITS: RangeInclusive<usize> = 4096..=1 << 17;
/// A timeline that differs from its parent in more ranges no longer reads its parent's cache.
const DIVERGED_RANGES_MAX: usize = 1 << 14;

pub struct Versions {
    table: Table,
    history: History,
    fingerprint: Option<WalFingerprint>,
    diverged: Option<Arc<KeySet>>,
    /// The key and `from` of entries that were closed, the oldest first. Some may be gone.
    superseded: VecDeque<(PageKey, u64)>,
    /// Invariant: each slot below `slots` is free, or is one entry's, or is being written.
    slots: u32,
    free: BinaryHeap<Reverse<u32>>,
    /// The cell at which the search for an entry to evict goes on.
    hand: usize,
}

/// What a cache knows beside its entries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Knowledge {
    /// K.
    pub known_through: Lsn,
    /// Of the WAL at K. `None` until a page server has said, or if that WAL has none.
    pub fingerprint: Option<WalFingerprint>,
    /// Has every key that the timeline has changed up to K. `None` if they are too many, or if it
    /// has no parent.
    pub diverged: Option<Arc<KeySet>>,
}

/// A page server's word that a page has this checksum at every LSN of a range.
#[derive(Clone, Copy, Debug)]
pub struct Version {
    pub key: Key,
    pub from: Lsn,
    pub until: Lsn,
    pub checksum: u64,
}

/// Where a slot may come from, when none is free.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    pub slots_max: u32,
    /// Whether a current version may be evicted. Superseded ones always may.
    pub may_evict: bool,
}

impl Versions {
    /// `entries` must be true, and begin at or before K. Any beyond `slots` are left out.
    pub fn new(
        slots_max: u32,
        Knowledge { known_through, fingerprint, diverged }: Knowledge,
        slots: u32,
        mut entries: Vec<CacheEntry>,
    ) -> Self {
        // K may have risen while they were being saved.
        for entry in entries.iter_mut().filter(|entry| entry.until > known_through.0) {
            (entry.until, entry.is_open) = (known_through.0, true);
        }
        let (table, history) = (Table::new(slots_max as usize), History::new(known_through));
        let (superseded, free) = Default::default();
        let mut versions =
            Self { table, history, fingerprint, diverged, superseded, slots, free, hand: 0 };
        versions.table.reserve(entries.len());
        versions.refill(entries);
        versions
    }

    /// The entries, among empty cells.
    pub fn cells(&self) -> &[Option<CacheEntry>] {
        self.table.cells()
    }

    pub fn knowledge(&self) -> Knowledge {
        let (known_through, diverged) = (self.history.known_through(), self.diverged.clone());
        Knowledge { known_through, fingerprint: self.fingerprint, diverged }
    }

    /// How long the file is, in slots.
    pub fn slots(&self) -> u32 {
        self.slots
    }

    /// The version of `key` at `lsn`, which K has reached.
    pub fn find(&self, key: Key, lsn: Lsn) -> Option<CacheEntry> {
        assert!(lsn <= self.history.known_through(), "{lsn} is beyond what the cache knows");
        self.table.versions(page_key(key)).map(|(_, it)| it).find(|it| it.holds_at(lsn))
    }

    /// Every key of `bounds` that changed after `lsn` and up to K.
    pub fn changed_after(&self, lsn: Lsn, bounds: KeyRange) -> KeySet {
        self.history.changed_after(lsn, bounds)
    }

    /// Raises K to `upto`. `changed` is a page server's list for `after`, which K has reached, up
    /// to there. Returns how many entries it has closed.
    pub fn advance(&mut self, after: Lsn, upto: Lsn, changed: KeySet) -> usize {
        let known_through = self.history.known_through();
        assert!(after <= known_through, "nothing is known between {known_through} and {after}");
        if upto <= known_through {
            return 0;
        }
        self.fingerprint = None;
        let mut outdated = self.table.entries_of(&changed);
        outdated.retain(|(_, entry)| entry.is_open);
        let last = if planted::is_on("changed-page-is-closed-late") { upto } else { known_through };
        for &(cell, entry) in &outdated {
            self.table.replace(cell, CacheEntry { until: last.0, is_open: false, ..entry });
            self.superseded.push_back((entry.key, entry.from));
        }
        self.trim_superseded();
        if !planted::is_on("fork-reads-its-parents-changed-page") {
            let add = |old: Arc<KeySet>| changed.clone().union(old.ranges().iter().cloned());
            let is_small =
                |set: &KeySet| set.ranges().len() <= DIVERGED_RANGES_MAX && *set != KeySet::all();
            self.diverged = self.diverged.take().map(add).filter(is_small).map(Arc::new);
        }
        self.history.push(upto, changed);
        outdated.len()
    }

    /// Notes the WAL's fingerprint at `lsn`, if that is still K.
    pub fn set_fingerprint(&mut self, lsn: Lsn, fingerprint: Option<WalFingerprint>) {
        if lsn == self.history.known_through() {
            self.fingerprint = fingerprint;
        }
    }

    /// If the cache has this version, notes what is new about it and returns true.
    pub fn confirm(&mut self, version: Version) -> bool {
        let new = self.entry_for(version, 0);
        let is_same = |(_, old): &(usize, CacheEntry)| {
            old.checksum == new.checksum
                && old.from <= new.until
                && (old.is_open || new.from <= old.until)
        };
        let Some((cell, old)) = self.table.versions(new.key).find(is_same) else { return false };
        let (from, until) = (old.from.min(new.from), old.until.max(new.until));
        let is_open = old.is_open || new.is_open;
        self.table.replace(cell, CacheEntry { from, until, is_open, ..old });
        true
    }

    /// A slot to write a page to. It must come back by [`Self::insert`] or [`Self::release`].
    pub fn take_slot(&mut self, room: Capacity) -> Option<u32> {
        if self.free.is_empty() && self.slots < room.slots_max {
            self.slots += 1;
            return Some(self.slots - 1);
        }
        while self.free.is_empty() && self.drop_oldest_superseded() {}
        if self.free.is_empty() && room.may_evict {
            self.evict_any();
        }
        self.free.pop().map(|Reverse(slot)| slot)
    }

    pub fn release(&mut self, slot: u32) {
        assert!(slot < self.slots);
        self.free.push(Reverse(slot));
    }

    /// Enters a version that has been written to `slot`. It must have held at or before K.
    pub fn insert(&mut self, version: Version, slot: u32) {
        if self.confirm(version) {
            return self.release(slot);
        }
        let entry = self.entry_for(version, slot);
        let others = Vec::from_iter(self.table.versions(entry.key));
        let oldest = others.iter().min_by_key(|(_, other)| (other.is_open, other.until));
        if let Some(&(cell, _)) = oldest.filter(|_| others.len() >= VERSIONS_PER_KEY_MAX) {
            self.remove(cell);
        }
        self.reserve(self.table.len() + 1);
        if !self.table.insert(entry) {
            return self.release(slot);
        }
        // One from before the history may well be current, and be all that an old fork has.
        if !entry.is_open && self.history.covers(version.until) {
            self.superseded.push_back((entry.key, entry.from));
            self.trim_superseded();
        }
    }

    /// Grows the index at once to what `entries` will need.
    pub fn reserve(&mut self, entries: usize) {
        self.table.reserve(entries).into_iter().for_each(|lost| self.release(lost.slot));
    }

    /// Drops an entry whose slot does not have its page.
    pub fn discard(&mut self, entry: CacheEntry) {
        let is_it = |it: &CacheEntry| (it.slot, it.checksum) == (entry.slot, entry.checksum);
        let found = self.table.versions(entry.key).find(|(_, it)| is_it(it));
        found.into_iter().for_each(|(cell, _)| self.remove(cell));
    }

    /// Gives up all slots from `slots` on. None may be taken.
    pub fn shrink(&mut self, slots: u32) {
        self.slots = self.slots.min(slots);
        let entries = self.table.take_all();
        self.refill(entries);
    }

    /// The table is empty, and no slot is taken.
    fn refill(&mut self, entries: Vec<CacheEntry>) {
        let (mut is_used, mut closed) = (vec![false; self.slots as usize], Vec::new());
        for entry in entries {
            if let Some(is_used @ false) = is_used.get_mut(entry.slot as usize) {
                *is_used = self.table.insert(entry);
                closed.extend((!entry.is_open).then_some((entry.until, entry.key, entry.from)));
            }
        }
        self.free = (0..self.slots).filter(|&slot| !is_used[slot as usize]).map(Reverse).collect();
        closed.sort_unstable();
        self.superseded = closed.into_iter().map(|(_, key, from)| (key, from)).collect();
        self.trim_superseded();
    }

    fn entry_for(&self, Version { key, from, until, checksum }: Version, slot: u32) -> CacheEntry {
        let known_through = self.history.known_through();
        assert!(from <= until.min(known_through), "{from} to {until}, at {known_through}");
        let until = self.history.extend(key, until).min(known_through);
        let is_open = until >= known_through;
        CacheEntry { key: page_key(key), from: from.0, until: until.0, is_open, slot, checksum }
    }

    fn remove(&mut self, cell: usize) {
        let entry = self.table.remove(cell);
        self.release(entry.slot);
    }

    fn trim_superseded(&mut self) {
        let (least, most) = SUPERSEDED_LIMITS.into_inner();
        while self.superseded.len() > (self.table.len() / 4).clamp(least, most) {
            self.drop_oldest_superseded();
        }
    }

    /// Returns false if there was none.
    fn drop_oldest_superseded(&mut self) -> bool {
        let Some((key, from)) = self.superseded.pop_front() else { return false };
        let found = self.table.versions(key).find(|(_, it)| it.from == from && !it.is_open);
        found.into_iter().for_each(|(cell, _)| self.remove(cell));
        true
    }

    /// The host does not hear of hits, so it evicts at random. The hand moves in long strides:
    /// emptying the table from one end would crowd the rest.
    fn evict_any(&mut self) {
        const STRIDE: usize = 2_147_483_647;
        let cells = self.cells().len();
        while self.table.len() > 0 {
            self.hand = (self.hand + STRIDE) % cells;
            if self.cells()[self.hand].is_some() {
                return self.remove(self.hand);
            }
        }
    }
}
