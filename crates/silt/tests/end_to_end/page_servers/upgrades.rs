//! WAL that an earlier release ingested, and did not upload, is ingested again by this one.

use silt_testkit::{Cluster, Session, run, until};

use super::support::{SERVERS, without_host_cache};

const MAP: &str = "SELECT count(*) || md5(coalesce(string_agg(pages::text, ''), ''))
    FROM brin_revmap_data(get_raw_page('ranges', 1)) WHERE pages <> '(0,0)'";
const INSERT: &str = "INSERT INTO events SELECT n, '' FROM generate_series";

async fn connect(cluster: &Cluster, branch: &str, database: &str) -> Session {
    let url = cluster.url(&format!("{branch} --admin")).await;
    let separator = if url.contains('?') { '&' } else { '?' };
    Session::connect(&format!("{url}{separator}dbname={database}")).await
}

async fn restart_page_servers(cluster: &Cluster, planted_bug: &str) {
    for server in SERVERS {
        cluster.kill_node(server).await;
    }
    for server in SERVERS {
        let mut start = cluster.command(&format!("node start {server}"));
        run(start.env("SILT_PLANTED_BUG", planted_bug)).await.success();
    }
}

/// Runs as 0.1, where `shop/fork` has a copied BRIN index whose WAL `main` has not uploaded.
async fn fork_a_copy_under_0_1() -> Cluster {
    let cluster = without_host_cache().setting("SILT_LOG_UPLOAD_AGE", "1h");
    let cluster = cluster.setting("SILT_TIMELINE_IDLE", "1h").start().await;
    // With this bug, ingest is as in 0.1.
    restart_page_servers(&cluster, "brin-hole").await;
    cluster.silt("tenant create shop").await;
    let admin = cluster.connect("shop/main --admin").await;
    admin.execute("CREATE DATABASE template").await;
    let create = format!(
        "CREATE EXTENSION pageinspect;
         CREATE TABLE events (id int, pad char(1000)) WITH (autovacuum_enabled = off);
         {INSERT}(1, 500) n;
         CREATE INDEX ranges ON events USING brin (id) WITH (pages_per_range = 1)"
    );
    connect(&cluster, "shop/main", "template").await.execute(&create).await;
    admin.execute("CREATE DATABASE copy TEMPLATE template STRATEGY WAL_LOG").await;

    cluster.silt("branch create shop/fork").await;
    cluster
}

#[tokio::test]
async fn a_forks_changes_to_a_brin_map_that_0_1_left_blank_stay_readable() {
    let cluster = fork_a_copy_under_0_1().await;
    let fork = connect(&cluster, "shop/fork", "copy").await;
    assert!(fork.value(MAP).await.starts_with('0'), "the map was rebuilt");
    fork.execute(&format!("{INSERT}(501, 600) n")).await;
    fork.execute("SELECT brin_summarize_range('ranges', 75); CREATE TABLE flushed ()").await;
    let (map, api) = (fork.value(MAP).await, cluster.api().await);
    cluster.silt("compute stop shop/fork").await;
    until("the fork is uploaded", async || api.upload("shop", "fork").await.is_ok()).await;

    restart_page_servers(&cluster, "").await;
    let fork = connect(&cluster, "shop/fork", "copy").await;
    assert_eq!(fork.value(MAP).await, map);
    fork.execute("INSERT INTO events VALUES (0)").await;
    fork.execute("SET enable_seqscan = off").await;
    assert_eq!(fork.number("SELECT count(*) FROM events WHERE id < 550").await, 550);
}

/// A known issue. The fork's Postgres saw a blank map, so it left the last range's summary as it was.
#[tokio::test]
#[should_panic(expected = "the index misses a row")]
async fn a_brin_index_that_0_1_copied_needs_no_rebuilding() {
    let cluster = fork_a_copy_under_0_1().await;
    connect(&cluster, "shop/fork", "copy").await.execute("INSERT INTO events VALUES (0)").await;
    cluster.silt("compute stop shop/fork").await;

    restart_page_servers(&cluster, "").await;
    let fork = connect(&cluster, "shop/fork", "copy").await;
    fork.execute("SET enable_seqscan = off").await;
    let found = fork.number("SELECT count(*) FROM events WHERE id = 0").await;
    assert_eq!(found, 1, "the index misses a row");
}
