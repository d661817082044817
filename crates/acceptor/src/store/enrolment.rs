//! The store's part in [`silt_consensus::enrolment`]: its past, and whom it may tell of that.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use silt_base::{NodeName, Result, TenantId, TimelineId};
use silt_consensus::enrolment::{DiskPast, Removal};

use super::{LogId, Store, catalog_witness};
use crate::disk::Disk;

/// An empty file, which is made once the disk's object is durable.
const NAME: &str = "enrolled";
/// With a removal's number, the name of an empty file. It is made once the disk's new object is durable.
const REJOINED: &str = "rejoined-after-";

/// What this process has learned of the history that its disk is from.
pub struct Standing {
    /// The last removal after which the disk had rejoined when this process started.
    rejoined_after: Option<Removal>,
    belongs: AtomicBool,
    /// The peers that have a mark of this disk, and so are of its history, whichever that is.
    acquaintances: Mutex<BTreeSet<NodeName>>,
}

impl Standing {
    pub(super) fn of(disk: &dyn Disk) -> Result<Self> {
        let (belongs, acquaintances) = Default::default();
        Ok(Self { rejoined_after: last_removal(disk)?, belongs, acquaintances })
    }

    /// If there is one, a mark in the catalog or on a peer may be from before it, and proves nothing.
    pub fn rejoined_after(&self) -> Option<Removal> {
        self.rejoined_after
    }

    /// Whether the disk is known to be of the cluster's present history.
    pub fn belongs(&self) -> bool {
        self.belongs.load(Ordering::Acquire)
    }

    pub fn note_belonging(&self) {
        self.belongs.store(true, Ordering::Release);
    }

    /// Whether `peer` may be given this disk's marks, members and WAL.
    pub fn shares_history_with(&self, peer: NodeName) -> bool {
        self.belongs() || self.rejoined_after.is_none() && self.acquaintances.lock().contains(&peer)
    }

    pub fn note_acquaintance(&self, peer: NodeName) {
        self.acquaintances.lock().insert(peer);
    }
}

impl Store {
    pub fn past(&self) -> Result<DiskPast> {
        let (is_enrolled, has_catalog_mark) =
            (self.disk.has(NAME)?, self.disk.has(catalog_witness::NAME)?);
        let (tables, first) =
            (self.tables.lock(), LogId { tenant: TenantId(0), timeline: TimelineId(0) });
        let has_timelines = tables.open_timelines().next().is_some()
            || !self.index.timelines_from(first, 1)?.is_empty();
        Ok(if is_enrolled {
            DiskPast::Enrolled
        } else if has_timelines {
            DiskPast::HasTimelines
        } else if has_catalog_mark || !tables.summary.witnessed.is_empty() {
            DiskPast::Witness
        } else {
            DiskPast::Blank
        })
    }

    pub fn note_enrolled(&self) -> Result<()> {
        if !self.disk.has(NAME)? {
            self.disk.create(NAME)?.sync()?;
            self.disk.sync_names()?;
        }
        Ok(())
    }

    /// The disk's object under `removal` must be durable.
    pub fn note_rejoined(&self, removal: Removal) -> Result<()> {
        let name = |Removal(number)| format!("{REJOINED}{number}");
        match last_removal(&*self.disk)? {
            Some(last) if last == removal => {}
            Some(last) => self.disk.rename(&name(last), &name(removal))?,
            None => self.disk.create(&name(removal))?.sync()?,
        }
        Ok(self.disk.sync_names()?)
    }
}

fn last_removal(disk: &dyn Disk) -> Result<Option<Removal>> {
    let number = |name: &String| name.strip_prefix(REJOINED)?.parse().ok();
    Ok(disk.names()?.iter().find_map(number).map(Removal))
}
