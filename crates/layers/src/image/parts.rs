//! An image that is written in parts: in any order, by any process, and over any length of time.
//!
//! A part is some layers, and an object `<image>/parts/<id>` that lists them. That is written last
//! and never replaced, so a part is whole or absent, and putting it twice changes nothing.

use std::collections::HashSet;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutMode};
use silt_base::{Context, Error, ErrorKind, ImageId, Key, Lsn, PartId, Result};
use silt_objects::{Objects, classify, image_prefix};

use super::{ImageWriter, NOMINAL_POSITION, image_manifest, manifest_of};
use crate::format::{Block, LayerRecord, Manifest};
use crate::storage::{Home, Layer, ManifestName, delete_all};

const PARTS_AT_ONCE: usize = 64;

/// The parts of one image.
pub struct ImageParts {
    pub objects: Objects,
    pub image: ImageId,
}

impl ImageParts {
    /// Those that are stored.
    pub async fn list(&self) -> Result<Vec<PartId>> {
        let paths = self.paths_in("parts").await?;
        Ok(paths.iter().filter_map(|path| path.filename()?.parse().ok()).collect())
    }

    /// For the keys of one part.
    pub fn writer(&self) -> ImageWriter {
        ImageWriter::new(self.objects.clone(), self.image)
    }

    /// Stores what `writer` was given as the part `id`, unless there is such a part.
    pub async fn put(&self, id: PartId, writer: ImageWriter) -> Result<()> {
        let list = manifest_of(vec![writer.into_layers().await?], NOMINAL_POSITION)?.encode();
        let (path, create) = (self.path(id), PutMode::Create.into());
        match self.objects.put_opts(&path, list.into(), create).await.map_err(classify) {
            Err(error) if error.kind() != ErrorKind::Conflict => Err(error),
            _ => Ok(()),
        }
    }

    /// The keys and values of a part.
    pub async fn read(&self, id: PartId) -> Result<Vec<(Key, Bytes)>> {
        let mut values = Vec::new();
        for record in self.layers(id).await? {
            let layer = Layer::stored(Home::Image(self.image), record);
            let (bytes, directory) = layer.read_whole(&self.objects).await?;
            for extent in directory.blocks.iter().map(|block| block.extent) {
                let block = &bytes[extent.offset as usize..][..extent.length as usize];
                let block = Block::decode(block).context(&layer)?;
                let versions = block.versions().iter();
                values.extend(versions.map(|it| (directory.key(it.key_number), block.value(it))));
                tokio::task::consume_budget().await;
            }
        }
        Ok(values)
    }

    /// Whether the image exists, and so can be made of no other parts.
    pub async fn is_assembled(&self) -> Result<bool> {
        match image_manifest(&self.objects, self.image).await {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            found => found.map(|_| true),
        }
    }

    /// Makes the image exist, and deletes the layers that it does not use. Each run's parts are in
    /// the order of their keys. It may be repeated, and fails with `Conflict` for other parts.
    pub async fn assemble(&self, runs: &[Vec<PartId>], position: Lsn) -> Result<()> {
        let mut layers_by_run = Vec::new();
        for parts in runs.iter().filter(|parts| !parts.is_empty()) {
            let lists = stream::iter(parts.iter().copied()).map(|part| self.layers(part));
            let layers: Vec<_> = lists.buffered(PARTS_AT_ONCE).try_concat().await?;
            if !layers.is_sorted_by(|one, next| one.last < next.first) {
                return Err(Error::invalid("the parts are not in the order of their keys"));
            }
            layers_by_run.push(layers);
        }
        let (home, manifest) = (Home::Image(self.image), manifest_of(layers_by_run, position)?);
        let listed = manifest.runs.iter().flat_map(|run| &run.layers);
        let listed: HashSet<_> = listed.map(|layer| home.layer_path(layer)).collect();
        let stored = HashSet::from_iter(self.paths_in("layers").await?);
        if !listed.is_subset(&stored) {
            return Err(Error::damaged(
                "parts of this import are gone: discard it, and begin again",
            ));
        }
        match home.put_manifest(&self.objects, ManifestName::default(), &manifest).await {
            Err(error) if error.kind() == ErrorKind::Conflict => {
                if image_manifest(&self.objects, self.image).await?.encode() != manifest.encode() {
                    return Err(Error::conflict("another import of this name has just finished"));
                }
            }
            put => put?,
        }
        delete_all(&self.objects, stored.difference(&listed).cloned().collect()).await
    }

    /// Deletes the lists of the parts, which an image that is in use does not need.
    pub async fn forget(&self) -> Result<()> {
        delete_all(&self.objects, self.paths_in("parts").await?).await
    }

    async fn layers(&self, id: PartId) -> Result<Vec<LayerRecord>> {
        let list = async { self.objects.get(&self.path(id)).await?.bytes().await };
        let list = list.await.map_err(classify).and_then(|bytes| Manifest::decode(&bytes));
        let runs = list.context(format_args!("read the part {id}"))?.runs;
        Ok(runs.into_iter().flat_map(|run| run.layers).collect())
    }

    fn path(&self, id: PartId) -> Path {
        image_prefix(self.image).join("parts").join(id.to_string())
    }

    async fn paths_in(&self, folder: &str) -> Result<Vec<Path>> {
        let listing = self.objects.list(Some(&image_prefix(self.image).join(folder)));
        listing.map_ok(|object| object.location).try_collect().await.map_err(classify)
    }
}
