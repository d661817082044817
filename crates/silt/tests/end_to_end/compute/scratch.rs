//! The scratch stays within its limit, and what is evicted from it comes back right.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use silt_api::Compute;
use silt_testkit::{Cluster, Session, eventually, until};

use super::compute_of;

const LIMIT: u64 = 32 << 20;
/// About a megabyte of table for each call.
const ADD_ROWS: &str = "insert into rows (filler) select repeat(md5(g::text), 30) \
    from generate_series(1, 1000) g";

async fn small_cluster() -> (Cluster, Session) {
    let cluster = Cluster::builder().setting("SILT_SCRATCH_LIMIT", LIMIT).start().await;
    let session = cluster.create_tenant("shop").await;
    session
        .execute("create table rows (id serial primary key, n int default 0, filler text)")
        .await;
    (cluster, session)
}

#[tokio::test]
async fn a_primary_writes_many_times_its_limit_while_a_reader_keeps_a_snapshot() {
    let (cluster, session) = small_cluster().await;
    let compute = compute_of(&cluster, "main").await.unwrap();
    session.execute(ADD_ROWS).await;
    let reader = cluster.connect("shop/main").await;
    reader.execute("begin isolation level repeatable read; select count(*) from rows").await;

    for round in 1..270 {
        session.execute(ADD_ROWS).await;
        let old = round * 379;
        session.execute(&format!("update rows set n = n + 1 where id in ({old}, {old} + 1)")).await;
    }
    let summary = "select count(*), max(id), sum(n),
        sum((filler = repeat(md5(((id - 1) % 1000 + 1)::text), 30))::int) from rows";
    assert_eq!(session.value(summary).await, "270000|270000|538|270000");
    assert_eq!(reader.value(summary).await, "1000|1000|0|1000");
    assert!(session.number("select pg_table_size('rows')").await as u64 > 8 * LIMIT);
    assert!(scratch_bytes(&compute) <= LIMIT);
    assert_eq!(compute_of(&cluster, "main").await.unwrap().id, compute.id);
    until("dropped pages have come back", async || {
        cluster.figure("compute-1", "pages_refetched").await > 4 * LIMIT / 8192
    })
    .await;
    cluster.amcheck("shop/main").await;
}

/// The largest that the scratch file has been.
fn scratch_bytes(compute: &Compute) -> u64 {
    Path::new(&compute.dir).join("scratch").metadata().unwrap().len()
}

#[tokio::test]
async fn one_transaction_rewrites_and_one_vacuum_freezes_ten_times_the_limit() {
    const SUMMARY: &str = "select count(*), sum(n),
        sum((filler = repeat(md5(((id - 1) % 1000 + 1)::text), 30))::int) from rows";
    let (cluster, session) = small_cluster().await;
    let compute = compute_of(&cluster, "main").await.unwrap();
    let idler = cluster.connect("shop/main").await;
    idler.execute("create table other (n int); begin; insert into other values (1)").await;

    session.execute("alter table rows set (autovacuum_enabled = off); begin").await;
    for _ in 0..330 {
        session.execute(ADD_ROWS).await;
    }
    // Command ids keep from this cursor what its own transaction does afterwards.
    session.execute(&format!("declare early cursor for {SUMMARY}")).await;
    session.execute("update rows set n = 1 where id % 7 = 0").await;
    assert_eq!(session.value("fetch early").await, "330000|0|330000");
    session.execute("close early; alter table rows alter n type bigint; commit").await;
    idler.execute("commit").await;
    assert!(session.number("select pg_table_size('rows')").await as u64 > 10 * LIMIT);

    let before = session.number("select txid_current()").await;
    session.execute("vacuum (freeze) rows").await;
    let frozen = "select relfrozenxid::text::bigint from pg_class where relname = 'rows'";
    assert!(session.number(frozen).await >= before);
    assert_eq!(session.value(SUMMARY).await, "330000|47142|330000");
    assert!(scratch_bytes(&compute) <= LIMIT);
    assert_eq!(compute_of(&cluster, "main").await.unwrap().id, compute.id);
    cluster.amcheck("shop/main").await;
}

