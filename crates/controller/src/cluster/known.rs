//! What a controller knows of one node.

use std::fmt::Display;
use std::time::{Duration, Instant};

use silt_api::Timestamp;
use silt_base::{BootId, Member, checksum};
use silt_wire::health::{Check, Severity};
use silt_wire::protocol::control::NodeStatus;

use crate::rows::Node;

/// Machines that differ by less than this are as busy as each other.
const BUSY_MARGIN_PERCENT: u8 = 15;
/// A machine that loses this much more of its busy time to other guests takes a third longer for all
/// that it does, and tens of milliseconds longer for some requests.
const STOLEN_MARGIN_PERCENT: u8 = 25;
/// A node that has been silent for longer may be dead, and its peers are not blamed for missing it.
/// That is less than the 2 s after which a link counts as broken, less one ping's interval.
pub(super) const PROMPT_WITHIN: Duration = Duration::from_millis(1250);
/// Nor are they blamed until they have had this long to reconnect.
const STEADY_AFTER: Duration = Duration::from_secs(5);
/// How long a host is broken before its runs are given up.
const RECOVERY_PATIENCE: Duration = Duration::from_secs(15);
/// How long a page server is away before the shards of sleeping tenants leave it too.
const RETURN_PATIENCE: Duration = Duration::from_secs(60);

/// How fit a node is for work, the fittest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    Up,
    /// Known from the catalog. This controller has not listened for long enough to say more.
    Unheard,
    /// It keeps its work, but gets no more.
    Degraded,
    Starting,
    /// It sends heartbeats, but cannot do its work. It is treated as if it were down.
    Broken,
    Down,
    /// Down or broken for so long that it is not expected back.
    Gone,
}

/// What is wrong with a node that sends heartbeats.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verdict {
    pub severity: Severity,
    /// For operators.
    pub reason: String,
}

impl Verdict {
    pub fn new(severity: Severity, reason: impl Display) -> Self {
        Self { severity, reason: reason.to_string() }
    }
}

/// All times are counted in ticks, so that a controller that was paused does not blame the others.
#[derive(Clone, Debug)]
pub struct Known {
    pub row: Node,
    /// Follows from the fields below; see [`Known::update_health`].
    pub health: Health,
    pub status: NodeStatus,
    /// When its last heartbeat came, and which release that named.
    pub last_heartbeat: Option<(Instant, String)>,
    /// When this controller last saw it down or draining.
    pub(super) absent_at: Timestamp,
    /// The disk that was last found to be no stand-in, and in which run of the node.
    pub(super) own_disk: Option<(Member, BootId)>,
    /// Whether this controller has seen its row in the catalog, so that a missing one means a removal.
    pub(super) was_stored: bool,
    /// How often it has started since it last served.
    pub(super) starts: u32,
    /// What this controller has placed on it since its last heartbeat.
    pub(super) placed: u64,
    /// What its last heartbeat said. `None` if there has been none, or it has been down since.
    pub(super) is_serving: Option<bool>,
    pub(super) silence: Duration,
    /// Whether it has left a ping of this controller's unanswered since its last heartbeat.
    pub(super) has_missed_ping: bool,
    /// Since when this controller's pings to it have all been slow because of the network.
    pub(super) distant_since: Option<Instant>,
    /// How long it has been silent or broken, while this controller was not cut off itself.
    pub(super) absence: Duration,
    pub(super) draining_for: Duration,
    /// How long it has served without a late heartbeat.
    pub(super) prompt_for: Duration,
    /// How long it has served with nothing speaking against it.
    pub(super) well_for: Duration,
    /// How many starts in a row failed on it and then worked elsewhere, and the time since the last.
    pub(super) failed_starts: (u32, Duration),
    /// Invariant: it is never merely doubtful.
    pub(super) verdict: Option<Verdict>,
}

impl Known {
    pub(super) fn unheard(row: Node) -> Self {
        Self {
            row,
            health: Health::Unheard,
            status: NodeStatus::default(),
            last_heartbeat: None,
            absent_at: Timestamp::default(),
            own_disk: None,
            was_stored: false,
            starts: 0,
            placed: 0,
            is_serving: None,
            silence: Duration::ZERO,
            has_missed_ping: false,
            distant_since: None,
            absence: Duration::ZERO,
            draining_for: Duration::ZERO,
            prompt_for: Duration::ZERO,
            well_for: Duration::ZERO,
            failed_starts: (0, Duration::ZERO),
            verdict: None,
        }
    }

    pub(super) fn update_health(&mut self, gone_after: Duration) {
        let severity = self.verdict.as_ref().map(|verdict| verdict.severity);
        debug_assert_ne!(severity, Some(Severity::Doubtful));
        self.health = match (self.is_serving, severity) {
            (None, _) if self.health == Health::Unheard => Health::Unheard,
            (None, _) => Health::Down,
            (Some(false), _) => Health::Starting,
            (Some(true), Some(Severity::Broken)) => Health::Broken,
            (Some(true), Some(_)) => Health::Degraded,
            (Some(true), None) => Health::Up,
        };
        if self.is_down() && self.absence >= gone_after {
            self.health = Health::Gone;
        }
    }

