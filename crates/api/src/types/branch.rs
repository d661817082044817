//! Branches, their positions and their URLs.

use serde::{Deserialize, Deserializer, Serialize};
use silt_base::{Lsn, TimelineId};
use utoipa::{IntoParams, ToSchema};

use super::{At, Failure, Timestamp};

/// A name for one line of a tenant's history.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Branch {
    pub tenant: String,
    pub name: String,
    /// Tells it from other branches that have had its name.
    pub id: Option<String>,
    /// The history that the name points at. Reset and restore change it.
    #[schema(value_type = String)]
    pub timeline: TimelineId,
    /// The branch that it was forked from, which may since have been deleted.
    pub parent: Option<String>,
    /// The `id` of that branch.
    pub parent_id: Option<String>,
    /// Where it left its parent.
    #[schema(value_type = String)]
    pub forked_at: Lsn,
    /// About when its parent was in the state that it started from.
    pub moment: Timestamp,
    pub created_at: Timestamp,
    /// When it will be deleted.
    pub expires_at: Option<Timestamp>,
    /// It cannot be deleted, reset or given a time to live.
    #[serde(default)]
    pub protected: bool,
    /// What its maker called it, to recognise it later.
    pub label: Option<String>,
    /// Its Postgres URL, password included. Lists leave it out, and a forks-only token gets it only
    /// for the forks that such tokens made.
    pub url: Option<String>,
    /// Only after a fork, a reset, a restore or a rotation: its unlogged tables may be empty, because
    /// its source had changed one since its last clean stop, or because its compute crashed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lost_unlogged_rows: bool,
    /// Only after a fork, a reset or a restore: those tables, and then the unlogged sequences, which start
    /// again. It is left out if page servers did not answer in time.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub empty_unlogged_tables: Vec<UnloggedTable>,
}

/// An unlogged table or sequence.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UnloggedTable {
    pub database: String,
    pub schema: String,
    pub name: String,
}

/// Forks a branch.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateBranch {
    #[schema(pattern = "^[A-Za-z0-9_-][A-Za-z0-9_.-]{0,127}$")]
    pub name: String,
    /// The parent: `main` unless given.
    pub from: Option<String>,
    /// Unless given, the parent's head, with every commit acknowledged before this request.
    pub at: Option<At>,
    /// Deletes the branch after this long.
    pub ttl_seconds: Option<u64>,
    /// Any text by which a tool can recognise the branches that it made. It cannot be changed.
    #[schema(max_length = 200)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub label: Option<String>,
    /// Says that the fork is about to be used, so its compute starts at once and not at the first
    /// connection. The reply does not wait for that: its URL works straight away.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub start: bool,
}

impl CreateBranch {
    /// A fork of `from` at its head.
    pub fn fork(name: impl Into<String>, from: impl Into<String>) -> Self {
        Self { name: name.into(), from: Some(from.into()), ..Self::default() }
    }
}

/// The second line of an early answer.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Confirmed {
    /// Whether no older copy of the catalog can undo the fork. If not, repeat the request.
    pub confirmed: bool,
    /// Why not.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failure: Option<Failure>,
}

/// Changes the settings that are given.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UpdateBranch {
    /// Deletes the branch this long from now. Null keeps it for ever.
    #[serde(default, deserialize_with = "given", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub ttl_seconds: Option<Option<u64>>,
}

impl UpdateBranch {
    pub fn expire_after(ttl_seconds: Option<u64>) -> Self {
        Self { ttl_seconds: Some(ttl_seconds) }
    }
}

/// Tells a field that is null from one that is left out.
fn given<'a, D: Deserializer<'a>>(field: D) -> Result<Option<Option<u64>>, D::Error> {
    Option::deserialize(field).map(Some)
}

/// Takes a branch back to a moment of its own past. Its URL stays.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RestoreBranch {
    pub at: At,
    /// The name of a new branch that keeps the present state. One is made up unless given.
    #[schema(pattern = "^[A-Za-z0-9_-][A-Za-z0-9_.-]{0,127}$")]
    pub keep_as: Option<String>,
}

/// The two branches that a restore leaves.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Restored {
    pub branch: Branch,
    /// The state before the restore.
    pub kept: Branch,
}

/// Makes a branch that holds an empty database.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateEmptyBranch {
    /// Deletes the branch after this long.
    pub ttl_seconds: Option<u64>,
}

/// Gives a branch the present state of another. Its URL stays.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReplaceBranch {
    /// Another branch of the same tenant.
    pub with: String,
    /// Says that it was loaded with masked data, which tokens for the replaced branch may see.
    #[serde(default)]
    pub masked: bool,
}

/// When to replace a branch.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ReplaceQuery {
    /// Only if the tenant has this id, and the branch has no ancestor, as a first `main` has none.
    #[param(value_type = Option<String>)]
    pub if_first_of: Option<silt_base::TenantId>,
}

/// Which of a branch's URLs to return.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct UrlQuery {
    /// A read-only view of this moment.
    pub at: Option<At>,
    /// Connects as a superuser. For operators only.
    #[serde(default)]
    pub admin: bool,
}

/// A Postgres URL that works as it is.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BranchUrl {
    pub url: String,
    /// The position that a read-only URL shows.
    #[schema(value_type = Option<String>)]
    pub position: Option<Lsn>,
}

/// Which moment of a branch is meant.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct AtQuery {
    /// The head unless given.
    pub at: Option<At>,
}

/// A saved position, at the end of a record.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Position {
    #[schema(value_type = String, example = "0/16B3748")]
    pub lsn: Lsn,
}

/// What `silt tenant sanitize` has done to one branch.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SanitizedBranch {
    /// The branch's timeline when it began.
    #[schema(value_type = String)]
    pub timeline: TimelineId,
    /// Whether it removed anything, which the branch's past then still has.
    pub has_changed: bool,
}
