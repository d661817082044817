//! A slip in a request is refused, and never gives more than was meant.

use reqwest::Method;
use serde_json::{Value, json};
use silt_testkit::Session;

use super::Shop;

#[tokio::test]
async fn every_operation_refuses_a_parameter_that_it_does_not_know() {
    let shop = Shop::start().await;
    let token = shop.token("").await;
    let document = shop.send("", Method::GET, "/openapi.json", json!({})).await.1;
    let document: Value = serde_json::from_str(&document).unwrap();
    for (path, methods) in document["paths"].as_object().unwrap() {
        let path = path.replace("{tenant}", "shop").replace("{branch}", "main") + "?At=0/10";
        for method in methods.as_object().unwrap().keys() {
            let method = method.to_uppercase().parse().unwrap();
            let (status, text) = shop.send(&token, method, &path, json!({})).await;
            assert!(status == 400 && text.contains("unknown parameter"), "{path}: {text}");
        }
    }
    let at = shop.write("main", 1).await;
    let known = format!("/v1/tenants/shop/branches/main/url?at={at}&admin=false&driver=jdbc&");
    assert_eq!(shop.send(&token, Method::GET, &known, json!({})).await.0, 200);
}

#[tokio::test]
async fn an_update_and_a_start_refuse_a_key_that_came_with_another_body() {
    let shop = Shop::start().await;
    shop.fork("pr", "main", None).await.unwrap();
    let (for_ever, takeover) = (json!({"ttl_seconds": null}), json!({"takeover": true}));
    for (method, path, first, second) in [
        (Method::PATCH, "pr", for_ever.clone(), json!({"ttl_seconds": 0})),
        (Method::PATCH, "pr", json!({}), json!({"ttl_seconds": 0})),
        (Method::PATCH, "pr", json!({"ttl_seconds": 3600}), for_ever),
        (Method::POST, "main/compute/start", json!({}), takeover.clone()),
        (Method::POST, "main/compute/start", takeover, json!({})),
    ] {
        let (token, path) = (shop.token("").await, format!("/v1/tenants/shop/branches/{path}"));
        for (body, expected) in [(&first, 200), (&second, 409), (&first, 200)] {
            let (status, text) = shop.send(&token, method.clone(), &path, body.clone()).await;
            assert_eq!(status, expected, "{body} after {first}: {text}");
        }
    }
}

#[tokio::test]
async fn no_branch_takes_a_superuser_along_to_the_name_main() {
    let shop = Shop::start().await;
    let cluster = &shop.cluster;
    for line in [
        "branch create shop/plain",
        "tenant update shop --fork-superuser true",
        "branch create shop/mighty",
        "branch create shop/gone",
        "branch protect shop/gone",
        "branch unprotect shop/gone",
        "branch delete shop/gone",
        "branch unprotect shop/main",
        "branch delete shop/main",
    ] {
        cluster.silt(line).await;
    }
    let at = cluster.lsn("shop/mighty").await;
    for line in [
        "branch create shop/main --from mighty",
        "branch undelete shop/gone --as main",
        &format!("branch restore shop/mighty --at {at} --keep-as main"),
    ] {
        let refusal = cluster.try_silt(line).await.failure();
        assert!(refusal.contains("is a superuser"), "{line}: {refusal}");
    }
    cluster.silt("branch create shop/main --from plain").await;
    assert_eq!(shop.connect("main").await.value("show is_superuser").await, "off");
}

#[tokio::test]
async fn rights_that_were_taken_from_app_do_not_come_back_with_the_past() {
    let Shop { cluster, .. } = Shop::start().await;
    let admin = cluster.connect("shop/main --admin").await;
    admin.execute("alter role app superuser").await;
    assert_eq!(cluster.connect("shop/main").await.value("show is_superuser").await, "on");
    let then = cluster.lsn("shop/main").await;
    admin.execute("alter role app nosuperuser").await;

    let assert_refused = async |branch: &str| {
        let refusal = Session::try_connect(&cluster.url(branch).await).await.err();
        assert!(refusal.is_some_and(|it| it.contains("is a superuser")), "{branch}");
    };
    assert_refused(&format!("shop/main --at {then}")).await;
    cluster.silt(&format!("branch create shop/pr --at {then}")).await;
    assert_refused("shop/pr").await;
    cluster.silt(&format!("branch restore shop/main --at {then}")).await;
    assert_refused("shop/main").await;
    cluster.connect("shop/main --admin").await.execute("alter role app nosuperuser").await;
    cluster.connect("shop/main").await;
}

#[tokio::test]
async fn a_needless_sanitizing_leaves_a_tenant_its_empty_state_for_a_refresh() {
    let shop = Shop::start().await;
    shop.cluster.silt("tenant sanitize shop").await;
    let (token, path) =
        (shop.cluster.secret("operator.token"), "/v1/tenants/shop/branches/load/create-empty");
    let (status, text) = shop.send(&token, Method::POST, path, json!({})).await;
    assert_eq!(status, 200, "{text}");
}
