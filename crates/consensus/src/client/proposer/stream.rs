//! The flow of log from the writer to one acceptor.

use bytes::Bytes;
use silt_base::{Lsn, Member};

use super::tail::Tail;
use crate::client::peers::Peers;
use crate::{Action, Backpressure, Outcome, Reply, RequestId, TermHistory};

/// Sent and unacknowledged log, at most. It is all that a frozen acceptor can make the writer queue.
const WINDOW_BYTES: u64 = 8 << 20;
/// Sends at a time, so that feeding a laggard never keeps the writer from a commit for long.
const BURST: usize = 2;

/// What the streams send from.
#[derive(Debug)]
pub(super) struct Source {
    pub history: TermHistory,
    pub tail: Tail,
    pub saved: Lsn,
}

#[derive(Debug)]
pub(super) struct Stream {
    to: Member,
    /// Where the next append starts. `None` until the acceptor has adopted our history.
    sent: Option<Lsn>,
    /// Refusals of requests before this one have been acted on already.
    rewound_at: RequestId,
    acknowledged: Lsn,
    /// The saved position that the acceptor was last sent.
    announced: Lsn,
    is_full: bool,
    /// While its new connection is [being checked](super::reconnections).
    pub sends_only_saved: bool,
}

impl Stream {
    /// Sends the history, and then log at once in the hope that the acceptor is level.
    pub fn open(to: Member, peers: &mut Peers, source: &Source) -> Self {
        let stream = Self {
            to,
            sent: Some(source.tail.end()),
            rewound_at: peers.next_id(),
            acknowledged: source.tail.start(),
            announced: Lsn::ZERO,
            is_full: false,
            sends_only_saved: false,
        };
        stream.send_history(peers, source);
        stream
    }

    pub fn acknowledged(&self) -> Lsn {
        self.acknowledged
    }

    /// Whether the acceptor needs log that has left the tail.
    pub fn is_stranded(&self, source: &Source) -> bool {
        let behind = self.sent.is_some_and(|sent| sent < source.tail.start());
        behind && !self.is_full
    }

    fn send_history(&self, peers: &mut Peers, source: &Source) {
        peers.send(self.to, Action::Adopt { history: source.history.clone(), sealed: false });
    }

    fn send_log(&mut self, peers: &mut Peers, source: &Source, start: Lsn, bytes: Bytes) {
        (self.sent, self.announced) = (Some(start + bytes.len() as u64), source.saved);
        let (term, commit) = (source.history.term(), source.saved);
        peers.send(self.to, Action::Append { term, start, bytes, commit });
    }

    /// An empty append is refused if anything before it was lost, so it also drives resending.
    pub fn heartbeat(&mut self, peers: &mut Peers, source: &Source) {
        match self.sent {
            Some(sent) => self.send_log(peers, source, sent, Bytes::new()),
            None => self.send_history(peers, source),
        }
    }

    /// Tells the saved position, unless an append has carried it already.
    pub fn announce(&mut self, peers: &mut Peers, source: &Source) {
        if self.announced < source.saved {
            self.announced = source.saved;
            let term = source.history.term();
            peers.send(self.to, Action::Commit { term, position: source.saved });
        }
    }

    pub fn pump(&mut self, peers: &mut Peers, source: &Source) {
        let end = if self.sends_only_saved { source.saved } else { source.tail.end() };
        for _ in 0..BURST {
            let has_room =
                |sent: &Lsn| !self.is_full && sent.since(self.acknowledged) < WINDOW_BYTES;
            let Some(sent) = self.sent.filter(|sent| *sent < end && has_room(sent)) else { return };
            let Some(mut bytes) = source.tail.read(sent) else { return };
            bytes.truncate(end.since(sent) as usize);
            self.send_log(peers, source, sent, bytes);
        }
    }

    pub fn receive(&mut self, peers: &mut Peers, source: &Source, reply: &Reply) {
        let (status, term) = (&reply.status, source.history.term());
        if reply.id < self.rewound_at {
            return;
        }
        if !status.follows(term) {
            if self.sent.take().is_some() && status.promised <= term {
                self.rewound_at = peers.next_id();
                self.send_history(peers, source);
            }
            return;
        }
        (self.acknowledged, self.is_full) = (status.end, status.room == Backpressure::Full);
        let lost = reply.outcome == Outcome::Refused;
        match self.sent {
            Some(sent) if !lost || sent <= status.end => self.sent = Some(sent.max(status.end)),
            _ => (self.sent, self.rewound_at) = (Some(status.end), peers.next_id()),
        }
        self.pump(peers, source);
    }
}
