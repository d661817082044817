//! Tenants, and the owners of their shards.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use silt_api::Timestamp;
use silt_base::{Error, Generation, ImageId, Lsn, NodeName, Result, TenantId};

use super::{Key, Row, Transaction};

/// A finished image in object storage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Image {
    pub id: ImageId,
    pub position: Lsn,
}

/// What never changes about a tenant. Each of its timelines holds a copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantFacts {
    pub id: TenantId,
    pub name: String,
    pub shard_count: u8,
    pub image: ImageId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tenant {
    pub facts: TenantFacts,
    /// Whether its image is its own import, to be deleted with it.
    pub owns_image: bool,
    /// The database that its URLs name.
    pub database: String,
    pub history: Duration,
    pub created_at: Timestamp,
    /// Once set, no branch is made or woken. The row goes after the last branch.
    pub is_being_deleted: bool,
}

impl Tenant {
    pub fn at(name: &str) -> Key<Self> {
        Key::new(name)
    }

    /// This tenant's row as it is now. `transaction` then commits only if deletion has not begun.
    pub async fn check_alive(&self, transaction: &Transaction) -> Result<Self> {
        let now = transaction.get(&self.key()).await?;
        now.filter(|now| now.facts.id == self.facts.id && !now.is_being_deleted)
            .ok_or_else(|| Self::not_found(&self.facts.name))
    }

    pub fn not_found(name: &str) -> Error {
        Error::not_found(format_args!("there is no tenant {name}"))
    }
}

impl Row for Tenant {
    const TABLE: &str = "tenant";

    fn key(&self) -> Key<Self> {
        Self::at(&self.facts.name)
    }
}

/// The page server that may upload and delete one shard's objects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub node: NodeName,
    /// Rises with every move and every claim, so no two processes ever hold the same.
    pub generation: Generation,
    pub since: Timestamp,
}

/// The owner of each of a tenant's shards, by number. It outlives the tenant's last timeline.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Owners {
    pub tenant: TenantId,
    pub shards: Vec<Owner>,
}

impl Owners {
    pub fn at(tenant: TenantId) -> Key<Self> {
        Key::new(tenant)
    }
}

impl Row for Owners {
    const TABLE: &str = "owners";

    fn key(&self) -> Key<Self> {
        Self::at(self.tenant)
    }
}

/// Indexes [`Owners`] by page server.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Owned {
    pub node: NodeName,
    pub tenant: TenantId,
}

impl Owned {
    pub fn by(node: NodeName) -> Key<Self> {
        Key::new(format_args!("{node}/"))
    }
}

impl Row for Owned {
    const TABLE: &str = "owned";

    fn key(&self) -> Key<Self> {
        Key::new(format_args!("{}/{}", self.node, self.tenant))
    }
}
