//! What runs cost the cluster: processor time, pages, requests and bytes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use silt_base::Result;

use super::plan::Coldness;
use super::run::Run;
use super::tenants::Phase;
use crate::harness::{Counters, Counts, Monitors, Report, Samples, StepCounts, milliseconds};

const PROCESSOR_OVER_FLOOR_GOAL: f64 = 1.5;
const PAGES_ASKED_OVER_READ_GOAL: f64 = 2.0;

/// TCP, TLS, the login and the first query, and the request for the fork.
const CLIENT_ROUND_TRIPS: f64 = 10.0;
const FIRST_ANSWER_ROUND_TRIPS_GOAL: f64 = 20.0;

const QUORUM_WAITS: &str = "silt_operation_waits_total:quorum";
const OBJECT_WAITS: &str = "silt_operation_waits_total:objects";
const NETWORK_WAITS: [&str; 4] = [
    QUORUM_WAITS,
    OBJECT_WAITS,
    "silt_operation_waits_total:catalog",
    "silt_operation_waits_total:node",
];
const PAGES_FILLED: &str = "silt_compute_pages_filled_total";
const PAGES_ASKED: &str = "silt_compute_pages_fetched_total";
/// What is reported, with the metrics whose sum it is. One that no node has is left out.
type Cost = (&'static str, &'static [&'static str]);
/// Only for runs that are made alone, since the primaries' own would drown them.
const WAITS: &[Cost] = &[
    ("round_trips_waited", &NETWORK_WAITS),
    ("quorum_rounds_waited", &[QUORUM_WAITS]),
    ("object_requests_waited", &[OBJECT_WAITS]),
];
const COSTS: &[Cost] = &[
    (
        "catalog_calls",
        &["silt_controller_catalog_reads_total", "silt_controller_catalog_commit_seconds_count"],
    ),
    ("etcd_reads", &["silt_etcd_reads_total"]),
    ("etcd_commits", &["silt_etcd_commits_total"]),
    ("quorum_commits", &["silt_compute_commit_seconds_count"]),
    ("page_server_calls", &["silt_compute_read_seconds_count"]),
    ("host_misses", &["silt_compute_miss_seconds_count"]),
    ("distant_misses", &["silt_compute_distant_misses_total"]),
    ("pages_asked", &[PAGES_ASKED]),
    ("pages_filled_in_background", &[PAGES_FILLED]),
    ("wal_bytes", &["silt_compute_log_bytes_total"]),
    ("object_reads", &["silt_test_s3_reads_total"]),
    ("object_writes", &["silt_test_s3_writes_total"]),
    ("object_bytes_read", &["silt_test_s3_read_bytes_total"]),
];

fn costs(listed: &[Cost], counters: &Counters) -> impl Iterator<Item = (&'static str, f64)> {
    listed.iter().filter_map(|&(name, metrics)| {
        Some((name, metrics.iter().map(|it| counters.get(it)).sum::<Option<f64>>()?))
    })
}

/// Reports the mean for one of `runs`: what the cluster did while they went on, less what the
/// primaries do alone in as much time. `floor` is the processor time of as many runs on the floor.
pub fn per_run(
    report: &mut Report,
    [quiet, busy]: [&Phase; 2],
    runs: f64,
    pages_read: Option<f64>,
    floor: Option<Duration>,
) {
    let stretch = busy.duration.div_duration_f64(quiet.duration);
    let counters = (busy.counters.clone().zip(quiet.counters.as_ref()))
        .map(|(busy, quiet)| busy.plus(-stretch, quiet))
        .unwrap_or_default();
    for (name, total) in costs(COSTS, &counters) {
        report.figure(format!("{name}_per_run"), total / runs);
    }
    if let Some(bytes) = counters.get("node_network_transmit_bytes_total") {
        report.figure("network_bytes_per_run", bytes / runs);
    }
    if let Some(read) = pages_read {
        report.figure("pages_read_by_postgres_per_run", read);
        if let Some(asked) = counters.get(PAGES_ASKED) {
            report.goal("pages_asked_over_read", asked / runs / read, PAGES_ASKED_OVER_READ_GOAL);
        }
        if let Some(filled) = counters.get(PAGES_FILLED) {
            report.goal("pages_filled_over_read", filled / runs / read, 1.0);
        }
    }

    let of_processes = (busy.processor_time.zip(quiet.processor_time))
        .map(|(busy, quiet)| milliseconds(busy) - stretch * milliseconds(quiet));
    let of_machines = counters.get("node_cpu_seconds_total").map(|seconds| seconds * 1e3);
    let Some(used_ms) = of_processes.or(of_machines) else { return };
    report.figure("processor_ms_per_run", used_ms / runs);
    if let Some(floor_ms) = floor.map(milliseconds) {
        report.figure("floor_processor_ms_per_run", floor_ms / runs);
        report.goal("processor_over_floor", used_ms / floor_ms, PROCESSOR_OVER_FLOOR_GOAL);
    }
}

/// Makes `runs` one at a time, on a cluster whose primaries have stopped, and reports what each step
/// asked for. Requests of one step may overlap, so they bound its round trips from above.
pub async fn by_step(report: &mut Report, monitors: &Monitors, runs: &[Arc<Run>]) -> Result<()> {
    let mut rows: Vec<(&'static str, String, Vec<f64>)> = Vec::new();
    let mut of_busy_tenant = Vec::new();
    for run in runs {
        let mut counts = StepCounts::begin(monitors).await?;
        run.check(&run.execute_counting(Instant::now(), &mut counts).await?)?;
        for Counts { step, requests, counters } in &counts.steps {
            let row = format!("{}: {step}", run.planned.coldness.name());
            let counted = costs(WAITS, counters).chain(costs(COSTS, counters));
            for (table, value) in counted.chain([("client_requests", *requests as f64)]) {
                match rows.iter_mut().find(|it| it.0 == table && it.1 == row) {
                    Some((_, _, values)) => values.push(value),
                    None => rows.push((table, row.clone(), vec![value])),
                }
            }
        }
        of_busy_tenant.extend((run.planned.coldness == Coldness::Busy).then_some(counts.steps));
    }
    judge_waits(report, &of_busy_tenant);
    for (table, row, values) in rows {
        if values.iter().any(|&value| value != 0.0) {
            report.distribution(table, row, Samples::from_iter(values));
        }
    }
    Ok(())
}

/// Holds the median of `runs` against what a run may wait for. Operations that run side by side,
/// such as a start and the login that waits for it, are added up, so these too are upper bounds.
fn judge_waits(report: &mut Report, runs: &[Vec<Counts>]) {
    let waited = |steps: &[&str], metrics: &[&str]| {
        let of_run = |run: &Vec<Counts>| {
            let wanted = run.iter().filter(|it| steps.contains(&it.step));
            wanted
                .flat_map(|it| metrics.iter().map(|name| it.counters.get(name)))
                .sum::<Option<f64>>()
        };
        let sums = Samples::from_iter(runs.iter().filter_map(of_run));
        (sums.count() > 0).then(|| sums.median())
    };
    for (name, count, goal) in [
        ("fork_object_requests_waited", waited(&["fork"], &[OBJECT_WAITS]), 0.0),
        ("connect_object_requests_waited", waited(&["connect"], &[OBJECT_WAITS]), 0.0),
        ("drop_object_requests_waited", waited(&["drop"], &[OBJECT_WAITS]), 0.0),
        ("quorum_rounds_per_commit", waited(&["commit"], &[QUORUM_WAITS]), 1.0),
        (
            "round_trips_to_first_answer",
            waited(&["fork", "connect"], &NETWORK_WAITS).map(|count| count + CLIENT_ROUND_TRIPS),
            FIRST_ANSWER_ROUND_TRIPS_GOAL,
        ),
    ] {
        count.inspect(|&count| report.goal(name, count, goal));
    }
}
