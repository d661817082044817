//! Tells a disk that a restore of the whole cluster has undone from one that an old catalog lacks.
//!
//! Both joined after a backup, so the catalog knows neither. The first has marks, members and WAL of
//! a history that is gone, under timelines, terms and LSNs that all come again. The second may hold
//! saved commits. What differs is object storage, which goes back only in the first case.
//!
//! So a disk *enrols*: it puts an object under its name, and then notes on itself that it has. A used
//! disk takes part in nothing until it is found to belong.
//!
//! A disk that was removed before a backup is in the backup's catalog and object storage, but nobody
//! has a copy of it to put back. So if it rejoins it enrols anew, under its [`Removal`], and no trace
//! from before that counts for it any more.

use serde::{Deserialize, Serialize};
use silt_base::planted;

/// What a disk shows of its own past. The last that applies counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskPast {
    Blank,
    /// It has marks of peers, or of the catalog.
    Witness,
    HasTimelines,
    Enrolled,
}

/// Names one removal of a disk from the cluster. It is random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removal(pub u64);

/// What the cluster has of one disk.
#[derive(Clone, Copy, Debug)]
pub struct Traces {
    pub is_in_catalog: bool,
    pub has_object: bool,
    /// Whether the catalog has any disk of its node.
    pub is_node_in_catalog: bool,
    /// Whether object storage has its node's name. That is all it has of a disk that never enrolled.
    pub has_node_object: bool,
    /// Whether an operator has ever accepted an old catalog.
    pub has_accepted_loss: bool,
    pub is_catalog_vouched_for: bool,
}

/// Whether the disk is of the cluster's present history. `None` if that cannot be told yet.
pub fn belongs(past: DiskPast, traces: Traces) -> Option<bool> {
    if planted::is_on("undone-disk-counts") || past == DiskPast::Blank || traces.is_in_catalog {
        return Some(true);
    }
    if planted::is_on("catalog-alone-judges-disks") {
        return Some(false);
    }
    let may_be_forgotten =
        traces.has_node_object && (traces.has_accepted_loss || !traces.is_node_in_catalog);
    match past {
        _ if traces.has_object => Some(true),
        DiskPast::HasTimelines if may_be_forgotten => Some(true),
        DiskPast::HasTimelines if !traces.is_catalog_vouched_for => None,
        _ => Some(false),
    }
}
