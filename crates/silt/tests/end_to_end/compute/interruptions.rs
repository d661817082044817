//! Stops, pauses and cancels that find a backend in the middle of a request.

use std::time::{Duration, SystemTime};

use futures::StreamExt;
use silt_testkit::{Cluster, PATIENCE, Session, Signal, send_signal, until};
use tokio::time::timeout;

use super::{STATE, compute_of, family, status_field};

pub(super) const PAGE_SERVERS: [&str; 2] = ["pageserver-1", "pageserver-2"];
pub(super) const SCAN: &str = "select count(*) from cold";
const READING: &str = "select count(*) from pg_stat_activity where wait_event = 'DataFileRead'";
const EXCLUSIVE_LOCKS: &str =
    "select count(*) from pg_locks where mode = 'AccessExclusiveLock' and pid is null";

/// A session that has all that it needs for [`SCAN`] but the table's pages.
pub(super) async fn reader_of_a_cold_table(cluster: &Cluster) -> Session {
    let table = "create table cold with (autovacuum_enabled = off) \
        as select generate_series(1, 100000) n";
    cluster.create_tenant("shop").await.execute(table).await;
    cluster.silt("compute stop shop/main").await;
    let reader = cluster.connect("shop/main").await;
    reader.execute(&format!("explain {SCAN}")).await;
    reader
}

#[tokio::test]
async fn a_host_that_stops_while_a_backend_reads_saves_asynchronous_commits() {
    let builder = Cluster::builder().setting("SILT_PAGE_CACHE", 0);
    let cluster = builder.setting("SILT_POSTGRES_SETTINGS", "wal_writer_delay=10s").start().await;
    let reader = reader_of_a_cold_table(&cluster).await;
    let writer = cluster.connect("shop/main").await;
    writer.execute("create table rows (n int); insert into rows values (0)").await;
    writer.execute(&format!("set synchronous_commit = off; {READING}")).await;

    let host = cluster.pid_of("compute-1");
    PAGE_SERVERS.into_iter().for_each(|node| cluster.pause_node(node));
    let stop = async {
        until("the read waits", async || writer.number(READING).await > 0).await;
        writer.execute("insert into rows values (1)").await;
        writer.execute("insert into rows values (2)").await;
        send_signal(host, Signal::TERM);
    };
    tokio::join!(reader.try_rows(SCAN), stop).0.unwrap_err();
    PAGE_SERVERS.into_iter().for_each(|node| cluster.resume_node(node));
    until("the host has stopped", async || {
        status_field(host.cast_signed(), STATE).is_none_or(|state| state == "Z")
    })
    .await;

    cluster.start_node("compute-1").await;
    assert_eq!(cluster.connect("shop/main").await.rows("table rows").await, ["0", "1", "2"]);
}

/// For all that Postgres can tell, its machine was frozen, and its branch has a new compute. Its
/// clock is of no help, so it is the sleep in each row that must make it ask again.
#[tokio::test]
async fn a_running_query_sends_nothing_that_it_read_after_its_host_was_paused() {
    let cluster = Cluster::builder()
        .setting("SILT_PLANTED_BUG", "rounds-never-age")
        .keeping_frozen_sessions()
        .start()
        .await;
    assert_rows_stop_with_the_host(&cluster, "pg_sleep(0.05)", 0.0).await;
}

#[tokio::test]
async fn one_that_never_sleeps_sends_what_it_reads_for_a_tenth_of_a_second_at_most() {
    let work = "length(repeat('x', 1000000 + n))";
    assert_rows_stop_with_the_host(
        &Cluster::builder().keeping_frozen_sessions().start().await,
        work,
        0.1,
    )
    .await;
}

async fn assert_rows_stop_with_the_host(cluster: &Cluster, each_row: &str, seconds: f64) {
    // Each row is longer than the buffer in which Postgres collects its output.
    let times = format!(
        "copy (select extract(epoch from clock_timestamp()), repeat('x', 20000), {each_row} \
        from generate_series(1, 100000) n) to stdout"
    );
    let session = cluster.create_tenant("shop").await;
    let mut rows = std::pin::pin!(session.client.copy_out(&times).await.unwrap());
    rows.next().await.unwrap().unwrap();

    cluster.pause_node("compute-1");
    let threads = format!("/proc/{}/task", cluster.pid_of("compute-1"));
    until("the host is paused", async || {
        std::fs::read_dir(&threads).unwrap().all(|thread| {
            let thread = thread.unwrap().file_name().to_str().unwrap().parse().unwrap();
            status_field(thread, STATE).is_none_or(|state| state == "T")
        })
    })
    .await;
    let paused_at = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    let received: Vec<_> =
        rows.take_until(tokio::time::sleep(Duration::from_secs(4))).collect().await;
    cluster.resume_node("compute-1");
    for row in received {
        let row = String::from_utf8(row.unwrap().into()).unwrap();
        let read_at: f64 = row.split('\t').next().unwrap().parse().unwrap();
        assert!(read_at < paused_at + seconds, "a row was read {} s too late", read_at - paused_at);
    }
}

