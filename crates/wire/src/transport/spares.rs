//! Connections that are opened before anyone needs them.
//!
//! TCP, TLS and the greeting take three round trips. A compute and a session each need connections
//! of their own, since a connection has one set of credentials and one order of bytes. So a node
//! keeps a few that have been through all three, and opens another for each that it uses.

use std::collections::{HashMap, VecDeque};
use std::pin::Pin;
use std::task::{Context, Waker};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, ReadBuf};

use super::Outgoing;
use crate::Role;

/// How long a server keeps a spare connection.
pub(super) const KEPT_FOR: Duration = Duration::from_secs(600);
/// A client stops using it earlier, so that the server does not close it under a request.
const USED_FOR: Duration = Duration::from_secs(540);
/// For each peer. A compute takes two to each acceptor, so this serves four starts at once.
const SPARES_MAX: usize = 8;

/// A peer's address, and the role that its certificate names.
pub(super) type Destination = (String, Role);

#[derive(Default)]
pub(super) struct Spares(Mutex<HashMap<Destination, VecDeque<Spare>>>);

struct Spare {
    connection: Outgoing,
    opened_at: Instant,
}

impl Spares {
    /// The oldest connection that is still open.
    pub fn take(&self, destination: &Destination) -> Option<Outgoing> {
        let mut all = self.0.lock();
        let spares = all.get_mut(destination)?;
        let usable = |mut spare: Spare| spare.is_usable().then_some(spare.connection);
        std::iter::from_fn(|| spares.pop_front()).find_map(usable)
    }

    pub fn count(&self) -> usize {
        self.0.lock().values().map(VecDeque::len).sum()
    }

    /// Also forgets the peers that have not been dialled for long.
    pub fn put(&self, destination: Destination, connection: Outgoing, opened_at: Instant) {
        let mut all = self.0.lock();
        all.retain(|_, spares| spares.back().is_some_and(|it| it.opened_at.elapsed() < USED_FOR));
        let spares = all.entry(destination).or_default();
        if spares.len() < SPARES_MAX {
            spares.push_back(Spare { connection, opened_at });
        }
    }
}

impl Spare {
    /// A server sends nothing on a spare connection, so anything readable is its end.
    fn is_usable(&mut self) -> bool {
        let (context, byte) = (&mut Context::from_waker(Waker::noop()), &mut [0]);
        self.opened_at.elapsed() < USED_FOR
            && Pin::new(&mut self.connection.stream)
                .poll_read(context, &mut ReadBuf::new(byte))
                .is_pending()
    }
}
