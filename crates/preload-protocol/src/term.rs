//! How backends learn from their host that a quorum has confirmed the compute's term.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use rustix::thread::futex::{self, Flags, Timespec};

/// A backend takes a [`Ticket`] and sends [`crate::Request::ConfirmTerm`]. The host notes the last
/// ticket, asks a quorum, and confirms all up to that one.
#[repr(C)]
pub struct TermTickets {
    taken: AtomicU32,
    confirmed: AtomicU32,
    /// Only for the library: how often any session's parallel worker has woken from a sleep.
    worker_wakes: AtomicU32,
    /// From the library, for metrics: how many tickets a reply has depended on.
    pub awaited: AtomicU64,
    /// The same for how long those replies have waited.
    pub awaited_nanos: AtomicU64,
}

/// Numbers wrap around, since none is kept for long. The default comes before the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ticket(u32);

impl TermTickets {
    pub fn take(&self) -> Ticket {
        Ticket(self.taken.fetch_add(1, SeqCst).wrapping_add(1))
    }

    /// Returns true once `ticket` is confirmed, or false if no ticket at all is for `patience`.
    pub fn wait(&self, ticket: Ticket, patience: Duration) -> bool {
        let covers = |confirmed: u32| confirmed.wrapping_sub(ticket.0).cast_signed() >= 0;
        let patience = Timespec::try_from(patience).ok();
        loop {
            let confirmed = self.confirmed.load(SeqCst);
            if covers(confirmed) {
                return true;
            }
            let slept = futex::wait(&self.confirmed, Flags::empty(), confirmed, patience.as_ref());
            if slept == Err(rustix::io::Errno::TIMEDOUT) {
                return false;
            }
        }
    }

    pub fn note_awaited(&self, nanos: u64) {
        self.awaited_nanos.fetch_add(nanos, Relaxed);
        self.awaited.fetch_add(1, Relaxed);
    }

    pub fn note_worker_wake(&self) {
        self.worker_wakes.fetch_add(1, SeqCst);
    }

    pub fn worker_wakes(&self) -> u32 {
        self.worker_wakes.load(SeqCst)
    }

    /// For the host, before it asks.
    pub fn last_taken(&self) -> Ticket {
        Ticket(self.taken.load(SeqCst))
    }

    /// For the host, in the order in which it has asked.
    pub fn confirm(&self, up_to: Ticket) {
        self.confirmed.store(up_to.0, SeqCst);
        let _ = futex::wake(&self.confirmed, Flags::empty(), i32::MAX.cast_unsigned());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ticket_is_not_confirmed_by_an_earlier_one_when_numbers_wrap() {
        let near = || AtomicU32::new(u32::MAX - 1);
        let (worker_wakes, awaited, awaited_nanos) = Default::default();
        let tickets =
            TermTickets { taken: near(), confirmed: near(), worker_wakes, awaited, awaited_nanos };
        let (earlier, later) = (tickets.take(), tickets.take());
        tickets.confirm(earlier);
        assert!(!tickets.wait(later, Duration::ZERO));
        tickets.confirm(later);
        assert!(tickets.wait(earlier, Duration::ZERO) && tickets.wait(later, Duration::ZERO));
    }
}
