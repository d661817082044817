//! Forks-only and expiring tokens, and the audit log of what tokens did.

use reqwest::Method;
use serde_json::{Value, json};
use silt_api::{At, CreateBranch, IDEMPOTENCY_KEY, RestoreBranch, Timestamp, UrlQuery};
use silt_base::ErrorKind::Denied;
use silt_base::Lsn;
use silt_testkit::{Cluster, Session, run, until};

use super::{Shop, assert_fails, steps};

impl Shop {
    pub(super) async fn token(&self, options: &str) -> String {
        self.cluster.silt(&format!("token create --tenant shop {options}")).await
    }

    /// The status and the text of the reply. All requests have the same idempotency key.
    pub(super) async fn send(
        &self,
        token: &str,
        method: Method,
        path: &str,
        body: Value,
    ) -> (u16, String) {
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        let request = http.request(method, format!("{}{path}", self.cluster.api_url().await));
        let request = request.bearer_auth(token).header(IDEMPOTENCY_KEY, "same").json(&body);
        let reply = request.send().await.unwrap();
        (reply.status().as_u16(), reply.text().await.unwrap())
    }
}

#[tokio::test]
async fn a_forks_only_token_has_the_forks_that_such_tokens_made() {
    let shop = Shop::start().await;
    shop.write("main", 1).await;
    let tokens = [shop.token("--forks-only").await, shop.token("--forks-only").await];
    let [first, second] = tokens.each_ref().map(|token| shop.api.with_token(Some(token)));

    let url = first.create_branch("shop", &CreateBranch::fork("pr", "main")).await.unwrap().url;
    let url = url.unwrap();
    Session::connect(&url).await.execute("insert into steps values (2)").await;
    assert_eq!(second.url("shop", "pr", UrlQuery::default()).await.unwrap().url, url);
    second.reset_branch("shop", "pr").await.unwrap();
    assert_eq!(steps(&Session::connect(&url).await).await, "1");
    second.delete_branch("shop", "pr").await.unwrap();
    let mut command = shop.cluster.command("run shop/main -- psql -XAtc");
    assert_eq!(run(command.arg("table steps").env("SILT_TOKEN", &tokens[0])).await.success(), "1");

    // A fork that has been protected is theirs no longer.
    first.create_branch("shop", &CreateBranch::fork("promoted", "main")).await.unwrap();
    for is_protected in [true, false] {
        shop.api.set_protected("shop", "promoted", is_protected).await.unwrap();
        assert_fails(
            first.url("shop", "promoted", UrlQuery::default()).await,
            Denied,
            "forks-only",
        );
    }

    // Nor does the repeat of a request give it the URL of a later branch of the same name.
    let fork = async || {
        shop.send(&tokens[0], Method::POST, "/v1/tenants/shop/branches", json!({"name": "x"})).await
    };
    assert!(fork().await.1.contains("postgresql://"));
    first.delete_branch("shop", "x").await.unwrap();
    shop.fork("x", "main", None).await.unwrap();
    assert!(!fork().await.1.contains("postgresql://"));
}

/// Goes by the OpenAPI document, so that an operation added later is held to this too.
#[tokio::test]
async fn no_operation_lets_a_forks_only_token_change_or_open_another_branch() {
    let shop = Shop::start().await;
    let at = shop.write("main", 1).await;
    let staging = shop.fork("staging", "main", None).await.unwrap();
    let token = shop.token("--forks-only").await;
    let document = shop.send("", Method::GET, "/openapi.json", json!({})).await.1;
    let document: Value = serde_json::from_str(&document).unwrap();
    let (mut changes, before) = (0, shop.cluster.json("audit shop").await);
    for (path, methods) in document["paths"].as_object().unwrap() {
        for (method, _) in methods.as_object().unwrap() {
            let body = match path.rsplit('/').next().unwrap() {
                "restore" => json!({ "at": at }),
                "replace" => json!({ "with": "main" }),
                "sanitized" => json!({ "timeline": staging.timeline, "has_changed": true }),
                "{branch}" if method == "patch" => json!({ "ttl_seconds": 1 }),
                "branches" if method == "post" => continue,
                _ => json!({}),
            };
            let path = path.replace("{tenant}", "shop").replace("{branch}", "staging");
            let method: Method = method.to_uppercase().parse().unwrap();
            let (status, text) = shop.send(&token, method.clone(), &path, body).await;
            assert!(!text.contains("postgresql://"), "{method} {path}: {text}");
            assert!(method == Method::GET || status == 401, "{method} {path}: {text}");
            changes += usize::from(method != Method::GET);
        }
    }
    assert!(changes > 20);
    let past = UrlQuery { at: Some(at.into()), admin: false };
    assert_fails(
        shop.api.with_token(Some(&token)).url("shop", "main", past).await,
        Denied,
        "forks",
    );
    assert_eq!(shop.cluster.json("audit shop").await, before);
}

