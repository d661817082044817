//! A run's fork is started beside its commit, and is answered and logged in to before it is confirmed.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use rustix::process::Signal;
use silt_api::{At, Branch, Client, ClientOptions, Confirmation, CreateBranch, CreateTenant};
use silt_base::ErrorKind::{Denied, Superseded, Unavailable};
use silt_testkit::{
    Builder, Cluster, PATIENCE, Session, eventually, files_under, send_signal, until,
};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::backups::{block_editions, without_witnesses};
use super::{Shop, assert_fails, steps};

const CONTROLLER: &str = "controller-1";
const EARLY_STARTS: &str = "silt_compute_early_starts_total";
const ABANDONED: &str = "silt_compute_early_starts_abandoned_total";
/// A session that the gate did not hold would have been greeted by then.
const GREETING_DUE: Duration = Duration::from_secs(1);

type Login = JoinHandle<Result<Session, String>>;

fn started(name: &str) -> CreateBranch {
    CreateBranch { start: true, ttl_seconds: Some(600), ..CreateBranch::fork(name, "main") }
}

/// Reads nodes' metrics, also while the catalog is away.
struct Monitors {
    http: reqwest::Client,
    urls: BTreeMap<String, String>,
    token: String,
}

impl Monitors {
    async fn of(cluster: &Cluster) -> Self {
        let http = reqwest::Client::builder().no_proxy().danger_accept_invalid_certs(true);
        let status = cluster.json("status").await;
        let text = |value: &serde_json::Value| value.as_str().unwrap().to_owned();
        let nodes = status["nodes"].as_array().unwrap().iter();
        let urls = nodes.map(|node| (text(&node["name"]), text(&node["monitor_url"]))).collect();
        Self { http: http.build().unwrap(), urls, token: cluster.secret("monitor.token") }
    }

    /// The sum of the series that begin with `metric`, over the nodes whose names begin with `role`.
    async fn sum(&self, role: &str, metric: &str) -> u64 {
        let mut sum = 0;
        for (_, url) in self.urls.iter().filter(|(name, _)| name.starts_with(role)) {
            let request = self.http.get(format!("{url}/metrics")).bearer_auth(self.token.trim());
            let text = request.send().await.unwrap().text().await.unwrap();
            let series = text.lines().filter(|line| line.starts_with(metric));
            sum += series
                .map(|it| it.rsplit(' ').next().unwrap().parse::<u64>().unwrap())
                .sum::<u64>();
        }
        sum
    }
}

impl Shop {
    /// A new fork, and a login to it whose backend has been started. Nothing may confirm forks.
    async fn log_in_early(&self, monitors: &Monitors) -> (Branch, Confirmation, Login) {
        let sessions = async || monitors.sum("gateway", "silt_gateway_sessions ").await;
        until("earlier sessions have gone", async || sessions().await == 0).await;
        // A login that a busy machine holds up for a second is refused instead.
        eventually("a login is in time", async || {
            let name = format!("run-{}", rand::random::<u32>());
            let (fork, confirmation) = self.api.begin_fork("shop", &started(&name)).await.unwrap();
            let url = fork.url.clone().unwrap();
            let login = tokio::spawn(async move { Session::try_connect(&url).await });
            until("it is attached", async || login.is_finished() || sessions().await == 1).await;
            sleep(GREETING_DUE).await;
            if !login.is_finished() {
                return Some((fork, confirmation, login));
            }
            assert!(login.await.unwrap().is_err(), "an unconfirmed fork has answered");
            None
        })
        .await
    }

    /// A client of each of the two controllers.
    async fn clients(&self) -> [Client; 2] {
        let urls = self.cluster.api_urls().await;
        <[&str; 2]>::from(urls.split_once(',').unwrap()).map(|url| {
            let token = Some(self.cluster.secret("operator.token"));
            let options = ClientOptions { token, retry_for: PATIENCE, ..ClientOptions::new(url) };
            Client::new(options).unwrap()
        })
    }
}

async fn steps_in_fork(api: &Client, name: &str) -> String {
    let (fork, confirmation) = api.begin_fork("shop", &started(name)).await.unwrap();
    let steps = steps(&Session::connect(&fork.url.unwrap()).await).await;
    confirmation.await.map(|()| steps).unwrap()
}

