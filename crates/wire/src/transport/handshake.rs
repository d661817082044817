//! Opening a connection: TLS, then a greeting that offers versions, names the protocol and carries
//! a token.

use std::collections::{HashMap, HashSet};
use std::fmt;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use silt_base::metrics::{self, Counter};
use silt_base::{Context, NodeName, Result};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};
use tokio_rustls::rustls::ClientConfig;
use tokio_rustls::rustls::client::Resumption;
use tokio_rustls::{TlsConnector, TlsStream};
use tokio_util::either::Either;

use super::calls::Caller;
use super::greeting::{Greeting, STRANGER_BYTES_MAX, Sequel};
use super::lanes::socket_of;
use super::spares::{Destination, Spares};
use super::versions::warn_of_mismatch;
use super::{Protocol, Version, Versions, connection_failed, lanes, read_message, write_message};
use crate::{Directory, Secrets, Token};

const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
/// A longer token, which a deep lineage makes, follows the greeting.
const GREETING_TOKEN_BYTES_MAX: usize = STRANGER_BYTES_MAX / 2;
/// A connection whose peer acknowledges nothing for this long is closed, so that a healed
/// partition is not followed by minutes of retransmission back-off.
pub(super) const SILENCE_MAX: Duration = Duration::from_secs(10);
/// A spare is replaced after this long, when whoever took it no longer needs the processor most.
const REPLACEMENT_PAUSE: Duration = Duration::from_millis(50);
const PEERS_REMEMBERED_MAX: usize = 4096;
const TLS_TICKETS_PER_PEER: usize = 32;

static SPARES_MISSED: LazyLock<Counter> = LazyLock::new(|| {
    let help = "Connections whose handshakes a compute or a session had to wait for";
    metrics::register("spare_connections_missed", help, Counter::default())
});

pub type Stream = Either<TcpStream, Box<TlsStream<TcpStream>>>;

/// Whether the other end seems to be on this machine.
pub(crate) fn is_local(stream: &Stream) -> bool {
    let socket = socket_of(stream);
    let ends = socket.local_addr().ok().zip(socket.peer_addr().ok());
    ends.is_some_and(|(own, peer)| peer.ip() == own.ip() || peer.ip().is_loopback())
}

/// A connection that a server has admitted.
pub struct Outgoing {
    pub version: Version,
    pub stream: Stream,
}

/// Whom to dial.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Peer {
    Named(NodeName),
    At(String),
}

impl fmt::Display for Peer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Named(name) => name.fmt(formatter),
            Self::At(address) => address.fmt(formatter),
        }
    }
}

/// Opens connections under one set of credentials. Clones share their connections for calls.
#[derive(Clone)]
pub struct Dialer {
    identity: Identity,
    /// At most one entry for each protocol of each node.
    callers: Arc<Mutex<HashMap<(NodeName, Protocol), Caller>>>,
}

#[derive(Clone)]
pub(super) struct Identity {
    directory: Directory,
    tls: Option<Arc<Connectors>>,
    token: Arc<Mutex<Token>>,
    node_token: Token,
    /// Otherwise `token` is a compute's, whose connections servers limit.
    pub is_nodes_own: bool,
    versions: Versions,
    spares: Arc<Spares>,
    first_dials: Option<Arc<FirstDials>>,
}

/// Which connections have had their one chance at a spare, and where spares are opened.
struct FirstDials {
    made: Mutex<HashSet<(Peer, Protocol)>>,
    runtime: Handle,
}

/// All nodes of a role share a name in TLS, so each peer needs its own store of session tickets.
struct Connectors {
    config: Arc<ClientConfig>,
    by_address: Mutex<HashMap<String, TlsConnector>>,
}

impl Connectors {
    fn to(&self, address: &str) -> TlsConnector {
        let mut by_address = self.by_address.lock();
        if by_address.len() > PEERS_REMEMBERED_MAX {
            by_address.clear();
        }
        let new = || {
            let mut config = ClientConfig::clone(&self.config);
            config.resumption = Resumption::in_memory_sessions(TLS_TICKETS_PER_PEER);
            Arc::new(config).into()
        };
        by_address.entry(address.to_owned()).or_insert_with(new).clone()
    }
}

