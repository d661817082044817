//! The benchmarks of a large cluster, small. They check every answer; speeds are not judged here.

use serde_json::Value;
use silt_testkit::Cluster;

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
async fn the_main_job_runs_on_etcd_and_s3_with_tls_and_two_of_each_host() {
    let builder = Cluster::builder().distributed().arguments("--tls --compute-hosts 2");
    let cluster = builder.start().await;
    let report = cluster.json(&format!("bench peak --runs 20 --at-once 4 {SMALL_JOB}")).await;
    assert_eq!(count(&report, "wait_ms", "all"), 20, "{report}");
}
