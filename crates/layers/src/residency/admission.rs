//! Chooses the resident shards when the disk cannot hold all that are active.
//!
//! Shards that are used in turn would displace each other for ever if the latest use won. So among
//! those in use the smallest win, whatever the order of their uses, and the most tenants are served.

use std::collections::HashSet;
use std::time::Duration;

use super::ShardName;
use crate::storage::Home;

/// A shard that is unused for this long gives way to any that was used later.
pub const IN_USE_FOR: Duration = Duration::from_hours(6);
/// A shard in use gives way only to one that is this many times smaller, so two never trade places.
const INCUMBENT_ADVANTAGE: u64 = 2;

pub struct Candidate {
    pub name: ShardName,
    pub is_resident: bool,
    /// Such a copy gives way to every shard in use that this server owns.
    pub is_standby: bool,
    pub unused_for: Duration,
    /// The bytes of each timeline, and of the image, which other shards may share.
    pub parts: Vec<(Home, u64)>,
}

/// Those that get no place within `limit` bytes.
pub fn losers(mut candidates: Vec<Candidate>, limit: u64) -> Vec<ShardName> {
    candidates.sort_by_cached_key(|it| {
        let bytes: u64 = it.parts.iter().map(|(_, bytes)| bytes).sum();
        let weight = if it.is_resident { bytes } else { bytes * INCUMBENT_ADVANTAGE };
        (it.unused_for.max(IN_USE_FOR), it.is_standby, weight, it.name)
    });
    let (mut room, mut placed, mut losers) = (limit, HashSet::new(), Vec::new());
    for Candidate { name, mut parts, .. } in candidates {
        parts.retain(|(home, _)| !placed.contains(home));
        match room.checked_sub(parts.iter().map(|(_, bytes)| bytes).sum()) {
            Some(left) => {
                room = left;
                placed.extend(parts.into_iter().map(|(home, _)| home));
            }
            None => losers.push(name),
        }
    }
    losers
}
