//! Returns the space of timelines and tenants that nobody can reach.
//!
//! The row goes last, so a crash at any step leaves the task with all that it needs to run again.

use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use silt_api::Timestamp;
use silt_base::{Error, ErrorKind, Result, Shard, TenantId};
use silt_layers::TimelineName;
use silt_objects::{
    Objects, READ_PROFILES, StagingFiles, classify, first_members_path, first_members_prefix,
    later_members_of_tenant, later_members_prefix, owner_of_read_profile, read_profile_prefix,
    read_profiles_of_tenant, server_logs_prefix, tenant_prefix, timeline_prefix,
};

use super::GcSchedule;
use crate::cluster::{Shards, set_owners};
use crate::computes::Computes;
use crate::history::{self, History};
use crate::rollback::DeletionGate;
use crate::rows::{
    ClockUncertainties, Eras, Owners, PurgedTenant, Row, Rows, Timeline, TimelineRef, Uploads,
    Work, WriteOff,
};
use crate::server_logs;

/// A merge or a cleanup under way may upload a layer after the sweep, before it finds its input gone.
const LATE_UPLOADS_WITHIN: Duration = Duration::from_secs(60);

/// Far longer than an upload stands still.
const STAGING_FILE_AGE: Duration = Duration::from_secs(3600);

pub struct Reclaimer {
    pub rows: Rows,
    pub history: Arc<History>,
    pub computes: Arc<Computes>,
    pub deletions: DeletionGate,
    pub staging_files: StagingFiles,
    pub shards: Arc<Shards>,
    pub gc_schedule: GcSchedule,
}

