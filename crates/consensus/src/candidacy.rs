//! The conditions of a campaign to write or to depose.

use std::sync::Arc;

use silt_base::Term;

use crate::{Claim, ClaimHolder};

/// Whom a candidate may depose. The default makes no claim, and yields to nothing but a claim.
#[derive(Clone, Copy, Debug, Default)]
pub struct Candidacy {
    /// If set, it fails as `Superseded` rather than depose a writer elected after this term.
    pub deposes_through: Option<Term>,
    /// The term of a claim whose holder is known to have let go. Then so have all before it.
    pub released: Term,
    /// Only for tests, which play a host of Silt 0.2.
    pub claimant: Option<ClaimHolder>,
}

impl Candidacy {
    /// A claimant may meet its own claim, from a campaign that it did not finish.
    pub(crate) fn yields_to(&self, claim: &Claim) -> bool {
        claim.term > self.released && Some(claim.holder) != self.claimant
    }

    pub(crate) fn claim_in(&self, term: Term) -> Option<Arc<Claim>> {
        self.claimant.map(|holder| Arc::new(Claim { term, holder }))
    }
}
