//! Which part of a layer holds one shard's keys.
//!
//! An image has the keys of all shards, and so has a layer from before a split. The keys of a
//! stripe lie together there, so a shard needs only some stretches of it, and its directory.

use std::ops::Range;

use silt_base::{Key, Shard};

use crate::format::{Directory, LayerRecord};

/// How many of the keys between a layer's bounds belong to a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overlap {
    None,
    All,
    /// Only its directory tells.
    Unknown,
}

pub fn overlap(shard: Shard, layer: &LayerRecord) -> Overlap {
    match shard.count <= 1 || layer.shard == shard {
        true => Overlap::All,
        false => overlap_between(shard, layer.first, layer.last),
    }
}

fn overlap_between(shard: Shard, first: Key, last: Key) -> Overlap {
    let stripes = match first.kind {
        Key::STRIPED if first == (Key { block: first.block, ..last }) => {
            first.block / Shard::STRIPE_BLOCKS..=last.block / Shard::STRIPE_BLOCKS
        }
        Key::STRIPED => return Overlap::Unknown,
        _ => 0..=0,
    };
    let is_own = |stripe| shard.holds(Key { block: stripe * Shard::STRIPE_BLOCKS, ..first });
    // The shards take an object's stripes in turn.
    let mut own = stripes.take(shard.count.into()).map(is_own);
    match (own.clone().any(|it| it), own.all(|it| it)) {
        (false, _) => Overlap::None,
        (true, true) => Overlap::All,
        (true, false) => Overlap::Unknown,
    }
}

/// The bytes of the blocks that hold a key of `shard`, ascending.
pub fn own_blocks(shard: Shard, directory: &Directory) -> impl Iterator<Item = Range<u64>> {
    let ends = directory.blocks.iter().skip(1).map(|next| {
        // A block that resumes a key shares it with the one before.
        next.key_number + u32::from(next.resumes_at.0 > 0)
    });
    let blocks = directory.blocks.iter().zip(ends.chain([directory.key_count()]));
    blocks
        .filter(move |(block, end)| {
            (block.key_number..*end).any(|it| shard.holds(directory.key(it)))
        })
        .map(|(block, _)| block.extent.range())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bounds_decide_only_what_holds_for_every_key_between_them() {
        let key = |block| Key { object: 7, block, ..Key::MIN };
        let blocks = || (0..12 * Shard::STRIPE_BLOCKS).step_by(Shard::STRIPE_BLOCKS as usize / 2);
        for shard in Shard::all(3).chain(Shard::all(8)) {
            for (first, last) in blocks().flat_map(|a| blocks().map(move |b| (a, a + b))) {
                let mut keys = blocks().map(|it| it + first).filter(|it| *it <= last).map(key);
                let expected = match (
                    keys.clone().any(|it| shard.holds(it)),
                    keys.all(|it| shard.holds(it)),
                ) {
                    (false, _) => Overlap::None,
                    (true, true) => Overlap::All,
                    (true, false) => Overlap::Unknown,
                };
                assert_eq!(overlap_between(shard, key(first), key(last)), expected);
            }
            let (other, unstriped) = (Key { object: 8, ..key(0) }, Key { kind: 1, ..key(0) });
            assert_eq!(overlap_between(shard, key(0), other), Overlap::Unknown);
            assert_eq!(overlap_between(shard, key(0), unstriped), Overlap::Unknown);
            let of_zero = if shard.number == 0 { Overlap::All } else { Overlap::None };
            assert_eq!(overlap_between(shard, unstriped, Key::MAX), of_zero);
        }
    }
}
