//! An upgrade that goes node by node.

use serde::{Deserialize, Serialize};
use silt_base::NodeName;
use utoipa::ToSchema;

/// How far an upgrade has come.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Upgrade {
    /// Says which formats nodes may write. Any release that supports it can join.
    pub cluster_version: u32,
    /// Whether no node has an obstacle, so that one may be restarted.
    pub is_ready: bool,
    pub nodes: Vec<UpgradeNode>,
}

/// One node's part in an upgrade.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct UpgradeNode {
    #[schema(value_type = String)]
    pub name: NodeName,
    /// Absent if this controller has not heard from it.
    pub release: Option<String>,
    /// The newest that its program supports.
    pub newest_cluster_version: u32,
    /// Why no other node should be restarted yet.
    pub obstacle: Option<String>,
}

/// Raises the cluster version. Older releases can then no longer run.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FinishUpgrade {
    /// One that every node supports.
    pub cluster_version: u32,
}
