//! A small world for tests: object storage, a catalog of generations, and nodes with a store each.

pub mod faults;

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::{ObjectMeta, ObjectStoreExt};
use parking_lot::Mutex;
use rand::{RngCore, SeedableRng};
use silt_base::{
    Change, ClusterVersion, Error, Generation, ImageId, Key, Lsn, Replay, Result, Shard, TenantId,
    TimelineId, Value,
};
use silt_layers::{
    Batch, Confirm, ImageWriter, Options, Origin, Owner, Store, Timeline, TimelineName, Tuning,
    scrub_timeline,
};
use silt_objects::{Objects, classify};
use tempfile::TempDir;

use self::faults::Link;

pub const IMAGE: ImageId = ImageId(1);
pub const START: Lsn = Lsn(1000);
pub const VERSION: ClusterVersion = ClusterVersion::CHECKED_STATE;
/// That of release 0.3, whose directories have no pages.
pub const OLD_VERSION: ClusterVersion = ClusterVersion::RECORDED_ENDINGS;
pub const PAGE_BYTES: usize = 256;
/// A record that replay refuses.
pub const POISON: &[u8] = b"poison";

/// Makes each value a hash of all records before it, so that any slip in a chain shows.
pub struct Hashing;

impl Replay for Hashing {
    fn replay(&self, key: Key, base: Option<Bytes>, records: &[(Lsn, Bytes)]) -> Result<Bytes> {
        let mut state = base.map(|base| base.slice(..base.len().min(8)));
        for (position, record) in records {
            if record == POISON {
                return Err(Error::invalid("a poisoned record"));
            }
            let mut hasher = DefaultHasher::new();
            (key, position, record, state).hash(&mut hasher);
            state = Some(hasher.finish().to_le_bytes().to_vec().into());
        }
        let state = state.expect("there is a record to replay");
        let seed = u64::from_le_bytes(state[..].try_into().expect("a hash"));
        Ok([state, noise(seed, PAGE_BYTES - 8)].concat().into())
    }
}

/// The value of a key after one more write.
pub fn apply(key: Key, before: Option<Bytes>, position: Lsn, value: &Value) -> Bytes {
    let replay = |base, record: &Bytes| Hashing.replay(key, base, &[(position, record.clone())]);
    match value {
        Value::Image(image) => image.clone(),
        Value::Delta(record) => replay(before, record).unwrap(),
        Value::Seed(record) => replay(None, record).unwrap(),
    }
}

/// Bytes that do not compress.
pub fn noise(seed: u64, length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    rand::rngs::SmallRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes.into()
}

pub fn key(block: u32) -> Key {
    Key { block, ..Key::MIN }
}

pub fn page(seed: u64) -> Value {
    Value::Image(noise(seed, PAGE_BYTES))
}

pub fn delta(seed: u64) -> Value {
    Value::Delta(noise(seed, 24))
}

pub fn name(number: u128) -> TimelineName {
    TimelineName { tenant: TenantId(1), timeline: TimelineId(number), shard: Shard::WHOLE }
}

/// Appends one record for each change, ten positions apart, and returns the last position.
pub async fn append(timeline: &Timeline, changes: impl IntoIterator<Item = Change>) -> Lsn {
    let mut batch = Batch::new(timeline.ingested());
    changes.into_iter().for_each(|change| batch.push(batch.end() + 10, change));
    timeline.append(&batch).await.unwrap();
    batch.end()
}

/// Writes `page(seed + block)` to each block.
pub async fn write_pages(timeline: &Timeline, blocks: std::ops::Range<u32>, seed: u64) -> Lsn {
    append(timeline, blocks.map(|it| Change::Write(key(it), page(seed + u64::from(it))))).await
}

pub async fn assert_pages(timeline: &Timeline, blocks: std::ops::Range<u32>, seed: u64, at: Lsn) {
    for block in blocks {
        let read = timeline.get(key(block), at).await.unwrap();
        assert_eq!(read.value, Some(noise(seed + u64::from(block), PAGE_BYTES)), "block {block}");
    }
}

