//! The order in which closed entries are evicted.
//!
//! The newest go last, since a running fork may be reading them, and changed pages are compressed
//! against them. Of the rest, a long-lived version serves more forks of the past than the many brief
//! versions of a hot page do.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use silt_preload_protocol::{CacheEntry, PageKey};

/// So many of the newest are spared, which is 256 MiB.
const NEWEST_MAX: usize = 1 << 15;

/// Some of the entries that it names may be gone.
#[derive(Default)]
pub struct Superseded {
    /// In the order in which they came.
    newest: VecDeque<Closed>,
    older: BinaryHeap<Reverse<Closed>>,
}

/// Names a closed entry. The least is evicted first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Closed {
    /// A version outlives its end by as much WAL as it held for.
    kept_until: u64,
    pub key: PageKey,
    pub from: u64,
}

impl From<CacheEntry> for Closed {
    fn from(CacheEntry { key, from, until, .. }: CacheEntry) -> Self {
        Self { kept_until: until.saturating_add(until.saturating_sub(from)), key, from }
    }
}

impl Superseded {
    pub fn len(&self) -> usize {
        self.newest.len() + self.older.len()
    }

    pub fn push(&mut self, entry: CacheEntry) {
        self.newest.push_back(entry.into());
        if self.newest.len() > NEWEST_MAX {
            self.older.extend(self.newest.pop_front().map(Reverse));
        }
    }

    /// The next to be evicted.
    pub fn pop(&mut self) -> Option<Closed> {
        self.older.pop().map(|Reverse(closed)| closed).or_else(|| self.newest.pop_front())
    }

    pub fn retain(&mut self, keep: impl Fn(&Closed) -> bool) {
        self.newest.retain(&keep);
        self.older.retain(|Reverse(closed)| keep(closed));
    }
}
