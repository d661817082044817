//! Frees the layers of an imported image that its only timeline has erased.
//!
//! Only erasures count. They are in the WAL, so every server stops at them, whichever manifest it
//! has. A page that one server holds as a later image, another may still replay from the import.

use std::collections::HashSet;

use silt_base::{Error, ErrorKind, KeySet, Lsn, Result, Retention};

use super::cursor::erasures_of;
use super::ranges;
use crate::Owner;
use crate::metrics::METRICS;
use crate::storage::{ManifestName, delete_all};
use crate::timeline::Core;

const ATTEMPTS_MAX: usize = 8;

impl Owner {
    /// Deletes the layers of the image whose keys are all erased at every position that is kept.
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
        let visible = KeySet::default().union(ranges::gaps(erased.ranges().iter().cloned()));
        for _ in 0..ATTEMPTS_MAX {
            image.refresh().await?;
            match image.unlist_all_but(&visible, oldest).await {
                Ok(false) => return image.delete_unlisted().await,
                Err(error) if error.kind() != ErrorKind::Conflict => return Err(error),
                _ => {}
            }
        }
        Err(Error::unavailable(format_args!("the manifest of {} keeps being replaced", image.home)))
    }
}

impl Core {
    /// Puts an image's next manifest, unless it would list the same layers. Earlier ones stay, so
    /// that of two who put the same number one always fails.
    async fn unlist_all_but(&self, visible: &KeySet, oldest: Lsn) -> Result<bool> {
        let snapshot = self.snapshot();
        let (mut manifest, mut freed) = (snapshot.to_manifest(self.start), Vec::new());
        for run in &mut manifest.runs {
            let hidden = run.layers.extract_if(.., |layer| !visible.overlaps(&layer.keys()));
            freed.extend(hidden.map(|layer| layer.keys()));
        }
        if freed.is_empty() {
            return Ok(false);
        }
        manifest.freed = manifest.freed.union(freed);
        manifest.kept = Retention { horizon: manifest.kept.horizon.max(oldest), points: vec![] };
        let last = snapshot.manifest.unwrap_or_default();
        let name = ManifestName { sequence: last.sequence + 1, ..last };
        self.home.put_manifest(&self.shared.objects, name, &manifest).await.map(|()| true)
    }

    /// An image never gains a layer, so what one manifest does not list, no later one does.
    async fn delete_unlisted(&self) -> Result<()> {
        let (snapshot, objects) = (self.snapshot(), &self.shared.objects);
        if snapshot.freed.ranges().is_empty() {
            return Ok(());
        }
        let layers = snapshot.stored.iter().flat_map(|run| &run.layers);
        let listed: HashSet<_> = layers.map(|layer| layer.path()).collect();
        let mut paths = self.home.layer_paths(objects).await?;
        paths.retain(|path| !listed.contains(path));
        let count = paths.len() as u64;
        delete_all(objects, paths).await?;
        METRICS.deleted_objects.inc_by(count);
        Ok(())
    }
}
