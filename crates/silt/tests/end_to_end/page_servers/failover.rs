//! Page servers that freeze, die, restart or come back after being replaced.

use std::fs;
use std::time::Duration;

use silt_base::{ErrorKind, Retention};
use silt_testkit::{Builder, Credentials, eventually, until};
use silt_wire::protocol::pages::Subject;

use super::support::*;

with_and_without_host_cache!(
    a_replaced_owner_that_wakes_deletes_nothing_and_serves_nothing_stale,
    a_running_compute_outlives_every_page_server_without_a_controller,
    after_a_restart_a_child_waits_for_ancestors_that_were_never_uploaded,
    a_reader_that_fell_behind_the_trimmed_log_catches_up_from_a_manifest,
);

async fn a_replaced_owner_that_wakes_deletes_nothing_and_serves_nothing_stale(builder: Builder) {
    let cluster = builder.setting("SILT_CLEANUP_PERIOD", "1h").start().await;
    let api = cluster.api().await;
    let session = cluster.create_tenant("shop").await;
    create_table(&session, 20_000).await;
    cluster.silt("branch create shop/old --from main").await;
    set_version(&session, 1).await;
    set_version(&session, 2).await;
    cluster.silt("compute stop shop/main").await;
    let (zombie, successor) = owner_and_other(&cluster, "shop").await;
    let points = vec![api.branch("shop", "old").await.unwrap().forked_at];
    let retention = Retention { horizon: cluster.lsn("shop/main").await, points };

    cluster.pause_node(zombie);
    set_version(&cluster.connect("shop/main").await, 3).await;
    cluster.silt("compute stop shop/main").await;
    until("the successor has uploaded", async || api.upload("shop", "main").await.is_ok()).await;

    // The zombie is told to clean layers that it wrote, and that the successor still lists.
    let controller = Credentials::of_controller(&cluster, "shop").await;
    let subject = Subject { lineage: Some(controller.lineage.clone()), shard: 0 };
    let read = |path| fs::read(&path).map(|bytes| (path, bytes)).unwrap();
    let before: Vec<_> = cluster.tenant_objects().into_iter().map(read).collect();
    cluster.resume_node(zombie);
    let (server, horizon) = (controller.server(zombie), retention.horizon);
    let cleaned = server.clean(subject.clone(), retention, false).await;
    let uploaded = server.upload(subject, horizon).await;
    for (path, bytes) in before {
        assert!(fs::read(&path).is_ok_and(|now| now == bytes), "{} was touched", path.display());
    }
    assert_eq!(cleaned.unwrap_err().kind(), ErrorKind::Superseded);
    assert_eq!(uploaded.unwrap_err().kind(), ErrorKind::Superseded);

    cluster.pause_node(successor);
    assert_eq!(stored_version(&cluster, "shop/main").await, 3);
    assert_eq!(stored_version(&cluster, "shop/old").await, 0);

    cluster.kill_node(zombie).await;
    cluster.kill_node(successor).await;
    cluster.start_node(successor).await;
    assert_eq!(stored_version(&cluster, "shop/main").await, 3);
    assert_eq!(stored_version(&cluster, "shop/old").await, 0);
    cluster.silt("scrub").await;
}

