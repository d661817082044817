//! Splitting a tenant into more shards while it serves.

use std::fs;
use std::path::Path;
use std::time::Duration;

use futures::future::join_all;
use silt_api::UpdateTenant;
use silt_base::{ErrorKind, Key, Lsn, Shard};
use silt_testkit::{Cluster, Credentials, PATIENCE, until};
use silt_wire::protocol::pages::Subject;

use super::support::*;

async fn shard_count(cluster: &Cluster) -> u8 {
    cluster.api().await.tenant("shop").await.unwrap().shards
}

/// Gives up all history, and waits until no manifest is left from before the last split.
async fn until_old_shards_are_freed(cluster: &Cluster, branches: &[&str]) {
    for branch in branches {
        // A running writer keeps the history from its floor on.
        cluster.silt(&format!("compute stop shop/{branch}")).await;
    }
    let api = cluster.api().await;
    let tenant = api.tenant("shop").await.unwrap();
    let (id, present) = (tenant.id.to_string(), format!("-of-{}/", tenant.shards));
    let no_history = UpdateTenant { history_seconds: Some(0), ..Default::default() };
    api.update_tenant("shop", &no_history).await.unwrap();
    until("the old shards' objects are gone", async || {
        for branch in branches {
            api.cleanup("shop", branch).await.unwrap();
        }
        let paths = cluster.tenant_objects().into_iter().map(|it| it.display().to_string());
        // The file of an upload that was killed is no object, and is removed after an hour.
        let mut manifests = paths.filter(|it| it.contains("/manifests/") && !it.contains('#'));
        manifests.all(|path| path.contains(&present) || !path.contains(&id))
    })
    .await;
}

