//! Work that must not be serial in a tenant's size, nor start over, nor need room for all of it.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use silt_base::{Change, ErrorKind, Key, KeySet, Lsn, Retention, Value};
use silt_layers::{Batch, Owner, Timeline, Tuning, scrub_image, scrub_timeline};
use tokio::time::Instant;

use crate::support::*;

/// About 64 layers.
const PAGES: u32 = 8000;

fn only(horizon: Lsn) -> Retention {
    Retention { horizon, points: vec![] }
}

/// It caches and merges nothing, and is 20 ms from object storage.
fn far_node(world: &World, section_layers: usize) -> Node {
    let node = world.node_with(0, |options| {
        (options.memory_cache_bytes, options.disk_cache_bytes) = (0, 0);
        (options.tuning.section_layers, options.tuning.merge_width) = (section_layers, 100);
        options.tuning.memtable_bytes = 64 << 20;
    });
    node.link.faults.lock().delay_min_ms = 10;
    node
}

async fn own(node: &Node) -> (Timeline, Owner) {
    let timeline = node.root(name(1)).await;
    (timeline.clone(), node.own(&timeline).await)
}

/// Uploads a run of all pages, and one that replaces `again`.
async fn write_twice(node: &Node, again: Range<u32>) -> (Owner, Lsn) {
    let (timeline, owner) = own(node).await;
    write_pages(&timeline, 0..PAGES, 0).await;
    owner.upload().await.unwrap();
    write_pages(&timeline, again, 1).await;
    (owner.clone(), owner.upload().await.unwrap())
}

fn requests(node: &Node) -> u64 {
    let faults = node.link.faults.lock();
    faults.gets + faults.puts
}

#[tokio::test(start_paused = true)]
async fn a_new_owner_resumes_a_cleanup_which_never_needs_much_room() {
    let world = World::new().await;
    let first = far_node(&world, 8);
    let (owner, head) = write_twice(&first, 0..PAGES).await;
    let (before, loaded) = (world.stored_bytes(name(1)).await, requests(&first));
    while owner.cleanup_progress().done_bytes < before * 3 / 4 {
        assert_eq!(owner.clean_within(&only(head), Duration::from_millis(5)).await, Ok(None));
        assert!(world.stored_bytes(name(1)).await < before + before / 8);
    }
    assert_eq!(owner.cleanup_progress().total_bytes, before);
    first.cut_after(0);
    assert_pages(&world.node().root(name(1)).await, 0..PAGES, 1, head).await;

    let second = far_node(&world, 8);
    own(&second).await.1.clean(&only(head)).await.unwrap();
    let (most, rest) = (requests(&first) - loaded, requests(&second));
    assert!(rest < most / 2, "three quarters took {most} requests, and the last {rest}");
    assert!(world.stored_bytes(name(1)).await < before * 11 / 20);
    assert_pages(&world.node().root(name(1)).await, 0..PAGES, 1, head).await;
}

/// As when an operator asks for a cleanup while one that fell due is under way.
#[tokio::test(start_paused = true)]
async fn callers_with_different_retentions_each_see_their_cleanup_end() {
    let node = far_node(&World::new().await, 8);
    let (owner, head) = write_twice(&node, 0..PAGES).await;
    let follow = async |points| {
        let (retention, patience) = (Retention { horizon: head, points }, Duration::from_millis(5));
        while owner.clean_within(&retention, patience).await.unwrap().is_none() {}
    };
    let both = async { tokio::join!(follow(vec![START]), follow(vec![])) };
    tokio::time::timeout(Duration::from_secs(30), both).await.expect("they never ended");
}

#[tokio::test(start_paused = true)]
async fn a_cleanup_that_has_ended_does_not_answer_for_a_later_one() {
    let node = far_node(&World::new().await, 8);
    let (timeline, owner) = own(&node).await;
    let retention = only(write_pages(&timeline, 0..10, 0).await);
    assert_eq!(owner.clean_within(&retention, Duration::ZERO).await, Ok(None));
    let first = owner.clean(&retention).await.unwrap();
    quiesce().await;
    write_pages(&timeline, 10..20, 0).await;
    let second = owner.clean_within(&retention, Duration::from_secs(30)).await.unwrap().unwrap();
    assert!(second.stored_bytes_before > first.stored_bytes_after);
}

