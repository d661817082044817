//! What a tenant that is only in object storage costs: requests, and how many follow one another.

use std::fs;
use std::time::Duration;

use silt_layers::{Origin, Timeline, Tuning};
use tokio::time::Instant;

use crate::support::*;

const ROUND_TRIP_MS: u64 = 20;
const PAGES: u32 = 16_384;
/// A little more than `PAGES` take in storage.
const STORED_BYTES: u64 = 5 << 20;

/// Stores `PAGES` pages in layers of 128 chunks, as real ones are.
async fn world_with_tenant() -> World {
    let world = World::new().await;
    let node = world.node_with(0, |it| {
        it.tuning = Tuning { layer_bytes: 512 << 10, memtable_bytes: 64 << 20, ..it.tuning };
    });
    let timeline = node.root(name(1)).await;
    write_pages(&timeline, 0..PAGES, 0).await;
    node.own(&timeline).await.upload().await.unwrap();
    world
}

fn distant_node(world: &World, disk_cache_bytes: u64) -> Node {
    let node = world.node_with(0, |options| options.disk_cache_bytes = disk_cache_bytes);
    node.link.faults.lock().delay_min_ms = ROUND_TRIP_MS / 2;
    node
}

async fn open(node: &Node) -> Timeline {
    let image = async { node.store.image(IMAGE).await.map(Origin::Image) };
    let timeline = node.store.timeline_beside(name(1), image, async { false }).await.unwrap();
    timeline.prefetch();
    timeline
}

/// Opens the tenant, reads one block after another, and counts the round trips waited for.
async fn round_trips(node: &Node, blocks: impl Iterator<Item = u32>) -> u64 {
    let started = Instant::now();
    let timeline = open(node).await;
    for block in blocks {
        assert_pages(&timeline, block..block + 1, 0, timeline.ingested()).await;
    }
    started.elapsed().as_millis() as u64 / ROUND_TRIP_MS
}

fn scattered(count: u32) -> impl Iterator<Item = u32> {
    (1..=count).map(|it| it.wrapping_mul(0x9E37_79B9) >> (32 - PAGES.ilog2()))
}

fn gets(node: &Node) -> u64 {
    node.link.faults.lock().gets
}

#[tokio::test(start_paused = true)]
async fn a_small_tenant_is_fetched_whole_in_few_requests() {
    let node = distant_node(&world_with_tenant().await, 8 * STORED_BYTES);
    let timeline = open(&node).await;
    quiesce().await;
    assert!(gets(&node) < 100, "{} requests", gets(&node));
    node.cut_after(0);
    assert_pages(&timeline, 0..PAGES, 0, timeline.ingested()).await;
}

#[tokio::test(start_paused = true)]
async fn a_larger_tenant_is_fetched_whole_only_if_reads_keep_missing() {
    let world = world_with_tenant().await;
    let node = distant_node(&world, 2 * STORED_BYTES);
    let timeline = open(&node).await;
    assert_pages(&timeline, 0..1, 0, timeline.ingested()).await;
    quiesce().await;
    assert!(gets(&node) < 30, "{} requests for one page", gets(&node));

    let node = distant_node(&world, 2 * STORED_BYTES);
    let waited = round_trips(&node, scattered(500)).await;
    assert!(waited < 25, "{waited} round trips");
}

#[tokio::test(start_paused = true)]
async fn a_tenant_beyond_the_cache_is_read_ahead_only_for_scans() {
    let world = world_with_tenant().await;
    let node = distant_node(&world, STORED_BYTES / 4);
    round_trips(&node, scattered(200)).await;
    assert!(gets(&node) < 300, "{} requests for 200 pages", gets(&node));

    let waited = round_trips(&distant_node(&world, STORED_BYTES / 4), 0..PAGES).await;
    assert!(waited < 120, "{waited} round trips for over 1,000 chunks");
}

#[tokio::test(start_paused = true)]
async fn a_timeline_that_went_cold_while_open_is_prefetched_again() {
    let node = distant_node(&world_with_tenant().await, 2 * STORED_BYTES);
    let timeline = open(&node).await;
    for _ in 0..2 {
        let before = gets(&node);
        for block in scattered(500) {
            assert_pages(&timeline, block..block + 1, 0, timeline.ingested()).await;
        }
        quiesce().await;
        assert!((1..200).contains(&(gets(&node) - before)), "{} requests", gets(&node) - before);
        node.store.forget(name(1).tenant).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn prefetch_ends_when_the_timeline_is_closed() {
    let node = distant_node(&world_with_tenant().await, 8 * STORED_BYTES);
    let timeline = open(&node).await;
    tokio::time::sleep(Duration::from_millis(1)).await;
    drop(timeline);
    let before = gets(&node);
    quiesce().await;
    assert_eq!(gets(&node), before);
}

#[tokio::test(start_paused = true)]
async fn a_read_does_not_wait_for_a_prefetch_that_hangs() {
    let node = distant_node(&world_with_tenant().await, 8 * STORED_BYTES);
    let timeline = open(&node).await;
    node.link.faults.lock().delay_min_ms = 3_600_000;
    tokio::time::sleep(Duration::from_millis(1)).await;
    node.link.faults.lock().delay_min_ms = 0;
    let read = assert_pages(&timeline, 0..100, 0, timeline.ingested());
    tokio::time::timeout(Duration::from_secs(60), read).await.unwrap();
}

/// A node that has the whole tenant on its disk.
async fn warm_node() -> Node {
    let node = distant_node(&world_with_tenant().await, 8 * STORED_BYTES);
    round_trips(&node, 0..PAGES).await;
    quiesce().await;
    node
}

/// The requests, beyond those for manifests, that reading every page takes.
async fn gets_to_read_all(node: &Node) -> u64 {
    let timeline = node.root(name(1)).await;
    let before = gets(node);
    assert_pages(&timeline, 0..PAGES, 0, timeline.ingested()).await;
    gets(node) - before
}

#[tokio::test(start_paused = true)]
async fn the_disk_cache_outlives_a_restart_but_not_an_eviction_or_a_lower_limit() {
    let node = warm_node().await.restart(STORED_BYTES);
    assert_eq!(gets_to_read_all(&node).await, 0);

    node.store.forget(name(1).tenant).await.unwrap();
    let node = node.restart(STORED_BYTES);
    assert!(gets_to_read_all(&node).await > 1000);

    let node = node.restart(STORED_BYTES / 4);
    assert!(fs::metadata(node.directory.path().join("cache")).unwrap().len() <= STORED_BYTES / 4);
    assert!(gets_to_read_all(&node).await > 0);
}

#[tokio::test(start_paused = true)]
async fn whatever_a_power_loss_leaves_of_the_disk_cache_gives_no_wrong_page() {
    type Harm = fn(&mut Vec<u8>);
    // The first gives every label the valid contents of another slot.
    let harms: [(&str, Harm); 5] = [
        ("cache", |bytes| bytes.rotate_left(4 << 10)),
        ("cache", |bytes| bytes.truncate(100_001)),
        ("cache", |bytes| bytes.fill(0)),
        ("cache.labels", |bytes| bytes.truncate(1001)),
        ("cache.labels", |bytes| bytes.iter_mut().step_by(77).for_each(|it| *it ^= 1)),
    ];
    let mut node = warm_node().await;
    for (file, harm) in harms {
        let path = node.directory.path().join(file);
        let mut bytes = fs::read(&path).unwrap();
        harm(&mut bytes);
        fs::write(&path, bytes).unwrap();
        node = node.restart(STORED_BYTES);
        assert!(gets_to_read_all(&node).await > 0);
    }
}
