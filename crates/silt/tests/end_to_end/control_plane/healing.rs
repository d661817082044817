//! Work leaves the nodes that die, lose their disks or are drained, with no operator.

use silt_api::{CreateTenant, NodeState, StartCompute};
use silt_base::ErrorKind::Conflict;
use silt_testkit::{Cluster, Session, eventually, until};

use super::{Shop, assert_fails, steps};

impl Shop {
    async fn start_on(arguments: &str) -> Self {
        let tenant = CreateTenant { shards: Some(2), ..CreateTenant::named("shop") };
        Self::start_with(Cluster::builder().arguments(arguments), tenant).await
    }

    pub(super) async fn until_node_is(&self, name: &str, state: NodeState) {
        let is_so = |node: &silt_api::Node| node.name.as_str() == name && node.state == state;
        let what = format!("{name} is {state}");
        until(&what, async || self.api.nodes().await.unwrap().iter().any(is_so)).await;
    }

    async fn drain(&self, name: &str) {
        self.api.drain_node(name).await.unwrap();
        self.until_node_is(name, NodeState::Drained).await;
    }

    /// Leaves `idle` asleep with step 1 in its log alone.
    async fn add_idle_branch(&self) {
        self.fork("idle", "main", None).await.unwrap();
        self.write("idle", 1).await;
        self.cool(&["idle"]).await;
    }

    async fn until_moves_reach(&self, count: u64) {
        let moves = async || self.cluster.figure("controller-1", "logs_moved").await;
        until("the logs have moved", async || moves().await >= count).await;
    }
}

#[tokio::test]
async fn each_of_three_acceptors_in_turn_comes_back_empty() {
    let shop = Shop::start().await;
    shop.add_idle_branch().await;
    let writer = shop.connect("main").await;
    for round in 1..=3 {
        let node = format!("acceptor-{round}");
        shop.cluster.kill_node(&node).await;
        std::fs::remove_dir_all(shop.cluster.dir_of(&node)).unwrap();
        writer.execute(&format!("insert into steps values ({round})")).await;
        shop.cluster.start_node(&node).await;
        shop.until_moves_reach(2 * round).await;
    }
    writer.execute("insert into steps values (4)").await;
    shop.cool(&["main"]).await;
    assert_eq!(shop.steps("main").await, "1,2,3,4");
    assert_eq!(shop.steps("idle").await, "1");
}

#[tokio::test]
async fn draining_moves_a_log_under_its_writer_to_wholly_other_acceptors() {
    let shop = Shop::start_on("--acceptors 6").await;
    for node in ["acceptor-4", "acceptor-5", "acceptor-6"] {
        shop.drain(node).await;
    }
    assert_fails(shop.api.drain_node("acceptor-1").await, Conflict, "needs 3 other");
    shop.add_idle_branch().await;
    let writer = shop.connect("main").await;
    for round in 1..=3 {
        let old = format!("acceptor-{round}");
        shop.api.resume_node(&format!("acceptor-{}", round + 3)).await.unwrap();
        shop.drain(&old).await;
        shop.cluster.kill_node(&old).await;
        writer.execute(&format!("insert into steps values ({round})")).await;
    }
    shop.until_node_is("acceptor-1", NodeState::Drained).await;
    eventually("it is removed", async || shop.api.remove_node("acceptor-1").await.ok()).await;
    shop.api.evict("shop").await.unwrap();
    assert_eq!(steps(&writer).await, "1,2,3");
    shop.cool(&["main"]).await;
    assert_eq!(shop.steps("main").await, "1,2,3");
    assert_eq!(shop.steps("idle").await, "1");
}

#[tokio::test]
async fn an_acceptor_that_is_gone_for_long_is_replaced() {
    let builder = Cluster::builder().arguments("--acceptors 4").setting("SILT_GONE_AFTER", "5s");
    let shop = Shop::start_with(builder, CreateTenant::named("shop")).await;
    shop.drain("acceptor-4").await;
    shop.add_idle_branch().await;
    let moved = shop.cluster.figure("controller-1", "logs_moved").await;
    shop.api.resume_node("acceptor-4").await.unwrap();

    shop.cluster.kill_node("acceptor-1").await;
    shop.until_moves_reach(moved + 2).await;
    eventually("it holds nothing", async || shop.api.remove_node("acceptor-1").await.ok()).await;
    shop.cluster.kill_node("acceptor-2").await;
    shop.write("idle", 2).await;
    assert_eq!(shop.steps("idle").await, "1,2");
}

