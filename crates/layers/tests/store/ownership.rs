//! Uploads, generations and zombies.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::FutureExt;
use futures::future::ready;
use silt_base::{Change, Error, ErrorKind, Generation, Lsn, Retention};
use silt_layers::{Confirm, delete_timeline};

use crate::support::*;

fn only(horizon: Lsn) -> Retention {
    Retention { horizon, points: Vec::new() }
}

#[tokio::test(start_paused = true)]
async fn a_failed_flush_does_not_advance_the_uploaded_position() {
    let world = World::new().await;
    let node = world.node();
    let timeline = node.root(name(1)).await;
    let owner = node.own(&timeline).await;
    let spill = node.directory.path().join("spill");
    fs::write(&spill, "in the way of the directory").unwrap();
    let head = write_pages(&timeline, 0..10, 0).await;
    assert!(owner.upload().await.is_err());
    assert_eq!(world.node().root(name(1)).await.ingested(), START);
    assert_pages(&timeline, 0..10, 0, head).await;

    fs::remove_file(spill).unwrap();
    assert_eq!(owner.upload().await, Ok(head));
    assert_pages(&world.node().root(name(1)).await, 0..10, 0, head).await;
}

#[tokio::test(start_paused = true)]
async fn a_crash_at_any_step_of_upload_and_cleanup_loses_nothing_and_leaks_nothing() {
    let (cold, warm) = (crash_at_each_step(without_caches).await, crash_at_each_step(|_| ()).await);
    assert!(cold > 40 && warm > 20, "the sweeps covered only {cold} and {warm} steps");
}

/// Returns how many steps there were.
async fn crash_at_each_step(adjust: fn(&mut silt_layers::Options)) -> u64 {
    let mut steps = 0;
    loop {
        let world = World::new().await;
        let node = world.node_with(0, adjust);
        let timeline = node.root(name(1)).await;
        let owner = node.own(&timeline).await;
        let point = write_pages(&timeline, 0..150, 1).await;
        let safe = write_pages(&timeline, 0..150, 2).await;
        assert_eq!(owner.upload().await, Ok(safe));
        let head = write_pages(&timeline, 0..150, 3).await;
        let retention = Retention { horizon: head, points: vec![point] };
        node.cut_after(steps);
        let uploaded = owner.upload().await.unwrap_or(safe);
        let _ = owner.clean(&retention).await;
        let survived = node.link.faults.lock().steps_left != Some(0);
        node.cut_after(0);

        let successor = world.node();
        let timeline = successor.root(name(1)).await;
        let owner = successor.own(&timeline).await;
        assert!(timeline.ingested() >= uploaded);
        if timeline.ingested() < head {
            write_pages(&timeline, 0..150, 3).await;
        }
        let listed = owner.clean(&retention).await.unwrap().stored_bytes_after;
        assert_eq!(world.stored_bytes(name(1)).await, listed);
        assert_eq!(world.list("tenants").await.len(), world.layers(name(1)).await.len() + 1);
        let reopened = world.node().root(name(1)).await;
        assert_pages(&reopened, 0..150, 1, point).await;
        assert_pages(&reopened, 0..150, 3, head).await;
        if survived {
            return steps;
        }
        steps += 1;
    }
}

