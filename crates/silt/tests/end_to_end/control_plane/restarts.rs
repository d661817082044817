//! A node that gets SIGTERM drains before it stops. `make rolling-upgrade` does so under load.

use std::time::Duration;

use rustix::process::Signal;
use silt_api::{
    CreateBranch, CreateTenant, Driver, NodeState, PostgresUrl, ResidencyState, StartCompute,
};
use silt_testkit::{Cluster, Session, eventually, send_signal, until};
use tokio_postgres::NoTls;
use tokio_postgres::error::SqlState;

use super::Shop;
use crate::forwarded::by_hand::ByHand;
use crate::tls::drivers;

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

/// The runs that the first gateway waited for are over, but a later session is still there.
async fn drain_with_a_late_session() -> (Shop, String, tokio_postgres::Client) {
    let (shop, [url, late_url]) = forks_on_the_first_gateway().await;
    let run = Session::connect(&url).await;
    shop.terminate("gateway-1");
    let says = |words| shop.cluster.log_of("gateway-1").contains(words);
    until("it has counted its runs", async || says("waiting for runs")).await;
    let (late, connection) = tokio_postgres::connect(&late_url, NoTls).await.unwrap();
    tokio::spawn(connection);
    drop(run);
    until("those are over", async || says("waiting for the last sessions")).await;
    (shop, url, late)
}

#[tokio::test]
async fn a_draining_gateway_cancels_the_queries_of_its_last_sessions() {
    let (shop, _, late) = drain_with_a_late_session().await;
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
    drop(late);
    shop.until_stopped("gateway-1").await;
}

/// Opens sessions that overlap until one fails, and returns why.
async fn first_refusal(url: &str) -> String {
    let mut last = None;
    let connect = async || Session::try_connect(url).await.map(|it| last.replace(it)).err();
    eventually("a login fails", connect).await
}

/// After an error, drivers try no other address of the same name.
#[tokio::test]
async fn a_draining_gateway_turns_latecomers_away_only_by_closing_its_port() {
    let (shop, url, late) = drain_with_a_late_session().await;
    let refusal = first_refusal(&url).await;
    assert!(!refusal.contains("FATAL"), "{refusal}");

    let gateway = url.split(['@', '/']).nth(3).unwrap();
    let both = shop.url("run", None).await.unwrap().replace('@', &format!("@{gateway},"));
    let _elsewhere = Session::connect(&both).await;
    // Those for node-postgres and Rails name one gateway.
    for (name, driver) in [
        ("libpq", Driver::Libpq),
        ("asyncpg", Driver::Asyncpg),
        ("sqlalchemy", Driver::Sqlalchemy),
        ("sqlalchemy-asyncpg", Driver::SqlalchemyAsyncpg),
        ("jdbc", Driver::Jdbc),
    ] {
        let url = PostgresUrl::parse(&both).unwrap().for_driver(driver, None);
        assert_eq!(drivers::query(&shop.cluster, name, &url).await.success(), "42", "{name}");
    }
    late.batch_execute("select").await.unwrap();
    drop(late);
    shop.until_stopped("gateway-1").await;
}

#[tokio::test]
async fn a_forwarders_idle_login_keeps_no_gateway_open_and_begins_no_session_once_the_port_is_closed()
 {
    let (shop, url, late) = drain_with_a_late_session().await;
    let (mut early, mut overdue) = (ByHand::log_in(&url).await, ByHand::log_in(&url).await);
    let _idle = ByHand::log_in(&url).await;
    early.begin(&[("user", "app")], true).await.unwrap();
    first_refusal(&url).await;
    let refusal = overdue.begin(&[("user", "app")], true).await.unwrap_err();
    assert!(refusal.contains("57P03"), "{refusal}");
    drop(late);
    early.query("select pg_sleep(1)").await.unwrap();
    drop(early);
    shop.until_stopped("gateway-1").await;
}

/// A known issue: see the README.
#[tokio::test]
#[should_panic(expected = "the cancel is refused")]
async fn a_draining_gateway_takes_cancels_though_latecomers_keep_coming() {
    let (_shop, url, late) = drain_with_a_late_session().await;
    first_refusal(&url).await;
    late.cancel_token().cancel_query(NoTls).await.expect("the cancel is refused");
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
    let mut run = shop.cluster.command("run shop/main --direct --driver rails -- sh -c");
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
