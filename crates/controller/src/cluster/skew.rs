//! Works out the cluster's time from readings of clocks. No I/O, and no clock.
//!
//! The *cluster's time* is the median of the acceptors' clocks. All numbers are microseconds, and
//! an *instant* is a reading of this controller's monotonic clock.

use std::time::Duration;

use silt_api::Timestamp;
use silt_consensus::dates::CLOCK_TOLERANCE;

use crate::rows::ClockUncertainty;

/// The cluster's time may go back by this much unnoticed, as when another clock becomes the median.
pub const SETBACK_TOLERANCE: Duration = Duration::from_millis(250);

/// Bounds on a clock's reading less the instant. A slow answer only widens them, so that load
/// makes no clock seem wrong.
#[derive(Clone, Copy, Debug)]
pub struct Offset {
    least: i64,
    most: i64,
}

impl Offset {
    /// Of a clock that read `time` between two instants.
    pub fn of(time: Timestamp, asked: i64, answered: i64) -> Self {
        let time = time.min(Timestamp::MAX).0 as i64;
        Self { least: time - answered, most: time - asked }
    }

    /// `own` only breaks a tie.
    pub fn median(mut clocks: Vec<Self>, own: Self) -> Self {
        clocks.extend(clocks.len().is_multiple_of(2).then_some(own));
        let middle = |bound: fn(&Self) -> i64| {
            let mut bounds = Vec::from_iter(clocks.iter().map(bound));
            *bounds.select_nth_unstable(clocks.len() / 2).1
        };
        Self { least: middle(|it| it.least), most: middle(|it| it.most) }
    }

    pub fn time_at(self, instant: i64) -> Timestamp {
        timestamp(self.least + instant)
    }

    fn is_behind(self, other: Self, tolerance: Duration) -> bool {
        self.most + (tolerance.as_micros() as i64) < other.least
    }

    pub fn differs_from(self, other: Self) -> bool {
        self.is_behind(other, CLOCK_TOLERANCE) || other.is_behind(self, CLOCK_TOLERANCE)
    }
}

fn timestamp(microseconds: i64) -> Timestamp {
    Timestamp(microseconds.max(0) as u64).min(Timestamp::MAX)
}

/// What the last comparison has shown.
#[derive(Clone, Copy)]
pub struct ClusterTime {
    pub offset: Offset,
    pub read_at: i64,
}

impl ClusterTime {
    /// Goes on from an earlier controller's comparison at the cluster's time `last`.
    pub fn resume(cluster: Offset, now: i64, last: Option<Timestamp>) -> Self {
        let last = last.map(|last| Offset::of(last, now, now));
        Self { offset: last.filter(|it| it.most >= cluster.least).unwrap_or(cluster), read_at: now }
    }

    /// The times that come twice, if the cluster's time has gone back to `cluster` by the instant `now`.
    pub fn setback(self, cluster: Offset, now: i64) -> Option<ClockUncertainty> {
        let (least, most) = (cluster.least, self.offset.most);
        cluster.is_behind(self.offset, SETBACK_TOLERANCE).then(|| ClockUncertainty {
            from: timestamp(least + self.read_at),
            to: timestamp(most + now),
            by: Duration::from_micros(most.abs_diff(least)),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: i64 = 1_000_000;

    /// A clock that reads `ahead` seconds more than a thousand at the instant zero.
    fn clock(ahead: i64) -> Offset {
        Offset::of(timestamp((1000 + ahead) * SECOND), 0, 0)
    }

    /// In seconds.
    fn setback(before: ClusterTime, second: i64, cluster: Offset) -> Option<[u64; 3]> {
        let doubt = before.setback(cluster, second * SECOND)?;
        Some([doubt.from.0, doubt.to.0, doubt.by.as_micros() as u64].map(|it| it / SECOND as u64))
    }

    #[test]
    fn neither_a_slow_answer_nor_one_wrong_acceptor_or_controller_casts_doubt() {
        let late = Offset::of(timestamp(1001 * SECOND), 0, 5 * SECOND);
        assert_eq!(setback(ClusterTime::resume(clock(0), 0, None), 5, late), None);
        for (acceptors, own) in [(&[0, -99, 0][..], -99), (&[0, 99], 0), (&[0, 0], 99)] {
            let median = Offset::median(acceptors.iter().copied().map(clock).collect(), clock(own));
            assert_eq!(median.time_at(0), clock(0).time_at(0));
        }
    }

    #[test]
    fn a_step_back_of_all_clocks_is_seen_also_across_a_restart() {
        let resumed = |last| ClusterTime::resume(clock(0), 0, last);
        assert_eq!(setback(resumed(None), 1, clock(-20)), Some([980, 1001, 20]));
        let after = |second| setback(resumed(Some(timestamp(second * SECOND))), 0, clock(0));
        assert_eq!([after(1030), after(900)], [Some([1000, 1030, 30]), None]);
    }
}
