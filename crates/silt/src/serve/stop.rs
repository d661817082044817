//! As with Postgres, SIGTERM lets clients finish and SIGINT does not. Both are orderly stops.

use std::time::Duration;

use rustix::process::Signal;
use silt_wire::{Node, Role};

use crate::interruption::StopRequests;

pub async fn when_asked(node: Node, mut requests: StopRequests, drain_timeout: Duration) {
    // An acceptor's peers have its WAL already, and are a quorum without it.
    if requests.next().await == Signal::TERM && node.role() != Role::Acceptor && node.is_serving() {
        tracing::info!("draining; another signal stops this node at once");
        tokio::select! {
            () = node.leave() => {}
            () = node.stopping().cancelled() => {}
            () = tokio::time::sleep(drain_timeout) => tracing::warn!("the drain has run out of time"),
            _ = requests.next() => {}
        }
    }
    tracing::info!("stopping");
    node.stopping().cancel();
}
