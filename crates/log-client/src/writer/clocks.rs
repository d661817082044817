//! Compares this host's clock with those in the acceptors' replies. No I/O, and no clock.
//!
//! At most one acceptor's clock is wrong, so the right time lies among those of any quorum. The
//! quorum that is closest to the host's counts, so that one wrong acceptor casts no doubt beside
//! two right ones, and hides none.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::time::{Duration, SystemTime};

use silt_base::{Membership, NodeName};
use silt_wire::health::CLOCK_TOLERANCE;

/// A clock that was seen to be behind may have stayed so for this long, until the next reply.
const UNSEEN_MAX: Duration = Duration::from_secs(1);
/// Later readings count as this, so that no sum overflows. It is in the year 9999.
const UNIX_TIME_MAX: Duration = Duration::from_secs(253_400_000_000);

/// This host's two clocks, read together.
#[derive(Clone, Copy)]
pub(super) struct Now {
    pub instant: Duration,
    pub time: SystemTime,
}

/// Bounds on what a clock read at the instant zero. A slow reply only widens them, so that load
/// makes no clock seem wrong.
#[derive(Clone, Copy)]
struct Reading {
    least: SystemTime,
    most: SystemTime,
    asked: Duration,
    /// Otherwise the acceptor may have started again since, with another clock.
    is_connected: bool,
}

#[derive(Default)]
pub(super) struct Clocks {
    acceptors: HashMap<NodeName, Reading>,
    /// The latest time that the host's clock has shown.
    shown: Option<SystemTime>,
    /// The latest that it may have shown while it was behind.
    behind_through: Option<SystemTime>,
    /// When an acceptor's clock was last seen to leap ahead. This host may have been frozen instead,
    /// so no reading that was asked for earlier can outvote that acceptor.
    leapt_at: Duration,
}

impl Clocks {
    /// `node`'s clock read `time` between two instants.
    pub fn note(&mut self, node: NodeName, time: SystemTime, asked: Duration, answered: Duration) {
        let time = time.clamp(SystemTime::UNIX_EPOCH, SystemTime::UNIX_EPOCH + UNIX_TIME_MAX);
        let (mut least, mut most) = (time - answered, time - asked);
        let old = self.acceptors.get(&node).copied();
        if let Some(old) = old.filter(|it| it.least <= most && least <= it.most) {
            (least, most) = (least.max(old.least), most.min(old.most));
        }
        // A first reading is held against the others, if they are enough to outvote it.
        let others = || self.acceptors.values().map(|it| it.most).max();
        let before =
            old.map(|it| it.most).or_else(|| others().filter(|_| self.acceptors.len() > 1));
        if before.is_some_and(|most| most + CLOCK_TOLERANCE < least) {
            self.leapt_at = answered;
            // After a freeze the host's clock was behind, though it may have been put right since.
            self.behind_through = self.behind_through.max(self.shown.map(|it| it + UNSEEN_MAX));
        }
        self.acceptors.insert(node, Reading { least, most, asked, is_connected: true });
    }

    pub fn note_lost(&mut self, node: NodeName) {
        self.acceptors.entry(node).and_modify(|reading| reading.is_connected = false);
    }

    /// Watches the host's clock, and returns the acceptors' that count.
    pub fn compare(&mut self, membership: &Membership, now: Now) -> Vec<[SystemTime; 2]> {
        let quorum = self.closest_quorum(membership, now);
        self.shown = self.shown.max(Some(now.time));
        let mut witnesses = quorum.iter().map(|[least, _]| *least).chain(self.shown);
        if witnesses.any(|time| now.time + CLOCK_TOLERANCE < time) {
            self.behind_through = self.behind_through.max(Some(now.time + UNSEEN_MAX));
        }
        quorum
    }

