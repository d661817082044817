//! No query uses an unlogged index that Silt 0.2 saved, until it is rebuilt or checked.

use silt_postgres::Stock;
use silt_testkit::{Cluster, Session, run};

const SET_UP: &str = "create extension bloom;
    create unlogged table jobs (id int primary key, queue int, note text);
    insert into jobs select g, g % 10 from generate_series(1, 1000) g;
    create index by_hash on jobs using hash (queue);
    create index by_gin on jobs using gin ((array[queue]));
    create index by_bloom on jobs using bloom (queue);
    create table logged (n int); create index on logged using hash (n)";
const FILES: &str = "select relname, relfilenode from pg_class
    where relkind = 'i' and oid >= 16384 order by 1";
const INVALID: &str =
    "select indexrelid::regclass::text from pg_index where not indisvalid order by 1";
const SUSPECTS: [&str; 3] = ["by_bloom", "by_gin", "by_hash"];

/// A cluster whose host has been upgraded, and the files of the indexes that it saved before.
async fn saved_by_0_2(last_step: &str) -> (Cluster, Vec<String>) {
    let cluster = Cluster::builder().setting("SILT_PLANTED_BUG", "stops-of-0.2").start().await;
    cluster.silt("tenant create shop").await;
    let session = connect(&cluster, "main").await;
    session.execute(SET_UP).await;
    session.execute(last_step).await;
    let files = session.rows(FILES).await;
    restart_host(&cluster, "").await;
    (cluster, files)
}

async fn restart_host(cluster: &Cluster, planted_bug: &str) {
    cluster.silt("compute stop shop/main").await;
    cluster.kill_node("compute-1").await;
    let mut start = cluster.command("node start compute-1");
    run(start.env("SILT_PLANTED_BUG", planted_bug)).await.success();
}

async fn connect(cluster: &Cluster, branch: &str) -> Session {
    let url = cluster.url(&format!("shop/{branch} --admin")).await;
    loop {
        match Session::try_connect(&url).await {
            Err(error) if error.contains("are being repaired") => {}
            session => return session.unwrap(),
        }
    }
}

/// The indexes whose files are not among `files`, which it then brings up to date.
async fn rebuilt(cluster: &Cluster, branch: &str, files: &mut Vec<String>) -> Vec<String> {
    let session = connect(cluster, branch).await;
    assert_has_its_rows(&session).await;
    let before = std::mem::replace(files, session.rows(FILES).await);
    let new = files.iter().filter(|it| !before.contains(it));
    new.map(|it| it.split('|').next().unwrap().to_owned()).collect()
}

async fn assert_has_its_rows(session: &Session) {
    session.execute("set enable_seqscan = off; set jit = off").await;
    assert_eq!(session.number("select count(*) from jobs where queue = 3").await, 100);
}

#[tokio::test]
async fn they_are_rebuilt_once_after_each_stop_of_0_2_and_in_its_forks() {
    let (cluster, mut files) = saved_by_0_2("").await;
    cluster.silt("branch create shop/fork").await;
    assert_eq!(rebuilt(&cluster, "fork", &mut files.clone()).await, SUSPECTS);
    assert_eq!(rebuilt(&cluster, "main", &mut files).await, SUSPECTS);
    cluster.silt("compute stop shop/main").await;
    assert!(rebuilt(&cluster, "main", &mut files).await.is_empty());

    restart_host(&cluster, "stops-of-0.2").await;
    assert!(rebuilt(&cluster, "main", &mut files).await.is_empty());
    restart_host(&cluster, "").await;
    assert_eq!(rebuilt(&cluster, "main", &mut files).await, SUSPECTS);
    assert!(connect(&cluster, "main").await.rows(INVALID).await.is_empty());
}

#[tokio::test]
async fn those_that_cannot_be_rebuilt_are_invalid() {
    let lock = "begin; insert into jobs values (0, 0); prepare transaction 'holder'";
    let (cluster, _) = saved_by_0_2(lock).await;
    let session = connect(&cluster, "main").await;
    assert_eq!(session.rows(INVALID).await, SUSPECTS);
    assert_has_its_rows(&session).await;
}

#[tokio::test]
async fn none_is_rebuilt_with_functions_that_depend_on_the_search_path() {
    let (cluster, _) = saved_by_0_2(
        "create extension citext; update jobs set note = 'Open';
        create function is_open(state citext) returns bool immutable language plpgsql
            as $$ begin return state = 'open'; end $$;
        create operator ?? (rightarg = citext, function = is_open);
        create index by_call on jobs using hash (id) where is_open(note::citext);
        create index by_operator on jobs using hash (id) where ?? note::citext;
        create index by_type on jobs using hash (id) where note::citext = 'open'",
    )
    .await;
    assert_eq!(connect(&cluster, "main").await.rows(INVALID).await, ["by_call", "by_operator"]);
}

