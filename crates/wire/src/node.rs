//! What every role has: a name, a directory, a port, credentials and a heartbeat.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use silt_base::{BootId, Context, Error, NodeName, Result};
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::cluster_id::ClusterId;
use crate::controllers::Controllers;
use crate::health::peers::{self, Pings};
use crate::health::{Check, Flushes, Health, probe_disk};
use crate::protocol::control::{self, Heartbeat, NodeStatus};
use crate::security::HandshakeQueue;
use crate::transport::Greeter;
use crate::{Dialer, Directory, Incoming, Role, Secrets, release};

const BACKLOG: u32 = 4096;
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// Less than it takes peers to report a closed port. A quicker stop may be a restart.
const QUICK_STOP: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, clap::Args)]
pub struct NodeOptions {
    /// This node's name, unique in the cluster
    #[arg(long, env = "SILT_NODE_NAME")]
    pub name: NodeName,
    /// The directory for this node's files
    #[arg(long, env = "SILT_NODE_DIR")]
    pub dir: PathBuf,
    /// Where to listen for other nodes
    #[arg(long, env = "SILT_LISTEN", default_value = "127.0.0.1:0")]
    pub listen: SocketAddr,
    /// The host name or address by which others reach this machine [default: that of --listen]
    #[arg(long, env = "SILT_ADVERTISE")]
    pub advertise: Option<String>,
    /// A name that the nodes of one machine share, if their --advertise differs [default: that]
    #[arg(long, env = "SILT_MACHINE")]
    pub machine: Option<String>,
    /// The failure zone; a timeline's acceptors are placed in different ones
    #[arg(long, env = "SILT_ZONE")]
    pub zone: Option<String>,
    /// Every controller's --listen, as host:port
    #[arg(long, env = "SILT_CONTROLLERS", value_delimiter = ',')]
    pub controllers: Vec<String>,
    /// Object storage: a directory, or s3://bucket/prefix with the AWS_* variables
    #[arg(long, env = "SILT_OBJECT_STORE")]
    pub object_store: Option<String>,
    /// Do without TLS, which confines every port to loopback
    #[arg(long, env = "SILT_PLAINTEXT")]
    pub plaintext: bool,
}

impl NodeOptions {
    /// A node alone on a free loopback port.
    pub fn on_loopback(name: NodeName, dir: PathBuf) -> Self {
        Self {
            name,
            dir,
            listen: SocketAddr::from(([127, 0, 0, 1], 0)),
            advertise: None,
            machine: None,
            zone: None,
            controllers: Vec::new(),
            object_store: None,
            plaintext: true,
        }
    }
}

/// One running node. Clones share it.
#[derive(Clone)]
pub struct Node(Arc<Inner>);

struct Inner {
    options: NodeOptions,
    address: String,
    bound_address: SocketAddr,
    /// Tells this run of the process from earlier ones.
    boot: BootId,
    greeter: Greeter,
    listener: Mutex<Option<TcpListener>>,
    dialer: Dialer,
    controllers: Controllers,
    cluster_id: ClusterId,
    health: Health,
    flushes: Flushes,
    status: Mutex<NodeStatus>,
    is_serving: watch::Sender<bool>,
    leaving: CancellationToken,
    stopping: CancellationToken,
}

impl Node {
    /// Binds the node's port and starts its heartbeats. Must be called inside the runtime.
    pub fn start(role: Role, options: NodeOptions, secrets: Secrets) -> Result<Self> {
        std::fs::create_dir_all(&options.dir).context(options.dir.display())?;
        let listener = bind(options.listen, &options)?;
        let directory = Directory::stored_in(options.dir.join("nodes.toml"));
        let directory = directory.seen_from(options.zone.as_deref());
        let dialer = Dialer::new(directory, &secrets, !options.plaintext)?;
        let tls = (!options.plaintext).then(|| secrets.identity()).transpose()?;
        let node = Self(Arc::new(Inner {
            address: advertised(listener.local_addr()?, &options)?,
            bound_address: listener.local_addr()?,
            boot: BootId::generate(),
            greeter: Greeter {
                name: options.name,
                role,
                secrets,
                tls: tls.map(|it| it.acceptor()),
                versions: release::protocol_versions(),
            },
            listener: Mutex::new(Some(listener)),
            controllers: Controllers::new(options.name, role, &options.controllers, &dialer),
            cluster_id: ClusterId::stored_in(options.dir.join("cluster-id")),
            health: Health::default(),
            flushes: Flushes::default(),
            dialer,
            status: Mutex::default(),
            is_serving: watch::Sender::new(false),
            leaving: CancellationToken::new(),
            stopping: CancellationToken::new(),
            options,
        }));
        node.spawn(node.health().clone().keep_time());
        node.spawn(node.clone().send_heartbeats());
        if matches!(role, Role::Acceptor | Role::PageServer) {
            node.spawn(node.clone().follow_cluster_id());
        }
        if matches!(role, Role::Acceptor | Role::PageServer | Role::Compute) {
            node.watch_disk();
        }
        node.spawn(crate::processors::watch(node.clone()));
        Ok(node)
    }

