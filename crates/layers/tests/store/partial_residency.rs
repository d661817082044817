//! Shards that keep only their own stripes, or only as much as there is room for.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use silt_base::{Change, ClusterVersion, Key, Shard, TenantId};
use silt_layers::{ShardResidency, Timeline, TimelineName, Tuning};

use crate::support::*;

/// The chunks of a test's node.
const CHUNK_BYTES: u64 = 4 << 10;

fn of_tenant(tenant: u128) -> TimelineName {
    TimelineName { tenant: TenantId(tenant), ..name(tenant) }
}

fn first_value(key: Key) -> bytes::Bytes {
    noise(u64::from(key.object) << 32 | u64::from(key.block), PAGE_BYTES)
}

/// Each size of layers, with directories in the old form and in the paged one.
fn in_both_formats(sizes: [usize; 2]) -> impl Iterator<Item = (usize, ClusterVersion)> {
    let versions = [ClusterVersion(6), ClusterVersion::LARGE_TENANTS];
    sizes.into_iter().flat_map(move |size| versions.map(|version| (size, version)))
}

/// The world and the size of its image.
async fn imported(keys: &[Key], (layer_bytes, version): (usize, ClusterVersion)) -> (World, u64) {
    let tuning = Tuning { layer_bytes, block_bytes: 2 << 10, ..Tuning::default() };
    let objects = std::sync::Arc::new(object_store::memory::InMemory::new());
    let world =
        World::tuned(objects, keys.iter().map(|it| (*it, first_value(*it))), version, tuning).await;
    let bytes = world.list("layers").await.iter().map(|it| it.size).sum();
    (world, bytes)
}

fn node_with_disk(world: &World, bytes: u64) -> Node {
    world.node_with(0, |it| (it.memory_cache_bytes, it.disk_cache_bytes) = (0, bytes))
}

async fn activate(node: &Node, name: TimelineName) -> (Timeline, ShardResidency) {
    let timeline = node.root(name).await;
    timeline.make_resident();
    quiesce().await;
    (timeline, node.store.residency(name.tenant, name.shard).unwrap())
}

/// The requests that each read of one of the image's values makes.
async fn gets_of_each(
    node: &Node,
    timeline: &Timeline,
    keys: impl Iterator<Item = &Key>,
) -> Vec<u64> {
    let mut counts = Vec::new();
    for &key in keys {
        let before = node.link.faults.lock().gets;
        assert_eq!(timeline.get(key, START).await.unwrap().value, Some(first_value(key)));
        counts.push(node.link.faults.lock().gets - before);
    }
    counts
}

#[tokio::test(start_paused = true)]
async fn a_shard_keeps_only_its_own_stripes_of_an_image_also_after_a_restart() {
    let tables = [(1, 9 * Shard::STRIPE_BLOCKS + 77), (2, 5), (3, 6 * Shard::STRIPE_BLOCKS)];
    let pages = |(object, blocks)| (0..blocks).map(move |block| Key { object, ..key(block) });
    let unstriped = (0..50).map(|block| Key { kind: 1, ..key(block) });
    let keys = Vec::from_iter(tables.into_iter().flat_map(pages).chain(unstriped));
    // Layers of several stripes, and small ones of which most have one.
    for format in in_both_formats([1_500_000, 20_000]) {
        let (world, image_bytes) = imported(&keys, format).await;
        let (disk, mut total) = (image_bytes / 2, 0);
        for shard in Shard::all(4) {
            let (name, node) = (TimelineName { shard, ..name(1) }, node_with_disk(&world, disk));
            let (_, held) = activate(&node, name).await;
            assert!(held.is_resident && held.bytes_on_disk == held.bytes, "{held:?}");
            assert!(node.store.disk_bytes() <= held.bytes + 16 * CHUNK_BYTES, "{held:?}");
            total += held.bytes;

            node.store.shed();
            let node = node.restart(disk);
            assert_eq!(node.store.residency(name.tenant, shard), Some(held));
            gets_of_each(&node, &node.root(of_tenant(2)).await, keys.iter().step_by(5)).await;
            let own = keys.iter().filter(|it| shard.holds(**it));
            let gets = gets_of_each(&node, &node.root(name).await, own).await;
            assert_eq!(gets.iter().sum::<u64>(), 0, "{shard}");
        }
        assert!(total < image_bytes * 5 / 4, "{total} of {image_bytes}");
    }
}

