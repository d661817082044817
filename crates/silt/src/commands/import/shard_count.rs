//! Chooses how many shards an imported tenant gets.

use silt_api::{Client, NodeRole, NodeState};
use silt_base::{Result, Shard};

/// What the user has `given`, or else the count for a source of so many `bytes`.
pub async fn choose(client: &Client, given: Option<u8>, bytes: u64) -> Result<Option<u8>> {
    if given.is_some() || bytes <= Shard::BYTES_MAX {
        return Ok(given);
    }
    let nodes = client.nodes().await?.into_iter().filter(|it| it.role == NodeRole::Pageserver);
    // One that is down now will be back long before the tenant goes.
    let servers = nodes.filter(|it| !matches!(it.state, NodeState::Draining | NodeState::Drained));
    let count_for = |servers| Shard::count_for(1, bytes, Shard::BYTES_MAX, servers);
    let (servers, wanted) = (servers.count(), count_for(usize::MAX));
    let count = count_for(servers);
    eprintln!("Shards: {count}, for {} GB on {servers} page servers", bytes / 1_000_000_000);
    if count < wanted {
        eprintln!("With {wanted} page servers, or --shards {wanted}, each shard would be smaller");
    }
    Ok(Some(count))
}
