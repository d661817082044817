use std::time::Duration;

use silt_base::{Generation, Incarnation};

use super::Unconfirmed::{Ahead, Refused, Silent};
use super::Verdict::{Confirmed, Pending, Unconfirmed};
use super::*;
use crate::Epoch;

const END: Lsn = Lsn(100);

fn member(name: char) -> Member {
    Member { node: name.to_string().parse().unwrap(), incarnation: Incarnation(0) }
}

fn subject(names: &str) -> Subject {
    let members = names.chars().map(member).collect();
    let membership = Membership { generation: Generation(1), members, successors: None };
    Subject { term: Term(1), membership: membership.into() }
}

fn yes(end: Lsn) -> Option<Agreement> {
    Some(Agreement { end, recovery_status: RecoveryStatus::default() })
}

struct Bench {
    asker: Asker,
    now: Duration,
}

impl Bench {
    fn new(pace: Pace) -> Self {
        Self { asker: Asker::new(subject("abc"), pace), now: Duration::ZERO }
    }

    fn ask(&mut self) -> Round {
        self.asker.ask(self.now)
    }

    fn answer(&mut self, names: &str, round: Round, answer: Option<Agreement>) {
        names
            .chars()
            .for_each(|it| self.asker.receive(member(it), round, answer.clone(), self.now));
    }

    fn asked(&mut self) -> String {
        self.asker.take_questions().iter().map(|(member, _)| member.node.to_string()).collect()
    }

    fn sleep(&mut self) {
        self.now = self.asker.wake_at().unwrap();
        self.asker.tick(self.now);
    }

    fn verdict(&self, round: Round) -> Verdict {
        self.asker.verdict(round, END)
    }
}

#[test]
fn a_later_round_serves_an_earlier_one_and_never_the_reverse() {
    let mut bench = Bench::new(Pace::Client);
    let rounds = [bench.ask(), bench.ask(), bench.ask()];
    bench.answer("a", rounds[2], yes(END));
    bench.answer("b", rounds[1], yes(END));
    bench.answer("c", rounds[0], yes(END));
    assert_eq!(rounds.map(|round| bench.verdict(round)), [Confirmed, Confirmed, Pending]);
}

#[test]
fn repeats_strangers_and_answers_to_rounds_that_have_not_left_do_not_count() {
    let mut bench = Bench::new(Pace::Client);
    bench.answer("bc", Round(1), yes(END));
    let round = bench.ask();
    bench.answer("aax", round, yes(END));
    assert_eq!(bench.verdict(round), Pending);
    bench.answer("b", round, yes(END));
    assert_eq!(bench.verdict(round), Confirmed);
}

#[test]
fn a_member_with_more_wal_than_the_writer_does_not_count() {
    let mut bench = Bench::new(Pace::Client);
    let (first, second) = (bench.ask(), bench.ask());
    bench.answer("a", first, yes(END));
    bench.answer("b", first, yes(END + 1));
    assert_eq!(bench.verdict(first), Unconfirmed(Ahead));
    bench.answer("c", first, yes(END));
    bench.answer("abc", second, yes(END + 5));
    assert_eq!([first, second].map(|it| bench.verdict(it)), [Confirmed, Unconfirmed(Ahead)]);
    assert_eq!(bench.asker.verdict(second, END + 5), Confirmed);
}

#[test]
fn an_answer_from_before_a_start_that_a_peer_knows_of_does_not_count() {
    let mut bench = Bench::new(Pace::Client);
    let (round, mut witness) = (bench.ask(), yes(END).unwrap());
    witness.recovery_status.epochs.push((member('a'), Epoch(1)));
    bench.answer("a", round, yes(END));
    bench.answer("b", round, Some(witness));
    assert_eq!(bench.verdict(round), Pending);
    bench.answer("c", round, None);
    assert_eq!(bench.verdict(round), Unconfirmed(Refused));
}

