//! Hands a client's socket to Postgres, and has the last word on it when the compute ends.
//!
//! The host sees none of a session's traffic. It keeps a copy of the socket, and knows that the
//! session is over when the backend's channel closes.

mod farewell;
mod forwarded;

use std::collections::HashMap;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{SendFlags, Shutdown};
use silt_base::{Error, Result, waits};
use silt_preload_protocol::{Connection, Encryption, NewSession, SESSIONS_MAX, monotonic_nanos};
use silt_tls_records::{Keys, Writer};
use silt_wire::protocol::compute::{ClientInfo, TlsInfo};
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use self::farewell::Farewell;
use self::forwarded::Forwarded;
use crate::postmaster::{AdminSession, Backend, Postmaster};
use crate::requests::{self, Requests};
use crate::standing::Standing;
use crate::termination::Termination;

const THINKING_TIME: Duration = Duration::from_millis(250);
/// How long a session that is closed amid a commit has to send the outcome.
const OUTCOME_PATIENCE: Duration = Duration::from_millis(500);
const OUTCOME_CHECK_INTERVAL: Duration = Duration::from_millis(2);

/// The sessions of one compute.
pub struct Sessions {
    /// Ends when the compute is to stop in good order.
    pub closing: Termination,
    pub forwarded: Forwarded,
    standing: Arc<Standing>,
    postmaster: Arc<Postmaster>,
    requests: Arc<Requests>,
    is_app_ordinary: bool,
    state: watch::Sender<State>,
}

struct State {
    /// For each slot of the control block, up to the last that was used, who has it.
    slots: Vec<Option<Owner>>,
    clients: usize,
    /// Those of the clients, by slot, once their sessions have started.
    sockets: HashMap<usize, Arc<OwnedFd>>,
    last_closed: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Owner {
    Client,
    /// The host's own session keeps no compute awake, and outlasts an orderly stop's beginning.
    Host,
}

/// A connection whose login is done.
pub struct Client {
    pub socket: OwnedFd,
    pub tls: Option<Keys>,
    /// Empty unless it has been read from the socket already.
    pub startup_packet: Vec<u8>,
    /// Neither an operator's nor the host's.
    pub is_tenants: bool,
    pub info: Option<ClientInfo>,
}

/// A place for one session. It counts as open until it is dropped.
pub struct Session {
    sessions: Arc<Sessions>,
    slot: usize,
    owner: Owner,
    /// Its number among the [`Forwarded`].
    forwarded: Option<u64>,
    /// Whether `pg_stat_activity` leaves it out.
    is_hidden: bool,
    /// Whether a tenant's session is refused if its role is a superuser.
    pub is_app_ordinary: bool,
}

impl Sessions {
    pub fn new(
        closing: Termination,
        standing: Arc<Standing>,
        postmaster: Arc<Postmaster>,
        requests: Arc<Requests>,
        is_app_ordinary: bool,
    ) -> Self {
        let state = State {
            slots: Vec::new(),
            clients: 0,
            sockets: HashMap::new(),
            last_closed: Instant::now(),
        };
        let (forwarded, state) =
            (Forwarded::new(postmaster.control.clone()), watch::Sender::new(state));
        Self { closing, forwarded, standing, postmaster, requests, is_app_ordinary, state }
    }

    /// How long there has been no client.
    pub fn idle_for(&self) -> Duration {
        let state = self.state.borrow();
        if state.clients == 0 { state.last_closed.elapsed() } else { Duration::ZERO }
    }

    /// Whether Postgres is likely to be running a query, or to be sent the next at once.
    pub fn are_active(&self) -> bool {
        let lately = monotonic_nanos().saturating_sub(THINKING_TIME.as_nanos() as u64);
        let state = self.state.borrow();
        state.slots.iter().zip(&self.postmaster.control.sessions).any(|(owner, slot)| {
            *owner == Some(Owner::Client) && !(1..lately).contains(&slot.answered_at.load(Relaxed))
        })
    }

