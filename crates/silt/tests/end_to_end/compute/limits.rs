//! A statement that passes a limit of size fails alone, and its branch starts again.

use futures::future::join_all;
use silt_testkit::{Cluster, Session};

async fn with_low_limits() -> Cluster {
    Cluster::builder().setting("SILT_PLANTED_BUG", "library-has-low-limits").start().await
}

async fn restarted(cluster: &Cluster) -> Session {
    cluster.silt("compute stop shop/main --kill").await;
    cluster.connect("shop/main").await
}

async fn assert_refused(session: &Session, sql: &str, reason: &str) {
    let refusal = session.try_rows(sql).await.expect_err(sql);
    assert!(refusal.contains(reason), "{refusal}");
    session.execute("SELECT").await;
}

#[tokio::test]
async fn a_database_too_many_is_refused_until_another_is_dropped() {
    let cluster = with_low_limits().await;
    let app = cluster.create_tenant("shop").await;
    let admin = cluster.connect("shop/main --admin").await;
    admin.execute("SET allow_in_place_tablespaces = on").await;
    admin.execute("CREATE TABLESPACE a LOCATION ''").await;
    // With four databases from the start, this makes seven directories.
    admin.execute("CREATE DATABASE one TABLESPACE a").await;
    app.execute("CREATE DATABASE two").await;
    for sql in [
        "CREATE DATABASE three",
        "CREATE DATABASE three STRATEGY file_copy",
        "CREATE TABLESPACE b LOCATION ''",
        "CREATE TABLE t () TABLESPACE a",
    ] {
        assert_refused(&admin, sql, "quota exceeded").await;
    }
    app.execute("CREATE TABLE t (); SET work_mem = 64; SELECT generate_series(1, 9000) ORDER BY 1")
        .await;

    let app = restarted(&cluster).await;
    assert_refused(&app, "CREATE DATABASE three", "quota exceeded").await;
    app.execute("DROP DATABASE two").await;
    app.execute("CREATE DATABASE three").await;
}

#[tokio::test]
async fn a_sandbox_has_room_for_the_files_of_more_databases_than_can_be_created() {
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop").await;
    let admin = cluster.connect("shop/main --admin").await;
    let fill = "cd base && seq 100000 124999 | xargs mkdir \
        && seq -f %g/PG_VERSION 100000 124999 | xargs touch \
        && seq -f %g/pg_filenode.map 100000 124999 | xargs touch";
    admin.execute(&format!("COPY (SELECT WHERE false) TO PROGRAM '{fill}'")).await;
    assert_refused(&admin, "CREATE DATABASE more", "quota exceeded").await;
}

#[tokio::test]
async fn a_database_that_is_used_takes_none_of_the_directorys_last_room() {
    let caches = async |cluster: Cluster| {
        cluster.silt("tenant create shop").await;
        let count = "SELECT count(*) FROM pg_database, pg_ls_dir('base/' || oid) AS name
            WHERE datname = current_database() AND name = 'pg_internal.init'";
        cluster.connect("shop/main --admin").await.number(count).await
    };
    let (usual, low) = tokio::join!(Cluster::start(), with_low_limits());
    assert_eq!((caches(usual).await, caches(low).await), (1, 0));
}

#[tokio::test]
async fn a_prepare_with_too_many_locks_fails_alone() {
    let cluster = with_low_limits().await;
    let (session, other) =
        (cluster.create_tenant("shop").await, cluster.connect("shop/main").await);
    let lock = |count: u32| {
        format!("SELECT pg_advisory_xact_lock_shared(n) FROM generate_series(1, {count}) n")
    };
    other.execute(&format!("BEGIN; {}", lock(2000))).await;
    // Each takes 32 bytes.
    session.execute(&format!("BEGIN; {}", lock(1260))).await;
    assert_refused(&session, "PREPARE TRANSACTION 'large'", "would be too large").await;
    session.execute(&format!("BEGIN; {}; PREPARE TRANSACTION 'small'", lock(1200))).await;

    // A serializable transaction locks each row that it reads, too.
    let rows = "SELECT n, repeat('x', 1500) FROM generate_series(1, 31) n";
    for table in 0..22 {
        session.execute(&format!("CREATE TABLE t{table} WITH (fillfactor = 10) AS {rows}")).await;
    }
    let read = |table| {
        format!(
            "SELECT n FROM t{table} WHERE ctid = ANY (ARRAY(
                SELECT format('(%s,1)', page)::tid FROM generate_series(0, 30) page));"
        )
    };
    let reads = String::from_iter((0..22).map(read)) + &lock(800);
    session
        .execute(&format!("SET enable_seqscan = off; BEGIN; {reads}; PREPARE TRANSACTION 'plain'"))
        .await;
    session.execute(&format!("BEGIN ISOLATION LEVEL SERIALIZABLE; {reads}")).await;
    assert_refused(&session, "PREPARE TRANSACTION 'serializable'", "would be too large").await;
}

