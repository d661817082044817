//! The Grafana dashboard, whose queries a real Prometheus answers from a running cluster.

use std::fs::{self, File};

use serde_json::{Value, json};
use silt_testkit::{Cluster, eventually, repository_file, run, until};
use tokio::process::{Child, Command};

/// Returns the process, and its URL.
async fn start_prometheus(cluster: &Cluster) -> (Child, String) {
    let status = cluster.json("status").await;
    let urls = status["nodes"].as_array().unwrap().iter().map(|node| &node["monitor_url"]);
    let targets = Vec::from_iter(urls.map(|url| url.as_str().unwrap().replace("http://", "")));
    let config = json!({ "scrape_configs": [{
        "job_name": "silt",
        "scrape_interval": "1s",
        "authorization": { "credentials": cluster.secret("monitor.token").trim() },
        "static_configs": [{ "targets": targets }],
    }] });
    let log = cluster.dir().join("prometheus.log");
    fs::write(cluster.dir().join("prometheus.yml"), config.to_string()).unwrap();
    let mut command = Command::new("prometheus");
    command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=prometheus"]);
    command.arg("--web.listen-address=127.0.0.1:0").current_dir(cluster.dir());
    let process = command.stderr(File::create(&log).unwrap()).kill_on_drop(true).spawn().unwrap();
    let address = eventually("Prometheus is ready", async || {
        let log = fs::read_to_string(&log).unwrap();
        let (address, _) = log.split_once("\"Listening on\" address=")?.1.split_once('\n')?;
        log.contains("ready to receive web requests").then(|| address.to_owned())
    });
    (process, format!("http://{}", address.await))
}

/// Whether a chart of `query` would show a point.
async fn has_figure(prometheus: &str, query: &str) -> bool {
    let query = format!("query={}", query.replace("$__rate_interval", "10m"));
    let mut curl = Command::new("curl");
    curl.args(["--silent", "--fail-with-body", "--data-urlencode", &query]);
    let reply = run(curl.arg(format!("{prometheus}/api/v1/query"))).await.success();
    let reply: Value = serde_json::from_str(&reply).unwrap();
    let mut series = reply["data"]["result"].as_array().unwrap().iter();
    series.any(|it| it["value"][1].as_str().unwrap().parse::<f64>().unwrap().is_finite())
}

#[tokio::test]
async fn every_query_of_the_dashboard_has_a_figure() {
    let dashboard = fs::read_to_string(repository_file("deploy/dashboard.json")).unwrap();
    let dashboard: Value = serde_json::from_str(&dashboard).unwrap();
    let charts = dashboard["panels"].as_array().unwrap().iter().filter(|it| it["type"] != "row");
    let targets = charts.flat_map(|chart| chart["targets"].as_array().unwrap());
    let mut blank = Vec::from_iter(targets.map(|target| target["expr"].as_str().unwrap()));
    assert!(blank.len() > 20);

    let cluster = Cluster::start().await;
    cluster.create_tenant("shop").await.execute("create table notes (note text)").await;
    let (_process, prometheus) = start_prometheus(&cluster).await;
    let api = cluster.api().await;
    // A rate needs work between two scrapes.
    until("every query has a figure", async || {
        api.evict("shop").await.unwrap();
        let mut work = cluster.command("run shop/main -- psql -qc");
        run(work.arg("insert into notes values ('a')")).await.success();
        for query in std::mem::take(&mut blank) {
            if !has_figure(&prometheus, query).await {
                blank.push(query);
            }
        }
        println!("still blank: {:?}", blank.first());
        blank.is_empty()
    })
    .await;
}
