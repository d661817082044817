//! Follows the acceptors for a replica, and gives Postgres's redo what they have saved.
//!
//! Any trouble ends the replica, and the next connection starts one at the head. So it needs no way to
//! catch up, and nothing ever waits for it.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use silt_base::{Error, Lsn, Result};
use silt_log_client::Log;
use silt_postgres::wal::{NamedPage, StandbyWal};
use silt_preload_protocol::monotonic_nanos;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::metrics::METRICS;

/// The host holds this much WAL that is not replayed yet, and one more read's worth.
const AHEAD_BYTES_MAX: u64 = 32 << 20;
/// A replica ends if a commit that it has heard of is not replayed after this long.
const LAG_MAX: Duration = Duration::from_secs(30);
const LAG_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A redo that has nothing to do returns to Postgres this often, to take its signals.
const IDLE_PATIENCE: Duration = Duration::from_millis(250);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// How long a start waits for transactions that have many subtransactions.
const OVERFLOW_PATIENCE: Duration = Duration::from_secs(4);

/// An LSN that only rises.
type Progress = watch::Sender<Lsn>;

/// Invariant: `replayed <= received`, and all before `received` is saved.
pub struct Replay {
    wal: Mutex<StandbyWal>,
    received: Progress,
    replayed: Progress,
    /// How far Postgres has read, which is some hundred records ahead of its redo.
    pub decoded: Progress,
    /// The furthest LSN that is known to be saved.
    wanted: Progress,
    /// The end of each run that is not replayed, and since when it has waited, in [`monotonic_nanos`].
    waiting: Mutex<VecDeque<(Lsn, u64)>>,
    /// Since when no acceptor has answered.
    cut_off_at: Mutex<Option<Instant>>,
}

impl Replay {
    pub fn new(wal: StandbyWal) -> Self {
        let [received, replayed, decoded, wanted] = [wal.end(); 4].map(watch::Sender::new);
        Self {
            wal: Mutex::new(wal),
            received,
            replayed,
            decoded,
            wanted,
            waiting: Mutex::default(),
            cut_off_at: Mutex::default(),
        }
    }

    pub fn received(&self) -> Lsn {
        *self.received.borrow()
    }

    /// From where acceptors are to keep the WAL. A replica that is cut off from them lives on, and must
    /// not fill their disks.
    pub fn needs_wal_from(&self) -> Option<Lsn> {
        let is_cut_off = self.cut_off_at.lock().is_some_and(|at| at.elapsed() > LAG_MAX);
        (!is_cut_off).then(|| self.received())
    }

    pub fn replayed(&self) -> Lsn {
        *self.replayed.borrow()
    }

    /// Since when the oldest WAL has waited that is not replayed, in [`monotonic_nanos`].
    pub fn unreplayed_since(&self) -> u64 {
        self.waiting.lock().front().map_or_else(monotonic_nanos, |(_, since)| *since)
    }

    /// Says that the WAL is saved up to `lsn`.
    pub fn want(&self, lsn: Lsn) {
        raise(&self.wanted, lsn);
    }

    pub async fn until_replayed(&self, lsn: Lsn) {
        let _ = self.replayed.subscribe().wait_for(|replayed| *replayed >= lsn).await;
    }

    /// Answers Postgres's read of a segment.
    pub fn read(&self, lsn: Lsn, buffer: &mut [u8]) {
        self.wal.lock().read(lsn, buffer);
        raise(&self.decoded, self.received().min(lsn + buffer.len() as u64));
    }

    /// Takes redo's word for how far it has come. Postgres reads ahead of its redo, so this waits for
    /// more WAL only once all has been replayed.
    pub async fn note_replayed(&self, claimed: Lsn) -> Result<()> {
        let (mut received, replayed) = (self.received.subscribe(), claimed.min(self.received()));
        self.wal.lock().note_replayed(replayed)?;
        while self.waiting.lock().pop_front_if(|(end, _)| *end <= replayed).is_some() {}
        raise(&self.replayed, replayed);
        let _ = timeout(IDLE_PATIENCE, received.wait_for(|received| *received > replayed)).await;
        Ok(())
    }

