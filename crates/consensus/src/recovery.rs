//! What an acceptor must learn before it counts again, after a start on a disk that may be old.
//!
//! From inside, a disk that has lost its last commit looks like one that never got it. So unless a
//! witness saw every reply leave, the acceptor is *suspect*: it takes requests as ever, but says in
//! each status that it must not be counted. Whatever it once helped to decide, another member of
//! that quorum still has. So it counts for a timeline once it has heard every other member, and has
//! caught up with the highest promise and the longest log among them.
//!
//! A reply from before the start may still be on its way, and complete a quorum *after* the peers
//! have been heard. So each such start begins a new [`Epoch`], which the peers take before they
//! testify and then repeat in their statuses. No status counts beside one that knows a later epoch.

mod restart;
mod ticket;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use silt_base::{Generation, Lsn, Member, Membership, NodeName, Term, planted};

pub use self::ticket::Ticket;
use self::ticket::TimelineTicket;
use crate::{Acceptor, Action, LastLogPosition, Request, Status, TimelineState, Uptime, Uptimes};

/// Numbers an acceptor's suspect starts. It is zero until the first.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Epoch(pub u64);

/// How far a status can be relied on to show all that its acceptor ever acknowledged.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum Trust {
    /// It has not heard every other member. It counts as silent.
    Recovering,
    /// It has heard them, and one was ahead. It counts only if all of them answer too.
    Behind,
    #[default]
    Current,
}

/// What a status says about the disk that it comes from.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RecoveryStatus {
    pub trust: Trust,
    pub epoch: Epoch,
    /// The other members' epochs that are not zero.
    pub epochs: Vec<(Member, Epoch)>,
    /// That of its machine, as the reply left.
    pub uptime: Duration,
    /// What it then expected of the other members.
    pub uptimes: Vec<Uptime>,
    /// When the reply arrived, by the client's clock.
    #[serde(skip)]
    pub received: Duration,
}

/// What an acceptor has durably of one timeline, as it tells a suspect peer.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecoveryResponse {
    pub start: Lsn,
    pub membership: Arc<Membership>,
    is_deleted: bool,
    promised: Term,
    reach: LastLogPosition,
}

impl RecoveryResponse {
    /// `None` if `suspect` was never a member. That is known only of a first membership.
    pub fn of(acceptor: &Acceptor, suspect: Member) -> Option<Self> {
        let membership = acceptor.membership().clone();
        (membership.includes(suspect) || membership.generation > Generation(1)).then(|| Self {
            start: acceptor.start(),
            membership,
            is_deleted: acceptor.timeline_state() == TimelineState::Deleted,
            promised: acceptor.promised(),
            reach: acceptor.history().once_reached(acceptor.held().end),
        })
    }

    /// Whether it tells of a log that `me` and `peer` keep together, and not of a deletion or a move.
    fn is_of_fellows(&self, me: Member, peer: Member) -> bool {
        !self.is_deleted && self.membership.includes(me) && self.membership.includes(peer)
    }

    /// What `me` must record, in `state`, of a deletion or a move.
    fn news(&self, me: Member, peer: Member, state: &Acceptor) -> Option<Action> {
        if state.timeline_state() == TimelineState::Deleted || self.is_of_fellows(me, peer) {
            None
        } else if self.is_deleted {
            Some(Action::Delete)
        } else {
            (self.membership.generation > state.membership().generation)
                .then_some(Action::Configure)
        }
    }

    /// Whether `me`, in `state` and under `membership`, lacks nothing that `peer` has testified to.
    ///
    /// To have promised as much is not enough: meanwhile we may have taken log from a writer whom
    /// the forgotten promise had deposed. Adopting a history of that term or later cuts it off.
    fn is_met(&self, me: Member, peer: Member, state: &Acceptor, membership: &Membership) -> bool {
        if !self.is_of_fellows(me, peer) {
            return self.news(me, peer, state).is_none();
        }
        let are_fellows = membership.includes(me) && membership.includes(peer);
        let is_level = state.history().term() >= self.promised
            && (self.reach.term == Term(0)
                || state.history().reach(state.held().end) >= self.reach);
        state.timeline_state() == TimelineState::Deleted
            || membership.generation >= self.membership.generation && (is_level || !are_fellows)
    }
}

/// One acceptor's doubts about its disk, for timelines named by `K`. The default has none.
///
/// An old copy of the disk would bring an old copy of it, so it goes there only under a [`Ticket`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Recovery<K: Ord> {
    epoch: Epoch,
    /// The peers that know `epoch` and have testified in full since. `None` if none needs to.
    heard: Option<Arc<BTreeSet<Member>>>,
    /// The testimonies that this acceptor has yet to catch up with.
    debts: BTreeMap<K, BTreeMap<Member, RecoveryResponse>>,
    /// The latest epoch of each peer. Each only grows.
    epochs: BTreeMap<Member, Epoch>,
    /// To be stored after the rest, so that what earlier releases stored stays readable.
    #[serde(skip)]
    pub uptimes: Uptimes,
    /// Likewise.
    #[serde(skip, default = "Ticket::default")]
    pub ticket: Ticket<K>,
    /// Whether `epoch` was begun by an earlier process, so that all this rests on a boot witness.
    #[serde(skip)]
    is_carried_on: bool,
    /// The peers with which this process has exchanged marks.
    #[serde(skip)]
    compared: Arc<BTreeSet<Member>>,
    /// Whether this process knows that no operator has vouched for a later copy of the disk.
    #[serde(skip)]
    is_vouch_ruled_out: bool,
}

