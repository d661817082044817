//! Budgets, back-pressure, and what an idle timeline costs.

use silt_base::{Change, ErrorKind};
use silt_layers::{Batch, Timeline, synthesize_manifest};

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn a_reader_asks_object_storage_only_for_a_manifest() {
    let node = World::new().await.node();
    let timeline = node.root(name(1)).await;
    for seed in 0..100 {
        write_pages(&timeline, 0..300, seed).await;
    }
    quiesce().await;
    assert_pages(&timeline, 0..300, 99, timeline.ingested()).await;
    let (backlog, faults) = (timeline.backlog(), node.link.faults.lock());
    assert!(backlog.spilled_bytes > 0 && backlog.runs < 12, "{backlog:?}");
    assert_eq!((faults.lists, faults.gets, faults.puts), (1, 1, 0));

    drop(timeline);
    assert_eq!(std::fs::read_dir(node.directory.path().join("spill")).unwrap().count(), 0);
}

#[tokio::test(start_paused = true)]
async fn many_writers_stay_within_the_memory_budget() {
    const LIMIT: u64 = 1 << 20;
    let node = World::new().await.node_with(0, |options| options.unflushed_bytes = LIMIT);
    let mut timelines: Vec<Timeline> = Vec::new();
    for number in 0..100 {
        let timeline = node.root(name(number)).await;
        write_pages(&timeline, 0..100, 0).await;
        let one_batch = timeline.backlog().unflushed_bytes;
        timelines.push(timeline);
        let held: u64 = timelines.iter().map(|it| it.backlog().unflushed_bytes).sum();
        assert!(held <= LIMIT + one_batch, "{held} bytes are unflushed");
    }
    assert_pages(&timelines[0], 0..100, 0, timelines[0].ingested()).await;
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_waits_for_an_ancestor_leaves_it_memory_to_ingest() {
    for ingested in [0, 10] {
        let node = World::new().await.node_with(0, |options| options.unflushed_bytes = 100_000);
        let parent = node.root(name(1)).await;
        let child = node.fork(name(2), &parent, START + 10 * 50).await;
        let before = write_pages(&child, 0..ingested, 2).await;
        let mut batch = Batch::new(before);
        batch.push(before + 1, Change::Write(key(40), delta(3)));
        batch.push(before + 2, Change::Erase(key(0)..=key(9)));
        batch.extend(before + 3, (5..500).filter(|it| *it != 40).map(write_page));
        assert_eq!(child.append(&batch).await.unwrap_err().kind(), ErrorKind::Unavailable);

        assert_eq!(write_pages(&parent, 0..50, 1).await, child.start());
        assert_eq!(child.ingested(), before);
        child.append(&batch).await.unwrap();
        child.flush().await.unwrap();
        assert_pages(&child, 0..ingested, 2, before + 1).await;
        assert_pages(&child, ingested..40, 1, before + 1).await;
        assert_pages(&child, 5..40, 0, batch.end()).await;
        assert_eq!(child.get(key(4), batch.end()).await.unwrap().value, None);
        let changed = apply(key(40), Some(noise(41, PAGE_BYTES)), before + 1, &delta(3));
        assert_eq!(child.get(key(40), batch.end()).await.unwrap().value, Some(changed));
    }
}

fn write_page(block: u32) -> Change {
    Change::Write(key(block), page(block.into()))
}

#[tokio::test(start_paused = true)]
async fn an_outage_slows_the_heavy_writer_alone_and_ends_by_itself() {
    const LIMIT: u64 = 4 << 20;
    let node = World::new().await.node_with(0, |options| options.spill_bytes = LIMIT);
    let (heavy, light) = (node.root(name(1)).await, node.root(name(2)).await);
    node.own(&heavy).await;
    node.cut_after(0);
    let refused = loop {
        let mut batch = Batch::new(heavy.ingested());
        for block in 0..200 {
            batch.push(batch.end() + 1, Change::Write(key(block), page(batch.end().0)));
        }
        if let Err(error) = heavy.append(&batch).await {
            assert_eq!(error.kind(), ErrorKind::Busy);
            break batch;
        }
        assert!(heavy.backlog().spilled_bytes <= LIMIT);
    };
    assert!(heavy.backlog().is_behind);
    write_pages(&light, 0..100, 0).await;
    light.flush().await.unwrap();

    node.heal();
    quiesce().await;
    heavy.append(&refused).await.unwrap();
    assert_eq!(heavy.backlog().spilled_bytes, 0);
}

#[tokio::test(start_paused = true)]
async fn an_owner_whose_disk_is_smaller_than_a_memtable_goes_on() {
    let node = World::new().await.node_with(0, |options| options.spill_bytes = 64 << 10);
    let timeline = node.root(name(1)).await;
    let owner = node.own(&timeline).await;
    for seed in 0..20 {
        write_pages(&timeline, 0..20, 20 * seed).await;
    }
    owner.upload().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_owner_whose_disk_is_smaller_than_one_batch_goes_on() {
    let world = World::new().await;
    let node = world.node_with(0, |options| options.spill_bytes = 64 << 10);
    let timeline = node.root(name(1)).await;
    let owner = node.own(&timeline).await;
    let mut batch = Batch::new(timeline.ingested());
    for block in 0..1000 {
        batch.push(batch.end() + 1, Change::Write(key(block), page(block.into())));
    }
    timeline.append(&batch).await.unwrap();
    assert_eq!(owner.upload().await, Ok(batch.end()));
    assert_pages(&world.node().root(name(1)).await, 0..1000, 0, batch.end()).await;
}

#[tokio::test(start_paused = true)]
async fn flushes_that_each_wait_for_an_upload_do_not_back_off() {
    let node = World::new().await.node_with(0, |options| options.spill_bytes = 64 << 10);
    let timeline = node.root(name(1)).await;
    let _owner = node.own(&timeline).await;
    node.link.faults.lock().delay_max_ms = 20;
    let began = tokio::time::Instant::now();
    for _ in 0..40 {
        let mut batch = Batch::new(timeline.ingested());
        for block in 0..300 {
            batch.push(batch.end() + 1, Change::Write(key(block), page(batch.end().0)));
        }
        while timeline.append(&batch).await.is_err() {}
    }
    assert!(began.elapsed().as_secs() < 20, "it took {:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_reader_frees_its_disk_by_adopting_the_owners_manifest() {
    let world = World::new().await;
    let (owning, reading) = (world.node(), world.node_with(0, |it| it.spill_bytes = 2 << 20));
    let (timeline, reader) = (owning.root(name(1)).await, reading.root(name(1)).await);
    let owner = owning.own(&timeline).await;
    for seed in 0..40 {
        let head = write_pages(&timeline, 0..1000, 1000 * seed).await;
        owner.upload().await.unwrap();
        if reader.ingested() < head {
            write_pages(&reader, 0..1000, 1000 * seed).await;
        }
        quiesce().await;
        assert_pages(&reader, 0..10, 1000 * seed, head).await;
    }
    assert!(timeline.backlog().runs < 12);
}

#[tokio::test(start_paused = true)]
async fn a_tenant_may_be_far_larger_than_the_disk_cache() {
    const LIMIT: u64 = 100_000;
    let pages = (0..4000).map(|block| (key(block), noise(block.into(), PAGE_BYTES)));
    let node = World::with_image(pages).await.node_with(0, |options| {
        (options.memory_cache_bytes, options.disk_cache_bytes) = (LIMIT, LIMIT);
    });
    assert_pages(&node.root(name(1)).await, 0..4000, 0, START).await;
    let cache = std::fs::metadata(node.directory.path().join("cache")).unwrap();
    assert!((LIMIT / 2..=LIMIT).contains(&cache.len()));
}

#[tokio::test(start_paused = true)]
async fn a_forgotten_tenant_is_read_from_object_storage() {
    let node = World::new().await.node();
    let timeline = node.root(name(1)).await;
    let head = write_pages(&timeline, 0..10, 0).await;
    node.own(&timeline).await.upload().await.unwrap();
    assert_pages(&timeline, 0..10, 0, head).await;
    node.store.forget(name(1).tenant).await.unwrap();
    node.cut_after(0);
    assert!(timeline.get(key(0), head).await.unwrap_err().is_retryable());
}

#[tokio::test(start_paused = true)]
async fn two_terabytes_open_with_one_listing_and_one_object() {
    let world = World::new().await;
    assert_eq!(synthesize_manifest(&world.objects, name(1), START, 2 << 40).await, Ok(131_072));
    let node = world.node();
    assert!(node.root(name(1)).await.backlog().runs < 30);
    let faults = node.link.faults.lock();
    assert_eq!((faults.lists, faults.gets), (1, 2));
}

#[tokio::test(start_paused = true)]
async fn a_record_larger_than_memory_appears_whole_or_not_at_all() {
    let node = World::new().await.node_with(0, |options| options.unflushed_bytes = 100_000);
    let timeline = node.root(name(1)).await;
    let before = write_pages(&timeline, 0..10, 0).await;
    let write = |block| Change::Write(key(block), page(u64::from(block) + 1));
    let first = [write(3999), write(2000), write(5), Change::Erase(key(0)..=key(9999))];
    let mut draft = timeline.draft(before, before + 10, &first).await.unwrap();
    for block in (6..2000).chain(2001..3999) {
        draft.add(&[write(block)]).await.unwrap();
    }
    assert_eq!(node.own(&timeline).await.upload().await, Ok(before));

    draft.commit().await.unwrap();
    assert_pages(&timeline, 0..10, 0, before).await;
    assert_pages(&timeline, 5..4000, 1, before + 10).await;
    assert_eq!(timeline.get(key(0), before + 10).await.unwrap().value, None);
    let repeated = timeline.draft(before, before + 10, &[]).await.unwrap().commit().await;
    assert_eq!(repeated.unwrap_err().kind(), ErrorKind::Conflict);
}

#[tokio::test(start_paused = true)]
async fn what_is_cached_of_a_timeline_leaves_memory_once_it_is_closed() {
    let node = World::new().await.node();
    let mut end = START;
    for number in 0..3 {
        let timeline = node.root(name(number)).await;
        end = write_pages(&timeline, 0..10, 0).await;
        node.own(&timeline).await.upload().await.unwrap();
        assert_pages(&timeline, 0..10, 0, end).await;
    }
    quiesce().await;
    let reopened = node.root(name(0)).await;
    node.store.shed();
    let closed = [node.root(name(1)).await, node.root(name(2)).await];

    node.cut_after(0);
    assert_pages(&closed[0], 0..10, 0, end).await;
    // With the disk cache gone too, only memory can answer.
    std::fs::write(node.directory.path().join("cache"), "").unwrap();
    assert_pages(&reopened, 0..10, 0, end).await;
    assert!(closed[1].get(key(0), end).await.unwrap_err().is_retryable());
}

#[tokio::test(start_paused = true)]
async fn the_memory_cache_gives_way_and_grows_back() {
    let node = World::new().await.node();
    let timeline = node.root(name(1)).await;
    let head = append(&timeline, [Change::Write(key(0), delta(0))]).await;
    let replayed = async || timeline.get(key(0), head).await.unwrap().records_replayed;
    assert_eq!([replayed().await, replayed().await], [1, 0]);
    node.store.limit_memory(0);
    assert_eq!([replayed().await, replayed().await], [1, 1]);
    node.store.limit_memory(100);
    assert_eq!([replayed().await, replayed().await], [1, 0]);
}

#[tokio::test(start_paused = true)]
async fn memtables_give_way_while_memory_is_short() {
    const LIMIT: u64 = 4 << 20;
    let node = World::new().await.node_with(0, |options| {
        (options.unflushed_bytes, options.tuning.memtable_bytes) = (LIMIT, 1 << 20);
    });
    let mut timelines = Vec::new();
    for number in 1..=8 {
        timelines.push(node.root(name(number)).await);
    }
    let peak_of_load = async |seed| {
        let mut peak = 0;
        for first in (0..1500).step_by(50) {
            for timeline in &timelines {
                write_pages(timeline, first..first + 50, seed).await;
            }
            peak = timelines.iter().map(|it| it.backlog().unflushed_bytes).sum::<u64>().max(peak);
        }
        peak
    };
    node.store.limit_memory(0);
    assert!(peak_of_load(1).await < LIMIT / 3);
    node.store.limit_memory(100);
    assert!(peak_of_load(2).await > LIMIT / 2);
    assert_pages(&timelines[7], 0..1500, 2, timelines[7].ingested()).await;
}
