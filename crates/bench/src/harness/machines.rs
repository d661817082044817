//! What the machines' processors did during a benchmark.

use std::collections::BTreeMap;

use silt_base::Result;

use super::{Monitors, Report};

/// The first columns of `/proc/stat`, under the names that the node exporter gives them.
const MODES: [&str; 8] = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"];
const SHARES: [(&str, &str); 3] = [("idle", "idle"), ("disk_wait", "iowait"), ("stolen", "steal")];

/// For each group of processors, its time so far in each of [`MODES`].
#[derive(Debug, Default)]
pub struct ProcessorTimes(BTreeMap<String, [f64; MODES.len()]>);

impl ProcessorTimes {
    /// Reads this machine, and each that has a node exporter among `monitors`.
    pub async fn read(monitors: Option<&Monitors>) -> Result<Self> {
        let own = rustix::thread::sched_getaffinity(None).map_err(std::io::Error::from)?;
        let mut times = Self::default();
        times.add_local(&std::fs::read_to_string("/proc/stat")?, |processor| own.is_set(processor));
        if let Some(monitors) = monitors {
            for (host, page) in monitors.pages().await? {
                times.add_exported(host, &page);
            }
        }
        Ok(times)
    }

    /// The processors that the benchmark may not use are those that were set aside for stock Postgres.
    fn add_local(&mut self, stat: &str, is_usable: impl Fn(usize) -> bool) {
        for line in stat.lines() {
            let mut words = line.split(' ');
            let Some(Ok(number)) =
                words.next().and_then(|it| it.strip_prefix("cpu")).map(str::parse)
            else {
                continue;
            };
            let group = if is_usable(number) { "this_machine" } else { "processors_set_aside" };
            let sums = self.0.entry(group.into()).or_default();
            sums.iter_mut().zip(words.flat_map(str::parse::<f64>)).for_each(|(sum, it)| *sum += it);
        }
    }

    fn add_exported(&mut self, host: &str, page: &str) {
        for line in page.lines().filter(|line| line.starts_with("node_cpu_seconds_total{")) {
            let mode = MODES.iter().position(|mode| line.contains(&format!("mode=\"{mode}\"")));
            let seconds = line.rsplit(' ').next().and_then(|it| it.parse::<f64>().ok());
            if let Some((mode, seconds)) = mode.zip(seconds) {
                self.0.entry(host.into()).or_default()[mode] += seconds;
            }
        }
    }

    /// The share of all processors' time since `before` in which they did work.
    pub fn busy_share_since(&self, before: &Self) -> f64 {
        let sum = |times: &Self, is_counted: fn(&str) -> bool| {
            let modes = times.0.values().flat_map(|group| MODES.iter().zip(group));
            modes.filter(|(mode, _)| is_counted(mode)).map(|(_, time)| time).sum::<f64>()
        };
        let spent = |is_counted| sum(self, is_counted) - sum(before, is_counted);
        spent(|mode| SHARES.iter().all(|it| it.1 != mode)) / spent(|_| true)
    }

    /// Reports the shares of each group's time since `before` in which it did no work.
    pub fn report_since(&self, before: &Self, report: &mut Report) {
        for (group, now) in &self.0 {
            let Some(earlier) = before.0.get(group) else { continue };
            let spent = Vec::from_iter(now.iter().zip(earlier).map(|(now, earlier)| now - earlier));
            for (mode, time) in MODES.iter().zip(&spent) {
                if let Some((name, _)) = SHARES.iter().find(|it| it.1 == *mode) {
                    let share = time / spent.iter().sum::<f64>();
                    report.figure(format!("{name}_share_of_{group}"), share);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn times(stat: &str, page: &str) -> ProcessorTimes {
        let mut times = ProcessorTimes::default();
        times.add_local(stat, |processor| processor == 0);
        times.add_exported("pages1", page);
        times
    }

    #[test]
    fn each_group_of_processors_has_its_own_shares() {
        let page = |idle, user| {
            format!(
                "node_cpu_seconds_total{{cpu=\"0\",mode=\"idle\"}} {idle}\n\
                 node_cpu_seconds_total{{cpu=\"1\",mode=\"user\"}} {user}\nother 7"
            )
        };
        let before = times("cpu  9 9 9 9\ncpu0 1 0 0 1 0 0 0 0\ncpu1 0 0 0 0", &page(5, 5));
        let after = times("cpu0 3 0 0 5 1 0 0 1 9\ncpu1 1 0 0 3\nintr 4", &page(6, 8));
        let mut report = Report::default();
        after.report_since(&before, &mut report);
        let figures = &report.to_json()["figures"];
        for (name, share) in [
            ("idle_share_of_this_machine", 0.5),
            ("disk_wait_share_of_this_machine", 0.125),
            ("stolen_share_of_this_machine", 0.125),
            ("idle_share_of_processors_set_aside", 0.75),
            ("idle_share_of_pages1", 0.25),
        ] {
            assert_eq!(figures[name], share, "{name}");
        }
    }
}
