//! Tokens for one branch or for reading, and tokens that other tokens make.

use reqwest::Method;
use serde_json::{Value, json};
use silt_api::{BranchUrl, Client, CreateBranch, CreateToken, UrlQuery};
use silt_base::ErrorKind::Denied;
use silt_base::Result;
use silt_testkit::{Session, run, until};

use super::{Shop, assert_fails, steps};

fn for_shop() -> CreateToken {
    CreateToken { tenant: Some("shop".into()), ..CreateToken::default() }
}

fn for_branch(name: &str) -> CreateToken {
    CreateToken { branch: Some(name.into()), ..for_shop() }
}

async fn made_by(maker: &Client, wanted: CreateToken) -> Result<(Client, silt_api::Token)> {
    let token = maker.create_token(&wanted).await?;
    Ok((maker.with_token(token.secret.as_deref()), token))
}

async fn url(by: &Client, branch: &str) -> Result<String> {
    Ok(by.url("shop", branch, UrlQuery::default()).await?.url)
}

#[tokio::test]
async fn a_token_for_a_branch_reaches_no_sibling_no_parent_and_no_earlier_state() {
    let shop = Shop::start().await;
    shop.write("main", 1).await;
    let ci = shop.api.with_token(Some(&shop.token("--forks-only --ttl 1h").await));
    for name in ["own", "sibling"] {
        ci.create_branch("shop", &CreateBranch::fork(name, "main")).await.unwrap();
    }
    let earlier = shop.write("own", 2).await;
    shop.write("own", 3).await;
    let (agent, token) = made_by(&ci, for_branch("own")).await.unwrap();
    let makers = shop.api.tokens().await.unwrap();
    let maker = makers.iter().find(|it| Some(&it.id) == token.made_by.as_ref()).unwrap();
    assert_eq!(token.expires_at, maker.expires_at);

    assert_eq!(steps(&Session::connect(&url(&agent, "own").await.unwrap()).await).await, "1,2,3");
    let fork = async |name: &str, from: &str| {
        agent.create_branch("shop", &CreateBranch::fork(name, from)).await
    };
    assert!(fork("inner", "own").await.unwrap().url.is_some());
    for other in ["main", "sibling"] {
        assert_fails(fork("x", other).await, Denied, "only the branch");
        assert_fails(url(&agent, other).await, Denied, other);
        assert_fails(agent.delete_branch("shop", other).await, Denied, other);
        assert_fails(made_by(&agent, for_branch(other)).await.map(|it| it.1), Denied, other);
    }
    let past = UrlQuery { at: Some(earlier.into()), ..UrlQuery::default() };
    assert_fails(agent.url("shop", "own", past).await, Denied, "before");
    assert_fails(agent.report("shop", "own").await, Denied, "before");
    let with_past = CreateToken { since_fork: true, ..for_branch("own") };
    assert_fails(agent.create_token(&with_past).await, Denied, "before");
    let (reviewer, _) = made_by(&ci, with_past).await.unwrap();
    assert_eq!(reviewer.report("shop", "own").await.unwrap().tables[0].inserted, 2);
    assert_fails(reviewer.reset_branch("shop", "own").await, Denied, "only the branch");
    assert_fails(agent.reset_branch("shop", "own").await, Denied, "only the branch");

    // No token makes a wider one.
    let forks_only = CreateToken { forks_only: true, ..for_shop() };
    let from_main = CreateToken { from: Some("main".into()), ..forks_only.clone() };
    for (maker, wanted) in [
        (&agent, forks_only),
        (&ci, from_main),
        (&ci, for_branch("main")),
        (&ci, for_shop()),
        (&ci, CreateToken { read_only: true, ..for_shop() }),
        (&ci, CreateToken::default()),
    ] {
        assert_fails(maker.create_token(&wanted).await, Denied, "token");
    }
    assert_fails(agent.revoke_token(&maker.id).await, Denied, "only itself");

    // It loses a branch that is protected, and ends with its branch or with any of its makers.
    let (helper, _) = made_by(&agent, for_branch("inner")).await.unwrap();
    let (other, _) = made_by(&ci, for_branch("sibling")).await.unwrap();
    shop.api.set_protected("shop", "inner", true).await.unwrap();
    assert_fails(url(&helper, "inner").await, Denied, "inner");
    assert_fails(
        helper.create_branch("shop", &CreateBranch::fork("x", "inner")).await,
        Denied,
        "inner",
    );
    ci.delete_branch("shop", "own").await.unwrap();
    ci.create_branch("shop", &CreateBranch::fork("own", "main")).await.unwrap();
    for ended in [&agent, &helper] {
        assert_fails(ended.branch("shop", "main").await, Denied, "ended with the branch own");
    }
    url(&other, "sibling").await.unwrap();
    let dependent =
        async || shop.api.tokens().await.unwrap().iter().filter(|it| it.made_by.is_some()).count();
    assert_eq!(dependent().await, 4);
    shop.api.revoke_token(&maker.id).await.unwrap();
    assert_eq!(dependent().await, 0);
    assert_fails(url(&other, "sibling").await, Denied, "revoked");
}

