//! Requests that take no body, and requests about nodes that come again.

use reqwest::{Method, StatusCode};
use serde_json::{Value, json};
use silt_testkit::{Cluster, PATIENCE, until};

use super::Shop;

/// Each path has one idempotency key.
async fn ask(cluster: &Cluster, method: Method, path: &str, body: &str) -> StatusCode {
    let url = format!("{}/v1/{path}", cluster.api_url().await);
    let request = reqwest::Client::new().request(method, url).body(body.to_owned());
    let request = request.bearer_auth(cluster.secret("operator.token").trim());
    request.header(silt_api::IDEMPOTENCY_KEY, "once").send().await.unwrap().status()
}

#[tokio::test]
async fn a_repeated_vouch_does_not_cover_a_later_start() {
    let cluster = Cluster::start_embedded().await;
    let vouch = async || ask(&cluster, Method::POST, "nodes/acceptor-1/vouch", "").await;
    let vouches = || cluster.log_of("acceptor-1").matches("an operator vouches").count();
    for _ in 0..2 {
        until("it is vouched for", async || vouch().await.is_success()).await;
    }
    cluster.kill_node("acceptor-1").await;
    cluster.start_node("acceptor-1").await;
    let before = vouches();
    until("it answers", async || !vouch().await.is_server_error()).await;
    assert_eq!((vouch().await, vouches()), (StatusCode::CONFLICT, before));
    cluster.silt("node vouch acceptor-1").await;
}

#[tokio::test]
async fn a_vouch_that_reached_no_controller_does_not_cover_a_later_start() {
    let cluster = Cluster::start_embedded().await;
    let api = cluster.api().await.retrying_for(PATIENCE);
    let nodes = api.nodes().await.unwrap();
    let checked = nodes.into_iter().find(|it| it.name.as_str() == "acceptor-1").unwrap().start;
    cluster.kill_node("controller-1").await;
    let restart = async {
        cluster.kill_node("acceptor-1").await;
        cluster.silt("up --detach").await;
    };
    let vouch = |start| api.vouch_for_node("acceptor-1", start);
    let (named, unnamed, ()) = tokio::join!(vouch(checked), vouch(None), restart);
    let refusal = named.unwrap_err().to_string();
    assert!(refusal.contains("has started again"), "{refusal}");
    assert!(unnamed.unwrap_err().is_retryable());
    assert!(!cluster.log_of("acceptor-1").contains("an operator vouches"));
}

#[tokio::test]
async fn a_repeated_drain_does_not_undo_a_resume() {
    let cluster = Cluster::start_embedded().await;
    for action in ["drain", "resume", "drain"] {
        let path = format!("nodes/pageserver-1/{action}");
        assert_eq!(ask(&cluster, Method::POST, &path, "").await, StatusCode::OK);
    }
    assert!(!cluster.silt("status").await.contains("drain"));
}

#[tokio::test]
async fn a_change_that_takes_no_body_refuses_one_with_fields() {
    let shop = Shop::start().await;
    shop.fork("work", "main", None).await.unwrap();
    let meant_for_a_restore = json!({"at": shop.write("work", 1).await, "keep_as": "old"});
    let document = shop.send("", Method::GET, "/openapi.json", json!({})).await.1;
    let document: Value = serde_json::from_str(&document).unwrap();
    let mut changes = 0;
    for (path, methods) in document["paths"].as_object().unwrap() {
        let path = path.replace("/v1/", "").replace("{tenant}", "shop").replace("{branch}", "work");
        let path = path.replace("{node}", "acceptor-1").replace("{id}", &"0".repeat(32));
        for (method, operation) in methods.as_object().unwrap() {
            if method != "get" && operation["requestBody"].is_null() {
                let (method, body) = (method.to_uppercase(), meant_for_a_restore.to_string());
                let status = ask(&shop.cluster, method.parse().unwrap(), &path, &body).await;
                assert_eq!(status, StatusCode::BAD_REQUEST, "{method} {path}");
                changes += 1;
            }
        }
    }
    assert!(changes > 10);
    assert_eq!(shop.steps("work").await, "1");
    let status = ask(&shop.cluster, Method::POST, "tenants/shop/branches/work/reset", "{}").await;
    assert_eq!((status, &*shop.steps("work").await), (StatusCode::OK, ""));
}

#[tokio::test]
async fn the_status_calls_no_node_up_on_which_no_controller_reports() {
    let cluster = Cluster::start_embedded().await;
    cluster.kill_node("controller-1").await;
    let status = cluster.json("status").await;
    assert!(status["error"].is_string(), "{status}");
    for node in status["nodes"].as_array().unwrap() {
        assert_eq!(node["state"], if node["pid"].is_null() { "stopped" } else { "unknown" });
    }
}
