//! A long merge is published in sections.

use silt_base::{Change, Lsn, Retention, Value, planted};
use silt_layers::{Batch, Owner, Timeline};
use tokio::time::{Duration, sleep};

use crate::support::*;

/// A run of this many has about 32 layers.
const PAGES: u32 = 4000;
/// Keeps the pages of different runs unlike, so that a merge does not compress them.
const SEED_STEP: u64 = 100_000;

struct Server {
    node: Node,
    timeline: Timeline,
    owner: Owner,
}

impl Server {
    /// It caches nothing, is 20 ms from object storage, and merges in about eight sections.
    async fn own(world: &World) -> Self {
        let node = world.node_with(0, |options| {
            without_caches(options);
            (options.tuning.section_layers, options.tuning.memtable_bytes) = (24, 64 << 20);
        });
        node.link.faults.lock().delay_min_ms = 10;
        let timeline = node.root(name(1)).await;
        Self { owner: node.own(&timeline).await, node, timeline }
    }

    /// Uploads six runs over the same keys, which makes their merge due. Returns their ends.
    async fn overwrite(&self) -> Vec<Lsn> {
        let mut ends = Vec::new();
        for seed in 0..6 {
            ends.push(
                write_pages(&self.timeline, 0..PAGES + 50 * seed as u32, seed * SEED_STEP).await,
            );
            let _ = self.owner.upload().await;
        }
        ends
    }

    fn puts(&self) -> u64 {
        self.node.link.faults.lock().puts
    }
}

