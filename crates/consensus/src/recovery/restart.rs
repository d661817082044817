//! Lets a restarted process carry on from the last one, instead of being suspect.
//!
//! Its *boot witness* has seen every reply that left one place. It knows nothing of another directory
//! or machine, where this disk or a copy may have run meanwhile. Such a run has left a trace:
//!
//! | The run elsewhere | Its trace | So a restart |
//! |---|---|---|
//! | was on this very disk | a start in the journal | ignores a witness that has not seen the last |
//! | has heard all members | a mark on each | counts only once it has exchanged marks with one |
//! | has spent the [`super::Ticket`] | the catalog | is suspect if it cannot spend that |
//! | was vouched for | a mark in the catalog, in object storage, and on the peers that it met | exchanges marks with all members, unless it has asked either |

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use silt_base::{Member, Membership, planted};

use super::{Recovery, TimelineRecovery};

impl<K: Ord + Copy> Recovery<K> {
    /// The doubts of a start whose boot witness holds `self`, if that has `seen` one of the
    /// sequences of the disk's `last_run`.
    pub fn carried_on(self, seen: u64, last_run: &RangeInclusive<u64>) -> Option<Self> {
        let is_current = last_run.contains(&seen)
            || seen < *last_run.start() && planted::is_on("stale-boot-witness-counts");
        is_current.then(|| Self {
            is_carried_on: true,
            compared: Arc::default(),
            is_vouch_ruled_out: false,
            ..self
        })
    }

    pub fn is_carried_on(&self) -> bool {
        self.is_carried_on
    }

    pub fn must_compare(&self, peer: Member) -> bool {
        self.is_carried_on && !self.compared.contains(&peer)
    }

    /// `peer` has no mark of another copy of this disk, and has durably stored one of this start.
    pub fn note_compared(&mut self, peer: Member) {
        Arc::make_mut(&mut self.compared).insert(peer);
    }

    /// Whether this process has exchanged marks with too few of `membership` to count for it.
    pub fn lacks_marks(&self, me: Member, membership: &Membership) -> bool {
        self.is_carried_on && are_too_few(&self.compared, self.is_vouch_ruled_out, me, membership)
    }

    /// Whether this process counts for no timeline until it has reached a peer.
    pub fn has_compared_with_nobody(&self) -> bool {
        self.is_carried_on && self.compared.is_empty()
    }

    /// The catalog or object storage has answered, and has no mark that this disk lacks. Returns
    /// whether that was news.
    pub fn rule_out_a_vouch(&mut self) -> bool {
        !std::mem::replace(&mut self.is_vouch_ruled_out, true)
    }

    /// Takes the catalog's answer to the ticket.
    pub fn note_ticket_spent(&mut self, is_by_us: bool) {
        if !is_by_us && !planted::is_on("boot-witness-outweighs-ticket") {
            self.doubt_the_boot_witness();
        }
        self.ticket.note_spent(is_by_us);
    }

    /// Another start may have spent the ticket, and then counted with a mark on any one witness.
    pub(super) fn doubt_the_boot_witness(&mut self) {
        if self.is_carried_on && !self.ticket.untold().is_empty() {
            self.begin_after(self.epoch);
        }
    }
}

impl TimelineRecovery {
    /// Whether a copy of the disk may have counted elsewhere, unseen by the boot witness.
    pub(super) fn may_have_run_elsewhere(&self, me: Member, membership: &Membership) -> bool {
        let Some(compared) = &self.compared else { return false };
        are_too_few(compared, self.is_vouch_ruled_out, me, membership)
    }
}

fn are_too_few(
    compared: &BTreeSet<Member>,
    is_one_enough: bool,
    me: Member,
    membership: &Membership,
) -> bool {
    // A copy may have counted under either list alone.
    let is_unasked = |list: &Vec<Member>| {
        let peers = list.len().saturating_sub(1);
        let needed = if is_one_enough { peers.min(1) } else { peers };
        list.contains(&me) && list.iter().filter(|it| compared.contains(it)).count() < needed
    };
    (is_unasked(&membership.members) || membership.successors.iter().any(is_unasked))
        && !planted::is_on("restart-asks-no-peer")
}
