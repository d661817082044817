//! Scans of tables and indexes on a new compute.

use silt_testkit::{Cluster, until};

use super::compute_of;
use super::page_cache::host_counter;

const FILL: &str = "CREATE TABLE t (id int PRIMARY KEY, n int, padding text)
    WITH (autovacuum_enabled = off, fillfactor = 10);
    INSERT INTO t SELECT id, 0, repeat('x', 500) FROM generate_series(1, 18000) id";

#[tokio::test]
async fn a_fork_need_not_write_the_vacuumed_pages_that_it_reads() {
    const BY_KEY: &str = "SET enable_seqscan = off; SET enable_bitmapscan = off;
        EXPLAIN (ANALYZE, BUFFERS) SELECT sum(n) FROM t WHERE id <= 500";
    let cluster = Cluster::start().await;
    let main = cluster.create_tenant("shop").await;
    main.execute(&FILL.replace("18000", "500")).await;
    cluster.silt("branch create shop/before --from main").await;
    main.execute("VACUUM t").await;
    main.execute("CREATE TABLE to_flush_the_log ()").await;
    cluster.silt("branch create shop/after --from main").await;

    for (branch, is_dirtied) in [("shop/before", true), ("shop/after", false)] {
        let plan = cluster.connect(branch).await.rows(BY_KEY).await;
        let buffers = plan.iter().find(|line| line.contains("Buffers")).unwrap();
        assert_eq!(buffers.contains("dirtied"), is_dirtied, "{plan:#?}");
    }
}

/// At one row a page, the table is larger than shared buffers.
#[tokio::test]
async fn a_scan_that_writes_loses_nothing_to_the_pages_that_it_reads_ahead() {
    let cluster = Cluster::start().await;
    cluster.create_tenant("shop").await.execute(FILL).await;
    cluster.silt("branch create shop/fork --from main").await;

    let fork = cluster.connect("shop/fork").await;
    assert!(fork.number("SELECT pg_relation_size('t')").await > 128 << 20);
    fork.execute("UPDATE t SET n = id").await;
    assert_eq!(fork.number("SELECT count(*) FROM t WHERE n = id").await, 18000);
    let main = cluster.connect("shop/main").await;
    assert_eq!(main.number("SELECT count(*) FROM t WHERE n = 0").await, 18000);
}

/// How often the compute of `fork` has waited for a page server.
async fn misses(cluster: &Cluster) -> u64 {
    compute_of(cluster, "fork").await.unwrap().timing.unwrap().misses.count
}

/// Each of 300 owners has 20 rows, far apart, in a table of six times the host's cache.
#[tokio::test]
async fn an_index_scan_does_not_wait_for_each_row_of_an_uncached_table() {
    let cluster = Cluster::builder().setting("SILT_PAGE_CACHE", "8MiB").start().await;
    let main = cluster.create_tenant("shop").await;
    main.execute(&FILL.replace("id, 0,", "id, id % 300,").replace("18000", "6000")).await;
    main.execute("CREATE INDEX ON t (n)").await;
    cluster.silt("branch create shop/fork --from main").await;

    let fork = cluster.connect("shop/fork").await;
    fork.execute("SET enable_seqscan = off; SET enable_bitmapscan = off").await;
    let read = async |owner: i64| {
        let sum = fork.number(&format!("SELECT sum(id) FROM t WHERE n = {owner}")).await;
        assert_eq!(sum, (0..20).map(|row| row * 300 + owner).sum::<i64>());
    };
    read(299).await;
    let before = misses(&cluster).await;
    for owner in 1..=20 {
        read(owner * 14).await;
    }
    let waits = misses(&cluster).await - before;
    println!("{waits} waits for 400 rows");
    assert!((1..=100).contains(&waits));
}

/// No index leads to these pages, and the library reads ahead only of ascending blocks.
#[tokio::test]
async fn a_walk_down_an_uncached_table_seldom_waits_and_gets_the_pages_of_its_own_fork() {
    let cluster = Cluster::builder().setting("SILT_PAGE_CACHE", "16MiB").start().await;
    let main = cluster.create_tenant("shop").await;
    main.execute(&FILL.replace("18000", "1500")).await;
    cluster.silt("branch create shop/before --from main").await;
    main.execute("UPDATE t SET n = 1 WHERE id % 2 = 0").await;
    cluster.silt("branch create shop/fork --from main").await;
    main.execute("UPDATE t SET n = 7").await;

    let walk = "SELECT sum((SELECT n + 1 FROM t
            WHERE ctid BETWEEN format('(%s,1)', block)::tid AND format('(%s,9)', block)::tid))
        FROM generate_series(1499, 0, -1) block";
    let fork = cluster.connect("shop/fork").await;
    fork.execute("SET enable_seqscan = off; UPDATE t SET n = 10 WHERE id IN (301, 901)").await;
    let before = misses(&cluster).await;
    assert_eq!(fork.number(walk).await, 1500 + 750 + 20);
    let waits = misses(&cluster).await - before;
    println!("{waits} waits for 1,500 pages");
    assert!(waits < 300, "{waits} waits");
    assert_eq!(cluster.connect("shop/before").await.number(walk).await, 1500);
}