/// With a paused clock, this returns once background work has nothing left to do.
pub async fn quiesce() {
    tokio::time::sleep(Duration::from_secs(60)).await;
}

#[derive(Clone)]
pub struct World {
    pub objects: Objects,
    /// That of the image, and of the nodes that start from now on.
    pub version: ClusterVersion,
    generations: Arc<Mutex<HashMap<TimelineName, Generation>>>,
}

pub struct Node {
    pub store: Store,
    pub link: Link,
    pub directory: TempDir,
    world: World,
    claims: Mutex<HashMap<TimelineName, Generation>>,
    has_lost_catalog: Arc<AtomicBool>,
}

impl World {
    /// A world whose image holds `contents`, which are in the order of their keys.
    pub async fn with_image(contents: impl IntoIterator<Item = (Key, Bytes)>) -> Self {
        Self::on(Arc::new(InMemory::new()), contents).await
    }

    pub async fn on(objects: Objects, contents: impl IntoIterator<Item = (Key, Bytes)>) -> Self {
        Self::tuned(objects, contents, VERSION, small_tuning()).await
    }

    pub async fn tuned(
        objects: Objects,
        contents: impl IntoIterator<Item = (Key, Bytes)>,
        version: ClusterVersion,
        tuning: Tuning,
    ) -> Self {
        let world = Self { objects, version, generations: Arc::default() };
        let mut writer = ImageWriter::with_tuning(world.objects.clone(), IMAGE, version, tuning);
        for (key, value) in contents {
            writer.put(key, &value).await.unwrap();
        }
        writer.finish(START).await.unwrap();
        world
    }

    pub async fn new() -> Self {
        Self::with_image([]).await
    }

    /// Its nodes write the formats of earlier releases.
    pub async fn before_upgrade() -> Self {
        Self::tuned(Arc::new(InMemory::new()), [], OLD_VERSION, small_tuning()).await
    }

    pub fn node(&self) -> Node {
        self.node_with(0, |_| ())
    }

    pub fn node_with(&self, seed: u64, adjust: impl FnOnce(&mut Options)) -> Node {
        let directory = tempfile::tempdir().unwrap();
        let mut options = small_options(directory.path());
        adjust(&mut options);
        let link = Link::new(self.objects.clone(), seed);
        let store = Store::new(Arc::new(link.clone()), Arc::new(Hashing), options).unwrap();
        store.set_cluster_version(self.version);
        let (claims, has_lost_catalog) = Default::default();
        Node { store, link, directory, world: self.clone(), claims, has_lost_catalog }
    }

    /// As if an owner that is gone had claimed one.
    pub fn skip_generation(&self, name: TimelineName) {
        let mut generations = self.generations.lock();
        let generation = generations.entry(name).or_default();
        *generation = generation.next();
    }

    /// The objects whose paths contain `part`.
    pub async fn list(&self, part: &str) -> Vec<ObjectMeta> {
        let all: Vec<_> = self.objects.list(None).try_collect().await.unwrap();
        all.into_iter().filter(|object| object.location.as_ref().contains(part)).collect()
    }

    pub async fn layers(&self, name: TimelineName) -> Vec<ObjectMeta> {
        let mut found = self.list(&format!("{}/{}/layers", name.timeline, name.shard)).await;
        found.retain(|object| !object.location.as_ref().contains("-part-"));
        found
    }

    /// [`Self::layers`] leaves out the parts of manifests. One is an orphan if a scrub does not miss it.
    pub async fn assert_no_part_is_an_orphan(&self, name: TimelineName) {
        let folder = format!("{}/{}/layers", name.timeline, name.shard);
        for path in self.list("-part-").await.into_iter().map(|object| object.location) {
            if path.as_ref().contains(&folder) {
                let bytes = self.objects.get(&path).await.unwrap().bytes().await.unwrap();
                self.objects.delete(&path).await.unwrap();
                let problems = scrub_timeline(&self.objects, name).await.unwrap().problems;
                assert_eq!(problems.len(), 1, "{path} is an orphan");
                self.objects.put(&path, bytes.into()).await.unwrap();
            }
        }
    }

