//! What page servers and object storage hold.

use serde::{Deserialize, Serialize};
use silt_base::{Lsn, NodeName};
use utoipa::ToSchema;

/// One page, and what it took to build.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Page {
    pub key: String,
    #[schema(value_type = String)]
    pub lsn: Lsn,
    /// In hexadecimal.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub bytes: Vec<u8>,
    pub records_replayed: u32,
    pub layers_visited: u32,
}

/// How far every shard of a branch is in object storage.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Uploaded {
    #[schema(value_type = String)]
    pub lsn: Lsn,
}

/// What a cleanup kept of a branch's own history.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Cleaned {
    /// Every position from here on is kept.
    #[schema(value_type = String)]
    pub horizon: Lsn,
    /// How many earlier positions are kept for children and running computes.
    pub points: u64,
}

/// How far the cleanups under way have come. Both are zero if there is none.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct CleanupProgress {
    pub done_bytes: u64,
    /// The stored history that may have enough garbage to be worth reading.
    pub total_bytes: u64,
}

/// What a tenant keeps in object storage, its import included. The image of an empty database is
/// shared by all tenants, and is not counted.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Storage {
    pub objects: u64,
    pub bytes: u64,
}

/// What page servers hold of a tenant on their disks.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Residency {
    /// For each shard its owner's, and then any standby's.
    pub copies: Vec<ShardCopy>,
}

/// One shard on one page server's disk.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct ShardCopy {
    pub shard: u8,
    #[schema(value_type = String)]
    pub node: NodeName,
    pub is_owner: bool,
    pub state: ResidencyState,
    /// The disk that the branches in use need, with their ancestors.
    pub bytes: u64,
    /// The part of that for which the disk has room.
    pub bytes_kept: Option<u64>,
    pub bytes_on_disk: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ResidencyState {
    /// It has not been used lately, so nothing keeps it on the disk.
    Idle,
    /// Some of what the disk has room for has not arrived yet.
    Downloading,
    /// All of it is on the disk, and is not evicted.
    Resident,
    /// It is in use, and only a part of it fits and is kept, so reads may wait for object storage.
    NoRoom,
    /// The page server did not answer.
    Unknown,
}

/// The outcome of checking all that a tenant's branches can reach.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Scrub {
    pub timelines: u64,
    pub objects: u64,
    pub bytes: u64,
    /// Empty if all exists and is intact.
    pub problems: Vec<String>,
}

/// Ends the hold on deletions that began when an old catalog was accepted.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReleaseDeletions {
    /// The edition that was given up, so that a late repeat ends no other hold.
    pub lost_edition: u64,
}
