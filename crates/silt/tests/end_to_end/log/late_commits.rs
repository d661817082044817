//! Acceptors that return after a rescue bring commits that it went without.

use silt_api::NodeState;
use silt_testkit::{Cluster, eventually, until};

use super::rescue::{notes, until_state_is};
use super::survivors::{SURVIVOR, shop, write};
use super::tails::{SERVERS, assert_all_is_kept};

const AWAY: [&str; 2] = ["acceptor-1", "acceptor-2"];
const SPARES: [&str; 2] = ["acceptor-4", "acceptor-5"];

#[tokio::test(flavor = "multi_thread")]
async fn commits_on_acceptors_that_return_after_a_rescue_get_a_branch_of_their_own() {
    let cluster = shop().await;
    let off = rescue_without_a_commit(&cluster, "main", 0, &[]).await;
    assert_late_commit_returns(&cluster, "main", off).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_do_those_on_one_that_returns_to_the_survivor() {
    let cluster = shop().await;
    let off = rescue_without_a_commit(&cluster, "main", 1, &[]).await;
    assert_late_commit_returns(&cluster, "main", off).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_do_those_of_a_fork_whose_wal_the_survivor_never_had() {
    let cluster = shop().await;
    cluster.silt("branch create shop/fork").await;
    let off = rescue_without_a_commit(&cluster, "fork", 0, &[]).await;
    assert_late_commit_returns(&cluster, "fork", off).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_do_those_of_a_branch_that_was_deleted_and_undeleted_since() {
    let cluster = shop_with_spares().await;
    let off = rescue_without_a_commit(&cluster, "main", 0, &SPARES).await;
    cluster.connect("shop/main").await.execute("CREATE TABLE since ()").await;
    for verb in ["unprotect", "delete", "undelete"] {
        cluster.silt(&format!("branch {verb} shop/main")).await;
    }
    assert_late_commit_returns(&cluster, "main", off).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_do_those_of_a_branch_that_was_restored_to_before_the_rescue() {
    let cluster = shop_with_spares().await;
    let earlier = cluster.lsn("shop/main").await;
    cluster.connect("shop/main").await.execute("CREATE TABLE since ()").await;
    cluster.silt("compute stop shop/main").await;
    cluster.silt("branch upload shop/main").await;
    let off = rescue_without_a_commit(&cluster, "main", 0, &SPARES).await;
    cluster.silt(&format!("branch restore shop/main --at {earlier}")).await;
    assert_late_commit_returns(&cluster, "main", off).await;
}

/// The spares are stopped, and have no WAL.
async fn shop_with_spares() -> Cluster {
    let cluster = shop().await;
    cluster.silt("up --detach --acceptors 5").await;
    futures::future::join_all(SPARES.map(|node| cluster.shut_down(node))).await;
    cluster
}

/// Returns the acceptors that are off, and have that commit.
async fn rescue_without_a_commit(
    cluster: &Cluster,
    branch: &str,
    disks_lost: usize,
    spares: &[&str],
) -> &'static [&'static str] {
    cluster.kill_node(SURVIVOR).await;
    write(cluster, branch, "late").await;
    for node in SERVERS.into_iter().chain(AWAY) {
        cluster.kill_node(node).await;
    }
    for node in SERVERS.into_iter().chain([SURVIVOR]) {
        cluster.start_node(node).await;
    }
    for node in spares {
        cluster.start_node(node).await;
        until_state_is(cluster, node, NodeState::Up).await;
    }
    let (lost, off) = AWAY.split_at(disks_lost);
    for node in lost {
        std::fs::remove_dir_all(cluster.dir_of(node)).unwrap();
        cluster.start_node(node).await;
    }
    for node in off {
        until_state_is(cluster, node, NodeState::Down).await;
    }
    let path = format!("shop/{branch}");
    until("it is stranded", async || cluster.silt("rescue").await.contains(&path)).await;
    cluster.silt(&format!("rescue {path} --accept-loss --switched-off {}", off.join(","))).await;
    off
}

async fn assert_late_commit_returns(cluster: &Cluster, branch: &str, off: &[&str]) {
    // So that the task which waits for them has run.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    for node in off {
        cluster.start_node(node).await;
    }
    let api = cluster.api().await;
    let late = async || api.all_branches("shop", "late-").await.ok()?.pop();
    let late = eventually("they have a branch", late).await;
    write(cluster, branch, "new").await;
    assert_all_is_kept(cluster, &late.name).await;
    assert_eq!(notes(cluster, branch).await, ["old", "new"]);
}
