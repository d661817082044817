//! The elected writer of a timeline.

mod failures;
mod lost_time;
mod polls;
mod reconnections;
mod stream;
mod tail;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use silt_base::{Error, Lsn, Member, Membership, NodeName, Result, Term, planted};

use self::failures::outrun;
use self::lost_time::LostTime;
use self::polls::Polls;
use self::reconnections::Reconnections;
use self::stream::{Source, Stream};
use self::tail::Tail;
use super::Client;
use super::election::Election;
use super::peers::{News, Peers};
use crate::quorum::{self, quorum_value};
use crate::term_port::Subject;
use crate::{
    Action, Backpressure, Intent, Outcome, RUN_BYTES_MAX, Reply, Request, RequestId, TermHistory,
    WRITER_SILENCE,
};

const HEARTBEAT: Duration = Duration::from_millis(250);
/// A new saved position waits this long for an append to ride on before it is sent by itself.
const ANNOUNCE_DELAY: Duration = Duration::from_millis(1);
/// And this long after the last such wait. A busy writer's appends carry the position anyway, and
/// each announcement wakes the writer's timer and every acceptor.
const ANNOUNCE_SPACING: Duration = Duration::from_millis(10);
/// An acceptor that is being caught up is asked this often, so that it is fed as soon as it can be.
const STRANDED_PROBE: Duration = Duration::from_millis(10);
/// How long a rival that holds a higher promise is given to take over, before we outbid it.
const RIVAL_GRACE: Duration = Duration::from_millis(500);
/// Saved log that is kept for laggards. One that is further behind is caught up from its peers.
const LAGGARD_BYTES: u64 = 16 << 20;

const _: () = assert!(4 * HEARTBEAT.as_millis() < WRITER_SILENCE.as_millis());

/// Invariants: `saved` only grows and is committed; the tail holds at least all after `saved`; a
/// failure is final.
#[derive(Debug)]
pub struct Proposer {
    peers: Peers,
    source: Source,
    streams: BTreeMap<Member, Stream>,
    reconnections: Reconnections,
    lost_time: LostTime,
    laggard_bytes: u64,
    patience: Duration,
    heartbeat_at: Duration,
    announce_at: Option<Duration>,
    announce_not_before: Duration,
    probe_stranded_at: Option<Duration>,
    /// A quorum has confirmed the term in answer to this request or later ones.
    confirmed: RequestId,
    polls: Polls,
    /// The same for polls.
    confirmed_by_polls: RequestId,
    /// The oldest round of heartbeats that is not confirmed: its first request, and when it left.
    round: Option<(RequestId, Duration)>,
    /// When the last confirmed round left. No other writer had been elected by then.
    lease_from: Duration,
    /// When unsaved log last began to wait, or came closer to being saved.
    progress_at: Duration,
    campaign_at: Option<Duration>,
    election: Option<Election>,
    failure: Option<Error>,
}

impl Proposer {
    pub(super) fn new(
        peers: Peers,
        history: TermHistory,
        patience: Duration,
        now: Duration,
    ) -> Self {
        let end = history.term_start();
        let mut proposer = Self {
            lost_time: LostTime::new(peers.next_id(), now),
            peers,
            source: Source { history, tail: Tail::new(end), saved: end },
            streams: BTreeMap::new(),
            reconnections: Reconnections::default(),
            laggard_bytes: LAGGARD_BYTES,
            patience,
            heartbeat_at: now + HEARTBEAT,
            announce_at: None,
            announce_not_before: now,
            probe_stranded_at: None,
            confirmed: RequestId::default(),
            polls: Polls::default(),
            confirmed_by_polls: RequestId::default(),
            round: None,
            lease_from: now,
            progress_at: now,
            campaign_at: None,
            election: None,
            failure: None,
        };
        proposer.open_streams();
        proposer
    }

    /// Changes how much saved log is kept for laggards.
    pub fn set_laggard_bytes(&mut self, bytes: u64) {
        self.laggard_bytes = bytes;
    }

    pub fn term(&self) -> Term {
        self.source.history.term()
    }

    pub fn membership(&self) -> &Arc<Membership> {
        self.peers.membership()
    }

    /// What to ask the term ports, in order to confirm this writer.
    pub fn subject(&self) -> Subject {
        Subject { term: self.term(), membership: self.membership().clone() }
    }

    pub fn saved(&self) -> Lsn {
        self.source.saved
    }

    pub fn end(&self) -> Lsn {
        self.source.tail.end()
    }

    /// Why the writer has stopped. Log after [`Self::saved`] may then be saved or not.
    pub fn failure(&self) -> Option<&Error> {
        self.failure.as_ref()
    }

    /// The room that a quorum of acceptors has, or plenty until a quorum has answered.
    pub fn room(&self) -> Backpressure {
        let room = |member: &Member| Some(self.peers.statuses().get(member)?.room);
        quorum_value(self.membership(), self.peers.statuses(), room).unwrap_or(Backpressure::Plenty)
    }