#[tokio::test]
async fn a_paused_page_server_loses_its_shards_and_harms_nothing_when_it_wakes() {
    let shop = Shop::start_on("").await;
    let first = shop.write("main", 1).await;
    shop.api.upload("shop", "main").await.unwrap();

    shop.cluster.pause_node("pageserver-1");
    let second = shop.write("main", 2).await;
    assert!(shop.api.upload("shop", "main").await.unwrap().lsn >= second);
    shop.api.cleanup("shop", "main").await.unwrap();
    shop.cluster.resume_node("pageserver-1");

    shop.until_node_is("pageserver-1", NodeState::Up).await;
    shop.drain("pageserver-2").await;
    shop.cluster.kill_node("pageserver-2").await;
    shop.write("main", 3).await;
    shop.api.cleanup("shop", "main").await.unwrap();
    shop.api.stop_compute("shop", "main", Default::default()).await.unwrap();
    assert_eq!(shop.steps("main").await, "1,2,3");
    assert_eq!(shop.steps_at("main", first).await, "1");
    assert_eq!(shop.api.scrub("shop").await.unwrap().problems, [""; 0]);
}

#[tokio::test]
async fn a_branch_leaves_a_compute_host_that_is_paused_killed_or_drained() {
    let builder = Cluster::builder().arguments("--compute-hosts 3").keeping_frozen_sessions();
    let tenant = CreateTenant { shards: Some(2), ..CreateTenant::named("shop") };
    let shop = Shop::start_with(builder, tenant).await;
    let host = async || {
        let compute = shop.api.start_compute("shop", "main", StartCompute::default()).await;
        compute.unwrap().host.to_string()
    };
    let url = shop.url("main", None).await.unwrap();
    let write = async |step: u32| {
        let session = eventually("it wakes", async || Session::try_connect(&url).await.ok()).await;
        session.execute(&format!("insert into steps values ({step})")).await;
    };

    let (paused, stranded) = (host().await, shop.connect("main").await);
    shop.cluster.pause_node(&paused);
    write(1).await;
    shop.cluster.resume_node(&paused);
    assert!(stranded.try_rows("insert into steps values (99)").await.is_err());

    shop.cluster.kill_node(&host().await).await;
    write(2).await;
    let drained = host().await;
    shop.drain(&drained).await;
    write(3).await;
    assert_ne!(host().await, drained);
    assert_eq!(shop.steps("main").await, "1,2,3");
}

#[tokio::test]
async fn a_page_server_that_starts_takes_awake_tenants_from_a_busy_one() {
    let shop = Shop::start().await;
    shop.cluster.kill_node("pageserver-2").await;
    shop.until_node_is("pageserver-2", NodeState::Down).await;
    shop.api.upload("shop", "main").await.unwrap();
    let mut sessions = Vec::new();
    for number in 0..12 {
        let session = shop.cluster.create_tenant(&format!("tenant-{number}")).await;
        session.execute(&format!("create table steps as select {number} step")).await;
        sessions.push(session);
    }
    // Whichever controller hears from the compute host moves them.
    let moves = async || -> u64 {
        let nodes = shop.api.nodes().await.unwrap();
        nodes.iter().filter_map(|node| node.load.get("shards_moved")).sum()
    };
    let before = moves().await;
    shop.cluster.start_node("pageserver-2").await;
    until("shards move to it", async || moves().await >= before + 2).await;
    for (number, session) in sessions.iter().enumerate() {
        shop.api.upload(&format!("tenant-{number}"), "main").await.unwrap();
        assert_eq!(steps(session).await, number.to_string());
    }
}

#[tokio::test]
async fn draining_a_host_ends_no_run() {
    let shop = Shop::start().await;
    shop.fork("run", "main", None).await.unwrap();
    let (run, primary) = (shop.connect("run").await, shop.connect("main").await);
    shop.cluster.silt("up --detach --compute-hosts 2").await;
    eventually("it drains", async || shop.api.drain_node("compute-1").await.ok()).await;
    until("the first branch leaves", async || primary.try_rows("select").await.is_err()).await;
    shop.write("main", 1).await;
    run.execute("select pg_sleep(2); insert into steps values (2)").await;
    shop.api.delete_branch("shop", "run").await.unwrap();
    shop.until_node_is("compute-1", NodeState::Drained).await;
}

#[tokio::test]
async fn a_writer_that_is_fenced_by_a_delete_or_a_takeover_does_not_count_as_discarded() {
    let shop = Shop::start().await;
    for _ in 0..5 {
        shop.fork("run", "main", None).await.unwrap();
        let session = shop.connect("run").await;
        let write = async { while session.try_rows("select txid_current()").await.is_ok() {} };
        tokio::join!(write, shop.api.delete_branch("shop", "run")).1.unwrap();
    }
    let deposed = shop.connect("main").await;
    shop.cluster.silt("compute start shop/main --takeover").await;
    until("it is fenced", async || deposed.try_rows("select txid_current()").await.is_err()).await;
    let computes = async || shop.cluster.try_figure("compute-1", "computes").await;
    until("the host has reported since", async || computes().await == Some(1)).await;
    assert!(!shop.cluster.log_of("compute-1").contains("discarded"));
    assert_eq!(shop.cluster.try_figure("compute-1", "computes_discarded").await, Some(0));
}
