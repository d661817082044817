//! Retires a node as the documents say, and puts an empty one in its place.

use std::time::Duration;

use silt_api::NodeState;
use silt_base::{ErrorKind, Result};
use tokio::time::{sleep, timeout};

use super::cluster::Cluster;
use super::node::Node;
use crate::record::FaultKind;

/// After this long the operator changes their mind, which is a case worth having too.
const DRAIN_PATIENCE: Duration = Duration::from_secs(15);
const POLL_PAUSE: Duration = Duration::from_millis(200);
/// Outlasts any other fault of the round.
const API_PATIENCE: Duration = Duration::from_secs(120);

/// Says how far it came. The disk of a node that holds nothing is no loss, whichever node it is.
pub async fn retire(cluster: &Cluster, node: &Node) -> Result<Option<FaultKind>> {
    let api = cluster.target.api()?.retrying_for(API_PATIENCE);
    match api.drain_node(&node.name).await {
        // Another fault has just taken the nodes that its work would go to.
        Err(error) if error.kind() == ErrorKind::Conflict => {
            eprintln!("{} may not drain now: {error}", node.name);
            return Ok(None);
        }
        result => result?,
    };
    let until_drained = async {
        let is_it = |it: &silt_api::Node| it.name.as_str() == node.name;
        let state = async || api.nodes().await.ok()?.into_iter().find(is_it).map(|it| it.state);
        while state().await != Some(NodeState::Drained) {
            sleep(POLL_PAUSE).await;
        }
    };
    let is_drained = timeout(DRAIN_PATIENCE, until_drained).await.is_ok();
    if is_drained {
        node.kill().await;
        node.wipe().await?;
        // It may be refused, while the node still counts as up. Resuming it does as well.
        let _ = api.remove_node(&node.name).await;
        node.start()?;
    }
    match api.resume_node(&node.name).await {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        _ => Ok(Some(if is_drained { FaultKind::Retirement } else { FaultKind::Drain })),
    }
}
