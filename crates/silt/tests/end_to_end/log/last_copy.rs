//! A page server saves the last copy of a commit, and is not drained before.

use silt_testkit::{Cluster, PATIENCE, eventually, until};
use silt_wire::protocol::pages::Subject;

use super::rescue::{lose_two_disks, notes};
use super::survivors::{Insider, SURVIVOR, restart_page_servers, shop, shop_on, write};

async fn retire_before_the_rescue(server: &str) {
    let cluster = shop().await;
    cluster.kill_node(SURVIVOR).await;
    let (Insider(insider), head) =
        (Insider::new(&cluster).await, write(&cluster, "main", "late").await);
    let subject = Subject { lineage: Some(insider.lineage.clone()), shard: 0 };
    assert!(insider.server(server).ingest(subject, head, PATIENCE).await.unwrap() >= head);
    let other = if server == "pageserver-1" { "pageserver-2" } else { "pageserver-1" };
    lose_two_disks(&cluster).await;
    cluster.kill_node(other).await;
    cluster.start_node(other).await;
    cluster.start_node(SURVIVOR).await;

    cluster.silt(&format!("node drain {server}")).await;
    cluster.kill_node(server).await;
    eventually("it is removed", async || cluster.api().await.remove_node(server).await.ok()).await;
    cluster.silt("rescue shop/main --accept-loss").await;
    assert_eq!(notes(&cluster, "main").await, ["old", "late"]);
}

/// One of them owns the shard, and the other only reads it.
#[tokio::test(flavor = "multi_thread")]
async fn a_drained_page_server_takes_no_commit_with_it() {
    tokio::join!(
        retire_before_the_rescue("pageserver-1"),
        retire_before_the_rescue("pageserver-2")
    );
}

#[tokio::test]
async fn the_last_copy_of_a_timeline_in_use_is_uploaded_unasked() {
    let builder = Cluster::builder().arguments("--pageservers 1");
    let cluster = shop_on(builder.setting("SILT_TIMELINE_IDLE", "20s")).await;
    cluster.kill_node(SURVIVOR).await;
    let (Insider(insider), head) =
        (Insider::new(&cluster).await, write(&cluster, "main", "late").await);
    let (server, before) = (insider.server("pageserver-1"), cluster.tenant_objects());
    let is_uploaded_while_read = async || {
        let subject = Subject { lineage: Some(insider.lineage.clone()), shard: 0 };
        assert!(server.ingest(subject, head, PATIENCE).await.unwrap() >= head);
        // An upload ends by deleting the manifest before.
        before.iter().any(|path| path.parent().unwrap().ends_with("manifests") && !path.exists())
    };
    assert!(!is_uploaded_while_read().await);
    tokio::join!(lose_two_disks(&cluster), until("it is uploaded", is_uploaded_while_read));

    cluster.kill_node("pageserver-1").await;
    cluster.start_node("pageserver-1").await;
    cluster.start_node(SURVIVOR).await;
    cluster.silt("rescue shop/main --accept-loss").await;
    assert_eq!(notes(&cluster, "main").await, ["old", "late"]);
}

#[tokio::test]
async fn a_rescue_keeps_what_only_a_shard_from_before_a_split_has_ingested() {
    let cluster = shop().await;
    cluster.silt("tenant split shop --shards 2").await;
    let api = cluster.api().await;
    // The split's last step would have the new shards upload the commit.
    until("the split has ended", async || {
        cluster.log_of("controller-1").contains("finished a split")
    })
    .await;
    cluster.kill_node(SURVIVOR).await;
    let (Insider(insider), head) =
        (Insider::new(&cluster).await, write(&cluster, "main", "late").await);
    restart_page_servers(&cluster).await;
    let old = Subject { lineage: Some(insider.lineage.clone()), shard: 0 };
    assert!(insider.server("pageserver-1").ingest(old, head, PATIENCE).await.unwrap() >= head);
    lose_two_disks(&cluster).await;
    cluster.start_node(SURVIVOR).await;

    let refusal = api.split_tenant("shop", 4).await.unwrap_err();
    assert!(refusal.to_string().contains("see `silt rescue`"), "{refusal}");
    cluster.silt("rescue shop/main --accept-loss").await;
    assert_eq!(notes(&cluster, "main").await, ["old", "late"]);
    cluster.silt("node drain pageserver-1").await;
    cluster.silt("tenant split shop --shards 4").await;
    assert_eq!(notes(&cluster, "main").await, ["old", "late"]);
}
