//! Decides from readings of clocks which of them are wrong. No I/O, and no clock.
//!
//! The *cluster's time* is the median of the acceptors' clocks. All numbers are microseconds, and
//! an *instant* is a reading of this controller's monotonic clock.

use std::collections::BTreeMap;
use std::time::Duration;

use silt_api::Timestamp;
use silt_base::NodeName;
use silt_wire::health::{CLOCK_TOLERANCE, ClockReading};

use crate::rows::ClockUncertainty;

const TOLERANCE: i64 = CLOCK_TOLERANCE.as_micros() as i64;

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

    fn is_behind(self, other: Self) -> bool {
        self.most + TOLERANCE < other.least
    }

    pub fn differs_from(self, other: Self) -> bool {
        self.is_behind(other) || other.is_behind(self)
    }

    /// All that either clock read between two instants.
    fn doubt(self, other: Self, from: i64, to: i64) -> ClockUncertainty {
        let (least, most) = (self.least.min(other.least), self.most.max(other.most));
        let by = Duration::from_micros(most.abs_diff(least));
        ClockUncertainty { from: timestamp(least + from), to: timestamp(most + to), by }
    }
}

fn timestamp(microseconds: i64) -> Timestamp {
    Timestamp(microseconds.max(0) as u64).min(Timestamp::MAX)
}

/// One node's answer.
pub struct Reading {
    pub offset: Offset,
    /// The latest instant at which its clock may have taken each step back, and the step.
    steps_back: Vec<(i64, i64)>,
}

impl Reading {
    pub fn of(answer: ClockReading, asked: i64, answered: i64) -> Self {
        let micros = |duration| (Timestamp(0) + duration).0 as i64;
        let steps =
            answer.steps_back.into_iter().map(|(ago, step)| (answered - micros(ago), micros(step)));
        Self {
            offset: Offset::of(answer.time.into(), asked, answered),
            steps_back: steps.collect(),
        }
    }

    /// What the clock may have read after the instant `since`, if it has gone back since then.
    fn wandering(&self, since: i64) -> Option<Offset> {
        let steps: i64 = self.steps_back.iter().filter(|it| it.0 >= since).map(|it| it.1).sum();
        let Offset { least, most } = self.offset;
        (steps > 0).then_some(Offset { least: least - steps, most: most + steps })
    }
}

/// What the comparisons so far have shown.
#[derive(Clone)]
pub struct Skews {
    pub cluster: Offset,
    compared_at: i64,
    hosts: BTreeMap<NodeName, Host>,
}

#[derive(Clone, Copy)]
struct Host {
    /// Nothing is known of its clock since this instant.
    read_at: i64,
    /// Its clock and the cluster's, if they differed then.
    skew: Option<(Offset, Offset)>,
}

impl Skews {
    /// Goes on from an earlier controller's comparison at the cluster's time `last`.
    pub fn resume(cluster: Offset, now: i64, last: Option<Timestamp>) -> Self {
        let hosts = BTreeMap::new();
        match last.map(|last| Offset::of(last, now, now)) {
            Some(last) if last.most < cluster.least => {
                Self { cluster, compared_at: now - (cluster.most - last.least), hosts }
            }
            last => Self { cluster: last.unwrap_or(cluster), compared_at: now, hosts },
        }
    }

    /// Takes in the clocks that were read between the instants `began` and `now`. `hosts` has all
    /// that may run computes, silent ones too. Returns the doubts about each one's commits, and
    /// under `None` those about everybody's.
    pub fn compare(
        &mut self,
        (began, now): (i64, i64),
        cluster: Offset,
        hosts: &[(NodeName, Option<Reading>)],
    ) -> Vec<(Option<NodeName>, ClockUncertainty)> {
        let mut doubts = Vec::new();
        if cluster.is_behind(self.cluster) {
            doubts.push((None, cluster.doubt(self.cluster, self.compared_at, now)));
        }
        let known = std::mem::take(&mut self.hosts);
        for &(name, ref reading) in hosts {
            let clock = reading.as_ref().map(|reading| reading.offset);
            let new = Host { read_at: self.compared_at, skew: None };
            let before = known.get(&name).copied().unwrap_or(new);
            let skew = clock.filter(|it| it.differs_from(cluster)).map(|clock| (clock, cluster));
            // Its clock may have changed at any moment between the two readings.
            let wandering =
                reading.as_ref().and_then(|it| Some((it.wandering(before.read_at)?, cluster)));
            for (one, other) in [before.skew, skew, wandering].into_iter().flatten() {
                doubts.push((Some(name), one.doubt(other, before.read_at, now)));
            }
            self.hosts.insert(name, clock.map_or(before, |_| Host { read_at: began, skew }));
        }
        (self.cluster, self.compared_at) = (cluster, began);
        doubts
    }

