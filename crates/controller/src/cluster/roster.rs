//! One controller's view of the nodes.
//!
//! The view only guides choices. Acting on a wrong one moves work that could have stayed; terms
//! and generations keep the answers right.

use std::collections::BTreeMap;
use std::time::Duration;

use silt_api::Timestamp;
use silt_base::{NodeName, checksum};
use silt_wire::Role;
use silt_wire::protocol::control::{Heartbeat, NodeStatus};

use crate::rows::Node;

/// Machines that differ by less than this are as busy as each other.
const BUSY_MARGIN_PERCENT: u8 = 15;

/// How fit a node is for work, the fittest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    Up,
    /// Known from the catalog. This controller has not listened for long enough to say more.
    Unheard,
    Starting,
    Down,
    /// Down for so long that it is not expected back.
    Gone,
}

#[derive(Clone, Debug)]
pub struct Known {
    pub row: Node,
    pub health: Health,
    pub status: NodeStatus,
    /// When this controller last saw it down or draining.
    absent_at: Timestamp,
    /// What this controller has placed on it since its last heartbeat.
    placed: u64,
    /// Counted in ticks, so that a controller that was paused does not blame the others.
    silence: Duration,
}

impl Known {
    fn unheard(row: Node) -> Self {
        let status = NodeStatus::default();
        let (health, absent_at) = (Health::Unheard, Timestamp::default());
        Self { row, health, status, absent_at, placed: 0, silence: Duration::ZERO }
    }

    /// When it last started, came back from silence, or was resumed.
    pub fn joined_at(&self) -> Timestamp {
        self.row.booted_at.max(self.absent_at)
    }

    pub fn load(&self) -> u64 {
        self.status.load.saturating_add(self.placed)
    }

    pub fn is_busier_than(&self, other: &Self) -> bool {
        self.status.busy_percent.saturating_sub(other.status.busy_percent) >= BUSY_MARGIN_PERCENT
    }

    pub fn is_overworked_among(&self, peers: &[&Self]) -> bool {
        peers.iter().any(|peer| self.is_busier_than(peer))
    }

    /// Puts nodes in an order that looks random, differs between ids, and that all controllers have.
    pub fn rank_for(&self, id: u128) -> u128 {
        let seed = u128::from(checksum(self.row.name.as_str().as_bytes()));
        (id ^ seed).wrapping_mul(id | 1)
    }

    /// The name by which others reach its machine.
    pub fn machine(&self) -> Option<&str> {
        self.row.address.rsplit_once(':').map(|(machine, _port)| machine)
    }

    pub fn is_down(&self) -> bool {
        self.health >= Health::Down
    }

    pub fn takes_work(&self) -> bool {
        self.health <= Health::Unheard && !self.row.is_draining
    }
}

pub struct Roster {
    nodes: BTreeMap<NodeName, Known>,
    down_after: Duration,
    gone_after: Duration,
}

impl Roster {
    pub fn new(down_after: Duration, gone_after: Duration) -> Self {
        Self { nodes: BTreeMap::new(), down_after, gone_after }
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

    /// Takes in a node's row. What a node said of itself is newer than any row.
    pub fn learn(&mut self, row: Node) {
        match self.nodes.get_mut(&row.name) {
            Some(known) if matches!(known.health, Health::Up | Health::Starting) => {
                known.row.is_draining = row.is_draining;
            }
            Some(known) => known.row = row,
            None => drop(self.nodes.insert(row.name, Known::unheard(row))),
        }
    }

    pub fn forget(&mut self, name: NodeName) {
        self.nodes.remove(&name);
    }

    /// `row` is the node's row as `heartbeat` leaves it.
    pub fn hear(&mut self, row: Node, heartbeat: &Heartbeat) {
        let health = if heartbeat.is_serving { Health::Up } else { Health::Starting };
        let absent_at = self.get(row.name).map(|known| known.absent_at).unwrap_or_default();
        let known =
            Known { health, status: heartbeat.status.clone(), absent_at, ..Known::unheard(row) };
        self.nodes.insert(heartbeat.name, known);
    }

    pub fn tick(&mut self, elapsed: Duration) {
        for node in self.nodes.values_mut() {
            node.silence += elapsed;
            if node.silence >= self.down_after {
                node.health =
                    if node.silence >= self.gone_after { Health::Gone } else { Health::Down };
            }
        }
    }

    pub fn note_absences(&mut self, now: Timestamp) {
        let absent = self.nodes.values_mut().filter(|node| !node.takes_work());
        absent.for_each(|node| node.absent_at = now);
    }

    /// Counts work against a node until its next heartbeat does, so that a burst is spread.
    pub fn count_placed(&mut self, name: NodeName) {
        self.nodes.entry(name).and_modify(|node| node.placed += 1);
    }

    /// Whether `me` should do the background work. Two may think so for a while, which is safe.
    pub fn is_leader(&self, me: NodeName) -> bool {
        let fit = |node: &&Known| node.health == Health::Up && !node.row.is_draining;
        self.of(Role::Controller).filter(fit).all(|node| node.row.name >= me)
    }

    /// If most nodes are silent, it is more likely this controller that is cut off.
    pub fn hears_most(&self) -> bool {
        2 * self.all().filter(|node| node.health == Health::Up).count() > self.nodes.len()
    }
}

#[cfg(test)]
pub mod tests {
    use silt_base::{BootId, Incarnation};

    use super::*;

    pub const DOWN_AFTER: Duration = Duration::from_secs(3);
    pub const GONE_AFTER: Duration = Duration::from_secs(60);

    pub fn name(text: &str) -> NodeName {
        text.parse().unwrap()
    }

    /// A node's zone is the first letter of its name.
    pub fn hear(roster: &mut Roster, role: Role, node: &str, change: impl FnOnce(&mut Known)) {
        let heartbeat = Heartbeat {
            name: name(node),
            role,
            address: String::new(),
            zone: Some(node[..1].to_owned()),
            boot: BootId(1),
            is_serving: true,
            status: NodeStatus { incarnation: Some(Incarnation(1)), ..NodeStatus::default() },
        };
        roster.hear(Node::heard(None, &heartbeat, Timestamp(100)), &heartbeat);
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
        for (elapsed, health) in [(DOWN_AFTER, Health::Down), (GONE_AFTER, Health::Gone)] {
            roster.tick(elapsed);
            assert_eq!(roster.get(name("a")).unwrap().health, health);
        }
        hear(&mut roster, Role::Controller, "b", |_| ());
        assert!(roster.is_leader(name("b")) && !roster.hears_most());
    }

    #[test]
    fn an_old_row_does_not_undo_a_heartbeat() {
        let mut roster = roster_of(Role::Acceptor, &[("a", 0)]);
        let row = roster.get(name("a")).unwrap().row.clone();
        roster.learn(Node { incarnation: Some(Incarnation(0)), is_draining: true, ..row.clone() });
        assert_eq!(roster.get(name("a")).unwrap().row, Node { is_draining: true, ..row });
    }
}
