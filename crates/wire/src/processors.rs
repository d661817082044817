//! How busy this machine's processors are, and how much a hypervisor slows them.
//!
//! It is the machine that is measured, not the process: a node is slowed as much by its network
//! traffic and its neighbours, and nothing is gained by moving work between nodes of one machine.

use std::time::Duration;

use crate::Node;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// The weight of each new sample. A second of work on its own does not make a machine busy.
const SAMPLE_WEIGHT: f64 = 0.2;
/// An idle machine has too few ticks to judge by, so it counts as wanting one part in this many.
const WANTED_PARTS: u64 = 10;

/// Time since the machine started, over all processors.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Ticks {
    all: u64,
    idle: u64,
    stolen: u64,
}

impl Ticks {
    fn now() -> Option<Self> {
        Self::parse(&std::fs::read_to_string("/proc/stat").ok()?)
    }

    /// See proc_stat(5). Time that a hypervisor stole counts as busy, since it is not to be had.
    fn parse(stat: &str) -> Option<Self> {
        let fields = stat.lines().next()?.split_whitespace().skip(1);
        let ticks: Vec<u64> = fields.map_while(|field| field.parse().ok()).collect();
        let times @ [_, _, _, idle, waiting_for_disk, .., stolen] = ticks.first_chunk::<8>()?;
        Some(Self { all: times.iter().sum(), idle: idle + waiting_for_disk, stolen: *stolen })
    }

    /// The busy share of all time, and the stolen share of the busy time. Only a processor that has
    /// work is stolen from, so the second says how slow the machine is however little it has to do.
    fn percents_since(self, earlier: Self) -> Option<[f64; 2]> {
        let all = self.all.checked_sub(earlier.all).filter(|&all| all > 0)?;
        let busy = all.saturating_sub(self.idle.saturating_sub(earlier.idle));
        let stolen = self.stolen.saturating_sub(earlier.stolen).min(busy);
        let wanted = busy.max(all.div_ceil(WANTED_PARTS));
        Some([(busy, all), (stolen, wanted)].map(|(part, of)| 100.0 * part as f64 / of as f64))
    }
}

/// Keeps both figures in the node's status current.
pub(crate) async fn watch(node: Node) {
    let (mut before, mut averages) = (Ticks::now(), None);
    loop {
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let now = Ticks::now();
        if let Some(samples) = now.zip(before).and_then(|(now, it)| now.percents_since(it)) {
            let averages = averages.get_or_insert(samples);
            for (average, sample) in averages.iter_mut().zip(samples) {
                *average += SAMPLE_WEIGHT * (sample - *average);
            }
            let percents = averages.map(|it| it.round() as u8);
            node.update_status(|status| [status.busy_percent, status.stolen_percent] = percents);
        }
        before = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stolen_time_is_busy_and_guests_are_not_counted_twice() {
        let before = Ticks::parse("cpu  10 0 10 100 5 0 0 0 3 0\ncpu0 1 2 3").unwrap();
        let after = Ticks::parse("cpu  50 0 20 120 10 0 5 20 43 0").unwrap();
        assert_eq!(after.percents_since(before).unwrap()[0], 75.0);
        assert_eq!(after.percents_since(after), None);
        assert_eq!(Ticks::parse("cpu 1 2 3"), None);
    }

    #[test]
    fn stolen_time_is_a_share_of_the_time_that_was_wanted() {
        let stolen_percent = |running: u64, stolen: u64| {
            let after = format!("cpu {running} 0 0 {} 0 0 0 {stolen} 0 0", 100 - running - stolen);
            let before = Ticks { all: 0, idle: 0, stolen: 0 };
            Ticks::parse(&after).unwrap().percents_since(before).unwrap()[1]
        };
        assert_eq!([stolen_percent(15, 25), stolen_percent(30, 50)], [62.5; 2]);
        assert_eq!(stolen_percent(95, 5), 5.0);
        assert_eq!(stolen_percent(0, 1), 10.0, "one tick on an idle machine");
    }
}
