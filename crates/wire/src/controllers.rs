//! A node's heartbeats, and its choice of the controller to call.
//!
//! Every controller hears every node, so that each can judge liveness without the catalog. The
//! answers tell the node which controllers are fit, so no other call has to find that out.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use silt_base::{ClusterVersion, Error, NodeName, PostgresVersion, Result, checksum};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::drain::Drain;
use crate::health::is_distant;
use crate::health::peers::Pings;
use crate::protocol::control::{self, Heartbeat, HeartbeatReply};
use crate::transport::Peer;
use crate::{Dialer, Role};

const RETRY_PAUSE: Duration = Duration::from_millis(50);
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(2);
/// A controller that takes longer than this to answer a heartbeat is asked last.
const SUSPECT_AFTER: Duration = Duration::from_millis(400);

/// The controllers, as one node sees them.
pub struct Controllers {
    addresses: Vec<String>,
    dialer: Dialer,
    client: control::Client,
    /// The one that gets this node's calls while it is fit.
    home: usize,
    cluster_id: watch::Sender<Option<u128>>,
    /// The highest that any controller has told.
    cluster_version: watch::Sender<Option<ClusterVersion>>,
    /// Whether each controller that answers keeps work from this node.
    verdicts: Mutex<BTreeMap<usize, bool>>,
    /// What each controller that answers says of this node's drain.
    drains: Mutex<BTreeMap<usize, (Drain, Vec<PostgresVersion>)>>,
    /// Those whose last answer was late because of the network.
    distant: Mutex<BTreeSet<usize>>,
}

impl Controllers {
    pub(crate) fn new(name: NodeName, role: Role, addresses: &[String], dialer: &Dialer) -> Self {
        let peers = addresses.iter().cloned().map(Peer::At).collect();
        let client = control::Client(dialer.caller_of_any(peers, control::PROTOCOL));
        // Acceptors share one, which then asks once for an upload that three of them want.
        let lot = if role == Role::Acceptor { 0 } else { checksum(name.as_str().as_bytes()) };
        let home = lot as usize % addresses.len().max(1);
        client.0.prefer(home);
        let (cluster_id, cluster_version, verdicts) = Default::default();
        Self {
            addresses: addresses.into(),
            dialer: dialer.clone(),
            client,
            home,
            cluster_id,
            cluster_version,
            verdicts,
            drains: Mutex::default(),
            distant: Mutex::default(),
        }
    }

    pub(crate) fn client(&self) -> &control::Client {
        &self.client
    }

    /// Whether every controller is late with its answer to a heartbeat, or says that it is unfit.
    pub fn are_all_unfit(&self) -> bool {
        self.client.0.suspects_all()
    }

    /// Whether the last heartbeat to each controller has failed.
    pub fn are_all_silent(&self) -> bool {
        self.verdicts.lock().is_empty()
    }

    /// Whether the network to most controllers is slow. They are in different zones, so the cause is
    /// then at this node's end.
    pub(crate) fn are_distant(&self) -> bool {
        2 * self.distant.lock().len() > self.addresses.len()
    }

    /// What the cluster's object storage is marked with, once a controller has said so.
    pub fn cluster_id(&self) -> watch::Receiver<Option<u128>> {
        self.cluster_id.subscribe()
    }

    /// A node writes a format only once this includes it. `None` until a controller has answered.
    pub fn cluster_version(&self) -> Option<ClusterVersion> {
        *self.cluster_version.borrow()
    }

    /// As [`Self::cluster_version`], for one who has to learn of a change.
    pub fn watch_cluster_version(&self) -> watch::Receiver<Option<ClusterVersion>> {
        self.cluster_version.subscribe()
    }

    /// Returns once a controller has told of a version that this program does not support.
    pub async fn until_version_is_unsupported(&self) -> Error {
        let mut changes = self.cluster_version.subscribe();
        loop {
            let check = self
                .cluster_version()
                .map(|it| it.check_within(&crate::release::cluster_versions()));
            if let Some(Err(refusal)) = check {
                return refusal;
            }
            changes.changed().await.expect("the sender is in `self`");
        }
    }

    /// `None` while no controller answers.
    pub fn drain(&self) -> Option<Drain> {
        self.drains.lock().values().map(|(drain, _)| *drain).min()
    }

    /// Whether a controller knows no other host for a compute of this draining one.
    pub fn has_no_successor_for(&self, version: PostgresVersion) -> bool {
        self.drains.lock().values().any(|(_, unmatched)| unmatched.contains(&version))
    }

    pub(crate) fn have_taken_us_out(&self) -> bool {
        let verdicts = self.verdicts.lock();
        !verdicts.is_empty() && verdicts.values().all(|&is_taken_out| is_taken_out)
    }

