//! Where a timeline comes from, and how much of its past is kept.

use serde::{Deserialize, Serialize};

use crate::{ImageId, Lsn, Membership, PostgresVersion, TenantId, TimelineId};

/// What storage needs to know of one timeline.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelineSpec {
    pub id: TimelineId,
    /// Where it forks from its parent, and where its own log begins: always a record's end.
    pub start: Lsn,
    /// Its acceptors as last known. `None` until its first writer, so it then has no log.
    pub membership: Option<Membership>,
}

/// All that is needed to read a timeline without asking the catalog.
///
/// Only the memberships ever change, and a stale one costs time, never a right answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    pub tenant: TenantId,
    pub shard_count: u8,
    pub timeline: TimelineSpec,
    /// The parent first. Starts never increase along the list.
    pub ancestors: Vec<TimelineSpec>,
    /// What the eldest timeline forks from. The image's position is that timeline's start.
    pub image: ImageId,
    /// Says how to decode the WAL.
    pub postgres: PostgresVersion,
}

impl Lineage {
    /// The timeline itself, then its ancestors.
    pub fn chain(&self) -> impl Iterator<Item = &TimelineSpec> {
        std::iter::once(&self.timeline).chain(&self.ancestors)
    }

    /// The LSN of the image, where the eldest timeline begins.
    pub fn image_lsn(&self) -> Lsn {
        self.ancestors.last().unwrap_or(&self.timeline).start
    }

    /// The timeline that wrote the last log before `at`, unless that is the image.
    pub fn writer_before(&self, at: Lsn) -> Option<&TimelineSpec> {
        if self.timeline.start < at {
            return Some(&self.timeline);
        }
        self.ancestors.get(self.ancestors.partition_point(|ancestor| ancestor.start >= at))
    }
}

/// The positions of one timeline that someone can still read.
///
/// The catalog only ever shrinks this set, so acting on an old `Retention` keeps too much, never
/// too little.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// Every position from here on is kept. [`Lsn::MAX`] for a timeline that has lost its name.
    pub horizon: Lsn,
    /// Branch points and leases below the horizon, ascending.
    pub points: Vec<Lsn>,
}

impl Retention {
    pub fn keeps(&self, position: Lsn) -> bool {
        position >= self.horizon || self.points.binary_search(&position).is_ok()
    }
}
