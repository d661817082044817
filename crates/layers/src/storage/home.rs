//! The names of objects, and the requests that concern all objects of one shard or image.
//!
//! ```text
//! <home>/manifests/<generation>.<serial>-<sequence>
//! <home>/layers/<generation>.<serial>-<layer id>
//! <home>/layers/<generation>.<serial>-<anything>-upto-<LSN>
//! ```
//!
//! The last is a *hold*: its owner epoch's objects may be the last copy of the WAL up to there. A manifest
//! is one too, since a reader that has adopted it has no copy of its own any more. It also holds
//! what it has inherited of that WAL. One that is damaged may go any distance.
//!
//! No name ever holds two different contents, so a request that lands late changes nothing.

use std::collections::BTreeSet;
use std::fmt;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutMode};
use silt_base::{Context, Error, ErrorKind, ImageId, Lsn, Result, Shard, TenantId, TimelineId};
use silt_objects::{Objects, classify};

use crate::format::{LayerId, LayerRecord, Manifest, OwnerEpoch};

/// How often to list again when the newest manifest is replaced before it can be fetched.
const LISTINGS_MAX: usize = 8;
/// What precedes the LSN in the name of a hold.
const HOLD: &str = "-upto-";

/// One shard of one timeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TimelineName {
    pub tenant: TenantId,
    pub timeline: TimelineId,
    pub shard: Shard,
}

/// What a set of objects belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Home {
    Image(ImageId),
    Timeline(TimelineName),
}

/// What manifests have beyond some LSN.
#[derive(Default)]
struct Beyond {
    /// Each owner epoch's last that can be read, if it goes further.
    sound: Vec<(ManifestName, Manifest)>,
    /// Those that come after it in their owner epoch.
    damaged: Vec<ManifestName>,
}

/// The greatest name is the newest manifest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ManifestName {
    pub owner_epoch: OwnerEpoch,
    pub sequence: u64,
}

impl Home {
    fn prefix(self) -> Path {
        match self {
            Self::Image(image) => silt_objects::image_prefix(image),
            Self::Timeline(TimelineName { tenant, timeline, shard }) => {
                silt_objects::timeline_prefix(tenant, timeline).join(shard.to_string())
            }
        }
    }

    pub fn layer_path(self, layer: &LayerRecord) -> Path {
        let writer = match self {
            Self::Image(_) => self,
            Self::Timeline(name) => Self::Timeline(TimelineName { shard: layer.shard, ..name }),
        };
        writer.prefix().join("layers").join(format!("{}-{}", layer.owner_epoch, layer.id))
    }

    pub fn hold_path(self, owner_epoch: OwnerEpoch, label: impl fmt::Display, upto: Lsn) -> Path {
        self.prefix().join("layers").join(format!("{owner_epoch}-{label}{HOLD}{}", upto.0))
    }

    pub fn manifest_path(self, name: ManifestName) -> Path {
        let ManifestName { owner_epoch, sequence } = name;
        self.prefix().join("manifests").join(format!("{owner_epoch}-{sequence}"))
    }

    /// Fails with [`ErrorKind::Conflict`] if the name is taken.
    pub async fn put_manifest(
        self,
        objects: &Objects,
        name: ManifestName,
        manifest: &Manifest,
    ) -> Result<()> {
        let (path, payload) = (self.manifest_path(name), manifest.encode().into());
        objects.put_opts(&path, payload, PutMode::Create.into()).await.map_err(classify)?;
        Ok(())
    }

    pub async fn manifest(self, objects: &Objects, name: ManifestName) -> Result<Manifest> {
        let path = self.manifest_path(name);
        let bytes = objects.get(&path).await.map_err(classify)?.bytes().await.map_err(classify)?;
        Manifest::decode(&bytes).context(format_args!("read {path}"))
    }

    /// The newest manifest, unless there is none or it is the one called `known`.
    ///
    /// "None" is the cluster's store's answer, or this fails. The manifest may yet vanish, if its
    /// put is failing, so nothing is trimmed or deleted on it: an owner first puts its own.
    pub async fn newest_manifest(
        self,
        objects: &Objects,
        known: Option<ManifestName>,
    ) -> Result<Option<(ManifestName, Manifest)>> {
        for _ in 0..LISTINGS_MAX {
            let newest = self.newest_manifest_name(objects).await?;
            let Some(name) = newest.filter(|_| newest != known) else { return Ok(None) };
            match self.manifest(objects, name).await {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                result => return result.map(|manifest| Some((name, manifest))),
            }
        }
        Err(Error::unavailable(format_args!("the manifest of {self} keeps being replaced")))
    }

    pub async fn newest_manifest_name(self, objects: &Objects) -> Result<Option<ManifestName>> {
        let paths = list(objects, &self.prefix().join("manifests")).await?;
        Ok(paths.iter().filter_map(ManifestName::parse).max())
    }

    /// Succeeds if object storage takes a layer of `bytes`. What a failure leaves is an orphan.
    pub async fn probe(self, objects: &Objects, bytes: usize) -> Result<()> {
        let path = self.prefix().join("layers").join(format!("{}-probe", OwnerEpoch::default()));
        objects.put(&path, vec![0; bytes].into()).await.map_err(classify)?;
        delete_all(objects, vec![path]).await
    }

