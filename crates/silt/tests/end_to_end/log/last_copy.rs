//! A page server is not drained while it has the last copy of a commit.

use silt_testkit::{PATIENCE, eventually};
use silt_wire::protocol::pages::Subject;

use super::rescue::{lose_two_disks, notes};
use super::survivors::{Insider, SURVIVOR, shop, write};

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
