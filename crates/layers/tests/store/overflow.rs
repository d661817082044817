//! A reader that spills to object storage, because no catalog can make it an owner.

use silt_base::{Change, ErrorKind, Lsn};
use silt_layers::{Timeline, scrub_timeline};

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
async fn what_another_owner_has_swept_is_ingested_again_and_never_listed() {
    for becomes_owner in [false, true] {
        let world = World::new().await;
        let (node, timeline, head) = overflowing(&world).await;
        let other = world.node();
        assert_eq!(other.own(&other.root(name(1)).await).await.upload().await, Ok(START));

        if becomes_owner {
            assert!(node.own(&timeline).await.upload().await.unwrap() < head);
        }
        let read = timeline.scan(key(0)..=key(PAGES), head, PAGES as usize).await.map(drop);
        assert_eq!(read.unwrap_err().kind(), ErrorKind::Unavailable);
        assert!(timeline.ingested() < head);
        assert_eq!(scrub_timeline(&world.objects, name(1)).await.unwrap().problems, [""; 0]);
    }
}
