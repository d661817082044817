//! A node that gets SIGTERM drains before it stops. `make rolling-upgrade` does so under load.

use std::time::Duration;

use rustix::process::Signal;
use silt_api::{CreateBranch, CreateTenant, NodeState, ResidencyState, StartCompute};
use silt_testkit::{Cluster, Session, eventually, send_signal, until};
use tokio::process::Command;
use tokio_postgres::NoTls;
use tokio_postgres::error::SqlState;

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

/// A fork `run` and a fork `late`, whose URLs name only the first of two gateways.
async fn forks_on_the_first_gateway() -> (Shop, [String; 2]) {
    let builder = Cluster::builder().setting("SILT_DRAIN_PAUSE", "200ms");
    let shop = Shop::start_with(builder, CreateTenant::named("shop")).await;
    shop.connect("main").await.execute("create role web login").await;
    let fork = async |name| {
        shop.fork(name, "main", None).await.unwrap();
        shop.url(name, None).await.unwrap()
    };
    let urls = [fork("run").await, fork("late").await];
    shop.cluster.silt("up --detach --gateways 2").await;
    shop.cluster.silt("upgrade wait").await;
    (shop, urls)
}

#[tokio::test]
async fn a_draining_gateway_outlasts_a_run_that_changes_its_role() {
    let (shop, [url, _]) = forks_on_the_first_gateway().await;
    let migration = Session::connect(&url).await;
    shop.terminate("gateway-1");
    shop.until_draining("gateway-1").await;
    migration.execute("select pg_sleep(1)").await;
    let url = url.replace("//app.", "//web.");
    let test = Session::connect(&url).await;
    drop(migration);
    test.execute("select pg_sleep(1)").await;
    Session::connect(&url).await.execute("select").await;
    drop(test);
    shop.until_stopped("gateway-1").await;
}

#[tokio::test]
async fn a_gateway_that_passes_logins_on_still_cancels_the_queries_of_its_sessions() {
    let (shop, [url, late_url]) = forks_on_the_first_gateway().await;
    let run = Session::connect(&url).await;
    shop.terminate("gateway-1");
    let has_counted = async || shop.cluster.log_of("gateway-1").contains("waiting for runs");
    until("it has counted its runs", has_counted).await;
    let (late, connection) = tokio_postgres::connect(&late_url, NoTls).await.unwrap();
    tokio::spawn(connection);
    drop(run);
    // Each login that is served holds the drain for another pause.
    let refusal = eventually("logins are passed on", async || {
        tokio::time::sleep(Duration::from_secs(1)).await;
        Session::try_connect(&url).await.err()
    })
    .await;

    let cancel = async {
        loop {
            late.cancel_token().cancel_query(NoTls).await.unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let outcome = tokio::select! {
        outcome = late.batch_execute("select pg_sleep(600)") => outcome,
        never = cancel => never,
    };
    assert_eq!(outcome.unwrap_err().code(), Some(&SqlState::QUERY_CANCELED));
    assert!(refusal.contains("about to stop"), "{refusal}");

    let gateway = url.split(['@', '/']).nth(3).unwrap();
    let both = shop.url("run", None).await.unwrap().replace('@', &format!("@{gateway},"));
    let _elsewhere = Session::connect(&both).await;
    silt_testkit::run(Command::new("psql").args(["-Xc", "select", &both])).await.success();
    let asyncpg = "import asyncio, asyncpg, sys; asyncio.run(asyncpg.connect(sys.argv[1]))";
    let mut python = Command::new("/usr/bin/python3");
    silt_testkit::run(python.args(["-c", asyncpg, &both])).await.success();
    drop(late);
    shop.until_stopped("gateway-1").await;
}

#[tokio::test]
async fn a_draining_gateway_outlasts_a_run_that_knows_no_other_and_has_yet_to_connect() {
    let builder = Cluster::builder().setting("SILT_DRAIN_PAUSE", "2s").arguments("--gateways 2");
    let shop = Shop::start_with(builder, CreateTenant::named("shop")).await;
    // A gateway that is down is named second.
    shop.cluster.kill_node("gateway-2").await;
    until("it is missed", async || {
        shop.api.nodes().await.unwrap().iter().any(|it| it.state == NodeState::Down)
    })
    .await;
    let dir = shop.cluster.dir();
    let mut run = shop.cluster.command("run shop/main --driver rails -- sh -c");
    run.arg("touch building; until [ -e built ]; do sleep 0.1; done; psql -Xc select");
    let drain = async {
        until("it builds", async || dir.join("building").exists()).await;
        shop.cluster.start_node("gateway-2").await;
        shop.cluster.silt("upgrade wait").await;
        shop.terminate("gateway-1");
        shop.until_draining("gateway-1").await;
        tokio::time::sleep(Duration::from_secs(3)).await;
        std::fs::write(dir.join("built"), "").unwrap();
    };
    tokio::join!(silt_testkit::run(run.current_dir(dir)), drain).0.success();
    shop.until_stopped("gateway-1").await;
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
