//! What the store costs in disk, memory and I/O.

use silt_base::ErrorKind;
use silt_consensus::dates::{Arrival, Stamp};
use silt_consensus::{Backpressure, Epoch, TimelineState, Trust};

use super::*;

#[test]
fn quiet_timelines_pin_no_segments() {
    let (mut bench, busy, quiet) = (Bench::new(), log_id(0), log_id(1));
    bench.elect(busy, START).unwrap();
    bench.elect(quiet, START).unwrap();
    for _ in 0..400 {
        bench.append(quiet, 10).unwrap();
        bench.append(busy, 10_000).unwrap();
        bench.trim_all(busy);
        bench.wait(Duration::from_millis(50)).unwrap();
        assert!(bench.store.space().used < LIMIT / 4);
    }
    assert_eq!(bench.lose_power().log(quiet).unwrap(), log_of(Term(1), START, 4000));
}

#[test]
fn stamps_outlive_the_rewriting_of_their_segment_and_a_power_cut() {
    let (mut bench, busy, quiet) = (Bench::new(), log_id(0), log_id(1));
    bench.elect(busy, START).unwrap();
    let term = bench.elect(quiet, START).unwrap();
    // The first part of this one was saved before it came.
    let (bytes, commit) = (log_of(term, START, 90), START + 30);
    bench.ask(quiet, Action::Append { term, start: START, bytes, commit }).unwrap();
    bench.append(quiet, 24).unwrap();
    let stamps = bench.locate(quiet, START, usize::MAX).stamps();
    let describe = |it: &Stamp| (it.end.since(START), it.arrival == Arrival::Unknown);
    assert_eq!(
        Vec::from_iter(stamps.iter().map(describe)),
        [(30, true), (90, false), (114, false)]
    );
    for _ in 0..100 {
        bench.append(busy, 10_000).unwrap();
        bench.trim_all(busy);
        bench.wait(CHECKPOINT_WAIT).unwrap();
    }
    assert_eq!(bench.lose_power().locate(quiet, START, usize::MAX).stamps(), stamps);
}

#[test]
fn an_append_loses_its_stamp_if_its_process_ends_before_its_sync_is_seen_to() {
    for has_rested in [false, true] {
        let (mut bench, id) = (Bench::new(), log_id(0));
        bench.elect(id, START).unwrap();
        (0..2).for_each(|_| drop(bench.append(id, 100).unwrap()));
        if has_rested {
            bench.committer.rest().unwrap();
        }
        let bench = bench.restart().lose_power();
        let stamps = bench.locate(id, START, usize::MAX).stamps();
        let unknown = Vec::from_iter(stamps.iter().map(|it| it.arrival == Arrival::Unknown));
        assert_eq!(unknown, [false, !has_rested]);
        assert_eq!(bench.log(id).unwrap(), log_of(Term(1), START, 200));
    }
}

/// WAL that is never committed cannot be moved away, and its limit counts only its own bytes.
#[test]
fn a_writer_that_appends_single_bytes_fills_no_disk_with_stamps() {
    let (mut bench, id) = (Bench::new(), log_id(0));
    bench.elect(id, START).unwrap();
    for _ in 0..300 {
        (0..100).for_each(|_| drop(bench.append(id, 1).unwrap()));
        bench.wait(CHECKPOINT_WAIT).unwrap();
        assert!(bench.store.space().used < LIMIT / 4);
    }
    assert_eq!(bench.log(id).unwrap(), log_of(Term(1), START, 30_000));
    assert_eq!(bench.locate(id, START, usize::MAX).stamps().last().unwrap().end, START + 30_000);
}

#[test]
fn a_reading_outlives_the_trim_and_reuse_of_its_segment() {
    let (mut bench, id) = (Bench::new(), log_id(0));
    bench.elect(id, START).unwrap();
    bench.append(id, 5000).unwrap();
    let reading = bench.locate(id, START, usize::MAX);
    for _ in 0..20 {
        bench.append(id, 10_000).unwrap();
        bench.trim_all(id);
        bench.wait(CHECKPOINT_WAIT).unwrap();
    }
    assert_eq!(reading.read().unwrap(), log_of(Term(1), START, 5000));
}

