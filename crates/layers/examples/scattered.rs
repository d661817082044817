//! Times the ingest of scattered updates into as many keys as a tenant of 2 TB has, with the default
//! memory: `cargo run --release -p silt-layers --example scattered -- DIRECTORY [VERSION [MILLIONS]]`.
//!
//! The image has the directories of such an import, but values of 16 bytes. It takes 5 GB in
//! `DIRECTORY`, is kept for the next run, and the disk cache takes as much again. `VERSION` is the
//! cluster's, and `MILLIONS` the number of records. Every record adds one to its key.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::try_join_all;
use rustix::time::{ClockId, clock_gettime};
use silt_base::{
    Change, ClusterVersion, Error, Generation, ImageId, Key, Lsn, Replay, Result, Shard, TenantId,
    TimelineId, Value,
};
use silt_layers::{
    Batch, ImageWriter, Options, Origin, Store, Timeline, TimelineName, Tuning, delete_timeline,
    join_pieces, stored_pieces,
};
use silt_objects::Objects;

const TABLES: u32 = 8;
const PAGES_PER_TABLE: u32 = 1864 / TABLES * (1 << 17);
const RECORD_BYTES: usize = 80;
const RECORDS_PER_BATCH: u64 = 8192;
/// Keys whose block is a multiple of this have their values checked.
const CHECKED_EVERY: u32 = 1000;
const START: Lsn = Lsn(8);
const NAME: TimelineName =
    TimelineName { tenant: TenantId(1), timeline: TimelineId(1), shard: Shard::WHOLE };

struct Counting;

impl Replay for Counting {
    fn replay(&self, _: Key, base: Option<Bytes>, records: &[(Lsn, Bytes)]) -> Result<Bytes> {
        let mut value = Vec::from(base.ok_or_else(|| Error::invalid("no base"))?);
        value[0] = value[0].wrapping_add(records.len() as u8);
        Ok(value.into())
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let argument = |place| std::env::args().nth(place);
    let number =
        |place, default| argument(place).map_or(default, |it| it.parse().expect("a number"));
    let directory = argument(1).expect("a directory");
    let version = ClusterVersion(number(2, ClusterVersion::LARGE_TENANTS.0));
    let objects = silt_objects::open(&format!("{directory}/objects"))?;
    let image = write_image(&objects, version).await?;
    delete_timeline(&objects, NAME).await?;

    let (store, timeline) = open(&objects, Path::new(&directory), image, version).await?;
    let confirm = Arc::new(|_, _| Box::pin(async { Ok(()) }) as _);
    let owner = timeline.own(Generation(1), START, confirm).await?;
    timeline.make_resident();
    let is_resident = |it: silt_layers::ShardResidency| it.bytes_on_disk >= it.bytes;
    while !store.residency(NAME.tenant, NAME.shard).is_some_and(is_resident) {
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    let (mut counts, records) = (HashMap::new(), u64::from(number(3, 10)) * 1_000_000);
    ingest("first, with nothing in memory", &timeline, 86_000, &mut counts).await?;
    for _ in 0..10 {
        ingest("next", &timeline, records / 10, &mut counts).await?;
    }
    owner.upload().await?;
    drop((owner, timeline, store));

    let (_store, timeline) = open(&objects, Path::new(&directory), image, version).await?;
    ingest("after a restart", &timeline, 86_000, &mut counts).await?;
    let began = Instant::now();
    for (key, count) in &counts {
        let value = timeline.get(*key, timeline.ingested()).await?.value;
        assert_eq!(value.expect("every key exists")[0], *count, "key {key}");
    }
    let each = began.elapsed() / counts.len() as u32;
    println!("{} keys have the right value, {each:.1?} a read", counts.len());
    Ok(())
}

async fn write_image(objects: &Objects, version: ClusterVersion) -> Result<ImageId> {
    let id = ImageId(version.0.into());
    let write = |object| {
        // Two values to a block, as with pages of Postgres.
        let tuning = Tuning { block_bytes: 64, ..Tuning::default() };
        let mut writer = ImageWriter::with_tuning(objects.clone(), id, version, tuning);
        tokio::spawn(async move {
            for block in 0..PAGES_PER_TABLE {
                // Blocks differ in length, as compressed pages do.
                let value = u128::from(rand::random::<u64>() >> (block % 61)) << 8;
                writer.put(Key { object, block, ..Key::MIN }, &value.to_le_bytes()).await?;
            }
            writer.into_piece().await?.record(object).await
        })
    };
    let stored = stored_pieces(objects, id).await?;
    let lacking = (0..TABLES).filter(|table| !stored.contains(table));
    for outcome in try_join_all(lacking.map(write)).await.map_err(Error::internal)? {
        outcome?;
    }
    join_pieces(objects, id, TABLES, START).await.map(|()| id)
}

async fn open(
    objects: &Objects,
    directory: &Path,
    image: ImageId,
    version: ClusterVersion,
) -> Result<(Store, Timeline)> {
    let options = Options { disk_cache_bytes: 64 << 30, ..Options::new(directory.join("local")) };
    let store = Store::new(objects.clone(), Arc::new(Counting), options)?;
    store.set_cluster_version(version);
    let timeline = store.timeline(NAME, Origin::Image(store.image(image).await?)).await?;
    Ok((store, timeline))
}

async fn ingest(
    what: &str,
    timeline: &Timeline,
    records: u64,
    counts: &mut HashMap<Key, u8>,
) -> Result<()> {
    let (began, processor_before) = (Instant::now(), processor_time());
    let records = records.next_multiple_of(RECORDS_PER_BATCH);
    for _ in 0..records / RECORDS_PER_BATCH {
        let mut batch = Batch::new(timeline.ingested());
        for _ in 0..RECORDS_PER_BATCH {
            let (object, block) =
                (rand::random_range(0..TABLES), rand::random_range(0..PAGES_PER_TABLE));
            let key = Key { object, block, ..Key::MIN };
            let mut record = vec![0; RECORD_BYTES];
            rand::fill(&mut record[..16]);
            batch.push(batch.end() + 100, Change::Write(key, Value::Delta(record.into())));
            if block % CHECKED_EVERY == 0 {
                *counts.entry(key).or_default() += 1;
            }
        }
        timeline.append(&batch).await?;
    }
    let (took, runs) = (began.elapsed(), timeline.backlog().runs);
    let (rate, each) = (
        records as f64 / took.as_secs_f64(),
        (processor_time() - processor_before) / records as u32,
    );
    println!(
        "{what}: {records} in {took:.2?}, {rate:.0} a second, {each:.1?} of processor each, {runs} runs"
    );
    Ok(())
}

fn processor_time() -> Duration {
    let now = clock_gettime(ClockId::ProcessCPUTime);
    Duration::new(now.tv_sec as u64, now.tv_nsec as u32)
}
