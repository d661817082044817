//! What runs cost the cluster: processor time, pages, requests and bytes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use silt_base::Result;

use super::run::Run;
use super::tenants::Phase;
use crate::harness::{Counters, Counts, Monitors, Report, Samples, StepCounts, milliseconds};

const PROCESSOR_OVER_FLOOR_GOAL: f64 = 1.5;
const PAGES_ASKED_OVER_READ_GOAL: f64 = 2.0;

const NETWORK_BYTES: &str = "node_network_transmit_bytes_total";
const PAGES_ASKED: &str = "silt_compute_pages_fetched_total";
/// What is reported, each with the metrics whose sum it is. One that no node has is left out.
const COSTS: [(&str, &[&str]); 9] = [
    (
        "catalog_calls",
        &["silt_controller_catalog_reads_total", "silt_controller_catalog_commit_seconds_count"],
    ),
    ("quorum_commits", &["silt_compute_commit_seconds_count"]),
    ("page_server_calls", &["silt_compute_read_seconds_count"]),
    ("pages_asked", &[PAGES_ASKED]),
    ("pages_filled_in_background", &["silt_compute_pages_filled_total"]),
    ("wal_bytes", &["silt_compute_log_bytes_total"]),
    ("object_reads", &["silt_test_s3_reads_total"]),
    ("object_writes", &["silt_test_s3_writes_total"]),
    ("object_bytes_read", &["silt_test_s3_read_bytes_total"]),
];

fn costs(counters: &Counters) -> impl Iterator<Item = (&'static str, f64)> {
    COSTS.into_iter().filter_map(|(name, metrics)| {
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
    for (name, total) in costs(&counters) {
        report.figure(format!("{name}_per_run"), total / runs);
    }
    if let Some(bytes) = counters.get(NETWORK_BYTES) {
        report.figure("network_bytes_per_run", bytes / runs);
    }
    // The quiet phase may still hold compaction left from the loading, so these come gross too.
    let gross = busy.counters.clone().unwrap_or_default();
    let network = gross.get(NETWORK_BYTES).map(|bytes| ("network_bytes", bytes));
    for (name, total) in costs(&gross).filter(|it| it.0.starts_with("object_")).chain(network) {
        report.figure(format!("{name}_per_run_with_primaries"), total / runs);
    }
    if let Some(read) = pages_read {
        report.figure("pages_read_by_postgres_per_run", read);
        if let Some(asked) = counters.get(PAGES_ASKED) {
            report.goal("pages_asked_over_read", asked / runs / read, PAGES_ASKED_OVER_READ_GOAL);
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
    for run in runs {
        let mut counts = StepCounts::begin(monitors).await?;
        run.check(&run.execute_counting(Instant::now(), &mut counts).await?)?;
        for Counts { step, requests, counters } in &counts.steps {
            let row = format!("{}: {step}", run.planned.coldness.name());
            for (table, value) in
                [("client_requests", *requests as f64)].into_iter().chain(costs(counters))
            {
                match rows.iter_mut().find(|it| it.0 == table && it.1 == row) {
                    Some((_, _, values)) => values.push(value),
                    None => rows.push((table, row.clone(), vec![value])),
                }
            }
        }
    }
    for (table, row, values) in rows {
        if values.iter().any(|&value| value != 0.0) {
            report.distribution(table, row, Samples::from_iter(values));
        }
    }
    Ok(())
}
