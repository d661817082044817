//! The way from object storage to a read: chunks on disk, then decoded parts in memory.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;
use quick_cache::{OptionsBuilder, Weighter, sync};
use silt_base::{Context, Error, ImageId, Key, Lsn, Result, TimelineId};
use silt_objects::Objects;

use super::chunks::Chunks;
use super::{Home, Layer};
use crate::Options;
use crate::format::{Block, Directory, Extent, Index, LayerId, NewLayer, Page, PagePlace};
use crate::metrics::METRICS;

/// What an item costs in the cache's own tables, with its share of the record of evicted ones.
const ITEM_OVERHEAD: u64 = 320;
/// The allocator rounds sizes up and leaves gaps. A full cache took a quarter more than its bytes.
const ALLOCATOR_SLACK_DIVISOR: usize = 4;
const TYPICAL_ITEM_BYTES: u64 = 16 << 10;
/// No item can be larger than one of the cache's partitions.
const PARTITION_BYTES_MIN: u64 = 8 << 20;
const PARTITIONS_MAX: u64 = 64;

/// A piece of a layer that is loaded as a whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Part {
    /// All of the directory, decoded.
    Directory,
    Index,
    /// A page of the directory. The offset is in the layer.
    Page {
        offset: u64,
        rows: u32,
    },
    Block(usize),
}

impl From<PagePlace> for Part {
    fn from(PagePlace { rows, extent }: PagePlace) -> Self {
        Self::Page { offset: extent.offset, rows }
    }
}

/// Whether a part is worth a place in memory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reuse {
    Likely,
    Unlikely,
}

/// A version, named by the timeline that wrote it, so that all its descendants share the value.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct VersionName(pub TimelineId, pub Key, pub Lsn);

#[derive(Clone, PartialEq, Eq, Hash)]
enum Name {
    Part(LayerId, Part),
    Version(VersionName),
}

#[derive(Clone)]
pub enum Item {
    Directory(Arc<Directory>),
    Index(Arc<Index>),
    Page(Arc<Page>),
    Block(Arc<Block>),
    Bytes(Bytes),
}

impl Item {
    fn decode(part: Part, extent: Extent, bytes: &[u8]) -> Result<Self> {
        match part {
            Part::Directory => Directory::decode(bytes).map(|it| Self::Directory(it.into())),
            Part::Index => Index::open(bytes, extent.offset).map(|it| Self::Index(it.into())),
            Part::Page { rows, .. } => Page::open(bytes, rows).map(|it| Self::Page(it.into())),
            Part::Block(_) => Block::decode(bytes).map(|it| Self::Block(it.into())),
        }
    }

    /// The pages of the whole directory at `extent`, and then its index.
    fn split(extent: Extent, bytes: &[u8]) -> Result<impl Iterator<Item = (Part, Self)> + use<>> {
        let (index, pages) = Index::open_whole(bytes, extent)?;
        let pages = pages.into_iter().map(|(place, page)| (place.into(), Self::Page(page.into())));
        Ok(pages.chain([(Part::Index, Self::Index(index.into()))]))
    }
}

#[derive(Clone)]
struct Entry(Item, Source);

/// The timeline or image that an item came from. The item leaves memory once that is closed.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Source {
    Image(ImageId),
    Timeline(TimelineId),
}

impl From<Home> for Source {
    fn from(home: Home) -> Self {
        match home {
            Home::Image(image) => Self::Image(image),
            Home::Timeline(name) => Self::Timeline(name.timeline),
        }
    }
}

#[derive(Clone)]
struct ByWeight;

pub struct Cache {
    objects: Objects,
    memory: sync::Cache<Name, Entry, ByWeight>,
    /// Directories and indexes that would crowd a partition of `memory`, or not fit one. Reads pass them as
    /// often as any other. They may take half of the capacity, and `memory` has what they leave.
    large: sync::Cache<Name, Entry, ByWeight>,
    memory_bytes: u64,
    /// Of both together. It is `memory_bytes` unless the process is short of memory.
    capacity: AtomicU64,
    /// What was closed since the last [`Self::shed`], and not opened again.
    closed: Mutex<HashSet<Source>>,
    pub chunks: Arc<Chunks>,
}

impl Cache {
    pub fn new(objects: Objects, options: &Options) -> Result<Self> {
        let bytes = options.memory_cache_bytes;
        let partitions = 1 << (bytes / PARTITION_BYTES_MIN).clamp(1, PARTITIONS_MAX).ilog2();
        Ok(Self {
            chunks: Chunks::new(objects.clone(), options)?,
            objects,
            memory: weighted(bytes, TYPICAL_ITEM_BYTES, partitions),
            large: weighted(bytes / 2, PARTITION_BYTES_MIN, 1),
            memory_bytes: bytes,
            capacity: bytes.into(),
            closed: Mutex::default(),
        })
    }

