//! Nodes that send heartbeats, but cannot do their work.

use std::fs;

use rustix::process::Signal;
use silt_api::{CreateTenant, NodeState, StartCompute};
use silt_testkit::{Cluster, Session, run, send_signal, until};
use tokio::process::Command;

use super::Shop;

/// No node listens here, so one that advertises it is heard by controllers and reached by nobody.
const NOWHERE: &str = "127.255.255.254";

impl Shop {
    async fn problem_of(&self, name: &str) -> String {
        let nodes = self.api.nodes().await.unwrap();
        nodes
            .into_iter()
            .find(|node| node.name.as_str() == name)
            .unwrap()
            .problem
            .unwrap_or_default()
    }

    async fn answers_health(&self, name: &str) -> bool {
        let status = self.cluster.json("status").await;
        let node = status["nodes"].as_array().unwrap().iter().find(|node| node["name"] == name);
        let url = format!("{}/health", node.unwrap()["monitor_url"].as_str().unwrap());
        run(Command::new("curl").args(["--fail", "--silent", "--noproxy", "*", &url])).await.code
            == Some(0)
    }
}

/// Makes a node's probe of its disk hang until this is dropped. Really freezing a disk takes root.
struct HungProbe(std::path::PathBuf);

impl HungProbe {
    async fn of(cluster: &Cluster, node: &str) -> Self {
        let (pipe, probe) = (cluster.dir().join("pipe"), cluster.dir_of(node).join("health-probe"));
        run(Command::new("mkfifo").arg(&pipe)).await.success();
        fs::rename(pipe, &probe).unwrap();
        Self(probe)
    }
}

impl Drop for HungProbe {
    fn drop(&mut self) {
        let _both_ends = fs::File::options().read(true).write(true).open(&self.0).unwrap();
        fs::remove_file(&self.0).unwrap();
    }
}

#[tokio::test]
async fn an_acceptor_whose_disk_hangs_is_reported_once_replaced_and_let_back_in() {
    let builder = Cluster::builder().embedded().setting("SILT_GONE_AFTER", "4s");
    let shop = Shop::start_with(builder, CreateTenant::named("shop")).await;
    shop.write("main", 1).await;
    shop.cluster.silt("up --detach --acceptors 4").await;
    let hung = HungProbe::of(&shop.cluster, "acceptor-1").await;
    until("its WAL moves", async || shop.cluster.figure("controller-1", "logs_moved").await > 0)
        .await;
    assert_eq!(shop.problem_of("acceptor-1").await, "its disk hangs or is slow");
    assert!(!shop.answers_health("acceptor-1").await && shop.answers_health("acceptor-4").await);
    assert!(shop.cluster.silt("status").await.contains("acceptor-1 is unhealthy"));

    drop(hung);
    shop.until_node_is("acceptor-1", NodeState::Up).await;
    let log = shop.cluster.log_of("controller-1");
    let about_it = log.lines().filter(|line| line.contains("node=acceptor-1"));
    assert_eq!(about_it.filter(|line| line.contains("severity=Broken")).count(), 1, "{log}");
    assert_eq!(shop.steps("main").await, "1");
}

#[tokio::test]
async fn a_host_whose_disk_hangs_loses_its_sessions_and_its_branch_moves() {
    let builder = Cluster::builder().arguments("--compute-hosts 2");
    let shop = Shop::start_with(builder, CreateTenant::named("shop")).await;
    let host = async || {
        let compute = shop.api.start_compute("shop", "main", StartCompute::default()).await;
        compute.unwrap().host.to_string()
    };
    let (sick, session) = (host().await, shop.connect("main").await);
    session.execute("create unlogged table jobs as select 7").await;
    let _hung = HungProbe::of(&shop.cluster, &sick).await;
    until("the session ends", async || session.try_rows("select").await.is_err()).await;
    shop.write("main", 1).await;
    assert_ne!(host().await, sick);
    assert_eq!(shop.connect("main").await.rows("table jobs").await, ["7"]);
}

#[tokio::test]
async fn a_branch_whose_compute_ends_on_a_host_that_only_gateways_reach_wakes_on_another() {
    // One late heartbeat of the gateway makes the host count as lost, and so hides a fault.
    for _ in 0..3 {
        end_a_compute_on_a_host_that_only_gateways_reach().await;
    }
}

