//! A client's socket, which the host hands to the postmaster so that nothing need relay it.
//!
//! The host then sees none of the session's traffic. So the backend itself has the compute's term
//! confirmed before it answers, and tells the host where its messages end.

mod commits;
mod gate;
mod holds;
mod messages;
mod pipeline;
mod term;
mod tls;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::sync::Mutex;
use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use rustix::io::{Errno, Result};
use silt_preload_protocol::{
    Connection, ControlBlock, Hold, MESSAGE_BYTES_MAX, NewSession, Request, SessionSlot, Ticket,
    decode, descriptors, monotonic_nanos,
};

pub use self::commits::Commit;
use self::commits::Commits;
use self::holds::{Backstop, UnsentHold};
use self::messages::Replies;
use self::pipeline::Pipeline;
pub use self::term::Event;
use self::term::{Arrival, Departure, TermGuard, Wait};
use self::tls::Tls;
use crate::link::{Link, exit, lock};
use crate::postgres::reminder;
use crate::postgres::statements::is_in_transaction;

const NO_DESCRIPTOR: RawFd = -1;
/// A backend that waits for a round writes to its host this often, and exits if that has gone.
const HOST_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The postmaster has one session from `accept` until it has forked, and a backend for its life.
pub struct Sessions {
    /// Sessions arrive on this socket.
    pub arrivals: OwnedFd,
    tenants_output: OwnedFd,
    control: &'static ControlBlock,
    client: AtomicI32,
    current: Mutex<Option<Session>>,
    tls: Tls,
}

struct Session {
    slot: &'static SessionSlot,
    /// What is left of the startup packet, which the gateway has read from the socket.
    unread: VecDeque<u8>,
    /// Until a backend has taken it.
    channel: Option<OwnedFd>,
    /// Whether TLS keys wait in that channel.
    has_unread_keys: bool,
    is_tenants: bool,
    refuses_superuser: bool,
    /// Until the backend has authenticated its client.
    connection: Option<Connection>,
    replies: Replies,
    term: TermGuard,
    backstop: Backstop,
    unsent_hold: UnsentHold,
    /// When the last bytes were read from the client.
    received_at: u64,
    pipeline: Pipeline,
    commits: Commits,
    /// The compute's count as of the last read from the client, or write to it.
    worker_wakes: u32,
}

impl Session {
    fn read_keys(&mut self, tls: &Tls) {
        if std::mem::take(&mut self.has_unread_keys) {
            tls.begin(self.channel.as_ref().expect("keys are read first"), self.slot);
        }
    }

    fn end_sending(&mut self) {
        if self.replies.is_between_messages() && self.unsent_hold.is_between_messages() {
            self.slot.end_message();
        }
        self.commits.note_sent(self.slot);
        self.slot.answered_at.store(monotonic_nanos(), Relaxed);
    }
}

impl Sessions {
    pub fn new(arrivals: OwnedFd, tenants_output: OwnedFd, control: &'static ControlBlock) -> Self {
        Self {
            arrivals,
            tenants_output,
            control,
            client: NO_DESCRIPTOR.into(),
            current: Mutex::new(None),
            tls: Tls::default(),
        }
    }

    /// The client's socket, which stays open until [`Self::forget`].
    pub fn client(&self) -> Option<RawFd> {
        Some(self.client.load(Relaxed)).filter(|&it| it != NO_DESCRIPTOR)
    }

    pub fn is_client(&self, descriptor: RawFd) -> bool {
        self.client() == Some(descriptor)
    }

    /// For the postmaster: takes the next session, and returns its client's socket and address.
    pub fn accept(&self) -> Result<(OwnedFd, Option<SocketAddr>)> {
        let mut message = vec![0; MESSAGE_BYTES_MAX];
        let (length, descriptors) = match descriptors::receive(self.arrivals.as_fd(), &mut message)
        {
            Ok((0, _)) | Err(_) => exit(),
            Ok(received) => received,
        };
        let NewSession { slot, startup_packet, has_tls, is_tenants, refuses_superuser, connection } =
            decode(&message[..length]).ok_or(Errno::PROTO)?;
        let [client, channel] = <[OwnedFd; 2]>::try_from(descriptors).map_err(|_| Errno::MFILE)?;
        let slot = &self.control.sessions[slot as usize];
        let address = connection.as_ref().map(|it| it.client_address);
        let pipeline = match startup_packet.is_empty() {
            true => Pipeline::before_startup_packet(),
            false => Pipeline::default(),
        };
        *lock(&self.current) = Some(Session {
            slot,
            unread: startup_packet.into(),
            channel: Some(channel),
            has_unread_keys: has_tls,
            is_tenants,
            refuses_superuser,
            connection,
            replies: Replies::default(),
            term: TermGuard::new(self.control.round_nanos_max.load(Relaxed)),
            backstop: Backstop::new(self.control, slot),
            unsent_hold: UnsentHold::default(),
            received_at: 0,
            pipeline,
            commits: Commits::default(),
            worker_wakes: 0,
        });
        self.client.store(client.as_raw_fd(), Relaxed);
        Ok((client, address))
    }

