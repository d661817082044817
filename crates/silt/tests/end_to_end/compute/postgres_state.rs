//! What Postgres keeps outside its tables survives a killed compute, and follows a fork.

use silt_testkit::{Cluster, Session};

async fn restarted(cluster: &Cluster, branch: &str) -> Session {
    cluster.silt(&format!("compute stop {branch} --kill")).await;
    cluster.connect(branch).await
}

#[tokio::test]
async fn a_prepared_transaction_is_decided_apart_on_each_branch() {
    let cluster = Cluster::start().await;
    let main = cluster.create_tenant("shop").await;
    main.execute("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)").await;
    // The two locks on one row make a multixact.
    main.execute("BEGIN; SELECT FROM t FOR KEY SHARE; PREPARE TRANSACTION 'locker'").await;
    main.execute("BEGIN; SAVEPOINT s; UPDATE t SET n = 1; PREPARE TRANSACTION 'writer'").await;
    let in_doubt = cluster.lsn("shop/main").await;
    cluster.silt("branch create shop/fork --from main").await;

    let (main, fork) = (restarted(&cluster, "shop/main").await, cluster.connect("shop/fork").await);
    for session in [&main, &fork] {
        assert_eq!(session.number("SELECT count(*) FROM pg_prepared_xacts").await, 2);
        let refusal = session.try_rows("SELECT FROM t FOR UPDATE NOWAIT").await.unwrap_err();
        assert!(refusal.contains("could not obtain lock"), "{refusal}");
    }
    main.execute("COMMIT PREPARED 'writer'").await;
    fork.execute("ROLLBACK PREPARED 'writer'").await;

    for (branch, value) in [("shop/main", 1), ("shop/fork", 0)] {
        let session = restarted(&cluster, branch).await;
        assert_eq!(session.rows("SELECT gid FROM pg_prepared_xacts").await, ["locker"]);
        assert_eq!(session.number("SELECT n FROM t").await, value);
    }
    let past = cluster.connect(&format!("shop/main --at {in_doubt}")).await;
    assert_eq!(past.number("SELECT n FROM t").await, 0);
}

#[tokio::test]
async fn databases_tablespaces_and_unlogged_tables_come_back_from_all_shards() {
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop --shards 3").await;
    let admin = cluster.connect("shop/main --admin").await;
    admin.execute("SET allow_in_place_tablespaces = on").await;
    admin.execute("CREATE TABLESPACE inside LOCATION ''").await;
    admin
        .execute(
            "CREATE TABLE kept TABLESPACE inside AS SELECT generate_series(1, 100000) n;
             CREATE UNLOGGED TABLE lost (id serial PRIMARY KEY); INSERT INTO lost DEFAULT VALUES",
        )
        .await;
    for strategy in ["file_copy", "wal_log"] {
        admin
            .execute(&format!("CREATE DATABASE {strategy} TEMPLATE app STRATEGY {strategy}"))
            .await;
    }
    admin.execute("DROP TABLE kept").await;
    let written = cluster.lsn("shop/main").await;

    cluster.silt("compute stop shop/main --kill").await;
    for database in ["file_copy", "wal_log"] {
        let connect = async |branch: &str| {
            let url = cluster.url(&format!("{branch} --admin")).await;
            Session::connect(&url.replace("/app", &format!("/{database}"))).await
        };
        let (writer, reader) =
            (connect("shop/main").await, connect(&format!("shop/main --at {written}")).await);
        for session in [&writer, &reader] {
            assert_eq!(session.number("SELECT sum(n) FROM kept").await, 5_000_050_000);
        }
        assert_eq!(writer.number("SELECT count(*) FROM lost").await, 0);
        assert_eq!(writer.number("INSERT INTO lost DEFAULT VALUES RETURNING id").await, 1);
    }
}

#[tokio::test]
async fn commit_times_survive_a_restart() {
    let setting = "track_commit_timestamp=on";
    let cluster = Cluster::builder().setting("SILT_POSTGRES_SETTINGS", setting).start().await;
    let session = cluster.create_tenant("shop").await;
    session.execute("CREATE TABLE t AS SELECT 1").await;
    let query = "SELECT pg_xact_commit_timestamp(xmin) FROM t";
    let time = session.value(query).await;
    assert!(!time.is_empty());
    assert_eq!(restarted(&cluster, "shop/main").await.value(query).await, time);
}

/// No message between nodes holds that much.
#[tokio::test]
async fn a_branch_starts_with_more_than_eighty_mebibytes_of_prepared_state() {
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    let tables = Vec::from_iter((0..500).map(|number| format!("t{number}")));
    session
        .execute(&String::from_iter(tables.iter().map(|it| format!("CREATE TABLE {it} ();"))))
        .await;
    for name in ["a", "b", "c"] {
        session.execute(&format!("CREATE PUBLICATION {name} FOR TABLE {}", tables.join(","))).await;
        // Each change adds an invalidation for each table, which makes 28 MiB.
        let change = format!("ALTER PUBLICATION {name} SET (publish = 'insert')");
        let changes = format!("DO $$ BEGIN FOR i IN 1..3700 LOOP {change}; END LOOP; END $$");
        session.execute(&format!("BEGIN; {changes}; PREPARE TRANSACTION '{name}'")).await;
    }
    let session = restarted(&cluster, "shop/main").await;
    assert_eq!(session.rows("SELECT gid FROM pg_prepared_xacts ORDER BY 1").await, ["a", "b", "c"]);
    session.execute("ROLLBACK PREPARED 'b'").await;
}

