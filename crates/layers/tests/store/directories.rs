//! What look-ups cost in directories with pages, and in those of release 0.3.

use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use silt_base::{Change, ClusterVersion, ErrorKind, Lsn};
use silt_layers::{Options, Tuning};
use tokio::time::Instant;

use crate::support::*;

const KEYS: u32 = 200_000;

/// An image with the default sizes of a directory: two keys to a block, and 8,192 to a layer.
async fn imported(version: ClusterVersion) -> World {
    let tuning = Tuning { block_bytes: 64, ..Tuning::default() };
    let contents = (0..KEYS).map(|block| (key(block), noise(block.into(), 16)));
    World::tuned(Arc::new(InMemory::new()), contents, version, tuning).await
}

fn gets(node: &Node) -> u64 {
    node.link.faults.lock().gets
}

/// With no disk cache, every part that has to be loaded again is a request.
#[tokio::test(start_paused = true)]
async fn scattered_writes_load_each_directory_of_an_image_once_with_five_bytes_of_memory_a_key() {
    for version in [OLD_VERSION, VERSION] {
        let world = imported(version).await;
        let node = world.node_with(0, |options| {
            (options.memory_cache_bytes, options.disk_cache_bytes) = (5 * u64::from(KEYS), 0);
            options.tuning = Tuning::default();
        });
        let timeline = node.root(name(1)).await;
        let mut blocks = (0..).map(|step| step * 7919 % KEYS);
        let mut gets_after = Vec::new();
        for _ in 0..12 {
            let writes = blocks.by_ref().take(1000).map(|it| Change::Write(key(it), delta(0)));
            append(&timeline, writes).await;
            gets_after.push(gets(&node));
        }
        assert_eq!(gets_after[3], gets_after[11], "{gets_after:?} at version {version}");
        let value = apply(key(7919), Some(noise(7919, 16)), START + 20, &delta(0));
        assert_eq!(timeline.get(key(7919), timeline.ingested()).await.unwrap().value, Some(value));
    }
}

#[tokio::test(start_paused = true)]
async fn a_cold_read_makes_one_request_for_the_directory_and_one_for_the_block() {
    for version in [OLD_VERSION, VERSION] {
        let node = imported(version).await.node_with(0, |options| options.disk_cache_bytes = 0);
        let timeline = node.root(name(1)).await;
        // The chunks of one part share a request only while that is under way.
        node.link.faults.lock().delay_min_ms = 1;
        quiesce().await;
        for (block, requests) in [(20_000, 2), (24_000, 1)] {
            let before = gets(&node);
            let read = timeline.get(key(block), START).await.unwrap();
            assert_eq!(read.value, Some(noise(block.into(), 16)));
            assert_eq!(gets(&node) - before, requests, "at version {version}");
        }
    }
}

/// The first byte of every manifest, which is its format.
async fn manifest_formats(world: &World) -> Vec<u8> {
    let mut formats = Vec::new();
    for object in world.list(&format!("{}/{}/manifests", name(1).timeline, name(1).shard)).await {
        formats.push(world.objects.get(&object.location).await.unwrap().bytes().await.unwrap()[0]);
    }
    formats
}

#[tokio::test(start_paused = true)]
async fn pages_are_written_only_once_the_cluster_is_upgraded_and_old_layers_stay_readable() {
    let mut world = World::new().await;
    world.version = ClusterVersion::FAITHFUL_COPIES;
    let node = world.node();
    let timeline = node.root(name(1)).await;
    let owner = node.own(&timeline).await;
    let old = write_pages(&timeline, 0..500, 0).await;
    owner.upload().await.unwrap();
    assert_eq!(manifest_formats(&world).await, [2]);

    node.store.set_cluster_version(VERSION);
    let head = write_pages(&timeline, 250..750, 1).await;
    owner.upload().await.unwrap();
    assert_eq!(manifest_formats(&world).await, [4]);
    let reader = world.node().root(name(1)).await;
    assert_pages(&reader, 0..500, 0, old).await;
    assert_pages(&reader, 0..250, 0, head).await;
    assert_pages(&reader, 250..750, 1, head).await;
}

const RUNS: u64 = 5;
const ROUND_TRIP: Duration = Duration::from_millis(20);

/// Key 50 has an image and then a delta in each further run. Returns the last LSN.
async fn write_chain_over_runs(world: &World) -> Lsn {
    let node = world.node();
    let timeline = node.root(name(1)).await;
    let owner = node.own(&timeline).await;
    for run in 0..RUNS {
        let value =
            |block| if block == 50 && run > 0 { delta(run) } else { page(run + u64::from(block)) };
        append(&timeline, (0..100).map(|block| Change::Write(key(block), value(block)))).await;
        owner.upload().await.unwrap();
    }
    timeline.ingested()
}

fn without_disk(options: &mut Options) {
    options.disk_cache_bytes = 0;
}

#[tokio::test(start_paused = true)]
async fn a_chain_over_several_runs_waits_for_object_storage_once_if_the_directories_are_here() {
    let world = World::new().await;
    let head = write_chain_over_runs(&world).await;
    let expected = world.node().root(name(1)).await.get(key(50), head).await.unwrap();
    assert_eq!(u64::from(expected.layers_visited), RUNS);
    let node = world.node_with(0, without_disk);
    let timeline = node.root(name(1)).await;
    node.link.faults.lock().delay_min_ms = ROUND_TRIP.as_millis() as u64 / 2;
    for run in 1..=RUNS {
        timeline.get(key(0), START + run * 1000).await.unwrap();
    }
    let (before, began) = (gets(&node), Instant::now());
    assert_eq!(timeline.get(key(50), head).await.unwrap(), expected);
    assert_eq!((began.elapsed(), gets(&node) - before), (ROUND_TRIP, RUNS));

    // An image ends the chain, so nothing older is asked for.
    let before = gets(&node);
    timeline.get(key(90), head).await.unwrap();
    assert_eq!(gets(&node) - before, 1);
}

#[tokio::test(start_paused = true)]
async fn a_lost_layer_that_a_read_only_guessed_at_does_not_fail_it() {
    let world = World::new().await;
    let node = world.node();
    let timeline = node.root(name(1)).await;
    let owner = node.own(&timeline).await;
    let old = append(&timeline, [Change::Write(key(0), page(0))]).await;
    owner.upload().await.unwrap();
    let lost = world.layers(name(1)).await.remove(0);
    let head =
        append(&timeline, [delta(1), page(2), delta(3)].map(|it| Change::Write(key(0), it))).await;
    owner.upload().await.unwrap();
    world.objects.delete(&lost.location).await.unwrap();

    let reader = world.node_with(0, without_disk).root(name(1)).await;
    let value = apply(key(0), Some(noise(2, PAGE_BYTES)), head, &delta(3));
    assert_eq!(reader.get(key(0), head).await.unwrap().value, Some(value));
    assert_eq!(reader.get(key(0), old).await.unwrap_err().kind(), ErrorKind::Damaged);
}
