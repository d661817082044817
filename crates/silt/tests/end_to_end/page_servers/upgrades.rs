//! WAL that an earlier release ingested, and did not upload, is ingested again by this one.

use silt_api::At;
use silt_postgres::image::OPEN_DATABASES;
use silt_testkit::{Cluster, Session, run, until};

use super::support::{SERVERS, without_host_cache};

const MAP: &str = "SELECT count(*) || md5(coalesce(string_agg(pages::text, ''), ''))
    FROM brin_revmap_data(get_raw_page('ranges', 1)) WHERE pages <> '(0,0)'";
const SUMMARIES: &str = "SELECT count(*) FROM brin_revmap_data(get_raw_page('ranges', 1))
    WHERE pages::text NOT LIKE '%,0)'";
const INVALID: &str = "SELECT indexrelid::regclass FROM pg_index WHERE NOT indisvalid";
const FILE: &str = "SELECT pg_relation_filenode('ranges')";
const INSERT: &str = "INSERT INTO events SELECT n, '' FROM generate_series";

async fn connect(cluster: &Cluster, branch: &str, database: &str) -> Session {
    let url = cluster.url(&format!("{branch} --admin")).await;
    let separator = if url.contains('?') { '&' } else { '?' };
    let url = format!("{url}{separator}dbname={database}");
    loop {
        match Session::try_connect(&url).await {
            Err(error) if error.contains("are being repaired") => {}
            session => return session.unwrap(),
        }
    }
}

/// Restarts the page servers and the compute host without the bugs of 0.1.
async fn upgrade(cluster: &Cluster) {
    let nodes = [SERVERS[0], SERVERS[1], "compute-1"];
    for node in nodes {
        cluster.kill_node(node).await;
    }
    for node in nodes {
        let mut start = cluster.command(&format!("node start {node}"));
        run(start.env("SILT_PLANTED_BUG", "")).await.success();
    }
}

/// Runs as 0.1, where `shop/fork` has a copied BRIN index whose WAL `main` has not uploaded.
/// `bugs` are planted besides that of 0.1's ingest, and `template` is run in the template.
async fn fork_a_copy_under_0_1(bugs: &str, template: &str) -> Cluster {
    let cluster = without_host_cache().setting("SILT_LOG_UPLOAD_AGE", "1h");
    let cluster = cluster.setting("SILT_TIMELINE_IDLE", "1h");
    let cluster = cluster.setting("SILT_PLANTED_BUG", format!("brin-hole,{bugs}")).start().await;
    cluster.silt("tenant create shop").await;
    let admin = cluster.connect("shop/main --admin").await;
    admin.execute("CREATE DATABASE template").await;
    let create = format!(
        "CREATE EXTENSION pageinspect;
         CREATE TABLE events (id int, pad char(1000)) WITH (autovacuum_enabled = off);
         {INSERT}(1, 500) n;
         CREATE INDEX ranges ON events USING brin (id) WITH (pages_per_range = 1); {template}"
    );
    connect(&cluster, "shop/main", "template").await.execute(&create).await;
    admin.execute("CREATE DATABASE copy TEMPLATE template STRATEGY WAL_LOG").await;

    cluster.silt("branch create shop/fork").await;
    cluster
}

#[tokio::test]
async fn a_forks_changes_to_a_brin_map_that_0_1_left_blank_stay_readable() {
    let cluster = fork_a_copy_under_0_1("", "").await;
    let fork = connect(&cluster, "shop/fork", "copy").await;
    assert!(fork.value(MAP).await.starts_with('0'), "the map was rebuilt");
    fork.execute(&format!("{INSERT}(501, 600) n")).await;
    fork.execute("SELECT brin_summarize_range('ranges', 75); CREATE TABLE flushed ()").await;
    let (map, api) = (fork.value(MAP).await, cluster.api().await);
    cluster.silt("compute stop shop/fork").await;
    until("the fork is uploaded", async || api.upload("shop", "fork").await.is_ok()).await;

    upgrade(&cluster).await;
    let fork = connect(&cluster, "shop/fork", "copy").await;
    assert_eq!(fork.value(MAP).await, map);
    fork.execute("INSERT INTO events VALUES (0)").await;
    fork.execute("SET enable_seqscan = off").await;
    assert_eq!(fork.number("SELECT count(*) FROM events WHERE id < 550").await, 550);
}

/// The fork's Postgres sees a blank map, so it leaves the last range's summary as it was.
async fn leave_a_summary_stale(template: &str) -> Cluster {
    let cluster = fork_a_copy_under_0_1("rows-of-0.1,brin-is-trusted", template).await;
    connect(&cluster, "shop/fork", "copy").await.execute("INSERT INTO events VALUES (0)").await;
    cluster
}

async fn stop_and_upgrade(cluster: &Cluster) {
    cluster.silt("compute stop shop/fork").await;
    upgrade(cluster).await;
}

