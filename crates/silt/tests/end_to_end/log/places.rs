//! An acceptor's disk moves between places, and each keeps the boot witness of its last run there.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;

use silt_testkit::{Cluster, run, until};
use tokio::process::Command;

use super::reboots::{start_and_commit, start_patient};

const NODE: &str = "acceptor-1";

fn place(cluster: &Cluster, name: &str) -> PathBuf {
    cluster.dir().join(name)
}

fn move_away(cluster: &Cluster) {
    fs::rename(cluster.dir_of(NODE), place(cluster, "elsewhere")).unwrap();
    symlink(place(cluster, "elsewhere"), cluster.dir_of(NODE)).unwrap();
}

fn bring_back(cluster: &Cluster, from: &str) {
    fs::remove_file(cluster.dir_of(NODE)).unwrap();
    fs::rename(place(cluster, from), cluster.dir_of(NODE)).unwrap();
}

#[tokio::test]
async fn a_copy_from_another_place_is_suspect_where_the_acceptor_ran_before() {
    let cluster = Cluster::start_embedded().await;
    cluster.silt("node stop acceptor-1").await;
    move_away(&cluster);
    cluster.start_node(NODE).await;
    cluster.kill_node(NODE).await;
    let mut copy = Command::new("cp");
    run(copy.args(["-a", "elsewhere", "copy"]).current_dir(cluster.dir())).await.success();

    let suspect_starts = || cluster.log_of(NODE).matches("nothing proves this disk").count();
    let before = suspect_starts();
    bring_back(&cluster, "copy");
    cluster.start_node(NODE).await;
    assert_eq!(suspect_starts(), before + 1);
}

#[tokio::test]
async fn a_volume_that_moves_back_in_order_beside_a_dead_acceptor_needs_no_operator() {
    let cluster = start_patient().await;
    let session = cluster.create_tenant("shop").await;
    session.execute("create table steps (step int)").await;
    cluster.kill_node("acceptor-3").await;
    let tickets_shown = || cluster.log_of(NODE).matches("has shown the ticket").count();
    for step in 1..=2 {
        cluster.silt("node stop acceptor-1").await;
        match step {
            1 => move_away(&cluster),
            _ => bring_back(&cluster, "elsewhere"),
        }
        start_and_commit(&cluster, &[NODE], &session).await;
        until("the ticket is spent", async || tickets_shown() == step).await;
    }
    cluster.silt("compute stop shop/main").await;
    assert_eq!(cluster.connect("shop/main").await.number("select count(*) from steps").await, 2);
}
