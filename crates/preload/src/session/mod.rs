//! A client's socket, which the host hands to the postmaster so that nothing need relay it.
//!
//! The host then sees none of the session's traffic. So the backend itself has the compute's term
//! confirmed before it answers, and tells the host where its messages end.

mod messages;
mod term;

use std::collections::VecDeque;
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::sync::Mutex;
use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use rustix::io::{Errno, Result};
use silt_preload_protocol::{
    ControlBlock, MESSAGE_BYTES_MAX, NewSession, Request, SessionSlot, Ticket, decode, descriptors,
    monotonic_nanos,
};

use self::messages::{Outgoing, Replies};
pub use self::term::Event;
use self::term::{TermGuard, Wait};
use crate::link::{Link, exit, lock};
use crate::postgres::statements::is_in_transaction;

const NO_DESCRIPTOR: RawFd = -1;
/// A backend that waits for a round writes to its host this often, and exits if that has gone.
const HOST_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The postmaster has one session from `accept` until it has forked, and a backend for its life.
pub struct Sessions {
    /// Sessions arrive on this socket.
    pub arrivals: OwnedFd,
    control: &'static ControlBlock,
    client: AtomicI32,
    current: Mutex<Option<Session>>,
}

struct Session {
    slot: &'static SessionSlot,
    /// What is left of the startup packet, which the gateway has read from the socket.
    unread: VecDeque<u8>,
    /// Until a backend has taken it.
    channel: Option<OwnedFd>,
    replies: Replies,
    term: TermGuard,
    /// The compute's count as of the last read from the client, or write to it.
    worker_wakes: u32,
}

impl Sessions {
    pub fn new(arrivals: OwnedFd, control: &'static ControlBlock) -> Self {
        Self { arrivals, control, client: NO_DESCRIPTOR.into(), current: Mutex::new(None) }
    }

    pub fn is_client(&self, descriptor: RawFd) -> bool {
        descriptor != NO_DESCRIPTOR && self.client.load(Relaxed) == descriptor
    }

    /// For the postmaster: takes the next session, and returns its client's socket.
    pub fn accept(&self) -> Result<OwnedFd> {
        let mut message = vec![0; MESSAGE_BYTES_MAX];
        let (length, descriptors) = match descriptors::receive(self.arrivals.as_fd(), &mut message)
        {
            Ok((0, _)) | Err(_) => exit(),
            Ok(received) => received,
        };
        let NewSession { slot, startup_packet } = decode(&message[..length]).ok_or(Errno::PROTO)?;
        let [client, channel] = <[OwnedFd; 2]>::try_from(descriptors).map_err(|_| Errno::MFILE)?;
        *lock(&self.current) = Some(Session {
            slot: &self.control.sessions[slot as usize],
            unread: startup_packet.into(),
            channel: Some(channel),
            replies: Replies::default(),
            term: TermGuard::new(self.control.round_nanos_max.load(Relaxed)),
            worker_wakes: 0,
        });
        self.client.store(client.as_raw_fd(), Relaxed);
        Ok(client)
    }

    /// For a process that has just been forked: its session's channel, if it is a backend.
    pub fn take_channel(&self) -> Option<OwnedFd> {
        lock(&self.current).as_mut()?.channel.take()
    }

    /// The client's socket is being closed in this process.
    pub fn forget(&self) {
        self.client.store(NO_DESCRIPTOR, Relaxed);
        let session = lock(&self.current).take();
        drop(session);
    }

    /// Reads from the client, with `receive` once the startup packet is used up.
    pub fn receive(
        &self,
        link: &Link,
        buffer: &mut [u8],
        receive: impl FnOnce(&mut [u8]) -> Result<usize>,
    ) -> Result<usize> {
        let mut current = lock(&self.current);
        let session = current.as_mut().ok_or(Errno::BADF)?;
        let early = std::io::Read::read(&mut session.unread, buffer);
        drop(current);
        let length = early.ok().filter(|&length| length > 0).map_or_else(|| receive(buffer), Ok)?;
        if let Some(session) = lock(&self.current).as_mut() {
            session.slot.answered_at.store(0, Relaxed);
            session.replies.note_request();
            session.worker_wakes = self.control.term.worker_wakes();
            let request = || messages::Request::of(&buffer[..length]);
            if length > 0 && self.must_confirm(&mut session.term) && session.term.receive(request())
            {
                let now = monotonic_nanos();
                session.term.note_asked(self.ask(link)?, now);
            }
        }
        Ok(length)
    }

    /// In a process without a session this does nothing.
    pub fn note(&self, event: Event) {
        if let Some(session) = lock(&self.current).as_mut() {
            session.term.note(event, monotonic_nanos());
        }
    }

    /// Writes to the client with `send`, unless the host has cut the session off.
    pub fn send(
        &self,
        link: &Link,
        bytes: &[u8],
        send: impl FnOnce(&[u8]) -> Result<usize>,
    ) -> Result<usize> {
        // Postgres's handler of SIGQUIT sends a last warning, and may have interrupted a send.
        let mut current = self.current.try_lock().map_err(|_| Errno::PIPE)?;
        let session = current.as_mut().ok_or(Errno::PIPE)?;
        // This comes before the message is begun, so that the host can still say why it fails.
        if self.must_confirm(&mut session.term) {
            // It may be another session's worker, which only costs a round.
            let wakes = self.control.term.worker_wakes();
            if std::mem::replace(&mut session.worker_wakes, wakes) != wakes {
                session.term.note(Event::WorkerSleep, monotonic_nanos());
            }
            self.confirm_term(link, &mut session.term, session.replies.preview(bytes))?;
        }
        if !session.slot.begin_sending() {
            return Err(Errno::PIPE);
        }
        let sent = send(bytes);
        if let Some(key) = session.replies.follow(&bytes[..sent.unwrap_or(0)]) {
            drop(link.send(&Request::CancelKey(key)));
        }
        if session.replies.is_between_messages() {
            session.slot.end_message();
        }
        session.slot.answered_at.store(monotonic_nanos(), Relaxed);
        sent
    }

    /// The answer can change at any time, so a guard that misses a step keeps no proof.
    fn must_confirm(&self, guard: &mut TermGuard) -> bool {
        let is_free = self.control.answers_freely_until.load(SeqCst) > monotonic_nanos();
        if is_free {
            guard.reset();
        }
        !is_free
    }

    fn confirm_term(&self, link: &Link, guard: &mut TermGuard, reply: Outgoing) -> Result<()> {
        // The handler of SIGQUIT may also have interrupted a request to the host.
        if link.is_in_use() {
            return Err(Errno::PIPE);
        }
        let ticket = match guard.before_send(reply, is_in_transaction(), monotonic_nanos()) {
            Wait::Nothing => return Ok(()),
            Wait::Round(ticket) => ticket,
            Wait::NewRound => self.ask(link)?,
        };
        let began = monotonic_nanos();
        while !self.control.term.wait(ticket, HOST_CHECK_INTERVAL) {
            link.send(&Request::ConfirmTerm)?;
        }
        self.control.term.note_awaited(monotonic_nanos().saturating_sub(began));
        guard.note_confirmed();
        Ok(())
    }

    /// Has the host ask a quorum, and does not wait.
    fn ask(&self, link: &Link) -> Result<Ticket> {
        let ticket = self.control.term.take();
        link.send(&Request::ConfirmTerm).map(|_| ticket)
    }
}
