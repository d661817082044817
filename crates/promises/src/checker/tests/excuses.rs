//! Which faults excuse a loss or an ending, and which do not.

use super::*;
use crate::record::FaultKind::*;

const HOST: &str = "compute-1";
const NO_MAJORITY: &str = "no majority of acceptors for 5s";

fn on(kind: FaultKind, node: &str) -> Fault {
    Fault { nodes: vec![node.into()], ..always(kind) }
}

fn could_crash() -> [Vec<Fault>; 5] {
    [
        vec![on(Kill, "acceptor-1"), always(Starvation)],
        vec![on(Slow, HOST)],
        vec![on(Kill, "acceptor-1"), on(Pause, "acceptor-2")],
        vec![on(Partition, "controller-1")],
        vec![on(UnwitnessedOldDisk, "acceptor-1")],
    ]
}

fn could_not_crash() -> [Vec<Fault>; 8] {
    [
        vec![],
        vec![on(Kill, "acceptor-1"), on(Pause, "acceptor-1"), on(Kill, "pageserver-1")],
        vec![on(Kill, "controller-1"), on(Pause, "controller-2"), on(FullDisk, "etcd-1")],
        vec![on(CutFromHosts, "controller-1")],
        vec![on(Kill, "gateway-1")],
        vec![on(Retirement, HOST)],
        vec![on(RollingRestart, "acceptor-1"), on(RollingRestart, "acceptor-2")],
        vec![on(RollingRestart, HOST), always(Starvation)],
    ]
}

fn served() -> Story {
    Story::new().then(Operation::Stay { problem: None })
}

fn ending(what: Ended, last_words: &str) -> [Ending; 1] {
    [Ending { time: SECOND, node: HOST.into(), what, last_words: last_words.into() }]
}

fn is_excused(what: Ended, last_words: &str, faults: &[Fault]) -> bool {
    let story = served().then(recovered());
    judge(&story.0, faults, &ending(what, last_words)).broken().is_empty()
}

fn nap(was_killed: bool, rows: u64, next_value: u64) -> Story {
    let before = Unlogged { rows: 5, sum: 5, next_value: 7 };
    let after = Unlogged { rows, sum: rows, next_value };
    served().then(Operation::Nap(Nap { branch: FORK, was_killed, before, after, forks: None }))
}

#[test]
fn a_fork_has_all_unchanged_unlogged_rows_and_no_changed_ones() {
    let with = |rows| Unlogged { rows, sum: rows, next_value: 7 };
    let (before, after) = (with(5), Unlogged { next_value: 8, ..with(5) });
    let forked = |rows: [u64; 2]| {
        let forks = Some(rows.map(with));
        served().then(Operation::Nap(Nap { branch: FORK, was_killed: false, before, after, forks }))
    };
    let host_is_killed = [on(Kill, HOST)];
    forked([0, 5]).breaks_under(&[], &[]);
    forked([5, 0]).breaks_under(&host_is_killed, &[]);
    for rows in [[5, 5], [0, 0]] {
        forked(rows).breaks_under(&[], &[CleanStopsKeep]);
    }
    for rows in [[3, 5], [0, 3]] {
        forked(rows).breaks_under(&host_is_killed, &[CleanStopsKeep]);
    }
}

fn fork(rows: u64, last: u64, parents_last: Option<u64>) -> Story {
    served().then(Operation::AsynchronousCommit { committed: 3, rows, last, parents_last })
}

#[test]
fn a_crash_needs_a_fault_that_could_cause_it() {
    for faults in could_crash() {
        nap(false, 0, 34).breaks_under(&faults, &[]);
        fork(2, 2, Some(2)).breaks_under(&faults, &[]);
        assert!(is_excused(Ended::Compute, "", &faults), "{faults:?}");
    }
    for faults in could_not_crash() {
        nap(false, 0, 34).breaks_under(&faults, &[CleanStopsKeep]);
        fork(2, 2, Some(2)).breaks_under(&faults, &[ForksHaveAsynchronousCommits]);
        assert!(!is_excused(Ended::Compute, "", &faults), "{faults:?}");
    }
}

