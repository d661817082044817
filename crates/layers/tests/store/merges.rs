//! What uploads and merges cost: requests, how many follow one another, and bytes written again.

use std::ops::Range;

use object_store::ObjectStoreExt;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use silt_base::{Change, Lsn, TenantId};
use silt_layers::{Options, Owner, Timeline, TimelineName};
use tokio::time::{Duration, Instant, sleep};

use crate::damage::scribble;
use crate::support::*;

const ROUND_TRIP_MS: u64 = 20;
/// Six runs of this many pages are merged. Each has about twenty layers.
const PAGES: u32 = 2400;

struct Load {
    world: World,
    node: Node,
    timeline: Timeline,
    owner: Owner,
}

impl Load {
    async fn new(adjust: impl FnOnce(&mut Options)) -> Self {
        let world = World::new().await;
        let node = world.node_with(0, |options| {
            options.tuning.memtable_bytes = 64 << 20;
            adjust(options);
        });
        node.link.faults.lock().delay_min_ms = ROUND_TRIP_MS / 2;
        let timeline = node.root(name(1)).await;
        Self { owner: node.own(&timeline).await, world, node, timeline }
    }

    async fn add_run(&self, blocks: Range<u32>, seed: u64) -> Lsn {
        write_pages(&self.timeline, blocks, seed).await;
        self.owner.upload().await.unwrap()
    }

    /// Six runs over the same keys. Returns the round trips of the last upload, and of the merge.
    async fn overwrite(&self) -> [u64; 2] {
        let (mut ends, mut began) = (Vec::new(), Instant::now());
        for seed in 0..6 {
            began = Instant::now();
            ends.push(self.add_run(0..PAGES + 10 * seed as u32, seed).await);
        }
        let uploaded = Instant::now();
        while self.timeline.backlog().runs > 1 {
            sleep(Duration::from_millis(1)).await;
        }
        let times = [uploaded - began, uploaded.elapsed()];
        quiesce().await;
        let reader = self.world.node().root(name(1)).await;
        for (seed, end) in (0..).zip(ends) {
            assert_pages(&reader, 0..PAGES, seed, end).await;
        }
        times.map(|time| time.as_millis() as u64 / ROUND_TRIP_MS)
    }
}

#[tokio::test(start_paused = true)]
async fn a_merge_reads_local_copies_and_puts_its_layers_side_by_side() {
    let load = Load::new(|_| ()).await;
    let gets_before = load.node.link.faults.lock().gets;
    let [upload, merge] = load.overwrite().await;
    assert_eq!(load.node.link.faults.lock().gets, gets_before);
    assert!(upload <= 10 && merge <= 25, "{upload} and {merge} round trips");
}

#[tokio::test(start_paused = true)]
async fn a_merge_without_local_copies_overlaps_its_reads() {
    let [_, merge] = Load::new(without_caches).await.overwrite().await;
    assert!(merge <= 50, "{merge} round trips");
}