    pub async fn stored_bytes(&self, name: TimelineName) -> u64 {
        self.layers(name).await.iter().map(|object| object.size).sum()
    }
}

/// So that merges and cleanup find no local copy, and meet what is in object storage.
pub fn without_caches(options: &mut Options) {
    (options.memory_cache_bytes, options.disk_cache_bytes) = (0, 0);
}

fn small_options(directory: &std::path::Path) -> Options {
    Options {
        memory_cache_bytes: 8 << 20,
        background_threads: 0,
        tuning: small_tuning(),
        ..Options::new(directory)
    }
}

fn small_tuning() -> Tuning {
    Tuning {
        memtable_bytes: 256 << 10,
        block_bytes: 2 << 10,
        page_bytes: 128,
        layer_bytes: 32 << 10,
        chunk_bytes: 4 << 10,
        ..Tuning::default()
    }
}

impl Node {
    /// A new store on the same directory, as after a crash.
    pub fn restart(self, disk_cache_bytes: u64) -> Self {
        let options = Options { disk_cache_bytes, ..small_options(self.directory.path()) };
        let store = Store::new(Arc::new(self.link.clone()), Arc::new(Hashing), options).unwrap();
        store.set_cluster_version(self.world.version);
        Self { store, ..self }
    }

    /// Opens a timeline that forks from the image.
    pub async fn root(&self, name: TimelineName) -> Timeline {
        let image = self.store.image(IMAGE).await.unwrap();
        self.store.timeline(name, Origin::Image(image)).await.unwrap()
    }

    pub async fn fork(&self, name: TimelineName, parent: &Timeline, at: Lsn) -> Timeline {
        self.store.timeline(name, Origin::Fork { parent: parent.clone(), at }).await.unwrap()
    }

    pub async fn own(&self, timeline: &Timeline) -> Owner {
        self.try_own(timeline).await.unwrap()
    }

    /// Claims a generation, which supersedes any other owner without its knowledge.
    pub async fn try_own(&self, timeline: &Timeline) -> Result<Owner> {
        let (name, generations) = (timeline.name(), &self.world.generations);
        let claim = |generation: &mut Generation| *generation = generation.next();
        let claimed = *generations.lock().entry(name).and_modify(claim).or_insert(Generation(1));
        self.claims.lock().insert(name, claimed);
        self.own_again(timeline).await
    }

    /// Owns a timeline under the generation that this node last claimed for it, if any.
    pub async fn own_again(&self, timeline: &Timeline) -> Result<Owner> {
        let (name, link) = (timeline.name(), self.link.clone());
        let generations = self.world.generations.clone();
        let claimed = *self.claims.lock().get(&name).ok_or(Error::superseded("never claimed"))?;
        let has_lost_catalog = self.has_lost_catalog.clone();
        let confirm: Confirm = Arc::new(move |generation, _| {
            if has_lost_catalog.load(Relaxed) {
                return async { Err(Error::unavailable("the catalog is silent")) }.boxed();
            }
            let (link, generations) = (link.clone(), generations.clone());
            async move {
                let newest = link.request(async { generations.lock()[&name] }).await;
                match newest.map_err(classify)? == generation {
                    true => Ok(()),
                    false => Err(Error::superseded("a newer generation was claimed")),
                }
            }
            .boxed()
        });
        timeline.own(claimed, START, confirm).await
    }

    pub fn lose_catalog(&self) {
        self.has_lost_catalog.store(true, Relaxed);
    }

    /// Lets `steps` more steps of requests succeed, and no more after them.
    pub fn cut_after(&self, steps: u64) {
        self.link.faults.lock().steps_left = Some(steps);
    }

    pub fn heal(&self) {
        let mut faults = self.link.faults.lock();
        (faults.steps_left, faults.failure_chance) = (None, 0.0);
    }
}
