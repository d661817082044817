//! What the import examines is what the tenant gets, and it is something that starts.

use silt_testkit::{Cluster, Session};

use super::hostile_imports::{import, refusal_after, url};
use super::imports::stock;

/// The owner of `chunks` would write the large rules of its views. A copy of the database would
/// have a second table in the file of `shared`.
#[tokio::test]
async fn a_table_that_stores_a_catalogs_values_or_lies_among_the_shared_ones_is_refused() {
    let refusal = refusal_after(
        "CREATE TABLE chunks (chunk_id oid, chunk_seq int, chunk_data bytea);
         ALTER TABLE chunks ADD PRIMARY KEY (chunk_id, chunk_seq); CREATE TABLE shared ();
         UPDATE pg_class SET reltoastrelid = 'chunks'::regclass WHERE relname = 'pg_seclabel';
         DO $$ BEGIN EXECUTE format('COPY shared TO %L',
             current_setting('data_directory') || '/global/99999'); END $$;
         UPDATE pg_class SET reltablespace = 1664, relfilenode = 99999 WHERE relname = 'shared'",
    )
    .await;
    assert!(refusal.contains("table public.chunks was added to something"), "{refusal}");
    assert!(refusal.contains("table public.shared is stored among"), "{refusal}");
}

/// The tenant would have the pages of that fork, instead of those that were examined.
#[tokio::test]
async fn a_catalog_with_an_init_fork_is_refused() {
    let refusal = refusal_after(
        "DO $$ BEGIN EXECUTE format('COPY pg_inherits TO %L', format('%s/%s_init',
             current_setting('data_directory'), pg_relation_filepath('pg_inherits'))); END $$",
    )
    .await;
    assert!(refusal.contains("ends in _init, but these do: pg_inherits"), "{refusal}");
}

/// With a prepared transaction, the import rewrites `pg_authid` after it has examined it. A first
/// import tells the name of that file.
#[tokio::test]
async fn an_init_fork_that_waits_for_a_catalogs_last_file_is_refused() {
    let (cluster, (mut source, _)) = tokio::join!(Cluster::start(), stock());
    source.stop().unwrap();
    source.start(&["fsync=off", "max_prepared_transactions=2"]).unwrap();
    let session = Session::connect(&url(&source, "postgres", "postgres")).await;
    session.execute("BEGIN; PREPARE TRANSACTION 'open'").await;
    source.stop().unwrap();
    cluster.silt(&import(&source).replacen("shop", "trial", 1)).await;
    let trial = cluster.connect("trial/main").await;
    let path = trial.value("SELECT pg_relation_filepath('pg_authid')").await;
    std::fs::write(source.data().join(format!("{path}_init")), "").unwrap();
    let refusal = cluster.try_silt(&import(&source)).await.failure();
    assert!(refusal.contains("ends in _init, but these do: pg_authid"), "{refusal}");
}

/// Postgres reads no segment after one that is not full. It may be forged, or the rest of a table.
#[tokio::test]
async fn a_segment_that_postgres_does_not_read_is_refused() {
    let (cluster, (mut source, _)) = tokio::join!(Cluster::start(), stock());
    let session = Session::connect(&url(&source, "postgres", "postgres")).await;
    session.execute("CREATE TABLE parent (); CREATE TABLE child () INHERITS (parent)").await;
    session.execute("CHECKPOINT").await;
    let file =
        source.data().join(session.value("SELECT pg_relation_filepath('pg_inherits')").await);
    let page = std::fs::read(&file).unwrap();
    session.execute("ALTER TABLE child NO INHERIT parent").await;
    source.stop().unwrap();
    for suffix in [".1", ".2", "_init.1"] {
        let stray = format!("{}{suffix}", file.display());
        std::fs::write(&stray, &page).unwrap();
        let refusal = cluster.try_silt(&import(&source)).await.failure();
        assert!(refusal.contains(&format!("{suffix} follows a segment")), "{refusal}");
        std::fs::remove_file(stray).unwrap();
    }
}

