//! The host's page cache: what it spares page servers, and that it serves each fork its own moment.

use std::fs;
use std::path::{Path, PathBuf};

use silt_base::{Lsn, TenantId};
use silt_testkit::{Cluster, Credentials, Session, bytes_under, files_under, until};

const HOST: &str = "compute-1";
/// One row to a page.
const PAGES: i64 = 3000;
const FILL: &str = "CREATE TABLE t (id int PRIMARY KEY, n int, padding text)
    WITH (autovacuum_enabled = off, fillfactor = 10);
    INSERT INTO t SELECT id, 0, repeat('x', 500) FROM generate_series(1, 3000) id";

/// How many pages the host has asked page servers for, fills included.
async fn pages_fetched(cluster: &Cluster) -> i64 {
    sum_of_counters(cluster, &["silt_compute_pages_fetched", "silt_compute_pages_filled"]).await
}

async fn sum_of_counters(cluster: &Cluster, names: &[&str]) -> i64 {
    let status = cluster.json("status").await;
    let host = status["nodes"].as_array().unwrap().iter().find(|node| node["name"] == HOST);
    let url = host.unwrap()["monitor_url"].as_str().unwrap();
    let request = reqwest::Client::new().get(format!("{url}/metrics"));
    let reply = request.bearer_auth(cluster.secret("monitor.token")).send().await.unwrap();
    let metrics = reply.text().await.unwrap();
    let counter = |name: &str| -> i64 {
        let value = |line: &str| {
            line.strip_prefix(name)?.trim_start_matches("_total").strip_prefix(' ')?.parse().ok()
        };
        metrics.lines().find_map(value).unwrap()
    };
    names.iter().copied().map(counter).sum()
}

/// Returns the sum of `n`, and how many pages were fetched for it.
async fn scan(cluster: &Cluster, branch: &str) -> (i64, i64) {
    let before = pages_fetched(cluster).await;
    let session = cluster.connect(&format!("shop/{branch}")).await;
    assert_eq!(session.number("SELECT count(*) FROM t").await, PAGES);
    let sum = session.number("SELECT sum(n) FROM t").await;
    (sum, pages_fetched(cluster).await - before)
}

async fn fork_and_scan(cluster: &Cluster, branch: &str, parent: &str) -> (i64, i64) {
    cluster.silt(&format!("branch create shop/{branch} --from {parent}")).await;
    scan(cluster, branch).await
}

fn cache_files(cluster: &Cluster) -> Vec<PathBuf> {
    files_under(&cluster.dir_of(HOST).join("page-cache"))
}

/// Whether a cache's file is a tenant's, and not the empty database's.
fn is_a_tenant_s(file: &Path) -> bool {
    !file.file_name().unwrap().to_str().unwrap().starts_with(&TenantId(0).to_string())
}

/// What the host has cached of the empty database, for all tenants.
fn shared_pages(cluster: &Cluster) -> Vec<Vec<u8>> {
    let mut files = cache_files(cluster);
    files.retain(|it| !is_a_tenant_s(it) && it.extension().unwrap() == "pages");
    let pages = |file| Vec::from_iter(fs::read(file).unwrap().chunks(8192).map(Vec::from));
    files.iter().flat_map(pages).collect()
}

async fn birth_of_shop(cluster: &Cluster) -> Lsn {
    Credentials::of_controller(cluster, "shop").await.lineage.image_lsn()
}

fn cached_pages(cluster: &Cluster) -> i64 {
    let files = cache_files(cluster).into_iter().filter(|it| is_a_tenant_s(it));
    (files.filter_map(|it| fs::metadata(it).ok()).map(|it| it.len()).sum::<u64>() / 8192) as i64
}

/// A cluster whose host has every page of the table. Returns a session of `main` too.
async fn warm_cluster() -> (Cluster, Session) {
    let cluster = Cluster::builder().setting("SILT_ALWAYS_COMPRESS", "true").start().await;
    let main = cluster.create_tenant("shop").await;
    main.execute(FILL).await;
    // Its connection alone makes the host fetch the table.
    cluster.silt("branch create shop/first --from main").await;
    let first = cluster.connect("shop/first").await;
    until("the table is cached", async || cached_pages(&cluster) > PAGES).await;
    assert_eq!(first.number("SELECT sum(n) FROM t").await, 0);
    (cluster, main)
}

