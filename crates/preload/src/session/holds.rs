//! Sends a forwarder its [`Hold`]s, and keeps the backstop that they depend on.
//!
//! A client can ignore a `Hold`. So one is sent only shortly after the compute has asked a quorum
//! itself and been confirmed, and a busy session renews that in the background.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use rustix::io::Result;
use silt_preload_protocol::{ControlBlock, Hold, SessionSlot, Ticket};
use silt_tls_records::PLAINTEXT_BYTES_MAX;

/// One session's part in its compute's backstop. It does nothing unless the session takes `Hold`s.
pub struct Backstop {
    control: &'static ControlBlock,
    slot: &'static SessionSlot,
    /// A recent round of this session that has not been seen to succeed, and when it was asked for.
    renewal: Option<(Ticket, u64)>,
}

impl Backstop {
    pub fn new(control: &'static ControlBlock, slot: &'static SessionSlot) -> Self {
        Self { control, slot, renewal: None }
    }

    /// A time after which the compute was confirmed. `None` if the session must get no `Hold`.
    pub fn confirmed_after(&mut self) -> Option<u64> {
        let has_succeeded = |it: &mut (Ticket, u64)| self.control.term.wait(it.0, Duration::ZERO);
        if let Some((_, asked_at)) = self.renewal.take_if(has_succeeded) {
            self.note_confirmed(asked_at);
        }
        let time = self.is_on().then(|| self.control.holds.confirmed_after.load(SeqCst));
        time.filter(|&time| time != 0)
    }

    /// Whether the compute need not ask for a round of its own yet.
    pub fn is_fresh(&mut self, now: u64) -> bool {
        let age_max = self.control.round_nanos_max.load(Relaxed) / 2;
        self.confirmed_after().is_some_and(|time| now.saturating_sub(time) <= age_max)
    }

    /// `ticket` was taken no sooner than `now`.
    pub fn note_asked(&mut self, ticket: Ticket, now: u64) {
        let age_max = self.control.round_nanos_max.load(Relaxed);
        if self.is_on() && self.renewal.is_none_or(|(_, at)| now.saturating_sub(at) > age_max) {
            self.renewal = Some((ticket, now));
        }
    }

    /// A quorum that was asked after `time` has confirmed the term, or saved a commit.
    pub fn note_confirmed(&self, time: u64) {
        if self.is_on() {
            self.control.holds.confirmed_after.fetch_max(time, SeqCst);
        }
    }

    fn is_on(&self) -> bool {
        self.slot.takes_holds.load(Relaxed) != 0
    }
}

/// What is still to be sent of a `Hold`.
#[derive(Default)]
pub struct UnsentHold(Vec<u8>);

impl UnsentHold {
    pub fn push(&mut self, hold: Hold) {
        self.0.extend(hold.encode());
    }

    pub fn is_between_messages(&self) -> bool {
        self.0.len().is_multiple_of(Hold::BYTES)
    }

    /// Sends the `Hold` and `reply` in one write, and returns how much of `reply` has gone. After an
    /// error the caller offers the same reply again, and `send` then gets the same bytes.
    pub fn send_before(
        &mut self,
        reply: &[u8],
        send: impl Fn(&[u8]) -> Result<usize>,
    ) -> Result<usize> {
        while !self.0.is_empty() {
            let sent = send(&[&self.0, &reply[..reply.len().min(PLAINTEXT_BYTES_MAX)]].concat())?;
            let own = self.0.drain(..sent.min(self.0.len())).len();
            if sent > own {
                return Ok(sent - own);
            }
        }
        send(reply)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use rustix::io::Errno;

    use super::*;

    #[test]
    fn a_hold_precedes_its_reply_once_however_little_room_the_socket_has() {
        let hold = Hold { wal_end: 7, commits_nothing: true };
        for room in 1..=Hold::BYTES + 6 {
            let (arrived, is_full) = (RefCell::new(Vec::<u8>::new()), Cell::new(true));
            let send = |bytes: &[u8]| {
                if is_full.replace(!is_full.get()) {
                    return Err(Errno::AGAIN);
                }
                arrived.borrow_mut().extend(bytes.iter().take(room));
                Ok(bytes.len().min(room))
            };
            let (mut unsent, mut reply) = (UnsentHold::default(), &b"reply"[..]);
            unsent.push(hold);
            while !reply.is_empty() {
                reply = &reply[unsent.send_before(reply, send).unwrap_or(0)..];
                let is_within = (1..Hold::BYTES).contains(&arrived.borrow().len());
                assert_eq!(unsent.is_between_messages(), !is_within);
            }
            assert_eq!(arrived.take(), [&hold.encode()[..], b"reply"].concat());
        }
    }
}
