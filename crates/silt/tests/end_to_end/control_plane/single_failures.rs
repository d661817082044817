//! Work gets past a node that has just frozen, long before controllers count it as down.

use std::fs;
use std::time::Duration;

use silt_api::{At, CreateBranch, CreateTenant};
use silt_base::Lsn;
use silt_testkit::{Builder, Cluster, PATIENCE, Session, run, until};
use tokio::time::timeout;

use super::Shop;
use crate::page_servers::support::until_the_log_is_trimmed;

/// Less than a client waits for one reply, so it does not repeat a request that has got none.
const RETRIES_END_AFTER: Duration = Duration::from_secs(25);

/// Two saved positions of the past. Only page servers can place the first, and acceptors hold the second.
async fn write_a_past(shop: &Shop) -> [Lsn; 2] {
    let trimmed = shop.write("main", 1).await;
    shop.write("main", 2).await;
    shop.cluster.silt("compute stop shop/main").await;
    shop.api.upload("shop", "main").await.unwrap();
    until_the_log_is_trimmed(&shop.cluster).await;
    let held = shop.write("main", 3).await;
    shop.write("main", 4).await;
    [trimmed, held]
}

/// With endless calls, this fails if the controller waits for a node that does not answer.
async fn fork_without_a_wait(shop: &Shop, name: &str, at: Lsn) {
    let wanted = CreateBranch { at: Some(At::Position(at)), ..CreateBranch::fork(name, "main") };
    shop.api.retrying_for(RETRIES_END_AFTER).create_branch("shop", &wanted).await.expect(name);
}

/// Its nodes never count as down, so whatever waits for that fails.
fn patient_cluster(arguments: &str) -> Builder {
    Cluster::builder().embedded().arguments(arguments).setting("SILT_DOWN_AFTER", "9m")
}

#[tokio::test]
async fn a_new_fork_avoids_a_host_and_a_gateway_that_have_just_frozen() {
    let cluster = patient_cluster("--compute-hosts 2 --gateways 2").start().await;
    cluster.silt("tenant create shop").await;
    let api = cluster.api().await;
    for node in ["gateway-1", "compute-1", "gateway-2", "compute-2"] {
        cluster.pause_node(node);
        let wanted = CreateBranch {
            start: true,
            ttl_seconds: Some(600),
            ..CreateBranch::fork(node, "main")
        };
        let url = api.create_branch("shop", &wanted).await.unwrap().url.unwrap();
        let ((first, _), (_, rest)) = (url.split_once(',').unwrap(), url.rsplit_once('/').unwrap());
        let only_first = format!("{first}/{}", rest.split_once('?').unwrap().0);
        let session = timeout(PATIENCE, Session::connect(&only_first)).await.expect(node);
        assert_eq!(session.number("select 7").await, 7);
        // A start returns once the controller has heard the node again.
        cluster.kill_node(node).await;
        cluster.start_node(node).await;
    }
}

#[tokio::test]
async fn a_saved_position_is_forked_and_read_past_frozen_nodes() {
    let builder = patient_cluster("").with_endless_calls();
    let shop = Shop::start_with(builder, CreateTenant::named("shop")).await;
    let (cluster, [trimmed, saved]) = (&shop.cluster, write_a_past(&shop).await);
    for node in ["pageserver-1", "pageserver-2"] {
        cluster.pause_node(node);
        fork_without_a_wait(&shop, node, saved).await;
        fork_without_a_wait(&shop, &format!("{node}-early"), trimmed).await;
        cluster.resume_node(node);
    }
    let acceptors = ["acceptor-1", "acceptor-2"];
    acceptors.iter().for_each(|node| cluster.pause_node(node));
    let reader =
        Session::connect(&cluster.silt(&format!("url shop/main --at {saved}")).await).await;
    assert_eq!(super::steps(&reader).await, "1,2,3");
    acceptors.iter().for_each(|node| cluster.resume_node(node));
}

