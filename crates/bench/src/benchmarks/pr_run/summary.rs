//! Turns measurements into the report.

use std::sync::Arc;
use std::time::Duration;

use silt_base::Result;

use super::Options;
use super::plan::{Kind, PlannedRun};
use super::run::{Finished, Run};
use super::tenants::Phase;
use crate::application::{MigrationClass, Outcome};
use crate::harness::{Report, Samples, milliseconds, progress};

/// How much longer than on stock Postgres the SQL may take without counting as excess.
const ALLOWANCE: f64 = 1.25;
const EXCESS_GOAL_MS: f64 = 250.0;
/// In bursts, and for cold tenants.
const HARD_EXCESS_GOAL_MS: f64 = 1000.0;
const COMMIT_SLOWDOWN_GOAL: f64 = 1.5;

/// One run, with its answers checked.
struct Judged<'a> {
    planned: &'a PlannedRun,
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
        report.distribution("excess_ms", kind.name(), excess_of(&judged, kind));
    }
    by_class(report, "wait_ms", &judged, Judged::wait_ms);
    by_class(report, "stock_sql_ms", &judged, |run| run.stock_ms);
    by_step(report, &judged);
    describe_slowest(&judged);

    let all: Samples = judged.iter().map(Judged::excess_ms).collect();
    let goal = if options.burst { HARD_EXCESS_GOAL_MS } else { EXCESS_GOAL_MS };
    report.goal("excess_p99_ms", all.p99(), goal);
    let cold = excess_of(&judged, Kind::ColdTenant);
    report.goal("cold_tenant_excess_p99_ms", cold.p99(), HARD_EXCESS_GOAL_MS);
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
        judged.push(Judged { planned, finished: finished.ok(), stock_ms: milliseconds(stock) });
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
            "run {} of tenant {} ({}, {}): excess {:.0} ms = {fork:.0} + {connect:.0} + \
             {migrate:.0} + {tests:.0} - {ALLOWANCE} × {:.0}",
            planned.number,
            planned.tenant,
            planned.kind.name(),
            planned.class.name(),
            run.excess_ms(),
            run.stock_ms,
        ));
    }
}

fn excess_of(judged: &[Judged], kind: Kind) -> Samples {
    judged.iter().filter(|run| run.planned.kind == kind).map(Judged::excess_ms).collect()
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

fn by_step(report: &mut Report, judged: &[Judged]) {
    let mut step = |name, time: fn(&Finished) -> Duration| {
        let times = judged.iter().filter_map(|run| run.finished.as_ref()).map(time);
        report.distribution("steps_ms", name, Samples::of_durations(times));
    };
    step("fork", |run| run.fork_time);
    step("connect", |run| run.connect_time);
    step("migrate", |run| run.outcome.migration_time);
    step("tests", |run| run.outcome.tests_time);
    step("drop, after the wait", |run| run.drop_time);
}

pub fn of_fleet(report: &mut Report, options: &Options, quiet: &Phase, busy: &Phase) {
    let [without, with] = [quiet, busy].map(|phase| Samples::of_durations(phase.commits.clone()));
    report.goal(
        "commit_p99_with_runs_over_without",
        with.p99() / without.p99(),
        COMMIT_SLOWDOWN_GOAL,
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
