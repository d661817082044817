use super::Event::*;
use super::*;

const DATA: Outgoing = Outgoing {
    is_bare: false,
    has_parsed: false,
    has_values: true,
    begins_another_statement: false,
    ends_reply: true,
};
const BARE: Outgoing = Outgoing { is_bare: true, has_values: false, ..DATA };

const MILLISECOND: u64 = 1_000_000;

fn arrival(request: Request) -> Arrival {
    Arrival { request, is_in_transaction: false, is_at_rest: true, has_worker_slept: false, now: 0 }
}

fn direct(is_in_transaction: bool, now: u64) -> Departure {
    Departure { is_in_transaction, hold_backed_since: None, must_announce: false, now }
}

/// The compute's own last round was asked for at time zero.
fn forwarded(is_in_transaction: bool, now: u64) -> Departure {
    Departure { hold_backed_since: Some(0), ..direct(is_in_transaction, now) }
}

fn unasked_after(events: &[Event]) -> TermGuard {
    let mut guard = TermGuard::new(100 * MILLISECOND);
    guard.receive(arrival(Request::Other));
    events.iter().for_each(|&event| guard.note(event, 0));
    guard
}

fn after(events: &[Event]) -> TermGuard {
    let mut guard = TermGuard::new(100_000_000);
    assert!(guard.receive(arrival(Request::Other)));
    guard.note_asked(Ticket::default(), 0);
    events.iter().for_each(|&event| guard.note(event, 0));
    guard
}

#[test]
fn a_round_serves_for_one_statement_that_does_not_sleep() {
    let wait = |events, reply, is_open| after(events).before_send(reply, direct(is_open, 0));
    assert_eq!(wait(&[Execution, TransactionEnd], DATA, false), Wait::Round(Ticket::default()));
    assert_eq!(wait(&[Execution, Execution], DATA, true), Wait::NewRound);
    assert_eq!(wait(&[Execution, Sleep], DATA, true), Wait::NewRound);
    assert_eq!(wait(&[Execution, WorkerSleep], DATA, true), Wait::NewRound);
    assert_eq!(wait(&[TransactionEnd, Execution], DATA, false), Wait::NewRound);
    assert_eq!(wait(&[TransactionEnd, TransactionEnd], DATA, false), Wait::NewRound);
    assert_eq!(wait(&[TransactionEnd], DATA, true), Wait::NewRound);
    let second = Outgoing { begins_another_statement: true, ..DATA };
    assert_eq!(wait(&[], second, true), Wait::NewRound);
}

#[test]
fn a_reply_that_may_show_an_unannounced_commit_needs_a_later_round() {
    for departure in [direct(false, 0), forwarded(false, 0)] {
        let departure = Departure { must_announce: true, ..departure };
        let wait = |events, reply| after(events).before_send(reply, departure);
        assert_eq!(wait(&[Execution, TransactionEnd], DATA), Wait::NewRound);
        assert_eq!(wait(&[SavedCommit, TransactionEnd], DATA), Wait::NewRound);
        assert_eq!(
            wait(&[Execution, SavedCommit], DATA),
            Wait::Nothing,
            "its flush has saved those"
        );
        assert_eq!(wait(&[], BARE), Wait::Nothing);

        let mut streaming = after(&[Execution]);
        streaming.note_confirmed();
        assert_eq!(streaming.before_send(DATA, departure), Wait::NewRound);
    }
}

#[test]
fn a_lock_or_a_sequences_value_needs_a_later_round() {
    let wait = |events, reply, is_open| after(events).before_send(reply, direct(is_open, 0));
    let tag = Outgoing { has_values: false, ..DATA };
    assert_eq!(wait(&[LockCall, TransactionEnd], tag, false), Wait::NewRound);
    assert_eq!(wait(&[Draw], DATA, true), Wait::NewRound);
    assert_eq!(wait(&[Draw], tag, true), Wait::Round(Ticket::default()));
    assert_eq!(wait(&[Change, AddedFunction], DATA, true), Wait::NewRound);
    assert_eq!(wait(&[AddedFunction, Change], DATA, true), Wait::Round(Ticket::default()));
    assert_eq!(wait(&[Draw, LockCall, SavedCommit], DATA, false), Wait::Nothing);

    let next_request = |events| {
        let mut guard = after(events);
        guard.before_send(DATA, direct(true, 0));
        guard.receive(arrival(Request::Other));
        guard.note_asked(Ticket::default(), 0);
        guard.before_send(DATA, direct(true, 0))
    };
    assert_eq!(next_request(&[SequenceCall]), Wait::NewRound);
    assert_eq!(next_request(&[Draw]), Wait::Round(Ticket::default()));
    assert_eq!(next_request(&[LockCall, TransactionEnd]), Wait::Round(Ticket::default()));
}