#[test]
fn damage_ends_only_its_own_node_and_never_crashes_postgres() {
    let [flips, elsewhere] = &[HOST, "compute-2"].map(|node| [on(FlippedBits, node)]);
    let [failed, signalled] = [Some(1), None].map(|code| Ended::Node { code });
    assert!(is_excused(failed, "", flips));
    assert!(!is_excused(failed, "", elsewhere));
    assert!(!is_excused(failed, "", &[on(Pause, HOST)]));
    assert!(!is_excused(signalled, "", flips));

    let damaged = "a page of its scratch fails its checksum";
    assert!(is_excused(Ended::Compute, damaged, flips));
    assert!(!is_excused(Ended::Compute, damaged, elsewhere));
    for what in [Ended::Compute, Ended::Start] {
        assert!(!is_excused(what, "server process (PID 7) was terminated by signal 4", flips));
        assert!(!is_excused(what, "PANIC:  could not write to file", flips));
    }
}

#[test]
fn a_lost_majority_needs_two_acceptors_or_the_computes_own_host() {
    for what in [Ended::Compute, Ended::Start] {
        let under =
            |nodes: [&str; 2]| is_excused(what, NO_MAJORITY, &nodes.map(|it| on(Pause, it)));
        assert!(under(["acceptor-1", "acceptor-2"]) && under([HOST, "etcd-1"]));
        assert!(!under(["acceptor-1", "compute-2"]) && !under(["acceptor-1", "pageserver-1"]));
    }
}

#[test]
fn a_start_fails_only_through_a_client_or_a_node_that_it_needs() {
    let unread = "read its state: no answer";
    assert!(is_excused(Ended::Start, "it was told to", &[]));
    assert!(is_excused(Ended::Start, "short of memory: retry later", &[]));
    assert!(is_excused(Ended::Start, unread, &[on(Pause, "pageserver-1")]));
    assert!(!is_excused(Ended::Start, unread, &[on(Kill, "gateway-1"), on(Kill, "compute-2")]));
}

#[test]
fn an_acceptor_counts_as_away_for_longer_if_it_loses_its_disk_or_a_peer() {
    let late_loss = |kind, second_start, broken: &[Promise]| {
        let mut story = nap(false, 0, 34);
        story.0.last_mut().unwrap().span = Span { start: 40 * SECOND, end: 41 * SECOND };
        let early = Fault { span: Span { start: 0, end: SECOND }, ..on(kind, "acceptor-1") };
        let late = Fault {
            span: Span { start: second_start * SECOND, end: 41 * SECOND },
            ..on(Kill, "acceptor-2")
        };
        story.breaks_under(&[early, late], broken);
    };
    late_loss(EmptyDisk, 40, &[]);
    late_loss(Kill, 2, &[]);
    late_loss(Kill, 40, &[CleanStopsKeep]);
}

#[test]
fn a_failed_start_excuses_no_loss_of_unlogged_rows() {
    let holds = |branch, kind| {
        let start = ending(Ended::Start, &format!("compute=\"shop/{}\"", fork_name(branch)));
        let story = nap(false, 0, 34).then(recovered());
        judge(&story.0, &[on(kind, "pageserver-1")], &start).broken().is_empty()
    };
    assert!(!holds(FORK, Pause) && !holds(10 * FORK, Pause) && !holds(FORK, RollingRestart));
}

#[test]
fn a_stop_keeps_all_or_nothing_and_a_kill_keeps_rows_only_after_an_unasked_stop() {
    let (fault, broken) = ([on(Slow, HOST)], [CleanStopsKeep]);
    nap(false, 5, 8).breaks(&[]);
    nap(true, 0, 34).breaks(&[]);
    nap(false, 5, 34).breaks_under(&fault, &broken);
    nap(true, 5, 8).breaks_under(&[on(Drain, HOST)], &[]);
    nap(true, 5, 8).breaks_under(&[on(Kill, "acceptor-1")], &broken);
    nap(true, 4, 8).breaks_under(&fault, &broken);
    nap(true, 0, 7).breaks_under(&fault, &broken);
}

#[test]
fn nothing_lets_a_fork_lack_an_asynchronous_commit_that_its_parent_has() {
    let (fault, broken) = ([on(Pause, HOST)], [ForksHaveAsynchronousCommits]);
    fork(3, 3, None).breaks(&[]);
    fork(2, 2, Some(3)).breaks_under(&fault, &broken);
    fork(2, 3, None).breaks_under(&fault, &[ExactBranches]);
    fork(4, 4, None).breaks_under(&fault, &[ExactBranches]);
    let mut slow = fork(2, 2, None);
    slow.0.last_mut().unwrap().span.end += SECOND;
    slow.breaks(&broken);
}
