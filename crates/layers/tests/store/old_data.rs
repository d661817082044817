//! Recorded objects in the formats that a cluster writes only for gigabytes of data, and that the
//! archives of releases therefore lack: manifests in parts, and merges that have sections left.

use std::sync::Arc;

use bytes::Bytes;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use silt_base::{Change, Lsn, Value};
use silt_layers::{Owner, Timeline, scrub_timeline};

use crate::support::*;

const VERSION_9: &[u8] = include_bytes!("version-9.objects");
const PAGES: u32 = 12;
/// So many uploads make a merge due.
const ROUNDS: u32 = 6;
/// The merge's owner dies after so many steps of requests, between two sections.
const MERGE_STEPS: u64 = 60;

/// Unlike [`noise`], this depends on no library's version.
fn contents(round: u32, block: u32) -> Bytes {
    format!("round {round} of block {block}").into()
}

/// Each page takes a layer.
async fn own(world: &World) -> (Node, Timeline, Owner) {
    let node = world.node_with(0, |it| {
        (it.tuning.layer_bytes, it.tuning.block_bytes) = (1, 1);
        (it.tuning.section_layers, it.tuning.part_layers) = (1000, 4);
    });
    let timeline = node.root(name(1)).await;
    let owner = node.own(&timeline).await;
    (node, timeline, owner)
}

async fn assert_history(world: &World) {
    let reader = world.node().root(name(1)).await;
    for (round, block) in (0..ROUNDS).flat_map(|round| (0..PAGES).map(move |it| (round, it))) {
        let end: Lsn = START + u64::from(10 * PAGES * (round + 1));
        assert_eq!(reader.get(key(block), end).await.unwrap().value, Some(contents(round, block)));
    }
    assert_eq!(scrub_timeline(&world.objects, name(1)).await.unwrap().problems, [""; 0]);
}

async fn read_and_finish(recording: &[u8]) {
    let mut world = World::new().await;
    world.objects = Arc::new(InMemory::new());
    for (path, bytes) in postcard::from_bytes::<Vec<(&str, Vec<u8>)>>(recording).unwrap() {
        world.objects.put(&path.into(), bytes.into()).await.unwrap();
    }
    assert_history(&world).await;

    world.skip_generation(name(1));
    let (_node, timeline, owner) = own(&world).await;
    owner.upload().await.unwrap();
    quiesce().await;
    assert_eq!(timeline.backlog().runs, 1);
    assert_history(&world).await;
}

#[tokio::test(start_paused = true)]
async fn a_merge_that_version_9_left_in_a_manifest_with_parts_is_read_and_finished() {
    read_and_finish(VERSION_9).await;
}

/// To keep the recording of a new cluster version, name a file in `RECORD_TO`.
#[tokio::test(start_paused = true)]
async fn so_is_one_that_is_recorded_today() {
    let world = World::new().await;
    let (node, timeline, owner) = own(&world).await;
    for round in 0..ROUNDS {
        let write = |block| Change::Write(key(block), Value::Image(contents(round, block)));
        append(&timeline, (0..PAGES).map(write)).await;
        owner.upload().await.unwrap();
    }
    node.cut_after(MERGE_STEPS);
    quiesce().await;
    let mut objects = Vec::new();
    for object in world.list("").await {
        let bytes = world.objects.get(&object.location).await.unwrap().bytes().await.unwrap();
        objects.push((object.location.to_string(), bytes.to_vec()));
    }
    let recording = postcard::to_stdvec(&objects).unwrap();
    if let Ok(path) = std::env::var("RECORD_TO") {
        std::fs::write(path, &recording).unwrap();
    }
    read_and_finish(&recording).await;
}
