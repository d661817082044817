//! Which transactions can be prepared ones, so that a start need not search among all that were.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::{NextXid, follows};

/// What Postgres's last `xl_running_xacts` said.
///
/// Invariant: each transaction that has not ended is in `xids`, or has `later` or a higher id. That
/// stays true whatever follows, so a value that was not kept up to date is only less useful.
///
/// It holds for prepared transactions even if Postgres lies. The host refuses a list that lacks one,
/// and ingest erases this value if another is prepared that it does not [cover](Self::covers).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Running {
    later: NextXid,
    /// Ascending.
    xids: Vec<u32>,
}

impl Running {
    /// `logged_next` is the next id of the record that lists `xids`, and `next` that of storage. A
    /// restart hands out ids from `next` again, so no id from there on counts as ended.
    pub fn new(xids: impl Iterator<Item = u32>, logged_next: u32, next: NextXid) -> Self {
        let behind =
            if follows(next.xid(), logged_next) { next.xid().wrapping_sub(logged_next) } else { 0 };
        let later = NextXid(next.0.saturating_sub(behind.into()));
        let mut xids = Vec::from_iter(xids);
        xids.sort_unstable();
        xids.dedup();
        Self { later, xids }
    }

    /// The ids that may not have ended, once `next` is the next one. Ascending and apart.
    pub fn candidates(&self, next: NextXid) -> Vec<RangeInclusive<u32>> {
        let later = self.later_ids(next);
        let earlier = self.xids.iter().filter(|xid| !later.iter().any(|it| it.contains(xid)));
        let mut ranges = Vec::from_iter(earlier.map(|&xid| xid..=xid));
        ranges.extend(later);
        ranges.sort_by_key(|range| *range.start());
        ranges
    }

    /// Whether `xid` is among the [`Self::candidates`].
    pub fn covers(&self, xid: u32, next: NextXid) -> bool {
        self.xids.binary_search(&xid).is_ok()
            || self.later_ids(next).iter().any(|range| range.contains(&xid))
    }

    fn later_ids(&self, next: NextXid) -> Vec<RangeInclusive<u32>> {
        let (first, last) = (self.later.xid(), next.xid());
        match next.0.checked_sub(self.later.0).filter(|since| *since < 1 << 31) {
            None => vec![0..=u32::MAX],
            Some(_) if first <= last => vec![first..=last],
            Some(_) => vec![first..=u32::MAX, 0..=last],
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_that_storage_has_not_seen_stay_candidates() {
        let running = Running::new([103, 50, 90].into_iter(), 105, NextXid(100));
        assert_eq!(running.candidates(NextXid(120)), [50..=50, 90..=90, 100..=120]);
    }

    #[test]
    fn a_listed_id_is_a_candidate_however_old_it_is() {
        let running = Running::new([50].into_iter(), 3 << 30, NextXid(3 << 30));
        assert_eq!(running.candidates(NextXid(3 << 30)), [50..=50, 3 << 30..=3 << 30]);
    }

    #[test]
    fn candidates_wrap_around_and_are_all_ids_once_the_list_is_too_old() {
        let last = u32::MAX;
        let running = Running::new([last - 9].into_iter(), last - 2, NextXid(1 << 32 | 5));
        let candidates = running.candidates(NextXid(1 << 32 | 8));
        assert_eq!(candidates, [0..=8, last - 9..=last - 9, last - 2..=last]);
        assert_eq!(running.candidates(NextXid(2 << 32 | 8)), [0..=last]);
    }
}
