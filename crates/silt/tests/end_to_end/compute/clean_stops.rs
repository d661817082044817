//! A clean stop keeps unlogged relations and the exact values of sequences. A crash does not.

use std::time::Duration;

use rustix::process::Signal;
use silt_postgres::Stock;
use silt_testkit::{Cluster, Session, eventually, send_signal, until};
use tokio_postgres::NoTls;
use tokio_postgres::error::SqlState;

use super::compute_of;

const JOBS: &str = "create unlogged table jobs (id serial primary key, n int default 0);
    insert into jobs (n) select generate_series(1, 1000)";
const COUNT: &str = "select count(*) from jobs";

/// Stops `shop/main` cleanly, and connects to its next compute.
async fn stopped(cluster: &Cluster) -> Session {
    cluster.silt("compute stop shop/main").await;
    cluster.connect("shop/main").await
}

async fn killed(cluster: &Cluster) -> Session {
    cluster.silt("compute stop shop/main --kill").await;
    cluster.connect("shop/main").await
}

async fn fork(cluster: &Cluster, name: &str, options: &str) -> Session {
    cluster.silt(&format!("branch create shop/{name} --from main {options}")).await;
    cluster.connect(&format!("shop/{name}")).await
}

async fn until_asleep(cluster: &Cluster) {
    until("it sleeps", async || compute_of(cluster, "main").await.is_none()).await;
}

#[tokio::test]
async fn every_kind_of_orderly_stop_keeps_unlogged_rows_and_next_values() {
    let cluster = Cluster::builder()
        .arguments("--compute-hosts 2")
        .setting("SILT_IDLE_TIMEOUT", "2s")
        .start()
        .await;
    let session = cluster.create_tenant("shop").await;
    session.execute(&format!("{JOBS}; create sequence invoices; select nextval('invoices')")).await;
    drop(session);
    let add = "insert into jobs default values returning id, nextval('invoices'), \
        (select count(*) from jobs)";
    let expect = async |step: i64| {
        let found = cluster.connect("shop/main").await.value(add).await;
        assert_eq!(found, format!("{}|{}|{}", 1000 + step, 1 + step, 999 + step));
    };

    until_asleep(&cluster).await;
    assert_eq!(fork(&cluster, "asleep", "").await.value(add).await, "1001|2|1000");
    expect(1).await;
    cluster.silt("compute stop shop/main").await;
    expect(2).await;
    cluster.silt("down").await;
    cluster.silt("up --detach").await;
    expect(3).await;
    let busy = cluster.connect("shop/main").await;
    let host = compute_of(&cluster, "main").await.unwrap().host;
    cluster.silt(&format!("node drain {host}")).await;
    until("it is cut off", async || busy.try_rows("select").await.is_err()).await;
    expect(4).await;
}

#[tokio::test]
async fn a_crash_empties_unlogged_tables_and_no_later_stop_brings_rows_back() {
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    session.execute(&format!("{JOBS}; create unlogged table other as select 1 n")).await;
    session.execute("create sequence invoices; select nextval('invoices')").await;

    let session = stopped(&cluster).await;
    assert_eq!(session.value("select nextval('invoices'), count(*) from jobs").await, "2|1000");
    assert_eq!(fork(&cluster, "of-awake", "").await.number(COUNT).await, 1000);
    let session = killed(&cluster).await;
    assert!(session.number("select nextval('invoices')").await > 2);
    // Storage still has the pages of `jobs`, which this compute never looks at.
    session.execute("insert into other values (2)").await;

    let session = stopped(&cluster).await;
    assert_eq!(session.rows("select n from other").await, ["2"]);
    assert_eq!(session.number(COUNT).await, 0);
    assert_eq!(session.number("insert into jobs default values returning id").await, 1);
    assert_eq!(stopped(&cluster).await.rows("select id from jobs where id > 0").await, ["1"]);
    assert_eq!(killed(&cluster).await.number(COUNT).await, 0);
    cluster.amcheck("shop/main").await;
}

