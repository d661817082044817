//! Whatever SQL a tenant runs, it harms only its own compute, and loses no commit.

use std::os::unix::fs::MetadataExt;

use futures::future::join_all;
use silt_testkit::{Cluster, Session, eventually, until};

fn emit(mebibytes: u32) -> String {
    format!("select pg_logical_emit_message(true, 'silt', repeat('x', {mebibytes} << 20))")
}

async fn reconnect(cluster: &Cluster, branch: &str) -> Session {
    let url = cluster.url(branch).await;
    eventually("it wakes", async || Session::try_connect(&url).await.ok()).await
}

#[tokio::test]
async fn giant_records_on_many_branches_are_all_ingested() {
    let cluster = &Cluster::start().await;
    cluster.create_tenant("shop").await.execute("create table rows (n int)").await;
    let branches = ["shop/a", "shop/b", "shop/c", "shop/d"];
    let write = async |branch| {
        cluster.silt(&format!("branch create {branch}")).await;
        let session = cluster.connect(branch).await;
        session.execute(&format!("{}; insert into rows values (1)", emit(46))).await;
        cluster.silt(&format!("compute stop {branch} --kill")).await;
    };
    join_all(branches.map(write)).await;
    let read = async |branch| reconnect(cluster, branch).await.number("table rows").await;
    assert_eq!(join_all(branches.map(read)).await, [1; 4]);
}

#[tokio::test]
async fn what_is_too_large_fails_and_the_neighbour_goes_on() {
    let cluster = Cluster::builder().setting("SILT_SCRATCH_LIMIT", "64MiB").start().await;
    let neighbour = cluster.create_tenant("neighbour").await;
    cluster.create_tenant("shop").await.execute("create table rows as select 1").await;
    let filler = "select repeat('x', 1000) from generate_series(1, 400000)";
    let tables = ["temporary", "unlogged"].map(|kind| format!("create {kind} table t as {filler}"));
    // A message is shortened instead.
    for (sql, fails) in tables.map(|sql| (sql, true)).into_iter().chain([(emit(48), false)]) {
        let outcome = reconnect(&cluster, "shop/main").await.try_rows(&sql).await;
        assert_eq!(outcome.is_err(), fails, "{sql}");
        cluster.silt("compute stop shop/main --kill").await;
        assert_eq!(reconnect(&cluster, "shop/main").await.number("table rows").await, 1);
        neighbour.execute("create table t (); drop table t").await;
    }
}

#[tokio::test]
async fn a_record_that_the_host_refuses_ends_only_its_own_compute() {
    // Otherwise plain SQL can hardly make one.
    let builder = Cluster::builder().setting("SILT_PLANTED_BUG", "long-records-stay-long");
    let cluster = builder.start().await;
    let neighbour = cluster.create_tenant("neighbour").await;
    let session = cluster.create_tenant("shop").await;
    session.execute("create table rows as select 1").await;
    session.try_rows(&emit(48)).await.unwrap_err();
    cluster.silt("compute stop shop/main --kill").await;
    assert_eq!(reconnect(&cluster, "shop/main").await.number("table rows").await, 1);
    neighbour.execute("create table t (); drop table t").await;
}

#[tokio::test]
async fn a_tenant_that_fills_the_hosts_disk_gives_way_to_its_neighbour() {
    const DISK: u64 = 128 << 20;
    /// Nothing of an unlogged table can be dropped from the scratch.
    fn hoard(megabytes: u32) -> String {
        let rows = format!("select repeat('x', 1000) from generate_series(1, {megabytes} * 900)");
        format!("create unlogged table hoard as {rows}; checkpoint")
    }
    let builder = Cluster::builder().setting("SILT_SCRATCH_LIMIT", DISK);
    // A checkpoint leaves unlogged pages in shared buffers, where they take no disk.
    let builder = builder.setting("SILT_SHARED_BUFFERS", "1MiB");
    let cluster = &builder.setting("SILT_SCRATCH_DISK", DISK).start().await;
    cluster.create_tenant("neighbour").await;
    cluster.create_tenant("shop").await.execute("create table rows as select 1").await;
    let mut forks = Vec::new();
    for fork in ["shop/a", "shop/b", "shop/c", "shop/d"] {
        cluster.silt(&format!("branch create {fork}")).await;
        let session = cluster.connect(&format!("{fork} --admin")).await;
        session.execute(&hoard(24)).await;
        forks.push((fork, session));
    }

    let neighbour = cluster.connect("neighbour/main --admin").await;
    neighbour.execute(&hoard(40)).await;
    let computes = cluster.dir_of("compute-1").join("computes");
    until("the host is within its budget", async || {
        let scratches = std::fs::read_dir(&computes).unwrap().flatten();
        let sizes = scratches.filter_map(|it| it.path().join("scratch").metadata().ok());
        sizes.map(|it| it.blocks() * 512).sum::<u64>() <= DISK
    })
    .await;
    let mut ended = 0;
    for (fork, session) in forks {
        ended += usize::from(session.try_rows("select").await.is_err());
        assert_eq!(reconnect(cluster, fork).await.number("table rows").await, 1);
        let admin = cluster.connect(&format!("{fork} --admin")).await;
        assert_eq!(admin.number("select count(*) from (table hoard limit 1) kept").await, 1);
    }
    assert!((1..=2).contains(&ended), "{ended} gave way");
    assert_eq!(neighbour.number("select count(*) from hoard").await, 36_000);
}

#[tokio::test]
async fn a_tenant_can_lock_itself_out_but_not_the_operator() {
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    for sql in [
        "alter role admin set statement_timeout = 1",
        "alter role all set statement_timeout = 1",
        "alter database postgres allow_connections false",
        "drop role admin",
        "grant admin to app",
        "grant pg_write_all_data to app; update pg_authid set rolsuper = true",
        "lock table pg_authid",
    ] {
        let error = session.try_rows(&format!("select 1; {sql}")).await.unwrap_err();
        assert!(error.contains("must be") || error.contains("permission denied"), "{error}");
    }
    session.execute("alter role app nologin; alter database app connection limit 0").await;
    cluster.silt("compute stop shop/main").await;
    assert!(Session::try_connect(&cluster.url("shop/main").await).await.is_err());
    let undo = "alter role app login; alter database app connection limit -1";
    cluster.connect("shop/main --admin").await.execute(undo).await;
    cluster.connect("shop/main").await;
}
