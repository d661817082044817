//! Measures the store alone, on a local directory: `cargo run --release -p silt-layers --example
//! measure`. Replay only patches a page, so the figures leave out the cost of Postgres's records.
//!
//! Times are the calling thread's CPU time, which a busy machine disturbs least.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use rand::Rng;
use rustix::time::{ClockId, clock_gettime};
use silt_base::{
    Change, ClusterVersion, Generation, ImageId, Key, Lsn, Replay, Result, Shard, TenantId,
    TimelineId, Value,
};
use silt_layers::{
    Batch, ImageWriter, Options, Origin, Owner, Store, Timeline, TimelineName, scrub_timeline,
    synthesize_manifest,
};
use silt_objects::Objects;

const PAGES: u32 = 50_000;
const PAGE_BYTES: usize = 8192;
const RECORD_BYTES: usize = 64;
const RECORDS: u64 = 3_000_000;
const READS: u64 = 200_000;
const VERSION: ClusterVersion = ClusterVersion::LARGE_TENANTS;
const START: Lsn = Lsn(8);
const BOOKKEEPING: Key = Key { kind: 1, ..Key::MIN };

struct Patching;

impl Replay for Patching {
    fn replay(&self, _: Key, base: Option<Bytes>, records: &[(Lsn, Bytes)]) -> Result<Bytes> {
        let mut page = base.map_or(vec![0; PAGE_BYTES], Vec::from);
        for (position, record) in records {
            let offset = position.0 as usize * 7 % (PAGE_BYTES - record.len());
            page[offset..][..record.len()].copy_from_slice(record);
        }
        Ok(page.into())
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let objects = silt_objects::open(&directory.path().join("objects").to_string_lossy())?;
    let mut options = Options::new(directory.path().join("local"));
    options.memory_cache_bytes = 4 << 30;
    let store = Store::new(objects.clone(), Arc::new(Patching), options)?;
    store.set_cluster_version(VERSION);
    let image = Origin::Image(store.image(write_image(&objects).await?).await?);
    let timeline = store.timeline(name(), image.clone()).await?;
    let owner = own(&timeline).await?;

    ingest(&timeline).await?;
    owner.upload().await?;
    let scrub = scrub_timeline(&objects, timeline.name()).await?;
    println!("stored: {} MiB in {} runs", scrub.bytes >> 20, timeline.backlog().runs);
    read(&timeline).await?;
    deep_branches(&store, timeline).await?;

    let large = name();
    let layers = synthesize_manifest(&objects, large, START, 2 << 40).await?;
    let started = Instant::now();
    let _open = store.timeline(large, image).await?;
    println!("open {layers} synthesized layers (2 TB): {:.0?} of wall time", started.elapsed());
    merge("from the disk cache", 8 << 30).await?;
    merge("from object storage", 0).await
}

/// Merges six runs that have the same keys, on a store in memory that answers after 20 ms.
async fn merge(what: &str, disk_cache_bytes: u64) -> Result<()> {
    let (directory, wait) = (tempfile::tempdir()?, Duration::from_millis(20));
    let delays =
        ThrottleConfig { wait_get_per_call: wait, wait_put_per_call: wait, ..Default::default() };
    let objects: Objects = Arc::new(ThrottledStore::new(InMemory::new(), delays));
    let mut options =
        Options { disk_cache_bytes, unflushed_bytes: 8 << 30, ..Options::new(directory.path()) };
    options.tuning.memtable_bytes = 2 << 30;
    let store = Store::new(objects.clone(), Arc::new(Patching), options)?;
    let image = Origin::Image(store.image(write_image(&objects).await?).await?);
    let timeline = store.timeline(name(), image).await?;
    let owner = own(&timeline).await?;
    for _ in 0..6 {
        let mut batch = Batch::new(timeline.ingested());
        for block in (0..PAGES).cycle().take(2_000_000) {
            batch.push(
                batch.end() + 500,
                Change::Write(key(block), Value::Seed(rows(7 * RECORD_BYTES))),
            );
        }
        timeline.append(&batch).await?;
        drop(batch);
        owner.upload().await?;
    }
    let started = Instant::now();
    while timeline.backlog().runs > 1 {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    let seconds = started.elapsed().as_secs_f64();
    owner.upload().await?;
    let megabytes = scrub_timeline(&objects, timeline.name()).await?.bytes as f64 / 1e6;
    println!("merge {megabytes:.0} MB {what}: {:.0} MB/s of wall time", megabytes / seconds);
    Ok(())
}

async fn own(timeline: &Timeline) -> Result<Owner> {
    timeline.own(Generation(1), Lsn::ZERO, Arc::new(|_, _| Box::pin(async { Ok(()) }))).await
}

fn name() -> TimelineName {
    TimelineName { tenant: TenantId(1), timeline: TimelineId::generate(), shard: Shard::WHOLE }
}

fn key(block: u32) -> Key {
    Key { block, ..Key::MIN }
}

/// A few pages are far busier than the rest.
fn busy_key() -> Key {
    key((rand::random::<f64>().powi(4) * f64::from(PAGES)) as u32)
}

/// Bytes of which about a quarter are random, so that they compress as rows do.
fn rows(length: usize) -> Bytes {
    let mut bytes = vec![b' '; length];
    bytes.chunks_mut(RECORD_BYTES).for_each(|row| rand::rng().fill(&mut row[..16]));
    bytes.into()
}

fn thread_time() -> Duration {
    let now = clock_gettime(ClockId::ThreadCPUTime);
    Duration::new(now.tv_sec as u64, now.tv_nsec as u32)
}

async fn write_image(objects: &Objects) -> Result<ImageId> {
    let id = ImageId::generate();
    let mut writer = ImageWriter::new(objects.clone(), id, VERSION);
    for block in 0..PAGES {
        writer.put(key(block), &rows(PAGE_BYTES)).await?;
    }
    writer.finish(START).await.map(|()| id)
}

/// Each record changes one page, and writes its own position to the bookkeeping key.
async fn ingest(timeline: &Timeline) -> Result<()> {
    let mut spent = Duration::ZERO;
    for _ in 0..RECORDS / 1000 {
        let mut batch = Batch::new(timeline.ingested());
        for _ in 0..1000 {
            let position = batch.end() + 100;
            let note = Value::Image(position.0.to_le_bytes().to_vec().into());
            batch.push(position, Change::Write(busy_key(), Value::Delta(rows(RECORD_BYTES))));
            batch.push(position, Change::Write(BOOKKEEPING, note));
        }
        let started = thread_time();
        timeline.append(&batch).await?;
        spent += thread_time() - started;
    }
    println!("append: {} ns a record", (spent / RECORDS as u32).as_nanos());
    Ok(())
}

async fn read(timeline: &Timeline) -> Result<()> {
    let head = timeline.ingested();
    let any_key = || key(rand::random_range(0..PAGES));
    let any_position = || Lsn(rand::random_range(START.0..=head.0));
    time("every page, first read", timeline, PAGES.into(), |it| (key(it as u32), head)).await?;
    time("random pages at the head", timeline, READS, |_| (any_key(), head)).await?;
    time("random pages of the image", timeline, READS, |_| (any_key(), START)).await?;
    time("the hottest page, any position", timeline, READS, |_| (key(0), any_position())).await?;
    time("bookkeeping, any position", timeline, READS, |_| (BOOKKEEPING, any_position())).await
}

async fn deep_branches(store: &Store, mut timeline: Timeline) -> Result<()> {
    for _ in 0..500 {
        let origin = Origin::Fork { at: timeline.ingested(), parent: timeline };
        timeline = store.timeline(name(), origin).await?;
        let mut batch = Batch::new(timeline.ingested());
        batch.push(batch.end() + 100, Change::Write(key(0), Value::Delta(rows(RECORD_BYTES))));
        timeline.append(&batch).await?;
    }
    let head = timeline.ingested();
    let pick = |_| (key(rand::random_range(0..PAGES)), head);
    time("random pages through 500 branches", &timeline, READS / 10, pick).await
}

async fn time(
    what: &str,
    timeline: &Timeline,
    count: u64,
    pick: impl Fn(u64) -> (Key, Lsn),
) -> Result<()> {
    let (started, mut records, mut layers) = (thread_time(), 0, 0);
    for (key, at) in (0..count).map(pick) {
        let read = timeline.get(key, at).await?;
        records = read.records_replayed.max(records);
        layers = read.layers_visited.max(layers);
    }
    let each = (thread_time() - started) / count as u32;
    println!("{what}: {each:.1?} a read, at most {records} records and {layers} layers");
    Ok(())
}
