//! What nodes ask of a controller. Every call is idempotent, so any controller may be asked again.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use silt_base::{
    BootId, ClusterVersion, ComputeId, Error, FairShare, Generation, Incarnation, Lineage, Lsn,
    Member, Membership, MountedPath, NodeName, Place, PostgresVersion, Result, Shard, TenantId,
    TimelineId, checksum,
};
use silt_consensus::enrolment::{DiskPast, Removal};

use super::compute::ServerLog;
use super::pages::Routes;
use crate::drain::Drain;
use crate::health::Symptom;
use crate::{ComputeMode, NodeEntry, Protocol, Role, Token};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub name: NodeName,
    pub role: Role,
    pub address: String,
    pub zone: Option<String>,
    /// Differs for each run of the process.
    pub boot: BootId,
    /// That of the node's program, such as `0.4.0`. It is only for people: release 0.3 says `0.2.0`.
    pub release: String,
    /// The versions of a cluster in which the node can run.
    pub cluster_versions: RangeInclusive<ClusterVersion>,
    /// False while the node is starting.
    pub is_serving: bool,
    pub status: NodeStatus,
}

impl Heartbeat {
    pub const INTERVAL: Duration = Duration::from_millis(500);
}

/// The part of a heartbeat that the role fills in.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeStatus {
    /// An acceptor's disk, once it may vote with it.
    pub incarnation: Option<Incarnation>,
    /// That disk may yet turn out to stand in for a volume, so controllers take no note of it.
    pub is_disk_unregistered: bool,
    /// The node drains, and will then stop.
    pub is_leaving: bool,
    /// Where users reach a gateway or a controller, as `host:port`.
    pub public_address: Option<String>,
    /// A gateway shows users an operator's certificate, and not the cluster's.
    pub has_public_certificate: bool,
    /// How much the node carries, in its role's own unit: computes, or timelines in memory.
    pub load: u64,
    /// The most that it will carry, if there is a limit.
    pub capacity: Option<u64>,
    /// How busy the processors of the node's machine have been in the last few seconds.
    pub busy_percent: u8,
    /// How much of that busy time a hypervisor has given to other guests.
    #[serde(default)]
    pub stolen_percent: u8,
    /// The tenants that each make a large part of a page server's reads.
    pub popular: Vec<TenantId>,
    /// Figures for operators, such as `disk_bytes` or `ingest_lag_bytes`.
    pub figures: BTreeMap<String, u64>,
    /// The few timelines of which an acceptor holds the most log, for operators.
    pub largest_logs: Vec<LogReport>,
    /// The peers for want of which a suspect acceptor has lately not counted for some timeline.
    pub awaited: Vec<Member>,
    /// The node's checks that fail or hang. No role fills this in.
    pub symptoms: Vec<Symptom>,
    /// What confines a compute host's computes, and its gaps.
    pub protection: Option<String>,
    /// Those that a compute host can run.
    #[serde(default)]
    pub postgres_versions: Vec<PostgresVersion>,
    /// The node's `--machine`. No role fills this in.
    pub machine: Option<String>,
    /// Whether the network between the node and most controllers is slow. No role fills this in.
    #[serde(default)]
    pub is_distant: bool,
    /// How many of the last few probes of its disk were slow. No role fills this in.
    #[serde(default)]
    pub slow_flushes: u8,
}

/// A controller's answer to a heartbeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeartbeatReply {
    /// The list of nodes, unless the node has it already.
    pub directory: Option<DirectoryNews>,
    /// What the cluster's object storage is marked with, once the controller has checked that.
    pub cluster_id: Option<u128>,
    /// Once the controller has read it.
    pub cluster_version: Option<ClusterVersion>,
    /// Whether the controller itself can do its work. Calls go to one that can.
    pub is_controller_fit: bool,
    /// Whether the controller keeps new work from the node: it is unhealthy, or a draining gateway.
    pub is_taken_out: bool,
    pub drain: Drain,
    /// The versions of Postgres for which a host would have no successor.
    #[serde(default)]
    pub unmatched_versions: Vec<PostgresVersion>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DirectoryNews {
    /// Changes whenever the rest does.
    pub digest: u32,
    pub nodes: Vec<(NodeName, NodeEntry)>,
    /// Those of the acceptors that have one.
    #[serde(default)]
    pub zones: BTreeMap<NodeName, String>,
}

/// An acceptor's account of one timeline that needs attention.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogReport {
    pub tenant: TenantId,
    pub timeline: TimelineId,
    pub trimmed: Lsn,
    pub committed: Lsn,
    pub flushed: Lsn,
    /// The log is old or large enough that page servers should upload it.
    pub wants_upload: bool,
}

