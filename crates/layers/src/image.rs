//! Images: immutable snapshots of all keys, which tenants fork from.
//!
//! An image is stored as a timeline is, with one run and one manifest. It exists once the manifest
//! does.

mod pieces;
mod stash;

use std::sync::Arc;

use silt_base::{ClusterVersion, Error, ErrorKind, ImageId, Key, Lsn, Result, Shard};
use silt_objects::Objects;

pub use self::pieces::{ImagePiece, join_pieces, stored_pieces};
pub use self::stash::StashReader;
use crate::Tuning;
use crate::format::{LayerRecord, Manifest, NewLayer, RunRecord, RunWriter};
use crate::storage::{Home, Layer, ManifestName, delete_all};
use crate::store::Shared;
use crate::timeline::Core;
use crate::version::{Entry, Kind};

/// The position of every version in an image's layers. The image's own is known only at the end,
/// and reads report that one.
const NOMINAL_POSITION: Lsn = Lsn(1);

#[derive(Clone)]
pub struct Image(pub(crate) Arc<Core>);

impl Image {
    pub(crate) async fn open(shared: Arc<Shared>, id: ImageId) -> Result<Self> {
        let fetch = || image_manifest(&shared.objects, id);
        let remembered = shared.residency.last_manifest(Home::Image(id));
        let first = ManifestName { is_unranked: true, ..ManifestName::default() };
        let manifest = match remembered.and_then(|last| last.lock().clone()) {
            Some(last) => last,
            None => (first, shared.manifest_hedge.race(fetch(), fetch()).await?),
        };
        let (start, manifest) = (manifest.1.start, Arc::new(Some(manifest).into()));
        let image = Self(Core::new(shared, Home::Image(id), None, start, manifest)?);
        // A later manifest only lacks layers that no read needs, so nothing waits for it.
        if image.can_shrink() {
            image.0.refresh_in_background();
        }
        Ok(image)
    }

    /// Whether it may have lost layers. Nobody erases every key, so one layer always stays.
    pub(crate) fn can_shrink(&self) -> bool {
        self.0.snapshot().stored.iter().any(|run| run.layers.len() > 1)
    }

    pub fn position(&self) -> Lsn {
        self.0.start
    }
}

/// Writes an image, holding one layer in memory at a time. After a failure, start a new writer.
pub struct ImageWriter {
    objects: Objects,
    id: ImageId,
    run: RunWriter,
    /// Waiting for their upload.
    full: Vec<NewLayer>,
    layers: Vec<LayerRecord>,
    /// Layers of the stash. Others may list them too, so this writer never deletes them.
    taken: Vec<LayerRecord>,
    last_key: Option<Key>,
    /// Set while a layer is between `full` and `layers`, and for good if its upload fails.
    is_torn: bool,
}

impl ImageWriter {
    /// Every node of a cluster at `version` can read the image.
    pub fn new(objects: Objects, id: ImageId, version: ClusterVersion) -> Self {
        Self::with_tuning(objects, id, version, Tuning::default())
    }

    pub fn with_tuning(
        objects: Objects,
        id: ImageId,
        version: ClusterVersion,
        tuning: Tuning,
    ) -> Self {
        let run = RunWriter::new(tuning, version, Shard::WHOLE, Vec::new());
        Self {
            objects,
            id,
            run,
            full: Vec::new(),
            layers: Vec::new(),
            taken: Vec::new(),
            last_key: None,
            is_torn: false,
        }
    }

    /// Adds a key that is greater than all before it.
    pub async fn put(&mut self, key: Key, value: &[u8]) -> Result<()> {
        self.add(key, value)?;
        self.upload_full_layers().await
    }

    /// The part of [`Self::put`] that takes processor time.
    pub fn add(&mut self, key: Key, value: &[u8]) -> Result<()> {
        self.advance_to(key)?;
        let (position, kind) = (NOMINAL_POSITION, Kind::Image);
        let entry = Entry { key, position, kind, bytes: value, follows: None, depth: Some(0) };
        while let Some(layer) = self.run.cut_before(&entry) {
            self.full.push(layer);
        }
        self.run.push(&entry);
        Ok(())
    }

