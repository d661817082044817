//! One session of a replica stays right through all that its writer does.

use rustix::process::Signal;
use silt_testkit::{Cluster, postgres_program, run, send_signal, until};

use super::{REPLICA, assert_same, connect_to, fresh_session, start_time, with_little_room};

const CHANGES: [&str; 13] = [
    "create table u as select i, md5(i::text) m from generate_series(1, 40000) i",
    "create index on u (m)",
    "create index on u using gin (to_tsvector('simple', m))",
    "create index on u using brin (i); create index on u using hash (i)",
    "create index on u using spgist (m); create index on u using gist (int4range(i, i + 1)) where i < 5000",
    "update u set m = upper(m) where i % 7 = 0",
    "alter table u add column z int default 7",
    "vacuum freeze u",
    "delete from u where i > 1000",
    "vacuum u",
    "vacuum full u",
    "begin; select from u where i = 1 for key share; savepoint a; update u set z = 8 where i = 1; commit",
    "truncate u; insert into u values (1, 'x')",
];

const BY_INDEXES: &str = "set enable_seqscan = off; select
    (select count(*) from u where m between 'a' and 'b'),
    (select count(*) from u where m ^@ 'c4'),
    (select count(*) from u where to_tsvector('simple', m) @@ 'c4:*'),
    (select count(*) from u where i = 700),
    (select count(*) from u where i between 500 and 2000),
    (select count(*) from u where int4range(i, i + 1) && '[5, 900)' and i < 5000);
    reset enable_seqscan";

#[tokio::test]
async fn it_follows_changes_of_tables_and_databases() {
    let cluster = with_little_room().start().await;
    let writer = cluster.create_tenant("shop").await;
    writer.execute("create unlogged table jobs as select 1 id").await;
    cluster.silt("compute stop shop/main").await;
    let (fresh, writer) = (fresh_session(&cluster).await, cluster.connect("shop/main").await);
    for change in CHANGES {
        writer.execute(change).await;
        assert_same(&writer, &fresh, "u").await;
        assert_eq!(fresh.value(BY_INDEXES).await, writer.value(BY_INDEXES).await, "{change}");
    }
    cluster.connect("shop/main --admin").await.execute("vacuum full pg_class").await;
    assert_same(&writer, &fresh, "u").await;

    // The stop has saved a row, which the writer has replaced since.
    writer.execute("update jobs set id = 2").await;
    let url = cluster.url(REPLICA).await;
    let copy =
        run(postgres_program("psql").args([&url, "-Xc", "copy jobs to stdout"])).await.failure();
    assert!(copy.contains("could not open file"), "{copy}");
    run(postgres_program("pg_dump").arg(url)).await.success();

    writer.execute("create database model").await;
    let tables = "create table m as select 7; create unlogged table jobs as select 1";
    connect_to(&cluster, "shop/main", "model").await.execute(tables).await;
    for strategy in ["wal_log", "file_copy"] {
        writer
            .execute(&format!("create database {strategy} template model strategy {strategy}"))
            .await;
        let reader = connect_to(&cluster, REPLICA, strategy).await;
        assert_eq!(reader.value("table m").await, "7");
        // Its redo waits for every backend, and this fresh read for that redo.
        writer.execute(&format!("drop database {strategy}")).await;
        let left = format!("select count(*) from pg_database where datname = '{strategy}'");
        assert_eq!(fresh.number(&left).await, 0);
        assert!(reader.try_rows("table m").await.is_err());
    }
}

#[tokio::test]
async fn it_follows_its_writer_through_stops_and_crashes() {
    let cluster = with_little_room().setting("SILT_IDLE_TIMEOUT", "2s").start().await;
    let mut writer = cluster.create_tenant("shop").await;
    writer
        .execute("create table t (id int); create table locked (id int); create sequence s")
        .await;
    let (fresh, api) = (fresh_session(&cluster).await, cluster.api().await);
    let started = start_time(&fresh).await;
    writer.execute("begin; insert into t values (-1); prepare transaction 'across'").await;

    for is_crash in [false, true, false] {
        let drawn = writer.number("select nextval('s')").await;
        // A standby that reads a sequence sets hints on its page, which is then evicted.
        fresh.execute("table s").await;
        writer.execute("insert into t select generate_series(1, 150000)").await;
        assert_same(&writer, &fresh, "t").await;
        if is_crash {
            writer.execute("begin; truncate locked; insert into t values (-2)").await;
            cluster.connect("shop/main").await.execute("insert into t values (0)").await;
            send_signal(api.compute("shop", "main").await.unwrap().pid, Signal::KILL);
        }
        drop(writer);
        until("the writer has ended", async || api.compute("shop", "main").await.is_err()).await;
        // The PREPARE record is on no acceptor now, and redo reads it again at the next checkpoint.
        cluster.silt("branch upload shop/main").await;
        writer = cluster.connect("shop/main").await;
        writer.execute("delete from t where id > 10").await;
        assert_same(&writer, &fresh, "t").await;
        assert!(fresh.number("select last_value from s").await >= drawn);
    }

    // As on any standby, a crashed transaction's lock stays until all older transactions have ended.
    writer.execute("commit prepared 'across'").await;
    cluster.connect("shop/main --admin").await.execute("checkpoint").await;
    assert_eq!(fresh.number("select count(*) from locked").await, 0);
    assert_eq!(fresh.rows("select id from t where id < 0").await, ["-1"]);
    assert_eq!(start_time(&fresh).await, started);
}

#[tokio::test]
async fn no_session_holds_it_up_for_long_or_gets_less_isolation_than_it_asks_for() {
    let cluster = Cluster::start().await;
    let writer = cluster.create_tenant("shop").await;
    writer.execute("create table t as select generate_series(1, 1000) id").await;
    let (old, fresh) = (fresh_session(&cluster).await, fresh_session(&cluster).await);
    old.execute("begin isolation level repeatable read; select count(*) from t").await;
    writer.execute("delete from t").await;
    writer.execute("vacuum t").await;
    writer.execute("insert into t values (0)").await;
    // Redo waits for this snapshot, so a wait for redo inside its transaction could only fail.
    match old.try_rows("select count(*) from t").await {
        Ok(count) => assert_eq!(count, ["1000"]),
        Err(late) => assert!(!late.contains("silt.fresh"), "{late}"),
    }
    assert_eq!(fresh.rows("table t").await, ["0"]);
    assert!(old.try_rows("select count(*) from t").await.is_err());
    assert_eq!(fresh.value("show max_standby_archive_delay").await, "5s");

    writer.execute("alter role app set default_transaction_isolation = serializable").await;
    let strict = cluster.connect(REPLICA).await;
    let refusal = strict.try_rows("table t").await.unwrap_err();
    assert!(refusal.contains("cannot use serializable mode in a hot standby"), "{refusal}");
    strict.execute("set default_transaction_isolation = 'repeatable read'").await;
    assert_eq!(strict.rows("table t").await, ["0"]);
}
