//! Decides what a reply must wait for, so that a deposed compute gives no stale answer.
//!
//! The machine may have been frozen at any moment, with its clocks, and replaced meanwhile. So data
//! leaves only once a quorum, asked after the request arrived, has confirmed the term. That round
//! runs beside the work, and serves for one statement that does not sleep. The clock can only end
//! its use sooner. Sequences and advisory locks are outside any snapshot, so what may come of them
//! needs a round that is asked afterwards.

use silt_preload_protocol::Ticket;

use super::messages::{Outgoing, Request};

/// What Postgres does between a request and its reply.
#[derive(Clone, Copy, Debug)]
pub enum Event {
    /// The executor starts, perhaps inside a function, and may have a new snapshot.
    Execution,
    /// It waits, as for a lock or in `pg_sleep`, and what comes after is news.
    Sleep,
    /// A parallel worker has done so, which may be one of this statement's.
    WorkerSleep,
    /// A statement that changes rows starts, and may draw on a sequence within this request.
    Change,
    /// A call of `nextval` is set up. A cursor or a function can make it until the transaction ends.
    SequenceCall,
    /// The same for a function that takes an advisory lock.
    LockCall,
    /// A transaction ends without a commit record.
    TransactionEnd,
    /// A quorum has the commit record, which was made after all that the transaction read.
    SavedCommit,
    /// Only a round that is asked from now on tells the acceptors of this commit, for forks' sake.
    UnsavedCommit,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Wait {
    #[default]
    Nothing,
    /// For the round that was last asked for, which no reply has waited for yet.
    Round(Ticket),
    NewRound,
}

#[derive(Clone, Copy, Default)]
enum Proof {
    #[default]
    Missing,
    Asked(Ticket),
    Confirmed,
    SavedCommit,
}

/// What a successor could give out too.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Taken {
    #[default]
    Nothing,
    /// A client learns of it only from a reply that has values.
    SequenceValue,
    Lock,
}

/// What one session knows of the term.
#[derive(Default)]
pub struct TermGuard {
    proof_nanos_max: u64,
    proof: Proof,
    /// When its round was asked for, or its commit saved.
    proof_at: u64,
    /// Whether the statement that `proof` serves for has begun, and its transaction ended.
    has_executed: bool,
    has_ended: bool,
    /// Nothing has been sent since the request arrived, and it may yet prove to be a bare `BEGIN`
    /// or the like.
    may_be_bare: bool,
    /// What has been received since the last send.
    request: Option<Request>,
    has_unannounced_commit: bool,
    /// What the open transaction can take at any time, and what else this request may have.
    can_take: Taken,
    has_taken: Taken,
}

impl TermGuard {
    pub fn new(proof_nanos_max: u64) -> Self {
        Self { proof_nanos_max, ..Self::default() }
    }

    /// The next reply then needs a new round, whatever more of its request arrives first.
    pub fn reset(&mut self) {
        *self = Self { request: Some(Request::Other), ..Self::new(self.proof_nanos_max) };
    }

    /// Returns whether to ask now. Otherwise the reply asks, if it turns out to need a round.
    pub fn receive(&mut self, request: Request) -> bool {
        // More of a long request, such as the rows of `COPY`, would only outdate each round.
        let is_first = self.request.is_none();
        *self = Self {
            may_be_bare: is_first,
            request: Some(request),
            has_unannounced_commit: self.has_unannounced_commit,
            can_take: self.can_take,
            ..Self::new(self.proof_nanos_max)
        };
        is_first && request == Request::Other
    }

    pub fn note_asked(&mut self, ticket: Ticket, now: u64) {
        (self.proof, self.proof_at) = (Proof::Asked(ticket), now);
    }

    pub fn note(&mut self, event: Event, now: u64) {
        let is_outdated = match event {
            Event::Execution => self.has_executed,
            Event::TransactionEnd => self.has_ended,
            // A statement's workers have ended before it commits.
            Event::WorkerSleep => !matches!(self.proof, Proof::SavedCommit),
            Event::Sleep | Event::SavedCommit | Event::UnsavedCommit => true,
            Event::Change | Event::SequenceCall | Event::LockCall => false,
        };
        if is_outdated {
            self.proof = Proof::Missing;
        }
        match event {
            Event::Execution => (self.has_executed, self.may_be_bare) = (true, false),
            Event::Sleep => self.may_be_bare = false,
            Event::WorkerSleep => {}
            Event::Change => self.has_taken = self.has_taken.max(Taken::SequenceValue),
            Event::SequenceCall => self.can_take = self.can_take.max(Taken::SequenceValue),
            Event::LockCall => self.can_take = Taken::Lock,
            Event::TransactionEnd => {
                (self.has_executed, self.has_ended) = (true, true);
                self.has_taken = self.has_taken.max(std::mem::take(&mut self.can_take));
            }
            Event::SavedCommit => {
                (self.proof, self.proof_at) = (Proof::SavedCommit, now);
                (self.has_executed, self.has_ended) = (true, true);
                self.has_unannounced_commit = false;
                (self.can_take, self.has_taken) = (Taken::Nothing, Taken::Nothing);
            }
            Event::UnsavedCommit => {
                (self.has_unannounced_commit, self.can_take) = (true, Taken::Nothing)
            }
        }
    }

