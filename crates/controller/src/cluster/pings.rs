//! Finds out within half a second that a node does not answer or has become distant, where
//! heartbeats take two or three.
//!
//! A missed ping only steers new work to other nodes, until the next heartbeat. It ends nothing, so
//! a node that was merely starved loses nothing by it.

use std::time::{Duration, Instant};

use futures::future::OptionFuture;
use silt_base::{NodeName, TenantId, waits};
use silt_wire::health::{is_distant, read_clock};
use tokio::time::sleep;

use super::{Nodes, hosts};

const PING_PATIENCE: Duration = Duration::from_millis(500);
/// Most calls are over by then, and have cost no ping.
const PING_AFTER: Duration = Duration::from_millis(100);
/// By then heartbeats have told whether a distant node is the exception.
const DISTANCE_IS_NEWS_FOR: Duration = Duration::from_secs(2);

impl Nodes {
    /// Pings `node`, unless it is overdue already. An answer does not count if the network has just
    /// begun to delay it.
    pub async fn answers(&self, node: NodeName) -> bool {
        let row = self.roster().get(node).filter(|it| !it.is_overdue()).map(|it| it.row.clone());
        let (Some(row), began) = (row, Instant::now()) else { return false };
        let answers = read_clock(&self.dialer, node, row.role, PING_PATIENCE).await.is_ok() && {
            let is_distant = is_distant(&row.address, began.elapsed()).await;
            let lasted = self.roster().note_distance(node, is_distant);
            lasted.is_none_or(|it| it >= DISTANCE_IS_NEWS_FOR)
        };
        if !answers {
            self.roster().note_missed_ping(node);
        }
        answers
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
