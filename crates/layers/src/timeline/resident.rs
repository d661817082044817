//! Tells [residency](crate::residency) of a timeline's uses and of changes to its layers.

use std::time::Duration;

use tokio::time::Instant;

use super::{Core, Timeline};
use crate::residency::{Listing, Use};

/// How often reads renew a timeline's residency.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(10);

impl Timeline {
    /// Has the stored layers of this timeline and its ancestors downloaded to the disk cache, and
    /// kept there until they are unused for [`crate::Options::resident_for`], if there is room.
    pub fn make_resident(&self) {
        self.core.note_use(Use::Start);
    }

    /// As [`Self::make_resident`], but only if that was called for some timeline of the shard. So a
    /// read that strays to another server downloads no shard. It is cheap enough for every read.
    pub fn stay_resident(&self) {
        let mut renewed = self.core.residency_renewed.lock();
        if renewed.is_none_or(|last| last.elapsed() >= RENEWAL_INTERVAL) {
            *renewed = Some(Instant::now());
            drop(renewed);
            self.core.note_use(Use::Read);
        }
    }
}

impl Core {
    fn note_use(&self, usage: Use) {
        let lineage = std::iter::successors(Some(self), |core| core.parent.as_deref());
        let homes = lineage.map(|core| (core.home, core.listing()));
        self.shared.residency.note_use((self.tenant(), self.shard()), usage, homes);
    }

    /// The caller must not hold the snapshot's lock.
    pub(super) fn note_stored_layers(&self) {
        self.shared.residency.note_change(self.home, || self.listing());
    }

    pub fn listing(&self) -> Listing {
        let snapshot = self.snapshot();
        Listing::new(&snapshot.stored, snapshot.manifest, snapshot.ownership.is_some())
    }
}
