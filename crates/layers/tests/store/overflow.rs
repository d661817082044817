//! A reader that spills to object storage, because no catalog can make it an owner.

use object_store::ObjectStoreExt;
use silt_base::{Change, ErrorKind, Lsn};
use silt_layers::{Batch, Timeline, scrub_timeline};

use crate::support::*;

const SPILL_BYTES: u64 = 512 << 10;
const ROUNDS: u32 = 80;
const PAGES_PER_ROUND: u32 = 100;
const PAGES: u32 = ROUNDS * PAGES_PER_ROUND;

/// Ingests four times what the disk may hold, in more runs than a timeline may have.
async fn overflowing(world: &World) -> (Node, Timeline, Lsn) {
    let node = world.node_with(0, |options| {
        options.spill_bytes = SPILL_BYTES;
        (options.memory_cache_bytes, options.disk_cache_bytes) = (100_000, 0);
    });
    let timeline = node.root(name(1)).await;
    timeline.allow_overflow(true);
    for round in 0..ROUNDS {
        write_pages(&timeline, round * PAGES_PER_ROUND..(round + 1) * PAGES_PER_ROUND, 0).await;
        timeline.flush().await.unwrap();
    }
    quiesce().await;
    let head = timeline.ingested();
    (node, timeline, head)
}

#[tokio::test(start_paused = true)]
async fn it_is_uploaded_afresh_and_swept_once_the_reader_becomes_the_owner() {
    let world = World::new().await;
    let (node, timeline, before) = overflowing(&world).await;
    let mut draft = timeline.draft(before, before + 10, &[]).await.unwrap();
    for block in PAGES..2 * PAGES {
        draft.add(&[Change::Write(key(block), page(block.into()))]).await.unwrap();
    }
    draft.commit().await.unwrap();
    assert_pages(&timeline, 0..2 * PAGES, 0, before + 10).await;
    assert!(world.list("manifests").await.len() == 1, "only the image has a manifest");

    assert_eq!(node.own(&timeline).await.upload().await, Ok(before + 10));
    assert_eq!(world.list("layers/0.0-").await.len(), world.list("images").await.len() - 1);
    assert_eq!(scrub_timeline(&world.objects, name(1)).await.unwrap().problems, [""; 0]);
    assert_pages(&world.node().root(name(1)).await, 0..2 * PAGES, 0, before + 10).await;
}

#[tokio::test(start_paused = true)]
async fn another_owner_sweeps_it_only_once_it_has_uploaded_as_much() {
    let world = World::new().await;
    let (_node, timeline, head) = overflowing(&world).await;
    let other = world.node();
    let behind = other.root(name(1)).await;
    let owner = other.own(&behind).await;
    assert_eq!(owner.upload().await, Ok(START));
    assert_pages(&timeline, 0..PAGES, 0, head).await;

    assert_eq!(write_pages(&behind, 0..PAGES, 0).await, head);
    owner.upload().await.unwrap();
    assert_eq!(world.list("-upto-").await, []);
}

#[tokio::test(start_paused = true)]
async fn what_another_owner_has_swept_is_ingested_again_and_never_listed() {
    for becomes_owner in [false, true] {
        let world = World::new().await;
        let (node, timeline, head) = overflowing(&world).await;
        let other = world.node();
        assert_eq!(other.own(&other.root(name(1)).await).await.upload().await, Ok(START));
        // An earlier release knows no holds.
        for object in world.layers(name(1)).await {
            world.objects.delete(&object.location).await.unwrap();
        }

        if becomes_owner {
            assert!(node.own(&timeline).await.upload().await.unwrap() < head);
        }
        let read = timeline.scan(key(0)..=key(PAGES), head, PAGES as usize).await.map(drop);
        assert_eq!(read.unwrap_err().kind(), ErrorKind::Unavailable);
        assert!(timeline.ingested() < head);
        assert_eq!(scrub_timeline(&world.objects, name(1)).await.unwrap().problems, [""; 0]);
    }
}

/// Returns whether the timeline took a round's pages.
async fn takes_more(timeline: &Timeline) -> bool {
    let mut batch = Batch::new(timeline.ingested());
    for block in 0..PAGES_PER_ROUND {
        batch.push(batch.end() + 10, Change::Write(key(block), page(batch.end().0)));
    }
    timeline.append(&batch).await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn a_store_that_takes_no_puts_stops_only_the_heavy_writers_and_only_for_so_long() {
    let node = World::new().await.node_with(0, |options| {
        (options.spill_bytes, options.unflushed_bytes) = (4 * SPILL_BYTES, 200_000);
    });
    let light = node.root(name(1)).await;
    let heavy = [node.root(name(2)).await, node.root(name(3)).await];
    node.link.faults.lock().is_read_only = true;
    for timeline in heavy.iter().cycle().take(100) {
        timeline.allow_overflow(true);
        for _ in 0..5 {
            takes_more(timeline).await;
        }
    }
    for _ in 0..4 {
        assert!(takes_more(&light).await, "the heavy writers hold the memory or the disk");
    }
    assert_eq!(light.flush().await, Ok(()));

    node.link.faults.lock().is_read_only = false;
    quiesce().await;
    while heavy[0].backlog().spilled_bytes < 8 * SPILL_BYTES {
        assert!(takes_more(&heavy[0]).await, "it does not overflow again");
    }
}

#[tokio::test(start_paused = true)]
async fn it_is_deleted_once_it_is_merged_or_its_timeline_is_closed() {
    let world = World::new().await;
    let (_node, timeline, _) = overflowing(&world).await;
    let (stored, needed) = (world.stored_bytes(name(1)).await, timeline.backlog().spilled_bytes);
    assert!((1..=needed).contains(&stored), "{stored} bytes are stored for {needed}");
    drop(timeline);
    quiesce().await;
    assert_eq!(world.stored_bytes(name(1)).await, 0);
}