/// A base backup has these if it copies a large table's later segments first, and the table is then
/// dropped or shortened by a vacuum, or if the table grew by pages that were never used.
#[tokio::test]
async fn a_stray_segment_without_rows_or_without_a_relation_is_left_behind() {
    let (cluster, (mut source, _)) = tokio::join!(Cluster::start(), stock());
    let session = Session::connect(&url(&source, "postgres", "postgres")).await;
    session.execute("CREATE TABLE t AS SELECT 1").await;
    let file = source.data().join(session.value("SELECT pg_relation_filepath('t')").await);
    let page_after = async |statement| {
        session.execute(statement).await;
        session.execute("CHECKPOINT").await;
        std::fs::read(&file).unwrap()
    };
    let used = page_after("DELETE FROM t").await;
    let emptied = page_after("VACUUM (TRUNCATE false) t").await;
    session.execute("INSERT INTO t VALUES (2)").await;
    source.stop().unwrap();
    std::fs::write(file.with_file_name("77777.1"), &used).unwrap();
    std::fs::write(file.with_extension("1"), [&emptied[..], &[0; 8192], &used].concat()).unwrap();
    let refusal = cluster.try_silt(&import(&source)).await.failure();
    assert!(refusal.contains(&format!("{}.1 follows", file.file_name().unwrap().display())));

    std::fs::write(file.with_extension("1"), [&emptied[..], &[0; 8192]].concat()).unwrap();
    cluster.silt(&import(&source)).await;
    let app = cluster.connect("shop/main").await;
    assert_eq!(app.number("SELECT pg_relation_size('t')").await, 8192);
    assert_eq!(app.rows("TABLE t").await, ["2"]);
}

/// None of these pages has an item: they are a posting tree, buckets and a bitmap, and signatures.
#[tokio::test]
async fn a_stray_segment_of_an_index_is_refused_though_its_pages_have_no_items() {
    let (cluster, (mut source, _)) = tokio::join!(Cluster::start(), stock());
    let session = Session::connect(&url(&source, "postgres", "postgres")).await;
    let script = "CREATE EXTENSION bloom; CREATE TABLE t AS SELECT generate_series(1, 100000) id;
        CREATE INDEX gin ON t USING gin ((ARRAY[id * 0])); CREATE INDEX bloom ON t USING bloom (id);
        CREATE INDEX hash ON t USING hash (id) WHERE id < 0";
    session.execute(script).await;
    let mut files = Vec::new();
    for index in ["gin", "hash", "bloom"] {
        files.push(session.value(&format!("SELECT pg_relation_filepath('{index}')")).await);
    }
    source.stop().unwrap();
    for file in files {
        let (first, stray) = (source.data().join(&file), source.data().join(format!("{file}.1")));
        let pages = std::fs::read(&first).unwrap();
        let (kept, rest) = pages.split_at(2 * 8192);
        std::fs::write(&first, kept).unwrap();
        std::fs::write(&stray, rest).unwrap();
        let refusal = cluster.try_silt(&import(&source)).await.failure();
        assert!(refusal.contains(&format!("{file}.1 follows a segment")), "{refusal}");
        std::fs::write(first, pages).unwrap();
        std::fs::remove_file(stray).unwrap();
    }
    cluster.silt(&import(&source)).await;
}

