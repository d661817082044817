//! A layer's directory: its keys, its erasures, and where its blocks are.
//!
//! It lists every key. So it is a filter without false positives, it answers scans, and it tells
//! ingest how long a key's chain is, all without reading a block.
//!
//! This is the decoded form, for writers and for whoever goes through all of a layer. Look-ups use
//! the [`Index`].

use std::ops::Range;

use serde::{Deserialize, Serialize};
use silt_base::{Key, KeyRange, Lsn, Result};

use super::{Extent, Index, legacy};
use crate::erasures::Erasures;
use crate::version::Tag;

/// Keys are numbered from zero in ascending order.
#[derive(Default)]
pub struct Directory {
    /// Each stretch of keys that differ only in their last field: its first key, and that key's
    /// number.
    pub(super) stretches: Vec<(Key, u32)>,
    /// The last field of each key.
    pub(super) suffixes: Vec<u32>,
    pub(super) links: Vec<Links>,
    pub blocks: Vec<BlockStart>,
    pub erasures: Erasures,
}

/// How one key's versions in this layer join those in others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Links {
    /// The version that the first one applies to.
    pub follows: Option<Tag>,
    pub last: Tag,
    /// At least the records that a read of the last one replays.
    pub depth: Option<u8>,
    /// All are deltas, so a read that gets here needs older layers too. Old directories do not say.
    #[serde(skip)]
    pub has_only_deltas: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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

    /// Decodes a stored directory of any version.
    pub fn decode(encoded: &[u8]) -> Result<Self> {
        match legacy::is_legacy(encoded) {
            true => legacy::decode(encoded),
            false => Index::decode_whole(encoded),
        }
    }

    pub(super) fn keys(&self) -> impl Iterator<Item = (Key, Links)> {
        (0..self.key_count()).map(|number| (self.key(number), self.links(number)))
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
}

fn in_one_stretch(first: Key, key: Key) -> bool {
    Key { block: first.block, ..key } == first
}
