//! The benchmarks at toy sizes. Their answers must be right; their speed is not judged.

use silt_testkit::Cluster;

#[tokio::test(flavor = "multi_thread")]
async fn benchmarks_find_every_answer_right_and_leave_no_tenant_behind() {
    let cluster = Cluster::start().await;
    let bench = async |line: &str| cluster.json(&format!("bench {line}")).await["figures"].clone();

    let runs = bench("pr-run --runs 12 --tenants 2 --largest 500 --records 1000 --quiet 1s").await;
    assert_eq!((runs["runs"].as_f64(), runs["failed_runs"].as_f64()), (Some(12.0), Some(0.0)));

    let hot = bench("hot-page --updates 2000 --depths 5 --reads 200").await;
    assert!(hot["records_replayed_max_through_5"].as_f64().unwrap() <= 128.0, "{hot}");

    let history = bench("history --branches 60 --records 1000 --size 300 --seed 1").await;
    assert!(history["survivors"].as_f64().unwrap() > 0.0, "{history}");

    bench("large --size 1MiB --selects 100").await;
    assert!(cluster.api().await.all_tenants("").await.unwrap().is_empty());
}
