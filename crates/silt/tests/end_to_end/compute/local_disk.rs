//! A primary keeps its database on its host's disk, and gives room back when others need it.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use silt_testkit::{Cluster, Session, until};

use super::compute_of;
use super::page_cache::host_counter;

const DISK: u64 = 160 << 20;
/// One to a page, so the table takes half of the disk.
const ROWS: u64 = DISK / 2 / 8192;

/// Reads each row by its key, in no order, and returns how many pages came from page servers.
async fn fetched_by_selects(cluster: &Cluster, session: &Session, sum: u64) -> u64 {
    let fetched = async || host_counter(cluster, "pages_fetched").await as u64;
    let before = fetched().await;
    let selects = format!(
        "select sum((select n from rows where id = g * 7919 % {ROWS})) from generate_series(1, {ROWS}) g"
    );
    assert_eq!(session.number(&selects).await as u64, sum);
    fetched().await - before
}

async fn taken_by(cluster: &Cluster, branch: &str) -> u64 {
    let directory = compute_of(cluster, branch).await.unwrap().dir;
    Path::new(&directory).join("scratch").metadata().unwrap().blocks() * 512
}

async fn assert_warms_up(cluster: &Cluster, session: &Session, sum: u64) {
    assert!(fetched_by_selects(cluster, session, sum).await > ROWS / 10);
    // The host tells the library what to keep twice a second, so the first pass may keep too little.
    fetched_by_selects(cluster, session, sum).await;
    let fetched = fetched_by_selects(cluster, session, sum).await;
    assert!(fetched < ROWS / 100, "{fetched} pages were fetched");
}

#[tokio::test]
async fn warm_selects_ask_no_page_server_after_a_load_an_eviction_or_a_restart() {
    let builder = Cluster::builder().setting("SILT_SCRATCH_DISK", DISK);
    let builder =
        builder.setting("SILT_SHARED_BUFFERS", "4MiB").setting("SILT_PAGE_CACHE", "16MiB");
    let cluster = &builder.setting("SILT_POSTGRES_SETTINGS", "autovacuum=off").start().await;
    let session = cluster.create_tenant("shop").await;
    let table =
        "create table rows (id int primary key, n int, line char(800)) with (fillfactor = 10)";
    let rows = format!("insert into rows select g - 1, 1, '' from generate_series(1, {ROWS}) g");
    session.execute(&format!("{table}; {rows}")).await;
    assert!(fetched_by_selects(cluster, &session, ROWS).await < ROWS / 100);
    let primary = async || compute_of(cluster, "main").await.unwrap();
    assert_eq!(host_counter(cluster, "pages_dropped").await, 0);

    // The primary is idle, and all the same makes room for data that cannot be evicted.
    let id = primary().await.id;
    cluster.silt("branch create shop/fork").await;
    let fork = cluster.connect("shop/fork").await;
    let filler = "select repeat('x', 1000) from generate_series(1, 7 * 128 * 100)";
    fork.execute(&format!("create temporary table of_100_mib as {filler}")).await;
    until("the primary leaves room free", async || {
        taken_by(cluster, "main").await + taken_by(cluster, "fork").await < DISK / 8 * 7
    })
    .await;
    drop(fork);
    cluster.silt("branch delete shop/fork").await;
    until("the fork's room is free", async || {
        cluster.figure("compute-1", "disk_bytes").await < DISK / 16
    })
    .await;
    assert_warms_up(cluster, &session, ROWS).await;
    session.execute("update rows set n = 2 where id % 2 = 0").await;
    assert!(fetched_by_selects(cluster, &session, ROWS / 2 * 3).await < ROWS / 100);
    assert_eq!(primary().await.id, id);

    // Frozen pages get no hints, so the next compute never writes them.
    session.execute("vacuum freeze rows").await;
    cluster.silt("compute stop shop/main").await;
    assert_warms_up(cluster, &cluster.connect("shop/main").await, ROWS / 2 * 3).await;
}
