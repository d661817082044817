//! What acceptors can tell of commits that have returned without waiting to be saved.
//!
//! Such a commit returns once a quorum has been told where it ends. They keep that only in memory,
//! and pass it to no successor. So it takes a quorum that remembers to prove that there is none.

use silt_base::{Lsn, Member, Membership};

use crate::TimelineState;
use crate::quorum::{self, Statuses};

/// Whether an asynchronous commit lies beyond a head.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnsavedCommits {
    None,
    /// No acceptor knows of one, but too few can rule it out.
    Unknown,
    /// A writer has told of one, or has a claim and so tells of none.
    Announced,
}

impl UnsavedCommits {
    /// How long ago the writer was heard does not matter: it may come back, and save them.
    pub fn beyond(head: Lsn, membership: &Membership, statuses: &Statuses) -> Self {
        let all = || statuses.values();
        if all().any(|it| it.timeline_state != TimelineState::Open) {
            return Self::None;
        }
        let is_announced = |end: Lsn| head < end && end < Lsn::MAX;
        if quorum::claim(statuses).is_some() || all().any(|it| is_announced(it.asynchronous_commit))
        {
            return Self::Announced;
        }
        // A member forgets one writer's as it adopts the next, whom no quorum may ever elect.
        let newest = all().map(|it| it.history.term()).max();
        let rules_out = |member: &Member| {
            statuses.get(member).is_some_and(|it| {
                it.asynchronous_commit <= head && Some(it.history.term()) == newest
            })
        };
        if quorum::is_reached(membership, statuses, rules_out) { Self::None } else { Self::Unknown }
    }
}