    /// For a process that has just been forked: its session's channel, if it is a backend.
    pub fn take_channel(&self) -> Option<OwnedFd> {
        let mut current = lock(&self.current);
        let session = current.as_mut()?;
        session.read_keys(&self.tls);
        session.channel.take()
    }

    /// What the gateway has said of the client's connection. The host's own sessions have none.
    pub fn take_connection(&self) -> Option<Connection> {
        lock(&self.current).as_mut()?.connection.take()
    }

    /// Whether the session is an operator's or the host's.
    pub fn is_operators(&self) -> bool {
        lock(&self.current).as_ref().is_some_and(|session| !session.is_tenants)
    }

    pub fn refuses_superuser(&self) -> bool {
        lock(&self.current).as_ref().is_some_and(|session| session.refuses_superuser)
    }

    /// For a process that has just been forked: where it is to log, if it serves a tenant.
    pub fn tenants_output(&self) -> Option<RawFd> {
        lock(&self.current).as_ref()?.is_tenants.then(|| self.tenants_output.as_raw_fd())
    }

    /// The client's socket is being closed in this process.
    pub fn forget(&self) {
        self.client.store(NO_DESCRIPTOR, Relaxed);
        let session = lock(&self.current).take();
        drop(session);
        self.tls.forget();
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
        let early = early.ok().filter(|&length| length > 0);
        let length = early.map_or_else(|| self.tls.receive(buffer, receive), Ok)?;
        if let Some(session) = lock(&self.current).as_mut() {
            if early.is_none() {
                session.pipeline.note_received(&buffer[..length]);
            }
            session.slot.answered_at.store(0, Relaxed);
            session.replies.note_request();
            session.worker_wakes = self.control.term.worker_wakes();
            if length > 0 && self.must_confirm(&mut session.term) {
                session.received_at = monotonic_nanos();
                let arrival = Arrival {
                    request: messages::Request::of(&buffer[..length]),
                    is_in_transaction: is_in_transaction(),
                    is_at_rest: session.replies.is_at_rest(),
                    now: session.received_at,
                };
                if session.term.receive(arrival) {
                    self.ask_beside_work(link, session)?;
                }
            }
        }
        Ok(length)
    }

    /// The executor starts a statement, which may be one that changes rows.
    pub fn begin_execution(&self, link: &Link, is_change: bool) {
        if let Some(session) = lock(&self.current).as_mut() {
            if session.term.wants_round_for(is_change) {
                // If this fails, the reply asks again.
                let _ = self.ask_beside_work(link, session);
            }
            session.term.note(Event::Execution, monotonic_nanos());
        }
    }

    /// Asks for the request's round, unless a forwarder has, and the backstop needs no renewal.
    fn ask_beside_work(&self, link: &Link, session: &mut Session) -> Result<()> {
        let now = monotonic_nanos();
        if !(session.backstop.is_fresh(now) && session.term.takes_forwarders_round()) {
            let ticket = self.ask(link)?;
            session.term.note_asked(ticket, now);
            session.backstop.note_asked(ticket, now);
        }
        Ok(())
    }

    /// In a process without a session this does nothing.
    pub fn note(&self, event: Event) {
        if let Some(session) = lock(&self.current).as_mut() {
            session.term.note(event, monotonic_nanos());
            // The commit record was made after all that is held.
            if let Event::SavedCommit = event {
                session.pipeline.wait = Wait::Nothing;
                session.backstop.note_confirmed(session.received_at);
            }
        }
    }

    /// Returns false if the host has closed the session, whose client may be told that it has failed.
    pub fn begin_commit(&self, commit: Commit) -> bool {
        lock(&self.current).as_mut().is_none_or(|it| it.commits.begin(commit, it.slot))
    }

    pub fn end_transaction(&self, has_changed_something: bool) {
        if let Some(session) = lock(&self.current).as_mut() {
            session.commits.end_transaction(has_changed_something, session.slot);
        }
    }

    /// Writes to the client with `send`, unless the host has cut the session off.
    pub fn send(
        &self,
        link: &Link,
        bytes: &[u8],
        send: impl Fn(&[u8]) -> Result<usize>,
    ) -> Result<usize> {
        // Postgres's handler of SIGQUIT sends a last warning, and may have interrupted a send.
        let mut current = self.current.try_lock().map_err(|_| Errno::PIPE)?;
        let session = current.as_mut().ok_or(Errno::PIPE)?;
        // The postmaster itself refuses a client for which it cannot fork.
        session.read_keys(&self.tls);
        if self.must_confirm(&mut session.term) {
            self.guard_reply(session, bytes);
        }
        let Session { pipeline, replies, .. } = session;
        let is_before_another = pipeline.has_further_request() && replies.would_end_reply(bytes);
        let sent = if is_before_another && pipeline.is_worth_holding(bytes) && reminder::start() {
            pipeline.hold(bytes);
            Ok(bytes.len())
        } else {
            self.begin_sending(link, session, &send)?;
            session.unsent_hold.send_before(bytes, |it| self.tls.send(it, &send))
        };
        if let Some(key) = session.replies.follow(&bytes[..sent.unwrap_or(0)]) {
            drop(link.send(&Request::CancelKey(key)));
        }
        if is_before_another && sent == Ok(bytes.len()) {
            session.pipeline.note_answered();
        }
        if session.commits.is_unanswered()
            && sent == Ok(bytes.len())
            && session.replies.has_ended_reply()
        {
            session.commits.note_answered();
        }
        if !session.pipeline.is_holding() {
            session.end_sending();
        }
        sent
    }

