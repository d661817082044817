//! Acceptors that are down, or come back with an empty, old or damaged disk.

use std::fs;
use std::time::Duration;

use silt_base::ErrorKind;
use silt_consensus::{Action, DiskWatermark, Outcome, Reply, WRITER_SILENCE};

use crate::group::{Group, NOWHERE, START, Timeline, until};

const LIMIT: u64 = 256 << 20;

#[tokio::test(flavor = "multi_thread")]
async fn a_waiting_reader_gets_each_commit_and_runs_of_any_size_survive_a_restart() {
    let mut group = Group::start(LIMIT).await;
    let mut timeline = group.timeline();
    let (client, tenant, id) = (group.calls(0), timeline.tenant, timeline.spec.id);
    let waiting = tokio::spawn(async move {
        client.read(tenant, id, START, usize::MAX, Duration::from_secs(30)).await
    });
    timeline.write(1, 100).await;
    assert_eq!(waiting.await.unwrap().unwrap().bytes, timeline.saved);

    for length in [1, 70_000, 9 << 20] {
        timeline.write(3, length).await;
    }
    for index in 0..3 {
        group.stop_node(index).await;
    }
    // Two whose processes restart together carry on without the third.
    (0..2).for_each(|index| group.start_node(index));
    timeline.write(3, 10).await;
    group.check(&timeline).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_laggard_catches_up_with_no_writer_even_on_timelines_that_it_never_heard_of() {
    let mut group = Group::start(LIMIT).await;
    let (mut known, mut unknown) = (group.timeline(), group.timeline());
    known.write(5, 1000).await;
    group.stop_node(2).await;
    known.write(20, 500_000).await;
    unknown.write(5, 1000).await;
    group.start_node(2);
    for timeline in [&known, &unknown] {
        until("the laggard has it all", async || group.serves_all(2, timeline).await).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_disk_answers_for_no_old_member() {
    let mut group = Group::start(LIMIT).await;
    let mut timeline = group.timeline();
    group.stop_node(2).await;
    timeline.write(5, 1000).await;
    group.stop_node(0).await;
    group.stop_node(1).await;
    fs::remove_dir_all(group.journal_of(0)).unwrap();
    group.start_node(0);
    group.start_node(2);
    assert_ne!(group.member(0).await, group.members[0]);
    group.member(2).await;

    let impatient = timeline.log.clone().with_patience(Duration::from_secs(1));
    assert_eq!(impatient.head().await.unwrap_err().kind(), ErrorKind::Unavailable);
    group.start_node(1);
    group.check(&timeline).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_is_exposed_by_a_peer_before_it_answers() {
    let (mut group, timeline) = Group::with_an_old_disk_and_a_laggard(LIMIT).await;
    group.start_node(0);
    assert_ne!(group.member(0).await, group.members[0]);
    assert_eq!(group.poll(0, &timeline).await.unwrap().outcome, Outcome::Stranger);
    group.start_node(2);
    group.check(&timeline).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_is_exposed_by_a_peer_that_starts_after_it() {
    let (mut group, timeline) = Group::with_an_old_disk_and_a_laggard(LIMIT).await;
    group.stop_node(1).await;
    // The old disk cannot ask, so the witness has to speak up.
    group.cut(0, 1);
    group.start_node(0);
    group.start_node(2);
    assert_eq!(group.member(0).await, group.members[0], "only the laggard was asked");

    group.start_node(1);
    until("it is a new member", async || group.member(0).await != group.members[0]).await;
    group.check(&timeline).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_is_exposed_by_a_peer_that_was_out_of_reach_at_its_start() {
    let (mut group, timeline) = Group::with_an_old_disk_and_a_laggard(LIMIT).await;
    group.cut(0, 1);
    group.cut(1, 0);
    group.start_node(0);
    group.start_node(2);
    assert_eq!(group.member(0).await, group.members[0], "only the laggard was asked");

    group.heal();
    until("it is a new member", async || group.member(0).await != group.members[0]).await;
    group.check(&timeline).await;
}

/// Starts node 0 on an old copy, and returns a reply that it has lost. No peer has a mark of that
/// run: the one that it needed to start has gone back with it.
pub async fn go_back_unseen(group: &mut Group, timeline: &Timeline) -> Reply {
    for index in 0..3 {
        group.stop_node(index).await;
    }
    (0..2).for_each(|index| group.copy_disk(index));
    (0..2).for_each(|index| group.start_node(index));
    let configure = timeline.envelope(group.member(0).await, Action::Configure);
    let reply = group.calls(0).step(configure).await.unwrap().unwrap();
    for index in 0..2 {
        group.stop_node(index).await;
        group.restore_disk(index);
    }
    (0..3).for_each(|index| group.start_node(index));
    reply
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_that_no_peer_knows_of_is_exposed_by_a_client() {
    let mut group = Group::start(LIMIT).await;
    let (timeline, me) = (group.timeline(), group.members[0]);
    let reply = go_back_unseen(&mut group, &timeline).await;
    assert_eq!(group.member(0).await, me);

    let mut envelope = timeline.envelope(me, Action::Poll);
    envelope.request.marks =
        vec![DiskWatermark { member: me, sequence: reply.sequence, proof: !reply.proof }];
    assert!(
        group.calls(0).step(envelope.clone()).await.is_ok(),
        "a forged mark counts for nothing"
    );
    envelope.request.marks[0].proof = reply.proof;
    assert!(group.calls(0).step(envelope).await.is_err());
    until("it is a new member", async || group.member(0).await != me).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_and_a_laggard_decide_nothing_before_the_catalog_is_heard() {
    let (mut group, timeline) = Group::with_an_old_disk_and_a_laggard(LIMIT).await;
    group.stop_node(1).await;

    // The laggard saw nothing of what was lost, so it vouches for the old disk.
    group.controllers = vec![NOWHERE.to_owned()];
    group.start_node(0);
    group.start_node(2);
    assert_eq!([group.member(0).await, group.member(2).await], [0, 2].map(|at| group.members[at]));
    let log = timeline.log.clone().with_patience(Duration::from_secs(2));
    let (head, elected) = tokio::join!(log.head(), log.elect(Default::default()));
    assert_eq!((head.ok(), elected.ok().map(|(_, end)| end)), (None, None));
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_log_is_never_served_and_is_repaired_from_a_peer() {
    let mut group = Group::start(LIMIT).await;
    let mut timeline = group.timeline();
    timeline.write(100, 10_000).await;
    until("it has it all", async || group.serves_all(0, &timeline).await).await;
    group.stop_node(0).await;
    let segment = group.journal_of(0).join("segment-000000000000");
    let mut bytes = fs::read(&segment).unwrap();
    bytes[300_000..500_000].fill(0xAA);
    fs::write(&segment, bytes).unwrap();

    group.start_node(0);
    assert_eq!(group.member(0).await, group.members[0]);
    until("it is repaired", async || group.serves_all(0, &timeline).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_index_is_set_aside_and_the_node_starts_afresh() {
    let mut group = Group::start(LIMIT).await;
    let mut timeline = group.timeline();
    timeline.write(5, 1000).await;
    group.stop_node(0).await;
    fs::write(group.journal_of(0).join("index"), vec![0xAA; 100_000]).unwrap();
    group.start_node(0);
    assert_ne!(group.member(0).await, group.members[0]);
    assert!(group.journal_of(0).with_file_name("given-up").join("index").exists());
    group.check(&timeline).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_most_members_have_forgotten_is_not_copied_back_to_them() {
    let mut group = Group::start(LIMIT).await;
    let (forgotten, mut live) = (group.timeline(), group.timeline());
    // As if the other two had deleted it while this one was away, and their tombstones had expired.
    group.leave_tail(0, &forgotten, 1).await;
    // It looks for laggards, and this one asks it what it has missed.
    group.switch_off(2).await;
    live.write(1, 100).await;
    group.start_node(2);
    until("the laggard has it all", async || group.serves_all(2, &live).await).await;
    tokio::time::sleep(2 * WRITER_SILENCE).await;
    // Its machine has restarted, so it could be blank because its disk is an old copy.
    assert!(!forgotten.log.is_gone().await);
    group.calls(2).vouch(group.members[2], None).await.unwrap();
    until("it may be discarded", async || {
        let statuses = [group.status(1, &forgotten).await, group.status(2, &forgotten).await];
        assert!(statuses.iter().flatten().all(|status| status.end == START), "it was revived");
        forgotten.log.is_gone().await
    })
    .await;
}
