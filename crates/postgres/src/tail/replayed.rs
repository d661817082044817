//! Checks a tail against WAL that left no fingerprint, by ingesting it in memory.

use std::collections::BTreeMap;

use bytes::Bytes;
use silt_base::{Change, Error, Key, KeyRange, KeySet, Lsn, Replay, Result, Shard, Value};

use crate::state::{Control, Item, LastRecord, LatestCommit, Running};
use crate::wal::Boundary;
use crate::{Ingest, Replayer, Store};

/// Bounds the memory that the comparison takes.
const KEYS_MAX: usize = 8192;

/// The keys whose values at `at` are not those that `wal` leads to from `start`. The timeline has
/// `changed` no other keys in between. If there are none, the rest of `wal` fits, whoever wrote it.
pub async fn differences(
    store: &impl Store,
    (start, at): (Lsn, Lsn),
    wal: Bytes,
    changed: &KeySet,
) -> Result<Vec<Key>> {
    let version = crate::state::read::<Control>(store, at).await?.version;
    let mut replayed = Overlay { store, start, written: BTreeMap::new(), erased: Vec::new() };
    let (mut ingest, mut changes) = (Ingest::new(version, Shard::WHOLE, start), Vec::new());
    ingest.push(wal);
    while ingest.position() < at
        && let Some(step) = ingest.next(&replayed, &mut changes).await?
    {
        if replayed.written.len() + replayed.erased.len() + changes.len() > KEYS_MAX {
            return Err(too_much());
        }
        for change in changes.extract_if(.., |_| step.ends_record).collect::<Vec<_>>() {
            replayed.apply(step.position, change).await?;
        }
    }
    if ingest.position() != at {
        return Ok(vec![LastRecord::KEY]);
    }
    let mut ranges = [changed.ranges(), &replayed.erased].concat();
    ranges.extend(replayed.written.keys().map(|&key| key..=key));
    let mut differing = Vec::new();
    for range in KeySet::from(ranges).ranges() {
        let mut saved = BTreeMap::from_iter(scan_all(store, range.clone(), at).await?);
        for (key, value) in replayed.scan(range.clone(), at, usize::MAX).await? {
            let is_same = match saved.remove(&key) {
                Some(saved) => mean_the_same(key, &saved, &value),
                // It only shortens a search, and earlier releases stored none.
                None => key == Running::KEY,
            };
            differing.extend((!is_same).then_some(key));
        }
        differing.extend(saved.into_keys());
        if differing.len() > KEYS_MAX {
            return Err(too_much());
        }
    }
    Ok(differing)
}

async fn scan_all(store: &impl Store, range: KeyRange, at: Lsn) -> Result<Vec<(Key, Bytes)>> {
    let found = store.scan(range, at, KEYS_MAX).await?;
    if found.len() < KEYS_MAX { Ok(found) } else { Err(too_much()) }
}

fn too_much() -> Error {
    Error::not_kept("it changes too much to be compared")
}

/// Earlier releases stored some items without their last fields.
fn mean_the_same(key: Key, saved: &[u8], replayed: &[u8]) -> bool {
    let boundary = |value| LastRecord::decode(value).map(Boundary::from);
    let commit = |value| LatestCommit::decode(value).map(|it| (it.time, it.next_xid));
    match key {
        LastRecord::KEY => boundary(saved) == boundary(replayed),
        LatestCommit::KEY => commit(saved) == commit(replayed),
        Control::KEY => Control::decode(saved) == Control::decode(replayed),
        _ => saved == replayed,
    }
}

/// A store as of `start`, with later changes in memory.
struct Overlay<'a, S> {
    store: &'a S,
    start: Lsn,
    written: BTreeMap<Key, Bytes>,
    erased: Vec<KeyRange>,
}

impl<S: Store> Overlay<'_, S> {
    fn is_erased(&self, key: &Key) -> bool {
        self.erased.iter().any(|range| range.contains(key))
    }

    async fn apply(&mut self, at: Lsn, change: Change) -> Result<()> {
        let (key, value) = match change {
            Change::Erase(range) => {
                self.written.retain(|key, _| !range.contains(key));
                self.erased.push(range);
                return Ok(());
            }
            Change::Write(key, Value::Image(image)) => (key, image),
            Change::Write(key, Value::Seed(seed)) => {
                (key, Replayer.replay(key, None, &[(at, seed)])?)
            }
            Change::Write(key, Value::Delta(delta)) => {
                (key, Replayer.replay(key, self.get(key, at).await?, &[(at, delta)])?)
            }
        };
        self.written.insert(key, value);
        Ok(())
    }
}

impl<S: Store> Store for Overlay<'_, S> {
    async fn get(&self, key: Key, _: Lsn) -> Result<Option<Bytes>> {
        match self.written.get(&key) {
            None if !self.is_erased(&key) => self.store.get(key, self.start).await,
            written => Ok(written.cloned()),
        }
    }

    async fn scan(&self, range: KeyRange, _: Lsn, limit: usize) -> Result<Vec<(Key, Bytes)>> {
        let mut found = BTreeMap::from_iter(scan_all(self.store, range.clone(), self.start).await?);
        found.retain(|key, _| !self.is_erased(key));
        found.extend(self.written.range(range).map(|(key, value)| (*key, value.clone())));
        Ok(found.into_iter().take(limit).collect())
    }
}