    /// Whether an acceptor has just shown that it needs a [`Goal::CatchUp`](crate::Goal) before it
    /// can be fed again.
    pub fn has_stranded_acceptor(&self) -> bool {
        self.probe_stranded_at.is_some()
    }

    /// Sends a run and returns the log's new end. The caller bounds how much is unsaved.
    pub fn append(&mut self, run: Bytes, now: Duration) -> Result<Lsn> {
        if let Some(failure) = &self.failure {
            return Err(failure.clone());
        }
        if run.len() > RUN_BYTES_MAX {
            return Err(Error::invalid(format_args!(
                "a run of {} bytes of log is longer than the limit of {RUN_BYTES_MAX}",
                run.len()
            )));
        }
        if self.saved() == self.end() {
            self.progress_at = now;
        }
        if !run.is_empty() {
            self.source.tail.push(run);
            self.each_stream(Stream::pump);
        }
        Ok(self.end())
    }

    /// Has every later request say that a commit which ends at `end` returns before it is saved. So
    /// a quorum knows that once the next probe is confirmed.
    pub fn note_asynchronous_commit(&mut self, end: Lsn) {
        self.peers.news.note_asynchronous_commit(end);
    }

    /// Has every later request say that, so a quorum knows it once it has saved the next append.
    pub fn note_unlogged(&mut self, stage: crate::Unlogged) {
        self.peers.news.note_unlogged(stage);
    }

    /// Must be called before WAL can leave on a connection that was made after the election.
    pub fn note_new_connection(&mut self, node: NodeName) {
        for (&member, stream) in &mut self.streams {
            if member.node == node && !planted::is_on("new-connection-is-trusted") {
                self.reconnections.begin(member, stream.acknowledged(), self.peers.next_id());
                stream.sends_only_saved = true;
            }
        }
    }

    /// Asks every acceptor now. The answers are in once [`Self::confirmed`] reaches the result.
    pub fn probe(&mut self) -> RequestId {
        let first = self.peers.next_id();
        if self.failure.is_none() {
            self.each_stream(Stream::heartbeat);
        }
        first
    }

    /// The latest probe for which a quorum has confirmed that no other writer was elected.
    pub fn confirmed(&self) -> RequestId {
        self.confirmed
    }

    /// Like [`Self::probe`], but tells the acceptors nothing, and so waits for none of their syncs.
    /// The answers are in once [`Self::confirmed_poll`] reaches the result.
    pub fn poll(&mut self) -> RequestId {
        let first = self.peers.next_id();
        for &member in self.streams.keys().filter(|_| self.failure.is_none()) {
            self.peers.send(member, Action::Poll);
        }
        first
    }

    /// Polls are not repeated: the next heartbeats stand in for lost ones.
    pub fn confirmed_poll(&self) -> RequestId {
        self.confirmed_by_polls.max(self.confirmed)
    }

    /// When the last round of heartbeats left that a quorum has confirmed.
    pub fn lease_from(&self) -> Duration {
        self.lease_from
    }

    /// Stops for good, and tells the acceptors that are left how far the log is saved.
    pub fn stop(&mut self, reason: Error) {
        if self.failure.is_none() {
            self.each_stream(Stream::announce);
            self.failure = Some(reason);
        }
    }

    fn each_stream(&mut self, act: impl Fn(&mut Stream, &mut Peers, &Source)) {
        for stream in self.streams.values_mut() {
            act(stream, &mut self.peers, &self.source);
        }
    }

    fn open_streams(&mut self) {
        let former = std::mem::take(&mut self.streams);
        for member in self.peers.everyone() {
            // A node's new disk is reached over the same connection as its former one.
            if !former.contains_key(&member) && self.reconnections.has_node(member.node) {
                self.reconnections.begin(member, self.source.saved, self.peers.next_id());
            }
            let mut stream = Stream::open(member, &mut self.peers, &self.source);
            stream.sends_only_saved = self.reconnections.contains(&member);
            self.streams.insert(member, stream);
        }
        self.reconnections.keep_members_of(self.peers.membership());
        self.probe();
    }

    fn take_answer(&mut self, reply: &Reply, now: Duration) {
        if let Some(obstacle) = self.obstacle() {
            return self.stop(obstacle);
        }
        self.lost_time.note(reply, self.reconnections.contains(&reply.from), now);
        if self.lost_time.is_proven(self.peers.membership())
            || self.reconnections.finds_other_wal(&mut self.peers, &self.source, reply, now)
        {
            return self.stop(outrun());
        }
        if let Some(stream) = self.streams.get_mut(&reply.from) {
            let before = stream.acknowledged();
            stream.receive(&mut self.peers, &self.source, reply);
            if stream.is_stranded(&self.source) {
                self.probe_stranded_at.get_or_insert(now + STRANDED_PROBE);
            }
            // A commit may be waiting for this laggard, which is worth more patience.
            if before < stream.acknowledged() && stream.acknowledged() <= self.source.saved {
                self.progress_at = now;
            }
        }
        self.advance_saved(now);
        for member in self.reconnections.take_passed(&self.peers, &self.source) {
            self.streams.entry(member).and_modify(|stream| {
                stream.sends_only_saved = false;
                stream.pump(&mut self.peers, &self.source);
            });
        }
        self.advance_confirmed();
        self.defend_term(reply, now);
    }

