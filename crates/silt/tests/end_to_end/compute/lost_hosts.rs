//! A host that freezes, and is done without, keeps no client out.

use std::process::Stdio;
use std::time::Duration;

use silt_api::{CreateBranch, NodeState};
use silt_testkit::{Cluster, Session, eventually};
use tokio::time::sleep;

use super::compute_of;

#[tokio::test]
async fn a_host_that_thaws_does_not_take_its_name_back_from_its_successor() {
    let cluster = Cluster::start_embedded().await;
    cluster.silt("tenant create shop").await;
    let api = cluster.api().await;
    let address_if_up = async |name: &str| {
        let node = api.nodes().await.unwrap().into_iter().find(|it| it.name.as_str() == name)?;
        (node.state == NodeState::Up).then_some(node.address)
    };
    let old = eventually("it is up", async || address_if_up("compute-1").await).await;
    let controller = eventually("it is up", async || address_if_up("controller-1").await).await;
    cluster.pause_node("compute-1");
    let mut serve = cluster.command("serve compute --name compute-1 --plaintext");
    serve.args(["--listen", "127.0.0.1:0", "--controllers", &controller]);
    for (option, name) in [("--dir", "successor"), ("--secrets", "secrets")] {
        serve.arg(option).arg(cluster.dir().join(name));
    }
    serve.env("SILT_OBJECT_STORE", cluster.dir().join("objects")).stderr(Stdio::null());
    let mut successor = serve.stdout(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    let has_joined = async || address_if_up("compute-1").await.filter(|it| *it != old);
    eventually("the successor joins", has_joined).await;
    cluster.connect("shop/main").await.execute("create table t as select 7").await;

    cluster.resume_node("compute-1");
    for _ in 0..100 {
        assert_ne!(address_if_up("compute-1").await.as_ref(), Some(&old));
        sleep(Duration::from_millis(20)).await;
    }
    assert_eq!(cluster.connect("shop/main").await.number("table t").await, 7);

    successor.kill().await.unwrap();
    let is_back = async || address_if_up("compute-1").await.filter(|it| *it == old);
    eventually("the old one is let back in", is_back).await;
    assert_eq!(cluster.connect("shop/main").await.number("table t").await, 7);
}

#[tokio::test]
async fn a_run_whose_host_is_lost_as_its_fork_is_made_starts_on_another() {
    let cluster = Cluster::builder().arguments("--compute-hosts 2").start().await;
    cluster.silt("tenant create shop").await;
    let fork = CreateBranch::fork("run", "main");
    let wanted = CreateBranch { start: true, ttl_seconds: Some(600), ..fork };
    let url = cluster.api().await.create_branch("shop", &wanted).await.unwrap().url.unwrap();
    // Its ping may have been late, and then nothing has started it yet.
    drop(Session::connect(&url).await);
    let host = compute_of(&cluster, "run").await.unwrap().host;
    cluster.pause_node(host.as_str());
    assert_eq!(Session::connect(&url).await.number("select 7").await, 7);
    assert_ne!(compute_of(&cluster, "run").await.unwrap().host, host);
}
