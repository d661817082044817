//! After a restore from a backup a timeline gets other WAL at the same LSNs, and the disks of the
//! compute host and the page server still have what they cached of the old.

use std::fs;

use silt_testkit::{Cluster, Credentials, repository_file, run, until};
use silt_wire::protocol::pages::Subject;
use tokio::process::Command;

const HOST: &str = "compute-1";
const SERVER: &str = "pageserver-1";
const SERVERS_RUN: &str = "objects/page-servers/pageserver-1";
const ACCEPTORS: [&str; 3] = ["acceptor-1", "acceptor-2", "acceptor-3"];
const BACKED_UP: [&str; 5] = ["controller-1", "objects", "acceptor-1", "acceptor-2", "acceptor-3"];
const BALANCES: &str =
    "SELECT count(*) || ' at ' || balance FROM accounts GROUP BY balance ORDER BY balance";

/// Stops all but the gateway and the host for as long as `meanwhile` runs.
async fn while_storage_is_down(cluster: &Cluster, meanwhile: impl AsyncFnOnce()) {
    while_down(cluster, vec![SERVER, "pageserver-2", "controller-1"], meanwhile).await;
}

/// Stops the acceptors and `others` for as long as `meanwhile` runs.
async fn while_down(cluster: &Cluster, mut others: Vec<&str>, meanwhile: impl AsyncFnOnce()) {
    others.retain(|node| cluster.dir_of(node).exists());
    for node in &others {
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

async fn back_up(cluster: &Cluster) {
    while_storage_is_down(cluster, async || {
        fs::create_dir(cluster.dir().join("backup")).unwrap();
        let mut copy = Command::new("cp");
        run(copy.arg("-a").args(BACKED_UP).arg("backup").current_dir(cluster.dir()))
            .await
            .success();
    })
    .await;
}

async fn restore(cluster: &Cluster) {
    while_storage_is_down(cluster, async || put_back(cluster)).await;
}

fn put_back(cluster: &Cluster) {
    for name in BACKED_UP {
        fs::remove_dir_all(cluster.dir().join(name)).unwrap();
        fs::rename(cluster.dir().join("backup").join(name), cluster.dir().join(name)).unwrap();
    }
}

async fn shop_with_a_backup() -> Cluster {
    let cluster = Cluster::builder().embedded().arguments("--pageservers 1").start().await;
    let schema = "CREATE TABLE accounts AS SELECT id, 100 balance FROM generate_series(1, 1000) id;
        CREATE TABLE filler (n int)";
    cluster.create_tenant("shop").await.execute(schema).await;
    cluster.silt("compute stop shop/main").await;
    until("the page server has noted its run", async || cluster.dir().join(SERVERS_RUN).exists())
        .await;
    back_up(&cluster).await;
    cluster
}

/// The host's cache ends 20,000 rows after the backup, and `later_rows` follow the restore.
async fn check_restore(restarts_host: bool, later_rows: u32) {
    let cluster = shop_with_a_backup().await;
    cluster.connect("shop/main").await.execute("UPDATE accounts SET balance = 7").await;
    fill(&cluster, 20_000).await;
    cluster.api().await.upload("shop", "main").await.unwrap();
    assert_eq!(balances_after_a_restart(&cluster).await, ["1000 at 7"]);
    cluster.silt("compute stop shop/main").await;
    if restarts_host {
        cluster.silt(&format!("node stop {HOST}")).await;
    }
    restore(&cluster).await;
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

/// The host is away while the new WAL repeats the old record for record, with other values, and
/// then outgrows it. So only the fingerprint tells them apart.
#[tokio::test]
async fn an_old_cache_misleads_no_fork_wherever_it_is_in_the_new_wal() {
    let cluster = shop_with_a_backup().await;
    let set_balances = async |balance: u32| {
        let update = format!("UPDATE accounts SET balance = {balance}");
        cluster.connect("shop/main").await.execute(&update).await;
        let updated = cluster.lsn("shop/main").await;
        fill(&cluster, 1000).await;
        assert_eq!(balances_after_a_restart(&cluster).await, [format!("1000 at {balance}")]);
        updated
    };
    let (cache, old) = (cluster.dir_of(HOST).join("page-cache"), cluster.dir().join("old-cache"));
    set_balances(7).await;
    cluster.silt(&format!("node stop {HOST}")).await;
    fs::rename(&cache, &old).unwrap();
    restore(&cluster).await;
    cluster.start_node(HOST).await;
    let updated = set_balances(8).await;
    fill(&cluster, 20_000).await;

    cluster.silt(&format!("branch create shop/past --from main --at {updated}")).await;
    cluster.silt("branch create shop/head --from main").await;
    cluster.silt("branch create shop/child --from main").await;
    cluster.connect("shop/child").await.execute("INSERT INTO filler VALUES (1)").await;
    cluster.silt("branch create shop/grandchild --from child").await;
    for branch in ["past", "head", "grandchild", "main"] {
        cluster.silt(&format!("node stop {HOST}")).await;
        fs::remove_dir_all(&cache).unwrap();
        run(Command::new("cp").arg("-a").args([&old, &cache])).await.success();
        cluster.start_node(HOST).await;
        let balances = cluster.connect(&format!("shop/{branch}")).await.rows(BALANCES).await;
        assert_eq!(balances, ["1000 at 8"], "in {branch}");
    }
}

/// WAL that an early release ingested has no fingerprint until its next commit.
#[tokio::test]
async fn a_cache_without_a_fingerprint_is_not_read_by_a_host_that_ran_through_the_restore() {
    let release = repository_file("crates/silt/tests/releases/83129c8.tar.xz");
    let cluster = Cluster::builder().unpacked_from(release).start().await;
    back_up(&cluster).await;
    let create = "CREATE TABLE accounts AS SELECT id, 100 balance FROM generate_series(1, 1000) id";
    let start = cluster.lsn("idle/main").await;
    let undone = format!("BEGIN; {create}; INSERT INTO accounts SELECT generate_series(1, 30000)");
    cluster.connect("idle/main").await.execute(&undone).await;
    until("it is saved", async || cluster.lsn("idle/main").await > start + (1 << 20)).await;
    // A clean stop would commit.
    cluster.silt("compute stop idle/main --kill").await;
    cluster.connect("idle/main").await.try_rows(BALANCES).await.unwrap_err();
    cluster.silt("compute stop idle/main --kill").await;

    restore(&cluster).await;
    cluster.connect("idle/main").await.execute(create).await;
    cluster.silt("compute stop idle/main").await;
    assert_eq!(cluster.connect("idle/main").await.rows(BALANCES).await, ["1000 at 100"]);
}

/// Returns a link that is there for as long as the page server runs.
async fn restore_beside_a_paused_server(cluster: &Cluster) -> String {
    cluster.connect("shop/main").await.execute("UPDATE accounts SET balance = 7").await;
    fill(cluster, 20_000).await;
    cluster.silt("compute stop shop/main").await;
    cluster.api().await.upload("shop", "main").await.unwrap();
    let run_in = |folder| fs::read(cluster.dir().join(folder).join(SERVERS_RUN)).ok();
    until("it has noted its new run", async || run_in(".") != run_in("backup")).await;
    let process = format!("/proc/{}/exe", cluster.pid_of(SERVER));
    cluster.pause_node(SERVER);
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    while_down(cluster, vec!["controller-1"], async || put_back(cluster)).await;
    cluster.resume_node(SERVER);
    process
}

#[tokio::test]
#[should_panic(expected = "the page server has kept undone WAL")]
async fn a_paused_page_server_notices_a_restore_from_a_backup_of_0_2() {
    let cluster = shop_with_a_backup().await;
    fs::remove_dir_all(cluster.dir().join("backup/objects/page-servers")).ok();
    restore_beside_a_paused_server(&cluster).await;
    let controller = Credentials::of_controller(&cluster, "shop").await;
    let main = Subject { lineage: Some(controller.lineage.clone()), shard: 0 };
    let ingested = controller.server(SERVER).ingested(main).await.ok().flatten();
    assert!(
        ingested <= Some(cluster.lsn("shop/main").await),
        "the page server has kept undone WAL"
    );
}

#[tokio::test]
async fn a_page_server_that_is_paused_through_a_restore_ends_before_it_answers() {
    let cluster = shop_with_a_backup().await;
    let process = restore_beside_a_paused_server(&cluster).await;
    until("it ends", async || fs::read_link(&process).is_err()).await;

    cluster.start_node(SERVER).await;
    fill(&cluster, 10_000).await;
    assert_eq!(balances_after_a_restart(&cluster).await, ["1000 at 100"]);
}
