//! What a split must not lose, copy twice or count twice. The model has the random histories.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use silt_base::{Change, ErrorKind, Key, Lsn, Retention, Shard, planted};
use silt_layers::{
    Timeline, TimelineName, bytes_stored_for, collect_inherited, scrub_inherited, scrub_timeline,
};

use crate::support::*;

const PAGES: u32 = 1200;

/// Neighbours belong to different halves.
fn striped(number: u32) -> Key {
    key(number * Shard::STRIPE_BLOCKS)
}

fn half(number: u8) -> TimelineName {
    TimelineName { shard: Shard { number, count: 2 }, ..name(1) }
}

async fn write_all(timeline: &Timeline, seed: u64) -> Lsn {
    let write = |it| Change::Write(striped(it), page(seed + u64::from(it)));
    append(timeline, (0..PAGES).map(write)).await
}

async fn assert_all(world: &World, seed: u64, at: Lsn) {
    let node = world.node();
    let halves = [node.root(half(0)).await, node.root(half(1)).await];
    for number in 0..PAGES {
        let timeline = &halves[usize::from(Shard::of(striped(number), 2).number)];
        let read = timeline.get(striped(number), at).await.unwrap();
        assert_eq!(read.value, Some(noise(seed + u64::from(number), PAGE_BYTES)));
    }
}

/// Has both halves apply `retention`, and frees what they no longer need of the old shard.
async fn collect(world: &World, retention: &Retention) {
    let (node, mut reports) = (world.node(), Vec::new());
    for name in [half(0), half(1)] {
        let owner = node.own(&node.root(name).await).await;
        owner.clean(retention).await.unwrap();
        reports.push(owner.inherited().await.unwrap());
    }
    collect_inherited(&world.objects, name(1).tenant, name(1).timeline, &reports).await.unwrap();
}

async fn stored_bytes(world: &World) -> u64 {
    world.list("tenants/").await.iter().map(|object| object.size).sum()
}

#[tokio::test(start_paused = true)]
async fn a_shared_layer_counts_once_and_goes_when_both_halves_have_their_own() {
    let world = World::new().await;
    let node = world.node();
    let whole = node.root(name(1)).await;
    let head = write_all(&whole, 1).await;
    let all_from = |horizon| Retention { horizon, points: Vec::new() };
    // The survey finds no garbage, and must not keep the halves from finding each other's keys.
    node.own(&whole).await.clean(&all_from(head)).await.unwrap();
    let (layers, before) = (world.stored_bytes(name(1)).await, stored_bytes(&world).await);
    world.split_count.store(2, Relaxed);

    let TimelineName { tenant, timeline, .. } = name(1);
    let (objects, head_only) = (&world.objects, &BTreeSet::from([Lsn::MAX]));
    let used = bytes_stored_for(objects, (tenant, timeline), 2, head_only, 1 << 20).await;
    assert_eq!(used.unwrap(), layers);
    assert_eq!(scrub_inherited(objects, tenant, timeline, 2).await.unwrap().bytes, layers);
    let own = scrub_timeline(objects, half(1)).await.unwrap();
    assert_eq!((own.bytes, own.reaches), (0, head));

    collect(&world, &all_from(head)).await;
    assert_eq!(world.list("0-of-1").await, []);
    assert!(stored_bytes(&world).await < before + before / 10);
    assert_all(&world, 1, head).await;
}

#[tokio::test(start_paused = true)]
async fn a_merge_leaves_out_the_sibling_s_keys() {
    let world = World::new().await;
    let node = world.node();
    let whole = node.root(name(1)).await;
    write_all(&whole, 0).await;
    node.own(&whole).await.upload().await.unwrap();
    let before = world.stored_bytes(name(1)).await;
    world.split_count.store(2, Relaxed);

    let timeline = node.root(half(0)).await;
    let owner = node.own(&timeline).await;
    let mut rounds = 0;
    while !owner.inherited().await.unwrap().layers.is_empty() {
        rounds += 1;
        write_all(&timeline, rounds).await;
        owner.upload().await.unwrap();
        quiesce().await;
    }
    let each_round = world.stored_bytes(half(0)).await as f64 / (rounds + 1) as f64;
    assert!(each_round < 0.52 * before as f64, "{each_round} of {before} in {rounds} rounds");
}

/// The old owner uploads after the split, and the halves have nothing of that WAL.
async fn salvages_a_zombie_s_upload() -> bool {
    let world = World::new().await;
    let node = world.node();
    let whole = node.root(name(1)).await;
    let zombie = node.own(&whole).await;
    write_all(&whole, 1).await;
    zombie.upload().await.unwrap();
    world.split_count.store(2, Relaxed);
    collect(&world, &Retention::default()).await;
    let head = write_all(&whole, 2).await;
    assert_eq!(zombie.upload().await.unwrap_err().kind(), ErrorKind::Superseded);
    node.cut_after(0);
    collect(&world, &Retention::default()).await;

    let rescuer = world.node();
    for name in [half(0), half(1)] {
        let timeline = rescuer.root(name).await;
        let upload = async || rescuer.own(&timeline).await.upload().await;
        if timeline.salvage(upload().await.unwrap(), upload).await.unwrap() < head {
            return false;
        }
    }
    collect(&world, &Retention::default()).await;
    assert_eq!(world.list("0-of-1/manifests").await, []);
    assert_all(&world, 2, head).await;
    true
}

#[test]
fn what_the_old_owner_uploads_late_stays_until_both_halves_have_it() {
    let run = || {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.enable_time().start_paused(true).build().unwrap();
        runtime.block_on(salvages_a_zombie_s_upload())
    };
    assert!(run());
    assert!(!planted::with("collection-ignores-holds", run));
}

#[tokio::test(start_paused = true)]
async fn the_halves_take_over_what_only_the_old_shard_s_memory_has() {
    // With the second, the old shard's runs are uploaded as they are.
    for is_half_ahead in [true, false] {
        let world = World::new().await;
        let node = world.node();
        let whole = node.root(name(1)).await;
        let early = write_all(&whole, 1).await;
        world.split_count.store(2, Relaxed);
        let head = write_all(&whole, 2).await;

        for name in [half(0), half(1)] {
            let timeline = node.root(name).await;
            if is_half_ahead {
                write_all(&timeline, 1).await;
                node.own(&timeline).await.upload().await.unwrap();
            }
            timeline.take_over(&whole).await.unwrap();
            assert_eq!(node.own(&timeline).await.upload().await.unwrap(), head);
        }
        assert_eq!(world.list("0-of-1").await, []);
        assert_all(&world, 1, early).await;
        assert_all(&world, 2, head).await;
    }
}