/// Groups of 20 owners take turns at five rows each, and seven rows fill a page.
#[tokio::test]
async fn rows_that_share_pages_with_other_keys_come_together_and_parallel_scans_read_ahead() {
    let cluster = Cluster::builder().setting("SILT_PAGE_CACHE", "16MiB").start().await;
    let create = "CREATE TABLE t (id int, n int, padding text) WITH (autovacuum_enabled = off);
        INSERT INTO t SELECT id, id / 100 * 20 + id % 20, repeat('x', 1000)
        FROM generate_series(0, 27999) id;
        CREATE INDEX ON t (n, id)";
    cluster.create_tenant("shop").await.execute(create).await;
    cluster.silt("branch create shop/fork --from main").await;

    let fork = cluster.connect("shop/fork").await;
    fork.execute("SET enable_seqscan = off; SET enable_bitmapscan = off").await;
    let read = async |owner: i64| {
        let count = format!("SELECT count(padding) FROM t WHERE n = {owner}");
        assert_eq!(fork.number(&count).await, 5);
    };
    read(0).await;
    let before = misses(&cluster).await;
    // Downwards, so that nothing is read ahead.
    for lookup in (1..=40).rev() {
        read(lookup * 23).await;
    }
    let waits = misses(&cluster).await - before;
    assert!((1..=65).contains(&waits), "{waits} waits for 40 lookups and their leaves");

    fork.execute("RESET ALL; SET parallel_setup_cost = 0; SET max_parallel_workers_per_gather = 4")
        .await;
    let before = misses(&cluster).await;
    let plan = fork.rows("EXPLAIN ANALYZE SELECT count(padding) FROM t").await.concat();
    assert!(plan.contains("Workers Launched") && !plan.contains("Workers Launched: 0"), "{plan}");
    let scan_waits = misses(&cluster).await - before;
    println!("{waits} waits for the lookups, and {scan_waits} for 4,000 pages");
    assert!(scan_waits < 400);
}

/// Every tenth order has ten lines. Each row has a page, and no fill takes a table of this size.
#[tokio::test]
async fn once_a_fork_has_read_orders_and_their_lines_a_sibling_gets_the_lines_with_each_order() {
    let cluster = Cluster::builder().setting("SILT_PAGE_CACHE", "16MiB").start().await;
    let create = "CREATE TABLE orders (id bigint PRIMARY KEY, padding text)
            WITH (autovacuum_enabled = off, fillfactor = 10);
        CREATE TABLE lines (id int, padding text) WITH (autovacuum_enabled = off, fillfactor = 10);
        INSERT INTO orders SELECT id, repeat('x', 500) FROM generate_series(0, 2399) id;
        INSERT INTO lines SELECT n % 240 * 10, repeat('x', 500) FROM generate_series(0, 2399) n;
        CREATE INDEX ON lines (id)";
    cluster.create_tenant("shop").await.execute(create).await;
    let count = |table, id| format!("SELECT count(padding) FROM {table} WHERE id = {id}");
    let fork = async |name: &str| {
        cluster.silt(&format!("branch create shop/{name} --from main")).await;
        let session = cluster.connect(&format!("shop/{name}")).await;
        session.execute("SET enable_seqscan = off; SET enable_bitmapscan = off").await;
        session
    };
    let first = fork("first").await;
    for id in [2300, 2200, 2100, 2000, 1900] {
        assert_eq!(first.number(&count("orders", id)).await, 1);
        assert_eq!(first.number(&count("lines", id)).await, 10);
    }

    let (second, fetched) = (fork("second").await, || host_counter(&cluster, "pages_fetched"));
    // This reads the catalogs.
    assert_eq!(second.number(&count("orders", 1801)).await, 1);
    for id in [1700, 900, 100] {
        let before = fetched().await;
        assert_eq!(second.number(&count("orders", id)).await, 1);
        until("the order's lines are fetched", async || fetched().await > before + 10).await;
        assert_eq!(second.number(&count("lines", id)).await, 10);
    }
}