async fn assert_finds_the_row(session: &Session) {
    session.execute("SET enable_seqscan = off").await;
    for condition in ["id = 0", "-id = 0"] {
        let found = session.number(&format!("SELECT count(*) FROM events WHERE {condition}")).await;
        assert_eq!(found, 1, "the index misses a row");
    }
}

#[tokio::test]
async fn a_brin_index_that_0_1_copied_needs_no_rebuilding() {
    let cluster = leave_a_summary_stale("").await;
    stop_and_upgrade(&cluster).await;
    let fork = connect(&cluster, "shop/fork", "copy").await;
    assert_finds_the_row(&fork).await;
    assert!(fork.rows(INVALID).await.is_empty());

    let file = fork.value(FILE).await;
    cluster.silt("branch create shop/later --from fork").await;
    let later = connect(&cluster, "shop/later", "copy").await;
    assert_eq!(later.value(FILE).await, file, "it was rebuilt again");
}

#[tokio::test]
async fn no_way_into_the_past_leads_to_a_brin_index_that_0_1_left_stale() {
    let cluster = leave_a_summary_stale("").await;
    let stale = cluster.lsn("shop/fork").await;
    stop_and_upgrade(&cluster).await;
    assert_finds_the_row(&connect(&cluster, "shop/fork", "copy").await).await;

    let repaired = cluster.lsn("shop/fork").await;
    for (at, has_map) in [(stale, false), (repaired, true)] {
        let reader = connect(&cluster, &format!("shop/fork --at {at}"), "copy").await;
        assert_finds_the_row(&reader).await;
        assert_eq!(reader.number(SUMMARIES).await > 0, has_map);
    }
    let api = cluster.api().await;
    let export = async |at| api.export("shop", "fork", Some(At::Position(at))).await.map(drop);
    assert!(export(stale).await.unwrap_err().to_string().contains("BRIN"));
    export(repaired).await.unwrap();

    cluster.silt(&format!("branch create shop/past --from fork --at {stale}")).await;
    cluster.silt(&format!("branch restore shop/fork --at {stale}")).await;
    for branch in ["shop/past", "shop/fork"] {
        assert_finds_the_row(&connect(&cluster, branch, "copy").await).await;
    }
}

#[tokio::test]
async fn a_stale_brin_map_stays_hidden_once_the_host_has_cached_it() {
    let cluster = leave_a_summary_stale("").await;
    let past = format!("shop/fork --at {}", cluster.lsn("shop/fork").await);
    stop_and_upgrade(&cluster).await;
    // The first compute brings the map into the cache, and the second finds it there.
    for _ in 0..2 {
        cluster.silt("node stop compute-1").await;
        let mut start = cluster.command("node start compute-1");
        run(start.env("SILT_PLANTED_BUG", "").env("SILT_PAGE_CACHE", "1GiB")).await.success();
        let reader = connect(&cluster, &past, "copy").await;
        assert_finds_the_row(&reader).await;
        assert_eq!(reader.number(SUMMARIES).await, 0);
    }
}

#[tokio::test]
async fn the_repair_of_brin_indexes_enters_closed_copies_and_runs_no_expression() {
    let template = "CREATE INDEX negated ON events USING brin ((-id)) WITH (pages_per_range = 1)";
    let cluster = leave_a_summary_stale(template).await;
    let admin = connect(&cluster, "shop/fork", "app").await;
    admin.execute("CREATE TABLE t (n int); CREATE INDEX ON t USING brin ((n + 1))").await;
    admin.execute("ALTER DATABASE copy ALLOW_CONNECTIONS false").await;
    admin.execute("ALTER DATABASE copy SET local_preload_libraries = missing").await;
    stop_and_upgrade(&cluster).await;

    let admin = connect(&cluster, "shop/fork", "app").await;
    assert!(admin.rows(INVALID).await.is_empty());
    let untouched = "SELECT oid FROM pg_class WHERE relname = 't_expr_idx' AND relfilenode = oid";
    assert_eq!(admin.rows(untouched).await.len(), 1, "it is no copy");
    let closed = "SELECT datname FROM pg_database WHERE NOT datallowconn ORDER BY 1";
    assert_eq!(admin.rows(closed).await, ["copy", "template0"]);
    admin.execute("CREATE DATABASE second TEMPLATE copy").await;
    let second = connect(&cluster, "shop/fork", "second").await;
    assert_finds_the_row(&second).await;
    assert!(second.rows(INVALID).await.is_empty(), "a dump would lack it");
    let (summaries, ranges) =
        (SUMMARIES.replace("ranges", "negated"), second.number(SUMMARIES).await);
    assert_eq!(second.number(&summaries).await, 0);
    second.execute("VACUUM events").await;
    assert_eq!(second.number(&summaries).await, ranges);
    assert_finds_the_row(&second).await;
    let template = connect(&cluster, "shop/fork", "template").await;
    assert!(template.rows(INVALID).await.is_empty());
    assert_eq!(template.number(&summaries).await, ranges, "it is younger than its database");
}