    /// Closes the compute if it has been idle for `limit`. No session can begin in between.
    pub fn close_if_idle(&self, limit: Duration) {
        let state = self.state.borrow();
        if state.clients == 0 && state.last_closed.elapsed() >= limit {
            self.closing.end(Error::unavailable("it was idle"));
        }
    }

    /// Whether every client has hung up. Its session lasts until its backend has noticed that.
    pub fn are_abandoned(&self) -> bool {
        let state = self.state.borrow();
        let sockets = state.sockets.values().map(|it| PollFd::new(it, PollFlags::RDHUP));
        poll(&mut Vec::from_iter(sockets), Some(&Timespec::default())) == Ok(state.clients)
    }

    /// Waits until no client is left, which is soon after the compute has begun to close.
    pub async fn cut_off(&self) {
        let _ = self.state.subscribe().wait_for(|state| state.clients == 0).await;
    }

    /// Fails if the compute is closing.
    pub fn admit_client(self: &Arc<Self>) -> Result<Session> {
        self.admit(Owner::Client)
    }

    /// A new backend, for the host's own brief questions. Other sessions do not see it.
    pub fn connect_host(self: &Arc<Self>) -> Result<Backend> {
        self.connect_host_as(true)
    }

    /// One for work that holds locks, and so should show in `pg_stat_activity`.
    pub fn connect_worker(self: &Arc<Self>) -> Result<Backend> {
        self.connect_host_as(false)
    }

    fn connect_host_as(self: &Arc<Self>, is_hidden: bool) -> Result<Backend> {
        let mut session = self.admit(Owner::Host)?;
        session.is_hidden = is_hidden;
        Ok(Backend {
            socket: session.connect(false, None, drop, std::future::pending())?,
            version: self.postmaster.version,
        })
    }

    pub async fn open_admin(self: &Arc<Self>) -> Result<AdminSession> {
        AdminSession::open(|| self.connect_host()).await
    }

    fn admit(self: &Arc<Self>, owner: Owner) -> Result<Session> {
        let mut slot = Err(Error::busy("the compute has too many sessions: retry later"));
        self.state.send_modify(|state| {
            let free = state.slots.iter().position(Option::is_none).unwrap_or(state.slots.len());
            if let (Owner::Client, Err(reason)) = (owner, self.closing.check()) {
                slot = Err(over(reason));
            } else if free < SESSIONS_MAX {
                state.slots.resize(state.slots.len().max(free + 1), None);
                state.slots[free] = Some(owner);
                state.clients += usize::from(owner == Owner::Client);
                slot = Ok(free);
            }
        });
        Ok(Session {
            sessions: self.clone(),
            slot: slot?,
            owner,
            forwarded: None,
            is_hidden: false,
            is_app_ordinary: self.is_app_ordinary,
        })
    }
}

impl Session {
    /// Returns the session's number among the [`Forwarded`], by which its `Hold`s are switched on.
    pub fn mark_forwarded(&mut self) -> u64 {
        *self.forwarded.get_or_insert_with(|| self.sessions.forwarded.add(self.slot))
    }

    /// Starts a backend on one end of a new pair of sockets, and returns the other.
    pub fn connect(
        self,
        is_tenants: bool,
        info: Option<ClientInfo>,
        on_cancel_key: impl Fn(Vec<u8>) + Send + Sync + 'static,
        abandoned: impl Future<Output = ()> + Send + 'static,
    ) -> Result<UnixStream> {
        let (ours, theirs) = requests::channel()?;
        let client =
            Client { socket: theirs, tls: None, startup_packet: Vec::new(), is_tenants, info };
        self.start(client, on_cancel_key, abandoned);
        Ok(ours)
    }

    /// Starts a backend on `client`, which is cut off when the backend has gone, when the compute
    /// closes, or when `abandoned` returns.
    ///
    /// It has a task of its own, which nobody can drop: a backend whose channel closes exits, and
    /// Postgres takes that for a crash.
    pub fn start(
        self,
        client: Client,
        on_cancel_key: impl Fn(Vec<u8>) + Send + Sync + 'static,
        abandoned: impl Future<Output = ()> + Send + 'static,
    ) {
        tokio::spawn(self.run(client, on_cancel_key, abandoned));
    }

