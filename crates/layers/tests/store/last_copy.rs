//! What a reader has ingested beyond the owner's manifest may be the last copy of that WAL.

use std::ops::Range;

use object_store::ObjectStoreExt;
use silt_base::{Change, ErrorKind, Lsn, planted};
use silt_layers::{Options, Timeline, is_stored_beyond};

use crate::support::*;

const SHARED: Range<u32> = 0..150;

/// A reader that has ingested `SHARED`, all of which another node has since uploaded.
async fn reader(world: &World, adjust: impl FnOnce(&mut Options)) -> (Node, Timeline) {
    let (first, second) = (world.node(), world.node_with(0, adjust));
    let (former, reader) = (first.root(name(1)).await, second.root(name(1)).await);
    for timeline in [&former, &reader] {
        write_pages(timeline, SHARED, 1).await;
    }
    first.own(&former).await.upload().await.unwrap();
    (second, reader)
}

/// Changes each of `SHARED` in a way that needs the version before.
async fn change_shared(timeline: &Timeline) -> Lsn {
    append(timeline, SHARED.map(|block| Change::Write(key(block), delta(block.into())))).await
}

#[tokio::test(start_paused = true)]
async fn a_reader_keeps_it_when_it_lets_go_of_what_the_owner_has_uploaded() {
    let world = World::new().await;
    let (_node, reader) = reader(&world, |_| ()).await;
    let head = write_pages(&reader, 0..10, 2).await;
    reader.flush().await.unwrap();
    let before = reader.backlog().spilled_bytes;
    assert_eq!(reader.refresh().await, Ok(head));
    assert!(reader.backlog().spilled_bytes < before / 4);
    assert_pages(&reader, 0..10, 2, head).await;
    assert_pages(&reader, 10..SHARED.end, 1, head).await;
}

#[tokio::test(start_paused = true)]
async fn a_reader_keeps_what_it_ingests_during_a_reload() {
    let world = World::new().await;
    let (node, reader) = reader(&world, |_| ()).await;
    change_shared(&reader).await;
    node.link.faults.lock().delay_min_ms = 10;
    let mut head = Lsn::ZERO;
    let ingest = async {
        for seed in 0.. {
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
            head = write_pages(&reader, 0..1, seed).await;
        }
    };
    let reloaded = tokio::select! {
        biased;
        reloaded = reader.refresh() => reloaded,
        () = ingest => unreachable!(),
    };
    assert_eq!(reloaded, Ok(head));
}

#[tokio::test(start_paused = true)]
async fn a_new_owner_keeps_a_record_that_is_too_large_for_memory() {
    const LARGE: Range<u32> = 5..8000;
    let world = World::new().await;
    let (node, reader) = reader(&world, |_| ()).await;
    let before = write_pages(&reader, 0..3, 2).await;
    let erasure = [Change::Erase(key(1)..=key(u32::MAX))];
    let mut draft = reader.draft(before, before + 8, &erasure).await.unwrap();
    let write = |block| Change::Write(key(block), page(u64::from(block) + 3));
    draft.add(&Vec::from_iter(LARGE.map(write))).await.unwrap();
    draft.commit().await.unwrap();
    let head = write_pages(&reader, 2..5, 4).await;

    assert_eq!(node.own(&reader).await.upload().await, Ok(head));
    let reopened = world.node().root(name(1)).await;
    assert_pages(&reopened, 0..3, 2, before).await;
    assert_pages(&reopened, 3..SHARED.end, 1, before).await;
    assert_pages(&reopened, LARGE, 3, before + 8).await;
    assert_pages(&reopened, 2..5, 4, head).await;
    assert_eq!(reopened.get(key(1), head).await.unwrap().value, None);
}