#[tokio::test(start_paused = true)]
async fn only_the_keys_with_garbage_are_rewritten_however_few_they_are() {
    let world = World::new().await;
    let node = far_node(&world, 8);
    let (owner, head) = write_twice(&node, 3000..3800).await;
    let before = world.layers(name(1)).await;
    let cleaned = owner.clean(&only(head)).await.unwrap();
    let freed = cleaned.stored_bytes_before - cleaned.stored_bytes_after;
    assert!(freed > 700 * PAGE_BYTES as u64, "{cleaned:?}");
    let after = world.layers(name(1)).await;
    assert!(before.iter().filter(|layer| !after.contains(layer)).count() <= 16);
    let reader = world.node().root(name(1)).await;
    for (blocks, seed) in [(0..3000, 0), (3000..3800, 1), (3800..PAGES, 0)] {
        assert_pages(&reader, blocks, seed, head).await;
    }
}

#[tokio::test(start_paused = true)]
async fn cleanup_and_scrub_have_many_requests_under_way() {
    let node = far_node(&World::new().await, 128);
    let (owner, head) = write_twice(&node, 0..PAGES).await;
    let overlap = |(started, before): (Instant, u64)| {
        (requests(&node) - before) * 20 / started.elapsed().as_millis() as u64
    };
    let start = (Instant::now(), requests(&node));
    scrub_timeline(&(std::sync::Arc::new(node.link.clone()) as _), name(1)).await.unwrap();
    assert!(overlap(start) >= 5, "a scrub has {} at once", overlap(start));
    let start = (Instant::now(), requests(&node));
    owner.clean(&only(head)).await.unwrap();
    assert!(overlap(start) >= 2, "a cleanup has {} at once", overlap(start));
}

#[tokio::test(start_paused = true)]
async fn a_bulk_write_of_very_many_layers_changes_only_its_own_keys() {
    let world = World::new().await;
    let node = world.node_with(0, |options| {
        (options.tuning.layer_bytes, options.tuning.block_bytes) = (1000, 500);
    });
    let (timeline, owner) = own(&node).await;
    write_pages(&timeline, 100..PAGES, 0).await;
    let [untouched, far] = [5, 9].map(|object| Key { object, ..Key::MIN });
    let head = append(&timeline, [Change::Write(far, page(0))]).await;
    owner.upload().await.unwrap();
    quiesce().await;
    assert!(world.layers(name(1)).await.len() > 1000);

    let node = far_node(&world, 8);
    let changed = node.root(name(1)).await.changes(START, head, 100).await.unwrap();
    assert_eq!(changed.ranges(), [key(100)..=key(PAGES - 1), far..=far]);
    assert!(!changed.contains(untouched));
    assert!(requests(&node) < 50, "it took {} requests", requests(&node));
}

#[tokio::test(start_paused = true)]
async fn a_list_of_changes_reads_no_block_of_a_large_layer() {
    let world = World::new().await;
    let writer = world.node_with(0, |options| options.tuning = Tuning::default());
    let (timeline, owner) = own(&writer).await;
    let pages = (0..1000).map(|it| Change::Write(key(it), Value::Image(noise(it.into(), 8192))));
    let after = append(&timeline, pages).await;
    let changed = (0..1000).step_by(50).map(key);
    let head = append(&timeline, changed.clone().map(|it| Change::Write(it, delta(1)))).await;
    owner.upload().await.unwrap();

    let node = far_node(&world, 8);
    let listed = node.root(name(1)).await.changes(after, head, 1000).await.unwrap();
    assert!(changed.into_iter().all(|key| listed.contains(key)));
    assert!(requests(&node) < 20, "it took {} requests", requests(&node));
}

#[tokio::test(start_paused = true)]
async fn too_many_changes_in_memory_are_not_listed() {
    let (timeline, _owner) = own(&far_node(&World::new().await, 8)).await;
    let write = |blocks: Range<u32>| {
        let value = || Value::Image(Bytes::from_static(b"row"));
        append(&timeline, blocks.map(move |it| Change::Write(key(2 * it), value())))
    };
    let (early, late) = (write(0..100_000).await, write(100_000..150_000).await);
    let changes = async |upto| timeline.changes(START, upto, usize::MAX).await.unwrap();
    assert_eq!(changes(early).await.ranges().len(), 100_000);
    assert_eq!(changes(late).await.ranges(), KeySet::all().ranges());
}

