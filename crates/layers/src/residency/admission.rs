//! Divides the disk among active shards when it cannot hold them all.
//!
//! Shards that are used in turn would displace each other for ever if the latest use won. So among
//! those in use the order of their uses does not count. First each gets its directories, with which
//! a read waits for object storage once. Then the smallest tenants are kept whole, so that the most
//! tenants never wait. What is left goes to the other tenants in equal parts.

use std::collections::HashMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use silt_base::{Shard, TenantId};

use super::ShardName;
use super::portion::Size;
use crate::storage::Home;

/// A shard that is unused for this long gives way to any that was used later.
pub const IN_USE_FOR: Duration = Duration::from_hours(6);
/// A tenant that is whole gives way only to one that is this many times smaller, so two never trade places.
const INCUMBENT_ADVANTAGE: u64 = 2;
/// Directories get at most this part of the room ahead of others' data, so that those of one huge
/// tenant displace no small one.
const DIRECTORIES_DIVISOR: u64 = 2;
/// Shares are multiples of this part of the limit, so that not every upload changes them.
const SHARE_STEPS: u64 = 256;

/// How much of a shard is kept on the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Place {
    /// All its directories or none, and so much besides.
    Part {
        has_directories: bool,
        more_bytes: u64,
    },
    Whole,
}

impl Place {
    /// What both places hold.
    pub fn at_most(self, other: Self) -> Self {
        match (self, other) {
            (Self::Whole, place) | (place, Self::Whole) => place,
            (
                Self::Part { has_directories: one, more_bytes: bytes },
                Self::Part { has_directories: other, more_bytes: other_bytes },
            ) => Self::Part { has_directories: one && other, more_bytes: bytes.min(other_bytes) },
        }
    }
}

impl Default for Place {
    fn default() -> Self {
        Self::Part { has_directories: false, more_bytes: 0 }
    }
}

pub struct Candidate {
    pub name: ShardName,
    pub is_whole: bool,
    /// Such a copy gives way to every shard in use that this server owns.
    pub is_standby: bool,
    pub unused_for: Duration,
    /// Each timeline, and the image, which other tenants may share.
    pub parts: Vec<(Home, Size)>,
}

impl Candidate {
    /// A lower rank gets all that it can use before a higher one gets any.
    fn rank(&self) -> (Duration, bool) {
        (self.unused_for.max(IN_USE_FOR), self.is_standby)
    }
}

/// A place for each candidate, within `limit` bytes in all.
pub fn places(mut candidates: Vec<Candidate>, limit: u64) -> Vec<(ShardName, Place)> {
    let mut weights = HashMap::<_, u64>::new();
    for it in &candidates {
        let bytes: u64 = it.parts.iter().map(|(_, size)| size.all).sum();
        *weights.entry((it.rank(), it.name.0)).or_default() +=
            if it.is_whole { bytes } else { bytes * INCUMBENT_ADVANTAGE };
    }
    candidates.sort_by_cached_key(|it| {
        (it.rank(), weights[&(it.rank(), it.name.0)], !it.is_whole, it.name)
    });
    let mut disk =
        Disk { room: limit, step: (limit / SHARE_STEPS).max(1), granted: HashMap::new() };
    let ranks = candidates.chunk_by(|one, other| one.rank() == other.rank());
    ranks.flat_map(|peers| disk.divide(peers)).collect()
}

struct Disk {
    room: u64,
    step: u64,
    /// The bytes of each part that are paid for.
    granted: HashMap<(Home, Shard), u64>,
}

impl Disk {
    /// `peers` are in the order in which they win.
    fn divide(&mut self, peers: &[Candidate]) -> Vec<(ShardName, Place)> {
        let for_data = self.room - self.room / DIRECTORIES_DIVISOR;
        let with_directories = Vec::from_iter(
            peers.iter().map(|it| self.grant(it, |size| size.directories, for_data)),
        );
        let whole = Vec::from_iter(peers.iter().map(|it| self.grant(it, |size| size.all, 0)));

        let mut in_part = HashMap::<TenantId, u64>::new();
        for (it, _) in peers.iter().zip(&whole).filter(|(_, is_whole)| !**is_whole) {
            *in_part.entry(it.name.0).or_default() += 1;
        }
        let for_each_tenant = self.room.checked_div(in_part.len() as u64).unwrap_or(0);
        self.room -= for_each_tenant * in_part.len() as u64;
        let place = |((it, has_directories), is_whole): ((&Candidate, bool), bool)| match is_whole {
            true => (it.name, Place::Whole),
            false => {
                let more_bytes = for_each_tenant / in_part[&it.name.0] / self.step * self.step;
                (it.name, Place::Part { has_directories, more_bytes })
            }
        };
        peers.iter().zip(with_directories).zip(whole).map(place).collect()
    }

    /// Grants the `wanted` bytes of every part, if that leaves `spare` bytes.
    fn grant(&mut self, to: &Candidate, wanted: fn(Size) -> u64, spare: u64) -> bool {
        let parts = to.parts.iter().map(|(home, size)| ((*home, to.name.1), wanted(*size)));
        let unpaid = |(part, bytes): (_, u64)| {
            bytes.saturating_sub(self.granted.get(&part).copied().unwrap_or(0))
        };
        let left = self.room.checked_sub(parts.clone().map(unpaid).sum());
        let Some(left) = left.filter(|left| *left >= spare) else { return false };
        self.room = left;
        for (part, bytes) in parts {
            let granted = self.granted.entry(part).or_default();
            *granted = bytes.max(*granted);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use silt_base::ImageId;

    use super::*;

    /// Each shard is its tenant, its directories and all its bytes.
    fn divide(limit: u64, shards: &[(u128, u64, u64)]) -> Vec<Place> {
        let name =
            |number: usize| (TenantId(shards[number].0), Shard { number: number as u8, count: 9 });
        let candidates =
            shards.iter().enumerate().map(|(number, &(_, directories, all))| Candidate {
                name: name(number),
                is_whole: false,
                is_standby: false,
                unused_for: Duration::ZERO,
                parts: vec![(Home::Image(ImageId(1)), Size { directories, all })],
            });
        let places = HashMap::<_, _>::from_iter(places(candidates.collect(), limit));
        (0..shards.len()).map(|number| places[&name(number)]).collect()
    }

    #[test]
    fn directories_come_first_then_whole_tenants_and_then_equal_parts_for_each_tenant() {
        let part = |more_bytes| Place::Part { has_directories: true, more_bytes };
        let shards = [(1, 10, 1000), (2, 5, 500), (2, 5, 500), (3, 1, 40)];
        assert_eq!(divide(100, &shards), [part(20), part(10), part(10), Place::Whole]);
        assert_eq!(divide(50, &shards), [part(9), part(4), part(4), part(9)]);
    }

    #[test]
    fn huge_directories_displace_no_small_tenant() {
        let rest = Place::Part { has_directories: false, more_bytes: 60 };
        assert_eq!(divide(100, &[(1, 90, 9000), (2, 1, 40)]), [rest, Place::Whole]);
    }
}