/// What a fork at an LSN shows is also what a crash there leaves.
#[tokio::test]
async fn no_part_of_a_save_shows_old_or_new_rows_or_repeats_a_value() {
    const FORKS: u64 = 8;
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    session.execute(&format!("{JOBS}; create sequence invoices")).await;
    let session = stopped(&cluster).await;
    session.execute("update jobs set n = -n; select nextval('invoices')").await;
    let before = cluster.lsn("shop/main").await;
    cluster.silt("compute stop shop/main").await;
    let saved = cluster.lsn("shop/main").await;

    let state = "select count(*), sum(n), nextval('invoices') > 1 from jobs";
    for number in 0..=FORKS {
        let at = before + (saved.since(before) - 1) * number / FORKS;
        let fork = fork(&cluster, &format!("at-{number}"), &format!("--at {at}")).await;
        assert_eq!(fork.value(state).await, "0||t", "at {at}");
    }
    let whole = fork(&cluster, "whole", &format!("--at {saved}")).await;
    assert_eq!(whole.value(state).await, "1000|-500500|t");

    // A standby plans no query of an unlogged table, but it copies one.
    let mut psql = silt_testkit::postgres_program("psql");
    psql.arg(cluster.url(&format!("shop/main --at {saved}")).await);
    let copied = silt_testkit::run(psql.args(["-Xc", "copy jobs to stdout"])).await.success();
    assert_eq!(copied.lines().count(), 1000);
}

#[tokio::test]
async fn every_kind_of_index_map_and_change_survives_a_series_of_stops() {
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop --shards 3").await;
    let admin = cluster.connect("shop/main --admin").await;
    admin
        .execute(
            "create extension pg_visibility; create extension pg_freespacemap;
            create unlogged table t (id int primary key, tags int[], p point, big text)
                with (autovacuum_enabled = off);
            create index on t using hash (id); create index on t using brin (id);
            create index on t using gin (tags); create index on t using gist (p);
            create index on t using spgist (big) where id % 100 = 1;
            create unlogged table relogged as select 1 n; create table delogged as select 2 n",
        )
        .await;
    let fill = |first: i64| {
        format!(
            "insert into t select n, array[n % 7], point(n % 100, n / 100),
                case n % 500 when 0 then (select string_agg(md5(n || '.' || i), '')
                    from generate_series(1, 400) i) else n::text end
            from generate_series({first}, {first} + 9999) n"
        )
    };
    let queries = [
        "select count(*), sum(hashtext(t::text)) from t",
        "select count(*) from t where id = 777",
        "select count(*) from t where id between 100 and 7000",
        "select count(*) from t where tags @> '{3}'",
        "select count(*) from t where p <@ box '(0,0),(50,500)'",
        "select count(*) from t where big ^@ '1' and id % 100 = 1",
        "select * from pg_visibility_map_summary('t')",
        "select sum(avail), pg_total_relation_size('t') from pg_freespace('t')",
        "select * from relogged, delogged",
    ];
    let answers = async |session: &Session| {
        let mut answers = Vec::new();
        for query in queries {
            answers.push(session.rows(&format!("set enable_seqscan = off; {query}")).await);
        }
        answers
    };
    let mut admin = admin;
    for changes in [
        vec![&*fill(1)],
        vec![&*fill(10_001), "vacuum t", "alter table relogged set logged"],
        vec!["delete from t where id > 6000 or id % 3 = 0", "vacuum t"],
        vec![&*fill(20_001), "alter table delogged set unlogged"],
        vec![],
        vec!["truncate t", &*fill(1)],
    ] {
        for change in &changes {
            admin.execute(change).await;
        }
        let before = answers(&admin).await;
        cluster.silt("compute stop shop/main").await;
        admin = cluster.connect("shop/main --admin").await;
        assert_eq!(answers(&admin).await, before, "after {changes:?}");
    }

    let before = answers(&admin).await;
    for strategy in ["file_copy", "wal_log"] {
        admin
            .execute(&format!("create database {strategy} template app strategy {strategy}"))
            .await;
    }
    cluster.silt("compute stop shop/main").await;
    for database in ["/file_copy", "/wal_log"] {
        let url = cluster.url("shop/main --admin").await.replace("/app", database);
        assert_eq!(answers(&Session::connect(&url).await).await, before, "{database}");
    }
    cluster.amcheck("shop/main").await;
}