async fn assert_history(world: &World, ends: &[Lsn]) {
    let reader = world.node().root(name(1)).await;
    for (seed, end) in (0..).zip(ends) {
        assert_pages(&reader, 0..PAGES, seed * SEED_STEP, *end).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_owner_finishes_a_merge_which_never_needs_much_room() {
    let world = World::new().await;
    let first = Server::own(&world).await;
    let ends = first.overwrite().await;
    let (bytes, loaded) = (world.stored_bytes(name(1)).await, first.puts());
    while first.puts() < loaded + loaded * 3 / 4 {
        sleep(Duration::from_millis(5)).await;
        assert!(world.stored_bytes(name(1)).await < bytes + bytes / 4);
        assert!(first.timeline.backlog().runs > 1, "it ended too soon");
    }
    first.node.cut_after(0);
    assert_history(&world, &ends).await;

    let second = Server::own(&world).await;
    second.owner.upload().await.unwrap();
    quiesce().await;
    assert_eq!(second.timeline.backlog().runs, 1);
    assert!(second.puts() < loaded / 2, "{} puts, and the load took {loaded}", second.puts());
    assert!(world.stored_bytes(name(1)).await < bytes + bytes / 20);
    assert_history(&world, &ends).await;
}

#[tokio::test(start_paused = true)]
async fn an_owner_that_dies_at_any_step_of_a_merge_loses_nothing() {
    for steps in (0..1500).step_by(83) {
        let world = World::new().await;
        let first = Server::own(&world).await;
        let ends = first.overwrite().await;
        first.node.cut_after(steps);
        quiesce().await;

        let second = Server::own(&world).await;
        second.owner.upload().await.unwrap();
        quiesce().await;
        assert_eq!(second.timeline.backlog().runs, 1, "after {steps} steps");
        assert_history(&world, &ends).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_cleanup_takes_turns_with_a_merge() {
    let world = World::new().await;
    let server = Server::own(&world).await;
    let ends = server.overwrite().await;
    let bytes = world.stored_bytes(name(1)).await;
    let retention = Retention { horizon: ends[4], points: vec![ends[0]] };
    while world.stored_bytes(name(1)).await > bytes * 9 / 10 {
        server.owner.clean_within(&retention, Duration::from_millis(5)).await.unwrap();
    }
    assert!(server.timeline.backlog().runs > 1, "nothing was freed before the merge ended");

    server.owner.clean(&retention).await.unwrap();
    quiesce().await;
    assert_eq!(server.timeline.backlog().runs, 1);
    assert!(world.stored_bytes(name(1)).await < bytes * 6 / 10);
    let reader = world.node().root(name(1)).await;
    for seed in [0, 4, 5] {
        assert_pages(&reader, 0..PAGES, seed * SEED_STEP, ends[seed as usize]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_merge_of_later_runs_does_not_hide_garbage_from_cleanup() {
    let world = World::new().await;
    let server = Server::own(&world).await;
    write_pages(&server.timeline, 0..PAGES, 7 * SEED_STEP).await;
    let horizon = write_pages(&server.timeline, 0..PAGES, 8 * SEED_STEP).await;
    server.owner.upload().await.unwrap();
    let history_bytes = world.stored_bytes(name(1)).await;
    let mut long_quiet = Batch::new(horizon);
    long_quiet.advance(horizon + 1_000_000);
    server.timeline.append(&long_quiet).await.unwrap();
    server.overwrite().await;
    quiesce().await;
    assert_eq!(server.timeline.backlog().runs, 2);

    let cleaned = server.owner.clean(&Retention { horizon, points: vec![] }).await.unwrap();
    assert!(cleaned.stored_bytes_after < cleaned.stored_bytes_before - history_bytes * 4 / 10);
    assert_pages(&world.node().root(name(1)).await, 0..PAGES, 8 * SEED_STEP, horizon).await;
}

#[tokio::test(start_paused = true)]
async fn runs_that_are_not_confirmed_are_merged_whole_and_can_still_be_carried_over() {
    let world = World::new().await;
    let deposed = Server::own(&world).await;
    let successor = Server::own(&world).await;
    deposed.node.lose_catalog();
    let ends = deposed.overwrite().await;
    sleep(Duration::from_millis(700)).await;
    let reader = world.node().root(name(1)).await;
    assert_eq!(reader.ingested(), ends[5]);
    quiesce().await;
    assert_eq!(deposed.timeline.backlog().runs, 1);
    reader.refresh().await.unwrap();

    // Its manifest has none of that.
    successor.owner.upload().await.unwrap();
    reader.refresh().await.unwrap();
    assert_pages(&reader, 0..PAGES, 5 * SEED_STEP, ends[5]).await;
    assert_eq!(reader.ingested(), ends[5]);
}

#[tokio::test(start_paused = true)]
async fn a_cleanup_that_is_overtaken_by_later_runs_puts_none_of_their_records_in_an_image() {
    overtake_a_cleanup(false).await;
}

/// No horizon lies beyond an upload here, just as in a cluster.
#[tokio::test(start_paused = true)]
async fn a_cleanup_whose_horizon_the_next_one_raises_puts_no_later_record_in_an_image() {
    overtake_a_cleanup(true).await;
}

#[test]
#[should_panic(expected = "a page is wrong")]
fn a_cleanup_that_reads_past_its_runs_is_caught() {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_all().start_paused(true).build().unwrap();
    planted::with("cleanup-reads-past-its-runs", || runtime.block_on(overtake_a_cleanup(true)));
}

/// A cleanup claims only the runs that were stored when it began to wait for them.
async fn overtake_a_cleanup(is_followed: bool) {
    const KEYS: u32 = 600;
    const STALL: Duration = Duration::from_secs(600);
    let world = World::with_image((0..KEYS).map(|it| (key(it), noise(0, PAGE_BYTES)))).await;
    let node = world.node_with(0, |options| {
        without_caches(options);
        (options.tuning.section_layers, options.tuning.memtable_bytes) = (8, 64 << 20);
    });
    node.link.faults.lock().delay_min_ms = 10;
    let timeline = node.root(name(1)).await;
    let owner = node.own(&timeline).await;
    let mut values = vec![noise(0, PAGE_BYTES); KEYS as usize];
    let mut upload_six_runs = async |deltas_of_each_key: u32| {
        for _ in 0..6 {
            let mut batch = Batch::new(timeline.ingested());
            for block in (0..KEYS * deltas_of_each_key).map(|it| it % KEYS) {
                let (at, value) = (batch.end() + 1, &mut values[block as usize]);
                let delta = Value::Delta(noise(at.0, 200));
                *value = apply(key(block), Some(value.clone()), at, &delta);
                batch.push(at, Change::Write(key(block), delta));
            }
            timeline.append(&batch).await.unwrap();
            owner.upload().await.unwrap();
        }
    };
    upload_six_runs(2).await;
    let horizon = timeline.ingested() + 3 * u64::from(KEYS);
    let retention = |horizon| Retention { horizon, points: vec![] };
    let first = retention(if is_followed { timeline.ingested() } else { horizon });
    let overtake = async {
        // The merge has its turn after the cleanup's first section.
        while owner.cleanup_progress().done_bytes == 0 {
            sleep(Duration::from_millis(1)).await;
        }
        node.link.faults.lock().next_put_stalls = Some(STALL);
        quiesce().await;
        node.link.faults.lock().next_put_stalls = None;
        upload_six_runs(1).await;
        if is_followed {
            owner.clean(&retention(horizon)).await.unwrap();
        }
    };
    tokio::join!(owner.clean(&first), overtake).0.unwrap();

    let (reader, keys) = (world.node().root(name(1)).await, Vec::from_iter((0..KEYS).map(key)));
    let read = reader.get_many(&keys, timeline.ingested()).await.unwrap();
    let read = read.into_iter().map(|it| it.value);
    assert!(read.eq(values.into_iter().map(Some)), "a page is wrong");
}
