//! Every node's `/health` and `/metrics`.

use std::fmt::Write;
use std::net::SocketAddr;

use axum::Router;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use silt_base::{Result, metrics};
use silt_wire::health::{Check, Severity};
use silt_wire::security::PublicTls;
use silt_wire::{Node, Principal, http};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub fn start(node: &Node, address: SocketAddr) -> Result<()> {
    let (listener, _) = node.bind_public(address)?;
    let router = Router::new().route("/health", get(health)).route("/metrics", get(all_metrics));
    // Monitoring systems ask for `node.silt`, which only the cluster's own certificate has.
    let tls = PublicTls::of_cluster(node)?;
    tokio::spawn(http::serve(node.clone(), listener, tls, router.with_state(node.clone())));
    Ok(())
}

/// Open to all, since load balancers carry no token. It tells one bit.
async fn health(State(node): State<Node>) -> (StatusCode, &'static str) {
    if node.is_healthy() {
        (StatusCode::OK, "serving\n")
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, "not serving\n")
    }
}

async fn all_metrics(State(node): State<Node>, headers: HeaderMap) -> Response {
    if http::bearer(&node, &headers) != Ok(Principal::Monitor) {
        return (StatusCode::UNAUTHORIZED, "send monitor.token as a bearer token\n")
            .into_response();
    }
    ([(CONTENT_TYPE, OPEN_METRICS)], heartbeat_figures(&node) + &metrics::render()).into_response()
}

/// The figures that `silt status` and the console show, so that alerts can use the same ones.
fn heartbeat_figures(node: &Node) -> String {
    let status = node.status();
    let failing = |is_meant: fn(Check) -> bool| {
        let symptoms = status.symptoms.iter().filter(|it| it.severity() >= Severity::Degraded);
        symptoms.filter(|symptom| is_meant(symptom.check)).count() as u64
    };
    let common = [
        ("serving", u64::from(node.is_serving())),
        ("load", status.load),
        ("disk_failing", failing(|check| matches!(check, Check::Disk | Check::Journal))),
        (
            "object_storage_failing",
            failing(|check| matches!(check, Check::ObjectStorage | Check::ObjectWrites)),
        ),
        (
            "catalog_failing",
            failing(|check| matches!(check, Check::Catalog | Check::CatalogWrites)),
        ),
        ("peers_unreachable", failing(|check| matches!(check, Check::Peer(_)))),
    ];
    let own = status.figures.iter().map(|(name, value)| (name.as_str(), *value));
    let mut text = String::new();
    for (name, value) in common.into_iter().chain(own) {
        let (role, node) = (node.role(), node.name());
        let _ = writeln!(text, "# TYPE silt_node_{name} gauge");
        let _ = writeln!(text, "silt_node_{name}{{role=\"{role}\",node=\"{node}\"}} {value}");
    }
    text
}
