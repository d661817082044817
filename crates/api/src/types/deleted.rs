//! Deleted branches and tenants that can still be brought back.

use serde::{Deserialize, Serialize};
use silt_base::TenantId;
use utoipa::{IntoParams, ToSchema};

use super::Timestamp;

/// How to delete a branch or a tenant.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct DeleteQuery {
    /// Deletes it for good, at once. What was deleted under the name before stays.
    #[serde(default)]
    pub purge: bool,
}

/// Deletes a tenant that nobody has used.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DeleteIfUnused {
    /// Tells it from a later tenant of that name.
    #[schema(value_type = String)]
    pub id: TenantId,
}

/// The outcome of a deletion.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Deletion {
    /// Until when, at least, it can be undeleted. Absent if it is gone for good.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub purge_at: Option<Timestamp>,
    /// A compute crashed, so unlogged tables may be empty in what is kept.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lost_unlogged_rows: bool,
}

/// A branch or a tenant that can be undeleted.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Deleted {
    pub name: String,
    /// Tells it from others that were deleted under the same name.
    pub id: String,
    pub deleted_at: Timestamp,
    /// When it goes for good.
    pub purge_at: Timestamp,
}

/// Brings back a deleted tenant.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct UndeleteTenant {
    /// Which of several with this name: the one deleted last, unless given.
    pub id: Option<String>,
}

/// Brings back a deleted branch.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct UndeleteBranch {
    /// Which of several with this name: the one deleted last, unless given.
    pub id: Option<String>,
    /// Another name, for when its own is taken.
    #[schema(pattern = "^[A-Za-z0-9_-][A-Za-z0-9_.-]{0,127}$")]
    pub name: Option<String>,
}