    fn advance_to(&mut self, key: Key) -> Result<()> {
        self.check_whole()?;
        if let Some(last) = self.last_key.filter(|last| *last >= key) {
            return Err(Error::invalid(format_args!("an image got key {key} after {last}")));
        }
        self.last_key = Some(key);
        Ok(())
    }

    /// The part of [`Self::put`] that waits.
    pub async fn upload_full_layers(&mut self) -> Result<()> {
        self.check_whole()?;
        self.is_torn = true;
        for layer in std::mem::take(&mut self.full) {
            self.layers.push(upload(&self.objects, self.id, layer).await?);
        }
        self.is_torn = false;
        Ok(())
    }

    /// Makes the image exist. Fails with [`ErrorKind::Conflict`] if another writer was first.
    pub async fn finish(self, position: Lsn) -> Result<()> {
        assert!(self.taken.is_empty(), "only a piece takes from the stash");
        let (objects, id) = (self.objects.clone(), self.id);
        let layers = self.upload_rest().await?;
        let outcome = publish(&objects, id, layers.clone(), position).await;
        if outcome.as_ref().is_err_and(|error| error.kind() == ErrorKind::Conflict) {
            // Layers have random ids, so another writer's manifest lists none of these.
            delete_layers(&objects, id, &layers).await?;
        }
        outcome
    }

    async fn upload_rest(self) -> Result<Vec<LayerRecord>> {
        self.check_whole()?;
        let Self { objects, id, run, full, mut layers, .. } = self;
        for layer in full.into_iter().chain(run.finish()) {
            layers.push(upload(&objects, id, layer).await?);
        }
        Ok(layers)
    }

    fn check_whole(&self) -> Result<()> {
        match self.is_torn {
            true => Err(Error::invalid("a layer of this image was lost: write it afresh")),
            false => Ok(()),
        }
    }
}

async fn upload(objects: &Objects, id: ImageId, layer: NewLayer) -> Result<LayerRecord> {
    Layer::stored(Home::Image(id), layer.record.clone()).put(objects, layer.bytes).await?;
    Ok(layer.record)
}

fn manifest_of(layers: Vec<LayerRecord>, position: Lsn) -> Manifest {
    let runs = vec![RunRecord { after: Lsn::ZERO, upto: position, layers }];
    Manifest { start: position, position, runs, ..Manifest::default() }
}

async fn publish(
    objects: &Objects,
    id: ImageId,
    layers: Vec<LayerRecord>,
    position: Lsn,
) -> Result<()> {
    if position < NOMINAL_POSITION {
        return Err(Error::invalid("an image cannot be at position zero"));
    }
    let manifest = manifest_of(layers, position);
    match Home::Image(id).put_manifest(objects, ManifestName::default(), &manifest).await {
        // The manifest that was there first may be this one, put by a request that was retried.
        Err(error) if error.kind() == ErrorKind::Conflict => {
            match image_manifest(objects, id).await?.is_same_as(&manifest) {
                true => Ok(()),
                false => Err(Error::conflict(format_args!("image {id} already exists"))),
            }
        }
        result => result,
    }
}

async fn delete_layers(objects: &Objects, id: ImageId, layers: &[LayerRecord]) -> Result<()> {
    delete_all(objects, layers.iter().map(|it| Home::Image(id).layer_path(it)).collect()).await
}

pub(crate) async fn image_manifest(objects: &Objects, id: ImageId) -> Result<Manifest> {
    let manifest = Home::Image(id).manifest(objects, ManifestName::default()).await;
    manifest.map_err(|error| match error.kind() {
        ErrorKind::NotFound => Error::not_found(format_args!("image {id} does not exist")),
        _ => error,
    })
}

/// Deletes an image, finished or not. It may be repeated.
pub async fn delete_image(objects: &Objects, id: ImageId) -> Result<()> {
    Home::Image(id).delete(objects).await
}
