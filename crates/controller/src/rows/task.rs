//! The queue of work that must happen whoever crashes.
//!
//! A task is put in the transaction that makes it necessary, and deleted after it has run. Every
//! task is safe to run twice, and on two controllers at once.

use std::fmt;
use std::mem::{Discriminant, discriminant};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use silt_api::Timestamp;
use silt_base::{ComputeId, TenantId, checksum};

use super::{BranchId, Key, PurgedTenant, Row, TenantFacts, TimelineRef, TransferId};

const BACKSTOP_DELAY: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Work {
    /// Deletes a branch if its time to live has run out.
    Expire { tenant: TenantId, branch: String },
    /// Finishes a branch's deletion, reset or restore, should its request not have.
    FinishChange { tenant: TenantId, branch: String },
    /// Deletes a tenant's branches and then its name, should its request not have. Then notes in object
    /// storage whether it is deleted, so an undelete queues it too.
    FinishTenantDeletion(TenantFacts),
    /// Removes what is left of a deleted tenant, once its timelines are gone.
    ReclaimTenant(PurgedTenant),
    /// Removes a timeline that is ended and has no pins. Queues a cleanup of any other, and notes in
    /// object storage whether its branch is deleted.
    Reclaim(TimelineRef),
    /// Removes what a page server uploaded after the timeline was reclaimed.
    Sweep(TimelineRef),
    /// Ends a joint membership, should the healer that began it not have.
    FinishMove(TimelineRef),
    /// Raises a timeline's horizon and drops what nobody can read.
    Clean(TimelineRef),
    /// Queues a cleanup of each of a tenant's timelines, after its window has changed.
    CleanTenant(TenantId),
    /// Releases what an import or an export held, should its request not have.
    ExpireTransfer(TransferId),
    /// Seals a timeline that lost its name while most of its acceptors were on other disks, or silent.
    /// After a rescue it also stores the heir's record, should the request not have.
    Seal(TimelineRef),
    /// Purges a deleted branch whose time is up.
    PurgeBranch { tenant: TenantId, branch: String, id: BranchId },
    /// Purges a deleted tenant whose time is up, or finishes a purge, should its request not have.
    PurgeTenant(TenantFacts),
    /// Holds a tenant's stored bytes against its limit.
    CheckStorage(TenantFacts),
    /// Stops the computes that a replaced password opened, should the rotation's request not have.
    EndSessions(TimelineRef, Vec<ComputeId>),
    /// Tells a branch's host whether it is protected, should the request that changed that not have.
    TellProtection { tenant: TenantId, branch: String },
}

/// Keeps work that takes minutes from holding up work that takes milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Quick,
    Slow,
}

/// The tasks that get only a share of their lane.
#[derive(PartialEq, Eq)]
pub enum Group {
    Kind(Discriminant<Work>),
    Tenant(Option<TenantId>),
}

impl Work {
    pub fn group(&self) -> Group {
        match self.lane() {
            Lane::Quick => Group::Kind(discriminant(self)),
            Lane::Slow => Group::Tenant(self.tenant()),
        }
    }

    pub fn lane(&self) -> Lane {
        match self {
            Self::Clean(_) | Self::CleanTenant(_) | Self::FinishMove(_) | Self::CheckStorage(_) => {
                Lane::Slow
            }
            _ => Lane::Quick,
        }
    }

    /// Whether every pull-request run leaves such a task behind. No request waits for one.
    pub fn ends_a_run(&self) -> bool {
        matches!(self, Self::Reclaim(_) | Self::FinishChange { .. })
    }

    /// Whose work it is, if that can be told without the catalog.
    pub fn tenant(&self) -> Option<TenantId> {
        match self {
            Self::Expire { tenant, .. }
            | Self::FinishChange { tenant, .. }
            | Self::TellProtection { tenant, .. }
            | Self::PurgeBranch { tenant, .. }
            | Self::CleanTenant(tenant) => Some(*tenant),
            Self::FinishTenantDeletion(facts)
            | Self::PurgeTenant(facts)
            | Self::CheckStorage(facts)
            | Self::ReclaimTenant(PurgedTenant { facts, .. }) => Some(facts.id),
            Self::Reclaim(timeline)
            | Self::Sweep(timeline)
            | Self::Seal(timeline)
            | Self::EndSessions(timeline, _)
            | Self::FinishMove(timeline)
            | Self::Clean(timeline) => Some(timeline.tenant),
            Self::ExpireTransfer(_) => None,
        }
    }