#[tokio::test]
async fn only_a_client_that_asks_gets_a_fork_before_its_confirmation() {
    let shop = Shop::start_with(without_witnesses(), CreateTenant::named("shop")).await;
    shop.write("main", 1).await;
    let (fork, confirmation) = shop.api.begin_fork("shop", &started("good")).await.unwrap();
    assert_eq!(steps(&Session::connect(&fork.url.unwrap()).await).await, "1");
    confirmation.await.unwrap();

    let (editions, api) = (block_editions(&shop.cluster), shop.api.retrying_for(Duration::ZERO));
    assert_fails(api.create_branch("shop", &started("plain")).await, Unavailable, "confirmed");
    let idle = api.begin_fork("shop", &CreateBranch::fork("idle", "main")).await;
    assert_fails(idle.map(drop), Unavailable, "confirmed");
    let (_, confirmation) = api.begin_fork("shop", &started("early")).await.unwrap();
    assert_fails(confirmation.await, Unavailable, "shop/early is not confirmed");

    // The client repeats its request, which finds the same fork.
    let (fork, confirmation) = shop.api.begin_fork("shop", &started("late")).await.unwrap();
    shop.cluster.kill_node("controller-1").await;
    std::fs::remove_file(editions).unwrap();
    shop.cluster.start_node("controller-1").await;
    confirmation.await.unwrap();
    assert_eq!(steps(&Session::connect(&fork.url.unwrap()).await).await, "1");
}

async fn hold_sessions_at_the_gate(builder: Builder) {
    let shop = Shop::start_with(builder, CreateTenant::named("shop")).await;
    let (cluster, monitors) = (&shop.cluster, Monitors::of(&shop.cluster).await);
    shop.write("main", 1).await;
    let editions = block_editions(cluster);
    let (.., login) = shop.log_in_early(&monitors).await;
    let refusal = login.await.unwrap().map(drop).unwrap_err();
    assert!(refusal.contains("not confirmed yet"), "{refusal}");

    // Only the host is left to ask for the confirmation.
    let (fork, _, login) = shop.log_in_early(&monitors).await;
    cluster.kill_node(CONTROLLER).await;
    std::fs::remove_file(editions).unwrap();
    cluster.start_node(CONTROLLER).await;
    let session = login.await.unwrap().unwrap();
    session.execute("insert into steps values (2)").await;
    drop(session);
    shop.cool(&[&fork.name]).await;
    assert_eq!(shop.steps(&fork.name).await, "1,2");
}

#[tokio::test]
async fn a_session_gets_nothing_until_some_controller_has_confirmed_its_fork() {
    hold_sessions_at_the_gate(without_witnesses()).await;
}

#[tokio::test]
#[should_panic(expected = "an unconfirmed fork has answered")]
async fn a_gate_that_stays_open_is_noticed() {
    hold_sessions_at_the_gate(without_witnesses().also_planting("unconfirmed-forks-answer")).await;
}

#[tokio::test]
async fn a_fork_that_a_restored_catalog_lacks_has_answered_nobody() {
    let shop = Shop::start_with(without_witnesses(), CreateTenant::named("shop")).await;
    let (cluster, monitors) = (&shop.cluster, Monitors::of(&shop.cluster).await);
    shop.write("main", 1).await;
    let editions = block_editions(cluster);
    let catalog = cluster.dir_of(CONTROLLER).join("catalog.redb");
    cluster.pause_node(CONTROLLER);
    std::fs::copy(&catalog, catalog.with_file_name("old")).unwrap();
    cluster.resume_node(CONTROLLER);
    let (fork, confirmation, login) = shop.log_in_early(&monitors).await;

    shop.copy_catalog("old", "catalog.redb").await;
    std::fs::remove_file(editions).unwrap();
    cluster.start_node(CONTROLLER).await;
    assert!(login.await.unwrap().is_err());
    assert_fails(confirmation.await, Superseded, "restored from a copy that lacks it");
    assert!(Session::try_connect(&fork.url.unwrap()).await.is_err());
    let has_stopped = |line: &str| line.contains("stopped") && line.contains(&fork.name);
    until("its compute has gone", async || cluster.log_of("compute-1").lines().any(has_stopped))
        .await;
}

