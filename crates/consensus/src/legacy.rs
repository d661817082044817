//! A sole writer's claim: nobody else is elected to write until its holder has let go.
//!
//! Only hosts of Silt 0.2 make one, for a disposable fork, which then answers without a quorum.
//!
//! The claim is part of a [`TermHistory`](crate::TermHistory), so whatever keeps a history safe keeps
//! it too: repairs, hand-overs and the recovery of old disks. A writer is elected only once a quorum
//! has adopted its history. So each later election finds its claim in the newest history among the
//! votes, and passes it on.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use silt_base::{BootId, ComputeId, NodeName, Term};

/// A sole writer asks nobody for this long after a quorum has confirmed its term. No right answer
/// depends on that. It bounds how long the sessions of one that is fenced, and cut off, go on.
pub const SOLE_WRITER_LEASE: Duration = Duration::from_secs(2);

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