    /// What `reply` waits for.
    pub fn before_send(&mut self, reply: Outgoing, is_in_transaction: bool, now: u64) -> Wait {
        // That a statement has parsed is data, unless it names nothing in the database.
        let is_control = self.request.take() == Some(Request::TransactionControl);
        let is_bare = std::mem::take(&mut self.may_be_bare)
            && reply.is_bare
            && (is_control || !reply.has_parsed);
        let is_recent = now.saturating_sub(self.proof_at) <= self.proof_nanos_max;
        let shows_taken = match self.has_taken.max(self.can_take) {
            Taken::Nothing => false,
            Taken::SequenceValue => reply.has_values,
            Taken::Lock => true,
        };
        let holds = is_recent && !shows_taken && !(self.has_ended && is_in_transaction);
        let wait = match self.proof {
            _ if self.has_unannounced_commit => Wait::NewRound,
            _ if is_bare => return Wait::Nothing,
            Proof::SavedCommit if holds => Wait::Nothing,
            Proof::Confirmed if holds && !reply.begins_another_statement => Wait::Nothing,
            Proof::Asked(ticket) if holds && !reply.begins_another_statement => Wait::Round(ticket),
            _ => Wait::NewRound,
        };
        if wait == Wait::NewRound {
            self.proof_at = now;
            (self.has_executed, self.has_ended) = (true, !is_in_transaction);
        }
        if wait != Wait::Nothing {
            self.proof = Proof::Missing;
        }
        wait
    }

    /// The round that [`Self::before_send`] named will succeed before anything more leaves.
    pub fn note_confirmed(&mut self) {
        (self.proof, self.has_unannounced_commit) = (Proof::Confirmed, false);
    }
}

#[cfg(test)]
mod tests {
    use super::Event::*;
    use super::*;

    const DATA: Outgoing = Outgoing {
        is_bare: false,
        has_parsed: false,
        has_values: true,
        begins_another_statement: false,
    };
    const BARE: Outgoing = Outgoing { is_bare: true, has_values: false, ..DATA };

    fn after(events: &[Event]) -> TermGuard {
        let mut guard = TermGuard::new(100_000_000);
        assert!(guard.receive(Request::Other));
        guard.note_asked(Ticket::default(), 0);
        events.iter().for_each(|&event| guard.note(event, 0));
        guard
    }

    #[test]
    fn a_round_serves_for_one_statement_that_does_not_sleep() {
        let wait = |events, reply, is_open| after(events).before_send(reply, is_open, 0);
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
    fn a_lock_or_a_sequences_value_needs_a_later_round() {
        let wait = |events, reply, is_open| after(events).before_send(reply, is_open, 0);
        let tag = Outgoing { has_values: false, ..DATA };
        assert_eq!(wait(&[LockCall, TransactionEnd], tag, false), Wait::NewRound);
        assert_eq!(wait(&[Change], DATA, true), Wait::NewRound);
        assert_eq!(wait(&[Change], tag, true), Wait::Round(Ticket::default()));
        assert_eq!(wait(&[Change, LockCall, SavedCommit], DATA, false), Wait::Nothing);

        let next_request = |events| {
            let mut guard = after(events);
            guard.before_send(DATA, true, 0);
            guard.receive(Request::Other);
            guard.note_asked(Ticket::default(), 0);
            guard.before_send(DATA, true, 0)
        };
        assert_eq!(next_request(&[SequenceCall]), Wait::NewRound);
        assert_eq!(next_request(&[Change]), Wait::Round(Ticket::default()));
        assert_eq!(next_request(&[LockCall, TransactionEnd]), Wait::Round(Ticket::default()));
    }

    #[test]
    fn a_saved_commit_is_proof_for_what_came_before_it() {
        let wait = |events, reply, is_open| after(events).before_send(reply, is_open, 0);
        assert_eq!(wait(&[Execution, Sleep, Execution, SavedCommit], DATA, false), Wait::Nothing);
        assert_eq!(wait(&[SavedCommit, WorkerSleep], DATA, false), Wait::Nothing);
        assert_eq!(wait(&[SavedCommit], DATA, true), Wait::NewRound);
        assert_eq!(wait(&[SavedCommit, TransactionEnd], DATA, false), Wait::NewRound);
        assert_eq!(wait(&[SavedCommit, UnsavedCommit], BARE, false), Wait::NewRound);
    }

    #[test]
    fn a_reply_is_bare_only_if_nothing_else_was_done_or_left_unsent() {
        assert_eq!(after(&[TransactionEnd]).before_send(BARE, false, 0), Wait::Nothing);
        assert_eq!(after(&[Sleep]).before_send(BARE, false, 0), Wait::NewRound);
        let parsed = Outgoing { has_parsed: true, ..BARE };
        assert_ne!(after(&[]).before_send(parsed, true, 0), Wait::Nothing);
        let mut guard = after(&[UnsavedCommit]);
        assert!(!guard.receive(Request::TransactionControl));
        assert_eq!(guard.before_send(BARE, true, 0), Wait::NewRound);
    }

    #[test]
    fn a_long_result_asks_again_only_when_its_round_is_old() {
        let mut guard = after(&[Execution]);
        let waits = [0, 100, 101, 201, 202].map(|milliseconds| {
            let wait = guard.before_send(DATA, true, milliseconds * 1_000_000);
            guard.note_confirmed();
            wait
        });
        let first = Wait::Round(Ticket::default());
        assert_eq!(waits, [first, Wait::Nothing, Wait::NewRound, Wait::Nothing, Wait::NewRound]);
    }

    #[test]
    fn a_request_that_arrived_under_a_lease_is_not_answered_on_an_earlier_round() {
        let mut guard = after(&[]);
        guard.before_send(DATA, true, 0);
        guard.note_confirmed();
        guard.reset();
        assert_eq!(guard.before_send(DATA, true, 0), Wait::NewRound);
    }

    #[test]
    fn no_round_serves_for_bytes_that_arrived_after_it() {
        let mut guard = after(&[]);
        assert!(!guard.receive(Request::Other));
        assert_eq!(guard.before_send(DATA, true, 0), Wait::NewRound);
    }
}
