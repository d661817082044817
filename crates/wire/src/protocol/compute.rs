//! What a compute host can be asked.

use std::fmt::Display;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use silt_base::timing::Timing;
use silt_base::waits::{self, On};
use silt_base::{
    BootId, ComputeId, Error, Lineage, Lsn, NodeName, Result, TenantId, Term, TimelineId, planted,
};

use super::pages::Routes;
use crate::term_port::Pass;
use crate::transport::handover::Ticket;
use crate::transport::{Outgoing, Tagged, Version, is_local, read_message, write_message};
use crate::{ComputeMode, Dialer, Protocol, Role, Stream, Token};

/// The figure in a host's heartbeat that says how much of its processors computes use that are no forks.
pub const PRIMARIES_BUSY_PERCENT: &str = "primaries_busy_percent";

/// For how long a compute answers on the strength of a quorum round, counted from when it asked.
/// So a deposed compute may answer for this long: a statement that is running, or a client that poses
/// as a forwarder and does not ask the acceptors.
pub const ROUND_AGE_MAX: Duration = Duration::from_millis(100);

/// All that a host needs to run a compute without asking a controller again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ComputeSpec {
    pub id: ComputeId,
    /// `tenant/branch`, for people.
    pub label: String,
    /// A writer's timeline has a membership.
    pub lineage: Arc<Lineage>,
    #[serde(rename = "access")]
    pub mode: ComputeMode,
    /// Forks give way first. The lineage cannot tell, since a restore forks a first branch too.
    pub is_fork: bool,
    /// A protected fork gives way after the others.
    pub is_protected: bool,
    /// Always false. Hosts of Silt 0.3 require the field.
    pub is_disposable: bool,
    /// `app` is to be a superuser, and the branch's ordinary password opens other superusers too.
    pub has_superuser: bool,
    /// `app` may not log in while it is a superuser.
    #[serde(default)]
    pub is_app_ordinary: bool,
    /// Always true. Without it, a host of Silt 0.3 would not keep the progress of replication origins.
    #[serde(default)]
    pub follows_origins: bool,
    /// Every node can read the record of a first change to an unlogged relation, and always will.
    #[serde(default)]
    pub logs_unlogged_changes: bool,
    /// Always zero. Hosts of Silt 0.3 require the field.
    pub released_claim: Term,
    /// Another host can be asked. One that is short of memory then answers `Conflict` soon, and
    /// displaces nobody.
    pub may_decline: bool,
    /// A hint that the timeline has no WAL yet, so its first pages can be read during the election.
    pub is_first_writer: bool,
    /// How far any shard had uploaded the timeline's own WAL, or zero. A writer starts no lower.
    #[serde(default)]
    pub uploaded: Lsn,
    /// An old catalog could still undo its branch, so it answers no session before `admit_clients`.
    pub awaits_announcement: bool,
    /// Silt 0.1 made the tenant, and may have left BRIN indexes that miss rows.
    pub is_from_0_1: bool,
    /// The run of the controller's process. None outlasts a restore from a backup, so a cache that
    /// has been checked against the WAL for one run needs no second check for it.
    pub controller_boot: BootId,
    pub routes: Routes,
    /// For each shard, a server to read from at first, because it is near or the owner is busy.
    pub stand_ins: Vec<Option<NodeName>>,
    /// The page servers on the host's machine. Only metrics depend on this.
    #[serde(default)]
    pub near_servers: Vec<NodeName>,
    /// The compute's own credentials, for acceptors and page servers.
    pub token: Token,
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
    #[serde(default)]
    pub timing: Box<Timing>,
    /// Whether a crash could empty an unlogged relation.
    #[serde(default)]
    pub has_unlogged_data: bool,
    /// How long its clean stop has made no progress. A host that never says gives up by itself.
    pub stop_stalled_for: Option<Duration>,
}

/// What a clean stop fails with if it has become a crash that empties unlogged tables.
pub fn unlogged_data_lost(cause: impl Display) -> Error {
    let loss = "the compute has stopped, but could not save its unlogged tables";
    Error::conflict(format_args!("{loss}: {cause}"))
}

/// How a host that is about to exit refuses a start.
pub fn host_is_stopping() -> Error {
    Error::busy("the compute host is stopping")
}