#[tokio::test(start_paused = true)]
async fn an_image_loses_the_layers_that_are_erased_at_every_kept_position() {
    let pages = (0..2000).map(|block| (key(block), noise(block.into(), PAGE_BYTES)));
    let world = World::with_image(pages).await;
    let stored = async || world.list("images").await.iter().map(|it| it.size).sum::<u64>();
    let (node, other, before) = (world.node(), world.node(), stored().await);
    let ((timeline, owner), stale) = (own(&node).await, other.root(name(1)).await);
    assert_pages(&stale, 0..2000, 0, START).await;
    append(&timeline, [Change::Erase(key(10)..=key(1899))]).await;
    let head = write_pages(&timeline, 0..5, 7).await;

    owner.clean(&Retention { horizon: head, points: vec![START] }).await.unwrap();
    owner.free_image().await.unwrap();
    assert_eq!(stored().await, before);
    owner.clean(&only(head)).await.unwrap();
    owner.free_image().await.unwrap();
    assert!(stored().await < before / 5);
    assert_eq!(scrub_image(&world.objects, IMAGE).await.unwrap().problems, [""; 0]);

    stale.refresh().await.unwrap();
    let fresh = world.node().root(name(1)).await;
    for reader in [&timeline, &stale, &fresh] {
        assert_eq!(reader.scan(Key::MIN..=Key::MAX, head, 9999).await.unwrap().len(), 110);
        assert_pages(reader, 1900..2000, 0, head).await;
    }
    assert_eq!(fresh.get(key(500), START).await.unwrap_err().kind(), ErrorKind::NotKept);
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_is_older_than_its_image_reloads_before_it_answers() {
    let pages = (0..2000).map(|block| (key(block), noise(block.into(), PAGE_BYTES)));
    let world = World::with_image(pages).await;
    let (node, other) = (world.node(), far_node(&world, 8));
    let ((timeline, owner), stale) = (own(&node).await, other.root(name(1)).await);
    let head = append(&timeline, [Change::Erase(key(10)..=key(1899))]).await;
    owner.clean(&only(head)).await.unwrap();
    owner.free_image().await.unwrap();
    assert_eq!(stale.get(key(500), START).await.unwrap_err().kind(), ErrorKind::NotKept);
    assert_eq!(stale.ingested(), head);
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_is_older_than_its_image_reloads_to_cut_a_chain() {
    let pages = (0..2000).map(|block| (key(block), noise(block.into(), PAGE_BYTES)));
    let world = World::with_image(pages).await;
    let other = world.node_with(0, without_caches);
    let ((timeline, owner), stale) = (own(&world.node()).await, other.root(name(1)).await);
    let deltas = |seeds: Range<u64>| seeds.map(|seed| Change::Write(key(500), delta(seed)));
    append(&stale, deltas(0..1)).await;
    append(&timeline, deltas(0..100)).await;
    let head = append(&timeline, [Change::Erase(key(10)..=key(1899))]).await;
    owner.clean(&only(head)).await.unwrap();
    owner.free_image().await.unwrap();

    let mut batch = Batch::new(stale.ingested());
    deltas(1..100).for_each(|change| batch.push(batch.end() + 10, change));
    assert_eq!(stale.append(&batch).await.unwrap_err().kind(), ErrorKind::Conflict);
    assert_eq!(stale.ingested(), head);
}

#[tokio::test(start_paused = true)]
async fn an_erasure_outlives_the_freed_layers_that_another_server_has_cached() {
    let pages = (0..2000).map(|block| (key(block), noise(block.into(), PAGE_BYTES)));
    let world = World::with_image(pages).await;
    let (node, other) = (world.node(), world.node());
    let ((timeline, owner), stale) = (own(&node).await, other.root(name(1)).await);
    assert_pages(&stale, 0..2000, 0, START).await;
    quiesce().await;
    let mut head = append(&timeline, [Change::Erase(key(0)..=key(1999))]).await;
    for seed in 0..3 {
        owner.clean(&only(head)).await.unwrap();
        owner.free_image().await.unwrap();
        stale.refresh().await.unwrap();
        assert_eq!(stale.get(key(500), head).await.unwrap().value, None);
        write_pages(&timeline, 3000..3010, seed).await;
        head = write_pages(&timeline, 3000..3010, seed).await;
    }
}

#[tokio::test(start_paused = true)]
async fn directories_that_do_not_fit_in_memory_come_from_the_local_disk() {
    let world = World::new().await;
    let (_, head) = write_twice(&world.node(), 0..PAGES).await;
    // Room for a few of the 128 directories.
    let node = world.node_with(0, |options| options.memory_cache_bytes = 16 << 10);
    let timeline = node.root(name(1)).await;
    timeline.make_resident();
    quiesce().await;
    let before = requests(&node);
    for block in (0..500).map(|step| step * 1237 % PAGES) {
        assert_pages(&timeline, block..block + 1, 1, head).await;
        append(&timeline, [Change::Write(key(block), delta(0))]).await;
    }
    assert_eq!(requests(&node), before);
}
