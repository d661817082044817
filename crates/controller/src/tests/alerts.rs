//! The counts that alerts go by.

use silt_base::{Generation, Incarnation, Member, Membership};
use silt_wire::Role;

use super::fixture::{Fixture, heartbeat, name};
use crate::rows::Timeline;

#[tokio::test]
async fn a_branch_counts_as_stranded_while_its_majority_waits_for_a_vouch() {
    let fixture = Fixture::new().await;
    let members = ["a", "b", "c"].map(|it| Member { node: name(it), incarnation: Incarnation(1) });
    let first = Membership { generation: Generation(1), members: members.into(), successors: None };
    fixture.put(&Timeline { membership: Some(first), ..fixture.main.clone() }).await;
    let count_after = async |node: &str, awaited: &[Member]| {
        let mut beat = heartbeat(Role::Acceptor, node);
        (beat.status.incarnation, beat.status.awaited) = (Some(Incarnation(1)), awaited.into());
        fixture.controller.nodes.hear(&beat).unwrap();
        fixture.controller.rescuer.count_stranded().await.unwrap()
    };
    assert_eq!(count_after("a", &[]).await, 1);
    assert_eq!(count_after("b", &[]).await, 0);
    assert_eq!(count_after("b", &members[2..]).await, 1);
    assert_eq!(count_after("c", &[]).await, 0);
}
