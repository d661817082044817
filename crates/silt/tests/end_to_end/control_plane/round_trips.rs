//! The short way from a fork to its first statement, and the checks that it must not skip.

use silt_api::{Client, ClientOptions, CreateBranch, CreateTenant};
use silt_base::ErrorKind;
use silt_testkit::{Cluster, Session, postgres_program, run, until};

fn started(name: &str) -> CreateBranch {
    CreateBranch { start: true, ..CreateBranch::fork(name, "main") }
}

/// The sum over all nodes of each of these metrics.
pub(crate) async fn counts<const COUNT: usize>(
    cluster: &Cluster,
    names: [&str; COUNT],
) -> [u64; COUNT] {
    let http = reqwest::Client::builder().no_proxy().danger_accept_invalid_certs(true);
    let (http, mut all) = (http.build().unwrap(), String::new());
    for node in cluster.json("status").await["nodes"].as_array().unwrap() {
        let request = http.get(format!("{}/metrics", node["monitor_url"].as_str().unwrap()));
        let reply = request.bearer_auth(cluster.secret("monitor.token").trim()).send().await;
        all += &reply.unwrap().text().await.unwrap();
    }
    names.map(|name| {
        let values = all.lines().filter_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
        let values = Vec::from_iter(values.map(|value| value.parse::<u64>().unwrap()));
        assert!(!values.is_empty(), "no node has {name}");
        values.into_iter().sum()
    })
}

#[tokio::test]
async fn a_started_fork_is_reached_with_no_wake_and_no_handshake_between_nodes() {
    let cluster = Cluster::builder().arguments("--tls").start().await;
    let api = cluster.api().await;
    let psql = async |url: &str, sql: &str| {
        run(postgres_program("psql").args(["-XAtc", sql, url])).await.success()
    };
    cluster.silt("tenant create shop").await;
    psql(&cluster.url("shop/main").await, "CREATE TABLE t AS SELECT 7").await;

    let url = cluster.silt("branch create shop/unused --start").await;
    until("it runs with no client", async || api.compute("shop", "unused").await.is_ok()).await;
    assert_eq!(psql(&url, "TABLE t").await, "7");

    // Spares are opened in the background, so the first runs may find none.
    let names = ["silt_spare_connections_missed_total", "silt_controller_wake_seconds_count"];
    until("a run waits for neither", async || {
        let (before, name) =
            (counts(&cluster, names).await, format!("pr-{}", rand::random::<u32>()));
        let fork = api.create_branch("shop", &started(&name)).await.unwrap();
        until("it runs", async || api.compute("shop", &name).await.is_ok()).await;
        assert_eq!(psql(&fork.url.unwrap(), "TABLE t").await, "7");
        api.delete_branch("shop", &name).await.unwrap();
        counts(&cluster, names).await == before
    })
    .await;
    assert_eq!(counts(&cluster, ["silt_gateway_sessions_relayed_twice_total"]).await, [0]);
}

#[tokio::test]
async fn a_controller_that_did_not_make_a_started_fork_needs_no_wake_for_it_either() {
    let cluster = Cluster::builder().embedded().start().await;
    let api = cluster.api().await;
    let witnesses = async || cluster.figure("controller-1", "catalog_witnesses").await;
    until("it has witnesses", async || witnesses().await == 3).await;
    cluster.create_tenant("shop").await.execute("CREATE TABLE t AS SELECT 7").await;
    // So the catalog does not learn of the announcement, as it would not have for a prompt login.
    super::backups::block_folder(&cluster, "first-members");
    let url = api.create_branch("shop", &started("new")).await.unwrap().url.unwrap();
    Session::connect(&url).await;

    cluster.kill_node("controller-1").await;
    cluster.start_node("controller-1").await;
    // Or it would fall back on the compute that it remembers.
    cluster.kill_node("gateway-1").await;
    cluster.start_node("gateway-1").await;
    until("it knows the host", async || api.compute("shop", "new").await.is_ok()).await;
    assert_eq!(Session::connect(&url).await.value("TABLE t").await, "7");
    assert_eq!(counts(&cluster, ["silt_controller_wake_seconds_count"]).await, [0]);
}

