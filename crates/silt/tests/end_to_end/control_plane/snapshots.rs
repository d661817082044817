//! A cluster loses its catalog, and `silt catalog restore` brings it back.

use silt_api::CreateTenant;
use silt_testkit::{Builder, Cluster, run, until};

use super::Shop;

/// `empty_catalog` is called on the stopped cluster, and names the settings of the new catalog.
async fn lose_and_restore(
    builder: Builder,
    empty_catalog: fn(&Cluster) -> (&'static str, &'static str),
) {
    let builder = builder.setting("SILT_CATALOG_SNAPSHOT_INTERVAL", "200ms");
    let shop = Shop::start_with(builder, CreateTenant::named("shop")).await;
    let cluster = &shop.cluster;
    shop.write("main", 1).await;
    shop.fork("early", "main", None).await.unwrap();
    let newest = async || cluster.json("catalog snapshots").await[0].clone();
    let before = newest().await["edition"].as_u64();
    // The snapshot under way may have begun before the fork, so this waits for the second.
    let mut edition = before;
    for name in ["one", "two"] {
        shop.fork(name, "main", None).await.unwrap();
        until("a snapshot is taken", async || newest().await["edition"].as_u64() > edition).await;
        edition = newest().await["edition"].as_u64();
    }
    let snapshot = newest().await["name"].as_str().unwrap().to_owned();
    let is_shown = async || cluster.silt("status").await.contains("catalog is backed up as of");
    until("its age is shown", is_shown).await;
    shop.fork("late", "main", None).await.unwrap();
    shop.write("early", 2).await;

    let restore = format!("catalog restore --snapshot {snapshot}");
    let accept = format!("{restore} --accept-loss");
    assert!(cluster.try_silt(&accept).await.failure().contains("catalog"));
    cluster.silt("down").await;
    assert!(cluster.try_silt(&accept).await.failure().contains("overwrites none"));
    let (variable, value) = empty_catalog(cluster);
    let silt = async |line| run(cluster.command(line).env(variable, value)).await;
    assert!(silt("up --detach").await.failure().contains("silt catalog restore"));
    assert!(silt(&restore).await.failure().contains("--accept-loss"));
    silt(&accept).await.success();
    silt("up --detach").await.success();

    shop.write("early", 3).await;
    assert_eq!(shop.steps("early").await, "1,2,3");
    assert!(shop.api.branch("shop", "late").await.is_err());
    assert_eq!(shop.api.scrub("shop").await.unwrap().problems, [""; 0]);
}

#[tokio::test]
async fn a_lost_embedded_catalog_is_restored_and_its_branches_keep_later_commits() {
    lose_and_restore(Cluster::builder().embedded(), |cluster| {
        std::fs::remove_dir_all(cluster.dir_of("controller-1")).unwrap();
        ("SILT_LOG", "info")
    })
    .await;
}

#[tokio::test]
async fn so_is_one_on_etcd_with_its_snapshots_in_s3() {
    lose_and_restore(Cluster::builder().distributed(), |_| ("SILT_ETCD_NAMESPACE", "new/")).await;
}