/// Such a build writes its pages before it logs them, and with an LSN of 1.
#[tokio::test]
async fn sorted_gist_builds_leave_the_scratch() {
    let (_cluster, session) = small_cluster().await;
    session
        .execute("create table t as select point(g, g) p from generate_series(1, 120000) g")
        .await;
    for _ in 0..16 {
        session.execute("create index on t using gist (p)").await;
    }
    assert!(session.number("select pg_indexes_size('t')").await as u64 > 2 * LIMIT);
    session.execute("set enable_seqscan = off").await;
    assert_eq!(session.number("select count(*) from t where p <@ box '0,0,5000,5000'").await, 5000);
}

#[tokio::test]
async fn a_full_scratch_without_page_servers_fails_a_statement_and_loses_no_commit() {
    let builder = Cluster::builder().setting("SILT_SCRATCH_LIMIT", LIMIT);
    let cluster = builder.setting("SILT_READ_TIMEOUT", "5s").start().await;
    let session = cluster.create_tenant("shop").await;
    let compute = compute_of(&cluster, "main").await.unwrap();
    let add_lines = "insert into filler select repeat('x', 1000) from generate_series(1, 1000)";
    session.execute("create table filler (line text) with (autovacuum_enabled = off)").await;
    session.execute(add_lines).await;

    // Without page servers nothing can be evicted, so the scratch must fill in the end.
    cluster.pause_node("pageserver-1");
    cluster.pause_node("pageserver-2");
    let mut committed = 1;
    let error = loop {
        match session.try_rows(add_lines).await {
            Ok(_) => committed += 1,
            Err(error) => break error,
        }
    };
    assert!(error.contains("No space left on device"), "{error}");
    assert!(committed > 16, "commits go on without page servers");
    assert!(scratch_bytes(&compute) <= LIMIT);

    cluster.resume_node("pageserver-1");
    cluster.resume_node("pageserver-2");
    let count = "select count(*) / 1000 from filler";
    let found = eventually("pages are evicted again", async || session.try_rows(count).await.ok());
    assert_eq!(found.await, [committed.to_string()]);
    cluster.silt("compute stop shop/main --kill").await;
    assert_eq!(cluster.connect("shop/main").await.number(count).await, committed);
}

/// Postgres counts on a full disk refusing an extension. If it refuses a dirty buffer instead, no
/// session can read a page any more, nor drop the table that is to blame.
#[tokio::test]
async fn an_unlogged_table_that_fills_the_scratch_fails_only_its_own_statement() {
    let (cluster, session) = small_cluster().await;
    let compute = compute_of(&cluster, "main").await.unwrap();
    session.execute("create unlogged table hoard (line text)").await;
    let fill = "insert into hoard select repeat('x', 1000) from generate_series(1, 60000)";
    let error = session.try_rows(fill).await.unwrap_err();
    assert!(error.contains("No space left on device"), "{error}");

    let other = cluster.connect("shop/main").await;
    assert_eq!(other.number("select count(*) from hoard").await, 0);
    other.execute("drop table hoard").await;
    other.execute(ADD_ROWS).await;
    assert_eq!(compute_of(&cluster, "main").await.unwrap().id, compute.id);
}

#[tokio::test]
async fn a_small_disk_for_all_scratches_has_room_for_the_shared_buffers_too() {
    let cluster = Cluster::builder().setting("SILT_SCRATCH_DISK", LIMIT).start().await;
    let session = cluster.create_tenant("shop").await;
    let table = "create table rows (n int primary key, line char(800)) with (fillfactor = 10)";
    session
        .execute(&format!("{table}; insert into rows select generate_series(1, 4000), ''"))
        .await;
    cluster.silt("compute stop shop/main").await;

    let session = cluster.connect("shop/main").await;
    session.execute("create unlogged table hoard (line text)").await;
    let fill = "insert into hoard select repeat('x', 1000) from generate_series(1, 300000)";
    let error = session.try_rows(fill).await.unwrap_err();
    assert!(error.contains("No space left on device"), "{error}");
    // Unlike a sequential scan, this takes a new buffer for each page.
    session.execute("set enable_seqscan = off; set enable_bitmapscan = off; set jit = off").await;
    assert_eq!(session.number("select count(line) from rows where n > 0").await, 4000);
    session.execute("drop table hoard").await;
}