impl Dialer {
    pub fn new(directory: Directory, secrets: &Secrets, use_tls: bool) -> Result<Self> {
        let tls = use_tls.then(|| secrets.tls_client()).transpose()?;
        let tls = tls.map(|config| Arc::new(Connectors { config, by_address: Mutex::default() }));
        let node_token = secrets.token().clone();
        let (token, spares) = (Arc::new(node_token.clone().into()), Arc::default());
        let (versions, first_dials) = (crate::release::protocol_versions(), None);
        let identity = Identity {
            directory,
            tls,
            token,
            node_token,
            is_nodes_own: true,
            versions,
            spares,
            first_dials,
        };
        Ok(Self { identity, callers: Arc::default() })
    }

    /// A dialer as another release would have it.
    #[cfg(test)]
    pub(super) fn speaking(mut self, versions: Versions) -> Self {
        self.identity.versions = versions;
        self
    }

    /// A dialer with other credentials, and so with connections of its own.
    pub fn with_token(&self, token: Token) -> Self {
        let token = Arc::new(token.into());
        let identity = Identity { token, is_nodes_own: false, ..self.identity.clone() };
        Self { identity, callers: Arc::default() }
    }

    /// Later connections bear `token`, also those of every dialer that shares these credentials.
    pub fn renew_token(&self, token: Token) {
        *self.identity.token.lock() = token;
    }

    /// A dialer whose first connection to each peer, for each protocol, is one of the node's spares
    /// if there is one, and so takes no round trip. Later ones are new, so that a refusal of the
    /// credentials is heard. Must be called inside a runtime that lasts as long as the node.
    #[must_use]
    pub fn with_spares(&self) -> Self {
        let first_dials = FirstDials { made: Mutex::default(), runtime: Handle::current() };
        let identity = Identity { first_dials: Some(first_dials.into()), ..self.identity.clone() };
        Self { identity, callers: Arc::default() }
    }

    /// How many spare connections the node has, to all peers.
    pub fn spare_count(&self) -> usize {
        self.identity.spares.count()
    }

    pub fn directory(&self) -> &Directory {
        &self.identity.directory
    }

    pub async fn dial(&self, node: NodeName, protocol: Protocol) -> Result<Outgoing> {
        self.identity.dial(&Peer::Named(node), protocol).await
    }

    /// The same dialer, whose calls share no connection with this one's.
    #[must_use]
    pub fn unshared(&self) -> Self {
        Self { identity: self.identity.clone(), callers: Arc::default() }
    }

    /// The shared connection for calls to `node`, opened on first use.
    pub fn caller(&self, node: NodeName, protocol: Protocol) -> Caller {
        let open = || self.caller_of_any(vec![Peer::Named(node)], protocol);
        self.callers.lock().entry((node, protocol)).or_insert_with(open).clone()
    }

    /// Has later callers open new connections to `node`. After a partition, TCP's back-off keeps an
    /// old one silent for seconds more. Calls under way go on.
    pub fn reconnect(&self, node: NodeName) {
        self.callers.lock().retain(|(to, _), _| *to != node);
    }

    pub(crate) fn caller_of_any(&self, peers: Vec<Peer>, protocol: Protocol) -> Caller {
        Caller::new(self.identity.clone(), peers, protocol)
    }
}

impl Identity {
    fn token(&self) -> Token {
        self.token.lock().clone()
    }

    pub async fn dial(&self, peer: &Peer, protocol: Protocol) -> Result<Outgoing> {
        let (address, expected) = match peer {
            Peer::Named(name) => (self.directory.address_of(*name)?, Some(*name)),
            Peer::At(address) => (address.clone(), None),
        };
        let greeting = |sequel| {
            let token =
                if sequel == Sequel::Nothing { self.token() } else { self.node_token.clone() };
            let Versions { oldest, newest } = self.versions;
            Greeting { newest, protocol, expected, token, sequel, oldest }
        };
        if let Some(first_dials) = &self.first_dials
            && first_dials.made.lock().insert((peer.clone(), protocol))
        {
            let destination = (address.clone(), protocol.role);
            let spare = self.spares.take(&destination);
            let replacement = self.clone().open_spare(destination, greeting(Sequel::Greeting));
            first_dials.runtime.spawn(replacement);
            if let Some(mut spare) = spare
                && put_to_use(&mut spare.stream, &greeting(Sequel::Nothing)).await.is_ok()
            {
                return Ok(spare);
            }
            SPARES_MISSED.inc();
        }
        let is_long = self.token().reveal().len() > GREETING_TOKEN_BYTES_MAX;
        let greeting = greeting(if is_long { Sequel::Token } else { Sequel::Nothing });
        let opened = timeout(DIAL_TIMEOUT, self.open(&address, greeting)).await;
        opened.unwrap_or_else(|_| Err(connection_failed("no answer"))).context(peer)
    }

