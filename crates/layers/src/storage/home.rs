//! The names of objects, and the requests that concern all objects of one shard or image.
//!
//! ```text
//! <home>/manifests/0-<rank>-<generation>.<serial>-<sequence>
//! <home>/layers/<generation>.<serial>-<layer id>
//! <home>/layers/<generation>.<serial>-part-<id>
//! <home>/layers/<generation>.<serial>-<anything>-upto-<LSN>
//! ```
//!
//! The last is a *hold*: its owner epoch's objects may be the last copy of the WAL up to there. A manifest
//! is one too, since a reader that has adopted it has no copy of its own any more. It also holds
//! what it has inherited of that WAL. One that is damaged may go any distance.
//!
//! A manifest's rank makes [the newest sort first](newest_first). An image's have no rank.
//!
//! No name ever holds two different contents, so a request that lands late changes nothing.

use std::collections::{BTreeSet, HashSet};
use std::fmt;

use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutMode};
use serde::{Deserialize, Serialize};
use silt_base::{Context, Error, ErrorKind, ImageId, Lsn, Result, Shard, TenantId, TimelineId};
use silt_objects::{Objects, classify, delete_all, list, newest_first};

use crate::format::{LayerId, LayerRecord, Manifest, OwnerEpoch};

/// How often to list again when the newest manifest is replaced before it can be fetched.
const LISTINGS_MAX: usize = 8;
/// What precedes the LSN in the name of a hold.
const HOLD: &str = "-upto-";
/// Sorts after every layer and hold, so a listing that shows it is whole.
const END_OF_LAYERS: &str = "end";

/// One shard of one timeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TimelineName {
    pub tenant: TenantId,
    pub timeline: TimelineId,
    pub shard: Shard,
}

/// What a set of objects belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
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
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ManifestName {
    pub owner_epoch: OwnerEpoch,
    pub sequence: u64,
    /// An earlier release wrote it. The next owner's first upload replaces it.
    pub is_unranked: bool,
}

impl Home {
    pub(super) fn prefix(self) -> Path {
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
        let ManifestName { owner_epoch, sequence, is_unranked } = name;
        let label = format!("{owner_epoch}-{sequence}");
        let rank = [owner_epoch.generation.0, owner_epoch.serial, sequence];
        let is_plain = is_unranked || matches!(self, Self::Image(_));
        self.manifests().join(if is_plain { label } else { newest_first::name(&rank, label) })
    }

    fn manifests(self) -> Path {
        self.prefix().join("manifests")
    }

    /// Lists again past the oldest owner epoch that it has found, since one epoch's deleted
    /// manifests may be enough to hide those of the epochs before.
    async fn manifest_names(self, objects: &Objects) -> Result<BTreeSet<ManifestName>> {
        let (folder, mut names) = (self.manifests(), BTreeSet::new());
        let mut paths = list(objects, &folder).await?;
        loop {
            let found = paths.iter().filter_map(ManifestName::parse);
            let oldest = found.filter(|name| names.insert(*name) && !name.is_unranked).min();
            let Some(ManifestName { owner_epoch, .. }) = oldest else { return Ok(names) };
            let offset =
                newest_first::past(&folder, &[owner_epoch.generation.0, owner_epoch.serial]);
            let rest = objects.list_with_offset(Some(&folder), &offset).map_ok(|it| it.location);
            paths = rest.try_collect().await.map_err(classify)?;
        }
    }

    /// Fails with [`ErrorKind::Conflict`] if the name is taken.
    pub async fn put_manifest(
        self,
        objects: &Objects,
        name: ManifestName,
        manifest: &Manifest,
    ) -> Result<()> {
        let (path, payload) = (self.manifest_path(name), manifest.encode(&self.manifests()).into());
        objects.put_opts(&path, payload, PutMode::Create.into()).await.map_err(classify)?;
        Ok(())
    }

    /// As it is stored: a timeline's may name parts.
    pub async fn manifest(self, objects: &Objects, name: ManifestName) -> Result<Manifest> {
        let path = self.manifest_path(name);
        let bytes = objects.get(&path).await.map_err(classify)?.bytes().await.map_err(classify)?;
        self.decode_manifest(&path, &bytes)
    }

