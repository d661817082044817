//! Gathers what [`silt_consensus::enrolment`] needs to judge an acceptor's disk.

use silt_base::{Error, Member, Result};
use silt_consensus::enrolment::{DiskPast, Removal, Traces, belongs};
use silt_objects::disks;

use crate::rollback::WalSearch;
use crate::rows::{DiskWatermark, Key, LostEdition, MemberIndex, Node, RemovedDisk};

impl WalSearch {
    /// Whether `disk` is of the cluster's present history.
    pub async fn judge_disk(
        &self,
        disk: Member,
        past: DiskPast,
        rejoined_after: Option<Removal>,
    ) -> Result<bool> {
        let present = self.rows.get(&Node::at(disk.node)).await?.and_then(|row| row.member());
        let removed = self.rows.get(&RemovedDisk::at(disk)).await?;
        let lacks_its_return = rejoined_after.is_some() && removed.is_some_and(|it| !it.is_back);
        let is_in_catalog = !lacks_its_return
            && (present == Some(disk)
                || self.rows.get(&DiskWatermark::at(disk)).await?.is_some()
                || self.rows.first(&MemberIndex::of(disk)).await?.is_some());
        // The catalog's word is enough, so such a disk starts while object storage is down.
        let (has_object, has_node_object) = match is_in_catalog {
            true => (false, false),
            false => tokio::try_join!(
                disks::is_enrolled(&self.objects, disk, rejoined_after.map(|it| it.0)),
                self.acceptor_names.is_stored(disk.node),
            )?,
        };
        let traces = Traces {
            is_in_catalog,
            has_object,
            is_node_in_catalog: present.is_some(),
            has_node_object,
            has_accepted_loss: self.rows.get(&Key::<LostEdition>::all()).await?.is_some(),
            is_catalog_vouched_for: self.rollback_guard.is_vouched_for(),
        };
        let unheard = || Error::unavailable("the catalog's witnesses have not been heard");
        belongs(past, traces).ok_or_else(unheard)
    }

    /// Enrols `disk` anew if it has been removed, and returns its last removal.
    pub async fn readmit_disk(&self, disk: Member) -> Result<Option<Removal>> {
        let readmit = self.rows.transact(|transaction| async move {
            let Some(row) = transaction.get(&RemovedDisk::at(disk)).await? else { return Ok(None) };
            if !row.is_back {
                // First, since a catalog from before this moment would otherwise turn the disk away.
                disks::enrol(&self.objects, disk, Some(row.removal.0)).await?;
                transaction.put(&RemovedDisk { is_back: true, ..row });
            }
            Ok(Some(row.removal))
        });
        readmit.await
    }
}