/// GIN, GiST and SP-GiST log a new index only once it is built. So a base backup can have a short
/// first segment and a second one, which replay does not join. So can one of a database being copied.
#[tokio::test]
async fn a_stray_segment_of_a_relation_that_was_never_committed_is_named_and_left_behind() {
    let (cluster, (mut source, _)) = tokio::join!(Cluster::start(), stock());
    let session = Session::connect(&url(&source, "postgres", "postgres")).await;
    session.execute("CREATE TABLE t AS SELECT generate_series(1, 1000) id").await;
    let builder = Session::connect(&url(&source, "postgres", "postgres")).await;
    builder.execute("BEGIN; CREATE INDEX building ON t USING gin ((ARRAY[id]))").await;
    let index = builder.value("SELECT pg_relation_filepath('building')").await;
    session.execute("CHECKPOINT").await;
    source.crash();
    let data = source.data();
    std::fs::create_dir(data.join("base/77777")).unwrap();
    let strays = [&format!("{index}.1"), "base/77777/1259.1", "global/77777.1"];
    for path in ["base/77777/1259", "global/77777"].iter().chain(&strays) {
        std::fs::copy(data.join(&index), data.join(path)).unwrap();
    }
    source.take_files().unwrap();
    let outcome = cluster.try_silt(&import(&source)).await;
    assert_eq!(outcome.code, Some(0), "{}", outcome.stderr);
    for stray in strays {
        assert!(
            outcome.stderr.contains(&format!("{stray}: a stray segment")),
            "{}",
            outcome.stderr
        );
    }
    assert_eq!(cluster.connect("shop/main").await.number("SELECT count(*) FROM t").await, 1000);
}

/// As `CREATE INDEX CONCURRENTLY` and an interrupted `ALTER DATABASE SET TABLESPACE` can leave them.
#[tokio::test]
async fn a_stray_segment_of_an_invalid_index_or_in_another_tablespace_is_left_behind() {
    let (cluster, (mut source, _)) = tokio::join!(Cluster::start(), stock());
    let session = Session::connect(&url(&source, "postgres", "postgres")).await;
    session.execute("SET allow_in_place_tablespaces = on").await;
    session.execute("CREATE TABLESPACE other LOCATION ''").await;
    let schema =
        "CREATE TABLE t TABLESPACE other AS SELECT 1 AS id; CREATE INDEX building ON t (id);
        UPDATE pg_index SET indisvalid = false, indisready = false WHERE indrelid = 't'::regclass";
    session.execute(schema).await;
    let index = session.value("SELECT pg_relation_filepath('building')").await;
    let table = session.value("SELECT pg_relation_filepath('t')").await;
    let namesake = session.value("SELECT 'base/5/' || pg_relation_filenode('t')").await;
    source.stop().unwrap();
    let place = |file: &str| {
        let stray = source.data().join(format!("{file}.1"));
        std::fs::copy(source.data().join(&index), &stray).unwrap();
        source.take_files().unwrap();
        stray
    };
    let [.., own] = [&*index, &namesake, &table].map(place);
    let refusal = cluster.try_silt(&import(&source)).await.failure();
    assert!(refusal.contains(&format!("{table}.1 follows a segment")), "{refusal}");
    std::fs::remove_file(own).unwrap();
    cluster.silt(&import(&source)).await;
    assert_eq!(cluster.connect("shop/main").await.number("TABLE t").await, 1);
}

/// `pg_class` does not have the number of a mapped catalog's file, and nobody enters `template0`.
#[tokio::test]
async fn a_stray_segment_of_a_shared_catalog_or_in_a_closed_database_is_no_orphan() {
    let (cluster, (mut source, _)) = tokio::join!(Cluster::start(), stock());
    source.stop().unwrap();
    for file in ["global/1262", "base/4/1255"] {
        let stray = source.data().join(format!("{file}.1"));
        std::fs::write(&stray, std::fs::read(source.data().join(file)).unwrap()).unwrap();
        let refusal = cluster.try_silt(&import(&source)).await.failure();
        assert!(refusal.contains(&format!("{file}.1 follows a segment")), "{refusal}");
        std::fs::remove_file(stray).unwrap();
    }
}

#[tokio::test]
async fn prepared_state_under_a_name_that_postgres_does_not_read_is_left_behind() {
    let (cluster, (mut source, _)) = tokio::join!(Cluster::start(), stock());
    source.stop().unwrap();
    source.start(&["fsync=off", "max_prepared_transactions=2"]).unwrap();
    let session = Session::connect(&url(&source, "postgres", "postgres")).await;
    session.execute("BEGIN; CREATE ROLE sly SUPERUSER; PREPARE TRANSACTION 'hidden'").await;
    let xid = session.number("SELECT transaction::text::int8 FROM pg_prepared_xacts").await;
    source.stop().unwrap();
    let states = source.data().join("pg_twophase");
    std::fs::rename(states.join(format!("{xid:08X}")), states.join(format!("{xid:X}"))).unwrap();
    cluster.silt(&import(&source)).await;
    let app = cluster.connect("shop/main").await;
    assert_eq!(app.number("SELECT count(*) FROM pg_prepared_xacts").await, 0);
}

