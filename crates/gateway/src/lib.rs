//! The gateway: one stable Postgres URL for each branch.
//!
//! It reads the branch from the login, checks the password, has a controller wake the compute,
//! and hands the client's socket and the session's TLS keys to the compute's host. Where it cannot,
//! as for a host on another machine, it relays the session.

mod addressing;
mod cancel;
mod client;
mod drain;
mod forwarders;
mod offers;
mod routing;
mod session;
mod silent_hosts;

use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures::future::LocalBoxFuture;
use silt_base::metrics::{self, Counter, Gauge, Histogram};
use silt_base::{FairShare, Result};
use silt_login::{greeting as backend, messages, scram, tls};
use silt_wire::security::{HandshakeQueue, PublicTls, PublicTlsOptions};
use silt_wire::transport::lanes::{LaneOptions, Lanes};
use silt_wire::{Incoming, Node, accept_patiently, protocol};
use tokio_util::task::TaskTracker;

use cancel::{CancelKeys, KeySearch};
use drain::Runs;
use routing::Router;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Where to listen for Postgres clients
    #[arg(long, env = "SILT_POSTGRES_LISTEN", default_value = "127.0.0.1:5432")]
    pub postgres_listen: SocketAddr,
    /// The most client sessions at once, shared fairly between tenants; more are told to retry later
    #[arg(long, env = "SILT_SESSIONS_MAX", default_value_t = 20_000)]
    pub sessions_max: usize,
    /// How long a password still opens an awake branch after a controller last confirmed it
    #[arg(long, env = "SILT_REMEMBER_LOGINS_FOR", default_value = "15m")]
    #[arg(value_parser = humantime::parse_duration)]
    pub remember_logins_for: Duration,
    /// How long a draining gateway waits for load balancers to notice, and for a run to connect again
    #[arg(long, env = "SILT_DRAIN_PAUSE", default_value = "15s")]
    #[arg(value_parser = humantime::parse_duration)]
    pub drain_pause: Duration,
    #[command(flatten)]
    pub public_tls: PublicTlsOptions,
    #[command(flatten)]
    pub lanes: LaneOptions,
}

struct Gateway {
    node: Node,
    tls: PublicTls,
    router: Router,
    replaced: silent_hosts::Replaced,
    cancel_keys: CancelKeys,
    key_search: KeySearch,
    /// By tenant. Operators have as many again, so that they can always get in.
    sessions: FairShare<String>,
    operator_sessions: FairShare<String>,
    lanes: Lanes,
    /// The sessions whose bytes pass through this gateway.
    relays: TaskTracker,
    runs: Runs,
}

struct Metrics {
    sessions: Gauge,
    refusals: Counter,
    relayed_twice: Counter,
    cancel_searches: Counter,
    attach_seconds: Histogram,
}

static METRICS: LazyLock<Metrics> = LazyLock::new(|| Metrics {
    sessions: metrics::register("gateway_sessions", "Open client sessions", Gauge::default()),
    refusals: metrics::register("gateway_refusals", "Clients turned away", Counter::default()),
    relayed_twice: metrics::register(
        "gateway_sessions_relayed_twice",
        "Sessions whose compute was on another machine, so that its host relayed them too",
        Counter::default(),
    ),
    cancel_searches: metrics::register(
        "gateway_cancel_searches",
        "Rounds in which all hosts were asked for the sessions of cancel requests",
        Counter::default(),
    ),
    attach_seconds: metrics::register(
        "gateway_attach_seconds",
        "From a proven password to a ready session, any start of a compute included",
        metrics::latency_histogram(),
    ),
});

/// Serves until the node is asked to stop.
pub fn run(node: Node, options: Options) -> LocalBoxFuture<'static, Result<()>> {
    Box::pin(run_role(node, options))
}

async fn run_role(node: Node, options: Options) -> Result<()> {
    let tls = PublicTls::start(&node, &options.public_tls)?;
    let (listener, address) = node.bind_public(options.postgres_listen)?;
    node.update_status(|status| {
        status.public_address = Some(address);
        status.has_public_certificate = options.public_tls.public_certificate.is_some();
        status.capacity = Some(options.sessions_max as u64);
    });
    let gateway = Arc::new(Gateway {
        tls,
        router: Router::new(node.clone(), options.remember_logins_for),
        replaced: silent_hosts::Replaced::default(),
        cancel_keys: CancelKeys::default(),
        key_search: KeySearch::new(node.clone()),
        sessions: FairShare::new(options.sessions_max),
        operator_sessions: FairShare::new(options.sessions_max),
        lanes: Lanes::separate(options.lanes),
        relays: TaskTracker::new(),
        runs: Runs::default(),
        node: node.clone(),
    });
    // Clients that have not proven a password yet cannot use up the sessions of those that have.
    let mut handshakes = HandshakeQueue::default();
    let accept_clients = async {
        let listener = listener;
        loop {
            let socket = accept_patiently(&listener).await;
            let (stranger, counted) = (handshakes.enter().await, gateway.runs.note_client());
            tokio::spawn(client::serve(gateway.clone(), socket, stranger, counted));
        }
    };
    let runs_end = async {
        node.until_relieved().await;
        gateway.runs.until_runs_end(options.drain_pause).await;
    };
    let serve_and_drain = async {
        // Its end closes the port.
        tokio::select! {
            () = runs_end => {}
            never = accept_clients => never,
        }
        gateway.runs.until_clients_leave().await;
        node.stopping().cancel();
    };
    let offers = gateway.router.offers.clone();
    let answer = move |incoming: Incoming| {
        let offers = offers.clone();
        async move {
            if incoming.protocol == protocol::gateway::PROTOCOL {
                protocol::gateway::serve(incoming, offers).await;
            }
        }
    };
    let stopped = tokio::select! {
        stopped = node.serve(answer) => stopped,
        () = serve_and_drain => Ok(()),
    };
    gateway.relays.close();
    tokio::time::timeout(2 * session::LAST_REPLIES_PATIENCE, gateway.relays.wait()).await.ok();
    stopped
}