#[test]
fn idle_timelines_and_tombstones_cost_no_memory_and_no_io() {
    let mut bench = Bench::new();
    for id in (0..100).map(log_id) {
        bench.elect(id, START).unwrap();
        bench.append(id, 100).unwrap();
        bench.trim_all(id);
    }
    bench.ask(log_id(0), Action::Delete).unwrap();
    (0..3).for_each(|_| bench.wait(tables::IDLE_AFTER).unwrap());
    assert_eq!(bench.store.timelines_in_memory(), 0);
    bench.disk.die_after(0);
    bench.wait(Duration::from_secs(3600)).unwrap();

    let mut bench = bench.restart();
    assert_eq!(bench.store.timelines_in_memory(), 0);
    assert_eq!(bench.status(log_id(0)).timeline_state, TimelineState::Deleted);
    let stale_vote = Action::Vote { term: Term(1), intent: Intent::Write };
    assert_eq!(bench.ask(log_id(1), stale_vote).unwrap().outcome, Outcome::Refused);

    bench.wait(2 * index::TOMBSTONE_LIFE).unwrap();
    let bench = bench.restart();
    assert!(bench.status(log_id(0)).membership.members.is_empty());
    assert_eq!(bench.status(log_id(1)).end, START + 100);
}

#[test]
fn a_disk_knows_since_when_it_has_forgotten_no_deletion() {
    let mut bench = Bench::new();
    let before_deletion = bench.unix_time;
    let remembers = |bench: &Bench| bench.store.remembers_deletions_since(before_deletion).unwrap();
    bench.elect(log_id(0), START).unwrap();
    bench.ask(log_id(0), Action::Delete).unwrap();
    bench.wait(tables::IDLE_AFTER).unwrap();

    bench.store.allow_forgetting(false);
    bench.elect(log_id(1), START).unwrap();
    bench.wait(2 * index::TOMBSTONE_LIFE).unwrap();
    assert!(remembers(&bench));
    assert_eq!(bench.status(log_id(0)).timeline_state, TimelineState::Deleted);

    bench.store.allow_forgetting(true);
    bench.wait(tables::IDLE_AFTER).unwrap();
    let bench = bench.restart();
    assert!(!remembers(&bench) && bench.status(log_id(0)).membership.members.is_empty());
}

#[test]
fn a_tombstone_that_a_slow_clock_dated_is_not_forgotten_unnoticed() {
    let mut bench = Bench::new();
    let true_time = bench.unix_time + 30 * index::TOMBSTONE_LIFE;
    bench.elect(log_id(0), START).unwrap();
    bench.ask(log_id(0), Action::Delete).unwrap();
    bench.wait(tables::IDLE_AFTER).unwrap();

    let (disk, _) = bench.kill();
    let mut bench = Bench::open(disk, true_time + 2 * index::TOMBSTONE_LIFE).unwrap();
    bench.wait(tables::IDLE_AFTER).unwrap();
    let bench = bench.restart();
    assert!(bench.status(log_id(0)).membership.members.is_empty());
    assert!(!bench.store.remembers_deletions_since(true_time).unwrap());
}

#[test]
fn at_the_limit_the_heaviest_tenant_is_slowed_then_refused_and_others_go_on() {
    let (mut bench, heavy, light) = (Bench::new(), log_id(0), log_id(1));
    bench.elect(heavy, START).unwrap();
    let mut was_slowed = false;
    while bench.status(heavy).room != Backpressure::Full {
        was_slowed |=
            matches!(bench.append(heavy, 2000).unwrap().status.room, Backpressure::Low { .. });
    }
    assert!(was_slowed && bench.store.space().used < LIMIT);
    assert_eq!(bench.append(heavy, 10).unwrap().outcome, Outcome::Refused);

    bench.elect(light, START).unwrap();
    let reply = bench.append(light, 2000).unwrap();
    assert_eq!((reply.outcome, reply.status.room), (Outcome::Done, Backpressure::Plenty));
    bench.elect(heavy, bench.status(heavy).end).unwrap();

    bench.trim_all(heavy);
    bench.wait(CHECKPOINT_WAIT).unwrap();
    assert_eq!(bench.append(heavy, 10).unwrap().status.room, Backpressure::Plenty);
}

#[test]
fn a_really_full_disk_loses_nothing_and_recovers_by_trimming() {
    let (mut bench, id) = (Bench::new(), log_id(0));
    bench.elect(id, START).unwrap();
    (0..50).for_each(|_| drop(bench.append(id, 3000).unwrap()));
    bench.wait(CHECKPOINT_WAIT).unwrap();
    bench.disk.set_full(true);
    let size = bench.disk.bytes_used();
    while bench.append(id, 3000).unwrap().outcome == Outcome::Done {
        bench.wait(CHECKPOINT_WAIT).unwrap();
    }
    let end = bench.status(id).end;
    bench.elect(id, end).expect("votes live on the spare segments");

    let mut bench = bench.lose_power();
    assert_eq!(bench.log(id).unwrap(), log_of(Term(1), START, end.since(START) as usize));
    bench.trim_all(id);
    bench.wait(CHECKPOINT_WAIT).unwrap();
    assert_eq!(bench.append(id, 3000).unwrap().outcome, Outcome::Done);
    assert!(bench.disk.bytes_used() < size);
}