    /// Arranges for what `bytes` must wait for: a round of the compute's, or of the forwarder's.
    fn guard_reply(&self, session: &mut Session, bytes: &[u8]) {
        // It may be another session's worker, which only costs a round.
        let wakes = self.control.term.worker_wakes();
        if std::mem::replace(&mut session.worker_wakes, wakes) != wakes {
            session.term.note(Event::WorkerSleep, monotonic_nanos());
        }
        let can_send_hold = session.replies.is_between_messages() && !session.pipeline.is_holding();
        let departure = Departure {
            is_in_transaction: is_in_transaction(),
            hold_backed_since: session.backstop.confirmed_after().filter(|_| can_send_hold),
            now: monotonic_nanos(),
        };
        let reply = session.replies.preview(bytes);
        match session.term.before_send(reply, departure) {
            Wait::Nothing => return,
            Wait::Forwarder => session.unsent_hold.push(Hold {
                wal_end: self.control.holds.wal_end.load(SeqCst),
                commits_nothing: reply.ends_reply && !session.commits.is_unanswered(),
            }),
            wait => session.pipeline.require(wait),
        }
        session.term.note_confirmed();
    }

    /// Sends the replies that are held, as far as the socket has room. The reminder sees to the rest,
    /// and Postgres learns of a broken socket by itself.
    pub fn send_held(&self, link: &Link, send: impl Fn(&[u8]) -> Result<usize>) {
        if let Ok(mut current) = self.current.try_lock()
            && let Some(session) = current.as_mut().filter(|it| it.pipeline.is_holding())
            && self.begin_sending(link, session, send).is_ok()
        {
            session.end_sending();
        }
    }

    /// Whether replies are held whose round is confirmed. Asks for that round if `link` is free.
    pub fn may_send_held(&self, link: &Link) -> bool {
        let Ok(mut current) = self.current.try_lock() else { return false };
        let Some(Session { pipeline, .. }) = current.as_mut() else { return false };
        match pipeline.wait {
            _ if !pipeline.is_holding() => false,
            Wait::Nothing | Wait::Forwarder => true,
            Wait::Round(ticket) if self.control.term.wait(ticket, Duration::ZERO) => {
                pipeline.wait = Wait::Nothing;
                true
            }
            Wait::NewRound if !link.is_in_use() => {
                pipeline.wait = self.ask(link).map_or(Wait::NewRound, Wait::Round);
                false
            }
            Wait::Round(_) | Wait::NewRound => false,
        }
    }

    /// Waits for the term to be confirmed, and sends what is held.
    fn begin_sending(
        &self,
        link: &Link,
        session: &mut Session,
        send: impl Fn(&[u8]) -> Result<usize>,
    ) -> Result<()> {
        gate::pass(self.control, session.slot, link)?;
        // This comes before a message is begun, so that the host can still say why it fails.
        let asked_at = (session.pipeline.wait == Wait::NewRound).then(monotonic_nanos);
        self.confirm_term(link, session.pipeline.wait)?;
        asked_at.inspect(|&it| session.backstop.note_confirmed(it));
        session.pipeline.wait = Wait::Nothing;
        if !session.slot.begin_sending() {
            return Err(Errno::PIPE);
        }
        if session.pipeline.is_holding() {
            let Session { pipeline, unsent_hold, .. } = session;
            pipeline
                .send_held(|held| unsent_hold.send_before(held, |it| self.tls.send(it, &send)))?;
            reminder::stop();
        }
        Ok(())
    }

    /// A guard that misses a step keeps no proof.
    fn must_confirm(&self, guard: &mut TermGuard) -> bool {
        let is_free = self.control.answers_freely.load(SeqCst) != 0;
        if is_free {
            guard.reset();
        }
        !is_free
    }

    fn confirm_term(&self, link: &Link, wait: Wait) -> Result<()> {
        let ticket = match wait {
            Wait::Nothing | Wait::Forwarder => return Ok(()),
            // The handler of SIGQUIT may also have interrupted a request to the host.
            _ if link.is_in_use() => return Err(Errno::PIPE),
            Wait::Round(ticket) => ticket,
            Wait::NewRound => self.ask(link)?,
        };
        let began = monotonic_nanos();
        while !self.control.term.wait(ticket, HOST_CHECK_INTERVAL) {
            link.send(&Request::ConfirmTerm)?;
        }
        self.control.term.note_awaited(monotonic_nanos().saturating_sub(began));
        Ok(())
    }

    /// Has the host ask a quorum, and does not wait.
    fn ask(&self, link: &Link) -> Result<Ticket> {
        let ticket = self.control.term.take();
        if self.control.term.must_ring() {
            link.ring()?;
        }
        Ok(ticket)
    }
}
