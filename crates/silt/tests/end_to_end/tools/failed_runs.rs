//! What can be examined after a failure: a kept fork, and a branch's Postgres log.

use std::path::Path;
use std::process::Stdio;

use rustix::process::Signal;
use serde_json::Value;
use silt_testkit::{Cluster, Outcome, Session, files_under, run, send_signal, until};
use tokio::io::{AsyncBufReadExt, BufReader};

async fn token(cluster: &Cluster, rights: &str) -> String {
    cluster.silt(&format!("token create --tenant shop {rights}")).await
}

async fn with_token(cluster: &Cluster, token: &str, line: &str, more: &[&str]) -> Outcome {
    run(cluster.command(line).args(more).env("SILT_TOKEN", token)).await
}

fn saved_logs(cluster: &Cluster) -> Vec<String> {
    let files = files_under(&cluster.dir().join("objects/server-logs"));
    files.into_iter().filter_map(|path| std::fs::read_to_string(path).ok()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failed_run_shows_its_errors_and_keeps_its_fork_if_asked() {
    let cluster = Cluster::start().await;
    let main = cluster.create_tenant("shop").await;
    main.execute("create table items (id int)").await;
    let ci = token(&cluster, "--forks-only").await;
    let job = async |flags: &str, sql: &str| {
        let line = format!("run shop/main {flags} -- psql -Xq -c");
        with_token(&cluster, &ci, &line, &["insert into items values (7)", "-c", sql]).await
    };

    job("--keep-on-failure", "select 1").await.success();
    let told = job("", "select 1 / 0").await.failure();
    assert!(told.contains("] STATEMENT:  select 1 / 0") && !told.contains("kept"), "{told}");
    assert!(told.contains("  1      insert into items values ($1)"), "{told}");
    let refusal = job("--keep-on-failure=0s", "select 1").await.failure();
    assert!(refusal.contains("at least a second"), "{refusal}");
    assert!(!cluster.silt("branch list shop").await.contains("run-"));

    let told = job("--json --keep-on-failure=2d", "select 1 / 0").await.failure();
    assert!(!told.contains("warning") && !told.contains("://"), "{told}");
    let report: Value = serde_json::from_str(told.lines().last().unwrap()).unwrap();
    let fork = report["branch"].as_str().unwrap();
    let api = cluster.api().await;
    let kept = api.branch("shop", fork.strip_prefix("shop/").unwrap()).await.unwrap();
    let hours = (kept.expires_at.unwrap().0 - kept.created_at.0 + 1_800_000_000) / 3_600_000_000;
    assert_eq!(hours, 48);
    assert_eq!(cluster.connect(fork).await.number("select id from items").await, 7);
    let extensions = "select count(*) from pg_extension where extname = 'pg_stat_statements'";
    assert_eq!(cluster.connect(fork).await.number(extensions).await, 0);

    let log = with_token(&cluster, &ci, "logs", &[fork]).await.success();
    assert!(log.contains("ERROR:  division by zero"), "{log}");
    let refusal = with_token(&cluster, &ci, "logs shop/main", &[]).await.failure();
    assert!(refusal.contains("forks-only"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_reads_only_its_own_lines_escaped_and_bounded() {
    let cluster = Cluster::start().await;
    let app = cluster.create_tenant("shop").await;
    let admin = Session::connect(&cluster.silt("url shop/main --admin").await).await;
    let tenants = token(&cluster, "").await;
    let read = async || with_token(&cluster, &tenants, "logs shop/main", &[]).await.success();

    admin.try_rows("comment on role nobody is 'hunter2'").await.unwrap_err();
    admin.execute("set session authorization app").await;
    admin.try_rows("select 'hunter3'::int").await.unwrap_err();
    app.try_rows("select '\u{1b}[2J\r\u{9b}\u{202e}é'::int").await.unwrap_err();
    until("an operator reads all of it", async || {
        let log = cluster.silt("logs shop/main").await;
        ["hunter2", "hunter3", "é'::int"].iter().all(|text| log.contains(text))
    })
    .await;
    let (log, pid) = (read().await, app.number("select pg_backend_pid()").await);
    let escaped = r"STATEMENT:  select '\u{1b}[2J\r\u{9b}\u{202e}é'::int";
    assert!(log.contains(&format!("Z [{pid}] {escaped}")) && !log.contains("hunter"), "{log}");

    app.execute("do $$ begin for n in 1..20000 loop raise log 'line %', n; end loop; end $$").await;
    until("the flood has passed", async || read().await.contains("line 20000")).await;
    let log = read().await;
    assert!(log.len() < 300_000 && log.contains("earlier lines were dropped"), "{}", log.len());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_computes_logs_outlive_their_host_but_not_their_branch() {
    let cluster = Cluster::start_embedded().await;
    cluster.silt("tenant create shop").await;
    let fail_and_sleep = async |branch: &str, text: &str| {
        cluster.connect(branch).await.try_rows(text).await.unwrap_err();
        cluster.silt(&format!("compute stop {branch}")).await;
    };
    cluster.silt("branch create shop/work --from main").await;
    for round in 0..9 {
        fail_and_sleep("shop/work", &format!("round{round}")).await;
    }
    cluster.silt("branch create shop/child --from work").await;
    fail_and_sleep("shop/child", "childish").await;
    until("eight of the one and one of the other are saved", async || {
        let logs = saved_logs(&cluster);
        let has = |text| logs.iter().any(|log| log.contains(text));
        logs.len() == 9 && has("childish") && !has("round0")
    })
    .await;

    let nodes = cluster.json("status").await;
    for host in nodes["nodes"].as_array().unwrap().iter().filter(|it| it["role"] == "compute") {
        cluster.kill_node(host["name"].as_str().unwrap()).await;
        cluster.start_node(host["name"].as_str().unwrap()).await;
    }
    let log = cluster.silt("logs shop/work").await;
    let statements = log.lines().filter_map(|line| Some(line.split_once("STATEMENT:  round")?.1));
    assert_eq!(String::from_iter(statements), "12345678");

    // The first one's pages live on in its child.
    for (branch, left) in [("work", 1), ("child", 0)] {
        cluster.silt(&format!("branch delete shop/{branch}")).await;
        until("its log is gone", async || saved_logs(&cluster).len() == left).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_texts_of_statements_are_bounded_and_hold_no_password() {
    let cluster = Cluster::start().await;
    let app = cluster.create_tenant("shop").await;
    let admin = Session::connect(&cluster.silt("url shop/main --admin").await).await;
    admin
        .execute("create extension pg_stat_statements; create role other password 'hunter2'")
        .await;
    let comment = "x".repeat(1 << 20);
    for columns in 0..12 {
        app.execute(&format!("select /* {comment} */ 1{}", ", 1".repeat(columns))).await;
    }
    let size = "select size from pg_stat_file('pg_stat_tmp/pgss_query_texts.stat')";
    assert_eq!(admin.number(size).await >> 20, 3);
    let count = "select count(*) from pg_stat_statements where";
    assert_eq!(admin.number(&format!("{count} userid = 'app'::regrole")).await, 12);
    assert_eq!(admin.number(&format!("{count} query like '%hunter2%'")).await, 0);

    // Whoever guesses the password and runs the statement elsewhere gets another hash of it.
    cluster.silt("branch create shop/guess").await;
    let guesser = Session::connect(&cluster.silt("url shop/guess --admin").await).await;
    let again = "drop role other; create role other password 'hunter2'";
    let other_session = Session::connect(&cluster.silt("url shop/main --admin").await).await;
    tokio::join!(guesser.execute(again), other_session.execute(again));
    let counted =
        "select queryid, calls from pg_stat_statements where query like 'create role other%'";
    let (ours, guessed) = tokio::join!(admin.value(counted), guesser.value(counted));
    assert_ne!(ours.strip_suffix("|2").unwrap(), guessed.strip_suffix("|1").unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_slowest_statements_include_a_migration_without_its_constants() {
    let cluster = Cluster::start().await;
    cluster.create_tenant("shop").await.execute("create table orders as select 1 as total").await;
    let mut script = "alter table orders alter total type text using 'hunter1' || pg_sleep(0.1);
        do $$ begin perform 'hunter2'; end $$; create role other password 'hunter3';
        alter role other set application_name = hunter4; set application_name = hunter5; begin;"
        .to_owned();
    // These are more than `pg_stat_statements` has room for.
    script.extend((0..3000).map(|n| format!("savepoint s{n}; release s{n};")));
    let migration = cluster.dir().join("migration.sql");
    std::fs::write(&migration, script).unwrap();
    let mut job = cluster.command("run shop/main --json -- sh -c");
    let told = run(job.arg("psql -Xqf $0; false").arg(migration)).await.failure();
    let report: Value = serde_json::from_str(told.lines().last().unwrap()).unwrap();
    let statements = report["slowest_statements"].as_array().unwrap().iter();
    let mut texts = Vec::from_iter(statements.map(|it| it["text"].as_str().unwrap()));
    texts.sort_unstable();
    let migration = "alter table orders alter total type text using ? || pg_sleep(0.1)";
    assert_eq!(texts, [migration, "create role other password ?", "do $$ begin perform ?; end $$"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_statement_hides_no_error() {
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop").await;
    let migration = cluster.dir().join("migration.sql");
    let rows = ",\n(1)".repeat(20_000);
    std::fs::write(&migration, format!("select absent; values (1 / 0){rows};")).unwrap();
    let mut job = cluster.command("run shop/main -- sh -c");
    let told = run(job.arg("psql -Xqf $0 2>/dev/null; false").arg(migration)).await.failure();
    assert!(told.contains("ERROR:  division by zero") && told.contains("select absent"), "{told}");
    assert!(told.lines().count() < 40 && !told.contains("SLOWEST"), "{told}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_to_stop_cuts_short_the_report_on_a_frozen_host() {
    let cluster = Cluster::start_embedded().await;
    cluster.silt("tenant create shop").await;
    let mut job = cluster.command("run shop/main --keep-on-failure -- sh -c");
    job.arg("psql -Xqc '' && echo $SILT_BRANCH $$; cat; exit 7");
    job.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut job = job.spawn().unwrap();
    let mut said = BufReader::new(job.stdout.take().unwrap()).lines();
    let said = said.next_line().await.unwrap().unwrap();
    let (fork, shell) = said.split_once(' ').unwrap();
    let compute = cluster.api().await.compute("shop", &fork["shop/".len()..]).await.unwrap();
    cluster.pause_node(&compute.host.to_string());
    drop(job.stdin.take());
    until("the command has ended", async || !Path::new("/proc").join(shell).exists()).await;

    send_signal(job.id().unwrap(), Signal::TERM);
    let outcome = job.wait_with_output().await.unwrap();
    cluster.resume_node(&compute.host.to_string());
    let told = String::from_utf8_lossy(&outcome.stderr);
    assert!(told.contains("interrupted") && told.contains(fork), "{told}");
    assert_eq!(outcome.status.code(), Some(7));
}

#[tokio::test]
async fn a_run_keeps_its_exit_code_though_nobody_reads_its_report() {
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop").await;
    for code in [0, 3] {
        let (_, unread) = std::io::pipe().unwrap();
        let mut job = cluster.command("run shop/main --timing -- sh -c");
        job.arg(format!("psql -Xc 'select 1 / 0' 2>/dev/null; exit {code}")).stderr(unread);
        assert_eq!(job.status().await.unwrap().code(), Some(code));
    }
    let (_, unread) = std::io::pipe().unwrap();
    let mut job = cluster.command("run shop/main -- no-such-program");
    assert_eq!(job.stderr(unread).status().await.unwrap().code(), Some(1));
}

#[tokio::test]
async fn on_a_terminal_a_run_passes_on_a_sent_interrupt_but_not_ctrl_c() {
    // The command leaves the terminal's group, so it hears only what is passed on.
    const ON_A_TERMINAL: &str = r#"
import os, pty, signal, sys
for is_sent in True, False:
    pid, terminal = pty.fork()
    if not pid:
        job = f"echo begun; exec sleep {20 if is_sent else 1}"
        os.execv(sys.argv[1], ["silt", "run", "shop/main", "--", "setsid", "sh", "-c", job])
    os.read(terminal, 100)
    os.kill(pid, signal.SIGINT) if is_sent else os.write(terminal, b"\x03")
    print(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]))"#;
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop").await;
    let mut python = tokio::process::Command::new("/usr/bin/python3");
    python.args(["-c", ON_A_TERMINAL]).arg(Cluster::binary()).env("SILT_DIR", cluster.dir());
    assert_eq!(run(python.env_remove("SILT_URL")).await.success(), "130\n0");
}