#[tokio::test]
async fn no_constraint_rests_on_one_that_may_miss_rows() {
    const CONFLICT: &str = "insert into seats values (1)";
    let (cluster, _) = saved_by_0_2(
        "create function same(n int) returns int immutable language plpgsql as 'begin return n; end';
        create unlogged table seats (n int, exclude using hash (same(n) with =));
        update pg_index set indisready = false where indrelid = 'seats'::regclass;
        insert into seats values (1);
        update pg_index set indisready = true where indrelid = 'seats'::regclass",
    )
    .await;
    for _ in 0..2 {
        let session = connect(&cluster, "main").await;
        assert_eq!(session.rows("table seats").await, ["1"]);
        let error = session.try_rows(CONFLICT).await.unwrap_err();
        assert!(error.contains("Please REINDEX it"), "{error}");
        cluster.silt("compute stop shop/main").await;
    }
    let session = connect(&cluster, "main").await;
    session.execute("reindex table seats; insert into seats values (2)").await;
    assert!(session.try_rows(CONFLICT).await.unwrap_err().contains("exclusion constraint"));
}

#[tokio::test]
async fn one_of_a_constraint_that_lacks_a_row_is_rebuilt() {
    let (cluster, _) = saved_by_0_2(
        "create unlogged table seats (n int, note int, exclude using hash (n with =));
        update pg_index set indisready = false where indrelid = 'seats'::regclass;
        insert into seats values (1), (null);
        update pg_index set indisready = true where indrelid = 'seats'::regclass;
        set enable_indexscan = off; set enable_bitmapscan = off; update seats set note = 1",
    )
    .await;
    let conflict = connect(&cluster, "main").await.try_rows("insert into seats values (1)").await;
    assert!(conflict.unwrap_err().contains("exclusion constraint"));
}

#[tokio::test]
async fn a_large_one_of_a_constraint_leaves_the_others_their_share() {
    let builder = Cluster::builder().setting("SILT_SCRATCH_LIMIT", "64MiB");
    let cluster = builder.setting("SILT_PLANTED_BUG", "stops-of-0.2").start().await;
    cluster.silt("tenant create shop").await;
    let session = connect(&cluster, "main").await;
    for step in [
        "create unlogged table seats (n int, exclude using hash (n with =) with (fillfactor = 10))",
        "insert into seats select generate_series(1, 90000)",
        // A sound one would not be rebuilt.
        "update pg_index set indisready = false where indrelid = 'seats'::regclass;
        insert into seats values (0);
        update pg_index set indisready = true where indrelid = 'seats'::regclass",
        SET_UP,
    ] {
        session.execute(step).await;
    }
    assert!(session.number("select pg_indexes_size('seats')").await > 16 << 20);
    restart_host(&cluster, "").await;
    assert_eq!(connect(&cluster, "main").await.rows(INVALID).await, [""; 0]);
}

#[tokio::test]
async fn a_rebuild_that_ends_its_session_locks_nobody_out() {
    let (cluster, _) = saved_by_0_2(
        "create function talk() returns bool immutable language sql as 'select true';
        create domain loud as int check (talk());
        create index by_domain on jobs using hash ((id::loud));
        create or replace function talk() returns bool immutable language plpgsql
            as $$ begin raise info '%', repeat('x', 2 << 20); raise 'enough'; end $$",
    )
    .await;
    assert_eq!(connect(&cluster, "main").await.rows(INVALID).await, ["by_domain"]);
    cluster.connect("shop/main").await.execute("select").await;
}

#[tokio::test]
async fn a_prepared_drop_locks_nobody_out_and_its_rollback_brings_no_suspect_back() {
    const SEARCHES: [&str; 3] = ["id = 3", "array[id] @> '{3}'", "queue = 3"];
    let (cluster, _) = saved_by_0_2(
        "begin; drop table jobs;
        create unlogged table jobs as select g id, g queue from generate_series(1, 1000) g;
        create index on jobs using hash (id);
        create index on jobs using gin ((array[id]));
        create index on jobs using bloom (queue); commit;
        begin; drop table jobs; prepare transaction 'holder'",
    )
    .await;
    let admin = connect(&cluster, "main").await;
    Session::try_connect(&cluster.url("shop/main").await).await.unwrap();
    admin.execute("rollback prepared 'holder'").await;
    for is_rebuilt in [false, false, true] {
        let session = connect(&cluster, "main").await;
        session.execute("set enable_seqscan = off; set jit = off").await;
        if is_rebuilt {
            session.execute("reindex table jobs").await;
        }
        for search in SEARCHES {
            let found = session.try_rows(&format!("select id from jobs where {search}")).await;
            assert_eq!(found.ok(), is_rebuilt.then(|| vec!["3".to_owned()]), "{search}");
        }
        assert_eq!(session.number("select sum(id + queue)::int from jobs").await, 1_001_000);
        cluster.silt("compute stop shop/main").await;
    }
}

