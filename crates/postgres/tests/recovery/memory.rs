//! The plainest possible storage: every version of every key in memory, fed by real ingest.

use std::collections::{BTreeMap, HashSet};
use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::SystemTime;

use bytes::{Buf, Bytes};
use futures::executor::block_on;
use silt_base::{Change, Error, Key, KeyRange, Lsn, Replay, Result, Shard, Value};
use silt_postgres::directory::{Export, LOADED_DIRECTORIES_MAX};
use silt_postgres::image::DirectoryImage;
use silt_postgres::version_under_test;
use silt_postgres::{Fork, Ingest, Replayer, Store, key};

/// `None` is an erasure.
type Versions = Vec<(Lsn, Option<Value>)>;

#[derive(Clone, PartialEq)]
pub struct Memory {
    /// The image's position.
    pub start: Lsn,
    /// The end of every record since.
    pub positions: Vec<Lsn>,
    keys: BTreeMap<Key, Versions>,
}

impl Memory {
    pub fn new(image: DirectoryImage) -> Self {
        let start = image.position();
        let entries: Vec<_> = image.map(Result::unwrap).collect();
        assert!(entries.is_sorted_by(|(one, _), (next, _)| one < next));
        let version = |(key, value)| (key, vec![(start, Some(Value::Image(value)))]);
        Self { start, positions: Vec::new(), keys: entries.into_iter().map(version).collect() }
    }

    /// Adds a key to the image.
    pub fn put(&mut self, key: Key, value: Bytes) {
        self.keys.insert(key, vec![(self.start, Some(Value::Image(value)))]);
    }

    pub fn end(&self) -> Lsn {
        self.positions.last().copied().unwrap_or(self.start)
    }

    /// Ingests the next `log` as one shard, in one go.
    pub fn ingest(&mut self, log: &Bytes) {
        let mut ingest = Ingest::new(version_under_test(), Shard::WHOLE, self.end());
        ingest.push(log.clone());
        let mut changes = Vec::new();
        while let Some(step) = block_on(ingest.next(self, &mut changes)).unwrap() {
            self.apply(Shard::WHOLE, step.position, &mut changes);
            self.positions.extend(step.ends_record.then_some(step.position));
        }
    }

    /// Ingests `log` as `count` shards, in odd pieces, from a store that fails every few reads.
    pub fn ingest_the_hard_way(&mut self, log: &Bytes, count: u8) {
        let (start, reads, mut changes) = (self.end(), AtomicU32::new(0), Vec::new());
        for shard in Shard::all(count) {
            let mut ingest = Ingest::new(version_under_test(), shard, start);
            for piece in log.chunks(7001) {
                ingest.push(log.slice_ref(piece));
                loop {
                    let store = Flaky { memory: self, shard, reads: &reads };
                    match block_on(ingest.next(&store, &mut changes)) {
                        Ok(Some(step)) => {
                            self.apply(shard, step.position, &mut changes);
                            let is_new = step.ends_record && shard.number == 0;
                            self.positions.extend(is_new.then_some(step.position));
                        }
                        Ok(None) => break,
                        Err(error) => assert!(error.is_retryable(), "{error}"),
                    }
                }
            }
        }
    }

    fn apply(&mut self, shard: Shard, position: Lsn, changes: &mut Vec<Change>) {
        assert_well_formed(changes);
        for change in changes.drain(..) {
            match change {
                Change::Write(key, value) => {
                    assert!(shard.holds(key), "{key} at {position}");
                    self.keys.entry(key).or_default().push((position, Some(value)));
                }
                Change::Erase(range) => {
                    let erased = self.keys.range_mut(range).filter(|(key, _)| shard.holds(**key));
                    erased.for_each(|(_, versions)| versions.push((position, None)));
                }
            }
        }
    }

