//! Turns an ordered stream of versions into the layers of a run.

use bytes::Bytes;
use silt_base::{ClusterVersion, Key, Lsn, Shard, checksum};

use super::block::BlockBuilder;
use super::directory::{BlockStart, Directory, Links};
use super::{Extent, Index, IndexRecord, LayerId, LayerRecord, OwnerEpoch, legacy};
use crate::Tuning;
use crate::erasures::{Erasure, predecessor};
use crate::version::{Entry, Kind, Tag};

/// These keep a directory, which merges decode whole, to a few hundred kilobytes.
const LAYER_KEYS_MAX: usize = 32 << 10;
const LAYER_BLOCKS_MAX: usize = 4 << 10;
/// What an erasure is reckoned at. The 16,384 of a default layer take 3 MiB of memory.
const LAYER_BYTES_PER_ERASURE: usize = 1 << 10;
/// A block grows this many times longer before one key's versions are parted. Images of one page
/// are much alike, but are compressed against each other only within a block.
const ONE_KEY_STRETCH: usize = 4;
/// A layer that has this fraction of its size gets room for all of it, and as much again to end in.
const RESERVE_DIVISOR: usize = 16;
/// What a version's header is reckoned at.
const HEADER_BYTES: u64 = 8;

/// What a version with this value adds to a layer before compression.
pub fn raw_size(value: &[u8]) -> u64 {
    value.len() as u64 + HEADER_BYTES
}

/// A finished layer that is stored nowhere yet.
pub struct NewLayer {
    pub record: LayerRecord,
    pub bytes: Bytes,
}

impl NewLayer {
    pub fn directory_bytes(&self) -> &[u8] {
        &self.bytes[self.record.directory.offset as usize..]
    }
}

/// Holds one layer in memory at a time.
pub struct RunWriter {
    tuning: Tuning,
    cluster_version: ClusterVersion,
    shard: Shard,
    /// The erasures that begin after every key so far, the nearest last.
    upcoming: Vec<Erasure>,
    /// The others, less the parts that finished layers hold.
    begun: Vec<Erasure>,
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
    /// It writes the newest format that every node of a cluster at `cluster_version` reads.
    pub fn new(
        tuning: Tuning,
        cluster_version: ClusterVersion,
        shard: Shard,
        mut erasures: Vec<Erasure>,
    ) -> Self {
        erasures.sort_unstable_by(|one, other| other.cmp(one));
        let (begun, layer) = Default::default();
        Self { tuning, cluster_version, shard, upcoming: erasures, begun, layer }
    }

    /// A layer that is full before `next`. Call it until there is none, and then [`Self::push`].
    pub fn cut_before<B>(&mut self, next: &Entry<B>) -> Option<NewLayer> {
        // A layer repeats the erasures that span it, so it is worth as many keys at least.
        let keys_max = LAYER_KEYS_MAX.max(self.begun.len());
        // A merge cannot keep a layer that shares a key with the next, so a key gets room to end.
        let is_same_key = self.layer.last_key == Some(next.key);
        let slack = if is_same_key { self.tuning.layer_bytes / 4 } else { 0 };
        let is_full = self.layer.bytes.len() >= self.tuning.layer_bytes + slack
            || self.layer.directory.key_count() as usize >= keys_max
            || self.layer.directory.blocks.len() >= LAYER_BLOCKS_MAX;
        match self.layer.last_key.filter(|_| is_full) {
            Some(last) if last == next.key => {
                let full = self.take_layer(last, Some(last));
                self.layer.resumes_at = next.position;
                full
            }
            Some(last) => self.take_layer(last, last.successor()),
            None => self.begin_erasures(next.key),
        }
    }

    /// The layer so far, full or not, if it has a version. The next version must have a later key.
    pub fn cut(&mut self) -> Option<NewLayer> {
        let last = self.layer.last_key?;
        self.take_layer(last, last.successor())
    }

    /// Adds the next version in the order of key and position.
    pub fn push(&mut self, entry: &Entry<impl AsRef<[u8]>>) {
        assert!(self.upcoming.last().is_none_or(|erasure| erasure.first > entry.key));
        self.layer.push(entry, self.tuning.block_bytes);
        // Doubling would copy a full layer once more, and end with up to twice the room it needs.
        let (bytes, part) = (&mut self.layer.bytes, self.tuning.layer_bytes / RESERVE_DIVISOR);
        if (part..self.tuning.layer_bytes).contains(&bytes.len()) {
            bytes.reserve_exact(self.tuning.layer_bytes + part - bytes.len());
        }
    }

    /// The remaining layers.
    pub fn finish(mut self) -> impl Iterator<Item = NewLayer> {
        std::iter::from_fn(move || {
            self.begin_erasures(Key::MAX).or_else(|| self.take_layer(Key::MAX, None))
        })
    }

    /// Takes in the erasures that begin up to `key`, unless they fill a layer first.
    fn begin_erasures(&mut self, key: Key) -> Option<NewLayer> {
        while let Some(&next) = self.upcoming.last().filter(|next| next.first <= key) {
            if let Some(last) = predecessor(next.first).filter(|last| self.is_worth_ending(*last)) {
                return self.take_layer(last, Some(next.first));
            }
            self.begun.extend(self.upcoming.pop());
        }
        None
    }

    /// Whether the layer has enough erasures, and a cut after `last` would repeat at most half of
    /// them. Counting only at powers of two keeps the work linear.
    fn is_worth_ending(&self, last: Key) -> bool {
        let count = self.begun.len();
        count >= self.tuning.layer_bytes / LAYER_BYTES_PER_ERASURE
            && count.is_power_of_two()
            && 2 * self.begun.iter().filter(|erasure| erasure.last <= last).count() >= count
    }