#[tokio::test]
async fn forks_of_any_moment_and_depth_fetch_only_what_has_changed() {
    let (cluster, main) = warm_cluster().await;
    let check = |(sum, fetched), expected| {
        assert_eq!(sum, expected);
        assert!(fetched < PAGES / 3, "{fetched} pages were fetched");
    };
    main.execute("UPDATE t SET n = 1 WHERE id % 100 = 0").await;
    cluster.silt("branch create shop/past --from main").await;
    main.execute("UPDATE t SET n = 2 WHERE id % 100 = 0").await;
    check(fork_and_scan(&cluster, "head", "main").await, 60);
    check(scan(&cluster, "past").await, 30);

    cluster.connect("shop/past").await.execute("UPDATE t SET n = 1000 WHERE id = 7").await;
    check(fork_and_scan(&cluster, "child", "past").await, 1030);
    cluster.connect("shop/child").await.execute("UPDATE t SET n = 5000 WHERE id = 8").await;
    check(fork_and_scan(&cluster, "grandchild", "child").await, 6030);
    cluster.silt("compute stop shop/child").await;
    check(scan(&cluster, "child").await, 6030);
    check(fork_and_scan(&cluster, "sibling", "main").await, 60);
}

#[tokio::test]
async fn pages_that_were_truncated_away_do_not_come_back() {
    let (cluster, main) = warm_cluster().await;
    main.execute("DELETE FROM t WHERE id > 10").await;
    main.execute("VACUUM t").await;
    main.execute("INSERT INTO t SELECT id, 1, repeat('y', 500) FROM generate_series(11, 3000) id")
        .await;
    assert_eq!(fork_and_scan(&cluster, "later", "main").await.0, PAGES - 10);
}

#[tokio::test]
async fn the_cache_outlives_its_host_and_damage_to_it_costs_only_reads() {
    let (cluster, main) = warm_cluster().await;
    main.execute("UPDATE t SET n = 1 WHERE id % 100 = 0").await;
    cluster.silt(&format!("node stop {HOST}")).await;
    cluster.start_node(HOST).await;
    let (sum, fetched) = fork_and_scan(&cluster, "restarted", "main").await;
    assert!(sum == 30 && fetched < PAGES / 3, "{sum}, {fetched}");

    // Every slot now has its neighbour's page, which Postgres would take for a sound one.
    for file in cache_files(&cluster).iter().filter(|it| it.extension().unwrap() == "pages") {
        let mut bytes = fs::read(file).unwrap();
        bytes.rotate_left(8192);
        fs::write(file, bytes).unwrap();
    }
    let (sum, fetched) = fork_and_scan(&cluster, "damaged", "main").await;
    assert!(sum == 30 && fetched > PAGES * 2 / 3, "{sum}, {fetched}");
}

#[tokio::test]
async fn an_eviction_empties_the_cache_and_a_deleted_tenant_leaves_none() {
    let (cluster, _main) = warm_cluster().await;
    let (api, born) = (cluster.api().await, birth_of_shop(&cluster).await);
    api.evict("shop").await.unwrap();
    assert!(cached_pages(&cluster) < PAGES / 10);
    assert_eq!(fork_and_scan(&cluster, "cold", "main").await.0, 0);
    api.remove_tenant("shop", true).await.unwrap();
    until("the cache is deleted", async || {
        !cache_files(&cluster).iter().any(|it| is_a_tenant_s(it))
    })
    .await;
    assert_only_of_the_empty_database(&shared_pages(&cluster), born);
}

