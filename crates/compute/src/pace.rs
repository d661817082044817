//! Slows a writer that outruns its scratch or its page servers, by delaying its writes.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Once the scratch is half full, its remaining room is made to last at least this long.
const ROOM_LASTS: Duration = Duration::from_secs(2);
/// The keeper's own commit and reads wait in the same lines, so no delay is long.
const DELAY_MAX: Duration = Duration::from_millis(500);
/// Shorter delays are saved up, since a timer cannot keep them.
const DELAY_MIN: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct Pace(Mutex<State>);

#[derive(Default)]
struct State {
    /// Bytes a second, of log and of pages each.
    scratch_rate: Option<f64>,
    /// Bytes of log a second.
    ingest_rate: Option<f64>,
    /// When all that was written so far is paid for.
    log_paid_at: Option<Instant>,
    pages_paid_at: Option<Instant>,
}

impl Pace {
    pub fn follow_scratch(&self, used: u64, limit: u64) {
        let room = limit.saturating_sub(used).max(1) as f64;
        self.0.lock().scratch_rate = (used > limit / 2).then(|| room / ROOM_LASTS.as_secs_f64());
    }

    pub fn follow_ingest(&self, bytes_per_second: Option<f64>) {
        self.0.lock().ingest_rate = bytes_per_second;
    }

    /// When a write of `bytes` to the log at `now` may return, if not at once.
    pub fn admit_log(&self, bytes: u64, now: Instant) -> Option<Instant> {
        let mut state = self.0.lock();
        let rate = [state.scratch_rate, state.ingest_rate].into_iter().flatten().reduce(f64::min);
        charge(&mut state.log_paid_at, bytes, rate, now)
    }

    /// The same for pages. Hints and temporary files fill the scratch without any log.
    pub fn admit_pages(&self, bytes: u64, now: Instant) -> Option<Instant> {
        let mut state = self.0.lock();
        let rate = state.scratch_rate;
        charge(&mut state.pages_paid_at, bytes, rate, now)
    }
}

fn charge(
    paid: &mut Option<Instant>,
    bytes: u64,
    rate: Option<f64>,
    now: Instant,
) -> Option<Instant> {
    let cost = Duration::from_secs_f64((bytes as f64 / rate?).min(DELAY_MAX.as_secs_f64()));
    let paid_at = (paid.map_or(now, |paid| paid.max(now)) + cost).min(now + DELAY_MAX);
    *paid = Some(paid_at);
    (paid_at >= now + DELAY_MIN).then_some(paid_at)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn the_fuller_the_scratch_the_longer_the_delay() {
        let now = Instant::now();
        let delay = |used| {
            let pace = Pace::default();
            pace.follow_scratch(used * MIB, 64 * MIB);
            pace.admit_log(MIB, now).map(|until| until - now)
        };
        assert_eq!(delay(32), None);
        assert_eq!(delay(48), Some(ROOM_LASTS / 16));
        assert_eq!(delay(56), Some(ROOM_LASTS / 8));
        assert_eq!(delay(64), Some(DELAY_MAX));
    }

    #[test]
    fn small_writes_add_up_to_the_ingest_rate() {
        let (pace, start) = (Pace::default(), Instant::now());
        pace.follow_ingest(Some(1e6));
        let end = (0..10_000).fold(start, |now, _| pace.admit_log(100, now).unwrap_or(now));
        assert!((end - start).abs_diff(Duration::from_secs(1)) <= DELAY_MIN);
        pace.follow_ingest(None);
        assert_eq!(pace.admit_log(MIB, end + DELAY_MIN), None);
    }
}