#[tokio::test(start_paused = true)]
async fn a_zombie_deletes_nothing_and_lets_no_log_be_trimmed() {
    let world = World::new().await;
    let (old, new) = (world.node(), world.node());
    let zombie = old.root(name(1)).await;
    let deposed = old.own(&zombie).await;
    let early = write_pages(&zombie, 0..50, 1).await;
    deposed.upload().await.unwrap();
    let timeline = new.root(name(1)).await;
    let owner = new.own(&timeline).await;

    let before = world.list("tenants").await;
    let head = write_pages(&zombie, 0..50, 2).await;
    assert_eq!(deposed.clean(&only(head)).await.unwrap_err().kind(), ErrorKind::Superseded);
    assert_eq!(deposed.upload().await.unwrap_err().kind(), ErrorKind::Superseded);
    assert!(zombie.owner().is_none());
    let after = world.list("tenants").await;
    assert!(before.iter().all(|object| after.contains(object)) && after.len() > before.len());
    assert_pages(&timeline, 0..50, 1, early).await;

    // The owner outranks what the zombie added, and the zombie notices rather than go stale.
    assert_eq!(owner.upload().await, Ok(early));
    assert_eq!(zombie.backlog().spilled_bytes, 0);
    assert_eq!(zombie.refresh().await, Ok(head));
    assert!(zombie.backlog().spilled_bytes > 0 && !zombie.is_uploaded());
    assert_pages(&zombie, 0..50, 1, early).await;
    assert_pages(&zombie, 0..50, 2, head).await;

    // The owner collects it once it has uploaded as much.
    write_pages(&timeline, 0..50, 2).await;
    assert_eq!(owner.upload().await, Ok(head));
    let left = world.list("tenants").await;
    assert!(after.iter().all(|object| before.contains(object) || !left.contains(object)));
    assert_eq!(left.len(), world.layers(name(1)).await.len() + 1);
}

#[tokio::test(start_paused = true)]
async fn an_idle_owner_asks_the_catalog_again_and_outranks_its_predecessors() {
    let world = World::new().await;
    let nodes = [(); 3].map(|()| world.node());
    let first = nodes[0].root(name(1)).await;
    let first_owner = nodes[0].own(&first).await;
    assert_eq!(first_owner.upload().await, Ok(START));
    let second_owner = nodes[1].own(&nodes[1].root(name(1)).await).await;
    let head = write_pages(&first, 0..9, 0).await;
    first_owner.upload().await.unwrap_err();

    // The third starts from the first's last manifest, and then the second writes an emptier one.
    let third_owner = nodes[2].own(&nodes[2].root(name(1)).await).await;
    assert_eq!(third_owner.upload().await, Ok(head));
    second_owner.upload().await.unwrap_err();
    let fourth = nodes[0].root(name(1)).await;
    assert_pages(&fourth, 0..9, 0, head).await;

    nodes[0].own(&fourth).await;
    assert_eq!(third_owner.upload().await.unwrap_err().kind(), ErrorKind::Superseded);
}

#[tokio::test(start_paused = true)]
async fn a_reader_reloads_when_the_owner_deletes_a_layer_under_it() {
    let world = World::new().await;
    let node = world.node();
    let timeline = node.root(name(1)).await;
    let owner = node.own(&timeline).await;
    let gone = write_pages(&timeline, 0..50, 1).await;
    let horizon = write_pages(&timeline, 0..50, 2).await;
    owner.upload().await.unwrap();
    let readers = [world.node().root(name(1)).await, world.node().root(name(1)).await];
    owner.clean(&only(horizon)).await.unwrap();

    assert_pages(&readers[0], 0..50, 2, horizon).await;
    assert_eq!(readers[1].get(key(0), gone).await.unwrap_err().kind(), ErrorKind::NotKept);
}

#[tokio::test(start_paused = true)]
async fn a_missing_manifest_is_damage_unless_the_timeline_was_reclaimed_meanwhile() {
    let world = World::new().await;
    let node = world.node();
    let timeline = node.root(name(1)).await;
    write_pages(&timeline, 0..10, 1).await;
    let uploaded = node.own(&timeline).await.upload().await.unwrap();
    delete_timeline(&world.objects, name(1)).await.unwrap();
    assert_eq!(world.list("tenants").await, []);

    let reclaimed = Err(Error::not_found("the timeline was deleted"));
    for (word, expected) in [(Ok(()), ErrorKind::Damaged), (reclaimed, ErrorKind::NotFound)] {
        let confirm: Confirm = Arc::new(move |_, _| ready(word.clone()).boxed());
        let late = world.node().root(name(1)).await;
        let failure = late.own(Generation(2), uploaded, confirm).await.err();
        assert_eq!(failure.map(|error| error.kind()), Some(expected));
    }
}

