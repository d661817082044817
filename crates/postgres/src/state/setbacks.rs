//! The stretches of time that a timeline's clock has passed through twice.

use serde::{Deserialize, Serialize};

use super::CommitTime;

/// Concurrent commits reach the log out of order, but seldom by this many microseconds.
const DISORDER_MAX: i64 = 1_000_000;
const KEPT_MAX: usize = 8;

/// Each begins at a commit's time, and ends at the later time of a commit before it in the log.
/// So no position has just the commits up to a time within one. Unused ones are empty.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setbacks([Setback; KEPT_MAX]);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setback {
    pub to: CommitTime,
    pub from: CommitTime,
}

impl Setbacks {
    /// Notes a commit at `time` that follows one at `latest`.
    pub fn note(&mut self, latest: CommitTime, time: CommitTime) {
        let new = Setback { to: time, from: latest };
        if new.length() <= DISORDER_MAX || self.0.iter().any(|old| old.joined(new) == *old) {
            return;
        }
        if let Some(old) = self.0.iter_mut().find(|old| old.length() > 0 && old.meets(new)) {
            *old = old.joined(new);
        } else if let Some(unused) = self.0.iter_mut().find(|old| old.length() == 0) {
            *unused = new;
        } else {
            // None may be forgotten. The two oldest are the likeliest to have left the history.
            self.0.sort_by_key(|old| old.to);
            self.0[0] = self.0[0].joined(self.0[1]);
            self.0[1] = new;
        }
    }

    pub fn around(&self, time: CommitTime) -> Option<Setback> {
        self.0.into_iter().find(|setback| (setback.to..setback.from).contains(&time))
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
        let mut setbacks = Setbacks::default();
        setbacks.note(seconds(50), seconds(49));
        setbacks.note(seconds(200), seconds(100));
        let noted = setbacks;
        setbacks.note(seconds(200), seconds(150));
        assert_eq!(setbacks, noted, "the commits that follow write nothing more");
        let doubts = [0, 49, 99, 100, 199, 200].map(|at| setbacks.around(seconds(at)).is_some());
        assert_eq!(doubts, [false, false, false, true, true, false]);
    }

    #[test]
    fn beyond_its_room_it_doubts_more_of_the_oldest_times_and_forgets_none() {
        let mut setbacks = Setbacks::default();
        (1..20).for_each(|step| setbacks.note(seconds(100 * step + 2), seconds(100 * step)));
        assert!((1..20).all(|step| setbacks.around(seconds(100 * step + 1)).is_some()));
        assert!((12..20).all(|step| setbacks.around(seconds(100 * step + 50)).is_none()));
    }
}
