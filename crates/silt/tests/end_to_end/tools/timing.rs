//! `silt run --timing`. The counts are judged, and of the times only that they were taken.

use serde_json::Value;
use silt_api::Compute;
use silt_testkit::{Cluster, run};

#[tokio::test(flavor = "multi_thread")]
async fn a_run_says_where_it_waited_only_if_asked() {
    // With either cache the tenant could be downloaded before the run has waited for any of it.
    let builder = Cluster::builder().distributed().setting("SILT_DISK_CACHE", "0");
    let cluster = builder.setting("SILT_PAGE_CACHE", "0").start().await;
    let main = cluster.create_tenant("shop").await;
    main.execute("create table items as select generate_series(1, 5000) id").await;
    drop(main);
    cluster.silt("compute stop shop/main").await;
    let api = cluster.api().await;
    api.upload("shop", "main").await.unwrap();
    api.evict("shop").await.unwrap();

    let token = cluster.json("token create --tenant shop --forks-only").await;
    let stderr_of = async |line: &str| {
        let mut command = cluster.command(&format!("{line} shop/main -- psql -XAtq"));
        command.args(["-c", "insert into items values (0)"].repeat(3));
        command.args(["-c", "select count(*) from items"]);
        let outcome = run(command.env("SILT_TOKEN", token["secret"].as_str().unwrap())).await;
        let stderr = outcome.stderr.clone();
        assert_eq!(outcome.success(), "5003");
        stderr
    };

    let report: Value = serde_json::from_str(&stderr_of("--json run --timing").await).unwrap();
    let compute: Compute = serde_json::from_value(report["compute"].clone()).unwrap();
    let timing = compute.timing.unwrap();
    assert!(report["fork_micros"].as_u64() > Some(0), "{report}");
    assert!(timing.start_micros > timing.opening.micros, "{timing}");
    assert!(timing.misses.count > 0 && timing.misses.micros > 0, "{timing}");
    assert!(timing.opening.object_requests + timing.misses.object_requests > 0, "{timing}");
    assert!(timing.commits.count >= 3 && timing.commits.micros > 0, "{timing}");

    let table = stderr_of("run --timing").await;
    assert!(table.contains("page misses"), "{table}");
    assert_eq!(stderr_of("run").await, "");
}