    pub(crate) async fn send_heartbeats(
        &self,
        pings: Pings,
        is_serving: &watch::Sender<bool>,
        describe: impl Fn(bool) -> Heartbeat,
    ) {
        let pings = Mutex::new(pings);
        let send = |index| self.send_to(index, &pings, is_serving, &describe);
        join_all((0..self.addresses.len()).map(send)).await;
    }

    async fn send_to(
        &self,
        index: usize,
        pings: &Mutex<Pings>,
        announcer: &watch::Sender<bool>,
        describe: &impl Fn(bool) -> Heartbeat,
    ) {
        let connect = || {
            let peer = Peer::At(self.addresses[index].clone());
            let caller = self.dialer.caller_of_any(vec![peer], control::PROTOCOL);
            control::Client(caller).with_timeout(HEARTBEAT_TIMEOUT)
        };
        let (mut controller, mut known_directory) = (connect(), None);
        let mut is_serving = announcer.subscribe();
        loop {
            let began = Instant::now();
            let heartbeat = describe(*is_serving.borrow_and_update());
            let answer = self.time(index, controller.heartbeat(heartbeat, known_directory)).await;
            let pause = match answer {
                Ok(reply) => {
                    self.note(index, &reply);
                    if let Some(news) = reply.directory {
                        known_directory = Some(news.digest);
                        self.dialer.directory().learn_all(&news.nodes);
                        self.dialer.directory().learn_zones(news.zones);
                        let roles = news.nodes.iter().map(|(name, entry)| (*name, entry.role));
                        pings.lock().learn(index, roles);
                    }
                    let is_distant = is_distant(&self.addresses[index], began.elapsed()).await;
                    if self.note_distance(index, is_distant) {
                        // This measures the way to the others at once, and tells them all.
                        announcer.send_modify(|_| ());
                    }
                    Heartbeat::INTERVAL.saturating_sub(began.elapsed()).max(RETRY_PAUSE)
                }
                Err(error) => {
                    tracing::debug!(%error, "a controller missed a heartbeat");
                    self.client.0.suspect(index, true);
                    // TCP's back-off would keep the old connections silent after the link has healed.
                    controller = connect();
                    self.client.0.reconnect(index);
                    self.verdicts.lock().remove(&index);
                    self.drains.lock().remove(&index);
                    self.note_distance(index, false);
                    RETRY_PAUSE
                }
            };
            let _ = timeout(pause, is_serving.changed()).await;
        }
    }

    async fn time<T>(&self, index: usize, call: impl Future<Output = Result<T>>) -> Result<T> {
        let mut call = pin!(call);
        if let Ok(answer) = timeout(SUSPECT_AFTER, &mut call).await {
            return answer;
        }
        self.client.0.suspect(index, true);
        call.await
    }

    /// Returns whether that is news.
    fn note_distance(&self, index: usize, is_distant: bool) -> bool {
        let mut distant = self.distant.lock();
        if is_distant { distant.insert(index) } else { distant.remove(&index) }
    }

    fn note(&self, index: usize, reply: &HeartbeatReply) {
        self.client.0.suspect(index, !reply.is_controller_fit);
        if reply.is_controller_fit && index == self.home {
            self.client.0.prefer(index);
        }
        self.verdicts.lock().insert(index, reply.is_taken_out);
        self.drains.lock().insert(index, (reply.drain, reply.unmatched_versions.clone()));
        self.cluster_version.send_if_modified(|known| {
            std::mem::replace(known, reply.cluster_version.max(*known)) < reply.cluster_version
        });
        if let Some(id) = reply.cluster_id {
            self.cluster_id.send_if_modified(|known| known.replace(id) != Some(id));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::security::ClusterSecrets;
    use crate::{Incoming, Node, NodeOptions};

    #[tokio::test]
    async fn a_connection_that_leaves_a_heartbeat_unanswered_is_replaced() {
        let (secrets, dir) = (ClusterSecrets::generate(&[]).unwrap(), tempfile::tempdir().unwrap());
        let start = |role, name: &str, controllers| {
            let place = NodeOptions::on_loopback(name.parse().unwrap(), dir.path().join(name));
            Node::start(role, NodeOptions { controllers, ..place }, secrets.of(role)).unwrap()
        };
        let controller = start(Role::Controller, "controller", Vec::new());
        let gateway = start(Role::Gateway, "gateway", vec![controller.address().into()]);
        let (accepted, mut connections) = tokio::sync::mpsc::unbounded_channel();
        let keep = move |incoming: Incoming| {
            accepted.send(incoming).ok();
            async {}
        };
        tokio::spawn(async move { controller.serve(keep).await });
        tokio::spawn(async move { gateway.serve(|_| async {}).await });

        let _open_but_silent = connections.recv().await;
        timeout(Duration::from_secs(100), connections.recv()).await.expect("it keeps the old one");
    }
}
