//! The names of stored values, and how they are spread over shards.

use std::fmt;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// Names one value, usually a page. Keys sort by their fields, in order.
///
/// Storage gives the fields no meaning beyond [`Shard::of`]; the Postgres crate does.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    /// [`Key::STRIPED`] keys are spread over all shards. Every other kind lives on shard zero.
    pub kind: u8,
    /// A group of objects that can be copied as a whole. It does not affect the shard.
    pub space: u64,
    pub object: u32,
    pub part: u8,
    pub block: u32,
}

pub type KeyRange = RangeInclusive<Key>;

impl Key {
    pub const STRIPED: u8 = 0;
    pub const MIN: Self = Self { kind: 0, space: 0, object: 0, part: 0, block: 0 };
    pub const MAX: Self =
        Self { kind: u8::MAX, space: u64::MAX, object: u32::MAX, part: u8::MAX, block: u32::MAX };

    /// The next key in order, unless this is the last.
    pub fn successor(self) -> Option<Self> {
        let Self { kind, space, object, part, block } = self;
        (block.checked_add(1).map(|block| Self { block, ..self }))
            .or_else(|| Some(Self { part: part.checked_add(1)?, block: 0, ..self }))
            .or_else(|| Some(Self { kind, space, object: object.checked_add(1)?, ..Self::MIN }))
            .or_else(|| Some(Self { kind, space: space.checked_add(1)?, ..Self::MIN }))
            .or_else(|| Some(Self { kind: kind.checked_add(1)?, ..Self::MIN }))
    }
}

impl fmt::Display for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { kind, space, object, part, block } = self;
        write!(formatter, "{kind}.{space:x}.{object}.{part}.{block}")
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// One of the `count` parts that a tenant's keys are striped over. `number` is below `count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Shard {
    pub number: u8,
    pub count: u8,
}

impl Shard {
    /// The only shard of a tenant that is not striped.
    pub const WHOLE: Self = Self { number: 0, count: 1 };
    /// Neighbouring blocks stay together, so that reading ahead asks one server.
    pub const STRIPE_BLOCKS: u32 = 2048;
    /// Fibonacci hashing, so that objects begin on different shards. Stored layers depend on it.
    const SCATTER: u64 = 0x9E37_79B9_7F4A_7C15;

    /// The shard that holds `key`. When `count` doubles, a key of shard `n` goes to `n` or to
    /// `n + count`, so both halves of a split can start from the old shard's layers.
    pub fn of(key: Key, count: u8) -> Self {
        if key.kind != Key::STRIPED || count <= 1 {
            return Self { number: 0, count };
        }
        let first = u64::from(key.object).wrapping_mul(Self::SCATTER) >> 32;
        let stripe = u64::from(key.block / Self::STRIPE_BLOCKS);
        Self { number: ((first + stripe) % u64::from(count)) as u8, count }
    }

    pub fn all(count: u8) -> impl Iterator<Item = Self> {
        (0..count).map(move |number| Self { number, count })
    }

    pub fn holds(self, key: Key) -> bool {
        Self::of(key, self.count) == self
    }
}

impl fmt::Display for Shard {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-of-{}", self.number, self.count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn doubling_the_count_splits_each_shard_in_two() {
        for object in 0..500 {
            let key = Key { object, block: object * 777, ..Key::MIN };
            assert_eq!(Shard::of(key, 8).number % 4, Shard::of(key, 4).number);
            assert_eq!(Shard::of(Key { space: 9, ..key }, 8), Shard::of(key, 8));
            assert_eq!(Shard::of(Key { kind: 1, ..key }, 8).number, 0);
        }
    }
}