#[tokio::test(start_paused = true)]
async fn a_generation_serves_a_reopened_timeline_only_once_its_earlier_owner_is_gone() {
    let world = World::new().await;
    let node = world.node();
    let closed = node.root(name(1)).await;
    write_pages(&closed, 0..9, 1).await;
    let earlier = node.own(&closed).await;
    earlier.upload().await.unwrap();
    let reopened = node.root(name(1)).await;
    assert_eq!(node.own_again(&reopened).await.err().unwrap().kind(), ErrorKind::Superseded);

    drop((closed, earlier));
    let owner = node.own_again(&reopened).await.unwrap();
    let head = write_pages(&reopened, 0..9, 2).await;
    let listed = owner.clean(&only(head)).await.unwrap().stored_bytes_after;
    assert_eq!(world.stored_bytes(name(1)).await, listed);
    assert_pages(&world.node().root(name(1)).await, 0..9, 2, head).await;
}

#[tokio::test(start_paused = true)]
async fn a_timeline_deleted_under_its_cleanup_is_not_reported_as_damaged() {
    let world = World::new().await;
    let node = world.node_with(0, without_caches);
    let timeline = node.root(name(1)).await;
    let owner = node.own(&timeline).await;
    let head = write_pages(&timeline, 0..50, 1).await;
    owner.upload().await.unwrap();
    delete_timeline(&world.objects, name(1)).await.unwrap();
    assert_eq!(owner.clean(&only(head)).await.unwrap_err().kind(), ErrorKind::Unavailable);
}

#[tokio::test(start_paused = true)]
async fn an_owner_merges_but_deletes_nothing_while_the_catalog_is_silent() {
    let world = World::new().await;
    let node = world.node();
    let (timeline, is_silent) = (node.root(name(1)).await, Arc::new(AtomicBool::new(true)));
    let silence = is_silent.clone();
    let confirm: Confirm = Arc::new(move |_, _| {
        let word = if silence.load(Relaxed) { Err(Error::unavailable("silence")) } else { Ok(()) };
        ready(word).boxed()
    });
    let owner = timeline.own(Generation(1), START, confirm).await.unwrap();
    let mut objects = Vec::new();
    // Ingest would wait at 64 runs.
    for seed in 0..100 {
        write_pages(&timeline, 0..10, seed).await;
        assert_eq!(owner.upload().await.unwrap_err().kind(), ErrorKind::Unavailable);
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        let before = std::mem::replace(&mut objects, world.list("tenants").await);
        assert!(before.iter().all(|object| objects.contains(object)));
    }
    assert!(timeline.backlog().runs < 20);

    is_silent.store(false, Relaxed);
    quiesce().await;
    assert_eq!(owner.upload().await, Ok(timeline.ingested()));
    assert!(world.list("tenants").await.len() < 20);
    assert_pages(&world.node().root(name(1)).await, 0..10, 99, timeline.ingested()).await;
}

/// Its copy is the last one if the acceptors are lost.
#[tokio::test(start_paused = true)]
async fn a_reader_that_becomes_the_owner_keeps_all_that_it_has_ingested() {
    for is_flushed in [false, true] {
        let world = World::new().await;
        let (first, second) = (world.node(), world.node());
        let (former, reader) = (first.root(name(1)).await, second.root(name(1)).await);
        let step = |seed| [Change::Write(key(0), delta(seed))];
        for timeline in [&former, &reader] {
            write_pages(timeline, 0..150, 1).await;
            append(timeline, step(0)).await;
        }
        first.own(&former).await.upload().await.unwrap();
        let mut expected = Vec::new();
        for seed in 1..100 {
            append(&reader, step(seed)).await;
            append(&reader, [Change::Erase(key(seed as u32)..=key(seed as u32))]).await;
            let at = write_pages(&reader, 100..150, seed).await;
            for block in [0, seed as u32, 100] {
                expected.push((key(block), at, reader.get(key(block), at).await.unwrap().value));
            }
            if is_flushed && seed % 40 == 0 {
                reader.flush().await.unwrap();
            }
        }
        let head = reader.ingested();
        reader.skip_ahead().await.unwrap();
        assert_eq!(second.own(&reader).await.upload().await, Ok(head));
        let reopened = world.node().root(name(1)).await;
        for (key, at, value) in expected {
            assert_eq!(reopened.get(key, at).await.unwrap().value, value, "{key} at {at}");
        }
    }
}
