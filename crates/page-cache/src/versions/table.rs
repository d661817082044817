//! A cache's index: open addressing with linear probing.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::hint::black_box;

use serde::{Deserialize, Serialize};
use silt_base::{Key, KeySet, Lsn};
use silt_preload_protocol::PageKey;

use crate::page::{key_of, page_key};
use crate::usage::{Class, Usage};

const CELLS_MIN: usize = 4096;
const CELLS_PER_ENTRY_MAX: usize = 4;
/// The most memory that a table takes for each entry, once it has outgrown its first size.
pub const INDEX_BYTES_PER_PAGE: usize = CELLS_PER_ENTRY_MAX * size_of::<Option<CacheEntry>>();
/// No entry is this many cells or more after the one at which a search for its key begins.
const PROBES_MAX: usize = 256;
/// Most searches end within these.
const PRELOADED_CELLS: usize = 2;

/// One version of one page.
///
/// Invariant: at each LSN in `from..=until` the timeline's page has this checksum. If the entry is
/// open, it also has at each later LSN up to the one through which the cache knows all changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheEntry {
    pub key: PageKey,
    pub from: u64,
    pub until: u64,
    pub is_open: bool,
    /// Where the page was put. The slot may have been reused or damaged since.
    pub slot: u32,
    pub checksum: u64,
    pub usage: Usage,
}

/// Invariant: no empty cell lies between an entry and the cell at which a search for it begins. So
/// the host finds every entry of a key, which it must in order to close them.
pub struct Table {
    cells: Vec<Option<CacheEntry>>,
    cells_max: usize,
    /// Changes when the table shrinks. Eviction empties stretches of cells, so the rest would crowd.
    seed: u64,
    /// For each class.
    entries: [usize; Class::ALL.len()],
    /// For each relation fork that has entries.
    extents: BTreeMap<u128, Extent>,
}

#[derive(Default)]
struct Extent {
    entries: usize,
    /// No entry has a higher block.
    last_block: u32,
}

impl CacheEntry {
    /// Whether this is the version at `lsn`. The cache must know all changes up to there.
    pub fn holds_at(&self, Lsn(lsn): Lsn) -> bool {
        self.from <= lsn && (self.is_open || lsn <= self.until)
    }
}

impl Table {
    pub fn new(entries_max: usize) -> Self {
        let cells_max = Self::cells_for(entries_max);
        let cells = vec![None; CELLS_MIN.min(cells_max)];
        Self { cells, cells_max, seed: 0, entries: [0; _], extents: BTreeMap::new() }
    }

    /// How many cells a table needs for `entries`. It is never more than two thirds full.
    fn cells_for(entries: usize) -> usize {
        entries + entries.div_ceil(2)
    }

    pub fn cells(&self) -> &[Option<CacheEntry>] {
        &self.cells
    }

    /// The entries of `key`, each with the number of its cell.
    pub fn versions(&self, key: PageKey) -> impl Iterator<Item = (usize, CacheEntry)> {
        let occupied = self.probes(key).map_while(|cell| Some((cell, self.cells[cell]?)));
        occupied.filter(move |(_, entry)| entry.key == key)
    }

    /// Brings the first cells of each key into the processor's cache. These loads overlap, whereas
    /// one search after another would wait for memory each time.
    pub fn preload(&self, keys: &[Key]) {
        let homes = Vec::from_iter(keys.iter().map(|key| self.home(page_key(*key))));
        for home in homes {
            for cell in self.cells[home..].iter().take(PRELOADED_CELLS) {
                black_box(*cell);
            }
        }
    }

    pub fn len(&self) -> usize {
        self.entries.iter().sum()
    }

    pub fn count(&self, class: Class) -> usize {
        self.entries[class as usize]
    }

    /// Returns false if there is no room near its key's cell.
    pub fn insert(&mut self, entry: CacheEntry) -> bool {
        let is_free = |cell: &usize| self.cells[*cell].is_none();
        let Some(cell) = self.probes(entry.key).find(is_free) else { return false };
        self.cells[cell] = Some(entry);
        self.entries[entry.usage.class as usize] += 1;
        let extent = self.extents.entry(entry.key.fork).or_default();
        *extent = Extent {
            entries: extent.entries + 1,
            last_block: extent.last_block.max(entry.key.block),
        };
        true
    }

