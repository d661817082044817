//! Connections to page servers, and which of them have fallen silent.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use silt_base::NodeName;
use silt_wire::Dialer;
use silt_wire::health::{Check, Health};
use silt_wire::protocol::pages;

const PING_INTERVAL: Duration = Duration::from_millis(500);
/// The pause between a node's pings, and the time that a read would give a probe.
const OVERDUE_AFTER: Duration = Duration::from_millis(1250);
/// A server that stays silent this long is forgotten, as it may have left the cluster.
const SILENCE_REMEMBERED: Duration = Duration::from_secs(600);

/// One of several connections to the same server. A connection is written and read by one thread
/// at a time, which is too slow for a scan, and short answers would wait behind a scan's.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Line(usize);

impl Line {
    /// Takes each in turn, but never the default.
    pub fn for_long_answer() -> Self {
        static TURNS: AtomicUsize = AtomicUsize::new(0);
        Self(1 + TURNS.fetch_add(1, Relaxed) % (pages::CONNECTIONS_PER_CLIENT - 1))
    }
}

/// Connections to the page servers that have been asked something. Clones share them.
#[derive(Clone)]
pub struct Servers {
    dialer: Dialer,
    clients: Arc<Mutex<HashMap<(NodeName, Line), pages::Client>>>,
    /// Each has a task that pings it, and removes it when it answers.
    silent: Arc<Mutex<HashSet<NodeName>>>,
    health: Health,
}

impl Servers {
    pub fn new(dialer: Dialer) -> Self {
        Self { dialer, clients: Arc::default(), silent: Arc::default(), health: Health::default() }
    }

    /// Lets the node's own pings show that a server is silent, before any read has waited for it.
    #[must_use]
    pub fn with_health(self, health: Health) -> Self {
        Self { health, ..self }
    }

    /// Connections with other credentials. Silences are shared, so that a new compute does not
    /// have to find out for itself that a server is frozen.
    #[must_use]
    pub fn with_dialer(&self, dialer: Dialer) -> Self {
        Self { dialer, clients: Arc::default(), ..self.clone() }
    }

    /// Calls one server, without failover.
    pub fn client(&self, server: NodeName) -> pages::Client {
        self.client_on(server, Line::default())
    }

    pub(crate) fn client_on(&self, server: NodeName, line: Line) -> pages::Client {
        let connect = || match line == Line::default() {
            true => pages::Client::new(&self.dialer, server),
            false => pages::Client::new(&self.dialer.unshared(), server),
        };
        self.clients.lock().entry((server, line)).or_insert_with(connect).clone()
    }

    pub(crate) fn is_silent(&self, server: NodeName) -> bool {
        self.silent.lock().contains(&server)
    }

    /// Whether it should be asked last.
    pub(crate) fn is_overdue(&self, server: NodeName) -> bool {
        self.is_silent(server) || self.health.since_success(Check::Peer(server)) >= OVERDUE_AFTER
    }

    pub(crate) fn note_silence(&self, server: NodeName) {
        if !self.silent.lock().insert(server) {
            return;
        }
        tracing::warn!(%server, "a page server is silent");
        let client = self.client(server).with_timeout(PING_INTERVAL);
        let silent = Arc::clone(&self.silent);
        tokio::spawn(async move {
            let answered = async {
                while client.ping().await.is_err() {
                    tokio::time::sleep(PING_INTERVAL).await;
                }
            };
            let _ = tokio::time::timeout(SILENCE_REMEMBERED, answered).await;
            silent.lock().remove(&server);
        });
    }
}
