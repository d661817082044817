//! How busy this machine's processors are.
//!
//! It is the machine that is measured, not the process: a node is slowed as much by its network
//! traffic and its neighbours, and nothing is gained by moving work between nodes of one machine.

use std::time::Duration;

use crate::Node;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// The weight of each new sample. A second of work on its own does not make a machine busy.
const SAMPLE_WEIGHT: f64 = 0.2;

/// Time since the machine started, over all processors.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Ticks {
    all: u64,
    idle: u64,
}

impl Ticks {
    fn now() -> Option<Self> {
        Self::parse(&std::fs::read_to_string("/proc/stat").ok()?)
    }

    /// See proc_stat(5). Time that a hypervisor stole counts as busy, since it is not to be had.
    fn parse(stat: &str) -> Option<Self> {
        let fields = stat.lines().next()?.split_whitespace().skip(1);
        let ticks: Vec<u64> = fields.map_while(|field| field.parse().ok()).collect();
        let times @ [_, _, _, idle, waiting_for_disk, ..] = ticks.first_chunk::<8>()?;
        Some(Self { all: times.iter().sum(), idle: idle + waiting_for_disk })
    }

    fn busy_percent_since(self, earlier: Self) -> Option<f64> {
        let all = self.all.checked_sub(earlier.all).filter(|&all| all > 0)?;
        let busy = all.saturating_sub(self.idle.saturating_sub(earlier.idle));
        Some(100.0 * busy as f64 / all as f64)
    }
}

/// Keeps the figure in the node's status current.
pub(crate) async fn watch(node: Node) {
    let (mut before, mut average) = (Ticks::now(), None);
    loop {
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let now = Ticks::now();
        if let Some(sample) = now.zip(before).and_then(|(now, it)| now.busy_percent_since(it)) {
            let average = average.get_or_insert(sample);
            *average += SAMPLE_WEIGHT * (sample - *average);
            node.update_status(|status| status.busy_percent = average.round() as u8);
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
        assert_eq!(after.busy_percent_since(before), Some(75.0));
        assert_eq!(after.busy_percent_since(after), None);
        assert_eq!(Ticks::parse("cpu 1 2 3"), None);
    }
}
