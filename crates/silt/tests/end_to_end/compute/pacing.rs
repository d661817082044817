//! Beside slow page servers, the processes that write bulk WAL pause, and no other session does.

use std::time::Duration;

use silt_testkit::{Cluster, Session, eventually, until};

const ENDLESS_ROWS: &str =
    "select g::int % 1000 n, repeat('x', 500) line from (select generate_series(1, 2e9::int) g) s";

/// Lets page servers run for a tenth of the time.
async fn slow_down_page_servers(cluster: &Cluster) {
    loop {
        cluster.pause_node("pageserver-1");
        tokio::time::sleep(Duration::from_millis(90)).await;
        cluster.resume_node("pageserver-1");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// Commits small transactions on `session` until `count` processes pause that meet `condition`.
async fn until_paused(session: &Session, count: usize, condition: &str) -> Vec<String> {
    let paused =
        format!("select pid from pg_stat_activity where wait_event = 'Extension' and {condition}");
    eventually(condition, async || {
        session.execute("insert into events values (-1, 'small')").await;
        Some(session.rows(&paused).await).filter(|pids| pids.len() >= count)
    })
    .await
}

/// Runs `statements` side by side, and cancels them once each of them pauses.
async fn pause_and_cancel(cluster: &Cluster, watcher: &Session, statements: &[&str]) {
    let run = async |statement: &&str| {
        let session = cluster.connect("shop/main").await;
        let error = session.try_rows(statement).await.unwrap_err();
        assert!(error.contains("canceling statement"), "{statement}: {error}");
    };
    let cancel = async {
        for pid in until_paused(watcher, statements.len(), "backend_type = 'client backend'").await
        {
            watcher.execute(&format!("select pg_cancel_backend({pid})")).await;
        }
    };
    tokio::join!(futures::future::join_all(statements.iter().map(run)), cancel);
}

#[tokio::test]
async fn bulk_writers_of_every_kind_pause_where_they_can_be_cancelled_and_hold_up_no_commit() {
    for major in [15, 18] {
        let builder = Cluster::builder().arguments("--pageservers 1");
        let cluster = &builder.setting("SILT_INGEST_LAG_MAX", "1MiB").start().await;
        cluster.silt(&format!("tenant create shop --postgres {major}")).await;
        let watcher = &cluster.connect("shop/main --admin").await;
        let tables = "create table events (n int, line text) with (autovacuum_enabled = off);
            create table wide with (autovacuum_enabled = off) as
                select g n, repeat(md5(g::text), 16) line from generate_series(1, 60000) g";
        cluster.connect("shop/main").await.execute(tables).await;

        let work = async {
            let (insert, copy) = (
                format!("insert into events {ENDLESS_ROWS}"),
                format!("create table copy as {ENDLESS_ROWS}"),
            );
            let batches = "do $$ begin loop
                insert into events select g, repeat('x', 500) from generate_series(1, 100) g;
                commit; end loop; end $$";
            let messages = "select count(pg_logical_emit_message(true, 'p', repeat('x', 9000)))
                from (select generate_series(1, 2e9::int)) s";
            pause_and_cancel(cluster, watcher, &[&insert, &insert, &copy, batches, messages]).await;
            let indexes = "do $$ begin loop create index on wide (line); end loop; end $$";
            pause_and_cancel(cluster, watcher, &[indexes]).await;
        };
        tokio::select! {
            () = work => cluster.resume_node("pageserver-1"),
            () = slow_down_page_servers(cluster) => {}
        }
        until("the pauses are counted", async || {
            cluster.figure("compute-1", "slowed_writes").await > 0
        })
        .await;
        assert_eq!(cluster.figure("compute-1", "held_appends").await, 0);
    }
}
