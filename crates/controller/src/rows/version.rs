//! The cluster's version, and the migrations that it has been through.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use silt_base::{ClusterVersion, Result};

use super::{Key, Row, Transaction};

/// Every release must be able to read this row, to learn that the cluster is too new for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    /// Only rises.
    pub cluster: ClusterVersion,
    /// The names of the finished steps of [`crate::migrations`]. Only grows.
    pub migrated: BTreeSet<String>,
}

impl Version {
    pub fn new(cluster: ClusterVersion, migrated: impl IntoIterator<Item = &'static str>) -> Self {
        Self { cluster, migrated: migrated.into_iter().map(String::from).collect() }
    }

    pub async fn has_reached(transaction: &Transaction, wanted: ClusterVersion) -> Result<bool> {
        Ok(transaction.get(&Key::<Self>::all()).await?.is_some_and(|it| it.cluster >= wanted))
    }
}

impl Row for Version {
    const TABLE: &str = "version";

    fn key(&self) -> Key<Self> {
        Key::all()
    }
}
