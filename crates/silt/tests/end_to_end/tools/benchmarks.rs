//! The benchmarks at toy sizes. Their answers must be right; their speed is not judged.

use silt_testkit::Cluster;

#[tokio::test(flavor = "multi_thread")]
async fn benchmarks_find_every_answer_right_and_leave_no_tenant_behind() {
    let cluster = Cluster::start().await;
    let bench = async |line: &str| cluster.json(&format!("bench {line}")).await["figures"].clone();

    let runs = bench("pr-run --runs 12 --tenants 2 --largest 500 --records 1000 --quiet 1s").await;
    assert_eq!((runs["runs"].as_f64(), runs["failed_runs"].as_f64()), (Some(12.0), Some(0.0)));
    for figure in ["noise_p99_ms", "round_trip_to_nodes_ms", "round_trip_to_stock_ms"] {
        assert!(runs[figure].is_number(), "{figure} is not in {runs}");
    }

    let hot = bench("hot-page --updates 2000 --depths 5 --reads 200").await;
    assert!(hot["records_replayed_max_through_5"].as_f64().unwrap() <= 128.0, "{hot}");

    let history = bench("history --branches 60 --records 1000 --size 300 --seed 1").await;
    assert!(history["survivors"].as_f64().unwrap() > 0.0, "{history}");

    bench("large --size 1MiB --selects 100 --forks 1").await;
    let sparse = "large --sparse --size 16MiB --shards 2 --selects 10 --forks 1";
    let sparse = bench(&format!("{sparse} --writers 4 --turn 1s --restarts 1")).await;
    assert!(sparse["sparse_backlog_records"].as_f64().unwrap() > 0.0, "{sparse}");
    assert!(sparse["database_bytes"].as_f64().unwrap() > f64::from(20 << 20), "{sparse}");
    assert!(cluster.api().await.all_tenants("").await.unwrap().is_empty());
}

/// Runs `silt bench` with `arguments`, which must report on each of `goals`.
async fn reports(arguments: &str, goals: &[&str]) {
    reports_on(Cluster::start().await, arguments, goals).await;
}

async fn reports_on(cluster: Cluster, arguments: &str, goals: &[&str]) {
    let report = cluster.json(&format!("bench {arguments}")).await;
    assert_eq!(report["problems"], serde_json::json!([]));
    for goal in goals {
        assert!(report["goals"][goal]["met"].is_boolean(), "{goal} is not in {report}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn fleet_of_tenants_and_floor() {
    let arguments = "pr-run --fleet --tenants 8 --size 10MB --runs 10 --rate 20000 --records 1000 \
                     --quiet 1s --counted-runs 1 --stock-at-once 2 --floor --seed 1";
    let goals = [
        "cold_tenant_excess_p99_ms",
        "pages_asked_over_read",
        "processor_over_floor",
        "active_tenant_object_reads_waited_p99",
        "quorum_rounds_per_commit",
        "round_trips_to_first_answer",
        "pages_filled_over_read",
    ];
    reports_on(Cluster::builder().arguments("--tls").start().await, arguments, &goals).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn start() {
    let arguments =
        "start --large 20MB --tables 200 --depth 3 --starts 2 --forks 60 --turn 1s --rounds 1";
    reports(arguments, &["first_answer_over_bare_start", "fork_p99_ms", "jobs_over_stock"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cold() {
    let arguments = "cold --size 10MB --selects 300 --rounds 1";
    reports(arguments, &["select_over_stock", "scan_over_stock", "scan_on_host_over_stock"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn commit() {
    let arguments = "commit --scale 1 --clients 4 --seconds 1 --rounds 1";
    reports(
        arguments,
        &[
            "over_stock_with_4",
            "over_standbys_with_4",
            "selects_over_stock_with_4",
            "connect_over_stock",
        ],
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pages() {
    reports("pages --size 5MB --clients 4 --turn 300ms --rounds 1", &["over_bare_tcp"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn bulk() {
    reports("bulk --bytes 30MiB --writers 2", &["wal_mb_per_second", "slowest_fork_ms"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn ingest() {
    reports("ingest --bytes 5MiB --scale 1 --rounds 1", &["over_crash_recovery"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn primaries() {
    let arguments = "primaries --tenants 2 --largest 500 --records 1000 --runs 2 --quiet 1s";
    let goals = [
        "direct_longest_transaction_over_standbys",
        "forwarded_longest_transaction_over_standbys",
        "forwarded_commit_p99_with_runs_over_without",
    ];
    reports(arguments, &goals).await;
}
