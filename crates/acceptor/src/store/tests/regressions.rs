//! Bugs that other replicated logs have had.

use super::*;

const ID: LogId = LogId { tenant: TenantId(1), timeline: TimelineId(1) };

fn with_log(length: usize) -> Bench {
    let mut bench = Bench::new();
    bench.elect(ID, START).unwrap();
    bench.append(ID, length).unwrap();
    bench
}

#[test]
fn a_vote_covers_the_log_that_arrived_just_before_it() {
    let mut bench = with_log(100);
    let (term, start) = (Term(1), START + 100);
    let append = Action::Append { term, start, bytes: log_of(term, start, 50), commit: START };
    let vote = Action::Vote { term: Term(2), intent: Intent::Write };
    let tasks =
        [append.clone(), vote, append].map(|action| (ID, Task::Request(bench.request(action))));
    let answers = bench.committer.commit(tasks.into(), bench.now).unwrap();
    let answers = Vec::from_iter(answers.into_iter().map(Result::unwrap));
    let voted = answers[1].reply.as_ref().unwrap();
    assert_eq!((&voted.outcome, voted.status.end), (&Outcome::Voted, START + 150));
    assert_eq!(answers[2].reply.as_ref().unwrap().outcome, Outcome::Refused);
    let status = bench.lose_power().status(ID);
    assert_eq!((status.promised, status.end), (Term(2), START + 150));
}

#[test]
fn a_torn_write_never_leaves_the_end_inside_a_run() {
    for seed in 0..40 {
        let mut bench = Bench::open(BreakableDisk::new(seed), Duration::ZERO).unwrap();
        bench.elect(ID, START).unwrap();
        bench.disk.die_after(1);
        assert!(bench.append(ID, 3000).is_err());
        assert!([START, START + 3000].contains(&bench.lose_power().status(ID).end));
    }
}

#[test]
fn an_interrupted_cut_leaves_no_stale_bytes() {
    for changes in 0..8 {
        let mut bench = with_log(300);
        bench.disk.die_after(changes);
        let _ = bench.elect(ID, START + 100).and_then(|_| bench.append(ID, 50));
        let bench = bench.lose_power();
        let (status, log) = (bench.status(ID), bench.log(ID).unwrap());
        let new = [log_of(Term(1), START, 100), log_of(Term(2), START + 100, 50)].concat();
        match status.history.term() {
            Term(1) => assert_eq!(log, log_of(Term(1), START, 300)),
            _ => assert!(log == new || log == new[..100]),
        }
    }
}

#[test]
fn start_up_does_not_trust_what_was_never_synced() {
    for seed in 0..20 {
        let mut bench = Bench::open(BreakableDisk::new(seed), Duration::ZERO).unwrap();
        bench.elect(ID, START).unwrap();
        if seed % 2 == 0 {
            bench.disk.die_after(1)
        } else {
            bench.disk.fail_next_sync()
        }
        assert!(bench.append(ID, 2000).is_err());
        let bench = bench.restart();
        let served = bench.log(ID).unwrap();
        assert_eq!(bench.lose_power().log(ID).unwrap(), served);
    }
}

#[test]
fn a_commit_costs_one_sync_however_many_timelines_share_it() {
    let mut bench = Bench::new();
    let tasks = (0..20).map(|number| {
        let term = bench.elect(log_id(number), START).unwrap();
        let append =
            Action::Append { term, start: START, bytes: log_of(term, START, 10), commit: START };
        (log_id(number), Task::Request(bench.request(append)))
    });
    let (tasks, before) = (tasks.collect(), bench.disk.syncs());
    bench.committer.commit(tasks, bench.now).unwrap();
    assert_eq!(bench.disk.syncs(), before + 1);
}

#[test]
fn a_commit_position_is_served_at_once_and_saved_soon() {
    let mut bench = with_log(100);
    let (commit, before) =
        (Action::Commit { term: Term(1), position: START + 100 }, bench.disk.syncs());
    bench.perform(ID, Task::Request(bench.request(commit))).unwrap();
    assert_eq!((bench.status(ID).commit, bench.disk.syncs()), (START + 100, before));
    bench.committer.commit(Vec::new(), bench.committer.deadline().unwrap()).unwrap();
    assert_eq!(bench.lose_power().status(ID).commit, START + 100);
}

#[test]
fn a_fetch_never_returns_log_of_a_later_term() {
    let mut bench = with_log(100);
    let history = bench.status(ID).history.continued(Term(2), START, START);
    let actions = [
        Action::Fetch { term: Term(1), from: START },
        Action::Adopt { history, sealed: false },
        Action::Append {
            term: Term(2),
            start: START,
            bytes: log_of(Term(2), START, 100),
            commit: START,
        },
    ];
    let tasks = actions.map(|action| (ID, Task::Request(bench.request(action))));
    let fetch = bench.committer.commit(tasks.into(), bench.now).unwrap().remove(0).unwrap();
    assert!(fetch.fetched.is_none() && fetch.reply.unwrap().outcome == Outcome::Refused);
}