    async fn run(
        self,
        client: Client,
        on_cancel_key: impl Fn(Vec<u8>),
        abandoned: impl Future<Output = ()>,
    ) {
        let Sessions { closing, standing, postmaster, requests, .. } = &*self.sessions;
        let slot = &postmaster.control.sessions[self.slot];
        let Client { socket, tls, startup_packet, is_tenants, info } = client;
        let socket = Arc::new(socket);
        if self.owner == Owner::Client {
            let sockets = |state: &mut State| drop(state.sockets.insert(self.slot, socket.clone()));
            self.sessions.state.send_modify(sockets);
        }
        slot.reset();
        if let Some(keys) = &tls {
            slot.tls_position.store(Writer::new(keys).position().0, Relaxed);
        }
        let serve = async {
            let (mut channel, theirs) = requests::channel()?;
            if let Some(keys) = &tls {
                channel.write_all(&keys.encode()).await?;
            }
            let session = NewSession {
                slot: self.slot as u32,
                startup_packet,
                has_tls: tls.is_some(),
                is_tenants,
                is_hidden: self.is_hidden,
                refuses_superuser: is_tenants && self.is_app_ordinary,
                connection: info.map(connection),
            };
            postmaster.hand_over(&session, socket.as_fd(), theirs.as_fd()).await?;
            drop(theirs);
            waits::operation("postgres_session", requests.serve(channel, on_cancel_key)).await;
            Ok(())
        };
        // A backend may hold locks that others need, so its channel is served until it has gone.
        let mut serve = std::pin::pin!(postmaster.termination.guard(serve));
        let (farewell, mut has_gone) = tokio::select! {
            // A compute that has failed is closing too, and its failure is the better reason.
            biased;
            served = &mut serve => (served.flatten().err().map(Farewell::for_failure), true),
            reason = closing.ended(), if self.owner == Owner::Client => {
                (Some(Farewell::for_stop(&reason)), false)
            }
            reason = standing.overdue(), if self.owner == Owner::Client => {
                (Some(Farewell::for_delay(&reason)), false)
            }
            () = abandoned => (None, false),
        };
        if !has_gone && slot.close() {
            let is_told = async {
                while slot.close() {
                    sleep(OUTCOME_CHECK_INTERVAL).await;
                }
            };
            tokio::select! {
                _ = &mut serve => has_gone = true,
                _ = timeout(OUTCOME_PATIENCE, is_told) => {}
            }
        }
        let cut = slot.cut_off();
        let farewell = farewell.map(|it| it.encode(cut.owes_outcome));
        // Postgres shares the socket's flags and options, so nothing here may rely on them.
        if cut.is_between_messages
            && let Some(last) = farewell::last_bytes(farewell, tls.as_ref(), slot)
        {
            let _ = rustix::net::send(&socket, &last, SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
        }
        let _ = rustix::net::shutdown(&socket, Shutdown::Both);
        self.release_client();
        if !has_gone {
            let _ = serve.await;
        }
    }

    /// From now on the session does not count as a client's, and only holds its slot.
    fn release_client(&self) {
        self.sessions.state.send_modify(|state| {
            if state.slots[self.slot].replace(Owner::Host) == Some(Owner::Client) {
                state.clients -= 1;
                state.sockets.remove(&self.slot);
                state.last_closed = Instant::now();
            }
        });
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.release_client();
        if let Some(number) = self.forwarded {
            self.sessions.forwarded.remove(number);
        }
        self.sessions.state.send_modify(|state| state.slots[self.slot] = None);
    }
}

fn connection(ClientInfo { address, server_address, tls }: ClientInfo) -> Connection {
    let encryption =
        tls.map(|TlsInfo { version, cipher, bits }| Encryption { version, cipher, bits });
    Connection { client_address: address, server_address, encryption }
}

/// What a gateway is told of a compute that takes no more sessions.
pub fn over(reason: Error) -> Error {
    Error::not_found(format_args!("the compute is over: {reason}"))
}
