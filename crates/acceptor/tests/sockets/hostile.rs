//! A compute that has genuine credentials for its own timeline, and follows no rules.

use std::sync::Arc;
use std::time::Duration;

use silt_base::{Generation, Lsn, Membership, Term};
use silt_consensus::{Action, Backpressure, DiskWatermark, Intent, Outcome, Reply, TermHistory};
use silt_log_client::Acceptors;
use silt_wire::protocol::log::{self, Envelope};
use silt_wire::{ComputeMode, Dialer, Principal, Role, channel};

use crate::group::{Group, START, Timeline, name, until};

const LIMIT: u64 = 64 << 20;
const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// Dials as the writer of `timeline`, with credentials of the given age.
fn writer_of(group: &Group, timeline: &Timeline, age: Duration) -> Dialer {
    group.dialer_of(&timeline.compute(Vec::new(), ComputeMode::Writer, age))
}

/// Sends `action` to every member, changed by `forge`, and returns how many took it.
async fn ask_all(
    group: &Group,
    dialer: &Dialer,
    timeline: &Timeline,
    action: Action,
    forge: impl Fn(&mut silt_consensus::Request),
) -> usize {
    let mut taken = 0;
    for &member in &group.members {
        let mut envelope = timeline.envelope(member, action.clone());
        forge(&mut envelope.request);
        taken += usize::from(log::Client::new(dialer, member.node).step(envelope).await.is_ok());
    }
    taken
}

