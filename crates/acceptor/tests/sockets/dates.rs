//! Asking acceptors when WAL was saved.

use std::time::Duration;

use silt_consensus::dates::WallTime;
use silt_log_client::Witnesses;
use silt_wire::{NodeEntry, Role};
use tokio::net::TcpListener;

use crate::group::{Group, START, name};

const LIMIT: u64 = 256 << 20;

/// The list of stranded branches would otherwise lack the time of their last commit.
#[tokio::test(flavor = "multi_thread")]
async fn a_survivor_dates_its_wal_without_a_long_wait_for_machines_that_are_off() {
    let mut group = Group::start(LIMIT).await;
    let mut timeline = group.timeline();
    group.stop_node(2).await;
    timeline.write(3, 1000).await;
    group.stop_node(1).await;
    let mute = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = |index| match index {
        0 => group.address(0),
        _ => mute.local_addr().unwrap().to_string(),
    };
    let entry = |index| (name(index), NodeEntry { role: Role::Acceptor, address: address(index) });
    group.client.dialer().directory().learn((0..3).map(entry));

    let (end, objects) = (timeline.end(), group.objects());
    let survivors = Witnesses::Survivors { agreed_through: end, is_stamped: true };
    let dates = timeline.log.dates(Ok(end), survivors, &objects, |_| true);
    let dates = tokio::time::timeout(Duration::from_secs(2), dates).await.unwrap().unwrap();
    assert_eq!(dates.list.last().map(|last| last.wal.end), Some(end));
}

/// A hostile writer can give each object a date so vague that every time falls within it.
#[tokio::test(flavor = "multi_thread")]
async fn a_lookup_holds_the_dates_of_only_a_few_objects() {
    const OBJECTS: usize = 30;
    let group = Group::start(LIMIT).await;
    let (mut timeline, objects) = (group.timeline(), group.objects());
    let writer = timeline.elect().await;
    for _ in 0..OBJECTS {
        for _ in 0..10 {
            timeline.commit(&writer, 100).await.unwrap();
        }
        let wal = START..timeline.end();
        timeline.log.store_dates(wal, Witnesses::Majority, &objects).await.unwrap();
    }
    let dates = timeline.log.dates(Ok(timeline.end()), Witnesses::Majority, &objects, |_| true);
    let list = dates.await.unwrap().list;
    assert!((OBJECTS + 1..5 * OBJECTS).contains(&list.len()), "{} dates", list.len());
    assert!(list.iter().all(|date| date.latest < WallTime::MAX), "the others keep their bounds");
}
