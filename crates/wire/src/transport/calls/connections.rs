//! A caller's connections to one peer.
//!
//! A server stops reading a connection on which [`RUNNING_CALLS_MAX`] calls are running, even if they
//! only wait. So a node, whose calls are for many tenants, opens another connection before that.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use silt_base::{Error, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::Call;
use super::server::RUNNING_CALLS_MAX;
use crate::transport::handshake::Identity;
use crate::transport::{
    Outgoing, Peer, Protocol, Receiver, Sender, Version, channel, connection_failed,
};

/// A peer that has not answered this many calls whose callers gave up is stuck, and gets no more
/// connections. The calls that are still awaited have their callers' own limits.
pub(in crate::transport) const ABANDONED_CALLS_MAX: usize = 16 * RUNNING_CALLS_MAX;

/// The oldest comes first, and gets every call for which it has room.
#[derive(Default)]
pub(super) struct Connections(tokio::sync::Mutex<Vec<Arc<Connection>>>);

/// Where one call is to be made.
pub(super) struct Place {
    connection: Arc<Connection>,
    /// `None` if the call must queue behind others.
    room: Option<OwnedSemaphorePermit>,
}

impl Connections {
    pub async fn take_place(
        &self,
        identity: &Identity,
        peer: &Peer,
        protocol: Protocol,
    ) -> Result<Place> {
        let mut open = self.0.lock().await;
        open.retain(|it| !it.sender.is_closed());
        while let [.., before, last] = &open[..]
            && last.unanswered() == 0
            && before.unanswered() < RUNNING_CALLS_MAX / 2
        {
            open.pop();
        }
        if let Some(connection) = open.iter().find(|it| it.unanswered() < RUNNING_CALLS_MAX) {
            return Ok(connection.take_place());
        }
        let is_stuck = open.iter().map(|it| it.abandoned()).sum::<usize>() >= ABANDONED_CALLS_MAX;
        if open.is_empty() || identity.is_nodes_own && !is_stuck {
            // Unboxed, the handshake would be part of every call's future, and slow to compile.
            match identity.dial(peer, protocol).boxed().await {
                Ok(opened) => open.push(Arc::new(Connection::new(opened))),
                Err(error) if open.is_empty() => return Err(error),
                Err(error) => tracing::debug!(%peer, %error, "cannot open a further connection"),
            }
        }
        Ok(open.last().expect("one is open by now").take_place())
    }

    /// Has later calls open a new connection, unless one is being opened.
    pub fn forget(&self) {
        if let Ok(mut open) = self.0.try_lock() {
            open.clear();
        }
    }
}

impl Place {
    pub fn version(&self) -> Version {
        self.connection.version
    }

    pub async fn call<C: Call>(self, request: &C) -> Result<Bytes> {
        let Connection { version, sender, waiting, .. } = &*self.connection;
        let arguments = C::ENCODING.encode(request)?;
        let (deliver, reply) = oneshot::channel();
        let id = {
            let mut waiting = waiting.lock();
            let id = waiting.next_id;
            waiting.next_id += 1;
            waiting.replies.insert(id, (deliver, self.room));
            id
        };
        let mut waiter = Waiter { id, waiting, is_sent: false };
        if let Some(next) = crate::release::next_on(*version) {
            let packed = (next.pack)(&postcard::to_stdvec(&arguments).map_err(Error::invalid)?);
            sender.send_any(&(id, C::NAME, Bytes::from(packed)))?;
        } else {
            sender.send_any(&(id, C::NAME, arguments))?;
        }
        waiter.is_sent = true;
        reply.await.map_err(|_| connection_failed("it was closed"))
    }
}

#[derive(Default)]
struct Waiting {
    next_id: u64,
    replies: HashMap<u64, (oneshot::Sender<Bytes>, Option<OwnedSemaphorePermit>)>,
    /// A call that was given up runs on at the server, so it keeps its room until it is answered.
    abandoned: HashMap<u64, OwnedSemaphorePermit>,
}

struct Connection {
    version: Version,
    sender: Sender<()>,
    room: Arc<Semaphore>,
    waiting: Arc<Mutex<Waiting>>,
}

impl Connection {
    fn new(Outgoing { version, stream }: Outgoing) -> Self {
        let (sender, receiver) = channel(stream);
        let waiting = Arc::<Mutex<Waiting>>::default();
        tokio::spawn(deliver_replies(receiver, waiting.clone()));
        Self { version, sender, room: Arc::new(Semaphore::new(RUNNING_CALLS_MAX)), waiting }
    }

    fn take_place(self: &Arc<Self>) -> Place {
        Place { connection: self.clone(), room: self.room.clone().try_acquire_owned().ok() }
    }

    fn unanswered(&self) -> usize {
        RUNNING_CALLS_MAX - self.room.available_permits()
    }

    fn abandoned(&self) -> usize {
        self.waiting.lock().abandoned.len()
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.sender.close();
    }
}

struct Waiter<'a> {
    id: u64,
    waiting: &'a Mutex<Waiting>,
    is_sent: bool,
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        let mut waiting = self.waiting.lock();
        if let Some((_, Some(room))) = waiting.replies.remove(&self.id)
            && self.is_sent
        {
            waiting.abandoned.insert(self.id, room);
        }
    }
}

async fn deliver_replies(mut receiver: Receiver<()>, waiting: Arc<Mutex<Waiting>>) {
    while let Ok(encoded) = receiver.receive_encoded().await {
        let Ok((id, rest)) = postcard::take_from_bytes::<u64>(&encoded) else { continue };
        let waiter = waiting.lock().replies.remove(&id);
        match waiter {
            Some((waiter, _room)) => drop(waiter.send(encoded.slice_ref(rest))),
            None => drop(waiting.lock().abandoned.remove(&id)),
        }
    }
    // The channel is closed by now, so a call that registers later fails when it sends.
    waiting.lock().replies.clear();
}
