//! Which timelines have several acceptors in one zone.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use silt_base::NodeName;

use super::{Key, Row, TimelineRef};

/// A timeline whose members are in fewer zones than there are members. It is written with the
/// membership, whether or not the cluster has more zones.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Crowded {
    /// How many zones they are in.
    pub zones: u32,
    pub timeline: TimelineRef,
}

impl Crowded {
    pub fn in_zones(zones: u32) -> Key<Self> {
        Key::new(format_args!("{zones}/"))
    }
}

impl Row for Crowded {
    const TABLE: &str = "crowded";

    fn key(&self) -> Key<Self> {
        Key::new(format_args!("{}/{}", self.zones, self.timeline))
    }
}

/// The acceptors' zones, as of which every timeline has the [`Crowded`] row that it should.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexedZones {
    pub zones: BTreeMap<NodeName, Option<String>>,
}

impl Row for IndexedZones {
    const TABLE: &str = "indexed-zones";

    fn key(&self) -> Key<Self> {
        Key::all()
    }
}