#[tokio::test(start_paused = true)]
async fn with_a_quarter_on_the_disk_a_read_makes_at_most_one_request() {
    let keys = Vec::from_iter((0..30_000).map(key));
    // The directories of the large layers are kept. The small ones come whole with theirs.
    for format in in_both_formats([256 << 10, 20_000]) {
        let (world, image_bytes) = imported(&keys, format).await;
        let (writer, disk) = (world.node(), image_bytes / 4);
        let written = writer.root(name(1)).await;
        let updated = Vec::from_iter(keys.iter().step_by(97).copied());
        for round in 0..4 {
            append(&written, updated.iter().map(|it| Change::Write(*it, delta(round)))).await;
            writer.own(&written).await.upload().await.unwrap();
        }
        let node = node_with_disk(&world, disk);
        let (_, held) = activate(&node, name(1)).await;
        assert!(!held.is_resident && held.bytes_on_disk == held.bytes_kept, "{held:?}");
        assert!((disk * 6 / 10..=disk * 8 / 10).contains(&held.bytes_kept), "{held:?} of {disk}");
        let totals = node.store.residency_totals();
        assert_eq!((totals.refused_shards, totals.resident_bytes), (1, held.bytes_kept));
        assert_eq!(totals.refused_bytes, held.bytes - held.bytes_kept);

        node.store.shed();
        let node = node.restart(disk);
        assert_eq!(node.store.residency(TenantId(1), Shard::WHOLE), Some(held));
        gets_of_each(&node, &node.root(of_tenant(2)).await, keys.iter().step_by(5)).await;
        let (timeline, at, mut waits) = (node.root(name(1)).await, written.ingested(), 0);
        // The other tenant has left every directory in memory.
        node.store.limit_memory(0);
        for &key in &updated {
            let before = node.link.faults.lock().gets;
            let expected = written.get(key, at).await.unwrap().value;
            assert_eq!(timeline.get(key, at).await.unwrap().value, expected);
            let gets = node.link.faults.lock().gets - before;
            assert!(gets <= 1, "{gets} for {key} in layers of {format:?}");
            waits += gets;
        }
        assert!(waits > 0);
    }
}

#[tokio::test(start_paused = true)]
async fn tenants_that_do_not_fit_get_equal_parts_and_then_stay_as_they_are() {
    const DISK_BYTES: u64 = 2 << 20;
    let world = World::new().await;
    let (writer, node) = (world.node(), node_with_disk(&world, DISK_BYTES));
    for (tenant, pages) in [(1, 7000), (2, 14_000), (3, 700)] {
        let timeline = writer.root(of_tenant(tenant)).await;
        write_pages(&timeline, 0..pages, 0).await;
        writer.own(&timeline).await.upload().await.unwrap();
    }
    quiesce().await;
    let use_all = async || {
        let mut held = Vec::new();
        for tenant in 1..=3 {
            held.push(activate(&node, of_tenant(tenant)).await.1);
        }
        held
    };
    use_all().await;
    let held = use_all().await;
    assert_eq!(Vec::from_iter(held.iter().map(|it| it.is_resident)), [false, false, true]);
    assert!(held.iter().all(|it| it.bytes_on_disk == it.bytes_kept), "{held:?}");
    assert!(held[..2].iter().all(|it| it.bytes_kept > DISK_BYTES / 5), "{held:?}");
    assert!(node.store.residency_totals().resident_bytes <= DISK_BYTES * 8 / 10);
    assert_eq!(use_all().await, held);
}

#[tokio::test(start_paused = true)]
async fn a_start_looks_for_lacking_chunks_only_once_one_was_lost() {
    let keys = Vec::from_iter((0..1000).map(key));
    let (world, _) = imported(&keys, (20_000, ClusterVersion::LARGE_TENANTS)).await;
    let node = node_with_disk(&world, 1 << 20);
    let (timeline, held) = activate(&node, name(1)).await;
    timeline.make_resident();
    assert_eq!(tokio::runtime::Handle::current().metrics().num_alive_tasks(), 0);

    let cache = node.directory.path().join("cache");
    std::fs::write(&cache, vec![0; cache.metadata().unwrap().len() as usize]).unwrap();
    gets_of_each(&node, &timeline, keys.iter().take(1)).await;
    let on_disk = || node.store.residency(TenantId(1), Shard::WHOLE).unwrap().bytes_on_disk;
    assert!(on_disk() < held.bytes);
    timeline.make_resident();
    quiesce().await;
    assert_eq!(on_disk(), held.bytes);
}

