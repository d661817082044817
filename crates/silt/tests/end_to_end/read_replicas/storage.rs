//! What a replica asks of acceptors and page servers, and what they keep for it.

use silt_api::CreateTenant;
use silt_testkit::{Cluster, until};

use super::{REPLICA, assert_same, fresh_session, start_time, with_little_room};
use crate::compute::page_cache::counter_of;

const PAUSE: &str = "select pg_wal_replay_pause()";
const RESUME: &str = "select pg_wal_replay_resume()";

#[tokio::test]
async fn neither_cleanup_nor_a_trim_takes_what_a_replica_that_is_behind_will_read() {
    let cluster = Cluster::builder()
        .setting("SILT_IDLE_TIMEOUT", "1s")
        .setting("SILT_LOG_UPLOAD_AGE", "1s")
        .start()
        .await;
    let api = cluster.api().await;
    let tenant = CreateTenant { history_seconds: Some(0), ..CreateTenant::named("shop") };
    api.create_tenant(&tenant).await.unwrap();
    let writer = cluster.connect("shop/main").await;
    writer.execute("create table t as select generate_series(1, 1000) id").await;
    let admin = cluster.connect("shop/main --replica --admin").await;
    let (behind, started) = (cluster.connect(REPLICA).await, start_time(&admin).await);
    let begun = cluster.lsn("shop/main").await;
    admin.execute(PAUSE).await;

    // More WAL than the replica's host holds.
    writer.execute("update t set id = -id").await;
    writer.execute("select pg_logical_emit_message(true, '', repeat('x', 1 << 20)) from generate_series(1, 48)").await;
    drop(writer);
    until("the writer has stopped", async || api.compute("shop", "main").await.is_err()).await;
    api.upload("shop", "main").await.unwrap();
    assert!(api.cleanup("shop", "main").await.unwrap().horizon <= begun);
    let held = async || cluster.figure("acceptor-1", "upload_lag_bytes").await;
    until("acceptors have trimmed what the replica has", async || held().await < 20 << 20).await;
    assert_eq!(behind.number("select sum(id) from t").await, 500_500);

    admin.execute(RESUME).await;
    assert_eq!(fresh_session(&cluster).await.number("select sum(id) from t").await, -500_500);
    assert_eq!(start_time(&behind).await, started);
    until("acceptors have trimmed the rest", async || held().await < 1 << 20).await;
}

#[tokio::test]
async fn a_cold_replica_fetches_the_pages_of_its_redo_in_batches() {
    const PAGES: i64 = 2000;
    // A larger cache would be filled with the whole table as the replica starts.
    let builder = Cluster::builder().setting("SILT_PAGE_CACHE", "32MiB");
    let cluster = builder.arguments("--compute-hosts 2").start().await;
    let writer = cluster.create_tenant("shop").await;
    let table = format!(
        "create table t (id int, n int, pad char(900)) with (fillfactor = 10, autovacuum_enabled = off);
         insert into t select id, 0, '' from generate_series(1, {PAGES}) id;
         create index on t (id)"
    );
    writer.execute(&table).await;
    let fresh = fresh_session(&cluster).await;
    let writers = cluster.api().await.compute("shop", "main").await.unwrap().host.to_string();
    let host = if writers == "compute-1" { "compute-2" } else { "compute-1" };
    let count = async || {
        let requests = counter_of(&cluster, host, "read_seconds_count").await;
        (requests, counter_of(&cluster, host, "pages_fetched_total").await)
    };
    fresh.execute("select").await;
    let before = count().await;

    let scattered = format!(
        "do $$ begin for i in 1..{PAGES} loop update t set n = 1 where id = i * 761 % {PAGES} + 1; end loop; end $$"
    );
    writer.execute(&scattered).await;
    fresh.execute("select").await;
    let (requests, pages) = count().await;
    let (requests, pages) = (requests - before.0, pages - before.1);
    assert!(pages > PAGES / 2 && requests < PAGES / 20, "{pages} pages in {requests} requests");
    assert_same(&writer, &fresh, "t").await;
}

#[tokio::test]
async fn one_session_lasts_through_a_split_and_a_move_to_other_acceptors() {
    let builder = with_little_room().setting("SILT_FLOOR_AGE", "1s");
    let cluster = builder.arguments("--acceptors 5").start().await;
    let (spares, leaving) = (["acceptor-4", "acceptor-5"], ["acceptor-1", "acceptor-2"]);
    for spare in spares {
        cluster.silt(&format!("node drain {spare}")).await;
    }
    let writer = cluster.create_tenant("shop").await;
    writer.execute("create table t as select generate_series(1, 100000) id, 0 n").await;
    let fresh = fresh_session(&cluster).await;
    let change_and_compare = async || {
        writer.execute("update t set n = n + 1 where id % 3 = 0").await;
        assert_same(&writer, &fresh, "t").await;
    };
    change_and_compare().await;
    cluster.silt("tenant split shop --shards 4").await;
    change_and_compare().await;

    for (spare, node) in spares.into_iter().zip(leaving) {
        cluster.silt(&format!("node resume {spare}")).await;
        cluster.silt(&format!("node drain {node}")).await;
    }
    change_and_compare().await;
    for node in ["acceptor-1", "acceptor-2", "acceptor-3"] {
        cluster.kill_node(node).await;
    }
    change_and_compare().await;
}