#[tokio::test]
async fn a_read_that_waits_for_page_servers_can_be_timed_out_and_terminated() {
    let builder = Cluster::builder().setting("SILT_PAGE_CACHE", 0);
    let cluster = builder.setting("SILT_READ_TIMEOUT", "1h").start().await;
    let reader = reader_of_a_cold_table(&cluster).await;
    let (victim, watcher) =
        (cluster.connect("shop/main").await, cluster.connect("shop/main").await);
    let pid = victim.number("select pg_backend_pid()").await;
    victim.execute(&format!("explain {SCAN}")).await;
    let is_reading = format!("{READING} and pid = {pid}");
    watcher.execute(&format!("{is_reading}; select pg_terminate_backend(0)")).await;

    PAGE_SERVERS.into_iter().for_each(|node| cluster.pause_node(node));
    let limited = format!("set local statement_timeout = 100; {SCAN}");
    let timed_out = timeout(PATIENCE, reader.try_rows(&limited)).await;
    let error = timed_out.expect("the timeout was ignored").unwrap_err();
    assert!(error.contains("statement timeout"), "{error}");
    let terminate = async {
        until("the read waits", async || watcher.number(&is_reading).await > 0).await;
        watcher.execute(&format!("select pg_terminate_backend({pid})")).await;
    };
    let (terminated, ()) = tokio::join!(timeout(PATIENCE, victim.try_rows(SCAN)), terminate);
    PAGE_SERVERS.into_iter().for_each(|node| cluster.resume_node(node));

    let error = terminated.expect("the termination was ignored").unwrap_err();
    assert!(error.contains("administrator command"), "{error}");
    // The reply that was abandoned is not taken for that of a later request.
    assert_eq!(reader.number("select sum(n) from cold").await, 5_000_050_000);
}

#[tokio::test]
async fn a_write_that_waits_for_room_in_the_scratch_can_be_timed_out() {
    let builder = Cluster::builder().setting("SILT_SCRATCH_LIMIT", "16MiB");
    let cluster = builder.setting("SILT_READ_TIMEOUT", "1h").start().await;
    let session = cluster.create_tenant("shop").await;
    let load =
        |rows| format!("insert into rows select repeat('x', 500) from generate_series(1, {rows})");
    session.execute("create table rows (line text) with (autovacuum_enabled = off)").await;
    session.execute(&load(100)).await;

    PAGE_SERVERS.into_iter().for_each(|node| cluster.pause_node(node));
    let limited = format!("set local statement_timeout = '3s'; {}", load(100_000));
    let timed_out = timeout(PATIENCE, session.try_rows(&limited)).await;
    PAGE_SERVERS.into_iter().for_each(|node| cluster.resume_node(node));

    // The latter if Postgres held a buffer's lock.
    let error = timed_out.expect("the timeout was ignored").unwrap_err();
    assert!(error.contains("statement timeout") || error.contains("Operation canceled"), "{error}");
    assert_eq!(session.number("select count(*) from rows").await, 100);
}

/// `CREATE DATABASE` reads `pg_tablespace` to clean up, before its transaction aborts.
#[tokio::test]
async fn a_cancelled_copy_of_a_database_leaves_no_page_of_it_unreadable() {
    const COPY: &str = "create database copy template source";
    let builder = Cluster::builder().setting("SILT_PAGE_CACHE", 0);
    let builder = builder.setting("SILT_SHARED_BUFFERS", "2MiB");
    let cluster = builder.setting("SILT_POSTGRES_SETTINGS", "autovacuum=off").start().await;
    cluster.create_tenant("shop").await.execute("create database source").await;
    cluster.silt("compute stop shop/main").await;
    let (copier, watcher) =
        (cluster.connect("shop/main").await, cluster.connect("shop/main").await);
    let pid = copier.number("select pg_backend_pid()").await;
    let fill_and_cancel = |rows, pid| {
        format!(
            "with added as (insert into filler select generate_series(1, {rows}) returning n) \
            select pg_cancel_backend({pid}) from (select count(*) from added) as all_added"
        )
    };
    watcher.execute("create table filler (n int)").await;
    // It needs the same catalogs, and displaces none of them.
    copier.execute("create database warm strategy file_copy").await;
    watcher.execute(&format!("{}; {READING}", fill_and_cancel(1000, 0))).await;

    PAGE_SERVERS.into_iter().for_each(|node| cluster.pause_node(node));
    let (copied, ()) = tokio::join!(copier.try_rows(COPY), async {
        until("the read waits", async || watcher.number(READING).await > 0).await;
        // This many rows leave no other page in the buffers.
        watcher.execute(&fill_and_cancel(400_000, pid)).await;
        // Longer than a wait that is cancelled goes on.
        tokio::time::sleep(Duration::from_secs(2)).await;
        PAGE_SERVERS.into_iter().for_each(|node| cluster.resume_node(node));
    });
    copied.unwrap_err();
    timeout(PATIENCE, copier.execute(COPY)).await.expect("a page is being read for ever");
}

