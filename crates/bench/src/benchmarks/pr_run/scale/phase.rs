//! One phase of the scale benchmark: its runs, and what the primaries and the cluster did meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use futures::{StreamExt, stream};
use silt_base::{Error, Result};
use tokio::time::{sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use crate::application::Primary;
use crate::benchmarks::pr_run::run::{Finished, Run};
use crate::harness::{Counters, Monitors, Report, Samples, milliseconds, progress, within};

/// A run whose machine is gone may never hear so.
const RUN_TIMEOUT: Duration = Duration::from_secs(45);
/// Waits under faults are also reported by when the run was due, in windows of this many seconds.
const WINDOW_SECONDS: u64 = 10;
/// Failures are counted by this much of their message, which leaves out most names.
const CAUSE_LENGTH: usize = 90;
/// The cluster's whole use, by every load generator, each with its metric.
const RATES: [(&str, &str); 10] = [
    ("etcd_requests", "silt_controller_etcd_requests_total"),
    ("catalog_reads", "silt_controller_catalog_reads_total"),
    ("catalog_commits", "silt_controller_catalog_commit_seconds_count"),
    ("catalog_conflicts", "silt_controller_catalog_conflicts_total"),
    ("tasks", "silt_controller_tasks_done_total"),
    ("wal_bytes", "silt_compute_log_bytes_total"),
    ("object_reads", "silt_test_s3_reads_total"),
    ("object_writes", "silt_test_s3_writes_total"),
    ("network_bytes", "node_network_transmit_bytes_total"),
    ("processor_seconds", "node_cpu_seconds_total"),
];

#[derive(Clone, Copy)]
pub enum Load<'a> {
    None(Duration),
    /// With the gaps that were planned, stretched to end at `length`.
    Arrivals {
        runs: &'a [Arc<Run>],
        length: Duration,
    },
    /// Each starts when another ends, until `length` is over or none is left.
    Peak {
        runs: &'a [Arc<Run>],
        at_once: usize,
        length: Duration,
    },
}

pub struct Attempt {
    run: Arc<Run>,
    due: Instant,
    ended: Instant,
    outcome: Result<Finished>,
}

pub struct Phase {
    pub name: &'static str,
    pub may_fail: bool,
    pub began: Instant,
    /// Until its last run had started. Those that end later do not count towards its rate.
    pub length: Duration,
    /// Until its last run had ended.
    pub elapsed: Duration,
    pub attempts: Vec<Attempt>,
    pub commits: Vec<Duration>,
    pub records: f64,
    /// By how much they grew, if every node answered.
    pub counters: Option<Counters>,
}

impl Phase {
    pub async fn run(
        name: &'static str,
        load: Load<'_>,
        primaries: &[Primary],
        monitors: Option<&Monitors>,
    ) -> Self {
        let read = async || monitors?.read().await.map_err(progress).ok();
        let before = read().await;
        progress(format_args!("phase: {name}"));
        primaries.iter().for_each(|primary| drop(primary.take_commits()));
        let began = Instant::now();
        let attempts = load.apply(began).await;
        let elapsed = began.elapsed();
        let (commits, records): (Vec<_>, Vec<_>) =
            primaries.iter().map(Primary::take_commits).unzip();
        Self {
            name,
            may_fail: false,
            began,
            length: attempts.iter().map(|it| it.due - began).max().unwrap_or(elapsed),
            elapsed,
            attempts,
            commits: commits.concat(),
            records: records.iter().sum(),
            counters: read().await.zip(before).map(|(after, before)| after.plus(-1.0, &before)),
        }
    }

    /// Checks every answer. Call it once the primaries have stopped.
    pub fn report(self, report: &mut Report) {
        let (name, seconds) = (self.name, self.elapsed.as_secs_f64());
        self.check(report);
        if !self.attempts.is_empty() {
            self.report_runs(report);
        }
        report.figure(format!("{name}_records_per_second"), self.records / seconds);
        report.distribution("primaries_commit_ms", name, Samples::of_durations(self.commits));
        for (figure, metric) in RATES {
            if let Some(total) = self.counters.as_ref().and_then(|it| it.get(metric)) {
                report.figure(format!("{name}_cluster_{figure}_per_second"), total / seconds);
            }
        }
    }

