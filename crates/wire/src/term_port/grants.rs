//! The keys from which a compute host derives its passes.

use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use silt_base::{Error, Member, NodeName, Result};
use tokio::net::lookup_host;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::{Key, Pass, Scope};
use crate::protocol::log;
use crate::{Dialer, Role};

/// How soon a new or moved acceptor is noticed. It takes no call.
const DIRECTORY_CHECK: Duration = Duration::from_millis(250);
/// A grant outlasts restarts, but not a rotation of the secrets or a name's new address.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(10);
/// Doubles up to [`RENEWAL_INTERVAL`].
const FIRST_RETRY_PAUSE: Duration = Duration::from_millis(100);

/// An acceptor's leave for one compute host to make passes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Grant {
    /// The term port, as the acceptor has bound it.
    pub(super) bound: SocketAddr,
    pub(super) number: u128,
    pub(super) key: Key,
}

/// One host's grant from each acceptor. They are fetched ahead, so a pass costs no round trip.
#[derive(Default)]
pub struct Grants {
    /// Each with the address at which this host reaches that port.
    granted: RwLock<BTreeMap<NodeName, (SocketAddr, Grant)>>,
    changes: AtomicU64,
}

impl Grants {
    /// `None` while the members are handing over, or unless a majority of them has given a grant.
    pub fn pass(&self, scope: Scope) -> Option<Pass> {
        let (granted, members) = (self.granted.read(), &scope.subject.membership);
        if members.successors.is_some() || !members.is_quorum(|it| granted.contains_key(&it.node)) {
            return None;
        }
        let port_of = |member: &Member| {
            granted.get(&member.node).map(|(address, grant)| grant.port(*address, &scope))
        };
        let ports = members.members.iter().map(port_of).collect();
        Some(Pass { compute: scope.compute, subject: scope.subject, ports })
    }

    /// Grows whenever earlier passes may have become useless.
    pub fn changes(&self) -> u64 {
        self.changes.load(SeqCst)
    }

    /// Follows the acceptors of `dialer`'s directory, for ever.
    pub async fn keep_fresh(self: Arc<Self>, dialer: Dialer) {
        let (directory, mut tasks) = (dialer.directory(), HashMap::new());
        loop {
            let nodes = directory.nodes_of(Role::Acceptor).into_iter();
            let nodes = nodes.filter(|&node| !directory.seems_removed(node));
            let listed = nodes.filter_map(|node| Some((node, directory.address_of(node).ok()?)));
            let listed = Vec::from_iter(listed);
            tasks.retain(|place, _| listed.contains(place));
            for place in listed {
                tasks.entry(place).or_insert_with_key(|&(node, _)| {
                    AbortOnDropHandle::new(tokio::spawn(self.clone().follow(dialer.clone(), node)))
                });
            }
            sleep(DIRECTORY_CHECK).await;
        }
    }

    async fn follow(self: Arc<Self>, dialer: Dialer, node: NodeName) {
        let mut pause = FIRST_RETRY_PAUSE;
        loop {
            match self.fetch(&dialer, node).await {
                Ok(()) => pause = RENEWAL_INTERVAL,
                Err(error) => tracing::debug!(%node, %error, "cannot get a term port's key"),
            }
            sleep(pause).await;
            pause = RENEWAL_INTERVAL.min(2 * pause);
        }
    }

    /// Gets a new grant from `node`. An acceptor of Silt 0.3 gives none.
    pub async fn fetch(&self, dialer: &Dialer, node: NodeName) -> Result<()> {
        let grant = log::Client::new(dialer, node).term_port().await?;
        let name = dialer.directory().address_of(node)?;
        // A port on `::` takes IPv4 too.
        let is_served = |address: &SocketAddr| grant.bound.is_ipv6() || address.is_ipv4();
        let address = lookup_host(&name).await?.find(is_served);
        let unserved = || Error::unavailable(format_args!("{name} has no IPv4 address"));
        self.insert(node, address.ok_or_else(unserved)?.ip(), grant);
        Ok(())
    }

    /// Uses a grant of `node`, which is reached at `address`.
    pub fn insert(&self, node: NodeName, address: IpAddr, grant: Grant) {
        let address = SocketAddr::new(address, grant.bound.port());
        self.granted.write().insert(node, (address, grant));
        self.changes.fetch_add(1, SeqCst);
    }
}