impl LogReport {
    pub fn bytes(&self) -> u64 {
        self.flushed.since(self.trimmed)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LogAdvice {
    /// Every shard has confirmed an upload up to `uploaded`, so the log before it may go.
    Keep { uploaded: Lsn, membership: Membership },
    /// The catalog does not know the log. It may go once another member says that it was deleted.
    Unknown,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ComputeAdvice {
    Continue {
        routes: Routes,
    },
    /// The catalog no longer knows this compute, so its lease has ended.
    Stop,
}

/// The user name in a Silt URL: `role.tenant.branch`, then `~position` if it is read-only.
///
/// The branch rides in the user name because every driver passes that on unchanged, and because
/// it then survives `\connect` to another database.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Login {
    pub role: String,
    pub tenant: String,
    pub branch: String,
    #[serde(rename = "at", default, with = "crate::mode::as_optional_lsn")]
    pub mode: ComputeMode,
}

impl Login {
    /// Owns the tenant's database, and is no superuser.
    pub const OWNER_ROLE: &str = "app";
    /// The superuser, for operators.
    pub const ADMIN_ROLE: &str = "admin";
    /// After a user name, this asks for no session, but only that a draining gateway waits for the client.
    pub const HOLD_SUFFIX: &str = "~hold";

    /// The value, if this word of a client's `options` sets `silt.branch`. Postgres accepts any
    /// setting with a dot in its name, so that one is passed on with the others.
    pub fn branch_in_option(word: &str) -> Option<&str> {
        ["", "-c", "--"]
            .iter()
            .find_map(|flag| word.strip_prefix(flag)?.strip_prefix("silt.branch="))
    }

    /// `branch` ends in `~` and an LSN if the login is read-only. `None` if that is malformed.
    pub fn from_names(role: &str, tenant: &str, branch: &str) -> Option<Self> {
        let (branch, at) = match branch.split_once('~') {
            Some((branch, at)) => (branch, Some(Lsn(u64::from_str_radix(at, 16).ok()?))),
            None => (branch, None),
        };
        Some(Self {
            role: role.into(),
            tenant: tenant.into(),
            branch: branch.into(),
            mode: ComputeMode::at(at),
        })
    }

    /// Whether it opens `main` for writing.
    pub fn is_to_first_branch(&self) -> bool {
        self.branch == "main" && self.mode == ComputeMode::Writer
    }

    /// A place in a pool that tenants share. One fork cannot shut out its tenant's other forks, nor
    /// can all of them shut out `main`.
    pub fn take_place(&self, pool: &FairShare<String>) -> Option<Place<String>> {
        let (tenant, branch) = (self.tenant.clone(), checksum(self.branch.as_bytes()));
        match self.is_to_first_branch() {
            true => pool.take_for_part(tenant, [0]),
            false => pool.take_for_part(tenant, [1, branch.into()]),
        }
    }
}

impl fmt::Display for Login {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}.{}", self.role, self.tenant, self.branch)?;
        match self.mode {
            ComputeMode::Writer => Ok(()),
            ComputeMode::ReadAt(at) => write!(formatter, "~{:016X}", at.0),
        }
    }
}

impl FromStr for Login {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parsed = || {
            let mut names = text.splitn(3, '.');
            Self::from_names(names.next()?, names.next()?, names.next()?)
        };
        parsed().ok_or_else(|| {
            Error::invalid(
                "the user name must be role.tenant.branch, as `silt url` prints it, unless \
                 `options` has -c silt.branch=tenant/branch",
            )
        })
    }
}

/// What a gateway checks a login against.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Password(pub String);

/// Where a running compute is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    pub host: NodeName,
    pub compute: ComputeId,
    /// If so, its clients would not go on elsewhere once their sessions were ended.
    #[serde(rename = "is_disposable")]
    pub is_for_a_run: bool,
}

/// What a gateway needs for a login, as of one moment.
#[derive(Clone, Serialize, Deserialize)]
pub struct Lookup {
    pub password: Password,
    /// The compute, if one runs or is starting. A change of the password stops and fences it, so a
    /// client that proves `password` may be attached to it without asking again.
    pub placement: Option<Placement>,
    /// How often the branch was told to stop.
    pub stops: Option<u32>,
    /// `app` may not log in while it is a superuser.
    #[serde(default)]
    pub is_app_ordinary: bool,
}

/// What a shard's owner has put in object storage for one timeline.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Upload {
    /// How far its manifest goes, if log is to be trimmed on it, or else zero.
    pub reaches: Lsn,
    /// What ingest has stored since the last report.
    pub new_bytes: u64,
}

