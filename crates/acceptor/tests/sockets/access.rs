//! What each kind of credentials reaches.

use std::time::Duration;

use silt_base::{ErrorKind, Term};
use silt_consensus::{Action, DiskWatermark, Epoch, Intent};
use silt_wire::protocol::log::{self, Envelope};
use silt_wire::{ComputeMode, Principal, Role, channel};

use crate::group::{Group, START, Timeline, name, until};

const VOTE: Action = Action::Vote { term: Term(9), intent: Intent::Write };

#[tokio::test(flavor = "multi_thread")]
async fn a_compute_reaches_its_own_timeline_and_its_parent_up_to_the_fork() {
    let group = Group::start(64 << 20).await;
    let (mut parent, mut child, stranger) = (group.timeline(), group.timeline(), group.timeline());
    parent.write(3, 100).await;
    until("it has it all", async || group.serves_all(0, &parent).await).await;
    (child.tenant, child.spec.start) = (parent.tenant, START + 100);

    let [writer, reader] = [ComputeMode::Writer, ComputeMode::ReadAt(START + 100)]
        .map(|mode| child.compute(vec![parent.spec.clone()], mode, Duration::ZERO));
    let (gateway, user) = (
        Principal::Node(Role::Gateway),
        Principal::Api { id: silt_base::TokenId::FIRST, tenant: None },
    );
    let calls = |principal| log::Client::new(&group.dialer_of(principal), name(0));
    for (principal, timeline, action, is_allowed) in [
        (&writer, &child, VOTE, true),
        (&writer, &child, Action::Delete, false),
        (&writer, &parent, VOTE, false),
        (&writer, &stranger, Action::Poll, false),
        (&reader, &child, Action::Poll, true),
        (&reader, &child, VOTE, false),
        (&gateway, &child, Action::Poll, false),
        (&user, &child, VOTE, false),
    ] {
        let answer =
            calls(principal).step(timeline.envelope(group.members[0], action.clone())).await;
        assert_eq!(
            answer.err().map(|error| error.kind()),
            (!is_allowed).then_some(ErrorKind::Denied),
            "{action:?}"
        );
    }

    let read = async |timeline: &Timeline| {
        calls(&writer)
            .read(timeline.tenant, timeline.spec.id, START, usize::MAX, Duration::ZERO)
            .await
    };
    assert_eq!(read(&parent).await.unwrap().bytes, parent.saved[..100]);
    assert_eq!(read(&stranger).await.unwrap_err().kind(), ErrorKind::Denied);
    assert_eq!(
        calls(&writer).marks_of(group.members[1]).await.unwrap_err().kind(),
        ErrorKind::Denied
    );
    let mark = DiskWatermark { member: group.members[0], sequence: 1, proof: 0 };
    assert_eq!(calls(&writer).show_marks(vec![mark]).await.unwrap_err().kind(), ErrorKind::Denied);

    // A made-up epoch or uptime would make an acceptor suspect.
    for principal in [&writer, &gateway, &user, &Principal::Node(Role::PageServer)] {
        let (client, peer) =
            (log::Client::new(&group.dialer_of(principal), name(0)), group.members[1]);
        let refusal = client.greet(peer, Epoch(u64::MAX), Vec::new()).await.unwrap_err();
        assert_eq!(refusal.kind(), ErrorKind::Denied);
    }

    let stream = group.dialer_of(&writer).dial(name(0), log::WRITER_PROTOCOL).await.unwrap().stream;
    let (requests, mut replies) = channel::<Envelope, silt_consensus::Reply>(stream);
    requests.send(&parent.envelope(group.members[0], VOTE)).unwrap();
    assert!(replies.receive().await.is_err());
    assert!(group.status(0, &parent).await.unwrap().promised < Term(9));
}
