//! A replica without a majority of acceptors.

use silt_testkit::{Cluster, Session, eventually, until};

use super::{REPLICA, fresh_session};

const STALE: &str = "shop/main --replica --accept-stale";
const DOWN: [&str; 2] = ["acceptor-1", "acceptor-2"];

#[tokio::test]
async fn open_sessions_go_on_and_only_a_url_that_accepts_staleness_gets_a_new_one() {
    let cluster = Cluster::start().await;
    let writer = cluster.create_tenant("shop").await;
    writer.execute("create table t as select 1 id; create table cold as select 5 id").await;
    cluster.silt("branch create shop/asleep").await;
    cluster.connect("shop/asleep").await.execute("update t set id = 2").await;
    cluster.silt("compute stop shop/asleep").await;
    cluster.silt("branch upload shop/asleep").await;
    let (plain, fresh) = (cluster.connect(REPLICA).await, fresh_session(&cluster).await);
    let asleep = ["shop/asleep --replica", "shop/asleep --replica --accept-stale"];
    let (strict, stale) = (cluster.url(REPLICA).await, cluster.url(STALE).await);
    let asleep = [cluster.url(asleep[0]).await, cluster.url(asleep[1]).await];

    cluster.kill_node(DOWN[0]).await;
    writer.execute("update t set id = 3").await;
    assert_eq!(fresh.value("table t").await, "3");
    cluster.kill_node(DOWN[1]).await;
    let (unsaved, refusal, failure) = tokio::join!(
        writer.try_rows("update t set id = -1"),
        Session::try_connect(&strict),
        fresh.try_rows("table t"),
    );
    unsaved.unwrap_err();
    for error in [refusal.err().unwrap(), failure.unwrap_err()] {
        assert!(error.contains("no majority of acceptors"), "{error}");
    }
    assert_eq!(plain.value("select * from t, cold").await, "3|5");
    assert_eq!(Session::connect(&stale).await.value("table t").await, "3");

    let fixed = Session::connect(&asleep[1]).await;
    assert_eq!(fixed.value("table t").await, "2");
    let refusal = Session::try_connect(&asleep[0]).await.err().unwrap();
    assert!(refusal.contains("no majority of acceptors"), "{refusal}");

    for node in DOWN {
        cluster.start_node(node).await;
    }
    for (branch, url) in [("shop/main", &strict), ("shop/asleep", &asleep[0])] {
        let url_of_writer = cluster.url(branch).await;
        let writer =
            eventually("it writes", async || Session::try_connect(&url_of_writer).await.ok());
        writer.await.execute("update t set id = 4").await;
        assert_eq!(Session::connect(url).await.value("table t").await, "4");
    }
    assert_eq!(plain.value("table t").await, "4");
    until("the fixed replica has ended", async || fixed.try_rows("table t").await.is_err()).await;
}

#[tokio::test]
async fn a_new_session_finds_the_head_of_a_writer_that_has_crashed_amid_a_commit() {
    let cluster = Cluster::start().await;
    let writer = cluster.create_tenant("shop").await;
    writer.execute("create table t as select 1 id").await;
    let (_open, url) = (cluster.connect(REPLICA).await, cluster.url(REPLICA).await);
    let pid = cluster.api().await.compute("shop", "main").await.unwrap().pid;

    // The first acceptor lacks a saved commit, and then only the third has that.
    cluster.kill_node("acceptor-1").await;
    writer.execute("update t set id = 2").await;
    silt_testkit::send_signal(pid, rustix::process::Signal::KILL);
    until("the writer has gone", async || writer.try_rows("select").await.is_err()).await;
    cluster.kill_node("acceptor-2").await;
    cluster.start_node("acceptor-1").await;
    let session = eventually("it has a head", async || Session::try_connect(&url).await.ok()).await;
    assert_eq!(session.value("table t").await, "2");
}
