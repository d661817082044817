//! The writer's own connections to each acceptor: one for its WAL, and one for its polls.

use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use silt_base::{Error, Membership, NodeName, Result};
use silt_consensus::{Action, Reply, Request, RequestId};
use silt_wire::protocol::log::{POLL_PROTOCOL, WRITER_PROTOCOL};
use silt_wire::transport::{Outgoing, Version};
use silt_wire::{Protocol, Receiver, channel};
use tokio::runtime::Handle;
use tokio::sync::SetOnce;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::outbox::Outbox;
use super::shared::Shared;
use crate::Log;

const REDIAL_PAUSE: Duration = Duration::from_millis(100);
/// Heartbeats are answered several times a second, so a connection this quiet is dialled again.
const SILENCE_MAX: Duration = Duration::from_secs(3);
/// An acceptor that owes this many replies is sent no heartbeat. Heartbeats leave as fast as the
/// other two answer, and it would have to work through them all before it could stand in for one.
/// Announcements get no reply, and have a limit of the same size to themselves.
const UNANSWERED_MAX: usize = 1024;

/// A request for an acceptor that is not connected is dropped. The proposer sends it again.
pub(super) struct Links {
    protocol: Protocol,
    log: Log,
    runtime: Handle,
    /// Who gets the replies, once the election is won.
    writer: Arc<SetOnce<Weak<Shared>>>,
    open: HashMap<NodeName, Link>,
}

struct Link {
    outbox: Arc<Mutex<Option<Outbox>>>,
    /// The requests that await a reply, in order.
    unanswered: VecDeque<RequestId>,
    /// The announcements of the saved position that no later request's reply has passed.
    announcements: VecDeque<RequestId>,
    _task: AbortOnDropHandle<()>,
}

impl Links {
    pub fn open(log: &Log, membership: &Membership) -> Self {
        let (protocol, log, runtime) = (WRITER_PROTOCOL, log.clone(), Handle::current());
        let mut links =
            Self { protocol, log, runtime, writer: Arc::default(), open: HashMap::new() };
        for member in membership.everyone() {
            links.link(member.node);
        }
        links
    }

    /// Links for the same writer's polls. None is open yet.
    pub fn for_polls(&self) -> Self {
        let (log, runtime, writer) = (self.log.clone(), self.runtime.clone(), self.writer.clone());
        Self { protocol: POLL_PROTOCOL, log, runtime, writer, open: HashMap::new() }
    }

    /// Begins to connect to every member, and says whether a quorum is connected already.
    pub fn connect(&mut self, membership: &Membership) -> bool {
        membership.everyone().for_each(|member| _ = self.link(member.node));
        membership.is_quorum(|member| self.open[&member.node].outbox.lock().is_some())
    }

    pub fn deliver_to(&mut self, writer: &Arc<Shared>) {
        let _ = self.writer.set(Arc::downgrade(writer));
    }

    pub fn send(&mut self, request: Request) {
        // Former members' connections would otherwise be dialled for ever.
        if self.open.len() > request.membership.everyone().count() {
            self.open
                .retain(|&node, _| request.membership.everyone().any(|member| member.node == node));
        }
        let envelope = self.log.envelope(request);
        let Link { outbox, unanswered, announcements, .. } = self.link(envelope.request.to.node);
        let is_heartbeat = match &envelope.request.action {
            Action::Append { bytes, .. } => bytes.is_empty(),
            // Each heartbeat repeats it, until the acceptor follows.
            Action::Adopt { .. } => true,
            Action::Poll => true,
            _ => false,
        };
        if is_heartbeat && unanswered.len() >= UNANSWERED_MAX {
            return;
        }
        // Every append and heartbeat tells the saved position too.
        let is_announcement = matches!(envelope.request.action, Action::Commit { .. });
        if is_announcement && announcements.len() >= UNANSWERED_MAX {
            return;
        }
        if let Some(outbox) = &mut *outbox.lock() {
            if is_announcement {
                announcements.push_back(envelope.request.id);
            } else {
                unanswered.push_back(envelope.request.id);
            }
            outbox.send(envelope);
        }
    }

