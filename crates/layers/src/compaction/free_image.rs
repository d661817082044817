//! Frees what an imported image has of the keys that its only timeline has erased.
//!
//! Only erasures count. They are in the WAL, so every server stops at them, whichever manifest it
//! has. A page that one server holds as a later image, another may still replay from the import.
//!
//! A layer that is [written again](super::thin_image) has, as the serial of its owner epoch, the number of
//! the manifest that it is meant for. If that one does not list it, none ever does.

use std::collections::HashSet;
use std::sync::Arc;

use silt_base::{ClusterVersion, Error, ErrorKind, KeySet, Lsn, Result, Retention};

use super::cursor::erasures_of;
use super::ranges;
use super::thin_image::Replacements;
use crate::Owner;
use crate::format::{LayerRecord, OwnerEpoch};
use crate::metrics::METRICS;
use crate::storage::{ManifestName, delete_all, owner_epoch_of};
use crate::timeline::{Core, Snapshot};

impl Owner {
    /// Frees the image's keys that are erased at every position that is kept.
    /// The caller vouches that no other timeline forks from the image, or ever will.
    ///
    /// Erasures reach every shard, and the catalog gives up a position for all of them at once. So
    /// any shard's owner may do this, and several at a time.
    pub async fn free_image(&self) -> Result<()> {
        let image = self.core.parent.as_ref().filter(|_| self.core.forks_from_image());
        let image = image.ok_or_else(|| Error::invalid("the timeline forks from no image"))?;
        let (kept, upto) = self.snapshot().map(|it| (it.kept.clone(), it.stored_upto))?;
        // From here on, no successor keeps more than `kept`.
        self.publish().await?;
        let oldest = kept.points.first().copied().unwrap_or(kept.horizon).min(upto);
        let mut runs = self.snapshot()?.stored.clone();
        runs.retain(|run| run.after < oldest);
        let mut erasures = erasures_of(&self.core, &runs).await?;
        erasures.retain(|erasure| erasure.position <= oldest);
        let erased = KeySet::default().union(erasures.iter().map(|erasure| erasure.range()));
        self.free_keys_of(image, Arc::new(erased), oldest).await
    }

    /// Each manifest frees something, whoever puts it, so this ends.
    async fn free_keys_of(
        &self,
        image: &Arc<Core>,
        erased: Arc<KeySet>,
        oldest: Lsn,
    ) -> Result<()> {
        image.refresh().await?;
        loop {
            let snapshot = image.snapshot();
            image.delete_unlisted(&snapshot).await?;
            let outcome = self.put_next_manifest((image, &snapshot), &erased, oldest).await;
            if outcome == Ok(false) {
                return Ok(());
            }
            // Another owner may have been first, and deleted what this one was reading.
            image.refresh().await?;
            if image.snapshot().manifest == snapshot.manifest {
                let unseen = || Error::unavailable("its next manifest is not listed");
                let error = outcome.err().filter(|it| it.kind() != ErrorKind::Conflict);
                return Err(error
                    .unwrap_or_else(unseen)
                    .context(format_args!("free {}", image.home)));
            }
        }
    }

    /// Returns false if there is nothing to free.
    async fn put_next_manifest(
        &self,
        (image, snapshot): (&Arc<Core>, &Snapshot),
        erased: &Arc<KeySet>,
        oldest: Lsn,
    ) -> Result<bool> {
        let last = snapshot.manifest.unwrap_or_default();
        let next = ManifestName { sequence: last.sequence + 1, ..last };
        let visible = KeySet::default().union(ranges::gaps(erased.ranges().iter().cloned()));
        let layers = snapshot.stored.iter().flat_map(|run| &run.layers);
        let hidden = layers.filter(|layer| !visible.overlaps(&layer.record.keys()));
        let mut replacements = Replacements::from_iter(hidden.map(|it| (it.record.id, vec![])));
        if replacements.is_empty() && self.may_rewrite(snapshot) {
            let owner_epoch = OwnerEpoch { serial: next.sequence, ..OwnerEpoch::default() };
            replacements = self.thin_image((image, snapshot), erased, owner_epoch).await?;
        }
        if replacements.is_empty() {
            return Ok(false);
        }
        image.put_replacing(snapshot, next, replacements, oldest).await.map(|()| true)
    }

    /// Earlier releases delete every layer of an image that its manifest does not list yet. Only the
    /// first shard rewrites, since all would do the same. Readers take a lone layer for final.
    fn may_rewrite(&self, image: &Snapshot) -> bool {
        self.core.shared.cluster_version() >= ClusterVersion::CHECKED_STATE
            && self.core.shard().number == 0
            && image.stored.iter().any(|run| run.layers.len() > 1)
    }
}

impl Core {
    /// Puts the image's manifest that comes after `snapshot`. Earlier ones stay, so that of two who put
    /// the same number one always fails.
    async fn put_replacing(
        &self,
        snapshot: &Snapshot,
        name: ManifestName,
        mut replacements: Replacements,
        oldest: Lsn,
    ) -> Result<()> {
        let (mut manifest, mut freed) = (snapshot.to_manifest(self.start), Vec::new());
        let mut replace = |layer: LayerRecord| match replacements.remove(&layer.id) {
            Some(layers) => {
                freed.push(layer.keys());
                layers
            }
            None => vec![layer],
        };
        for run in &mut manifest.runs {
            run.layers =
                std::mem::take(&mut run.layers).into_iter().flat_map(&mut replace).collect();
        }
        manifest.freed = manifest.freed.union(freed);
        manifest.kept = Retention { horizon: manifest.kept.horizon.max(oldest), points: vec![] };
        self.home.put_manifest(&self.shared.objects, name, &manifest).await
    }

    /// Deletes the image's layers that neither the manifest of `snapshot` nor any later one lists.
    async fn delete_unlisted(&self, snapshot: &Snapshot) -> Result<()> {
        let (objects, number) =
            (&self.shared.objects, snapshot.manifest.unwrap_or_default().sequence);
        if snapshot.freed.ranges().is_empty() {
            return Ok(());
        }
        let layers = snapshot.stored.iter().flat_map(|run| &run.layers);
        let listed: HashSet<_> = layers.map(|layer| layer.path()).collect();
        let mut paths = self.home.layer_paths(objects).await?;
        paths.retain(|path| {
            !listed.contains(path) && owner_epoch_of(path).is_none_or(|it| it.serial <= number)
        });
        let count = paths.len() as u64;
        delete_all(objects, paths).await?;
        METRICS.deleted_objects.inc_by(count);
        Ok(())
    }
}
