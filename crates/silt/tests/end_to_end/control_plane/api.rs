//! Tokens, repeated requests and lists.

use reqwest::Method;
use serde_json::{Value, json};
use silt_api::{CreateBranch, CreateTenant, CreateToken, IDEMPOTENCY_KEY, ListQuery, UrlQuery};
use silt_base::ErrorKind::Denied;

use super::{Shop, assert_fails};

#[tokio::test]
async fn a_token_reaches_one_tenant_until_it_is_revoked() {
    let shop = Shop::start().await;
    shop.api.create_tenant(&CreateTenant::named("rival")).await.unwrap();
    let wanted =
        CreateToken { tenant: Some("shop".into()), note: "CI".into(), ..Default::default() };
    let token = shop.api.create_token(&wanted).await.unwrap();
    let own = shop.api.with_token(token.secret.as_deref());

    own.create_branch("shop", &CreateBranch::fork("work", "main")).await.unwrap();
    let started = own.start_compute("shop", "work", Default::default()).await.unwrap();
    for compute in [started, own.compute("shop", "work").await.unwrap()] {
        assert_eq!((compute.pid, compute.dir.as_str()), (0, ""), "it learns about the host");
    }
    for other in ["rival", "nobody"] {
        assert_fails(own.branch(other, "main").await, Denied, "another tenant");
    }
    let admin = UrlQuery { admin: true, at: None };
    assert_fails(own.url("shop", "main", admin).await, Denied, "operator");
    assert_fails(own.all_tenants("").await, Denied, "operator");
    assert_fails(own.create_token(&CreateToken::default()).await, Denied, "operator");
    assert_fails(own.delete_tenant("shop").await, Denied, "operator");
    assert_fails(own.drain_node("acceptor-1").await, Denied, "operator");
    assert_fails(shop.api.with_token(None).tenant("shop").await, Denied, "token");

    assert_eq!(shop.api.tokens().await.unwrap()[0].secret, None);
    shop.api.revoke_token(&token.id).await.unwrap();
    assert_fails(own.tenant("shop").await, Denied, "revoked");
    let second = shop.api.create_token(&CreateToken::default()).await.unwrap();
    shop.api.revoke_token("0").await.unwrap();
    assert_fails(shop.api.nodes().await, Denied, "revoked");
    shop.api.with_token(second.secret.as_deref()).nodes().await.unwrap();
}

#[tokio::test]
async fn a_repeated_request_changes_nothing_even_after_later_ones() {
    let shop = Shop::start().await;
    let (base, token) = (shop.cluster.api_url().await, shop.cluster.secret("operator.token"));
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let send = async |method, path: &str, key: &str, body: Value| -> Value {
        let request = http.request(method, format!("{base}/v1/tenants/shop/branches{path}"));
        let request = request.bearer_auth(token.trim()).header(IDEMPOTENCY_KEY, key).json(&body);
        request.send().await.unwrap().json().await.unwrap()
    };
    let create = async |key| send(Method::POST, "", key, json!({"name": "work"})).await;
    let reset = async || send(Method::POST, "/work/reset", "reset", json!({})).await;
    let delete = async || send(Method::DELETE, "/work", "delete", json!({})).await;

    let made = create("first").await;
    assert_eq!(create("first").await, made);
    assert_eq!(create("second").await["code"], "conflict");

    let once = reset().await;
    shop.write("work", 1).await;
    assert_eq!(reset().await, once);
    assert_eq!(shop.steps("work").await, "1");

    assert_eq!(delete().await, json!({}));
    assert_eq!(create("first").await["code"], "not_found");
    assert_ne!(create("third").await["url"], made["url"]);
    assert_eq!(delete().await, json!({}));
    shop.api.branch("shop", "work").await.unwrap();
    assert_eq!(reset().await["code"], "not_found");

    let requests = [
        (Method::PATCH, "/work", json!({})),
        (Method::POST, "/work/compute/start", json!({})),
        (Method::POST, "/work/compute/start", json!({"takeover": true})),
    ];
    let repeat_all = async |code: Value| {
        for (method, path, body) in requests.clone() {
            let key = body.to_string();
            assert_eq!(send(method, path, &key, body).await["code"], code, "{path} {key}");
        }
    };
    repeat_all(Value::Null).await;
    repeat_all(Value::Null).await;
    shop.api.delete_branch("shop", "work").await.unwrap();
    shop.fork("work", "main", None).await.unwrap();
    repeat_all("not_found".into()).await;
}

#[tokio::test]
async fn an_idempotency_key_is_refused_with_another_body() {
    let shop = Shop::start().await;
    let (base, token) = (shop.cluster.api_url().await, shop.cluster.secret("operator.token"));
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let send = async |method: &Method, path: &str, body: &Value| -> Value {
        let request = http.request(method.clone(), format!("{base}/v1/{path}")).json(body);
        let request = request.bearer_auth(token.trim()).header(IDEMPOTENCY_KEY, "same");
        request.send().await.unwrap().json().await.unwrap()
    };
    let (early, late) = (shop.write("main", 1).await, shop.write("main", 2).await);
    let (post, patch) = (Method::POST, Method::PATCH);
    let (branches, work) = ("tenants/shop/branches", "tenants/shop/branches/work");
    for (method, path, first, other) in [
        (&post, "tokens", json!({}), json!({"tenant": "shop"})),
        (&post, "tenants", json!({"name": "new"}), json!({"name": "shop"})),
        (&patch, "tenants/shop", json!({"history_seconds": 900}), json!({"history_seconds": 999})),
        (&post, branches, json!({"name": "work"}), json!({"name": "work", "at": early})),
        (&patch, work, json!({"ttl_seconds": 900}), json!({"ttl_seconds": null})),
        (&post, &format!("{work}/restore"), json!({"at": late}), json!({"at": early})),
        (&post, &format!("{work}/compute/stop"), json!({}), json!({"kill": true})),
    ] {
        let answer = send(method, path, &first).await;
        assert!(answer.get("code").is_none(), "{path}: {answer}");
        let refusal = send(method, path, &other).await;
        assert!(refusal.to_string().contains("another body"), "{path}: {refusal}");
        assert_eq!(send(method, path, &first).await, answer, "{path}");
    }
}

#[tokio::test]
async fn lists_come_in_pages_and_by_prefix() {
    let shop = Shop::start().await;
    for name in ["pr-3", "pr-1", "qa", "pr-2", "pr"] {
        shop.fork(name, "main", None).await.unwrap();
    }
    let mut query = ListQuery { prefix: Some("pr-".into()), after: None, limit: Some(2) };
    let mut pages = Vec::new();
    while pages.is_empty() || query.after.is_some() {
        let page = shop.api.list_branches("shop", &query).await.unwrap();
        assert!(
            page.items.iter().all(|it| it.url.is_none() && it.parent.as_deref() == Some("main"))
        );
        pages.push(Vec::from_iter(page.items.into_iter().map(|branch| branch.name)).join(" "));
        query.after = page.next;
    }
    assert_eq!(pages, ["pr-1 pr-2", "pr-3"]);
}
