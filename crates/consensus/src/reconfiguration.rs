//! The controller's half of a membership change: when to begin, finish or abandon one.
//!
//! A controller reads a timeline's membership from the catalog, calls [`next_step`], does what it
//! says, and repeats. It stores a membership only if the catalog still holds the one that it read.
//!
//! Quorum intersection keeps every step safe for as long as disks are merely slow or silent. These
//! rules are for disks that *vanish*: they keep the WAL from being moved onto a directory that
//! stands in for a volume which is not mounted yet.

use silt_base::{Generation, Member, Membership, NodeName, planted};

use crate::old_catalog::is_recovered;

/// What heartbeats say of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Liveness {
    Up,
    /// Starting, or not listened to for long enough.
    Unsure,
    Down,
    /// Down for so long that it is not expected back.
    Gone,
}

/// What a controller believes about one acceptor. It may be out of date.
#[derive(Clone, Copy, Debug)]
pub struct NodeView {
    /// The disk on which it last served. A node runs on one disk at a time.
    pub disk: Option<Member>,
    pub liveness: Liveness,
    pub is_draining: bool,
}

/// A controller's view of all acceptors.
pub trait Fleet {
    /// `None` for a node that has been removed.
    fn view(&self, node: NodeName) -> Option<NodeView>;

    /// The preferred acceptor among those on other nodes than `others`, fit or not.
    fn best_beside(&self, others: &[Member]) -> Option<NodeName>;
}

/// How a controller's last [`Step::HandOver`] ended.
#[derive(Clone, Copy, Debug)]
pub struct HandOver {
    /// That of the joint membership.
    pub generation: Generation,
    pub succeeded: bool,
}

/// What a controller does next about one timeline.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Nothing: no member is retired, or no acceptor is free to succeed it.
    Rest,
    /// Try again later: too few of the disks that the change needs are running.
    Wait,
    /// Store this joint membership.
    Begin(Membership),
    /// Run [`crate::Goal::HandOver`]. Stop early if the next step becomes another.
    HandOver,
    /// Store this membership, the successors alone, and tell the acceptors of both lists.
    Finish(Membership),
    /// Store this membership, the old members alone, and tell the acceptors of both lists. That is
    /// safe at any time, since each commit under the joint membership is on an old majority.
    Abandon(Membership),
}

impl Step {
    /// The membership that this step stores.
    pub fn membership(&self) -> Option<&Membership> {
        match self {
            Self::Begin(next) | Self::Finish(next) | Self::Abandon(next) => Some(next),
            Self::Rest | Self::Wait | Self::HandOver => None,
        }
    }
}

/// Decides from the catalog's membership, and from this controller's `last` hand-over if any.
///
/// Invariant: a hand-over runs only if one view shows a majority of the old members running and no
/// joiner displaced. A view has one disk for each node, so no change ever depends on two disks of
/// one node. That holds however stale the view is.
pub fn next_step(fleet: &impl Fleet, now: &Membership, last: Option<HandOver>) -> Step {
    let Membership { generation, members, .. } = now;
    let next = |members: &[Member], successors| Membership {
        generation: generation.next(),
        members: members.to_vec(),
        successors,
    };
    let members_run = has_running_majority(fleet, members);
    let Some(heirs) = &now.successors else {
        return match successors(fleet, members) {
            None => Step::Rest,
            Some(_) if !members_run => Step::Wait,
            chosen => Step::Begin(next(members, chosen)),
        };
    };
    let succeeded = last.filter(|last| last.generation == *generation).map(|last| last.succeeded);
    let mut joiners = heirs.iter().filter(|heir| !members.contains(heir));
    let mut lost_a_joiner = joiners.any(|&joiner| is_retired(fleet, joiner));
    if planted::is_on("trust-vanished-disks") {
        lost_a_joiner &= succeeded == Some(false);
    }
    // If the old majority has gone since the hand-over, only the successors can carry on.
    let should_finish = has_running_majority(fleet, heirs) && !(lost_a_joiner && members_run);
    // The lost catalog may have finished the change, so the old members alone may lack commits.
    if is_recovered(now) && succeeded != Some(true) && !planted::is_on("abandon-recovered-change") {
        let may_try = succeeded.is_none() && members_run && has_running_majority(fleet, heirs);
        return if may_try { Step::HandOver } else { Step::Wait };
    }
    match succeeded {
        Some(true) if should_finish => Step::Finish(next(heirs, None)),
        _ if lost_a_joiner || !members_run => Step::Abandon(next(members, None)),
        Some(_) => Step::Wait,
        None => Step::HandOver,
    }
}

