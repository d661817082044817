//! Nodes. Whether one is alive is not stored: each controller hears that for itself.

use serde::{Deserialize, Serialize};
use silt_api::Timestamp;
use silt_base::{BootId, ClusterVersion, Incarnation, Member, MountedPath, NodeName};
use silt_consensus::enrolment::Removal;
use silt_wire::Role;
use silt_wire::protocol::control::Heartbeat;

use super::{Key, Row};

/// Written when a node starts, and when an operator drains it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    pub name: NodeName,
    pub role: Role,
    pub address: String,
    pub public_address: Option<String>,
    pub zone: Option<String>,
    /// The last disk with which an acceptor was ready to vote.
    pub incarnation: Option<Incarnation>,
    pub boot: BootId,
    pub booted_at: Timestamp,
    pub is_draining: bool,
    /// Zero if the node has not been heard since the cluster had no version.
    #[serde(default)]
    pub newest_cluster_version: ClusterVersion,
}

impl Node {
    pub fn at(name: NodeName) -> Key<Self> {
        Key::new(name)
    }

    /// The row after `heartbeat`, given the row before.
    pub fn heard(before: Option<&Self>, heartbeat: &Heartbeat, now: Timestamp) -> Self {
        let said = Self {
            name: heartbeat.name,
            role: heartbeat.role,
            address: heartbeat.address.clone(),
            public_address: heartbeat.status.public_address.clone(),
            zone: heartbeat.zone.clone(),
            incarnation: heartbeat
                .status
                .incarnation
                .filter(|_| !heartbeat.status.is_disk_unregistered),
            boot: heartbeat.boot,
            booted_at: now,
            is_draining: false,
            newest_cluster_version: *heartbeat.cluster_versions.end(),
        };
        said.over(before)
    }

    /// This row, with what a node does not say of itself taken from `before`.
    pub fn over(self, before: Option<&Self>) -> Self {
        let Some(before) = before else { return self };
        Self {
            public_address: self.public_address.or_else(|| before.public_address.clone()),
            incarnation: self.incarnation.or(before.incarnation),
            booted_at: if self.boot == before.boot { before.booted_at } else { self.booted_at },
            is_draining: before.is_draining,
            ..self
        }
    }

    pub fn member(&self) -> Option<Member> {
        Some(Member { node: self.name, incarnation: self.incarnation? })
    }
}

impl Row for Node {
    const TABLE: &str = "node";

    fn key(&self) -> Key<Self> {
        Self::at(self.name)
    }
}

/// The furthest that an acceptor's disk is known to have come, which exposes an old copy of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiskWatermark {
    pub member: Member,
    pub sequence: u64,
}

impl DiskWatermark {
    pub fn at(member: Member) -> Key<Self> {
        Key::new(format_args!("{}/{}", member.node, member.incarnation))
    }
}

impl Row for DiskWatermark {
    const TABLE: &str = "mark";

    fn key(&self) -> Key<Self> {
        Self::at(self.member)
    }
}

/// The last removal of an acceptor's disk that was not retired. See [`silt_consensus::enrolment`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RemovedDisk {
    pub member: Member,
    pub removal: Removal,
    /// Whether the disk has rejoined since. Object storage has its new enrolment by then.
    pub is_back: bool,
}

impl RemovedDisk {
    pub fn new(member: Member) -> Self {
        Self { member, removal: Removal(rand::random()), is_back: false }
    }

    pub fn at(member: Member) -> Key<Self> {
        Key::new(format_args!("{}/{}", member.node, member.incarnation))
    }
}

impl Row for RemovedDisk {
    const TABLE: &str = "removed-disk";

    fn key(&self) -> Key<Self> {
        Self::at(self.member)
    }
}

/// That of an acceptor's last orderly stop. See [`silt_consensus::Ticket`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    pub member: Member,
    /// Only grows, for one member.
    pub number: u64,
    pub spent_by: Option<BootId>,
}

impl Ticket {
    pub fn at(node: NodeName) -> Key<Self> {
        Key::new(node)
    }
}

impl Row for Ticket {
    const TABLE: &str = "ticket";

    fn key(&self) -> Key<Self> {
        Self::at(self.member.node)
    }
}

/// An acceptor's latest disk, and where that lies on its machine.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Volume {
    pub member: Member,
    pub directory: MountedPath,
}

impl Volume {
    pub fn at(node: NodeName) -> Key<Self> {
        Key::new(node)
    }
}

impl Row for Volume {
    const TABLE: &str = "volume";

    fn key(&self) -> Key<Self> {
        Self::at(self.member.node)
    }
}

/// An acceptor's disk that replaces a lost one for good, as an operator's rescue has shown.
///
/// Deleted when its node moves on to another disk: it may have been a stand-in after all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AcceptedDisk {
    pub member: Member,
}

impl AcceptedDisk {
    pub fn at(member: Member) -> Key<Self> {
        Key::new(format_args!("{}/{}", member.node, member.incarnation))
    }
}

impl Row for AcceptedDisk {
    const TABLE: &str = "accepted-disk";

    fn key(&self) -> Key<Self> {
        Self::at(self.member)
    }
}

/// An operator's word that one run of a compute host has ended for good.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EndedBoot {
    pub host: NodeName,
    pub boot: BootId,
}

impl EndedBoot {
    pub fn at(host: NodeName, boot: BootId) -> Key<Self> {
        Key::new(format_args!("{host}/{boot}"))
    }
}

impl Row for EndedBoot {
    const TABLE: &str = "ended-boot";

    fn key(&self) -> Key<Self> {
        Self::at(self.host, self.boot)
    }
}
