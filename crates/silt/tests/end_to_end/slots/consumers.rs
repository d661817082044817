//! Postgres's own consumers, on the branch's ordinary URL.

use silt_base::PostgresVersion;
use silt_forwarder::Options;
use silt_postgres::{Binaries, Stock};
use silt_testkit::{Cluster, Session, postgres_program, run, until};

use super::{Source, on_every_version};
use crate::forwarded::start_forwarder;

const SUM: &str = "select count(*), sum(hashtext(orders::text)) from orders";

#[tokio::test(flavor = "multi_thread")]
async fn a_stock_subscriber_ends_up_equal_through_stops_crashes_and_a_lost_host() {
    let cluster = &Cluster::builder().arguments("--compute-hosts 2").start().await;
    let source = Source::create(cluster, silt_postgres::version_under_test()).await;
    let newest = Binaries::find(*PostgresVersion::ALL.last().unwrap()).unwrap();
    let mut stock = Stock::new_in(&std::env::temp_dir(), newest).unwrap();
    assert!(
        stock.command("initdb").args(["-N", "-U", "postgres"]).output().unwrap().status.success()
    );
    stock.start(&["fsync=off", "wal_retrieve_retry_interval=100ms"]).unwrap();
    let subscriber =
        Session::connect(&format!("host={} user=postgres", stock.root().display())).await;

    source.execute("insert into orders select generate_series(1, 1000)").await;
    source.execute("create publication everything for all tables").await;
    subscriber.execute("create table orders (id int primary key)").await;
    let url = cluster.url(&source.main()).await;
    subscriber
        .execute(&format!("create subscription feed connection '{url}' publication everything"))
        .await;
    let is_copied = "select bool_and(srsubstate = 'r') from pg_subscription_rel";
    until("the table is copied", async || subscriber.value(is_copied).await == "t").await;

    for round in 1..=6 {
        let open = source.connect().await;
        open.execute(&format!("begin; insert into orders values (-{round})")).await;
        source.checkpoint().await;
        let change = format!(
            "insert into orders select {round} * 1000 + generate_series(1, 1000);
            delete from orders where id % 11 = {round}"
        );
        source.execute(&change).await;
        if round % 2 == 0 {
            open.execute("commit").await;
        }
        match round % 3 {
            0 => source.stop().await,
            1 => source.kill().await,
            _ => {
                let compute = cluster.json(&format!("compute show {}", source.main())).await;
                let host = compute["host"].as_str().unwrap();
                cluster.kill_node(host).await;
                let url = &url;
                until("it has failed over", async || Session::try_connect(url).await.is_ok()).await;
                cluster.start_node(host).await;
            }
        }
    }
    let wanted = source.connect().await.value(SUM).await;
    until("the tables are equal", async || subscriber.value(SUM).await == wanted).await;
    subscriber.execute("drop subscription feed").await;
    source.kill().await;
    assert_eq!(source.slots_of("main").await, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn pg_recvlogical_goes_on_where_it_stopped_directly_and_through_a_forwarder() {
    let cluster = &Cluster::start().await;
    on_every_version(cluster, async |source| {
        let direct = cluster.url(&source.main()).await;
        let forwarder = start_forwarder(cluster, &source.main(), Options::default()).await;
        let receive = async |url: &str, arguments: &[&str]| {
            let mut program = postgres_program("pg_recvlogical");
            run(program.args(["--no-loop", "--slot=feed", "--dbname", url]).args(arguments))
                .await
                .success()
        };
        receive(&direct, &["--create-slot"]).await;
        for (id, url) in
            [direct.clone(), forwarder.url().to_string(), direct.clone()].iter().enumerate()
        {
            let session = source.connect().await;
            session.execute(&format!("insert into orders values ({id})")).await;
            let end =
                format!("--endpos={}", session.value("select pg_current_wal_flush_lsn()").await);
            // The consumer wakes the branch.
            source.stop().await;
            let changes = receive(url, &["--start", "--file=-", &end]).await;
            let inserts = Vec::from_iter(changes.lines().filter(|line| line.contains("INSERT")));
            assert_eq!(inserts, [format!("table public.orders: INSERT: id[integer]:{id}")]);
            let is_released = "select not active from pg_replication_slots";
            let session = source.connect().await;
            until("its sender has ended", async || session.value(is_released).await == "t").await;
        }
    })
    .await;
}
