//! Backpressure on a writer that outruns its page servers.
//!
//! The library pauses the processes that write most (`preload/src/pace.rs`). Only if the compute
//! goes far beyond its rate all the same, as a hostile one can, does the host hold back all its WAL.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use silt_preload_protocol::ControlBlock;

use crate::metrics::METRICS;

/// The library counts no padding and no headers of pages, and keeps to the rate only on average.
const RATE_MARGIN: f64 = 1.5;
/// More than a hundred sessions can write before the library first pauses them.
const BURST_BYTES: f64 = (128 << 20) as f64;
/// Commits wait in the same line, so no delay is long.
const DELAY_MAX: Duration = Duration::from_millis(500);
/// Shorter delays are saved up, since a timer cannot keep them.
const DELAY_MIN: Duration = Duration::from_millis(2);
/// The most pauses that the host believes at one look, since all computes share the metric.
const PAUSES_MAX: u64 = 10_000;

pub struct Throttle {
    control: Arc<ControlBlock>,
    limit: Mutex<Option<HardLimit>>,
}

struct HardLimit {
    bytes_per_second: f64,
    /// What was written beyond that rate, as of `at`.
    excess: f64,
    at: Instant,
}

impl Throttle {
    pub fn new(control: Arc<ControlBlock>) -> Self {
        Self { control, limit: Mutex::default() }
    }

    /// `None` lets the writer go free.
    pub fn set_rate(&self, bytes_per_second: Option<f64>, now: Instant) {
        let shared = &self.control.wal_rate;
        shared.bytes_per_second.store(bytes_per_second.unwrap_or(0.0) as u64, Relaxed);
        METRICS.slowed_writes.inc_by(shared.pauses.swap(0, Relaxed).min(PAUSES_MAX));
        let mut limit = self.limit.lock();
        let (excess, at) = limit.as_ref().map_or((0.0, now), |it| (it.excess, it.at));
        *limit =
            bytes_per_second.map(|it| HardLimit { bytes_per_second: it * RATE_MARGIN, excess, at });
    }

    /// How long all of the compute's WAL waits, after `bytes` of it at `now`.
    pub fn delay(&self, bytes: u64, now: Instant) -> Option<Duration> {
        let mut limit = self.limit.lock();
        let HardLimit { bytes_per_second: rate, excess, at } = limit.as_mut()?;
        let paid = now.saturating_duration_since(std::mem::replace(at, now)).as_secs_f64() * *rate;
        let excess_max = BURST_BYTES + DELAY_MAX.as_secs_f64() * *rate;
        *excess = ((*excess - paid).max(0.0) + bytes as f64).min(excess_max);
        let delay = Duration::from_secs_f64((*excess - BURST_BYTES).max(0.0) / *rate);
        (delay >= DELAY_MIN).then_some(delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: f64 = 1e6;
    const WRITE_BYTES: u64 = 100_000;

    fn limited(now: Instant) -> Throttle {
        let throttle = Throttle::new(Arc::new(ControlBlock::create().unwrap().0));
        throttle.set_rate(Some(RATE), now);
        throttle
    }

    #[test]
    fn a_compute_that_keeps_to_its_rate_after_a_burst_is_never_held() {
        let start = Instant::now();
        let throttle = limited(start);
        assert_eq!(throttle.control.wal_rate.bytes_per_second.load(Relaxed), 1_000_000);
        assert_eq!(throttle.delay(100 << 20, start), None);
        for tenth in 1..10_000 {
            let now = start + tenth * Duration::from_millis(100);
            assert_eq!(throttle.delay(WRITE_BYTES / 4 * 5, now), None);
        }
    }

    #[test]
    fn one_that_ignores_the_rate_is_held_to_it_whatever_it_writes_in_the_control_block() {
        let start = Instant::now();
        let throttle = limited(start);
        let end = (0..10_000).fold(start, |now, _| {
            throttle.set_rate(Some(RATE), now);
            throttle.control.wal_rate.bytes_per_second.store(0, Relaxed);
            now + throttle.delay(WRITE_BYTES, now).unwrap_or_default()
        });
        let expected = Duration::from_secs_f64((1e9 - BURST_BYTES) / (RATE * RATE_MARGIN));
        assert!((end - start).abs_diff(expected) <= DELAY_MIN);
        throttle.set_rate(None, end);
        assert_eq!(throttle.delay(1 << 30, end), None);
    }
}
