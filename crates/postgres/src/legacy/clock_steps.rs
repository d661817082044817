//! The stretches of time that a timeline's clock has passed through twice.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::state::CommitTime;

/// Concurrent commits reach the log out of order, but seldom by this much. So more disorder counts
/// as a setback at once, and less only where concurrency cannot explain it.
pub const DISORDER_MAX: Duration = Duration::from_secs(1);
const DISORDER_MICROSECONDS_MAX: i64 = DISORDER_MAX.as_micros() as i64;
const LONG_MAX: usize = 8;

/// No position is known to have just the commits up to a time within one. Unused ones are empty.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockSteps {
    /// Each begins at a commit's time, and ends at the later time of a commit before it in the log.
    long: [Setback; LONG_MAX],
    /// Only the last short one: some clocks take small steps all day, and would crowd out the long
    /// ones. Those before it are found in earlier versions of this value.
    short: Setback,
}

/// The clock went back `from` one time `to` an earlier one, or not quite that far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setback {
    pub to: CommitTime,
    pub from: CommitTime,
}

impl ClockSteps {
    /// Notes a commit at `time` that follows one at `latest` in the log. `is_surely_later` says
    /// that it also read the clock after that one did.
    pub fn note(&mut self, latest: CommitTime, time: CommitTime, is_surely_later: bool) {
        let new = Setback { to: time, from: latest };
        if new.length() > DISORDER_MICROSECONDS_MAX {
            self.note_long(new);
        } else if new.length() > 0 && is_surely_later {
            self.note_short(latest);
        }
    }

    pub fn around(&self, time: CommitTime) -> Option<Setback> {
        let mut all = self.long.into_iter().chain([self.short]);
        all.find(|setback| (setback.to..setback.from).contains(&time))
    }

    /// Whether a short setback around `time` may have been replaced since. If there was one, the
    /// version as of [`DISORDER_MAX`] after `time` still has it.
    pub fn may_have_forgotten(&self, time: CommitTime) -> bool {
        time < self.short.to
    }

    fn note_long(&mut self, new: Setback) {
        let long = &mut self.long;
        if long.iter().any(|old| old.joined(new) == *old) {
            return;
        }
        if let Some(old) = long.iter_mut().find(|old| old.length() > 0 && old.meets(new)) {
            *old = old.joined(new);
        } else if let Some(unused) = long.iter_mut().find(|old| old.length() == 0) {
            *unused = new;
        } else {
            // None may be forgotten. The two oldest are the likeliest to have left the history.
            long.sort_by_key(|old| old.to);
            long[0] = long[0].joined(long[1]);
            long[1] = new;
        }
    }

    /// The first commits after the step may have passed for concurrent ones, so this doubts all the
    /// time that they could have named.
    fn note_short(&mut self, from: CommitTime) {
        let to = CommitTime(from.0.saturating_sub(DISORDER_MICROSECONDS_MAX));
        let new = Setback { to, from };
        self.short = if self.short.meets(new) { self.short.joined(new) } else { new };
    }
}

impl Setback {
    fn length(self) -> i64 {
        self.from.0.saturating_sub(self.to.0)
    }

    fn joined(self, other: Self) -> Self {
        Self { to: self.to.min(other.to), from: self.from.max(other.from) }
    }

    fn meets(self, other: Self) -> bool {
        self.to <= other.from && other.to <= self.from
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seconds(count: i64) -> CommitTime {
        CommitTime(count * 1_000_000)
    }

    #[test]
    fn only_the_times_that_came_twice_are_in_doubt() {
        let mut clock_steps = ClockSteps::default();
        clock_steps.note(seconds(50), seconds(49), false);
        clock_steps.note(seconds(200), seconds(100), false);
        let noted = clock_steps;
        clock_steps.note(seconds(200), seconds(150), false);
        assert_eq!(clock_steps, noted, "the commits that follow write nothing more");
        let doubts = [0, 49, 99, 100, 199, 200].map(|at| clock_steps.around(seconds(at)).is_some());
        assert_eq!(doubts, [false, false, false, true, true, false]);
    }

    #[test]
    fn beyond_its_room_it_doubts_more_of_the_oldest_times_and_forgets_none() {
        let mut clock_steps = ClockSteps::default();
        (1..20)
            .for_each(|step| clock_steps.note(seconds(100 * step + 2), seconds(100 * step), false));
        assert!((1..20).all(|step| clock_steps.around(seconds(100 * step + 1)).is_some()));
        assert!((12..20).all(|step| clock_steps.around(seconds(100 * step + 50)).is_none()));
    }

    #[test]
    fn short_ones_that_meet_are_joined_and_others_are_left_to_earlier_versions() {
        let mut clock_steps = ClockSteps::default();
        let mut step_back_from = |second| {
            clock_steps.note(seconds(second), CommitTime(seconds(second).0 - 1), true);
            clock_steps
        };
        let [_, joined, later] = [50, 51, 60].map(&mut step_back_from);
        let doubts = [48, 49, 50, 51].map(|at| joined.around(seconds(at)).is_some());
        assert_eq!(doubts, [false, true, true, false]);
        assert!(later.around(seconds(50)).is_none() && later.may_have_forgotten(seconds(50)));
    }
}