#[test]
fn a_saved_commit_is_proof_for_what_came_before_it() {
    let wait = |events, reply, is_open| after(events).before_send(reply, direct(is_open, 0));
    assert_eq!(wait(&[Execution, Sleep, Execution, SavedCommit], DATA, false), Wait::Nothing);
    assert_eq!(wait(&[SavedCommit, WorkerSleep], DATA, false), Wait::Nothing);
    assert_eq!(wait(&[SavedCommit], DATA, true), Wait::NewRound);
    assert_eq!(wait(&[SavedCommit, TransactionEnd], DATA, false), Wait::NewRound);
    assert_eq!(wait(&[SavedCommit, UnsavedCommit], BARE, false), Wait::NewRound);
}

#[test]
fn a_reply_is_bare_only_if_nothing_else_was_done_or_left_unsent() {
    assert_eq!(after(&[TransactionEnd]).before_send(BARE, direct(false, 0)), Wait::Nothing);
    assert_eq!(after(&[Sleep]).before_send(BARE, direct(false, 0)), Wait::NewRound);
    let parsed = Outgoing { has_parsed: true, ..BARE };
    assert_ne!(after(&[]).before_send(parsed, direct(true, 0)), Wait::Nothing);
    let mut guard = after(&[UnsavedCommit]);
    assert!(!guard.receive(arrival(Request::TransactionControl)));
    assert_eq!(guard.before_send(BARE, direct(true, 0)), Wait::NewRound);
}

#[test]
fn a_long_result_asks_again_only_when_its_round_is_old() {
    let mut guard = after(&[Execution]);
    let waits = [0, 100, 101, 201, 202].map(|milliseconds| {
        let wait = guard.before_send(DATA, direct(true, milliseconds * 1_000_000));
        guard.note_confirmed();
        wait
    });
    let first = Wait::Round(Ticket::default());
    assert_eq!(waits, [first, Wait::Nothing, Wait::NewRound, Wait::Nothing, Wait::NewRound]);
}

#[test]
fn a_request_that_arrived_under_a_lease_is_not_answered_on_an_earlier_round() {
    let mut guard = after(&[]);
    guard.before_send(DATA, direct(true, 0));
    guard.note_confirmed();
    guard.reset();
    assert_eq!(guard.before_send(DATA, direct(true, 0)), Wait::NewRound);
}

#[test]
fn no_round_serves_for_bytes_that_arrived_after_it() {
    let mut guard = after(&[]);
    assert!(!guard.receive(arrival(Request::Other)));
    assert_eq!(guard.before_send(DATA, direct(true, 0)), Wait::NewRound);
}

#[test]
fn a_forwarder_waits_in_just_the_cases_in_which_the_arrivals_round_would_serve() {
    let events = [
        Execution,
        Sleep,
        WorkerSleep,
        Change,
        Draw,
        AddedFunction,
        SequenceCall,
        LockCall,
        TransactionEnd,
        SavedCommit,
        UnsavedCommit,
    ];
    let tag = Outgoing { has_values: false, ..DATA };
    let replies = [DATA, BARE, tag, Outgoing { begins_another_statement: true, ..DATA }];
    let mut holds = 0;
    let base = events.len() + 1;
    for number in 0..base.pow(4) {
        let digits = (0..4).map(|place| number / base.pow(place) % base);
        let history = Vec::from_iter(digits.filter_map(|it| events.get(it).copied()));
        for (reply, is_open) in replies.into_iter().flat_map(|it| [(it, false), (it, true)]) {
            let expected = match after(&history).before_send(reply, direct(is_open, 0)) {
                Wait::Round(_) => Wait::Forwarder,
                other => other,
            };
            holds += usize::from(expected == Wait::Forwarder);
            for mut guard in [after(&history), unasked_after(&history)] {
                let wait = guard.before_send(reply, forwarded(is_open, 0));
                assert_eq!(wait, expected, "{history:?} {reply:?} {is_open}");
            }
        }
    }
    assert!(holds > 0);
}

