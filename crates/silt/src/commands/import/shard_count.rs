//! Chooses how many shards an imported tenant gets.

use silt_api::{Client, NodeRole, NodeState};
use silt_base::Result;

/// The count doubles until each shard has at most this much of the source.
const SHARD_BYTES: u64 = 256_000_000_000;
/// Each shard reads all of the tenant's WAL.
const SHARDS_MAX: u8 = 16;

/// What the user has `given`, or else the count for a source of so many `bytes`.
pub async fn choose(client: &Client, given: Option<u8>, bytes: u64) -> Result<Option<u8>> {
    if given.is_some() || bytes <= SHARD_BYTES {
        return Ok(given);
    }
    let nodes = client.nodes().await?.into_iter().filter(|it| it.role == NodeRole::Pageserver);
    // One that is down now will be back long before the tenant goes.
    let servers = nodes.filter(|it| !matches!(it.state, NodeState::Draining | NodeState::Drained));
    let (servers, wanted) = (servers.count(), count_for(bytes, usize::MAX));
    let count = count_for(bytes, servers);
    eprintln!("Shards: {count}, for {} GB on {servers} page servers", bytes / 1_000_000_000);
    if count < wanted {
        eprintln!("With {wanted} page servers, or --shards {wanted}, each shard would be smaller");
    }
    Ok(Some(count))
}

/// A power of two, which stays one when shards are split in half.
fn count_for(bytes: u64, servers: usize) -> u8 {
    let most = servers.clamp(1, SHARDS_MAX.into());
    bytes.div_ceil(SHARD_BYTES).next_power_of_two().min(1 << most.ilog2()) as u8
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_count_doubles_with_the_size_up_to_sixteen_and_the_number_of_page_servers() {
        let gigabytes = [0, 256, 257, 1000, 2000, 4000, 90_000];
        let counts = |servers| gigabytes.map(|it: u64| count_for(it * 1_000_000_000, servers));
        assert_eq!(counts(100), [1, 1, 2, 4, 8, 16, 16]);
        assert_eq!(counts(7), [1, 1, 2, 4, 4, 4, 4]);
        assert_eq!([counts(1), counts(0)], [[1; 7]; 2]);
    }
}
