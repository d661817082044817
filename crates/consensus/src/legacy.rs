//! The claims of Silt 0.2, by which the writer of a disposable fork kept others from being elected.
//!
//! Nobody makes or heeds one now. But acceptors' disks still hold them, and the histories that Silt
//! 0.3 sends have a place for one.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use silt_base::{BootId, ComputeId, NodeName, Term};

/// A claim that is read only to be dropped.
#[derive(Deserialize)]
#[expect(dead_code, reason = "the fields give the stored layout")]
pub struct Claim {
    term: Term,
    holder: ClaimHolder,
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "the fields give the stored layout")]
struct ClaimHolder {
    compute: ComputeId,
    host: NodeName,
    boot: BootId,
    lock: LockId,
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "the fields give the stored layout")]
struct LockId {
    kernel_boot: u128,
    device: u64,
    inode: u64,
}

/// Stands where an `Option<Claim>` did. It is written as `None`, and read from either.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct NoClaim;

impl Serialize for NoClaim {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_none()
    }
}

impl<'a> Deserialize<'a> for NoClaim {
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
        Option::<Claim>::deserialize(from).map(|_| Self)
    }
}