/// A scan follows a page's right link if that page has split since its parent was last changed.
#[tokio::test]
async fn a_gist_scan_repeats_no_row_after_the_counter_of_fake_lsns_has_started_again() {
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    let fill = |count| {
        format!("insert into t select point(n % 200, n / 200) from generate_series(1, {count}) n")
    };
    session.execute("create unlogged table t (p point); create index on t using gist (p)").await;
    session.execute(&fill(40_000)).await;
    let session = stopped(&cluster).await;
    session.execute(&fill(1000)).await;
    let scan = "set enable_seqscan = off; set enable_bitmapscan = off;
        select count(*) from t where p <@ box '(0,0),(200,200)'";
    assert_eq!(session.number(scan).await, 41_000);
}

async fn with_small_scratch() -> (Cluster, Session) {
    let builder = Cluster::builder().setting("SILT_SCRATCH_LIMIT", "32MiB");
    let builder = builder.setting("SILT_SHARED_BUFFERS", "1MiB");
    let cluster = builder.setting("SILT_SCRATCH_TARGET", "64KiB").start().await;
    let session = cluster.create_tenant("shop").await;
    (cluster, session)
}

#[tokio::test]
async fn a_table_outgrows_the_scratch_between_stops_and_only_its_changes_are_saved() {
    let (cluster, mut session) = with_small_scratch().await;
    session.execute("create unlogged table t (n int, filler text)").await;
    for _ in 0..4 {
        let rows = "select n, repeat(md5(n::text), 30) from generate_series(1, 12000) n";
        session.execute(&format!("insert into t {rows}")).await;
        session = stopped(&cluster).await;
    }
    // The scan sets hints on every page, and so writes them all.
    let sum = "select count(*), sum(n) from t";
    assert_eq!(session.value(sum).await, "48000|288024000");
    assert!(session.number("select pg_table_size('t')").await > 32 << 20);
    session.execute("update t set n = n + 1 where n % 1000 = 0").await;
    let session = stopped(&cluster).await;

    session.execute("update t set n = n + 1 where ctid = '(0,1)'").await;
    let before = cluster.lsn("shop/main").await;
    let session = stopped(&cluster).await;
    assert!(cluster.lsn("shop/main").await.since(before) < 64 << 10);
    assert_eq!(session.value(sum).await, "48000|288024049");
}

/// After a crash, storage has the old pages under the same keys. One may equal a new page.
#[tokio::test]
async fn a_reset_relation_keeps_an_evicted_page_that_equals_the_one_from_before_the_crash() {
    let (cluster, session) = with_small_scratch().await;
    let fill = "insert into jobs (n) select generate_series(1, 1000)";
    session.execute(JOBS).await;
    session.execute("create sequence invoices; create table ballast (filler text)").await;
    // Both fills begin from the init fork, and so give the index the same metapage.
    killed(&cluster).await.execute(fill).await;
    stopped(&cluster).await;

    let session = killed(&cluster).await;
    session.execute(&format!("{fill}; select nextval('invoices')")).await;
    for _ in 0..3 {
        let ballast = "insert into ballast select repeat('x', 1000) from generate_series(1, 10000)";
        session.execute(ballast).await;
    }
    let by_index = "set enable_seqscan = off; select count(*) from jobs where id > 0";
    assert_eq!(session.number(by_index).await, 1000);
    let session = stopped(&cluster).await;
    assert_eq!(session.number(by_index).await, 1000);
    assert_eq!(session.number("select nextval('invoices')").await, 2);
}

#[tokio::test]
async fn an_idle_compute_with_unlogged_rows_stays_up_while_it_could_not_save_them() {
    let cluster = Cluster::builder().setting("SILT_IDLE_TIMEOUT", "1s").start().await;
    let session = cluster.create_tenant("shop").await;
    session.execute(JOBS).await;
    let compute = compute_of(&cluster, "main").await.unwrap();
    let page_servers = ["pageserver-1", "pageserver-2"];
    for node in page_servers {
        cluster.kill_node(node).await;
    }
    drop(session);
    tokio::time::sleep(Duration::from_secs(4)).await;
    let session = cluster.connect("shop/main").await;
    assert_eq!(compute_of(&cluster, "main").await.unwrap().id, compute.id);

    for node in page_servers {
        cluster.start_node(node).await;
    }
    drop(session);
    until_asleep(&cluster).await;
    let url = cluster.url("shop/main").await;
    let session = eventually("it wakes", async || Session::try_connect(&url).await.ok()).await;
    assert_eq!(session.number(COUNT).await, 1000);
}

