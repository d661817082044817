//! Which of the acceptors' disks the catalog turns away.

use silt_base::{Generation, Incarnation, Lsn, Member, Membership, Term};
use silt_consensus::TermLsn;
use silt_objects::disks;
use silt_wire::Role;

use super::fixture::{Fixture, START, heartbeat, name};
use crate::rows::{MemberIndex, RequestId, Row, Timeline, WriteOff};

fn disk(node: &str) -> Member {
    Member { node: name(node), incarnation: Incarnation(1) }
}

#[tokio::test]
async fn a_removal_retires_no_disk_that_a_fork_of_a_rescued_branch_waits_for() {
    let fixture = Fixture::new().await;
    let Fixture { controller, main, .. } = &fixture;
    let members = ["a", "b", "c"].map(disk).into();
    let membership = Some(Membership { generation: Generation(1), members, successors: None });
    let pin = main.child(Lsn(200)).pin().unwrap();
    fixture.put(&Timeline { membership, is_ended: true, ..main.clone() }).await;
    fixture
        .put(&WriteOff {
            timeline: main.id,
            end: START,
            heir: None,
            tail_end: None,
            tail_term: None,
        })
        .await;
    fixture.put(&main.child(START).pin().unwrap()).await;
    fixture.put(&pin).await;
    let is_retired = async |node| {
        let mut acceptor = heartbeat(Role::Acceptor, node);
        acceptor.status.incarnation = Some(disk(node).incarnation);
        controller.nodes.hear(&acceptor).unwrap();
        controller.nodes.sync().await.unwrap();
        let request = RequestId::new(rand::random());
        controller.nodes.remove(name(node), Ok(()), true, request).await.unwrap();
        controller.marks.raise(disk(node), 0, true).await == Ok(u64::MAX)
    };
    assert!(!is_retired("a").await);
    assert!(is_retired("stranger").await);
    controller.rows.write(|transaction| transaction.delete(pin.key())).await.unwrap();
    assert!(is_retired("b").await);
}

#[tokio::test]
async fn an_old_catalog_knows_of_a_later_vouch() {
    for is_noticed in [true, false] {
        let fixture = Fixture::new().await;
        let (backup, search) = (fixture.back_up().await, &fixture.controller.history.search);
        fixture.controller.marks.raise(disk("a"), 7, true).await.unwrap();
        disks::record_vouch(&search.objects, disk("a"), 7).await.unwrap();
        let controller = if is_noticed {
            fixture.accept(&backup).await
        } else {
            fixture.restore(&backup).await;
            let controller = fixture.another_controller();
            controller.bootstrap.check_catalog().await.unwrap();
            controller
        };
        assert_eq!(controller.marks.raise(disk("a"), 0, true).await, Ok(7));
    }
}

#[tokio::test]
async fn no_vouch_is_advised_for_want_of_a_disk_that_no_timeline_counts_on() {
    let fixture = Fixture::new().await;
    let controller = std::sync::Arc::new(fixture.another_controller());
    let api = super::confirmations::serve_on(controller.clone()).await;
    let mut survivor = heartbeat(Role::Acceptor, "a");
    survivor.status.awaited = vec![disk("b")];
    let is_advised = async || {
        controller.nodes.hear(&survivor).unwrap();
        api.nodes().await.unwrap().iter().any(|it| it.waiting.is_some())
    };
    let seat = MemberIndex { member: disk("b"), timeline: fixture.main.reference() };
    fixture.put(&seat).await;
    assert!(is_advised().await);
    controller.rows.write(|transaction| transaction.delete(seat.key())).await.unwrap();
    silt_testkit::until("the advice is gone", async || !is_advised().await).await;
}

#[tokio::test]
async fn a_controller_that_slept_through_a_removal_neither_uses_the_node_nor_brings_it_back() {
    let fixture = Fixture::new().await;
    let (sleeper, awake) = (&fixture.controller, fixture.another_controller());
    awake.bootstrap.check_catalog().await.unwrap();
    let hear = |node| {
        let mut acceptor = heartbeat(Role::Acceptor, node);
        acceptor.status.incarnation = Some(Incarnation(1));
        sleeper.nodes.hear(&acceptor).ok();
    };
    ["a", "b", "c"].into_iter().for_each(hear);
    sleeper.nodes.hear(&heartbeat(Role::Compute, "host")).unwrap();
    sleeper.nodes.sync().await.unwrap();
    awake.nodes.remove(name("c"), Ok(()), true, RequestId::new(2)).await.unwrap();

    let wanted = silt_api::CreateBranch::fork("new", "main");
    let place = sleeper.admission.admit_wake(&"app.shop.new".parse().unwrap()).ok();
    sleeper.waker.fork(&fixture.tenant, &wanted, RequestId::new(3), place).await.ok();
    let seat = sleeper.rows.first(&crate::rows::MemberIndex::on(name("c"))).await.unwrap();
    let is_back = async || {
        hear("c");
        sleeper.nodes.sync().await.unwrap();
        sleeper.rows.get(&crate::rows::Node::at(name("c"))).await.unwrap().is_some()
    };
    // These heartbeats have waited in its socket.
    assert_eq!([seat.is_some(), is_back().await, is_back().await], [false; 3]);
    tokio::select! {
        () = sleeper.nodes.keep_time(&sleeper.node) => {}
        () = silt_testkit::until("one that still runs joins again", is_back) => {}
    }
}

#[test]
fn a_joined_tail_covers_no_commit_of_a_later_writer() {
    let (timeline, tail_end, tail_term) = (silt_base::TimelineId(1), Some(Lsn(300)), Some(Term(2)));
    let write_off = WriteOff { timeline, end: Lsn(100), heir: None, tail_end, tail_term };
    let covers =
        |position, term| write_off.covers(TermLsn { position: Lsn(position), author: Term(term) });
    assert!(covers(100, 3) && covers(200, 1) && covers(300, 2));
    assert!(!covers(200, 3) && !covers(300, 3) && !covers(301, 2));
}
