//! The web console: static files that use the same API, and the same tokens, as any other client.

use axum::Router;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::routing::get;

use super::Shared;

const POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";

macro_rules! scripts {
    ($($name:literal),*) => {
        [$((concat!("/console/", $name), "text/javascript", include_str!(concat!("../../console/", $name)))),*]
    };
}

pub fn routes() -> Router<Shared> {
    let page = [
        ("/", "text/html", include_str!("../../console/index.html")),
        ("/console/style.css", "text/css", include_str!("../../console/style.css")),
    ];
    let scripts = scripts!(
        "api.js",
        "branches.js",
        "chart.js",
        "dom.js",
        "main.js",
        "nodes.js",
        "tenants.js"
    );
    page.into_iter().chain(scripts).fold(Router::new(), |router, (path, kind, text)| {
        let headers =
            [(CONTENT_TYPE, kind), (CONTENT_SECURITY_POLICY, POLICY), (CACHE_CONTROL, "no-cache")];
        router.route(path, get(async move || (headers, text)))
    })
}