    pub fn name(&self) -> NodeName {
        self.0.options.name
    }

    pub fn role(&self) -> Role {
        self.0.greeter.role
    }

    pub fn boot(&self) -> BootId {
        self.0.boot
    }

    pub fn dir(&self) -> &Path {
        &self.0.options.dir
    }

    pub fn options(&self) -> &NodeOptions {
        &self.0.options
    }

    /// The `host:port` at which other nodes reach this one.
    pub fn address(&self) -> &str {
        &self.0.address
    }

    /// Where its port is bound on this machine.
    pub fn bound_address(&self) -> SocketAddr {
        self.0.bound_address
    }

    pub fn secrets(&self) -> &Secrets {
        &self.0.greeter.secrets
    }

    /// The TLS settings for this node's ports, unless it runs in plain text.
    pub fn tls(&self) -> Option<&tokio_rustls::TlsAcceptor> {
        self.0.greeter.tls.as_ref()
    }

    /// Dials with this node's own credentials.
    pub fn dialer(&self) -> &Dialer {
        &self.0.dialer
    }

    /// Calls whichever controller answers.
    pub fn control(&self) -> &control::Client {
        self.0.controllers.client()
    }

    /// What the answers to heartbeats have said.
    pub fn controllers(&self) -> &Controllers {
        &self.0.controllers
    }

    pub fn health(&self) -> &Health {
        &self.0.health
    }

    /// Has the node's health depend on its disk. That of a storage node or a compute host always does.
    pub fn watch_disk(&self) {
        let (directory, flushes) = (self.dir().to_owned(), self.0.flushes.clone());
        let probe = move || probe_disk(directory.clone(), flushes.clone());
        self.spawn(self.health().watch(Check::Disk, probe));
    }

    /// Whether a load balancer should send it work.
    pub fn is_healthy(&self) -> bool {
        let is_ending = self.leaving().is_cancelled() || self.stopping().is_cancelled();
        let is_running = self.is_serving() && !is_ending;
        is_running && self.health().is_sound() && !self.controllers().have_taken_us_out()
    }

    pub fn object_store(&self) -> Result<&str> {
        let location = self.0.options.object_store.as_deref();
        location.ok_or_else(|| Error::invalid(format!("a {} needs --object-store", self.role())))
    }

    /// Tells what this node's object storage must be marked with, as far as that is known.
    pub fn cluster_id(&self) -> impl Fn() -> Option<u128> + Send + Sync + use<> {
        let node = self.clone();
        move || node.0.cluster_id.get()
    }

    /// A controller reads the id in its catalog. Other nodes hear it from controllers.
    pub fn learn_cluster_id(&self, id: u128) {
        self.0.cluster_id.learn(id);
    }

    /// Returns if this is an acceptor whose controllers are not those of its directory's cluster.
    pub async fn until_cluster_is_another(&self) -> Error {
        let mut heard = self.controllers().cluster_id();
        let _ = heard.wait_for(|id| id.is_some_and(|id| self.is_bound_elsewhere(id))).await;
        Error::invalid(format_args!(
            "{} belongs to another cluster than these controllers: check --controllers and \
             --secrets, or give an empty --dir",
            self.0.options.dir.display()
        ))
    }

    /// Only an acceptor's directory holds what its cluster cannot make again.
    fn is_bound_elsewhere(&self, id: u128) -> bool {
        self.role() == Role::Acceptor && self.0.cluster_id.get().is_some_and(|own| own != id)
    }

    pub fn status(&self) -> NodeStatus {
        let status = self.0.status.lock().clone();
        let machine = self.options().machine.clone().filter(|name| !name.is_empty());
        let (is_distant, slow_flushes) =
            (self.controllers().are_distant(), self.0.flushes.slow_count());
        NodeStatus {
            symptoms: self.health().symptoms(),
            machine,
            is_distant,
            slow_flushes,
            ..status
        }
    }

    /// Changes what heartbeats say of this node.
    pub fn update_status(&self, change: impl FnOnce(&mut NodeStatus)) {
        change(&mut self.0.status.lock());
    }

    pub fn is_serving(&self) -> bool {
        *self.0.is_serving.borrow()
    }

    pub async fn until_serving(&self) {
        let _ = self.0.is_serving.subscribe().wait_for(|&is_serving| is_serving).await;
    }

    /// Cancelled when the node begins to [drain](crate::drain) for a stop.
    pub fn leaving(&self) -> &CancellationToken {
        &self.0.leaving
    }

    /// Cancelled when the node is to stop.
    pub fn stopping(&self) -> &CancellationToken {
        &self.0.stopping
    }

    /// Binds a further port, for users. Returns it with the `host:port` at which they reach it.
    pub fn bind_public(&self, address: SocketAddr) -> Result<(TcpListener, String)> {
        let listener = bind(address, self.options())?;
        let advertised = advertised(listener.local_addr()?, self.options())?;
        Ok((listener, advertised))
    }

