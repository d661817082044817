//! What one misconfigured acceptor says is never final while the other two can answer.

use std::fs;
use std::time::Duration;

use silt_base::{ErrorKind, Lsn};
use silt_log_client::{WriterOptions, archive};

use crate::group::{Group, START, Timeline, until};

const LIMIT: u64 = 256 << 20;

/// Three timelines, whose readers each begin with another acceptor.
fn timelines(group: &Group) -> [Timeline; 3] {
    [0, 1, 2].map(|spread| {
        let candidates = std::iter::repeat_with(|| group.timeline());
        candidates.into_iter().find(|timeline| timeline.spec.id.0 % 3 == spread).unwrap()
    })
}

/// Unlike [`Group::check`], it allows no read to fail.
async fn read_all(group: &Group, timeline: &Timeline) {
    let objects = silt_objects::open(group.objects_dir().to_str().unwrap()).unwrap();
    let (mut reader, mut log) = (timeline.log.reader(START, objects), Vec::new());
    while log.len() < timeline.saved.len() {
        log.extend(reader.read(timeline.end()).await.unwrap());
    }
    assert!(log == timeline.saved);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_acceptor_with_other_secrets_fails_nothing_until_a_second_joins_it() {
    let mut group = Group::start(LIMIT).await;
    group.stop_node(0).await;
    group.start_node_with_other_secrets(0);
    for mut timeline in timelines(&group) {
        timeline.write(3, 100).await;
        assert_eq!(timeline.log.head().await.unwrap(), timeline.end());
        read_all(&group, &timeline).await;
    }
    group.stop_node(1).await;
    group.start_node_with_other_secrets(1);
    assert_eq!(group.timeline().log.head().await.unwrap_err().kind(), ErrorKind::Denied);
}

#[tokio::test(flavor = "multi_thread")]
async fn wal_that_one_acceptor_has_trimmed_and_lost_is_read_from_the_others() {
    let mut group = Group::start(LIMIT).await;
    let mut timelines = timelines(&group);
    for timeline in &mut timelines {
        timeline.write(8, 1 << 20).await;
        for index in 0..3 {
            until("it has it all", async || group.serves_all(index, timeline).await).await;
        }
    }
    // With a lower limit it moves the WAL to object storage, where nobody will find it.
    group.stop_node(0).await;
    group.start_node_with_limit(0, 16 << 20);
    for timeline in &timelines {
        let trimmed = async || group.status(0, timeline).await.map_or(Lsn::ZERO, |it| it.trimmed);
        until("it has trimmed", async || trimmed().await == timeline.end()).await;
    }
    fs::remove_dir_all(group.objects_dir().join("tenants")).unwrap();
    for timeline in &timelines {
        read_all(&group, timeline).await;
    }
    // Nor is its word final while the others are away.
    group.stop_node(1).await;
    group.stop_node(2).await;
    let objects = silt_objects::open(group.objects_dir().to_str().unwrap()).unwrap();
    let read = timelines[0].log.reader(START, objects).read(timelines[0].end()).await;
    assert_eq!(read.unwrap_err().kind(), ErrorKind::Unavailable);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_laggard_that_alone_answers_does_not_hide_the_archive() {
    let mut group = Group::start(LIMIT).await;
    let mut timeline = group.timeline();
    timeline.write(1, 100).await;
    until("it has it all", async || group.serves_all(0, &timeline).await).await;
    group.stop_node(1).await;
    group.stop_node(2).await;
    // As if those two had committed more without it, and had moved that to object storage.
    let (behind, missed) = (timeline.end(), vec![7; 100]);
    let objects = silt_objects::open(group.objects_dir().to_str().unwrap()).unwrap();
    let put =
        archive::put(&objects, timeline.tenant, timeline.spec.id, behind, missed.clone().into());
    put.await.unwrap();
    assert!(timeline.log.reader(behind, objects).read(behind + 100).await.unwrap() == missed);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_majority_that_ends_below_the_floor_decides_nothing_without_the_third() {
    let mut group = Group::start(LIMIT).await;
    let timeline = group.timeline();
    let end = group.leave_tail(0, &timeline, 1).await;
    group.stop_node(0).await;
    let log = timeline.log.clone().with_floor(end);
    let impatient = log.clone().with_patience(Duration::from_secs(1));
    let (head, writer) = tokio::join!(impatient.head(), impatient.elect(WriterOptions::default()));
    assert_eq!(
        [head.err(), writer.err()].map(|it| it.unwrap().kind()),
        [ErrorKind::Unavailable; 2]
    );

    group.start_node(0);
    assert_eq!(log.elect(WriterOptions::default()).await.unwrap().1, end);
}
