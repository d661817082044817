//! Turns measurements into the report.

use std::sync::Arc;
use std::time::Duration;

use silt_base::Result;

use super::Options;
use super::plan::{Coldness, Kind, PlannedRun};
use super::run::{Finished, Run};
use super::shape::Shape;
use super::tenants::Phase;
use crate::application::{MigrationClass, Outcome};
use crate::harness::{Report, Samples, milliseconds, progress};

/// How much longer than on stock Postgres the SQL may take without counting as excess.
pub const ALLOWANCE: f64 = 1.25;
const EXCESS_GOAL_MS: f64 = 250.0;
/// For the mix of small tenants, outside a burst.
const MIX_EXCESS_GOAL_MS: f64 = 100.0;
/// For the first run of a tenant that is only in object storage.
const SMALL_EVICTED_GOAL_MS: f64 = 500.0;
const LARGE_EVICTED_GOAL_MS: f64 = 3000.0;
const COMMIT_SLOWDOWN_GOAL: f64 = 1.2;
const BURST_COMMIT_SLOWDOWN_GOAL: f64 = 1.5;
const DELETE_GOAL_MS: f64 = 20.0;
/// Each holds the tenants up to its size that the one before does not.
const SIZES: [(&str, u64); 4] = [
    ("≤ 20 MB", 12_500_000),
    ("≤ 100 MB", SMALL_BYTES_MAX),
    ("≤ 1 GB", 1_000_000_000),
    ("> 1 GB", u64::MAX),
];
const SMALL_BYTES_MAX: u64 = 100_000_000;

/// One run, with its answers checked.
struct Judged<'a> {
    planned: &'a PlannedRun,
    /// Of the tenant's computed rows.
    bytes: u64,
    /// `None` if it failed or gave a wrong answer.
    finished: Option<Finished>,
    stock_ms: f64,
}

impl Judged<'_> {
    fn wait_ms(&self) -> f64 {
        self.finished.as_ref().map_or(f64::INFINITY, |finished| milliseconds(finished.wait))
    }

    fn excess_ms(&self) -> f64 {
        self.wait_ms() - ALLOWANCE * self.stock_ms
    }

    fn size(&self) -> &'static str {
        SIZES[SIZES.partition_point(|(_, bytes_max)| *bytes_max < self.bytes)].0
    }
}

pub fn of_runs(
    report: &mut Report,
    options: &Options,
    runs: &[Arc<Run>],
    finished: Vec<Result<Finished>>,
    stock_times: &[Duration],
) {
    let judged = judge(report, runs, finished, stock_times);
    by_class(report, "excess_ms", &judged, Judged::excess_ms);
    for (kind, _) in Kind::MIX {
        report.distribution(
            "excess_ms",
            kind.name(),
            excess_of(&judged, |run| run.planned.kind == kind),
        );
    }
    by_class(report, "wait_ms", &judged, Judged::wait_ms);
    by_class(report, "stock_sql_ms", &judged, |run| run.stock_ms);
    by_step(report, &judged);
    if options.fleet {
        by_size_and_coldness(report, &judged);
    }
    describe_slowest(&judged);

    let all: Samples = judged.iter().map(Judged::excess_ms).collect();
    let is_easy = matches!(options.shape(), Shape::Mix { .. }) && !options.burst;
    report.goal(
        "excess_p99_ms",
        all.p99(),
        if is_easy { MIX_EXCESS_GOAL_MS } else { EXCESS_GOAL_MS },
    );
    for (name, coldness, is_large, goal) in [
        ("cold_tenant_excess_p99_ms", Coldness::Evicted, false, SMALL_EVICTED_GOAL_MS),
        ("large_cold_tenant_excess_p99_ms", Coldness::Evicted, true, LARGE_EVICTED_GOAL_MS),
        ("large_later_run_excess_p99_ms", Coldness::LaterRun, true, EXCESS_GOAL_MS),
    ] {
        let excess = excess_of(&judged, |run| {
            run.planned.coldness == coldness && (run.bytes > SMALL_BYTES_MAX) == is_large
        });
        if excess.count() > 0 {
            report.goal(name, excess.p99(), goal);
        }
    }
    report.goal(
        "delete_p99_ms",
        times_of(judged.iter(), |run| run.drop_time).p99(),
        DELETE_GOAL_MS,
    );
    report.figure("runs", runs.len() as f64);
    report.figure("failed_runs", judged.iter().filter(|run| run.finished.is_none()).count() as f64);
}

/// For runs that were not timed on stock Postgres.
pub fn of_waits(report: &mut Report, runs: &[Arc<Run>], finished: Vec<Result<Finished>>) {
    let judged = judge(report, runs, finished, &vec![Duration::ZERO; runs.len()]);
    by_class(report, "wait_ms", &judged, Judged::wait_ms);
    by_step(report, &judged);
}

fn judge<'a>(
    report: &mut Report,
    runs: &'a [Arc<Run>],
    finished: Vec<Result<Finished>>,
    stock_times: &[Duration],
) -> Vec<Judged<'a>> {
    let mut judged = Vec::new();
    for ((run, finished), &stock) in runs.iter().zip(finished).zip(stock_times) {
        let planned = &*run.planned;
        let checked = finished.and_then(|finished| run.check(&finished).map(|()| finished));
        let finished = checked.map_err(|error| {
            report.problem(format_args!(
                "run {} ({}): {error}",
                planned.number,
                planned.kind.name()
            ));
        });
        judged.push(Judged {
            planned,
            bytes: run.tenant.planned.bytes,
            finished: finished.ok(),
            stock_ms: milliseconds(stock),
        });
    }
    judged
}

