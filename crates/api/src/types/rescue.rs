//! Timelines that have lost a majority of their acceptors.

use serde::{Deserialize, Serialize};
use silt_base::{Lsn, NodeName, TenantId, TimelineId};
use utoipa::ToSchema;

use super::Timestamp;

/// A timeline of which no majority of acceptors is running, and what a rescue of it would keep.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Stranded {
    pub tenant: String,
    #[schema(value_type = String)]
    pub tenant_id: TenantId,
    #[schema(value_type = String)]
    pub timeline: TimelineId,
    /// Absent if the timeline has lost its name, and only holds space or other branches' past.
    pub branch: Option<String>,
    /// Each of its acceptors that does not answer, and why, and each other node that may hold more.
    pub missing: Vec<String>,
    /// How far object storage, page servers and the surviving acceptors have its WAL. Commits after
    /// this LSN, if there were any, are lost by a rescue.
    #[schema(value_type = String)]
    pub kept_through: Lsn,
    /// What becomes of WAL that a survivor has and does not know to be committed, if there is any.
    pub tail: Option<String>,
    /// When the last commit that is known to be saved was made, if a page server could tell.
    pub last_commit_at: Option<Timestamp>,
    /// How many forks, read-only computes and exports are at a later LSN. They may be unreadable.
    pub readers_beyond: u64,
}

/// An operator's agreement to give up on a stranded timeline's missing acceptors.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Rescue {
    /// The timeline's `branch`, as it was listed.
    pub branch: Option<String>,
    /// The timeline's `kept_through`. The rescue is refused if it could keep less than that.
    #[schema(value_type = String)]
    pub accept_loss_after: Lsn,
    /// The nodes that the operator has made sure are off. The rescue is refused
    /// if any other that matters does not answer.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub switched_off: Vec<NodeName>,
}

/// Where a rescued timeline ends.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Rescued {
    #[schema(value_type = String)]
    pub kept_through: Lsn,
}
