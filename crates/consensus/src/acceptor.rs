//! One acceptor's rules for one timeline.

mod invariants;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use silt_base::{Generation, Lsn, Member, Membership, Term, planted};

use crate::{
    Action, Backpressure, Intent, Outcome, RUN_BYTES_MAX, RecoveryStatus, Reply, Request, Status,
    TermHistory, TimelineState, WRITER_SILENCE, WriterNews,
};

/// All that an acceptor keeps of one timeline, apart from the log's bytes. The default is a
/// timeline that it has not heard of.
///
/// The state changes only through [`Acceptor::apply`], so replaying the journal rebuilds it. It
/// runs ahead of the disk; that is safe because replies wait for the disk.
///
/// Invariants:
/// - `start <= trimmed <= commit <= end`, and `history.term() <= promised`.
/// - The log is a prefix of the log of the writer that made `history`.
/// - `promised`, `timeline_state` and the membership's generation only grow.
/// - Short of deletion, committed WAL is dropped only once it is in object storage.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Acceptor {
    membership: Arc<Membership>,
    timeline_state: TimelineState,
    promised: Term,
    #[serde(with = "crate::history::without_claim")]
    history: TermHistory,
    start: Lsn,
    trimmed: Lsn,
    commit: Lsn,
    end: Lsn,
}

/// One change of an [`Acceptor`], as the journal keeps it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Record {
    Configure {
        start: Lsn,
        membership: Arc<Membership>,
    },
    /// A former member drops its WAL. It keeps the membership, to redirect clients.
    Leave,
    Promise {
        term: Term,
    },
    /// Cuts the log at `end` and changes its history, in one atomic step.
    Adopt {
        #[serde(with = "crate::history::without_claim")]
        history: TermHistory,
        end: Lsn,
        sealed: bool,
    },
    /// The only record with a payload: [`Step::bytes`].
    Append {
        start: Lsn,
        end: Lsn,
        commit: Lsn,
    },
    Commit {
        position: Lsn,
    },
    /// Drops the log below `position`, which may lie beyond its end.
    Skip {
        position: Lsn,
    },
    Trim {
        position: Lsn,
    },
    Delete,
    /// Seals the log as it is. The next term is promised too, so that the writer is refused.
    Fence,
    /// A [`Record::Adopt`] as earlier releases wrote it for a history with a claim. It is only read.
    AdoptClaimed {
        history: TermHistory,
        end: Lsn,
        sealed: bool,
    },
}

impl Record {
    /// Whether replies must wait for this record. Losing any other only loses a hint.
    pub fn needs_sync(&self) -> bool {
        match self {
            Self::Commit { .. } | Self::Trim { .. } => false,
            Self::Append { .. } => !planted::is_on("acknowledge-before-flush"),
            _ => true,
        }
    }
}

/// What the server knows and the timeline's state does not.
#[derive(Clone, Copy, Debug)]
pub struct RequestContext {
    pub me: Member,
    /// The time since a [`Step::heard_writer`] of this timeline, or else since the server started.
    pub silence: Duration,
    pub room: Backpressure,
}

/// The result of a [`crate::Goal::Head`], and the membership under which it began.
#[derive(Clone, Copy, Debug)]
pub struct Head {
    pub generation: Generation,
    pub position: Lsn,
}

/// What the server must do about one request.
#[derive(Debug, Default)]
pub struct Step {
    /// To be journalled in order. They have been applied already.
    pub records: Vec<Record>,
    /// The payload of the [`Record::Append`] among them, if there is one.
    pub bytes: Bytes,
    /// May leave only when each of the timeline's records that [needs a
    /// sync](Record::needs_sync), from this step or an earlier one, is durable.
    pub reply: Option<Reply>,
    /// Log to put into the reply as [`Outcome::Fetched`], as it is now, before any later record
    /// cuts it. The server may stop early, at the end of any append.
    pub fetch: Option<Range<Lsn>>,
    pub heard_writer: bool,
}

impl Default for Acceptor {
    fn default() -> Self {
        let nobody = Membership { generation: Generation(0), members: vec![], successors: None };
        Self {
            membership: Arc::new(nobody),
            timeline_state: TimelineState::Open,
            promised: Term(0),
            history: TermHistory::default(),
            start: Lsn::ZERO,
            trimmed: Lsn::ZERO,
            commit: Lsn::ZERO,
            end: Lsn::ZERO,
        }
    }
}

impl Acceptor {
    /// Whether nothing has been recorded, so that there is nothing to keep.
    pub fn is_blank(&self) -> bool {
        self.membership.members.is_empty()
    }

    pub fn membership(&self) -> &Arc<Membership> {
        &self.membership
    }

    pub fn timeline_state(&self) -> TimelineState {
        self.timeline_state
    }

    pub(crate) fn promised(&self) -> Term {
        self.promised
    }

    pub(crate) fn history(&self) -> &TermHistory {
        &self.history
    }

    /// Where the timeline's log begins.
    pub fn start(&self) -> Lsn {
        self.start
    }

