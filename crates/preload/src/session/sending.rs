//! Writes to the client, once what each reply must wait for has happened.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use rustix::io::{Errno, Result};
use silt_preload_protocol::{Hold, Request, monotonic_nanos};

use super::term::{Departure, Wait};
use super::{Event, Session, Sessions, gate};
use crate::link::Link;
use crate::postgres::reminder;
use crate::postgres::statements::is_in_transaction;

/// A backend that waits for a round writes to its host this often, and exits if that has gone.
pub(super) const HOST_CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl Sessions {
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
}
