//! What a Postgres client can and cannot do through a branch's URL.

use std::process::Stdio;
use std::time::Duration;

use futures::{SinkExt, StreamExt, TryStreamExt};
use silt_testkit::{Cluster, Session, Signal, postgres_program, run, send_signal, until};
use tokio_postgres::error::SqlState;
use tokio_postgres::{AsyncMessage, Config, NoTls};

async fn refusal(url: &str) -> String {
    Session::try_connect(url).await.err().unwrap_or_else(|| panic!("{url} was let in"))
}

/// `url` with the password of `other`.
fn with_password_of(other: &str, url: &str) -> String {
    let password = |url: &str| {
        let config: Config = url.parse().unwrap();
        String::from_utf8(config.get_password().unwrap().into()).unwrap()
    };
    url.replace(&password(url), &password(other))
}

async fn assert_wrong_password(url: &str) {
    let refusal = refusal(url).await;
    assert!(refusal.contains("password authentication failed"), "{refusal}");
}

#[tokio::test]
async fn a_password_opens_one_branch_and_no_superuser() {
    let cluster = Cluster::start().await;
    let owner = cluster.create_tenant("shop").await;
    cluster.silt("tenant create rival").await;
    cluster.silt("branch create shop/fork").await;
    let url = cluster.url("shop/main").await;
    for other in ["app.shop.fork", "app.rival.main", "admin.shop.main", "app.shop.absent"] {
        assert_wrong_password(&url.replace("app.shop.main", other)).await;
    }
    assert!(refusal(&url.replace("app.shop.main", "app")).await.contains("role.tenant.branch"));

    assert_eq!(owner.value("show is_superuser").await, "off");
    for allowed in
        ["create database second", "create role reader login", "create extension pgcrypto"]
    {
        owner.execute(allowed).await;
    }
    // That name can pass to the superuser at any moment.
    owner.execute("create role silt_admin login").await;
    assert_wrong_password(&url.replace("app.shop", "silt_admin.shop")).await;
    let reader = Session::connect(&url.replace("app.shop", "reader.shop")).await;
    assert_eq!(reader.value("select current_user").await, "reader");

    let admin = cluster.connect("shop/main --admin").await;
    admin.execute("create role root login superuser; alter database app set role = app").await;
    assert!(refusal(&url.replace("app.shop", "root.shop")).await.contains("superuser"));
}

#[tokio::test]
async fn the_password_of_a_read_only_url_opens_nothing_else() {
    let cluster = Cluster::start().await;
    let owner = cluster.create_tenant("shop").await;
    let mut urls = Vec::new();
    for change in ["create table notes as select 'public'", "insert into notes values ('secret')"] {
        owner.execute(change).await;
        let past = format!("shop/main --at {}", cluster.lsn("shop/main").await);
        urls.extend([cluster.url(&past).await, cluster.url(&format!("{past} --admin")).await]);
    }
    urls.extend([cluster.url("shop/main").await, cluster.url("shop/main --admin").await]);
    let each_opens_only_itself = async |answer: SqlState| {
        for url in &urls {
            Session::connect(url).await;
            for other in urls.iter().filter(|other| *other != url) {
                let login = tokio_postgres::connect(&with_password_of(other, url), NoTls).await;
                assert_eq!(login.err().unwrap().code(), Some(&answer));
            }
        }
    };
    each_opens_only_itself(SqlState::INVALID_PASSWORD).await;
    // The gateway now goes by what it remembers, and cannot know that no other password is newer.
    cluster.kill_node("controller-1").await;
    each_opens_only_itself(SqlState::CANNOT_CONNECT_NOW).await;
}

