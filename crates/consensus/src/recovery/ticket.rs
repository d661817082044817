//! Lets an acceptor that has rebooted in order count once it has heard one peer, instead of all.
//!
//! After its last reply, an acceptor gives the catalog its disk's sequence as a *ticket*, and stores
//! that on the disk with its *witnesses*, the peers that were running. Any copy of the disk that has
//! the ticket is as good as the original, for as long as none of them has counted since.
//!
//! So before a start counts, it leaves a trace: in the catalog by spending the ticket, or else on every
//! witness among the timeline's members. And a start relies on the ticket only if it finds no such
//! trace in the catalog, and none on one of those witnesses.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use silt_base::{Member, Membership, planted};

use super::{Epoch, Recovery};

/// A further one is kept only for a peer that has fallen silent, and has not been heard since.
const PROOFS_MAX: usize = 4;

/// What an acceptor's orderly stops oblige it to do, and what they spare it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ticket<K: Ord> {
    /// Its number, until the catalog has answered.
    unspent: Option<u64>,
    /// The witnesses that may hold no trace of this start, while the catalog holds none.
    untold: Arc<BTreeSet<Member>>,
    /// The newest first, each with the timelines that were behind and so are left out.
    proofs: Vec<(Arc<Proof>, BTreeSet<K>)>,
}

/// That the disk had caught up with some peers when it stopped.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Proof {
    /// `None` for all.
    heard: Option<Arc<BTreeSet<Member>>>,
    witnesses: BTreeSet<Member>,
}

impl Proof {
    /// `is_heard` tells the peers that have been heard since this start, which compares marks.
    fn holds(
        &self,
        me: Member,
        membership: &Membership,
        is_heard: impl Fn(Member) -> bool,
    ) -> bool {
        let was_heard = |it| it == me || self.heard.as_ref().is_none_or(|all| all.contains(&it));
        // A copy may have counted under either list alone.
        let has_witness = |list: &Vec<Member>| {
            list.iter().any(|&it| self.witnesses.contains(&it) && is_heard(it))
                || planted::is_on("ticket-needs-no-witness")
        };
        membership.everyone().all(was_heard)
            && has_witness(&membership.members)
            && membership.successors.iter().all(has_witness)
    }
}

impl<K: Ord> Default for Ticket<K> {
    fn default() -> Self {
        Self { unspent: None, untold: Arc::default(), proofs: Vec::new() }
    }
}

impl<K: Ord> Ticket<K> {
    pub fn unspent(&self) -> Option<u64> {
        self.unspent
    }

    pub fn untold(&self) -> &BTreeSet<Member> {
        &self.untold
    }

    /// A copy from the stop would not know the epoch of the peer that we testify to.
    pub fn allows_testimony(&self) -> bool {
        self.untold.is_empty()
    }

    /// `witness` has durably stored a mark of this start.
    pub fn note_told(&mut self, witness: Member) {
        Arc::make_mut(&mut self.untold).remove(&witness);
    }

    pub(super) fn note_spent(&mut self, is_by_us: bool) {
        (self.unspent, self.untold) = Default::default();
        if !is_by_us {
            self.disprove();
        }
    }

    /// The disk may not be as the stop left it. A copy could still use the ticket, so the duties stay.
    pub fn disprove(&mut self) {
        self.proofs.clear();
    }

    pub(super) fn for_timeline(&self, timeline: &K) -> TimelineTicket {
        let proofs = self.proofs.iter().filter(|(_, behind)| !behind.contains(timeline));
        match self.unspent {
            Some(_) => TimelineTicket { untold: Some(self.untold.clone()), proofs: Vec::new() },
            None => {
                TimelineTicket { untold: None, proofs: proofs.map(|it| it.0.clone()).collect() }
            }
        }
    }
}

/// The part of a [`Ticket`] that concerns one timeline.
#[derive(Clone, Debug, Default)]
pub(super) struct TimelineTicket {
    untold: Option<Arc<BTreeSet<Member>>>,
    proofs: Vec<Arc<Proof>>,
}

impl TimelineTicket {
    /// Whether a copy from the stop could still pass for this disk, which therefore must not count.
    pub fn is_open_to_copies(&self, membership: &Membership) -> bool {
        let is_untold = |it| self.untold.as_ref().is_some_and(|untold| untold.contains(&it));
        membership.everyone().any(is_untold) && !planted::is_on("unspent-ticket-counts")
    }

    pub fn proves_current(
        &self,
        me: Member,
        membership: &Membership,
        is_heard: impl Fn(Member) -> bool,
    ) -> bool {
        self.proofs.iter().any(|proof| proof.holds(me, membership, &is_heard))
    }
}

impl<K: Ord + Copy> Recovery<K> {
    /// At an orderly stop, once the catalog has `number` in the place of any earlier one.
    pub fn hold_ticket(&mut self, number: u64, witnesses: BTreeSet<Member>) {
        self.doubt_the_boot_witness();
        let last = std::mem::take(&mut self.ticket);
        let mut proofs = if last.unspent.is_none() { last.proofs } else { Vec::new() };
        proofs.retain_mut(|(proof, _)| {
            let Proof { heard, witnesses: earlier } = Arc::make_mut(proof);
            earlier.retain(|it| witnesses.contains(it) && self.has_heard(*it));
            !earlier.is_empty()
                && heard.as_ref().is_none_or(|all| all.iter().any(|&it| !self.has_heard(it)))
        });
        let own = Proof { heard: self.heard.clone(), witnesses: witnesses.clone() };
        proofs.insert(0, (own.into(), self.debts.keys().copied().collect()));
        proofs.truncate(PROOFS_MAX);
        self.ticket = Ticket { unspent: Some(number), untold: witnesses.into(), proofs };
    }

    /// For a suspect start that finds what an orderly stop has `left` on the disk, with its `ticket`.
    pub fn inherit(&mut self, left: Self, ticket: Ticket<K>) {
        // The clock may be behind after a reboot.
        self.epoch = self.epoch.max(Epoch(left.epoch.0.saturating_add(1)));
        (self.epochs, self.ticket) = (left.epochs, ticket);
    }
}
