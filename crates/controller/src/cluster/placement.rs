//! Chooses storage nodes, by health first, then by zone, then by their work, disk and load.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use silt_base::{Error, Member, Membership, NodeName, Result, TenantId};
use silt_consensus::reconfiguration::{self, Fleet, Liveness, NodeView};
use silt_wire::Role;
use silt_wire::protocol::pages::Routes;

use super::balance;
use super::roster::{Health, Known, Roster};
use crate::rows::Owner;

/// The acceptors of one timeline.
pub const MEMBERS: usize = 3;
/// The page servers that a compute is told of for each shard.
pub const ROUTE_LENGTH: usize = 3;
/// A shard leaves for a newer page server only if its owner carries twice as much and this more.
const IMBALANCE_MIN: u64 = 8;

/// The first acceptors of a timeline. One that is down is taken if there is no other, since the
/// other two are a majority. So is one doubtful disk, whose vanishing would lose nothing.
pub fn members(roster: &Roster) -> Result<Vec<Member>> {
    let (mut chosen, mut has_doubtful) = (Vec::new(), false);
    while chosen.len() < MEMBERS {
        let is_allowed = |node: &Known| !has_doubtful || node.doubtful_disk().is_none();
        let next = best_acceptor(roster, &chosen, is_allowed).ok_or_else(|| too_few(roster))?;
        has_doubtful |= next.doubtful_disk().is_some();
        chosen.extend(next.row.member());
    }
    if 2 * chosen.iter().filter(|member| !roster.is_down(member.node)).count() < MEMBERS {
        return Err(Error::unavailable("no majority of acceptors is up"));
    }
    Ok(chosen)
}

/// The acceptors that are to witness the catalog's edition. One that is down is taken if there is
/// no other, or every change would wait for object storage until it is back.
pub fn witnesses(roster: &Roster) -> Option<Vec<Member>> {
    let mut chosen = Vec::new();
    while chosen.len() < MEMBERS {
        chosen.push(best_acceptor(roster, &chosen, |_| true)?.row.member()?);
    }
    let well = chosen.iter().filter(|it| are_all_well(roster, &[**it])).count();
    (2 * well > MEMBERS && !chosen.iter().any(|it| is_retired(roster, *it))).then_some(chosen)
}

/// Whether well acceptors could take over from a retired witness, or would be in more zones.
pub fn has_better_witnesses(roster: &Roster, current: &[Member]) -> bool {
    let zones = |members: &[Member]| zone_count(roster, members.iter().map(|it| it.node));
    witnesses(roster).filter(|others| are_all_well(roster, others)).is_some_and(|others| {
        current.iter().any(|it| is_retired(roster, *it)) || zones(&others) > zones(current)
    })
}

fn too_few(roster: &Roster) -> Error {
    let joined = roster.of(Role::Acceptor).filter(|node| node.row.member().is_some());
    if joined.count() < MEMBERS {
        return Error::unavailable(format_args!("fewer than {MEMBERS} acceptors have joined"));
    }
    on_new_disks(roster.of(Role::Acceptor).filter_map(Known::doubtful_disk))
}

/// The doubtful disks among the successors, if they are a majority.
pub fn doubtful_majority(roster: &Roster, joint: &Membership) -> Vec<Member> {
    let successors = joint.successors.iter().flatten().copied();
    let doubtful = Vec::from_iter(successors.filter(|it| is_doubtful(roster, it)));
    if 2 * doubtful.len() > MEMBERS { doubtful } else { Vec::new() }
}

/// The same, if they are a majority only with those that join.
pub fn new_doubtful_majority(roster: &Roster, joint: &Membership) -> Vec<Member> {
    let doubtful = doubtful_majority(roster, joint);
    let staying = doubtful.iter().filter(|it| joint.members.contains(it)).count();
    if 2 * staying < MEMBERS { doubtful } else { Vec::new() }
}

pub fn on_new_disks(doubtful: impl IntoIterator<Item = Member>) -> Error {
    Error::unavailable(format_args!(
        "{} are on new disks while their earlier ones still hold WAL; check that their volumes are \
         mounted, or see `silt rescue`",
        Vec::from_iter(doubtful.into_iter().map(|disk| disk.node.to_string())).join(" and ")
    ))
}

fn best_acceptor<'a>(
    roster: &'a Roster,
    beside: &[Member],
    is_allowed: impl Fn(&Known) -> bool,
) -> Option<&'a Known> {
    let taken = Vec::from_iter(beside.iter().map(|member| member.node));
    let free = |node: &&Known| node.row.incarnation.is_some() && !taken.contains(&node.row.name);
    roster.of(Role::Acceptor).filter(free).filter(|node| is_allowed(node)).min_by_key(|node| {
        let crowd = same_zone(roster, node, &taken);
        (node.health > Health::Unheard, node.row.is_draining, crowd, node.health, node.load())
    })
}

