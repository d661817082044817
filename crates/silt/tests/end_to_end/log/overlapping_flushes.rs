//! Flushes of the WAL wait for their quorum side by side, and none ends before it has one.

use std::collections::BTreeSet;

use futures::future::join_all;
use silt_testkit::{Cluster, Session, until};

const ADMIN: &str = "shop/main --admin";

/// Statements that flush for different reasons, each with a condition that shows its effect.
const FLUSHES: [(&str, &str); 9] = [
    ("vacuum emptied", "(pg_stat_file(pg_relation_filepath('emptied'))).size = 0"),
    ("insert into notes values (1)", "exists (select from notes where n = 1)"),
    ("insert into notes values (2); notify news", "exists (select from notes where n = 2)"),
    ("insert into notes values (nextval('three'))", "exists (select from notes where n = 3)"),
    ("commit prepared 'four'", "exists (select from notes where n = 4)"),
    ("rollback prepared 'five'", "not exists (select from pg_prepared_xacts where gid = 'five')"),
    (
        "begin; insert into notes values (6); prepare transaction 'six'",
        "exists (select from pg_prepared_xacts where gid = 'six')",
    ),
    ("drop table dropped", "not exists (select from pg_class where relname = 'dropped')"),
    (
        "vacuum full pg_shdescription",
        "pg_read_binary_file('global/pg_filenode.map') <> (select map from earlier)",
    ),
];

#[tokio::test(flavor = "multi_thread")]
async fn no_cancel_or_termination_ends_a_flush_that_has_no_quorum() {
    let cluster = Cluster::builder()
        // So that a session can tell what it sees while no quorum answers.
        .setting("SILT_PLANTED_BUG", "answers-go-unconfirmed")
        .setting("SILT_QUORUM_PATIENCE", "1h")
        .setting("SILT_POSTGRES_SETTINGS", "autovacuum=off");
    let cluster = cluster.start().await;
    cluster.silt("tenant create shop").await;
    let url = cluster.url(ADMIN).await;
    let watcher = Session::connect(&url).await;
    for statement in [
        "create table notes (n int); create sequence three start 3; create table dropped ();
         create table emptied as select generate_series(1, 5000); delete from emptied;
         create table earlier as select pg_read_binary_file('global/pg_filenode.map') as map",
        "begin; insert into notes values (4); prepare transaction 'four'",
        "begin; insert into notes values (5); prepare transaction 'five'",
    ] {
        watcher.execute(statement).await;
    }
    let shows = async |effect| watcher.value(&format!("select {effect}")).await == "t";
    let sessions = join_all(FLUSHES.map(|_| Session::connect(&url))).await;

    let silent = ["acceptor-1", "acceptor-2"];
    silent.into_iter().for_each(|node| cluster.pause_node(node));
    let flushing =
        "from pg_stat_activity where wait_event ilike 'walsync' and backend_type ^@ 'client'";
    let count_flushing = async || watcher.number(&format!("select count(*) {flushing}")).await;
    let mut clients = Vec::new();
    for (session, (statement, _)) in sessions.into_iter().zip(FLUSHES) {
        clients.push(tokio::spawn(async move { session.try_rows(statement).await }));
        let what = format!("{statement:?} flushes beside the others");
        until(&what, async || count_flushing().await == clients.len() as i64).await;
    }
    for signal in ["pg_cancel_backend", "pg_terminate_backend"] {
        for _ in 0..20 {
            watcher.execute(&format!("select {signal}(pid) {flushing};").repeat(20)).await;
            for (statement, effect) in FLUSHES {
                assert!(!shows(effect).await, "{statement:?} shows before it is saved");
            }
        }
    }
    assert_eq!(count_flushing().await, clients.len() as i64);
    assert!(!clients.iter().any(|client| client.is_finished()));

    silent.into_iter().for_each(|node| cluster.resume_node(node));
    for (statement, effect) in FLUSHES {
        until(&format!("{statement:?} shows"), async || shows(effect).await).await;
    }
}

/// With few WAL buffers, backends write without flushing while others wait. The WAL writer flushes
/// less than they have, and a switch flushes amid a write.
#[tokio::test(flavor = "multi_thread")]
async fn what_was_seen_or_acknowledged_survives_whoever_else_writes_the_wal() {
    const CLIENTS: usize = 8;
    let cluster = Cluster::builder();
    let settings = "wal_buffers=32kB;wal_writer_delay=1ms";
    let cluster = cluster.setting("SILT_POSTGRES_SETTINGS", settings).start().await;
    cluster.silt("tenant create shop").await;
    let url = &cluster.url(ADMIN).await;
    let watcher = Session::connect(url).await;
    watcher.execute("create table receipts (id int primary key); create table bulk (t text)").await;

    let commit = async |(client, session): (usize, Session)| {
        let mut acknowledged = Vec::new();
        for id in (client..).step_by(CLIENTS) {
            match session.try_rows(&format!("insert into receipts values ({id})")).await {
                Ok(_) => acknowledged.push(id.to_string()),
                Err(error) if error.contains("canceling statement") => {}
                Err(_) => break,
            }
        }
        acknowledged
    };
    let disturbances = [
        "begin; insert into bulk select repeat('x', 500) from generate_series(1, 200); commit",
        "set synchronous_commit = off; insert into bulk values ('')",
        "select pg_cancel_backend(pid) from pg_stat_activity where query ^@ 'insert into receipts'",
    ];
    let disturb = async |(session, statement): (Session, &str)| {
        while session.try_rows(statement).await.is_ok() {}
    };
    let watch = async {
        let (mut flushed, mut seen) = ("0/0".to_owned(), Vec::new());
        for receipts in [1000, 2000, 3000] {
            watcher.execute("select pg_switch_wal()").await;
            while seen.len() < receipts {
                let ask =
                    format!("select l from pg_current_wal_flush_lsn() l where l >= '{flushed}'");
                flushed = watcher.rows(&ask).await.pop().expect("the flushed LSN has gone back");
                seen = watcher.rows("select id from receipts").await;
            }
        }
        cluster.silt("compute stop shop/main --kill").await;
        seen
    };
    let clients = join_all([url; CLIENTS].map(|url| Session::connect(url))).await;
    let others = join_all(disturbances.map(|_| Session::connect(url))).await;
    let (acknowledged, _, seen) = tokio::join!(
        join_all(clients.into_iter().enumerate().map(commit)),
        join_all(others.into_iter().zip(disturbances).map(disturb)),
        watch
    );

    let kept = cluster.connect(ADMIN).await.rows("select id from receipts").await;
    let kept = BTreeSet::from_iter(kept);
    let known = acknowledged.into_iter().flatten().chain(seen);
    assert_eq!(Vec::from_iter(known.filter(|id| !kept.contains(id))), [""; 0]);
    cluster.amcheck("shop/main").await;
}