    /// Whether `reading` casts no doubt on what a host has dated since it was last compared.
    pub fn is_right(&self, host: NodeName, reading: &Reading) -> bool {
        let was_right = |it: &Host| it.skew.is_none() && reading.wandering(it.read_at).is_none();
        self.hosts.get(&host).is_some_and(was_right) && !reading.offset.differs_from(self.cluster)
    }

    /// The instant up to which all doubts about a host's commits have been returned.
    pub fn read_at(&self, host: NodeName) -> Option<i64> {
        self.hosts.get(&host).map(|host| host.read_at)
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

    /// The doubts in seconds, and whether each is about the host alone.
    fn compare(
        skews: &mut Skews,
        second: i64,
        cluster: i64,
        host: Option<Offset>,
    ) -> Vec<(bool, [u64; 3])> {
        let host = host.map(|offset| Reading { offset, steps_back: Vec::new() });
        let (now, hosts) = (second * SECOND, [("host".parse().unwrap(), host)]);
        let doubts = skews.compare((now, now), clock(cluster), &hosts).into_iter();
        let seconds = |it: ClockUncertainty| {
            [it.from.0, it.to.0, it.by.as_micros() as u64].map(|it| it / SECOND as u64)
        };
        doubts.map(|(host, doubt)| (host.is_some(), seconds(doubt))).collect()
    }

    #[test]
    fn a_host_is_in_doubt_from_its_last_right_reading_to_its_next() {
        let skews = &mut Skews::resume(clock(0), 0, None);
        assert_eq!(compare(skews, 1, 0, Some(clock(0))), []);
        assert_eq!(compare(skews, 2, 0, None), []);
        assert_eq!(compare(skews, 3, 0, Some(clock(-20))), [(true, [981, 1003, 20])]);
        assert_eq!(compare(skews, 4, 0, None), [(true, [983, 1004, 20])]);
        assert_eq!(compare(skews, 5, 0, Some(clock(0))), [(true, [983, 1005, 20])]);
        assert_eq!(compare(skews, 6, 0, Some(clock(0))), []);
    }

    #[test]
    fn neither_a_slow_answer_nor_one_wrong_acceptor_or_controller_casts_doubt() {
        let late = Offset::of(timestamp(1001 * SECOND), 0, 5 * SECOND);
        assert_eq!(compare(&mut Skews::resume(clock(0), 0, None), 5, 0, Some(late)), []);
        for (acceptors, own) in [(&[0, -99, 0][..], -99), (&[0, 99], 0), (&[0, 0], 99)] {
            let median = Offset::median(acceptors.iter().copied().map(clock).collect(), clock(own));
            assert_eq!(median.time_at(0), clock(0).time_at(0));
        }
    }

    #[test]
    fn a_step_back_of_all_clocks_is_seen_also_across_a_restart() {
        let skews = &mut Skews::resume(clock(0), 0, None);
        assert_eq!(compare(skews, 1, -20, Some(clock(-20))), [(false, [980, 1001, 20])]);
        let skews = &mut Skews::resume(clock(0), 0, Some(timestamp(1030 * SECOND)));
        assert_eq!(compare(skews, 0, 0, Some(clock(0))), [(false, [1000, 1030, 30])]);
    }

    #[test]
    fn a_host_that_is_wrong_after_an_outage_is_in_doubt_for_all_of_it() {
        let skews = &mut Skews::resume(clock(0), 0, Some(timestamp(900 * SECOND)));
        assert_eq!(compare(skews, 0, 0, Some(clock(5))), [(true, [900, 1005, 5])]);
    }
}