#[tokio::test]
async fn a_token_for_one_branch_sees_nothing_else_and_nothing_from_before_it_was_made() {
    let shop = Shop::start().await;
    let secret = shop.write("main", 1).await;
    shop.fork("masked", "main", None).await.unwrap();
    let token = async || shop.api.with_token(Some(&shop.token("--forks-only --from masked").await));
    token().await.create_branch("shop", &CreateBranch::fork("early", "masked")).await.unwrap();
    let half_masked = shop.write("masked", 2).await;
    shop.cluster.connect("shop/masked").await.execute("delete from steps").await;
    let ci = token().await;
    let fork = async |name, from, at: Option<Lsn>| {
        let wanted = CreateBranch { at: at.map(At::from), ..CreateBranch::fork(name, from) };
        let url = ci.create_branch("shop", &wanted).await?.url.unwrap();
        Ok(steps(&Session::connect(&url).await).await)
    };

    let later = shop.write("masked", 3).await;
    shop.write("masked", 4).await;
    assert_eq!(fork("pr", "masked", None).await.unwrap(), "3,4");
    assert_eq!(fork("past", "masked", Some(later)).await.unwrap(), "3");
    assert_eq!(fork("nested", "pr", None).await.unwrap(), "3,4");
    ci.reset_branch("shop", "past").await.unwrap();

    for other in ["main", "early"] {
        assert_fails(fork("x", other, None).await, Denied, "only the branch");
        assert_fails(ci.url("shop", other, UrlQuery::default()).await, Denied, "that it made");
    }
    for at in [secret, half_masked] {
        assert_fails(fork("x", "masked", Some(at)).await, Denied, "cannot see");
        assert_fails(fork("x", "pr", Some(at)).await, Denied, "cannot see");
        let past = UrlQuery { at: Some(at.into()), admin: false };
        assert_fails(ci.url("shop", "pr", past).await, Denied, "cannot see");
        let restore = RestoreBranch { at: at.into(), keep_as: None };
        assert_fails(ci.restore_branch("shop", "pr", &restore).await, Denied, "cannot see");
    }

    // Each of these brings the secret back under the same name.
    let restore = format!("restore shop/masked --at {half_masked}");
    for change in [&restore, "reset shop/masked"] {
        let ci = token().await;
        shop.cluster.silt(&format!("branch {change}")).await;
        let forked = ci.create_branch("shop", &CreateBranch::fork("x", "masked")).await;
        assert_fails(forked, Denied, "reset or restored");
    }
    assert_fails(ci.reset_branch("shop", "pr").await, Denied, "reset or restored");
    shop.api.delete_branch("shop", "masked").await.unwrap();
    shop.fork("masked", "main", None).await.unwrap();
    assert_fails(fork("x", "masked", None).await, Denied, "only the branch");
}

#[tokio::test]
async fn a_token_forks_its_idle_source_only_at_a_time_since_it_was_made() {
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    session.execute("create table secrets as select 1").await;
    let before_masking = Timestamp::now();
    session.execute("delete from secrets").await;
    cluster.silt("compute stop shop/main").await;
    let token = cluster.silt("token create --tenant shop --forks-only --from main").await;
    let api = cluster.api().await.with_token(Some(&token));
    let fork_at = async |time| {
        let at = Some(At::Time(time));
        api.create_branch("shop", &CreateBranch { at, ..CreateBranch::fork("pr", "main") }).await
    };
    assert_eq!(fork_at(before_masking).await.unwrap_err().kind(), Denied);
    fork_at(Timestamp::now()).await.unwrap();
    assert_eq!(cluster.connect("shop/pr").await.number("select count(*) from secrets").await, 0);
}

