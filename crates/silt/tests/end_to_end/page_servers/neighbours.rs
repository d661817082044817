//! A tenant that takes all that a page server gives it, and never lets go, holds up no other.

use std::time::Duration;

use futures::future::join_all;
use silt_api::StopCompute;
use silt_base::Key;
use silt_postgres::directory::RelationPath;
use silt_testkit::{Builder, Credentials, PATIENCE, until};
use silt_wire::protocol::pages::{KEYS_PER_READ_MAX, Subject};

use super::support::*;

const OWN: Subject = Subject { lineage: None, shard: 0 };
/// Together they are more than the server has room for, as are the calls.
const FORKS: [&str; 4] = ["a", "b", "c", "d"];
const CALLS: usize = 100;
/// More than a follower goes on without log.
const QUIET: Duration = Duration::from_secs(7);

#[tokio::test(flavor = "multi_thread")]
async fn a_tenants_flood_of_reads_and_of_log_starves_no_other() {
    let builder = without_host_cache().embedded().arguments("--pageservers 1");
    let builder = builder.setting("SILT_LOG_UPLOAD_AGE", "1h").setting("SILT_INGEST_THREADS", 2);
    let cluster = &builder.setting("SILT_LOG_DISK_LIMIT", "8GiB").start().await;
    let api = cluster.api().await;
    let session = cluster.create_tenant("loud").await;
    create_table(&session, 10_000).await;
    let table = RelationPath::parse(&session.value("select pg_relation_filepath('notes')").await);
    let first = table.unwrap().page_at(0).key();
    let keys = Vec::from_iter((0..KEYS_PER_READ_MAX as u32).map(|block| Key { block, ..first }));
    cluster.silt("compute stop loud/main").await;
    let head = api.upload("loud", "main").await.unwrap().lsn;
    for fork in FORKS {
        cluster.silt(&format!("branch create loud/{fork}")).await;
        let giant = "select pg_logical_emit_message(true, 'silt', repeat('x', 46 << 20))";
        cluster.connect(&format!("loud/{fork}")).await.execute(giant).await;
        cluster.silt(&format!("compute stop loud/{fork} --kill")).await;
    }
    let insider = Credentials::of_writer(cluster, "loud").await;
    let server = insider.server(SERVERS[0]).with_timeout(10 * PATIENCE);

    drop(hang_layers(cluster, &cluster.dir().join("objects/tenants")).await);

    let reads = join_all((0..CALLS).map(|_| server.read(OWN, head, keys.clone(), false)));
    let ingests = join_all(FORKS.map(|fork| api.upload("loud", fork)));
    let neighbour = async {
        let is_flooded = async || {
            let figure = async |name| cluster.try_figure(SERVERS[0], name).await.unwrap_or(0);
            figure("keys_pending").await >= (CALLS * KEYS_PER_READ_MAX) as u64
                && figure("timelines").await > FORKS.len() as u64
                && figure("ingest_buffer_bytes").await >= 46 << 20
        };
        until("all the reads have arrived, and a giant record waits for ingest", is_flooded).await;
        create_table(&cluster.create_tenant("quiet").await, 50_000).await;
        assert_eq!(stored_version(cluster, "quiet/main").await, 0);
        assert!(is_flooded().await, "the flood has ebbed");
    };
    tokio::select! {
        ended = reads => panic!("the reads did not hang: {:?}", ended[0].as_ref().err()),
        () = async { ingests.await; std::future::pending().await } => {}
        () = neighbour => {}
    }
    cluster.kill_node(SERVERS[0]).await;
}