    /// A manifest's place is its folder. Under any name there, it is true up to its own position.
    fn decode_manifest(self, path: &Path, bytes: &[u8]) -> Result<Manifest> {
        Manifest::decode(&self.manifests(), bytes).context(format_args!("read {path}"))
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
            let (paths, read) = match known {
                None => newest_first::newest_with_contents(objects, &self.manifests()).await?,
                Some(_) => (newest_first::newest(objects, &self.manifests(), 1).await?, None),
            };
            let newest = paths.iter().filter_map(ManifestName::parse).max();
            let Some(name) = newest.filter(|_| newest != known) else { return Ok(None) };
            let manifest = match read.filter(|(path, _)| *path == self.manifest_path(name)) {
                Some((path, bytes)) => bytes.and_then(|bytes| self.decode_manifest(&path, &bytes)),
                None => self.manifest(objects, name).await,
            };
            match manifest {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                Err(error) => return Err(error),
                Ok(manifest) => {
                    let verdict = Box::pin(async {
                        self.check_place(objects, &manifest).await?;
                        self.with_parts(objects, manifest).await
                    });
                    let verdict = verdict.await;
                    // Its layers and parts may have gone because it was replaced.
                    if verdict.is_ok()
                        || Box::pin(self.newest_manifest_name(objects)).await? == newest
                    {
                        return verdict.map(|manifest| Some((name, manifest)));
                    }
                }
            }
        }
        Err(Error::unavailable(format_args!("the manifest of {self} keeps being replaced")))
    }

    pub async fn newest_manifest_name(self, objects: &Objects) -> Result<Option<ManifestName>> {
        let paths = newest_first::newest(objects, &self.manifests(), 1).await?;
        Ok(paths.iter().filter_map(ManifestName::parse).max())
    }

    /// All that lies in the folder of layers.
    pub async fn layer_paths(self, objects: &Objects) -> Result<Vec<Path>> {
        list(objects, &self.prefix().join("layers")).await
    }

    /// Succeeds if object storage takes a layer of `bytes`. What a failure leaves is an orphan.
    pub async fn probe(self, objects: &Objects, bytes: usize) -> Result<()> {
        let path = self.prefix().join("layers").join(format!("{}-probe", OwnerEpoch::default()));
        objects.put(&path, vec![0; bytes].into()).await.map_err(classify)?;
        delete_all(objects, vec![path]).await
    }

    /// The objects of those owner epochs before `owner_epoch` that have no hold beyond `uploaded`,
    /// less those that are `used`, and whether that is all that a sweep can find. The manifest
    /// `inherited` is known to go no further.
    pub async fn objects_before(
        self,
        objects: &Objects,
        owner_epoch: OwnerEpoch,
        uploaded: Lsn,
        inherited: Option<ManifestName>,
        used: &HashSet<Path>,
    ) -> Result<(Vec<Path>, bool)> {
        let is_unused = |path: &Path| {
            !used.contains(path) && split_name(path).is_some_and(|(writer, _)| writer < owner_epoch)
        };
        let folder = self.prefix().join("layers");
        let end = folder.clone().join(END_OF_LAYERS);
        let mut paths = list(objects, &folder).await?;
        // A listing that is cut short could show a layer, and not the hold that keeps it.
        if paths.iter().any(is_unused) {
            objects.put(&end, "".into()).await.map_err(classify)?;
            paths = list(objects, &folder).await?;
            if !paths.contains(&end) {
                tracing::warn!("the listing of {folder} is cut short, so unused layers stay");
                paths = vec![end.clone()];
            }
        }
        paths.retain(|path| *path == end || is_unused(path));
        let mut manifests = self.manifest_names(objects).await?;
        manifests.retain(|name| name.owner_epoch < owner_epoch);
        paths.extend(manifests.iter().map(|name| self.manifest_path(*name)));
        let holder = |(writer, rest): (OwnerEpoch, &str)| {
            (Lsn(rest.split_once(HOLD)?.1.parse().ok()?) > uploaded).then_some(writer)
        };
        let mut holders =
            BTreeSet::from_iter(paths.iter().filter_map(split_name).filter_map(holder));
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
        paths.retain(|path| split_name(path).is_none_or(|(writer, _)| !holders.contains(&writer)));
        Ok((paths, holders.is_empty()))
    }

    /// Each owner epoch's last manifest that can be read and is not in `except`, if it goes beyond `position`.
    pub async fn manifests_beyond(
        self,
        objects: &Objects,
        position: Lsn,
        except: &[ManifestName],
    ) -> Result<Vec<(ManifestName, Manifest)>> {
        let names = self.manifest_names(objects).await?;
        Ok(self.beyond(objects, names, position, except).await?.sound)
    }

    async fn beyond(
        self,
        objects: &Objects,
        mut names: BTreeSet<ManifestName>,
        position: Lsn,
        except: &[ManifestName],
    ) -> Result<Beyond> {
        names.retain(|name| !except.contains(name));
        let mut found = Beyond::default();
        while let Some(name) = names.pop_last() {
            match self.manifest(objects, name).await {
                Ok(manifest) => {
                    names.retain(|earlier| earlier.owner_epoch != name.owner_epoch);
                    if manifest.position > position {
                        let whole = self.with_remaining_parts(objects, manifest).await?;
                        found.sound.push((name, whole));
                    }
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
        delete_all(objects, list(objects, &self.manifests()).await?).await?;
        delete_all(objects, list(objects, &self.prefix()).await?).await
    }
}

impl ManifestName {
    fn parse(path: &Path) -> Option<Self> {
        let (owner_epoch, sequence) = split_name(path)?;
        let is_unranked = !newest_first::is_ranked(path);
        Some(Self { owner_epoch, sequence: sequence.parse().ok()?, is_unranked })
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

/// Who wrote the object.
pub fn owner_epoch_of(path: &Path) -> Option<OwnerEpoch> {
    split_name(path).map(|(owner_epoch, _)| owner_epoch)
}

fn split_name(path: &Path) -> Option<(OwnerEpoch, &str)> {
    let (owner_epoch, rest) = newest_first::label(path).split_once('-')?;
    Some((OwnerEpoch::parse(owner_epoch)?, rest))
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
