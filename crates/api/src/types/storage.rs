//! What page servers and object storage hold.

use serde::{Deserialize, Serialize};
use silt_base::Lsn;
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

/// What a tenant keeps in object storage, its import included. The image of an empty database is
/// shared by all tenants, and is not counted.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Storage {
    pub objects: u64,
    pub bytes: u64,
}

/// The outcome of checking all that a tenant's branches can reach.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Scrub {
    pub timelines: u64,
    pub objects: u64,
    pub bytes: u64,
    /// How often a damaged or missing object was written again from a good copy.
    #[serde(default)]
    pub repaired: u64,
    /// What could not be repaired. Empty if all exists and is intact now.
    pub problems: Vec<String>,
    /// The pages of which a version is lost, as ranges.
    #[serde(default)]
    pub unreadable: Vec<String>,
}
