//! Decides which timelines to report. Each report costs reads of the catalog, so their rate has a
//! limit that does not depend on how many timelines there are.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::hash::Hash;
use std::time::{Duration, Instant};

pub const TICK: Duration = Duration::from_millis(250);
/// So many of the largest timelines are reported at every tick.
const LARGE_MAX: usize = 32;
/// So many more are reported once a second. A controller runs no more uploads than this at once.
const PRESSING_MAX: usize = 128;
const PRESSING_INTERVAL: Duration = Duration::from_secs(1);
/// The rest take turns. That finds the deletions and membership changes that this acceptor missed.
const OTHERS_PER_TICK: usize = 8;
const OTHERS_INTERVAL_MIN: Duration = Duration::from_secs(15);

/// The greatest comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    Quiet,
    /// It has held log for this long, and should be uploaded.
    Old(Duration),
    /// Commits need more acceptors until this one hears how its change of members has ended.
    Moving,
    /// It holds so many bytes.
    Large(u64),
}

pub struct Schedule<Id> {
    last_reported: HashMap<Id, Instant>,
}

impl<Id: Copy + Eq + Hash> Schedule<Id> {
    pub fn new() -> Self {
        Self { last_reported: HashMap::new() }
    }

    /// Takes every timeline that holds log, and returns those to report at this tick.
    pub fn take_due<T>(&mut self, mut all: Vec<(Id, Urgency, T)>, now: Instant) -> Vec<T> {
        let before = std::mem::take(&mut self.last_reported);
        all.sort_by_key(|(_, urgency, _)| Reverse(*urgency));
        let large = all.partition_point(|it| matches!(it.1, Urgency::Large(_))).min(LARGE_MAX);
        let pressing = all.partition_point(|it| it.1 != Urgency::Quiet).min(large + PRESSING_MAX);
        let last_of = |id| before.get(&id).copied().unwrap_or(now);
        all[pressing..].sort_by_cached_key(|(id, ..)| last_of(*id));

        let mut due = Vec::new();
        for (rank, (id, _, timeline)) in all.into_iter().enumerate() {
            let waited = now.saturating_duration_since(last_of(id));
            let is_due = match rank {
                _ if rank < large => waited >= TICK,
                _ if rank < pressing => waited >= PRESSING_INTERVAL,
                _ => rank < pressing + OTHERS_PER_TICK && waited >= OTHERS_INTERVAL_MIN,
            };
            self.last_reported.insert(id, if is_due { now } else { last_of(id) });
            due.extend(is_due.then_some(timeline));
        }
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How often each timeline is reported in so many seconds.
    fn count_reports(urgencies: &[Urgency], seconds: u32) -> Vec<u32> {
        let (mut schedule, began) = (Schedule::new(), Instant::now());
        let mut counts = vec![0; urgencies.len()];
        for tick in 0..=4 * seconds {
            let all = urgencies.iter().enumerate().map(|(id, urgency)| (id, *urgency, id));
            for id in schedule.take_due(all.collect(), began + TICK * tick) {
                counts[id] += 1;
            }
        }
        counts
    }

    #[test]
    fn each_of_a_few_timelines_is_reported_as_often_as_it_needs() {
        let few = [Urgency::Quiet, Urgency::Old(TICK), Urgency::Moving, Urgency::Large(1)];
        assert_eq!(count_reports(&few, 60), [4, 60, 60, 240]);
    }

    #[test]
    fn many_timelines_cost_no_more_reports_and_none_is_left_out() {
        let kinds: [fn(u32) -> Urgency; 3] =
            [|_| Urgency::Quiet, |it| Urgency::Old(TICK * it), |it| Urgency::Large(it.into())];
        for (kind, per_second) in kinds.into_iter().zip([32, 160, 288]) {
            let counts = count_reports(&Vec::from_iter((0..2000).map(kind)), 80);
            assert!(counts.iter().sum::<u32>() <= 80 * per_second);
            assert!(counts.iter().all(|count| *count > 0));
            assert!(kind(0) == Urgency::Quiet || counts[1999] >= 80, "the most urgent comes first");
        }
    }
}