/// The goal is about these few, and percentiles do not say what they have in common.
fn describe_slowest(judged: &[Judged]) {
    const DESCRIBED: usize = 10;
    let mut slowest = Vec::from_iter(judged);
    slowest.sort_by(|one, other| other.excess_ms().total_cmp(&one.excess_ms()));
    for run in slowest.into_iter().take(DESCRIBED) {
        let (Some(finished), planned) = (&run.finished, run.planned) else { continue };
        let Outcome { migration_time, tests_time, .. } = finished.outcome;
        let [fork, connect, migrate, tests] =
            [finished.fork_time, finished.connect_time, migration_time, tests_time]
                .map(milliseconds);
        progress(format_args!(
            "run {} of tenant {} ({}, {}, {}): excess {:.0} ms = {fork:.0} + {connect:.0} + \
             {migrate:.0} + {tests:.0} - {ALLOWANCE} × {:.0}",
            planned.number,
            planned.tenant,
            planned.coldness.name(),
            planned.kind.name(),
            planned.class.name(),
            run.excess_ms(),
            run.stock_ms,
        ));
    }
}

fn excess_of(judged: &[Judged], is_wanted: impl Fn(&Judged) -> bool) -> Samples {
    judged.iter().filter(|run| is_wanted(run)).map(Judged::excess_ms).collect()
}

fn by_size_and_coldness(report: &mut Report, judged: &[Judged]) {
    for (size, _) in SIZES {
        report.distribution("excess_by_size_ms", size, excess_of(judged, |run| run.size() == size));
    }
    for coldness in Coldness::ALL {
        let (name, is_so_cold) = (coldness.name(), |run: &Judged| run.planned.coldness == coldness);
        report.distribution("excess_by_coldness_ms", name, excess_of(judged, is_so_cold));
        for (size, _) in SIZES {
            let excess = excess_of(judged, |run| is_so_cold(run) && run.size() == size);
            report.distribution("excess_by_coldness_ms", format!("{name}, {size}"), excess);
        }
        for (step, time) in &STEPS[..WAITED_STEPS] {
            let times = times_of(judged.iter().filter(|run| is_so_cold(run)), *time);
            report.distribution("steps_by_coldness_ms", format!("{name}: {step}"), times);
        }
    }
    for (size, _) in SIZES {
        for (step, time) in &STEPS[..WAITED_STEPS] {
            let times = times_of(judged.iter().filter(|run| run.size() == size), *time);
            report.distribution("steps_by_size_ms", format!("{size}: {step}"), times);
        }
    }
}

/// `waits` and `stock_times` are of the same runs.
pub fn of_floor(report: &mut Report, waits: &[Duration], stock_times: &[Duration]) {
    let excess = |(&wait, &stock)| milliseconds(wait) - ALLOWANCE * milliseconds(stock);
    let excess: Samples = waits.iter().zip(stock_times).map(excess).collect();
    report.figure("floor_excess_p99_ms", excess.p99());
    report.distribution("excess_ms", "the floor", excess);
    report.distribution("wait_ms", "the floor", Samples::of_durations(waits.iter().copied()));
}

fn by_class<'a>(
    report: &mut Report,
    table: &'static str,
    judged: &[Judged<'a>],
    measure: impl Fn(&Judged<'a>) -> f64,
) {
    report.distribution(table, "all", judged.iter().map(&measure).collect());
    for class in MigrationClass::ALL {
        let of_class = judged.iter().filter(|run| run.planned.class == class);
        report.distribution(table, class.name(), of_class.map(&measure).collect());
    }
}

type StepTime = fn(&Finished) -> Duration;

/// The first [`WAITED_STEPS`] make up the wait.
const STEPS: [(&str, StepTime); 6] = [
    ("fork", |run| run.fork_time),
    ("connect", |run| run.connect_time),
    ("migrate", |run| run.outcome.migration_time),
    ("tests", |run| run.outcome.tests_time),
    ("drop, after the wait", |run| run.drop_time),
    ("fork and connect", |run| run.fork_time + run.connect_time),
];
const WAITED_STEPS: usize = 4;

fn times_of<'a>(runs: impl Iterator<Item = &'a Judged<'a>>, time: StepTime) -> Samples {
    Samples::of_durations(runs.filter_map(|run| run.finished.as_ref()).map(time))
}

fn by_step(report: &mut Report, judged: &[Judged]) {
    for (step, time) in STEPS {
        report.distribution("steps_ms", step, times_of(judged.iter(), time));
    }
}

pub fn of_fleet(report: &mut Report, options: &Options, quiet: &Phase, busy: &Phase) {
    let [without, with] = [quiet, busy].map(|phase| Samples::of_durations(phase.commits.clone()));
    report.goal(
        "commit_p99_with_runs_over_without",
        with.p99() / without.p99(),
        if options.burst { BURST_COMMIT_SLOWDOWN_GOAL } else { COMMIT_SLOWDOWN_GOAL },
    );
    report.distribution("busiest_primary_commit_ms", "without runs", without);
    report.distribution("busiest_primary_commit_ms", "with runs", with);
    for (name, phase) in [("without_runs", quiet), ("with_runs", busy)] {
        let rate = phase.records / phase.duration.as_secs_f64();
        report.figure(format!("busiest_records_per_second_{name}"), rate);
    }

    let hours = |duration: Duration| duration.div_duration_f64(Duration::from_hours(1));
    let runs = f64::from(options.runs);
    report.figure("runs_per_hour", runs / hours(busy.duration));
    if let Some((quiet_use, busy_use)) = quiet.processor_time.zip(busy.processor_time) {
        let primaries = hours(quiet_use) * busy.duration.div_duration_f64(quiet.duration);
        report.figure("runs_per_core_hour", runs / hours(busy_use));
        report.figure("runs_per_core_hour_less_primaries", runs / (hours(busy_use) - primaries));
    }
}
