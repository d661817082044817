//! The cluster's processes.

use serde::{Deserialize, Serialize};
use silt_base::{NodeName, TimelineId};
use utoipa::ToSchema;

/// In a controller's [`Node::load`]: the steps of an upgrade that are not finished.
pub const MIGRATIONS_PENDING: &str = "migrations_pending";
/// In the leading controller's [`Node::load`]: the timelines whose WAL an upgrade has yet to upload.
pub const TIMELINES_TO_UPLOAD: &str = "timelines_to_upload";

/// Declares an enum whose variants are single words, the same in JSON and on a terminal.
macro_rules! words {
    ($(#[$doc:meta])* $name:ident { $($(#[$about:meta])* $variant:ident,)* }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
        #[serde(rename_all = "lowercase")]
        pub enum $name {
            $($(#[$about])* $variant,)*
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.pad(&format!("{self:?}").to_lowercase())
            }
        }
    };
}

words!(
    /// What a node does.
    NodeRole { Controller, Acceptor, Pageserver, Compute, Gateway, }
);

words!(
    /// How a node is doing.
    NodeState {
        /// It sends heartbeats, but does not serve yet.
        Starting,
        /// It sends heartbeats and takes work.
        Up,
        /// It sends heartbeats, but cannot do its work well, and gets no more.
        Unhealthy,
        /// It is handing its work to others.
        Draining,
        /// It holds nothing, and can be switched off.
        Drained,
        /// Its heartbeats have stopped.
        Down,
    }
);

/// One process of the cluster.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Node {
    #[schema(value_type = String)]
    pub name: NodeName,
    pub role: NodeRole,
    pub state: NodeState,
    /// Names the last start of its process that the controller has heard.
    #[serde(default)]
    pub start: Option<String>,
    /// Why it is unhealthy.
    #[serde(default)]
    pub problem: Option<String>,
    /// What it cannot do with the catalog or object storage, even if all nodes share the fault.
    #[serde(default)]
    pub storage_faults: Vec<String>,
    /// Why an acceptor that is up does not count for some branches, and what to do about it.
    #[serde(default)]
    pub waiting: Option<String>,
    /// What confines a compute host's computes, and its gaps.
    #[serde(default)]
    pub protection: Option<String>,
    pub zone: Option<String>,
    pub address: String,
    /// The figures of its last heartbeat, such as `disk_bytes` or `computes`.
    pub load: std::collections::BTreeMap<String, u64>,
}

/// Says that an acceptor's disk is no old copy.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Vouch {
    /// The node's `start` when its disk was checked. The request fails if it has started again since.
    /// Without this, it covers whichever start runs when it first reaches a controller.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(pattern = "^[0-9a-fA-F]{1,32}$")]
    pub start: Option<String>,
}

/// What vouches for the gateways.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Authority {
    /// The cluster's `authority.pem`.
    pub pem: String,
    /// False if a gateway shows an operator's certificate instead of the cluster's.
    pub vouches_for_gateways: bool,
}

/// In the [`Node::load`] of the controller that leads, once there is a snapshot of the catalog: how
/// long ago one last had every change.
pub const CATALOG_SNAPSHOT_AGE: &str = "catalog_snapshot_age_seconds";
/// In a controller's [`Node::load`], while deletions are held: the catalog's edition that was given up.
pub const DELETIONS_HELD: &str = "deletions_held_for_edition";

/// Every node that has joined the cluster.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Nodes {
    pub nodes: Vec<Node>,
}

/// Log of one timeline that an acceptor cannot trim yet.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HeldLog {
    pub tenant: String,
    #[schema(value_type = String)]
    pub timeline: TimelineId,
    /// On the acceptor that holds the most of it.
    pub bytes: u64,
    pub reason: String,
}

/// The largest first.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HeldLogs {
    pub logs: Vec<HeldLog>,
}

/// Says that one run of a compute host has ended.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DeclareOff {
    /// Which run, as the error that advises this names it.
    pub boot: String,
}
