//! One campaign for one term.

use std::collections::BTreeSet;

use silt_base::{Member, Term};

use super::peers::Peers;
use crate::quorum::{self, ElectionResult, Statuses};
use crate::{Action, Intent, Outcome, Reply, RequestId, Trust};

/// Must be dropped when the membership changes.
#[derive(Debug)]
pub(super) struct Election {
    term: Term,
    intent: Intent,
    /// Replies to earlier requests belong to another campaign.
    first_id: RequestId,
    votes: Statuses,
    /// Those that had promised this term or a higher one already.
    taken: BTreeSet<Member>,
}

impl Election {
    /// Asks for a term above `used` and above every promise heard of.
    pub fn start(peers: &mut Peers, intent: Intent, used: Term) -> Self {
        let election = Self {
            term: peers.highest_promise().max(used).next(),
            intent,
            first_id: peers.next_id(),
            votes: Statuses::new(),
            taken: BTreeSet::new(),
        };
        election.canvass(peers);
        election
    }

    pub fn term(&self) -> Term {
        self.term
    }

    /// Asks those that have not voted, or whose vote may not count.
    pub fn canvass(&self, peers: &mut Peers) {
        let votes = self.standing_votes(peers);
        for member in peers.everyone() {
            if quorum::trust(&votes, &member) < Trust::Current {
                peers.send(member, Action::Vote { term: self.term, intent: self.intent });
            }
        }
    }

    /// Counts an answer, and returns the election result if the election is won.
    pub fn count(&mut self, peers: &Peers, reply: &Reply) -> Option<ElectionResult> {
        if reply.id < self.first_id || reply.status.promised < self.term {
            return None;
        }
        if reply.outcome != Outcome::Voted {
            self.taken.insert(reply.from);
            return None;
        }
        self.votes.insert(reply.from, reply.status.clone());
        quorum::election_result(peers.membership(), self.term, &self.standing_votes(peers))
    }

    /// A member that refuses its own vote can still show that a voter has restarted or gone back.
    fn standing_votes(&self, peers: &Peers) -> Statuses {
        let (mut heard, mut votes) = (peers.statuses().clone(), self.votes.clone());
        heard.extend(votes.clone());
        for (member, vote) in &mut votes {
            if vote.recovery_status.trust == Trust::Current {
                vote.recovery_status.trust = quorum::trust(&heard, member);
            }
        }
        votes
    }

    /// Whether a quorum has answered without electing us. The rest may never answer.
    pub fn is_lost(&self, peers: &Peers) -> bool {
        let answered =
            |member: &Member| self.votes.contains_key(member) || self.taken.contains(member);
        quorum::is_reached(peers.membership(), peers.statuses(), answered)
    }
}
