//! A page server saves the last copy of a commit, and is not drained before.

use silt_testkit::{Cluster, PATIENCE, eventually, until};
use silt_wire::protocol::pages::Subject;

use super::rescue::{lose_two_disks, notes};
use super::survivors::{Insider, SURVIVOR, shop, shop_on, write};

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