#[tokio::test(start_paused = true)]
async fn a_large_record_is_not_kept_once_for_each_division_of_its_run() {
    const LARGE: Range<u32> = 5..12_000;
    const RECORD_BYTES: u64 = LARGE.end as u64 * PAGE_BYTES as u64;
    let world = World::new().await;
    let (node, reader) = reader(&world, |options| options.spill_bytes = 4 * RECORD_BYTES).await;
    let before = write_pages(&reader, 0..3, 2).await;
    let mut draft = reader.draft(before, before + RECORD_BYTES, &[]).await.unwrap();
    let write = |block| Change::Write(key(block), page(u64::from(block) + 3));
    draft.add(&Vec::from_iter(LARGE.map(write))).await.unwrap();
    draft.commit().await.unwrap();
    let head = write_pages(&reader, 2..5, 4).await;

    node.link.faults.lock().is_read_only = true;
    assert_eq!(reader.refresh().await, Ok(head));
    assert_pages(&reader, LARGE, 3, before + RECORD_BYTES).await;
    assert_pages(&reader, 2..5, 4, head).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_owner_keeps_it_though_its_disk_has_no_room_for_a_second_copy() {
    let world = World::new().await;
    let (node, reader) = reader(&world, |options| options.spill_bytes = 256 << 10).await;
    let head = write_pages(&reader, 0..600, 2).await;
    reader.flush().await.unwrap();
    assert_eq!(node.own(&reader).await.upload().await, Ok(head));
    assert_pages(&world.node().root(name(1)).await, 0..600, 2, head).await;
}

#[tokio::test(start_paused = true)]
async fn an_outage_at_any_step_of_taking_over_loses_none_of_it() {
    for steps in 0..20 {
        let world = World::new().await;
        let (node, reader) = reader(&world, |_| ()).await;
        let head = change_shared(&reader).await;
        let expected = reader.get(key(7), head).await.unwrap().value;
        node.cut_after(steps);
        let outcome = node.try_own(&reader).await;
        assert_eq!(reader.ingested(), head, "after {steps} steps");
        assert!(outcome.err().is_none_or(|error| error.is_retryable()));
        node.heal();
        assert_eq!(node.own(&reader).await.upload().await, Ok(head));
        let reopened = world.node().root(name(1)).await;
        assert_eq!(reopened.get(key(7), head).await.unwrap().value, expected);
    }
}

/// An owner uploads `blocks` after it was deposed, and its successor sweeps them. Then it takes the
/// shard back, as in a rescue.
async fn upload_in_vain(blocks: Range<u32>, reloads_first: bool, adjust: fn(&mut Options)) {
    let world = World::new().await;
    let (first, second) = (world.node_with(0, adjust), world.node());
    let former = first.root(name(1)).await;
    let owner = first.own(&former).await;
    write_pages(&former, SHARED, 1).await;
    owner.upload().await.unwrap();
    let successor = second.own(&second.root(name(1)).await).await;
    let before = world.list("manifests").await;
    write_pages(&former, blocks.clone(), 2).await;
    assert_eq!(owner.upload().await.unwrap_err().kind(), ErrorKind::Superseded);
    assert!(!former.is_uploaded());
    // As if its manifest had come too late to hold anything.
    for late in world.list("manifests").await.iter().filter(|it| !before.contains(it)) {
        world.objects.delete(&late.location).await.unwrap();
    }
    let head = write_pages(&former, 0..5, 3).await;
    successor.upload().await.unwrap();

    if reloads_first {
        former.refresh().await.unwrap();
    }
    assert_eq!(first.own(&former).await.upload().await.unwrap(), head, "the last copy is gone");
    assert!(former.is_uploaded());
    let reopened = world.node().root(name(1)).await;
    assert_pages(&reopened, 0..5, 3, head).await;
    assert_pages(&reopened, 5..blocks.end, 2, head).await;
    assert_pages(&reopened, blocks.end..SHARED.end, 1, head).await;
}

#[tokio::test(start_paused = true)]
async fn a_deposed_owner_keeps_what_it_has_uploaded_in_vain() {
    for reloads_first in [false, true] {
        upload_in_vain(0..10, reloads_first, |_| ()).await;
    }
}

#[test]
fn what_is_discarded_amid_a_reload_is_ingested_again() {
    let test = async {
        let world = World::new().await;
        let (first, second) = (world.node(), world.node());
        let former = first.root(name(1)).await;
        let owner = first.own(&former).await;
        let confirmed = write_pages(&former, SHARED, 1).await;
        owner.upload().await.unwrap();
        let successor = second.own(&second.root(name(1)).await).await;
        let head = write_pages(&former, 0..10, 2).await;
        assert_eq!(owner.upload().await.unwrap_err().kind(), ErrorKind::Superseded);
        successor.upload().await.unwrap();

        if former.refresh().await.unwrap() == confirmed {
            assert_eq!(write_pages(&former, 0..10, 2).await, head);
        }
        assert_pages(&former, 0..10, 2, head).await;
    };
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_all().start_paused(true).build();
    planted::with("damage-is-found-amid-a-reload", || runtime.unwrap().block_on(test));
}

#[tokio::test(start_paused = true)]
async fn a_deposed_owner_that_is_short_of_disk_keeps_what_it_has_uploaded_in_vain() {
    for reloads_first in [false, true] {
        upload_in_vain(0..600, reloads_first, |options| options.spill_bytes = 256 << 10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_deposed_owner_keeps_a_record_that_did_not_fit_on_its_disk() {
    const LARGE: Range<u32> = 0..8000;
    let world = World::new().await;
    let (first, second) = (world.node_with(0, |it| it.spill_bytes = 256 << 10), world.node());
    let former = first.root(name(1)).await;
    first.own(&former).await.upload().await.unwrap();
    let (before, write) =
        (former.ingested(), |block| Change::Write(key(block), page(block.into())));
    let mut draft = former.draft(before, before + 8, &[]).await.unwrap();
    draft.add(&Vec::from_iter(LARGE.map(write))).await.unwrap();
    quiesce().await;
    second.own(&second.root(name(1)).await).await.upload().await.unwrap();
    draft.commit().await.unwrap();
    quiesce().await;

    let uploaded = first.own(&former).await.upload().await;
    assert_eq!(uploaded, Ok(before + 8), "the last copy is gone");
    assert_pages(&world.node().root(name(1)).await, LARGE, 0, before + 8).await;
    assert_eq!(world.list("-upto-").await, []);
}

/// The successor has swept already, so a hold comes too late.
#[tokio::test(start_paused = true)]
async fn an_owner_that_is_short_of_disk_uploads_nothing_after_a_successor_s_manifest() {
    let world = World::new().await;
    let (first, second) = (world.node_with(0, |it| it.spill_bytes = 256 << 10), world.node());
    let former = first.root(name(1)).await;
    let deposed = first.own(&former).await;
    second.own(&second.root(name(1)).await).await.upload().await.unwrap();
    let head = write_pages(&former, SHARED, 1).await;
    assert_eq!(deposed.upload().await.unwrap_err().kind(), ErrorKind::Superseded);
    assert!(former.backlog().spilled_bytes > 0);
    assert_eq!(first.own(&former).await.upload().await, Ok(head));
}

/// A reader adopts the manifest of a deposed owner, which then crashes. The successor sweeps.
async fn adopt_in_vain(world: &World, uploads: u64) -> (Node, Timeline) {
    let (first, second, third) = (world.node(), world.node(), world.node());
    let (former, reader) = (first.root(name(1)).await, third.root(name(1)).await);
    let deposed = first.own(&former).await;
    for timeline in [&former, &reader] {
        write_pages(timeline, SHARED, 1).await;
    }
    deposed.upload().await.unwrap();
    let successor = second.own(&second.root(name(1)).await).await;
    // The catalog's silence lets it upload and merge for a while.
    first.lose_catalog();
    for _ in 0..uploads {
        for timeline in [&former, &reader] {
            change_shared(timeline).await;
        }
        deposed.upload().await.unwrap_err();
        quiesce().await;
    }
    reader.refresh().await.unwrap();
    first.cut_after(0);
    successor.upload().await.unwrap();
    (third, reader)
}

#[tokio::test(start_paused = true)]
async fn a_reader_keeps_what_it_has_adopted_from_a_deposed_owner() {
    for (uploads, reloads_first) in [(1, false), (1, true), (12, false), (12, true)] {
        let world = World::new().await;
        let (node, reader) = adopt_in_vain(&world, uploads).await;
        let adopted = reader.ingested();
        let head = write_pages(&reader, 0..5, 3).await;
        if reloads_first {
            reader.refresh().await.unwrap();
        }
        assert_eq!(node.own(&reader).await.upload().await, Ok(head), "the last copy is gone");

        let (reopened, witness) = (world.node().root(name(1)).await, node.root(name(2)).await);
        write_pages(&witness, SHARED, 1).await;
        for _ in 0..uploads {
            let at = change_shared(&witness).await;
            for key in SHARED.map(key) {
                let expected = witness.get(key, at).await.unwrap().value;
                assert_eq!(reopened.get(key, at).await.unwrap().value, expected);
            }
        }
        assert_eq!(witness.ingested(), adopted);
        assert_pages(&reopened, 0..5, 3, head).await;
        quiesce().await;
        assert_eq!(world.list("tenants").await.len(), world.layers(name(1)).await.len() + 1);
    }
}

/// An earlier release sweeps all the same.
#[tokio::test(start_paused = true)]
async fn a_reader_falls_back_if_what_it_has_adopted_is_swept() {
    let world = World::new().await;
    let (node, reader) = adopt_in_vain(&world, 1).await;
    let successor = world.node().root(name(1)).await.ingested();
    let layers = world.layers(name(1)).await;
    let newest = layers.iter().max_by_key(|object| object.last_modified).unwrap();
    world.objects.delete(&newest.location).await.unwrap();
    assert_eq!(node.own(&reader).await.upload().await, Ok(successor));
    assert_pages(&reader, SHARED, 1, successor).await;
}

/// A page server lets an idle timeline leave if it counts as uploaded.
#[tokio::test(start_paused = true)]
async fn another_server_can_salvage_what_a_reader_has_adopted_from_a_deposed_owner() {
    for uploads in [1, 12] {
        let world = World::new().await;
        let (_, reader) = adopt_in_vain(&world, uploads).await;
        assert!(reader.is_uploaded());
        let head = reader.ingested();
        drop(reader);

        let node = world.node();
        let timeline = node.root(name(1)).await;
        let confirmed = node.own(&timeline).await.upload().await.unwrap();
        assert_eq!(is_stored_beyond(&world.objects, name(1), confirmed).await, Ok(true));
        let upload = async || node.own(&timeline).await.upload().await;
        assert_eq!(timeline.salvage(confirmed, upload).await, Ok(head));
        assert_eq!(is_stored_beyond(&world.objects, name(1), head).await, Ok(false));

        let (reopened, witness) = (world.node().root(name(1)).await, node.root(name(2)).await);
        write_pages(&witness, SHARED, 1).await;
        for _ in 0..uploads {
            change_shared(&witness).await;
        }
        for key in SHARED.map(key) {
            let expected = witness.get(key, head).await.unwrap().value;
            assert_eq!(reopened.get(key, head).await.unwrap().value, expected);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_fails_at_any_step_does_not_count() {
    for steps in 0..10 {
        let world = World::new().await;
        let node = world.node();
        let timeline = node.root(name(1)).await;
        let owner = node.own(&timeline).await;
        let head = write_pages(&timeline, 0..10, 1).await;
        node.cut_after(steps);
        owner.upload().await.ok();
        let found = world.node().root(name(1)).await.ingested();
        assert!(!timeline.is_uploaded() || found == head, "after {steps} steps");
    }
}
