//! One controller's view of the nodes.
//!
//! The view only guides choices. Acting on a wrong one moves work that could have stayed; terms
//! and generations keep the answers right.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use quick_cache::unsync::Cache;
use silt_api::Timestamp;
use silt_base::{BootId, Member, Membership, NodeName, TenantId};
use silt_wire::Role;
use silt_wire::protocol::control::Heartbeat;

use super::diagnosis;
use super::known::PROMPT_WITHIN;
pub use super::known::{Health, Known, Verdict};
use crate::rows::{Node, Owners};

/// The figure in a controller's heartbeat that is its [`Roster::heard_count`].
pub const NODES_HEARD: &str = "nodes_heard";

/// A node that starts more often than this without serving counts as silent until it serves.
const STARTS_MAX: u32 = 3;
pub(super) const TENANTS_REMEMBERED: usize = 1 << 16;

/// How many nodes a controller says that it hears.
fn nodes_heard(controller: &Known) -> u64 {
    controller.figure(NODES_HEARD)
}

pub struct Roster {
    nodes: BTreeMap<NodeName, Known>,
    /// Who owned each shard when this controller last read that.
    owners: Cache<TenantId, Vec<NodeName>>,
    down_after: Duration,
    gone_after: Duration,
}

impl Roster {
    pub fn new(down_after: Duration, gone_after: Duration) -> Self {
        Self {
            nodes: BTreeMap::new(),
            owners: Cache::new(TENANTS_REMEMBERED),
            down_after,
            gone_after,
        }
    }

    pub fn get(&self, name: NodeName) -> Option<&Known> {
        self.nodes.get(&name)
    }

    /// In the order of their names.
    pub fn all(&self) -> impl Iterator<Item = &Known> {
        self.nodes.values()
    }

    pub fn of(&self, role: Role) -> impl Iterator<Item = &Known> {
        self.all().filter(move |node| node.row.role == role)
    }

    pub fn is_down(&self, name: NodeName) -> bool {
        self.get(name).is_none_or(Known::is_down)
    }

    /// Whether a page server's shards go to others as soon as they are needed.
    pub fn gives_up_shards(&self, name: NodeName) -> bool {
        self.get(name).is_none_or(|it| it.is_down() || it.is_out_of_the_way())
    }

    /// Why a suspect acceptor does not count for some timelines, and the ways out.
    pub fn explain_wait(&self, acceptor: &Known) -> Option<String> {
        let describe = |&peer: &Member| match self.get(peer.node).and_then(|it| it.row.member()) {
            Some(present) if present != peer => format!("the former disk of {}", peer.node),
            _ => peer.node.to_string(),
        };
        let (name, awaited) = (acceptor.row.name, &acceptor.status.awaited);
        (!awaited.is_empty() && !acceptor.is_down()).then(|| {
            let is_up = |peer: &&Member| {
                self.get(peer.node).is_some_and(|it| !it.is_down() && it.row.member() == Some(**peer))
            };
            if let Some(Member { node: peer, .. }) = awaited.iter().find(is_up) {
                return format!(
                    "{name} may have started on an old copy of a disk, and must first hear {peer}, \
                     which is up. Check the link from {name} to {peer}"
                );
            }
            format!(
                "{name} may have started on an old copy of a disk, and must first catch up with {}. \
                 Bring that back; or if it is lost and {name} was not restored from a snapshot or \
                 a backup, run `silt node vouch {name} --start {}`",
                Vec::from_iter(awaited.iter().map(describe)).join(" and "),
                acceptor.row.boot
            )
        })
    }

    /// [`Self::explain_wait`] for a member without which the others are no quorum.
    pub fn explain_stall(&self, membership: &Membership) -> Option<String> {
        let running = |it: &Member| {
            self.get(it.node).filter(|known| !known.is_down() && known.row.member() == Some(*it))
        };
        let waits = |it: &&Known| it.status.awaited.iter().any(|peer| membership.includes(*peer));
        if membership.is_quorum(|it| running(it).is_some_and(|known| !waits(&known))) {
            return None;
        }
        self.explain_wait(membership.everyone().filter_map(|it| running(&it)).find(waits)?)
    }

    /// Whether a draining host still has time for the runs that are on it.
    pub fn may_finish_runs(&self, host: NodeName) -> bool {
        self.get(host).is_some_and(|node| !node.is_down() && node.draining_for < self.gone_after)
    }

    /// Takes in a node's row. What a node said of itself is newer than any row.
    pub fn learn(&mut self, row: Node) {
        let known = self.nodes.entry(row.name).or_insert_with(|| Known::unheard(row.clone()));
        known.was_stored = true;
        match known.is_heard() {
            true => known.row.is_draining = row.is_draining,
            false => known.row = row,
        }
    }