/// The end of what one compute's Postgres has logged. Object storage keeps these too, as JSON.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerLog {
    pub compute: ComputeId,
    /// In microseconds since 1970.
    pub started_at: u64,
    /// How many lines came before these, and were dropped for room.
    pub dropped: u64,
    pub lines: Vec<ServerLogLine>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerLogLine {
    /// In microseconds since 1970.
    pub time: u64,
    pub pid: Option<u32>,
    /// If not, only operators may read it.
    pub is_tenants: bool,
    pub text: String,
}

/// A backend's process id and then its secret, which a client quotes to cancel a statement.
pub type CancelKey = u64;

/// Names a forwarded session to its host. Only the session's forwarder knows it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionName {
    pub host: NodeName,
    pub compute: ComputeId,
    /// The same for all sessions of the compute, so that it still serves once a session has ended.
    pub secret: u128,
    pub number: u64,
}

impl SessionName {
    /// Whether one round of a host serves for both sessions.
    pub fn is_on_compute_of(&self, other: &Self) -> bool {
        (self.host, self.compute, self.secret) == (other.host, other.compute, other.secret)
    }
}

impl std::fmt::Debug for SessionName {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "a session of compute {} on {}", self.compute, self.host)
    }
}

/// What a forwarder needs in order to confirm the term of a session's compute.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Admission {
    pub name: SessionName,
    /// Without it, the backend sends no `Hold` until `confirm_session` tells it to.
    pub pass: Option<Pass>,
}

crate::service! {
    Protocol { role: Role::Compute, number: 0 };

    /// Returns once Postgres accepts connections. Asking again with the same id starts no other.
    fn start(spec: ComputeSpec) -> ComputeInfo;

    /// Begins the start of a new fork's writer whose lease is still being committed, and returns at
    /// once. It is elected only after `start`. Without that, `cancel_start` or a timeout ends it.
    fn start_early(spec: ComputeSpec) -> ();

    /// Returns once the compute can neither answer a client nor write WAL, which may be so already.
    /// Unless `kill` is set, it then fails with `Conflict` if the stop has lost unlogged data.
    fn stop(id: ComputeId, kill: bool) -> ();

    /// Begins a clean stop if the compute has no session. Returns whether it is stopping.
    fn stop_if_unused(id: ComputeId) -> bool;

    /// Fails with `NotFound` if the compute is not running.
    fn inspect(id: ComputeId) -> ComputeInfo;

    /// Returns once every commit that has returned is saved, those that did not wait for that too.
    fn save_commits(id: ComputeId) -> ();

    /// Deletes what the host keeps between computes for a timeline that will never run again.
    /// Its cached pages stay if it `is_read` through descendants.
    fn forget(timeline: TimelineId, is_read: bool) -> ();

    /// Deletes the tenant's cached pages.
    fn evict(tenant: TenantId) -> ();

    /// Kills every writer of the timeline, whether or not the catalog still knows it.
    fn kill_writers(timeline: TimelineId) -> ();

    /// Changes what the compute's [`ComputeSpec`] said. It waits for a start that is under way.
    fn protect(id: ComputeId, is_protected: bool) -> ();

    /// The logs of the timeline's writers that run here, or have ended and are still being saved.
    fn server_logs(timeline: TimelineId) -> Vec<ServerLog>;

    /// Renews all statistics of a writer's branch. If it `rewrites` the tables, dead rows go too.
    fn remove_remnants(id: ComputeId, rewrites: bool) -> ();

    /// Ends what `awaits_announcement` holds back, and then answers as `inspect` does.
    fn admit_clients(id: ComputeId) -> ComputeInfo;

    /// Ends a compute that is still starting, or bars its start. One that has started may have
    /// clients, so it is left running and described.
    fn cancel_start(id: ComputeId) -> Option<ComputeInfo>;

    /// Whether the host knows that the compute has ended, and has lost no unlogged data by that.
    fn has_kept_unlogged_data(id: ComputeId) -> bool;

    /// Succeeds once the compute has reached its quorum and its page servers.
    fn check_storage(id: ComputeId) -> ();

    /// From a gateway: whether the compute is neither starting, running nor stopping here.
    fn is_over(id: ComputeId) -> bool;

    /// From a gateway: those of the keys that an open session has, each with its compute.
    fn find_sessions(keys: Vec<CancelKey>) -> Vec<(CancelKey, ComputeId)>;

    /// From a gateway: returns a new pass, if there is one, once a quorum that was asked after this
    /// call came has confirmed the compute's term. The session's backend sends `Hold`s from now on
    /// only if it `takes_holds`. Fails with `NotFound` if the compute is deposed or over.
    fn confirm_session(session: SessionName, takes_holds: bool) -> Option<Pass>;
}

