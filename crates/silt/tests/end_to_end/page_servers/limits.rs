//! Tenants larger than a page server, and timelines that should cost it nothing.

use std::time::Duration;

use futures::future::try_join_all;
use silt_testkit::{Cluster, Credentials, PATIENCE, Session, bytes_under, eventually, until};
use silt_wire::protocol::pages::Subject;
use tokio::time::timeout;

use super::support::*;

const MIB: u64 = 1 << 20;

#[tokio::test(flavor = "multi_thread")]
async fn a_sharded_tenant_far_larger_than_the_caches_reads_right() {
    let settings = [
        ("SILT_MEMORY_CACHE", 2 * MIB),
        ("SILT_DISK_CACHE", 4 * MIB),
        ("SILT_UNFLUSHED_MEMORY", 16 * MIB),
        ("SILT_SPILL_DISK", 64 * MIB),
    ];
    let builder = without_host_cache();
    let builder = settings.iter().fold(builder, |with, (name, size)| with.setting(name, size));
    let cluster = builder.start().await;
    cluster.silt("tenant create shop --shards 4").await;
    let session = cluster.connect("shop/main").await;
    create_table(&session, 250_000).await;
    cluster.silt("branch create shop/before --from main").await;
    set_version(&session, 1).await;
    session.execute("delete from notes where id > 100000").await;
    session.execute("vacuum notes").await;
    cluster.silt("compute stop shop/main").await;
    cluster.api().await.upload("shop", "main").await.unwrap();

    let objects = cluster.tenant_objects();
    for shard in ["0-of-4", "1-of-4", "2-of-4", "3-of-4"] {
        let own = objects.iter().filter(|path| path.iter().any(|part| part == shard));
        assert!(own.map(|path| bytes_under(path)).sum::<u64>() > 8 * MIB, "{shard} holds little");
    }
    assert_eq!(stored_version(&cluster, "shop/before").await, 0);
    assert_eq!(stored_version(&cluster, "shop/main").await, 1);
    for server in SERVERS {
        assert!(cluster.log_of(server).contains("claimed a shard"), "{server} owns no shard");
        assert!(bytes_under(&cluster.dir_of(server)) <= (4 + 64 + 1) * MIB);
    }
    cluster.kill_node(SERVERS[0]).await;
    cluster.amcheck("shop/main").await;
    cluster.silt("scrub").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_record_may_copy_a_database_larger_than_memory() {
    let cluster = without_host_cache().setting("SILT_UNFLUSHED_MEMORY", 4 * MIB).start().await;
    cluster.silt("tenant create shop --shards 2").await;
    let connect = async |database: &str| {
        let url = cluster.url("shop/main").await;
        let separator = if url.contains('?') { '&' } else { '?' };
        Session::connect(&format!("{url}{separator}dbname={database}")).await
    };
    let session = cluster.connect("shop/main").await;
    session.execute("create database original").await;
    create_table(&connect("original").await, 80_000).await;
    session.execute("create database copy template original strategy file_copy").await;
    set_version(&connect("original").await, 1).await;
    cluster.silt("compute stop shop/main --kill").await;

    assert_eq!(try_version(&connect("copy").await).await, Ok(0));
    assert_eq!(try_version(&connect("original").await).await, Ok(1));
}

#[tokio::test(flavor = "multi_thread")]
async fn giant_records_of_many_branches_at_once_keep_within_the_memory_limit() {
    const GIANT: &str = "select pg_logical_emit_message(true, 'silt', repeat('x', 46 << 20))";
    let builder = without_host_cache().embedded().arguments("--pageservers 1");
    let builder =
        builder.setting("SILT_LOG_UPLOAD_AGE", "1h").setting("SILT_LOG_DISK_LIMIT", "8GiB");
    let builder = builder.setting("SILT_MEMORY_CACHE", 16 * MIB);
    let cluster = &builder.setting("SILT_UNFLUSHED_MEMORY", 16 * MIB).start().await;
    let tenants = Vec::from_iter((0..12).map(|number| format!("shop-{number}")));
    for tenant in &tenants {
        cluster.create_tenant(tenant).await.execute(GIANT).await;
        cluster.silt(&format!("compute stop {tenant}/main --kill")).await;
    }
    let api = cluster.api().await;
    let ingest_all = || try_join_all(tenants.iter().map(|tenant| api.upload(tenant, "main")));

    // First the log arrives while none of it can be ingested.
    let mend = hang_layers(cluster, &cluster.dir().join("objects/images")).await;
    timeout(Duration::from_secs(5), ingest_all()).await.unwrap_err();
    assert_peak_within_limit(cluster).await;
    cluster.kill_node(SERVERS[0]).await;
    mend();
    cluster.start_node(SERVERS[0]).await;
    eventually("all is ingested", async || ingest_all().await.ok()).await;
    assert_peak_within_limit(cluster).await;
}

async fn assert_peak_within_limit(cluster: &Cluster) {
    let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.pid_of(SERVERS[0])));
    let status = status.unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    let peak = peak.unwrap().trim().parse::<u64>().unwrap() << 10;
    let limit = async || cluster.try_figure(SERVERS[0], "memory_limit_bytes").await;
    let limit = eventually("the server reports its limit", limit).await;
    println!("the page server took {} of {} MiB", peak / MIB, limit / MIB);
    assert!(peak <= limit);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_branch_that_dies_young_is_never_opened_or_uploaded() {
    let builder = without_host_cache().setting("SILT_LOG", "info,silt_pageserver=debug");
    let cluster = builder.setting("SILT_LOG_UPLOAD_AGE", "1h").start().await;
    create_table(&cluster.create_tenant("shop").await, 1000).await;
    cluster.silt("branch create shop/pr --from main").await;
    let session = cluster.connect("shop/pr").await;
    set_version(&session, 1).await;
    assert_eq!(try_version(&session).await, Ok(1));

    let api = cluster.api().await;
    let id = async |branch| api.branch("shop", branch).await.unwrap().timeline.to_string();
    let (parent, young) = (id("main").await, id("pr").await);
    cluster.silt("branch delete shop/pr").await;
    api.upload("shop", "main").await.unwrap();
    let logs = SERVERS.map(|server| cluster.log_of(server)).concat();
    let objects = format!("{:?}", cluster.tenant_objects());
    for traces in [logs, objects] {
        assert!(traces.contains(&parent) && !traces.contains(&young), "{traces}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn timelines_leave_memory_when_idle_or_crowded_and_come_back_whole() {
    let builder = without_host_cache().setting("SILT_TIMELINE_IDLE", "2s");
    let cluster = builder.setting("SILT_TIMELINES_MAX", 3).start().await;
    let api = cluster.api().await;
    create_table(&cluster.create_tenant("shop").await, 1000).await;
    for version in 1..=6 {
        cluster.silt(&format!("branch create shop/{version} --from main")).await;
        set_version(&cluster.connect(&format!("shop/{version}")).await, version).await;
        cluster.silt(&format!("compute stop shop/{version}")).await;
    }
    for _round in 0..2 {
        for version in 1..=6 {
            assert_eq!(stored_version(&cluster, &format!("shop/{version}")).await, version);
            cluster.silt(&format!("compute stop shop/{version}")).await;
            api.upload("shop", &version.to_string()).await.unwrap();
        }
    }
    cluster.silt("compute stop shop/main").await;
    for server in SERVERS {
        until("nothing is in memory", async || {
            cluster.try_figure(server, "timelines").await == Some(0)
        })
        .await;
    }
    assert_eq!(stored_version(&cluster, "shop/3").await, 3);
    cluster.silt("scrub").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_timeline_that_nobody_reads_leaves_a_server_while_it_is_written() {
    let builder = Cluster::builder().setting("SILT_LOG_UPLOAD_AGE", "1h");
    let cluster = builder.setting("SILT_TIMELINE_IDLE", "2s").start().await;
    let session = cluster.create_tenant("shop").await;
    create_table(&session, 1).await;
    let (_, other) = owner_and_other(&cluster, "shop").await;
    set_version(&session, 1).await;
    let controller = Credentials::of_controller(&cluster, "shop").await;
    let write = async {
        loop {
            set_version(&session, 2).await;
        }
    };
    let read_once = async {
        let holds = async |count| cluster.try_figure(other, "timelines").await == Some(count);
        until("it follows the writer", async || {
            let subject = Subject { lineage: Some(controller.lineage.clone()), shard: 0 };
            let head = cluster.lsn("shop/main").await;
            controller.server(other).ingest(subject, head, PATIENCE).await.unwrap();
            holds(1).await
        })
        .await;
        until("the timeline has left", async || holds(0).await).await;
    };
    tokio::select! {
        () = read_once => {}
        () = write => {}
    }
}