#[test]
fn a_checkpoint_that_finds_no_room_is_made_later() {
    let mut bench = Bench::new();
    for number in 0..30_000 {
        bench.elect(log_id(number), START).unwrap();
    }
    bench.disk.set_full(true);
    assert_eq!(bench.reclaimer.checkpoint(bench.now).unwrap_err().kind(), ErrorKind::Busy);
    bench.wait(2 * tables::IDLE_AFTER).unwrap();
    assert_eq!(bench.status(log_id(99_999)).promised, Term(0));
    bench.disk.set_full(false);
    bench.wait(CHECKPOINT_WAIT).unwrap();
    let bench = bench.lose_power();
    assert!((0..30_000).all(|number| bench.status(log_id(number)).follows(Term(1))));
}

/// A disk with no room left, on which `log_id(0)` holds four segments of WAL.
fn full_of_wal(limit: u64) -> Bench {
    let mut bench = Bench::with_limit(limit, BreakableDisk::new(0), Duration::ZERO).unwrap();
    bench.elect(log_id(0), START).unwrap();
    (0..16).for_each(|_| drop(bench.append(log_id(0), limit as usize / 256).unwrap()));
    bench.wait(CHECKPOINT_WAIT).unwrap();
    bench.disk.set_full(true);
    bench
}

fn vote(bench: &Bench, term: u64) -> Task {
    Task::Request(bench.request(Action::Vote { term: Term(term), intent: Intent::Write }))
}

fn full_of_votes() -> Bench {
    let mut bench = full_of_wal(LIMIT);
    let refusal = (1..).find_map(|term| bench.perform(log_id(1), vote(&bench, term)).err());
    assert_eq!(refusal.unwrap().kind(), ErrorKind::Busy);
    bench
}

#[test]
fn a_disk_that_votes_have_filled_still_starts_and_trims() {
    let mut bench = full_of_votes();
    for _ in 0..10 {
        bench = bench.restart();
        bench.disk.set_full(true);
    }
    let (id, end) = (log_id(0), bench.status(log_id(0)).end);
    let commit = Task::Request(bench.request(Action::Commit { term: Term(1), position: end }));
    bench.perform(id, commit).unwrap();
    let tasks = vec![(id, vote(&bench, 2)), (id, Task::Trim(end))];
    let answers = bench.committer.commit(tasks, bench.now);
    assert_eq!(Vec::from_iter(answers.unwrap().iter().map(Result::is_ok)), [false, true]);
    assert_eq!(bench.status(id).promised, Term(1));
    bench.wait(CHECKPOINT_WAIT).unwrap();
    assert_eq!(bench.append(id, 3000).unwrap().outcome, Outcome::Done);
}

#[test]
fn a_disk_that_votes_have_filled_deletes_only_what_holds_wal() {
    let mut bench = full_of_votes();
    assert_eq!(bench.ask(log_id(1), Action::Delete).unwrap_err().kind(), ErrorKind::Busy);
    bench.ask(log_id(0), Action::Delete).unwrap();
    bench.wait(CHECKPOINT_WAIT).unwrap();
    bench.ask(log_id(1), Action::Delete).unwrap();
}

#[test]
fn votes_for_new_timelines_leave_a_full_disk_room_for_a_checkpoint() {
    const VOTES_AT_ONCE: usize = 1000;
    let (mut bench, mut ids) = (full_of_wal(256 << 20), (1..).map(log_id));
    loop {
        let votes = ids.by_ref().take(VOTES_AT_ONCE).map(|id| (id, vote(&bench, 1))).collect();
        if bench.committer.commit(votes, bench.now).unwrap()[0].is_err() {
            break;
        }
        bench.wait(CHECKPOINT_WAIT).unwrap();
    }
    bench.trim_all(log_id(0));
    bench.reclaimer.checkpoint(bench.now).unwrap();
    assert_eq!(bench.append(log_id(0), 3000).unwrap().outcome, Outcome::Done);
    bench.disk.set_full(false);
    bench.wait(Duration::ZERO).unwrap();
    bench.elect(ids.next().unwrap(), START).unwrap();
}