#[tokio::test]
async fn a_damaged_scratch_ends_its_compute_and_gives_no_wrong_answer() {
    let (cluster, session) = small_cluster().await;
    session
        .execute(
            "create unlogged table kept as select repeat('x', 1000) line \
        from generate_series(1, 16000)",
        )
        .await;
    let path = Path::new(&compute_of(&cluster, "main").await.unwrap().dir).join("scratch");
    let damaged =
        std::fs::read(&path).unwrap().into_iter().map(|it| if it == b'x' { b'y' } else { it });
    File::options().write(true).open(path).unwrap().write_all(&Vec::from_iter(damaged)).unwrap();
    let error = session.try_rows("select max(line) from kept").await.unwrap_err();
    assert!(error.contains("fails its checksum"), "{error}");
}

#[tokio::test]
async fn a_read_only_compute_scans_many_times_its_limit() {
    let (cluster, session) = small_cluster().await;
    for _ in 0..80 {
        session.execute(ADD_ROWS).await;
    }
    // The first reader of a row leaves a hint on its page, so this scan writes every page.
    let past = format!("shop/main --at {}", cluster.lsn("shop/main").await);
    let reader = cluster.connect(&past).await;
    for _ in 0..2 {
        assert_eq!(reader.number("select count(filler) from rows").await, 80_000);
    }
}

#[tokio::test]
async fn a_branch_is_ingested_only_once_its_floor_is_old() {
    let ingested = async |cluster: &Cluster| {
        cluster.figure("pageserver-1", "ingested_bytes").await
            + cluster.figure("pageserver-2", "ingested_bytes").await
    };
    let write = async |floor_age| {
        let cluster = Cluster::builder().setting("SILT_FLOOR_AGE", floor_age).start().await;
        let session = cluster.create_tenant("shop").await;
        session.execute("create table rows as select generate_series(1, 100000) n").await;
        cluster.connect("shop/main --admin").await.execute("checkpoint").await;
        assert_eq!(session.number("select count(*) from rows").await, 100_000);
        cluster
    };
    let young = write("1h").await;
    let old = write("2s").await;
    until("the old floor rises", async || ingested(&old).await > 0).await;
    assert_eq!(ingested(&young).await, 0);
}

#[tokio::test]
async fn a_writing_transactions_scan_evicts_the_pages_on_which_it_only_sets_hints() {
    let (cluster, session) = small_cluster().await;
    session.execute("alter table rows set (autovacuum_enabled = off)").await;
    for _ in 0..80 {
        session.execute(ADD_ROWS).await;
    }
    cluster.silt("branch create shop/fork --from main").await;
    let fork = cluster.connect("shop/fork").await;
    fork.execute("begin; insert into rows (filler) values ('')").await;
    assert_eq!(fork.number("select count(filler) from rows").await, 80_001);
    let compute = compute_of(&cluster, "fork").await.unwrap();
    assert!((1 << 20..=LIMIT).contains(&scratch_bytes(&compute)));
    fork.execute("commit").await;
}

#[tokio::test]
async fn a_load_an_index_build_and_a_rewrite_read_back_few_of_the_pages_that_they_evict() {
    let (cluster, session) = small_cluster().await;
    session.execute(&format!("begin; {}; commit", [ADD_ROWS; 40].join(";"))).await;
    session.execute("create index on rows (id) include (filler)").await;
    session.execute("alter table rows alter n type bigint using id").await;
    let figure = |name| cluster.figure("compute-1", name);
    until("most pages are evicted", async || figure("pages_dropped").await > 12_000).await;
    let read_back = figure("pages_read_back").await;
    assert!(read_back < 600, "{read_back} pages were read back");
    assert_eq!(session.number("select count(*) from rows where n = id").await, 40_000);
    cluster.amcheck("shop/main").await;
}