/// Every page that a tenant writes is stamped with an LSN after the one at which it was `born`.
fn assert_only_of_the_empty_database(pages: &[Vec<u8>], born: Lsn) {
    // Pages of transaction status have no header, and those of multixacts may be all zeros.
    const SIZE_AND_VERSION: [u8; 2] = 0x2004u16.to_ne_bytes();
    const ZERO_PAGES_MAX: usize = 2;
    let word = |page: &[u8], at| u32::from_ne_bytes(page[at..at + 4].try_into().unwrap());
    let stamp = |page: &[u8]| Lsn(u64::from(word(page, 0)) << 32 | u64::from(word(page, 4)));
    let later =
        pages.iter().filter(|it| it[18..20] == SIZE_AND_VERSION && stamp(it) > born).count();
    let zeros = pages.iter().filter(|it| it.iter().all(|byte| *byte == 0)).count();
    assert!(!pages.is_empty() && later == 0 && zeros <= ZERO_PAGES_MAX, "{later}, {zeros}");
}

#[tokio::test]
async fn a_tenant_cannot_fill_the_shared_cache_with_pages_that_were_never_written() {
    let cluster = Cluster::start().await;
    let main = cluster.create_tenant("shop").await;
    // A hash index grows by many pages at once, and logs only the last of them.
    main.execute(
        "CREATE EXTENSION pg_prewarm; CREATE TABLE t (id int);
         CREATE INDEX i ON t USING hash (id) WITH (fillfactor = 10);
         INSERT INTO t SELECT generate_series(1, 11000)",
    )
    .await;
    cluster.silt("branch create shop/fork --from main").await;
    let fork = cluster.connect("shop/fork").await;
    assert!(fork.number("SELECT pg_prewarm('i')").await > 512);
    assert_eq!(fork.number("SELECT count(*) FROM t WHERE id = 7").await, 1);
    assert_only_of_the_empty_database(&shared_pages(&cluster), birth_of_shop(&cluster).await);
}

#[tokio::test]
async fn a_cache_smaller_than_the_table_keeps_to_its_limit() {
    let cluster = Cluster::builder().setting("SILT_PAGE_CACHE", "4MiB").start().await;
    let main = cluster.create_tenant("shop").await;
    main.execute(FILL).await;
    for round in 1..=3 {
        main.execute("UPDATE t SET n = n + 1 WHERE id % 3 = 0").await;
        let (sum, _) = fork_and_scan(&cluster, &format!("fork-{round}"), "main").await;
        assert_eq!(sum, round * PAGES / 3);
        let all_pages = bytes_under(&cluster.dir_of(HOST).join("page-cache")) / 8192;
        assert!((1..=512).contains(&all_pages));
    }
}

#[tokio::test]
async fn tenants_share_the_pages_of_the_empty_database_and_no_others() {
    // Descriptions and functions' sources take some 150 pages that no tenant here changes.
    const CATALOGS: &str = "SELECT (SELECT sum(length(description)) FROM pg_description)
        + (SELECT sum(length(prosrc)) FROM pg_proc WHERE oid < 12000)";
    let cluster = Cluster::start().await;
    let mut fetched = Vec::new();
    for (tenant, comment) in [("first", "a"), ("second", "bb")] {
        let before = pages_fetched(&cluster).await;
        cluster.silt(&format!("tenant create {tenant} --history 0s")).await;
        let main = cluster.connect(&format!("{tenant}/main")).await;
        main.execute(&format!("CREATE TABLE t (); COMMENT ON TABLE t IS '{comment}'")).await;
        // As with a tenant that has slept for long, its history no longer reaches its image.
        cluster.silt(&format!("compute stop {tenant}/main")).await;
        cluster.api().await.cleanup(tenant, "main").await.unwrap();
        cluster.silt(&format!("branch create {tenant}/fork --from main")).await;
        let fork = cluster.connect(&format!("{tenant}/fork")).await;
        let length = fork.number(CATALOGS).await - comment.len() as i64;
        fetched.push((length, pages_fetched(&cluster).await - before));
    }
    let [(length, first), (same_length, second)] = fetched[..] else { unreachable!() };
    assert_eq!(length, same_length);
    assert!(second < first / 2, "{first} pages for the first tenant, and {second} for the second");
}