    pub fn at(self, due: Timestamp) -> Task {
        Task { due, work: self, failures: 0 }
    }

    pub fn now(self) -> Task {
        self.at(Timestamp::now())
    }

    /// For work that the caller is about to do itself.
    pub fn backstop(self) -> Task {
        self.at(Timestamp::now() + BACKSTOP_DELAY)
    }

    /// Due within one `period`, at a time that all requests for this work until then agree on, so
    /// that they make one row. Different work gets different times.
    pub fn within(self, period: Duration, now: Timestamp) -> Task {
        let period = (period.as_micros() as u64).max(1);
        let spread = u128::from(checksum(self.to_string().as_bytes()));
        let phase = ((spread * u128::from(period)) >> u32::BITS) as u64;
        self.at(Timestamp(now.0 + period - (now.0 + phase) % period))
    }
}

/// Two that print alike are the same work.
impl fmt::Display for Work {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Expire { tenant, branch } => write!(formatter, "expire/{tenant}/{branch}"),
            Self::FinishChange { tenant, branch } => write!(formatter, "change/{tenant}/{branch}"),
            Self::FinishTenantDeletion(facts) => write!(formatter, "delete-tenant/{}", facts.id),
            Self::ReclaimTenant(tenant) => write!(formatter, "reclaim-tenant/{}", tenant.facts.id),
            Self::Reclaim(timeline) => write!(formatter, "reclaim/{timeline}"),
            Self::Sweep(timeline) => write!(formatter, "sweep/{timeline}"),
            Self::Seal(timeline) => write!(formatter, "seal/{timeline}"),
            Self::EndSessions(timeline, computes) => {
                write!(
                    formatter,
                    "end-sessions/{timeline}/{}",
                    checksum(format!("{computes:?}").as_bytes())
                )
            }
            Self::TellProtection { tenant, branch } => {
                write!(formatter, "protection/{tenant}/{branch}")
            }
            Self::FinishMove(timeline) => write!(formatter, "move/{timeline}"),
            Self::Clean(timeline) => write!(formatter, "clean/{timeline}"),
            Self::CleanTenant(tenant) => write!(formatter, "clean-tenant/{tenant}"),
            Self::ExpireTransfer(id) => write!(formatter, "expire-transfer/{id}"),
            Self::PurgeBranch { tenant, branch, id } => {
                write!(formatter, "purge/{tenant}/{branch}/{id}")
            }
            Self::PurgeTenant(facts) => write!(formatter, "purge-tenant/{}", facts.id),
            Self::CheckStorage(facts) => write!(formatter, "check-storage/{}", facts.id),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Task {
    pub due: Timestamp,
    pub work: Work,
    pub failures: u32,
}

impl Task {
    /// A lane's tasks, the earliest first.
    pub fn in_lane(lane: Lane) -> Key<Self> {
        Key::new(format_args!("{}/", lane as u8))
    }
}

impl Row for Task {
    const TABLE: &str = "task";

    fn key(&self) -> Key<Self> {
        Key::new(format_args!("{}/{:016x}/{}", self.work.lane() as u8, self.due.0, self.work))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_for_the_same_work_share_a_time_that_is_still_to_come() {
        let period = Duration::from_secs(60);
        let due = |tenant, now| Work::CleanTenant(TenantId(tenant)).within(period, now).due;
        let now = Timestamp(1_000_000_000);
        let first = due(1, now);
        assert!(now < first && first <= now + period);
        assert_eq!(due(1, Timestamp(first.0 - 1)), first);
        assert_eq!(due(1, first), first + period);
        assert_ne!(due(2, now), first);
    }
}
