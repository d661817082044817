//! A node watches its own wall clock, which may go back and return between two controllers' looks.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

/// Clocks that differ by no more than this count as the same.
pub const CLOCK_TOLERANCE: Duration = Duration::from_millis(250);
const STEPS_MAX: usize = 8;

/// A node's answer to a ping.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClockReading {
    pub time: SystemTime,
    /// How long ago its clock went back, and how far.
    pub steps_back: Vec<(Duration, Duration)>,
}

#[derive(Default)]
pub(super) struct WallClock {
    /// The last reading, and an instant just after it.
    last: Option<(SystemTime, Instant)>,
    /// The oldest first. Never forgotten, only merged into the next.
    steps_back: Vec<(Instant, Duration)>,
}

impl WallClock {
    pub fn read(&mut self) -> ClockReading {
        let (before, time, after) =
            (Instant::now(), SystemTime::now().max(UNIX_EPOCH), Instant::now());
        if let Some((last, at)) = self.last.replace((time, after))
            && let Ok(step) = (last + (before - at)).duration_since(time)
            && step > CLOCK_TOLERANCE
        {
            tracing::warn!(?step, "the clock went back");
            self.steps_back.push((after, step));
            if self.steps_back.len() > STEPS_MAX {
                let (_, oldest) = self.steps_back.remove(0);
                self.steps_back[0].1 += oldest;
            }
        }
        let steps_back = self.steps_back.iter().map(|&(at, step)| (after - at, step)).collect();
        ClockReading { time, steps_back }
    }
}
