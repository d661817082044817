//! Resident shards: what is downloaded, what stays on the disk, and who gives way.

use std::fs;
use std::time::Duration;

use silt_base::{Shard, TenantId};
use silt_layers::{Timeline, TimelineName};

use crate::support::*;

/// These take a little over 1 MiB of the disk cache.
const PAGES: u32 = 3500;
/// Has room for one resident tenant of [`PAGES`], and not for two.
const DISK_BYTES: u64 = 2 << 20;

fn of_tenant(tenant: u128) -> TimelineName {
    TimelineName { tenant: TenantId(tenant), ..name(tenant) }
}

/// Tenants 1, 2, ... with so many pages each.
async fn world_with(sizes: &[u32]) -> World {
    let world = World::new().await;
    let node = world.node();
    for (tenant, &pages) in (1..).zip(sizes) {
        let timeline = node.root(of_tenant(tenant)).await;
        write_pages(&timeline, 0..pages, 0).await;
        node.own(&timeline).await.upload().await.unwrap();
    }
    quiesce().await;
    world
}

fn small_node(world: &World) -> Node {
    world.node_with(0, |it| (it.memory_cache_bytes, it.disk_cache_bytes) = (50_000, DISK_BYTES))
}

async fn activate(node: &Node, tenant: u128) -> Timeline {
    let timeline = node.root(of_tenant(tenant)).await;
    timeline.make_resident();
    quiesce().await;
    timeline
}

fn gets(node: &Node) -> u64 {
    node.link.faults.lock().gets
}

/// The requests, beyond those for manifests, that reading `pages` takes.
async fn gets_to_read(node: &Node, tenant: u128, pages: u32, seed: u64) -> u64 {
    let timeline = node.root(of_tenant(tenant)).await;
    let before = gets(node);
    assert_pages(&timeline, 0..pages, seed, timeline.ingested()).await;
    gets(node) - before
}

fn is_resident(node: &Node, tenant: u128) -> bool {
    node.store.residency(TenantId(tenant), Shard::WHOLE).is_some_and(|it| it.is_resident)
}

