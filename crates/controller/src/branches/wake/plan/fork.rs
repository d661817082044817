//! Decides a fork's rows, and its writer if it is to have one at once.

use std::time::Duration;

use silt_api::{At, CreateBranch, FIRST_BRANCH};
use silt_base::NodeName;
use silt_wire::ComputeMode;

use super::{ComputePlan, new_compute};
use crate::branches::new_branch;
use crate::branches::wake::facts::{Facts, ForkFacts, ForkRequest, StartingPoint};
use crate::cluster::hosts::PlacementHints;
use crate::cluster::roster::Roster;
use crate::history::Point;
use crate::rollback::Verified;
use crate::rows::{Branch, BranchRecord, Eras, Holder, PreviousHistory, Slot, Tenant, Timeline};

/// `silt run` gives its fork no more than this at a time.
const RUN_TIME_TO_LIVE_MAX: Duration = Duration::from_hours(1);

/// All that is decided about one fork.
pub struct ForkPlan {
    pub tenant: Tenant,
    pub branch: Branch,
    /// The fork's own. It gets its acceptors from `writer`.
    pub timeline: Timeline,
    /// Where it leaves its parent.
    pub point: Point,
    pub eras: Eras,
    /// Whether the time of `point` is to be looked up after the commit.
    pub needs_moment: bool,
    /// `None` unless the request wants one, and there is a host and a majority of acceptors for it.
    pub writer: Option<ComputePlan>,
}

impl ForkPlan {
    /// Its rows as the commit leaves them, if it has a writer.
    pub fn record(&self, parent: Timeline) -> Option<BranchRecord> {
        Some(BranchRecord {
            tenant: self.tenant.clone(),
            branch: self.branch.clone(),
            timeline: self.writer.as_ref()?.timeline.clone(),
            eras: self.eras.clone().inherited_by(&self.timeline),
            pin: Some(self.point.pin(Holder(self.timeline.id.0))),
            parent: Some(parent),
            loaded_for: None,
        })
    }
}

/// Plans a fork. `controller` is the one that will call the writer's host.
pub fn fork(
    facts: ForkFacts,
    roster: &Roster,
    request: ForkRequest<'_>,
    controller: NodeName,
) -> ForkPlan {
    let ForkFacts { tenant, parent, parent_timeline, point, mut eras, now } = facts;
    let (wanted, caller) = (request.wanted, request.id.caller);
    // A reset refuses the times from here on, so this must not be too late.
    let created_at = now.earliest();
    let moment = match wanted.at {
        None => Some(created_at),
        Some(At::Time(time)) => Some(time),
        Some(At::Position(_)) => point.saved_at.map(|time| time.min(created_at)),
    };
    // A fork of the past leaves out what its parent has done since.
    if wanted.at.is_some() {
        eras.end(point.position, Some(PreviousHistory::of(&parent, &parent_timeline)), now);
    }
    let timeline = point.timeline.child(point.position);
    let time_to_live = wanted.ttl_seconds.map(Duration::from_secs);
    let mut branch = Branch {
        label: wanted.label.clone(),
        has_superuser: parent.grants_superuser()
            || tenant.policy.fork_superuser && wanted.name != FIRST_BRANCH,
        moment: moment.unwrap_or(created_at).max(tenant.created_at),
        parent: Some((parent.id, parent.name)),
        expires_at: time_to_live.map(|it| now.own + it),
        time_to_live,
        dated_early_by: now.cluster.since(created_at),
        ..new_branch(&wanted.name, &timeline, created_at)
    };
    branch.safeguards.is_by_forks_only = caller.is_forks_only;
    branch.safeguards.made_by = caller.source.and(Some(caller.token));

    let is_for_a_run = is_for_a_run(wanted);
    let writer = request.starts_writer.then(|| {
        let slot = Slot::empty(timeline.id, ComputeMode::Writer);
        let start = StartingPoint::Head(Verified::being_made(timeline.clone()));
        let (tenant, branch, timeline) = (tenant.clone(), branch.clone(), timeline.clone());
        let facts = Facts { tenant, branch, timeline, slot, password: None, receipt: None };
        let hints =
            PlacementHints { controller: Some(controller), is_for_a_run, ..Default::default() };
        new_compute(&facts, start, roster, hints).ok()
    });
    // A run's fork is soon dropped, and that is slower once its row has changed.
    let needs_moment = moment.is_none() && !is_for_a_run;
    ForkPlan { tenant, branch, timeline, point, eras, needs_moment, writer: writer.flatten() }
}

/// Whether the fork is used at once, and not for long.
fn is_for_a_run(wanted: &CreateBranch) -> bool {
    wanted.start && wanted.ttl_seconds.is_some_and(|it| it <= RUN_TIME_TO_LIVE_MAX.as_secs())
}
