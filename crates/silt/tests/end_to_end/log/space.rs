//! Acceptors' disks stay small whatever else is down.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use silt_testkit::{Cluster, Session, bytes_under, eventually, files_under, until};

use super::ledger::Ledger;

const LIMIT: u64 = 32 << 20;
/// Spare segments, the index and its ballast.
const OVERHEAD_MAX: u64 = 20 << 20;
const ACCEPTORS: [&str; 3] = ["acceptor-1", "acceptor-2", "acceptor-3"];
const PAGE_SERVERS: [&str; 2] = ["pageserver-1", "pageserver-2"];
const BULK_TABLE: &str = "create table bulk (filler text) with (autovacuum_enabled = off);
    alter table bulk alter filler set storage plain";
/// About 2 MB of log.
const BULK_INSERT: &str =
    "insert into bulk select repeat(md5(n::text), 60) from generate_series(1, 1000) n";

async fn small_cluster() -> Cluster {
    Cluster::builder().setting("SILT_LOG_DISK_LIMIT", LIMIT).start().await
}

/// Connects, and reads all the pages that later inserts need.
async fn warmed_up(cluster: &Cluster, tenant: &str) -> Session {
    let session = cluster.create_tenant(tenant).await;
    session.execute(BULK_TABLE).await;
    session.execute(BULK_INSERT).await;
    session
}

fn assert_within_limit(cluster: &Cluster) {
    for node in ACCEPTORS {
        let bytes = bytes_under(&cluster.dir_of(node));
        assert!(bytes <= LIMIT + OVERHEAD_MAX, "{node} holds {bytes} bytes");
    }
}

fn archived_bytes(cluster: &Cluster) -> u64 {
    let objects = files_under(&cluster.dir().join("objects"));
    let archived = objects.iter().filter(|path| path.to_str().unwrap().contains("/log/"));
    archived.map(|path| bytes_under(path)).sum()
}

async fn bulk_rows(cluster: &Cluster, branch: &str) -> i64 {
    cluster.silt(&format!("compute stop {branch} --kill")).await;
    let count = "select count(*) from bulk where filler = repeat(left(filler, 32), 60)";
    cluster.connect(branch).await.number(count).await
}

