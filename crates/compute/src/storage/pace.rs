//! Chooses how fast a writer may go, from what its page servers have ingested. It does no I/O.
//!
//! A fork of the head waits for the WAL that is not ingested yet. So the writer is steered to a lag
//! of half a second of ingest: it gets the rate of ingest, more while its lag is less than that, and
//! less while it is more.

use std::time::Duration;

use silt_base::Lsn;
use tokio::time::Instant;

const LAG_SECONDS: f64 = 0.5;
/// A lag that is off is corrected over this time.
const CORRECTION_SECONDS: f64 = 1.0;
/// Below this fraction of the greatest lag, ingest waits for the writer and its rate says nothing.
const FREE_LAG_DIVISOR: u64 = 8;
/// However far ahead it is, a writer gets this share of the rate of ingest, and the minimum.
const SHARE_MIN: f64 = 0.5;
const RATE_MIN: f64 = 1e6;
/// Ingest moves in batches, so a shorter time gives no rate.
const SAMPLE_MIN: Duration = Duration::from_millis(200);
/// A page server that answers and ingests nothing for this long is stuck, and commits go on without it.
const STALL_MAX: Duration = Duration::from_secs(10);

pub struct Pace {
    lag_max: u64,
    /// The answer at which the last sample ended.
    sampled: Option<(Lsn, Instant)>,
    /// In bytes a second.
    ingest_rate: Option<f64>,
    stalled_for: Duration,
}

impl Pace {
    pub fn new(lag_max: u64) -> Self {
        Self { lag_max, sampled: None, ingest_rate: None, stalled_for: Duration::ZERO }
    }

    /// Takes an answer of the page servers. Returns the writer's limit in bytes a second, if any.
    pub fn limit(&mut self, ingested: Lsn, saved: Lsn, now: Instant) -> Option<f64> {
        self.sample(ingested, now);
        let (lag, free_lag) = (saved.since(ingested), self.lag_max / FREE_LAG_DIVISOR);
        if lag <= free_lag || self.stalled_for >= STALL_MAX {
            return None;
        }
        let rate = self.ingest_rate?;
        let wanted_lag = (rate * LAG_SECONDS).clamp(free_lag as f64, self.lag_max as f64);
        let limit = rate + (wanted_lag - lag as f64) / CORRECTION_SECONDS;
        Some(limit.max(rate * SHARE_MIN).max(RATE_MIN))
    }

    fn sample(&mut self, ingested: Lsn, now: Instant) {
        let (before, since) = *self.sampled.get_or_insert((ingested, now));
        let time = now - since;
        // Another page server has taken over, or the writer was idle.
        if ingested < before || time > STALL_MAX {
            *self = Self { sampled: Some((ingested, now)), ..Self::new(self.lag_max) };
        } else if time >= SAMPLE_MIN {
            let rate = ingested.since(before) as f64 / time.as_secs_f64();
            // A high sample shows what ingest can do. A low one may be only a pause.
            self.ingest_rate = Some(rate.max(rate.midpoint(self.ingest_rate.unwrap_or(rate))));
            self.stalled_for =
                if ingested > before { Duration::ZERO } else { self.stalled_for + time };
            self.sampled = Some((ingested, now));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(250);
    const WRITER_MB: f64 = 500.0;

    /// The writer's rate and its lag after each step, given what ingest can do in it. All in MB.
    fn simulate(capacities: impl IntoIterator<Item = f64>) -> Vec<(f64, f64)> {
        let (mut pace, mut now) = (Pace::new(256 << 20), Instant::now());
        let (mut ingested, mut saved, mut rate) = (Lsn::ZERO, Lsn::ZERO, WRITER_MB);
        let bytes = |rate: f64| (rate * 1e6 * STEP.as_secs_f64()) as u64;
        Vec::from_iter(capacities.into_iter().map(|capacity| {
            (now, saved) = (now + STEP, saved + bytes(rate));
            ingested = saved.min(ingested + bytes(capacity));
            rate = pace.limit(ingested, saved, now).map_or(WRITER_MB, |it| WRITER_MB.min(it / 1e6));
            (rate, saved.since(ingested) as f64 / 1e6)
        }))
    }

    #[test]
    fn a_writer_settles_at_the_rate_of_uneven_ingest_and_less_than_a_second_ahead() {
        for mean in [50.0, 200.0, 400.0] {
            let steps = simulate([0.8, 1.2, 1.0].repeat(100).into_iter().map(|it| it * mean));
            for &(rate, lag) in &steps[100..] {
                assert!((0.6..1.4).contains(&(rate / mean)) && lag < mean, "{mean}: {rate}, {lag}");
            }
        }
    }

    #[test]
    fn a_pause_of_ingest_holds_the_writer_and_a_stuck_server_does_not() {
        let steps = simulate([[200.0; 60], [0.0; 60], [200.0; 60]].concat());
        assert!(steps[60..96].iter().all(|(_, lag)| *lag < 256.0), "{steps:?}");
        assert!(steps[104..120].iter().all(|(rate, _)| *rate >= WRITER_MB));
        assert!(steps[121..].iter().all(|(rate, _)| (100.0..200.0).contains(rate)));
    }
}