#[tokio::test]
async fn a_directory_that_takes_several_listings_has_all_its_files() {
    const FILES: &str = "SELECT count(*) FROM pg_database, pg_ls_dir('base/' || oid) AS name
        WHERE datname = current_database() AND name ~ '^[0-9]+$'";
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop").await;
    let admin = cluster.connect("shop/main --admin").await;
    let create = "DO $$ BEGIN FOR n IN 1..4200 LOOP
        EXECUTE format('CREATE TABLE t%s ()', n); IF n % 500 = 0 THEN COMMIT; END IF;
        END LOOP; END $$";
    admin.execute(create).await;
    let files = admin.number(FILES).await;
    assert!(files > 4200);
    cluster.silt("branch create shop/fork").await;
    assert_eq!(cluster.connect("shop/fork --admin").await.number(FILES).await, files);
}

#[tokio::test]
async fn a_commit_record_over_the_limit_is_saved_and_ends_no_session() {
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    let tables = Vec::from_iter((0..500).map(|number| format!("t{number}")));
    let create = String::from_iter(tables.iter().map(|it| format!("CREATE TABLE {it} ();")));
    session.execute(&format!("{create} CREATE PUBLICATION p FOR TABLE {}", tables.join(","))).await;
    // Each change adds an invalidation for each table, which makes 53 MiB.
    let changes = "DO $$ BEGIN FOR i IN 1..7000 LOOP
        ALTER PUBLICATION p SET (publish = 'insert'); END LOOP; INSERT INTO t0 DEFAULT VALUES; END $$";
    let before = cluster.lsn("shop/main").await;
    session.execute(changes).await;
    assert!(cluster.lsn("shop/main").await.since(before) > 53 << 20);
    session.execute("INSERT INTO t0 DEFAULT VALUES").await;
    assert_eq!(restarted(&cluster, "shop/main").await.number("SELECT count(*) FROM t0").await, 2);
}

#[tokio::test]
async fn a_committed_nextval_is_saved_though_an_open_transaction_has_logged_it() {
    let cluster = Cluster::start().await;
    let (slow, quick) = (cluster.create_tenant("shop").await, cluster.connect("shop/main").await);
    slow.execute("CREATE SEQUENCE a; CREATE SEQUENCE b; CREATE SEQUENCE c").await;
    quick.execute("CREATE TEMPORARY TABLE own (id int DEFAULT nextval('c'))").await;
    slow.execute("BEGIN").await;
    for (name, draw) in [
        ("a", "SELECT nextval('a')"),
        ("b", "SELECT nextval('b') WHERE txid_current() > 0"),
        ("c", "INSERT INTO own DEFAULT VALUES RETURNING id"),
    ] {
        let next = format!("SELECT nextval('{name}')");
        slow.execute(&next).await;
        let committed = quick.number(draw).await;
        cluster.silt(&format!("branch create shop/{name} --from main")).await;
        assert!(cluster.connect(&format!("shop/{name}")).await.number(&next).await > committed);
    }
}

/// Beyond the nominal size of its table, a start gets fewer locks than a running Postgres.
#[tokio::test]
async fn a_branch_starts_with_as_many_prepared_locks_as_postgres_has_granted() {
    let cluster = Cluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let take = |count| {
        format!("SELECT count(pg_advisory_xact_lock(n)) FROM generate_series(1, {count}) n")
    };
    let (mut most, mut too_many) = (12_000, 60_000);
    while too_many - most > 1 {
        let middle = u32::midpoint(most, too_many);
        *if main.try_rows(&take(middle)).await.is_ok() { &mut most } else { &mut too_many } =
            middle;
    }
    main.execute(&format!("BEGIN; {}; PREPARE TRANSACTION 'greedy'", take(most - 10))).await;
    restarted(&cluster, "shop/main").await.execute("COMMIT PREPARED 'greedy'").await;
}

/// An extension may have changed it since its own record.
#[tokio::test]
async fn every_init_page_is_logged_as_its_transaction_commits() {
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop").await;
    let admin = cluster.connect("shop/main --admin").await;
    admin.execute("BEGIN; CREATE EXTENSION pageinspect; CREATE UNLOGGED TABLE t (n int[])").await;
    admin.execute("CREATE INDEX i ON t USING gin (n)").await;
    let built = admin.value("SELECT pg_current_wal_insert_lsn()").await;
    admin.execute("COMMIT").await;
    cluster.silt("branch create shop/fork").await;
    let is_later = format!("SELECT lsn > '{built}' FROM page_header(get_raw_page('i', 'init', 1))");
    assert_eq!(cluster.connect("shop/fork --admin").await.value(&is_later).await, "t");
}