/// The process of a session of `shop/main`, by its id outside the sandbox.
async fn backend_of(cluster: &Cluster, session: &Session) -> u32 {
    let inner = format!("\t{}", session.number("select pg_backend_pid()").await);
    let postmaster = compute_of(cluster, "main").await.unwrap().pid.cast_signed();
    let backend = family(postmaster).into_iter().find(|pid| {
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
        status.lines().any(|line| line.starts_with("NSpid:") && line.ends_with(&inner))
    });
    backend.unwrap().cast_unsigned()
}

/// The copy fails to write another table's dirty buffer, and then needs one for `pg_tablespace`.
#[tokio::test]
async fn a_copy_of_a_database_that_finds_the_scratch_full_leaves_no_page_unwritable() {
    const CHECKPOINT: &str = "create database other strategy file_copy";
    // Unlike a sequential scan, this takes all the buffers.
    const FILL: &str = "set enable_seqscan = off; delete from wide where ctid > '(0,0)'";
    let builder = Cluster::builder().setting("SILT_SHARED_BUFFERS", "2MiB");
    let builder = builder.setting("SILT_SCRATCH_LIMIT", "16MiB");
    let builder = builder.setting("SILT_SCRATCH_TARGET", "1MiB").setting("SILT_READ_TIMEOUT", "5s");
    let cluster = builder.setting("SILT_POSTGRES_SETTINGS", "autovacuum=off;jit=off").start().await;
    let table = "create table wide with (fillfactor = 10) \
        as select repeat('x', 500) from generate_series(1, 4000)";
    cluster.create_tenant("shop").await.execute(table).await;
    cluster.silt("compute stop shop/main").await;
    let (copier, filler) = (cluster.connect("shop/main").await, cluster.connect("shop/main").await);
    // Only page servers have the template once it is evicted, but the page cache has `wide`.
    filler.execute("create database source").await;
    filler.execute("create table churn as select generate_series(1, 600000)").await;
    filler.execute(&format!("select count(*) from wide; {FILL} and ctid < '(0,1)'")).await;
    copier.execute(CHECKPOINT).await;
    copier.execute("drop database other").await;
    let backend = backend_of(&cluster, &copier).await;
    filler.execute(READING).await;

    PAGE_SERVERS.into_iter().for_each(|node| cluster.pause_node(node));
    let (copied, ()) =
        tokio::join!(copier.try_rows("create database copy template source"), async {
            until("the read waits", async || filler.number(READING).await > 0).await;
            // It is held in that wait, and gets its page only once the scratch is full.
            tokio::time::sleep(Duration::from_millis(500)).await;
            send_signal(backend, Signal::STOP);
            PAGE_SERVERS.into_iter().for_each(|node| cluster.resume_node(node));
            tokio::time::sleep(Duration::from_secs(2)).await;
            PAGE_SERVERS.into_iter().for_each(|node| cluster.pause_node(node));
            let filled = filler.try_rows(FILL).await;
            send_signal(backend, Signal::CONT);
            filled.unwrap_err();
        });
    PAGE_SERVERS.into_iter().for_each(|node| cluster.resume_node(node));
    copied.unwrap_err();
    timeout(PATIENCE, copier.execute(CHECKPOINT)).await.expect("a page is being written for ever");
    assert_eq!(filler.number("select count(*) from wide").await, 4000);
}