    /// When a commit that the host's clock has `dated`, and that is about to be sent, may have been
    /// made. That is by the acceptors' clocks, or by the host's own if that has gone back.
    pub fn possible_times(
        &mut self,
        dated: SystemTime,
        membership: &Membership,
        now: Now,
    ) -> RangeInclusive<SystemTime> {
        let quorum = self.compare(membership, now);
        let earliest = quorum.iter().filter(|[_, most]| *most + CLOCK_TOLERANCE < dated);
        let earliest = earliest.map(|[least, _]| *least).min();
        // An old date alone proves nothing, since the commit may have waited.
        let latest = quorum.iter().map(|[_, most]| *most).chain(self.shown).max();
        let latest = latest.filter(|_| Some(dated) <= self.behind_through);
        earliest.unwrap_or(dated)..=latest.unwrap_or(dated).max(dated)
    }

    /// Bounds on each one's time. With no quorum of current readings, all that were read count. So
    /// do former members, until a quorum of the present ones has been read.
    fn closest_quorum(&mut self, membership: &Membership, now: Now) -> Vec<[SystemTime; 2]> {
        if membership.is_quorum(|member| self.acceptors.contains_key(&member.node)) {
            self.acceptors.retain(|node, _| membership.everyone().any(|it| it.node == *node));
        }
        let bounds = |it: &Reading| [it.least + now.instant, it.most + now.instant];
        let is_current = |it: &Reading| it.is_connected && it.asked >= self.leapt_at;
        let mut current = Vec::from_iter(self.acceptors.iter().filter(|it| is_current(it.1)));
        current.sort_by_key(|(_, reading)| {
            let [least, most] = bounds(reading);
            least.duration_since(now.time).or(now.time.duration_since(most)).unwrap_or_default()
        });
        let mut choices = (1..=current.len()).map(|count| &current[..count]);
        let quorum = choices.find(|some| {
            membership.is_quorum(|member| some.iter().any(|(node, _)| **node == member.node))
        });
        match quorum {
            Some(quorum) => quorum.iter().map(|(_, reading)| bounds(reading)).collect(),
            None => self.acceptors.values().map(bounds).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use silt_base::{Generation, Incarnation, Member};

    use super::*;

    fn time(second: u64) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_secs(second)
    }

    fn node(number: usize) -> NodeName {
        format!("acceptor-{number}").parse().unwrap()
    }

    /// Has read these times at the instant zero.
    fn reading(seconds: &[u64]) -> Clocks {
        let mut clocks = Clocks::default();
        for (number, &second) in seconds.iter().enumerate() {
            clocks.note(node(number), time(second), Duration::ZERO, Duration::ZERO);
        }
        clocks
    }

    /// For a commit that is sent at `instant`, when the host's clock reads `host`. All in seconds.
    fn possible(clocks: &mut Clocks, dated: u64, instant: u64, host: u64) -> [u64; 2] {
        possible_among([0, 1, 2], clocks, [dated, instant, host])
    }

    fn possible_among(members: [usize; 3], clocks: &mut Clocks, times: [u64; 3]) -> [u64; 2] {
        let [dated, instant, host] = times;
        let member = |number| Member { node: node(number), incarnation: Incarnation::generate() };
        let members = members.into_iter().map(member).collect();
        let membership = Membership { generation: Generation(1), members, successors: None };
        let now = Now { instant: Duration::from_secs(instant), time: time(host) };
        let times = clocks.possible_times(time(dated), &membership, now);
        [times.start(), times.end()].map(|it| it.duration_since(time(0)).unwrap().as_secs())
    }

    #[test]
    fn one_wrong_acceptor_neither_casts_doubt_nor_hides_one() {
        for wrong in [0, 400, 500, 600, 9000] {
            let all = || reading(&[wrong, 500, 500]);
            assert_eq!(possible(&mut all(), 500, 0, 500), [500, 500]);
            assert_eq!(possible(&mut all(), 400, 0, 400), [400, 500]);
            assert_eq!(possible(&mut all(), 600, 0, 600), [500, 600]);
            for host in [400, 600] {
                let mut two = all();
                two.note_lost(node(2));
                let [earliest, latest] = possible(&mut two, host, 0, host);
                assert!((earliest..=latest).contains(&500), "{wrong} beside {host}");
            }
        }
    }

    #[test]
    fn former_members_count_until_a_quorum_of_the_present_ones_is_read() {
        for (host, expected) in [(400, [400, 500]), (600, [500, 600])] {
            for members in [[0, 3, 4], [3, 4, 5]] {
                let clocks = &mut reading(&[host, 500, 500]);
                assert_eq!(possible_among(members, clocks, [host, 0, host]), expected);
                for number in [3, 4] {
                    clocks.note(node(number), time(host), Duration::ZERO, Duration::ZERO);
                }
                let later = host + 9;
                assert_eq!(possible_among(members, clocks, [later, 9, later]), [later; 2]);
            }
        }
    }

    #[test]
    fn only_a_later_reading_tells_a_frozen_host_from_an_acceptor_that_leaps() {
        for (third, expected) in [(603, [503, 603]), (503, [503, 503])] {
            let clocks = &mut reading(&[500, 500, 500]);
            let read = |clocks: &mut Clocks, number, second, [asked, answered]: [u64; 2]| {
                let [asked, answered] = [asked, answered].map(Duration::from_secs);
                clocks.note(node(number), time(second), asked, answered);
            };
            read(clocks, 0, 501, [1, 1]);
            read(clocks, 1, 601, [1, 1]);
            assert_eq!(possible(clocks, 501, 1, 501), [501, 601]);
            read(clocks, 2, 500, [0, 1]);
            assert_eq!(possible(clocks, 501, 1, 501), [501, 601], "that reply was on its way");
            read(clocks, 2, third, [3, 3]);
            assert_eq!(possible(clocks, 503, 3, 503), expected);
        }
    }

    #[test]
    fn an_acceptor_that_is_first_read_after_a_freeze_is_not_outvoted() {
        let (clocks, second) = (&mut reading(&[500, 500]), Duration::from_secs(1));
        clocks.note(node(0), time(501), second, second);
        clocks.note(node(2), time(601), second, second);
        assert_eq!(possible(clocks, 501, 1, 501), [501, 601]);
    }

    #[test]
    fn a_commit_after_a_freeze_is_in_doubt_if_the_clock_is_put_right_before_any_reply() {
        let (clocks, second) = (&mut reading(&[500, 500, 500]), Duration::from_secs(1));
        assert_eq!(possible(clocks, 500, 0, 500), [500, 500]);
        (0..3).for_each(|number| clocks.note(node(number), time(601), second, second));
        assert_eq!(possible(clocks, 501, 1, 601), [501, 601]);
        assert_eq!(possible(clocks, 601, 2, 602), [601, 601]);
    }

    #[test]
    fn neither_a_slow_reply_nor_a_commit_that_waited_casts_doubt() {
        let mut clocks = Clocks::default();
        for number in 0..3 {
            clocks.note(node(number), time(503), Duration::ZERO, Duration::from_secs(9));
        }
        assert_eq!(possible(&mut clocks, 501, 9, 509), [501, 501]);
    }

    #[test]
    fn a_commit_stays_in_doubt_if_the_clock_is_put_right_before_it_is_sent() {
        let clocks = &mut reading(&[500, 500, 500]);
        assert_eq!(possible(clocks, 400, 0, 400), [400, 500]);
        assert_eq!(possible(clocks, 401, 2, 502), [401, 502]);
        assert_eq!(possible(clocks, 502, 3, 503), [502, 502]);
    }

    #[test]
    fn a_commit_comes_after_all_that_the_hosts_clock_has_shown() {
        let clocks = &mut reading(&[500, 500, 500]);
        assert_eq!(possible(clocks, 600, 0, 600), [500, 600]);
        assert_eq!(possible(clocks, 501, 1, 501), [501, 600]);
        assert_eq!(possible(clocks, 700, 200, 700), [700, 700]);
    }
}