#[tokio::test]
async fn a_changed_page_is_sent_as_its_difference_from_the_cached_one() {
    let (cluster, main) = warm_cluster().await;
    let counters = async || {
        let pages = sum_of_counters(&cluster, &["silt_compute_pages_filled"]).await;
        (pages, sum_of_counters(&cluster, &["silt_compute_filled_bytes"]).await)
    };
    let change = async |branch: &str, sql: &str| {
        main.execute(sql).await;
        let before = counters().await;
        cluster.silt(&format!("branch create shop/{branch} --from main")).await;
        let _fork = cluster.connect(&format!("shop/{branch}")).await;
        until("the table is filled", async || counters().await.0 >= before.0 + PAGES).await;
        let after = counters().await;
        (after.1 - before.1) / (after.0 - before.0)
    };
    // Text that does not compress by itself.
    let random = "UPDATE t SET padding = (SELECT string_agg(md5(id::text || i), '') FROM generate_series(1, 30) i)";
    assert!(change("new-text", random).await > 800);
    let bytes_per_page = change("new-number", "UPDATE t SET n = 1").await;
    assert!(bytes_per_page < 400, "{bytes_per_page}");
    let (sum, fetched) = scan(&cluster, "new-number").await;
    assert!(sum == PAGES && fetched < PAGES / 3, "{sum}, {fetched}");
}

#[tokio::test]
async fn an_index_scan_does_not_wait_for_each_page_that_the_host_lacks() {
    let cluster = Cluster::start().await;
    let main = cluster.create_tenant("shop").await;
    main.execute(
        "CREATE TABLE t (id int, n int, padding text) WITH (autovacuum_enabled = off, fillfactor = 10);
         INSERT INTO t SELECT id, id * 37 % 1009, repeat('x', 500) FROM generate_series(1, 6000) id;
         CREATE INDEX ON t (n) WHERE id > 5000",
    )
    .await;
    // The host fills its cache only for the newest LSN, and a start fetches only 4,096 pages.
    cluster.silt("branch create shop/past --from main").await;
    main.execute("UPDATE t SET id = -id").await;
    cluster.silt("branch create shop/head --from main").await;
    cluster.connect("shop/head").await;
    until("the table is cached", async || cached_pages(&cluster) > 6000).await;
    let past = cluster.connect("shop/past").await;
    past.execute("SET enable_seqscan = off; SET enable_bitmapscan = off").await;
    let count = async || {
        let requests = sum_of_counters(&cluster, &["silt_compute_read_seconds_count"]).await;
        (requests, sum_of_counters(&cluster, &["silt_compute_pages_fetched"]).await)
    };
    let before = count().await;
    let scan = "SELECT count(padding) FROM t WHERE id > 5000 AND n < 300";
    let rows = (5001..=6000).filter(|id| id * 37 % 1009 < 300).count() as i64;
    assert_eq!(past.number(scan).await, rows);
    let after = count().await;
    let (requests, pages) = (after.0 - before.0, after.1 - before.1);
    assert!(requests < rows / 4 && (rows..2 * rows).contains(&pages), "{requests}, {pages}");
}

#[tokio::test]
async fn a_miss_in_another_table_prefetches_nothing_past_that_table_s_end() {
    let cluster = Cluster::start().await;
    let main = cluster.create_tenant("shop").await;
    main.execute(&format!("{FILL}; CREATE INDEX ON t (n)")).await;
    cluster.silt("compute stop shop/main").await;
    cluster.silt("branch create shop/fork --from main").await;
    let fork = cluster.connect("shop/fork").await;
    until("the table is cached", async || cached_pages(&cluster) > PAGES).await;
    // The leaf lists the blocks from 0 on. The catalog has only block 0, which no fill fetches.
    let queries = "SELECT FROM t WHERE n = 0 LIMIT 1; SELECT prsstart FROM pg_ts_parser";
    fork.execute("SET enable_seqscan = off; SET enable_bitmapscan = off; SET jit = off").await;
    fork.execute(&format!("EXPLAIN {}", queries.replace("; ", "; EXPLAIN "))).await;
    let fetched = async || sum_of_counters(&cluster, &["silt_compute_pages_fetched"]).await;
    let before = fetched().await;
    fork.execute(queries).await;
    let pages = fetched().await - before;
    assert!((1..8).contains(&pages), "{pages}");
}
