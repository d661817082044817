//! Keeps the backstop that a forwarder's `Hold`s depend on.
//!
//! A client can ignore a `Hold`. So one is sent only shortly after the compute has asked a quorum
//! itself and been confirmed, and a busy session renews that in the background.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use silt_preload_protocol::{ControlBlock, SessionSlot, Ticket};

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
