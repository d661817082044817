//! After a restore from a backup a timeline gets other WAL at the same LSNs, and the disks of the
//! compute host and the page server still have what they cached of the old.

use std::fs;

use silt_testkit::{Cluster, run};
use tokio::process::Command;

const HOST: &str = "compute-1";
const ACCEPTORS: [&str; 3] = ["acceptor-1", "acceptor-2", "acceptor-3"];
const BACKED_UP: [&str; 5] = ["controller-1", "objects", "acceptor-1", "acceptor-2", "acceptor-3"];
const BALANCES: &str =
    "SELECT count(*) || ' at ' || balance FROM accounts GROUP BY balance ORDER BY balance";

/// Stops all but the gateway and the host for as long as `meanwhile` runs.
async fn while_storage_is_down(cluster: &Cluster, meanwhile: impl AsyncFnOnce()) {
    let others = ["pageserver-1", "controller-1"];
    for node in others {
        cluster.kill_node(node).await;
    }
    for node in ACCEPTORS {
        cluster.switch_off(node).await;
    }
    meanwhile().await;
    for node in others.into_iter().rev().chain(ACCEPTORS) {
        cluster.start_node(node).await;
    }
}

/// Has the host cache `main` as it is now.
async fn balances_after_a_restart(cluster: &Cluster) -> Vec<String> {
    cluster.silt("compute stop shop/main").await;
    cluster.connect("shop/main").await.rows(BALANCES).await
}

async fn fill(cluster: &Cluster, rows: u32) {
    let fill = format!("INSERT INTO filler SELECT generate_series(1, {rows})");
    cluster.connect("shop/main").await.execute(&fill).await;
}

/// The host's cache ends 20,000 rows after the backup, and `later_rows` follow the restore.
async fn check_restore(restarts_host: bool, later_rows: u32) {
    let cluster = Cluster::builder().embedded().arguments("--pageservers 1").start().await;
    let schema = "CREATE TABLE accounts AS SELECT id, 100 balance FROM generate_series(1, 1000) id;
        CREATE TABLE filler (n int)";
    cluster.create_tenant("shop").await.execute(schema).await;
    cluster.silt("compute stop shop/main").await;
    let backup = cluster.dir().join("backup");
    while_storage_is_down(&cluster, async || {
        fs::create_dir(&backup).unwrap();
        let mut copy = Command::new("cp");
        run(copy.arg("-a").args(BACKED_UP).arg(&backup).current_dir(cluster.dir())).await.success();
    })
    .await;

    cluster.connect("shop/main").await.execute("UPDATE accounts SET balance = 7").await;
    fill(&cluster, 20_000).await;
    cluster.api().await.upload("shop", "main").await.unwrap();
    assert_eq!(balances_after_a_restart(&cluster).await, ["1000 at 7"]);
    cluster.silt("compute stop shop/main").await;
    while_storage_is_down(&cluster, async || {
        if restarts_host {
            cluster.silt(&format!("node stop {HOST}")).await;
        }
        for name in BACKED_UP {
            fs::remove_dir_all(cluster.dir().join(name)).unwrap();
            fs::rename(backup.join(name), cluster.dir().join(name)).unwrap();
        }
    })
    .await;
    if restarts_host {
        cluster.start_node(HOST).await;
    }

    let main = cluster.connect("shop/main").await;
    assert_eq!(main.rows(BALANCES).await, ["1000 at 100"]);
    main.execute("UPDATE accounts SET balance = 50 WHERE id > 400").await;
    fill(&cluster, later_rows).await;
    cluster.api().await.upload("shop", "main").await.unwrap();
    let expected = ["600 at 50", "400 at 100"];
    cluster.silt("branch create shop/fork --from main").await;
    assert_eq!(cluster.connect("shop/fork").await.rows(BALANCES).await, expected);
    assert_eq!(balances_after_a_restart(&cluster).await, expected);
}

#[tokio::test]
async fn a_cache_on_disk_that_ends_beyond_the_new_wal_is_not_read() {
    check_restore(true, 1).await;
}

#[tokio::test]
async fn a_cache_in_a_running_host_that_the_new_wal_overtakes_is_not_read() {
    check_restore(false, 40_000).await;
}
