//! Connections to page servers, and which of them have fallen silent or are sluggish.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use silt_base::NodeName;
use silt_wire::Dialer;
use silt_wire::health::latency;
use silt_wire::protocol::pages;

const PING_INTERVAL: Duration = Duration::from_millis(500);
/// A server that stays silent this long is forgotten, as it may have left the cluster.
const SILENCE_REMEMBERED: Duration = Duration::from_secs(600);
/// A sluggish server is asked last for this long, and then pinged again.
const SLUGGISH_FOR: Duration = Duration::from_secs(2);
/// It takes this many rounds of pings in a row to clear it, since losses come by chance.
const ROUNDS_TO_CLEAR: usize = 2;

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
    /// The servers that a task is timing pings to, and whether it has found them sluggish.
    suspects: Arc<Mutex<HashMap<NodeName, bool>>>,
}

impl Servers {
    pub fn new(dialer: Dialer) -> Self {
        Self { dialer, clients: Arc::default(), silent: Arc::default(), suspects: Arc::default() }
    }

    /// Connections with other credentials. Silences are shared, so that a new compute does not
    /// have to find out for itself that a server is frozen.
    #[must_use]
    pub fn with_dialer(&self, dialer: Dialer) -> Self {
        let (silent, suspects) = (Arc::clone(&self.silent), Arc::clone(&self.suspects));
        Self { dialer, clients: Arc::default(), silent, suspects }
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

    pub(crate) fn is_sluggish(&self, server: NodeName) -> bool {
        self.suspects.lock().get(&server) == Some(&true)
    }

    /// A request to `server` is late. That is usual, if it waits for WAL or for object storage, and
    /// another server would be slower still. Only pings can show that the server itself is slow.
    /// If `other` is slow with them too, the cause is on this side.
    pub(crate) fn suspect(&self, server: NodeName, other: NodeName) {
        match self.suspects.lock().entry(server) {
            Entry::Occupied(_) => return,
            Entry::Vacant(entry) => entry.insert(false),
        };
        let suspects = Arc::clone(&self.suspects);
        let [client, control] = [server, other].map(|server| self.client(server));
        tokio::spawn(async move {
            let watch = async {
                let mut rounds_left = 1;
                while rounds_left > 0 {
                    rounds_left -= 1;
                    if latency::is_sluggish(|| client.ping()).await
                        && !latency::is_sluggish(|| control.ping()).await
                    {
                        if suspects.lock().insert(server, true) == Some(false) {
                            tracing::warn!(%server, "a page server is slow to answer pings");
                        }
                        tokio::time::sleep(SLUGGISH_FOR).await;
                        rounds_left = ROUNDS_TO_CLEAR;
                    }
                }
            };
            let _ = tokio::time::timeout(SILENCE_REMEMBERED, watch).await;
            suspects.lock().remove(&server);
        });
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
