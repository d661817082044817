//! A customer's database with all its branches.

use serde::{Deserialize, Serialize};
use silt_base::{PostgresVersion, TenantId};
use utoipa::ToSchema;

use super::Timestamp;

/// A customer's database with all its branches.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Tenant {
    pub name: String,
    #[schema(value_type = String)]
    pub id: TenantId,
    pub shards: u8,
    /// The major version of its Postgres.
    #[schema(value_type = String, example = "18")]
    #[serde(default = "PostgresVersion::unstated")]
    pub postgres: PostgresVersion,
    /// The database that its URLs name: `app`, unless it was imported.
    pub database: String,
    /// How far back every position can be read and forked.
    pub history_seconds: u64,
    /// How long it, or a branch that is worth keeping, can be undeleted.
    #[serde(default)]
    pub undelete_seconds: u64,
    /// The most branches that it may have, those that can be undeleted included.
    #[serde(default)]
    pub branches_max: u64,
    /// Once it has this much in object storage its forks stop, and once `main` has, that stops too.
    #[serde(default)]
    pub storage_bytes_max: u64,
    /// An earlier release made or imported it, and `silt tenant sanitize` has not been run on it.
    #[serde(default)]
    pub needs_sanitizing: bool,
    /// Whether `app` is a superuser in new forks.
    #[serde(default)]
    pub fork_superuser: bool,
    pub created_at: Timestamp,
}

/// Makes a tenant with one branch, `main`, that holds an empty database.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateTenant {
    #[schema(pattern = "^[a-z0-9_-]{1,63}$")]
    pub name: String,
    /// How many parts its pages are striped over: 1 unless given.
    #[schema(minimum = 1, maximum = 64)]
    pub shards: Option<u8>,
    /// Seven days unless given.
    pub history_seconds: Option<u64>,
    /// The major version of Postgres, from 15 to 18: the cluster's default unless given.
    #[schema(value_type = Option<String>, example = "18")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub postgres: Option<PostgresVersion>,
    /// The ICU locale by which its databases sort text. Unless given, they sort by code point.
    #[schema(example = "en-US")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub icu_locale: Option<String>,
}

impl CreateTenant {
    pub fn named(name: impl Into<String>) -> Self {
        Self { name: name.into(), ..Self::default() }
    }
}

/// Changes the settings that are given.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UpdateTenant {
    /// A longer window does not bring back what was already dropped.
    pub history_seconds: Option<u64>,
    /// Applies to later deletions. A day at first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub undelete_seconds: Option<u64>,
    /// 10,000 at first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub branches_max: Option<u64>,
    /// 16 TiB at first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub storage_bytes_max: Option<u64>,
    /// Whether `app` is a superuser in the forks that are made from now on. False at first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fork_superuser: Option<bool>,
    /// Records that `silt tenant sanitize` has been run. From then on, only an operator's URL opens a
    /// state that is not recorded as sanitized.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub sanitized: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sanitizing: Option<SanitizingStep>,
}

/// How far a run of `silt tenant sanitize` is. A run that fails reports no end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SanitizingStep {
    Begun,
    EndedForOneBranch,
    EndedForAllBranches,
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_server_without_versions_and_locales_can_create_a_tenant() {
        let request = json!({"name": "shop", "shards": null, "history_seconds": null});
        assert_eq!(json!(CreateTenant::named("shop")), request);
        let reply = json!({
            "name": "shop", "id": TenantId::generate(), "shards": 1, "database": "app",
            "history_seconds": 60, "created_at": Timestamp(0),
        });
        assert_eq!(serde_json::from_value::<Tenant>(reply).unwrap().postgres, PostgresVersion::V15);
    }
}
