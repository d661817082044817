//! Mends layers in object storage from the copies in this store's disk cache.
//!
//! A layer's name stands for its contents, and its manifest has the checksums of all its parts. So
//! any server may write it again, and needs no ownership. Each part is taken from whichever copy
//! passes its checksum, and what one server cannot mend is left for the next.

use std::sync::Arc;

use bytes::Bytes;
use object_store::ObjectStoreExt;
use silt_base::{ErrorKind, ImageId, Result};
use silt_objects::classify;

use crate::TimelineName;
use crate::format::{Directory, Extent, Manifest};
use crate::image::image_manifest;
use crate::storage::{Home, Layer};
use crate::store::Shared;

impl Shared {
    pub async fn repair_image(&self, id: ImageId) -> Result<u64> {
        self.repair_all(Home::Image(id), image_manifest(&self.objects, id).await?).await
    }

    pub async fn repair_timeline(&self, name: TimelineName) -> Result<u64> {
        let home = Home::Timeline(name);
        match home.newest_manifest(&self.objects, None).await? {
            Some((_, manifest)) => self.repair_all(home, manifest).await,
            None => Ok(0),
        }
    }

    /// A layer that is deleted meanwhile may come back as an orphan, which a later owner collects.
    async fn repair_all(&self, home: Home, manifest: Manifest) -> Result<u64> {
        let mut repaired = 0;
        for record in manifest.runs.into_iter().flat_map(|run| run.layers) {
            let layer = Layer::stored(home, record);
            let mut chunks = self.cache.chunks.numbers(0..layer.record.bytes());
            if chunks.any(|number| self.cache.chunks.has(&layer, number)) {
                repaired += u64::from(self.repair(&layer).await?);
            }
        }
        Ok(repaired)
    }

    /// Returns whether it has mended any part.
    async fn repair(&self, layer: &Arc<Layer>) -> Result<bool> {
        let stored = self.stored(layer).await?;
        let mut copy = Mending { bytes: stored.to_vec(), has_changed: false, is_whole: true };
        copy.bytes.resize(layer.record.bytes() as usize, 0);
        let Some(directory) = self.mend(layer, layer.record.directory, &mut copy).await else {
            return Ok(false);
        };
        for block in Directory::decode(directory)?.blocks {
            self.mend(layer, block.extent, &mut copy).await;
        }
        // What failed may have been spoiled on its way here, and be intact in object storage.
        if !copy.has_changed || !copy.is_whole && self.stored(layer).await? != stored {
            return Ok(false);
        }
        layer.put(&self.objects, copy.bytes.into()).await?;
        tracing::warn!(is_whole = copy.is_whole, "repaired {layer} from the disk cache");
        Ok(true)
    }

    /// The part at `extent`, if it is intact now.
    async fn mend<'a>(
        &self,
        layer: &Layer,
        extent: Extent,
        copy: &'a mut Mending,
    ) -> Option<&'a [u8]> {
        let part = copy.bytes.get_mut(extent.offset as usize..extent.range().end as usize)?;
        if extent.verify(part).is_err() {
            let cached = self.cache.chunks.read_cached(layer, extent.range()).await;
            let Some(intact) = cached.filter(|bytes| extent.verify(bytes).is_ok()) else {
                copy.is_whole = false;
                return None;
            };
            part.copy_from_slice(&intact);
            copy.has_changed = true;
        }
        Some(part)
    }

    /// Whatever the object holds, which is nothing if it is missing.
    async fn stored(&self, layer: &Layer) -> Result<Bytes> {
        let read = async { self.objects.get(&layer.path()).await?.bytes().await };
        match read.await.map_err(classify) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Bytes::new()),
            bytes => bytes,
        }
    }
}

struct Mending {
    bytes: Vec<u8>,
    has_changed: bool,
    /// Whether every part that was looked at is intact now.
    is_whole: bool,
}
