//! The term ports, asked as a forwarder asks them.

use std::time::Duration;

use silt_base::{ComputeId, ErrorKind, Generation, Incarnation, Lsn, Membership, Term};
use silt_wire::term_port::{Grants, Holder, Pace, Pass, Scope, Subject, TermPorts, Unconfirmed};
use silt_wire::{ComputeMode, Principal, Role};
use tokio::time::timeout;

use crate::group::{Group, Timeline, name, until};

async fn grants(group: &Group) -> Grants {
    let (grants, host) = (Grants::default(), group.dialer_of(&Principal::Node(Role::Compute)));
    for index in 0..3 {
        grants.fetch(&host, name(index)).await.unwrap();
    }
    grants
}

fn pass(grants: &Grants, timeline: &Timeline, subject: Subject) -> Pass {
    let (tenant, timeline, holder) = (timeline.tenant, timeline.spec.id, Holder::Session);
    let scope = Scope { compute: ComputeId(1), tenant, timeline, subject, holder };
    Pass::decode(&grants.pass(scope).unwrap().encode()).unwrap()
}

/// A busy machine may make any one round late.
async fn until_verdict(ports: &mut TermPorts, wal_end: Lsn, expected: Result<(), Unconfirmed>) {
    until(&format!("a round gives {expected:?}"), async || {
        let _ = timeout(Duration::from_millis(1), ports.changed()).await;
        let round = ports.ask();
        let verdict = ports.confirm(round, wal_end).await;
        assert!(verdict.is_err() || expected.is_ok(), "it was confirmed");
        verdict == expected
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_ports_confirm_only_a_writer_that_has_all_its_wal_and_no_successor() {
    let mut group = Group::start(256 << 20).await;
    let (grants, mut timeline) = (grants(&group).await, group.timeline());
    let writer = timeline.elect().await;
    timeline.commit(&writer, 100).await.unwrap();
    let ((subject, end), refused) = (writer.subject().unwrap(), Err(Unconfirmed::Refused));
    let open = |subject| TermPorts::open(pass(&grants, &timeline, subject), Pace::Client).unwrap();
    let mut ports = open(subject.clone());
    until_verdict(&mut ports, end, Ok(())).await;
    until_verdict(&mut open(subject.clone()), Lsn(end.0 - 1), Err(Unconfirmed::Ahead)).await;

    let (term, members) = (subject.term, (*subject.membership).clone());
    let later = Membership { generation: Generation(2), ..members.clone() };
    let mut rivals = members.clone();
    rivals.members[2].incarnation = Incarnation(0);
    for (term, membership) in [(Term(term.0 + 1), members), (term, later), (term, rivals)] {
        let other = Subject { term, membership: membership.into() };
        until_verdict(&mut open(other), end, refused).await;
    }
    let unknown = pass(&grants, &group.timeline(), subject.clone());
    until_verdict(&mut TermPorts::open(unknown, Pace::Client).unwrap(), end, refused).await;

    group.stop_node(0).await;
    until_verdict(&mut ports, end, Ok(())).await;
    timeline.log.depose().await.unwrap();
    until_verdict(&mut ports, end, refused).await;
    group.stop_node(1).await;
    until_verdict(&mut open(subject), end, Err(Unconfirmed::Silent)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_compute_host_is_given_a_grant() {
    let group = Group::start(256 << 20).await;
    let compute = group.timeline().compute(Vec::new(), ComputeMode::Writer, Duration::ZERO);
    for other in [compute, Principal::Node(Role::Gateway), Principal::Monitor] {
        let refusal = Grants::default().fetch(&group.dialer_of(&other), name(0)).await;
        assert_eq!(refusal.unwrap_err().kind(), ErrorKind::Denied);
    }
}