    fn check(&self, report: &mut Report) {
        let check = |Attempt { run, outcome, .. }: &Attempt| {
            let error = match outcome {
                Ok(finished) => run.check(finished).err()?,
                Err(_) if self.may_fail => return None,
                Err(error) => error.clone(),
            };
            Some(error.context(format_args!("{}: run {}", self.name, run.planned.number)))
        };
        let threads = std::thread::available_parallelism().map_or(1, usize::from);
        std::thread::scope(|scope| {
            let shares = self.attempts.chunks(self.attempts.len() / threads + 1);
            let checks =
                Vec::from_iter(shares.map(|share| {
                    scope.spawn(move || Vec::from_iter(share.iter().filter_map(check)))
                }));
            let problems = checks.into_iter().flat_map(|it| it.join().expect("no panic"));
            problems.for_each(|problem| report.problem(problem));
        });
    }

    fn report_runs(&self, report: &mut Report) {
        let name = self.name;
        let finished = || self.attempts.iter().filter_map(|it| it.outcome.as_ref().ok());
        let in_time = |it: &&Attempt| it.outcome.is_ok() && it.ended <= self.began + self.length;
        let hours = self.length.div_duration_f64(Duration::from_hours(1));
        let rate = self.attempts.iter().filter(in_time).count() as f64 / hours;
        report.figure(format!("{name}_runs_per_hour"), rate);
        report.figure(format!("{name}_runs"), self.attempts.len() as f64);
        let failed = self.attempts.len() - finished().count();
        report.figure(format!("{name}_failed_runs"), failed as f64);
        report.distribution("wait_ms", name, self.attempts.iter().map(Attempt::wait_ms).collect());
        let mut step = |step: &str, time: fn(&Finished) -> Duration| {
            let times = Samples::of_durations(finished().map(time));
            report.distribution("steps_ms", format!("{name}: {step}"), times);
        };
        step("fork", |run| run.fork_time);
        step("connect", |run| run.connect_time);
        step("migrate and test", |run| run.outcome.migration_time + run.outcome.tests_time);
        step("drop", |run| run.drop_time);
        if self.may_fail {
            self.report_failures(report);
        }
    }

    fn report_failures(&self, report: &mut Report) {
        let mut windows = BTreeMap::<_, (Vec<f64>, usize)>::new();
        let mut causes = BTreeMap::<String, usize>::new();
        for attempt in &self.attempts {
            let second = (attempt.due - self.began).as_secs() / WINDOW_SECONDS * WINDOW_SECONDS;
            let (waits, failed) = windows.entry(second).or_default();
            let Err(error) = &attempt.outcome else {
                waits.push(attempt.wait_ms());
                continue;
            };
            *failed += 1;
            *causes.entry(error.to_string().chars().take(CAUSE_LENGTH).collect()).or_default() += 1;
        }
        for (second, (waits, failed)) in windows {
            let row = format!("from {second:03} s");
            report.distribution("finished_wait_under_faults_ms", row, Samples::from_iter(waits));
            if failed > 0 {
                report.figure(format!("failed_runs_from_{second:03}_s"), failed as f64);
            }
        }
        causes.iter().for_each(|(cause, runs)| progress(format_args!("{runs} failed: {cause}")));
    }
}

impl Load<'_> {
    async fn apply(self, began: Instant) -> Vec<Attempt> {
        match self {
            Self::None(length) => {
                sleep(length).await;
                Vec::new()
            }
            Self::Arrivals { runs, length } => {
                let due = |run: Option<&Arc<Run>>| run.map_or(Duration::ZERO, |it| it.planned.due);
                let (first, last) = (due(runs.first()), due(runs.last()));
                let span = (last - first).max(Duration::from_millis(1));
                let attempts = runs.iter().map(async |run| {
                    let due =
                        began + length.mul_f64((run.planned.due - first).div_duration_f64(span));
                    sleep_until(due.into()).await;
                    Attempt::make(run, due).await
                });
                join_all(attempts).await
            }
            Self::Peak { runs, at_once, length } => {
                let runs = runs.iter().take_while(|_| began.elapsed() < length);
                let attempts = stream::iter(runs).map(|run| Attempt::make(run, Instant::now()));
                attempts.buffer_unordered(at_once).collect().await
            }
        }
    }
}

impl Attempt {
    async fn make(run: &Arc<Run>, due: Instant) -> Self {
        let own = Arc::clone(run);
        let task = tokio::spawn(async move { within(RUN_TIMEOUT, own.execute(due)).await });
        let outcome = AbortOnDropHandle::new(task).await.map_err(Error::internal).flatten();
        Self { run: Arc::clone(run), due, ended: Instant::now(), outcome }
    }

    fn wait_ms(&self) -> f64 {
        self.outcome.as_ref().map_or(f64::INFINITY, |finished| milliseconds(finished.wait))
    }
}
