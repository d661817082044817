//! Acceptors on disks that may stand in for their volumes.

use silt_api::NodeState;
use silt_base::{Membership, MountedPath, Term};
use silt_consensus::reconfiguration::{HandOver, Step};
use silt_testkit::eventually;

use super::*;
use crate::cluster::{placement, set_membership};
use crate::rows::{Holder, Pin, Volume};

fn disk(node: &str, incarnation: u128) -> Member {
    Member { node: name(node), incarnation: Incarnation(incarnation) }
}

fn serve(fixture: &Fixture, disk: Member) {
    let mut acceptor = heartbeat(Role::Acceptor, disk.node.as_str());
    acceptor.status.incarnation = Some(disk.incarnation);
    fixture.controller.nodes.hear(&acceptor).unwrap();
}

async fn seat(fixture: &Fixture, members: [Member; 3]) -> TimelineRef {
    let mut row = fixture.main.child(START);
    let membership =
        Membership { generation: Generation(1), members: members.into(), successors: None };
    let write = |transaction: &_| {
        set_membership(transaction, &fixture.controller.nodes.roster(), &mut row, membership)
    };
    fixture.controller.rows.write(write).await.unwrap();
    row.reference()
}

/// As after a restart of the controller, no disk has been checked when the first move is due.
#[tokio::test]
async fn a_stranded_timeline_keeps_no_other_from_an_acceptor_that_is_beyond_doubt() {
    let fixture = Fixture::new().await;
    let [a, b, c, e] = [disk("a", 1), disk("b", 2), disk("c", 2), disk("e", 1)];
    seat(&fixture, [a, disk("b", 1), disk("c", 1)]).await;
    // Its third acceptor has been removed.
    let other = seat(&fixture, [a, b, disk("d", 1)]).await;
    let step = async || fixture.controller.healer.memberships.take_step(other, None).await;
    [a, b, c].into_iter().for_each(|disk| serve(&fixture, disk));
    assert!(step().await.unwrap_err().to_string().contains("are on new disks"));

    serve(&fixture, e);
    fixture.controller.nodes.roster().count_placed(e.node);
    let Some((Step::Begin(joint), ..)) = step().await.unwrap() else { panic!("no move begins") };
    assert_eq!(joint.successors.unwrap(), [a, b, e]);
}

#[tokio::test]
async fn a_move_that_nothing_forces_is_abandoned_when_its_hand_over_fails() {
    let fixture = Fixture::new().await;
    let Controller { rows, nodes, healer, .. } = &fixture.controller;
    let [a, b, c, d] = ["a", "b", "c", "d"].map(|node| disk(node, 1));
    let (generation, mut row) = (Generation(2), fixture.main.child(START));
    let joint = Membership { generation, members: vec![a, b, c], successors: Some(vec![a, b, d]) };
    rows.write(|it| set_membership(it, &nodes.roster(), &mut row, joint)).await.unwrap();
    [a, b, c, d].into_iter().for_each(|disk| serve(&fixture, disk));
    let failed = Some(HandOver { generation, succeeded: false });
    let (step, ..) = healer.memberships.take_step(row.reference(), failed).await.unwrap().unwrap();
    assert!(matches!(&step, Step::Abandon(it) if it.members == [a, b, c]), "{step:?}");
}

/// Ends the timeline but for one pin, as a fork of it or the right to undelete it would hold.
async fn end_pinned(fixture: &Fixture, timeline: TimelineRef) -> Pin {
    let row = fixture.controller.rows.get(&Timeline::at(timeline)).await.unwrap().unwrap();
    fixture.put(&Timeline { is_ended: true, ..row }).await;
    let pin = Pin { timeline: timeline.id, position: START, holder: Holder(1), author: Term(0) };
    fixture.put(&pin).await;
    pin
}

/// Its reclaim cannot finish, since it is on disks that are gone.
#[tokio::test]
async fn a_timeline_that_nobody_can_reach_keeps_no_fork_from_its_first_acceptors() {
    let fixture = Fixture::new().await;
    let Controller { rows, nodes, healer, .. } = &fixture.controller;
    let stranded = seat(&fixture, ["a", "b", "c"].map(|node| disk(node, 1))).await;
    ["a", "b", "c"].into_iter().for_each(|node| serve(&fixture, disk(node, 2)));
    let place = async || {
        healer.memberships.check_disks().await.unwrap();
        placement::members(&nodes.roster())
    };
    assert!(place().await.unwrap_err().to_string().contains("are on new disks"));
    let pin = end_pinned(&fixture, stranded).await;
    assert!(place().await.unwrap_err().to_string().contains("are on new disks"));
    rows.write(|transaction| transaction.delete(pin.key())).await.unwrap();
    place().await.unwrap();
}

