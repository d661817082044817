//! A branch's log keeps no password, and shows a tenant nothing of an operator's.

use silt_testkit::{Cluster, eventually, files_under, run};

#[tokio::test]
async fn a_failed_statement_is_logged_and_saved_without_its_password() {
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    for statement in [
        "alter role missing password 'hunter2'",
        "alter role missing password hunter2",
        "do 'declare password text collate \"C\" := ''hunter2'' || 1/0; begin end'",
        r#"select '{"password" "hunter2"}'::json"#,
        "do $$ begin execute 'alter role missing password\n''hunter2'' login'; end $$",
    ] {
        session.try_rows(statement).await.unwrap_err();
    }
    let shown = eventually("the errors are logged", async || {
        Some(cluster.silt("logs shop/main").await).filter(|log| log.contains("do $$"))
    });
    let shown = shown.await;
    assert!(shown.contains("does not exist") && !shown.contains("hunter2"), "{shown}");

    cluster.silt("compute stop shop/main").await;
    let saved = eventually("the log is saved", async || {
        let files = files_under(&cluster.dir().join("objects")).into_iter();
        files.flat_map(std::fs::read_to_string).find(|text| text.contains("do $$"))
    });
    assert!(!saved.await.contains("hunter2"));
}

#[tokio::test]
async fn a_deadlock_shows_a_tenant_no_statement_of_an_operator_s() {
    let cluster = Cluster::start().await;
    let app = cluster.create_tenant("shop").await;
    let admin = cluster.connect("shop/main --admin").await;
    admin.execute("set deadlock_timeout = '1h'; select pg_advisory_lock(1)").await;
    app.execute("begin; select pg_advisory_xact_lock(2)").await;
    let close_the_circle = async {
        let waiting = "select from pg_locks where not granted";
        eventually("the operator waits", async || app.rows(waiting).await.pop()).await;
        app.try_rows("select pg_advisory_lock(1)").await.unwrap_err();
    };
    tokio::join!(admin.execute("select pg_advisory_lock(2),\n'private'"), close_the_circle);

    let token = cluster.silt("token create --tenant shop").await;
    let log = eventually("the deadlock is logged", async || {
        let log = run(cluster.command("logs shop/main").env("SILT_TOKEN", &token)).await.success();
        log.contains("STATEMENT").then_some(log)
    });
    let log = log.await;
    assert!(log.contains("deadlock detected") && !log.contains("private"), "{log}");
    assert!(cluster.silt("logs shop/main").await.contains("private"));
}

#[tokio::test]
async fn a_diff_passes_on_no_control_character() {
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop").await;
    cluster.silt("branch create shop/pr").await;
    cluster.connect("shop/pr").await.execute("create table \"a\x1b[8m\rb\" ()").await;
    let diff = cluster.silt("diff shop/main shop/pr").await;
    assert!(diff.contains("[8m") && !diff.contains(['\x1b', '\r']), "{diff:?}");
}