async fn a_running_compute_outlives_every_page_server_without_a_controller(builder: Builder) {
    let cluster = builder.start().await;
    create_table(&cluster.create_tenant("shop").await, 20_000).await;
    let (owner, other) = owner_and_other(&cluster, "shop").await;
    // Each of these computes shows a version that nobody has read yet.
    let mut sessions = Vec::new();
    for (version, name) in (1..).zip(["frozen", "killed", "restarted"]) {
        set_version(&cluster.connect("shop/main").await, version).await;
        cluster.silt(&format!("branch create shop/{name} --from main")).await;
        sessions.push(cluster.connect(&format!("shop/{name}")).await);
    }
    cluster.kill_node("controller-1").await;

    cluster.pause_node(owner);
    assert_eq!(try_version(&sessions[0]).await, Ok(1));
    cluster.kill_node(owner).await;
    assert_eq!(try_version(&sessions[1]).await, Ok(2));

    cluster.kill_node(other).await;
    let restart = async {
        fs::remove_dir_all(cluster.dir_of(other).join("cache")).unwrap();
        cluster.start_node(other).await;
    };
    assert_eq!(tokio::join!(try_version(&sessions[2]), restart).0, Ok(3));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_has_claimed_nothing_ingests_beyond_its_disk_without_a_controller() {
    let builder = without_host_cache().embedded().arguments("--pageservers 1");
    let builder = builder.setting("SILT_UNFLUSHED_MEMORY", "4MiB");
    let cluster = builder.setting("SILT_SPILL_DISK", "8MiB").start().await;
    let session = cluster.create_tenant("shop").await;
    create_table(&session, 10).await;
    let credentials = Credentials::of_controller(&cluster, "shop").await;
    cluster.kill_node("controller-1").await;
    cluster.kill_node(SERVERS[0]).await;
    cluster.start_node(SERVERS[0]).await;

    session.execute("drop table notes").await;
    create_table(&session, 80_000).await;
    let end = session.value("select pg_current_wal_flush_lsn()").await.parse().unwrap();
    until("all is ingested", async || {
        let subject = Subject { lineage: Some(credentials.lineage.clone()), shard: 0 };
        let server = credentials.server(SERVERS[0]);
        server.ingest(subject, end, Duration::from_secs(1)).await.is_ok_and(|it| it >= end)
    })
    .await;

    cluster.start_node("controller-1").await;
    let api = cluster.api().await;
    eventually("it is uploaded", async || api.upload("shop", "main").await.ok()).await;
    assert_eq!(stored_version(&cluster, "shop/main").await, 0);
    cluster.silt("scrub").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn page_servers_with_empty_disks_find_the_acceptors_without_a_controller() {
    let builder = without_host_cache().embedded().setting("SILT_READ_TIMEOUT", "60s");
    let cluster = builder.setting("SILT_LOG_UPLOAD_AGE", "1h").start().await;
    create_table(&cluster.create_tenant("shop").await, 20_000).await;
    cluster.silt("compute stop shop/main").await;
    let session = cluster.connect("shop/main").await;
    let published = |number| cluster.dir().join(format!("objects/acceptors/acceptor-{number}"));
    until("the acceptors are published", async || (1..=3).all(|it| published(it).exists())).await;
    cluster.kill_node("controller-1").await;
    for server in SERVERS {
        cluster.kill_node(server).await;
        fs::remove_dir_all(cluster.dir_of(server)).unwrap();
        cluster.start_node(server).await;
    }
    assert_eq!(try_version(&session).await, Ok(0));
}

#[tokio::test(flavor = "multi_thread")]
async fn page_servers_with_empty_disks_find_addresses_that_are_published_late() {
    let builder = without_host_cache().embedded().setting("SILT_READ_TIMEOUT", "60s");
    let cluster = builder.setting("SILT_LOG_UPLOAD_AGE", "1h").start().await;
    create_table(&cluster.create_tenant("shop").await, 20_000).await;
    cluster.silt("compute stop shop/main").await;
    let session = cluster.connect("shop/main").await;
    let published =
        [1, 2, 3].map(|it| cluster.dir().join(format!("objects/acceptors/acceptor-{it}")));
    until("the acceptors are published", async || published.iter().all(|it| it.exists())).await;
    cluster.kill_node("controller-1").await;
    // As when they have moved, and object storage has not taken their new addresses yet.
    let addresses = published.each_ref().map(|path| fs::read(path).unwrap());
    published.iter().for_each(|path| fs::write(path, "127.0.0.1:1").unwrap());
    for server in SERVERS {
        cluster.kill_node(server).await;
        fs::remove_dir_all(cluster.dir_of(server)).unwrap();
        cluster.start_node(server).await;
        let known = || fs::read_to_string(cluster.dir_of(server).join("nodes.toml"));
        until("it has read them", async || known().is_ok_and(|it| it.contains("acceptor-3"))).await;
    }
    published.iter().zip(addresses).for_each(|(path, address)| fs::write(path, address).unwrap());
    assert_eq!(try_version(&session).await, Ok(0));
}

async fn after_a_restart_a_child_waits_for_ancestors_that_were_never_uploaded(builder: Builder) {
    let cluster = builder.start().await;
    create_table(&cluster.create_tenant("shop").await, 2000).await;
    let line = ["main", "child", "grandchild", "great-grandchild"];
    for (version, pair) in (1..).zip(line.windows(2)) {
        cluster.silt(&format!("branch create shop/{} --from {}", pair[1], pair[0])).await;
        set_version(&cluster.connect(&format!("shop/{}", pair[1])).await, version).await;
        // What a parent writes after the fork must not reach its descendants.
        set_version(&cluster.connect(&format!("shop/{}", pair[0])).await, 100 + version).await;
    }
    cluster.silt("branch delete shop/child").await;

    for server in SERVERS {
        cluster.kill_node(server).await;
        cluster.start_node(server).await;
    }
    assert_eq!(stored_version(&cluster, "shop/great-grandchild").await, 3);
    assert_eq!(stored_version(&cluster, "shop/grandchild").await, 103);
    assert_eq!(stored_version(&cluster, "shop/main").await, 101);
}

async fn a_reader_that_fell_behind_the_trimmed_log_catches_up_from_a_manifest(builder: Builder) {
    let cluster = builder.setting("SILT_LOG_UPLOAD_AGE", "100ms").start().await;
    create_table(&cluster.create_tenant("shop").await, 20_000).await;
    let (first, second) = owner_and_other(&cluster, "shop").await;
    assert_eq!(stored_version(&cluster, "shop/main").await, 0);

    cluster.pause_node(first);
    for version in 1..=3 {
        set_version(&cluster.connect("shop/main").await, version).await;
    }
    cluster.silt("compute stop shop/main").await;
    until_the_log_is_trimmed(&cluster).await;

    cluster.kill_node(second).await;
    cluster.resume_node(first);
    assert_eq!(stored_version(&cluster, "shop/main").await, 3);
}
