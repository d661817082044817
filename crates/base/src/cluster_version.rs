//! The number that says which formats a cluster may use. `docs/upgrading.md` explains it.

use std::fmt;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// The catalog holds it, and it rises only once every node supports the next. A node writes a
/// format only if the cluster's version includes it, so every other node can read it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterVersion(pub u32);

impl ClusterVersion {
    /// Catalog rows are CBOR. The releases before it stored no version, and count as zero.
    pub const TAGGED_ROWS: Self = Self(1);

    /// Acceptors witness the catalog, and tenants have a major version of Postgres.
    pub const WITNESSES: Self = Self(2);

    /// Nodes drain before they restart, cleanups and imports resume, and roles and tokens have narrower rights.
    pub const DRAINING: Self = Self(3);

    /// What a restore from a backup has undone, or has brought back, is not trusted without proof.
    pub const SAFE_RESTORES: Self = Self(4);

    /// What the log and object storage claim to hold is checked against more that is stored beside it.
    pub const CHECKED_HISTORY: Self = Self(5);

    /// More is stored of how moves, stops and deletions ended, so that a later fault does not hide it.
    pub const RECORDED_ENDINGS: Self = Self(6);

    /// An import's superuser is `silt_admin`, and a fork keeps the unlogged rows that its parent has not changed.
    pub const FAITHFUL_COPIES: Self = Self(7);

    /// A layer's directory is stored in pages, which are searched without decoding.
    pub const LARGE_TENANTS: Self = Self(8);

    /// Long lists of layers and of dates are stored in parts, and more of what is read back is checked.
    pub const CHECKED_STATE: Self = Self(9);

    /// The versions at which this program can be a node. The first is that of the release before.
    /// A cluster at an earlier one is raised to that when it starts with no older program in it.
    pub const SUPPORTED: RangeInclusive<Self> = Self::RECORDED_ENDINGS..=Self::CHECKED_STATE;

    /// Fails with `Conflict` unless a program that supports `range` can join a cluster at `self`.
    pub fn check_within(self, range: &RangeInclusive<Self>) -> Result<()> {
        let (oldest, newest) = (*range.start(), *range.end());
        let remedy = match self {
            _ if self > newest => "run the newer release of Silt that upgraded the cluster",
            _ if self < oldest => {
                "go back to the release before, and run `silt upgrade finish` once every node runs \
                 that; or stop the whole cluster, and start every node on this program"
            }
            _ => return Ok(()),
        };
        Err(Error::conflict(format_args!(
            "the cluster is at version {self}, and this program supports versions {oldest} to \
             {newest}: {remedy}. See docs/upgrading.md"
        )))
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
