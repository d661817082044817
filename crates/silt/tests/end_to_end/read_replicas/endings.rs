//! What ends a replica, and what waits for that.

use silt_testkit::{Cluster, Session, until};

use super::{REPLICA, fresh_session, start_time};

const COPY: &str = "shop/copy --replica";

#[tokio::test]
async fn a_command_that_voids_what_it_shows_has_ended_it_when_it_returns() {
    let cluster = Cluster::start().await;
    cluster.create_tenant("shop").await.execute("create table t as select 0 id").await;
    cluster.silt("branch create shop/copy").await;
    let url = cluster.url(COPY).await;
    let write = async |id: i32| {
        cluster.connect("shop/copy").await.execute(&format!("update t set id = {id}")).await;
        cluster.lsn("shop/copy").await
    };
    let run = async |command: &str| {
        let session = cluster.connect(COPY).await;
        session.execute("table t").await;
        cluster.silt(command).await;
        assert!(session.try_rows("table t").await.is_err(), "it outlives `silt {command}`");
    };
    let shown = async || Session::connect(&url).await.value("table t").await;

    let first = write(1).await;
    write(2).await;
    run("compute stop shop/copy").await;
    assert_eq!(shown().await, "2");
    run(&format!("branch restore shop/copy --at {first}")).await;
    assert_eq!(shown().await, "1");
    run("branch reset shop/copy").await;
    assert_eq!(shown().await, "0");
    run("branch rotate-password shop/copy").await;
    let refusal = Session::try_connect(&url).await.err().unwrap();
    assert!(refusal.contains("password authentication failed"), "{refusal}");
    run("branch delete shop/copy").await;

    // The host shortens such a record, and in a commit that drops what a standby's caches need.
    let (before, writer) =
        (fresh_session(&cluster).await, cluster.connect("shop/main --admin").await);
    let started = start_time(&before).await;
    writer
        .execute(
            "update t set id = 3; select pg_logical_emit_message(true, '', repeat('x', 50 << 20))",
        )
        .await;
    until("it has ended", async || before.try_rows("select").await.is_err()).await;
    let after = cluster.connect(REPLICA).await;
    assert_ne!(start_time(&after).await, started);
    assert_eq!(after.value("table t").await, "3");

    // With lower limits than its writer's, Postgres would pause its replay for good.
    cluster.silt("branch update shop/main --size medium").await;
    cluster.connect("shop/main").await.execute("update t set id = 4").await;
    let larger = cluster.connect(REPLICA).await;
    assert_eq!(larger.value("table t").await, "4");
    assert!(after.try_rows("table t").await.is_err());
    cluster.silt("tenant delete shop").await;
    assert!(larger.try_rows("table t").await.is_err());
}

#[tokio::test]
async fn it_runs_apart_from_its_writer_and_a_rotation_waits_for_its_silent_host() {
    let builder = Cluster::builder().embedded().arguments("--compute-hosts 2");
    let cluster = builder.keeping_frozen_sessions().start().await;
    let writer = cluster.create_tenant("shop").await;
    writer.execute("create table t as select 0 id").await;
    let replica = cluster.connect(REPLICA).await;
    let writers = cluster.api().await.compute("shop", "main").await.unwrap().host.to_string();
    let other = if writers == "compute-1" { "compute-2" } else { "compute-1" };

    cluster.lose_touch_with_host(other).await;
    writer.execute("update t set id = 1").await;
    let refusal = cluster.try_silt("branch rotate-password shop/main").await.failure();
    assert!(refusal.contains(&format!("may still work on {other}")), "{refusal}");
    cluster.resume_node(other);
    until("its host is told", async || replica.try_rows("table t").await.is_err()).await;
    assert_eq!(cluster.connect(REPLICA).await.value("table t").await, "1");
}