#[tokio::test]
async fn a_read_only_url_never_shows_another_history() {
    let cluster = Cluster::start().await;
    let owner = cluster.create_tenant("shop").await;
    let empty = cluster.lsn("shop/main").await;
    owner.execute("create table notes as select 'public'").await;
    let url = cluster.url(&format!("shop/main --at {}", cluster.lsn("shop/main").await)).await;
    cluster.silt(&format!("branch restore shop/main --at {empty}")).await;
    let owner = cluster.connect("shop/main").await;
    owner.execute("create table secrets as select generate_series(1, 100000)").await;
    assert_wrong_password(&url).await;
}

#[tokio::test]
async fn cancel_copy_and_listen_pass_through() {
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    let url = cluster.url("shop/main").await;

    let sleeper = Session::connect(&url).await;
    let cancel = async {
        let sleeping = "select count(*) from pg_stat_activity where wait_event = 'PgSleep'";
        until("the query runs", async || session.number(sleeping).await == 1).await;
        sleeper.client.cancel_token().cancel_query(NoTls).await.unwrap();
    };
    let (slept, ()) = tokio::join!(sleeper.try_rows("select pg_sleep(600)"), cancel);
    assert!(slept.unwrap_err().contains("canceling statement"));

    session.execute("create table lines (line text)").await;
    let text: String = (0..200_000).map(|number| format!("line {number}\n")).collect();
    let mut input = std::pin::pin!(session.client.copy_in("copy lines from stdin").await.unwrap());
    input.send(std::io::Cursor::new(text.clone())).await.unwrap();
    assert_eq!(input.finish().await.unwrap(), 200_000);
    let output = session.client.copy_out("copy lines to stdout").await.unwrap();
    assert!(output.try_collect::<Vec<_>>().await.unwrap().concat() == text.as_bytes());

    let (listener, mut connection) = tokio_postgres::connect(&url, NoTls).await.unwrap();
    let heard = tokio::spawn(async move {
        futures::stream::poll_fn(|context| connection.poll_message(context)).next().await
    });
    listener.batch_execute("listen news").await.unwrap();
    session.execute("notify news, 'merged'").await;
    let Some(Ok(AsyncMessage::Notification(news))) = heard.await.unwrap() else {
        panic!("no news")
    };
    assert_eq!(news.payload(), "merged");
}

#[tokio::test]
async fn a_running_compute_is_reachable_without_a_controller() {
    let cluster = Cluster::start().await;
    cluster.create_tenant("shop").await.execute("create table notes (note text)").await;
    let url = cluster.url("shop/main").await;
    cluster.kill_node("controller-1").await;
    let session = Session::connect(&url).await;
    assert_eq!(session.value("insert into notes values ('saved') returning note").await, "saved");
}

#[tokio::test]
async fn so_is_one_that_another_role_has_woken_but_not_with_a_replaced_password() {
    let cluster = Cluster::start_embedded().await;
    cluster
        .create_tenant("shop")
        .await
        .execute("create role web login; create role old login")
        .await;
    let old = cluster.url("shop/main").await.replace("//app.", "//old.");
    Session::connect(&old).await;
    cluster.silt("branch rotate-password shop/main").await;
    let web = cluster.url("shop/main").await.replace("//app.", "//web.");
    Session::connect(&web).await;
    cluster.silt("compute stop shop/main").await;
    let _waker = cluster.connect("shop/main").await;
    cluster.kill_node("controller-1").await;
    Session::connect(&web).await;
    refusal(&old).await;
}

#[tokio::test]
async fn a_cluster_with_tls_takes_no_plain_text() {
    let cluster = Cluster::builder().arguments("--tls").start().await;
    cluster.silt("tenant create shop").await;
    let url = cluster.url("shop/main").await;
    let bare = url.split('?').next().unwrap();
    assert!(refusal(bare).await.contains("needs TLS"));

    let authority = cluster.dir().join("secrets/authority.pem");
    let verified = format!("{bare}?sslmode=verify-full&sslrootcert={}", authority.display());
    for url in [url.as_str(), &verified] {
        let write = "create temp table t (n int); insert into t values (7) returning n";
        assert_eq!(run(postgres_program("psql").args(["-qAtc", write, url])).await.success(), "7");
    }
}

