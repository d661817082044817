//! Prefetches the rows that other tables have for the key of a row that Postgres has missed.
//!
//! Two misses in a row whose indexes have a value in common show a [`Join`]. After later misses in
//! the first table the host searches the second index itself, while Postgres waits for the miss and
//! for its client. A wrong guess cannot change an answer. See `journal/prefetching-joins.md`.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use silt_base::{Key, Lsn, Result};
use silt_page_cache::{Join, View};
use silt_postgres::redo::BtreeStep;
use tokio::sync::Semaphore;

use super::index_scans::Lookup;
use super::inherited::Inherited;

/// How many misses may lie between the two of a join, plus one.
const LOOKUPS_MAX: usize = 3;
/// A prefetch counts as being in vain once this many have followed it.
const PREFETCHES_MAX: usize = 8;
const SEARCHES_AT_ONCE: usize = 8;
/// The meta page, and the levels of a tree with billions of rows.
const DEPTH_MAX: usize = 6;
/// Postgres wants only one row of the missed block. So if their keys lead to more pages than these,
/// on one level of an index or in all tables, fetching them would cost more than the wait.
const INDEX_PAGES_MAX: usize = 2;
const TABLE_PAGES_MAX: usize = 48;

/// One compute's.
pub struct JoinedRows {
    /// The newest first.
    lookups: Mutex<VecDeque<Lookup>>,
    /// Those of which Postgres has read no block yet, the newest first.
    prefetches: Mutex<VecDeque<(Join, BTreeSet<u32>)>>,
    searches: Arc<Semaphore>,
}

impl Default for JoinedRows {
    fn default() -> Self {
        let (lookups, prefetches) = Default::default();
        Self { lookups, prefetches, searches: Semaphore::new(SEARCHES_AT_ONCE).into() }
    }
}

impl JoinedRows {
    /// Takes note of a page on its way to Postgres.
    pub fn note_read(&self, view: &View, key: Key) {
        self.prefetches.lock().retain(|(join, blocks)| {
            let is_used =
                join.inner.table == Key { block: 0, ..key } && blocks.contains(&key.block);
            if is_used {
                view.joins().note_use(*join);
            }
            !is_used
        });
    }

    fn learn_from(&self, view: &View, inner: Lookup) {
        let mut lookups = self.lookups.lock();
        let is_outer = |outer: &&Lookup| {
            outer.of.table != inner.of.table
                && outer.of.index != inner.of.index
                && outer.numbers.iter().any(|it| inner.numbers.contains(it))
        };
        if let Some(outer) = lookups.iter().find(is_outer) {
            view.joins().note_use(Join { outer: outer.of, inner: inner.of });
        }
        lookups.truncate(LOOKUPS_MAX - 1);
        lookups.push_front(inner);
    }
}

impl Inherited {
    /// Learns from a lookup that has missed, and begins to fetch what has followed others like it.
    pub(super) fn prefetch_joined(self: &Arc<Self>, view: &View, lookup: Lookup, floor: Lsn) {
        self.joined_rows.learn_from(view, lookup.clone());
        let joins = view.joins().after(lookup.of);
        if !joins.is_empty()
            && let Ok(turn) = self.joined_rows.searches.clone().try_acquire_owned()
        {
            let this = self.clone();
            self.spawn(async move {
                // Postgres meets any error itself, if it reads that page.
                let _ = this.search(joins, &lookup.numbers, floor).await;
                drop(turn);
            });
        }
    }

    /// Goes down all the joins' inner indexes together, a level at a time.
    async fn search(self: &Arc<Self>, joins: Vec<Join>, numbers: &[u32], floor: Lsn) -> Result<()> {
        let mut level = Vec::from_iter(joins.into_iter().map(|join| (join, BTreeSet::from([0]))));
        let mut room = TABLE_PAGES_MAX;
        for _ in 0..DEPTH_MAX {
            let keys = level.iter().flat_map(|(join, blocks)| pages_of(join.inner.index, blocks));
            let keys = Vec::from_iter(keys);
            let mut pages = self.read_as(&keys, floor, true).await?.into_iter();
            level.retain_mut(|(join, blocks)| {
                let mut rows = BTreeSet::new();
                for page in pages.by_ref().take(std::mem::take(blocks).len()) {
                    match BtreeStep::at(&page, numbers) {
                        Some(BtreeStep::Down(children)) => blocks.extend(children),
                        Some(BtreeStep::Rows(found)) => rows.extend(found),
                        None => {}
                    }
                }
                if (1..=room).contains(&rows.len()) {
                    room -= rows.len();
                    self.prefetch_rows(*join, rows, floor);
                }
                (1..=INDEX_PAGES_MAX).contains(&blocks.len())
            });
        }
        Ok(())
    }

    fn prefetch_rows(self: &Arc<Self>, join: Join, blocks: BTreeSet<u32>, floor: Lsn) {
        self.prefetch(pages_of(join.inner.table, &blocks), floor);
        self.view_if_ready().inspect(|view| view.joins().note_prefetch(join));
        let mut prefetches = self.joined_rows.prefetches.lock();
        prefetches.truncate(PREFETCHES_MAX - 1);
        prefetches.push_front((join, blocks));
    }
}

fn pages_of(first: Key, blocks: &BTreeSet<u32>) -> impl Iterator<Item = Key> {
    blocks.iter().map(move |&block| Key { block, ..first })
}
