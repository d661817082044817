//! A fault that happened, and whose failures it excuses.

use std::time::{Duration, Instant};

use silt_api::NodeRole;
use silt_base::NodeName;

use crate::harness::Whereabouts;

/// Clocks differ a little, and it takes a moment to bring a fault about.
const SLACK: Duration = Duration::from_millis(200);

pub struct Fault {
    /// Such as "acceptor frozen". Faults of one name are reported together.
    pub name: String,
    pub began: Instant,
    pub ended: Instant,
    /// The nodes that it struck, or that are on the machines that it struck.
    pub nodes: Vec<(NodeName, NodeRole)>,
    /// Empty for a local cluster.
    pub machines: Vec<String>,
}

impl Fault {
    pub fn strikes(&self, role: NodeRole) -> bool {
        self.nodes.iter().any(|&(_, struck)| struck == role)
    }

    /// The goal for runs is about one machine. With more, only awake branches have one.
    pub fn is_of_one_machine(&self) -> bool {
        self.machines.len() <= 1
    }

    pub fn overlaps(&self, began: Instant, ended: Instant) -> bool {
        began < self.ended && self.began < ended + SLACK
    }

    /// A local node dies only once the command that kills it has started, which can take a while.
    pub fn began_during(&self, began: Instant, ended: Instant) -> bool {
        self.overlaps(began, ended) && (self.machines.is_empty() || began < self.began + SLACK)
    }

    /// Whether `session` went through a struck node. A local gateway cannot be told from another,
    /// and a host that could not be asked is taken to be the struck one.
    pub fn hits(&self, session: &Whereabouts) -> bool {
        let is_struck = |host| self.nodes.iter().any(|&(name, _)| name == host);
        let machine = session.gateway.rsplit_once(':').map_or("", |(machine, _)| machine);
        let is_its_gateway = self.machines.is_empty() || self.machines.iter().any(|m| m == machine);
        self.strikes(NodeRole::Compute) && session.host.is_none_or(is_struck)
            || self.strikes(NodeRole::Gateway) && is_its_gateway
    }
}

/// The fault that is charged with what went on between two times: the first that was in force
/// then, or else the last before, from which the cluster was still recovering.
pub fn charged(faults: &[Fault], began: Instant, ended: Instant) -> Option<&Fault> {
    let in_force = faults.iter().find(|fault| fault.overlaps(began, ended));
    in_force.or_else(|| faults.iter().rfind(|fault| fault.ended <= began))
}

/// The fault that is charged with a failure. Faults may follow closely, and then it is one that was
/// in force and `is_cause`, if there is such.
pub fn blamed(
    faults: &[Fault],
    began: Instant,
    ended: Instant,
    is_cause: impl Fn(&Fault) -> bool,
) -> Option<&Fault> {
    let cause = faults.iter().find(|fault| fault.overlaps(began, ended) && is_cause(fault));
    cause.or_else(|| charged(faults, began, ended))
}