#[tokio::test]
async fn tokens_see_a_load_only_once_it_is_whole() {
    let shop = Shop::start().await;
    shop.fork("masked", "main", None).await.unwrap();
    let token = async |options| shop.api.with_token(Some(&shop.token(options).await));
    let wanted = silt_api::CreateEmptyBranch { ttl_seconds: None };
    shop.api.create_empty_branch("shop", "load", &wanted).await.unwrap();
    for other in [token("").await, token("--forks-only").await] {
        let forked = other.create_branch("shop", &CreateBranch::fork("x", "load")).await;
        assert_fails(forked, Denied, "being loaded");
        assert_fails(other.url("shop", "load", UrlQuery::default()).await, Denied, "being loaded");
    }

    let ci = token("--forks-only --from masked").await;
    let wanted = silt_api::ReplaceBranch { with: "load".into(), masked: true };
    shop.api.replace_branch("shop", "masked", &wanted, Default::default()).await.unwrap();
    ci.create_branch("shop", &CreateBranch::fork("pr", "masked")).await.unwrap();
}

#[tokio::test]
async fn a_token_for_one_branch_does_not_follow_it_to_another_branch_s_data() {
    let shop = Shop::start().await;
    shop.fork("masked", "main", None).await.unwrap();
    let ci = shop.api.with_token(Some(&shop.token("--forks-only --from masked").await));
    let wanted = silt_api::ReplaceBranch { with: "main".into(), masked: true };
    shop.api.replace_branch("shop", "masked", &wanted, Default::default()).await.unwrap();
    let forked = ci.create_branch("shop", &CreateBranch::fork("x", "masked")).await;
    assert_fails(forked, Denied, "replaced");
}

#[tokio::test]
async fn nobody_resets_a_token_s_fork_to_what_the_token_may_not_see() {
    let shop = Shop::start().await;
    shop.fork("masked", "main", None).await.unwrap();
    let token = shop.cluster.json("token create --tenant shop --forks-only --from masked").await;
    let ci = shop.api.with_token(token["secret"].as_str());
    ci.create_branch("shop", &CreateBranch::fork("pr", "masked")).await.unwrap();
    shop.api.reset_branch("shop", "pr").await.unwrap();
    shop.api.reset_branch("shop", "masked").await.unwrap();
    let reset = shop.api.reset_branch("shop", "pr").await;
    assert_fails(reset, silt_base::ErrorKind::Conflict, "may not see");
    shop.api.revoke_token(token["id"].as_str().unwrap()).await.unwrap();
    let wanted = silt_api::ReplaceBranch { with: "main".into(), masked: false };
    let replaced = shop.api.replace_branch("shop", "pr", &wanted, Default::default()).await;
    assert_fails(replaced, silt_base::ErrorKind::Conflict, "may not see");
    shop.cluster.silt("branch rotate-password shop/pr").await;
    shop.api.reset_branch("shop", "pr").await.unwrap();

    // This token is younger than the reset of `masked`, which its revocation must not forget.
    let token = shop.cluster.json("token create --tenant shop --forks-only --from masked").await;
    let (ci, id) = (shop.api.with_token(token["secret"].as_str()), token["id"].as_str().unwrap());
    ci.create_branch("shop", &CreateBranch::fork("later", "masked")).await.unwrap();
    shop.api.revoke_token(id).await.unwrap();
    assert_fails(ci.branch("shop", "later").await, Denied, "revoked");
    assert_fails(shop.api.revoke_token(id).await, silt_base::ErrorKind::NotFound, "no token");
    assert!(!shop.cluster.silt("token list").await.contains(id));
    shop.api.reset_branch("shop", "later").await.unwrap();
    shop.api.reset_branch("shop", "masked").await.unwrap();
    let reset = shop.api.reset_branch("shop", "later").await;
    assert_fails(reset, silt_base::ErrorKind::Conflict, "may not see");
}

#[tokio::test]
async fn a_token_s_url_counts_after_its_fork_is_protected_until_the_password_is_rotated() {
    let shop = Shop::start().await;
    shop.fork("masked", "main", None).await.unwrap();
    let ci = shop.api.with_token(Some(&shop.token("--forks-only --from masked").await));
    let fork = ci.create_branch("shop", &CreateBranch::fork("pr", "masked")).await.unwrap();
    let parent = shop.api.branch("shop", "masked").await.unwrap();
    assert_eq!(fork.parent_id.unwrap(), parent.id.unwrap());
    // The token can still fetch this password.
    shop.cluster.silt("branch rotate-password shop/pr").await;
    shop.cluster.silt("branch protect shop/pr").await;
    shop.cluster.silt(&format!("branch restore shop/pr --at {}", fork.forked_at)).await;
    shop.cluster.silt("branch unprotect shop/pr").await;
    shop.api.reset_branch("shop", "pr").await.unwrap();
    shop.api.reset_branch("shop", "masked").await.unwrap();
    let reset = shop.api.reset_branch("shop", "pr").await;
    assert_fails(reset, silt_base::ErrorKind::Conflict, "may not see");
    shop.cluster.silt("branch rotate-password shop/pr").await;
    shop.api.reset_branch("shop", "pr").await.unwrap();
    assert_eq!(ci.branch("shop", "pr").await.unwrap().url, None);
}