impl Reclaimer {
    /// Removes the timeline if it is ended and has no pins. Otherwise has it cleaned.
    ///
    /// A new pin on an ended timeline is made through a descendant, which holds one already. So
    /// once there is none, there never will be.
    pub async fn reclaim(&self, reference: TimelineRef) -> Result<()> {
        let Some(timeline) = self.rows.get(&Timeline::at(reference)).await? else { return Ok(()) };
        if timeline.is_ended {
            self.computes.kill_all(timeline.id).await?;
        }
        let is_read = !self.history.is_unreachable(&timeline).await?;
        if timeline.is_ended {
            self.computes.forget(timeline.id, is_read).await;
        }
        if is_read {
            // Neither waits for the other: a store may be full, and deletions may be held.
            let note =
                timeline.is_ended.then(|| self.history.search.note_branch_deletion(&timeline));
            let (noted, tidied) = tokio::join!(OptionFuture::from(note), self.tidy(&timeline));
            return noted.unwrap_or(Ok(())).and(tidied);
        }
        let log = self.history.log(&timeline);
        let objects = match self.deletions.pass_for(&timeline).await {
            // Such a log cannot be moved, so its row would keep its acceptors from being drained.
            Err(_) if !timeline.is_membership_unverified() && log.is_gone().await => {
                self.deletions.pass_for_reclaimed().await
            }
            passed => passed,
        }?;
        let deleted = log.delete().await;
        self.history.or_written_off(&timeline, deleted.map(|()| timeline.start)).await?;
        // A page server that misses this drops the timeline once it has been idle.
        self.shards.forget(reference.tenant, Some(timeline.id)).await.ok();
        self.delete_uploads(objects, &timeline).await?;
        self.delete_folders(objects, reference).await?;
        let first_members = first_members_path(reference.tenant, reference.id);
        match objects.delete(&first_members).await.map_err(classify) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            _ => self.remove_rows(reference).await,
        }
    }

    /// Frees what it can of a timeline that is still read.
    async fn tidy(&self, timeline: &Timeline) -> Result<()> {
        if timeline.is_ended {
            let objects = self.deletions.pass_for(timeline).await?;
            self.delete_objects(objects, &server_logs::prefix(timeline.reference())).await?;
        }
        let task = self.gc_schedule.prompt_cleanup(timeline.reference());
        self.rows.write(|transaction| transaction.put(&task)).await
    }

    /// Deletes the objects of a timeline that is unreachable, or has been reclaimed.
    ///
    /// A missing row does not prove that: a restored catalog lacks later timelines too. But those
    /// still have their first members in object storage, which a reclaim deletes before the row.
    pub async fn sweep(&self, timeline: TimelineRef) -> Result<()> {
        let objects = self.deletions.pass().await?;
        let is_wanted = match self.rows.get(&Timeline::at(timeline)).await? {
            // The task may come from a catalog that has been replaced since.
            Some(row) => !self.history.is_unreachable(&row).await?,
            None => self.history.search.first_members(timeline).await?.is_some(),
        };
        if is_wanted { Ok(()) } else { self.delete_folders(objects, timeline).await }
    }

    async fn delete_folders(&self, objects: &Objects, timeline: TimelineRef) -> Result<()> {
        self.delete_objects(objects, &server_logs::prefix(timeline)).await?;
        self.delete_objects(objects, &read_profile_prefix(timeline.tenant, timeline.id)).await?;
        self.delete_objects(objects, &timeline_prefix(timeline.tenant, timeline.id)).await?;
        self.delete_objects(objects, &later_members_prefix(timeline.tenant, timeline.id)).await
    }

    /// The task is queued by the transaction that removes the tenant's last row, so nothing can
    /// bring it back, or add a timeline to it.
    pub async fn reclaim_tenant(&self, tenant: &PurgedTenant) -> Result<()> {
        let id = tenant.facts.id;
        if self.rows.first(&Timeline::of(id)).await?.is_some() {
            return Err(Error::busy("its timelines are still being reclaimed"));
        }
        let objects = self.deletions.pass().await?;
        self.shards.forget(id, None).await.ok();
        self.delete_objects(objects, &tenant_prefix(id)).await?;
        self.delete_objects(objects, &server_logs_prefix(id)).await?;
        self.delete_objects(objects, &read_profiles_of_tenant(id)).await?;
        self.delete_objects(objects, &first_members_prefix(id)).await?;
        self.delete_objects(objects, &later_members_of_tenant(id)).await?;
        if tenant.owns_image {
            silt_layers::delete_image(objects, tenant.facts.image).await?;
        }
        let remove = self.rows.transact(|transaction| async move {
            set_owners(&transaction, transaction.get(&Owners::at(id)).await?.as_ref(), None);
            transaction.delete(ClockUncertainties::at(Some(id)));
            Ok(())
        });
        remove.await
    }

    /// Deletes the overflow of timelines that are gone. A page server overflows when it is cut off
    /// from the catalog, so it may do so at any time after a purge, and then crash.
    ///
    /// A mistake would lose nothing: no WAL is trimmed on the strength of overflow.
    pub async fn sweep_overflow(&self) -> Result<()> {
        let objects = self.deletions.pass().await?;
        // One listing of all tenants' objects may not fit in memory, and any file could fail it.
        let top = objects.list_with_delimiter(Some(&"tenants".into())).await;
        let mut outcome = Ok(());
        for folder in top.map_err(classify)?.common_prefixes {
            if let Some(tenant) = folder.filename().and_then(|name| name.parse().ok()) {
                outcome = outcome.and(self.sweep_overflow_of(objects, tenant).await);
            }
        }
        outcome
    }

    async fn sweep_overflow_of(&self, objects: &Objects, tenant: TenantId) -> Result<()> {
        for (id, path) in silt_layers::overflow_of(objects, tenant).await? {
            self.delete_if_orphaned(objects, TimelineRef { tenant, id }, &path).await?;
        }
        Ok(())
    }

    /// Deletes the read profiles of timelines that are gone. A purge ends forks, and a fork stores
    /// its profile as it ends, so the put may land after the reclaim. A mistake would lose a hint.
    pub async fn sweep_profiles(&self) -> Result<()> {
        let objects = self.deletions.pass().await?;
        let mut profiles = objects.list(Some(&READ_PROFILES.into())).map_err(classify);
        while let Some(profile) = profiles.try_next().await? {
            if let Some((tenant, id)) = owner_of_read_profile(&profile.location) {
                self.delete_if_orphaned(objects, TimelineRef { tenant, id }, &profile.location)
                    .await?;
            }
        }
        Ok(())
    }

    async fn delete_if_orphaned(
        &self,
        objects: &Objects,
        owner: TimelineRef,
        path: &Path,
    ) -> Result<()> {
        if self.rows.get(&Timeline::at(owner)).await?.is_some() {
            return Ok(());
        }
        match objects.delete(path).await.map_err(classify) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            _ => Ok(()),
        }
    }

    /// Manifests must go before their layers, or work that is still under way would report damage.
    async fn delete_uploads(&self, objects: &Objects, timeline: &Timeline) -> Result<()> {
        if self.rows.get(&Uploads::at(timeline.id)).await?.is_none() {
            return Ok(());
        }
        for shard in Shard::all(timeline.tenant.shard_count) {
            let name = TimelineName { tenant: timeline.tenant.id, timeline: timeline.id, shard };
            silt_layers::delete_timeline(objects, name).await?;
        }
        Ok(())
    }

    async fn remove_rows(&self, reference: TimelineRef) -> Result<()> {
        let remove = self.rows.transact(|transaction| async move {
            let Some(timeline) = transaction.get(&Timeline::at(reference)).await? else {
                return Ok(());
            };
            transaction.delete(timeline.key());
            transaction.delete(WriteOff::at(timeline.id));
            transaction.delete(Eras::at(timeline.id));
            if transaction.get(&Uploads::at(timeline.id)).await?.is_some() {
                transaction.delete(Uploads::at(timeline.id));
                self.gc_schedule.cancel(&transaction, reference).await?;
                transaction.put(&Work::Sweep(reference).at(Timestamp::now() + LATE_UPLOADS_WITHIN));
            }
            crate::cluster::unindex(&transaction, &timeline);
            match timeline.pin() {
                Some(pin) => history::release_pin(&transaction, reference.tenant, pin).await,
                None => Ok(()),
            }
        });
        remove.await
    }

    /// An empty listing proves that nothing is left, since only the cluster's store gives one.
    async fn delete_objects(&self, objects: &Objects, prefix: &Path) -> Result<()> {
        let paths = objects.list(Some(prefix)).map_ok(|object| object.location).boxed();
        let mut deletions = objects.delete_stream(paths);
        while let Some(deletion) = deletions.next().await {
            match deletion.map_err(classify) {
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        self.staging_files.collect(prefix, Duration::ZERO).await
    }

    /// Clears up after uploads that were killed, in timelines that live on.
    pub async fn collect_staging_files(&self) {
        loop {
            for prefix in ["images", "tenants", "server-logs"] {
                if let Err(error) =
                    self.staging_files.collect(&prefix.into(), STAGING_FILE_AGE).await
                {
                    tracing::warn!(%error, "cannot tidy the object storage");
                }
            }
            tokio::time::sleep(STAGING_FILE_AGE).await;
        }
    }
}
