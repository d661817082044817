//! Confirms a writer's term by datagrams, for an asker that need not be the writer.
//!
//! If a quorum follows a term after a request has arrived, the writer of that term had no successor
//! when it arrived, and so has every commit that was acknowledged by then. A vote counts only once
//! it is durable, so acceptors answer from what is durable and wait for no disk.

mod asker;
#[cfg(test)]
mod tests;

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use silt_base::{Lsn, Member, Membership, Term, planted};

pub use self::asker::{Asker, Pace};
use crate::{RecoveryStatus, Status, TimelineState, Trust};

/// What every question of one asker is about.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subject {
    pub term: Term,
    /// Named in full, since a catalog that has gone back may give one generation to two lists.
    pub membership: Arc<Membership>,
}

/// An acceptor's "yes". A "no" says nothing more.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Agreement {
    /// The end of its durable WAL.
    pub end: Lsn,
    /// It tells only of the subject's members, which bounds its length.
    pub recovery_status: RecoveryStatus,
}

impl Subject {
    /// The answer of `me`, whose durable state is `status`.
    ///
    /// Unlike a writer, an asker learns no new membership from an answer. So it is agreed with only
    /// under the very members that it names, and not while those are handing over.
    pub fn answer(&self, me: Member, status: Status) -> Option<Agreement> {
        let members = &self.membership;
        let has_moved = status.membership != *members && !planted::is_on("term-port-ignores-moves");
        let agrees = status.follows(self.term)
            && status.timeline_state == TimelineState::Open
            && !has_moved
            && members.successors.is_none()
            && members.includes(me)
            && status.recovery_status.trust > Trust::Recovering;
        let Status { end, mut recovery_status, .. } = status;
        recovery_status.epochs.retain(|&(peer, _)| members.includes(peer));
        recovery_status.uptimes.retain(|uptime| members.includes(uptime.member));
        agrees.then_some(Agreement { end, recovery_status })
    }
}

impl AsRef<RecoveryStatus> for Agreement {
    fn as_ref(&self) -> &RecoveryStatus {
        &self.recovery_status
    }
}

/// Numbers one asker's rounds. The default comes before the first, and is never confirmed by itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Round(u64);

/// What is known of a round so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Confirmed,
    Pending,
    /// A late answer may still confirm it, but is not worth waiting for.
    Unconfirmed(Unconfirmed),
}

/// Why the term ports do not confirm a round. None of these shows that the writer is deposed: only
/// the writer itself can find that out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unconfirmed {
    /// No quorum has answered promptly.
    Silent,
    /// Too many members follow another term, have other members, or doubt their disks.
    Refused,
    /// The quorum has more WAL than the writer was known to have. Either the writer has gone on
    /// meanwhile, or its machine has gone back to a snapshot.
    Ahead,
}

impl fmt::Display for Unconfirmed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Silent => "no majority of the acceptors has answered on its UDP port",
            Self::Refused => "no majority of the acceptors has agreed to the compute's term",
            Self::Ahead => "the acceptors have more WAL than the compute had when it replied",
        })
    }
}