#[tokio::test]
async fn an_old_catalog_adopts_a_fork_from_the_rows_that_its_plan_had() {
    let shop = Shop::start_with(Cluster::builder().embedded(), CreateTenant::named("shop")).await;
    let past = Some(At::Position(shop.write("main", 1).await));
    shop.write("main", 2).await;
    shop.copy_catalog("catalog.redb", "old").await;
    shop.cluster.start_node(CONTROLLER).await;
    shop.until_witnessed_by(&[]).await;
    let fork = shop.api.create_branch("shop", &CreateBranch { at: past, ..started("run") }).await;
    let fork = fork.unwrap();
    shop.write("run", 3).await;
    let records = || files_under(&shop.cluster.dir().join("objects/first-members"));
    let is_its = |path: &PathBuf| path.ends_with(fork.timeline.to_string());
    until("its record is stored", async || records().iter().any(is_its)).await;
    // The old catalog lacks this compute's lease, and would end it under the next session.
    shop.cool(&["run"]).await;

    shop.copy_catalog("old", "catalog.redb").await;
    let lost = shop.expect_refusal().await;
    let mut start = shop.cluster.command("node start controller-1");
    silt_testkit::run(start.env("SILT_LOST_CATALOG_EDITION", lost)).await.success();
    let adopted = shop.api.branch("shop", "run").await.unwrap();
    assert_eq!((adopted.id, adopted.forked_at), (fork.id, fork.forked_at));
    assert_eq!(shop.steps("run").await, "1,3");
}

/// The second controller forks from rows that the first has changed since.
async fn fork_from_stale_guesses(builder: Builder) {
    let cluster = builder.distributed().start().await;
    let shop = Shop { api: cluster.api().await.retrying_for(PATIENCE), cluster };
    let ([first, second], monitors) = (shop.clients().await, Monitors::of(&shop.cluster).await);
    first.create_tenant(&CreateTenant::named("shop")).await.unwrap();
    let token = first.create_token(&Default::default()).await.unwrap();
    let revoked = second.with_token(token.secret.as_deref());
    revoked.create_branch("shop", &CreateBranch::fork("early", "main")).await.unwrap();
    let url = first.url("shop", "main", Default::default()).await.unwrap().url;
    // So that no look-up or wake brings its guesses up to date.
    shop.cluster.pause_node("controller-2");
    first.start_compute("shop", "main", Default::default()).await.unwrap();
    Session::connect(&url).await.execute("create table steps as select 1 step").await;
    first.revoke_token(&token.id).await.unwrap();
    shop.cluster.resume_node("controller-2");
    until("it has heard all nodes again", async || {
        second.nodes().await.unwrap().iter().all(|it| it.state == silt_api::NodeState::Up)
    })
    .await;

    let refusal = revoked.begin_fork("shop", &started("denied")).await.map(drop);
    assert!(refusal.is_err(), "a fork rests on a guess");
    assert_fails(refusal, Denied, "");
    assert_eq!(steps_in_fork(&second, "late").await, "1");
    until("only one early start is left", async || {
        monitors.sum("compute", EARLY_STARTS).await == monitors.sum("compute", ABANDONED).await + 1
    })
    .await;
}

#[tokio::test]
async fn a_start_from_a_wrong_guess_is_abandoned() {
    fork_from_stale_guesses(Cluster::builder()).await;
}

#[tokio::test]
#[should_panic(expected = "a fork rests on a guess")]
async fn a_commit_that_compares_no_guess_is_noticed() {
    fork_from_stale_guesses(Cluster::builder().also_planting("forks-compare-no-guess")).await;
}

async fn lose_the_controller_during_the_commit(builder: Builder) {
    let mut shop = Shop::start_with(builder.distributed(), CreateTenant::named("shop")).await;
    let ([first, second], monitors) = (shop.clients().await, Monitors::of(&shop.cluster).await);
    shop.write("main", 1).await;
    let etcd = shop.cluster.etcd().pid();
    let traces = async || {
        let lists = monitors.sum("compute", "silt_compute_cache_changes_seconds_count").await;
        (
            lists,
            monitors.sum("compute", "silt_compute_start_seconds_count").await,
            elections(&monitors).await,
        )
    };
    // A controller that has to read anything first gets no further while etcd is paused.
    let before = eventually("a start is ahead of its commit", async || {
        let name = format!("run-{}", rand::random::<u32>());
        assert_eq!(steps_in_fork(&first, &name).await, "1");
        shop.connect("main").await.execute("update steps set step = 1").await;
        let (starts, before) = (monitors.sum("compute", EARLY_STARTS).await, traces().await);
        send_signal(etcd, Signal::STOP);
        let (api, wanted) = (first.retrying_for(Duration::ZERO), started(&format!("{name}-lost")));
        tokio::spawn(async move { api.begin_fork("shop", &wanted).await.map(drop) });
        sleep(GREETING_DUE).await;
        let is_ahead = monitors.sum("compute", EARLY_STARTS).await > starts;
        if !is_ahead {
            send_signal(etcd, Signal::CONT);
        }
        is_ahead.then_some(before)
    })
    .await;
    let abandoned = monitors.sum("compute", ABANDONED).await;
    send_signal(shop.cluster.pid_of(CONTROLLER), Signal::KILL);
    shop.cluster.etcd().kill();
    assert_eq!(traces().await, before, "it has used a cache or an acceptor without a lease");

    shop.cluster.etcd().restart();
    until("its host ends it", async || monitors.sum("compute", ABANDONED).await > abandoned).await;
    assert_eq!(traces().await, before);
    assert_eq!(steps_in_fork(&second, "next").await, "1");
}

