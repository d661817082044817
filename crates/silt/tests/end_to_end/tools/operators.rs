//! What an operator sees: the console, the metrics and the alerts built on them.

use silt_api::CreateBranch;
use silt_testkit::{Cluster, Session, repository_file, run};
use tokio::process::Command;

#[tokio::test]
async fn the_console_finds_a_tenant_forks_a_moment_and_shows_the_nodes() {
    let cluster = Cluster::start().await;
    cluster.silt("tenant create other").await;
    let session = cluster.create_tenant("shop").await;
    session.execute("create table notes as select 'early' as note").await;
    let early = cluster.lsn("shop/main").await;
    let api = cluster.api().await;
    for number in 0..100 {
        session.execute("update notes set note = 'late'").await;
        api.create_branch("shop", &CreateBranch::fork(format!("pr-{number}"), "main"))
            .await
            .unwrap();
    }

    drop(session);
    let figure = async |name| cluster.try_figure("compute-1", name).await;
    let is_idle = async || figure("computes").await == Some(1) && figure("load").await == Some(0);
    silt_testkit::until("the compute counts as idle", is_idle).await;

    let mut browser = Command::new("/usr/bin/python3");
    browser.arg(repository_file("crates/silt/tests/end_to_end/tools/console.py"));
    browser
        .env("SILT_URL", cluster.api_url().await)
        .env("SILT_TOKEN", cluster.secret("operator.token"));
    let url = run(browser.env("FORK_AT", early.to_string())).await.success();
    assert_eq!(Session::connect(&url).await.value("select note from notes").await, "early");

    let moment = async |branch| api.branch("shop", branch).await.unwrap().moment;
    assert!(moment("main").await <= moment("from-console").await);
}

async fn get(url: &str, token: &str) -> Option<String> {
    let header = format!("Authorization: Bearer {token}");
    let reply =
        run(Command::new("curl").args(["--fail", "--silent", "--header", &header, url])).await;
    (reply.code == Some(0)).then_some(reply.stdout)
}

#[tokio::test]
async fn every_node_serves_the_metrics_that_the_alerts_use() {
    let cluster = Cluster::start().await;
    cluster.create_tenant("shop").await.execute("create table notes (note text)").await;
    let names_in = |text: &str| -> Vec<String> {
        let words = text.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
        words.filter(|word| word.starts_with("silt_")).map(String::from).collect()
    };
    let wanted = names_in(&std::fs::read_to_string(repository_file("deploy/alerts.yml")).unwrap());
    let status = cluster.json("status").await;
    let urls: Vec<_> = status["nodes"]
        .as_array()
        .unwrap()
        .iter()
        .map(|node| node["monitor_url"].as_str().unwrap())
        .collect();

    for url in &urls {
        assert!(get(&format!("{url}/health"), "").await.is_some());
        assert_eq!(get(&format!("{url}/metrics"), &cluster.secret("operator.token")).await, None);
    }
    silt_testkit::until("every metric in the alerts is served", async || {
        let mut all = String::new();
        for url in &urls {
            all += &get(&format!("{url}/metrics"), &cluster.secret("monitor.token")).await.unwrap();
        }
        assert!(!all.contains("shop"), "a metric names a tenant");
        let served = names_in(&all);
        wanted.iter().all(|name| served.contains(name))
    })
    .await;
}

#[tokio::test]
async fn every_alert_fires_when_it_should() {
    let tests = repository_file("deploy/alerts-test.yml");
    run(Command::new("promtool").args(["test", "rules"]).arg(&tests)).await.success();

    let rules = std::fs::read_to_string(repository_file("deploy/alerts.yml")).unwrap();
    let tests = std::fs::read_to_string(tests).unwrap();
    for alert in rules.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")) {
        assert!(tests.contains(&format!("alertname: {alert}\n")), "{alert} has no test");
    }
}
