//! Who reaches which compute host, by the pings that gateways and controllers report.
//!
//! That one controller cannot reach a host says nothing about the host, so it ends no lease.

use silt_base::NodeName;
use silt_wire::Role;
use silt_wire::health::{Check, Severity};

use super::roster::{Health, Known, Roster};

impl Roster {
    /// Whether a host's leases may be ended without its word: it is broken, or it is silent and
    /// nobody reaches it. Gateways count only until it is gone, since they can start nothing there.
    pub fn is_lost(&self, host: &Known) -> bool {
        let is_vouched_for = self.reaching(host, Role::Controller).next().is_some()
            || host.health != Health::Gone && self.reaching(host, Role::Gateway).next().is_some();
        host.is_down() && !(host.is_silent() && is_vouched_for)
    }

    pub fn is_reached_by_another_controller(&self, me: NodeName, host: NodeName) -> bool {
        let mut reaching =
            self.get(host).into_iter().flat_map(|host| self.reaching(host, Role::Controller));
        reaching.any(|controller| controller.row.name != me)
    }

    /// Whether a controller that could take over from `controller` reaches more hosts.
    pub fn reaches_fewer_hosts(&self, controller: &Known) -> bool {
        let missed = |node: &Known, severity| {
            let symptoms = node.status.symptoms.iter();
            symptoms
                .filter(|it| matches!(it.check, Check::Peer(_)) && it.severity() >= severity)
                .count()
        };
        // A host that dies is doubtful to all before it is worse to any.
        let own = missed(controller, Severity::Degraded);
        let mut others = self.of(Role::Controller).filter(|it| it.is_steady() && self.may_lead(it));
        others.any(|other| missed(other, Severity::Doubtful) < own)
    }

    fn reaching(&self, host: &Known, role: Role) -> impl Iterator<Item = &Known> {
        self.of(role).filter(|node| node.is_prompt() && !node.misses(host))
    }
}
