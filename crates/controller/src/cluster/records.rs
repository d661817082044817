//! Keeps the [`BranchRecord`]s in object storage true of what happens to a branch without a writer.

use object_store::ObjectStoreExt;
use silt_base::{Result, TimelineId};
use silt_objects::first_members_path;

use super::wal_search::promptly;
use super::{WalSearch, members_object};
use crate::rows::{Announcement, Branch, BranchRecord, Pin, Timeline, TimelineRef, WriteOff};

impl WalSearch {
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
}
