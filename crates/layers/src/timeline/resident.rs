//! Tells [residency](crate::residency) of a timeline's uses and of changes to its layers.

use std::time::Duration;

use tokio::time::Instant;

use super::{Core, Timeline};
use crate::residency::{Listing, Use};
use crate::storage::Home;

/// How often reads renew a timeline's residency.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(10);

impl Timeline {
    /// Has the stored layers of this timeline and its ancestors downloaded to the disk cache, and
    /// kept there until they are unused for [`crate::Options::resident_for`], as far as there is room.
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
    pub(super) fn note_use(&self, usage: Use) {
        let lineage = std::iter::successors(Some(self), |core| core.parent.as_deref());
        let homes = lineage
            .skip_while(|core| core.is_unstored_fork())
            .map(|core| (core.home, core.listing()));
        self.shared.residency.note_use((self.tenant(), self.shard()), usage, homes);
    }

    /// Most are deleted before their first upload, which adds the others.
    fn is_unstored_fork(&self) -> bool {
        let (snapshot, parent) = (self.snapshot(), self.parent.as_ref().map(|it| it.home));
        matches!(parent, Some(Home::Timeline(_)))
            && snapshot.manifest.is_none()
            && snapshot.ownership.is_none()
    }

    /// The caller must not hold the snapshot's lock.
    pub(super) fn note_stored_layers(&self) {
        self.shared.residency.note_change(self.home, || self.listing());
    }

    pub fn listing(&self) -> Listing {
        let snapshot = self.snapshot();
        let mut listing =
            Listing::new(&snapshot.stored, snapshot.manifest, snapshot.ownership.is_some());
        listing.last_manifest = Some(self.last_manifest.clone());
        listing
    }
}
