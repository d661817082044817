//! The rows about the whole cluster.

use serde::{Deserialize, Serialize};
use silt_api::Timestamp;
use silt_base::{NodeName, PostgresVersion};
pub use silt_consensus::witness::{Appointment, Raise, Raises};

use super::{Image, Key, Row};

/// Also kept in object storage, so that a new catalog is never used with old data.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClusterId(pub u128);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cluster {
    pub id: ClusterId,
    /// What new tenants fork from, unless they need an [`EmptyImage`]. Its version never changes.
    pub empty_image: Option<Image>,
    /// The [`EMPTY_IMAGE_REVISION`] that made it.
    pub empty_image_revision: u32,
}

/// Rises when new tenants must no longer fork from an image that was made before. Such an image
/// stays, for the tenants that did.
const EMPTY_IMAGE_REVISION: u32 = 1;

impl Cluster {
    pub fn new(id: ClusterId, empty_image: Option<Image>) -> Self {
        Self { id, empty_image, empty_image_revision: EMPTY_IMAGE_REVISION }
    }

    pub fn current_image(&self) -> Option<Image> {
        self.empty_image.filter(|_| self.empty_image_revision >= EMPTY_IMAGE_REVISION)
    }
}

impl Row for Cluster {
    const TABLE: &str = "cluster";

    fn key(&self) -> Key<Self> {
        Key::all()
    }
}

/// What new tenants of one version of Postgres and one locale fork from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EmptyImage {
    image: Image,
    icu_locale: Option<String>,
    /// The [`EMPTY_IMAGE_REVISION`] that made it.
    revision: u32,
}

impl EmptyImage {
    pub fn new(image: Image, icu_locale: Option<&str>) -> Self {
        Self { image, icu_locale: icu_locale.map(Into::into), revision: EMPTY_IMAGE_REVISION }
    }

    pub fn at(version: PostgresVersion, icu_locale: Option<&str>) -> Key<Self> {
        Key::new(format_args!("{version}/{}", icu_locale.unwrap_or_default()))
    }

    pub fn current_image(&self) -> Option<Image> {
        (self.revision >= EMPTY_IMAGE_REVISION).then_some(self.image)
    }
}

impl Row for EmptyImage {
    const TABLE: &str = "empty-image";

    fn key(&self) -> Key<Self> {
        Self::at(self.image.postgres, self.icu_locale.as_deref())
    }
}

/// The controller that made the cluster's row. No other marks object storage as the cluster's.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Founder(pub NodeName);

impl Row for Founder {
    const TABLE: &str = "founder";

    fn key(&self) -> Key<Self> {
        Key::all()
    }
}

/// Rises soon after every change to the catalog, and so tells it from an old copy of itself.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Edition(pub u64);

impl Row for Edition {
    const TABLE: &str = "edition";

    fn key(&self) -> Key<Self> {
        Key::all()
    }
}

/// Asks other controllers to hold their raises back until this one has made its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RaiseTurn {
    /// That of the controller, as in its raises.
    pub start: u64,
    /// Tells it from the same controller's next turn.
    pub id: u64,
}

impl Row for RaiseTurn {
    const TABLE: &str = "raise-turn";

    fn key(&self) -> Key<Self> {
        Key::all()
    }
}

impl Row for Appointment {
    const TABLE: &str = "witnesses";

    fn key(&self) -> Key<Self> {
        Key::all()
    }
}

impl Row for Raises {
    const TABLE: &str = "raises";

    fn key(&self) -> Key<Self> {
        Key::all()
    }
}

/// The last edition that an operator gave up. A catalog with this row may lack live timelines.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LostEdition(pub u64);

impl Row for LostEdition {
    const TABLE: &str = "lost-edition";

    fn key(&self) -> Key<Self> {
        Key::all()
    }
}

/// Marks a catalog that a restore has not finished filling, and names that restore.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Restoring(pub u64);

impl Row for Restoring {
    const TABLE: &str = "restoring";

    fn key(&self) -> Key<Self> {
        Key::all()
    }
}

/// Marks a catalog that was filled from the snapshot of this edition, until it is vouched for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct UnvouchedRestore(pub u64);

impl Row for UnvouchedRestore {
    const TABLE: &str = "unvouched-restore";

    fn key(&self) -> Key<Self> {
        Key::all()
    }
}

/// Keeps all data that a lost catalog may need, until an operator releases it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DeletionHold {
    /// The edition that was given up.
    pub lost: u64,
    /// The latest `created_at` of the timelines that the lost catalog knew too.
    pub newest_timeline: Option<Timestamp>,
}

impl DeletionHold {
    /// A lost catalog needs no timeline that was made after it.
    pub fn covers(&self, timeline: &super::Timeline) -> bool {
        timeline.created_at <= self.newest_timeline
    }
}

impl Row for DeletionHold {
    const TABLE: &str = "deletion-hold";

    fn key(&self) -> Key<Self> {
        Key::all()
    }
}
