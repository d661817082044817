//! Turns an ordered stream of versions into the layers of a run.

use bytes::Bytes;
use silt_base::{Key, KeyRange, Lsn, Shard};

use super::block::BlockBuilder;
use super::directory::{BlockStart, Directory, Links};
use super::{Extent, LayerId, LayerRecord, Tenure};
use crate::Tuning;
use crate::erasures::{Erasures, successor};
use crate::version::{Entry, Tag};

/// These keep a directory, which is loaded whole, to a few hundred kilobytes.
const LAYER_KEYS_MAX: u32 = 32 << 10;
const LAYER_BLOCKS_MAX: usize = 4 << 10;
/// A block grows this many times longer before one key's versions are parted. Images of one page
/// are much alike, but are compressed against each other only within a block.
const ONE_KEY_STRETCH: usize = 4;
/// What a version's header is reckoned at.
const HEADER_BYTES: u64 = 8;

/// What a version with this value adds to a layer before compression.
pub fn raw_size(value: &[u8]) -> u64 {
    value.len() as u64 + HEADER_BYTES
}

/// A finished layer that is stored nowhere yet.
pub struct NewLayer {
    pub record: LayerRecord,
    pub directory: Directory,
    pub bytes: Bytes,
}

/// Holds one layer in memory at a time.
pub struct RunWriter {
    tuning: Tuning,
    shard: Shard,
    erasures: Erasures,
    /// The present layer answers for the erasures from this key on.
    erasures_from: Key,
    layer: LayerBuilder,
}

#[derive(Default)]
struct LayerBuilder {
    bytes: Vec<u8>,
    directory: Directory,
    block: BlockBuilder,
    block_start: (u32, Lsn),
    last_key: Option<Key>,
    resumes_at: Lsn,
    newest: Lsn,
    raw_bytes: u64,
}

impl RunWriter {
    pub fn new(tuning: Tuning, shard: Shard, erasures: Erasures) -> Self {
        Self { tuning, shard, erasures, erasures_from: Key::MIN, layer: LayerBuilder::default() }
    }

    /// Adds the next version in the order of key and position. Returns a layer if one is full.
    #[must_use]
    pub fn push(&mut self, entry: &Entry<impl AsRef<[u8]>>) -> Option<NewLayer> {
        let full = self.cut_if_full(entry.key, entry.position);
        self.layer.push(entry, self.tuning.block_bytes);
        full
    }

    /// The last layer, unless the run is empty.
    pub fn finish(mut self) -> Option<NewLayer> {
        self.take_layer(self.erasures_from..=Key::MAX)
    }

    fn cut_if_full(&mut self, next_key: Key, next_position: Lsn) -> Option<NewLayer> {
        let is_full = self.layer.bytes.len() >= self.tuning.layer_bytes
            || self.layer.directory.key_count() >= LAYER_KEYS_MAX
            || self.layer.directory.blocks.len() >= LAYER_BLOCKS_MAX;
        let last_key = self.layer.last_key.filter(|_| is_full)?;
        let full = self.take_layer(self.erasures_from..=last_key);
        if next_key == last_key {
            self.erasures_from = last_key;
            self.layer.resumes_at = next_position;
        } else {
            self.erasures_from = successor(last_key).unwrap_or(next_key);
        }
        full
    }

    fn take_layer(&mut self, answers_for: KeyRange) -> Option<NewLayer> {
        let mut layer = std::mem::take(&mut self.layer);
        layer.finish_block();
        let LayerBuilder { mut bytes, mut directory, .. } = layer;
        directory.erasures = self.erasures.within(&answers_for);
        let written = layer.last_key.map(|last| directory.key(0)..=last);
        let ranges = || directory.erasures.iter().map(|(range, _)| range).chain(written.clone());
        let record = LayerRecord {
            id: LayerId::generate(),
            shard: self.shard,
            tenure: Tenure::default(),
            first: ranges().map(|range| *range.start()).min()?,
            last: ranges().map(|range| *range.end()).max()?,
            resumes_at: layer.resumes_at,
            newest: layer.newest,
            has_erasures: !directory.erasures.is_empty(),
            raw_bytes: layer.raw_bytes,
            directory: Extent::append(&mut bytes, &directory.encode()),
        };
        Some(NewLayer { record, directory, bytes: bytes.into() })
    }
}

impl LayerBuilder {
    fn push(&mut self, entry: &Entry<impl AsRef<[u8]>>, block_bytes: usize) {
        let (value, last, depth) = (entry.bytes.as_ref(), Tag::of(entry.position), entry.depth);
        let continues = self.last_key.replace(entry.key) == Some(entry.key);
        match self.directory.links.last_mut() {
            Some(links) if continues => *links = Links { last, depth, ..*links },
            _ => self.directory.push_key(entry.key, Links { follows: entry.follows, last, depth }),
        }
        let key_number = self.directory.key_count() - 1;
        if self.block.weight() >= block_bytes * if continues { ONE_KEY_STRETCH } else { 1 } {
            self.finish_block();
        }
        if self.block.is_empty() {
            self.block_start = (key_number, if continues { entry.position } else { Lsn::ZERO });
        }
        self.block.push(key_number, entry.position, entry.kind, value);
        self.newest = self.newest.max(entry.position);
        self.raw_bytes += raw_size(value);
    }

    fn finish_block(&mut self) {
        if !self.block.is_empty() {
            let extent = Extent::append(&mut self.bytes, &self.block.finish());
            let (key_number, resumes_at) = self.block_start;
            self.directory.blocks.push(BlockStart { key_number, resumes_at, extent });
        }
    }
}
