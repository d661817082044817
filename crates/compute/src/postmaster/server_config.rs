//! All that must be known to start a Postgres, which is also what tells spares apart.

use silt_base::{BranchOptions, PostgresVersion, TenantSettings};
use silt_postgres::directory::PostmasterConfig;

/// Nearly all forks of one version have the same.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ServerConfig {
    /// What the branch's stored state needs.
    pub postmaster: PostmasterConfig,
    pub choices: Choices,
}

/// What an operator has chosen for a branch, as far as Postgres needs it at its start.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Choices {
    /// Only those that are [`BranchOptions::fixed_at_start`].
    pub options: BranchOptions,
    pub settings: TenantSettings,
}

impl ServerConfig {
    pub fn of_new_tenant(version: PostgresVersion, choices: Choices) -> Self {
        Self { postmaster: PostmasterConfig::of_new_tenant(version), choices }
    }
}
