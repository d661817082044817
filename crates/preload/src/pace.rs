//! Decides how long a process pauses, so that all together write no more WAL than the host allows.
//!
//! A process owes the WAL that it has written, and pays that off at its *share* of the rate. All
//! have the same share, which falls for as long as they pay more than the rate between them. So a
//! session that writes less than the share never pauses, however many others write in bulk.
//! See `journal/pacing-bulk-writers.md`.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use silt_preload_protocol::wal::WalRate;

/// A process may owe this much without a pause.
const FREE_BYTES: f64 = (256 << 10) as f64;
/// A transaction holds locks, so it is not paused before it has written this much.
const SMALL_TRANSACTION_BYTES: u64 = 1 << 20;
/// From then on, it is looked at after each step of this size.
const STEP_BYTES: u64 = 64 << 10;
/// Postgres adds what parallel workers wrote to their leader's count, though they have paid for it.
const CHARGE_BYTES_MAX: u64 = 4 << 20;
/// The share is the rate, divided by one more for each of these by which payments are ahead of it.
const SHARER_NANOS: f64 = 10e6;
/// Shorter pauses are saved up. Longer ones are cut into parts, between which the share can change.
const PAUSE_MIN: Duration = Duration::from_millis(1);
const PAUSE_MAX: Duration = Duration::from_millis(10);

/// One process's account. Times are `monotonic_nanos`.
#[derive(Default)]
pub struct Account {
    /// How much of the process's WAL has been added to `owed`, or written while there was no limit.
    charged: u64,
    next_look: u64,
    owed: f64,
    paid_at: u64,
}

impl Account {
    /// Adds to what is owed, given all the WAL that the process has `written`. Returns whether this
    /// is a moment at which it may pause.
    pub fn charge(&mut self, rate: &WalRate, written: u64, is_between_transactions: bool) -> bool {
        if written < self.next_look && !is_between_transactions {
            return false;
        }
        let step = if is_between_transactions { SMALL_TRANSACTION_BYTES } else { STEP_BYTES };
        let bytes = written.saturating_sub(self.charged).min(CHARGE_BYTES_MAX);
        let is_limited = rate.bytes_per_second.load(Relaxed) != 0;
        (self.charged, self.next_look) = (written, written + step);
        self.owed = if is_limited { self.owed + bytes as f64 } else { 0.0 };
        is_limited
    }

    /// Pays for the time since the last call. Returns how long to pause before the next, if at all.
    pub fn pay(&mut self, rate: &WalRate, now: u64) -> Option<Duration> {
        let per_nano = Some(rate.bytes_per_second.load(Relaxed)).filter(|&it| it > 0)? as f64 / 1e9;
        let ahead = rate.paid_until.load(Relaxed).saturating_sub(now);
        let share = per_nano / (1.0 + ahead as f64 / SHARER_NANOS);
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.paid_at, now));
        let paid = self.owed.min(share * elapsed as f64);
        self.owed -= paid;
        // What was written over a long time at less than the share takes nothing from later writers.
        let since = now - elapsed.min(PAUSE_MAX.as_nanos() as u64);
        rate.paid_until.fetch_max(since, Relaxed);
        rate.paid_until.fetch_add((paid / per_nano) as u64, Relaxed);
        let pause = Duration::from_nanos(((self.owed - FREE_BYTES) / share) as u64);
        (pause >= PAUSE_MIN).then(|| pause.min(PAUSE_MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK_NANOS: u64 = 1_000_000;
    const SECONDS: u64 = 40;

    /// A process that writes `bytes` at each tick, and commits after each `ticks` of them.
    #[derive(Default)]
    struct Process {
        bytes: u64,
        ticks: u64,
        account: Account,
        written: u64,
        paused_until: Option<u64>,
        pauses: u64,
        pauses_amid_transactions: u64,
    }

    fn processes(count: usize, bytes: u64, ticks: u64) -> impl Iterator<Item = Process> {
        (0..count).map(move |_| Process { bytes, ticks, ..Process::default() })
    }

    /// Returns the processes, and the share of the rate that they used in the second half.
    fn run(bytes_per_second: u64, all: impl Iterator<Item = Process>) -> (Vec<Process>, f64) {
        let rate = &WalRate { bytes_per_second: bytes_per_second.into(), ..WalRate::default() };
        let (mut all, mut late_bytes) = (Vec::from_iter(all), 0);
        for tick in 1..=SECONDS * 1000 {
            let now = tick * TICK_NANOS;
            for it in all.iter_mut().filter(|it| it.paused_until.is_none_or(|until| until <= now)) {
                let is_between = it.written.is_multiple_of(it.bytes * it.ticks);
                let looks = it.paused_until.take().is_some()
                    || it.account.charge(rate, it.written, is_between);
                if let Some(pause) = looks.then(|| it.account.pay(rate, now)).flatten() {
                    it.paused_until = Some(now + pause.as_nanos() as u64);
                    it.pauses += 1;
                    it.pauses_amid_transactions += u64::from(!is_between);
                } else {
                    it.written += it.bytes;
                    late_bytes += if tick > SECONDS * 500 { it.bytes } else { 0 };
                }
            }
        }
        (all, late_bytes as f64 / (bytes_per_second * SECONDS / 2) as f64)
    }

    #[test]
    fn bulk_writers_share_the_rate_and_small_sessions_beside_them_never_pause() {
        for (rate, writers) in [(1_000_000, 1), (1_000_000, 8), (20_000_000, 1), (20_000_000, 64)] {
            let bulk = processes(writers, 100_000, 1 << 30);
            let (all, used) = run(rate, processes(4, 30, 10).chain(bulk));
            assert!((0.9..1.15).contains(&used), "{writers} writers used {used} of {rate}");
            assert!(all[..4].iter().all(|it| it.pauses == 0));
            assert!(all[4..].iter().all(|it| it.written * 2 > all[4].written));
        }
    }

    #[test]
    fn small_transactions_that_are_too_many_pause_only_where_they_hold_no_locks() {
        for (sessions, bytes, ticks) in [(100, 500, 2), (8, 100_000, 9), (1, 100_000, 1)] {
            let (all, used) = run(5_000_000, processes(sessions, bytes, ticks));
            assert!((0.9..1.15).contains(&used), "{sessions} sessions used {used}");
            assert!(all.iter().all(|it| it.pauses > 0 && it.pauses_amid_transactions == 0));
        }
    }

    #[test]
    fn nothing_is_owed_for_what_was_written_without_a_limit() {
        let (rate, mut account) = (&WalRate::default(), Account::default());
        assert!(!account.charge(rate, 1 << 30, false));
        rate.bytes_per_second.store(1_000_000, Relaxed);
        assert!(account.charge(rate, 1 << 30, true));
        assert_eq!(account.pay(rate, 1), None);
    }
}