/// A page server that still polled would ingest a silent writer's commit, for which nobody asks.
#[tokio::test]
async fn a_sleeping_branch_s_acceptors_are_not_polled_until_a_call_waits() {
    let builder = without_host_cache().arguments("--pageservers 1");
    let builder = builder.setting("SILT_PLANTED_BUG", "writers-are-silent");
    let cluster = &builder.setting("SILT_LOG_UPLOAD_AGE", "1h").start().await;
    cluster.create_tenant("shop").await.execute("create table marks ()").await;
    cluster.silt("compute stop shop/main").await;
    let controller = Credentials::of_controller(cluster, "shop").await;
    let server = controller.server(SERVERS[0]);
    let main = || Subject { lineage: Some(controller.lineage.clone()), shard: 0 };
    until("a commit is left on the acceptors", async || {
        let session = cluster.connect("shop/main").await;
        tokio::time::sleep(QUIET).await;
        session.execute("insert into marks default values").await;
        let head = cluster.lsn("shop/main").await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        let is_left = server.ingested(main()).await.unwrap().expect("it is in memory") < head;
        assert!(server.ingest(main(), head, PATIENCE).await.unwrap() >= head);
        cluster.silt("compute stop shop/main").await;
        is_left
    })
    .await;
}

#[tokio::test]
async fn a_commit_after_a_quiet_time_reaches_the_page_server_that_followed() {
    commit_after_a_quiet_time(without_host_cache(), false).await;
}

#[tokio::test]
async fn so_does_the_commit_of_a_writer_that_is_killed_at_once() {
    commit_after_a_quiet_time(without_host_cache(), true).await;
}

async fn commit_after_a_quiet_time(builder: Builder, is_killed: bool) {
    let builder = builder.arguments("--pageservers 1").setting("SILT_FLOOR_AGE", "1h");
    let cluster = &builder.setting("SILT_LOG_UPLOAD_AGE", "1h").start().await;
    cluster.create_tenant("shop").await.execute("create table marks ()").await;
    cluster.silt("compute stop shop/main").await;
    let controller = Credentials::of_controller(cluster, "shop").await;
    let server = controller.server(SERVERS[0]);
    let main = || Subject { lineage: Some(controller.lineage.clone()), shard: 0 };
    let session = cluster.connect("shop/main").await;
    server.ingest(main(), cluster.lsn("shop/main").await, PATIENCE).await.unwrap();
    let (api, kill) = (cluster.api().await, StopCompute { kill: true });
    tokio::time::sleep(QUIET).await;
    session.execute("insert into marks default values").await;
    if is_killed {
        api.stop_compute("shop", "main", kill).await.unwrap();
    }
    let head = cluster.lsn("shop/main").await;
    until("it is ingested", async || server.ingested(main()).await.unwrap() >= Some(head)).await;
}

#[tokio::test]
async fn a_follower_that_reaches_no_acceptor_does_not_sleep_through_a_commit() {
    const ACCEPTORS: [&str; 3] = ["acceptor-1", "acceptor-2", "acceptor-3"];
    let builder = without_host_cache().arguments("--pageservers 1");
    let builder = builder.setting("SILT_PLANTED_BUG", "writers-are-silent");
    let cluster = &builder.setting("SILT_LOG_UPLOAD_AGE", "1h").start().await;
    cluster.create_tenant("shop").await.execute("create table marks ()").await;
    let controller = Credentials::of_controller(cluster, "shop").await;
    let server = controller.server(SERVERS[0]);
    let main = || Subject { lineage: Some(controller.lineage.clone()), shard: 0 };
    let session = cluster.connect("shop/main").await;
    session.execute("insert into marks default values").await;
    server.ingest(main(), cluster.lsn("shop/main").await, PATIENCE).await.unwrap();
    tokio::time::sleep(QUIET).await;
    session.execute("insert into marks default values").await;
    let head = cluster.lsn("shop/main").await;

    join_all(ACCEPTORS.map(|node| cluster.kill_node(node))).await;
    // It wakes the follower once, as a writer would.
    server.ingest(main(), head, Duration::from_millis(100)).await.ok();
    tokio::time::sleep(2 * QUIET).await;
    for node in ACCEPTORS {
        cluster.start_node(node).await;
    }
    until("it is ingested", async || server.ingested(main()).await.unwrap() >= Some(head)).await;
}