crate::service! {
    Protocol { role: Role::Controller, number: 0 };

    /// From every node. `known_directory` is the digest of the list of nodes that it has.
    fn heartbeat(heartbeat: Heartbeat, known_directory: Option<u32>) -> HeartbeatReply;

    /// From an acceptor. Raises the catalog's record of how far the journal of `member` has come,
    /// and returns the record before. Zero only asks. Unless `is_durable`, only the controller's
    /// memory is raised and asked. The record of a disk that was removed is `u64::MAX`.
    fn mark_disk(member: Member, sequence: u64, is_durable: bool) -> u64;

    /// From an acceptor that has given its last reply. Replaces any earlier ticket of that node.
    fn leave_ticket(member: Member, number: u64) -> ();

    /// From a starting acceptor: whether `boot` is the first to show that ticket. A process that
    /// carries on from the last one shows it under that one's name.
    fn spend_ticket(member: Member, number: u64, boot: BootId) -> bool;

    /// From an acceptor. Returns advice for each report, in order.
    fn report_logs(member: Member, reports: Vec<LogReport>) -> Vec<LogAdvice>;

    /// From a node that finds a timeline's membership stale.
    fn membership(tenant: TenantId, timeline: TimelineId) -> Option<Membership>;

    /// From a page server: a new generation, or `Superseded` if the shard is another's.
    fn claim_shard(node: NodeName, tenant: TenantId, shard: Shard) -> Generation;

    /// From a page server that has uploaded a manifest. Fails with `Superseded`
    /// unless `generation` is still the newest, and with `NotFound` if the timeline is gone.
    /// Returns the furthest upload that was ever confirmed, so zero only asks.
    fn confirm_upload(
        tenant: TenantId,
        shard: Shard,
        generation: Generation,
        timeline: TimelineId,
        upload: Upload,
    ) -> Lsn;

    /// From a compute host: the timeline's writer has logged a change to an unlogged relation.
    fn note_unlogged_change(tenant: TenantId, timeline: TimelineId) -> ();

    /// From a compute host: all that it runs, and those that ended since its last report. Returns
    /// advice for each that runs, in order. Of those that ended, the `lossy` have lost unlogged data.
    fn report_computes(
        host: NodeName,
        boot: BootId,
        running: Vec<ComputeId>,
        ended: Vec<ComputeId>,
        lossy: Option<Vec<ComputeId>>,
    ) -> Vec<ComputeAdvice>;

    /// From a compute host: succeeds once `compute` is the timeline's writer, and no old copy of the
    /// catalog can undo that timeline.
    fn confirm_writer(tenant: TenantId, timeline: TimelineId, compute: ComputeId) -> ();

    /// From a compute host: a compute's credentials, issued anew. Fails with `NotFound` if its
    /// timeline was deleted.
    fn renew_credentials(old: Token) -> Token;

    /// From a gateway: the admin password for the admin role, and the branch's own for any other.
    /// A read-only login has those of its position.
    fn password(login: Login) -> Lookup;

    /// From a gateway: the compute for `login`, started if need be. Fails with `Denied` unless
    /// `proven` is still the password. The call may be served long after its client has gone, so it
    /// starts none and fails with `Superseded` if the branch's `stops` are no longer those of the look-up.
    fn wake(gateway: NodeName, login: Login, proven: Password, stops: Option<u32>) -> Placement;

    /// From a gateway: the host's word that the compute is over, in case no controller hears that host.
    fn note_over(placement: Placement) -> ();

    /// With a controller's credentials: what it takes to call a branch's storage nodes directly.
    fn locate(tenant: String, branch: String) -> (Arc<Lineage>, Routes);

    /// From an acceptor, before this disk may be given WAL. Records where the disk lies, or
    /// returns the mount point of the node's volume if that is missing.
    fn register_disk(member: Member, directory: MountedPath) -> Option<PathBuf>;

    /// From a compute host: stores a writer's log, unless its timeline has ended.
    fn save_server_log(tenant: TenantId, timeline: TimelineId, log: ServerLog) -> ();

    /// From a starting acceptor: whether its disk is of the cluster's present history, and not of one
    /// that a restore has undone. It records nothing.
    fn judge_disk(member: Member, past: DiskPast, rejoined_after: Option<Removal>) -> bool;

    /// From an acceptor whose disk is of the present history: enrols that anew if it has been removed,
    /// and returns its last removal.
    fn readmit_disk(member: Member) -> Option<Removal>;
}
