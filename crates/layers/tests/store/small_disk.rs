//! A disk that is smaller than the limits on the cache and on spilled layers.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use silt_layers::Options;

use crate::support::*;

const DISK_BYTES: u64 = 4 << 20;

fn used_bytes(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| used_bytes(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0, |file| file.len().min(file.blocks() * 512)),
    }
}

fn on_a_small_disk(options: &mut Options) {
    options.free_bytes = |directory| Some(DISK_BYTES.saturating_sub(used_bytes(directory)));
}

/// A world whose image is larger than the disk, and the number of its pages.
async fn large_world() -> (World, u32) {
    let count = (DISK_BYTES as usize / PAGE_BYTES) as u32 + 1000;
    let pages = (0..count).map(|block| (key(block), noise(block.into(), PAGE_BYTES)));
    (World::with_image(pages).await, count)
}

#[tokio::test(start_paused = true)]
async fn the_disk_cache_gives_way_to_spilled_layers_and_grows_back() {
    let (world, pages) = large_world().await;
    let node = world.node_with(0, |options| {
        on_a_small_disk(options);
        (options.memory_cache_bytes, options.tuning.merge_width) = (100_000, 100);
    });
    let directory = node.directory.path();
    let cached = || used_bytes(&directory.join("cache"));
    let timeline = node.root(name(1)).await;
    assert_pages(&timeline, 0..pages, 0, START).await;
    assert!((DISK_BYTES / 3..=DISK_BYTES / 2).contains(&cached()), "{} are cached", cached());

    while timeline.backlog().spilled_bytes < DISK_BYTES * 7 / 8 {
        write_pages(&timeline, 0..500, 1).await;
        timeline.flush().await.unwrap();
        assert!(used_bytes(directory) < DISK_BYTES, "the cache keeps {}", cached());
    }
    assert_pages(&timeline, 500..pages, 0, timeline.ingested()).await;

    node.own(&timeline).await.upload().await.unwrap();
    node.store.shed();
    assert_pages(&timeline, 0..pages, 0, START).await;
    assert!(cached() > DISK_BYTES / 3);
}

#[tokio::test(start_paused = true)]
async fn a_cache_that_has_filled_its_disk_shrinks_at_the_next_start() {
    let (world, pages) = large_world().await;
    let before = world.node_with(0, |options| options.free_bytes = |_| None);
    assert_pages(&before.root(name(1)).await, 0..pages, 0, START).await;
    let directory = before.directory.path();
    assert!(used_bytes(directory) > DISK_BYTES);

    let after = world.node_with(0, |options| {
        on_a_small_disk(options);
        options.directory = directory.into();
    });
    assert!(used_bytes(directory) < DISK_BYTES * 3 / 4);
    assert_pages(&after.root(name(1)).await, 0..pages, 0, START).await;
}