    pub fn forget(&mut self, name: NodeName) {
        self.nodes.remove(&name);
    }

    /// `row` is the node's row as `heartbeat` leaves it.
    pub fn hear(&mut self, row: Node, heartbeat: &Heartbeat) {
        let known = self.nodes.entry(heartbeat.name).or_insert_with(|| Known::unheard(row.clone()));
        let is_new_run = known.row.boot != row.boot;
        known.starts = match heartbeat.is_serving {
            true => 0,
            false => known.starts.saturating_add(is_new_run.into()),
        };
        if known.starts > STARTS_MAX {
            known.row = row;
            return;
        }
        if is_new_run || known.is_serving != Some(heartbeat.is_serving) {
            let Known { absent_at, own_disk, was_stored, starts, .. } = *known;
            *known =
                Known { absent_at, own_disk, was_stored, starts, ..Known::unheard(row.clone()) };
        }
        (known.row, known.status) = (row, heartbeat.status.clone());
        (known.is_serving, known.silence) = (Some(heartbeat.is_serving), Duration::ZERO);
        (known.placed, known.has_missed_ping) = (0, false);
        known.last_heartbeat = Some((Instant::now(), heartbeat.release.clone()));
        known.update_health(self.gone_after);
    }

    /// Returns the nodes that have been taken out, have become worse, or have been let back in.
    pub fn tick(&mut self, elapsed: Duration) -> Vec<(NodeName, Option<Verdict>)> {
        self.count_silence(elapsed);
        let findings = diagnosis::findings(&self.nodes);
        for (name, node) in &mut self.nodes {
            let is_well = node.is_heard() && !findings.contains_key(name);
            node.well_for = if is_well { node.well_for + elapsed } else { Duration::ZERO };
            node.failed_starts.1 += elapsed;
            node.draining_for =
                if node.row.is_draining { node.draining_for + elapsed } else { Duration::ZERO };
        }
        let judge = |node: &Known| match node.is_serving {
            Some(true) => diagnosis::verdict(node, &self.nodes, &findings),
            _ => None,
        };
        let verdicts = Vec::from_iter(self.all().map(judge));
        // Time in which this controller may be the one that is cut off counts against nobody.
        let counted = if self.may_be_cut_off() { Duration::ZERO } else { elapsed };
        let mut changes = Vec::new();
        for ((&name, node), verdict) in self.nodes.iter_mut().zip(verdicts) {
            let [before, now] =
                [&node.verdict, &verdict].map(|it| it.as_ref().map(|it| it.severity));
            if now > before || now.is_none() && before.is_some() && node.is_heard() {
                changes.push((name, verdict.clone()));
            }
            node.verdict = verdict;
            if !node.is_heard() || node.is_broken() {
                node.absence += counted;
            } else if !findings.contains_key(&name) {
                node.absence = Duration::ZERO;
            }
            node.update_health(self.gone_after);
        }
        changes
    }

    /// A compute host is down after half the time if gateways miss it too. Its branches take no
    /// commit until then, whereas clients do without any other node by themselves.
    fn count_silence(&mut self, elapsed: Duration) {
        for node in self.nodes.values_mut() {
            node.silence += elapsed;
            node.prompt_for =
                if node.is_prompt() { node.prompt_for + elapsed } else { Duration::ZERO };
        }
        let half = self.down_after / 2;
        let has_fallen_silent = |node: &&Known| {
            let is_late_host = node.row.role == Role::Compute && node.silence >= half;
            (node.is_heard() || node.health == Health::Unheard)
                && (node.silence >= self.down_after
                    || is_late_host && diagnosis::is_missed_by_most(&self.nodes, node, half))
        };
        for name in Vec::from_iter(self.all().filter(has_fallen_silent).map(|node| node.row.name)) {
            self.nodes.entry(name).and_modify(|node| {
                (node.is_serving, node.health) = (None, Health::Down);
                node.absence = node.absence.max(node.silence.saturating_sub(elapsed));
            });
        }
    }

    /// Takes in how long this controller has really gone without a tick. If it stood still, it has
    /// missed who else did, and would blame those for the pings that they left unanswered meanwhile.
    pub fn note_gap(&mut self, gap: Duration) {
        if gap >= PROMPT_WITHIN {
            self.nodes.values_mut().for_each(|node| node.prompt_for = Duration::ZERO);
        }
    }

    /// Records that a compute has started on `host`, after failing to on each of `failed`.
    pub fn note_start(&mut self, host: NodeName, failed: &[NodeName]) {
        for &name in failed {
            self.nodes.entry(name).and_modify(|node| {
                node.failed_starts = (node.failed_starts.0.saturating_add(1), Duration::ZERO);
            });
        }
        self.nodes.entry(host).and_modify(|node| node.failed_starts.0 = 0);
    }

