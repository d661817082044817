//! What has changed on a timeline lately, as page servers have listed it.

use std::collections::VecDeque;

use silt_base::{Key, KeyRange, KeySet, Lsn, planted};

const STEPS_MAX: usize = 1024;
/// About 10 MiB, for a timeline that is both busy and forked all the time.
const RANGES_MAX: usize = 1 << 17;

/// Invariant: each step begins where the one before it ends, and the last ends at `known_through`.
pub struct History {
    known_through: Lsn,
    steps: VecDeque<Step>,
    ranges: usize,
}

/// `keys` has every key that changed after `after` and up to `upto`.
struct Step {
    after: Lsn,
    upto: Lsn,
    keys: KeySet,
}

impl History {
    pub fn new(known_through: Lsn) -> Self {
        Self { known_through, steps: VecDeque::new(), ranges: 0 }
    }

    /// Only rises.
    pub fn known_through(&self) -> Lsn {
        self.known_through
    }

    /// `keys` has every key that changed after [`Self::known_through`] and up to `upto`.
    pub fn push(&mut self, upto: Lsn, keys: KeySet) {
        assert!(upto > self.known_through);
        self.ranges += keys.ranges().len();
        let after = std::mem::replace(&mut self.known_through, upto);
        self.steps.push_back(Step { after, upto, keys });
        while (self.steps.len() > STEPS_MAX || self.ranges > RANGES_MAX)
            && let Some(oldest) = self.steps.pop_front()
        {
            self.ranges -= oldest.keys.ranges().len();
        }
    }

    /// How long a version that is known to hold at `until` goes on to hold: at least up to
    /// the result. That is before [`Self::known_through`] if it may have changed by then.
    pub fn extend(&self, key: Key, mut until: Lsn) -> Lsn {
        if planted::is_on("late-page-is-taken-for-current") {
            return until.max(self.known_through);
        }
        for step in self.steps_after(until) {
            if step.after > until || step.keys.contains(key) {
                break;
            }
            until = step.upto;
        }
        until
    }

    /// Whether the steps reach back to `lsn`.
    fn covers(&self, lsn: Lsn) -> bool {
        self.steps.front().map_or(self.known_through, |oldest| oldest.after) <= lsn
    }

    /// Every key of `bounds` that changed after `lsn` and up to [`Self::known_through`].
    pub fn changed_after(&self, lsn: Lsn, bounds: KeyRange) -> KeySet {
        if !self.covers(lsn) {
            return vec![bounds].into();
        }
        KeySet::default().union(self.steps_after(lsn).flat_map(|it| it.keys.within(bounds.clone())))
    }

    fn steps_after(&self, lsn: Lsn) -> impl Iterator<Item = &Step> {
        self.steps.range(self.steps.partition_point(|step| step.upto <= lsn)..)
    }
}
