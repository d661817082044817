//! What a client knows of a timeline's acceptors, and the requests on their way out.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use silt_base::{Lsn, Member, Membership, Term, planted};

use crate::quorum::{self, Statuses};
use crate::{
    Action, DiskWatermark, Marks, Outcome, Reply, Request, RequestId, TimelineState, WriterNews,
};

/// Invariant: `statuses` answer requests made under `membership`, and name no newer one. Counting
/// across memberships could complete a quorum with an answer that a hand-over has made obsolete.
#[derive(Debug)]
pub(super) struct Peers {
    start: Lsn,
    from_writer: bool,
    /// For every request from now on.
    pub news: WriterNews,
    membership: Arc<Membership>,
    /// The first request made under `membership`.
    first_id: RequestId,
    next_id: RequestId,
    statuses: Statuses,
    /// The request that each status answers.
    answered: BTreeMap<Member, RequestId>,
    marks: Marks,
    outbox: Vec<Request>,
}

/// What a reply turned out to be.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum News {
    /// An answer to a request made under the present membership.
    Answer,
    /// A newer membership. All statuses have been forgotten.
    Membership,
    Nothing,
}

impl Peers {
    pub fn new(start: Lsn, membership: Arc<Membership>, from_writer: bool) -> Self {
        Self {
            start,
            from_writer,
            news: WriterNews::default(),
            membership,
            first_id: RequestId::FIRST,
            next_id: RequestId::FIRST,
            statuses: Statuses::new(),
            answered: BTreeMap::new(),
            marks: Marks::default(),
            outbox: Vec::new(),
        }
    }

    pub fn membership(&self) -> &Arc<Membership> {
        &self.membership
    }

    pub fn everyone(&self) -> Vec<Member> {
        self.membership.everyone().collect()
    }

    /// The latest status of each member that has answered.
    pub fn statuses(&self) -> &Statuses {
        &self.statuses
    }

    /// The latest request that `member` has answered.
    pub fn answered(&self, member: &Member) -> Option<RequestId> {
        self.answered.get(member).copied()
    }

    pub fn has_heard_quorum(&self) -> bool {
        quorum::is_reached(&self.membership, &self.statuses, |_| true)
    }

    pub fn highest_promise(&self) -> Term {
        self.statuses.values().map(|status| status.promised).max().unwrap_or_default()
    }

    pub fn highest_adopted(&self) -> Term {
        self.statuses.values().map(|status| status.history.term()).max().unwrap_or_default()
    }

    pub fn timeline_state(&self) -> TimelineState {
        self.statuses.values().map(|status| status.timeline_state).max().unwrap_or_default()
    }

    pub fn next_id(&self) -> RequestId {
        self.next_id
    }

    /// Queues a request and returns its id.
    pub fn send(&mut self, to: Member, action: Action) -> RequestId {
        let id = self.next_id;
        self.next_id = id.next();
        let marks = self.membership.everyone().filter_map(|member| self.marks.of(member)).collect();
        let (start, from_writer) = (self.start, self.from_writer);
        let (membership, news) = (self.membership.clone(), self.news);
        self.outbox.push(Request { id, to, start, membership, marks, from_writer, news, action });
        id
    }

    pub fn take_requests(&mut self) -> Vec<Request> {
        std::mem::take(&mut self.outbox)
    }

    /// Also dates the reply.
    pub fn receive(&mut self, reply: &mut Reply, now: Duration) -> News {
        let news = self.screen(reply, now);
        if news == News::Answer && self.answered(&reply.from) < Some(reply.id) {
            self.answered.insert(reply.from, reply.id);
            self.statuses.insert(reply.from, reply.status.clone());
        }
        news
    }

    /// Like [`Self::receive`], but does not keep the status.
    pub fn screen(&mut self, reply: &mut Reply, now: Duration) -> News {
        reply.status.recovery_status.received = now;
        if reply.outcome == Outcome::Stranger {
            return News::Nothing;
        }
        self.marks.note(DiskWatermark {
            member: reply.from,
            sequence: reply.sequence,
            proof: reply.proof,
        });
        if reply.status.membership.generation > self.membership.generation {
            self.membership = reply.status.membership.clone();
            self.first_id = self.next_id;
            self.statuses.clear();
            self.answered.clear();
            return News::Membership;
        }
        let theirs = &reply.status.membership;
        let is_rival = theirs.generation == self.membership.generation
            && *theirs != self.membership
            && !planted::is_on("old-catalog-reuses-generations");
        if reply.id < self.first_id || is_rival {
            return News::Nothing;
        }
        News::Answer
    }

    /// Stops counting on a member that has gone silent, until it answers again.
    pub fn forget(&mut self, member: &Member) {
        self.statuses.remove(member);
        self.answered.remove(member);
    }
}
