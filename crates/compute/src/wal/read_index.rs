//! Asks a quorum on behalf of all of a compute's sessions, which share its rounds.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use futures::stream::FuturesOrdered;
use futures::{StreamExt, TryFutureExt};
use parking_lot::Mutex;
use silt_base::metrics::{self, Refresh};
use silt_base::timing::Waited;
use silt_base::waits::{self, On, Waits};
use silt_base::{Result, planted};
use silt_preload_protocol::{ControlBlock, SESSIONS_MAX, Ticket};
use silt_wire::protocol::compute::ROUND_AGE_MAX;
use tokio::sync::Notify;

/// With one, a request would wait for the rest of another's round and then for its own. The limit
/// bounds what a busy or hostile compute costs the acceptors.
const ROUNDS_MAX: usize = 2;

/// To a backend this is the same as a clock that stands still.
fn rounds_never_age() -> bool {
    planted::is_on("rounds-never-age")
}

pub struct ReadIndexBatcher {
    control: Arc<ControlBlock>,
    wanted: Notify,
    /// Rounds of two kinds may end out of order. The library can change its copy of this.
    confirmed: Mutex<Ticket>,
    /// No more of the library's waits are believed than the host has seen tickets.
    tickets: AtomicU64,
    published_waits: AtomicU64,
}

impl ReadIndexBatcher {
    pub fn new(control: Arc<ControlBlock>) -> Arc<Self> {
        let nanos = if rounds_never_age() { u64::MAX } else { ROUND_AGE_MAX.as_nanos() as u64 };
        control.round_nanos_max.store(nanos, Relaxed);
        let (wanted, confirmed, tickets, published_waits) = Default::default();
        let batcher = Arc::new(Self { control, wanted, confirmed, tickets, published_waits });
        metrics::refresh_before_rendering(&batcher);
        batcher
    }

    /// The tickets that have been taken so far need one of [`Self::run`]'s rounds.
    pub fn request(&self) {
        self.wanted.notify_one();
    }

    /// Backends have taken `count` more tickets, or a hostile one says so.
    pub fn note_tickets(&self, count: u32) {
        self.tickets.fetch_add(u64::from(count).min(SESSIONS_MAX as u64), Relaxed);
    }

    /// A round has succeeded that was asked after `last` was taken.
    pub fn confirm(&self, last: Ticket) {
        let mut confirmed = self.confirmed.lock();
        if !confirmed.covers(last) {
            self.control.term.confirm(std::mem::replace(&mut confirmed, last), last);
        }
    }

    /// What replies have waited for rounds, as the library tells it.
    pub fn waited(&self) -> Waited {
        let tickets = &self.control.term;
        let count = tickets.awaited.load(Relaxed).min(self.tickets.load(Relaxed));
        Waited { count, micros: tickets.awaited_nanos.load(Relaxed) / 1000, object_requests: 0 }
    }

    /// Confirms each ticket by a call of `ask` that began after it was taken, until a call fails.
    pub async fn run<Round>(&self, ask: impl Fn() -> Round) -> Result<()>
    where
        Round: Future<Output = Result<()>>,
    {
        let tickets = &self.control.term;
        let (mut rounds, mut asked_for) = (FuturesOrdered::new(), Ticket::default());
        loop {
            tokio::select! {
                biased;
                Some(confirmed) = rounds.next() => self.confirm(confirmed?),
                () = self.wanted.notified(), if rounds.len() < ROUNDS_MAX => {
                    let last = tickets.last_taken();
                    if std::mem::replace(&mut asked_for, last) != last {
                        rounds.push_back(ask().map_ok(move |()| last));
                    }
                }
            }
        }
    }
}

/// Only a backend knows whether its reply needed the round that it asked for.
impl Refresh for ReadIndexBatcher {
    fn refresh(&self) {
        let total = self.waited().count;
        let new = total.saturating_sub(self.published_waits.fetch_max(total, Relaxed));
        if new > 0 {
            let waits = Waits::default().plus(new, On::Quorum);
            waits::blocking_operation("postgres_replies", || waits::add(waits));
        }
    }
}

impl Drop for ReadIndexBatcher {
    fn drop(&mut self) {
        self.refresh();
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::time::Duration;

    use futures::FutureExt;
    use silt_base::Error;
    use tokio::sync::oneshot;

    use super::*;

    #[test]
    fn only_a_later_round_that_succeeds_is_shared() {
        let control = Arc::new(ControlBlock::create().unwrap().0);
        let (batcher, rounds) = (ReadIndexBatcher::new(control.clone()), RefCell::new(Vec::new()));
        let mut run = std::pin::pin!(batcher.run(|| {
            let (answer, round) = oneshot::channel();
            rounds.borrow_mut().push(answer);
            round.map(|answer| answer.unwrap())
        }));
        let mut take = || {
            let ticket = control.term.take();
            batcher.request();
            assert!((&mut run).now_or_never().is_none());
            ticket
        };
        let tickets = [take(), take(), take(), take()];
        assert_eq!(rounds.borrow().len(), 2, "two rounds overlap, and the others wait");
        let confirmed = || tickets.map(|ticket| control.term.wait(ticket, Duration::ZERO));
        let mut answer = |answer| {
            rounds.borrow_mut().remove(0).send(answer).unwrap();
            (&mut run).now_or_never()
        };

        assert!(answer(Ok(())).is_none());
        assert_eq!(confirmed(), [true, false, false, false]);
        assert!(answer(Ok(())).is_none());
        assert_eq!(confirmed(), [true, true, false, false]);
        assert_eq!(rounds.borrow().len(), 1, "the last two tickets share a round");
        assert!(answer(Err(Error::superseded("deposed"))).unwrap().is_err());
        assert_eq!(confirmed(), [true, true, false, false]);
    }
}
