//! The Postgres servers of awake branches.

use serde::{Deserialize, Serialize};
use silt_base::timing::Timing;
use silt_base::{ComputeId, Lsn, NodeName};
use utoipa::ToSchema;

/// One run of one Postgres server.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Compute {
    #[schema(value_type = String)]
    pub id: ComputeId,
    #[schema(value_type = String)]
    pub host: NodeName,
    /// The postmaster's process id on its host. Only operators are told.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub pid: u32,
    /// The directory on its host that holds all its files. Only operators are told.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub dir: String,
    /// The position that it shows, if it is read-only.
    #[schema(value_type = Option<String>)]
    pub read_only_at: Option<Lsn>,
    /// Where it has waited so far: `start_micros`, and the `count`, `micros` and `object_requests` of
    /// each of `opening`, `misses`, `cached_reads`, `commits` and `quorum_rounds`.
    #[schema(value_type = Option<Object>)]
    pub timing: Option<Timing>,
}

fn is_zero(pid: &u32) -> bool {
    *pid == 0
}

/// Wakes a branch, as a connection would.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct StartCompute {
    /// Starts a new writer without stopping the present one, which is then deposed.
    pub takeover: bool,
}

/// Stops a branch's computes. The next connection starts a new one.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct StopCompute {
    /// Kills Postgres instead of shutting it down.
    pub kill: bool,
}
