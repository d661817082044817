//! The answers to a writer's polls, which confirm its term without waiting for any disk.
//!
//! A vote counts only once it is durable, so what is durable is enough to rule out a successor. These
//! statuses are kept apart from the others, since they may lack appends that were sent before them.

use std::collections::BTreeMap;

use silt_base::{Member, Membership, Term, planted};

use crate::quorum::{Statuses, quorum_value};
use crate::{Reply, RequestId};

/// Must be dropped when the membership changes.
#[derive(Debug, Default)]
pub(super) struct Polls {
    statuses: Statuses,
    answered: BTreeMap<Member, RequestId>,
}

impl Polls {
    pub fn note(&mut self, reply: Reply) {
        if self.answered.get(&reply.from) < Some(&reply.id) {
            self.answered.insert(reply.from, reply.id);
            self.statuses.insert(reply.from, reply.status);
        }
    }

    /// The latest request that a quorum has answered while it followed `term`.
    pub fn confirmed(&self, membership: &Membership, term: Term) -> Option<RequestId> {
        quorum_value(membership, &self.statuses, |member| {
            let follows =
                self.statuses.get(member)?.follows(term) || planted::is_on("any-poll-confirms");
            self.answered.get(member).copied().filter(|_| follows)
        })
    }
}
