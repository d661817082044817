//! When WAL was saved, by the stamps that acceptors put on their appends.
//!
//! WAL is saved when a majority has it, so its date is the median of its members' stamps. A date is
//! right if it lies after the WAL was sent and before it was acknowledged. Every stamp of a right
//! clock is late enough, and the earliest of any majority's is early enough.

use std::ops::Range;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use silt_base::Lsn;

use crate::Status;

/// Acceptors' clocks that differ by no more than this count as the same.
pub const CLOCK_TOLERANCE: Duration = Duration::from_millis(10);
/// A stamp is made at most this long before its WAL is on the disk.
pub const SYNC_TOLERANCE: Duration = Duration::from_millis(100);
/// Two stamps that are further apart are not put down to a busy disk.
const DELAY_MAX: Duration = Duration::from_millis(250);

/// Microseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WallTime(pub u64);

impl WallTime {
    pub const MIN: Self = Self(0);
    pub const MAX: Self = Self(u64::MAX);

    /// Zero if this is not after `earlier`.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl From<SystemTime> for WallTime {
    fn from(time: SystemTime) -> Self {
        let since = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        Self(since.as_micros().try_into().unwrap_or(u64::MAX))
    }
}

/// When some WAL reached one acceptor. Journals store this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Arrival {
    /// Under a release that made no stamps.
    Unstamped,
    /// It came as a copy of what was saved already, or its stamp was damaged.
    Unknown,
    At {
        time: WallTime,
        /// Whether another acceptor's clock had lately agreed with this one.
        is_confirmed: bool,
    },
}

/// The arrival of the WAL from the stamp before this one up to `end`. Journals store this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub end: Lsn,
    pub arrival: Arrival,
}

/// One member's stamps for a range of WAL, from its start or from `status.trimmed`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StampReport {
    pub status: Status,
    pub stamps: Vec<Stamp>,
    /// Whether it holds more of the range than one report takes.
    pub has_more: bool,
    pub now: WallTime,
}

/// `wal` was saved at some time from `earliest` to `latest`. They are equal unless stamps disagreed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Date {
    pub wal: Range<Lsn>,
    pub earliest: WallTime,
    pub latest: WallTime,
}

impl Date {
    pub fn unknown(wal: Range<Lsn>) -> Self {
        Self { wal, earliest: WallTime::MIN, latest: WallTime::MAX }
    }

    /// Whether the doubt is no wider than a busy disk makes it, so that people can be shown `earliest`.
    pub fn is_narrow(&self) -> bool {
        self.latest.since(self.earliest) <= DELAY_MAX
    }

    /// Whether it rests on stamps that may all be those of laggards.
    pub fn is_only_upper_bound(&self) -> bool {
        self.earliest == WallTime::MIN && self.latest < WallTime::MAX
    }
}

/// Dates the front of the committed `wal` from the reports of some of its `members`, and says how
/// far that goes. It leaves out what is unstamped, and what any member has trimmed.
///
/// The newest history among the reports must be that of the committed WAL up to `agreed_through`.
/// Among a majority's it always is.
pub fn from_stamps(
    members: usize,
    reports: &[StampReport],
    wal: Range<Lsn>,
    agreed_through: Lsn,
) -> (Vec<Date>, Lsn) {
    let newest = reports.iter().map(|it| &it.status.history).max_by_key(|it| it.term());
    let (mut from, mut to, mut lists) = (wal.start, wal.end, Vec::new());
    for StampReport { status, stamps, has_more, .. } in reports {
        // A deposed writer's tail has the same LSNs, and other stamps.
        let common = newest.and_then(|newest| status.history.common_end(status.end, newest));
        let valid_end = common.unwrap_or_default().min(agreed_through).max(status.commit);
        let unstamped = stamps.iter().rfind(|it| it.arrival == Arrival::Unstamped);
        from = from.max(status.trimmed).max(unstamped.map_or(from, |it| it.end.min(valid_end)));
        to = stamps.last().filter(|_| *has_more).map_or(to, |last| last.end.min(to));
        lists.push(stamps.iter().map(move |it| (it.end.min(valid_end), it.arrival)).peekable());
    }
    let mut clocks = Vec::from_iter(reports.iter().map(|report| report.now));
    clocks.sort_unstable();
    // With one wrong clock, the second lowest is not behind. All of `wal` was saved by then.
    let now = clocks.get(1).or(clocks.first()).copied().unwrap_or(WallTime::MAX);

    let (mut dates, mut arrivals) = (Vec::<Date>::new(), Vec::new());
    while from < to {
        let mut end = to;
        arrivals.clear();
        for list in &mut lists {
            while list.next_if(|(end, _)| *end <= from).is_some() {}
            if let Some(&(next_end, arrival)) = list.peek() {
                end = end.min(next_end);
                arrivals.push(arrival);
            }
        }
        let [earliest, latest] = bounds(members, reports.len(), &arrivals, now);
        match dates.last_mut().filter(|it| [it.earliest, it.latest] == [earliest, latest]) {
            Some(same) => same.wal.end = end,
            None => dates.push(Date { wal: from..end, earliest, latest }),
        }
        from = end;
    }
    (dates, from)
}

/// The earliest and the latest time at which WAL with these arrivals may have been saved. Of its
/// `members`, `heard` have answered.
fn bounds(members: usize, heard: usize, arrivals: &[Arrival], now: WallTime) -> [WallTime; 2] {
    let times = |needs_confirmation: bool| {
        let mut times = Vec::from_iter(arrivals.iter().filter_map(|arrival| match *arrival {
            Arrival::At { time, is_confirmed } if is_confirmed || !needs_confirmation => Some(time),
            _ => None,
        }));
        times.sort_unstable();
        times
    };
    let (majority, confirmed, all) = (members / 2 + 1, times(true), times(false));
    // A fast clock would make a laggard's stamp the median, so it is left out if it can be.
    let has_doubtful = confirmed.len() < majority && all.len() >= majority;
    let times = if has_doubtful { all } else { confirmed };
    let Some(&first) = times.first() else { return [WallTime::MIN, now] };
    let deciding = times[majority.min(times.len()) - 1];
    let latest = deciding.min(now).max(first);
    if times.len() == members {
        [deciding; 2]
    } else if heard < majority {
        [WallTime::MIN, latest]
    } else if deciding.since(first) <= CLOCK_TOLERANCE {
        // The member without a stamp may have completed the majority before `deciding`.
        [first; 2]
    } else if has_doubtful && heard < members {
        // A silent member and a fast clock may have been the majority, and `first` a laggard's.
        [WallTime::MIN, latest]
    } else {
        // Even a confirmed clock may have been frozen with its machine since.
        [first, latest]
    }
}

#[cfg(test)]
mod tests;