impl Fleet for Roster {
    fn view(&self, node: NodeName) -> Option<NodeView> {
        let node = self.get(node)?;
        let liveness = match node.health {
            Health::Up => Liveness::Up,
            Health::Gone => Liveness::Gone,
            _ if node.is_down() => Liveness::Down,
            _ => Liveness::Unsure,
        };
        Some(NodeView { disk: node.row.member(), liveness, is_draining: node.row.is_draining })
    }

    fn best_beside(&self, others: &[Member]) -> Option<NodeName> {
        best_acceptor(self, others, |_| true).map(|node| node.row.name)
    }
}

/// The acceptors, for a move that takes no doubtful disk beside another.
pub struct Wary<'a>(pub &'a Roster);

impl Fleet for Wary<'_> {
    fn view(&self, node: NodeName) -> Option<NodeView> {
        self.0.view(node)
    }

    fn best_beside(&self, others: &[Member]) -> Option<NodeName> {
        let has_doubtful = others.iter().any(|it| is_doubtful(self.0, it));
        let is_allowed = |node: &Known| !has_doubtful || node.doubtful_disk().is_none();
        best_acceptor(self.0, others, is_allowed).map(|node| node.row.name)
    }
}

fn is_doubtful(roster: &Roster, disk: &Member) -> bool {
    roster.get(disk.node).and_then(Known::doubtful_disk) == Some(*disk)
}

/// Whether a member should give up its seats: its disk is another, or its node is gone or leaving.
pub fn is_retired(roster: &Roster, member: Member) -> bool {
    reconfiguration::is_retired(roster, member)
}

/// Whether so many members' nodes are on other disks, or removed, that no writer has a quorum.
/// Silence does not count: a silent acceptor may be serving a writer.
pub fn is_quorum_displaced(roster: &Roster, membership: &Membership) -> bool {
    let is_in_place =
        |it: &Member| roster.get(it.node).is_some_and(|at| at.row.member() == Some(*it));
    !membership.is_quorum(is_in_place)
}

/// Whether `member` is retired, and enough acceptors are up that one of them may be free to
/// succeed it. Otherwise there is no point in looking at its timelines.
pub fn may_be_replaced(roster: &Roster, member: Member) -> bool {
    let fit =
        roster.of(Role::Acceptor).filter(|node| node.health == Health::Up && node.takes_work());
    is_retired(roster, member) && fit.count() >= MEMBERS
}

/// How many zones `nodes` are in. One that has no zone, or has been removed, shares with none.
pub fn zone_count(roster: &Roster, nodes: impl IntoIterator<Item = NodeName>) -> usize {
    let zone = |node| roster.get(node).and_then(|it| it.row.zone.as_ref()).ok_or(node);
    BTreeSet::from_iter(nodes.into_iter().map(zone)).len()
}

/// Whether all of `members` are up, on their own disks, and staying.
pub fn are_all_well(roster: &Roster, members: &[Member]) -> bool {
    let is_up = |it: &Member| roster.get(it.node).is_some_and(|node| node.health == Health::Up);
    members.iter().all(|member| is_up(member) && !is_retired(roster, *member))
}

/// `members` in one more zone: the busiest of those that share a zone gives way. Nothing forces such
/// a move, so it is made only while every acceptor that takes part is well.
pub fn spread(roster: &Roster, members: &[Member]) -> Option<Vec<Member>> {
    let nodes = Vec::from_iter(members.iter().map(|member| member.node));
    let known = nodes.iter().filter_map(|node| roster.get(*node));
    let leaver = known.filter(|it| same_zone(roster, it, &nodes) > 1).max_by_key(|it| it.load())?;
    let joiner = best_acceptor(roster, members, |node| {
        let is_fit = node.health == Health::Up && node.takes_work();
        is_fit && node.doubtful_disk().is_none() && same_zone(roster, node, &nodes) == 0
    })?;
    let joiner = joiner.row.member()?;
    let successors = members.iter().map(|it| if it.node == leaver.row.name { joiner } else { *it });
    are_all_well(roster, members).then(|| successors.collect())
}

/// An owner for a shard whose siblings are owned by `siblings`.
pub fn owner(roster: &Roster, siblings: &[NodeName]) -> Option<NodeName> {
    let servers = Vec::from_iter(roster.of(Role::PageServer).filter(|node| node.takes_work()));
    let best = servers.iter().min_by_key(|node| {
        let crowd = (count_of(node.row.name, siblings), same_zone(roster, node, siblings));
        let is_overworked = node.is_overworked_among(&servers);
        (node.health, crowd, is_overworked, balance::fullness(node), node.load())
    });
    best.map(|node| node.row.name)
}