    fn take_poll(&mut self, reply: Reply) {
        // The answer to that tells whether we are deposed, or it only lacks our history.
        if !reply.status.follows(self.term())
            && let Some(stream) = self.streams.get_mut(&reply.from)
        {
            stream.heartbeat(&mut self.peers, &self.source);
        }
        if self.is_outrun_by(&reply.status) {
            return self.stop(outrun());
        }
        self.polls.note(reply);
        let confirmed = self.polls.confirmed(self.membership(), self.term());
        self.confirmed_by_polls = self.confirmed_by_polls.max(confirmed.unwrap_or_default());
    }

    fn advance_saved(&mut self, now: Duration) {
        let statuses = self.reconnections.matched(&self.peers, &self.source);
        let committed = quorum::committed_in(self.membership(), self.term(), &statuses);
        if let Some(committed) = committed.filter(|&committed| committed > self.saved()) {
            (self.source.saved, self.progress_at) = (committed, now);
            self.announce_at.get_or_insert(self.announce_not_before.max(now + ANNOUNCE_DELAY));
        }
        let needed = self.streams.values().map(Stream::acknowledged).fold(self.saved(), Lsn::min);
        let oldest_kept = Lsn(self.saved().0.saturating_sub(self.laggard_bytes));
        self.source.tail.release(needed.max(oldest_kept));
        assert!([self.source.tail.start(), self.saved(), self.end()].is_sorted());
    }

    fn advance_confirmed(&mut self) {
        let confirmed = quorum_value(self.membership(), self.peers.statuses(), |member| {
            let follows = self.peers.statuses().get(member)?.follows(self.term());
            self.peers.answered(member).filter(|_| follows)
        });
        self.confirmed = self.confirmed.max(confirmed.unwrap_or_default());
        if let Some((first, sent_at)) = self.round.take_if(|(first, _)| *first <= self.confirmed) {
            self.lease_from = sent_at;
            self.lost_time.note_round(first, sent_at);
        }
    }

    /// A candidate that gave up leaves acceptors that refuse us although nobody has taken over.
    /// Winning a higher term gets them back, and the log carries on unbroken.
    fn defend_term(&mut self, reply: &Reply, now: Duration) {
        let Some(election) = &mut self.election else {
            if reply.status.promised > self.term() {
                self.campaign_at.get_or_insert(now + RIVAL_GRACE);
            }
            return;
        };
        if election.count(&self.peers, reply).is_some() {
            // Every voter's log is of our term or older, so ours is the most advanced.
            let (end, saved) = (self.source.tail.end(), self.source.saved);
            self.source.history = self.source.history.continued(election.term(), end, saved);
            (self.election, self.campaign_at) = (None, None);
            self.open_streams();
        } else if election.is_lost(&self.peers) {
            self.campaign_at.get_or_insert(now + RIVAL_GRACE);
        }
    }
}

impl Client for Proposer {
    fn receive(&mut self, mut reply: Reply, now: Duration) {
        if self.failure.is_some() {
            return;
        }
        let is_poll = reply.outcome == Outcome::Polled;
        let news = if is_poll {
            self.peers.screen(&mut reply, now)
        } else {
            self.peers.receive(&mut reply, now)
        };
        match news {
            News::Answer if is_poll => self.take_poll(reply),
            News::Answer => self.take_answer(&reply, now),
            // The term stays valid: a hand-over carries every promise to the successors.
            News::Membership => {
                (self.election, self.polls) = (None, Polls::default());
                self.open_streams();
            }
            News::Nothing => {}
        }
    }

    fn tick(&mut self, now: Duration) {
        if let Some(exhaustion) = self.exhaustion(now) {
            self.stop(exhaustion);
        }
        if self.failure.is_some() {
            return;
        }
        if self.announce_at.take_if(|at| *at <= now).is_some() {
            self.announce_not_before = now + ANNOUNCE_SPACING;
            self.each_stream(Stream::announce);
        }
        if self.probe_stranded_at.take_if(|at| *at <= now).is_some() {
            self.each_stream(|stream, peers, source| {
                if stream.is_stranded(source) {
                    stream.heartbeat(peers, source);
                }
            });
        }
        if self.campaign_at.take_if(|at| *at <= now).is_some() {
            let (intent, used) = (Intent::Continue { after: self.term() }, self.term());
            self.election = Some(Election::start(&mut self.peers, intent, used));
        } else if now >= self.heartbeat_at {
            self.heartbeat_at = now + HEARTBEAT;
            let first = self.probe();
            self.round.get_or_insert((first, now));
            if let Some(election) = &self.election {
                election.canvass(&mut self.peers);
            }
        }
    }

    fn wake_at(&self) -> Duration {
        let timers = [self.announce_at, self.probe_stranded_at, self.campaign_at];
        timers.into_iter().flatten().fold(self.heartbeat_at, Duration::min)
    }

    fn take_requests(&mut self) -> Vec<Request> {
        self.peers.take_requests()
    }
}