    /// Ends the layer with key `last`. The next one answers for the keys from `next_first` on.
    fn take_layer(&mut self, last: Key, next_first: Option<Key>) -> Option<NewLayer> {
        let mut layer = std::mem::take(&mut self.layer);
        layer.finish_block();
        let LayerBuilder { mut bytes, mut directory, .. } = layer;
        let inside = self.begun.iter().map(|it| Erasure { last: it.last.min(last), ..*it });
        directory.erasures = Vec::from_iter(inside.filter(|it| it.first <= it.last)).into();
        self.begun.retain_mut(|erasure| {
            erasure.first = erasure.first.max(next_first.unwrap_or(Key::MAX));
            next_first.is_some() && erasure.first <= erasure.last
        });
        let written = layer.last_key.map(|last| directory.key(0)..=last);
        let ranges = || directory.erasures.iter().map(|it| it.range()).chain(written.clone());
        let (encoded, index) = self.encode(&directory);
        let record = LayerRecord {
            id: LayerId::generate(),
            shard: self.shard,
            owner_epoch: OwnerEpoch::default(),
            first: ranges().map(|range| *range.start()).min()?,
            last: ranges().map(|range| *range.end()).max()?,
            resumes_at: layer.resumes_at,
            newest: layer.newest,
            has_erasures: !directory.erasures.is_empty(),
            raw_bytes: layer.raw_bytes,
            directory: Extent::append(&mut bytes, &encoded),
            index,
        };
        Some(NewLayer { record, bytes: bytes.into() })
    }

    fn encode(&self, directory: &Directory) -> (Vec<u8>, Option<IndexRecord>) {
        if self.cluster_version < ClusterVersion::LARGE_TENANTS {
            return (legacy::encode(directory), None);
        }
        let (encoded, length) = Index::encode(directory, self.tuning.page_bytes);
        let index = IndexRecord { length: length as u32, checksum: checksum(&encoded[..length]) };
        (encoded, Some(index))
    }
}

impl LayerBuilder {
    fn push(&mut self, entry: &Entry<impl AsRef<[u8]>>, block_bytes: usize) {
        let (value, last, depth) = (entry.bytes.as_ref(), Tag::of(entry.position), entry.depth);
        let continues = self.last_key.replace(entry.key) == Some(entry.key);
        let (follows, has_only_deltas) = (entry.follows, entry.kind == Kind::Delta);
        match self.directory.links.last_mut() {
            Some(links) if continues => {
                (links.last, links.depth) = (last, depth);
                links.has_only_deltas &= has_only_deltas;
            }
            _ => {
                self.directory.push_key(entry.key, Links { follows, last, depth, has_only_deltas })
            }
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

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    const PAGED: ClusterVersion = ClusterVersion::LARGE_TENANTS;

    #[test]
    fn a_full_layer_takes_little_more_memory_than_its_size() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for layer_bytes in [1 << 20, 3 << 19] {
            let tuning = Tuning { layer_bytes, ..Tuning::default() };
            let mut writer = RunWriter::new(tuning, PAGED, Shard::WHOLE, Vec::new());
            let layer = (0..).find_map(|block| {
                let (key, position, kind) = (Key { block, ..Key::MIN }, Lsn(1), Kind::Image);
                let bytes: [u8; 1000] = random.random();
                let entry = Entry { key, position, kind, bytes, follows: None, depth: Some(0) };
                let full = writer.cut_before(&entry);
                writer.push(&entry);
                full
            });
            let capacity = Vec::from(layer.unwrap().bytes).capacity();
            assert!(capacity < layer_bytes + layer_bytes / 8, "{capacity} for {layer_bytes}");
        }
    }

    #[test]
    fn erasures_in_any_order_are_clipped_to_their_layers_and_lose_no_key() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let key = |block| Key { block, ..Key::MIN };
        let list = Vec::from_iter((0..60).map(|_| {
            let [one, other] = [(); 2].map(|()| key(random.random_range(0..50)));
            let position = Lsn(random.random_range(0..100));
            Erasure { first: one.min(other), last: one.max(other), position }
        }));
        let tuning = Tuning { layer_bytes: 1, block_bytes: 1, ..Tuning::default() };
        let (mut writer, mut layers) =
            (RunWriter::new(tuning, PAGED, Shard::WHOLE, list.clone()), vec![]);
        for key in (0..50).step_by(7).map(key) {
            let (position, kind) = (Lsn(100), Kind::Image);
            let entry = Entry { key, position, kind, bytes: [7], follows: None, depth: Some(0) };
            layers.extend(std::iter::from_fn(|| writer.cut_before(&entry)));
            writer.push(&entry);
        }
        layers.extend(writer.finish());
        assert!(layers.len() > 3 && layers.is_sorted_by(|a, b| a.record.last < b.record.first));
        let decode = |it: &NewLayer| Directory::decode(it.directory_bytes()).unwrap();
        let directories = Vec::from_iter(layers.iter().map(decode));

        for (key, at) in (0..52).flat_map(|block| (0..100).map(move |at| (key(block), Lsn(at)))) {
            let covering = list.iter().filter(|it| it.range().contains(&key) && it.position <= at);
            let latest = covering.map(|it| it.position).max();
            for (NewLayer { record, .. }, directory) in layers.iter().zip(&directories) {
                let inside = latest.filter(|_| (record.first..=record.last).contains(&key));
                assert_eq!(directory.erasures.latest(key, at), inside);
            }
            let found = directories.iter().filter_map(|it| it.erasures.latest(key, at));
            assert_eq!(found.max(), latest);
        }
    }
}