/// Two tenants of two shards share an image and a disk that cannot hold them, while they write and merge.
#[tokio::test(start_paused = true)]
async fn whatever_is_written_the_pins_fit_and_what_is_reported_as_kept_arrives() {
    const DISK_BYTES: u64 = 3 << 20;
    let keys = Vec::from_iter((0..4 * Shard::STRIPE_BLOCKS).map(key));
    let (world, _) = imported(&keys, (700_000, ClusterVersion::LARGE_TENANTS)).await;
    let (node, random) = (node_with_disk(&world, DISK_BYTES), &mut SmallRng::seed_from_u64(1));
    let mut shards = Vec::new();
    for (tenant, shard) in
        [1, 2].into_iter().flat_map(|it| Shard::all(2).map(move |shard| (it, shard)))
    {
        let (timeline, _) = activate(&node, TimelineName { shard, ..of_tenant(tenant) }).await;
        shards.push((node.own(&timeline).await, timeline, BTreeMap::new()));
    }
    for round in 0..60 {
        let (owner, timeline, written) = &mut shards[random.random_range(0..4)];
        let TimelineName { tenant, shard, .. } = timeline.name();
        let own = Vec::from_iter(keys.iter().filter(|it| shard.holds(**it)).copied());
        let chosen = Vec::from_iter(own.choose_multiple(random, 300).copied());
        append(timeline, chosen.iter().map(|it| Change::Write(*it, page(round)))).await;
        written.extend(chosen.iter().map(|it| (*it, noise(round, PAGE_BYTES))));
        owner.upload().await.unwrap();
        timeline.make_resident();
        quiesce().await;

        let held = node.store.residency(tenant, shard).unwrap();
        assert!(held.bytes_kept > 0 && held.bytes_on_disk == held.bytes_kept, "{held:?}");
        assert_eq!(held.is_resident, held.bytes_kept == held.bytes, "{held:?}");
        assert!(node.store.residency_totals().resident_bytes <= DISK_BYTES * 8 / 10);
        for &key in own.choose_multiple(random, 50) {
            let expected = written.get(&key).cloned().unwrap_or_else(|| first_value(key));
            assert_eq!(timeline.get(key, timeline.ingested()).await.unwrap().value, Some(expected));
        }
    }
    assert!(node.store.residency_totals().refused_shards > 0);
    (1..=2).for_each(|it| {
        Shard::all(2).for_each(|shard| node.store.release_shard(TenantId(it), shard))
    });
    assert_eq!(node.store.residency_totals().resident_bytes, 0);
}

#[tokio::test(start_paused = true)]
async fn old_pages_that_are_read_take_the_place_of_newer_ones_that_are_not() {
    let keys = Vec::from_iter((0..30_000).map(key));
    for format in in_both_formats([256 << 10, 20_000]) {
        let (world, image_bytes) = imported(&keys, format).await;
        // They take half of the disk, and are the last that a download would get to.
        let (disk, hot) = (image_bytes / 2, &keys[22_500..]);
        let mut node = node_with_disk(&world, disk);
        let (timeline, held) = activate(&node, name(1)).await;
        let downloaded = gets_of_each(&node, &timeline, keys[..5000].iter().step_by(5)).await;
        assert_eq!(downloaded.iter().sum::<u64>(), 0);
        gets_of_each(&node, &timeline, hot.iter().step_by(5)).await;
        drop(timeline);

        for _ in 0..2 {
            let before = node.link.faults.lock().gets;
            let (timeline, still_held) = activate(&node, name(1)).await;
            assert_eq!(still_held, held);
            assert!(node.link.faults.lock().gets - before <= 1, "only a manifest may be read");
            let gets = gets_of_each(&node, &timeline, hot.iter().step_by(5)).await;
            assert_eq!(gets.iter().sum::<u64>(), 0, "in layers of {format:?}");
            drop(timeline);
            node.store.shed();
            node = node.restart(disk);
        }
    }
}