    /// The objects of those owner epochs before `owner_epoch` that have no hold beyond `uploaded`, and whether
    /// that is all of them. The manifest `inherited` is known to go no further.
    pub async fn objects_before(
        self,
        objects: &Objects,
        owner_epoch: OwnerEpoch,
        uploaded: Lsn,
        inherited: Option<ManifestName>,
    ) -> Result<(Vec<Path>, bool)> {
        let mut paths = list(objects, &self.prefix()).await?;
        paths.retain(|path| split_name(path).is_some_and(|(writer, _)| writer < owner_epoch));
        let holder = |(writer, rest): (OwnerEpoch, &str)| {
            (Lsn(rest.split_once(HOLD)?.1.parse().ok()?) > uploaded).then_some(writer)
        };
        let mut holders =
            BTreeSet::from_iter(paths.iter().filter_map(split_name).filter_map(holder));
        let folder = self.prefix().join("manifests");
        let manifests = paths.iter().filter(|path| path.prefix_matches(&folder));
        let Beyond { sound, damaged } =
            self.beyond(objects, manifests, uploaded, inherited.as_slice()).await?;
        for (name, manifest) in &sound {
            let runs = manifest.runs.iter().filter(|run| run.upto > uploaded);
            holders.extend(runs.flat_map(|run| &run.layers).map(|layer| layer.owner_epoch));
            holders.insert(name.owner_epoch);
        }
        let is_outdone = |name: &ManifestName| {
            inherited.is_some_and(|later| later.owner_epoch == name.owner_epoch && later > *name)
        };
        for name in damaged.into_iter().filter(|name| !is_outdone(name)) {
            let path = self.manifest_path(name);
            tracing::warn!("{path} is damaged, so its writer's unused layers stay");
            holders.insert(name.owner_epoch);
        }
        paths.retain(|path| split_name(path).is_some_and(|(writer, _)| !holders.contains(&writer)));
        Ok((paths, holders.is_empty()))
    }

    /// Each owner epoch's last manifest that can be read and is not in `except`, if it goes beyond `position`.
    pub async fn manifests_beyond(
        self,
        objects: &Objects,
        position: Lsn,
        except: &[ManifestName],
    ) -> Result<Vec<(ManifestName, Manifest)>> {
        let paths = list(objects, &self.prefix().join("manifests")).await?;
        Ok(self.beyond(objects, &paths, position, except).await?.sound)
    }

    async fn beyond(
        self,
        objects: &Objects,
        manifests: impl IntoIterator<Item = &Path>,
        position: Lsn,
        except: &[ManifestName],
    ) -> Result<Beyond> {
        let mut names = Vec::from_iter(manifests.into_iter().filter_map(ManifestName::parse));
        names.retain(|name| !except.contains(name));
        names.sort_unstable();
        let mut found = Beyond::default();
        while let Some(name) = names.pop() {
            match self.manifest(objects, name).await {
                Ok(manifest) => {
                    names.retain(|earlier| earlier.owner_epoch != name.owner_epoch);
                    found.sound.extend((manifest.position > position).then_some((name, manifest)));
                }
                Err(error) if error.kind() == ErrorKind::Damaged => found.damaged.push(name),
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) => return Err(error),
            }
        }
        Ok(found)
    }

    /// Deletes the manifests first, so that an interruption leaves none that lacks its layers.
    pub async fn delete(self, objects: &Objects) -> Result<()> {
        delete_all(objects, list(objects, &self.prefix().join("manifests")).await?).await?;
        delete_all(objects, list(objects, &self.prefix()).await?).await
    }
}

impl ManifestName {
    fn parse(path: &Path) -> Option<Self> {
        let (owner_epoch, sequence) = split_name(path)?;
        Some(Self { owner_epoch, sequence: sequence.parse().ok()? })
    }
}

/// Every stored layer of a tenant's timelines.
pub async fn layers_of(objects: &Objects, tenant: TenantId) -> Result<Vec<(TimelineId, LayerId)>> {
    let identify = |path: &Path| {
        let timeline = path.parts().nth(2)?.as_ref().parse().ok()?;
        let id = u128::from_str_radix(split_name(path)?.1.split('-').next()?, 16).ok()?;
        Some((timeline, LayerId(id.to_be_bytes())))
    };
    let paths = list(objects, &silt_objects::tenant_prefix(tenant)).await?;
    Ok(paths.iter().filter_map(identify).collect())
}

/// Every object that a reader of a tenant has overflowed to, with the timeline that it is of.
pub async fn overflow_of(objects: &Objects, tenant: TenantId) -> Result<Vec<(TimelineId, Path)>> {
    let identify = |path: Path| {
        split_name(&path).filter(|(owner_epoch, _)| *owner_epoch == OwnerEpoch::default())?;
        let parts = Vec::from_iter(path.parts().map(|part| part.as_ref().to_owned()));
        let [_, _, timeline, _, folder, _] = &parts[..] else { return None };
        (folder == "layers").then_some((timeline.parse().ok()?, path))
    };
    let paths = list(objects, &silt_objects::tenant_prefix(tenant)).await?;
    Ok(paths.into_iter().filter_map(identify).collect())
}

fn split_name(path: &Path) -> Option<(OwnerEpoch, &str)> {
    let (owner_epoch, rest) = path.filename()?.split_once('-')?;
    Some((OwnerEpoch::parse(owner_epoch)?, rest))
}

async fn list(objects: &Objects, prefix: &Path) -> Result<Vec<Path>> {
    let listing = objects.list(Some(prefix)).map_ok(|object| object.location);
    listing.try_collect().await.map_err(classify)
}

/// Deletes those of `paths` that exist.
pub async fn delete_all(objects: &Objects, paths: Vec<Path>) -> Result<()> {
    let mut outcomes = objects.delete_stream(stream::iter(paths).map(Ok).boxed());
    while let Some(outcome) = outcomes.next().await {
        match outcome {
            Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
            Err(error) => return Err(classify(error)),
        }
    }
    Ok(())
}

impl fmt::Display for TimelineName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "timeline {} (shard {})", self.timeline, self.shard)
    }
}

impl fmt::Display for Home {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Image(image) => write!(formatter, "image {image}"),
            Self::Timeline(name) => name.fmt(formatter),
        }
    }
}
