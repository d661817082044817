//! What many erasures cost: a test suite drops thousands of files, and truncates others over and over.

use silt_base::{Change, Key};
use silt_layers::{Options, Tuning};

use crate::support::*;

/// Up to 512 MiB, a memory cache has partitions of 8 MiB.
fn with_cache(mebibytes: u64) -> impl FnOnce(&mut Options) {
    move |options| {
        options.tuning = Tuning::default();
        (options.memory_cache_bytes, options.unflushed_bytes) = (mebibytes << 20, 1 << 30);
    }
}

fn onwards(block: u32) -> Change {
    Change::Erase(key(block)..=key(u32::MAX))
}

#[tokio::test(start_paused = true)]
async fn overlapping_erasures_take_room_in_proportion_to_their_number() {
    const COUNT: u32 = 2000;
    let node = World::new().await.node_with(0, with_cache(64));
    let timeline = node.root(name(1)).await;
    append(&timeline, (0..COUNT).map(|_| onwards(0))).await;
    let written = write_pages(&timeline, 0..COUNT, 0).await;
    let head = append(&timeline, (1..COUNT).rev().map(onwards)).await;
    let bytes = timeline.backlog().unflushed_bytes;
    assert!(bytes < 2 << 20, "{bytes} bytes in memory");

    timeline.flush().await.unwrap();
    let bytes = timeline.backlog().spilled_bytes;
    assert!(bytes < 1 << 20, "{bytes} bytes on disk");
    assert_pages(&timeline, 0..COUNT, 0, written).await;
    assert_pages(&timeline, 0..1, 0, head).await;
    assert_eq!(timeline.get(key(1), head).await.unwrap().value, None);
}

/// Uploads `erasures`, and has another node read `key` twice. Only its memory can answer again.
async fn assert_directory_is_cached(erasures: impl Iterator<Item = Change>, key: Key, cache: u64) {
    let world = World::new().await;
    let (writer, reader) =
        (world.node_with(0, with_cache(8)), world.node_with(0, with_cache(cache)));
    let timeline = writer.root(name(1)).await;
    let head = append(&timeline, erasures).await;
    writer.own(&timeline).await.upload().await.unwrap();

    let timeline = reader.root(name(1)).await;
    assert_eq!(timeline.get(key, head).await.unwrap().value, None);
    quiesce().await;
    reader.cut_after(0);
    std::fs::write(reader.directory.path().join("cache"), "").unwrap();
    assert_eq!(timeline.get(key, head).await.expect("it is read again").value, None);
}

/// Together they would not fit the cache at all.
#[tokio::test(start_paused = true)]
async fn layers_are_cut_by_their_erasures() {
    let erasures = (0..100_000).map(|it| Change::Erase(key(2 * it)..=key(2 * it)));
    assert_directory_is_cached(erasures, key(100_000), 8).await;
}

/// No cut can part the erasures of one range, and earlier releases cut none.
#[tokio::test(start_paused = true)]
async fn a_directory_that_is_larger_than_a_partition_is_cached() {
    assert_directory_is_cached((0..450_000).map(|_| onwards(0)), key(7), 256).await;
}
