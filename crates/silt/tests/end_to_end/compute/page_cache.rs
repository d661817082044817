//! The host's page cache: what it spares page servers, and that it serves each fork its own moment.

use std::fmt::Display;
use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use silt_testkit::{Cluster, Session, files_under, until};

pub const HOST: &str = "compute-1";
/// One row to a page.
pub const PAGES: i64 = 3000;
const FILL: &str = "CREATE TABLE t (id int PRIMARY KEY, n int, padding text)
    WITH (autovacuum_enabled = off, fillfactor = 10);
    INSERT INTO t SELECT id, 0, repeat('x', 500) FROM generate_series(1, 3000) id";

/// How many pages the host has asked page servers for, fills included.
async fn pages_fetched(cluster: &Cluster) -> i64 {
    host_counter(cluster, "pages_fetched").await + host_counter(cluster, "pages_filled").await
}

pub async fn host_counter(cluster: &Cluster, name: &str) -> i64 {
    counter_of(cluster, HOST, &format!("{name}_total")).await
}

pub async fn counter_of(cluster: &Cluster, host: &str, name: &str) -> i64 {
    let status = cluster.json("status").await;
    let host = status["nodes"].as_array().unwrap().iter().find(|node| node["name"] == host);
    let url = host.unwrap()["monitor_url"].as_str().unwrap();
    let request = reqwest::Client::new().get(format!("{url}/metrics"));
    let reply = request.bearer_auth(cluster.secret("monitor.token")).send().await.unwrap();
    let metrics = reply.text().await.unwrap();
    let prefix = format!("silt_compute_{name} ");
    metrics.lines().find_map(|line| line.strip_prefix(&prefix)?.parse().ok()).unwrap()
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

/// By the disk that they take: an evicted page leaves a hole.
pub fn cached_pages(cluster: &Cluster) -> i64 {
    let blocks = |file: &PathBuf| Some(file.metadata().ok()?.blocks());
    (cache_files(cluster).iter().filter_map(blocks).sum::<u64>() * 512 / 8192) as i64
}

/// A cluster whose host has every page of the table. Returns a session of `main` too.
pub async fn warm_cluster() -> (Cluster, Session) {
    let cluster = Cluster::start().await;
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
async fn a_fork_from_before_the_end_of_the_cache_may_be_its_first_reader_after_a_restart() {
    let (cluster, main) = warm_cluster().await;
    main.execute("UPDATE t SET n = 1 WHERE id % 100 = 0").await;
    assert_eq!(fork_and_scan(&cluster, "later", "main").await.0, 30);
    cluster.silt("compute stop shop/first").await;
    cluster.silt("branch create shop/early --from first").await;
    cluster.silt(&format!("node stop {HOST}")).await;
    cluster.start_node(HOST).await;
    let (sum, fetched) = scan(&cluster, "early").await;
    assert!(sum == 0 && fetched < PAGES / 3, "{sum}, {fetched}");
}

#[tokio::test]
async fn an_eviction_empties_the_cache_and_a_deleted_tenant_leaves_none() {
    let (cluster, _main) = warm_cluster().await;
    let api = cluster.api().await;
    api.evict("shop").await.unwrap();
    assert!(cached_pages(&cluster) < PAGES / 10);
    assert_eq!(fork_and_scan(&cluster, "cold", "main").await.0, 0);
    api.remove_tenant("shop", true).await.unwrap();
    until("the cache is deleted", async || cache_files(&cluster).is_empty()).await;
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
        assert!((1..=512).contains(&cached_pages(&cluster)));
    }
}

/// The files that a process has open, which code that breaks into it can read.
fn open_files(pid: impl Display) -> Vec<(PathBuf, Metadata)> {
    let links = fs::read_dir(format!("/proc/{pid}/fd")).unwrap().map(|it| it.unwrap().path());
    let files = links.filter_map(|link| Some((link.clone(), fs::metadata(link).ok()?)));
    files.filter(|(_, facts)| facts.is_file()).collect()
}

/// Backends inherit all that it has.
async fn postmaster(cluster: &Cluster, branch: &str) -> impl Display {
    cluster.api().await.compute("shop", branch).await.unwrap().pid
}

#[tokio::test]
async fn a_fork_holds_no_file_with_its_parents_later_rows() {
    const SECRET: &str = "written-after-the-fork";
    let has_secret = |path: &PathBuf| {
        let bytes = fs::read(path).unwrap_or_default();
        bytes.windows(SECRET.len()).any(|it| it == SECRET.as_bytes())
    };
    let cluster = Cluster::start().await;
    let main = cluster.create_tenant("shop").await;
    main.execute("CREATE TABLE t (note text)").await;
    cluster.silt("branch create shop/early --from main").await;
    let early = cluster.connect("shop/early").await;

    main.execute(&format!("INSERT INTO t VALUES ('{SECRET}')")).await;
    cluster.silt("branch create shop/late --from main").await;
    assert_eq!(cluster.connect("shop/late").await.number("SELECT count(*) FROM t").await, 1);
    until("the row is cached", async || cache_files(&cluster).iter().any(has_secret)).await;

    assert_eq!(early.number("SELECT count(*) FROM t").await, 0);
    // The library's tables are gigabytes of holes.
    for (path, facts) in open_files(postmaster(&cluster, "early").await) {
        assert!(facts.len() > 1 << 30 || !has_secret(&path), "{:?} has it", fs::read_link(path));
    }
}

/// Reading a hole of a file in memory fills it, and nobody would be charged for that.
#[tokio::test]
async fn no_file_with_holes_outlives_a_compute_that_mapped_it() {
    let cluster = Cluster::start().await;
    cluster.create_tenant("shop").await;
    cluster.silt("branch create shop/fork --from main").await;
    let _session = cluster.connect("shop/fork").await;
    let maps = fs::read_to_string(format!("/proc/{}/maps", postmaster(&cluster, "fork").await));
    let maps = maps.unwrap();
    let in_memory = maps.lines().filter(|line| line.contains("/memfd:"));
    let inodes = Vec::from_iter(in_memory.filter_map(|line| line.split_whitespace().nth(4)));
    assert!(!inodes.is_empty(), "it has at least the library's tables");
    cluster.silt("compute stop shop/fork --kill").await;

    let is_left = |(_, facts): &(_, Metadata)| {
        facts.len() > facts.blocks() * 512 + (16 << 20)
            && inodes.contains(&&*facts.ino().to_string())
    };
    until("the host has closed them", async || {
        !open_files(cluster.pid_of(HOST)).iter().any(is_left)
    })
    .await;
}

#[tokio::test]
async fn a_fill_keeps_no_run_of_pages_that_were_never_written() {
    const HOLE_PAGES: i64 = 3500;
    // A fill's share of a larger cache would depend on how much disk is free.
    let cluster = Cluster::builder().setting("SILT_PAGE_CACHE", "256MiB").start().await;
    cluster.create_tenant("shop").await.execute("CREATE TABLE hollow (n int)").await;
    // As one forged record would: the WAL has only the last page of a long relation.
    let admin = cluster.connect("shop/main --admin").await;
    let hollow_out = format!(
        "SELECT lo_truncate(lo_open(lo_create(1), 131072), {HOLE_PAGES} * 8192);
        SELECT lo_export(1, pg_relation_filepath('hollow'))"
    );
    admin.execute(&hollow_out).await;
    admin.execute("INSERT INTO hollow VALUES (7)").await;
    cluster.silt("compute stop shop/main").await;
    cluster.api().await.evict("shop").await.unwrap();

    let before = pages_fetched(&cluster).await;
    cluster.silt("branch create shop/fork --from main").await;
    let session = cluster.connect("shop/fork").await;
    assert_eq!(session.number("SELECT pg_relation_size('hollow') / 8192").await, HOLE_PAGES);
    until("the fill has come to the hole and ended", async || {
        let fetched = pages_fetched(&cluster).await;
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        fetched > before + HOLE_PAGES && fetched == pages_fetched(&cluster).await
    })
    .await;
    assert!(cached_pages(&cluster) < HOLE_PAGES / 3, "{} pages are cached", cached_pages(&cluster));
    assert_eq!(session.number("TABLE hollow").await, 7);
}
