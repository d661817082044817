//! What Postgres has missed in one cache, which says what to fetch first.

use std::collections::{HashMap, HashSet, VecDeque};

use silt_base::Key;
use silt_postgres::directory::StoredFork;

/// At most 4 MiB for one start. A page that drops out and is still hot costs one miss to return.
const HOT_PAGES_MAX: usize = 512;
const FORKS_MAX: usize = 4096;

#[derive(Default)]
pub struct Misses {
    /// Pages that were missed because they had changed since they were cached, the oldest first.
    /// What a primary writes often, its forks tend to read. Invariant: both have the same keys.
    hot: (VecDeque<Key>, HashSet<Key>),
    /// For each relation fork, by the key of its block 0.
    counts: HashMap<Key, u32>,
}

impl Misses {
    pub fn note(&mut self, key: Key, had_changed: bool) {
        let (order, listed) = &mut self.hot;
        if had_changed && listed.insert(key) {
            order.push_back(key);
        }
        if order.len() > HOT_PAGES_MAX {
            order.pop_front().map(|oldest| listed.remove(&oldest));
        }
        assert_eq!(order.len(), listed.len());

        if self.counts.len() == FORKS_MAX {
            self.counts.clear();
        }
        let count = self.counts.entry(Key { block: 0, ..key }).or_default();
        *count = count.saturating_add(1);
    }

    /// The newest first.
    pub fn hot_pages(&self) -> Vec<Key> {
        self.hot.0.iter().rev().copied().collect()
    }

    /// How many blocks `fork` has for each miss. The fewer, the likelier that each is read.
    pub fn blocks_per_miss(&self, fork: StoredFork) -> u32 {
        fork.blocks / self.counts.get(&fork.first).map_or(1, |count| count.saturating_add(1))
    }
}