    async fn open_spare(self, destination: Destination, greeting: Greeting) {
        sleep(REPLACEMENT_PAUSE).await;
        let began = Instant::now();
        if let Ok(Ok(spare)) = timeout(DIAL_TIMEOUT, self.open(&destination.0, greeting)).await {
            self.spares.put(destination, spare, began);
        }
    }

    async fn open(&self, address: &str, greeting: Greeting) -> Result<Outgoing> {
        let socket = TcpStream::connect(address).await.map_err(connection_failed)?;
        keep_alive(&socket).map_err(connection_failed)?;
        limit_silence(&socket, greeting.protocol).map_err(connection_failed)?;
        let mut stream = match &self.tls {
            None => Either::Left(socket),
            Some(tls) => {
                let name = Secrets::server_name(greeting.protocol.role);
                let secured = tls.to(address).connect(name, socket);
                Either::Right(Box::new(secured.await.map_err(connection_failed)?.into()))
            }
        };
        write_message(&mut stream, &greeting).await?;
        if greeting.sequel == Sequel::Token {
            write_message(&mut stream, &self.token()).await?;
        }
        match read_message::<Result<Version>>(&mut stream).await? {
            Ok(version) => Ok(Outgoing { version, stream }),
            // No version in common. That says nothing of the request that was to follow.
            Err(refusal) if !refusal.may_be_local() => {
                warn_of_mismatch(address, &refusal);
                Err(connection_failed(refusal))
            }
            Err(refusal) => Err(refusal),
        }
    }
}

async fn put_to_use(spare: &mut Stream, greeting: &Greeting) -> Result<()> {
    lanes::adopt(spare)?;
    limit_silence(socket_of(spare), greeting.protocol)?;
    write_message(spare, greeting).await
}

/// Sends small writes at once, and notices a peer that has vanished.
pub fn keep_alive(socket: &TcpStream) -> std::io::Result<()> {
    socket.set_nodelay(true)?;
    let probes = TcpKeepalive::new().with_time(SILENCE_MAX).with_interval(SILENCE_MAX / 5);
    SockRef::from(socket).set_tcp_keepalive(&probes)
}

/// Like [`keep_alive`], between a client and its gateway. A session outlives a gap of 90 s in its
/// client's network, and a client that has vanished keeps its locks for two minutes.
pub fn keep_client_alive(socket: &TcpStream) -> std::io::Result<()> {
    const IDLE: Duration = Duration::from_secs(20);
    const INTERVAL: Duration = Duration::from_secs(10);
    const PROBES: u32 = 11;
    socket.set_nodelay(true)?;
    let probes = TcpKeepalive::new().with_time(IDLE).with_interval(INTERVAL).with_retries(PROBES);
    SockRef::from(socket).set_tcp_keepalive(&probes)
}

/// Bounds the wait for a peer to take what was sent. A relayed session has no such bound, since a
/// busy backend or a slow client may rightly leave its input unread for hours.
pub(super) fn limit_silence(socket: &TcpStream, protocol: Protocol) -> std::io::Result<()> {
    let socket = SockRef::from(socket);
    if protocol == crate::protocol::compute::SESSION {
        return socket.set_tcp_user_timeout(None);
    }
    // The limit counts from the last answer, and overrides the number of probes. So they must begin
    // well before it, or one lost probe would end a long call.
    let probes = TcpKeepalive::new().with_time(SILENCE_MAX / 5).with_interval(SILENCE_MAX / 10);
    socket.set_tcp_keepalive(&probes)?;
    socket.set_tcp_user_timeout(Some(SILENCE_MAX))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_client_is_probed_for_longer_than_a_gap_of_90_seconds_wherever_that_begins() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        keep_client_alive(&stream).unwrap();
        let socket = SockRef::from(&stream);
        let later_probes = socket.tcp_keepalive_retries().unwrap() - 1;
        assert!(later_probes * socket.tcp_keepalive_interval().unwrap() > Duration::from_secs(90));
        assert_eq!(socket.tcp_user_timeout().unwrap(), None);
    }

    #[tokio::test]
    async fn an_idle_connection_is_probed_several_times_before_it_is_given_up() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        keep_alive(&stream).unwrap();
        limit_silence(&stream, Protocol { role: crate::Role::Compute, number: 0 }).unwrap();
        let socket = SockRef::from(&stream);
        let fifth_probe =
            socket.tcp_keepalive_time().unwrap() + 4 * socket.tcp_keepalive_interval().unwrap();
        assert!(fifth_probe < socket.tcp_user_timeout().unwrap().unwrap());
    }
}