#[tokio::test]
async fn a_token_s_fork_is_restored_to_a_time_before_its_first_commit() {
    let shop = Shop::start().await;
    shop.write("main", 1).await;
    let ci = shop.api.with_token(Some(&shop.token("--forks-only --from main").await));
    // The WAL then goes on past the last commit.
    shop.connect("main").await.execute("begin; delete from steps; rollback").await;
    shop.cluster.silt("compute stop shop/main").await;
    ci.create_branch("shop", &CreateBranch::fork("pr", "main")).await.unwrap();
    let pause = || tokio::time::sleep(std::time::Duration::from_secs(1));
    pause().await;
    let wanted = RestoreBranch { at: At::Time(silt_api::Timestamp::now()), keep_as: None };
    pause().await;
    shop.write("pr", 2).await;
    shop.api.restore_branch("shop", "pr", &wanted).await.unwrap();
    assert_eq!(steps(&shop.connect("pr").await).await, "1");
}

#[tokio::test]
async fn a_token_expires() {
    let shop = Shop::start().await;
    let [brief, lasting] = [shop.token("--ttl 1s").await, shop.token("--ttl 1h").await];
    let ask = async |token| shop.api.with_token(Some(token)).tenant("shop").await;
    until("it has expired", async || ask(&brief).await.is_err()).await;
    assert_fails(ask(&brief).await, Denied, "expired");
    ask(&lasting).await.unwrap();
}

#[tokio::test]
async fn the_audit_log_says_who_changed_what_and_outlasts_its_tenant() {
    let shop = Shop::start().await;
    let token = shop.cluster.json("token create --tenant shop --note deploys").await;
    let as_tenant = async |line: &str| {
        let mut command = shop.cluster.command(&format!("--json {line}"));
        run(command.env("SILT_TOKEN", token["secret"].as_str().unwrap())).await.success()
    };
    let at = shop.write("main", 1).await;
    for line in ["create", "reset", "rotate-password", "protect", "unprotect", "delete", "undelete"]
    {
        as_tenant(&format!("branch {line} shop/work")).await;
    }
    as_tenant(&format!("branch restore shop/main --at {at}")).await;
    as_tenant("compute stop shop/main").await;
    as_tenant("branch expire shop/work --ttl 1s").await;
    until("it has expired", async || shop.api.branch("shop", "work").await.is_err()).await;

    let log: Value = serde_json::from_str(&as_tenant("audit shop").await).unwrap();
    let events = log["events"].as_array().unwrap();
    let summary =
        |event: &Value| ["actor", "action"].map(|it| event[it].as_str().unwrap()).join(" ");
    assert_eq!(
        Vec::from_iter(events.iter().map(summary)).join(", "),
        "operator tenant.create, operator token.create, tenant branch.create, tenant branch.reset, \
         tenant branch.rotate-password, tenant branch.protect, tenant branch.unprotect, \
         tenant branch.delete, tenant branch.undelete, tenant branch.restore, tenant compute.stop, \
         tenant branch.set-ttl, silt branch.expire"
    );
    assert_eq!((&events[7]["token"], &events[7]["target"]), (&token["id"], &json!("work")));

    // A later tenant of the same name does not see it, and an operator does.
    shop.cluster.silt("tenant delete shop --purge").await;
    shop.cluster.silt("tenant create shop").await;
    let heir = shop.api.with_token(Some(&shop.token("").await));
    assert_eq!(heir.audit(Some("shop"), &Default::default()).await.unwrap().items.len(), 2);
    assert!(shop.cluster.silt("audit shop").await.contains("tenant.delete"));
    shop.cluster.silt("node drain pageserver-2").await;
    assert!(shop.cluster.silt("audit").await.contains("node.drain"));
}