    /// Replies come in order, so no earlier request of `node`'s will get one.
    pub fn note_reply(&mut self, node: NodeName, id: RequestId) {
        let Some(Link { unanswered, announcements, .. }) = self.open.get_mut(&node) else { return };
        for sent in [unanswered, announcements] {
            sent.drain(..sent.partition_point(|sent| *sent <= id));
        }
    }

    fn awaits(&self, node: NodeName) -> bool {
        self.open.get(&node).is_some_and(|link| !link.unanswered.is_empty())
    }

    /// Their replies will never come.
    pub fn forget_unanswered(&mut self, node: NodeName) {
        self.open.entry(node).and_modify(|link| {
            link.unanswered.clear();
            link.announcements.clear();
        });
    }

    /// Ends every connection, after what has been sent.
    pub fn close(&mut self) {
        self.open.clear();
    }

    fn link(&mut self, node: NodeName) -> &mut Link {
        self.open.entry(node).or_insert_with(|| {
            let outbox = Arc::default();
            let (log, writer) = (self.log.clone(), self.writer.clone());
            let connection = Connection {
                protocol: self.protocol,
                log,
                node,
                writer,
                runtime: self.runtime.clone(),
                outbox: Arc::clone(&outbox),
            };
            let _task = AbortOnDropHandle::new(self.runtime.spawn(connection.run()));
            Link { outbox, unanswered: VecDeque::new(), announcements: VecDeque::new(), _task }
        })
    }
}

struct Connection {
    protocol: Protocol,
    log: Log,
    node: NodeName,
    /// For sending bulk WAL, which would hold up a lane.
    runtime: Handle,
    writer: Arc<SetOnce<Weak<Shared>>>,
    outbox: Arc<Mutex<Option<Outbox>>>,
}

impl Connection {
    async fn run(self) {
        let connection = Arc::new(self);
        if let Some(lanes) = &connection.log.lanes {
            let on_lane = connection.clone();
            let Err(error) = lanes.run(async move { Ok(on_lane.keep_open().await) }).await;
            tracing::warn!(%error, "acknowledgements are read without a lane");
        }
        connection.keep_open().await;
    }

    async fn keep_open(&self) -> Infallible {
        loop {
            if let Err(error) = self.connect_and_listen().await {
                tracing::debug!(node = %self.node, %error, "lost an acceptor");
            }
            if let Some(broken) = self.outbox.lock().take() {
                broken.close();
            }
            if let Some(writer) = self.writer.get().and_then(Weak::upgrade) {
                writer.state.lock().links_of(self.protocol).forget_unanswered(self.node);
            }
            sleep(REDIAL_PAUSE).await;
        }
    }

    async fn connect_and_listen(&self) -> Result<()> {
        let Outgoing { stream, version } = self.log.dialer.dial(self.node, self.protocol).await?;
        // Only traffic between zones costs money.
        let compresses = version >= Version::COMPRESSED_WAL
            && self.log.dialer.directory().is_in_another_zone(self.node);
        let (sender, mut replies): (_, Receiver<Reply>) = channel(stream);
        if self.protocol == WRITER_PROTOCOL
            && let Some(writer) = self.writer.get().and_then(Weak::upgrade)
        {
            writer.state.lock().proposer.note_new_connection(self.node);
        }
        *self.outbox.lock() = Some(Outbox::new(sender.clone(), self.runtime.clone(), compresses));
        let has_missed_requests = self.writer.initialized();
        let Some(writer) = self.writer.wait().await.upgrade() else { return Ok(()) };
        if has_missed_requests {
            writer.probe();
        }
        loop {
            let queued = sender.queued_bytes();
            match timeout(SILENCE_MAX, replies.receive()).await {
                Ok(reply) => writer.receive(self.protocol, self.node, reply?),
                // A long run is still on its way over a slow network.
                Err(_) if sender.queued_bytes() < queued => {}
                // No heartbeats come this way.
                Err(_)
                    if self.protocol == POLL_PROTOCOL
                        && !writer.state.lock().poll_links.awaits(self.node) => {}
                Err(_) => return Err(Error::unavailable("it has gone silent")),
            }
        }
    }
}
