//! The benchmarks of a large cluster, small. They check every answer; speeds are not judged here.

use std::process::Stdio;

use serde_json::Value;
use silt_testkit::Cluster;
use tokio::io::{AsyncBufReadExt, BufReader};

const SMALL_JOB: &str = "--tenants 2 --largest 300 --records 500 --tests 5 --quiet 100ms";

fn count(report: &Value, table: &str, row: &str) -> u64 {
    report["distributions"][table][row]["count"].as_u64().unwrap_or(0)
}

#[tokio::test]
async fn idle_branches_leave_memory_and_come_back_after_every_node_has_restarted() {
    let builder = Cluster::builder().setting("SILT_LOG_UPLOAD_AGE", "1s");
    let cluster = builder.setting("SILT_TIMELINE_IDLE", "2s").start().await;
    let shape = "--idle-tenants 300 --branches 1500 --widest 1100 --written 12 --watch 3s";
    let report = cluster.json(&format!("bench fleet {shape} --runs 5 --burst {SMALL_JOB}")).await;
    assert_eq!(count(&report, "step_ms", "reopening, 8 at once"), 12, "{report}");
    assert_eq!(count(&report, "run_wait_ms", "full cluster"), 5, "{report}");
}

#[tokio::test]
async fn no_query_fails_while_each_storage_node_is_killed_and_frozen() {
    let cluster = Cluster::start().await;
    let report = cluster.json(&format!("bench failover --runs 30 {SMALL_JOB}")).await;
    assert_eq!(count(&report, "main_job_ms", "wait"), 30, "{report}");
    assert!(count(&report, "commit_ms", "acceptor frozen") > 0, "{report}");
}

#[tokio::test]
async fn only_sessions_on_a_struck_host_or_gateway_fail_while_every_role_is_struck() {
    let builder =
        Cluster::builder().distributed().arguments("--tls --compute-hosts 2 --gateways 2");
    let cluster = builder.start().await;
    let report = cluster.json(&format!("bench failover --runs 40 {SMALL_JOB}")).await;
    for fault in ["compute killed", "gateway frozen", "controller slow"] {
        assert!(count(&report, "commit_gap_ms", fault) > 0, "{report}");
    }
}

#[tokio::test]
async fn the_main_job_runs_on_etcd_and_s3_with_tls_and_two_of_each_host() {
    let builder = Cluster::builder().distributed().arguments("--tls --compute-hosts 2");
    let cluster = builder.start().await;
    let report = cluster.json(&format!("bench peak --runs 20 --at-once 4 {SMALL_JOB}")).await;
    assert_eq!(count(&report, "wait_ms", "all"), 20, "{report}");
}

#[tokio::test]
async fn the_scale_benchmark_finds_every_commit_after_its_compute_host_was_killed() {
    let cluster = Cluster::start().await;
    let shape = "--idle-tenants 20 --branches 60 --widest 10 --written 2 --awake 4 --primaries 2";
    let job = "--tenants 4 --size 3MB --records 500 --tests 5 --quiet 100ms --at-once 2";
    let line = format!("--json bench scale {shape} {job} --rate 7200 --phase 2s --faults 8s");
    let mut bench = cluster.command(&line);
    let mut bench = bench.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(bench.stderr.take().unwrap()).lines();
    while progress.next_line().await.unwrap().expect("it reaches the faults") != "phase: faults" {}
    cluster.kill_node("compute-1").await;
    cluster.start_node("compute-1").await;

    let output = bench.wait_with_output().await.unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(output.status.success(), "{report}");
    assert_eq!(count(&report, "wait_ms", "steady"), 4, "{report}");
    assert!(count(&report, "outage_ms", "primaries' sessions") >= 2, "{report}");
    assert!(count(&report, "outage_ms", "awake computes") >= 4, "{report}");
}