#[tokio::test]
async fn a_sound_one_of_a_constraint_is_kept_though_no_scratch_could_rebuild_it() {
    let cluster = Cluster::builder().setting("SILT_PLANTED_BUG", "stops-of-0.2").start().await;
    let session = cluster.create_tenant("shop").await;
    for step in [
        "create unlogged table seats (n int, note int,
            exclude using hash (n with =) with (fillfactor = 10) where (n is distinct from 0))
            with (autovacuum_enabled = off, fillfactor = 90)",
        "insert into seats select generate_series(1, 90000)",
        // None of these leaves a live row that needs an entry of its own.
        "insert into seats values (null), (0), (0); update seats set note = 1 where n < 4",
    ] {
        session.execute(step).await;
    }
    assert!(session.number("select pg_indexes_size('seats')").await > 16 << 20);
    cluster.silt("compute stop shop/main").await;
    cluster.kill_node("compute-1").await;
    let mut start = cluster.command("node start compute-1");
    run(start.env("SILT_PLANTED_BUG", "").env("SILT_SCRATCH_LIMIT", "12MiB")).await.success();

    let session = connect(&cluster, "main").await;
    assert_eq!(session.rows(INVALID).await, [""; 0]);
    session.execute("insert into seats values (-1)").await;
    let conflict = session.try_rows("insert into seats values (77777)").await.unwrap_err();
    assert!(conflict.contains("exclusion constraint"), "{conflict}");
    assert!(session.try_rows("reindex table seats").await.is_err(), "the scratch is too large");
}

#[tokio::test]
async fn a_database_that_a_killed_repair_has_opened_is_closed_again() {
    const SETTINGS: &str = "select count(*) from pg_database
        where datname = 'app' and not datallowconn and datconnlimit = 7";
    // The repair waits three seconds for each index.
    let indexes = "create index on jobs using hash (id);".repeat(20);
    let lock = "begin; insert into jobs values (0, 0); prepare transaction 'holder'";
    let cluster = Cluster::builder().setting("SILT_PLANTED_BUG", "stops-of-0.2").start().await;
    cluster.silt("tenant create shop").await;
    let session = connect(&cluster, "main").await;
    for step in [SET_UP, &indexes, lock] {
        session.execute(step).await;
    }
    let url = cluster.url("shop/main --admin").await;
    let url = silt_api::PostgresUrl::parse(&url).unwrap().with_database("postgres");
    let close = "alter database app allow_connections false connection limit 7";
    Session::connect(&url).await.execute(close).await;
    restart_host(&cluster, "").await;

    assert!(Session::try_connect(&url).await.is_err_and(|it| it.contains("are being repaired")));
    cluster.silt("compute stop shop/main --kill").await;
    assert_eq!(Session::connect(&url).await.number(SETTINGS).await, 1);
}

#[tokio::test]
async fn neither_a_read_only_url_nor_an_export_uses_them() {
    const CONFLICT: &str = "insert into seats values (1)";
    let (cluster, _) = saved_by_0_2(
        "create unlogged table seats (n int, constraint one_each exclude using hash (n with =));
        update pg_index set indisready = false where indrelid = 'seats'::regclass;
        insert into seats values (1);
        update pg_index set indisready = true where indrelid = 'seats'::regclass",
    )
    .await;
    let reader = connect(&cluster, &format!("main --at {}", cluster.lsn("shop/main").await)).await;
    assert!(reader.try_rows("table jobs").await.unwrap_err().contains("unlogged"));

    let mut plain = Stock::new().unwrap();
    cluster.silt(&format!("tenant export shop/main --to {}", plain.data().display())).await;
    plain.start(&["fsync=off"]).unwrap();
    let url = format!("host={} user=admin dbname=app", plain.root().display());
    let exported = Session::connect(&url).await;
    assert_eq!(exported.rows(INVALID).await, [&SUSPECTS[..], &["one_each"]].concat());
    assert_has_its_rows(&exported).await;
    exported.execute("insert into jobs values (0, 0)").await;
    assert!(exported.try_rows(CONFLICT).await.unwrap_err().contains("Please REINDEX it"));
    exported.execute("reindex table jobs; reindex table seats").await;
    assert!(exported.try_rows(CONFLICT).await.unwrap_err().contains("exclusion constraint"));
    assert!(exported.rows(INVALID).await.is_empty());
}