#[tokio::test]
async fn nor_do_more_than_a_hundred_and_they_hide_none_that_can_be_reached() {
    let fixture = Fixture::new().await;
    let Controller { rows, nodes, healer, .. } = &fixture.controller;
    let disks = |incarnation| ["a", "b", "c"].map(|node| disk(node, incarnation));
    for _ in 0..101 {
        let pin = end_pinned(&fixture, seat(&fixture, disks(1)).await).await;
        rows.write(|transaction| transaction.delete(pin.key())).await.unwrap();
    }
    // Its seats are listed after all of those, and before the present disks' own.
    let pin = end_pinned(&fixture, seat(&fixture, disks(2)).await).await;
    seat(&fixture, disks(3)).await;
    disks(3).into_iter().for_each(|disk| serve(&fixture, disk));
    let place = async || {
        healer.memberships.check_disks().await.unwrap();
        placement::members(&nodes.roster())
    };
    assert!(place().await.unwrap_err().to_string().contains("are on new disks"));
    rows.write(|transaction| transaction.delete(pin.key())).await.unwrap();
    place().await.unwrap();
}

#[tokio::test]
async fn a_timeline_that_nobody_can_reach_keeps_no_other_from_moving() {
    let fixture = Fixture::new().await;
    let Controller { rows, healer, .. } = &fixture.controller;
    let [a, b, c] = [disk("a", 1), disk("b", 2), disk("c", 2)];
    let stranded = seat(&fixture, [a, disk("b", 1), disk("c", 1)]).await;
    let pin = end_pinned(&fixture, stranded).await;
    // These two keep both new disks doubtful.
    seat(&fixture, [a, disk("b", 1), c]).await;
    let other = seat(&fixture, [a, b, disk("c", 1)]).await;
    [a, b, c].into_iter().for_each(|disk| serve(&fixture, disk));
    let step = async || healer.memberships.take_step(other, None).await;
    assert!(step().await.unwrap_err().to_string().contains("are on new disks"));
    rows.write(|transaction| transaction.delete(pin.key())).await.unwrap();
    let Some((Step::Begin(joint), ..)) = step().await.unwrap() else { panic!("no move begins") };
    assert_eq!(joint.successors.unwrap(), [a, b, c]);
}

#[tokio::test]
async fn under_its_volume_an_acceptor_may_have_only_a_disk_that_was_moved_or_holds_wal() {
    let fixture = Fixture::new().await;
    let nodes = &fixture.controller.nodes;
    let is_refused = async |incarnation, mount_point: &str| {
        let path = "/srv/journal";
        let directory = MountedPath {
            path: path.into(),
            mount_point: mount_point.into(),
            in_file_system: path[mount_point.len()..].into(),
        };
        let volume = Volume { member: disk("a", incarnation), directory };
        nodes.register_disk(&volume).await.unwrap().is_some()
    };
    assert!(!is_refused(1, "/srv/").await);
    assert!(is_refused(2, "/").await && is_refused(2, "/").await);
    assert!(!is_refused(1, "/").await, "it was moved");

    assert!(!is_refused(3, "/srv/").await);
    seat(&fixture, [disk("a", 2), disk("b", 1), disk("c", 1)]).await;
    assert!(!is_refused(2, "/").await, "an earlier release put WAL there");

    assert!(!is_refused(3, "/srv/").await);
    nodes
        .remove(name("a"), Ok(()), true, crate::rows::RequestId::new(rand::random()))
        .await
        .unwrap();
    assert!(!is_refused(4, "/").await);
}

/// The runbook goes on to the next acceptor once this one is up and its count is 0.
#[tokio::test]
async fn an_acceptor_that_is_up_on_an_unregistered_disk_counts_the_timelines_on_its_former_one() {
    let fixture = Fixture::new().await;
    seat(&fixture, [disk("a", 1), disk("b", 1), disk("c", 1)]).await;
    let controller = Arc::new(fixture.another_controller());
    let api = confirmations::serve_on(controller.clone()).await;
    for (incarnation, is_unregistered, count) in [(1, false, 0), (2, true, 1)] {
        let mut acceptor = heartbeat(Role::Acceptor, "a");
        acceptor.status.incarnation = Some(Incarnation(incarnation));
        acceptor.status.is_disk_unregistered = is_unregistered;
        controller.nodes.hear(&acceptor).unwrap();
        let shown = async || {
            let node =
                api.nodes().await.unwrap().into_iter().find(|it| it.name == acceptor.name)?;
            Some((node.state, *node.load.get("timelines_on_other_disks")?))
        };
        assert_eq!(eventually("it has a count", shown).await, (NodeState::Up, count));
    }
}
