//! The host's side of the shared index: open addressing with linear probing.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use silt_base::KeySet;
use silt_preload_protocol::{CacheEntry, CacheIndex, PROBES_MAX, PageKey, WritableIndex};

use crate::page::{key_of, page_key};

const CELLS_MIN: usize = 4096;

/// Invariant: no empty cell lies between an entry and the cell at which a search for it begins. So
/// the host finds every entry of a key, which it must in order to close them.
pub struct Table {
    index: WritableIndex,
    entries: usize,
    /// For each relation fork that has entries.
    extents: BTreeMap<u128, Extent>,
}

#[derive(Default)]
struct Extent {
    entries: usize,
    /// No entry has a higher block.
    last_block: u32,
}

impl Table {
    pub fn new(mut index: WritableIndex) -> Self {
        index.set_cells(CELLS_MIN.min(index.cells_max()));
        Self { index, entries: 0, extents: BTreeMap::new() }
    }

    /// How many cells a table needs for `entries`. It is never more than two thirds full.
    pub fn cells_for(entries: usize) -> usize {
        entries + entries.div_ceil(2)
    }

    pub fn index(&self) -> &CacheIndex {
        &self.index
    }

    pub fn len(&self) -> usize {
        self.entries
    }

    /// Returns false if there is no room near its key's cell.
    pub fn insert(&mut self, entry: CacheEntry) -> bool {
        let is_free = |cell: &usize| self.index.get(*cell).is_none();
        let Some(cell) = self.index.probes(entry.key).find(is_free) else { return false };
        self.index.set(cell, Some(entry));
        self.entries += 1;
        let extent = self.extents.entry(entry.key.fork).or_default();
        *extent = Extent {
            entries: extent.entries + 1,
            last_block: extent.last_block.max(entry.key.block),
        };
        true
    }

    /// `entry` has the key of the one that it replaces.
    pub fn replace(&mut self, cell: usize, entry: CacheEntry) {
        assert_eq!(self.index.get(cell).map(|old| old.key), Some(entry.key));
        self.index.set(cell, Some(entry));
    }

    /// Later entries move up to close the gap, so other cells' numbers no longer hold.
    pub fn remove(&mut self, cell: usize) -> CacheEntry {
        let removed = self.index.get(cell).expect("the cell has an entry");
        let cells = self.index.cells();
        let distance = |from: usize, to: usize| (to + cells - from) % cells;
        let (mut gap, mut next) = (cell, (cell + 1) % cells);
        self.index.set(gap, None);
        while distance(gap, next) < PROBES_MAX
            && let Some(entry) = self.index.get(next)
        {
            let home = self.index.probes(entry.key).next().expect("there are cells");
            if distance(home, next) >= distance(gap, next) {
                self.index.set(gap, Some(entry));
                self.index.set(next, None);
                gap = next;
            }
            next = (next + 1) % cells;
        }
        self.entries -= 1;
        if let Entry::Occupied(mut extent) = self.extents.entry(removed.key.fork) {
            extent.get_mut().entries -= 1;
            if extent.get().entries == 0 {
                extent.remove();
            }
        }
        removed
    }

    /// Makes room for `entries` in all, as far as the index can grow. Readers miss meanwhile.
    /// Returns the entries that no longer found a place.
    pub fn reserve(&mut self, entries: usize) -> Vec<CacheEntry> {
        let (cells, cells_max) = (self.index.cells(), self.index.cells_max());
        if Self::cells_for(entries) <= cells || cells == cells_max {
            return Vec::new();
        }
        let mut all = self.take_all();
        self.index.set_cells(Self::cells_for(entries).max(2 * cells).min(cells_max));
        all.retain(|&entry| !self.insert(entry));
        all
    }

    /// Removes the entries that `keep` refuses. Readers go on finding the others.
    pub fn retain(&mut self, keep: impl Fn(&CacheEntry) -> bool) {
        for cell in 0..self.index.cells() {
            // A removal moves later entries into the cell, and never beyond it.
            while self.index.get(cell).is_some_and(|entry| !keep(&entry)) {
                self.remove(cell);
            }
        }
    }

    fn take_all(&mut self) -> Vec<CacheEntry> {
        self.extents.clear();
        let mut all = Vec::with_capacity(std::mem::take(&mut self.entries));
        for cell in 0..self.index.cells() {
            if let Some(entry) = self.index.get(cell) {
                all.push(entry);
                self.index.set(cell, None);
            }
        }
        all
    }

    /// The entries of `keys`, each with its cell. It looks at each key or at each cell, whichever
    /// are fewer.
    pub fn entries_of(&self, keys: &KeySet) -> Vec<(usize, CacheEntry)> {
        let (mut found, mut lookups_left) = (Vec::new(), self.index.cells() / 4);
        for range in keys.ranges() {
            let (first, last) = (page_key(*range.start()), page_key(*range.end()));
            for (&fork, extent) in self.extents.range(first.fork..=last.fork) {
                let from = if fork == first.fork { first.block } else { 0 };
                let to = if fork == last.fork { last.block } else { u32::MAX };
                for block in from..=to.min(extent.last_block) {
                    let Some(left) = lookups_left.checked_sub(1) else { return self.sift(keys) };
                    lookups_left = left;
                    found.extend(self.index.versions(PageKey { fork, block }));
                }
            }
        }
        found
    }

    fn sift(&self, keys: &KeySet) -> Vec<(usize, CacheEntry)> {
        let all = (0..self.index.cells()).filter_map(|cell| Some((cell, self.index.get(cell)?)));
        all.filter(|(_, entry)| keys.contains(key_of(entry.key))).collect()
    }
}