    /// The bytes that the server must hold. After each record it drops all others.
    pub fn held(&self) -> Range<Lsn> {
        self.trimmed..self.end
    }

    /// The bytes that readers may be given, whether or not they are durable here yet.
    pub fn committed(&self) -> Range<Lsn> {
        self.trimmed..self.commit
    }

    pub fn status(&self, context: &RequestContext) -> Status {
        Status {
            membership: self.membership.clone(),
            timeline_state: self.timeline_state,
            promised: self.promised,
            history: self.history.clone(),
            trimmed: self.trimmed,
            commit: self.commit,
            end: self.end,
            silence: context.silence,
            news: WriterNews::default(),
            room: context.room,
            recovery_status: RecoveryStatus::default(),
        }
    }

    /// Replays one record of the journal.
    pub fn apply(&mut self, record: &Record) {
        match *record {
            Record::Configure { start, ref membership } => {
                if self.is_blank() {
                    self.start = start;
                    self.discard_log();
                }
                self.membership = membership.clone();
            }
            Record::Leave => self.discard_log(),
            Record::Promise { term } => self.promised = term,
            Record::Adopt { ref history, end, sealed }
            | Record::AdoptClaimed { ref history, end, sealed } => {
                (self.promised, self.history, self.end) = (history.term(), history.clone(), end);
                self.timeline_state =
                    if sealed { TimelineState::Sealed } else { self.timeline_state };
            }
            Record::Append { end, commit, .. } => (self.end, self.commit) = (end, commit),
            Record::Commit { position } => self.commit = position,
            Record::Skip { position } => {
                (self.trimmed, self.commit, self.end) = (position, position, position);
            }
            Record::Trim { position } => self.trimmed = position,
            Record::Fence => {
                (self.timeline_state, self.promised) = (TimelineState::Sealed, self.promised.next())
            }
            Record::Delete => {
                self.timeline_state = TimelineState::Deleted;
                self.discard_log();
            }
        }
    }

    fn discard_log(&mut self) {
        self.history = TermHistory::default();
        (self.trimmed, self.commit, self.end) = (self.start, self.start, self.start);
    }

    /// Drops committed log below `position`, a record's end up to which the log is safe in object
    /// storage. Returns the record to journal, already applied.
    pub fn trim(&mut self, position: Lsn) -> Option<Record> {
        let position = position.min(self.commit);
        let record = (position > self.trimmed).then_some(Record::Trim { position })?;
        self.advance(&record);
        Some(record)
    }

    /// Drops a former member's WAL if every commit in it is below `uploaded`, up to which the WAL
    /// is in object storage. Returns the record to journal, already applied.
    ///
    /// A newer membership alone is no reason to drop it: the successors' disks may have vanished
    /// since. A former member is not told which part of its tail was committed, so `uploaded` must
    /// reach either the end of that tail or a `head` that the present members gave.
    pub fn leave(&mut self, me: Member, uploaded: Lsn, head: Option<Head>) -> Option<Record> {
        let head = head.filter(|head| head.generation == self.membership.generation);
        let needed = head.map_or(self.end, |head| head.position.min(self.end));
        if self.membership.includes(me) || self.held().is_empty() || uploaded < needed {
            return None;
        }
        self.advance(&Record::Leave);
        Some(Record::Leave)
    }

    pub fn handle(&mut self, request: Request, context: &RequestContext) -> Step {
        let Request { id, to, start, from_writer, .. } = request;
        let wants_reply = !matches!(request.action, Action::Commit { .. });
        let mut turn = Turn { state: self, context, from_writer, step: Step::default() };
        let outcome = turn.take(request);
        let mut step = turn.step;
        step.reply = wants_reply.then(|| {
            let mut status = self.status(context);
            if self.is_blank() {
                (status.trimmed, status.commit, status.end) = (start, start, start);
            }
            Reply { id, from: to, sequence: 0, proof: 0, outcome, status }
        });
        step
    }
}

/// The handling of one request.
struct Turn<'a> {
    state: &'a mut Acceptor,
    context: &'a RequestContext,
    from_writer: bool,
    step: Step,
}

