//! Splitting a tenant into more shards while it serves.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use silt_api::UpdateTenant;
use silt_base::{Key, Shard};
use silt_testkit::{Cluster, Credentials, until};
use silt_wire::protocol::pages::Subject;

use super::support::*;

fn layers_of(cluster: &Cluster, shard_count: u8) -> BTreeSet<PathBuf> {
    let part = format!("-of-{shard_count}/layers/");
    let objects = cluster.tenant_objects().into_iter();
    objects.filter(|path| path.to_string_lossy().contains(&part)).collect()
}

async fn shard_count(cluster: &Cluster) -> u8 {
    cluster.api().await.tenant("shop").await.unwrap().shards
}

/// Waits until nothing is stored but under the present shards' names.
async fn until_old_shards_are_freed(cluster: &Cluster, branches: &[&str]) {
    for branch in branches {
        // A running writer keeps the history from its floor on.
        cluster.silt(&format!("compute stop shop/{branch}")).await;
    }
    let (api, present) = (cluster.api().await, format!("-of-{}/", shard_count(cluster).await));
    let no_history = UpdateTenant { history_seconds: Some(0), ..Default::default() };
    api.update_tenant("shop", &no_history).await.unwrap();
    until("the old shards' objects are gone", async || {
        for branch in branches {
            api.cleanup("shop", branch).await.unwrap();
        }
        let paths = cluster.tenant_objects().into_iter().map(|it| it.display().to_string());
        // The file of an upload that was killed is no object, and is removed after an hour.
        let mut layers_and_manifests = paths.filter(|it| it.contains("-of-") && !it.contains('#'));
        layers_and_manifests.all(|path| path.contains(&present))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_split_keeps_sessions_branches_and_history_and_copies_nothing_until_they_age() {
    let cluster = Cluster::builder().setting("SILT_LOG_UPLOAD_AGE", "1s").start().await;
    let api = cluster.api().await;
    let session = cluster.create_tenant("shop").await;
    // Several stripes, so that every new shard gets some of the table.
    create_table(&session, 60_000).await;
    let first = cluster.lsn("shop/main").await;
    cluster.silt("branch create shop/before --from main").await;
    assert_eq!(stored_version(&cluster, "shop/before").await, 0);
    set_version(&session, 1).await;
    let second = cluster.lsn("shop/main").await;
    cluster.silt("branch create shop/held --from main").await;
    let reader = cluster.connect(&format!("shop/held --at {second}")).await;
    api.upload("shop", "main").await.unwrap();
    let before = api.storage("shop").await.unwrap().bytes;

    assert_eq!(cluster.silt("tenant split shop --shards 2").await, "shop has 2 shards.");
    for refused in ["1", "3", "128"] {
        cluster.try_silt(&format!("tenant split shop --shards {refused}")).await.failure();
    }
    session.execute("create table other as select 1").await;
    api.upload("shop", "main").await.unwrap();
    assert!(api.storage("shop").await.unwrap().bytes < before + before / 10, "layers were copied");
    // The host has the pages of the first version, and must learn from both shards what changed.
    cluster.silt("branch create shop/after --from main").await;
    assert_eq!(stored_version(&cluster, "shop/after").await, 1);

    let split = cluster.silt("tenant split shop --shards 6");
    tokio::join!(set_version(&session, 2), split);
    cluster.silt("tenant split shop --shards 6").await;
    assert_eq!(shard_count(&cluster).await, 6);
    api.upload("shop", "main").await.unwrap();
    api.evict("shop").await.unwrap();
    assert_eq!(
        try_version(&cluster.connect(&format!("shop/main --at {first}")).await).await,
        Ok(0)
    );
    assert!(!layers_of(&cluster, 1).is_empty());
    cluster.silt("scrub").await;

    assert_eq!(stored_version(&cluster, "shop/main").await, 2);
    until_old_shards_are_freed(&cluster, &["main", "before", "after"]).await;
    api.evict("shop").await.unwrap();
    assert_eq!(try_version(&reader).await, Ok(1));
    for (branch, version) in [("before", 0), ("after", 1), ("main", 2)] {
        assert_eq!(stored_version(&cluster, &format!("shop/{branch}")).await, version);
    }
    cluster.amcheck("shop/main").await;
    cluster.silt("scrub").await;
    assert_eq!(cluster.silt("audit shop").await.matches("tenant.split").count(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_split_survives_the_death_of_controller_and_page_servers_at_any_moment() {
    let builder = without_host_cache().setting("SILT_LOG_UPLOAD_AGE", "1s");
    let cluster = builder.setting("SILT_SCRATCH_LIMIT", "16MiB").start().await;
    let session = cluster.create_tenant("shop").await;
    create_table(&session, 20_000).await;
    cluster.silt("branch create shop/before --from main").await;
    for (version, delay_ms) in (1..).zip([0, 30, 100, 400]) {
        let (split, victim) = (format!("tenant split shop --shards {}", 1 << version), version % 2);
        let strike = async {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            let victims = ["controller-1", SERVERS[victim as usize]];
            futures::future::join_all(victims.map(|node| cluster.kill_node(node))).await;
            futures::future::join_all(victims.map(|node| cluster.start_node(node))).await;
        };
        tokio::join!(set_version(&session, version), cluster.try_silt(&split), strike);
        cluster.silt(&split).await;
        assert_eq!(try_version(&session).await, Ok(version));
    }
    assert_eq!(stored_version(&cluster, "shop/main").await, 4);
    until_old_shards_are_freed(&cluster, &["main"]).await;
    assert_eq!(stored_version(&cluster, "shop/before").await, 0);
    assert_eq!(stored_version(&cluster, "shop/main").await, 4);
    cluster.silt("scrub").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_shard_whose_objects_are_gone_is_silent_and_names_its_successors() {
    let builder = Cluster::builder().setting("SILT_LOG_UPLOAD_AGE", "1s");
    let cluster = builder.setting("SILT_INGEST_WAIT", "1s").start().await;
    // More than one segment of WAL, so that its beginning can be trimmed.
    create_table(&cluster.create_tenant("shop").await, 60_000).await;
    cluster.api().await.upload("shop", "main").await.unwrap();
    cluster.silt("tenant split shop --shards 2").await;
    until_old_shards_are_freed(&cluster, &["main"]).await;
    until_the_log_is_trimmed(&cluster).await;
    cluster.api().await.evict("shop").await.unwrap();

    let untold = Credentials::of_writer(&cluster, "shop").await;
    let old = || Subject { lineage: None, shard: Shard::WHOLE };
    let head = cluster.lsn("shop/main").await;
    for server in SERVERS.map(|name| untold.server(name)) {
        // Any other error would fail an export, where this one makes it ask for the routes.
        let read = server.read(old(), head, vec![Key::MIN], false).await.unwrap_err();
        let divergence = server.changes(old(), None, head).await.unwrap_err();
        assert!(read.is_retryable() && divergence.is_retryable(), "{read}; {divergence}");
        assert_eq!(server.routes(old()).await.unwrap().len(), 2);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_that_grows_is_split_unasked() {
    let cluster = Cluster::builder().setting("SILT_SHARD_SIZE", "4MiB").start().await;
    let (api, session) = (cluster.api().await, cluster.create_tenant("shop").await);
    cluster.create_tenant("small").await.execute("create table one as select 1").await;
    create_table(&session, 30_000).await;
    for tenant in ["small", "shop"] {
        api.upload(tenant, "main").await.unwrap();
    }
    until("it has a shard for each page server", async || shard_count(&cluster).await == 2).await;
    assert_eq!(stored_version(&cluster, "shop/main").await, 0);
    assert_eq!(api.tenant("small").await.unwrap().shards, 1);
}