#[test]
fn nothing_leaves_on_a_forwarders_word_once_the_computes_own_round_is_old() {
    let arriving_at = |milliseconds| {
        let mut guard = TermGuard::new(100 * MILLISECOND);
        guard.receive(Arrival { now: milliseconds * MILLISECOND, ..arrival(Request::Other) });
        guard
    };
    assert_eq!(
        arriving_at(101).before_send(DATA, forwarded(true, 101 * MILLISECOND)),
        Wait::NewRound
    );

    let mut guard = arriving_at(90);
    let waits = [90, 100, 101].map(|milliseconds| {
        let wait = guard.before_send(DATA, forwarded(true, milliseconds * MILLISECOND));
        guard.note_confirmed();
        wait
    });
    assert_eq!(waits, [Wait::Forwarder, Wait::Nothing, Wait::NewRound]);
}

#[test]
fn a_forwarders_round_serves_for_no_work_that_was_done_before_its_bytes_were_read() {
    let part = Outgoing { ends_reply: false, ..DATA };
    let then = |mut guard: TermGuard, arrival| {
        guard.receive(arrival);
        guard.before_send(DATA, forwarded(true, 0))
    };
    let more = arrival(Request::Other);
    assert_eq!(then(unasked_after(&[]), more), Wait::Forwarder, "a request in two parts");
    assert_eq!(then(unasked_after(&[Sleep]), more), Wait::NewRound);
    assert_eq!(then(unasked_after(&[]), Arrival { is_at_rest: false, ..more }), Wait::NewRound);
    for (sent, expected) in [(part, Wait::NewRound), (DATA, Wait::Forwarder)] {
        let mut guard = unasked_after(&[Execution, Draw]);
        guard.before_send(sent, forwarded(true, 0));
        guard.note_confirmed();
        assert_eq!(then(guard, more), expected);
    }
}

#[test]
fn a_request_whose_bind_is_read_first_gets_a_hold_only_where_one_read_would() {
    let events = [
        Execution,
        Sleep,
        Change,
        Draw,
        AddedFunction,
        SequenceCall,
        LockCall,
        TransactionEnd,
        SavedCommit,
        UnsavedCommit,
    ];
    let more = arrival(Request::Other);
    let split = |mut guard: TermGuard, more, rest: &[Event], departure| {
        guard.receive(more);
        rest.iter().for_each(|&event| guard.note(event, 0));
        guard.before_send(DATA, departure)
    };
    for begun in [after, unasked_after] {
        let wait = |more, departure| split(begun(&[Execution]), more, &[TransactionEnd], departure);
        assert_eq!(wait(more, forwarded(false, 0)), Wait::Forwarder);
        assert_eq!(wait(more, direct(false, 0)), Wait::NewRound);
        let slept = Arrival { has_worker_slept: true, ..more };
        assert_eq!(wait(slept, forwarded(false, 0)), Wait::NewRound);
        let now = 101 * MILLISECOND;
        let late = Departure { hold_backed_since: Some(now), ..direct(false, now) };
        assert_eq!(wait(Arrival { now, ..more }, late), Wait::NewRound);

        let base = events.len() + 1;
        for number in 0..base.pow(4) {
            let digits = (0..4).map(|place| number / base.pow(place) % base);
            let history = Vec::from_iter(digits.filter_map(|it| events.get(it).copied()));
            for (cut, is_open) in (0..=history.len()).flat_map(|it| [(it, false), (it, true)]) {
                let ((first, rest), departure) = (history.split_at(cut), forwarded(is_open, 0));
                if split(begun(first), more, rest, departure) == Wait::Forwarder {
                    let whole = begun(&history).before_send(DATA, departure);
                    assert_eq!(whole, Wait::Forwarder, "{first:?} {rest:?} {is_open}");
                }
            }
        }
    }
}

#[test]
fn a_statement_that_commits_by_itself_asks_for_no_round() {
    let mut guard = TermGuard::new(100 * MILLISECOND);
    assert!(guard.receive(arrival(Request::Prepared)), "a session that only reads asks at once");
    guard.before_send(DATA, direct(false, 0));
    for request in [Request::Write, Request::Prepared] {
        assert!(!guard.receive(arrival(request)) && !guard.wants_round_for(true));
        assert!(guard.wants_round_for(false));
        [Execution, Draw, SavedCommit].into_iter().for_each(|event| guard.note(event, 0));
        assert_eq!(guard.before_send(DATA, direct(false, 0)), Wait::Nothing);
    }
    let in_block = |request| Arrival { is_in_transaction: true, ..arrival(request) };
    assert!(!guard.receive(in_block(Request::Prepared)) && guard.wants_round_for(true));
    guard.before_send(DATA, direct(true, 0));
    assert!(guard.receive(in_block(Request::Write)));
}
