//! A block: versions in the order of key and position, compressed together.
//!
//! The headers come first and the values after them. A header names its key by its number in the
//! layer's directory and counts from the header before it, so in a long run of one key's small
//! versions the headers repeat and compress to almost nothing.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use silt_base::{Error, Lsn, Result};

use super::{compress, decompress, serialize};
use crate::version::Kind;

#[derive(Serialize, Deserialize)]
struct Header {
    key_step: u32,
    /// From the version before, if that is of the same key, and otherwise from zero.
    position_step: u64,
    kind: Kind,
    length: u32,
}

#[derive(Default)]
pub struct BlockBuilder {
    headers: Vec<Header>,
    values: Vec<u8>,
    previous: (u32, Lsn),
}

impl BlockBuilder {
    pub fn is_empty(&self) -> bool {
        self.headers.is_empty()
    }

    /// About what the block will take in the memory cache.
    pub fn weight(&self) -> usize {
        self.values.len() + self.headers.len() * size_of::<Version>()
    }

    pub fn push(&mut self, key_number: u32, position: Lsn, kind: Kind, value: &[u8]) {
        let key_step = key_number - self.previous.0;
        let position_step =
            if key_step == 0 { position.since(self.previous.1) } else { position.0 };
        self.headers.push(Header { key_step, position_step, kind, length: value.len() as u32 });
        self.values.extend_from_slice(value);
        self.previous = (key_number, position);
    }

    /// Encodes the block, and starts the next.
    pub fn finish(&mut self) -> Vec<u8> {
        let mut plain = serialize(&self.headers);
        plain.append(&mut self.values);
        self.headers.clear();
        self.previous = Default::default();
        compress(&plain)
    }
}

/// One version in a decoded block.
pub struct Version {
    pub key_number: u32,
    pub position: Lsn,
    pub kind: Kind,
    offset: u32,
    length: u32,
}

pub struct Block {
    versions: Vec<Version>,
    plain: Bytes,
}

impl Block {
    pub fn decode(encoded: &[u8]) -> Result<Self> {
        let plain = Bytes::from(decompress(encoded)?);
        let (headers, values): (Vec<Header>, _) =
            postcard::take_from_bytes(&plain).map_err(Error::damaged)?;
        let mut end = plain.len() - values.len();
        let (mut key_number, mut position) = (0u32, Lsn::ZERO);
        let decode = |Header { key_step, position_step, kind, length }| {
            key_number = key_number.saturating_add(key_step);
            position = if key_step == 0 { position + position_step } else { Lsn(position_step) };
            let offset = end as u32;
            end += length as usize;
            Version { key_number, position, kind, offset, length }
        };
        let versions = headers.into_iter().map(decode).collect();
        if end != plain.len() {
            return Err(Error::damaged("a block's values do not match its headers"));
        }
        Ok(Self { versions, plain })
    }

    pub fn weight(&self) -> usize {
        self.plain.len() + self.versions.capacity() * size_of::<Version>()
    }

    pub fn versions(&self) -> &[Version] {
        &self.versions
    }

    /// How much of the block, from 0 to 1, the versions at or before `at` take.
    pub fn share_through(&self, at: Lsn) -> f64 {
        // An empty value still has a header.
        let size = |version: &Version| f64::from(version.length) + 1.0;
        let early: f64 = self.versions.iter().filter(|it| it.position <= at).map(size).sum();
        early / self.versions.iter().map(size).sum::<f64>().max(1.0)
    }

    /// The versions of one key at or before `at`, newest first.
    pub fn versions_of(&self, key_number: u32, at: Lsn) -> impl Iterator<Item = &Version> {
        let is_due = |version: &Version| (version.key_number, version.position) <= (key_number, at);
        let due = &self.versions[..self.versions.partition_point(is_due)];
        due.iter().rev().take_while(move |version| version.key_number == key_number)
    }

    pub fn value(&self, version: &Version) -> Bytes {
        self.plain.slice(version.offset as usize..version.offset as usize + version.length as usize)
    }
}
