//! Tenants, and the owners of their shards.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use silt_api::{SanitizingStep, Timestamp};
use silt_base::{Error, Generation, ImageId, Lsn, NodeName, PostgresVersion, Result, TenantId};

use super::{Key, Row, Transaction};

/// A finished image in object storage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Image {
    pub id: ImageId,
    #[serde(rename = "lsn")]
    pub position: Lsn,
    #[serde(default = "PostgresVersion::unstated")]
    pub postgres: PostgresVersion,
}

/// What never changes about a tenant. Each of its timelines holds a copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantFacts {
    pub id: TenantId,
    pub name: String,
    pub shard_count: u8,
    pub image: ImageId,
    #[serde(default = "PostgresVersion::unstated")]
    pub postgres: PostgresVersion,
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
    /// Once set, no branch is made or woken. The row goes once its writers are fenced.
    pub is_being_deleted: bool,
    pub policy: Policy,
}

/// A tenant's limits, and how its deletions are kept.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Policy {
    /// How long it, or a branch that is worth keeping, can be undeleted.
    pub undelete_window: Duration,
    pub branches_max: u64,
    pub storage_bytes_max: u64,
    /// As last measured.
    pub overuse: Overuse,
    /// While the tenant is being deleted: until when it is kept, or `None` for a purge.
    pub purge_at: Option<Timestamp>,
    pub sanitized: Sanitized,
    pub sanitizing: Sanitizing,
    /// Whether `app` is a superuser in new forks.
    #[serde(default)]
    pub fork_superuser: bool,
    /// As last measured, it stores [`LIMITS_KEPT_MAX`] times its limit. Silt 0.2 drops this.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_far_over_limit: bool,
}

/// Restores and resets work at the storage limit, and each can keep one more state of production.
/// So production stops once its own former states bring it to this many limits, and resets are
/// refused once the whole tenant has as much.
pub const LIMITS_KEPT_MAX: u64 = 4;

/// What runs of `silt tenant sanitize` have left to do. None of them examines a deleted branch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sanitizing {
    #[default]
    Idle,
    /// A run has begun, and has not reported its end.
    Underway,
    /// A branch that passed for sanitized was not, or an unfinished run may have found one. So an
    /// undeleted branch loses its mark, until a run has done every branch and closed the deleted ones.
    InDoubt,
}

impl Sanitizing {
    pub fn after(self, step: SanitizingStep) -> Self {
        match (self, step) {
            (Self::Idle, SanitizingStep::Begun) => Self::Underway,
            (Self::Idle | Self::Underway, SanitizingStep::EndedForOneBranch)
            | (_, SanitizingStep::EndedForAllBranches) => Self::Idle,
            _ => Self::InDoubt,
        }
    }
}

/// Whether a tenant's ways to a superuser have been closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sanitized {
    /// Or only by rules that are out of date.
    Never,
    /// It was made under the present rules.
    Always,
    /// By `silt tenant sanitize`, and only where [`super::Timeline::sanitized_from`] says so.
    InPart,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            undelete_window: Duration::from_secs(24 * 3600),
            branches_max: 10_000,
            storage_bytes_max: 16 << 40,
            overuse: Overuse::None,
            purge_at: None,
            sanitized: Sanitized::Always,
            sanitizing: Sanitizing::Idle,
            fork_superuser: false,
            is_far_over_limit: false,
        }
    }
}

/// What has reached a tenant's limit on stored bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Overuse {
    None,
    /// All its branches together.
    ByForks,
    /// `main` and the protected branches by themselves.
    ByProduction,
}

impl Overuse {
    pub fn consequence(self) -> &'static str {
        match self {
            Self::None => "every branch may write",
            Self::ByForks => "only main and protected branches may write",
            Self::ByProduction => "no branch may write",
        }
    }
}

/// What it takes to remove the objects of a [`Tenant`] whose row has gone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PurgedTenant {
    pub facts: TenantFacts,
    pub owns_image: bool,
}

impl From<Tenant> for PurgedTenant {
    fn from(Tenant { facts, owns_image, .. }: Tenant) -> Self {
        Self { facts, owns_image }
    }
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

    /// Until when something that is deleted now is kept, if it is kept at all.
    pub fn purge_time_from_now(&self) -> Option<Timestamp> {
        let window = self.policy.undelete_window;
        (!window.is_zero()).then(|| Timestamp::now() + window)
    }

    /// Fails if the limit on stored bytes stops a branch that `is_production`, or one that is not.
    pub fn check_room_to_write(&self, is_production: bool) -> Result<()> {
        let Policy { overuse, storage_bytes_max, .. } = self.policy;
        if overuse == Overuse::None || overuse == Overuse::ByForks && is_production {
            return Ok(());
        }
        Err(Error::conflict(format_args!(
            "{} has reached its storage limit of {} MiB, so {}; read-only URLs still work. Delete \
             branches{}, or have an operator raise it with `silt tenant update --storage-max`",
            self.facts.name,
            storage_bytes_max >> 20,
            overuse.consequence(),
            if is_production { " with --purge, such as those that restores have left" } else { "" }
        )))
    }

    /// A reset may free space, so it is refused later than a fork.
    pub fn check_room_to_reset(&self) -> Result<()> {
        match self.policy.is_far_over_limit {
            true => self.check_room_to_write(false),
            false => Ok(()),
        }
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

    pub fn nodes(&self) -> Vec<NodeName> {
        self.shards.iter().map(|owner| owner.node).collect()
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

/// Changes whenever a shard of any tenant in its group gets another owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastMove {
    pub group: u8,
    pub id: u64,
}

impl LastMove {
    /// Each of a host's reports reads all groups, and a move has one group's owners read again.
    const GROUPS: u128 = 64;

    pub fn group_of(tenant: TenantId) -> u8 {
        (tenant.0 % Self::GROUPS) as u8
    }
}

impl Row for LastMove {
    const TABLE: &str = "last-move";

    fn key(&self) -> Key<Self> {
        Key::new(self.group)
    }
}
