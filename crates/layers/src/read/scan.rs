//! Lists the live keys of a range. Directories name the candidates, and reading them decides.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use silt_base::{Key, KeyRange, Lsn, Result, Shard};

use super::KEYS_AT_ONCE;
use super::parts::{Parts, Stop};
use crate::storage::Reuse;
use crate::timeline::Core;

/// Even a short scan looks at this many keys a round, since many may turn out to be erased.
const CANDIDATES_MIN: usize = 16;

/// The smallest keys of a range that were ever written.
struct Candidates {
    /// Its end closes in once there are enough keys.
    range: KeyRange,
    shard: Shard,
    count: usize,
    keys: BTreeSet<Key>,
}

impl Core {
    pub async fn scan(
        self: &Arc<Self>,
        range: KeyRange,
        at: Lsn,
        limit: usize,
    ) -> Result<Vec<(Key, Bytes)>> {
        let mut found = Vec::new();
        let mut count = limit.clamp(CANDIDATES_MIN, KEYS_AT_ONCE);
        let mut next = Some(*range.start());
        while let Some(first) = next.filter(|first| first <= range.end() && found.len() < limit) {
            let list = |parts: &mut Parts| self.candidates(first..=*range.end(), at, count, parts);
            let keys = Parts::new(&self.shared.cache).complete(list).await?;
            let reads = self.get_many(&keys, at, Reuse::Likely).await?;
            found
                .extend(keys.iter().zip(reads).filter_map(|(key, read)| Some((*key, read.value?))));
            next = keys.get(count - 1).copied().and_then(Key::successor);
            count = KEYS_AT_ONCE;
            tokio::task::consume_budget().await;
        }
        found.truncate(limit);
        Ok(found)
    }

    pub async fn last_change(self: &Arc<Self>, range: KeyRange, at: Lsn) -> Result<Lsn> {
        let (mut last, mut next) = (Lsn::ZERO, Some(*range.start()));
        while let Some(first) = next.filter(|first| first <= range.end()) {
            let list =
                |parts: &mut Parts| self.candidates(first..=*range.end(), at, KEYS_AT_ONCE, parts);
            let keys = Parts::new(&self.shared.cache).complete(list).await?;
            for read in self.get_many(&keys, at, Reuse::Likely).await? {
                last = last.max(read.erased_at.unwrap_or(read.version));
            }
            next = keys.get(KEYS_AT_ONCE - 1).copied().and_then(Key::successor);
            tokio::task::consume_budget().await;
        }
        Ok(last)
    }

    fn candidates(
        self: &Arc<Self>,
        range: KeyRange,
        at: Lsn,
        count: usize,
        parts: &mut Parts,
    ) -> Result<Vec<Key>, Stop> {
        let mut candidates =
            Candidates { range, shard: self.shard(), count, keys: BTreeSet::new() };
        for (core, at) in self.lineage(at) {
            let snapshot = core.snapshot();
            self.check_entry(core, &snapshot, at)?;
            for memtable in snapshot.memtables().filter(|memtable| memtable.after < at) {
                memtable
                    .contents
                    .read()
                    .keys(candidates.range.clone())
                    .all(|it| candidates.offer(it));
            }
            for run in snapshot.runs().filter(|run| run.after < at) {
                for layer in run.layers_in(candidates.range.clone()) {
                    if layer.record.first > *candidates.range.end() {
                        break;
                    }
                    let Ok(index) = parts.index(core, layer) else { break };
                    let (first, pages) = (*candidates.range.start(), &mut parts.pages(core, layer));
                    if index.keys_from(first, pages, |key| candidates.offer(key)).is_err() {
                        break;
                    }
                }
            }
        }
        parts.have_all()?;
        Ok(candidates.keys.into_iter().collect())
    }
}

impl Candidates {
    /// Returns whether a later key may still be a candidate.
    fn offer(&mut self, key: Key) -> bool {
        if key > *self.range.end() {
            return false;
        }
        if self.shard.holds(key) {
            self.keys.insert(key);
            if self.keys.len() > self.count {
                self.keys.pop_last();
            }
            if let Some(last) = self.keys.last().filter(|_| self.keys.len() == self.count) {
                self.range = *self.range.start()..=*last;
            }
        }
        true
    }
}
