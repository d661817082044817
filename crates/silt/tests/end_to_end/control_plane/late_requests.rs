//! A copy of a request that arrives after another copy was refused. To a controller that is the
//! same as a repeat.

use reqwest::{Method, StatusCode};
use serde_json::json;
use silt_api::{CreateTenant, IDEMPOTENCY_KEY};

use super::Shop;

#[tokio::test]
async fn a_request_that_was_refused_never_reaches_the_next_owner_of_its_name() {
    let shop = Shop::start().await;
    let (url, token) = (shop.cluster.api_url().await, shop.cluster.secret("operator.token"));
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let at = shop.write("main", 1).await;
    let requests = [
        (Method::DELETE, "shop/branches/work", json!({})),
        (Method::POST, "shop/branches/work/reset", json!({})),
        (Method::POST, "shop/branches/work/restore", json!({ "at": at })),
        (Method::PATCH, "shop/branches/work", json!({ "ttl_seconds": 0 })),
        (Method::POST, "shop/branches/work/rotate-password", json!({})),
        (Method::DELETE, "later?purge=true", json!({})),
        (Method::POST, "later/branches/main/unprotect", json!({})),
        (Method::DELETE, "later/branches/main", json!({})),
    ];
    let all_are_refused = async || {
        for (method, path, body) in &requests {
            let request = http.request(method.clone(), format!("{url}/v1/tenants/{path}"));
            let request = request.bearer_auth(token.trim()).header(IDEMPOTENCY_KEY, "late");
            let status = request.json(body).send().await.unwrap().status();
            assert_eq!(status, StatusCode::NOT_FOUND, "{method} {path}");
        }
    };
    all_are_refused().await;
    shop.fork("work", "main", None).await.unwrap();
    shop.write("work", 2).await;
    shop.api.create_tenant(&CreateTenant::named("later")).await.unwrap();
    all_are_refused().await;
    assert_eq!(shop.steps("work").await, "1,2");
    assert!(shop.api.branch("later", "main").await.unwrap().protected);
}
