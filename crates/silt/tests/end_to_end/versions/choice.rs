//! How a tenant gets its version and its locale.

use silt_base::PostgresVersion::{self, V15, V17, V18};
use silt_postgres::Binaries;
use silt_testkit::{Cluster, Session, Signal, run, send_signal, until};

use super::major_of;

fn directories(versions: &[PostgresVersion]) -> String {
    let directory = |version| Binaries::find(version).unwrap().path("").display().to_string();
    Vec::from_iter(versions.iter().copied().map(directory)).join(":")
}

async fn restart_with(cluster: &Cluster, node: &str, variable: &str, value: &str) {
    cluster.kill_node(node).await;
    run(cluster.command(&format!("node start {node}")).env(variable, value)).await.success();
}

#[tokio::test]
async fn the_default_version_changes_only_when_the_operator_says_so() {
    let builder = Cluster::builder().embedded().without_setting("SILT_DEFAULT_POSTGRES");
    let cluster = builder.start().await;
    let first = major_of(&cluster.create_tenant("first").await).await;
    assert_eq!(first, 15);

    restart_with(&cluster, "controller-1", "SILT_POSTGRES_BIN", &directories(&[V18, V15])).await;
    assert_eq!(major_of(&cluster.create_tenant("second").await).await, first);
    restart_with(&cluster, "controller-1", "SILT_DEFAULT_POSTGRES", "17").await;
    assert_eq!(major_of(&cluster.create_tenant("third").await).await, 17);
    for (tenant, version) in [("second", "15"), ("third", "17")] {
        assert_eq!(
            cluster.json(&format!("tenant show {tenant}")).await["tenant"]["postgres"],
            version
        );
    }
}

#[tokio::test]
async fn a_missing_version_gets_an_error_that_names_its_package() {
    let cluster = Cluster::start_embedded().await;
    cluster.silt("tenant create shop --postgres 17").await;
    let refusal = cluster.try_silt("tenant create old --postgres 14").await.failure();
    assert!(refusal.contains("versions 15 to 18"), "{refusal}");

    let (with, without) = (directories(&[V15, V17]), directories(&[V15]));
    restart_with(&cluster, "compute-1", "SILT_POSTGRES_BIN", &without).await;
    let url = cluster.url("shop/main").await;
    let refusal = Session::try_connect(&url).await.err().unwrap();
    assert!(refusal.contains("install the package postgresql-17"), "{refusal}");
    restart_with(&cluster, "compute-1", "SILT_POSTGRES_BIN", &with).await;
    assert_eq!(major_of(&cluster.connect("shop/main").await).await, 17);

    restart_with(&cluster, "controller-1", "SILT_POSTGRES_BIN", &with).await;
    let refusal =
        cluster.try_silt("tenant create new --postgres 18 --icu-locale de").await.failure();
    assert!(refusal.contains("install the package postgresql-18"), "{refusal}");
    let report = run(cluster.command("doctor").env("SILT_POSTGRES_BIN", with)).await.stdout;
    for line in ["PostgreSQL 17 would run", "18 need the package postgresql-18"] {
        assert!(report.contains(line), "{line:?} is not in {report}");
    }
}

#[tokio::test]
async fn a_tenant_sorts_by_its_locale_in_its_forks_and_new_databases() {
    const SORTED: &str = "select * from unnest(array['Bea', 'zoe', 'Åsa', 'adam']) order by 1";
    let cluster = Cluster::start().await;
    for (tenant, options, order) in [
        ("plain", "", ["Bea", "adam", "zoe", "Åsa"]),
        ("english", "--postgres 15 --icu-locale en-US", ["adam", "Åsa", "Bea", "zoe"]),
        ("swedish", "--postgres 18 --icu-locale sv_SE", ["adam", "Bea", "zoe", "Åsa"]),
    ] {
        cluster.silt(&format!("tenant create {tenant} {options}")).await;
        cluster.silt(&format!("branch create {tenant}/fork")).await;
        let url = cluster.url(&format!("{tenant}/fork")).await;
        let session = Session::connect(&url).await;
        assert_eq!(session.rows(SORTED).await, order);
        session.execute("create database other").await;
        let other = silt_api::PostgresUrl::parse(&url).unwrap().with_database("other");
        assert_eq!(Session::connect(&other).await.rows(SORTED).await, order);
    }
    for (locale, complaint) in [("en';--", "language tag"), ("qq-US", "ICU has no locale qq-US")] {
        let create = format!("tenant create odd --postgres 15 --icu-locale {locale}");
        let refusal = cluster.try_silt(&create).await.failure();
        assert!(refusal.contains(complaint), "{refusal}");
    }
}

#[tokio::test]
async fn a_draining_host_serves_a_version_that_no_other_has_until_it_stops() {
    let cluster = Cluster::builder().embedded().arguments("--compute-hosts 2").start().await;
    cluster.silt("node drain compute-2").await;
    cluster.silt("tenant create common --postgres 15").await;
    cluster.silt("tenant create rare --postgres 17").await;
    cluster.silt("branch create common/run").await;
    cluster.silt("branch create rare/asleep").await;
    let long_run = cluster.connect("common/run").await;
    let (common, rare) = (cluster.connect("common/main").await, cluster.connect("rare/main").await);
    restart_with(&cluster, "compute-2", "SILT_POSTGRES_BIN", &directories(&[V15])).await;
    cluster.silt("node resume compute-2").await;
    cluster.silt("upgrade wait").await;

    send_signal(cluster.pid_of("compute-1"), Signal::TERM);
    until("what can move leaves", async || common.try_rows("select").await.is_err()).await;
    assert_eq!(major_of(&cluster.connect("rare/asleep").await).await, 17);
    rare.execute("create unlogged table kept as select 1").await;

    drop(long_run);
    until("the host stops", async || {
        let status = cluster.json("status").await;
        let mut nodes = status["nodes"].as_array().unwrap().iter();
        nodes.any(|node| node["name"] == "compute-1" && node["state"] == "stopped")
    })
    .await;
    cluster.start_node("compute-1").await;
    cluster.silt("upgrade wait").await;
    assert_eq!(cluster.connect("rare/main").await.number("table kept").await, 1);
    let refusal = cluster.try_silt("node drain compute-1").await.failure();
    assert!(refusal.contains("another host with PostgreSQL 17"), "{refusal}");
    cluster.silt("tenant delete rare").await;
    cluster.silt("node drain compute-1").await;
}