#[tokio::test(flavor = "multi_thread")]
async fn it_cannot_make_up_a_membership_or_a_start() {
    let group = Group::start(LIMIT).await;
    let (mut timeline, unborn) = (group.timeline(), group.timeline());
    timeline.write(1, 100).await;
    let members = group.members[..1].to_vec();
    let forged = Arc::new(Membership { generation: Generation(9), members, successors: None });
    for timeline in [&timeline, &unborn] {
        let dialer = writer_of(&group, timeline, Duration::ZERO);
        let usurp = |request: &mut silt_consensus::Request| request.membership = forged.clone();
        assert_eq!(ask_all(&group, &dialer, timeline, Action::Configure, usurp).await, 0);
        let shift = |request: &mut silt_consensus::Request| request.start = START + 8;
        assert_eq!(ask_all(&group, &dialer, timeline, Action::Configure, shift).await, 0);
    }
    group.check(&timeline).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn it_can_pass_on_a_membership_that_a_controller_gave_to_one_member() {
    let group = Group::start(LIMIT).await;
    let timeline = group.timeline();
    let first = timeline.spec.membership.clone().unwrap();
    let second = Arc::new(Membership { generation: Generation(2), ..first });
    let mut envelope = timeline.envelope(group.members[2], Action::Configure);
    envelope.request.membership = second.clone();
    group.calls(2).step(envelope).await.unwrap();

    let dialer = writer_of(&group, &timeline, Duration::ZERO);
    let relay = |request: &mut silt_consensus::Request| request.membership = second.clone();
    assert_eq!(ask_all(&group, &dialer, &timeline, Action::Configure, relay).await, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn it_cannot_use_up_the_terms_that_fencing_it_needs() {
    let group = Group::start(LIMIT).await;
    let timeline = group.timeline();
    let dialer = writer_of(&group, &timeline, Duration::ZERO);
    let last = Term(u64::MAX);
    let history = TermHistory::default().continued(last, START, Lsn::ZERO);
    for action in [
        Action::Vote { term: last, intent: Intent::Write },
        Action::Adopt { history, sealed: false },
    ] {
        assert_eq!(ask_all(&group, &dialer, &timeline, action, |_| {}).await, 0);
    }
    assert_eq!(timeline.log.seal().await, Ok(START));
}

#[tokio::test(flavor = "multi_thread")]
async fn it_cannot_leave_a_history_too_long_for_a_seal_to_continue() {
    let mut group = Group::start(LIMIT).await;
    // So that every election hears the one acceptor that has this history.
    group.stop_node(2).await;
    let (timeline, member) = (group.timeline(), group.members[0]);
    let client = log::Client::new(&writer_of(&group, &timeline, Duration::ZERO), name(0));
    let takes = async |action| {
        let answer = client.step(timeline.envelope(member, action)).await;
        answer.is_ok_and(|reply| reply.unwrap().outcome == Outcome::Done)
    };
    // A term for each byte, and none of them committed, so that none can be forgotten.
    let history_of = |terms: u64| {
        let add = |history: TermHistory, n| history.continued(Term(n + 1), START + n, START);
        (0..terms).fold(TermHistory::default(), add)
    };
    let mut terms = TermHistory::TERMS_MAX as u64;
    while !takes(Action::Adopt { history: history_of(terms), sealed: false }).await {
        terms /= 2;
        assert!(terms > 0);
    }
    let bytes = vec![1; terms as usize].into();
    assert!(takes(Action::Append { term: Term(terms), start: START, bytes, commit: START }).await);
    assert_eq!(timeline.log.seal().await, Ok(START + terms));
}

/// To acceptors, a timeline whose tombstones have expired is one that they never heard of.
#[tokio::test(flavor = "multi_thread")]
async fn credentials_that_may_have_outlived_a_tombstone_start_no_timeline() {
    let group = Group::start(LIMIT).await;
    let (forgotten, mut alive) = (group.timeline(), group.timeline());
    let vote = Action::Vote { term: Term(1), intent: Intent::Write };
    assert_eq!(
        ask_all(&group, &writer_of(&group, &forgotten, DAY), &forgotten, vote, |_| {}).await,
        0
    );

    alive.write(1, 100).await;
    alive.log = Acceptors::new(&writer_of(&group, &alive, DAY)).log(alive.tenant, &alive.spec);
    alive.write(1, 100).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn old_credentials_bring_a_timeline_to_a_member_only_if_a_majority_has_it() {
    let mut group = Group::start(LIMIT).await;
    // So that no member brings the timeline to another by itself.
    [(0, 1), (0, 2), (1, 2)].into_iter().for_each(|(from, to)| group.cut(from, to));
    group.stop_node(2).await;
    group.start_node(2);
    let timeline = group.timeline();
    let last = log::Client::new(&writer_of(&group, &timeline, DAY), name(2));
    let configure = |index: usize| timeline.envelope(group.members[index], Action::Configure);
    until("it is back", async || group.poll(2, &timeline).await.is_some()).await;

    group.calls(0).step(configure(0)).await.unwrap();
    assert!(last.step(configure(2)).await.is_err());
    group.calls(1).step(configure(1)).await.unwrap();
    until("it takes the timeline", async || last.step(configure(2)).await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn it_cannot_make_an_acceptor_forget_how_far_a_peer_has_come() {
    let group = Group::start(LIMIT).await;
    let timeline = group.timeline();
    let dialer = writer_of(&group, &timeline, Duration::ZERO);
    let member = group.members[0];
    let Reply { sequence, proof, .. } = group.poll(0, &timeline).await.unwrap();
    let genuine = DiskWatermark { member, sequence, proof };
    for mark in [genuine, DiskWatermark { sequence: u64::MAX, ..genuine }] {
        ask_all(&group, &dialer, &timeline, Action::Configure, |it| it.marks = vec![mark]).await;
    }
    let witness = log::Client::new(&group.dialer_of(&Principal::Node(Role::Acceptor)), name(1));
    assert_eq!(witness.marks_of(member).await, Ok(vec![genuine]));
}

#[tokio::test(flavor = "multi_thread")]
async fn log_that_it_never_commits_holds_little_of_a_disk_and_can_be_sealed() {
    const DISK: u64 = 320 << 20;
    const RUN: u64 = 4 << 20;
    let mut group = Group::start(DISK).await;
    // So that nobody commits the log for it.
    for index in [1, 2] {
        group.stop_node(index).await;
    }
    let (term, tenant, member) = (Term(1), group.timeline().tenant, group.members[0]);
    let (mut branches, mut held) = (Vec::new(), Vec::new());
    for _ in 0..3 {
        let branch = Timeline { tenant, ..group.timeline() };
        let client = log::Client::new(&writer_of(&group, &branch, Duration::ZERO), name(0));
        let ask = async |action| client.step(branch.envelope(member, action)).await.unwrap();
        let history = TermHistory::default().continued(term, START, Lsn::ZERO);
        ask(Action::Adopt { history, sealed: false }).await;
        let (bytes, mut start) = (bytes::Bytes::from(vec![1; RUN as usize]), START);
        while let Some(Reply { status, .. }) =
            ask(Action::Append { term, start, bytes: bytes.clone(), commit: START }).await
            && status.room != Backpressure::Full
        {
            start = status.end;
        }
        held.push(start.since(START) >> 20);
        branches.push(branch);
    }
    assert_eq!(held, [64, 16, 0]);

    group.start_node(1);
    group.timeline().write(10, RUN as usize).await;
    for (branch, held) in branches.iter().zip(held) {
        let log = Acceptors::new(group.client.dialer()).log(tenant, &branch.spec);
        assert_eq!(log.with_patience(DAY).seal().await, Ok(START + (held << 20)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn it_gets_only_a_few_connections() {
    let group = Group::start(LIMIT).await;
    let timeline = group.timeline();
    let connect = async |dialer: &Dialer| {
        let stream = dialer.dial(name(0), log::WRITER_PROTOCOL).await.ok()?.stream;
        let (requests, mut replies) = channel::<Envelope, silt_consensus::Reply>(stream);
        requests.send(&timeline.envelope(group.members[0], Action::Poll)).ok()?;
        replies.receive().await.ok().map(|_| (requests, replies))
    };
    let (greedy, mut open) = (writer_of(&group, &timeline, Duration::ZERO), Vec::new());
    while let Some(connection) = connect(&greedy).await {
        open.push(connection);
        assert!(open.len() < 100);
    }
    assert!(connect(&writer_of(&group, &timeline, Duration::ZERO)).await.is_some());
    drop(open);
    crate::group::until("it may connect again", async || connect(&greedy).await.is_some()).await;
}
