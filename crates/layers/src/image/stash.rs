//! An import's *stash*: pages that are sent before it is known whether the image will have them.
//!
//! A stashed *batch* is stored as a piece is, under `<image>/stash/<number>`. It can be read back,
//! and a piece can take ranges of its keys. A layer that a piece takes whole is only listed again.
//! What no piece has taken is deleted when the pieces are joined.

use std::ops::Range;

use bytes::Bytes;
use object_store::path::Path;
use silt_base::{Error, ImageId, Key, KeyRange, Result};
use silt_objects::{Objects, image_prefix};

use super::pieces::read_list;
use super::{ImagePiece, ImageWriter};
use crate::format::{Block, Directory, LayerRecord};
use crate::storage::{Home, Layer};

pub(super) fn folder(id: ImageId) -> Path {
    image_prefix(id).join("stash")
}

impl ImagePiece {
    /// Makes this the batch `number`, unless there is one. That must hold the same keys and values.
    pub async fn stash(self, number: u32) -> Result<()> {
        let path = folder(self.id).join(number.to_string());
        self.list_at(&path).await
    }
}

/// Reads a stash in the order of its keys. It holds the layers of one range in memory.
pub struct StashReader {
    objects: Objects,
    id: ImageId,
    batch: Option<u32>,
    layers: Vec<StashedLayer>,
}

struct StashedLayer {
    record: LayerRecord,
    contents: Option<(Bytes, Directory)>,
    /// The block that was decoded last, by its place. The next range often begins there.
    decoded: Option<(usize, Block)>,
}

impl StashReader {
    pub fn new(objects: Objects, id: ImageId) -> Self {
        Self { objects, id, batch: None, layers: Vec::new() }
    }

    /// The values of `keys`, which the batch must all have.
    pub async fn read(&mut self, batch: u32, keys: &KeyRange) -> Result<Vec<(Key, Bytes)>> {
        self.load(batch, keys, |_| true).await?;
        let mut values = Vec::new();
        for layer in self.layers.iter_mut().filter(|layer| layer.overlaps(keys)) {
            layer.visit(keys, |key, value| {
                values.push((key, value));
                Ok(())
            })?;
        }
        Ok(values)
    }

    /// Whether [`ImageWriter::add_stashed`] can take `keys` without [`Self::prepare`].
    pub fn is_prepared(&self, batch: u32, keys: &KeyRange) -> bool {
        let lacks = |it: &StashedLayer| it.overlaps(keys) && !it.is_within(keys);
        self.batch == Some(batch)
            && !self.layers.iter().any(|layer| lacks(layer) && layer.contents.is_none())
    }

    /// Fetches the layers of which `keys` are only a part.
    pub async fn prepare(&mut self, batch: u32, keys: &KeyRange) -> Result<()> {
        self.load(batch, keys, |layer| !layer.is_within(keys)).await
    }

    async fn load(
        &mut self,
        batch: u32,
        keys: &KeyRange,
        is_needed: impl Fn(&StashedLayer) -> bool,
    ) -> Result<()> {
        if self.batch != Some(batch) {
            let path = folder(self.id).join(batch.to_string());
            let list = read_list(&self.objects, &path).await?;
            let records = list.runs.into_iter().flat_map(|run| run.layers);
            let unloaded = |record| StashedLayer { record, contents: None, decoded: None };
            (self.batch, self.layers) = (Some(batch), records.map(unloaded).collect());
        }
        self.check_bounds(keys)?;
        for layer in &mut self.layers {
            if !layer.overlaps(keys) {
                (layer.contents, layer.decoded) = (None, None);
            } else if layer.contents.is_none() && is_needed(layer) {
                let stored = Layer::stored(Home::Image(self.id), layer.record.clone());
                layer.contents = Some(stored.read_whole(&self.objects).await?);
            }
        }
        Ok(())
    }

    fn check_bounds(&self, keys: &KeyRange) -> Result<()> {
        let bounds = self.layers.first().zip(self.layers.last());
        let held = bounds.map(|(first, last)| first.record.first..=last.record.last);
        match held.is_some_and(|held| held.contains(keys.start()) && held.contains(keys.end())) {
            true if !keys.is_empty() => Ok(()),
            _ => Err(Error::invalid(format_args!("the stashed batch has no keys {keys:?}"))),
        }
    }
}

impl StashedLayer {
    fn overlaps(&self, keys: &KeyRange) -> bool {
        self.record.first <= *keys.end() && *keys.start() <= self.record.last
    }

    fn is_within(&self, keys: &KeyRange) -> bool {
        keys.contains(&self.record.first) && keys.contains(&self.record.last)
    }

    fn visit(
        &mut self,
        keys: &KeyRange,
        mut take: impl FnMut(Key, Bytes) -> Result<()>,
    ) -> Result<()> {
        let (bytes, directory) = self.contents.as_ref().expect("it has been loaded");
        let numbers = directory.numbers_in(keys);
        for place in blocks_of(directory, &numbers) {
            let block = match self.decoded.take() {
                Some((decoded, block)) if decoded == place => block,
                _ => {
                    let extent = directory.blocks[place].extent;
                    Block::decode(&bytes[extent.offset as usize..][..extent.length as usize])?
                }
            };
            for version in block.versions().iter().filter(|it| numbers.contains(&it.key_number)) {
                take(directory.key(version.key_number), block.value(version))?;
            }
            self.decoded = Some((place, block));
        }
        Ok(())
    }
}

/// A key of an image has one version, so it is in one block.
fn blocks_of(directory: &Directory, numbers: &Range<u32>) -> Range<usize> {
    let begun_before = |number| directory.blocks.partition_point(|it| it.key_number < number);
    begun_before(numbers.start + 1).saturating_sub(1)..begun_before(numbers.end)
}

impl ImageWriter {
    /// As [`Self::add`], for the values that the batch which `stash` is prepared for has in `keys`.
    pub fn add_stashed(&mut self, stash: &mut StashReader, keys: &KeyRange) -> Result<()> {
        stash.check_bounds(keys)?;
        for layer in stash.layers.iter_mut().filter(|layer| layer.overlaps(keys)) {
            if layer.is_within(keys) {
                self.advance_to(layer.record.first)?;
                self.last_key = Some(layer.record.last);
                self.full.extend(self.run.cut());
                self.taken.push(layer.record.clone());
            } else {
                layer.visit(keys, |key, value| self.add(key, &value))?;
            }
        }
        Ok(())
    }
}