#[tokio::test]
async fn a_subtransaction_too_many_fails_alone() {
    let cluster = with_low_limits().await;
    let session = cluster.create_tenant("shop").await;
    let repeat = |count: u32, statement: &str| {
        format!(
            "DO $$ BEGIN FOR i IN 1..{count} LOOP
                BEGIN {statement}; EXCEPTION WHEN division_by_zero THEN END; END LOOP; END $$"
        )
    };
    session.execute("CREATE TABLE t ()").await;
    let insert = "INSERT INTO t DEFAULT VALUES";
    assert_refused(&session, &repeat(10_001, insert), "too many subtransactions").await;
    session.execute(&repeat(10_000, insert)).await;
    session.execute(&repeat(20_000, "PERFORM 1")).await;
    assert_eq!(restarted(&cluster).await.number("SELECT count(*) FROM t").await, 10_000);
}

#[tokio::test]
async fn what_a_transactions_end_would_drop_counts_beside_its_subtransactions() {
    let cluster = with_low_limits().await;
    // The sizes below are not those of 18.
    cluster.silt("tenant create shop --postgres 15").await;
    let session = cluster.connect("shop/main").await;
    let each = |count: u32, sql: &str| {
        format!("FOR i IN 1..{count} LOOP EXECUTE format('{sql}', i); END LOOP;")
    };
    let tables = each(20, "CREATE TABLE old%s ()");
    session
        .execute(&format!("CREATE TABLE t (); CREATE SEQUENCE q; DO $$ BEGIN {tables} END $$"))
        .await;
    // These leave 400 bytes. A file takes 12, and so do the counters of a table or a function.
    let nearly_full = |count, sql| {
        format!(
            "DO $$ BEGIN FOR i IN 1..9900 LOOP
                BEGIN INSERT INTO t DEFAULT VALUES; EXCEPTION WHEN division_by_zero THEN END;
            END LOOP; {} END $$",
            each(count, sql)
        )
    };
    for (sql, fitting, reason) in [
        ("DROP TABLE old%s", 16, "drops too many objects"),
        ("ALTER SEQUENCE q RESTART %s", 33, "quota exceeded"),
        ("CREATE FUNCTION f%s() RETURNS int RETURN 1", 33, "new objects"),
        ("CREATE TABLE new%s ()", 16, "new objects"),
    ] {
        assert_refused(&session, &nearly_full(fitting + 1, sql), reason).await;
        session.execute(&nearly_full(fitting, sql)).await;
    }
    assert_eq!(restarted(&cluster).await.number("SELECT count(*) FROM t").await, 4 * 9900);
}

/// Makes the publications `p0` to `p6`, of 500 tables each.
async fn publish(session: &Session) {
    let tables = Vec::from_iter((0..500).map(|number| format!("t{number}")));
    let create = tables.iter().map(|it| format!("CREATE TABLE {it} ();"));
    let list = tables.join(",");
    let publish = (0..7).map(|number| format!("CREATE PUBLICATION p{number} FOR TABLE {list};"));
    session.execute(&String::from_iter(create.chain(publish))).await;
}

/// Begins a transaction with this much state. Each change adds an invalidation for each table.
async fn begin_large(session: &Session, publication: usize, mebibytes: usize) {
    let count = (mebibytes << 20) / (500 * 16);
    let change = format!("ALTER PUBLICATION p{publication} SET (publish = 'insert')");
    let changes = format!("DO $$ BEGIN FOR i IN 1..{count} LOOP {change}; END LOOP; END $$");
    session.execute(&format!("BEGIN; {changes}")).await;
}

#[tokio::test]
async fn a_prepare_that_fits_no_record_fails_alone() {
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    publish(&session).await;
    begin_large(&session, 0, 48).await;
    assert_refused(&session, "PREPARE TRANSACTION 'large'", "would be too large").await;
    session.execute("BEGIN; INSERT INTO t0 DEFAULT VALUES; PREPARE TRANSACTION 'small'").await;
    assert_eq!(session.rows("SELECT gid FROM pg_prepared_xacts").await, ["small"]);
}

#[tokio::test]
async fn prepares_that_pass_the_limit_together_fail_alone() {
    let cluster = Cluster::start().await;
    publish(&cluster.create_tenant("shop").await).await;
    let begin = async |number| {
        let session = cluster.connect("shop/main").await;
        begin_large(&session, number, 38).await;
        session
    };
    let sessions = join_all((0..7).map(begin)).await;
    let prepare = async |(number, session): (usize, &Session)| {
        session.try_rows(&format!("PREPARE TRANSACTION '{number}'")).await.err()
    };
    let outcomes = join_all(sessions.iter().enumerate().map(prepare)).await;
    let refusals = Vec::from_iter(outcomes.into_iter().flatten());
    assert!(refusals.iter().all(|it| it.contains("would be too large")), "{refusals:?}");
    // Seven do not fit. One that is just being saved may count twice.
    assert!((1..7).contains(&refusals.len()), "{refusals:?}");
    let open = sessions[0].number("SELECT count(*) FROM pg_prepared_xacts").await;
    assert_eq!(open as usize, 7 - refusals.len());
    sessions[0].execute("BEGIN; PREPARE TRANSACTION 'small'").await;
}

#[tokio::test]
async fn a_logical_message_over_the_limit_ends_no_session() {
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    session.execute("CREATE TABLE t ()").await;
    for arguments in ["true, 'p', repeat('x', 100 << 20)", "false, repeat('p', 47 << 20), ''"] {
        let emit = format!("SELECT pg_logical_emit_message({arguments})");
        session.execute(&format!("{emit}; INSERT INTO t DEFAULT VALUES")).await;
    }
    assert_eq!(restarted(&cluster).await.number("SELECT count(*) FROM t").await, 2);
}