    /// Returns why the replica must end. `on_pages` hears of each run's pages before Postgres does.
    pub async fn follow(&self, log: &Log, on_pages: impl Fn(Vec<NamedPage>)) -> Error {
        tokio::select! {
            failure = self.receive(log, on_pages) => failure.context("it cannot follow its branch"),
            () = until_far_behind(&self.wanted, &self.received, &self.replayed) => {
                Error::superseded(format_args!("it is over {LAG_MAX:?} behind its branch"))
            }
        }
    }

    /// Returns if Postgres, which is starting, cannot admit clients for a while to come.
    pub async fn until_start_is_held_up(&self) -> Error {
        loop {
            let had_overflowed = self.wal.lock().has_overflowed_snapshot();
            sleep(if had_overflowed { OVERFLOW_PATIENCE } else { RETRY_PAUSE }).await;
            if had_overflowed && self.wal.lock().has_overflowed_snapshot() {
                return Error::busy(
                    "a replica cannot start while a transaction with over 64 subtransactions is \
                     open on its branch: retry later",
                );
            }
        }
    }

    async fn receive(&self, log: &Log, on_pages: impl Fn(Vec<NamedPage>)) -> Error {
        let mut reader = log.follower(self.received());
        let mut at_head_at = monotonic_nanos();
        loop {
            let room_at = Lsn(self.received().0.saturating_sub(AHEAD_BYTES_MAX));
            // Otherwise the next run has waited on the acceptors already.
            let is_at_head =
                self.replayed() >= room_at && reader.position() >= reader.known_commit();
            self.until_replayed(room_at).await;
            let wanted = *self.wanted.borrow();
            let (read, cut_off_at) = (reader.read(wanted).await, self.cut_off_at.lock().take());
            if is_at_head {
                at_head_at = monotonic_nanos();
            }
            let pushed = match read {
                Ok(run) if run.is_empty() => continue,
                Ok(run) => self.wal.lock().push(run),
                // Open sessions go on without acceptors.
                Err(error) if error.is_retryable() => {
                    *self.cut_off_at.lock() = cut_off_at.or(Some(Instant::now()));
                    sleep(RETRY_PAUSE).await;
                    continue;
                }
                Err(error) => Err(error),
            };
            match pushed {
                Ok(pages) => on_pages(pages),
                Err(error) => return error,
            }
            METRICS.replica_bytes.inc_by(reader.position().since(self.received()));
            self.waiting.lock().push_back((reader.position(), at_head_at));
            self.want(reader.known_commit());
            raise(&self.received, reader.position());
        }
    }
}

/// It counts checks, so that a host which was frozen gets its time to catch up. A replica that has
/// replayed all that it can get, as in an outage of the acceptors, is not to blame.
async fn until_far_behind(wanted: &Progress, received: &Progress, replayed: &Progress) {
    let checks = LAG_MAX.div_duration_f32(LAG_CHECK_INTERVAL) as usize;
    let mut heard = VecDeque::new();
    loop {
        sleep(LAG_CHECK_INTERVAL).await;
        heard.push_back(*wanted.borrow());
        let overdue = (heard.len() > checks).then(|| heard.pop_front()).flatten();
        if overdue.is_some_and(|it| it.min(*received.borrow()) > *replayed.borrow()) {
            return;
        }
    }
}

fn raise(lsn: &Progress, to: Lsn) {
    lsn.send_if_modified(|lsn| std::mem::replace(lsn, to.max(*lsn)) < to);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn it_ends_when_its_redo_stays_behind_and_not_when_acceptors_are_silent() {
        let [received, replayed, wanted] = [Lsn(100); 3].map(watch::Sender::new);
        let behind = until_far_behind(&wanted, &received, &replayed);
        let mut behind = std::pin::pin!(behind);
        let mut ends_within = async |time| timeout(time, &mut behind).await.is_ok();
        raise(&wanted, Lsn(200));
        assert!(!ends_within(3 * LAG_MAX).await);
        for (lsn, to) in [(&replayed, 200), (&received, 300), (&wanted, 300)] {
            raise(lsn, Lsn(to));
        }
        assert!(!ends_within(LAG_MAX - LAG_CHECK_INTERVAL).await);
        assert!(ends_within(3 * LAG_CHECK_INTERVAL).await);
    }
}
