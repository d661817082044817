//! A read-only URL claims no more than it shows.

use silt_testkit::{Cluster, postgres_program, run};

#[tokio::test]
async fn it_has_replayed_just_up_to_its_lsn() {
    let cluster = Cluster::start().await;
    let main = cluster.create_tenant("shop").await;
    main.execute("create table orders as select 1").await;
    let lsn = cluster.lsn("shop/main").await;
    let reader = cluster.connect(&format!("shop/main --at {lsn}")).await;
    for jit_above_cost in [-1, 0] {
        reader.execute(&format!("set jit_above_cost = {jit_above_cost}")).await;
        assert_eq!(reader.value("select pg_last_wal_replay_lsn()").await, lsn.to_string());
    }
}

#[tokio::test]
async fn a_copy_of_an_unlogged_table_that_was_not_saved_fails() {
    let cluster = Cluster::start().await;
    cluster.create_tenant("shop").await.execute("create unlogged table jobs as select 1").await;
    let past = format!("shop/main --at {}", cluster.lsn("shop/main").await);
    let url = cluster.url(&past).await;
    let error =
        run(postgres_program("psql").args([&url, "-Xc", "copy jobs to stdout"])).await.failure();
    assert!(error.contains("No data available"), "{error}");
    run(postgres_program("pg_dump").arg(&url)).await.success();
    cluster.connect(&past).await.execute("select pg_total_relation_size('jobs')").await;
}