#[tokio::test]
async fn queries_pass_a_frozen_gateway_but_sessions_end_with_it() {
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    cluster.pause_node("gateway-1");
    assert_eq!(session.value("select 6 * 7").await, "42");
    cluster.kill_node("gateway-1").await;
    until("the session has ended", async || session.try_rows("select 1").await.is_err()).await;
}

#[tokio::test]
async fn copy_and_cancel_pass_through_tls() {
    copy_and_cancel(Cluster::builder().arguments("--tls").start().await).await;
}

#[tokio::test]
async fn copy_and_cancel_pass_through_a_host_on_another_machine() {
    let cluster = Cluster::builder().setting("SILT_PLANTED_BUG", "host-seems-remote");
    copy_and_cancel(cluster.arguments("--tls").start().await).await;
}

async fn copy_and_cancel(cluster: Cluster) {
    cluster.silt("tenant create shop").await;
    let url = cluster.url("shop/main").await;
    let psql = async |sql: &str| run(postgres_program("psql").args(["-qAtc", sql, &url])).await;

    psql("create table numbers (n bigint)").await.success();
    psql(r"\copy numbers from program 'seq 300000'").await.success();
    let expected: Vec<String> = (1..=300_000).map(|number| number.to_string()).collect();
    assert!(psql("copy numbers to stdout").await.success() == expected.join("\n"));

    let mut sleeper = postgres_program("psql");
    sleeper.args(["-c", "select pg_sleep(600)", &url]).stderr(Stdio::piped());
    let sleeper = sleeper.spawn().unwrap();
    let sleeping = "select count(*) from pg_stat_activity where wait_event = 'PgSleep'";
    until("the query runs", async || psql(sleeping).await.success() == "1").await;
    send_signal(sleeper.id().unwrap(), Signal::INT);
    let complaint = sleeper.wait_with_output().await.unwrap().stderr;
    assert!(String::from_utf8_lossy(&complaint).contains("canceling statement"));
}

#[tokio::test]
async fn a_client_that_stops_reading_keeps_its_place_only_while_its_backend_lives() {
    stop_reading(Cluster::builder().arguments("--tls").start().await).await;
}

#[tokio::test]
async fn a_client_that_stops_reading_loses_its_place_with_a_backend_on_another_machine() {
    let cluster = Cluster::builder().setting("SILT_PLANTED_BUG", "host-seems-remote");
    stop_reading(cluster.arguments("--tls").start().await).await;
}

async fn stop_reading(cluster: Cluster) {
    /// More than a relay allows for the last words of a backend that has gone.
    const LONG_PAUSE: Duration = Duration::from_secs(13);
    cluster.silt("tenant create shop").await;
    let url = cluster.url("shop/main").await;
    let psql = async |sql: &str| run(postgres_program("psql").args(["-qAtc", sql, &url])).await;
    // Each stops reading once the pipe of its output is full.
    let [slow, _stuck] = ["slow", "stuck"].map(|name| {
        let rows = "copy (select repeat('x', 999) from generate_series(1, 100000)) to stdout";
        let mut reader = postgres_program("psql");
        reader.args(["-qc", rows, &url]).env("PGAPPNAME", name);
        reader.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap()
    });
    let blocked = "select count(*) from pg_stat_activity where wait_event = 'ClientWrite'";
    until("both backends wait", async || psql(blocked).await.success() == "2").await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    let end =
        "select pg_terminate_backend(pid) from pg_stat_activity where application_name = 'stuck'";
    assert_eq!(psql(end).await.success(), "t");

    tokio::time::sleep(LONG_PAUSE).await;
    assert_eq!(slow.wait_with_output().await.unwrap().stdout.len(), 100_000_000);
    until("no place is held", async || cluster.try_figure("gateway-1", "load").await == Some(0))
        .await;
}
