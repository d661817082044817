//! Active tenants on page servers' disks. To show that a read needs no layer from object storage,
//! most of these tests take the layers away.

use std::fs;

use silt_api::{Compute, ResidencyState, ShardCopy};
use silt_base::timing::Timing;
use silt_testkit::{Builder, Cluster, eventually, files_under, run, until};

use super::support::*;

/// About 6 MiB in layers.
const ROWS: u32 = 20_000;

/// Every read reaches a page server's disk, and no cleanup reads layers by itself.
fn builder() -> Builder {
    let builder = without_host_cache().embedded().setting("SILT_MEMORY_CACHE", "1MiB");
    builder.setting("SILT_CLEANUP_PERIOD", "1h")
}

/// Makes a tenant that is only in object storage.
async fn create_sleeper(cluster: &Cluster, tenant: &str, rows: u32) {
    create_table(&cluster.create_tenant(tenant).await, rows).await;
    cluster.silt(&format!("compute stop {tenant}/main")).await;
    cluster.api().await.upload(tenant, "main").await.unwrap();
    cluster.api().await.evict(tenant).await.unwrap();
}

async fn copies(cluster: &Cluster) -> Vec<ShardCopy> {
    cluster.api().await.residency("shop").await.unwrap().copies
}

async fn read_fork(cluster: &Cluster, branch: &str) {
    cluster.silt(&format!("branch create {branch} --from main")).await;
    assert_eq!(try_version(&cluster.connect(branch).await).await, Ok(0));
}

async fn read_fork_without_layers(cluster: &Cluster) {
    for path in files_under(&cluster.dir().join("objects")) {
        if path.parent().unwrap().ends_with("layers") {
            fs::remove_file(path).unwrap();
        }
    }
    assert!(!cluster.tenant_objects().iter().any(|it| it.parent().unwrap().ends_with("layers")));
    read_fork(cluster, "shop/last").await;
}

