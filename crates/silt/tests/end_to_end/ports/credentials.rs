//! No credentials, another cluster's, and another tenant's, on a cluster with TLS.

use reqwest::{Certificate, Method, StatusCode};
use serde_json::{Value, json};
use silt_api::CreateToken;
use silt_base::{ErrorKind, Key, Result, Shard};
use silt_log_client::{Acceptors, WriterOptions};
use silt_testkit::{Cluster, Credentials, postgres_program, run};
use silt_wire::protocol::compute;
use silt_wire::protocol::control::{self, Password};
use silt_wire::protocol::pages::Subject;
use silt_wire::security::ClusterSecrets;
use silt_wire::{Protocol, Role, Token};

const NOTE: &str = "select note from notes";

/// `shop` is awake and has a note. The intruder is `rival`.
async fn start() -> Cluster {
    let cluster = Cluster::builder().arguments("--tls").start().await;
    cluster.silt("tenant create shop").await;
    cluster.silt("tenant create rival").await;
    psql(&cluster, "create table notes as select 'kept' note").await;
    cluster
}

async fn psql(cluster: &Cluster, sql: &str) -> String {
    let url = cluster.url("shop/main").await;
    run(postgres_program("psql").args(["-qAtc", sql, &url])).await.success()
}

async fn rival_api_token(cluster: &Cluster) -> String {
    let wanted = CreateToken { tenant: Some("rival".into()), ..CreateToken::default() };
    cluster.api().await.create_token(&wanted).await.unwrap().secret.unwrap()
}

fn foreign_token() -> Token {
    ClusterSecrets::generate(&[]).unwrap().of(Role::Controller).token().clone()
}