    pub fn limit_memory(&self, percent: u64) {
        self.capacity.store(self.memory_bytes * percent / 100, Relaxed);
        self.share_capacity();
    }

    fn share_capacity(&self) {
        let capacity = self.capacity.load(Relaxed);
        self.large.set_capacity(capacity / 2);
        self.memory.set_capacity(capacity.saturating_sub(self.large.weight()));
    }

    fn is_large(&self, name: &Name, entry: &Entry) -> bool {
        matches!(entry.0, Item::Directory(_) | Item::Index(_))
            && ByWeight.weight(name, entry) > self.memory.shard_capacity() / 2
            && ByWeight.weight(name, entry) < self.large.capacity()
    }

    fn keep_part(&self, name: Name, entry: Entry) {
        if self.is_large(&name, &entry) {
            self.memory.remove(&name);
            self.large.insert(name, entry);
            self.share_capacity();
        } else {
            self.memory.insert(name, entry);
        }
    }

    pub fn disk_bytes(&self) -> u64 {
        self.chunks.disk_bytes()
    }

    pub fn part(&self, layer: LayerId, part: Part) -> Option<Item> {
        let name = Name::Part(layer, part);
        let may_be_large = matches!(part, Part::Directory | Part::Index);
        let large = || may_be_large.then(|| self.large.get(&name)).flatten();
        self.memory.get(&name).or_else(large).map(|entry| entry.0)
    }

    /// Loads a part from a local file, if the kernel has that in memory. Whatever goes wrong here
    /// is left for [`Self::load`] to meet.
    pub fn load_at_once(
        &self,
        layer: &Layer,
        part: Part,
        extent: Extent,
        reuse: Reuse,
    ) -> Option<Item> {
        let bytes = self.read_at_once(layer, extent.range())?;
        let item =
            extent.verify(&bytes).and_then(|()| self.decode(layer, part, extent, &bytes)).ok()?;
        METRICS.memory_cache_misses.inc();
        if reuse == Reuse::Likely {
            self.keep(layer.home, layer.record.id, part, item.clone());
        }
        Some(item)
    }

    /// Takes `part` from the verified `bytes` of `extent`. If those are the whole directory, its
    /// other parts are kept too.
    fn decode(&self, layer: &Layer, part: Part, extent: Extent, bytes: &[u8]) -> Result<Item> {
        if part == Part::Directory || extent != layer.record.directory {
            return Item::decode(part, extent, bytes);
        }
        let mut wanted = None;
        for (other, item) in Item::split(extent, bytes)? {
            match other == part {
                true => wanted = Some(item),
                false => self.keep(layer.home, layer.record.id, other, item),
            }
        }
        wanted.ok_or_else(|| Error::damaged("its directory lacks a page that the index lists"))
    }

    fn keep(&self, home: Home, layer: LayerId, part: Part, item: Item) {
        self.keep_part(Name::Part(layer, part), Entry(item, home.into()));
    }

