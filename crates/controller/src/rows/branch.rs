//! Branches: the names that point at timelines.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use silt_api::{FIRST_BRANCH, Timestamp};
use silt_base::{Error, Lsn, Result, TenantId, TimelineId, TokenId};

use super::{Clock, Key, Row, TimelineRef};

/// A branch that lives this long with no time to live is not a pull request's run.
const LONG_LIFE: Duration = Duration::from_secs(3600);

/// Tells a branch from an earlier one of the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BranchId(pub u128);

impl BranchId {
    pub fn generate() -> Self {
        Self(rand::random())
    }
}

impl fmt::Display for BranchId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Branch {
    pub tenant: TenantId,
    pub name: String,
    pub id: BranchId,
    /// Its passwords derive from this and the cluster's secret.
    pub salt: u128,
    pub timeline: TimelineId,
    pub parent: Option<(BranchId, String)>,
    pub forked_at: Lsn,
    /// The time of the parent that it shows.
    pub moment: Timestamp,
    pub created_at: Timestamp,
    pub expires_at: Option<Timestamp>,
    /// While set, the timeline may be sealed at any moment, and no writer may start on it.
    pub change: Option<Change>,
    pub safeguards: Safeguards,
    pub label: Option<String>,
    /// Set by an undelete. Read it with [`Branch::origin_of`].
    pub continues: Option<Continuation>,
    /// How far ahead `expires_at` was when it was set. Earlier versions did not record that.
    pub time_to_live: Option<Duration>,
    /// How far `created_at` is before the cluster's time then, since a controller's clock was behind.
    pub dated_early_by: Duration,
    /// `app` is a superuser here. It never changes, and forks inherit it, since a superuser can
    /// leave itself a way back. No reset or restore brings a fork's state into its parent.
    #[serde(default)]
    pub has_superuser: bool,
    /// How often it was reset, restored, rescued, or replaced by other than a masked load. Each can
    /// bring back data that had been masked.
    #[serde(default)]
    pub rewinds: u32,
    /// How many of the `rewinds` were rescues, whose moment nobody chose. Silt 0.2 drops this.
    #[serde(default)]
    pub rescues: u32,
    /// How often its computes were told to stop. A wake from before a stop must not undo it.
    #[serde(default)]
    pub stops: u32,
}

/// Says that `timeline` goes on from the very end of `origin`, so every LSN of that means the same.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Continuation {
    pub timeline: TimelineId,
    pub origin: TimelineId,
}

/// What keeps a branch from a slip of the hand and from a leaked token.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Safeguards {
    /// Implies `was_protected`, and that the branch has no time to live.
    pub is_protected: bool,
    /// Never unset.
    pub was_protected: bool,
    /// It had lived long without a time to live, when it was given one or was copied by a restore.
    pub is_long_lived: bool,
    /// A forks-only token made it.
    pub is_by_forks_only: bool,
    /// The token that made it, if that is confined to one source.
    pub made_by: Option<TokenId>,
    /// It was made empty, for an operator to load. Nobody else may use or fork it.
    #[serde(default)]
    pub is_staging: bool,
}

impl Safeguards {
    pub const PROTECTED: Self = Self {
        is_protected: true,
        was_protected: true,
        is_long_lived: false,
        is_by_forks_only: false,
        made_by: None,
        is_staging: false,
    };
}

/// A decision to take the name from its timeline. It is recorded before the log is sealed, so
/// that a crash cannot leave a sealed log under a name for good. Anyone may finish it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Delete,
    /// Point at `timeline`, which exists already. The old state goes to `keep_as` if that is given.
    Replace {
        timeline: TimelineId,
        forked_at: Lsn,
        keep_as: Option<String>,
    },
    /// This row only reserves the `keep_as` of the branch named.
    ReservedBy(String),
    /// Point at a fork of the timeline's own end, since its acceptors were written off.
    Rescue,
    /// Like `Delete`, but it can be undeleted until then.
    DeleteAndKeep {
        purge_at: Timestamp,
    },
}

impl Branch {
    /// Whether its ordinary URL is to be a superuser's. Silt 0.2 let a marked fork become `main`.
    pub fn grants_superuser(&self) -> bool {
        self.has_superuser && self.name != FIRST_BRANCH
    }

    /// Fails if this branch's state may not go on under `name`.
    pub fn check_may_become(&self, name: &str) -> Result<()> {
        match name == FIRST_BRANCH && self.grants_superuser() {
            true => Err(Error::conflict(format_args!(
                "`app` is a superuser in {}, so that cannot become {name}; undelete {name} and \
                 restore it instead",
                self.name
            ))),
            false => Ok(()),
        }
    }

    pub fn rewound(self) -> Self {
        Self { rewinds: self.rewinds + 1, ..self }
    }

    pub fn rescued(self) -> Self {
        Self { rescues: self.rescues + 1, ..self }.rewound()
    }

    pub fn at(tenant: TenantId, name: &str) -> Key<Self> {
        Key::new(format_args!("{tenant}/{name}"))
    }

    pub fn of(tenant: TenantId) -> Key<Self> {
        Self::at(tenant, "")
    }

    /// Whether it gives way on a full host. A tenant has at most one branch that does not: the state
    /// that a restore of `main` keeps has no parent either, but has another name.
    pub fn is_fork(&self) -> bool {
        self.parent.is_some() || self.name != FIRST_BRANCH
    }

    /// Whether the row only reserves a name.
    pub fn is_reserved(&self) -> bool {
        matches!(self.change, Some(Change::ReservedBy(_)))
    }

    /// Whether it goes on writing when the tenant's other branches have used up its storage.
    /// No forks-only token can use such a branch, though it can make a fork called `main`.
    pub fn is_production(&self) -> bool {
        let Safeguards { is_protected, was_protected, is_by_forks_only, .. } = self.safeguards;
        is_protected || self.name == FIRST_BRANCH && (was_protected || !is_by_forks_only)
    }

    /// Whether a deletion keeps it for a while.
    pub fn is_worth_keeping(&self, clock: &Clock) -> bool {
        let Safeguards { was_protected, is_long_lived, .. } = self.safeguards;
        let is_old = clock.may_be_older(self.created_at, LONG_LIFE);
        was_protected || is_long_lived || is_old && self.expires_at.is_none()
    }

    /// What `timeline` was called before the branch was first deleted and undeleted on it.
    pub fn origin_of(&self, timeline: TimelineId) -> TimelineId {
        self.continues.filter(|it| it.timeline == timeline).map_or(timeline, |it| it.origin)
    }

    /// Fails as [`Clock::has_come`] does.
    pub fn has_expired(&self, clock: &Clock) -> Result<bool> {
        self.deadline().map_or(Ok(false), |(due, life)| clock.has_come(due, life))
    }

    /// When it expires, and the time to live that it was given. That is its whole life where an
    /// earlier version has not recorded it.
    pub fn deadline(&self) -> Option<(Timestamp, Duration)> {
        let due = self.expires_at?;
        Some((due, self.time_to_live.unwrap_or(due.since(self.created_at))))
    }

    pub fn timeline_ref(&self) -> TimelineRef {
        TimelineRef { tenant: self.tenant, id: self.timeline }
    }
}

impl Row for Branch {
    const TABLE: &str = "branch";

    fn key(&self) -> Key<Self> {
        Self::at(self.tenant, &self.name)
    }
}