#[track_caller]
fn assert_denied<T>(outcome: Result<T>) {
    let error = outcome.err().expect("it was allowed");
    assert_eq!(error.kind(), ErrorKind::Denied, "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_node_lets_in_a_stranger_or_a_user() {
    let cluster = start().await;
    let known = Credentials::of_controller(&cluster, "shop").await.dialer;
    let users = ["operator.token", "monitor.token"].map(|file| cluster.secret(file));
    let texts = [String::new(), rival_api_token(&cluster).await].into_iter().chain(users);
    let tokens = Vec::from_iter(texts.map(|it| Token::from_text(&it)).chain([foreign_token()]));
    for role in Role::ALL {
        let (nodes, protocol) = (known.directory().nodes_of(role), Protocol { role, number: 0 });
        assert!(!nodes.is_empty());
        for node in nodes {
            known.dial(node, protocol).await.unwrap();
            for token in &tokens {
                assert_denied(known.with_token(token.clone()).dial(node, protocol).await);
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_node_lets_a_compute_touch_another_tenant() {
    let cluster = start().await;
    let intruder = Credentials::of_writer(&cluster, "rival").await;
    let (dialer, shop) = (&intruder.dialer, Credentials::of_writer(&cluster, "shop").await.lineage);
    let running = cluster.api().await.compute("shop", "main").await.unwrap();

    let controller = control::Client::new(dialer, "controller-1".parse().unwrap());
    let login = || "app.shop.main".parse().unwrap();
    assert_denied(controller.password(login()).await);
    assert_denied(
        controller.wake("gateway-1".parse().unwrap(), login(), Password(String::new()), None).await,
    );
    assert_denied(controller.membership(shop.tenant, shop.timeline.id).await);
    let server = "pageserver-1".parse().unwrap();
    assert_denied(controller.claim_shard(server, shop.tenant, Shard::of(Key::MIN, 1)).await);

    let host = compute::Client::new(dialer, running.host);
    assert_denied(host.inspect(running.id).await);
    assert_denied(host.stop(running.id, true).await);
    assert_denied(
        compute::open_session(dialer, running.host, running.id, Default::default()).await.flatten(),
    );

    let (theirs, head) =
        (Subject { lineage: Some(shop.clone()), shard: 0 }, cluster.lsn("shop/main").await);
    assert_denied(intruder.server("pageserver-1").read(theirs, head, vec![Key::MIN], false).await);
    let log = Acceptors::new(dialer).log(shop.tenant, &shop.timeline);
    assert!(log.elect(WriterOptions::default()).await.is_err());

    psql(&cluster, "update notes set note = 'still kept'").await;
    assert_eq!(cluster.api().await.compute("shop", "main").await.unwrap().id, running.id);
}

#[tokio::test(flavor = "multi_thread")]
async fn every_http_operation_and_every_nodes_metrics_want_the_right_token() {
    let cluster = start().await;
    let authority = Certificate::from_pem(cluster.secret("authority.pem").as_bytes()).unwrap();
    // Only controllers and gateways are certified for their addresses.
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([authority]);
    let http = http.tls_danger_accept_invalid_hostnames(true).build().unwrap();
    let compute = Credentials::of_writer(&cluster, "rival").await.token;
    let mut tokens = vec![String::new(), rival_api_token(&cluster).await];
    tokens.extend([compute, foreign_token()].map(|token| token.reveal().to_owned()));
    let assert_refused = async |method: &Method, url: &str, token: &str| {
        let request = http.request(method.clone(), url).bearer_auth(token.trim());
        let status = request.json(&json!({ "name": "new" })).send().await.unwrap().status();
        let refusals = [StatusCode::UNAUTHORIZED, StatusCode::FORBIDDEN];
        assert!(refusals.contains(&status), "{method} {url}: {status}");
    };

    for node in cluster.json("status").await["nodes"].as_array().unwrap() {
        let url = format!("{}/metrics", node["monitor_url"].as_str().unwrap());
        for token in &tokens {
            assert_refused(&Method::GET, &url, token).await;
        }
    }
    tokens.push(cluster.secret("monitor.token"));
    let base = cluster.api_url().await;
    let document = http.get(format!("{base}/openapi.json")).send().await.unwrap();
    let operations = operations_on_shop(&document.json().await.unwrap());
    assert!(operations.len() > 30, "{operations:?}");
    for (method, path) in operations {
        for token in &tokens {
            assert_refused(&method, &format!("{base}{path}"), token).await;
        }
    }
    assert_eq!(psql(&cluster, NOTE).await, "kept");
}

/// Every operation of an OpenAPI document, with real names in its path.
fn operations_on_shop(document: &Value) -> Vec<(Method, String)> {
    let fill = |part| match part {
        "{tenant}" => "shop",
        "{branch}" => "main",
        "{node}" => "acceptor-1",
        other if other.starts_with('{') => "0",
        literal => literal,
    };
    let mut operations = Vec::new();
    for (path, methods) in document["paths"].as_object().unwrap() {
        let path = Vec::from_iter(path.split('/').map(fill)).join("/");
        for method in methods.as_object().unwrap().keys() {
            operations.push((method.to_uppercase().parse().unwrap(), path.clone()));
        }
    }
    operations
}

#[tokio::test(flavor = "multi_thread")]
async fn no_secret_shows_in_a_log_a_command_line_or_the_environment_of_postgres() {
    let builder = Cluster::builder().distributed().arguments("--tls");
    let cluster = builder.setting("SILT_LOG", "debug").start().await;
    cluster.silt("tenant create shop").await;
    psql(&cluster, "create table notes as select 'kept' note").await;
    cluster.silt("branch upload shop/main").await;

    let url = reqwest::Url::parse(&cluster.url("shop/main").await).unwrap();
    let controller: toml::Table = cluster.secret("controller.toml").parse().unwrap();
    let seed = controller["signing_seed"].as_str().unwrap();
    // Every token begins with the first of these.
    let secrets = ["silt1_", "PRIVATE KEY", "AWS_SECRET", url.password().unwrap(), seed];

    let postmaster = cluster.api().await.compute("shop", "main").await.unwrap().pid;
    let mut files =
        vec![format!("/proc/{postmaster}/cmdline"), format!("/proc/{postmaster}/environ")];
    for node in cluster.json("status").await["nodes"].as_array().unwrap() {
        files.push(format!("/proc/{}/cmdline", node["pid"]));
        files.push(node["log"].as_str().unwrap().to_owned());
    }
    for file in files {
        let text = String::from_utf8_lossy(&std::fs::read(&file).unwrap()).into_owned();
        for secret in secrets {
            assert!(!text.contains(secret), "{file} has {secret}");
        }
    }
}