#[tokio::test(flavor = "multi_thread")]
async fn old_log_is_uploaded_and_trimmed_with_no_compute_awake() {
    let cluster = Cluster::builder().setting("SILT_LOG_UPLOAD_AGE", "2s").start().await;
    let mut ledger = Ledger::create(&cluster, "shop").await;
    cluster.kill_node("acceptor-3").await;
    ledger.write(&cluster).await;
    ledger.stop_compute(&cluster).await;
    for node in ACCEPTORS {
        if node == "acceptor-3" {
            cluster.start_node(node).await;
        }
        until("the log is trimmed", async || {
            cluster.try_figure(node, "upload_lag_bytes").await == Some(0)
        })
        .await;
    }
    cluster.kill_node("acceptor-1").await;
    ledger.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn with_page_servers_down_log_waits_in_object_storage() {
    let cluster = small_cluster().await;
    let session = warmed_up(&cluster, "shop").await;
    for node in PAGE_SERVERS {
        cluster.kill_node(node).await;
    }
    for _ in 0..40 {
        session.execute(BULK_INSERT).await;
        assert_within_limit(&cluster);
    }
    assert!(archived_bytes(&cluster) > LIMIT);

    for node in PAGE_SERVERS {
        cluster.start_node(node).await;
    }
    assert_eq!(bulk_rows(&cluster, "shop/main").await, 41_000);
    until("the archive is deleted", async || archived_bytes(&cluster) == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn with_object_storage_down_the_heavy_tenant_is_refused_and_resumes_by_itself() {
    let cluster = small_cluster().await;
    let mut light = Ledger::create(&cluster, "light").await;
    let heavy = warmed_up(&cluster, "heavy").await;
    let load = light.begin_load(&cluster).await;
    light.end_load(load).await;
    let light_session = light.connect(&cluster).await;
    light.check_on(&light_session).await;

    let (objects, away) = (cluster.dir().join("objects"), cluster.dir().join("away"));
    fs::rename(&objects, &away).unwrap();
    fs::write(&objects, "not a directory").unwrap();
    let mut acknowledged = 1;
    let refusal = loop {
        match heavy.try_rows(BULK_INSERT).await {
            Ok(_) => acknowledged += 1,
            Err(refusal) => break refusal,
        }
        assert_within_limit(&cluster);
    };
    assert!(refusal.contains("cannot save writes: the acceptors' disks are full"), "{refusal}");
    // Acceptors also start without object storage.
    for node in ["acceptor-1", "acceptor-2"] {
        cluster.kill_node(node).await;
        cluster.start_node(node).await;
    }
    light.write(&cluster).await;

    fs::remove_file(&objects).unwrap();
    fs::rename(&away, &objects).unwrap();
    let url = cluster.url("heavy/main").await;
    let heavy = eventually("writing resumes", async || Session::try_connect(&url).await.ok()).await;
    heavy.execute(BULK_INSERT).await;
    // The refused commit may or may not have been saved.
    let inserts = bulk_rows(&cluster, "heavy/main").await / 1000;
    assert!((acknowledged + 1..=acknowledged + 2).contains(&inserts));
    light.check(&cluster).await;
}

/// Writes to `shop/main` until the acceptors are full, which they stay until the path is removed.
/// Also returns the number of inserts that were acknowledged.
async fn full_cluster() -> (Cluster, PathBuf, i64) {
    let builder = Cluster::builder().embedded().setting("SILT_LOG_DISK_LIMIT", LIMIT);
    let cluster =
        builder.setting("SILT_QUORUM_PATIENCE", "5s").keeping_frozen_sessions().start().await;
    warmed_up(&cluster, "shop").await;
    // A page server opens the timeline now, and then can read it but upload nothing.
    assert_eq!(bulk_rows(&cluster, "shop/main").await, 1000);
    let writer = cluster.connect("shop/main").await;
    let obstacle = cluster.dir().join("objects/tenants");
    fs::write(&obstacle, "not a directory").unwrap();
    let mut acknowledged = 1;
    while writer.try_rows(BULK_INSERT).await.is_ok() {
        acknowledged += 1;
    }
    (cluster, obstacle, acknowledged)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_fences_a_caretaker_that_no_controller_reaches() {
    let (cluster, ..) = full_cluster().await;
    let stale = cluster.connect("shop/main").await;
    assert_eq!(stale.value("show transaction_read_only").await, "on");
    assert!(stale.number("select count(*) from bulk").await > 0);
    let empty = cluster.api().await.branch("shop", "main").await.unwrap().forked_at;

    cluster.lose_touch_with_host("compute-1").await;
    cluster.silt(&format!("branch restore shop/main --at {empty}")).await;
    // With no controller to tell it, only the acceptors stand in its way.
    cluster.kill_node("controller-1").await;
    cluster.resume_node("compute-1");
    tokio::time::sleep(Duration::from_secs(2)).await;
    let answer = stale.try_rows("select count(*) from bulk").await;
    assert!(answer.is_err(), "it showed what the restore took away: {answer:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_password_fences_a_read_only_fallback_that_no_controller_reaches() {
    let (cluster, ..) = full_cluster().await;
    let stale = cluster.connect("shop/main").await;
    assert_eq!(stale.value("show transaction_read_only").await, "on");
    assert!(stale.number("select count(*) from bulk").await > 0);

    cluster.lose_touch_with_host("compute-1").await;
    cluster.silt("branch rotate-password shop/main").await;
    cluster.kill_node("controller-1").await;
    cluster.resume_node("compute-1");
    let answer = stale.try_rows("select count(*) from bulk").await;
    assert!(answer.is_err(), "the old password still reads: {answer:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn at_the_limit_a_branch_is_read_only_and_keeps_its_readers_until_there_is_room() {
    const PATIENCE: Duration = Duration::from_secs(5);
    let (cluster, obstacle, acknowledged) = full_cluster().await;
    let reader = cluster.connect("shop/main").await;
    let rows = reader.number("select count(*) from bulk").await;
    assert!((acknowledged..=acknowledged + 1).contains(&(rows / 1000)));
    let refusal = cluster.connect("shop/main").await.try_rows(BULK_INSERT).await.unwrap_err();
    assert!(refusal.contains("read-only"), "{refusal}");
    tokio::time::sleep(2 * PATIENCE).await;
    assert_eq!(reader.number("select count(*) from bulk").await, rows);

    fs::remove_file(&obstacle).unwrap();
    until("the reader is told to reconnect", async || reader.try_rows("select").await.is_err())
        .await;
    cluster.connect("shop/main").await.execute(BULK_INSERT).await;
    assert!(bulk_rows(&cluster, "shop/main").await >= rows + 1000);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_laggard_benchmark_loses_nothing_and_keeps_to_the_limit() {
    let cluster = small_cluster().await;
    let report = cluster.json("bench laggard --bytes 200MiB").await;
    let megabytes = report["figures"]["acceptor_disk_max_mb"].as_f64().unwrap();
    assert!(megabytes * 1e6 <= (LIMIT + OVERHEAD_MAX) as f64, "{report}");
}
