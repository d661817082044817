//! The rows about the whole cluster.

use serde::{Deserialize, Serialize};
use silt_base::{NodeName, PostgresVersion};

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

/// The making of one edition.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Raise {
    pub edition: u64,
    /// The start of the controller that made it.
    pub start: u64,
    /// Counts that controller's attempts, since it may never learn that one was committed.
    pub attempt: u64,
}

/// Tells the catalog from another that has made the same editions. Each raise is here before it is
/// in object storage.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Raises {
    /// Editions before this are settled: a later one is in object storage, or they were given up.
    since: u64,
    /// The last raise of each controller that has made an edition from `since` on.
    last: Vec<Raise>,
}

impl Raises {
    pub fn since(since: u64) -> Self {
        Self { since, last: Vec::new() }
    }

    pub fn has_settled(&self, raise: &Raise) -> bool {
        raise.edition < self.since
    }

    /// Whether `raise` was made on another catalog.
    pub fn lacks(&self, raise: &Raise) -> bool {
        let covers = |last: &Raise| last.start == raise.start && last.attempt >= raise.attempt;
        !self.has_settled(raise) && !self.last.iter().any(covers)
    }

    /// `copied` is an edition of this catalog that is in object storage.
    pub fn add(&mut self, raise: Raise, copied: u64) {
        self.since = self.since.max(copied);
        self.last.retain(|last| last.start != raise.start && last.edition >= self.since);
        self.last.push(raise);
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
