//! What a read returns and what it costs, through branches and images.

use silt_base::{Change, ErrorKind, ImageId, Key, Lsn, Shard};
use silt_layers::{Batch, ImageWriter, Origin, TimelineName, delete_image};

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn entering_an_ancestor_never_raises_the_position() {
    let node = World::new().await.node();
    let parent = node.root(name(1)).await;
    let early = write_pages(&parent, 0..1, 1).await;
    let fork = write_pages(&parent, 0..1, 2).await;
    let late = write_pages(&parent, 0..1, 3).await;
    let child = node.fork(name(2), &parent, fork).await;
    write_pages(&child, 5..9, 0).await;
    assert_pages(&child, 0..1, 1, early).await;
    assert_pages(&child, 0..1, 2, late).await;
    assert_eq!(child.get(key(0), Lsn(1)).await.unwrap_err().kind(), ErrorKind::NotKept);
}

#[tokio::test(start_paused = true)]
async fn a_reader_with_a_cache_learns_just_what_has_changed_and_keeps_the_rest_itself() {
    let node = World::new().await.node();
    let timeline = node.root(name(1)).await;
    let keys: Vec<Key> = (0..300).map(key).collect();
    let change_all = |seed| keys.iter().map(move |&key| Change::Write(key, delta(seed)));
    write_pages(&timeline, 0..300, 0).await;
    let early = append(&timeline, change_all(1)).await;
    let erase = Change::Erase(key(297)..=key(299));
    let late = append(&timeline, change_all(2).step_by(7).chain([erase])).await;
    append(&timeline, change_all(3).step_by(5)).await;

    let cached = timeline.get_to_cache(&keys, early).await.unwrap();
    let again = timeline.get_many(&keys, early).await.unwrap();
    assert!(cached.iter().map(|read| &read.value).eq(again.iter().map(|read| &read.value)));
    assert!(again.iter().all(|read| read.records_replayed > 0), "the store has cached them too");
    for place in ["a memtable", "a layer"] {
        let changed = timeline.changes(early, late, 1000).await.unwrap();
        let blocks = (0..300).filter(|&block| changed.contains(key(block)));
        assert!(blocks.eq((0..300).step_by(7).chain(297..300)), "in {place}");
        timeline.flush().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_child_is_not_read_before_its_parent_reaches_the_fork() {
    let world = World::new().await;
    let first = world.node();
    let parent = first.root(name(1)).await;
    write_pages(&parent, 0..1, 1).await;
    first.own(&parent).await.upload().await.unwrap();
    let fork = write_pages(&parent, 0..1, 2).await;
    let child = first.fork(name(2), &parent, fork).await;
    let head = write_pages(&child, 1..2, 0).await;
    first.own(&child).await.upload().await.unwrap();

    let second = world.node();
    let parent = second.root(name(1)).await;
    let child = second.fork(name(2), &parent, fork).await;
    assert_eq!(child.get(key(0), head).await.unwrap_err().kind(), ErrorKind::Unavailable);
    assert!(child.scan(Key::MIN..=Key::MAX, head, 9).await.unwrap_err().is_retryable());
    let mut batch = Batch::new(head);
    batch.push(head + 1, Change::Write(key(0), delta(0)));
    assert!(child.append(&batch).await.unwrap_err().is_retryable());
    assert_eq!(child.ingested(), head);

    write_pages(&parent, 0..1, 2).await;
    assert_pages(&child, 0..1, 2, head).await;
    child.append(&batch).await.unwrap();
    assert_eq!(child.get(key(0), head + 1).await.unwrap().records_replayed, 1);
    assert!(child.get(key(0), head + 2).await.unwrap_err().is_retryable());
}

#[tokio::test(start_paused = true)]
async fn a_hot_page_is_cheap_at_any_position_through_five_hundred_branches() {
    let node = World::new().await.node();
    let mut timeline = node.root(name(0)).await;
    let mut values = vec![noise(0, PAGE_BYTES)];
    let first = write_pages(&timeline, 0..1, 0).await;
    for depth in 1..=500 {
        // Most branches add far fewer records than a chain may hold, and the first adds many.
        let updates = if depth == 1 { 40_000 } else { 20 };
        for _ in 0..updates / 20 {
            append(&timeline, (0..20).map(|_| Change::Write(key(0), delta(1)))).await;
        }
        if depth % 3 == 0 {
            node.own(&timeline).await.upload().await.unwrap();
        }
        timeline = node.fork(name(depth), &timeline, timeline.ingested()).await;
    }
    while first + 10 * values.len() as u64 <= timeline.ingested() {
        let position = first + 10 * values.len() as u64;
        values.push(apply(key(0), values.last().cloned(), position, &delta(1)));
    }
    for (index, value) in values.into_iter().enumerate().step_by(7) {
        let read = timeline.get(key(0), first + 10 * index as u64).await.unwrap();
        assert_eq!(read.value, Some(value));
        assert!(read.records_replayed <= 64 && read.layers_visited <= 6, "{read:?}");
    }
    assert_eq!(timeline.get(key(1), timeline.ingested()).await.unwrap().layers_visited, 0);
}

#[tokio::test(start_paused = true)]
async fn ingest_learns_the_length_of_a_chain_without_reading_a_block() {
    let world =
        World::with_image((0..100).map(|block| (key(block), noise(block.into(), 300)))).await;
    let node = world.node();
    let timeline = node.root(name(1)).await;
    append(&timeline, (0..100).map(|block| Change::Write(key(block), delta(0)))).await;
    let gets = node.link.faults.lock().gets;
    assert!(gets <= 3, "{gets} requests for a manifest and one directory");
}

#[tokio::test(start_paused = true)]
async fn siblings_share_what_was_replayed() {
    let node = World::new().await.node();
    let parent = node.root(name(1)).await;
    append(&parent, (0..9).map(|seed| Change::Write(key(0), delta(seed)))).await;
    let fork = write_pages(&parent, 1..3, 0).await;
    let one = node.fork(name(2), &parent, fork).await.get(key(0), fork).await.unwrap();
    let sibling = node.fork(name(3), &parent, Lsn(fork.0 - 10)).await;
    let other = sibling.get(key(0), sibling.start()).await.unwrap();
    assert_eq!((one.records_replayed, other.records_replayed), (9, 0));
    assert_eq!(one.value, other.value);
}

#[tokio::test(start_paused = true)]
async fn a_batch_may_be_repeated_but_leaves_no_gap() {
    let node = World::new().await.node();
    let timeline = node.root(name(1)).await;
    let mut batch = Batch::new(START);
    batch.push(START + 10, Change::Write(key(0), delta(0)));
    timeline.append(&batch).await.unwrap();
    batch.push(START + 20, Change::Write(key(0), delta(0)));
    timeline.append(&batch).await.unwrap();
    assert_eq!(timeline.get(key(0), START + 20).await.unwrap().records_replayed, 2);

    let gap = timeline.append(&Batch::new(START + 21)).await;
    assert_eq!(gap.unwrap_err().kind(), ErrorKind::Conflict);
    batch.push(START + 15, Change::Write(key(0), delta(0)));
    assert_eq!(timeline.append(&batch).await.unwrap_err().kind(), ErrorKind::Invalid);
}

#[tokio::test(start_paused = true)]
async fn shards_share_an_image_and_each_sees_its_own_keys() {
    let keys: Vec<_> = (0..600).map(|stripe| key(stripe * 1000)).collect();
    let world = World::with_image(keys.iter().map(|key| (*key, noise(0, 20)))).await;
    let node = world.node();
    for shard in Shard::all(2) {
        let timeline = node.root(TimelineName { shard, ..name(1) }).await;
        let (ours, theirs): (Vec<Key>, Vec<Key>) = keys.iter().partition(|key| shard.holds(**key));
        let found = timeline.scan(Key::MIN..=Key::MAX, START, usize::MAX).await.unwrap();
        assert!(found.into_iter().map(|(key, _)| key).eq(ours));
        assert_eq!(timeline.get(theirs[0], START).await.unwrap_err().kind(), ErrorKind::Invalid);
    }
}

#[tokio::test(start_paused = true)]
async fn values_of_megabytes_pass_through_small_caches() {
    let world = World::with_image([(key(0), noise(0, 3 << 20))]).await;
    let node = world.node_with(0, |options| options.disk_cache_bytes = 1 << 20);
    let read = node.root(name(1)).await.get(key(0), START).await.unwrap();
    assert_eq!(read.value, Some(noise(0, 3 << 20)));
}

#[tokio::test(start_paused = true)]
async fn an_image_exists_only_once_finished_and_only_once() {
    let (world, id) = (World::new().await, ImageId(2));
    let mut writers = [(); 2].map(|()| ImageWriter::new(world.objects.clone(), id, VERSION));
    for (seed, writer) in (0..).zip(&mut writers) {
        writer.put(key(5), &noise(seed, 9)).await.unwrap();
        assert_eq!(writer.put(key(5), b"").await.unwrap_err().kind(), ErrorKind::Invalid);
    }
    let unfinished = world.node().store.image(id).await.err();
    assert_eq!(unfinished.map(|error| error.kind()), Some(ErrorKind::NotFound));
    let [winner, loser] = writers;
    winner.finish(Lsn(7)).await.unwrap();
    assert_eq!(loser.finish(Lsn(8)).await.unwrap_err().kind(), ErrorKind::Conflict);
    assert_eq!(world.list(&id.to_string()).await.len(), 2);

    let store = world.node().store;
    let origin = Origin::Image(store.image(id).await.unwrap());
    let read = store.timeline(name(1), origin).await.unwrap().get(key(5), Lsn(7)).await.unwrap();
    assert_eq!((read.version, read.value), (Lsn(7), Some(noise(0, 9))));
    delete_image(&world.objects, id).await.unwrap();
    assert_eq!(world.list(&id.to_string()).await, []);
}