impl<K: Ord> Default for Recovery<K> {
    fn default() -> Self {
        let (epoch, heard, debts, epochs, uptimes, ticket) = Default::default();
        let (is_carried_on, compared, is_vouch_ruled_out) = Default::default();
        Self {
            epoch,
            heard,
            debts,
            epochs,
            uptimes,
            ticket,
            is_carried_on,
            compared,
            is_vouch_ruled_out,
        }
    }
}

impl<K: Ord + Copy> Recovery<K> {
    /// For a start on a disk that may be old. `epoch` should come from a clock.
    pub fn suspect(epoch: Epoch) -> Self {
        let heard = (!planted::is_on("old-disk-counts")).then(Arc::default);
        Self { epoch, heard, ..Self::default() }
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The latest epoch that `peer` is known to have begun.
    pub fn epoch_of(&self, peer: Member) -> Epoch {
        self.epochs.get(&peer).copied().unwrap_or_default()
    }

    /// Completes the standing in a reply that leaves at uptime `now`, for a client that knows `asked`.
    ///
    /// A member that is blank or behind may not know its fellows, so it gives all that it knows.
    pub fn stamp(&self, status: &mut Status, asked: &Membership, now: Duration) {
        let Status { membership, recovery_status, .. } = status;
        if recovery_status.epoch != self.epoch {
            recovery_status.trust = Trust::Recovering;
        }
        let tells_all = membership.members.is_empty() || recovery_status.trust == Trust::Behind;
        let is_told = |peer| {
            tells_all
                || membership.includes(peer)
                || asked.includes(peer) && !planted::is_on("newcomer-is-left-out")
        };
        let epochs = self.epochs.iter().map(|(&peer, &epoch)| (peer, epoch));
        recovery_status.epochs = epochs.filter(|&(peer, _)| is_told(peer)).collect();
        recovery_status.uptimes = self.uptimes.all(now).filter(|it| is_told(it.member)).collect();
        recovery_status.uptime = now;
    }

    /// Takes a peer's epoch. Must come before testifying to it, and before [`Self::note_heard`].
    /// Returns whether it was news.
    pub fn note_epoch(&mut self, peer: Member, epoch: Epoch) -> bool {
        let is_news = epoch > self.epoch_of(peer);
        self.epochs.extend(is_news.then_some((peer, epoch)));
        is_news
    }

    /// Takes what a peer knows of our own epoch. A later one means that the clock has gone back, or
    /// that a copy of this disk has run elsewhere. Then all begins again, and it returns true.
    pub fn note_own_epoch(&mut self, known: Epoch) -> bool {
        let is_outrun = known > self.epoch;
        if is_outrun {
            self.begin_after(known);
        }
        is_outrun
    }

    /// The machine may have gone back by `lost`, so all begins again.
    pub fn note_lost_time(&mut self, lost: Duration) {
        // Epochs come from a clock, so the next is unlikely to be one that was begun and forgotten.
        self.begin_after(Epoch(self.epoch.0.saturating_add(lost.as_nanos() as u64)));
    }

    fn begin_after(&mut self, last: Epoch) {
        let Self { epochs, uptimes, mut ticket, .. } = std::mem::take(self);
        ticket.disprove();
        *self = Self { epochs, uptimes, ticket, ..Self::suspect(Epoch(last.0.saturating_add(1))) };
    }

    /// For a greeting: our own uptime, which is `now`, and all that we expect of others. A peer that
    /// has restarted thus learns those that it has yet to reach.
    pub fn tell_uptimes(&self, me: Member, now: Duration) -> Vec<Uptime> {
        let own = Uptime { member: me, epoch: self.epoch, least: now };
        self.uptimes.all(now).chain([own]).collect()
    }

    /// Takes a peer's [`Self::tell_uptimes`], which may begin a new epoch. Returns whether anything
    /// has changed.
    pub fn note_uptimes(&mut self, me: Member, told: &[Uptime], now: Duration) -> bool {
        let mut is_changed = false;
        for &uptime in told {
            if uptime.member != me {
                is_changed |= self.uptimes.note(uptime, now);
            } else if uptime.epoch != self.epoch {
                is_changed |= self.note_own_epoch(uptime.epoch);
            } else if let Some(lost) = uptime.lost_by(now) {
                self.note_lost_time(lost);
                is_changed = true;
            }
        }
        is_changed
    }

    pub fn has_heard(&self, peer: Member) -> bool {
        self.heard.as_ref().is_none_or(|heard| heard.contains(&peer))
    }

    /// Whether some disk of `node` has been heard. Only for showing to people.
    pub fn has_heard_node(&self, node: NodeName) -> bool {
        self.heard.as_ref().is_none_or(|heard| heard.iter().any(|peer| peer.node == node))
    }

    /// Takes one of `peer`'s testimonies, given our own `state` of that timeline.
    ///
    /// What needs no log is returned, as an action for ourselves under the recovery response's membership.
    /// A full disk may refuse it. This timeline alone then stays suspect, until it is recorded.
    pub fn weigh(
        &mut self,
        (me, peer): (Member, Member),
        timeline: K,
        state: &Acceptor,
        recovery_response: &RecoveryResponse,
    ) -> Option<Action> {
        if self.has_heard(peer) || recovery_response.is_met(me, peer, state, state.membership()) {
            return None;
        }
        let news = recovery_response.news(me, peer, state);

        self.debts.entry(timeline).or_default().insert(peer, recovery_response.clone());

        news
    }

    /// `peer` has testified about all its timelines, after taking our present epoch.
    pub fn note_heard(&mut self, peer: Member) {
        if let Some(heard) = &mut self.heard {
            Arc::make_mut(heard).insert(peer);
        }
    }

    /// The timelines on which this acceptor is behind, each with its newest recovery response.
    pub fn debts(&self) -> impl Iterator<Item = (K, &RecoveryResponse)> {
        self.debts.iter().filter_map(|(&timeline, testimonies)| {
            Some((timeline, testimonies.values().max_by_key(|it| it.membership.generation)?))
        })
    }

    /// A request to ourselves for what [`Self::weigh`] returned, if `state` still lacks that.
    pub fn unrecorded(&self, me: Member, timeline: K, state: &Acceptor) -> Option<Request> {
        self.debts.get(&timeline)?.iter().find_map(|(&peer, it)| {
            Some(Request::lone(me, it.start, it.membership.clone(), it.news(me, peer, state)?))
        })
    }

    /// Forgets the testimonies that a timeline's durable `state` has caught up with. Returns whether
    /// there were any.
    pub fn discharge(&mut self, me: Member, timeline: K, state: &Acceptor) -> bool {
        let Some(testimonies) = self.debts.get_mut(&timeline) else { return false };
        let before = testimonies.len();
        testimonies.retain(|&peer, it| !it.is_met(me, peer, state, state.membership()));
        let after = testimonies.len();
        if after == 0 {
            self.debts.remove(&timeline);
        }
        after < before
    }

    /// An operator knows that the disk is no old copy.
    pub fn vouch(&mut self) {
        (self.heard, self.debts, self.is_carried_on) = (None, BTreeMap::new(), false);
    }

    /// The doubts about one timeline as they are now, for judging a state that is read now.
    pub fn timeline_recovery(&self, timeline: K) -> TimelineRecovery {
        let debts = self.debts.get(&timeline).cloned().unwrap_or_default();
        let ticket = self.ticket.for_timeline(&timeline);
        let compared = self.is_carried_on.then(|| self.compared.clone());
        let (&Self { epoch, is_vouch_ruled_out, .. }, heard) = (self, self.heard.clone());
        TimelineRecovery { epoch, heard, debts, ticket, compared, is_vouch_ruled_out }
    }
}

/// The part of a [`Recovery`] that concerns one timeline.
#[derive(Clone, Debug, Default)]
pub struct TimelineRecovery {
    epoch: Epoch,
    heard: Option<Arc<BTreeSet<Member>>>,
    debts: BTreeMap<Member, RecoveryResponse>,
    ticket: TimelineTicket,
    /// `None` unless the doubts were carried on from an earlier process.
    compared: Option<Arc<BTreeSet<Member>>>,
    is_vouch_ruled_out: bool,
}

impl TimelineRecovery {
    /// Sets the standing in `status`, which shows `state` to a client that knows `asked`.
    pub fn qualify(&self, status: &mut Status, me: Member, state: &Acceptor, asked: &Membership) {
        let own = &**state.membership();
        let membership = if asked.generation > own.generation { asked } else { own };
        let is_heard = |peer| peer == me || self.heard.as_ref().is_none_or(|it| it.contains(&peer));
        let lacks_news = self.debts.iter().any(|(&peer, it)| it.news(me, peer, state).is_some());
        let trust = if self.ticket.is_open_to_copies(membership)
            || self.may_have_run_elsewhere(me, membership)
        {
            Trust::Recovering
        } else if self.ticket.proves_current(me, membership, is_heard) {
            Trust::Current
        } else if !membership.everyone().all(is_heard) || lacks_news {
            Trust::Recovering
        } else if !self.debts.iter().all(|(&peer, it)| it.is_met(me, peer, state, membership)) {
            Trust::Behind
        } else {
            Trust::Current
        };
        status.recovery_status =
            RecoveryStatus { trust, epoch: self.epoch, ..RecoveryStatus::default() };
    }
}
