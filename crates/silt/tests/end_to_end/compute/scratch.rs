//! The scratch stays within its limit, and what is dropped from it comes back right.

use std::path::Path;
use std::time::Duration;

use silt_testkit::{Cluster, Session, Signal, send_signal, try_send_signal, until};

use super::compute_of;

const LIMIT: u64 = 32 << 20;
/// About a megabyte of table for each call.
const ADD_ROWS: &str = "insert into rows (filler) select repeat(md5(g::text), 30) \
    from generate_series(1, 1000) g";

async fn small_cluster() -> (Cluster, Session) {
    let builder = Cluster::builder().setting("SILT_SCRATCH_LIMIT", LIMIT);
    let builder = builder.setting("SILT_SCRATCH_MEMORY", "1MiB");
    let cluster = builder.setting("SILT_DROP_CACHE_EVERY", "200ms").start().await;
    let session = cluster.create_tenant("shop").await;
    session
        .execute("create table rows (id serial primary key, n int default 0, filler text)")
        .await;
    (cluster, session)
}

#[tokio::test]
async fn a_primary_writes_many_times_its_limit_while_a_reader_keeps_a_snapshot() {
    let (cluster, session) = small_cluster().await;
    let compute = compute_of(&cluster, "main").await.unwrap();
    session.execute(ADD_ROWS).await;
    let reader = cluster.connect("shop/main").await;
    reader.execute("begin isolation level repeatable read; select count(*) from rows").await;

    for round in 1..270 {
        session.execute(ADD_ROWS).await;
        let old = round * 379;
        session.execute(&format!("update rows set n = n + 1 where id in ({old}, {old} + 1)")).await;
    }
    let summary = "select count(*), max(id), sum(n),
        sum((filler = repeat(md5(((id - 1) % 1000 + 1)::text), 30))::int) from rows";
    assert_eq!(session.value(summary).await, "270000|270000|538|270000");
    assert_eq!(reader.value(summary).await, "1000|1000|0|1000");
    assert!(session.number("select pg_table_size('rows')").await as u64 > 8 * LIMIT);
    assert!(Path::new(&compute.dir).join("scratch").metadata().unwrap().len() <= LIMIT);
    assert_eq!(compute_of(&cluster, "main").await.unwrap().id, compute.id);
    until("dropped pages have come back", async || {
        cluster.figure("compute-1", "pages_refetched").await > 4 * LIMIT / 8192
    })
    .await;
    cluster.amcheck("shop/main").await;
}

#[tokio::test]
async fn a_transaction_that_pins_the_scratch_is_ended_and_others_go_on() {
    let (cluster, session) = small_cluster().await;
    let compute = compute_of(&cluster, "main").await.unwrap();
    let idler = cluster.connect("shop/main").await;
    idler.execute("begin; insert into rows (n) values (1)").await;
    for _ in 0..100 {
        session.execute(ADD_ROWS).await;
    }
    idler.try_rows("commit").await.unwrap_err();

    let glutton = cluster.connect("shop/main").await;
    let endless = format!("do $$ begin loop {ADD_ROWS}; end loop; end $$");
    let error = glutton.try_rows(&endless).await.unwrap_err();
    assert!(error.contains("scratch (32 MiB) is nearly full"), "{error}");

    session.execute(ADD_ROWS).await;
    assert_eq!(session.value("select count(*), sum(n) from rows").await, "101000|0");
    assert_eq!(compute_of(&cluster, "main").await.unwrap().id, compute.id);
}

#[tokio::test]
async fn a_compute_that_cannot_store_a_page_is_discarded_and_loses_no_commit() {
    let cluster = Cluster::builder().setting("SILT_SCRATCH_LIMIT", LIMIT).start().await;
    let session = cluster.create_tenant("shop").await;
    let compute = compute_of(&cluster, "main").await.unwrap();
    let add_lines = "insert into filler select repeat('x', 1000) from generate_series(1, 1000)";
    session.execute("create table filler (line text) with (autovacuum_enabled = off)").await;
    session.execute(add_lines).await;

    // Without page servers nothing can be dropped, so the scratch must overflow in the end.
    cluster.pause_node("pageserver-1");
    cluster.pause_node("pageserver-2");
    let mut committed = 1;
    let error = loop {
        match session.try_rows(add_lines).await {
            Ok(_) => committed += 1,
            Err(error) => break error,
        }
    };
    assert!(error.contains("its scratch is full"), "{error}");
    assert!(committed > 16, "commits go on without page servers");

    cluster.resume_node("pageserver-1");
    cluster.resume_node("pageserver-2");
    let session = cluster.connect("shop/main").await;
    assert_ne!(compute_of(&cluster, "main").await.unwrap().id, compute.id);
    let found = session.number("select count(*) / 1000 from filler").await;
    assert!((committed..=committed + 1).contains(&found), "{found} of {committed}");
}

#[tokio::test]
async fn a_read_only_compute_scans_many_times_its_limit() {
    let (cluster, session) = small_cluster().await;
    for _ in 0..80 {
        session.execute(ADD_ROWS).await;
    }
    // The first reader of a row leaves a hint on its page, so this scan writes every page.
    let past = format!("shop/main --at {}", cluster.lsn("shop/main").await);
    let reader = cluster.connect(&past).await;
    for _ in 0..2 {
        assert_eq!(reader.number("select count(filler) from rows").await, 80_000);
    }
}

#[tokio::test]
async fn a_branch_is_ingested_only_once_its_floor_is_old() {
    let ingested = async |cluster: &Cluster| {
        cluster.figure("pageserver-1", "ingested_bytes").await
            + cluster.figure("pageserver-2", "ingested_bytes").await
    };
    let write = async |floor_age| {
        let cluster = Cluster::builder().setting("SILT_FLOOR_AGE", floor_age).start().await;
        let session = cluster.create_tenant("shop").await;
        session.execute("create table rows as select generate_series(1, 100000) n").await;
        cluster.connect("shop/main --admin").await.execute("checkpoint").await;
        assert_eq!(session.number("select count(*) from rows").await, 100_000);
        cluster
    };
    let young = write("1h").await;
    let old = write("2s").await;
    until("the old floor rises", async || ingested(&old).await > 0).await;
    assert_eq!(ingested(&young).await, 0);
}

#[tokio::test]
async fn a_scan_that_writes_no_log_is_slowed_while_nothing_can_be_dropped() {
    let (cluster, session) = small_cluster().await;
    for _ in 0..80 {
        session.execute(ADD_ROWS).await;
    }
    session.execute("set max_parallel_workers_per_gather = 0").await;
    // The keeper cannot connect to a paused postmaster, while the scan leaves hints on every page.
    let postmaster = compute_of(&cluster, "main").await.unwrap().pid;
    send_signal(postmaster, Signal::STOP);
    let resume = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        try_send_signal(postmaster, Signal::CONT);
    };
    assert_eq!(tokio::join!(session.number("select count(filler) from rows"), resume).0, 80_000);
}
