//! Which snapshots are kept. The rules count snapshots and never ask the time, so neither a wrong
//! clock nor a long stop can expire them all.

use std::collections::{HashMap, HashSet};

use super::Snapshot;

const LATEST_KEPT: usize = 12;
/// The last snapshot is kept of so many periods of so many seconds, among those that have any.
const PERIODS_KEPT: [(usize, u64); 2] = [(24, 3600), (7, 24 * 3600)];
/// An old catalog that was accepted by mistake must not push out the snapshots of the better one.
const HISTORIES_KEPT: usize = 8;
const KEPT_OF_EACH_HISTORY: usize = 2;

/// Those of `newest_first` that no rule keeps.
pub fn expired(newest_first: &[Snapshot]) -> Vec<Snapshot> {
    let mut periods = PERIODS_KEPT.map(|_| HashSet::new());
    let mut histories = HashMap::new();
    let mut expired = Vec::new();
    for (index, snapshot) in newest_first.iter().enumerate() {
        let mut is_kept = index < LATEST_KEPT;
        for (seen, (count, seconds)) in periods.iter_mut().zip(PERIODS_KEPT) {
            is_kept |= seen.insert(snapshot.seconds / seconds) && seen.len() <= count;
        }
        let place = *histories.entry(snapshot.lost_edition).and_modify(|it| *it += 1).or_insert(1);
        is_kept |= place <= KEPT_OF_EACH_HISTORY && histories.len() <= HISTORIES_KEPT;
        expired.extend((!is_kept).then_some(*snapshot));
    }
    expired
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_month_leaves_a_bounded_set_with_the_last_of_a_lost_history() {
        let (mut stored, last) = (Vec::new(), 30 * 288);
        for edition in 1..=last {
            let lost_edition = if edition > 100 { 100 } else { 0 };
            stored.insert(0, Snapshot { edition, seconds: edition * 300, lost_edition });
            let expired = expired(&stored);
            stored.retain(|snapshot| !expired.contains(snapshot));
            assert!(stored.len() <= 45);
        }
        let editions = Vec::from_iter(stored.iter().map(|snapshot| snapshot.edition));
        assert_eq!(editions[..12], Vec::from_iter((last - 11..=last).rev()));
        assert!(
            editions.contains(&(last - 5 * 12 - 1)) && editions.contains(&(last - 5 * 288 - 1))
        );
        assert_eq!(editions[editions.len() - 2..], [100, 99]);
    }
}
