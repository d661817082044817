//! A request that a paused controller serves late undoes nothing that has happened since its answer.

use std::time::{Duration, Instant};

use serde_json::{Value, json};
use silt_testkit::{Cluster, Session, eventually, until};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::compute_of;

struct TwoControllers {
    cluster: Cluster,
    urls: Vec<String>,
    login: String,
    http: reqwest::Client,
}

impl TwoControllers {
    async fn start() -> Self {
        let cluster = Cluster::builder().distributed().start().await;
        cluster.create_tenant("shop").await;
        let urls = cluster.api_urls().await.split(',').map(String::from).collect();
        Self { urls, login: cluster.url("shop/main").await, cluster, http: reqwest::Client::new() }
    }

    /// Sends a request for the compute of `main`. The task says whether it has succeeded.
    fn send(&self, controller: usize, verb: &str, body: &Value, key: &str) -> JoinHandle<bool> {
        let url = format!("{}/v1/tenants/shop/branches/main/compute/{verb}", self.urls[controller]);
        let request = self.http.post(url).bearer_auth(self.cluster.secret("operator.token"));
        let request = request.header("Idempotency-Key", format!("a-late-copy-of-{key}")).json(body);
        tokio::spawn(async { request.send().await.is_ok_and(|it| it.status().is_success()) })
    }

    async fn insist(&self, controller: usize, verb: &str, body: &Value, key: &str) {
        until("it succeeds", async || self.send(controller, verb, body, key).await.unwrap()).await;
    }

    async fn connect(&self) -> Session {
        eventually("it wakes", async || Session::try_connect(&self.login).await.ok()).await
    }
}

#[tokio::test]
async fn no_late_login_or_start_wakes_a_branch_that_has_been_stopped() {
    let (both, plain) = (TwoControllers::start().await, &json!({}));
    let cluster = &both.cluster;
    cluster.silt("compute stop shop/main").await;
    for (paused, other, name) in [(0, 1, "controller-1"), (1, 0, "controller-2")] {
        cluster.pause_node(name);
        let late = both.send(paused, "start", plain, name);
        both.connect().await;
        both.insist(other, "start", plain, name).await;
        both.insist(other, "stop", plain, &format!("stop-{name}")).await;
        cluster.resume_node(name);
        late.await.unwrap();
        sleep(Duration::from_secs(2)).await;
        assert!(compute_of(cluster, "main").await.is_none(), "{name} has woken it");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_late_stop_kills_the_next_compute() {
    const ROUNDS: u32 = 24;
    let (both, kill) = (TwoControllers::start().await, &json!({ "kill": true }));
    for round in 0..ROUNDS {
        both.insist(0, "stop", kill, &format!("clearing-{round}")).await;
        let (began, key) = (Instant::now(), format!("round-{round}"));
        both.insist(0, "stop", kill, &format!("timing-{round}")).await;
        let usual = began.elapsed();

        let late = both.send(0, "stop", kill, &key);
        std::thread::sleep(usual * round / ROUNDS / 2);
        both.cluster.pause_node("controller-1");
        both.insist(1, "stop", kill, &key).await;
        let session = both.connect().await;
        both.cluster.resume_node("controller-1");
        late.await.unwrap();
        assert_eq!(session.number("select 1").await, 1);
    }
}
