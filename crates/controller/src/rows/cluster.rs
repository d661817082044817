//! The rows about the whole cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use silt_api::Timestamp;
use silt_base::{Generation, MajorVersion, Member, TenantId};

use super::{Image, Key, Row, Timeline};

/// Too much only costs a question to acceptors.
const CLOCK_SKEW_MAX: Duration = Duration::from_secs(24 * 3600);

/// Also kept in object storage, so that a new catalog is never used with old data.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClusterId(pub u128);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cluster {
    pub id: ClusterId,
    /// The empty image that Silt 0.1 made.
    first_image: Option<Image>,
    #[serde(deserialize_with = "silt_base::appended_field")]
    later_images: Option<BTreeMap<MajorVersion, Image>>,
}

impl Cluster {
    pub fn new(id: ClusterId) -> Self {
        Self { id, first_image: None, later_images: None }
    }

    /// What new tenants fork from, for each version of Postgres that has been asked for.
    pub fn empty_images(&self) -> BTreeMap<MajorVersion, Image> {
        let mut images = self.later_images.clone().unwrap_or_default();
        images.extend(self.first_image.map(|image| (MajorVersion::UNRECORDED, image)));
        images
    }

    /// There must be none of that version yet.
    pub fn add_empty_image(&mut self, postgres: MajorVersion, image: Image) {
        assert!(!self.empty_images().contains_key(&postgres));
        self.later_images.get_or_insert_default().insert(postgres, image);
    }
}

impl Row for Cluster {
    const TABLE: &str = "cluster";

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

/// The last time that the catalog was lost, and an older one took its place.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CatalogLoss {
    pub at: Timestamp,
    /// Above every generation, of a shard or a membership, that the lost catalog gave out.
    pub generation: Generation,
    /// The disks that were in use then. A timeline whose members are unknown may have WAL on any
    /// of them, even after its node is removed or has another disk.
    pub acceptors: BTreeSet<Member>,
}

impl CatalogLoss {
    /// Whether the lost catalog may have had a later membership for the timeline.
    pub fn casts_doubt_on(&self, timeline: &Timeline) -> bool {
        let is_old = timeline.membership.as_ref().is_some_and(|it| it.generation < self.generation);
        let is_made_since = timeline.created_at > Some(self.at + CLOCK_SKEW_MAX);
        timeline.has_unknown_members() || is_old && !is_made_since
    }
}

impl Row for CatalogLoss {
    const TABLE: &str = "catalog-loss";

    fn key(&self) -> Key<Self> {
        Key::all()
    }
}

/// How far the scrub of all tenants has come.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ScrubPass {
    pub began: Timestamp,
    /// The last tenant that is done, in the order of ids.
    pub after: Option<TenantId>,
}

impl Row for ScrubPass {
    const TABLE: &str = "scrub-pass";

    fn key(&self) -> Key<Self> {
        Key::all()
    }
}

/// The tenant's last scrub found damage that it could not repair.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Damage {
    pub tenant: TenantId,
}

impl Row for Damage {
    const TABLE: &str = "damage";

    fn key(&self) -> Key<Self> {
        Key::new(self.tenant)
    }
}