    pub fn note_missed_ping(&mut self, name: NodeName) {
        self.nodes.entry(name).and_modify(|node| node.has_missed_ping = true);
    }

    /// Returns for how long the node has been distant, if it is.
    pub fn note_distance(&mut self, name: NodeName, is_distant: bool) -> Option<Duration> {
        let since = &mut self.nodes.get_mut(&name)?.distant_since;
        *since = is_distant.then(|| since.unwrap_or_else(Instant::now));
        since.map(|it| it.elapsed())
    }

    pub fn note_absences(&mut self, now: Timestamp) {
        let absent = self.nodes.values_mut().filter(|node| !node.takes_work());
        absent.for_each(|node| node.absent_at = now);
    }

    /// Records that `disk` was no stand-in during that run of its node.
    pub fn note_own_disk(&mut self, disk: Member, boot: BootId) {
        self.nodes.entry(disk.node).and_modify(|node| node.own_disk = Some((disk, boot)));
    }

    /// Counts work against a node until its next heartbeat does, so that a burst is spread.
    pub fn note_owners(&mut self, Owners { tenant, shards }: &Owners) {
        self.owners.insert(*tenant, shards.iter().map(|owner| owner.node).collect());
    }

    /// The likely owners of a tenant's shards, or none if this controller has not read them lately.
    pub fn owners_of(&self, tenant: TenantId) -> &[NodeName] {
        self.owners.peek(&tenant).map_or(&[], Vec::as_slice)
    }

    pub fn count_placed(&mut self, name: NodeName) {
        self.nodes.entry(name).and_modify(|node| node.placed += 1);
    }

    /// Undoes [`Self::count_placed`], for work that did not come about.
    pub fn take_back_placed(&mut self, name: NodeName) {
        self.nodes.entry(name).and_modify(|node| node.placed = node.placed.saturating_sub(1));
    }

    /// Whether `me` should do the background work. Two may think so for a while, which is safe.
    pub fn is_leader(&self, me: NodeName) -> bool {
        let fit = |node: &&Known| self.may_lead(node) && !self.reaches_fewer_hosts(node);
        let is_taken_out =
            self.get(me).is_some_and(|it| it.verdict().is_some() || self.reaches_fewer_hosts(it));
        let is_draining = self.get(me).is_some_and(Known::is_draining);
        let goes_first = |other: &Known| is_draining || other.row.name < me;
        !is_taken_out && !self.of(Role::Controller).filter(fit).any(goes_first)
    }

    pub(super) fn may_lead(&self, controller: &Known) -> bool {
        controller.health == Health::Up
            && !controller.is_draining()
            && 2 * nodes_heard(controller) >= self.most_heard_by_a_controller()
    }

    /// How many nodes send this controller heartbeats.
    pub fn heard_count(&self) -> u64 {
        self.all().filter(|node| node.is_heard()).count() as u64
    }

    /// Whether the silence of nodes may be this controller's own fault.
    ///
    /// That most nodes are silent does not show it: they may have been switched off long ago. It
    /// is then enough to hear some other role, and a majority of controllers that hear no more.
    pub fn may_be_cut_off(&self) -> bool {
        let heard = self.heard_count();
        if 2 * heard > self.nodes.len() as u64 {
            return false;
        }
        let controllers = self.of(Role::Controller).filter(|node| node.is_heard()).count();
        heard == controllers as u64
            || 2 * controllers <= self.of(Role::Controller).count()
            || self.most_heard_by_a_controller() > heard
    }

    /// Whether this controller hears at least half as many nodes as any other does.
    pub fn hears_its_share(&self) -> bool {
        2 * self.heard_count() >= self.most_heard_by_a_controller()
    }

    fn most_heard_by_a_controller(&self) -> u64 {
        let controllers = self.of(Role::Controller).filter(|node| node.is_heard());
        controllers.map(nodes_heard).max().unwrap_or_default()
    }
}

#[cfg(test)]
pub mod tests {
    use silt_base::Incarnation;
    use silt_wire::protocol::control::NodeStatus;

    use super::*;

    pub const DOWN_AFTER: Duration = Duration::from_secs(3);
    pub const GONE_AFTER: Duration = Duration::from_secs(60);

    pub fn name(text: &str) -> NodeName {
        text.parse().unwrap()
    }