#[tokio::test]
async fn a_controller_acts_on_nothing_that_another_has_changed_since_it_last_looked() {
    let cluster = Cluster::builder().distributed().start().await;
    let (urls, operator) = (cluster.api_urls().await, cluster.secret("operator.token"));
    let client = |url| {
        Client::new(ClientOptions { token: Some(operator.clone()), ..ClientOptions::new(url) })
    };
    let (first, second) = urls.split_once(',').unwrap();
    let (first, second) = (client(first).unwrap(), client(second).unwrap());
    let value_in_fork = async |api: &Client, name: &str| {
        let url = api.create_branch("shop", &started(name)).await.unwrap().url.unwrap();
        Session::connect(&url).await.value("TABLE t").await
    };

    // A timeline without acceptors counts as empty, so a stale row of it would lose the commit.
    first.create_tenant(&CreateTenant::named("shop")).await.unwrap();
    for (api, name) in [(&first, "a"), (&second, "b")] {
        api.create_branch("shop", &CreateBranch::fork(name, "main")).await.unwrap();
    }
    cluster.connect("shop/main").await.execute("CREATE TABLE t AS SELECT 1").await;
    assert_eq!(value_in_fork(&first, "c").await, "1");
    assert_eq!(value_in_fork(&second, "d").await, "1");
    let taken = second.create_branch("shop", &started("c")).await;
    assert_eq!(taken.unwrap_err().kind(), ErrorKind::Conflict);

    for action in ["create", "delete", "url", "authority"] {
        let made = cluster.json("token create --tenant shop").await;
        let tenant = second.with_token(made["secret"].as_str());
        let name = format!("by-token-{action}");
        tenant.create_branch("shop", &CreateBranch::fork(&name, "main")).await.unwrap();
        first.revoke_token(made["id"].as_str().unwrap()).await.unwrap();
        let outcome = match action {
            "delete" => tenant.delete_branch("shop", &name).await,
            "url" => tenant.url("shop", &name, Default::default()).await.map(drop),
            "authority" => tenant.authority("shop").await.map(drop),
            _ => tenant.create_branch("shop", &started("late")).await.map(drop),
        };
        assert_eq!(outcome.unwrap_err().kind(), ErrorKind::Denied);
        first.branch("shop", &name).await.unwrap();
        first.branch("shop", "late").await.unwrap_err();
    }

    let old = cluster.url("shop/c").await;
    for api in [&first, &second] {
        let url = cluster.url("shop/c").await;
        Session::connect(&url).await;
        let new = api.rotate_password("shop", "c").await.unwrap().url.unwrap();
        assert!(Session::try_connect(&url).await.is_err() && url != new);
        assert_eq!(Session::connect(&new).await.value("TABLE t").await, "1");
    }
    assert!(Session::try_connect(&old).await.is_err());

    cluster.silt("tenant delete shop --purge").await;
    until("the name is free", async || {
        first.create_tenant(&CreateTenant::named("shop")).await.is_ok()
    })
    .await;
    cluster.connect("shop/main").await.execute("CREATE TABLE t AS SELECT 2").await;
    assert_eq!(value_in_fork(&second, "e").await, "2");
}

#[tokio::test]
async fn a_change_that_witnesses_confirm_takes_one_raise() {
    let cluster = Cluster::builder().embedded().start().await;
    let api = cluster.api().await;
    let witnesses = async || cluster.figure("controller-1", "catalog_witnesses").await;
    until("it has witnesses", async || witnesses().await == 3).await;

    // Background work raises too, now and then.
    let raises = async || counts(&cluster, ["silt_controller_catalog_raises_total"]).await[0];
    until("ten changes in a row take a raise each", async || {
        let before = raises().await;
        for changes in 1..=10 {
            api.create_token(&Default::default()).await.unwrap();
            if raises().await != before + changes {
                return false;
            }
        }
        true
    })
    .await;
}

#[tokio::test]
async fn a_fork_that_goes_to_sleep_is_ingested_before_it_is_woken() {
    let cluster = Cluster::builder().embedded().setting("SILT_LOG_UPLOAD_AGE", "1h").start().await;
    cluster.silt("tenant create shop").await;
    cluster.silt("branch create shop/idle").await;
    cluster.connect("shop/idle").await.execute("CREATE TABLE t AS SELECT 7").await;
    let ingested = async || counts(&cluster, ["silt_pageserver_ingested_bytes_total"]).await[0];
    assert_eq!(ingested().await, 0);

    cluster.silt("compute stop shop/idle").await;
    until("its WAL is ingested", async || ingested().await > 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_marks_of_a_controller_that_dies_are_cleared_by_another() {
    let mut cluster = Cluster::builder().distributed().start().await;
    for controller in ["controller-1", "controller-2"] {
        let witnesses = async || cluster.try_figure(controller, "catalog_witnesses").await;
        until("it has witnesses", async || witnesses().await == Some(3)).await;
    }
    let has_marks = |cluster: &mut Cluster| {
        cluster.etcd().control(&["get", "", "--prefix", "--keys-only"]).contains("unconfirmed/")
    };
    let (urls, token) = (cluster.api_urls().await, Some(cluster.secret("operator.token")));
    let options = ClientOptions::new(urls.split_once(',').unwrap().0);
    let first = Client::new(ClientOptions { token, ..options }).unwrap();
    let changes = tokio::spawn(async move {
        loop {
            first.create_token(&Default::default()).await.unwrap();
        }
    });
    until("it is caught between a change and the clearing of its mark", async || {
        cluster.resume_node("controller-1");
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        cluster.pause_node("controller-1");
        has_marks(&mut cluster)
    })
    .await;
    changes.abort();
    cluster.kill_node("controller-1").await;
    until("they are cleared", async || !has_marks(&mut cluster)).await;
}