#[tokio::test(start_paused = true)]
async fn neither_reads_nor_uploads_of_others_nor_a_restart_evict_a_resident_shard() {
    let node = small_node(&world_with(&[PAGES, 4 * PAGES]).await);
    activate(&node, 1).await;
    node.store.shed();
    let node = node.restart(DISK_BYTES);

    gets_to_read(&node, 2, 4 * PAGES, 0).await;
    let other = node.root(of_tenant(2)).await;
    write_pages(&other, 0..3 * PAGES, 1).await;
    node.own(&other).await.upload().await.unwrap();
    quiesce().await;
    assert_eq!(gets_to_read(&node, 1, PAGES, 0).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_resident_shard_keeps_what_it_writes_and_merges() {
    let world = world_with(&[1, 4 * PAGES]).await;
    let node = small_node(&world);
    let timeline = activate(&node, 1).await;
    let owner = node.own(&timeline).await;
    let first = world.layers(of_tenant(1)).await;
    for start in (0..PAGES).step_by(250) {
        write_pages(&timeline, start..start + 250, 7).await;
        owner.upload().await.unwrap();
        quiesce().await;
    }
    assert!(!world.layers(of_tenant(1)).await.contains(&first[0]), "nothing was merged");
    gets_to_read(&node, 2, 4 * PAGES, 0).await;
    assert_eq!(gets_to_read(&node, 1, PAGES, 7).await, 0);
}

#[tokio::test(start_paused = true)]
async fn shards_that_do_not_fit_together_do_not_displace_each_other() {
    let node = small_node(&world_with(&[PAGES, PAGES - 300]).await);
    let (first, second) = (activate(&node, 1).await, activate(&node, 2).await);
    let before = gets(&node);
    for _ in 0..20 {
        tokio::time::sleep(Duration::from_hours(1)).await;
        first.make_resident();
        second.make_resident();
    }
    assert_eq!(gets(&node), before);
    assert!(gets_to_read(&node, 2, PAGES - 300, 0).await > 0);
    assert_eq!(gets_to_read(&node, 1, PAGES, 0).await, 0);
    assert_eq!(node.store.residency_totals().refused_shards, 1);

    tokio::time::sleep(Duration::from_hours(7)).await;
    second.make_resident();
    quiesce().await;
    assert!(!is_resident(&node, 1), "it is no longer in use");
    assert_eq!(gets_to_read(&node, 2, PAGES - 300, 0).await, 0);
}

#[tokio::test(start_paused = true)]
async fn an_image_that_tenants_share_takes_room_once() {
    let pages = (0..PAGES).map(|block| (key(block), noise(block.into(), PAGE_BYTES)));
    let node = small_node(&World::with_image(pages).await);
    for tenant in 1..=5 {
        activate(&node, tenant).await;
    }
    assert_eq!(node.store.residency_totals().resident_shards, 5);
    node.store.forget(TenantId(1)).await.unwrap();
    assert!(!is_resident(&node, 1));
    assert_eq!(gets_to_read(&node, 5, PAGES, 0).await, 0);
}

#[tokio::test(start_paused = true)]
async fn reads_renew_residency_but_do_not_begin_it_and_an_idle_shard_costs_nothing() {
    let node = small_node(&world_with(&[100, 100, 100]).await);
    let (read, _idle) = (activate(&node, 1).await, activate(&node, 2).await);
    let stray = node.root(of_tenant(3)).await;
    let before = gets(&node);
    for _ in 0..5 {
        read.stay_resident();
        stray.stay_resident();
        tokio::time::sleep(Duration::from_hours(24)).await;
        node.store.shed();
        assert_eq!(tokio::runtime::Handle::current().metrics().num_alive_tasks(), 0);
    }
    assert_eq!([1, 2, 3].map(|tenant| is_resident(&node, tenant)), [true, false, false]);
    assert_eq!(gets(&node), before);
    assert_eq!(fs::read_dir(node.directory.path().join("resident")).unwrap().count(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_standby_follows_the_manifests_and_gives_way_to_a_server_s_own_shards() {
    let world = world_with(&[PAGES / 2, PAGES]).await;
    let (writer, standby) = (world.node(), small_node(&world));
    let timeline = writer.root(of_tenant(1)).await;
    let mirror = async || {
        let timelines = vec![of_tenant(1).timeline];
        standby.store.mirror(TenantId(1), Shard::WHOLE, timelines, Some(IMAGE)).await.unwrap();
        quiesce().await;
    };
    mirror().await;
    write_pages(&timeline, PAGES / 2..PAGES, 0).await;
    writer.own(&timeline).await.upload().await.unwrap();
    quiesce().await;
    mirror().await;
    assert_eq!(gets_to_read(&standby, 1, PAGES, 0).await, 0);

    activate(&standby, 2).await;
    mirror().await;
    assert_eq!([1, 2].map(|tenant| is_resident(&standby, tenant)), [false, true]);
    assert_eq!(standby.store.residency_totals().refused_shards, 0);
}

#[tokio::test(start_paused = true)]
async fn a_download_that_failed_goes_on_at_the_next_use() {
    let node = small_node(&world_with(&[PAGES]).await);
    let timeline = node.root(of_tenant(1)).await;
    node.cut_after(10);
    timeline.make_resident();
    quiesce().await;
    let held = node.store.residency(TenantId(1), Shard::WHOLE).unwrap();
    assert!(held.bytes_on_disk < held.bytes);
    node.heal();
    timeline.stay_resident();
    quiesce().await;
    assert_eq!(gets_to_read(&node, 1, PAGES, 0).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_restart_copes_with_a_damaged_list_and_with_a_smaller_cache() {
    let node = small_node(&world_with(&[PAGES, 100, 100]).await);
    for tenant in 1..=3 {
        activate(&node, tenant).await;
    }
    node.store.shed();
    let list = node.directory.path().join(format!("resident/{}-0", TenantId(2)));
    fs::write(&list, &fs::read(&list).unwrap()[..30]).unwrap();
    let node = node.restart(DISK_BYTES / 4);
    assert_eq!([1, 2, 3].map(|tenant| is_resident(&node, tenant)), [false, false, true]);
    assert!(gets_to_read(&node, 1, PAGES, 0).await > 0);
}
