//! Keeps the [`BranchRecord`]s in object storage true of what happens to a branch without a writer.

use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::path::Path;
use silt_base::{Result, TimelineId};
use silt_consensus::old_catalog::FirstMembers;
use silt_objects::{delete_all, deletion_note_path, first_members_path};

use super::wal_search::promptly;
use super::{WalSearch, members_object};
use crate::rows::{
    Announcement, Branch, BranchRecord, DeletedTenant, Pin, Row, TenantFacts, Timeline,
    TimelineRef, WriteOff,
};

/// A fork may be waiting, and can often do without the answer.
const RECLAIM_PATIENCE: Duration = Duration::from_secs(1);

impl WalSearch {
    /// Whether a lost catalog is known to have reclaimed the timeline: its record was stored, and is gone.
    pub async fn was_reclaimed(&self, timeline: &Timeline) -> bool {
        let look = tokio::time::timeout(RECLAIM_PATIENCE, self.look_for_first_members(timeline));
        matches!(look.await, Ok(Ok(FirstMembers::Removed)))
    }

    /// A rescue's heir may be forked before it is woken or uploaded, and an old catalog adopts no
    /// fork without its parent. Once it has a name, only its pin leads to it.
    pub async fn announce_heir(&self, rescued: TimelineRef) -> Result<()> {
        for pin in self.rows.all(Pin::on(rescued.id)).await? {
            let child = Timeline::at(TimelineRef { id: TimelineId(pin.holder.0), ..rescued });
            let child = self.rows.get(&child).await?;
            let is_due = |it: &Timeline| it.announcement == Some(Announcement::Due) && !it.is_ended;
            if let Some(child) = child.filter(is_due) {
                self.store_first_members_once_named(&child).await?;
            }
        }
        Ok(())
    }

    /// Returns false for a rescue's heir that has no branch yet, since the object is put only once.
    pub async fn store_first_members_once_named(&self, timeline: &Timeline) -> Result<bool> {
        if let Some(parent) = timeline.parent
            && let Some(write_off) = self.rows.get(&WriteOff::at(parent)).await?
            && write_off.heir == Some(timeline.id)
        {
            return Ok(false);
        }
        self.store_first_members(timeline, None).await.map(|()| true)
    }

    /// If `branch` has the state of one that was made to be loaded, adds it to that one's record.
    pub async fn record_load(&self, branch: &Branch) -> Result<()> {
        let timeline = self.rows.get(&Timeline::at(branch.timeline_ref())).await?;
        let Some(timeline @ Timeline { parent: Some(parent), .. }) = timeline else {
            return Ok(());
        };
        let path = first_members_path(branch.tenant, parent);
        let Some(object) = self.read(&path).await? else { return Ok(()) };
        let record = members_object::branch_record(&path, &object)?;
        let Some(mut record) = record.filter(|it| it.branch.safeguards.is_staging) else {
            return Ok(());
        };
        let loaded = BranchRecord::read(&self.rows, &timeline, Some(&branch.name)).await?;
        record.loaded_for = record.loaded_for.or(loaded.map(Box::new));
        let members = members_object::first_members(&path, &object)?;
        let object = members_object::encode(&path, &members, Some(&record));
        promptly(self.objects.put(&path, object.into())).await.map(drop)
    }

    /// Notes whether the tenant is deleted. A purged one loses its records instead.
    pub async fn note_tenant_deletion(&self, tenant: &TenantFacts) -> Result<()> {
        let key = &DeletedTenant::at(tenant);
        let is_deleted = || async move { Ok(self.rows.get(key).await?.is_some()) };
        self.note(deletion_note_path(tenant.id, None), is_deleted).await
    }

    /// Notes whether the branch in the record of a timeline that has `ended` still has that name.
    pub async fn note_branch_deletion(&self, ended: &Timeline) -> Result<()> {
        let path = first_members_path(ended.tenant.id, ended.id);
        let object = self.read(&path).await?;
        let record = object.and_then(|it| members_object::branch_record(&path, &it).ok()?);
        // One that was made to be loaded is always deleted, and its name is never used again.
        let Some(branch) = &record.map(|it| it.branch).filter(|it| !it.safeguards.is_staging)
        else {
            return Ok(());
        };
        let is_deleted = || async move {
            let holder = self.rows.get(&branch.key()).await?;
            let is_kept = self.rows.first(&Pin::on(ended.id)).await?.is_some();
            Ok(is_kept && holder.is_none_or(|it| it.id != branch.id))
        };
        self.note(deletion_note_path(ended.tenant.id, Some(ended.id)), is_deleted).await
    }

    /// Looks again after each request, since a rival's may have landed before it.
    async fn note<F>(&self, path: Path, is_deleted: impl Fn() -> F) -> Result<()>
    where
        F: Future<Output = Result<bool>>,
    {
        let mut noted = None;
        loop {
            let now = is_deleted().await?;
            match now {
                _ if noted.replace(now) == Some(now) => return Ok(()),
                true => promptly(self.objects.put(&path, "".into())).await.map(drop)?,
                false => delete_all(&self.objects, vec![path.clone()]).await?,
            }
        }
    }
}
