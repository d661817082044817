//! Snapshots of the catalog in object storage: the leading controller takes them, and an operator
//! restores one when the catalog is lost.
//!
//! A snapshot holds rows as opaque bytes. No row holds a secret: passwords and tokens derive from
//! the controllers' key. So it is not encrypted, and a lost key does not make it unreadable.

mod format;
mod restore;
mod retention;
mod taker;

use std::fmt;
use std::time::Duration;

use object_store::path::Path;
use silt_api::Timestamp;
use silt_base::Result;
use silt_objects::{Objects, newest_first};

pub use self::restore::{Restored, restore};
pub use self::taker::SnapshotTaker;

const FOLDER: &str = "catalog-snapshots";

/// What a snapshot's name says of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Snapshot {
    /// It has every change up to this edition of the catalog.
    pub edition: u64,
    /// Since 1970, by the controller's clock.
    seconds: u64,
    /// The last edition that had been given up by then, or zero. Each loss begins a new history.
    lost_edition: u64,
}

impl Snapshot {
    pub fn taken_at(self) -> Timestamp {
        Timestamp(0) + Duration::from_secs(self.seconds)
    }

    fn path(self) -> Path {
        Path::from(FOLDER).join(newest_first::name(&[self.edition, self.seconds], self))
    }

    fn parse(path: &Path) -> Option<Self> {
        let mut numbers = newest_first::label(path).splitn(3, '-').map(|it| it.parse().ok());
        let mut next = || numbers.next().flatten();
        Some(Self { edition: next()?, seconds: next()?, lost_edition: next()? })
    }
}

impl fmt::Display for Snapshot {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}-{}", self.edition, self.seconds, self.lost_edition)
    }
}

/// The stored snapshots, newest first. Editions order them, so a wrong clock does not.
pub async fn list(objects: &Objects) -> Result<Vec<Snapshot>> {
    let paths = silt_objects::list(objects, &FOLDER.into()).await?;
    let mut snapshots = Vec::from_iter(paths.iter().filter_map(Snapshot::parse));
    snapshots.sort_unstable_by(|one, other| other.cmp(one));
    Ok(snapshots)
}