    /// `entry` has the key of the one that it replaces.
    pub fn replace(&mut self, cell: usize, entry: CacheEntry) {
        let old = self.cells[cell].replace(entry).expect("the cell has an entry");
        assert_eq!(old.key, entry.key);
        self.entries[old.usage.class as usize] -= 1;
        self.entries[entry.usage.class as usize] += 1;
    }

    /// Later entries move up to close the gap, so other cells' numbers no longer hold.
    pub fn remove(&mut self, cell: usize) -> CacheEntry {
        let removed = self.cells[cell].expect("the cell has an entry");
        let cells = self.cells.len();
        let distance = |from: usize, to: usize| (to + cells - from) % cells;
        let (mut gap, mut next) = (cell, (cell + 1) % cells);
        self.cells[gap] = None;
        while distance(gap, next) < PROBES_MAX
            && let Some(entry) = self.cells[next]
        {
            if distance(self.home(entry.key), next) >= distance(gap, next) {
                self.cells[gap] = Some(entry);
                self.cells[next] = None;
                gap = next;
            }
            next = (next + 1) % cells;
        }
        self.entries[removed.usage.class as usize] -= 1;
        if let Entry::Occupied(mut extent) = self.extents.entry(removed.key.fork) {
            extent.get_mut().entries -= 1;
            if extent.get().entries == 0 {
                extent.remove();
            }
        }
        removed
    }

    /// Makes room for `entries` in all, as far as the index can grow.
    /// Returns the entries that no longer found a place.
    pub fn reserve(&mut self, entries: usize) -> Vec<CacheEntry> {
        let (cells, cells_max) = (self.cells.len(), self.cells_max);
        if Self::cells_for(entries) <= cells || cells == cells_max {
            return Vec::new();
        }
        self.resize(Self::cells_for(entries).max(2 * cells).min(cells_max))
    }

    /// Gives memory back once under a quarter of the cells is used. Returns as [`Self::reserve`].
    pub fn shrink(&mut self) -> Vec<CacheEntry> {
        if self.cells.len() <= CELLS_MIN.max(CELLS_PER_ENTRY_MAX * self.len()) {
            return Vec::new();
        }
        self.seed += 1;
        self.resize(CELLS_MIN.max(2 * self.len()))
    }

    fn resize(&mut self, cells: usize) -> Vec<CacheEntry> {
        let old = std::mem::replace(&mut self.cells, vec![None; cells]);
        (self.extents, self.entries) = Default::default();
        old.into_iter().flatten().filter(|&entry| !self.insert(entry)).collect()
    }

    pub fn clear(&mut self) {
        self.cells = Vec::new();
        self.resize(CELLS_MIN.min(self.cells_max));
    }

    /// The entries of `keys`, each with its cell. It looks at each key or at each cell, whichever
    /// are fewer.
    pub fn entries_of(&self, keys: &KeySet) -> Vec<(usize, CacheEntry)> {
        let (mut found, mut lookups_left) = (Vec::new(), self.cells.len() / 4);
        for range in keys.ranges() {
            let (first, last) = (page_key(*range.start()), page_key(*range.end()));
            for (&fork, extent) in self.extents.range(first.fork..=last.fork) {
                let from = if fork == first.fork { first.block } else { 0 };
                let to = if fork == last.fork { last.block } else { u32::MAX };
                for block in from..=to.min(extent.last_block) {
                    let Some(left) = lookups_left.checked_sub(1) else { return self.sift(keys) };
                    lookups_left = left;
                    found.extend(self.versions(PageKey { fork, block }));
                }
            }
        }
        found
    }

    /// The cells in which an entry of `key` can be, in the order in which they are searched.
    fn probes(&self, key: PageKey) -> impl Iterator<Item = usize> + use<> {
        let home = self.home(key);
        (home..self.cells.len()).chain(0..home).take(PROBES_MAX)
    }

    /// The first of those.
    fn home(&self, key: PageKey) -> usize {
        let mix = |word: u64| (word ^ word >> 32).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let hash =
            mix(mix(mix((key.fork >> 64) as u64 ^ self.seed) ^ key.fork as u64)
                ^ u64::from(key.block));
        ((u128::from(mix(hash)) * self.cells.len() as u128) >> 64) as usize
    }

    fn sift(&self, keys: &KeySet) -> Vec<(usize, CacheEntry)> {
        let all = (0..self.cells.len()).filter_map(|cell| Some((cell, self.cells[cell]?)));
        all.filter(|(_, entry)| keys.contains(key_of(entry.key))).collect()
    }
}