#[tokio::test]
async fn a_token_for_a_branch_reads_its_log_only_from_when_it_was_made() {
    let shop = Shop::start().await;
    shop.fork("own", "main", None).await.unwrap();
    let session = shop.cluster.connect("shop/own").await;
    let has = async |by: &Client, word: &str| {
        by.server_log("shop", "own").await.unwrap().lines.iter().any(|it| it.text.contains(word))
    };
    let log = async |word: &str| {
        session.execute(&format!("DO $$BEGIN RAISE WARNING '{word}'; END$$")).await;
        until("the log has it", async || has(&shop.api, word).await).await;
    };
    log("unmasked").await;
    let (agent, _) = made_by(&shop.api, for_branch("own")).await.unwrap();
    log("since").await;
    assert!(has(&agent, "since").await && !has(&agent, "unmasked").await);
}

/// Goes by the OpenAPI document, so that an operation added later is held to this too.
#[tokio::test]
async fn no_operation_lets_a_read_only_token_change_anything() {
    let shop = Shop::start().await;
    let at = shop.write("main", 1).await;
    let owner = shop.api.with_token(Some(&shop.token("").await));
    let (reader, token) =
        made_by(&owner, CreateToken { read_only: true, ..for_shop() }).await.unwrap();
    let document = shop.send("", Method::GET, "/openapi.json", json!({})).await.1;
    let document: Value = serde_json::from_str(&document).unwrap();
    for (path, methods) in document["paths"].as_object().unwrap() {
        for method in methods.as_object().unwrap().keys() {
            let path = path.replace("{tenant}", "shop").replace("{branch}", "main");
            let method: Method = method.to_uppercase().parse().unwrap();
            let secret = token.secret.as_ref().unwrap();
            let (status, text) = shop.send(secret, method.clone(), &path, json!({})).await;
            if path.ends_with("/replica-url") {
                let reply: BranchUrl = serde_json::from_str(&text).unwrap();
                let replica = Session::connect(&reply.url).await;
                assert_eq!(steps(&replica).await, "1");
                let write = replica.try_rows("BEGIN READ WRITE").await;
                assert!(write.is_err_and(|refusal| refusal.contains("during recovery")));
                let on_writer = Session::try_connect(&reply.url.replace("~replica", "")).await;
                assert!(on_writer.is_err_and(|refusal| refusal.contains("authentication failed")));
                continue;
            }
            assert!(!text.contains("postgresql://"), "{method} {path}: {text}");
            assert!(method == Method::GET || status == 401, "{method} {path}: {text}");
        }
    }
    let past = UrlQuery { at: Some(at.into()), ..UrlQuery::default() };
    let view = reader.url("shop", "main", past).await.unwrap().url;
    assert_eq!(steps(&Session::connect(&view).await).await, "1");

    let brief = CreateToken { ttl_seconds: Some(1), ..for_branch("main") };
    let id = owner.create_token(&brief).await.unwrap().id;
    let is_listed = async || shop.api.tokens().await.unwrap().iter().any(|it| it.id == id);
    until("the expired token is forgotten", async || !is_listed().await).await;
}

#[tokio::test]
async fn a_run_gives_its_command_a_token_only_on_request_and_only_until_it_ends() {
    let shop = Shop::start().await;
    shop.write("main", 1).await;
    let ci = shop.token("--forks-only").await;
    let silt_run = async |options: &str, script: &str| {
        let mut command = shop.cluster.command(&format!("run shop/main {options} -- sh -c"));
        let program = command.as_std().get_program().to_owned();
        run(command.arg(script).arg(program).env("SILT_TOKEN", &ci)).await
    };
    assert_eq!(silt_run("", "echo \"[$SILT_TOKEN]\"").await.success(), "[]");
    let script = "psql -qc 'insert into steps values (2)' && ! \"$0\" run shop/main -- true && \
                  \"$0\" run $SILT_BRANCH -- psql -XAtc 'select count(*) from steps' && \
                  \"$0\" branch report $SILT_BRANCH >&2 && echo $SILT_BRANCH $SILT_TOKEN; exit 3";
    let outcome = silt_run("--give-token --keep-on-failure", script).await;
    let [count, fork, token] = Vec::from_iter(outcome.stdout.split_whitespace())[..] else {
        panic!("{outcome:?}");
    };
    assert_eq!((outcome.code, count), (Some(3), "2"));
    assert_eq!(steps(&shop.cluster.connect(fork).await).await, "1,2");
    assert_fails(shop.api.with_token(Some(token)).branch("shop", "main").await, Denied, "revoked");
}