/// From Postgres 17 on, the vacuum of such a table has no second pass.
#[tokio::test]
async fn a_table_without_an_index_keeps_its_vacuumed_space() {
    const SIZE: &str = "SELECT pg_relation_size('t')";
    let add = |rows| {
        format!("INSERT INTO t SELECT n, repeat('x', 200) FROM generate_series(1, {rows}) n")
    };
    let cluster =
        Cluster::builder().setting("SILT_POSTGRES_SETTINGS", "autovacuum=off").start().await;
    cluster.silt("tenant create shop --postgres 18").await;
    let main = cluster.connect("shop/main").await;
    for step in [
        "CREATE TABLE t (n int, line text)",
        &add(4000),
        "DELETE FROM t WHERE n % 2 = 0",
        "VACUUM t",
    ] {
        main.execute(step).await;
    }
    let size = main.number(SIZE).await;
    cluster.silt("compute stop shop/main").await;
    let main = cluster.connect("shop/main").await;
    main.execute(&add(1500)).await;
    assert_eq!(main.number(SIZE).await, size);
}

#[tokio::test]
async fn a_commits_time_that_a_freeze_has_dropped_stays_away() {
    let settings = "track_commit_timestamp=on;autovacuum=off";
    let cluster = Cluster::builder().setting("SILT_POSTGRES_SETTINGS", settings).start().await;
    cluster.silt("tenant create shop").await;
    let url = cluster.url("shop/main --admin").await;
    let admin = Session::connect(&url).await;
    let xid =
        admin.value("ALTER DATABASE template0 ALLOW_CONNECTIONS true; SELECT txid_current()").await;
    let has_time = format!("SELECT pg_xact_commit_timestamp('{xid}') IS NOT NULL");
    // Postgres remembers the last commit's time in any case.
    admin.execute("SELECT lo_create(0)").await;
    assert_eq!(admin.value(&has_time).await, "t");
    for name in admin.rows("SELECT datname FROM pg_database").await {
        let url = silt_api::PostgresUrl::parse(&url).unwrap().with_database(&name);
        Session::connect(&url).await.execute("VACUUM FREEZE").await;
    }
    assert_eq!(admin.value(&has_time).await, "f");
    cluster.silt("compute stop shop/main").await;
    assert_eq!(Session::connect(&url).await.value(&has_time).await, "f");
}

#[tokio::test]
async fn replication_origins_keep_their_progress() {
    const PROGRESS: &str =
        "SELECT external_id, remote_lsn FROM pg_replication_origin_status ORDER BY 1";
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop").await;
    let admin = cluster.connect("shop/main --admin").await;
    for (name, ending) in [
        ("committed", "COMMIT"),
        ("dropped", "COMMIT"),
        ("prepared", "PREPARE TRANSACTION 'p'"),
        ("rewound", "COMMIT"),
    ] {
        admin.execute(&format!("SELECT pg_replication_origin_create('{name}')")).await;
        admin.execute(&format!("SELECT pg_replication_origin_session_setup('{name}')")).await;
        admin
            .execute("BEGIN; SELECT pg_replication_origin_xact_setup('1/5', now()), lo_create(0)")
            .await;
        admin.execute(ending).await;
        admin.execute("SELECT pg_replication_origin_session_reset()").await;
    }
    admin.execute("SELECT pg_replication_origin_advance('rewound', '0/3')").await;
    admin.execute("SELECT pg_replication_origin_drop('dropped')").await;

    let expected = ["committed|1/5", "prepared|1/5", "rewound|0/3"];
    assert_eq!(admin.rows(PROGRESS).await, expected);
    for (step, branch) in [
        ("branch create shop/fork", "fork"),
        ("compute stop shop/main", "main"),
        ("compute stop shop/main --kill", "main"),
    ] {
        cluster.silt(step).await;
        let admin = cluster.connect(&format!("shop/{branch} --admin")).await;
        assert_eq!(admin.rows(PROGRESS).await, expected, "after {step}");
    }
}

/// An open bug: see the README's known issues.
#[tokio::test]
#[should_panic(expected = "after a clean stop")]
async fn a_clean_stop_keeps_command_ids() {
    const COMMANDS: &str = "SELECT cmin FROM t ORDER BY n";
    let cluster = Cluster::start().await;
    let main = cluster.create_tenant("shop").await;
    main.execute("CREATE TABLE t (n int)").await;
    main.execute("INSERT INTO t VALUES (0); INSERT INTO t VALUES (1)").await;
    assert_eq!(main.rows(COMMANDS).await, ["0", "1"]);
    cluster.silt("compute stop shop/main").await;
    let main = cluster.connect("shop/main").await;
    assert_eq!(main.rows(COMMANDS).await, ["0", "1"], "after a clean stop");
}
