//! Finds out within half a second that a node does not answer, where heartbeats take two or three.
//!
//! A missed ping only steers new work to other nodes, until the next heartbeat. It ends nothing, so
//! a node that was merely starved loses nothing by it.

use std::time::Duration;

use futures::future::OptionFuture;
use silt_base::{NodeName, TenantId, waits};
use silt_wire::health::read_clock;
use tokio::time::sleep;

use super::{Nodes, hosts};

const PING_PATIENCE: Duration = Duration::from_millis(500);
/// Most calls are over by then, and have cost no ping.
const PING_AFTER: Duration = Duration::from_millis(100);

impl Nodes {
    /// Pings `node`, unless it is overdue already.
    pub async fn answers(&self, node: NodeName) -> bool {
        let role = self.roster().get(node).filter(|it| !it.is_overdue()).map(|it| it.row.role);
        let Some(role) = role else { return false };
        let answer = read_clock(&self.dialer, node, role, PING_PATIENCE).await;
        answer.inspect_err(|_| self.roster().note_missed_ping(node)).is_ok()
    }

    /// Pings the host of a new fork, and the gateway that its URL would name first. Says whether
    /// the host has answered.
    pub async fn check_way_to(&self, host: NodeName, tenant: TenantId) -> bool {
        let gateway =
            hosts::gateways(&self.roster(), tenant.0, Some(host)).first().map(|it| it.row.name);
        let gateway = OptionFuture::from(gateway.map(|gateway| self.answers(gateway)));
        tokio::join!(self.answers(host), gateway).0
    }

    /// Runs beside a call to `node`, and returns once it is worth asking another as well.
    pub async fn until_overdue(&self, node: NodeName) {
        sleep(PING_AFTER).await;
        while waits::uncounted(self.answers(node)).await {
            sleep(PING_PATIENCE).await;
        }
    }
}
