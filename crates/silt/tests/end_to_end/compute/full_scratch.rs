//! Whatever fills the scratch, unlogged tables keep their rows.

use silt_testkit::{Cluster, Session, until};

use super::compute_of;

const ROWS: i64 = 24_000;

/// An unlogged table of 27 MiB, saved by several stops of a compute whose scratch has 16.
async fn outgrown_scratch(major: u32) -> (Cluster, Session) {
    let builder = Cluster::builder().setting("SILT_SCRATCH_LIMIT", "16MiB");
    let cluster = builder.setting("SILT_POSTGRES_SETTINGS", "autovacuum=off").start().await;
    cluster.silt(&format!("tenant create shop --postgres {major}")).await;
    for _ in 0..4 {
        let add = "create unlogged table if not exists big (n int, line text);
            insert into big select g, repeat(md5(g::text), 32) from generate_series(1, 6000) g";
        cluster.connect("shop/main").await.execute(add).await;
        cluster.silt("compute stop shop/main").await;
    }
    let session = cluster.connect("shop/main").await;
    (cluster, session)
}

async fn fails_alone(major: u32, statement: &str) {
    let (cluster, session) = outgrown_scratch(major).await;
    let error = session.try_rows(statement).await.unwrap_err();
    assert!(error.contains("No space left on device"), "{error}");
    cluster.connect("shop/main --admin").await.execute("checkpoint").await;
    assert_eq!(session.number("select count(*) from big").await, ROWS);
    cluster.silt("compute stop shop/main").await;
    assert_eq!(cluster.connect("shop/main").await.number("select count(*) from big").await, ROWS);
}

/// From Postgres 16 on, `COPY` makes its file longer with `posix_fallocate`, if it may pin many buffers.
#[tokio::test]
async fn a_bulk_load_fails_alone() {
    let builder = Cluster::builder().setting("SILT_SCRATCH_LIMIT", "128MiB");
    let cluster = builder.setting("SILT_POSTGRES_SETTINGS", "max_connections=20").start().await;
    cluster.silt("tenant create shop --postgres 18").await;
    cluster.connect("shop/main").await.execute("create unlogged table big (line text)").await;
    let mut psql = silt_testkit::postgres_program("psql");
    let copy = r"\copy big (line) from program 'seq -f %01000g 200000'";
    psql.args([&cluster.url("shop/main").await, "-c", copy]);
    let error = silt_testkit::run(&mut psql).await.failure();
    assert!(error.contains("could not extend"), "{error}");
    cluster.connect("shop/main --admin").await.execute("checkpoint").await;
}

#[tokio::test]
async fn a_copy_of_the_database_fails_alone() {
    for major in [15, 18] {
        fails_alone(major, "create database copy template app").await;
    }
}

/// Adds an unlogged table of 25 MiB whose pages have room for updates. The session is the superuser's.
async fn with_sparse_table(major: u32) -> (Cluster, Session) {
    let (cluster, session) = outgrown_scratch(major).await;
    session.execute("create unlogged table sparse (line text) with (fillfactor = 40)").await;
    for _ in 0..4 {
        let add = "insert into sparse select repeat('x', 1000) from generate_series(1, 2400)";
        cluster.connect("shop/main").await.execute(add).await;
        cluster.silt("compute stop shop/main").await;
    }
    let session = cluster.connect("shop/main --admin").await;
    (cluster, session)
}

#[tokio::test]
async fn an_update_within_saved_pages_fails_alone() {
    let (cluster, session) = with_sparse_table(18).await;
    let error = session.try_rows("update sparse set line = upper(line)").await.unwrap_err();
    assert!(error.contains("No space left on device"), "{error}");
    session.execute("checkpoint").await;
    assert_eq!(session.number("select count(*) from big").await, ROWS);
    others_go_on(&cluster).await;
}

/// Reads, writes many times the scratch's limit to a new table, and empties `sparse`.
async fn others_go_on(cluster: &Cluster) {
    let other = cluster.connect("shop/main").await;
    other.execute("create table logged (n int primary key, line text)").await;
    other
        .execute("insert into logged select g, repeat('x', 1000) from generate_series(1, 40000) g")
        .await;
    assert_eq!(other.number("select count(*) from sparse").await, 9600);
    other.execute("truncate sparse").await;
    other.execute("insert into sparse values ('')").await;
}

#[tokio::test]
async fn small_updates_of_saved_pages_fail_before_anybody_else_does() {
    let (cluster, session) = with_sparse_table(15).await;
    let compute = compute_of(&cluster, "main").await.unwrap();
    let mut refused = 0;
    for page in 0..3000 {
        let row = format!("ctid > '({page},0)' and ctid < '({page},9)'");
        // The read brings the page into shared buffers, so the update makes no call of the library's.
        session.value(&format!("select max(length(line)) from sparse where {row}")).await;
        let update = format!("update sparse set line = upper(line) where {row}");
        if let Err(error) = session.try_rows(&update).await {
            assert!(error.contains("could not change an unlogged table"), "{error}");
            refused += 1;
        }
    }
    assert!((1..2000).contains(&refused), "{refused} were refused");
    let changed = "select count(*) from sparse where line like 'X%'";
    assert_eq!(session.number(changed).await, 3 * (3000 - refused));
    others_go_on(&cluster).await;
    assert_eq!(compute_of(&cluster, "main").await.unwrap().id, compute.id);
}

#[tokio::test]
async fn a_vacuum_that_only_marks_pages_needs_no_room() {
    let (cluster, session) = outgrown_scratch(15).await;
    session.execute("vacuum big").await;
    cluster.silt("compute stop shop/main").await;
    let session = cluster.connect("shop/main --admin").await;
    session.execute("create extension pg_visibility").await;
    let marked = "select bool_and(all_visible and pd_all_visible) from pg_visibility('big')";
    assert_eq!(session.value(marked).await, "t");
    assert_eq!(session.number("select count(*) from big").await, ROWS);
}

#[tokio::test]
async fn a_vacuum_that_leaves_no_room_for_dirty_buffers_brings_a_clean_stop() {
    let (cluster, session) = outgrown_scratch(15).await;
    session.execute("delete from big where n % 2 = 0").await;
    session.try_rows("vacuum big").await.unwrap_err();
    until("the compute stops", async || {
        session.try_rows("vacuum big").await.ok();
        compute_of(&cluster, "main").await.is_none()
    })
    .await;
    // A scan prunes, and so would fill the scratch again.
    let mut rows = 0;
    for first in (0..4000).step_by(1000) {
        let range = format!("ctid > '({first},0)' and ctid < '({},0)'", first + 1000);
        let session = cluster.connect("shop/main").await;
        rows += session.number(&format!("select count(*) from big where {range}")).await;
        cluster.silt("compute stop shop/main").await;
    }
    assert_eq!(rows, ROWS / 2);
}