/// The id of a transaction that has dropped `cold`, and a session in which `commit` ends it. Its
/// compute knows nothing yet of the table's files, and must ask page servers.
async fn drop_of_a_cold_table(cluster: &Cluster, commit: &str) -> (i64, Session) {
    // These have more files than a host lists ahead of time.
    const TABLES: &str = "do $$ begin for i in 1..2800 loop \
        execute format('create table t%s (line text)', i); commit; end loop; end $$";
    const DROP: &str = "begin; drop table cold; select txid_current()";
    let session = cluster.create_tenant("shop").await;
    session.execute("create table cold (); set synchronous_commit = off").await;
    session.execute(TABLES).await;
    let mut prepared = None;
    if commit != "commit" {
        prepared = Some(session.number(DROP).await);
        session.execute("prepare transaction 'drop'").await;
    }
    cluster.silt("compute stop shop/main").await;
    let session = cluster.connect("shop/main").await;
    session.execute("create table warm (); table pg_prepared_xacts").await;
    match prepared {
        Some(xid) => (xid, session),
        None => (session.number(DROP).await, session),
    }
}

async fn cancel_while_dropped_files_are_removed(commit: &str) {
    let cluster = Cluster::builder().setting("SILT_READ_TIMEOUT", "1h").start().await;
    let (xid, dropper) = drop_of_a_cold_table(&cluster, commit).await;
    let pid = dropper.number("select pg_backend_pid()").await;
    let (watcher, status) = (cluster.connect("shop/main").await, format!("txid_status({xid})"));
    let has_committed = async || watcher.value(&format!("select {status}")).await == "committed";
    let cancel = async |pid| watcher.execute(&format!("select pg_cancel_backend({pid})")).await;
    cancel(0).await;
    assert!(!has_committed().await);

    PAGE_SERVERS.into_iter().for_each(|node| cluster.pause_node(node));
    let (committed, ()) = tokio::join!(dropper.try_rows(commit), async {
        until("it has committed", has_committed).await;
        cancel(pid).await;
        // Longer than a wait that is cancelled goes on.
        tokio::time::sleep(Duration::from_secs(2)).await;
        PAGE_SERVERS.into_iter().for_each(|node| cluster.resume_node(node));
    });
    committed.unwrap();
    assert_eq!(watcher.number(EXCLUSIVE_LOCKS).await, 0);
}

#[tokio::test]
async fn a_cancel_fails_no_commit_that_has_taken_effect() {
    cancel_while_dropped_files_are_removed("commit").await;
}

#[tokio::test]
async fn a_cancel_fails_no_commit_of_a_prepared_transaction_that_has_taken_effect() {
    cancel_while_dropped_files_are_removed("commit prepared 'drop'").await;
}

#[tokio::test]
async fn a_prepared_transaction_that_commits_without_page_servers_leaves_no_lock() {
    const COMMIT: &str = "commit prepared 'drop'";
    let cluster = Cluster::builder().setting("SILT_READ_TIMEOUT", "10s").start().await;
    let (_, dropper) = drop_of_a_cold_table(&cluster, COMMIT).await;
    PAGE_SERVERS.into_iter().for_each(|node| cluster.pause_node(node));
    let _ = dropper.try_rows(COMMIT).await;
    PAGE_SERVERS.into_iter().for_each(|node| cluster.resume_node(node));

    let session = cluster.connect("shop/main").await;
    assert_eq!(session.number(EXCLUSIVE_LOCKS).await, 0);
    assert_eq!(session.value("select to_regclass('cold') is null").await, "t");
}

#[tokio::test]
async fn listings_that_wait_for_each_other_share_one_read_timeout() {
    const READ_TIMEOUT: Duration = Duration::from_secs(10);
    const SIZE: &str = "select pg_relation_size('cold')";
    let cluster = Cluster::builder().setting("SILT_READ_TIMEOUT", "10s").start().await;
    drop_of_a_cold_table(&cluster, "commit").await.1.execute("rollback").await;
    let mut sessions = Vec::new();
    for _ in 0..12 {
        let session = cluster.connect("shop/main").await;
        session.execute("select pg_relation_size('warm'), pg_relation_filepath('cold')").await;
        sessions.push(session);
    }
    PAGE_SERVERS.into_iter().for_each(|node| cluster.pause_node(node));
    // On a busy machine a server answers for a moment after it was signalled.
    for server in PAGE_SERVERS.map(|node| cluster.pid_of(node).cast_signed()) {
        until("the server is paused", async || status_field(server, STATE).unwrap() == "T").await;
    }
    let all = futures::future::join_all(sessions.iter().map(|session| session.try_rows(SIZE)));
    let answers = timeout(5 * READ_TIMEOUT, all).await;
    PAGE_SERVERS.into_iter().for_each(|node| cluster.resume_node(node));

    assert!(answers.expect("each waits a timeout of its own").iter().all(Result::is_err));
    assert_eq!(sessions[0].number(SIZE).await, 0);
}
