//! Decides which compute serves a request, where it runs and what it may do.
//!
//! Nothing here does I/O, or changes the roster. It only draws ids and dates new rows.

mod fork;
#[cfg(test)]
mod tests;

use silt_api::Timestamp;
use silt_base::{ComputeId, Error, Generation, Membership, Result};
use silt_wire::ComputeMode;

pub use self::fork::{ForkPlan, fork};
use super::Occasion;
use super::facts::{Facts, StartingPoint};
use crate::branches::logins::LoginPolicy;
use crate::branches::sanitizing::check_login;
use crate::cluster::hosts::{self, PlacementHints};
use crate::cluster::placement;
use crate::cluster::roster::Roster;
use crate::rows::{Announcement, Branch, Compute, Holder, Slot, Tenant, Timeline};

/// How many writers that were taken over may still be running.
const DEPOSED_MAX: usize = 8;

/// All that is decided about one compute. [`super::spec`] turns it into the message for its host.
#[derive(Clone, Debug)]
pub struct ComputePlan {
    pub mode: ComputeMode,
    pub logins: LoginPolicy,
    pub config: ComputeConfig,
    pub shards: ShardMap,
    /// `tenant/branch`, for people.
    pub label: String,
    /// The timeline that it writes or shows, as the commit leaves that. For a new reader, this may
    /// be an ancestor of its branch's.
    pub timeline: Timeline,
    /// Its lease, which names its host.
    pub compute: Compute,
    /// Set unless the catalog has the lease already.
    pub new_lease: Option<NewLease>,
}

/// How a host runs a compute.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ComputeConfig {
    /// Forks give way first on a host that is full.
    pub is_fork: bool,
    /// A protected fork gives way after the others.
    pub is_protected: bool,
}

/// How a compute's pages are divided. Which page server has each shard is only a hint, and is
/// read at the launch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShardMap {
    pub count: u8,
}

/// What is committed together with a new compute's lease.
#[derive(Clone, Debug)]
pub struct NewLease {
    /// Has the new compute as its current one.
    pub slot: Slot,
    /// Whether the plan gives the timeline its first acceptors.
    pub is_first_writer: bool,
}

impl ComputePlan {
    fn new(facts: &Facts, timeline: Timeline, compute: Compute) -> Self {
        let (Facts { tenant, branch, .. }, mode) = (facts, compute.mode());
        assert_eq!(mode, facts.slot.mode, "a slot has computes of one mode");
        let is_protected = branch.safeguards.is_protected;
        Self {
            mode,
            logins: LoginPolicy::of(tenant, branch, mode),
            config: ComputeConfig { is_fork: branch.is_fork(), is_protected },
            shards: ShardMap { count: timeline.tenant.shard_count },
            label: facts.path().to_string(),
            timeline,
            compute,
            new_lease: None,
        }
    }

    /// The timeline's first acceptors, if this plan has chosen them.
    pub fn first_members(&self) -> Option<&Membership> {
        self.new_lease
            .as_ref()
            .filter(|it| it.is_first_writer)
            .and(self.timeline.membership.as_ref())
    }
}

/// Fails if the tenant's storage limit keeps `branch` from having a compute in `mode`.
pub fn check_room(tenant: &Tenant, branch: &Branch, mode: ComputeMode) -> Result<()> {
    match mode {
        ComputeMode::Writer => tenant.check_room_to_write(branch.is_production()),
        ComputeMode::ReadAt(_) => Ok(()),
    }
}

/// Refuses the request, or finds the compute that the catalog has for it. With `None`, the request
/// needs a [`new_compute`], and may have one.
pub fn recorded_compute(facts: &Facts, occasion: Occasion<'_>) -> Result<Option<ComputePlan>> {
    check_rights(facts, occasion)?;
    let takes_over = matches!(occasion, Occasion::Takeover(_)) && facts.receipt.is_none();
    match &facts.slot.current {
        Some(compute) if !takes_over => {
            Ok(Some(ComputePlan::new(facts, facts.timeline.clone(), compute.clone())))
        }
        Some(_) if facts.slot.deposed.len() >= DEPOSED_MAX => {
            Err(Error::busy("too many deposed writers are still running"))
        }
        _ if has_stopped_since(facts, occasion) => {
            Err(Error::superseded(format_args!("{} has stopped since that request", facts.path())))
        }
        _ => Ok(None),
    }
}

fn check_rights(facts: &Facts, occasion: Occasion<'_>) -> Result<()> {
    let Facts { tenant, branch, timeline, .. } = facts;
    match occasion {
        Occasion::Start(request) | Occasion::Takeover(request) => {
            request.caller.require_access(branch)?;
            check_room(tenant, branch, ComputeMode::Writer)
        }
        Occasion::Login { role, proven, mode, .. } => {
            check_room(tenant, branch, mode)?;
            check_login(tenant, branch, timeline, role, mode)?;
            match facts.password.as_ref() == Some(proven) {
                true => Ok(()),
                false => Err(Error::denied("the password has changed")),
            }
        }
    }
}

/// A request that was held up, or is repeated, must not undo a later stop.
fn has_stopped_since(Facts { branch, receipt, .. }: &Facts, occasion: Occasion<'_>) -> bool {
    match occasion {
        Occasion::Login { stops, .. } => stops.is_some_and(|seen| seen != branch.stops),
        // It has a receipt only once it has been answered.
        Occasion::Start(_) => receipt.is_some(),
        Occasion::Takeover(_) => {
            let seen = receipt.as_ref().and_then(|it| it.made.as_ref());
            seen.is_some_and(|seen| *seen != branch.stops.to_string())
        }
    }
}

/// Chooses a host and, for a timeline's first writer, the acceptors. It deposes the slot's
/// current compute, if there is one.
pub fn new_compute(
    facts: &Facts,
    start: StartingPoint,
    roster: &Roster,
    hints: PlacementHints<'_>,
) -> Result<ComputePlan> {
    let own = &facts.timeline;
    let fork_of = own.parent.map(|_| own.tenant.id);
    let hints = PlacementHints { fork_of, postgres: Some(own.tenant.postgres), ..hints };
    let host = &hosts::host(roster, hints)?.row;
    let id = ComputeId::generate();
    let (mut timeline, pin) = match start {
        StartingPoint::Head(verified) => (verified.into_row(), None),
        StartingPoint::Past(point) => {
            let pin = point.pin(Holder(id.0));
            (point.timeline, Some(pin))
        }
    };
    let compute = Compute {
        id,
        host: host.name,
        host_boot: host.boot,
        timeline: own.reference(),
        pin,
        created_at: Timestamp::now(),
        is_for_a_run: hints.is_for_a_run,
    };
    let is_first_writer = compute.mode() == ComputeMode::Writer && timeline.membership.is_none();
    if is_first_writer {
        let members = placement::members(roster)?;
        timeline.membership =
            Some(Membership { generation: Generation(1), members, successors: None });
        timeline.announcement = Some(Announcement::Due);
    }
    let mut slot = facts.slot.clone();
    let former = slot.current.replace(compute.clone());
    slot.deposed.extend(former);
    let new_lease = Some(NewLease { slot, is_first_writer });
    Ok(ComputePlan { new_lease, ..ComputePlan::new(facts, timeline, compute) })
}
