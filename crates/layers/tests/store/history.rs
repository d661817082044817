//! What cleanup keeps, what it frees, and what it leaves alone.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use silt_base::{Change, ErrorKind, Key, Lsn, Retention};

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn five_thousand_branch_points_keep_little_more_than_they_read() {
    const PAGES: u32 = 200;
    let world = World::new().await;
    let node = world.node();
    let timeline = node.root(name(1)).await;
    let owner = node.own(&timeline).await;
    let mut head = write_pages(&timeline, 0..PAGES, 0).await;
    let mut state: Vec<_> = (0..PAGES).map(|block| noise(block.into(), PAGE_BYTES)).collect();
    let (mut random, mut points) = (ChaCha8Rng::seed_from_u64(0), Vec::new());
    for _ in 0..5000 {
        let mut changes = Vec::new();
        for _ in 0..30 {
            let block = (random.random::<f64>().powi(8) * f64::from(PAGES)) as usize;
            let (key, value) = (key(block as u32), delta(random.random()));
            head += 10;
            state[block] = apply(key, Some(state[block].clone()), head, &value);
            changes.push(Change::Write(key, value));
        }
        points.push((append(&timeline, changes).await, state.clone()));
    }
    for stride in [1, 10, 10] {
        points = points.into_iter().step_by(stride).collect();
        let positions = points.iter().map(|(position, _)| *position).collect();
        owner.clean(&Retention { horizon: head, points: positions }).await.unwrap();
        let distinct: HashSet<_> =
            points.iter().flat_map(|(_, state)| state).chain(&state).collect();
        let (stored, needed) = (world.stored_bytes(name(1)).await, distinct.len() * PAGE_BYTES);
        assert!(2 * stored <= 3 * needed as u64, "{stored} bytes are stored for {needed}");
        for (at, state) in points.iter().step_by(points.len() / 50) {
            let found = timeline.scan(Key::MIN..=Key::MAX, *at, usize::MAX).await.unwrap();
            assert!(found.iter().map(|(_, value)| value).eq(state));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_position_that_was_given_up_names_the_oldest_kept_even_after_a_restart() {
    let world = World::new().await;
    let node = world.node();
    let timeline = node.root(name(1)).await;
    let mut at = Vec::new();
    for seed in 0..4 {
        at.push(write_pages(&timeline, 0..20, seed).await);
    }
    let owner = node.own(&timeline).await;
    owner.clean(&Retention { horizon: at[3], points: vec![at[1]] }).await.unwrap();
    // A retention from before, delivered late, brings nothing back.
    owner.clean(&Retention { horizon: at[0], points: vec![] }).await.unwrap();

    for timeline in [timeline, world.node().root(name(1)).await] {
        for gone in [at[0], at[1] + 1, at[2]] {
            let error = timeline.get(key(0), gone).await.unwrap_err();
            assert_eq!(error.kind(), ErrorKind::NotKept);
            assert!(error.to_string().contains(&format!("oldest kept is {}", at[1])), "{error}");
        }
        assert_pages(&timeline, 0..20, 1, at[1]).await;
        assert_pages(&timeline, 0..20, 3, at[3]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_image_below_the_horizon_stays_for_the_deltas_above_it() {
    let node = World::new().await.node();
    let timeline = node.root(name(1)).await;
    let owner = node.own(&timeline).await;
    write_pages(&timeline, 0..20, 1).await;
    let horizon = write_pages(&timeline, 0..20, 2).await;
    owner.upload().await.unwrap();
    let head = append(&timeline, [Change::Write(key(0), delta(0))]).await;
    let cleaned = owner.clean(&Retention { horizon, points: vec![] }).await.unwrap();
    assert!(cleaned.stored_bytes_after < cleaned.stored_bytes_before);
    let expected = apply(key(0), Some(noise(2, PAGE_BYTES)), head, &delta(0));
    assert_eq!(timeline.get(key(0), head).await.unwrap().value, Some(expected));
}

#[tokio::test(start_paused = true)]
async fn a_deleted_parent_keeps_only_what_a_child_reads_though_nobody_has_it_open() {
    let world = World::new().await;
    let node = world.node();
    let parent = node.root(name(1)).await;
    write_pages(&parent, 0..100, 1).await;
    let fork = write_pages(&parent, 0..100, 2).await;
    write_pages(&parent, 0..300, 3).await;
    let retention = Retention { horizon: Lsn::MAX, points: vec![fork] };
    node.own(&parent).await.clean(&retention).await.unwrap();
    assert!(world.stored_bytes(name(1)).await < 110 * PAGE_BYTES as u64);

    let later = world.node();
    let child = later.fork(name(2), &later.root(name(1)).await, fork).await;
    assert_pages(&child, 0..100, 2, fork).await;
}

#[tokio::test(start_paused = true)]
async fn an_end_that_is_given_up_is_freed_and_refused_and_all_before_it_stays() {
    let world = World::new().await;
    let node = world.node();
    let timeline = node.root(name(1)).await;
    let first = write_pages(&timeline, 0..50, 1).await;
    let last = write_pages(&timeline, 0..50, 2).await;
    let head = write_pages(&timeline, 0..600, 3).await;
    node.own(&timeline).await.give_up_after(last).await.unwrap();

    let successor = world.node();
    let reopened = successor.root(name(1)).await;
    let all = Retention { horizon: START, points: vec![] };
    successor.own(&reopened).await.clean(&all).await.unwrap();
    assert!(world.stored_bytes(name(1)).await < 130 * PAGE_BYTES as u64);
    for timeline in [timeline, reopened, world.node().root(name(1)).await] {
        assert_pages(&timeline, 0..50, 1, first).await;
        assert_pages(&timeline, 0..50, 2, last).await;
        assert_eq!(timeline.get(key(0), head).await.unwrap_err().kind(), ErrorKind::NotKept);
    }
}

#[tokio::test(start_paused = true)]
async fn erased_keys_are_freed_and_inherited_ones_stay_hidden() {
    let world = World::with_image([(key(5), noise(0, 9))]).await;
    let node = world.node();
    let timeline = node.root(name(1)).await;
    let owner = node.own(&timeline).await;
    let horizon = write_pages(&timeline, 10..1000, 0).await;
    owner.clean(&Retention { horizon, points: vec![] }).await.unwrap();
    let erasures = [key(0)..=key(499), key(500)..=key(998)];
    let horizon = append(&timeline, erasures.map(Change::Erase)).await;
    owner.clean(&Retention { horizon, points: vec![] }).await.unwrap();

    assert!(world.stored_bytes(name(1)).await < 2 * PAGE_BYTES as u64);
    let found = timeline.scan(Key::MIN..=Key::MAX, horizon, 9).await.unwrap();
    assert_eq!(found, [(key(999), noise(999, PAGE_BYTES))]);
}

#[tokio::test(start_paused = true)]
async fn little_garbage_is_neither_read_nor_rewritten() {
    let world = World::new().await;
    let node = world.node();
    let timeline = node.root(name(1)).await;
    let owner = node.own(&timeline).await;
    let point = write_pages(&timeline, 0..2000, 0).await;
    let horizon = write_pages(&timeline, 0..50, 1).await;
    owner.clean(&Retention { horizon, points: vec![point] }).await.unwrap();
    let (layers, gets) = (world.layers(name(1)).await, node.link.faults.lock().gets);

    let horizon = write_pages(&timeline, 0..50, 2).await;
    owner.clean(&Retention { horizon, points: vec![] }).await.unwrap();
    assert_eq!(node.link.faults.lock().gets, gets);
    let now = world.layers(name(1)).await;
    assert!(layers.iter().all(|layer| now.contains(layer)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn reads_do_not_race_with_merges_and_cleanup() {
    let world = World::new().await;
    let node = world.node_with(0, |options| {
        (options.memory_cache_bytes, options.disk_cache_bytes) = (30_000, 30_000);
        (options.background_threads, options.tuning.merge_width) = (2, 2);
    });
    let timeline = node.root(name(1)).await;
    let owner = node.own(&timeline).await;
    let point = write_pages(&timeline, 0..100, 0).await;
    owner.upload().await.unwrap();
    let is_done = Arc::new(AtomicBool::new(false));
    let readers = [timeline.clone(), timeline.clone(), world.node().root(name(1)).await];
    let readers = readers.map(|timeline| {
        let is_done = is_done.clone();
        tokio::spawn(async move {
            while !is_done.load(Relaxed) {
                assert_pages(&timeline, 0..100, 0, point).await;
                let head = timeline.ingested();
                match timeline.get(key(0), head).await {
                    Ok(read) => assert_eq!(read.value, Some(noise(head.since(point), PAGE_BYTES))),
                    Err(error) => assert_eq!(error.kind(), ErrorKind::NotKept),
                }
                tokio::task::yield_now().await;
            }
        })
    });
    for round in 1..=100 {
        let horizon = write_pages(&timeline, 0..100, 1000 * round).await;
        owner.upload().await.unwrap();
        if round % 3 == 0 {
            owner.clean(&Retention { horizon, points: vec![point] }).await.unwrap();
        }
    }
    is_done.store(true, Relaxed);
    futures::future::try_join_all(readers).await.unwrap();
}
