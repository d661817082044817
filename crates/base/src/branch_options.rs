//! How a branch's computes are to run: its own options, and its tenant's settings of Postgres.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// The settings of Postgres that all of a tenant's branches have. Their names are in lower case.
pub type TenantSettings = BTreeMap<String, String>;

/// What is chosen for one branch. Its forks begin with the defaults.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(default)]
pub struct BranchOptions {
    pub size: ComputeSize,
    /// `None` leaves it to the compute host.
    pub idle_timeout: Option<IdleTimeout>,
    /// Whether it may have logical replication slots.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_logical: bool,
}

impl BranchOptions {
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    /// Only the options that a running compute cannot change.
    #[must_use]
    pub fn fixed_at_start(mut self) -> Self {
        self.idle_timeout = None;
        self
    }
}

/// Decides a compute's buffers, connections and memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ComputeSize {
    #[default]
    Small,
    Medium,
    Large,
}

impl fmt::Display for ComputeSize {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Small => "small",
            Self::Medium => "medium",
            Self::Large => "large",
        })
    }
}

impl FromStr for ComputeSize {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let found =
            [Self::Small, Self::Medium, Self::Large].into_iter().find(|it| it.to_string() == text);
        found.ok_or_else(|| Error::invalid("a size is small, medium or large"))
    }
}

/// After how many idle seconds a branch sleeps. As with Postgres's own timeouts, zero is never.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IdleTimeout(pub u64);

impl IdleTimeout {
    pub const NEVER: Self = Self(0);

    /// `None` is never.
    pub fn duration(self) -> Option<Duration> {
        (self != Self::NEVER).then(|| Duration::from_secs(self.0))
    }
}
