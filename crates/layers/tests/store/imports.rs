//! An import loses the tables that are dropped, however small they are.

use std::sync::Arc;

use object_store::memory::InMemory;
use silt_base::{Change, ClusterVersion, ErrorKind, Key, Lsn, Retention, Shard};
use silt_layers::{Owner, Timeline, TimelineName, Tuning, scrub_image};

use crate::support::*;

const TABLES: u32 = 100;
/// A layer holds about six tables.
const PAGES: u32 = 20;

fn page_of(object: u32, block: u32) -> (Key, bytes::Bytes) {
    (Key { object, ..key(block) }, noise(u64::from(object * PAGES + block), PAGE_BYTES))
}

/// The import is in the format of release 0.3.
async fn imported(version: ClusterVersion) -> World {
    let pages = (0..TABLES).flat_map(|table| (0..PAGES).map(move |block| page_of(table, block)));
    let tuning = Tuning { block_bytes: 2 << 10, layer_bytes: 32 << 10, ..Tuning::default() };
    let mut world = World::tuned(Arc::new(InMemory::new()), pages, OLD_VERSION, tuning).await;
    world.version = version;
    world
}

async fn stored(world: &World) -> u64 {
    let objects = world.list("images").await;
    objects.iter().filter(|it| it.location.as_ref().contains("layers")).map(|it| it.size).sum()
}

/// Drops all tables but each tenth, and gives up the history.
async fn drop_tables(node: &Node, name: TimelineName) -> (Timeline, Owner, Lsn) {
    let timeline = node.root(name).await;
    let erase = |table| Change::Erase(page_of(table, 0).0..=Key { object: table, ..key(u32::MAX) });
    let head = append(&timeline, (0..TABLES).filter(|table| table % 10 != 3).map(erase)).await;
    let owner = node.own(&timeline).await;
    owner.clean(&Retention { horizon: head, points: vec![] }).await.unwrap();
    (timeline, owner, head)
}

async fn assert_tables(timeline: &Timeline, at: Lsn) {
    let left =
        (3..TABLES).step_by(10).flat_map(|it| (0..PAGES).map(move |block| page_of(it, block)));
    let own = left.filter(|(key, _)| timeline.name().shard.holds(*key));
    assert_eq!(timeline.scan(Key::MIN..=Key::MAX, at, 9999).await.unwrap(), Vec::from_iter(own));
}

#[tokio::test(start_paused = true)]
async fn small_tables_are_freed_once_the_upgrade_is_finished() {
    let world = imported(ClusterVersion::LARGE_TENANTS).await;
    let (node, before) = (world.node(), stored(&world).await);
    let stale = world.node_with(0, without_caches);
    let stale = stale.root(name(1)).await;
    let (timeline, owner, head) = drop_tables(&node, name(1)).await;
    owner.free_image().await.unwrap();
    assert_eq!(stored(&world).await, before);

    node.store.set_cluster_version(ClusterVersion::CHECKED_STATE);
    owner.free_image().await.unwrap();
    assert!(stored(&world).await < before / 8, "{} of {before}", stored(&world).await);
    assert_eq!(scrub_image(&world.objects, IMAGE).await.unwrap().problems, [""; 0]);
    assert_eq!(stale.get(page_of(5, 0).0, START).await.unwrap_err().kind(), ErrorKind::NotKept);
    for reader in [&timeline, &stale, &world.node().root(name(1)).await] {
        assert_tables(reader, head).await;
    }

    let puts = node.link.faults.lock().puts;
    owner.free_image().await.unwrap();
    assert_eq!(node.link.faults.lock().puts, puts);
}

#[tokio::test(start_paused = true)]
async fn owners_that_free_side_by_side_or_die_at_any_step_lose_nothing_and_leave_nothing() {
    for steps in (0..200).step_by(7) {
        let world = imported(VERSION).await;
        let before = stored(&world).await;
        let of_shard = |number| TimelineName { shard: Shard { number, count: 2 }, ..name(1) };
        let [deposed, successor, sibling] = [0, 1, 2].map(|seed| {
            let node = world.node_with(steps + seed, |it| it.tuning.section_layers = 5);
            node.link.faults.lock().delay_max_ms = 20;
            node
        });
        let (_, of_sibling, head) = drop_tables(&sibling, of_shard(1)).await;
        let (_, of_deposed, _) = drop_tables(&deposed, of_shard(0)).await;
        deposed.cut_after(steps);
        tokio::spawn(async move { of_deposed.free_image().await });
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        let owner = successor.own(&successor.root(of_shard(0)).await).await;
        tokio::try_join!(owner.free_image(), of_sibling.free_image()).unwrap();
        quiesce().await;
        owner.free_image().await.unwrap();

        let scrub = scrub_image(&world.objects, IMAGE).await.unwrap();
        assert_eq!(scrub.problems, [""; 0]);
        assert!(scrub.bytes < before / 8 && stored(&world).await == scrub.bytes, "after {steps}");
        for number in [0, 1] {
            assert_tables(&world.node().root(of_shard(number)).await, head).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_position_that_a_sibling_has_freed_is_not_kept_on_any_shard() {
    let world = imported(VERSION).await;
    let of_shard = |number| TimelineName { shard: Shard { number, count: 2 }, ..name(1) };
    let node = world.node();
    let uncleaned = node.root(of_shard(1)).await;
    let mut pages = (0..TABLES).filter(|table| table % 10 != 3).map(|table| page_of(table, 0).0);
    let dropped = pages.find(|key| of_shard(1).shard.holds(*key)).unwrap();
    append(&uncleaned, [Change::Erase(dropped..=dropped)]).await;
    node.own(&uncleaned).await.upload().await.unwrap();
    drop_tables(&node, of_shard(0)).await.1.free_image().await.unwrap();

    let reader = world.node().root(of_shard(1)).await;
    assert_eq!(reader.get(dropped, START).await.unwrap_err().kind(), ErrorKind::NotKept);
}