/// `sql` must give [`ROWS`].
async fn timing_of_run(cluster: &Cluster, parent: &str, sql: &str) -> Timing {
    let mut command = cluster.command(&format!("--json run --timing {parent} -- psql -XAtqc"));
    let outcome = run(command.arg(sql)).await;
    let report: serde_json::Value = serde_json::from_str(&outcome.stderr).unwrap();
    assert_eq!(outcome.success(), ROWS.to_string());
    serde_json::from_value::<Compute>(report["compute"].clone()).unwrap().timing.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_woken_tenant_stays_on_the_disk_through_a_neighbour_s_scan() {
    let cluster = builder().setting("SILT_DISK_CACHE", "24MiB").arguments("--pageservers 1");
    let cluster = cluster.start().await;
    create_sleeper(&cluster, "shop", ROWS).await;
    create_sleeper(&cluster, "large", 8 * ROWS).await;
    assert_eq!(copies(&cluster).await[0].state, ResidencyState::Idle);

    cluster.connect("shop/main").await;
    until("it is resident", async || copies(&cluster).await[0].state == ResidencyState::Resident)
        .await;
    read_fork(&cluster, "large/scan").await;
    let refusal = cluster.try_silt("tenant warm large").await.failure();
    assert!(refusal.contains("has no room for shard 0"), "{refusal}");
    let large = cluster.api().await.residency("large").await.unwrap().copies[0];
    assert!(large.bytes_kept == Some(large.bytes_on_disk) && large.bytes_on_disk > 0, "{large:?}");
    assert!(cluster.silt("tenant show large").await.contains("in part"));
    until("the status says so", async || cluster.silt("status").await.contains("has no room"))
        .await;
    read_fork_without_layers(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_shard_fails_over_to_a_standby_that_has_it_on_its_disk() {
    let cluster = builder().setting("SILT_STANDBY_FROM", "1MiB").arguments("--pageservers 3");
    let cluster = cluster.start().await;
    create_sleeper(&cluster, "shop", ROWS).await;
    cluster.silt("tenant warm shop").await;
    let [owner, standby] = copies(&cluster).await[..] else { panic!("there should be two copies") };
    assert_eq!([owner.state, standby.state], [ResidencyState::Resident; 2]);
    assert!(cluster.silt("tenant show shop").await.contains("standby"));

    cluster.kill_node(owner.node.as_str()).await;
    until("the standby owns it", async || copies(&cluster).await[0].node == standby.node).await;
    read_fork_without_layers(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shard_without_room_moves_once_another_server_has_downloaded_it() {
    let cluster = builder().start().await;
    for server in SERVERS {
        cluster.kill_node(server).await;
    }
    let mut small = cluster.command("node start pageserver-1");
    assert!(small.env("SILT_DISK_CACHE", "2MiB").output().await.unwrap().status.success());
    create_sleeper(&cluster, "shop", ROWS).await;
    let _awake = cluster.connect("shop/main").await;
    until("it has no room", async || copies(&cluster).await[0].state == ResidencyState::NoRoom)
        .await;

    cluster.start_node(SERVERS[1]).await;
    let moved =
        async || Some(copies(&cluster).await[0]).filter(|it| it.node.as_str() == SERVERS[1]);
    assert_eq!(eventually("it has moved", moved).await.state, ResidencyState::Resident);
    until("the first server has let go", async || copies(&cluster).await.len() == 1).await;
    read_fork_without_layers(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_fork_and_a_restart_a_run_s_reads_never_wait_for_s3() {
    let cluster = builder().distributed().arguments("--pageservers 1").start().await;
    create_sleeper(&cluster, "shop", ROWS).await;
    let timing_of = async |sql: &str| timing_of_run(&cluster, "shop/main", sql).await;
    timing_of(&format!("select {ROWS}")).await;
    let lists = cluster.dir_of(SERVERS[0]).join("cache/resident");
    let is_resident = async || copies(&cluster).await[0].state == ResidencyState::Resident;
    until("it is resident", is_resident).await;
    cluster.silt(&format!("node stop {}", SERVERS[0])).await;
    assert_eq!(files_under(&lists).len(), 1);
    cluster.start_node(SERVERS[0]).await;
    until("it is still resident", is_resident).await;

    let scan = "select count(text) from notes";
    let (first, second) = (timing_of(scan).await, timing_of(scan).await);
    assert!(first.misses.count > 0 && first.misses.object_requests == 0, "{first}");
    assert_eq!(second.opening.object_requests + second.misses.object_requests, 0, "{second}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fork_of_a_sleeping_branch_waits_for_no_s3_after_its_lineage_has_left_memory() {
    let cluster = builder().distributed().setting("SILT_TIMELINE_IDLE", "1s");
    let cluster = cluster.arguments("--pageservers 1").start().await;
    create_sleeper(&cluster, "shop", ROWS).await;
    cluster.silt("tenant warm shop").await;
    cluster.silt("branch create shop/preview --from main").await;
    set_version(&cluster.connect("shop/preview").await, 1).await;
    cluster.silt("compute stop shop/preview").await;
    cluster.api().await.upload("shop", "preview").await.unwrap();
    until("none is open", async || cluster.try_figure(SERVERS[0], "timelines").await == Some(0))
        .await;
    let sql = "select count(*) from notes where version = 1";
    let timing = timing_of_run(&cluster, "shop/preview", sql).await;
    assert_eq!(timing.opening.object_requests + timing.misses.object_requests, 0, "{timing}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_start_has_the_standby_read_no_manifest_of_other_branches() {
    let cluster = builder().setting("SILT_STANDBY_FROM", "1MiB").start().await;
    create_sleeper(&cluster, "shop", ROWS).await;
    let of_main = cluster.tenant_objects();
    cluster.silt("branch create shop/idle --from main").await;
    set_version(&cluster.connect("shop/idle").await, 1).await;
    cluster.silt("compute stop shop/idle").await;
    cluster.api().await.upload("shop", "idle").await.unwrap();
    let mut manifests = cluster.tenant_objects();
    manifests.retain(|it| {
        it.parent().unwrap().ends_with("manifests")
            && of_main.iter().all(|other| other.parent() != it.parent())
    });
    assert!(!manifests.is_empty());
    manifests.iter().for_each(|path| fs::write(path, "unreadable").unwrap());
    cluster.silt("tenant warm shop").await;
    assert_eq!(copies(&cluster).await[1].state, ResidencyState::Resident);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_written_fork_starts_again_and_is_forked_while_s3_hangs() {
    let builder = builder().distributed().setting("SILT_LOG_UPLOAD_AGE", "1h");
    let mut cluster = builder.arguments("--pageservers 1").start().await;
    create_sleeper(&cluster, "shop", 10).await;
    cluster.silt("tenant warm shop").await;
    let is_resident = async || copies(&cluster).await[0].state == ResidencyState::Resident;
    until("it is resident", is_resident).await;
    cluster.silt("branch create shop/pr").await;
    let session = cluster.connect("shop/pr").await;

    let hung = cluster.s3().hang();
    session.execute("create table marks as select 7 as mark").await;
    cluster.silt("compute stop shop/pr").await;
    cluster.silt("branch create shop/test --from pr").await;
    for branch in ["shop/pr", "shop/test"] {
        assert_eq!(cluster.connect(branch).await.value("table marks").await, "7");
    }
    drop(hung);
    cluster.s3().resume();
}