/// Where shard `number` must go at once, because its owner is down or distant. `owners` has one for each shard.
pub fn rescuer(
    roster: &Roster,
    tenant: TenantId,
    owners: &[NodeName],
    number: usize,
) -> Option<NodeName> {
    roster.gives_up_shards(owners[number]).then(|| successor(roster, tenant, owners, number))?
}

/// The next owner of a shard. That is its standby if possible, which computes turn to by themselves,
/// and which has a large shard on its disk.
pub fn successor(
    roster: &Roster,
    tenant: TenantId,
    owners: &[NodeName],
    number: usize,
) -> Option<NodeName> {
    let is_fit = |name: &NodeName| {
        roster.get(*name).is_some_and(|node| node.health == Health::Up && node.takes_work())
    };
    let standby = routes(roster, tenant, owners)[number].get(1).copied();
    let siblings = [&owners[..number], &owners[number + 1..]].concat();
    standby.filter(is_fit).or_else(|| owner(roster, &siblings))
}

/// Where a shard would go to even out load. It goes only to a server that joined after it was
/// last placed, so a busy tenant cannot swing back and forth between two.
pub fn reliever(roster: &Roster, current: Owner, siblings: &[NodeName]) -> Option<NodeName> {
    let load = roster.get(current.node)?.load();
    let crowd = count_of(current.node, siblings);
    let newer = roster.of(Role::PageServer).filter(|node| {
        let is_fit = node.health == Health::Up && node.takes_work();
        is_fit && node.joined_at() > current.since && count_of(node.row.name, siblings) <= crowd
    });
    let lightest = newer.min_by_key(|node| node.load())?;
    (load / 2 >= lightest.load().saturating_add(IMBALANCE_MIN / 2)).then_some(lightest.row.name)
}

/// For each shard the owner, then those to ask while it is silent. Every controller picks the same ones, so that
/// few caches fill, and different ones for different tenants, so that a failure is spread.
/// They are in other zones where they can be, or losing one zone would leave a reader nobody to ask.
///
/// The second of each route is the server that would have the fewest of the tenant's shards if that
/// owner failed. So its shards go to different servers, also when they move one by one.
pub fn routes(roster: &Roster, tenant: TenantId, owners: &[NodeName]) -> Routes {
    let mut routes = Routes::new();
    for &owner in owners {
        let standbys = routes.iter().filter(|it| it[0] == owner).filter_map(|it| it.get(1));
        let taken = Vec::from_iter(owners.iter().chain(standbys).copied());
        routes.push(route(roster, tenant, owner, &taken));
    }
    routes
}

fn route(roster: &Roster, tenant: TenantId, owner: NodeName, taken: &[NodeName]) -> Vec<NodeName> {
    let mut route = vec![owner];
    let zone_of = |name| roster.get(name).and_then(|node| node.row.zone.as_ref());
    let mut zones = Vec::from_iter(zone_of(owner));
    while route.len() < ROUTE_LENGTH {
        let others = roster.of(Role::PageServer).filter(|node| !route.contains(&node.row.name));
        let Some(next) = others.min_by_key(|node| {
            let is_zone_taken = node.row.zone.as_ref().is_some_and(|zone| zones.contains(&zone));
            let crowd = count_of(node.row.name, taken);
            (!node.takes_work(), is_zone_taken, crowd, node.rank_for(tenant.0))
        }) else {
            break;
        };
        route.push(next.row.name);
        zones.extend(&next.row.zone);
    }
    route
}

/// Fails if too few other nodes could take over from `name`.
pub fn check_can_drain(roster: &Roster, name: NodeName) -> Result<()> {
    // A repeat must not be told that the drain was refused.
    let node = roster.get(name).filter(|node| !node.row.is_draining);
    let Some(role) = node.map(|node| node.row.role) else { return Ok(()) };
    let needed = if role == Role::Acceptor { MEMBERS } else { 1 };
    let others = roster.of(role).filter(|node| node.row.name != name && node.takes_work()).count();
    if others < needed {
        return Err(Error::conflict(format_args!(
            "draining {name} needs {needed} other {role} nodes to be up, and there are {others}"
        )));
    }
    Ok(())
}

fn count_of(node: NodeName, nodes: &[NodeName]) -> usize {
    nodes.iter().filter(|other| **other == node).count()
}

/// How many of `others` share `node`'s zone. A node with no zone shares with none.
fn same_zone(roster: &Roster, node: &Known, others: &[NodeName]) -> usize {
    let zones = others.iter().filter_map(|other| roster.get(*other)?.row.zone.as_ref());
    zones.filter(|zone| node.row.zone.as_ref() == Some(zone)).count()
}
