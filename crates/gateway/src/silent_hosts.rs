//! Decides when the sessions on a silent host end.
//!
//! Such a host may only be starved, so its sessions wait for it until their compute is replaced.

use std::convert::Infallible;
use std::time::Duration;

use quick_cache::sync::Cache;
use silt_base::{ComputeId, planted};
use silt_wire::health::Check;
use silt_wire::protocol::control::{Login, Placement};
use tokio::time::sleep;

use crate::Gateway;

/// A writer gives up by itself after this long without its acceptors. TCP would take half a minute
/// to notice a host that has lost power, and would never notice one that is frozen.
pub const HOST_SILENCE_MAX: Duration = Duration::from_secs(10);
/// By default, controllers replace no compute sooner.
const ASK_AFTER: Duration = Duration::from_millis(1500);
const ASK_INTERVAL: Duration = Duration::from_millis(250);
const COMPUTES_REMEMBERED: usize = 4096;

/// The computes on silent hosts that are known to have been replaced.
pub struct Replaced(Cache<ComputeId, ()>);

impl Default for Replaced {
    fn default() -> Self {
        Self(Cache::new(COMPUTES_REMEMBERED))
    }
}

impl Gateway {
    /// Returns once a session of `login` at `placement` should be ended.
    pub async fn until_host_is_lost(&self, login: &Login, placement: Placement) {
        // Only for tests of fencing, which need a deposed writer to keep its clients. In production they
        // would hang: see journal/bugs/frozen-host-holds-its-clients.md.
        if planted::is_on("frozen-hosts-keep-sessions") {
            return std::future::pending().await;
        }
        let (health, link) = (self.node.health(), Check::Peer(placement.host));
        // It has just attached this session, perhaps straight after an outage.
        health.note_success(link);
        let ask = async {
            while !self.router.is_replaced(login, placement).await {
                sleep(ASK_INTERVAL).await;
                health.until_failing_for(link, ASK_AFTER).await;
            }
            tracing::info!(host = %placement.host, "a silent compute of {login} has been replaced");
            Ok::<_, Infallible>(())
        };
        let is_replaced = async {
            health.until_failing_for(link, ASK_AFTER).await;
            // One session asks for all of its compute's.
            self.replaced.0.get_or_insert_async(&placement.compute, ask).await
        };
        tokio::select! {
            _ = is_replaced => {}
            () = health.until_failing_for(link, HOST_SILENCE_MAX) => {}
        }
    }
}