#[tokio::test(start_paused = true)]
async fn a_merge_needs_only_one_good_copy_of_each_layer() {
    enum Loss {
        ObjectsGone,
        ObjectsDamaged,
        CacheDamaged,
    }
    for loss in [Loss::ObjectsGone, Loss::ObjectsDamaged, Loss::CacheDamaged] {
        let (load, mut ends) = (Load::new(|_| ()).await, Vec::new());
        for seed in 0..5 {
            ends.push(load.add_run(0..PAGES, seed).await);
        }
        let objects = &load.world.objects;
        for layer in load.world.layers(name(1)).await {
            let (path, wrong) = (&layer.location, noise(0, layer.size as usize));
            match loss {
                Loss::ObjectsGone => objects.delete(path).await.unwrap(),
                Loss::ObjectsDamaged => drop(objects.put(path, wrong.into()).await.unwrap()),
                Loss::CacheDamaged => {}
            }
        }
        if let Loss::CacheDamaged = loss {
            scribble(load.node.directory.path(), &mut ChaCha8Rng::seed_from_u64(0));
        }
        ends.push(load.add_run(0..PAGES + 100, 5).await);
        quiesce().await;

        assert_eq!(load.timeline.backlog().runs, 1);
        let reader = load.world.node().root(name(1)).await;
        for (seed, end) in (0..).zip(ends) {
            assert_pages(&reader, 0..PAGES, seed, end).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_merge_of_a_growing_table_keeps_the_layers_that_no_later_run_touches() {
    const INDEX: u32 = 1_000_000;
    let load = Load::new(|_| ()).await;
    // Each run's last layer goes on into an index, and so encloses all later runs.
    let add_run = async |number: u32| {
        write_pages(&load.timeline, INDEX..INDEX + 1 + 10 * number, 0).await;
        load.add_run(number * PAGES..(number + 1) * PAGES, 0).await
    };
    for number in 0..5 {
        add_run(number).await;
    }
    let (before, earlier) = (load.world.layers(name(1)).await, load.timeline.ingested());
    // One layer gets these, and encloses all that lies between them.
    write_pages(&load.timeline, 50..51, 7).await;
    write_pages(&load.timeline, 3000..3001, 7).await;
    append(&load.timeline, [Change::Erase(key(5000)..=key(5001))]).await;
    let head = add_run(5).await;
    quiesce().await;

    assert_eq!(load.timeline.backlog().runs, 1);
    let after = load.world.layers(name(1)).await;
    let rewritten = before.iter().filter(|layer| !after.contains(layer)).count();
    assert!(before.len() >= 95 && rewritten <= 8, "{rewritten} of {}", before.len());
    let reader = load.world.node().root(name(1)).await;
    assert_pages(&reader, 0..5 * PAGES, 0, earlier).await;
    for (blocks, seed) in [(50..51, 7), (51..3000, 0), (3000..3001, 7), (5002..6 * PAGES, 0)] {
        assert_pages(&reader, blocks, seed, head).await;
    }
    assert_eq!(reader.get(key(5000), head).await.unwrap().value, None);
}

#[tokio::test(start_paused = true)]
async fn a_merge_keeps_the_layers_of_a_table_that_grows_row_by_row() {
    const ROWS: u64 = 19;
    const BLOCKS: u32 = PAGES / ROWS as u32;
    let (load, mut before) = (Load::new(|_| ()).await, Vec::new());
    for number in 0..6 {
        before = load.world.layers(name(1)).await;
        let first = 2 * number * BLOCKS;
        for seed in 1..=ROWS {
            write_pages(&load.timeline, first..first + BLOCKS + number, seed).await;
        }
        load.owner.upload().await.unwrap();
    }
    quiesce().await;

    assert_eq!(load.timeline.backlog().runs, 1);
    let after = load.world.layers(name(1)).await;
    let kept = before.iter().filter(|layer| after.contains(layer)).count();
    assert!(before.len() >= 50 && kept + 5 >= before.len(), "{kept} of {}", before.len());
    let reader = load.world.node().root(name(1)).await;
    assert_pages(&reader, 0..BLOCKS, ROWS, load.timeline.ingested()).await;
}

#[tokio::test(start_paused = true)]
async fn ingest_that_outruns_object_storage_is_slowed_and_never_stands_still() {
    let load = Load::new(|options| options.tuning.memtable_bytes = 256 << 10).await;
    load.node.link.faults.lock().delay_min_ms = 4;
    for first in (0..300_000).step_by(1000) {
        let began = Instant::now();
        write_pages(&load.timeline, first..first + 1000, 0).await;
        // Lets the flush end, which on a paused clock takes no time.
        sleep(Duration::from_millis(1)).await;
        assert!(!load.timeline.backlog().is_behind && began.elapsed() < Duration::from_secs(1));
    }
    assert!(load.timeline.backlog().runs > 30, "object storage kept up");
    assert_pages(&load.timeline, 100_000..110_000, 0, load.timeline.ingested()).await;
}

#[tokio::test(start_paused = true)]
async fn the_merges_of_many_tenants_together_hold_only_eight_layers() {
    let most = layers_that_merges_hold(&[]).await;
    assert!((1..=8).contains(&most), "{most} layers were being put at once");
}

#[tokio::test(start_paused = true)]
async fn merges_hold_only_two_layers_for_as_long_as_memory_is_short() {
    let most = layers_that_merges_hold(&[20]).await;
    assert!((1..=2).contains(&most), "{most} layers were being put at once");
    assert!(layers_that_merges_hold(&[20, 100]).await > 4);
}

/// The most that are put at once, after the store's memory was limited to each of `percents` in turn.
async fn layers_that_merges_hold(percents: &[u64]) -> usize {
    let node = World::new().await.node_with(0, |options| options.tuning.memtable_bytes = 64 << 20);
    let mut tenants = Vec::new();
    for number in 1..=4 {
        let timeline = node.root(TimelineName { tenant: TenantId(number), ..name(number) }).await;
        let owner = node.own(&timeline).await;
        for seed in 0..6 {
            owner.upload().await.unwrap();
            write_pages(&timeline, 0..PAGES + 10 * seed as u32, seed).await;
        }
        tenants.push((timeline, owner));
    }
    for &percent in percents {
        node.store.limit_memory(percent);
        quiesce().await;
    }
    node.link.faults.lock().delay_min_ms = ROUND_TRIP_MS / 2;
    futures::future::try_join_all(tenants.iter().map(|(_, owner)| owner.upload())).await.unwrap();
    let (mut most, began) = (0, Instant::now());
    while tenants.iter().any(|(timeline, _)| timeline.backlog().runs > 1) {
        assert!(began.elapsed() < Duration::from_secs(60), "the merges do not end");
        most = most.max(std::sync::Arc::strong_count(&node.link.faults.lock().putting) - 1);
        sleep(Duration::from_millis(1)).await;
    }
    most
}