    pub fn read(&self, key: Key, at: Lsn) -> Option<Bytes> {
        let versions = self.keys.get(&key)?;
        let visible = &versions[..versions.partition_point(|(position, _)| *position <= at)];
        let (mut base, mut records) = (None, Vec::new());
        for (position, value) in visible.iter().rev() {
            match value {
                Some(Value::Image(image)) => base = Some(image.clone()),
                Some(Value::Delta(record) | Value::Seed(record)) => {
                    records.push((*position, record.clone()));
                }
                None => {}
            }
            if !matches!(value, Some(Value::Delta(_))) {
                break;
            }
        }
        records.reverse();
        if records.is_empty() { base } else { Some(Replayer.replay(key, base, &records).unwrap()) }
    }

    pub fn keys_ever_written(&self, range: KeyRange) -> usize {
        self.keys.range(range).count()
    }

    fn present(&self, range: KeyRange, at: Lsn) -> impl Iterator<Item = (Key, Bytes)> {
        self.keys.range(range).filter_map(move |(key, _)| Some((*key, self.read(*key, at)?)))
    }

    /// A page beyond its fork's end would come back when the fork grows past it.
    pub fn check_pages_lie_within_sizes(&self, at: Lsn) {
        let striped = self.present(Key::MIN..=Key { kind: Key::STRIPED, ..Key::MAX }, at);
        for (mut key, _) in striped {
            // The shape of a copied BRIN index must not outlive the index either.
            if usize::from(key.part) == Fork::ALL.len() {
                (key.part, key.block) = (Fork::Main as u8, 0);
            }
            let name = key::describe(key);
            let size = key::parse(&format!("{}/size", name.rsplit_once('/').unwrap().0)).unwrap();
            let size = self.read(size, at).map_or(0, |mut size| size.get_u32_le());
            assert!(key.block < size, "{name} is beyond {size} blocks at {at}");
        }
    }

    /// Writes the data directory as of `at`.
    pub fn export(&self, at: Lsn, directory: &Path) {
        let begin = Export::begin(
            self,
            at,
            self.start,
            silt_base::TenantId(2),
            SystemTime::now(),
            LOADED_DIRECTORIES_MAX,
        );
        let mut export = block_on(begin).unwrap();
        let mut archive = Vec::new();
        while let Some(chunk) = block_on(export.next(self)).unwrap() {
            archive.extend_from_slice(&chunk);
        }
        assert_eq!(archive.len() as u64, export.length());
        tar::Archive::new(&archive[..]).unpack(directory).unwrap();
    }
}

/// Checks the rules for the changes of one record.
pub fn assert_well_formed(changes: &[Change]) {
    let mut written = HashSet::new();
    for change in changes {
        match change {
            Change::Write(key, _) => assert!(written.insert(*key), "{key} is written twice"),
            Change::Erase(range) => assert!(written.is_empty() && !range.is_empty(), "{range:?}"),
        }
    }
}

impl Store for Memory {
    async fn get(&self, key: Key, at: Lsn) -> Result<Option<Bytes>> {
        Ok(self.read(key, at))
    }

    async fn scan(&self, range: KeyRange, at: Lsn, limit: usize) -> Result<Vec<(Key, Bytes)>> {
        Ok(self.present(range, at).take(limit).collect())
    }
}

/// One shard's view.
struct Flaky<'a> {
    memory: &'a Memory,
    shard: Shard,
    reads: &'a AtomicU32,
}

impl Flaky<'_> {
    /// Any record can be ingested with fewer reads than this.
    const READS_PER_FAILURE: u32 = 23;

    fn count_read(&self) -> Result<()> {
        let fails =
            self.reads.fetch_add(1, Ordering::Relaxed).is_multiple_of(Self::READS_PER_FAILURE);
        if fails { Err(Error::unavailable("the store is away")) } else { Ok(()) }
    }
}

impl Store for Flaky<'_> {
    async fn get(&self, key: Key, at: Lsn) -> Result<Option<Bytes>> {
        assert!(self.shard.holds(key), "{} reads {key}", self.shard);
        self.count_read().map(|()| self.memory.read(key, at))
    }

    async fn scan(&self, range: KeyRange, at: Lsn, limit: usize) -> Result<Vec<(Key, Bytes)>> {
        let own = self.memory.present(range, at).filter(|(key, _)| self.shard.holds(*key));
        self.count_read().map(|()| own.take(limit).collect())
    }
}