impl Turn<'_> {
    fn record(&mut self, record: Record) {
        self.state.advance(&record);
        self.step.records.push(record);
    }

    fn take(&mut self, request: Request) -> Outcome {
        if request.to != self.context.me && !planted::is_on("empty-disk-votes") {
            return Outcome::Stranger;
        }
        if request.action == Action::Poll {
            return Outcome::Polled;
        }
        let current = self.configure(&request);
        match request.action {
            _ if self.state.is_blank() => Outcome::Refused,
            Action::Delete => self.delete(),
            Action::Fence => self.fence(),
            _ if !current || self.state.timeline_state == TimelineState::Deleted => {
                Outcome::Refused
            }
            Action::Poll | Action::Configure => Outcome::Done,
            Action::Vote { term, intent } => self.vote(term, intent),
            Action::Adopt { history, sealed } => self.adopt(history, sealed),
            Action::Append { term, start, bytes, commit } => {
                self.append(term, start, bytes, commit)
            }
            Action::Commit { term, position } => self.commit(term, position),
            Action::Fetch { term, from } => self.fetch(term, from),
            Action::Skip { term, to } => self.skip(term, to),
        }
    }

    /// Takes a newer membership. Returns whether the client's is current and includes us.
    fn configure(&mut self, request: &Request) -> bool {
        let Request { to, start, ref membership, .. } = *request;
        let included = membership.includes(to);
        let newer = membership.generation > self.state.membership.generation;
        if (newer || self.state.is_blank()) && !membership.members.is_empty() {
            self.record(Record::Configure { start, membership: membership.clone() });
            if !included && planted::is_on("former-member-drops-wal") {
                self.record(Record::Leave);
            }
        }
        // An old copy of the catalog may give a generation to other members than we know it by.
        let is_same = *membership == self.state.membership
            || planted::is_on("old-catalog-reuses-generations")
                && membership.generation == self.state.membership.generation;
        included && is_same
    }

    fn delete(&mut self) -> Outcome {
        if self.state.timeline_state != TimelineState::Deleted {
            self.record(Record::Delete);
        }
        Outcome::Done
    }

    /// It adopts no term: one that no quorum has elected would outrank the logs that have more.
    fn fence(&mut self) -> Outcome {
        if self.state.timeline_state == TimelineState::Open {
            self.record(Record::Fence);
        }
        Outcome::Done
    }

    fn vote(&mut self, term: Term, intent: Intent) -> Outcome {
        let open = self.state.timeline_state == TimelineState::Open;
        let welcome = match intent {
            Intent::Write => open,
            Intent::Continue { after } => open && self.state.history.term() <= after,
            Intent::Settle => self.context.silence >= WRITER_SILENCE,
            Intent::Seal => true,
        };
        if !welcome || term <= self.state.promised {
            return Outcome::Refused;
        }
        self.record(Record::Promise { term });
        self.step.heard_writer = self.from_writer;
        Outcome::Voted
    }

    fn adopt(&mut self, history: TermHistory, sealed: bool) -> Outcome {
        let state = &*self.state;
        if !history.is_well_formed() || history.term() < state.promised {
            return Outcome::Refused;
        }
        let end = state.history.common_end(state.end, &history).unwrap_or(state.commit);
        // No elected writer lacks committed log, so only a faulty client can ask for this.
        if end < state.commit {
            return Outcome::Refused;
        }
        if history != state.history || (sealed && state.timeline_state == TimelineState::Open) {
            self.record(Record::Adopt { history, end, sealed });
        }
        self.step.heard_writer = self.from_writer;
        Outcome::Done
    }

    fn follows(&self, term: Term) -> bool {
        term > Term(0) && self.state.promised == term && self.state.history.term() == term
    }

    fn append(&mut self, term: Term, start: Lsn, bytes: Bytes, commit: Lsn) -> Outcome {
        if !self.follows(term) || bytes.len() > RUN_BYTES_MAX {
            return Outcome::Refused;
        }
        self.step.heard_writer = self.from_writer;
        let (held, end) = (self.state.end, start + bytes.len() as u64);
        if start > held || end <= held || self.context.room == Backpressure::Full {
            self.commit(term, commit);
            return if end <= held { Outcome::Done } else { Outcome::Refused };
        }
        // A peer may have delivered the first part already.
        self.step.bytes = bytes.slice(held.since(start) as usize..);
        let commit = commit.clamp(self.state.commit, end);
        self.record(Record::Append { start: held, end, commit });
        Outcome::Done
    }

    fn commit(&mut self, term: Term, position: Lsn) -> Outcome {
        let position = position.min(self.state.end);
        if term <= self.state.history.term() && position > self.state.commit {
            self.record(Record::Commit { position });
        }
        Outcome::Done
    }

    fn fetch(&mut self, term: Term, from: Lsn) -> Outcome {
        if self.state.history.term() != term || !self.state.held().contains(&from) {
            return Outcome::Refused;
        }
        self.step.fetch = Some(from..self.state.end);
        Outcome::Done
    }

    fn skip(&mut self, term: Term, to: Lsn) -> Outcome {
        if !self.follows(term) {
            return Outcome::Refused;
        }
        if to > self.state.end {
            self.record(Record::Skip { position: to });
        }
        Outcome::Done
    }
}

#[cfg(test)]
mod tests {
    use silt_base::Incarnation;

    use super::*;

    #[test]
    fn a_head_from_before_it_last_was_a_member_does_not_let_an_acceptor_leave() {
        let me = Member { node: "a".parse().unwrap(), incarnation: Incarnation(0) };
        let members = vec![Member { incarnation: Incarnation(1), ..me }];
        let membership = Membership { generation: Generation(5), members, successors: None };
        let mut former =
            Acceptor { membership: membership.into(), end: Lsn(9), ..Default::default() };
        let head = |generation| Some(Head { generation: Generation(generation), position: Lsn(4) });
        assert_eq!(former.leave(me, Lsn(4), head(3)), None);
        assert_eq!(former.leave(me, Lsn(3), head(5)), None);
        assert_eq!(former.leave(me, Lsn(4), head(5)), Some(Record::Leave));
    }
}