#[tokio::test]
async fn a_fork_of_the_past_gets_past_a_new_owner_that_waits_for_object_storage() {
    let builder =
        Cluster::builder().distributed().with_endless_calls().setting("AWS_TIMEOUT", "9m");
    let mut shop = Shop::start_with(builder, CreateTenant::named("shop")).await;
    let [trimmed, saved] = write_a_past(&shop).await;
    shop.fork("before", "main", Some(saved)).await.unwrap();
    let owner = async || shop.api.residency("shop").await.unwrap().copies[0].node;
    let former = owner().await;
    shop.cluster.pause_node(former.as_str());
    until("the shard has moved", async || owner().await != former).await;
    let _hanging = shop.cluster.s3().hang();
    shop.cluster.resume_node(former.as_str());
    fork_without_a_wait(&shop, "during", saved).await;
    fork_without_a_wait(&shop, "early", trimmed).await;
}

#[tokio::test]
async fn a_start_does_not_try_a_page_server_that_its_host_misses() {
    let cluster = patient_cluster("").start().await;
    cluster.silt("tenant create shop --shards 2").await;
    cluster.pause_node("pageserver-1");
    let said = |words| cluster.log_of("compute-1").contains(words);
    until("the host misses it", async || said("the link to pageserver-1")).await;
    cluster.connect("shop/main").await.execute("analyze").await;
    assert!(!said("a page server is silent"), "a read has waited for it");
    cluster.resume_node("pageserver-1");
}

#[tokio::test]
async fn a_primary_s_session_without_tls_ends_when_its_host_freezes() {
    let cluster = Cluster::builder().embedded().arguments("--compute-hosts 2").start().await;
    let session = cluster.create_tenant("shop").await;
    let host = cluster.api().await.compute("shop", "main").await.unwrap().host;
    cluster.pause_node(host.as_str());
    timeout(PATIENCE, session.try_rows("create table t ()")).await.expect("it hung").unwrap_err();
    cluster.connect("shop/main").await.execute("create table t ()").await;
    cluster.resume_node(host.as_str());
}

#[tokio::test]
async fn a_silent_host_s_sessions_end_once_they_are_replaced_and_not_before() {
    let builder = Cluster::builder().embedded().setting("SILT_QUORUM_PATIENCE", "9m");
    let cluster = builder.start().await;
    let (session, url) = (cluster.create_tenant("shop").await, cluster.url("shop/main").await);
    session.execute("create table t (); begin; insert into t default values").await;
    cluster.pause_node("compute-1");
    // No other host could take over, so a login that fails ends nothing either.
    let mut login = std::pin::pin!(Session::try_connect(&url));
    let pause = Duration::from_secs(5);
    let _ = tokio::join!(timeout(pause, &mut login), tokio::time::sleep(pause));
    cluster.resume_node("compute-1");
    assert_eq!(
        cluster.api().await.compute("shop", "main").await.unwrap().host.as_str(),
        "compute-1"
    );
    session.execute("commit").await;

    cluster.silt("up --detach --compute-hosts 2").await;
    cluster.pause_node("compute-1");
    assert_eq!(Session::connect(&url).await.number("select count(*) from t").await, 1);
    timeout(PATIENCE, session.try_rows("select")).await.expect("it hung").unwrap_err();
    assert!(cluster.log_of("gateway-1").contains("has been replaced"));
    cluster.resume_node("compute-1");
}

#[tokio::test]
async fn a_reopened_branch_avoids_a_host_that_has_just_frozen() {
    let cluster = patient_cluster("--compute-hosts 2").with_endless_calls().start().await;
    cluster.silt("tenant create shop").await;
    cluster.silt("branch create shop/fork").await;
    let (api, url) = (cluster.api().await, cluster.url("shop/fork").await);
    Session::connect(&url).await.execute("create table t as select 7").await;
    let usual = api.compute("shop", "fork").await.unwrap().host;
    cluster.silt("compute stop shop/fork").await;
    cluster.pause_node(usual.as_str());
    let session = timeout(PATIENCE, Session::connect(&url)).await.expect("it waits for that host");
    assert_eq!(session.number("table t").await, 7);
    cluster.resume_node(usual.as_str());
}