/// Whether a member should be replaced: its node has another disk, or is gone or draining.
pub fn is_retired(fleet: &impl Fleet, member: Member) -> bool {
    fleet.view(member.node).is_none_or(|node| {
        node.disk != Some(member) || node.is_draining || node.liveness == Liveness::Gone
    })
}

/// `members` with the retired ones replaced, or `None` if none needs to be or can be.
///
/// A node that came back with another disk may succeed its own earlier one.
pub fn successors(fleet: &impl Fleet, members: &[Member]) -> Option<Vec<Member>> {
    let mut chosen = members.to_vec();
    for (index, &member) in members.iter().enumerate() {
        if is_retired(fleet, member) {
            let others = [&chosen[..index], &chosen[index + 1..]].concat();
            let best = fleet.best_beside(&others).and_then(|node| fleet.view(node));
            let fit = best.filter(|node| node.liveness == Liveness::Up && !node.is_draining);
            chosen[index] = fit.and_then(|node| node.disk).unwrap_or(member);
        }
    }
    (chosen != members).then_some(chosen)
}

/// Whether the member's node is not down, and is on that very disk.
pub fn is_running(fleet: &impl Fleet, member: Member) -> bool {
    let view = fleet.view(member.node);
    view.is_some_and(|node| node.disk == Some(member) && node.liveness < Liveness::Down)
}

fn has_running_majority(fleet: &impl Fleet, list: &[Member]) -> bool {
    2 * list.iter().filter(|&&member| is_running(fleet, member)).count() > list.len()
        || planted::is_on("trust-vanished-disks")
}

#[cfg(test)]
mod tests {
    use silt_base::Incarnation;

    use super::*;

    /// Nodes `a`, `b` and `c` are up, each on the disk with this number.
    struct Disks([u128; 3]);

    impl Disks {
        fn members(&self) -> Vec<Member> {
            let member = |(node, disk): (&str, u128)| Member {
                node: node.parse().unwrap(),
                incarnation: Incarnation(disk),
            };
            ["a", "b", "c"].into_iter().zip(self.0).map(member).collect()
        }
    }

    impl Fleet for Disks {
        fn view(&self, node: NodeName) -> Option<NodeView> {
            let disk = self.members().into_iter().find(|member| member.node == node);
            Some(NodeView { disk, liveness: Liveness::Up, is_draining: false })
        }

        fn best_beside(&self, others: &[Member]) -> Option<NodeName> {
            let mut nodes = self.members().into_iter().map(|member| member.node);
            nodes.find(|node| others.iter().all(|other| other.node != *node))
        }
    }

    fn membership(generation: u64, successors: Option<Disks>) -> Membership {
        let (generation, members) = (Generation(generation), Disks([0; 3]).members());
        Membership { generation, members, successors: successors.map(|it| it.members()) }
    }

    #[test]
    fn no_change_begins_while_most_members_are_on_other_disks() {
        let step = |disks| next_step(&Disks(disks), &membership(1, None), None);
        assert_eq!(step([0, 0, 0]), Step::Rest);
        assert_eq!(step([0, 1, 0]), Step::Begin(membership(2, Some(Disks([0, 1, 0])))));
        assert_eq!([step([1, 1, 0]), step([1, 1, 1])], [Step::Wait, Step::Wait]);
    }

    /// Release 0.1 began such changes, and a catalog may still hold one.
    #[test]
    fn a_change_that_needs_two_disks_of_one_node_is_abandoned_in_every_view() {
        for successors in [[1, 1, 0], [1, 1, 1]] {
            for bits in 0..8 {
                let view = Disks([bits & 1, bits >> 1 & 1, bits >> 2]);
                let step = next_step(&view, &membership(2, Some(Disks(successors))), None);
                assert_eq!(step, Step::Abandon(membership(3, None)));
            }
        }
    }
}
