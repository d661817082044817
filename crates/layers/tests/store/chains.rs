//! The bound on replay holds for records that are too large for a memtable, and for servers that
//! have cut a chain at different places.

use bytes::Bytes;
use rand::SeedableRng;
use silt_base::{Change, ErrorKind, Lsn, Value};
use silt_layers::Timeline;

use crate::damage::scribble;
use crate::support::*;

const CHAIN_MAX: u8 = 3;
const RECORDS: u64 = 20;
/// This record erases the key before it writes it, just when its chain is full.
const ERASING: u64 = 12;

fn node(world: &World, memtable_bytes: usize) -> Node {
    world.node_with(0, |options| {
        without_caches(options);
        (options.tuning.chain_max, options.tuning.memtable_bytes) = (CHAIN_MAX, memtable_bytes);
    })
}

/// Records are numbered from one.
fn end_of(record: u64) -> Lsn {
    START + 10 * record
}

fn write(record: u64) -> Change {
    Change::Write(key(0), delta(record))
}

/// The value after the records up to `last`, of which none erases.
fn value_after(last: u64) -> Option<Bytes> {
    (1..=last).fold(None, |before, it| Some(apply(key(0), before, end_of(it), &delta(it))))
}

fn write_as_image(record: u64) -> Change {
    Change::Write(key(0), Value::Image(value_after(record).unwrap()))
}

async fn ingest_as_drafts(timeline: &Timeline, records: impl Iterator<Item = u64>) {
    for record in records {
        let erasure = (record == ERASING).then(|| Change::Erase(key(0)..=key(0)));
        let draft = timeline.draft(end_of(record - 1), end_of(record), erasure.as_slice());
        let mut draft = draft.await.unwrap();
        draft.add(&[write(record)]).await.unwrap();
        draft.commit().await.unwrap();
    }
}

async fn assert_right_and_short(timeline: &Timeline) {
    let mut value: Option<Bytes> = None;
    for record in 1..=RECORDS {
        let before = value.filter(|_| record != ERASING);
        value = Some(apply(key(0), before, end_of(record), &delta(record)));
        let read = timeline.get(key(0), end_of(record)).await.unwrap();
        assert_eq!(read.value, value, "after record {record}");
        assert!(read.records_replayed <= CHAIN_MAX.into(), "{}", read.records_replayed);
    }
}

#[tokio::test(start_paused = true)]
async fn a_draft_cuts_a_full_chain() {
    let node = node(&World::new().await, 1 << 20);
    let timeline = node.root(name(1)).await;
    ingest_as_drafts(&timeline, 1..=RECORDS).await;
    assert_right_and_short(&timeline).await;
}

#[tokio::test(start_paused = true)]
async fn a_large_record_that_a_reload_carries_over_is_cut_against_the_new_manifest() {
    let world = World::new().await;
    // With such a memtable, every record is a large one.
    let (owning, reading) = (node(&world, 1 << 20), node(&world, 1));
    let (owned, reader) = (owning.root(name(1)).await, reading.root(name(1)).await);
    // The reader has an image, as a cleanup leaves, where the manifest will have a chain.
    append(&reader, [write(1), write_as_image(2)]).await;
    append(&owned, [write(1), write(2)]).await;
    owning.own(&owned).await.upload().await.unwrap();
    ingest_as_drafts(&reader, 3..=RECORDS).await;

    assert_eq!(reading.own(&reader).await.upload().await, Ok(end_of(RECORDS)));
    assert_right_and_short(&node(&world, 1).root(name(1)).await).await;
}

#[tokio::test(start_paused = true)]
async fn a_draft_makes_no_image_of_a_timeline_that_is_set_back_meanwhile() {
    let node = node(&World::new().await, 1 << 20);
    let timeline = node.root(name(1)).await;
    let full = u64::from(CHAIN_MAX);
    ingest_as_drafts(&timeline, 1..=full).await;
    let mut draft = timeline.draft(end_of(full), end_of(full + 1), &[]).await.unwrap();
    // The look-up will find that the local copies are damaged, and drop them.
    scribble(node.directory.path(), &mut SeedableRng::seed_from_u64(0));
    assert_eq!(draft.add(&[write(full + 1)]).await.unwrap_err().kind(), ErrorKind::Conflict);
    drop(draft);

    assert_eq!(timeline.ingested(), START);
    ingest_as_drafts(&timeline, 1..=RECORDS).await;
    assert_right_and_short(&timeline).await;
}

#[tokio::test(start_paused = true)]
async fn miscounts_do_not_add_up_along_a_line_of_forks() {
    const GENERATIONS: u64 = 5;
    let (world, full) = (World::new().await, u64::from(CHAIN_MAX));
    let open = async |node: &Node, line: &mut Vec<Timeline>| {
        let name = name(line.len() as u128);
        line.push(match line.last() {
            None => node.root(name).await,
            Some(parent) => node.fork(name, parent, end_of(full * line.len() as u64)).await,
        });
    };
    // Each server uploads one generation, and has an image at the end of each one before.
    let mut uploads = Vec::new();
    for own in 0..GENERATIONS {
        let (node, mut line) = (node(&world, 1 << 20), Vec::new());
        for generation in 0..=own {
            open(&node, &mut line).await;
            let (timeline, last) = (line.last().unwrap(), full * (generation + 1));
            append(timeline, (last + 1 - full..last).map(write)).await;
            append(timeline, [if generation < own { write_as_image(last) } else { write(last) }])
                .await;
        }
        uploads.push((node, line.pop().unwrap()));
    }
    for (node, timeline) in &uploads {
        node.own(timeline).await.upload().await.unwrap();
    }

    let (reader, mut line) = (node(&world, 1 << 20), Vec::new());
    for generation in 1..=GENERATIONS {
        open(&reader, &mut line).await;
        let read = line.last().unwrap().get(key(0), end_of(full * generation)).await.unwrap();
        assert_eq!(read.value, value_after(full * generation));
        assert!(read.records_replayed <= 2 * u32::from(CHAIN_MAX), "{}", read.records_replayed);
    }
}

/// A known issue: a reader keeps its memtable when a manifest of another owner goes just as far.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "9 replayed")]
async fn the_bound_holds_if_two_owners_upload_the_same_records_with_other_cuts() {
    let world = World::new().await;
    let [first, deposed, successor, reading] = [(); 4].map(|()| node(&world, 1 << 20));
    let ingest = async |timeline: &Timeline, last: u64, ends_in_image: bool| {
        let end = if ends_in_image { write_as_image(last) } else { write(last) };
        append(timeline, [write(last - 2), write(last - 1), end]).await
    };
    let mut forks = Vec::new();
    for (node, ends_in_image) in [(&deposed, true), (&successor, false)] {
        let root = node.root(name(1)).await;
        let fork = node.fork(name(2), &root, ingest(&root, 3, true).await).await;
        ingest(&fork, 6, ends_in_image).await;
        forks.push(node.own(&fork).await);
    }
    let root = first.root(name(1)).await;
    ingest(&root, 3, false).await;
    first.own(&root).await.upload().await.unwrap();

    forks[0].upload().await.unwrap_err();
    let reader = reading.fork(name(2), &reading.root(name(1)).await, end_of(3)).await;
    ingest(&reader, 9, false).await;
    forks[1].upload().await.unwrap();
    reader.refresh().await.unwrap();
    let read = reader.get(key(0), end_of(9)).await.unwrap();
    assert_eq!(read.value, value_after(9));
    assert!(
        read.records_replayed <= 2 * u32::from(CHAIN_MAX),
        "{} replayed",
        read.records_replayed
    );
}
