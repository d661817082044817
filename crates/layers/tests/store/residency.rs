//! Resident shards: what is downloaded, what stays on the disk, and who gives way.

use std::fs;
use std::time::Duration;

use object_store::ObjectStoreExt;
use silt_base::{Shard, TenantId};
use silt_layers::{Timeline, TimelineName, delete_timeline};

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

    standby.own(&standby.root(of_tenant(1)).await).await;
    assert_eq!(standby.store.residency_totals().refused_shards, 1, "an owner is no standby");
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

#[tokio::test(start_paused = true)]
async fn an_active_shard_s_timelines_reopen_while_object_storage_is_down() {
    let node = small_node(&world_with(&[100]).await);
    let parent = activate(&node, 1).await;
    let (name, fork) = (TimelineName { tenant: TenantId(1), ..name(9) }, parent.ingested());
    let child = node.fork(name, &parent, fork).await;
    let uploaded = write_pages(&child, 0..50, 1).await;
    node.own(&child).await.upload().await.unwrap();
    write_pages(&child, 0..50, 2).await;
    node.lose_catalog();
    child.owner().unwrap().upload().await.unwrap_err();
    drop((parent, child));
    quiesce().await;

    node.cut_after(0);
    let child = node.fork(name, &node.root(of_tenant(1)).await, fork).await;
    assert_eq!(child.ingested(), uploaded, "only a confirmed manifest is remembered");
    assert_pages(&child, 0..50, 1, uploaded).await;
    assert_pages(&child, 50..100, 0, uploaded).await;

    drop(child);
    node.store.forget_manifests();
    assert!(node.store.image(IMAGE).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_timeline_that_reopens_behind_another_owner_refuses_later_reads_and_catches_up() {
    let world = world_with(&[100]).await;
    let (node, successor) = (small_node(&world), world.node());
    let before = activate(&node, 1).await.ingested();
    let moved = successor.root(of_tenant(1)).await;
    let after = write_pages(&moved, 0..100, 1).await;
    successor.own(&moved).await.upload().await.unwrap();

    node.cut_after(0);
    let cut_off = node.root(of_tenant(1)).await;
    assert_pages(&cut_off, 0..100, 0, before).await;
    assert!(cut_off.get(key(0), after).await.is_err_and(|error| error.is_retryable()));
    drop(cut_off);
    node.heal();
    let timeline = node.root(of_tenant(1)).await;
    quiesce().await;
    assert_pages(&timeline, 0..100, 1, after).await;
}

#[tokio::test(start_paused = true)]
async fn a_cache_that_shrinks_for_a_neighbour_on_the_disk_keeps_resident_shards() {
    let node = world_with(&[PAGES / 4, 4 * PAGES]).await.node_with(0, |options| {
        (options.memory_cache_bytes, options.disk_cache_bytes) = (50_000, DISK_BYTES);
        options.free_bytes = |it| Some(if it.join("full").exists() { 0 } else { 1 << 40 });
    });
    gets_to_read(&node, 2, PAGES * 5 / 4, 0).await;
    activate(&node, 1).await;
    fs::write(node.directory.path().join("full"), "").unwrap();
    node.store.shed();
    assert!(node.store.disk_bytes() <= DISK_BYTES / 2);
    assert_eq!(gets_to_read(&node, 1, PAGES / 4, 0).await, 0);
}

#[tokio::test(start_paused = true)]
async fn deleted_timelines_do_not_fill_the_disk() {
    let node = world_with(&[PAGES / 4; 4]).await.node();
    let mut sizes = Vec::new();
    for tenant in 1..=4 {
        let TimelineName { tenant, timeline, .. } = activate(&node, tenant).await.name();
        node.store.release_timeline(tenant, timeline);
        node.store.shed();
        sizes.push(node.store.disk_bytes());
    }
    assert!(sizes[3] < sizes[0] * 5 / 4, "{sizes:?}");
}

#[tokio::test(start_paused = true)]
async fn a_shard_gives_up_its_unused_branches_before_its_place() {
    let node = small_node(&world_with(&[PAGES / 2]).await);
    let main = activate(&node, 1).await;
    for number in 10..14 {
        let name = TimelineName { tenant: TenantId(1), ..name(number) };
        let branch = node.fork(name, &main, main.ingested()).await;
        branch.make_resident();
        write_pages(&branch, 0..PAGES / 2, 1).await;
        node.own(&branch).await.upload().await.unwrap();
        tokio::time::sleep(Duration::from_hours(7)).await;
        assert!(is_resident(&node, 1), "with branch {number}");
    }
}

fn lacking_bytes(node: &Node) -> u64 {
    let held = node.store.residency(TenantId(1), Shard::WHOLE).unwrap();
    held.bytes - held.bytes_on_disk
}

#[tokio::test(start_paused = true)]
async fn a_download_ends_if_listed_layers_were_merged_or_purged_and_not_if_lost() {
    for fate in ["merged", "purged", "lost"] {
        let world = world_with(&[100]).await;
        let (writer, node) = (world.node(), small_node(&world));
        let main = activate(&node, 1).await;
        let written = writer.fork(name(9), &writer.root(name(1)).await, main.ingested()).await;
        let owner = writer.own(&written).await;
        write_pages(&written, 0..100, 1).await;
        owner.upload().await.unwrap();
        let listed = world.layers(name(9)).await.remove(0);
        let fork = node.fork(name(9), &main, main.ingested()).await;
        node.cut_after(0);
        fork.make_resident();
        quiesce().await;
        node.heal();

        match fate {
            "purged" => delete_timeline(&world.objects, name(9)).await.unwrap(),
            "lost" => world.objects.delete(&listed.location).await.unwrap(),
            _ => {
                while world.layers(name(9)).await.contains(&listed) {
                    write_pages(&written, 0..100, 2).await;
                    owner.upload().await.unwrap();
                    quiesce().await;
                }
            }
        }
        main.make_resident();
        quiesce().await;
        // Another server may have the last copy of a lost one, and must keep the shard.
        assert_eq!(lacking_bytes(&node) > 0, fate == "lost", "{fate}");
        let held = node.store.residency(TenantId(1), Shard::WHOLE).unwrap();
        assert_eq!(held.timelines.contains(&name(9).timeline), fate != "purged", "{fate}");
        let reopened = node.fork(name(9), &main, main.ingested()).await;
        quiesce().await;
        let before = gets(&node);
        if fate == "merged" {
            assert_pages(&reopened, 0..100, 2, written.ingested()).await;
        }
        quiesce().await;
        assert_eq!(gets(&node), before, "{fate}");
    }
}

#[tokio::test(start_paused = true)]
async fn work_under_way_does_not_make_a_deleted_timeline_resident_again() {
    let node = small_node(&world_with(&[100]).await);
    let main = activate(&node, 1).await;
    let fork = node.fork(name(9), &main, main.ingested()).await;
    let owner = node.own(&fork).await;
    write_pages(&fork, 0..100, 1).await;
    node.store.release_timeline(TenantId(1), name(9).timeline);
    owner.upload().await.unwrap();
    node.store.mirror(TenantId(1), Shard::WHOLE, vec![name(9).timeline], None).await.unwrap();
    let held = node.store.residency(TenantId(1), Shard::WHOLE).unwrap();
    assert_eq!(held.timelines, [name(1).timeline]);
}
