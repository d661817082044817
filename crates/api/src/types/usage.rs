//! What tenants and branches have used.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What a branch has used since it was made or last reset.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct BranchUsage {
    pub name: String,
    /// Whether it has a writable compute now.
    pub awake: bool,
    /// In object storage, without what it shares with its parent. WAL counts once it is uploaded.
    pub stored_bytes: u64,
    /// The WAL that it has written.
    pub wal_bytes: u64,
    /// How long its computes have run, the read-only ones too.
    pub compute_seconds: f64,
}

/// What a tenant has used since it was made. The totals include branches that are gone.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct TenantUsage {
    /// In object storage now.
    pub stored_bytes: u64,
    pub wal_bytes: u64,
    pub compute_seconds: f64,
    /// By name.
    pub branches: Vec<BranchUsage>,
}
