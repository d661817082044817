//! Hears peers and catches up with them, until a disk that may be an old copy counts again.
//!
//! [`silt_consensus::Recovery`] has the rules. Peers are greeted for as long as the node runs, since
//! one may join, change its disk, or know that a copy of ours has run elsewhere.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use futures::future::join_all;
use futures::{StreamExt, stream};
use silt_base::{ErrorKind, Member, NodeName, Result, TenantId, TimelineId, TimelineSpec};
use silt_consensus::{Action, Epoch, RecoveryResponse, Request};
use silt_log_client::Acceptors;
use silt_wire::Role;
use silt_wire::protocol::log;
use tokio::time::{sleep, timeout};

use super::BackgroundTasks;
use crate::engine::blocking;
use crate::store::{LogId, Now, Task};

const GREETING_INTERVAL: Duration = Duration::from_millis(250);
const GREETING_TIMEOUT: Duration = Duration::from_secs(1);
const PAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a start waits for the peers that answer, before the node says that it is up.
const START_PATIENCE: Duration = Duration::from_secs(5);
const DEBT_INTERVAL: Duration = Duration::from_millis(100);
/// How often a timeline is tried that a peer has and the catalog has not.
const DELETED_INTERVAL: Duration = Duration::from_secs(60);
const FULL_DISK_INTERVAL: Duration = Duration::from_secs(1);
const TIMELINES_AT_ONCE: usize = 64;

impl BackgroundTasks {
    /// So that whoever restarts one machine after another does not take the next too soon.
    pub async fn hear_running_peers(&self) {
        timeout(START_PATIENCE, self.hear_peers_once()).await.ok();
    }

    pub(super) async fn hear_peers(&self) -> Result<()> {
        loop {
            self.hear_peers_once().await;
            sleep(GREETING_INTERVAL).await;
        }
    }

    async fn hear_peers_once(&self) {
        let directory = self.node.dialer().directory();
        let mut peers = directory.nodes_of(Role::Acceptor);
        peers.retain(|peer| *peer != self.me().node);
        let hear = async |peer| {
            let heard = self.hear(peer).await;
            heard.inspect_err(|error| tracing::debug!(%error, %peer, "cannot hear a peer")).is_ok()
                || !self.engine.store.waits_for_node(peer)
                || directory.seems_removed(peer)
        };
        let unheard = join_all(peers.into_iter().map(hear)).await.into_iter().filter(|it| !it);
        self.publish_figure("peers_unheard", unheard.count());
        let awaited = self.engine.store.awaited();
        self.node.update_status(|status| {
            // While no controller answers, only the log can say so.
            if !awaited.is_empty() && awaited != status.awaited {
                let peers = Vec::from_iter(awaited.iter().map(|peer| peer.node.as_str()));
                tracing::warn!(?peers, "this disk does not vote until it hears these peers");
            }
            status.awaited = awaited;
        });
    }

    /// Exchanges epochs and uptimes. Returns the peer, and the epoch of ours that it has taken.
    pub(super) async fn greet(&self, node: NodeName) -> Result<(Member, Epoch)> {
        let (engine, store) = (&self.engine, &self.engine.store);
        let client = log::Client::new(self.node.dialer(), node).with_timeout(GREETING_TIMEOUT);
        let (epoch, uptimes, asked) = (store.epoch(), store.tell_uptimes(), Now::read());
        let greeting = client.greet(self.me(), epoch, uptimes).await?;
        store.clock.note_peer(greeting.time, asked, Now::read());
        let peer = greeting.member;
        engine.check(store.note_epoch(peer, greeting.own_epoch))?;
        if engine.check(store.note_own_epoch(greeting.your_epoch))? {
            tracing::warn!(%node, "a peer knows of a later start of this disk, so it is suspect");
        }
        engine.check(store.note_uptimes(&greeting.uptimes))?;
        Ok((peer, epoch))
    }

    async fn hear(&self, node: NodeName) -> Result<()> {
        let (engine, store) = (&self.engine, &self.engine.store);
        let client = |timeout| log::Client::new(self.node.dialer(), node).with_timeout(timeout);
        let (peer, epoch) = self.greet(node).await?;
        if store.has_heard(peer) {
            return if store.must_compare(peer) { self.exchange_marks(peer).await } else { Ok(()) };
        }
        self.exchange_marks(peer).await?;
        let mut from = Some((TenantId(0), TimelineId(0)));
        while let Some((tenant, timeline)) = from {
            let page = client(PAGE_TIMEOUT).testify(peer, self.me(), tenant, timeline).await?;
            from = page.next;
            let store = store.clone();
            let weigh = move |(tenant, timeline, recovery_response)| {
                let id = LogId { tenant, timeline };
                Ok(store.weigh(peer, id, &recovery_response)?.map(|task| (id, task)))
            };
            let tasks = page.testimonies.into_iter().map(weigh).filter_map(Result::transpose);
            match engine.perform(engine.check(blocking(move || tasks.collect()).await)?).await {
                // What a full disk refuses stays a debt of that timeline.
                Err(error) if error.kind() == ErrorKind::Busy => {}
                recorded => recorded?,
            }
        }
        if engine.check(store.note_heard(peer, epoch))? {
            tracing::info!(%node, "has heard what a peer holds");
        }
        Ok(())
    }

    pub(super) async fn catch_up_with_peers(&self) -> Result<()> {
        let mut deleted: HashMap<LogId, Instant> = HashMap::new();
        loop {
            sleep(DEBT_INTERVAL).await;
            let store = self.engine.store.clone();
            let Ok(mut debts) = self.engine.check(blocking(move || store.debts()).await) else {
                continue;
            };
            deleted.retain(|_, found| found.elapsed() < DELETED_INTERVAL);
            debts.retain(|(id, _)| !deleted.contains_key(id));
            self.publish_figure("timelines_behind", debts.len());
            let attempts =
                stream::iter(debts).map(async |(id, debt)| (id, self.pay(id, debt).await));
            let results: Vec<_> = attempts.buffer_unordered(TIMELINES_AT_ONCE).collect().await;
            let mut is_full = false;
            for (id, result) in results {
                match result.map_err(|error| error.kind()) {
                    Err(ErrorKind::NotFound) => _ = deleted.insert(id, Instant::now()),
                    Err(ErrorKind::Busy) => is_full = true,
                    _ => {}
                }
            }
            if is_full {
                sleep(FULL_DISK_INTERVAL).await;
            }
        }
    }

    async fn pay(
        &self,
        id: LogId,
        RecoveryResponse { start, membership, .. }: RecoveryResponse,
    ) -> Result<()> {
        let (engine, store) = (&self.engine, self.engine.store.clone());
        if let Some(task) = engine.check(blocking(move || store.unrecorded(id)).await)? {
            return engine.perform(vec![(id, task)]).await;
        }
        if !membership.includes(self.me()) {
            return Ok(());
        }
        let spec = TimelineSpec { id: id.timeline, start, membership: Some((*membership).clone()) };
        let log = Acceptors::new(self.node.dialer()).log(id.tenant, &spec);
        self.catch_up(id, &log).await?;
        // Nobody tells us of a membership that we are not in.
        let newer = log.membership().filter(|newest| newest.generation > membership.generation);
        let configure =
            newer.map(|newer| Request::lone(self.me(), start, newer, Action::Configure));
        engine.perform(Vec::from_iter(configure.map(|it| (id, Task::Request(it))))).await
    }

    fn publish_figure(&self, name: &str, figure: usize) {
        self.node.update_status(|status| _ = status.figures.insert(name.into(), figure as u64));
    }
}
