//! Writes to the client, once what each reply must wait for has happened.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use rustix::io::{Errno, Result};
use silt_preload_protocol::{Hold, Request, monotonic_nanos};

use super::outbox::WRITE_BYTES_MAX;
use super::term::{Departure, Wait};
use super::{Event, Session, Sessions, gate};
use crate::link::Link;
use crate::postgres::statements::is_in_transaction;
use crate::postgres::{log, reminder};

/// A backend that waits for a round writes to its host this often, and exits if that has gone.
pub(super) const HOST_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// How much is held of the replies to a pipeline's earlier requests.
const PIPELINE_BYTES_MAX: usize = 32 << 10;
/// The same for a long result beside asynchronous commits, which would wait for a round every 8 kB.
const RESULT_BYTES_MAX: usize = 512 << 10;

impl Session {
    /// For bytes that have just entered the outbox. Returns whether they end a reply, and Postgres has
    /// another request to work on.
    fn note_queued(&mut self) -> bool {
        if !self.replies.has_ended_reply() {
            return false;
        }
        if self.commits.is_unanswered() {
            self.commits.note_answered();
        }
        let is_before_another = self.pipeline.has_further_request();
        if is_before_another {
            self.pipeline.note_answered();
        }
        is_before_another
    }
}

impl Sessions {
    /// Writes to the client with `send`, unless the host has cut the session off. After `AGAIN` the
    /// caller must offer the same bytes again, as any writer to a stream does.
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
        if let Some(taken) = session.outbox.repeated(bytes.len())? {
            let drained = self.drain(link, session, send);
            return session.outbox.answer(taken, drained);
        }
        let bytes = &bytes[..bytes.len().min(WRITE_BYTES_MAX)];
        let saved = self.control.saved_writes.end();
        let must_announce = self.control.asynchronous_commits.must_announce(saved, log::end);
        if self.must_confirm(&mut session.term) {
            self.guard_reply(session, bytes, must_announce);
        }
        session.outbox.push(bytes);
        let key = session.replies.follow(bytes);
        let is_before_another = session.note_queued();
        let Session { outbox, replies, .. } = session;
        // Postgres is sure to send more, which can share the round.
        let held_bytes_max = match replies.is_between_messages() {
            true if is_before_another => PIPELINE_BYTES_MAX,
            false if must_announce => RESULT_BYTES_MAX,
            _ => 0,
        };
        let is_worth_holding = outbox.wait != Wait::Nothing && outbox.len() <= held_bytes_max;
        let drained = if is_worth_holding && reminder::start() {
            outbox.hold();
            Ok(())
        } else {
            self.drain(link, session, send)
        };
        if let Some(key) = key {
            drop(link.send(&Request::CancelKey(key)));
        }
        session.outbox.answer(bytes.len(), drained)
    }

    /// Arranges for what `bytes` must wait for: a round of the compute's, or of the forwarder's.
    fn guard_reply(&self, session: &mut Session, bytes: &[u8], must_announce: bool) {
        // It may be another session's worker, which only costs a round.
        let wakes = self.control.term.worker_wakes();
        if std::mem::replace(&mut session.worker_wakes, wakes) != wakes {
            session.term.note(Event::WorkerSleep, monotonic_nanos());
        }
        let can_send_hold = session.replies.is_between_messages() && session.outbox.len() == 0;
        let departure = Departure {
            is_in_transaction: is_in_transaction(),
            hold_backed_since: session.backstop.confirmed_after().filter(|_| can_send_hold),
            must_announce,
            now: monotonic_nanos(),
        };
        let reply = session.replies.preview(bytes);
        match session.term.before_send(reply, departure) {
            Wait::Nothing => return,
            Wait::Forwarder => {
                let hold = Hold {
                    wal_end: self.control.holds.wal_end.load(SeqCst),
                    commits_nothing: reply.ends_reply && !session.commits.is_unanswered(),
                };
                session.outbox.push(&hold.encode());
            }
            wait => session.outbox.require(wait),
        }
        session.term.note_confirmed();
    }

    /// Sends the replies that are held, as far as the socket has room. The reminder sees to the rest,
    /// and Postgres learns of a broken socket by itself.
    pub fn send_held(&self, link: &Link, send: impl Fn(&[u8]) -> Result<usize>) {
        if let Ok(mut current) = self.current.try_lock()
            && let Some(session) = current.as_mut().filter(|it| it.outbox.is_holding())
        {
            let _ = self.drain(link, session, send);
        }
    }

    /// Whether replies are held whose round is confirmed. Asks for that round if `link` is free.
    pub fn may_send_held(&self, link: &Link) -> bool {
        let Ok(mut current) = self.current.try_lock() else { return false };
        let Some(Session { outbox, .. }) = current.as_mut() else { return false };
        match outbox.wait {
            _ if !outbox.is_holding() => false,
            Wait::Nothing | Wait::Forwarder => true,
            Wait::Round(ticket) if self.control.term.wait(ticket, Duration::ZERO) => {
                outbox.wait = Wait::Nothing;
                true
            }
            Wait::NewRound if !link.is_in_use() => {
                outbox.wait = self.ask(link).map_or(Wait::NewRound, Wait::Round);
                false
            }
            Wait::Round(_) | Wait::NewRound => false,
        }
    }

    /// Waits for the term to be confirmed, and empties the outbox as far as the socket has room.
    fn drain(
        &self,
        link: &Link,
        session: &mut Session,
        send: impl Fn(&[u8]) -> Result<usize>,
    ) -> Result<()> {
        let Session { slot, outbox, backstop, replies, commits, .. } = session;
        gate::pass(self.control, slot, link)?;
        // This comes before a message is begun, so that the host can still say why it fails.
        let asked_at = (outbox.wait == Wait::NewRound).then(monotonic_nanos);
        self.confirm_term(link, outbox.wait)?;
        asked_at.inspect(|&it| backstop.note_confirmed(it));
        outbox.wait = Wait::Nothing;
        if !slot.begin_sending() {
            return Err(Errno::PIPE);
        }
        let was_holding = outbox.is_holding();
        let drained = outbox.drain(&self.tls, send);
        if drained.is_ok() {
            if replies.is_between_messages() {
                slot.end_message();
            }
            commits.note_sent(slot);
            was_holding.then(reminder::stop);
        }
        if !outbox.is_holding() {
            slot.answered_at.store(monotonic_nanos(), Relaxed);
        }
        drained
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

#[cfg(test)]
mod tests;
