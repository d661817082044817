//! Computes. A compute's row is its lease.

use serde::{Deserialize, Serialize};
use silt_api::Timestamp;
use silt_base::{BootId, ComputeId, NodeName, TimelineId};
use silt_wire::ComputeMode;
use silt_wire::protocol::control::Placement;

use super::{Key, LostReader, Pin, Row, TimelineRef};

/// A compute that may be running. While a writer's row exists, the timeline's horizon rises only
/// to a floor that its host has reported. A read-only compute holds a [`Pin`] instead.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Compute {
    pub id: ComputeId,
    pub host: NodeName,
    /// The run of the host's process that it was given to. It does not outlive that.
    pub host_boot: BootId,
    /// The timeline of the branch that it was started for.
    pub timeline: TimelineRef,
    /// What it shows if it is read-only. This may lie in an ancestor.
    pub pin: Option<Pin>,
    pub created_at: Timestamp,
    /// Whether it was started with a short-lived fork, as by `silt run`. To end it fails that run.
    #[serde(rename = "is_disposable", default, skip_serializing_if = "std::ops::Not::not")]
    pub is_for_a_run: bool,
}

impl Compute {
    pub fn at(host: NodeName, id: ComputeId) -> Key<Self> {
        Key::new(format_args!("{host}/{id}"))
    }

    pub fn on(host: NodeName) -> Key<Self> {
        Key::new(format_args!("{host}/"))
    }

    pub fn placement(&self) -> Placement {
        Placement { host: self.host, compute: self.id, is_for_a_run: self.is_for_a_run }
    }

    pub fn is_writer(&self) -> bool {
        self.mode() == ComputeMode::Writer
    }

    pub fn mode(&self) -> ComputeMode {
        ComputeMode::at(self.pin.map(|pin| pin.position))
    }
}

impl Row for Compute {
    const TABLE: &str = "compute";

    fn key(&self) -> Key<Self> {
        Self::at(self.host, self.id)
    }
}

/// The computes that write a timeline, or that show one position of it. All who wake it race for
/// this one row, so only one compute starts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Slot {
    pub timeline: TimelineId,
    #[serde(rename = "read_only_at", default, with = "silt_wire::mode::as_optional_lsn")]
    pub mode: ComputeMode,
    /// The one that takes connections.
    pub current: Option<Compute>,
    /// Writers that were taken over, and have not been seen to end.
    pub deposed: Vec<Compute>,
}

impl Slot {
    pub fn empty(timeline: TimelineId, mode: ComputeMode) -> Self {
        Self { timeline, mode, current: None, deposed: Vec::new() }
    }

    pub fn at(timeline: TimelineId, mode: ComputeMode) -> Key<Self> {
        match mode {
            ComputeMode::ReadAt(position) => {
                Key::new(format_args!("{timeline}/{:016x}", position.0))
            }
            ComputeMode::Writer => Key::new(format_args!("{timeline}/writer")),
        }
    }

    pub fn of_writers(timeline: TimelineId) -> Key<Self> {
        Self::at(timeline, ComputeMode::Writer)
    }

    pub fn of(timeline: TimelineId) -> Key<Self> {
        Key::new(format_args!("{timeline}/"))
    }

    pub fn computes(&self) -> impl Iterator<Item = &Compute> {
        self.current.iter().chain(&self.deposed)
    }
}

impl Row for Slot {
    const TABLE: &str = "slot";

    fn key(&self) -> Key<Self> {
        Self::at(self.timeline, self.mode)
    }
}

/// Read-only computes that may still run, although their branch was deleted or has left their
/// timeline. This outlasts the timeline's row, and goes once their hosts have answered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StrayReaders {
    /// The names in their URLs.
    pub tenant: String,
    pub branch: String,
    pub timeline: TimelineId,
    pub readers: Vec<LostReader>,
}

impl StrayReaders {
    pub fn of_tenant(tenant: &str) -> Key<Self> {
        Key::new(format_args!("{tenant}/"))
    }

    pub fn of_branch(tenant: &str, branch: &str) -> Key<Self> {
        Key::new(format_args!("{tenant}/{branch}/"))
    }
}

impl Row for StrayReaders {
    const TABLE: &str = "stray-readers";

    fn key(&self) -> Key<Self> {
        Key::new(format_args!("{}/{}/{}", self.tenant, self.branch, self.timeline))
    }
}