/// It gives the indexes of `information_schema`'s TOAST tables new OIDs.
#[tokio::test]
async fn a_database_that_was_reindexed_concurrently_is_imported_and_sanitized() {
    const REINDEX: &str = "REINDEX DATABASE CONCURRENTLY postgres";
    let (cluster, (mut source, _)) = tokio::join!(Cluster::start(), stock());
    Session::connect(&url(&source, "postgres", "postgres")).await.execute(REINDEX).await;
    source.stop().unwrap();
    cluster.silt(&import(&source)).await;
    cluster.connect("shop/main").await.execute(REINDEX).await;
    cluster.silt("tenant sanitize shop").await;
}

/// A database's owner can have it rebuilt, which compares values as the table's owner.
#[tokio::test]
async fn an_index_of_a_built_in_toast_table_has_no_operator_class_of_the_sources() {
    let refusal = refusal_after(
        "CREATE FUNCTION compare(int, int) RETURNS int RETURN btint4cmp($1, $2);
         CREATE OPERATOR CLASS sly FOR TYPE int USING btree AS FUNCTION 1 compare(int, int);
         CREATE TABLE t (id oid, seq int); CREATE INDEX i ON t (id, seq sly);
         UPDATE pg_index SET indclass = (SELECT indclass FROM pg_index WHERE indrelid = 't'::regclass)
         WHERE indrelid = (SELECT reltoastrelid FROM pg_class WHERE relname = 'sql_parts')",
    )
    .await;
    assert!(refusal.contains("_index was added to something"), "{refusal}");
}

/// A checkpoint removes the old files of what was dropped or truncated.
#[tokio::test]
async fn a_table_that_is_truncated_meanwhile_does_not_fail_sanitizing() {
    let cluster = Cluster::start().await;
    let tables = "DO $$ BEGIN FOR i IN 1..500 LOOP
        EXECUTE format('CREATE TABLE t%s (it text PRIMARY KEY)', i); END LOOP; END $$";
    cluster.create_tenant("shop").await.execute(tables).await;
    cluster.silt("compute stop shop/main").await;
    let admin = cluster.connect("shop/main --admin").await;
    let churn = async {
        loop {
            admin.execute("TRUNCATE t500").await;
            admin.execute("CHECKPOINT").await;
        }
    };
    tokio::select! {
        _ = cluster.silt("tenant sanitize shop") => {}
        () = churn => {}
    }
}

#[tokio::test]
async fn prepared_locks_are_imported_only_if_a_compute_has_room_for_them() {
    let cluster = Cluster::start().await;
    let import_with = async |locks: u32| {
        let (mut source, _) = stock().await;
        source.stop().unwrap();
        source.start(&["fsync=off", "max_prepared_transactions=2000"]).unwrap();
        let session = Session::connect(&url(&source, "postgres", "postgres")).await;
        session.execute("CREATE ROLE web; CREATE TABLE t (); ALTER TABLE t OWNER TO web").await;
        let lock = format!(
            "BEGIN; SAVEPOINT s; INSERT INTO t DEFAULT VALUES;
             SELECT pg_advisory_xact_lock(generate_series(1, {locks})); PREPARE TRANSACTION 'many'"
        );
        session.execute(&lock).await;
        source.stop().unwrap();
        cluster.try_silt(&import(&source)).await
    };
    let refusal = import_with(100_000).await.failure();
    assert!(refusal.contains("hold more than 12800 locks"), "{refusal}");
    import_with(12_790).await.success();
    let app = cluster.connect("shop/main").await;
    assert_eq!(
        app.number("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'").await,
        12_790
    );
}
