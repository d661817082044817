//! The manifests that a shard has from before a [split](crate::split).
//!
//! Each generation of a new shard is above all those of the shards that it comes from. So manifests
//! are ranked across their folders, and a shard's own outrank all that it could inherit.

use futures::future::try_join_all;
use silt_base::{ErrorKind, Lsn, Result, planted};
use silt_objects::Objects;

use super::{Home, ManifestName, TimelineName};
use crate::format::Manifest;

impl Home {
    /// The same timeline in the shards that this one may have been split from, the nearest first.
    pub fn predecessors(self) -> Vec<Self> {
        let Self::Timeline(name) = self else { return Vec::new() };
        let shards = name.shard.predecessors();
        shards.map(|shard| Self::Timeline(TimelineName { shard, ..name })).collect()
    }

    /// As [`Self::newest_manifest`], but a shard that has none of its own gets its nearest predecessor's.
    ///
    /// A predecessor's are deleted only once this shard has one that is confirmed. So an owner that finds
    /// neither has been deposed, and a reader finds the new one when it lacks WAL.
    pub async fn current_manifest(
        self,
        objects: &Objects,
        known: Option<ManifestName>,
    ) -> Result<Option<(ManifestName, Manifest)>> {
        match self.newest_manifest(objects, known).await? {
            None if !planted::is_on("split-forgets-old-layers") => {
                Box::pin(self.inherited_manifest(objects, known)).await
            }
            own => Ok(own),
        }
    }

    async fn inherited_manifest(
        self,
        objects: &Objects,
        known: Option<ManifestName>,
    ) -> Result<Option<(ManifestName, Manifest)>> {
        let homes = self.predecessors();
        let names = try_join_all(homes.iter().map(|it| it.newest_manifest_name(objects))).await?;
        let Some((home, _)) = homes.into_iter().zip(names).find(|(_, name)| *name > known) else {
            return Ok(None);
        };
        let mut found = home.newest_manifest(objects, known).await?;
        if let Some((_, manifest)) = &mut found {
            give_up_others_keys(manifest, (self.shard_count() / home.shard_count()).into());
        }
        Ok(found)
    }

    /// [`Self::manifests_beyond`], in this shard's folder and in its predecessors'.
    pub async fn all_manifests_beyond(
        self,
        objects: &Objects,
        position: Lsn,
        except: &[ManifestName],
    ) -> Result<Vec<(ManifestName, Manifest)>> {
        let homes = std::iter::once(self).chain(self.predecessors());
        let found = homes.map(|home| home.manifests_beyond(objects, position, except));
        Ok(try_join_all(found).await?.into_iter().flatten().collect())
    }

    /// Whether the manifest `name`, this shard's or a predecessor's, is still stored.
    pub async fn has_manifest(self, objects: &Objects, name: ManifestName) -> Result<bool> {
        for home in std::iter::once(self).chain(self.predecessors()) {
            match home.manifest(objects, name).await {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                found => return found.map(|_| true),
            }
        }
        Ok(false)
    }

    fn shard_count(self) -> u8 {
        match self {
            Self::Timeline(name) => name.shard.count,
            Self::Image(_) => 1,
        }
    }
}

/// Has the surveys count all but one of so many `parts` as garbage, so that cleanup rewrites the rest.
fn give_up_others_keys(manifest: &mut Manifest, parts: u64) {
    for survey in manifest.surveys.values_mut() {
        for (_, bytes) in &mut survey.pinned {
            survey.garbage += *bytes - *bytes / parts;
            *bytes /= parts;
        }
    }
}
