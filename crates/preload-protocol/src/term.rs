//! How backends learn from their host that a quorum has confirmed the compute's term.

use std::num::NonZeroU32;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use rustix::thread::futex::{self, Flags};
use rustix::time::{ClockId, clock_gettime};

/// A backend takes a [`Ticket`] and rings the [`crate::Inherited::Doorbell`]. The host notes the last
/// ticket, asks a quorum, and confirms all up to that one.
#[repr(C)]
pub struct TermTickets {
    taken: AtomicU32,
    confirmed: AtomicU32,
    /// From the host: nonzero while it has no room for another round.
    is_host_busy: AtomicU32,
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

impl Ticket {
    /// Whether it is `other`, or was taken after that.
    pub fn covers(self, other: Self) -> bool {
        self.since(other).cast_signed() >= 0
    }

    /// How many tickets have been taken after `earlier`, up to this one.
    pub fn since(self, earlier: Self) -> u32 {
        self.0.wrapping_sub(earlier.0)
    }

    /// Tells the backends that sleep on one futex apart.
    fn bit(self) -> NonZeroU32 {
        NonZeroU32::new(1_u32.rotate_left(self.0)).expect("one bit is set")
    }
}

impl TermTickets {
    pub fn take(&self) -> Ticket {
        Ticket(self.taken.fetch_add(1, SeqCst).wrapping_add(1))
    }

    /// For a backend that has just taken a ticket: false if the host will see it without a ring.
    pub fn must_ring(&self) -> bool {
        self.is_host_busy.load(SeqCst) == 0
    }

    /// Returns true once `ticket` is confirmed, or false if that takes longer than `patience`.
    pub fn wait(&self, ticket: Ticket, patience: Duration) -> bool {
        let mut deadline = None;
        loop {
            let confirmed = self.confirmed.load(SeqCst);
            if Ticket(confirmed).covers(ticket) || patience.is_zero() {
                return Ticket(confirmed).covers(ticket);
            }
            let until = deadline.get_or_insert_with(|| {
                clock_gettime(ClockId::Monotonic).checked_add(patience.try_into().ok()?)
            });
            let (word, bit) = (&self.confirmed, ticket.bit());
            let slept = futex::wait_bitset(word, Flags::empty(), confirmed, until.as_ref(), bit);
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

    /// Like [`Self::last_taken`], and has the backends ring for all later tickets.
    pub fn listen(&self) -> Ticket {
        self.is_host_busy.store(0, SeqCst);
        self.last_taken()
    }

    /// For a host that will call [`Self::listen`] again without a ring.
    pub fn stop_listening(&self) {
        self.is_host_busy.store(1, SeqCst);
    }

    /// For the host, which has confirmed all up to `before`. It wakes only the backends that wait
    /// for the tickets after that, give or take one in 32.
    pub fn confirm(&self, before: Ticket, up_to: Ticket) {
        self.confirmed.store(up_to.0, SeqCst);
        let bits = 1_u32.checked_shl(up_to.since(before)).map_or(u32::MAX, |bit| bit - 1);
        if let Some(bits) = NonZeroU32::new(bits.rotate_left(before.0.wrapping_add(1))) {
            let everyone = i32::MAX.cast_unsigned();
            let _ = futex::wake_bitset(&self.confirmed, Flags::empty(), everyone, bits);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tickets_after(last: Ticket) -> TermTickets {
        let (is_host_busy, worker_wakes, awaited, awaited_nanos) = Default::default();
        let (taken, confirmed) = (last.0.into(), last.0.into());
        TermTickets { taken, confirmed, is_host_busy, worker_wakes, awaited, awaited_nanos }
    }

    #[test]
    fn a_ticket_is_not_confirmed_by_an_earlier_one_when_numbers_wrap() {
        let near = Ticket(u32::MAX - 1);
        let tickets = tickets_after(near);
        let (earlier, later) = (tickets.take(), tickets.take());
        tickets.confirm(near, earlier);
        assert!(!tickets.wait(later, Duration::ZERO));
        tickets.confirm(earlier, later);
        assert!(tickets.wait(earlier, Duration::ZERO) && tickets.wait(later, Duration::ZERO));
    }

    #[test]
    fn a_round_wakes_every_backend_that_it_covers() {
        let mut before = Ticket(u32::MAX - 40);
        let tickets = &tickets_after(before);
        for count in [1, 2, 31, 32, 33, 1, 70] {
            std::thread::scope(|threads| {
                for ticket in (0..count).map(|_| tickets.take()) {
                    threads.spawn(move || assert!(tickets.wait(ticket, Duration::from_secs(30))));
                }
                std::thread::sleep(Duration::from_millis(20));
                let last = tickets.last_taken();
                tickets.confirm(std::mem::replace(&mut before, last), last);
            });
        }
    }
}
