//! Gathers what [`silt_consensus::enrolment`] needs to judge an acceptor's disk.

use silt_base::{Error, Member, Result};
use silt_consensus::enrolment::{DiskPast, Traces, belongs};
use silt_objects::disks;

use crate::rollback::WalSearch;
use crate::rows::{DiskWatermark, Key, LostEdition, MemberIndex, Node};

impl WalSearch {
    /// Whether `disk` is of the cluster's present history.
    pub async fn judge_disk(&self, disk: Member, past: DiskPast) -> Result<bool> {
        let present = self.rows.get(&Node::at(disk.node)).await?.and_then(|row| row.member());
        let traces = Traces {
            is_in_catalog: present == Some(disk)
                || self.rows.get(&DiskWatermark::at(disk)).await?.is_some()
                || self.rows.first(&MemberIndex::of(disk)).await?.is_some(),
            has_object: disks::is_enrolled(&self.objects, disk).await?,
            is_node_in_catalog: present.is_some(),
            has_node_object: self.acceptor_names.is_stored(disk.node).await?,
            has_accepted_loss: self.rows.get(&Key::<LostEdition>::all()).await?.is_some(),
            is_catalog_vouched_for: self.rollback_guard.is_vouched_for(),
        };
        let unheard = || Error::unavailable("the catalog's witnesses have not been heard");
        belongs(past, traces).ok_or_else(unheard)
    }
}
