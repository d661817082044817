//! Decides whether a lost catalog has purged a timeline that an old one still has.
//!
//! A tombstone expires, and its member then looks like one that no writer has reached. A member that
//! was away during the purge still holds the log, perhaps without its last commits. So a blank member
//! proves nothing by itself, and neither does a minority that holds the log.

use silt_base::{Member, Membership, Term};

use crate::quorum::{self, Statuses};
use crate::{Status, TimelineState};

/// The object that names a timeline's first members. Only a reclaim deletes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FirstMembers {
    Stored,
    /// It is missing, and the catalog knows that it was stored.
    Removed,
    /// It is missing, and may never have been stored.
    Absent,
}

/// What object storage and the catalog show of a timeline.
#[derive(Clone, Copy, Debug)]
pub struct Traces {
    pub first_members: FirstMembers,
    pub was_uploaded: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// Its members have all its commits.
    Kept,
    /// It must never open again.
    Purged,
    /// It must not open yet, for this reason.
    InDoubt(&'static str),
}

/// `membership` is what [`super::recover`] has found from `shown`. Without `traces`, this decides
/// only what the acceptors show by themselves.
pub fn fate(membership: &Membership, shown: &Statuses, traces: Option<Traces>) -> Fate {
    let most_are = |is_so: fn(&Status) -> bool| {
        membership.is_quorum(|member: &Member| shown.get(member).is_some_and(is_so))
    };
    if shown.values().any(|status| status.timeline_state == TimelineState::Deleted) {
        return Fate::Purged;
    }
    // A purge reaches a majority of each list.
    if most_are(|status| !status.is_blank()) {
        return Fate::Kept;
    }
    let too_few = Fate::InDoubt("it may have been purged, and too few of its acceptors have it");
    let Some(Traces { first_members, was_uploaded }) = traces else { return too_few };
    // An acceptor adopts a term only once a quorum has recorded its vote.
    let had_a_writer = was_uploaded || shown.values().any(|it| it.history.term() > Term(0));
    match (first_members, quorum::has_forgotten(membership, shown)) {
        (FirstMembers::Removed, _) if most_are(Status::is_blank) => Fate::Purged,
        (_, true) if had_a_writer => {
            Fate::InDoubt("it has been written, but its acceptors do not know of it")
        }
        (_, true) | (FirstMembers::Stored, false) => Fate::Kept,
        (FirstMembers::Removed | FirstMembers::Absent, false) => too_few,
    }
}

#[cfg(test)]
mod tests;
