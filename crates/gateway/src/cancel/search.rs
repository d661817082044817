//! Asks all hosts for the cancel keys of sessions that this gateway does not carry.
//!
//! Anybody can send a key. So keys are gathered into rounds, and however many come, a host gets one
//! call for each round. No key is turned away, and no round waits for an earlier one.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use silt_base::{ComputeId, NodeName, Result};
use silt_wire::health::Check;
use silt_wire::protocol::compute::{self, CancelKey};
use silt_wire::protocol::control::Placement;
use silt_wire::{Node, Role};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::METRICS;
use crate::silent_hosts::HOST_SILENCE_MAX;

const GATHERING_TIME: Duration = Duration::from_millis(20);
/// How long a host has to answer the first attempt.
const PROMPT: Duration = Duration::from_millis(500);

/// What the hosts have answered in one round. The channel closes after the last of them.
type Found = HashMap<CancelKey, Placement>;

/// Finds the compute of a session by its key.
pub struct KeySearch {
    node: Node,
    next_round: Arc<Mutex<Option<Round>>>,
}

struct Round {
    /// Each came with a connection that was waiting in the handshake queue, which bounds them.
    keys: Vec<CancelKey>,
    found: watch::Receiver<Found>,
}

impl KeySearch {
    pub fn new(node: Node) -> Self {
        Self { node, next_round: Arc::default() }
    }

    /// Returns as soon as one host has the key.
    pub async fn find(&self, key: CancelKey) -> Option<Placement> {
        let mut found = {
            let mut next_round = self.next_round.lock();
            let round = next_round.get_or_insert_with(|| self.schedule_round());
            round.keys.push(key);
            round.found.clone()
        };
        Some(found.wait_for(|found| found.contains_key(&key)).await.ok()?[&key])
    }

    fn schedule_round(&self) -> Round {
        let (answers, found) = watch::channel(Found::new());
        let (node, next_round) = (self.node.clone(), self.next_round.clone());
        tokio::spawn(async move {
            sleep(GATHERING_TIME).await;
            let Round { keys, .. } = next_round.lock().take().expect("only its task ends a round");
            METRICS.cancel_searches.inc();
            for host in node.dialer().directory().nodes_of(Role::Compute) {
                tokio::spawn(ask(node.clone(), host, keys.clone(), answers.clone()));
            }
        });
        Round { keys: Vec::new(), found }
    }
}

async fn ask(node: Node, host: NodeName, keys: Vec<CancelKey>, answers: watch::Sender<Found>) {
    match find_sessions(&node, host, keys).await {
        Ok(sessions) => {
            for (key, compute) in sessions {
                let placement = Placement { host, compute, is_for_a_run: false };
                answers.send_modify(|found| _ = found.insert(key, placement));
            }
        }
        Err(error) => tracing::debug!(%host, %error, "cannot ask for a cancel's session"),
    }
}

/// The client of a key that no host has waits for every answer, so a host that is gone gets little time.
async fn find_sessions(
    node: &Node,
    host: NodeName,
    keys: Vec<CancelKey>,
) -> Result<Vec<(CancelKey, ComputeId)>> {
    let client = |timeout| compute::Client::new(node.dialer(), host).with_timeout(timeout);
    let first = client(PROMPT).find_sessions(keys.clone()).await;
    // A slow host has as long as its sessions would outlast its silence.
    let silence = node.health().since_success(Check::Peer(host));
    let patience = HOST_SILENCE_MAX.saturating_sub(silence);
    if first.is_ok() || patience.is_zero() || node.dialer().directory().seems_removed(host) {
        return first;
    }
    // The connection may be from before a partition or a reboot, and no client repeats a cancel.
    node.dialer().reconnect(host);
    client(patience).find_sessions(keys).await
}
