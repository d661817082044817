//! `silt proxy`, and the forwarder of `silt run`, as their clients see them.

use std::fs;
use std::process::Stdio;

use bytes::Bytes;
use futures::future::join_all;
use futures::{SinkExt, StreamExt, TryStreamExt};
use rustix::process::Signal;
use serde_json::Value;
use silt_forwarder::Statistics;
use silt_testkit::{Cluster, Session, postgres_program, repository_file, run, send_signal, until};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio_postgres::{AsyncMessage, NoTls};

struct Proxy {
    process: Child,
    url: String,
}

impl Proxy {
    async fn start(command: &mut Command) -> Self {
        let mut process = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        let mut lines = BufReader::new(process.stdout.take().unwrap()).lines();
        Self { url: lines.next_line().await.unwrap().expect("it has ended"), process }
    }

    async fn of(cluster: &Cluster, arguments: &str) -> Self {
        Self::start(&mut cluster.command(&format!("proxy {arguments}"))).await
    }

    async fn connect(&self) -> Session {
        Session::connect(&self.url).await
    }

    fn peak_megabytes(&self) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.process.id().unwrap()));
        let status = status.unwrap();
        let peak = status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap();
        peak.parse::<u64>().unwrap() >> 10
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proxy_carries_copies_pipelines_cancels_and_notifications_in_bounded_memory() {
    carry_everything(Cluster::builder().arguments("--tls").start().await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_a_proxy_whose_gateway_is_on_another_machine_than_the_compute() {
    carry_everything(Cluster::builder().also_planting("host-seems-remote").start().await).await;
}

async fn carry_everything(cluster: Cluster) {
    cluster.silt("tenant create shop").await;
    let proxy = Proxy::of(&cluster, "shop/main").await;
    let session = proxy.connect().await;
    let before = proxy.peak_megabytes();

    // Each row sends back as much as it brings, while the client is still sending.
    session
        .execute(
            "create table sink (line text);
            create function echo() returns trigger language plpgsql
                as 'begin raise notice ''%'', new.line; return null; end';
            create trigger echo before insert on sink for each row execute function echo()",
        )
        .await;
    let mut rows = Box::pin(session.client.copy_in("copy sink from stdin").await.unwrap());
    let line = Bytes::from("x".repeat(50_000) + "\n");
    for _ in 0..1000 {
        rows.send(line.clone()).await.unwrap();
    }
    rows.as_mut().finish().await.unwrap();

    // The client reads nothing until the backend can send no more.
    let flood = "copy (select repeat('x', 999) from generate_series(1, 100000)) to stdout";
    let (unread, watcher) = (session.client.copy_out(flood).await.unwrap(), proxy.connect().await);
    let waits_for = async |event: &str| {
        let sql = format!("select count(*) from pg_stat_activity where wait_event = '{event}'");
        until(event, async || watcher.number(&sql).await == 1).await;
    };
    waits_for("ClientWrite").await;
    let bytes = unread.try_fold(0, async |sum, row| Ok(sum + row.len())).await.unwrap();
    assert_eq!(bytes, 100_000_000);
    assert!(proxy.peak_megabytes() < before + 20, "from {before} MB to {}", proxy.peak_megabytes());

    let requests = Vec::from_iter((0..2000).map(|n| format!("select rpad('{n}', 3000)")));
    let replies = join_all(requests.iter().map(|sql| session.value(sql))).await;
    assert!(replies.into_iter().eq((0..2000).map(|n| format!("{n:<3000}"))));

    let cancel = async {
        waits_for("PgSleep").await;
        session.client.cancel_token().cancel_query(NoTls).await.unwrap();
    };
    let cancelled = tokio::join!(session.try_rows("select pg_sleep(600)"), cancel).0.unwrap_err();
    assert!(cancelled.contains("canceling statement"), "{cancelled}");

    let (listener, mut connection) = tokio_postgres::connect(&proxy.url, NoTls).await.unwrap();
    let messages = futures::stream::poll_fn(move |context| connection.poll_message(context));
    let first = tokio::spawn(messages.into_future());
    listener.batch_execute("listen news").await.unwrap();
    session.execute("notify news, 'hello'").await;
    let heard = first.await.unwrap().0.unwrap().unwrap();
    assert!(matches!(heard, AsyncMessage::Notification(it) if it.payload() == "hello"));

    let last_words = session.try_rows("select pg_terminate_backend(pg_backend_pid())").await;
    assert!(last_words.unwrap_err().contains("terminating connection"));
    assert_eq!(watcher.number("select 1").await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proxy_opens_what_its_branchs_url_opens_and_keeps_its_own_url() {
    let cluster = Cluster::builder().arguments("--tls").start().await;
    cluster.silt("tenant create shop").await;
    let mut proxy = Proxy::of(&cluster, "shop/main").await;
    let (session, url) = (proxy.connect().await, proxy.url.clone());
    for sql in [r#"create role "ann.lee" login"#, "create database other", "create table t ()"] {
        session.execute(sql).await;
    }
    let psql = async |url: &str| {
        let who = "select user, current_database(), current_setting('transaction_read_only')";
        run(postgres_program("psql").args(["-XAtc", who, url])).await
    };
    for settings in ["sslmode=disable", "sslmode=require&channel_binding=require"] {
        let url = format!("{url}?user=ann.lee&dbname=other&{settings}");
        assert_eq!(psql(&url).await.success(), "ann.lee|other|off");
    }
    // No login that was made ahead is in the way.
    session.execute("drop database other").await;
    cluster.silt("branch create shop/fork").await;
    for (change, complaint) in [
        ("password=guess", "password authentication failed"),
        ("dbname=other", "does not exist"),
        ("user=admin", "admin"),
        ("options=--silt.branch%3Dshop/fork", "branch"),
    ] {
        let refusal = psql(&format!("{url}?{change}")).await.failure();
        assert!(refusal.contains(complaint), "{change}: {refusal}");
    }
    let at = format!("--at {}", cluster.lsn("shop/main").await);
    for (options, who) in [("--admin", "admin|app|off"), (&at, "app|app|on")] {
        let other = Proxy::of(&cluster, &format!("shop/main {options}")).await;
        assert_eq!(psql(&other.url).await.success(), who);
    }

    send_signal(proxy.process.id().unwrap(), Signal::TERM);
    assert!(proxy.process.wait().await.unwrap().success());
    let address = url.split(['@', '/']).nth(3).unwrap();
    let mut again = cluster.command(&format!("proxy --listen {address}"));
    again.env("SILT_BRANCH_URL", cluster.url("shop/main").await).env("SILT_DIR", "/nowhere");
    let again = Proxy::start(&mut again).await;
    assert_eq!((&again.url, psql(&url).await.success().as_str()), (&url, "app|app|off"));
    cluster.silt("branch rotate-password shop/main").await;
    assert!(psql(&url).await.failure().contains("password"), "it has fetched a new URL");
}

#[tokio::test(flavor = "multi_thread")]
async fn new_sessions_get_past_a_dead_gateway_and_a_fail_over_and_nothing_is_sent_twice() {
    let cluster = Cluster::builder().arguments("--gateways 2 --compute-hosts 2").start().await;
    cluster.create_tenant("shop").await.execute("create table orders (id int)").await;
    let proxy = Proxy::of(&cluster, "shop/main").await;
    let order = async || proxy.connect().await.execute("insert into orders values (1)").await;
    for gateway in ["gateway-1", "gateway-2"] {
        order().await;
        cluster.pause_node(gateway);
        order().await;
        cluster.kill_node(gateway).await;
        order().await;
        cluster.start_node(gateway).await;
    }

    let (session, watcher) = (proxy.connect().await, proxy.connect().await);
    let fail_over = async {
        let sleepers = "select count(*) from pg_stat_activity where wait_event = 'PgSleep'";
        until("it runs", async || watcher.number(sleepers).await == 1).await;
        let host = cluster.api().await.compute("shop", "main").await.unwrap().host;
        cluster.kill_node(host.as_str()).await;
    };
    let request = "insert into orders values (1); commit; select pg_sleep(600)";
    tokio::join!(session.try_rows(request), fail_over).0.unwrap_err();
    assert_eq!(proxy.connect().await.number("select count(*) from orders").await, 7);
}

/// Runs 200 selects. Returns the forwarder's statistics, and how many rounds the compute waited for.
async fn timed_run(cluster: &Cluster) -> (Statistics, u64) {
    let mut job = cluster.command("--json run --timing shop/main -- psql -XAtq");
    let outcome = run(job.args(["-c", "select 1"].repeat(200))).await;
    let report: Value = serde_json::from_str(&outcome.stderr).unwrap();
    assert_eq!(outcome.success().lines().count(), 200);
    let rounds = report["compute"]["timing"]["quorum_rounds"]["count"].as_u64().unwrap();
    (serde_json::from_value(report["forwarder"].clone()).unwrap(), rounds)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_gets_a_plain_url_and_its_selects_wait_for_no_round_of_the_compute() {
    let cluster = Cluster::builder().arguments("--tls --gateways 2").start().await;
    cluster.silt("tenant create shop").await;
    let script = r#"createdb -O "$PGUSER" own && psql -XAtc 'select 1' "$DATABASE_URL_DIRECT" \
        && echo "$DATABASE_URL" && echo "$PGHOST $PGUSER $PGSSLMODE$PGCHANNELBINDING""#;
    let printed = run(cluster.command("run shop/main -- sh -c").arg(script)).await.success();
    let ["1", url, "127.0.0.1 app"] = Vec::from_iter(printed.lines())[..] else {
        panic!("{printed}")
    };
    let url = reqwest::Url::parse(url).unwrap();
    assert_eq!((url.username(), url.host_str(), url.query()), ("app", Some("127.0.0.1"), None));
    let same = r#"[ "$DATABASE_URL" = "$DATABASE_URL_DIRECT" ] && psql -XAtc 'select 1'"#;
    run(cluster.command("run shop/main --direct -- sh -c").arg(same)).await.success();

    // On a starved machine a round can be too late or too old, which costs only time.
    until("hardly a select waits for the compute's round", async || {
        let (Statistics { term_ports, .. }, rounds) = timed_run(&cluster).await;
        term_ports.count >= 190 && rounds <= 10
    })
    .await;
    assert_eq!(cluster.silt("doctor shop/main").await, "ok       term ports");
    assert_eq!(cluster.silt("branch list shop").await.lines().count(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_reaches_no_term_port_falls_back_once_and_says_so() {
    let cluster = Cluster::builder().also_planting("term-port-is-silent").start().await;
    cluster.silt("tenant create shop").await;
    let silence = "no majority of the term ports answered (UDP: acceptor-";
    until("the host has passes", async || {
        let outcome = cluster.try_silt("doctor shop/main").await;
        outcome.code == Some(1) && outcome.stdout.contains(silence)
    })
    .await;
    let (statistics, rounds) = timed_run(&cluster).await;
    assert_eq!((statistics.term_ports.count, statistics.fallbacks.count), (0, 1));
    assert!(rounds >= 199, "{rounds}");
    let mut job = cluster.command("run --timing shop/main -- psql -X");
    let told = run(job.args(["-c", "select 1"].repeat(20))).await.stderr;
    assert!(told.contains(&format!("second round trip, since {silence}")), "{told}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_github_action_starts_a_proxy() {
    let cluster = Cluster::builder().arguments("--tls").start().await;
    cluster.silt("tenant create shop").await;
    let (outputs, token) = (cluster.dir().join("outputs"), cluster.secret("operator.token"));
    let (programs, inherited) = (Cluster::binary(), std::env::var("PATH").unwrap());
    let path = format!("{}:{inherited}", programs.parent().unwrap().display());
    let mut step = Command::new(repository_file("integrations/github-action/branch.sh"));
    step.env("GITHUB_OUTPUT", &outputs).env("RUNNER_TEMP", cluster.dir()).env("PATH", path);
    step.env("SILT_URL", cluster.api_url().await).env("SILT_TOKEN", &token);
    step.env("AUTHORITY", cluster.secret("authority.pem")).env("PROXY", "true");
    step.envs([("ACTION", "create"), ("TENANT", "shop"), ("BRANCH", "pr-7"), ("FROM", "main")]);
    let step = step.env("TTL_SECONDS", "3600").stdout(Stdio::piped()).process_group(0).spawn();
    let step = step.unwrap();
    let group = rustix::process::Pid::from_raw(step.id().unwrap().cast_signed()).unwrap();
    let ended = step.wait_with_output().await.unwrap();

    let outputs = fs::read_to_string(outputs).unwrap();
    let output = |name: &str| outputs.lines().find_map(|it| it.strip_prefix(name)).unwrap();
    let (url, direct) = (output("database-url="), output("database-url-direct="));
    let mut psql = postgres_program("psql");
    psql.env("PGSSLROOTCERT", output("authority-file=")).env("PGSSLMODE", "verify-full");
    let answer = run(psql.args(["-XAtc", "select user", url])).await;
    rustix::process::kill_process_group(group, Signal::TERM).unwrap();
    assert_eq!(answer.success(), "app");
    let masks = String::from_utf8(ended.stdout).unwrap();
    for url in [url, direct] {
        let password = url.split([':', '@']).nth(2).unwrap();
        assert!(masks.contains(&format!("::add-mask::{password}\n")), "{masks}");
    }
}