    /// Why it has been taken out, although it sends heartbeats.
    pub fn verdict(&self) -> Option<&Verdict> {
        self.verdict.as_ref()
    }

    /// An acceptor's present disk, if that may be a directory which stands in for a volume that is
    /// not mounted yet. See [`super::Memberships::check_disks`].
    pub fn doubtful_disk(&self) -> Option<Member> {
        self.row.member().filter(|&disk| self.own_disk != Some((disk, self.row.boot)))
    }

    pub fn is_broken(&self) -> bool {
        self.verdict().is_some_and(|verdict| verdict.severity == Severity::Broken)
    }

    /// Whether it has been taken out while its network is slow.
    pub fn is_out_of_the_way(&self) -> bool {
        self.status.is_distant && self.health == Health::Degraded
    }

    /// Whether it has been down for longer than a restart takes.
    pub fn stays_away(&self) -> bool {
        self.health == Health::Gone || self.is_down() && self.absence >= RETURN_PATIENCE
    }

    /// Whether its pings to `peer` go unanswered.
    pub fn misses(&self, peer: &Self) -> bool {
        self.status.symptoms.iter().any(|symptom| symptom.check == Check::Peer(peer.row.name))
    }

    pub fn is_heard(&self) -> bool {
        self.is_serving.is_some()
    }

    /// Whether it is down, as opposed to broken.
    pub fn is_silent(&self) -> bool {
        self.is_down() && !self.is_heard()
    }

    /// Whether it may just have failed. New work then goes to others, if there are any.
    pub fn is_overdue(&self) -> bool {
        self.has_missed_ping || self.silence >= PROMPT_WITHIN
    }

    /// Whether it sends heartbeats, and has not been broken for long. It may only be starved.
    pub fn may_recover(&self) -> bool {
        self.is_broken() && self.absence < RECOVERY_PATIENCE
    }

    /// Whether it has just been found broken, and only for its links.
    pub fn may_be_starved(&self) -> bool {
        let mut symptoms = self.status.symptoms.iter();
        self.may_recover()
            && !symptoms.any(|it| it.check == Check::Disk && it.severity() == Severity::Broken)
    }

    pub(super) fn is_prompt(&self) -> bool {
        self.is_serving == Some(true) && self.silence < PROMPT_WITHIN
    }

    /// Whether its peers should be able to reach it.
    pub(super) fn is_steady(&self) -> bool {
        self.is_prompt() && self.prompt_for >= STEADY_AFTER
    }

    pub(super) fn can_take_over(&self) -> bool {
        self.is_serving == Some(true) && !self.is_draining()
    }

    /// When it last started, came back from silence, or was resumed.
    pub fn joined_at(&self) -> Timestamp {
        self.row.booted_at.max(self.absent_at)
    }

    pub fn load(&self) -> u64 {
        self.status.load.saturating_add(self.placed)
    }

    /// One of the figures in its last heartbeat, or zero.
    pub fn figure(&self, name: &str) -> u64 {
        self.status.figures.get(name).copied().unwrap_or_default()
    }

    pub fn is_busier_than(&self, other: &Self) -> bool {
        self.status.busy_percent.saturating_sub(other.status.busy_percent) >= BUSY_MARGIN_PERCENT
    }

    pub fn is_overworked_among(&self, peers: &[&Self]) -> bool {
        peers.iter().any(|peer| self.is_busier_than(peer))
    }

    pub fn is_slower_than(&self, other: &Self) -> bool {
        let more = self.status.stolen_percent.saturating_sub(other.status.stolen_percent);
        more >= STOLEN_MARGIN_PERCENT && !self.shares_machine_with(other)
    }

    /// Whether half of the others are faster. One fast machine could not take the work of many.
    pub fn is_slow_among(&self, peers: &[&Self]) -> bool {
        let others = peers.iter().filter(|peer| peer.row.name != self.row.name).count();
        2 * peers.iter().filter(|peer| self.is_slower_than(peer)).count() >= others.max(1)
    }

    /// Puts nodes in an order that looks random, differs between ids, and that all controllers have.
    pub fn rank_for(&self, id: u128) -> u128 {
        let seed = u128::from(checksum(self.row.name.as_str().as_bytes()));
        (id ^ seed).wrapping_mul(id | 1)
    }

    /// The name that it has given its machine, or else the one by which others reach that.
    pub fn machine(&self) -> Option<&str> {
        let advertised = || self.row.address.rsplit_once(':').map(|(machine, _port)| machine);
        self.status.machine.as_deref().or_else(advertised)
    }

    pub fn shares_machine_with(&self, other: &Self) -> bool {
        self.machine().is_some() && self.machine() == other.machine()
    }

    /// Whether its work should go to others.
    pub fn is_down(&self) -> bool {
        self.health >= Health::Broken
    }

    /// Whether an operator is emptying it, or it is about to stop.
    pub fn is_draining(&self) -> bool {
        self.row.is_draining || self.status.is_leaving && self.is_heard()
    }

    pub fn takes_work(&self) -> bool {
        self.health <= Health::Unheard && !self.is_draining()
    }
}
