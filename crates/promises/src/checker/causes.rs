//! What the faults around an operation could have done to a compute.

use std::collections::HashSet;
use std::time::Duration;

use super::refusals::is_near;
use crate::record::FaultKind::*;
use crate::record::*;

/// How the names of each role's nodes begin.
pub const HOSTS: &str = "compute-";
const ACCEPTORS: &str = "acceptor-";
const PAGE_SERVERS: &str = "pageserver-";
const CONTROLLERS: &str = "controller-";
const GATEWAYS: &str = "gateway-";
const OBJECTS: &str = "objects-";
pub const ETCD: &str = "etcd-";

/// A fault's span begins once it is in full force. Filling or copying a disk comes before that.
const ONSET: Duration = Duration::from_secs(5);
/// An acceptor with another disk counts again only once its timelines have moved to that. One whose
/// machine has restarted waits for its peers, or for an operator.
const REPAIR: Duration = Duration::from_secs(60);

const ORDERLY: [FaultKind; 3] = [RollingRestart, Drain, Retirement];
/// These take down more nodes than they name.
const SWEEPING: [FaultKind; 4] = [UnwitnessedOldDisk, PowerLoss, OldCatalog, LostDisks];
const DISK_LOSSES: [FaultKind; 6] =
    [EmptyDisk, OldDisk, UnwitnessedOldDisk, FlippedBits, DamagedAcceptor, LostDisks];
/// The record does not say from whom the node was cut.
const CUTS: [FaultKind; 3] = [Partition, OneWayPartition, PacketLoss];

/// The faults that were in force during a span, or from which a node may not have recovered.
pub struct Causes<'a> {
    faults: Vec<&'a Fault>,
    /// Acceptors that lost a disk, or a peer while they recovered, also somewhat earlier.
    in_repair: Vec<&'a String>,
    pub is_starved: bool,
}

impl<'a> Causes<'a> {
    pub fn around(span: Span, all: &'a [Fault]) -> Self {
        let (starved, all): (Vec<_>, Vec<_>) = all.iter().partition(|it| it.kind == Starvation);
        let with_onset = Span { end: span.end + micros(ONSET), ..span };
        let is_starved = starved.iter().any(|it| is_near(with_onset, it.span));
        let mut causes = Self { faults: Vec::new(), in_repair: Vec::new(), is_starved };
        for &fault in &all {
            // To recover, a node may need those that were struck beside it.
            let beside = all.iter().filter(|other| other.span.start <= fault.span.end);
            let end = beside.map(|other| other.span.end).fold(fault.span.end, Time::max);
            let (start, end) = (fault.span.start.saturating_sub(micros(ONSET)), end.min(span.end));
            if is_near(span, Span { start, end }) {
                causes.faults.push(fault);
            }
            let is_peer = |node: &String| node.starts_with(ACCEPTORS) && fault.nodes != [&**node];
            let strikes_a_peer = |&other: &&Fault| {
                !std::ptr::eq(other, fault)
                    && ![fault, other].iter().all(|it| ORDERLY.contains(&it.kind))
                    && is_near(other.span, Span { start, end })
                    && other.nodes.iter().any(is_peer)
            };
            if (DISK_LOSSES.contains(&fault.kind) || all.iter().any(strikes_a_peer))
                && is_near(span, Span { start, end: end + micros(REPAIR) })
            {
                causes.in_repair.extend(fault.nodes.iter().filter(|it| it.starts_with(ACCEPTORS)));
            }
        }
        causes
    }

    /// Whether a compute may have ended without saving what it held. `host` is a name, or [`HOSTS`].
    pub fn could_crash(&self, host: &str) -> bool {
        self.could_take_the_majority(host) || self.could_hide_a_host() || self.could_take_storage()
    }

    /// Whether a compute may have stopped unasked: in a drain, or idle after losing its sessions.
    pub fn could_stop(&self) -> bool {
        let is_struck = |role| !self.struck(role, |_| true).is_empty();
        is_struck(HOSTS) || is_struck(GATEWAYS) || self.could_crash(HOSTS)
    }

    pub fn could_take_the_majority(&self, host: &str) -> bool {
        let mut acceptors = self.failed(ACCEPTORS);
        acceptors.extend(&self.in_repair);
        // Starvation may add a second node to any fault. By itself it must crash nothing.
        let is_worsened = self.is_starved && self.has_fault();
        acceptors.len() > 1 || !self.failed(host).is_empty() || self.has(&SWEEPING) || is_worsened
    }

    /// A start needs every role but gateways, and gives up on a node sooner than a running compute.
    pub fn could_fail_a_start(&self, host: &str) -> bool {
        let needed = [ACCEPTORS, PAGE_SERVERS, CONTROLLERS, ETCD, host];
        needed.iter().any(|role| !self.struck(role, |_| true).is_empty()) || self.could_crash(host)
    }

    /// A rolling restart is none, since nobody may feel it.
    pub fn has_fault(&self) -> bool {
        self.faults.iter().any(|fault| fault.kind != RollingRestart)
    }

    /// A controller replaces the computes of a host that neither it nor another is known to reach.
    fn could_hide_a_host(&self) -> bool {
        let has_other_fault = |role| !self.struck(role, |kind| kind != CutFromHosts).is_empty();
        !self.struck(CONTROLLERS, |kind| CUTS.contains(&kind)).is_empty()
            || self.has(&[CutFromHosts]) && (has_other_fault(CONTROLLERS) || has_other_fault(ETCD))
    }

    /// Acceptors fill up without object storage, and a host that misses most page servers is broken.
    fn could_take_storage(&self) -> bool {
        !self.failed(OBJECTS).is_empty() || self.failed(PAGE_SERVERS).len() > 1
    }

    fn has(&self, kinds: &[FaultKind]) -> bool {
        self.faults.iter().any(|fault| kinds.contains(&fault.kind))
    }

    fn failed(&self, prefix: &str) -> HashSet<&'a String> {
        self.struck(prefix, |kind| !ORDERLY.contains(&kind))
    }

    fn struck(&self, prefix: &str, counts: impl Fn(FaultKind) -> bool) -> HashSet<&'a String> {
        let faults = self.faults.iter().filter(|fault| counts(fault.kind));
        faults.flat_map(|fault| &fault.nodes).filter(|node| node.starts_with(prefix)).collect()
    }
}
