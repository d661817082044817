//! A sole writer's claim: nobody else is elected to write until its holder has let go.
//!
//! The claim is part of a [`TermHistory`](crate::TermHistory), so whatever keeps a history safe keeps
//! it too: repairs, hand-overs and the recovery of old disks. A writer is elected only once a quorum
//! has adopted its history. So each later election finds its claim in the newest history among the
//! votes, and passes it on.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use silt_base::{BootId, ComputeId, NodeName, Term};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Claim {
    /// The one in which its holder was first elected.
    pub term: Term,
    pub holder: ClaimHolder,
}

/// Whom to ask whether a claim is still held. The rules of the log do not look inside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClaimHolder {
    pub compute: ComputeId,
    pub host: NodeName,
    pub boot: BootId,
    pub lock: LockId,
}

/// An exclusive lock that a host holds for as long as its process lives.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LockId {
    pub kernel_boot: u128,
    pub device: u64,
    pub inode: u64,
}

/// Whom a candidate may depose. The default makes no claim, and yields to nothing but a claim.
#[derive(Clone, Copy, Debug, Default)]
pub struct Candidacy {
    /// If set, it fails as `Superseded` rather than depose a writer elected after this term.
    pub deposes_through: Option<Term>,
    /// The term of a claim whose holder is known to have let go. Then so have all before it.
    pub released: Term,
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
