//! One layer, and reading it past the caches.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use silt_base::{Context, Error, Lsn, Result};
use silt_objects::{Objects, classify};
use tokio::runtime::Handle;

use super::Home;
use super::files::SpillFile;
use crate::format::{Directory, Extent, LayerRecord, OwnerEpoch};
use crate::metrics::METRICS;

pub struct Layer {
    pub record: LayerRecord,
    pub home: Home,
    /// The only copy, until the layer is uploaded.
    pub(super) spill: Option<SpillFile>,
    pub(super) overflow: Option<Overflow>,
    /// Whether this is an upload that stands in for its local original until it is confirmed.
    pub is_held: bool,
}

/// A layer that is spilled to object storage, under no owner epoch. No manifest lists it. Its name is
/// a hold, so an owner deletes it as an orphan only once it has uploaded as much.
///
/// Only this process knows of it, so dropping this deletes it.
pub(super) struct Overflow {
    objects: Objects,
    path: Path,
    runtime: Handle,
}

impl Drop for Overflow {
    fn drop(&mut self) {
        let (objects, path) = (self.objects.clone(), self.path.clone());
        // If this fails, an owner's next search for orphans finds it, or after a purge a controller's.
        self.runtime.spawn(async move { objects.delete(&path).await.ok() });
    }
}

impl Layer {
    pub fn stored(home: Home, record: LayerRecord) -> Arc<Self> {
        Arc::new(Self { record, home, spill: None, overflow: None, is_held: false })
    }

    pub fn held(home: Home, record: LayerRecord) -> Arc<Self> {
        Arc::new(Self { record, home, spill: None, overflow: None, is_held: true })
    }

    /// Its run goes no further than `upto`.
    pub fn overflow(home: Home, record: LayerRecord, upto: Lsn, objects: &Objects) -> Arc<Self> {
        assert_eq!(record.owner_epoch, OwnerEpoch::default(), "every owner must rank above it");
        let (objects, path) =
            (objects.clone(), home.hold_path(record.owner_epoch, record.id, upto));
        let overflow = Some(Overflow { objects, path, runtime: Handle::current() });
        Arc::new(Self { record, home, spill: None, overflow, is_held: false })
    }

    pub fn is_overflow(&self) -> bool {
        self.overflow.is_some()
    }

    pub fn is_spilled(&self) -> bool {
        self.spill.is_some()
    }

    pub fn path(&self) -> Path {
        match &self.overflow {
            Some(overflow) => overflow.path.clone(),
            None => self.home.layer_path(&self.record),
        }
    }

    pub async fn put(&self, objects: &Objects, bytes: Bytes) -> Result<()> {
        objects.put(&self.path(), bytes.into()).await.map_err(classify)?;
        METRICS.uploaded_bytes.inc_by(self.record.bytes());
        Ok(())
    }

    /// Bytes that the caller has yet to verify.
    pub async fn read(&self, objects: &Objects, range: Range<u64>) -> Result<Bytes> {
        if let Some(spill) = &self.spill {
            return spill.read(range).await;
        }
        let (path, length) = (self.path(), range.end - range.start);
        let failure = match objects.get_range(&path, range).await.map_err(classify) {
            Ok(bytes) if bytes.len() as u64 == length => return Ok(bytes),
            Ok(_) => Error::unavailable("object storage cut an answer short"),
            Err(error) if !error.is_retryable() || silt_objects::is_slowed() => return Err(error),
            Err(error) => error,
        };
        // A range beyond the end of a truncated object fails just as an outage does.
        match objects.head(&path).await {
            Ok(object) if object.size != self.record.bytes() => Err(Error::damaged(format_args!(
                "{self} has {} bytes instead of {}",
                object.size,
                self.record.bytes()
            ))),
            _ => Err(failure),
        }
    }

    pub async fn read_verified(&self, objects: &Objects, extent: Extent) -> Result<Bytes> {
        let bytes = self.read(objects, extent.range()).await?;
        extent.verify(&bytes).context(self)?;
        Ok(bytes)
    }

    /// The whole layer, with every checksum verified.
    pub async fn read_whole(&self, objects: &Objects) -> Result<(Bytes, Directory)> {
        let bytes = self.read(objects, 0..self.record.bytes()).await?;
        let verified = |extent: Extent| {
            let part = bytes.get(extent.offset as usize..extent.range().end as usize);
            let part = part.unwrap_or_default();
            extent.verify(part).map(|()| part).context(self)
        };
        let directory = Directory::decode(verified(self.record.directory)?).context(self)?;
        for block in &directory.blocks {
            verified(block.extent)?;
        }
        Ok((bytes, directory))
    }
}

impl fmt::Display for Layer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.spill {
            Some(_) => write!(formatter, "local layer {} of {}", self.record.id, self.home),
            None => write!(formatter, "layer {}", self.path()),
        }
    }
}