/// Nothing uploads by time here. That could leave enough runs for a merge, which does copy.
#[tokio::test(flavor = "multi_thread")]
async fn a_split_copies_no_layer() {
    let cluster = Cluster::builder().setting("SILT_LOG_UPLOAD_AGE", "1h").start().await;
    let (api, session) = (cluster.api().await, cluster.create_tenant("shop").await);
    create_table(&session, 60_000).await;
    session.execute("alter table notes set (autovacuum_enabled = false)").await;
    cluster.silt("branch create shop/before --from main").await;
    set_version(&session, 1).await;
    api.upload("shop", "main").await.unwrap();
    let stored = async || api.storage("shop").await.unwrap().bytes;
    let scrubbed = async || api.scrub("shop").await.unwrap().bytes;
    let before = (stored().await, scrubbed().await);

    cluster.silt("tenant split shop --shards 2").await;
    session.execute("create table other as select 1").await;
    api.upload("shop", "main").await.unwrap();
    assert!(stored().await < before.0 + before.0 / 10, "layers were copied");
    assert!(scrubbed().await.abs_diff(before.1) < before.1 / 10, "a layer counts once");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_split_keeps_sessions_branches_and_history() {
    let cluster = Cluster::builder().setting("SILT_LOG_UPLOAD_AGE", "1s").start().await;
    let api = cluster.api().await;
    let session = cluster.create_tenant("shop").await;
    // Several stripes, so that the table is on more than one shard.
    create_table(&session, 60_000).await;
    let first = cluster.lsn("shop/main").await;
    cluster.silt("branch create shop/before --from main").await;
    assert_eq!(stored_version(&cluster, "shop/before").await, 0);
    set_version(&session, 1).await;
    let second = cluster.lsn("shop/main").await;
    cluster.silt("branch create shop/held --from main").await;
    let reader = cluster.connect(&format!("shop/held --at {second}")).await;
    api.upload("shop", "main").await.unwrap();

    assert_eq!(cluster.json("tenant split shop --shards 2").await["shards"], 2);
    for refused in [0, 1, 3, 6, 32] {
        let refusal = cluster.try_silt(&format!("tenant split shop --shards {refused}")).await;
        assert!(refusal.failure().contains("it can go to 4, 8, 16"));
    }
    session.execute("create table other as select 1").await;
    api.upload("shop", "main").await.unwrap();
    // The host has the pages of the first version, and must learn from both shards what changed.
    cluster.silt("branch create shop/after --from main").await;
    assert_eq!(stored_version(&cluster, "shop/after").await, 1);

    let exported = cluster.dir().join("exported");
    let export = format!("tenant export shop/after --to {}", exported.display());
    let split = cluster.silt("tenant split shop --shards 8");
    tokio::join!(set_version(&session, 2), split, cluster.silt(&export));
    cluster.silt("tenant split shop --shards 8").await;
    let copies = api.residency("shop").await.unwrap().copies;
    let owned_by =
        |node| copies.iter().filter(|it| it.is_owner && it.node.as_str() == node).count();
    assert_eq!((shard_count(&cluster).await, SERVERS.map(owned_by)), (8, [4, 4]));
    api.upload("shop", "main").await.unwrap();
    api.evict("shop").await.unwrap();
    let past = cluster.connect(&format!("shop/main --at {first}")).await;
    assert_eq!(try_version(&past).await, Ok(0));
    assert_eq!(stored_version(&cluster, "shop/main").await, 2);

    until_old_shards_are_freed(&cluster, &["main", "before", "after"]).await;
    api.evict("shop").await.unwrap();
    assert_eq!(try_version(&reader).await, Ok(1));
    for (branch, version) in [("before", 0), ("after", 1), ("main", 2)] {
        assert_eq!(stored_version(&cluster, &format!("shop/{branch}")).await, version);
    }
    cluster.amcheck("shop/main").await;
    assert_eq!(api.scrub("shop").await.unwrap().problems, [""; 0]);
    assert_eq!(cluster.silt("audit shop").await.matches("tenant.split").count(), 2);
    cluster.silt("tenant delete shop --purge").await;
    until("nothing is left", async || cluster.tenant_objects().is_empty()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_split_survives_the_death_of_controller_and_page_servers_at_any_moment() {
    let cluster = without_host_cache().setting("SILT_LOG_UPLOAD_AGE", "1s").start().await;
    let session = cluster.create_tenant("shop").await;
    create_table(&session, 20_000).await;
    cluster.silt("branch create shop/before --from main").await;
    for (version, delay_ms) in (1..).zip([0, 30, 100, 400]) {
        let (split, victim) = (format!("tenant split shop --shards {}", 1 << version), version % 2);
        let strike = async {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            let victims = ["controller-1", SERVERS[victim as usize]];
            join_all(victims.map(|node| cluster.kill_node(node))).await;
            join_all(victims.map(|node| cluster.start_node(node))).await;
        };
        tokio::join!(set_version(&session, version), cluster.try_silt(&split), strike);
        cluster.silt(&split).await;
        assert_eq!(try_version(&session).await, Ok(version));
    }
    until_old_shards_are_freed(&cluster, &["main"]).await;
    assert_eq!(stored_version(&cluster, "shop/before").await, 0);
    assert_eq!(stored_version(&cluster, "shop/main").await, 4);
    cluster.silt("scrub").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_that_grows_splits_unasked_and_its_old_shard_is_silent_with_no_controller() {
    let builder = Cluster::builder().embedded().setting("SILT_LOG_UPLOAD_AGE", "1s");
    let builder = builder.setting("SILT_SHARD_SIZE", "4MiB").setting("SILT_INGEST_WAIT", "1s");
    let cluster = builder.start().await;
    let api = cluster.api().await;
    cluster.create_tenant("small").await.execute("create table one as select 1").await;
    // More than one segment of WAL, so that its beginning can be trimmed.
    create_table(&cluster.create_tenant("shop").await, 60_000).await;
    until("it has a shard for each page server", async || shard_count(&cluster).await == 2).await;
    until_old_shards_are_freed(&cluster, &["main"]).await;
    until_the_log_is_trimmed(&cluster).await;
    assert_eq!(stored_version(&cluster, "shop/main").await, 0);
    assert_eq!(api.tenant("small").await.unwrap().shards, 1);

    let stranger = Credentials::of_writer(&cluster, "small").await;
    let untold = Credentials::of_writer(&cluster, "shop").await;
    let (head, tenant) = (cluster.lsn("shop/main").await, untold.lineage.tenant);
    api.evict("shop").await.unwrap();
    cluster.kill_node("controller-1").await;
    let subject = |shard| Subject::new(None, 1, shard);
    for name in SERVERS {
        let read = async |shard| {
            untold.server(name).read(subject(shard), head, vec![Key::MIN], false).await
        };
        assert!(read(Shard::WHOLE).await.unwrap_err().is_retryable());
        assert_eq!(untold.server(name).last_split(tenant).await, Ok(Some(2)));
        stranger.server(name).last_split(tenant).await.unwrap_err();
        read(Shard::of(Key::MIN, 2)).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_split_begins_a_download_again_that_ended_with_a_layer_lacking() {
    let cluster = without_host_cache().start().await;
    create_table(&cluster.create_tenant("shop").await, 60_000).await;
    cluster.silt("compute stop shop/main").await;
    cluster.api().await.upload("shop", "main").await.unwrap();
    let is_layers = |folder: &&Path| folder.ends_with("layers");
    let objects = cluster.tenant_objects();
    let layers = objects.iter().filter_map(|it| it.parent()).find(is_layers).unwrap();
    let aside = cluster.dir().join("aside");
    fs::rename(layers, &aside).unwrap();

    let put_back = async {
        // By then the future owner has tried every layer.
        tokio::time::sleep(Duration::from_secs(3)).await;
        assert_eq!(shard_count(&cluster).await, 1);
        fs::rename(&aside, layers).unwrap();
    };
    tokio::join!(cluster.silt("tenant split shop --shards 2"), put_back);
    assert!(!cluster.log_of("controller-1").contains("has stopped downloading"));
    assert_eq!(stored_version(&cluster, "shop/main").await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_splits_unasked_only_while_its_storage_limit_has_room_for_that() {
    let cluster = Cluster::builder().setting("SILT_SHARD_SIZE", "4MiB").start().await;
    let (api, session) = (cluster.api().await, cluster.create_tenant("shop").await);
    cluster.silt("tenant update shop --storage-max 12MiB").await;
    session.execute("create table notes (text text)").await;
    let grow = async || {
        session
            .execute("insert into notes select md5(random()::text) from generate_series(1, 10000)")
            .await;
        api.upload("shop", "main").await.unwrap();
        shard_count(&cluster).await
    };
    until("the split is passed over", async || {
        assert_eq!(grow().await, 1);
        cluster.log_of("controller-1").contains("too near its storage limit")
    })
    .await;

    cluster.silt("tenant update shop --storage-max 1GiB").await;
    until("it has a shard for each page server", async || grow().await == 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_split_ends_an_old_shard_s_upload_that_waits_for_ingest() {
    let cluster = Cluster::builder().start().await;
    create_table(&cluster.create_tenant("shop").await, 1000).await;
    let (owner, _) = owner_and_other(&cluster, "shop").await;
    let controller = Credentials::of_controller(&cluster, "shop").await;
    let old = Subject::new(Some(controller.lineage.clone()), 1, Shard::WHOLE);
    let server = controller.server(owner).with_timeout(PATIENCE);
    let (upload, _) = tokio::join!(server.upload(old, Lsn(1 << 40)), async {
        // By then the upload has claimed the shard.
        tokio::time::sleep(Duration::from_secs(1)).await;
        cluster.silt("tenant split shop --shards 2").await
    });
    assert_eq!(upload.unwrap_err().kind(), ErrorKind::Superseded);
}
