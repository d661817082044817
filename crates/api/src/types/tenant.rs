//! A customer's database with all its branches.

use serde::{Deserialize, Serialize};
use silt_base::TenantId;
use utoipa::ToSchema;

use super::Timestamp;

/// A customer's database with all its branches.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Tenant {
    pub name: String,
    #[schema(value_type = String)]
    pub id: TenantId,
    pub shards: u8,
    /// The database that its URLs name: `app`, unless it was imported.
    pub database: String,
    /// How far back every position can be read and forked.
    pub history_seconds: u64,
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
}
