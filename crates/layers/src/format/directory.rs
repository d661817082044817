//! A layer's directory: its keys, its erasures, and where its blocks are.
//!
//! It lists every key, at about ten bytes each. So it is a filter without false positives, it
//! answers scans, and it tells ingest how long a key's chain is, all without reading a block.

use std::ops::Range;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use silt_base::{Error, Key, KeyRange, Lsn, Result};

use super::{Extent, decode_versioned, encode_versioned};
use crate::erasures::{Erasure, Erasures, Gathered};
use crate::version::Tag;

/// It covers the layer's blocks too. Version 1 differs only in its erasures: see [`join_pieces`].
const VERSION: u8 = 2;

/// Keys are numbered from zero in ascending order.
#[derive(Default, Serialize, Deserialize)]
pub struct Directory {
    /// Each stretch of keys that differ only in their last field: its first key, and that key's
    /// number.
    stretches: Vec<(Key, u32)>,
    /// The last field of each key.
    suffixes: Vec<u32>,
    pub(super) links: Vec<Links>,
    pub blocks: Vec<BlockStart>,
    /// Stored after the other fields, as a sorted list.
    #[serde(skip)]
    pub erasures: Erasures,
}

/// How one key's versions in this layer join those in others.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Links {
    /// The version that the first one applies to.
    pub follows: Option<Tag>,
    pub last: Tag,
    /// At least the records that a read of the last one replays.
    pub depth: Option<u8>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct BlockStart {
    pub key_number: u32,
    /// The first position in the block if it continues a key of the block before, or else zero.
    pub resumes_at: Lsn,
    pub extent: Extent,
}

impl Directory {
    pub(super) fn push_key(&mut self, key: Key, links: Links) {
        if self.stretches.last().is_none_or(|(first, _)| !in_one_stretch(*first, key)) {
            self.stretches.push((key, self.key_count()));
        }
        self.suffixes.push(key.block);
        self.links.push(links);
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        encode_versioned(VERSION, &(self, self.erasures.sorted()))
    }

    pub fn decode(encoded: &[u8]) -> Result<Self> {
        let (version, serialized) = decode_versioned(VERSION, encoded)?;
        let rest = &mut serialized.as_slice();
        let directory = take(rest)?;
        let erasures = if version == 1 { join_pieces(rest)? } else { take(rest)? };
        Ok(Self { erasures: erasures.into(), ..directory })
    }

    pub fn weight(&self) -> usize {
        fn held<T>(list: &Vec<T>) -> usize {
            list.capacity() * size_of::<T>()
        }
        let keys = held(&self.stretches) + held(&self.suffixes) + held(&self.links);
        size_of::<Self>() + keys + held(&self.blocks) + self.erasures.weight()
    }

    pub fn key_count(&self) -> u32 {
        self.suffixes.len() as u32
    }

    pub fn key(&self, number: u32) -> Key {
        let stretch = self.stretches.partition_point(|(_, first)| *first <= number) - 1;
        Key { block: self.suffixes[number as usize], ..self.stretches[stretch].0 }
    }

    pub fn links(&self, number: u32) -> Links {
        self.links[number as usize]
    }

    /// The number of `key`, or else the number that it would have.
    pub fn search(&self, key: Key) -> Result<u32, u32> {
        let next = self.stretches.partition_point(|(first, _)| *first <= key);
        let end = self.stretches.get(next).map_or(self.key_count(), |(_, number)| *number);
        match self.stretches[..next].last() {
            Some(&(first, start)) if in_one_stretch(first, key) => {
                let found = self.suffixes[start as usize..end as usize].binary_search(&key.block);
                found.map(|index| start + index as u32).map_err(|index| start + index as u32)
            }
            _ => Err(end),
        }
    }

    /// The numbers of the keys in `range`.
    pub fn numbers_in(&self, range: &KeyRange) -> Range<u32> {
        let start = self.search(*range.start()).unwrap_or_else(|number| number);
        start..self.search(*range.end()).map_or_else(|number| number, |number| number + 1)
    }

    /// The blocks that may hold a key's versions at or before `at`, newest first.
    pub fn blocks_of(&self, key_number: u32, at: Lsn) -> impl Iterator<Item = usize> {
        let begun_by = |position| {
            let start = |block: &BlockStart| (block.key_number, block.resumes_at);
            self.blocks.partition_point(|block| start(block) <= (key_number, position))
        };
        (begun_by(Lsn::ZERO).saturating_sub(1)..begun_by(at)).rev()
    }
}

fn in_one_stretch(first: Key, key: Key) -> bool {
    Key { block: first.block, ..key } == first
}

/// Version 1 cut erasures into disjoint pieces, each with the positions of all that cover it. They
/// are read one at a time, as together they can be the square of what they stand for.
fn join_pieces(rest: &mut &[u8]) -> Result<Vec<Erasure>> {
    let mut gathered = Gathered::default();
    for _ in 0..take::<usize>(rest)? {
        let (first, last, positions): (Key, Key, Vec<Lsn>) = take(rest)?;
        positions.into_iter().for_each(|position| gathered.add(Erasure { first, last, position }));
    }
    Ok(gathered.finish())
}

fn take<T: DeserializeOwned>(rest: &mut &[u8]) -> Result<T> {
    let value;
    (value, *rest) = postcard::take_from_bytes(rest).map_err(Error::damaged)?;
    Ok(value)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn the_pieces_of_version_1_are_joined_again() {
        let key = |block| Key { block, ..Key::MIN };
        // Fifty erasures of all the blocks, and one of every other block at position 100.
        let positions = |block| (1..=50).chain((block % 2 == 1).then_some(100)).map(Lsn).collect();
        let pieces: BTreeMap<Key, (Key, Vec<Lsn>)> =
            (0..20).map(|block| (key(block), (key(block), positions(block)))).collect();
        let mut directory = Directory::default();
        directory.push_key(key(3), Links { follows: None, last: Tag::of(Lsn(7)), depth: None });
        let encoded = encode_versioned(1, &(directory, pieces, 1010usize));

        let old = Directory::decode(&encoded).unwrap();
        for directory in [Directory::decode(&old.encode()).unwrap(), old] {
            assert_eq!((directory.search(key(3)), directory.erasures.iter().count()), (Ok(0), 60));
            let latest = |block, at| directory.erasures.latest(key(block), Lsn(at));
            assert_eq!([latest(3, 100), latest(4, 100)], [Some(Lsn(100)), Some(Lsn(50))]);
            assert_eq!([latest(19, 7), latest(20, 7)], [Some(Lsn(7)), None]);
        }
    }
}
