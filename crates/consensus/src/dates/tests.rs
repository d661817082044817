use silt_base::{Incarnation, Member, Term};

use super::*;
use crate::{Acceptor, Backpressure, RequestContext, TermHistory};

const MONTH: u64 = 30 * 86_400_000;
/// A commit is sent and acknowledged at these times. All are in milliseconds.
const SENT: u64 = 2 * MONTH;
const ACKNOWLEDGED: u64 = SENT + 3;
const NOW: u64 = SENT + 60_000;

fn at(milliseconds: u64, is_confirmed: bool) -> Arrival {
    Arrival::At { time: WallTime(1000 * milliseconds), is_confirmed }
}

fn bounds_of(arrivals: &[Arrival]) -> [u64; 2] {
    bounds(3, arrivals.len(), arrivals, WallTime(1000 * NOW)).map(|time| time.0 / 1000)
}

/// Of a member that follows `history`, and has confirmed stamps of these ends and times.
fn report(history: &TermHistory, stamps: &[(u64, u64)]) -> StampReport {
    let me = Member { node: "a".parse().unwrap(), incarnation: Incarnation(0) };
    let context = RequestContext { me, silence: Duration::ZERO, room: Backpressure::Plenty };
    let stamp = |&(end, time)| Stamp { end: Lsn(end), arrival: at(time, true) };
    let (history, end) = (history.clone(), Lsn(stamps.last().unwrap().0));
    StampReport {
        status: Status { history, end, ..Acceptor::default().status(&context) },
        stamps: stamps.iter().map(stamp).collect(),
        has_more: false,
        now: WallTime(1000 * NOW),
    }
}

fn first_term() -> TermHistory {
    TermHistory::default().continued(Term(1), Lsn(0), Lsn(0))
}

/// Each date's start, end and time.
fn dated(reports: &[StampReport], end: u64) -> Vec<[u64; 3]> {
    let (dates, _) = from_stamps(3, reports, Lsn(0)..Lsn(end), Lsn::MAX);
    assert!(dates.iter().all(|date| date.earliest == date.latest), "{dates:?}");
    dates.iter().map(|it| [it.wal.start.0, it.wal.end.0, it.latest.0 / 1000]).collect()
}

#[test]
fn one_wrong_clock_gives_no_wrong_date_whoever_lags_or_is_silent() {
    let errors = [20, 200, 5000, MONTH as i64].into_iter().flat_map(|by| [by, -by]);
    for (error, lag) in errors.flat_map(|error| [4, 20, 200, 5000].map(|lag| (error, lag))) {
        for (wrong, silent) in (0..3).flat_map(|wrong| (0..4).map(move |silent| (wrong, silent))) {
            let arrival = |member: usize| {
                let time = SENT + [1, 2, lag][member];
                let error = if member == wrong { error } else { 0 };
                at(time.saturating_add_signed(error), member != wrong)
            };
            let arrivals = Vec::from_iter((0..3).filter(|it| *it != silent).map(arrival));
            let [earliest, latest] = bounds_of(&arrivals);
            // Only a laggard and a fast clock are heard, and they agree.
            let is_undetectable =
                silent + wrong == 1 && error > 0 && (error - lag as i64).abs() < 10;
            assert!(
                earliest <= ACKNOWLEDGED && SENT <= latest || is_undetectable,
                "{arrivals:?} gave {earliest} to {latest}"
            );
            let is_decided = earliest >= SENT && latest - earliest <= lag;
            assert!(is_decided || silent < 3, "the third clock decides");
        }
    }
}

#[test]
fn a_machine_that_was_frozen_since_its_clock_was_confirmed_gives_no_wrong_date() {
    let (frozen, right) = (at(SENT - 9000, true), at(SENT + 1, true));
    assert_eq!(bounds_of(&[frozen, right, at(SENT + 900, true)]), [SENT + 1; 2]);
    assert_eq!(bounds_of(&[frozen, right]), [SENT - 9000, SENT + 1]);
    assert_eq!(bounds_of(&[at(SENT - 200, true), right]), [SENT - 200, SENT + 1]);
}

#[test]
fn a_lone_survivor_may_have_lagged() {
    let late = at(SENT + 9000, true);
    assert_eq!(bounds_of(&[late]), [0, SENT + 9000]);
    assert_eq!(bounds_of(&[late, Arrival::Unknown]), [SENT + 9000; 2], "it was of the majority");
}

#[test]
fn a_doubt_ends_no_later_than_the_stamps_are_read() {
    let arrivals = [at(SENT, false), at(SENT + MONTH, false), Arrival::Unknown];
    assert_eq!([bounds_of(&arrivals), bounds_of(&arrivals[..2])], [[SENT, NOW], [0, NOW]]);
    assert_eq!(bounds_of(&[Arrival::Unknown, at(SENT + MONTH, false)]), [0, NOW]);
}

#[test]
fn appends_of_different_lengths_are_dated_piece_by_piece() {
    let lists = [&[(10, 1), (20, 5), (30, 8)][..], &[(20, 6), (30, 9)], &[(10, 2)]];
    let reports = lists.map(|stamps| report(&first_term(), stamps));
    assert_eq!(dated(&reports, 25), [[0, 10, 2], [10, 20, 5], [20, 25, 8]]);
}

#[test]
fn a_dead_writers_tail_is_dated_by_the_copies_that_settle_it() {
    let second = first_term().continued(Term(2), Lsn(20), Lsn(0));
    let lists = [[(10, 1), (20, 2)], [(10, 1), (20, 9000)], [(10, 1), (20, 9001)]];
    assert_eq!(dated(&lists.map(|it| report(&second, &it)), 20), [[0, 10, 1], [10, 20, 9000]]);
}

#[test]
fn a_deposed_writers_stamps_do_not_date_its_successors_wal() {
    let second = first_term().continued(Term(2), Lsn(10), Lsn(0));
    let deposed = report(&first_term(), &[(10, 1), (20, 2)]);
    let reports = [deposed, report(&second, &[(10, 1), (20, 100)])];
    assert_eq!(dated(&reports, 20), [[0, 10, 1], [10, 20, 100]]);
}

#[test]
fn what_is_trimmed_unstamped_or_not_yet_reported_is_left_out() {
    let whole = report(&first_term(), &[(10, 1), (20, 2), (30, 3)]);
    let [mut trimmed, mut old, mut short] = [(); 3].map(|()| whole.clone());
    trimmed.status.trimmed = Lsn(20);
    old.stamps[0].arrival = Arrival::Unstamped;
    (short.has_more, short.stamps) = (true, short.stamps[..1].to_vec());
    assert_eq!(dated(&[whole.clone(), trimmed], 30), [[20, 30, 3]]);
    assert_eq!(dated(&[whole.clone(), old], 30), [[10, 20, 2], [20, 30, 3]]);
    assert_eq!(dated(&[whole, short], 30), [[0, 10, 1]]);
}