    /// A node's zone is the first letter of its name.
    fn heartbeat(role: Role, node: &str) -> Heartbeat {
        Heartbeat {
            name: name(node),
            role,
            address: String::new(),
            zone: Some(node[..1].to_owned()),
            boot: BootId(1),
            release: String::new(),
            cluster_versions: silt_base::ClusterVersion::SUPPORTED,
            is_serving: true,
            status: NodeStatus { incarnation: Some(Incarnation(1)), ..NodeStatus::default() },
        }
    }

    pub fn hear(roster: &mut Roster, role: Role, node: &str, change: impl FnOnce(&mut Known)) {
        let heartbeat = heartbeat(role, node);
        roster.hear(Node::heard(None, &heartbeat, Timestamp(100)), &heartbeat);
        let disk = Member { node: heartbeat.name, incarnation: Incarnation(1) };
        roster.note_own_disk(disk, heartbeat.boot);
        change(roster.nodes.get_mut(&heartbeat.name).unwrap());
    }

    pub fn roster_of(role: Role, loads: &[(&str, u64)]) -> Roster {
        let mut roster = Roster::new(DOWN_AFTER, GONE_AFTER);
        for &(node, load) in loads {
            hear(&mut roster, role, node, |node| node.status.load = load);
        }
        roster
    }

    #[test]
    fn silence_takes_a_node_down_and_a_heartbeat_brings_it_back() {
        let mut roster = roster_of(Role::Controller, &[("a", 0), ("b", 0)]);
        assert!(roster.is_leader(name("a")) && !roster.is_leader(name("b")));
        roster.tick(DOWN_AFTER);
        assert_eq!(roster.get(name("a")).unwrap().health, Health::Down);
        hear(&mut roster, Role::Controller, "b", |_| ());
        assert!(roster.is_leader(name("b")) && roster.may_be_cut_off());
    }

    #[test]
    fn a_node_that_keeps_starting_and_never_serves_is_gone() {
        let mut roster = roster_of(Role::Acceptor, &[("a", 0)]);
        for run in 2..2 * GONE_AFTER.as_secs() {
            ["b", "c"].iter().for_each(|node| hear(&mut roster, Role::Acceptor, node, |_| ()));
            let boot = BootId(run.into());
            let start = Heartbeat { boot, is_serving: false, ..heartbeat(Role::Acceptor, "a") };
            roster.hear(Node::heard(None, &start, Timestamp(100)), &start);
            roster.tick(Duration::from_secs(1));
        }
        assert_eq!(roster.get(name("a")).unwrap().health, Health::Gone);
        hear(&mut roster, Role::Acceptor, "a", |_| ());
        assert_eq!(roster.get(name("a")).unwrap().health, Health::Up);
    }

    /// The health of silent hosts, after long enough in which only `controllers` and an acceptor
    /// were heard. Each controller comes with the number of nodes that it hears itself.
    fn health_of_silent_hosts(controllers: &[(&str, u64)]) -> Health {
        let mut roster = roster_of(Role::Compute, &["h", "i", "j", "k", "l"].map(|it| (it, 0)));
        ["a", "b", "c"].iter().for_each(|node| hear(&mut roster, Role::Controller, node, |_| ()));
        for _ in 0..2 * GONE_AFTER.as_secs() {
            hear(&mut roster, Role::Acceptor, "x", |_| ());
            for &(node, heard) in controllers {
                hear(&mut roster, Role::Controller, node, |node| {
                    node.status.figures.insert(NODES_HEARD.into(), heard);
                });
            }
            roster.tick(Duration::from_secs(1));
        }
        roster.get(name("h")).unwrap().health
    }

    #[test]
    fn nodes_are_gone_however_many_are_silent_unless_this_controller_may_be_cut_off() {
        assert_eq!(health_of_silent_hosts(&[("a", 3), ("b", 3)]), Health::Gone);
        assert_eq!(health_of_silent_hosts(&[("a", 2)]), Health::Down);
        assert_eq!(health_of_silent_hosts(&[("a", 3), ("b", 9)]), Health::Down);
    }

    #[test]
    fn a_controller_that_hears_few_nodes_does_not_lead() {
        let mut roster = roster_of(Role::Controller, &[("a", 0)]);
        hear(&mut roster, Role::Controller, "b", |node| {
            node.status.figures.insert(NODES_HEARD.into(), 9);
        });
        assert!(roster.is_leader(name("b")));
    }

    #[test]
    fn an_old_row_does_not_undo_a_heartbeat() {
        let mut roster = roster_of(Role::Acceptor, &[("a", 0)]);
        let row = roster.get(name("a")).unwrap().row.clone();
        roster.learn(Node { incarnation: Some(Incarnation(0)), is_draining: true, ..row.clone() });
        assert_eq!(roster.get(name("a")).unwrap().row, Node { is_draining: true, ..row });
    }
}
