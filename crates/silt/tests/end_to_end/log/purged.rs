//! An old catalog still has the timelines that the lost one purged, with members that were replaced since.

use std::fs;

use silt_testkit::{Cluster, until};

use super::undone::{accept_old_catalog, back_up};

async fn until_healed(cluster: &Cluster, node: &str) {
    let is_healed = async || cluster.try_figure(node, "timelines_on_other_disks").await == Some(0);
    until("no timeline counts on the lost disk", is_healed).await;
}

async fn replace_disk(cluster: &Cluster, node: &str) {
    cluster.kill_node(node).await;
    fs::remove_dir_all(cluster.dir_of(node)).unwrap();
    cluster.start_node(node).await;
    until_healed(cluster, node).await;
}

#[tokio::test]
async fn healing_ends_although_an_old_catalog_has_purged_branches_on_a_lost_disk() {
    let cluster = Cluster::builder().embedded().arguments("--pageservers 1").start().await;
    cluster.create_tenant("shop").await.execute("create table notes as select 'first' note").await;
    for fork in ["shop/before", "shop/after"] {
        cluster.silt(&format!("branch create {fork}")).await;
        cluster.connect(fork).await.execute("insert into notes values ('purged')").await;
    }
    back_up(&cluster).await;

    cluster.silt("up --detach").await;
    let api = cluster.api().await;
    let timeline = api.branch("shop", "before").await.unwrap().timeline.to_string();
    cluster.silt("branch delete shop/before --purge").await;
    // A reclaim deletes this after the log.
    let has_record = || {
        let objects = silt_testkit::files_under(&cluster.dir().join("objects"));
        objects.iter().any(|path| path.ends_with(&timeline))
    };
    until("it is reclaimed", async || !has_record()).await;
    replace_disk(&cluster, "acceptor-3").await;
    cluster.silt("branch delete shop/after --purge").await;
    cluster.connect("shop/main").await.execute("insert into notes values ('later')").await;
    // After this reboot it never hears the lost disk, so it is suspect wherever that is a member.
    cluster.switch_off("acceptor-2").await;
    cluster.silt("down").await;

    accept_old_catalog(&cluster).await;
    until_healed(&cluster, "acceptor-3").await;
    assert!(!cluster.silt("status").await.contains("vouch"));
    let notes = cluster.connect("shop/main").await.rows("table notes order by 1").await;
    assert_eq!(notes, ["first", "later"]);

    // Its tombstone moves on with later losses, so the branch never opens without its commits.
    for node in ["acceptor-1", "acceptor-2"] {
        replace_disk(&cluster, node).await;
    }
    let refusal = cluster.try_silt("lsn shop/before").await.failure();
    assert!(refusal.contains("the timeline has been deleted"), "{refusal}");
    cluster.silt("branch delete shop/before --purge").await;
}
