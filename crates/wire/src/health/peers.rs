//! Pings between nodes. Every node answers them, on the port and with the credentials of its work.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use silt_base::{NodeName, Result};
use tokio_util::task::AbortOnDropHandle;

use super::{Check, Health};
use crate::transport::calls::{self, Call};
use crate::transport::{Encoding, Peer};
use crate::{Dialer, Incoming, Protocol, Role};

/// No role's own protocols count this far.
const PROTOCOL_NUMBER: u8 = u8::MAX;
/// After this long the connection is given up. A healed link is then found by a new one, without
/// waiting for TCP's retransmission back-off.
const PING_TIMEOUT: Duration = Duration::from_secs(3);
/// Each new compute opens connections of its own, and an old one does not show that this works.
const PINGS_PER_CONNECTION: u32 = 20;

#[derive(Serialize, Deserialize)]
pub(crate) struct Ping {}

impl Call for Ping {
    const NAME: &str = "ping";
    const ENCODING: Encoding = Encoding::Tagged;
    type Answer = SystemTime;
}

pub(crate) fn is_ping(incoming: &Incoming) -> bool {
    incoming.protocol.number == PROTOCOL_NUMBER && incoming.principal.require(&Role::ALL).is_ok()
}

pub(crate) async fn answer(incoming: Incoming) {
    calls::serve(incoming.stream, incoming.version, |request| match request.name() {
        Ping::NAME => request.answer(|Ping {}| {
            std::future::ready(Ok(SystemTime::now().max(SystemTime::UNIX_EPOCH)))
        }),
        _ => request.refuse_as_unknown(),
    })
    .await;
}

/// What a node's wall clock read at some moment during this call.
pub async fn read_clock(
    dialer: &Dialer,
    node: NodeName,
    role: Role,
    timeout: Duration,
) -> Result<SystemTime> {
    dialer
        .caller(node, Protocol { role, number: PROTOCOL_NUMBER })
        .with_timeout(timeout)
        .call(&Ping {})
        .await
}

/// Keeps a ping going to each node that controllers list, of the roles that this one depends on.
/// A controller pings compute hosts, to show whether it can start and stop computes.
pub(crate) struct Pings {
    role: Role,
    health: Health,
    dialer: Dialer,
    /// What each controller listed last, by its place in `--controllers`.
    listed: BTreeMap<usize, BTreeSet<(NodeName, Role)>>,
    running: BTreeMap<(NodeName, Role), AbortOnDropHandle<()>>,
}

impl Pings {
    pub fn new(role: Role, health: Health, dialer: Dialer) -> Self {
        Self { role, health, dialer, listed: BTreeMap::new(), running: BTreeMap::new() }
    }

    pub fn learn(&mut self, controller: usize, nodes: impl Iterator<Item = (NodeName, Role)>) {
        let needed = nodes.filter(|(_, role)| {
            self.role.depends_on().contains(role)
                || (self.role, *role) == (Role::Controller, Role::Compute)
        });
        self.listed.insert(controller, needed.collect());
        let wanted = BTreeSet::from_iter(self.listed.values().flatten().copied());
        self.running.retain(|peer, _| wanted.contains(peer));
        for peer in wanted {
            if !self.running.contains_key(&peer) {
                self.running.insert(peer, self.start(peer));
            }
        }
    }

    fn start(&self, (name, role): (NodeName, Role)) -> AbortOnDropHandle<()> {
        let (dialer, protocol) = (self.dialer.clone(), Protocol { role, number: PROTOCOL_NUMBER });
        let proven = Arc::new(Mutex::new(None));
        let ping = move || {
            let connect = || (dialer.caller_of_any(vec![Peer::Named(name)], protocol), 0);
            let kept = proven.lock().take().filter(|(_, pings)| *pings < PINGS_PER_CONNECTION);
            let ((caller, pings), proven) = (kept.unwrap_or_else(connect), proven.clone());
            async move {
                caller.with_timeout(PING_TIMEOUT).call(&Ping {}).await?;
                *proven.lock() = Some((caller, pings + 1));
                Ok(())
            }
        };
        AbortOnDropHandle::new(tokio::spawn(self.health.watch(Check::Peer(name), ping)))
    }
}
