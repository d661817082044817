//! Replacing a timeline's view: with a newer manifest, or after losing a local layer.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::TryFutureExt;
use silt_base::{Error, ErrorKind, Lsn, Result};

use super::{Core, Snapshot};
use crate::format::Manifest;
use crate::memtable::Memtable;
use crate::metrics::METRICS;
use crate::storage::{Layer, ManifestName};

/// How often a salvage may fall short through no fault of the manifest.
const CLOCK_STEPS_MAX: u32 = 3;

/// An attempt to upload as far as a deposed owner's manifest goes.
struct Attempt {
    manifest: ManifestName,
    reach: Lsn,
    /// Otherwise it relies on what was ingested already, and says nothing of that manifest's layers.
    is_adopted: bool,
}

impl Core {
    pub async fn refresh(&self) -> Result<()> {
        self.refresh_beyond(Lsn::ZERO).await
    }

    /// Leaves a manifest alone unless it goes further than `position`.
    pub(super) async fn refresh_beyond(&self, position: Lsn) -> Result<()> {
        let _publishing = self.publishing.lock().await;
        let known = self.snapshot().manifest;
        let newest = self.home.newest_manifest(&self.shared.objects, known).await?;
        self.adopt_if_newer(newest, position).await
    }

    /// For a timeline that was opened from a remembered manifest. It is as safe as a reader that
    /// stayed open: it refuses LSNs that it lacks, and reloads when a layer or the WAL is gone. So
    /// nothing waits for this, which only spares it those detours.
    pub fn refresh_in_background(self: &Arc<Self>) {
        let (home, objects) = (self.home, self.shared.objects.clone());
        let (core, known) = (Arc::downgrade(self), self.snapshot().manifest);
        let refresh = async move {
            let newest = home.newest_manifest(&objects, known).await?;
            let Some(core) = core.upgrade().filter(|_| newest.is_some()) else { return Ok(()) };
            let _publishing = core.publishing.lock().await;
            core.adopt_if_newer(newest, Lsn::ZERO).await
        };
        tokio::spawn(
            refresh.inspect_err(move |error| tracing::debug!(%error, "cannot refresh {home}")),
        );
    }

    /// The caller holds `publishing`.
    async fn adopt_if_newer(
        &self,
        newest: Option<(ManifestName, Manifest)>,
        position: Lsn,
    ) -> Result<()> {
        let (known, owner_epoch) = {
            let snapshot = self.snapshot();
            (snapshot.manifest, snapshot.ownership.as_ref().map(|it| it.owner_epoch()))
        };
        // An owner is ahead of every manifest but a successor's.
        let news =
            newest.filter(|(name, _)| Some(*name) > known && Some(name.owner_epoch) > owner_epoch);
        if news.as_ref().is_some_and(|(_, manifest)| manifest.position > position) {
            self.adopt(Snapshot::new(&self.shared, self.home, self.start, news.clone())?, None)
                .await?;
            *self.last_manifest.lock() = news;
        }
        Ok(())
    }

    pub(super) async fn salvage<Upload: Future<Output = Result<Lsn>>>(
        &self,
        mut uploaded: Lsn,
        upload: impl Fn() -> Upload,
    ) -> Result<Lsn> {
        let (mut useless, mut clock_steps) = (Vec::new(), 0);
        loop {
            let losses = self.local_losses.load(Relaxed);
            let Some(attempt) = self.adopt_nearest(uploaded, &useless).await? else {
                return Ok(uploaded);
            };
            uploaded = upload().await?;
            if uploaded >= attempt.reach {
                continue;
            }
            if attempt.is_adopted && self.local_losses.load(Relaxed) == losses {
                useless.push(attempt.manifest);
                continue;
            }
            clock_steps += 1;
            if clock_steps == CLOCK_STEPS_MAX {
                return Err(Error::unavailable(format_args!(
                    "{} is stored up to {}, but this server's copies of it keep being damaged",
                    self.home, attempt.reach
                )));
            }
        }
    }

    /// Becomes a reader of the manifest that goes least far beyond `position`, unless as much is ingested.
    /// To own the timeline again then ingests what is left of its layers.
    async fn adopt_nearest(
        &self,
        position: Lsn,
        except: &[ManifestName],
    ) -> Result<Option<Attempt>> {
        let _publishing = self.publishing.lock().await;
        let found = self.home.manifests_beyond(&self.shared.objects, position, except).await?;
        let Some(nearest) = found.into_iter().min_by_key(|(_, it)| it.position) else {
            return Ok(None);
        };
        let (manifest, reach) = (nearest.0, nearest.1.position);
        let is_adopted = reach > self.snapshot().open.ingested();
        if is_adopted {
            let next = Snapshot::new(&self.shared, self.home, self.start, Some(nearest))?;
            self.adopt(next, None).await?;
        }
        Ok(Some(Attempt { manifest, reach, is_adopted }))
    }

    /// Reacts to a layer that could not be read. Returns `Ok` if the timeline no longer needs it.
    pub async fn recover(&self, layer: &Layer, error: Error) -> Result<()> {
        match error.kind() {
            ErrorKind::Damaged | ErrorKind::NotFound
                if layer.is_spilled() || layer.is_overflow() || layer.is_held =>
            {
                if self.needs(layer) {
                    self.local_losses.fetch_add(u64::from(!layer.is_held), Relaxed);
                    self.discard_local(&error);
                }
                return Ok(());
            }
            ErrorKind::NotFound if self.needs(layer) => self.refresh().await?,
            ErrorKind::NotFound => {}
            _ => return Err(error),
        }
        match self.needs(layer) {
            true => Err(self.explain_loss(layer).await),
            false => Ok(()),
        }
    }

    /// A missing layer is damage only while the manifest that lists it exists. Otherwise the
    /// timeline was deleted, or the listing missed a manifest that was being replaced.
    async fn explain_loss(&self, layer: &Layer) -> Error {
        let name = self.snapshot().manifest.unwrap_or_default();
        match self.home.manifest(&self.shared.objects, name).await {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                Error::unavailable(format_args!("{} was deleted, or is being rewritten", self.home))
            }
            Err(error) => error,
            Ok(_) => Error::damaged(format_args!("{layer} is missing")),
        }
    }

    fn needs(&self, layer: &Layer) -> bool {
        let is_it = |other: &Arc<Layer>| {
            (other.record.id, other.record.owner_epoch)
                == (layer.record.id, layer.record.owner_epoch)
        };
        let snapshot = self.snapshot();
        snapshot.runs().chain(&snapshot.unconfirmed).any(|run| run.layers.iter().any(is_it))
    }

    /// Falls back to what is in object storage. The log still holds the rest, or else a newer
    /// manifest does: log is trimmed only up to one that was confirmed.
    pub(super) fn discard_local(&self, cause: &Error) {
        METRICS.damaged_copies.inc();
        tracing::warn!(%cause, "{} drops what is not uploaded, to ingest it again", self.home);
        self.update(|snapshot| {
            snapshot.unconfirmed.clear();
            snapshot.spilled.clear();
            snapshot.frozen.clear();
            let charge = self.shared.unflushed.empty_charge();
            snapshot.open = Arc::new(Memtable::new(snapshot.stored_upto, charge));
        });
    }
}