/// The rounds of acceptors that starts have waited for.
async fn elections(monitors: &Monitors) -> u64 {
    monitors
        .sum("compute", r#"silt_operation_waits_total{operation="compute_start",on="quorum"}"#)
        .await
}

#[tokio::test]
async fn a_start_whose_controller_dies_during_the_commit_leaves_nothing() {
    lose_the_controller_during_the_commit(Cluster::builder()).await;
}

#[tokio::test]
#[should_panic(expected = "without a lease")]
async fn an_election_before_the_commit_is_noticed() {
    let builder = Cluster::builder().also_planting("planned-computes-are-elected");
    lose_the_controller_during_the_commit(builder).await;
}

#[tokio::test]
async fn an_offered_login_spares_the_look_up_and_outlasts_no_change() {
    let shop = Shop::start_with(Cluster::builder().embedded(), CreateTenant::named("shop")).await;
    let (cluster, api) = (&shop.cluster, &shop.api);
    shop.write("main", 1).await;
    let fork =
        async |name: &str| api.create_branch("shop", &started(name)).await.unwrap().url.unwrap();

    // Each follows its fork within the offer's second, unless the machine is very busy.
    let old = fork("rotated").await;
    let new = api.rotate_password("shop", "rotated").await.unwrap().url.unwrap();
    assert!(Session::try_connect(&old).await.is_err());
    assert_eq!(steps(&Session::connect(&new).await).await, "1");
    let deleted = fork("again").await;
    api.delete_branch("shop", "again").await.unwrap();
    assert!(Session::try_connect(&deleted).await.is_err());
    let again = shop.fork("again", "main", None).await.unwrap().url.unwrap();
    assert_eq!(steps(&Session::connect(&again).await).await, "1");
    let reset = fork("reset").await;
    shop.write("main", 2).await;
    api.reset_branch("shop", "reset").await.unwrap();
    assert_eq!(steps(&Session::connect(&reset).await).await, "1,2");

    until("a first login needs no controller", async || {
        let name = format!("run-{}", rand::random::<u32>());
        let url = fork(&name).await;
        until("it runs", async || api.compute("shop", &name).await.is_ok()).await;
        cluster.pause_node(CONTROLLER);
        let login = Session::try_connect(&url).await;
        cluster.resume_node(CONTROLLER);
        login.is_ok()
    })
    .await;
}

#[tokio::test]
async fn a_host_or_a_gateway_that_fails_after_the_early_answer_costs_only_time() {
    let shop = Shop::start_with(without_witnesses(), CreateTenant::named("shop")).await;
    let (cluster, monitors) = (&shop.cluster, Monitors::of(&shop.cluster).await);
    shop.write("main", 1).await;
    for victim in ["gateway-1", "compute-1"] {
        let editions = block_editions(cluster);
        let (fork, confirmation, login) = shop.log_in_early(&monitors).await;
        cluster.kill_node(victim).await;
        assert!(login.await.unwrap().is_err());
        std::fs::remove_file(&editions).unwrap();
        std::fs::rename(cluster.dir().join("catalog-editions"), editions).unwrap();
        cluster.start_node(victim).await;
        confirmation.await.unwrap();
        shop.write(&fork.name, 2).await;
        assert_eq!(shop.steps(&fork.name).await, "1,2");
    }
}

#[tokio::test]
async fn controllers_that_take_turns_guess_each_others_raises_right() {
    let shop =
        Shop::start_with(Cluster::builder().distributed(), CreateTenant::named("shop")).await;
    let (clients, monitors) = (shop.clients().await, Monitors::of(&shop.cluster).await);
    let conflicts = async || monitors.sum("controller", "silt_controller_catalog_conflicts").await;
    // Background work conflicts too, now and then.
    until("four changes in a row meet no conflict", async || {
        let before = conflicts().await;
        for api in clients.iter().cycle().take(4) {
            api.create_token(&Default::default()).await.unwrap();
        }
        conflicts().await == before
    })
    .await;
}
