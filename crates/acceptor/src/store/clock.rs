//! The clock that stamps appends, and whether a peer's has lately agreed with it.

use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use silt_consensus::dates::{Arrival, CLOCK_TOLERANCE, WallTime};

/// Many greetings fit in this, so that a busy machine has a quick one among them.
const AGREEMENT_LIFE: Duration = Duration::from_secs(10);

/// This machine's two clocks, read together.
#[derive(Clone, Copy)]
pub struct Now {
    instant: Instant,
    time: WallTime,
}

impl Now {
    pub fn read() -> Self {
        Self { instant: Instant::now(), time: SystemTime::now().into() }
    }
}

#[derive(Default)]
pub struct StampClock {
    agreed_at: Mutex<Option<Now>>,
}

impl StampClock {
    /// A peer's clock read `time` between `asked` and `answered`. A slow answer proves nothing.
    pub fn note_peer(&self, time: WallTime, asked: Now, answered: Now) {
        let is_close = |own: Now| time.0.abs_diff(own.time.0) <= CLOCK_TOLERANCE.as_micros() as u64;
        if is_close(asked) && is_close(answered) {
            *self.agreed_at.lock() = Some(answered);
        }
    }

    pub fn arrival(&self, now: Now) -> Arrival {
        let is_confirmed = self.agreed_at.lock().is_some_and(|then| {
            let elapsed = now.instant.saturating_duration_since(then.instant);
            let expected = then.time.0.saturating_add(elapsed.as_micros() as u64);
            let step = Duration::from_micros(now.time.0.abs_diff(expected));
            elapsed <= AGREEMENT_LIFE && step <= CLOCK_TOLERANCE
        });
        Arrival::At { time: now.time, is_confirmed }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_quick_and_recent_agreement_with_no_step_since_confirms_a_stamp() {
        let origin = Instant::now();
        let now = |instant: u64, time: u64| Now {
            instant: origin + Duration::from_millis(instant),
            time: WallTime(1000 * time),
        };
        let clock = StampClock::default();
        let is_confirmed =
            |now| matches!(clock.arrival(now), Arrival::At { is_confirmed: true, .. });
        clock.note_peer(WallTime(700_000), now(0, 500), now(1, 501));
        clock.note_peer(WallTime(700_000), now(0, 500), now(400, 900));
        assert!(!is_confirmed(now(400, 900)));
        clock.note_peer(WallTime(900_000), now(400, 900), now(401, 901));
        let later = [now(1400, 1900), now(1400, 2100), now(1400, 1700), now(20_400, 20_900)];
        assert_eq!(later.map(is_confirmed), [true, false, false, false]);
    }
}