#[tokio::test]
async fn an_export_of_a_stopped_branch_has_its_unlogged_rows() {
    let (cluster, mut plain) = (Cluster::start().await, Stock::new().unwrap());
    cluster.create_tenant("shop").await.execute(JOBS).await;
    cluster.silt("compute stop shop/main").await;
    cluster.silt(&format!("tenant export shop/main --to {}", plain.data().display())).await;
    plain.start(&["fsync=off"]).unwrap();
    let url = format!("host={} user=admin dbname=app", plain.root().display());
    let state = "select count(*), nextval('jobs_id_seq') from jobs";
    assert_eq!(Session::connect(&url).await.value(state).await, "1000|1001");
}

#[tokio::test]
async fn a_slow_shutdown_loses_no_unlogged_rows_and_holds_up_no_deletion() {
    let cluster = Cluster::start().await;
    cluster.create_tenant("shop").await;
    let begin_slow_stop = async |branch: &str| {
        let session = cluster.connect(&format!("shop/{branch}")).await;
        session.execute(JOBS).await;
        let postmaster = compute_of(&cluster, branch).await.unwrap().pid;
        send_signal(postmaster, Signal::STOP);
        let stop = cluster.command(&format!("compute stop shop/{branch}")).spawn().unwrap();
        until("it is cut off", async || session.try_rows("select").await.is_err()).await;
        (postmaster, stop)
    };

    cluster.silt("branch create shop/doomed --from main").await;
    let (_, mut stop) = begin_slow_stop("doomed").await;
    cluster.silt("branch delete shop/doomed").await;
    stop.wait().await.unwrap();
    assert!(!cluster.log_of("compute-1").contains("did not shut down in time"));

    let (postmaster, mut stop) = begin_slow_stop("main").await;
    // Longer than the host waits for its own login, and then for a Postgres without such rows.
    tokio::time::sleep(Duration::from_secs(15)).await;
    send_signal(postmaster, Signal::CONT);
    assert!(stop.wait().await.unwrap().success());
    assert_eq!(cluster.connect("shop/main").await.number(COUNT).await, 1000);
}

#[tokio::test]
async fn a_login_that_a_shutdown_outlasts_is_told_to_retry_and_costs_no_rows() {
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop").await;
    let (session, postmaster) = super::slow_stops::slow_to_stop(&cluster, "main").await;
    let url = cluster.url("shop/main").await;
    let log_in = async {
        super::slow_stops::until_cut_off(&session).await;
        tokio_postgres::connect(&url, NoTls).await
    };
    let (refused, _) = tokio::join!(log_in, cluster.try_silt("compute stop shop/main"));
    send_signal(postmaster, Signal::CONT);
    assert_eq!(refused.err().unwrap().code(), Some(&SqlState::CANNOT_CONNECT_NOW));
    assert_eq!(cluster.connect("shop/main").await.number(COUNT).await, 1000);
}

#[tokio::test]
async fn a_stop_that_comes_during_a_start_keeps_unlogged_rows() {
    // Without a spare, most of a start comes after its checkpoint.
    let cluster = Cluster::builder().setting("SILT_SPARE_COMPUTES", 0).start().await;
    cluster.create_tenant("shop").await.execute(JOBS).await;
    let (api, url) = (cluster.api().await, cluster.url("shop/main").await);
    let stop = async || api.stop_compute("shop", "main", Default::default()).await.unwrap();
    for delay in [0, 5, 10, 20, 30, 50, 80, 120, 200] {
        stop().await;
        let stop_soon = async {
            tokio::time::sleep(Duration::from_millis(delay)).await;
            stop().await;
        };
        drop(tokio::join!(Session::try_connect(&url), stop_soon));
        assert_eq!(Session::connect(&url).await.number(COUNT).await, 1000, "after {delay} ms");
    }
}