/// A gateway's connection to one Postgres backend.
///
/// The gateway sends a [`ComputeId`] and a tagged [`SessionRequest`], and the host answers with a
/// `Result<Option<Ticket>>`, which is `NotFound` if that compute is over or admits no clients yet.
/// If the request `is_forwarded`, a tagged `Option<Admission>` follows the ticket in that result.
/// Without a ticket, the stream then carries Postgres's own protocol, from the answer to the
/// request's packet on.
///
/// With one, the gateway hands over a socket for the backend, with any TLS keys as its state, and the
/// host is out of the path of every query. The stream then carries only the backend's cancel key, as
/// one message, and the session lasts until either end closes it.
pub const SESSION: Protocol = Protocol { role: Role::Compute, number: 1 };

/// What a gateway asks of a compute for one client.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SessionRequest {
    /// The startup packet, or a cancel request.
    pub packet: Vec<u8>,
    /// A role that must exist and be no superuser, because a branch's ordinary password opened it.
    pub ordinary_role: Option<String>,
    /// Neither an operator's session nor a cancel request, which get into a compute that is unsound.
    pub is_tenants: bool,
    /// As in the login's look-up. A compute that a controller of 0.2 started was not told.
    #[serde(default)]
    pub is_app_ordinary: bool,
    /// Asks for a ticket. [`open_session`] clears it unless the host is on this machine.
    pub wants_ticket: bool,
    /// The client is a forwarder. [`open_session`] clears it for a host of Silt 0.3.
    #[serde(default)]
    pub is_forwarded: bool,
    /// That forwarder takes `Hold`s from the start.
    #[serde(default)]
    pub wants_pass: bool,
    /// `None` for a cancel request.
    pub client: Option<ClientInfo>,
}

/// What a gateway knows of a client.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClientInfo {
    pub address: SocketAddr,
    /// The address at which the client has reached the gateway. A gateway of 0.3 does not say.
    pub server_address: Option<SocketAddr>,
    /// `None` without TLS, and from a gateway of 0.3.
    pub tls: Option<TlsInfo>,
}

/// What a client and its gateway have negotiated, by the names that OpenSSL gives it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TlsInfo {
    pub version: String,
    pub cipher: String,
    /// The length of the cipher's key.
    pub bits: u16,
}

/// A session that a host has admitted.
pub struct Session {
    pub stream: Stream,
    pub ticket: Option<Ticket>,
    /// Without it, the backend sends no `Hold`.
    pub admission: Option<Admission>,
}

/// Takes one round trip if there is a spare connection. The inner result is the host's own answer.
pub async fn open_session(
    dialer: &Dialer,
    host: NodeName,
    compute: ComputeId,
    mut request: SessionRequest,
) -> Result<Result<Session>> {
    let Outgoing { version, mut stream } = dialer.with_spares().dial(host, SESSION).await?;
    request.is_forwarded &= version >= Version::FORWARDED_SESSIONS;
    let is_forwarded = request.is_forwarded;
    request.wants_ticket &= is_local(&stream) && !planted::is_on("host-seems-remote");
    write_message(&mut stream, &(compute, Tagged(request))).await?;
    let read_answer = async {
        match is_forwarded {
            true => read_message::<Result<_>>(&mut stream).await,
            false => Ok(read_message::<Result<_>>(&mut stream).await?.map(|it| (it, Tagged(None)))),
        }
    };
    let answer = waits::on(On::Node, read_answer).await?;
    Ok(answer.map(|(ticket, Tagged(admission))| Session { stream, ticket, admission }))
}

/// The host's side of [`open_session`], for a session that it has admitted.
pub async fn accept_session(
    gateway: &mut Stream,
    request: &SessionRequest,
    ticket: Option<Ticket>,
    admission: Option<Admission>,
) -> Result<()> {
    match request.is_forwarded {
        true => write_message(gateway, &Ok::<_, Error>((ticket, Tagged(admission)))).await,
        false => write_message(gateway, &Ok::<_, Error>(ticket)).await,
    }
}