#[test]
fn a_host_asks_the_quickest_two_and_the_third_once_one_is_late_or_refuses() {
    let mut bench = Bench::new(Pace::Host);
    let round = bench.ask();
    assert_eq!(bench.asked(), "abc");
    bench.answer("cba", round, yes(END));

    let round = bench.ask();
    assert_eq!(bench.asked(), "bc");
    bench.answer("b", round, yes(END));
    bench.sleep();
    assert!(bench.now < Duration::from_millis(6));
    assert_eq!(bench.asked(), "ac");
    bench.answer("a", round, yes(END));
    assert_eq!(bench.verdict(round), Confirmed);

    let round = bench.ask();
    assert_eq!(bench.asked(), "ab");
    bench.answer("a", round, None);
    assert_eq!((bench.asked().as_str(), bench.verdict(round)), ("bc", Pending));
    bench.answer("b", round, None);
    assert_eq!(bench.verdict(round), Unconfirmed(Refused));
}

#[test]
fn a_burst_shares_a_round_that_leaves_after_all_of_it() {
    let mut bench = Bench::new(Pace::Host);
    let rounds = [(); 100].map(|()| bench.ask());
    assert_eq!(bench.asked(), "abcabc");
    bench.answer("ab", rounds[1], yes(END));
    assert_eq!(bench.verdict(rounds[2]), Pending);
    assert_eq!(bench.asker.take_questions(), ['a', 'b'].map(|it| (member(it), rounds[99])));
}

#[test]
fn a_silence_costs_one_timeout_and_ends_with_the_first_probe_that_is_answered() {
    let mut bench = Bench::new(Pace::Client);
    let first = bench.ask();
    while bench.verdict(first) == Pending {
        bench.sleep();
    }
    assert_eq!((bench.now.as_millis(), bench.asked().len()), (50, 9));

    let mut probes = Vec::new();
    for _ in 0..1000 {
        bench.now += Duration::from_millis(1);
        bench.asker.renew(subject("abc"), bench.now);
        let round = bench.ask();
        assert_eq!((bench.verdict(round), bench.asker.wake_at()), (Unconfirmed(Silent), None));
        probes.extend(bench.asker.take_questions());
    }
    assert_eq!(probes.len(), 4 * 3);

    bench.now += Duration::from_secs(1);
    let probe = bench.ask();
    bench.answer("ab", probe, yes(END));
    let next = bench.ask();
    assert_eq!([probe, next].map(|round| bench.verdict(round)), [Confirmed, Pending]);
}

#[test]
fn a_distant_asker_learns_to_wait_for_its_answers() {
    let mut bench = Bench::new(Pace::Client);
    let is_given_up = |_: &u32| {
        let (round, answered_at) = (bench.ask(), bench.now + Duration::from_millis(150));
        while bench.asker.wake_at().is_some_and(|at| at < answered_at) {
            bench.sleep();
        }
        let verdict = bench.verdict(round);
        bench.now = answered_at;
        bench.answer("ab", round, yes(END));
        verdict != Pending
    };
    assert_eq!(Vec::from_iter((0..20).filter(is_given_up)), [0]);
}

#[test]
fn a_round_goes_on_under_new_members_without_the_answers_of_the_old() {
    let mut bench = Bench::new(Pace::Client);
    let old = bench.ask();
    bench.answer("a", old, yes(END));
    bench.asker.renew(subject("abd"), bench.now);
    let (_, new) = bench.asker.take_questions()[0];
    bench.answer("ab", old, yes(END));
    bench.answer("cd", new, yes(END));
    assert_eq!(bench.verdict(old), Pending);
    bench.answer("a", new, yes(END));
    assert_eq!(bench.verdict(old), Confirmed);
}

#[test]
fn a_round_is_fresh_for_a_tenth_of_a_second() {
    let mut bench = Bench::new(Pace::Client);
    let first = bench.asker.fresh_round(bench.now);
    assert_eq!((bench.asked().as_str(), bench.verdict(first)), ("abc", Pending));
    assert_eq!(bench.asker.fresh_round(Duration::from_millis(100)), first);
    assert!(bench.asker.fresh_round(Duration::from_millis(101)) > first);
}
