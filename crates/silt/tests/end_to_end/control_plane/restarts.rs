//! A node that gets SIGTERM drains before it stops. `make rolling-upgrade` does so under load.

use rustix::process::Signal;
use silt_api::{CreateBranch, CreateTenant, ResidencyState, StartCompute};
use silt_testkit::{Cluster, Session, eventually, send_signal, until};

use super::Shop;

impl Shop {
    fn terminate(&self, node: &str) {
        send_signal(self.cluster.pid_of(node), Signal::TERM);
    }

    async fn until_stopped(&self, name: &str) {
        let is_stopped = async || {
            let status = self.cluster.json("status").await;
            let mut nodes = status["nodes"].as_array().unwrap().iter();
            nodes.any(|node| node["name"] == name && node["state"] == "stopped")
        };
        until("it has stopped", is_stopped).await;
    }

    async fn until_draining(&self, name: &str) {
        let words = format!("{name}: it is draining");
        until("it drains", async || self.cluster.silt("upgrade status").await.contains(&words))
            .await;
    }
}

#[tokio::test]
async fn a_host_that_is_told_to_stop_moves_its_branches_and_outlasts_its_runs() {
    let shop = Shop::start().await;
    for name in ["run", "between-steps"] {
        let fork = CreateBranch::fork(name, "main");
        shop.api.create_branch("shop", &fork).await.unwrap();
        shop.write(name, 1).await;
    }
    let (run, primary) = (shop.connect("run").await, shop.connect("main").await);
    shop.cluster.silt("up --detach --compute-hosts 2").await;
    shop.cluster.silt("upgrade wait").await;

    shop.terminate("compute-1");
    until("the first branch leaves", async || primary.try_rows("select").await.is_err()).await;
    shop.write("main", 1).await;
    let moved = shop.api.start_compute("shop", "main", StartCompute::default()).await.unwrap();
    assert_eq!(moved.host.as_str(), "compute-2");
    run.execute("insert into steps values (2)").await;
    let refusal = shop.cluster.try_silt("upgrade wait --timeout 0s").await.failure();
    assert!(refusal.contains("compute-1"), "{refusal}");

    drop(run);
    shop.until_stopped("compute-1").await;
    assert_eq!([shop.steps("run").await, shop.steps("between-steps").await], ["1,2", "1"]);
}

#[tokio::test]
async fn a_gateway_that_is_told_to_stop_outlasts_its_runs_but_not_a_first_branch() {
    let builder = Cluster::builder().setting("SILT_DRAIN_PAUSE", "200ms");
    let shop = Shop::start_with(builder, CreateTenant::named("shop")).await;
    shop.fork("run", "main", None).await.unwrap();
    let url = shop.url("run", None).await.unwrap();
    let (run, primary) = (Session::connect(&url).await, shop.connect("main").await);
    shop.cluster.silt("up --detach --gateways 2").await;
    shop.cluster.silt("upgrade wait").await;

    shop.terminate("gateway-1");
    shop.until_draining("gateway-1").await;
    run.execute("select pg_sleep(1); insert into steps values (1)").await;
    // Its URL names only this gateway.
    Session::connect(&url).await.execute("insert into steps values (2)").await;
    drop(run);
    shop.until_stopped("gateway-1").await;
    assert_eq!(shop.steps("run").await, "1,2");
    drop(primary);
}

#[tokio::test]
async fn a_page_server_that_is_told_to_stop_hands_over_a_shard_that_is_downloaded() {
    let shop = Shop::start().await;
    shop.write("main", 1).await;
    shop.api.upload("shop", "main").await.unwrap();
    let owners_copy = async || {
        let copies = shop.api.residency("shop").await.unwrap().copies;
        copies.into_iter().find(|it| it.is_owner && it.state == ResidencyState::Resident)
    };
    let former = eventually("it is resident", owners_copy).await.node;
    shop.cluster.silt("upgrade wait").await;
    shop.terminate(former.as_str());
    shop.until_stopped(former.as_str()).await;
    assert_ne!(owners_copy().await.expect("the next owner has it").node, former);
}

#[tokio::test]
async fn the_only_node_of_its_role_stops_at_once() {
    let shop = Shop::start().await;
    shop.fork("run", "main", None).await.unwrap();
    for node in ["gateway-1", "compute-1"] {
        let _run = shop.connect("run").await;
        shop.terminate(node);
        shop.until_stopped(node).await;
        shop.cluster.start_node(node).await;
        shop.cluster.silt("upgrade wait").await;
    }
}
