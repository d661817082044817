//! A timeline that has two acceptors in one zone is shown, and is spread once that can be done.

use silt_testkit::{Cluster, run, until};

use super::ledger::Ledger;

const ZONES: [(&str, &str); 4] =
    [("acceptor-1", "a"), ("acceptor-2", "a"), ("acceptor-3", "b"), ("acceptor-4", "c")];

async fn restart_in_zone(cluster: &Cluster, (node, zone): (&str, &str)) {
    cluster.silt(&format!("node stop {node}")).await;
    run(cluster.command(&format!("node start {node}")).env("SILT_ZONE", zone)).await.success();
}

async fn until_status_warns(cluster: &Cluster, warns: bool) {
    let does = async || cluster.silt("status").await.contains("two acceptors in one zone");
    until("the status is right", async || does().await == warns).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn branches_from_before_the_zones_and_from_an_outage_come_to_survive_a_zone() {
    let cluster = Cluster::builder().arguments("--acceptors 4").start().await;
    cluster.silt("node drain acceptor-4").await;
    // Like one of an earlier release, it is in no index.
    let mut old = Ledger::create(&cluster, "old").await;
    old.write(&cluster).await;
    old.stop_compute(&cluster).await;
    for node in ZONES {
        restart_in_zone(&cluster, node).await;
    }
    cluster.kill_node("acceptor-4").await;
    cluster.silt("node resume acceptor-4").await;
    until_status_warns(&cluster, true).await;

    let api = cluster.api().await;
    until("the zone counts as down", async || {
        let nodes = api.nodes().await.unwrap();
        nodes.iter().any(|node| node.state == silt_api::NodeState::Down)
    })
    .await;
    let mut born = Ledger::create(&cluster, "born").await;
    let load = born.begin_load(&cluster).await;
    restart_in_zone(&cluster, ZONES[3]).await;
    until_status_warns(&cluster, false).await;

    cluster.kill_node("acceptor-1").await;
    cluster.kill_node("acceptor-2").await;
    load.make_progress().await;
    born.end_load(load).await;
    old.write(&cluster).await;
    old.check(&cluster).await;
    born.check(&cluster).await;
}

/// They are more than one pass takes.
#[tokio::test(flavor = "multi_thread")]
async fn many_branches_are_spread_though_the_new_zone_comes_and_goes() {
    let cluster = Cluster::builder().arguments("--acceptors 4").start().await;
    cluster.silt("node drain acceptor-4").await;
    for node in ZONES {
        restart_in_zone(&cluster, node).await;
    }
    cluster.create_tenant("shop").await.execute("CREATE TABLE marks (n int)").await;
    let branches = Vec::from_iter((0..40).map(|n| (n, format!("shop/fork-{n}"))));
    for (n, branch) in &branches {
        cluster.silt(&format!("branch create {branch} --from main")).await;
        cluster.connect(branch).await.execute(&format!("INSERT INTO marks VALUES ({n})")).await;
        cluster.silt(&format!("compute stop {branch}")).await;
    }
    cluster.kill_node("acceptor-4").await;
    cluster.silt("node resume acceptor-4").await;
    until_status_warns(&cluster, true).await;

    cluster.start_node("acceptor-4").await;
    until("a move has ended", async || cluster.log_of("controller-1").contains("moved a log"))
        .await;
    cluster.kill_node("acceptor-4").await;
    cluster.connect("shop/main").await.execute("INSERT INTO marks VALUES (0)").await;
    cluster.start_node("acceptor-4").await;
    until_status_warns(&cluster, false).await;

    cluster.kill_node("acceptor-1").await;
    cluster.kill_node("acceptor-2").await;
    for (n, branch) in &branches {
        assert_eq!(cluster.connect(branch).await.number("SELECT sum(n) FROM marks").await, *n);
    }
}