#[tokio::test]
async fn a_read_only_url_from_within_a_repair_enters_no_closed_database() {
    let cluster = leave_a_summary_stale("").await;
    let admin = connect(&cluster, "shop/fork", "app").await;
    admin.execute("ALTER DATABASE copy ALLOW_CONNECTIONS false").await;
    // The repair's first step.
    admin.execute(OPEN_DATABASES).await;
    let within = format!("shop/fork --at {}", cluster.lsn("shop/fork").await);
    stop_and_upgrade(&cluster).await;
    cluster.connect(&within).await;
    let url = cluster.url(&within).await;
    let login = Session::try_connect(&format!("{}/copy", url.rsplit_once('/').unwrap().0)).await;
    assert!(login.is_err(), "a closed database is open");
}

#[tokio::test]
async fn a_brin_index_that_a_prepared_transaction_has_read_stays_invalid() {
    let cluster = leave_a_summary_stale("").await;
    let copy = connect(&cluster, "shop/fork", "copy").await;
    copy.execute("BEGIN; SELECT FROM events WHERE id = 1; PREPARE TRANSACTION 'read'").await;
    stop_and_upgrade(&cluster).await;
    let copy = connect(&cluster, "shop/fork", "copy").await;
    assert_finds_the_row(&copy).await;
    assert_eq!(copy.rows(INVALID).await, ["ranges"]);
    copy.execute("COMMIT PREPARED 'read'").await;
    copy.execute("REINDEX INDEX CONCURRENTLY ranges").await;
    assert_finds_the_row(&copy).await;
}

#[tokio::test]
async fn a_branch_whose_brin_index_cannot_be_set_aside_admits_only_an_operator() {
    let cluster = leave_a_summary_stale("").await;
    let copy = connect(&cluster, "shop/fork", "copy").await;
    copy.execute("BEGIN; DROP INDEX ranges; PREPARE TRANSACTION 'drop'").await;
    stop_and_upgrade(&cluster).await;

    let operator = connect(&cluster, "shop/fork", "copy").await;
    let refusal = Session::try_connect(&cluster.url("shop/fork").await).await.err().unwrap();
    assert!(refusal.contains("cannot be set aside"), "{refusal}");
    operator.execute("ROLLBACK PREPARED 'drop'").await;
    drop(operator);
    let url = cluster.url("shop/fork").await;
    until("it is tried again", async || Session::try_connect(&url).await.is_ok()).await;
    assert_finds_the_row(&connect(&cluster, "shop/fork", "copy").await).await;
}

#[tokio::test]
async fn a_stale_brin_index_does_not_pass_for_new_once_its_column_is_altered() {
    let cluster = leave_a_summary_stale("").await;
    let copy = connect(&cluster, "shop/fork", "copy").await;
    let file = copy.value(FILE).await;
    copy.execute("CREATE DOMAIN id AS int; ALTER TABLE events ALTER id TYPE id").await;
    assert_eq!(copy.value(FILE).await, file);
    stop_and_upgrade(&cluster).await;
    assert_finds_the_row(&connect(&cluster, "shop/fork", "copy").await).await;
}

#[tokio::test]
async fn the_repair_of_brin_indexes_enters_a_database_whose_name_is_not_utf_8() {
    let cluster = leave_a_summary_stale("").await;
    let admin = connect(&cluster, "shop/fork", "app").await;
    admin.execute("CREATE DATABASE latin ENCODING LATIN1 LOCALE 'C' TEMPLATE template0").await;
    let rename = async |from: &str, to: &str| {
        let latin = connect(&cluster, "shop/fork", "latin").await;
        latin.execute(&format!("ALTER DATABASE {from} RENAME TO {to}")).await;
    };
    rename("copy", "café").await;
    stop_and_upgrade(&cluster).await;
    rename("café", "copy").await;
    assert_finds_the_row(&connect(&cluster, "shop/fork", "copy").await).await;
}

#[tokio::test]
async fn a_tenant_without_brin_indexes_opens_though_its_repair_cannot_be_recorded() {
    let cluster = Cluster::builder().setting("SILT_PLANTED_BUG", "rows-of-0.1,brin-is-trusted");
    let cluster = cluster.start().await;
    cluster.create_tenant("shop").await.execute("CREATE DATABASE own").await;
    let close = "UPDATE pg_database SET datallowconn = datname = 'own'";
    connect(&cluster, "shop/main", "own").await.execute(close).await;
    cluster.silt("compute stop shop/main").await;
    upgrade(&cluster).await;
    connect(&cluster, "shop/main", "own").await;
    let url = cluster.url("shop/main").await;
    Session::connect(&format!("{}/own", url.rsplit_once('/').unwrap().0)).await;
}