    /// Announces that the node is serving, and runs `handle` for each authenticated connection, on
    /// a task of its own, until the node stops.
    pub async fn serve<Handle, Done>(&self, handle: Handle) -> Result<()>
    where
        Handle: Fn(Incoming) -> Done + Send + Sync + 'static,
        Done: Future<Output = ()> + Send,
    {
        self.announce_serving(true);
        self.accept(handle).await
    }

    /// Tells controllers at once whether the node is serving.
    pub fn announce_serving(&self, is_serving: bool) {
        self.0.is_serving.send_replace(is_serving);
    }

    pub(crate) fn send_heartbeat_now(&self) {
        self.0.is_serving.send_modify(|_| ());
    }

    /// [`Self::serve`] without the announcement, for a role that must talk to peers to get ready.
    pub async fn accept<Handle, Done>(&self, handle: Handle) -> Result<()>
    where
        Handle: Fn(Incoming) -> Done + Send + Sync + 'static,
        Done: Future<Output = ()> + Send,
    {
        self.accept_until(self.stopping(), handle).await
    }

    /// Like [`Self::accept`], but connections last until `closed`. Pings end when the node stops.
    pub async fn accept_until<Handle, Done>(
        &self,
        closed: &CancellationToken,
        handle: Handle,
    ) -> Result<()>
    where
        Handle: Fn(Incoming) -> Done + Send + Sync + 'static,
        Done: Future<Output = ()> + Send,
    {
        let listener = self.0.listener.lock().take();
        let listener = listener.ok_or_else(|| Error::internal("the node is already serving"))?;
        let (handle, mut handshakes) = (Arc::new(handle), HandshakeQueue::default());
        let accept = async {
            loop {
                let socket = accept_patiently(&listener).await;
                let stranger = handshakes.enter().await;
                let (node, handle) = (self.clone(), handle.clone());
                tokio::spawn(closed.clone().run_until_cancelled_owned(async move {
                    match node.0.greeter.accept(socket, stranger).await {
                        Ok(incoming) if peers::is_ping(&incoming) => {
                            node.stopping().run_until_cancelled(peers::answer(incoming)).await;
                        }
                        Ok(incoming) => handle(incoming).await,
                        Err(error) => tracing::debug!(%error, "refused a connection"),
                    }
                }));
            }
        };
        closed.run_until_cancelled(accept).await;
        Ok(())
    }

    /// For a node that is stopping, and whose work must not be taken over before it has finished.
    /// Controllers then hear that it is alive but not serving. It never returns.
    pub async fn send_heartbeats_while_stopping(&self) {
        let withdraw = async {
            tokio::time::sleep(QUICK_STOP).await;
            self.announce_serving(false);
        };
        tokio::join!(self.clone().send_heartbeats(), withdraw, std::future::pending::<()>());
    }

    /// Runs a task until the node stops.
    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.stopping().clone().run_until_cancelled_owned(task));
    }

    async fn follow_cluster_id(self) {
        let mut heard = self.controllers().cluster_id();
        loop {
            let id = heard.borrow_and_update().filter(|&id| !self.is_bound_elsewhere(id));
            id.inspect(|&id| self.learn_cluster_id(id));
            let _ = heard.changed().await;
        }
    }

    async fn send_heartbeats(self) {
        let pings = Pings::new(self.role(), self.health().clone(), self.dialer().clone());
        let describe = |is_serving| self.heartbeat(is_serving);
        self.0.controllers.send_heartbeats(pings, &self.0.is_serving, describe).await;
    }

    fn heartbeat(&self, is_serving: bool) -> Heartbeat {
        Heartbeat {
            name: self.name(),
            role: self.role(),
            address: self.0.address.clone(),
            zone: self.options().zone.clone(),
            boot: self.boot(),
            release: release::name(),
            cluster_versions: release::cluster_versions(),
            is_serving,
            status: self.status(),
        }
    }
}

/// Accepts a connection, waiting out passing failures such as a lack of file descriptors.
pub async fn accept_patiently(listener: &TcpListener) -> tokio::net::TcpStream {
    loop {
        match listener.accept().await {
            Ok((socket, _)) => return socket,
            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}

fn bind(address: SocketAddr, options: &NodeOptions) -> Result<TcpListener> {
    if options.plaintext && !address.ip().is_loopback() {
        return Err(Error::invalid(format_args!(
            "refusing to listen on {address} without TLS: drop --plaintext, or use loopback"
        )));
    }
    listen(address)
}

/// Takes a port, even one that a process has just left, with room for a rush of clients.
pub fn listen(address: SocketAddr) -> Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    let listener = socket.bind(address).and_then(|()| socket.listen(BACKLOG));
    listener.context(format_args!("listen on {address}"))
}

fn advertised(bound: SocketAddr, options: &NodeOptions) -> Result<String> {
    match &options.advertise {
        Some(host) => Ok(format!("{host}:{}", bound.port())),
        None if bound.ip().is_unspecified() => Err(Error::invalid(format_args!(
            "others cannot reach {bound}: name this machine with --advertise"
        ))),
        None => Ok(bound.to_string()),
    }
}
