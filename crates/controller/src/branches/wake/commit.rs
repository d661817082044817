//! Writes a plan's rows. None of this can wait, so none of it asks another node.

use silt_base::NodeName;
use silt_wire::ComputeMode;

use super::Occasion;
use super::facts::{Facts, ForkRequest};
use super::plan::{ComputePlan, ForkPlan};
use crate::branches::put_branch;
use crate::cluster::roster::Roster;
use crate::cluster::{Nodes, require_nodes, set_membership};
use crate::history;
use crate::rows::{Receipt, Row, Slot, Timeline, Transaction};

pub fn write_fork(
    transaction: &Transaction,
    roster: &Roster,
    request: ForkRequest<'_>,
    ForkPlan { branch, timeline, point, eras, writer, .. }: &ForkPlan,
) {
    history::put_fork(transaction, point, timeline);
    eras.clone().inherit(transaction, timeline);
    put_branch(transaction, branch);
    transaction.put(&Receipt::about(request.id, branch.id));
    let detail = format_args!("from {} at {}", request.parent().name, point.position);
    request.path().audit(request.id, "branch.create").with_detail(detail).record(transaction);
    // Has the rows remembered, for the wake or the deletion that follows.
    transaction.expect_absent(timeline.key());
    if request.starts_writer {
        transaction.expect_absent(Slot::of_writers(timeline.id));
    }
    if let Some(writer) = writer {
        write_lease(transaction, roster, writer);
    }
}

/// It writes nothing for a login or a start that has found its compute.
pub fn write_wake(
    transaction: &Transaction,
    roster: &Roster,
    facts: &Facts,
    occasion: Occasion<'_>,
    plan: &ComputePlan,
) {
    write_lease(transaction, roster, plan);
    // So that a rotation of the passwords which has listed the computes runs again.
    if plan.new_lease.is_some() && plan.mode != ComputeMode::Writer {
        transaction.touch(&facts.branch);
    }
    if let Occasion::Takeover(request) = occasion {
        // A repeat learns from this whether the branch was stopped meanwhile.
        let stops = facts.receipt.as_ref().and_then(|it| it.made.clone());
        let made = stops.or_else(|| Some(facts.branch.stops.to_string()));
        transaction.put(&Receipt { made, ..Receipt::new(request) });
        if facts.receipt.is_none() {
            transaction.put(&Receipt::annex(request, facts.branch.id));
            facts.path().audit(request, "compute.takeover").record(transaction);
        }
    }
}

fn write_lease(transaction: &Transaction, roster: &Roster, plan: &ComputePlan) {
    let Some(lease) = &plan.new_lease else { return };
    if let Some(first) = plan.first_members() {
        require_nodes(transaction, roster, &first.members);
        let mut unwritten = Timeline { membership: None, ..plan.timeline.clone() };
        set_membership(transaction, roster, &mut unwritten, first.clone());
    }
    if let Some(pin) = &plan.compute.pin {
        transaction.put(pin);
    }
    transaction.put(&plan.compute);
    transaction.put(&lease.slot);
}

/// Counts a plan against the nodes that it has chosen, and takes that back unless it is committed.
///
/// The count cannot wait for the commit. All forks of a burst are planned before the first is
/// committed, so they would all choose the same nodes.
pub struct Placed<'a> {
    nodes: &'a Nodes,
    chosen: Vec<NodeName>,
}

impl<'a> Placed<'a> {
    /// `roster` is that of `nodes`, and must be unlocked before this is dropped.
    pub fn count(nodes: &'a Nodes, roster: &mut Roster, plan: Option<&ComputePlan>) -> Self {
        let members =
            plan.and_then(ComputePlan::first_members).into_iter().flat_map(|it| &it.members);
        let chosen =
            Vec::from_iter(members.map(|it| it.node).chain(plan.map(|it| it.compute.host)));
        chosen.iter().for_each(|&node| roster.count_placed(node));
        Self { nodes, chosen }
    }

    pub fn keep(mut self) {
        self.chosen.clear();
    }
}

impl Drop for Placed<'_> {
    fn drop(&mut self) {
        self.chosen.iter().for_each(|&node| self.nodes.roster().take_back_placed(node));
    }
}