#[tokio::test]
async fn logins_that_race_while_a_host_stalls_share_one_compute() {
    let cluster = patient_cluster("--compute-hosts 2").start().await;
    cluster.create_tenant("shop").await.execute("create unlogged table t as select 7 as n").await;
    cluster.silt("branch create shop/fork").await;
    let (api, url) = (cluster.api().await, cluster.url("shop/fork").await);
    Session::connect(&url).await.execute("update t set n = 8").await;
    let usual = api.compute("shop", "fork").await.unwrap().host;
    cluster.silt("compute stop shop/fork").await;

    cluster.pause_node(usual.as_str());
    let after = |millis| tokio::time::sleep(Duration::from_millis(millis));
    let login = async |delay| {
        after(delay).await;
        Session::connect(&url).await
    };
    let (first, second, third, ()) = tokio::join!(login(0), login(100), login(200), async {
        after(1000).await;
        cluster.resume_node(usual.as_str());
    });
    for session in [first, second, third] {
        assert_eq!(session.number("update t set n = n returning n").await, 8);
    }
}

#[tokio::test]
async fn a_failed_run_does_not_log_in_to_a_frozen_host() {
    let cluster = patient_cluster("").start().await;
    cluster.silt("tenant create shop").await;
    // The host answers until its last thread has stopped.
    let script = format!(
        "psql -Xqc '' && kill -STOP {host} || exit 1
        while grep -qs '^State:.[RS]' /proc/{host}/task/*/status; do :; done; exit 7",
        host = cluster.pid_of("compute-1")
    );
    let outcome = run(cluster.command("run shop/main -- sh -c").arg(script)).await;
    cluster.resume_node("compute-1");
    assert!(outcome.stderr.contains("the fork's host does not answer"), "{outcome:?}");
    assert_eq!(outcome.code, Some(7));
}

async fn until_reported(cluster: &Cluster, words: &str, gauge: &str) {
    until(words, async || cluster.silt("status").await.contains(words)).await;
    let status = cluster.json("status").await;
    let controller =
        status["nodes"].as_array().unwrap().iter().find(|it| it["name"] == "controller-1");
    let url = format!("{}/metrics", controller.unwrap()["monitor_url"].as_str().unwrap());
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let metrics = http.get(url).bearer_auth(cluster.secret("monitor.token")).send().await;
    let metrics = metrics.unwrap().text().await.unwrap();
    assert!(metrics.lines().any(|it| it.starts_with(gauge) && !it.ends_with(" 0")), "{metrics}");
}

#[tokio::test]
async fn a_catalog_that_refuses_writes_is_reported() {
    let mut cluster = Cluster::builder().distributed().start().await;
    cluster.etcd().fill();
    let words = "controller-1 says that writing to the catalog fails: the catalog (etcd) is \
                 unavailable: etcdserver: mvcc: database space exceeded";
    until_reported(&cluster, words, "silt_node_catalog_failing").await;
}

#[tokio::test]
async fn a_store_that_refuses_writes_is_reported_until_it_takes_them_again() {
    let cluster = Cluster::start_embedded().await;
    let session = cluster.create_tenant("shop").await;
    session.execute("create table t ()").await;
    // Permissions would not stop root. Nothing can be put under a file, or in place of a folder.
    let objects = cluster.dir().join("objects");
    let (folder, probe) = (objects.join("server-logs"), objects.join("write-probe"));
    while fs::create_dir_all(probe.join("obstacle")).is_err() {
        fs::remove_file(&probe).unwrap();
    }
    fs::remove_dir_all(&folder).ok();
    fs::write(&folder, "").unwrap();
    session.try_rows("select 1 / 0").await.unwrap_err();
    cluster.silt("compute stop shop/main").await;
    let words = "controller-1 says that writing to object storage fails";
    until_reported(&cluster, words, "silt_node_object_storage_failing").await;

    fs::remove_file(folder).unwrap();
    fs::remove_dir_all(probe).unwrap();
    until("it is forgotten", async || !cluster.silt("status").await.contains(words)).await;
}
