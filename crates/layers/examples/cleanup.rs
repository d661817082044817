//! Times a cleanup and a scrub of about 2.5 GB, of which a third is garbage, with an object store in
//! memory that answers after 20 ms. It also times what grows with the manifest, up to 2 TB.
//!
//! `taskset -c 0-7 cargo run --release -p silt-layers --example cleanup`

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use silt_base::{
    Change, ClusterVersion, Error, Generation, ImageId, Key, Lsn, Replay, Result, Retention, Shard,
    TenantId, TimelineId, Value,
};
use silt_layers::{
    Batch, ImageWriter, Options, Origin, Owner, Store, Timeline, TimelineName, scrub_timeline,
    synthesize_manifest,
};
use silt_objects::Objects;

const PAGES: u32 = 400_000;
const VERSION: ClusterVersion = ClusterVersion::LARGE_TENANTS;
const START: Lsn = Lsn(1);
const LATENCY: Duration = Duration::from_millis(20);

struct OnlyImages;

impl Replay for OnlyImages {
    fn replay(&self, _: Key, _: Option<Bytes>, _: &[(Lsn, Bytes)]) -> Result<Bytes> {
        Err(Error::invalid("only images were written"))
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let far = ThrottleConfig {
        wait_get_per_call: LATENCY,
        wait_put_per_call: LATENCY,
        wait_list_per_call: LATENCY,
        ..ThrottleConfig::default()
    };
    let objects: Objects = Arc::new(ThrottledStore::new(InMemory::new(), far));
    let directory = tempfile::tempdir()?;
    let mut options = Options { disk_cache_bytes: 0, ..Options::new(directory.path()) };
    options.tuning.merge_width = 1000;
    (options.tuning.memtable_bytes, options.unflushed_bytes) = (512 << 20, 2 << 30);
    let store = Store::new(objects.clone(), Arc::new(OnlyImages), options)?;
    store.set_cluster_version(VERSION);
    ImageWriter::new(objects.clone(), ImageId(1), VERSION).finish(START).await?;
    let image = Origin::Image(store.image(ImageId(1)).await?);

    let timeline = store.timeline(name(), image.clone()).await?;
    let owner = own(&timeline).await?;
    write(&timeline, (0..PAGES).collect(), 0).await?;
    write(&timeline, (1..PAGES).step_by(2).collect(), 1).await?;
    let horizon = owner.upload().await?;

    let started = Instant::now();
    let bytes = scrub_timeline(&objects, timeline.name()).await?.bytes;
    let speed = |since: Instant| bytes as f64 / 1e6 / since.elapsed().as_secs_f64();
    println!("scrub: {:.0} MB/s", speed(started));
    let started = Instant::now();
    let cleaned = owner.clean(&Retention { horizon, points: vec![] }).await?;
    println!("cleanup: {:.0} MB/s, {cleaned:?}", speed(started));
    for blocks in Vec::from_iter(0..PAGES).chunks(256).step_by(50) {
        let keys = Vec::from_iter(blocks.iter().map(|&block| Key { block, ..Key::MIN }));
        for (&block, read) in blocks.iter().zip(timeline.get_many(&keys, horizon).await?) {
            assert_eq!(read.value, Some(page(block, block % 2)));
        }
    }

    for gigabytes in [20, 200, 2000] {
        let name = name();
        synthesize_manifest(&objects, name, START, gigabytes << 30).await?;
        let started = Instant::now();
        let timeline = store.timeline(name, image.clone()).await?;
        let (open, owner) = (started.elapsed(), own(&timeline).await?);
        owner.upload().await?;
        write(&timeline, vec![0], 0).await?;
        let started = Instant::now();
        owner.upload().await?;
        println!("{gigabytes} GiB: open {open:.0?}, publish {:.0?}", started.elapsed());
    }
    Ok(())
}

fn name() -> TimelineName {
    TimelineName { tenant: TenantId(1), timeline: TimelineId::generate(), shard: Shard::WHOLE }
}

async fn own(timeline: &Timeline) -> Result<Owner> {
    timeline.own(Generation(1), Lsn::ZERO, Arc::new(|_, _| Box::pin(async { Ok(()) }))).await
}

/// It compresses to half.
fn page(block: u32, round: u32) -> Bytes {
    let mut random = SmallRng::seed_from_u64(u64::from(2 * block + round));
    let mut bytes = vec![b' '; 8192];
    bytes.chunks_mut(128).for_each(|row| random.fill(&mut row[..60]));
    bytes.into()
}

async fn write(timeline: &Timeline, blocks: Vec<u32>, round: u32) -> Result<()> {
    for blocks in blocks.chunks(1000) {
        let mut batch = Batch::new(timeline.ingested());
        for &block in blocks {
            let change = Change::Write(Key { block, ..Key::MIN }, Value::Image(page(block, round)));
            batch.push(batch.end() + 8192, change);
        }
        timeline.append(&batch).await?;
    }
    Ok(())
}
