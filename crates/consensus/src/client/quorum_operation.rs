//! One bounded piece of business with a timeline's acceptors.
//!
//! Every quorum operation escalates in the same way. It asks for statuses, which usually prove enough. If
//! not, it repairs laggards. If that cannot help either, it wins a term of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use silt_base::{Error, Lsn, Member, Membership, Result, Term, planted};

use super::election::Election;
use super::peers::{News, Peers};
use super::repair::Repair;
use super::{Client, Proposer};
use crate::quorum::{self, ElectionResult, Saved, Statuses};
use crate::{
    Action, Backpressure, Intent, Outcome, Reply, Request, TermLsn, TimelineState, WRITER_SILENCE,
};

/// Rounds of questions start this far apart and slow down, doubling.
const ROUND_MIN: Duration = Duration::from_millis(2);
const ROUND_MAX: Duration = Duration::from_millis(200);
/// A live writer needs about this long to level its acceptors, so a head does not copy before.
const HEAD_REPAIR_DELAY: Duration = Duration::from_millis(50);
/// How long the last members are awaited when all are wanted but a quorum will do.
const STRAGGLER_GRACE: Duration = Duration::from_millis(300);
/// A hand-over counts no status older than this, since the disk behind it may have vanished.
const STATUS_LIFETIME: Duration = Duration::from_secs(1);
/// Rival candidates wait up to this much longer after each campaign, so that one gets ahead.
const CAMPAIGN_BACKOFF: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Goal {
    /// A committed position that includes every commit acknowledged before the quorum operation began.
    Head,
    /// A term for a new writer, with the log's end committed in it.
    Lead,
    /// A term for nobody. It fences the writer.
    Depose,
    /// A committed end that no writer will ever move.
    Seal,
    /// The successors of a joint membership are ready to do without the members.
    HandOver,
    /// Every member that answers is level with the rest.
    CatchUp,
    /// Tombstones on a quorum.
    Delete,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OperationOutcome {
    /// Committed, and a record's end.
    pub position: Lsn,
    /// After a catch-up: whether every member that stays took part, and all who did are level.
    pub is_unanimous: bool,
}

#[derive(Debug)]
pub struct QuorumOperation {
    goal: Goal,
    deposes_through: Option<Term>,
    floor: Lsn,
    peers: Peers,
    seed: u64,
    patience: Duration,
    began: Duration,
    /// Moves on while log is being copied.
    deadline: Duration,
    round_at: Duration,
    round_length: Duration,
    saved: Saved,
    /// The lowest ceiling seen, so that a busy writer cannot keep it out of reach.
    ceiling: Option<Lsn>,
    /// Where the longest log ended when its member first answered. Repairs go no further.
    horizon: Lsn,
    /// The members that `horizon` has taken into account.
    surveyed: BTreeSet<Member>,
    /// When each member last answered, unless its node has since answered from another disk.
    heard_at: BTreeMap<Member, Duration>,
    repair: Repair,
    election: Option<Election>,
    won: Option<ElectionResult>,
    campaigns: u32,
    campaign_at: Option<Duration>,
    result: Option<Result<OperationOutcome>>,
}

impl QuorumOperation {
    /// Fails after `patience` without progress. Rival quorum operations should have different `seed`s.
    pub fn new(
        goal: Goal,
        start: Lsn,
        membership: Arc<Membership>,
        patience: Duration,
        seed: u64,
        now: Duration,
    ) -> Self {
        let mut operation = Self {
            goal,
            deposes_through: None,
            floor: Lsn::ZERO,
            peers: Peers::new(start, membership, matches!(goal, Goal::Lead | Goal::Depose)),
            seed,
            patience,
            began: now,
            deadline: now + patience,
            round_at: now,
            round_length: if goal == Goal::Head { ROUND_MIN } else { ROUND_MAX / 4 },
            saved: Saved { position: start, term: Term(0) },
            ceiling: None,
            horizon: start,
            surveyed: BTreeSet::new(),
            heard_at: BTreeMap::new(),
            repair: Repair::default(),
            election: None,
            won: None,
            campaigns: 0,
            campaign_at: None,
            result: None,
        };
        if operation.needs_own_term() {
            // A guess at the first term saves a new timeline a round trip, and polls any other.
            operation.round_at += operation.round_length;
            operation.campaign();
        }
        operation.tick(now);
        operation
    }

    /// With a `term`, it fails as `Superseded` rather than depose a writer elected after that.
    #[must_use]
    pub fn deposing_through(self, term: Option<Term>) -> Self {
        Self { deposes_through: term, ..self }
    }

    /// `floor` was saved before the operation began. Members that end below it have lost WAL, so
    /// they make no head and no term without another.
    #[must_use]
    pub fn with_floor(self, floor: Lsn) -> Self {
        Self { floor, ..self }
    }

    /// Once there is a result, only the last requests remain to be sent.
    pub fn result(&self) -> Option<&Result<OperationOutcome>> {
        self.result.as_ref()
    }

    pub fn membership(&self) -> &Arc<Membership> {
        self.peers.membership()
    }

    /// The furthest position that it has found to be committed.
    pub fn term_lsn(&self) -> TermLsn {
        let Saved { position, term } = self.saved;
        let mut histories = self.peers.statuses().values().map(|status| &status.history);
        histories.find(|it| it.term() >= term).map_or(position.into(), |it| it.term_lsn(position))
    }

    /// The latest status of each member that has answered.
    pub fn statuses(&self) -> &Statuses {
        self.peers.statuses()
    }

    /// The furthest fate that any member has shown. A quorum has been heard once there is a head.
    pub fn timeline_state(&self) -> TimelineState {
        self.peers.timeline_state()
    }

    /// The writer that a successful [`Goal::Lead`] has elected.
    pub fn into_proposer(self, patience: Duration, now: Duration) -> Option<Proposer> {
        let elected = self.goal == Goal::Lead && matches!(self.result, Some(Ok(_)));
        let history = self.won.filter(|_| elected)?.history;
        Some(Proposer::new(self.peers, history, patience, now))
    }

    fn needs_own_term(&self) -> bool {
        matches!(self.goal, Goal::Lead | Goal::Depose | Goal::Seal)
    }

    fn ask_everyone(&mut self, now: Duration) {
        self.round_at = now + self.round_length;
        self.round_length = ROUND_MAX.min(2 * self.round_length);
        if let Some(election) = &self.election {
            return election.canvass(&mut self.peers);
        }
        let action = match self.goal {
            Goal::Delete => Action::Delete,
            Goal::HandOver | Goal::CatchUp => Action::Configure,
            Goal::Head | Goal::Lead | Goal::Depose | Goal::Seal => Action::Poll,
        };
        for member in self.peers.everyone() {
            self.peers.send(member, action.clone());
        }
    }

    fn learn(&mut self, reply: &Reply, now: Duration) {
        let (membership, statuses) = (self.peers.membership(), self.peers.statuses());
        self.saved = self.saved.max(quorum::saved(membership, statuses).unwrap_or(self.saved));
        self.ceiling = self.ceiling.into_iter().chain(quorum::ceiling(membership, statuses)).min();
        self.heard_at.insert(reply.from, now);
        if self.surveyed.insert(reply.from) {
            self.horizon = self.horizon.max(reply.status.end);
        }
        let peers = &self.peers;
        let won = self.election.as_mut().and_then(|election| election.count(peers, reply));
        if let Some(won) = won.filter(|won| won.history.term_start() >= self.floor) {
            self.won =
                Some(ElectionResult { sealed: won.sealed || self.goal == Goal::Seal, ..won });
            self.election = None;
        }
        if self.repair.receive(&mut self.peers, reply, now) {
            self.deadline = now + self.patience;
        }
    }

    fn start_over(&mut self, now: Duration) {
        if self.goal == Goal::HandOver {
            self.result = Some(Err(Error::superseded("the acceptors have a newer membership")));
            return;
        }
        (self.election, self.repair) = (None, Repair::default());
        self.ask_everyone(now);
    }

    fn advance(&mut self, now: Duration) {
        if self.goal == Goal::CatchUp && self.peers.timeline_state() == TimelineState::Deleted {
            self.goal = Goal::Delete;
            self.ask_everyone(now);
        }
        // A head is often proven by the very reply that would start a needless repair.
        if self.may_repair(now) && !(self.goal == Goal::Head && self.is_head_proven()) {
            let horizon = self.horizon.max(self.ceiling.unwrap_or_default());
            self.repair.advance(&mut self.peers, self.won.as_ref(), horizon, now);
        } else {
            self.repair = Repair::default();
        }
        self.result = self.conclude(now);
        if self.result.is_none() {
            self.consider_campaign(now);
        }
        if self.result.is_some() {
            self.announce();
        }
    }

    fn may_repair(&self, now: Duration) -> bool {
        match self.goal {
            Goal::Head => now >= self.began + HEAD_REPAIR_DELAY,
            Goal::Lead | Goal::Depose | Goal::Seal => self.holds_newest_term(),
            Goal::HandOver | Goal::CatchUp => true,
            Goal::Delete => false,
        }
    }

    fn holds_newest_term(&self) -> bool {
        let newest = self.peers.highest_adopted();
        self.won.as_ref().is_some_and(|won| won.history.term() >= newest)
    }

    fn is_writer_gone(&self) -> bool {
        self.peers.statuses().values().all(|status| status.silence >= WRITER_SILENCE)
    }

    fn wants_campaign(&self, now: Duration) -> bool {
        let allowed = match self.goal {
            Goal::Lead | Goal::Depose | Goal::Seal => true,
            Goal::Head => self.may_repair(now) && self.is_writer_gone(),
            Goal::HandOver => !self.is_handed_over(now) && self.is_writer_gone(),
            Goal::CatchUp => !self.are_all_heard_level() && self.is_writer_gone(),
            Goal::Delete => false,
        };
        let stuck = match &self.election {
            Some(election) => election.is_lost(&self.peers),
            None if self.may_repair(now) => self.repair.is_idle() && !self.awaits_room(),
            None => true,
        };
        allowed && stuck && self.peers.has_heard_quorum()
    }

    /// Whether a laggard's full disk is all that stands in the way. A new term would not help.
    fn awaits_room(&self) -> bool {
        let term = self.peers.highest_adopted();
        let following = self.peers.statuses().values().all(|status| status.follows(term));
        following && self.peers.statuses().values().any(|status| status.room == Backpressure::Full)
    }

    fn consider_campaign(&mut self, now: Duration) {
        if !self.needs_own_term() && !self.is_writer_gone() {
            self.election = None;
        }
        if !self.wants_campaign(now) {
            self.campaign_at = None;
            return;
        }
        let backoff = self.backoff();
        if now >= *self.campaign_at.get_or_insert(now + backoff) {
            self.campaign();
        }
    }

    /// Between half and all of a time that grows with each contest, drawn from the seed.
    fn backoff(&self) -> Duration {
        let mut dice = DefaultHasher::new();
        (self.seed, self.campaigns).hash(&mut dice);
        // Losing the opening guess is no sign of a rival.
        let contests = if self.needs_own_term() { self.campaigns - 1 } else { self.campaigns + 1 };
        let longest = CAMPAIGN_BACKOFF * contests;
        longest / 2 + longest * (dice.finish() % 1024) as u32 / 2048
    }

    fn campaign(&mut self) {
        let intent = match self.goal {
            Goal::Lead | Goal::Depose => {
                self.deposes_through.map_or(Intent::Write, |after| Intent::Continue { after })
            }
            Goal::Seal => Intent::Seal,
            _ => Intent::Settle,
        };
        let used = self.election.as_ref().map_or(Term(0), Election::term);
        self.election = Some(Election::start(&mut self.peers, intent, used));
        (self.won, self.campaign_at, self.repair) = (None, None, Repair::default());
        self.campaigns += 1;
    }

    fn is_head_proven(&self) -> bool {
        self.ceiling.is_some_and(|ceiling| self.saved.position >= ceiling.max(self.floor))
    }

    fn is_handed_over(&self, now: Duration) -> bool {
        let (membership, mut statuses) = (self.peers.membership(), self.peers.statuses().clone());
        statuses.retain(|member, _| {
            self.heard_at.get(member).is_some_and(|&heard| now <= heard + STATUS_LIFETIME)
                || planted::is_on("trust-vanished-disks")
        });
        self.ceiling.is_some_and(|ceiling| quorum::is_handed_over(membership, ceiling, &statuses))
    }

    /// Whether all who answered hold all of the newest writer's log that any of them had.
    fn are_all_heard_level(&self) -> bool {
        let (term, statuses) = (self.peers.highest_adopted(), self.peers.statuses());
        let longest = statuses.values().map(|status| status.end).max().unwrap_or_default();
        statuses.values().all(|status| status.is_level(term, longest.min(self.horizon)))
    }

    fn conclude(&self, now: Duration) -> Option<Result<OperationOutcome>> {
        match (self.peers.timeline_state(), self.goal) {
            (TimelineState::Deleted, goal) if goal != Goal::Delete => {
                return Some(Err(Error::not_found("the timeline has been deleted")));
            }
            // A quorum would also know of a later deletion.
            (TimelineState::Sealed, Goal::Lead | Goal::Depose) if self.peers.has_heard_quorum() => {
                return Some(Err(Error::superseded("the timeline has been sealed")));
            }
            _ => {}
        }
        if self.is_too_late() {
            return Some(Err(Error::superseded("a later writer has been elected")));
        }
        if let Some(position) = self.achieved(now) {
            let is_unanimous = self.has_heard_all_who_stay() && self.are_all_heard_level();
            return Some(Ok(OperationOutcome { position, is_unanimous }));
        }
        (now >= self.deadline).then(|| Err(self.give_up()))
    }

    /// Whether too many follow a writer that this candidate must leave alone.
    fn is_too_late(&self) -> bool {
        let Some(term) = self.deposes_through else { return false };
        let (membership, statuses) = (self.peers.membership(), self.peers.statuses());
        let may_vote = |it: &Member| statuses.get(it).is_some_and(|it| it.history.term() <= term);
        self.won.is_none()
            && self.peers.has_heard_quorum()
            && !quorum::is_reached(membership, statuses, may_vote)
    }

    /// Members that are on their way out are often dead, so they are not waited for.
    fn has_heard_all_who_stay(&self) -> bool {
        let Membership { members, successors, .. } = &**self.peers.membership();
        let staying = successors.as_ref().unwrap_or(members);
        staying.iter().all(|member| self.peers.statuses().contains_key(member))
    }

    fn achieved(&self, now: Duration) -> Option<Lsn> {
        let (membership, statuses) = (self.peers.membership(), self.peers.statuses());
        let waited = self.has_heard_all_who_stay() || now >= self.began + STRAGGLER_GRACE;
        let at_rest = waited && self.repair.is_idle();
        let done = match self.goal {
            Goal::Lead | Goal::Depose | Goal::Seal => {
                let history = &self.won.as_ref()?.history;
                let committed = quorum::committed_in(membership, history.term(), statuses)?;
                return (committed >= history.term_start()).then_some(history.term_start());
            }
            // After a change of members the proof may be older than the statuses, which callers read too.
            Goal::Head => self.is_head_proven() && self.peers.has_heard_quorum(),
            Goal::HandOver => at_rest && self.is_handed_over(now),
            Goal::CatchUp => at_rest && self.election.is_none() && !self.wants_campaign(now),
            Goal::Delete => quorum::is_reached(membership, statuses, |member| {
                statuses
                    .get(member)
                    .is_some_and(|status| status.timeline_state == TimelineState::Deleted)
            }),
        };
        done.then_some(self.saved.position)
    }

    fn give_up(&self) -> Error {
        let (heard, all) = (self.peers.statuses().len(), self.peers.everyone().len());
        let known = match heard {
            0 => "no acceptor says how far the log is saved".to_owned(),
            _ => format!("the last position known to be saved is {}", self.saved.position),
        };
        if !self.peers.has_heard_quorum() {
            let suspects = quorum::explain_suspects(self.membership(), self.peers.statuses());
            Error::unavailable(format_args!(
                "no majority of acceptors ({heard} of {all} answer); {known}{suspects}"
            ))
        } else if self.peers.statuses().values().all(|it| it.end < self.floor) {
            let floor = self.floor;
            Error::unavailable(format_args!("the acceptors that answer lack WAL up to {floor}"))
        } else if self.awaits_room() {
            Error::busy(format_args!("the acceptors' disks are full; {known}"))
        } else {
            Error::unavailable(format_args!("the acceptors did not agree in time; {known}"))
        }
    }

    /// Passes on what was proven, so that readers get it even if the writer is gone.
    fn announce(&mut self) {
        let Saved { position, term } = self.saved;
        for member in self.peers.everyone() {
            let status = self.peers.statuses().get(&member);
            if term > Term(0) && status.is_none_or(|status| status.commit < position) {
                self.peers.send(member, Action::Commit { term, position });
            }
        }
    }
}

impl Client for QuorumOperation {
    fn receive(&mut self, mut reply: Reply, now: Duration) {
        if self.result.is_some() {
            return;
        }
        match self.peers.receive(&mut reply, now) {
            News::Answer => {
                self.learn(&reply, now);
                self.advance(now);
            }
            News::Membership => self.start_over(now),
            News::Nothing if reply.outcome == Outcome::Stranger => {
                self.heard_at.remove(&reply.from);
            }
            News::Nothing => {}
        }
    }

    fn tick(&mut self, now: Duration) {
        if self.result.is_none() {
            self.advance(now);
        }
        if self.result.is_none() && now >= self.round_at {
            self.ask_everyone(now);
        }
    }

    fn wake_at(&self) -> Duration {
        let optional = self.campaign_at.into_iter().chain(self.repair.wake_at());
        optional.fold(self.round_at.min(self.deadline), Duration::min)
    }

    fn take_requests(&mut self) -> Vec<Request> {
        self.peers.take_requests()
    }
}
