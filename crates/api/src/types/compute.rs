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
    /// Where it has waited so far.
    #[schema(value_type = Option<ComputeTiming>)]
    pub timing: Option<Timing>,
}

/// A compute's waits. Those of sessions that wait side by side add up.
#[derive(ToSchema)]
#[expect(dead_code, reason = "it is only the schema of `Timing`")]
struct ComputeTiming {
    start_micros: u64,
    opening: Waited,
    misses: Waited,
    cached_reads: Waited,
    commits: Waited,
    quorum_rounds: Waited,
}

/// Some waits of one kind, and the requests to S3 behind them.
#[derive(ToSchema)]
#[expect(dead_code, reason = "it is only a schema")]
struct Waited {
    count: u64,
    micros: u64,
    object_requests: u64,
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
