//! Reads and writes the [parts](PartRecord) that a large shard's manifests keep in objects of their own.
//!
//! A part is encoded as a manifest that has nothing else, and its seal names its whole path.

use futures::future::join_all;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use silt_base::{Context, Error, ErrorKind, Key, Lsn, Result};
use silt_objects::{Objects, classify};

use super::Home;
use crate::format::{Extent, LayerRecord, Manifest, PartName, PartRecord};

impl Home {
    /// It lies among the layers, so that a successor sweeps it with them.
    pub fn part_path(self, PartName { owner_epoch, id }: PartName) -> Path {
        self.prefix().join("layers").join(format!("{owner_epoch}-part-{id}"))
    }

    pub async fn put_part(self, objects: &Objects, name: PartName, part: &Manifest) -> Result<()> {
        let path = self.part_path(name);
        objects.put(&path, part.encode(&path).into()).await.map(drop).map_err(classify)
    }

    /// Makes a stored manifest whole. A part that is gone is `Damaged`.
    pub(super) async fn with_parts(self, objects: &Objects, stored: Manifest) -> Result<Manifest> {
        self.fill_in(objects, stored, false).await
    }

    /// The same for a deposed owner's manifest. A successor may have swept its parts, as it may its
    /// confirmed layers, while its later runs are the last copy of their WAL. So a run whose part is
    /// gone gets one layer that is gone too, and no read passes over it.
    pub(super) async fn with_remaining_parts(
        self,
        objects: &Objects,
        stored: Manifest,
    ) -> Result<Manifest> {
        self.fill_in(objects, stored, true).await
    }

    async fn fill_in(
        self,
        objects: &Objects,
        mut manifest: Manifest,
        may_be_swept: bool,
    ) -> Result<Manifest> {
        let records = std::mem::take(&mut manifest.parts);
        let parts = join_all(records.iter().map(|it| self.part(objects, it.name))).await;
        for (PartRecord { name, run }, part) in records.into_iter().zip(parts) {
            let part = match part {
                Err(error) if may_be_swept && error.kind() == ErrorKind::Damaged => None,
                part => Some(part?),
            };
            let Some(number) = run else {
                manifest.surveys = part.unwrap_or_default().surveys;
                continue;
            };
            let misfit = || Error::damaged(format_args!("{} fits no run", self.part_path(name)));
            let run = manifest.runs.get_mut(number).ok_or_else(misfit)?;
            run.layers = match part {
                Some(mut part) => part.runs.pop().ok_or_else(misfit)?.layers,
                None => vec![self.lost_layer(name, run.upto.max(manifest.folded_upto))],
            };
        }
        Ok(manifest)
    }

    async fn part(self, objects: &Objects, name: PartName) -> Result<Manifest> {
        let path = self.part_path(name);
        match async { objects.get(&path).await?.bytes().await }.await.map_err(classify) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                Err(Error::damaged(format_args!("{path}, a part of the manifest, is missing")))
            }
            bytes => Manifest::decode(&path, &bytes?).context(format_args!("read {path}")),
        }
    }

    /// It may say something about every key, and no object has its name.
    fn lost_layer(self, PartName { owner_epoch, id }: PartName, newest: Lsn) -> LayerRecord {
        let Self::Timeline(name) = self else { unreachable!("an image has no deposed owner") };
        LayerRecord {
            id,
            shard: name.shard,
            owner_epoch,
            first: Key::MIN,
            last: Key::MAX,
            resumes_at: Lsn::ZERO,
            newest,
            has_erasures: true,
            raw_bytes: 1,
            directory: Extent { offset: 0, length: 1, checksum: 0 },
            index: None,
        }
    }
}
