//! What a compute host can be asked.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use silt_base::{ComputeId, Lineage, Lsn, NodeName, Result, TenantId, TimelineId, planted};

use super::control::Password;
use super::pages::Routes;
use crate::security::Verifier;
use crate::transport::handover::Ticket;
use crate::transport::{is_local, read_message, write_message};
use crate::{Access, Dialer, Protocol, Role, Stream, Token};

/// All that a host needs to run a compute without asking a controller again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ComputeSpec {
    pub id: ComputeId,
    /// The run of the host that its lease names. Any other refuses it, since that lease ends.
    pub host_boot: Option<silt_base::BootId>,
    /// `tenant/branch`, for people.
    pub label: String,
    /// A writer's timeline has a membership.
    pub lineage: Arc<Lineage>,
    pub access: Access,
    /// Forks give way first. The lineage cannot tell, since a restore forks a first branch too.
    pub is_fork: bool,
    /// A hint that the timeline has no WAL yet, so its first pages can be read during the election.
    pub is_first_writer: bool,
    /// Whether the tenant began as the empty database, whose pages a host caches once for all.
    pub has_shared_image: bool,
    pub routes: Routes,
    /// For each shard, a server to read from at first, because the owner is busy.
    pub stand_ins: Vec<Option<NodeName>>,
    /// The compute's own credentials, for acceptors and page servers.
    pub token: Token,
    pub branch: BranchSpec,
}

/// What `silt branch set` holds, by name. Names are in lower case.
pub type Settings = BTreeMap<String, String>;

/// The setting that gives a compute's memory. Forks do not inherit it.
pub const SIZE: &str = "size";
/// The setting that, when `on`, keeps a branch's writer running. Forks do not inherit it.
pub const KEEP_AWAKE: &str = "keep_awake";

/// What a compute takes from its branch rather than from its timeline.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BranchSpec {
    pub log_owner: LogOwner,
    /// The database that the branch's URLs name.
    pub database: String,
    pub settings: Settings,
    /// `app` is a superuser, so the tenant can run any code inside the sandbox.
    pub has_superuser: bool,
    /// That of the URL which leads to this compute, for connections from the compute to itself.
    pub password: Password,
}

/// Whose server log it is. The host keeps this, since the log outlives a deleted branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogOwner {
    /// Tells the branch from an earlier one of the same name.
    pub branch_id: u128,
    pub is_open_to_forks_only: bool,
}

/// One line of Postgres's server log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogLine {
    /// When the host read it. In one compute's log, each is at least a microsecond after the last.
    pub time: SystemTime,
    pub text: String,
}

/// Which lines of a log are wanted: the first `limit` after a time, or else the last `limit`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LogWindow {
    pub after: Option<SystemTime>,
    pub limit: usize,
}

impl LogWindow {
    /// Sorts `lines` by time, and drops those beyond the limit.
    pub fn trim<T>(self, lines: &mut Vec<T>, time: impl Fn(&T) -> SystemTime) {
        lines.sort_by_key(time);
        match self.after {
            Some(_) => lines.truncate(self.limit),
            None => drop(lines.drain(..lines.len().saturating_sub(self.limit))),
        }
    }
}

/// Where a compute's time has gone. Waits are added up over its processes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activity {
    /// From the request to start it until Postgres accepted connections.
    pub start: Duration,
    /// For pages and file sizes that Postgres could not read from the host's page cache.
    pub read_wait: Duration,
    /// Flushes of the WAL that waited for a quorum of acceptors.
    pub flushes: u64,
    pub flush_wait: Duration,
    pub wal_bytes: u64,
}

/// A timeline that will never run again.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct EndedTimeline {
    pub id: TimelineId,
    /// Descendants still read it, so its cached pages stay.
    pub is_read: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ComputeInfo {
    /// The postmaster's process id.
    pub pid: u32,
    /// The directory that holds every local file of this compute.
    pub dir: PathBuf,
    pub started_at: Lsn,
    pub floor: Lsn,
    pub scratch_bytes: u64,
    /// Pages read from page servers.
    pub pages_fetched: u64,
    /// Those of them that this compute had written, and had dropped from its scratch.
    pub pages_refetched: u64,
    pub is_fork: bool,
    /// How long it has had no session.
    pub idle_for: Duration,
    pub activity: Activity,
}

crate::service! {
    Protocol { role: Role::Compute, number: 0 };

    /// Returns once Postgres accepts connections. Asking again with the same id starts no other.
    fn start(spec: ComputeSpec) -> ComputeInfo;

    /// Returns once the compute can neither answer a client nor write WAL, which may be so already.
    fn stop(id: ComputeId, kill: bool) -> ();

    /// Kills the compute, unless it has started and so may have sessions. Says whether it did.
    fn withdraw(id: ComputeId) -> bool;

    /// Fails with `NotFound` if the compute is not running.
    fn inspect(id: ComputeId) -> ComputeInfo;

    /// Deletes what the host keeps between computes for timelines that will never run again.
    fn forget(ended: Vec<EndedTimeline>) -> ();

    /// Deletes the tenant's cached pages.
    fn evict(tenant: TenantId) -> ();

    /// Starts a read-only compute with the spec's settings, and ends it. Fails with `Invalid` if
    /// they are not allowed, or if Postgres refuses them.
    fn try_settings(spec: ComputeSpec) -> ();

    /// Gives a running compute new settings. Returns false if some take effect only at a start.
    fn configure(id: ComputeId, settings: Settings) -> bool;

    /// The server logs of running and recently ended computes that have this label.
    fn logs(tenant: TenantId, label: String, window: LogWindow) -> Vec<(LogOwner, Vec<LogLine>)>;

    /// The role's own password, if the role may log in with it now. Asking keeps no compute awake.
    fn own_password(id: ComputeId, role: String) -> Option<Verifier>;
}

/// A gateway's connection to one Postgres backend.
///
/// The gateway sends a [`ComputeId`] and a [`SessionRequest`], and the host answers with a
/// `Result<Option<Ticket>>`, which is `NotFound` if that compute is over. Without a ticket, the
/// stream then carries Postgres's own protocol, from the answer to the request's packet on.
///
/// With one, the gateway hands over a socket for the backend, and the host is out of the path of
/// every query. The stream then carries only the backend's cancel key, as one message, and the
/// session lasts until either end closes it.
pub const SESSION: Protocol = Protocol { role: Role::Compute, number: 1 };

/// What a gateway asks of a compute for one client.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SessionRequest {
    /// The startup packet, or a cancel request.
    pub packet: Vec<u8>,
    /// A role that must exist and be no superuser, because no operator's password opened it.
    pub ordinary_role: Option<String>,
    /// Set if that role's own password opened it. The role must still have this one.
    pub own_password: Option<Verifier>,
    /// Asks for a ticket. [`open_session`] clears it unless the host is on this machine.
    pub wants_ticket: bool,
}

/// A session that a host has admitted.
pub struct Session {
    pub stream: Stream,
    pub ticket: Option<Ticket>,
}

/// Takes one round trip if there is a spare connection. The inner result is the host's own answer.
pub async fn open_session(
    dialer: &Dialer,
    host: NodeName,
    compute: ComputeId,
    mut request: SessionRequest,
) -> Result<Result<Session>> {
    let mut stream = dialer.with_spares().dial(host, SESSION).await?;
    request.wants_ticket &= is_local(&stream) && !planted::is_on("host-seems-remote");
    write_message(&mut stream, &(compute, request)).await?;
    Ok(read_message::<Result<_>>(&mut stream).await?.map(|ticket| Session { stream, ticket }))
}