    /// The bytes of `range`, unverified, if no wait is needed for them.
    fn read_at_once(&self, layer: &Layer, range: Range<u64>) -> Option<Vec<u8>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        let is_read = match &layer.spill {
            Some(spill) => spill.read_at_once(&mut bytes, range.start),
            None => self.chunks.read_at_once(layer, &mut bytes, range.start),
        };
        is_read.then_some(bytes)
    }

    pub fn value(&self, version: VersionName) -> Option<Bytes> {
        match self.memory.get(&Name::Version(version))?.0 {
            Item::Bytes(value) => Some(value),
            _ => None,
        }
    }

    pub fn keep_value(&self, version: VersionName, value: Bytes) {
        self.memory
            .insert(Name::Version(version), Entry(Item::Bytes(value), Source::Timeline(version.0)));
    }

    pub fn keep_directory(&self, home: Home, layer: &NewLayer) {
        let parts = Item::split(layer.record.directory, layer.directory_bytes());
        for (part, item) in parts.expect("a directory that was just written can be read") {
            self.keep(home, layer.record.id, part, item);
        }
    }

    /// Copies a layer that was just uploaded to the disk cache.
    pub async fn keep_layer(&self, layer: LayerId, bytes: Bytes) {
        self.chunks.write((layer, 0), bytes).await;
    }

    /// Frees the disk that a deleted layer took. Its small parts age out of memory.
    pub fn forget(&self, layer: &Layer) {
        for part in [Part::Directory, Part::Index] {
            if self.large.remove(&Name::Part(layer.record.id, part)).is_some() {
                self.share_capacity();
            }
        }
        self.chunks.remove(layer, 0..layer.record.bytes());
    }

    /// Drops all that is cached of some layers and timelines. It visits every item.
    pub fn evict(&self, layers: &HashSet<LayerId>, timelines: &HashSet<TimelineId>) {
        self.evict_from_memory(&timelines.iter().copied().map(Source::Timeline).collect());
        self.chunks.remove_layers(layers);
    }

    pub fn note_opened(&self, home: Home) {
        self.closed.lock().remove(&home.into());
    }

    pub fn note_closed(&self, home: Home) {
        self.closed.lock().insert(home.into());
    }

    /// Drops from memory, but not from the disk, the timelines and images that were closed.
    pub fn shed(&self) {
        let closed = std::mem::take(&mut *self.closed.lock());
        if !closed.is_empty() {
            self.evict_from_memory(&closed);
        }
    }

    fn evict_from_memory(&self, sources: &HashSet<Source>) {
        for cache in [&self.memory, &self.large] {
            cache.retain(|_, Entry(_, source)| !sources.contains(source));
        }
        self.share_capacity();
    }

    /// Brings the part at `extent` into memory.
    pub async fn load(&self, layer: &Arc<Layer>, part: Part, extent: Extent) -> Result<Item> {
        let decode = async {
            METRICS.memory_cache_misses.inc();
            let extent = self.extent_to_read(layer, extent);
            let bytes = self.read_verified(layer, extent).await?;
            let item = self.decode(layer, part, extent, &bytes).context(layer)?;
            Result::<_>::Ok(Entry(item, layer.home.into()))
        };
        let name = Name::Part(layer.record.id, part);
        let entry = self.memory.get_or_insert_async(&name, decode).await?;
        if self.is_large(&name, &entry) {
            self.keep_part(name, entry.clone());
        }
        Ok(entry.0)
    }

    /// A request to object storage takes all of a directory, so that no read waits for it twice.
    fn extent_to_read(&self, layer: &Layer, extent: Extent) -> Extent {
        let directory = layer.record.directory;
        let is_block = extent.offset < directory.offset;
        if is_block || self.is_local(layer, extent) { extent } else { directory }
    }

    /// Whether `extent` is on the local disk, or on its way there.
    pub fn is_local(&self, layer: &Layer, extent: Extent) -> bool {
        let mut numbers = self.chunks.numbers(extent.range());
        layer.is_spilled() || numbers.all(|number| self.chunks.has(layer, number))
    }

    /// A layer's directory, for a reader that will not come back: nothing is cached for it.
    pub async fn directory_once(&self, layer: &Layer) -> Result<Arc<Directory>> {
        if let Some(Item::Directory(directory)) = self.part(layer.record.id, Part::Directory) {
            return Ok(directory);
        }
        let bytes = self.read_once(layer, &[layer.record.directory]).await?;
        Directory::decode(&bytes).map(Arc::new).context(layer)
    }

    /// The verified bytes of neighbouring `extents`, from the disk cache if it has them all. They
    /// are not added to it.
    pub async fn read_once(&self, layer: &Layer, extents: &[Extent]) -> Result<Bytes> {
        let range = extents[0].offset..extents[extents.len() - 1].range().end;
        let verify = |bytes: &Bytes| {
            extents.iter().try_for_each(|extent| {
                let from_extent = &bytes[(extent.offset - range.start) as usize..];
                extent.verify(&from_extent[..extent.length as usize])
            })
        };
        if let Some(bytes) = self.chunks.read_cached(layer, range.clone()).await {
            if verify(&bytes).is_ok() {
                return Ok(bytes);
            }
            METRICS.damaged_copies.inc();
            self.chunks.remove(layer, range.clone());
        }
        let bytes = layer.read(&self.objects, range.clone()).await?;
        verify(&bytes).context(layer).map(|()| bytes)
    }

    async fn read_verified(&self, layer: &Arc<Layer>, extent: Extent) -> Result<Bytes> {
        if !layer.is_spilled() {
            let bytes = self.chunks.read(layer, extent.range()).await?;
            if extent.verify(&bytes).is_ok() {
                return Ok(bytes);
            }
            METRICS.damaged_copies.inc();
            self.chunks.remove(layer, extent.range());
        }
        layer.read_verified(&self.objects, extent).await
    }
}

fn weighted(limit: u64, item_bytes: u64, partitions: usize) -> sync::Cache<Name, Entry, ByWeight> {
    let options = OptionsBuilder::new()
        .weight_capacity(limit)
        .estimated_items_capacity((limit / item_bytes).max(1) as usize)
        .shards(partitions)
        .build()
        .expect("both capacities are given");
    sync::Cache::with_options(options, ByWeight, Default::default(), Default::default())
}

impl Weighter<Name, Entry> for ByWeight {
    fn weight(&self, _: &Name, Entry(item, _): &Entry) -> u64 {
        let bytes = match item {
            Item::Directory(directory) => directory.weight(),
            Item::Index(index) => index.weight(),
            Item::Page(page) => size_of::<Page>() + page.held_bytes(),
            Item::Block(block) => block.weight(),
            Item::Bytes(value) => value.len(),
        };
        (bytes + bytes / ALLOCATOR_SLACK_DIVISOR) as u64 + ITEM_OVERHEAD
    }
}
