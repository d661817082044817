//! The one queue through which bytes leave for the client.
//!
//! Bytes enter it once, when it has been decided what they must wait for. A full socket only leaves
//! them in the queue, so nothing is judged, framed or encrypted a second time.

use rustix::io::{Errno, Result};

use super::term::Wait;
use super::tls::Tls;

/// The most that is taken from one write of Postgres's, which may be a whole large value.
pub const WRITE_BYTES_MAX: usize = 64 << 10;

#[derive(Default)]
pub struct Outbox {
    /// What must happen before any more bytes leave.
    pub wait: Wait,
    queued: Vec<u8>,
    /// What came before `queued`, in the form in which the socket gets it.
    encoded: Vec<u8>,
    /// Postgres counts some of these bytes as sent, so the library itself must see them out.
    is_holding: bool,
    last_write: LastWrite,
}

/// What Postgres has been told of its last write.
#[derive(Clone, Copy, Default)]
enum LastWrite {
    #[default]
    Succeeded,
    /// This many bytes are in the queue, or have left. Postgres's next write begins with them again.
    WouldBlock(usize),
    /// Postgres has dropped the rest of its message, so nothing more may follow.
    Failed,
}

impl Outbox {
    pub fn len(&self) -> usize {
        self.queued.len() + self.encoded.len()
    }

    pub fn is_holding(&self) -> bool {
        self.is_holding
    }

    /// If a write of `length` bytes repeats the last, how many of them the queue has had already.
    pub fn repeated(&self, length: usize) -> Result<Option<usize>> {
        match self.last_write {
            LastWrite::Succeeded => Ok(None),
            LastWrite::WouldBlock(taken) if taken <= length => Ok(Some(taken)),
            LastWrite::WouldBlock(_) | LastWrite::Failed => Err(Errno::PIPE),
        }
    }

    /// Adds the wait of a later reply. A round that is yet to be asked for serves for every one.
    pub fn require(&mut self, wait: Wait) {
        if wait != Wait::Nothing && self.wait != Wait::NewRound {
            self.wait = wait;
        }
    }

    pub fn push(&mut self, bytes: &[u8]) {
        self.queued.extend_from_slice(bytes);
    }

    /// Lets Postgres go on while the queue waits.
    pub fn hold(&mut self) {
        self.is_holding = true;
    }

    /// Empties the queue into the socket. After an error, the rest stays.
    pub fn drain(&mut self, tls: &Tls, send: impl Fn(&[u8]) -> Result<usize>) -> Result<()> {
        assert_eq!(self.wait, Wait::Nothing);
        tls.encode(&self.queued, &mut self.encoded)?;
        self.queued.clear();
        while !self.encoded.is_empty() {
            let sent = send(&self.encoded)?;
            self.encoded.drain(..sent);
        }
        tls.note_sent();
        self.is_holding = false;
        self.queued.shrink_to(WRITE_BYTES_MAX);
        self.encoded.shrink_to(WRITE_BYTES_MAX);
        Ok(())
    }

    /// What to tell Postgres of a write from which the queue has `taken` bytes.
    pub fn answer(&mut self, taken: usize, drained: Result<()>) -> Result<usize> {
        self.last_write = match drained {
            Ok(()) => LastWrite::Succeeded,
            Err(Errno::AGAIN | Errno::INTR) => LastWrite::WouldBlock(taken),
            Err(_) => LastWrite::Failed,
        };
        drained.map(|()| taken)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use silt_preload_protocol::Ticket;

    use super::*;

    #[test]
    fn a_later_reply_never_lessens_the_wait() {
        let (mut outbox, round) = (Outbox::default(), Wait::Round(Ticket::default()));
        let waits = [round, Wait::Nothing, Wait::NewRound, round, Wait::Nothing].map(|wait| {
            outbox.require(wait);
            outbox.wait
        });
        assert_eq!(waits, [round, round, Wait::NewRound, Wait::NewRound, Wait::NewRound]);
    }

    #[test]
    fn held_replies_keep_their_order_while_the_socket_is_full_at_every_byte() {
        let (mut outbox, tls) = (Outbox::default(), Tls::default());
        let (arrived, is_full) = (RefCell::new(Vec::new()), Cell::new(true));
        let send = |bytes: &[u8]| {
            if is_full.replace(!is_full.get()) {
                return Err(Errno::AGAIN);
            }
            arrived.borrow_mut().push(bytes[0]);
            Ok(1)
        };
        for reply in ["one", "two", "three"] {
            outbox.push(reply.as_bytes());
            outbox.hold();
            assert!(outbox.drain(&tls, send).is_err() && outbox.is_holding());
        }
        while outbox.drain(&tls, send).is_err() {}
        assert_eq!((arrived.take(), outbox.is_holding()), (b"onetwothree".to_vec(), false));
    }
}