#[test]
fn a_full_disk_can_hear_of_a_deletion_that_it_missed() {
    let (mut bench, mut peer) = (full_of_votes(), Bench::new());
    peer.elect(log_id(1), START).unwrap();
    peer.ask(log_id(1), Action::Delete).unwrap();
    assert!(bench.store.note_own_epoch(Epoch(1)).unwrap(), "it is suspect");

    // The benches share a name, and a first membership is testified only to its members.
    let (me, witness) = (bench.store.member(), peer.store.member());
    let (id, recovery_response) =
        peer.store.testify(witness, log_id(0)).unwrap().testimonies.remove(0);
    let task = bench.store.weigh(witness, id, &recovery_response).unwrap().unwrap();
    assert_eq!(bench.perform(id, task).err().unwrap().kind(), ErrorKind::Busy);
    assert!(bench.store.note_heard(witness, bench.store.epoch()).unwrap());
    let trust = |bench: &Bench, id| {
        let both =
            Membership { generation: Generation(2), members: vec![me, witness], successors: None };
        let poll = Request::lone(me, START, both.into(), Action::Poll);
        bench.store.poll(id, poll, bench.now).unwrap().unwrap().status.recovery_status.trust
    };
    assert_eq!([trust(&bench, log_id(0)), trust(&bench, id)], [Trust::Current, Trust::Recovering]);

    bench.disk.set_full(false);
    bench.perform(id, bench.store.unrecorded(id).unwrap().unwrap()).unwrap();
    assert_eq!(
        (bench.status(id).timeline_state, trust(&bench, id)),
        (TimelineState::Deleted, Trust::Current)
    );
    assert!(bench.store.debts().unwrap().is_empty());
}

/// A known issue: see the README. Its own tail may be committed, so it can be neither dropped nor moved.
#[test]
#[should_panic(expected = "it takes no copy")]
fn a_file_system_that_is_full_of_one_tail_takes_a_copy_of_another() {
    let (mut bench, own, other) = (Bench::new(), log_id(0), log_id(1));
    bench.elect(own, START).unwrap();
    let term = bench.elect(other, START).unwrap();
    bench.wait(CHECKPOINT_WAIT).unwrap();
    bench.disk.set_full(true);
    while bench.append(own, 3000).unwrap().outcome == Outcome::Done {
        bench.wait(CHECKPOINT_WAIT).unwrap();
    }
    let bytes = log_of(term, START, 3000);
    let append = bench.request(Action::Append { term, start: START, bytes, commit: START });
    bench.perform(other, Task::Request(Request { from_writer: false, ..append })).unwrap();
    assert_eq!(bench.status(other).end, START + 3000, "it takes no copy");
}

/// A known issue: see the README. Offloads that free no segment stand in for an earlier release's votes.
#[test]
#[should_panic(expected = "it cannot start")]
fn a_full_disk_that_has_no_reserve_left_still_starts() {
    let (mut bench, id) = (full_of_votes(), log_id(0));
    let commit = bench.request(Action::Commit { term: Term(1), position: bench.status(id).end });
    bench.perform(id, Task::Request(commit)).unwrap();
    assert!((1..1000).any(|step| bench.perform(id, Task::Offload(START + step)).is_err()));
    let (disk, later) = bench.kill();
    let refusal = Bench::open(disk, later).err().map(|error| error.kind());
    assert_ne!(refusal, Some(ErrorKind::Busy), "it cannot start");
}

#[test]
fn a_silent_writer_is_remembered_after_its_timeline_has_left_memory_and_for_one_move() {
    use silt_consensus::WriterNews;
    let (mut bench, ids) = (Bench::new(), [0, 1].map(log_id));
    for id in ids {
        bench.elect(id, START).unwrap();
        bench.append(id, 100).unwrap();
        bench.trim_all(id);
    }
    let news_in = |bench: &mut Bench, id, generation| {
        let mut poll = bench.request(Action::Poll);
        Arc::make_mut(&mut poll.membership).generation = silt_base::Generation(generation);
        poll.from_writer = false;
        bench.perform(id, Task::Request(poll)).unwrap().reply.unwrap().status.news
    };
    (0..3).for_each(|_| bench.wait(tables::IDLE_AFTER).unwrap());
    assert_eq!(bench.store.timelines_in_memory(), 0);
    let news = [1, 3, 4].map(|generation| news_in(&mut bench, ids[0], generation));
    assert_eq!(news, [WriterNews::default(), WriterNews::default(), WriterNews::UNKNOWN]);
    bench.wait(writers::REMEMBERED_FOR).unwrap();
    assert_eq!(news_in(&mut bench, ids[1], 1), WriterNews::UNKNOWN);
}
