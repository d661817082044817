//! Plays the hosts of sole writers, and the controllers that ask them to let go.
//!
//! A client that a storm kills has not let go: it stands for a host that is frozen for good.

use rand::Rng;
use rand::seq::IndexedRandom;
use silt_base::{BootId, ComputeId, Term};
use silt_consensus::{Candidacy, ClaimHolder, Goal, LockId};

use super::World;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Claims {
    /// Nobody makes one, and those up to this term are released.
    Released(Term),
    AtRandom,
}

impl World {
    /// What becomes of a wish for a new writer.
    pub(super) fn candidacy(&mut self) -> (Goal, Candidacy) {
        if let Claims::Released(released) = self.claims {
            return (Goal::Lead, Candidacy { released, ..Candidacy::default() });
        }
        // One server's word may be stale, or tell of a claim that no quorum has adopted.
        let seen = self.servers.choose(&mut self.dice).unwrap().live.state.claim().cloned();
        let released = seen.filter(|_| self.dice.random()).map_or(Term(0), |claim| {
            self.actors[claim.holder.compute.0 as usize].kill();
            self.oracle.let_go(claim.holder.compute.0 as usize);
            claim.term
        });
        let claimant = self.dice.random_bool(0.7).then(|| ClaimHolder {
            compute: ComputeId(self.actors.len() as u128),
            host: "host".parse().unwrap(),
            boot: BootId(0),
            lock: LockId::default(),
        });
        let goal = if self.dice.random_bool(0.15) { Goal::Depose } else { Goal::Lead };
        (goal, Candidacy { released, claimant, deposes_through: None })
    }

    /// Every host answers again. The caller ends the clients.
    pub fn let_go_of_all_claims(&mut self) {
        (0..self.actors.len()).for_each(|id| self.oracle.let_go(id));
        let terms = self.servers.iter().filter_map(|it| Some(it.live.state.claim()?.term));
        self.claims = Claims::Released(terms.max().unwrap_or_default());
    }
}
