//! The tools around a cluster, each used as its documentation says.

use std::fs;

use silt_testkit::{Cluster, Session, repository_file, run};
use tokio::process::Command;

/// `scripts/setup.sh --tests` installs it.
const OPENAPI_VALIDATOR: &str = "/opt/silt/python-tools/bin/openapi-spec-validator";

const REVIEWS: &str = "create table reviews as select n as id from generate_series(1, 100) n";

/// A cluster with the tenant `demo`, and the variables that let a program reach only that tenant.
async fn demo_cluster() -> (Cluster, [(&'static str, String); 2]) {
    let cluster = Cluster::start().await;
    cluster.create_tenant("demo").await.execute(REVIEWS).await;
    let token = cluster.silt("token create --tenant demo").await;
    let variables = [("SILT_URL", cluster.api_url().await), ("SILT_TOKEN", token)];
    (cluster, variables)
}

#[tokio::test]
async fn the_github_action_creates_resets_and_deletes() {
    let (cluster, variables) = demo_cluster().await;
    let outputs = cluster.dir().join("outputs");
    let action = async |action: &str, tenant: &str| {
        fs::write(&outputs, "").unwrap();
        let mut script = Command::new(repository_file("integrations/github-action/branch.sh"));
        script.envs(variables.clone()).env("GITHUB_OUTPUT", &outputs);
        script.envs([("ACTION", action), ("TENANT", tenant), ("BRANCH", "pr-7")]);
        run(script.envs([("FROM", "main"), ("TTL_SECONDS", "3600")])).await
    };
    let url_after = async |name: &str| {
        assert!(action(name, "demo").await.success().contains("::add-mask::"));
        fs::read_to_string(&outputs)
            .unwrap()
            .trim()
            .strip_prefix("database-url=")
            .unwrap()
            .to_owned()
    };
    let count =
        async |url: &str| Session::connect(url).await.number("select count(*) from reviews").await;

    let url = url_after("reset").await;
    Session::connect(&url).await.execute("delete from reviews").await;
    let api = cluster.api().await;
    let deadline = async || api.branch("demo", "pr-7").await.unwrap().expires_at.unwrap();
    for (action, reviews) in [("create", 0), ("reset", 100)] {
        let before = deadline().await;
        assert_eq!((url_after(action).await, count(&url).await), (url.clone(), reviews));
        assert!(deadline().await > before, "{action} has not renewed the branch");
    }
    // Someone wants it kept for longer, and then for good.
    for ttl_seconds in [Some(30 * 86_400), None] {
        let request = silt_api::UpdateBranch::expire_after(ttl_seconds);
        let before = api.update_branch("demo", "pr-7", &request).await.unwrap().expires_at;
        assert_eq!(url_after("create").await, url);
        assert_eq!(api.branch("demo", "pr-7").await.unwrap().expires_at, before);
    }
    for _ in 0..2 {
        action("delete", "demo").await.success();
    }
    assert!(Session::try_connect(&url).await.is_err());
    let foreign = action("create", "other").await;
    assert!(foreign.code != Some(0) && foreign.stdout.starts_with("::error::"), "{foreign:?}");
}

#[tokio::test]
async fn the_github_action_forks_a_branch_by_the_name_that_git_has_for_it() {
    let (cluster, variables) = demo_cluster().await;
    let outputs = cluster.dir().join("outputs");
    let action = async |action: &str, branch: &str, from: &str| {
        let mut script = Command::new(repository_file("integrations/github-action/branch.sh"));
        script.envs(variables.clone()).env("GITHUB_OUTPUT", &outputs);
        script.envs([("ACTION", action), ("TENANT", "demo"), ("BRANCH", branch), ("FROM", from)]);
        run(script.env("TTL_SECONDS", "3600")).await.success();
        let outputs = fs::read_to_string(&outputs).unwrap();
        Session::connect(outputs.lines().last().unwrap().strip_prefix("database-url=").unwrap())
            .await
    };
    let lower = action("create", "feature/cart", "main").await;
    for (step, left) in [("create", 50), ("reset", 20)] {
        lower.execute(&format!("delete from reviews where id > {left}")).await;
        let upper = action(step, "feature/checkout", "feature/cart").await;
        assert_eq!(upper.number("select count(*) from reviews").await, left);
    }
}

#[tokio::test]
async fn the_openapi_document_is_valid_and_names_the_key_for_repeats() {
    let cluster = Cluster::start().await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let reply = http.get(format!("{}/openapi.json", cluster.api_url().await)).send().await;
    let mut document: serde_json::Value = reply.unwrap().json().await.unwrap();
    let validate = async |document: &serde_json::Value| {
        let file = cluster.dir().join("openapi.json");
        fs::write(&file, document.to_string()).unwrap();
        run(Command::new(OPENAPI_VALIDATOR).arg(file)).await
    };
    validate(&document).await.success();
    let fork = &mut document["paths"]["/v1/tenants/{tenant}/branches"]["post"];
    assert!(fork["parameters"].to_string().contains(silt_api::IDEMPOTENCY_KEY));
    fork["responses"]["200"].as_object_mut().unwrap().remove("description").unwrap();
    assert_eq!(validate(&document).await.code, Some(1));
}

#[tokio::test]
async fn the_github_action_refuses_a_name_that_all_runs_outside_pull_requests_would_share() {
    for branch in ["", "pr-", "preview/", "pr--tests", "shop_pr__2"] {
        let mut script = Command::new(repository_file("integrations/github-action/branch.sh"));
        script.env_remove("GITHUB_HEAD_REF").envs([("ACTION", "reset"), ("BRANCH", branch)]);
        let outcome = run(&mut script).await;
        assert!(outcome.code == Some(1) && outcome.stdout.contains("'branch'"), "{outcome:?}");
    }
}

#[tokio::test]
async fn the_github_action_touches_no_branch_that_it_did_not_make() {
    let (cluster, variables) = demo_cluster().await;
    cluster.silt("branch create demo/staging").await;
    let (outputs, before) = (cluster.dir().join("outputs"), cluster.json("branch list demo").await);
    let forks_only = cluster.silt("token create --tenant demo --forks-only").await;
    for token in [&variables[1].1, &forks_only] {
        let action = async |action: &str, branch: &str| {
            fs::write(&outputs, "").unwrap();
            let mut script = Command::new(repository_file("integrations/github-action/branch.sh"));
            script.envs(variables.clone()).env("SILT_TOKEN", token).env("GITHUB_OUTPUT", &outputs);
            script.envs([("ACTION", action), ("TENANT", "demo"), ("BRANCH", branch)]);
            let outcome = run(script.envs([("FROM", "main"), ("TTL_SECONDS", "3600")])).await;
            (outcome, fs::read_to_string(&outputs).unwrap())
        };
        for name in ["create", "reset", "delete"] {
            let (outcome, url) = action(name, "staging").await;
            assert!(outcome.stdout.contains("not made by this action"), "{outcome:?}");
            assert!(outcome.code == Some(1) && url.is_empty());
            for (branch, made) in [
                ("main", "main-"),
                ("feature/login", "feature-login-"),
                ("x/../main", "x----main-"),
            ] {
                let (outcome, url) = action(name, branch).await;
                outcome.success();
                assert_eq!(url.contains(&format!("app.demo.{made}")), name != "delete", "{url}");
            }
        }
        assert_eq!(cluster.json("branch list demo").await, before);
    }
}

#[tokio::test]
async fn the_github_action_follows_inputs_that_change() {
    let (cluster, variables) = demo_cluster().await;
    let token = cluster.silt("token create --tenant demo --forks-only").await;
    let action_by = async |token: &str, action: &str, from: &str, ttl: &str| {
        let mut script = Command::new(repository_file("integrations/github-action/branch.sh"));
        script.env("SILT_URL", format!("{}/", variables[0].1)).env("SILT_TOKEN", token);
        script.envs([("ACTION", action), ("TENANT", "demo"), ("BRANCH", "pr-7")]);
        script.env("GITHUB_OUTPUT", cluster.dir().join("outputs"));
        run(script.envs([("FROM", from), ("TTL_SECONDS", ttl)])).await
    };
    let action = async |action, from, ttl| action_by(&token, action, from, ttl).await;
    let count = async || cluster.connect("demo/pr-7").await.rows("table reviews").await.len();
    action("reset", "main", "600").await.success();
    // The second parent has the name of the first, which is deleted.
    for reviews in [1, 2] {
        cluster.silt("branch delete demo/masked --if-exists").await;
        cluster.silt("branch create demo/masked").await;
        let masking = format!("delete from reviews where id > {reviews}");
        cluster.connect("demo/masked").await.execute(&masking).await;
        action("reset", "masked", "600").await.success();
        assert_eq!(count().await, reviews);
    }
    action("reset", "misspelt", "600").await.failure();
    assert_eq!(count().await, 2);
    action("reset", "", "86400").await.success();
    assert_eq!(count().await, 2);
    let api = cluster.api().await;
    let deadline = api.branch("demo", "pr-7").await.unwrap().expires_at.unwrap();
    assert!(deadline.since(silt_api::Timestamp::now()).as_secs() > 80_000);

    let refusal = action("create", "main", "600").await;
    assert!(refusal.code == Some(1) && refusal.stdout.contains("fork of masked"), "{refusal:?}");
    action("delete", "main", "600").await.success();
    api.branch("demo", "pr-7").await.unwrap_err();

    // A token that cannot use an earlier one's fork makes its own, of the same parent.
    action_by(&variables[1].1, "create", "masked", "600").await.success();
    action("reset", "", "600").await.success();
    let forks = api.all_branches("demo", "pr-7").await.unwrap();
    assert_eq!(Vec::from_iter(forks.into_iter().filter_map(|it| it.parent)), ["masked"; 2]);
}

#[tokio::test]
async fn the_github_action_goes_on_with_a_new_token_for_its_source() {
    let (cluster, variables) = demo_cluster().await;
    let outputs = cluster.dir().join("outputs");
    let action = async |action: &str, token: &str| {
        fs::write(&outputs, "").unwrap();
        let mut script = Command::new(repository_file("integrations/github-action/branch.sh"));
        script.envs(variables.clone()).env("SILT_TOKEN", token).env("GITHUB_OUTPUT", &outputs);
        script.envs([("ACTION", action), ("TENANT", "demo"), ("BRANCH", "pr-7")]);
        run(script.envs([("FROM", "main"), ("TTL_SECONDS", "3600")])).await.success();
        fs::read_to_string(&outputs).unwrap()
    };
    let token = async || cluster.silt("token create --tenant demo --forks-only --from main").await;
    let (old, new, before) = (token().await, token().await, cluster.json("branch list demo").await);
    let (first, second) = (action("reset", &old).await, action("reset", &new).await);
    assert!(first.contains("app.demo.pr-7:") && second.contains("app.demo.pr-7-"), "{second}");
    action("delete", &old).await;
    for name in ["create", "reset"] {
        assert_eq!(action(name, &new).await, second);
    }
    action("delete", &new).await;
    assert_eq!(cluster.json("branch list demo").await, before);
}

#[tokio::test]
async fn psql_stays_on_its_branch_whatever_database_and_variables_it_is_given() {
    let (cluster, _) = demo_cluster().await;
    cluster.connect("demo/main").await.execute("create database reports").await;
    let elsewhere = cluster.dir().to_str().unwrap();
    for (choice, database) in [("-d reports", "reports"), ("reports", "reports"), ("", "app")] {
        let mut psql = cluster.command(&format!("psql demo/main {choice} -XAtc"));
        psql.envs([("PGHOST", elsewhere), ("PGUSER", "other"), ("PGDATABASE", "other")]);
        psql.envs([("PGSERVICE", "other"), ("PGCLUSTER", &format!("15/{elsewhere}:1"))]);
        assert_eq!(run(psql.arg("select current_database()")).await.success(), database);
    }
    let with_tls = run(cluster.command("psql demo/main -Xl").env("PGSSLMODE", "require")).await;
    assert!(with_tls.failure().contains("SSL"));
    let url = reqwest::Url::parse(&cluster.url("demo/main").await).unwrap();
    for host in [String::new(), format!("--host {}", url.host_str().unwrap())] {
        let nested = format!(r"\! psql {host} -XAtc 'select 7'");
        assert_eq!(run(cluster.command("psql demo/main -Xc").arg(nested)).await.stdout, "");
    }
}

#[tokio::test]
async fn diff_shows_what_a_migration_changed() {
    let (cluster, _) = demo_cluster().await;
    cluster.silt("branch create demo/pr-7").await;
    let before = cluster.lsn("demo/pr-7").await;
    cluster.silt("diff demo/main demo/pr-7 --exit-code").await;

    let migration = ["-c", "alter table reviews add column approved boolean"];
    run(cluster.command("psql demo/pr-7").args(migration)).await.success();
    for old in ["demo/main", &format!("demo/pr-7@{before}")] {
        let outcome = cluster.try_silt(&format!("diff {old} demo/pr-7 --exit-code")).await;
        assert_eq!(outcome.code, Some(1));
        assert!(outcome.stdout.contains("+    approved boolean"), "{outcome:?}");
    }
}

#[tokio::test]
async fn diff_sees_roles_and_every_database() {
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    session.execute(r#"create database "odd &name""#).await;
    let url = cluster.url("shop/main").await;
    let in_database = |name| format!("{}/{name}", url.rsplit_once('/').unwrap().0);
    for (database, change, line) in [
        ("app", "create role reviewer", "+CREATE ROLE reviewer;"),
        ("app", "create database extra", "+CREATE DATABASE extra "),
        ("odd%20%26name", "create table hidden ()", "+CREATE TABLE public.hidden"),
        ("postgres", "drop database app with (force)", "-CREATE DATABASE app "),
    ] {
        let before = cluster.lsn("shop/main").await;
        silt_testkit::Session::connect(&in_database(database)).await.execute(change).await;
        let outcome = cluster.try_silt(&format!("diff shop/main@{before} shop/main")).await;
        assert!(outcome.stdout.contains(line), "{change}: {outcome:?}");
    }
}

#[tokio::test]
async fn diff_sees_an_index_that_is_invalid() {
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    session.execute("create table twins as values (1), (1)").await;
    session.try_rows("create unique index concurrently one on twins (column1)").await.unwrap_err();
    cluster.silt("branch create shop/before").await;
    session.execute("drop index one").await;
    let diff = cluster.silt("diff shop/before shop/main").await;
    assert!(diff.contains("-Invalid: CREATE UNIQUE INDEX one ON public.twins"), "{diff}");
}

#[tokio::test]
async fn diff_sees_every_byte_of_a_literal() {
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    let url = cluster.url("shop/main").await;
    for (encoding, old, new, line) in [
        ("UTF8", r"Dear\nBye", r"Dear\n\n--\nBye", "\n+\n+--\n"),
        ("LATIN1", r"\xa3", r"\xa5", "'¥'"),
        ("SQL_ASCII", r"\xa3", r"\xa5", "a5'"),
    ] {
        let options = format!("encoding '{encoding}' locale 'C' template template0");
        session.execute(&format!(r#"create database "{encoding}" {options}"#)).await;
        let other =
            Session::connect(&format!("{}/{encoding}", url.rsplit_once('/').unwrap().0)).await;
        other.execute(&format!("create table mail (body text default E'{old}')")).await;
        let before = cluster.lsn("shop/main").await;
        other.execute(&format!("alter table mail alter body set default E'{new}'")).await;
        let diff = cluster.silt(&format!("diff shop/main@{before} shop/main")).await;
        assert!(diff.contains(line), "{encoding}: {diff}");
    }
}

#[tokio::test]
async fn diff_takes_no_databases_name_for_a_connection_string() {
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    cluster.silt("branch create shop/before").await;
    session.execute(r#"create database " host=/elsewhere user='\\' ""#).await;
    let diff = cluster.silt("diff shop/before shop/main").await;
    assert!(diff.contains(r#"+CREATE DATABASE " host=/elsewhere"#), "{diff}");
}

#[tokio::test]
async fn doctor_names_what_is_missing_and_the_fix() {
    let cluster = Cluster::start_embedded().await;
    let status = cluster.json("status").await;
    cluster.kill_node("controller-1").await;
    let address = status["url"].as_str().unwrap().trim_start_matches("http://");
    let _squatter = std::net::TcpListener::bind(address).unwrap();

    let report = run(cluster.command("doctor").env("SILT_POSTGRES_BIN", "/absent")).await;
    assert_eq!(report.code, Some(1));
    for line in
        ["ok       sandbox", "install postgresql-15", &format!("controller-1 needs {address}")]
    {
        assert!(report.stdout.contains(line), "{line:?} is not in {}", report.stdout);
    }
    assert!(cluster.try_silt("node start controller-1").await.failure().contains("in use"));
}