async fn end_a_compute_on_a_host_that_only_gateways_reach() {
    let shop = Shop::start_with(Cluster::builder().embedded(), CreateTenant::named("shop")).await;
    let (cluster, dir) = (&shop.cluster, shop.cluster.dir());
    build_cut(dir).await;
    let port_file = |node: &str| dir.join(format!("{node}.cut"));
    let restart = async |node: &str| {
        cluster.kill_node(node).await;
        let mut start = cluster.command(&format!("node start {node}"));
        start.env("LD_PRELOAD", dir.join("cut.so")).env("CUT_PORT_FILE", port_file(node));
        run(&mut start).await.success();
    };
    restart("compute-1").await;
    shop.write("main", 1).await;
    let (url, _keeps_it_awake) = (cluster.url("shop/main").await, shop.connect("main").await);
    let postgres = shop.api.compute("shop", "main").await.unwrap().pid;
    cluster.silt("up --detach --compute-hosts 2").await;

    let nodes = shop.api.nodes().await.unwrap();
    for (from, to) in [("compute-1", "controller-1"), ("controller-1", "compute-1")] {
        let address = &nodes.iter().find(|node| node.name.as_str() == to).unwrap().address;
        fs::write(port_file(from), address.rsplit(':').next().unwrap()).unwrap();
    }
    // This closes the connections that were open.
    restart("controller-1").await;
    shop.until_node_is("gateway-1", NodeState::Up).await;
    shop.until_node_is("compute-2", NodeState::Up).await;
    send_signal(postgres, Signal::KILL);
    until("it has ended", async || cluster.log_of("compute-1").contains("discarded")).await;
    // A controller tries for 15 s, which is longer than it takes to find a host down.
    let woken = Session::try_connect(&url).await.map(drop);
    if woken.is_err() {
        cluster.kill_node("compute-1").await;
        let wakes = async || Session::try_connect(&url).await.is_ok();
        until("it wakes once that host is off", wakes).await;
    }
    assert!(woken.is_ok(), "the branch does not wake: {woken:?}");
}

#[tokio::test]
async fn a_host_that_only_fails_pings_for_a_few_seconds_keeps_its_sessions() {
    let shop = Shop::start_with(Cluster::builder().embedded(), CreateTenant::named("shop")).await;
    let (cluster, dir) = (&shop.cluster, shop.cluster.dir());
    let session = shop.connect("main").await;
    cluster.silt("up --detach --compute-hosts 2 --gateways 3").await;
    build_cut(dir).await;
    let nodes = shop.api.nodes().await.unwrap();
    let address = &nodes.iter().find(|node| node.name.as_str() == "compute-1").unwrap().address;
    fs::write(dir.join("port"), address.rsplit(':').next().unwrap()).unwrap();
    for gateway in ["gateway-2", "gateway-3"] {
        cluster.kill_node(gateway).await;
        let mut start = cluster.command(&format!("node start {gateway}"));
        start.env("LD_PRELOAD", dir.join("cut.so")).env("CUT_PORT_FILE", dir.join("port"));
        run(&mut start).await.success();
    }
    let is_broken =
        |line: &str| line.contains("node=compute-1") && line.contains("severity=Broken");
    until("it counts as broken", async || cluster.log_of("controller-1").lines().any(is_broken))
        .await;
    fs::remove_file(dir.join("port")).unwrap();
    shop.until_node_is("compute-1", NodeState::Up).await;
    assert_eq!(session.number("select 1").await, 1);
}

/// Makes `cut.so`, with which a node cannot connect to the port that a file names.
async fn build_cut(dir: &std::path::Path) {
    fs::write(dir.join("cut.c"), include_str!("cut.c")).unwrap();
    let options = ["-shared", "-fPIC", "cut.c", "-o", "cut.so"];
    run(Command::new("cc").current_dir(dir).args(options)).await.success();
}

#[tokio::test]
async fn a_page_server_that_nobody_reaches_loses_its_shards() {
    let tenant = CreateTenant { shards: Some(2), ..CreateTenant::named("shop") };
    let shop = Shop::start_with(Cluster::builder().embedded(), tenant).await;
    shop.cluster.kill_node("pageserver-1").await;
    let mut start = shop.cluster.command("node start pageserver-1");
    run(start.env("SILT_ADVERTISE", NOWHERE)).await.success();
    shop.until_node_is("pageserver-1", NodeState::Unhealthy).await;
    assert!(shop.problem_of("pageserver-1").await.contains("cannot reach it"));
    let head = shop.write("main", 1).await;
    assert!(shop.api.upload("shop", "main").await.unwrap().lsn >= head);
}

#[tokio::test]
async fn a_node_with_the_wrong_object_storage_stops_and_says_so() {
    let (cluster, other) = tokio::join!(Cluster::start_embedded(), Cluster::start_embedded());
    let [typo, foreign] = [cluster.dir().join("typo"), other.dir().join("objects")];
    for (node, location, complaint) in [
        ("acceptor-1", typo.to_str().unwrap(), "it holds no cluster"),
        ("pageserver-1", foreign.to_str().unwrap(), "it belongs to another cluster"),
        ("acceptor-2", "s3://bucket", "the S3 endpoint http://127.0.0.1:1 is plain HTTP"),
    ] {
        cluster.kill_node(node).await;
        let role = node.split('-').next().unwrap();
        let mut serve = cluster.command(&format!("serve {role} --name {node} --plaintext"));
        serve
            .arg("--dir")
            .arg(cluster.dir_of(node))
            .arg("--secrets")
            .arg(cluster.dir().join("secrets"));
        let nodes = cluster.api().await.nodes().await.unwrap();
        let controller = nodes.iter().find(|node| node.name.as_str() == "controller-1").unwrap();
        serve.args(["--controllers", &controller.address, "--object-store", location]);
        serve.env("AWS_ENDPOINT", "http://127.0.0.1:1").env_remove("AWS_ALLOW_HTTP");
        let outcome = run(serve.kill_on_drop(true)).await;
        assert!(outcome.code != Some(0) && outcome.stderr.contains(complaint), "{outcome:?}");
    }
}
