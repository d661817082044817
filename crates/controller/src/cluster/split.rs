//! Decides into how many shards a tenant may be split, and who owns them. There is no I/O here.

use silt_api::Timestamp;
use silt_base::{Error, NodeName, Result, Shard};

use crate::rows::{Owner, Owners};

/// Whether a tenant with `present` shards may have `wanted`.
///
/// Only with a multiple does each new shard get all its keys from one old shard.
pub fn check_count(present: u8, wanted: u8) -> Result<()> {
    const MAX: u8 = Shard::COUNT_MAX;
    if !(1..=MAX).contains(&wanted) {
        return Err(Error::invalid(format_args!("a tenant has 1 to {MAX} shards")));
    }
    if !wanted.is_multiple_of(present) {
        return Err(Error::conflict(format_args!(
            "the tenant has {present} shards, and can only be split into a multiple of {present}; \
             shards are never merged"
        )));
    }
    Ok(())
}

/// How many shards a tenant that stores `bytes` should have. The count doubles while a shard has
/// more than `shard_bytes_max`, but not once every page server has one: each shard decodes all WAL.
pub fn count_for(present: u8, bytes: u64, shard_bytes_max: u64, page_servers: usize) -> u8 {
    let mut count = present;
    while bytes / u64::from(count) > shard_bytes_max
        && usize::from(count) < page_servers
        && count <= Shard::COUNT_MAX / 2
    {
        count *= 2;
    }
    count
}

/// The owners of `count` shards. Each old owner keeps the shard with its number, since it has the
/// layers cached. `place` picks an owner for each other shard, given those of its siblings.
pub fn owners_after(
    before: &Owners,
    count: u8,
    now: Timestamp,
    mut place: impl FnMut(&[NodeName]) -> Option<NodeName>,
) -> Owners {
    assert!(count > before.count() && count.is_multiple_of(before.count()));
    let (mut nodes, mut shards) = (Vec::new(), Vec::new());
    for (number, old) in before.shards.iter().cycle().take(count.into()).enumerate() {
        let placed = if number < before.shards.len() { None } else { place(&nodes) };
        let node = placed.unwrap_or(old.node);
        nodes.push(node);
        // A new shard's manifests must rank above all that the old shard's owner may still write.
        shards.push(Owner { node, generation: old.generation.next(), since: now });
    }
    Owners { tenant: before.tenant, shards }
}

#[cfg(test)]
mod tests {
    use silt_base::{Generation, TenantId};

    use super::*;

    #[test]
    fn the_count_can_only_be_multiplied() {
        let allowed = |present| (0..=u8::MAX).filter(move |it| check_count(present, *it).is_ok());
        assert!(allowed(1).eq(1..=64));
        assert!(allowed(20).eq([20, 40, 60]));
    }

    #[test]
    fn a_tenant_is_split_until_its_shards_are_small_or_every_server_has_one() {
        assert_eq!(count_for(1, 100, 100, 9), 1);
        assert_eq!(count_for(1, 101, 100, 9), 2);
        assert_eq!(count_for(3, 1000, 100, 90), 12);
        assert_eq!(count_for(1, 1000, 100, 3), 4);
        assert_eq!(count_for(1, 1000, 100, 1), 1);
        assert_eq!(count_for(3, u64::MAX, 0, 1000), 48);
    }

    #[test]
    fn each_new_shard_outranks_the_one_that_it_comes_from() {
        let owner = |node: &str, generation| Owner {
            node: node.parse().unwrap(),
            generation: Generation(generation),
            since: Timestamp(0),
        };
        let before = Owners { tenant: TenantId(1), shards: vec![owner("a", 7), owner("b", 2)] };
        let mut free = vec!["c".parse().unwrap()];
        let after = owners_after(&before, 4, Timestamp(0), |_| free.pop());
        assert_eq!(after.shards, [owner("a", 8), owner("b", 3), owner("c", 8), owner("b", 3)]);
    }
}
