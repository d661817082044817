//! What changes between versions, where Postgres's own suites would not notice a fault of Silt's.

use futures::future::join_all;
use silt_base::PostgresVersion;
use silt_postgres::Binaries;
use silt_testkit::{Cluster, PATIENCE, Session, run, until};
use tokio::process::Command;
use tokio::time::timeout;

use super::{major_of, on_every_version};
use crate::compute::family;

#[tokio::test]
async fn no_version_hands_out_a_sequence_value_twice() {
    on_every_version(&Cluster::start().await, async |tenant| {
        let session = tenant.connect("main").await;
        assert_eq!(major_of(&session).await, tenant.version.major());
        let copy =
            "create unlogged sequence ids; select nextval('ids'); alter sequence ids set logged";
        session.execute(copy).await;
        session
            .execute("create table used as select nextval('ids') from generate_series(1, 5)")
            .await;
        tenant.fork("fork").await;
        tenant.kill_main().await;
        for branch in ["main", "fork"] {
            let next = tenant.connect(branch).await.number("select nextval('ids')").await;
            assert!(next > 6, "{} gave {next} again on {branch}", tenant.version);
        }
    })
    .await;
}

#[tokio::test]
async fn every_version_cancels_a_stalled_read_and_reads_that_page_later() {
    const PAGE_SERVERS: [&str; 2] = ["pageserver-1", "pageserver-2"];
    const SCAN: &str = "select count(*) from cold";
    let builder = Cluster::builder().setting("SILT_PAGE_CACHE", 0);
    let cluster = builder.setting("SILT_READ_TIMEOUT", "10m").start().await;
    let readers = on_every_version(&cluster, async |tenant| {
        let table = "create table cold with (autovacuum_enabled = off) \
            as select generate_series(1, 50000) n";
        tenant.connect("main").await.execute(table).await;
        tenant.kill_main().await;
        let reader = tenant.connect("main").await;
        reader.execute(&format!("explain {SCAN}")).await;
        reader
    })
    .await;

    PAGE_SERVERS.into_iter().for_each(|node| cluster.pause_node(node));
    let limited = format!("set local statement_timeout = '1s'; {SCAN}");
    let scans = join_all(readers.iter().map(|reader| reader.try_rows(&limited)));
    for outcome in timeout(PATIENCE, scans).await.expect("every read is cancelled") {
        assert_eq!(outcome.unwrap_err(), "ERROR: canceling statement due to statement timeout");
    }
    PAGE_SERVERS.into_iter().for_each(|node| cluster.resume_node(node));
    for reader in readers {
        assert_eq!(reader.number(SCAN).await, 50000);
    }
}

#[tokio::test]
async fn app_manages_roles_alike_on_every_version() {
    on_every_version(&Cluster::start().await, async |tenant| {
        let app = tenant.connect("main").await;
        assert!(app.try_rows("table pg_authid").await.is_err(), "it has granted itself nothing");
        app.execute("create role reader; grant pg_read_all_data, pg_monitor to reader").await;
        if tenant.version == PostgresVersion::V15 {
            app.execute("grant reader to app").await;
        }
        app.execute("create schema own authorization reader; set role reader; reset role").await;
        tenant.connect("main --admin").await.execute("grant pg_checkpoint to app").await;
        app.execute("checkpoint; grant pg_read_all_settings to app; show data_directory").await;
        for role in ["admin", "pg_execute_server_program", "pg_write_all_data", "pg_maintain"] {
            app.try_rows(&format!("grant {role} to reader")).await.expect_err(role);
        }

        // The library finds a login's role at another place in most versions.
        app.execute("create role past login valid until '2001-01-01'").await;
        let url = tenant.cluster.url(&format!("v{}/main", tenant.version)).await;
        let refusal = Session::try_connect(&url.replace("//app.", "//past.")).await.err().unwrap();
        assert!(refusal.contains(r#"authentication failed for user "past""#), "{refusal}");
    })
    .await;
}

#[tokio::test]
async fn the_hosts_own_sessions_fire_no_login_trigger() {
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop --postgres 17").await;
    let url = cluster.url("shop/main --admin").await;
    let url = silt_api::PostgresUrl::parse(&url).unwrap().with_database("postgres");
    let admin = Session::connect(&url).await;
    let obstacles = "create role reader login; create table public.logins (role name);
        create function note() returns event_trigger language plpgsql
            as 'begin insert into public.logins values (session_user); end';
        create event trigger note on login execute function note()";
    admin.execute(obstacles).await;

    // The host asks whether a role other than `app` is a superuser.
    Session::connect(&cluster.url("shop/main").await.replace("//app.", "//reader.")).await;
    Session::connect(&url).await;
    assert_eq!(admin.rows("table logins").await, ["admin"], "only the client's login fires it");
}

#[tokio::test]
async fn a_moment_takes_logins_unless_a_login_trigger_refuses_them() {
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop --postgres 17").await;
    let admin = cluster.connect("shop/main --admin").await;
    let create = "create function shut() returns event_trigger language plpgsql
            as 'begin raise ''closed for repairs''; end';
        create event trigger shut on login execute function shut()";
    for change in [create, "alter event trigger shut enable replica", "drop event trigger shut"] {
        admin.execute(change).await;
        let url = cluster.url(&format!("shop/main --at {}", cluster.lsn("shop/main").await)).await;
        match Session::try_connect(&url).await {
            Ok(_) => assert_ne!(change, create),
            Err(why) => assert!(change == create && why.contains("repairs"), "{change}: {why}"),
        }
    }
}

#[tokio::test]
async fn sanitizing_fires_no_login_trigger_and_has_no_transaction_timeout() {
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop --postgres 17").await;
    let obstacles = "create function refuse() returns event_trigger language plpgsql
            as 'begin raise ''it ran as %'', current_user; end';
        create event trigger refuse on login execute function refuse();
        alter database template1 set transaction_timeout = '1ms'";
    cluster.connect("shop/main --admin").await.execute(obstacles).await;

    assert!(cluster.silt("tenant sanitize shop").await.contains("DROP EVENT TRIGGER refuse"));
    cluster.connect("shop/main").await;
}

/// Debian has no pgvector for 15.
#[tokio::test]
async fn pgvector_finds_the_same_neighbours_on_a_fork_and_after_a_kill() {
    const NEAREST: &str = "set enable_seqscan = off;
        select id from items order by embedding <-> '[0.5, 0.5, 0.5]' limit 20;
        select id from items order by embedding <=> '[0.9, 0.1, 0.4]' limit 20";
    on_every_version(&Cluster::start().await, async |tenant| {
        if tenant.version == PostgresVersion::V15 {
            return;
        }
        tenant.connect("main --admin").await.execute("create extension vector").await;
        let app = tenant.connect("main").await;
        let fill = "insert into items (embedding) \
            select array[random(), random(), random()] from generate_series(1, 1000)";
        for statement in [
            "create table items (id serial, embedding vector(3)) with (autovacuum_enabled = off)",
            fill,
            "create index on items using hnsw (embedding vector_l2_ops)",
            "create index on items using ivfflat (embedding vector_cosine_ops) with (lists = 4)",
            "delete from items where id % 3 = 0",
            "vacuum items",
            fill,
        ] {
            app.execute(statement).await;
        }
        let nearest = app.rows(NEAREST).await;
        assert_eq!(nearest.len(), 40);
        tenant.fork("fork").await;
        tenant.kill_main().await;
        for branch in ["main", "fork"] {
            assert_eq!(tenant.connect(branch).await.rows(NEAREST).await, nearest);
        }
    })
    .await;
}

#[tokio::test]
async fn a_client_of_18_can_begin_with_tls_and_ask_for_its_newest_protocol() {
    let cluster = Cluster::builder().arguments("--tls").start().await;
    cluster.silt("tenant create shop").await;
    let url = cluster.url("shop/main").await + "&sslnegotiation=direct&max_protocol_version=latest";
    let mut psql = Command::new(Binaries::find(PostgresVersion::V18).unwrap().path("psql"));
    assert_eq!(run(psql.args(["-Atc", "select 6 * 7", &url])).await.success(), "42");
}

#[tokio::test]
async fn each_version_keeps_a_spare_of_its_own() {
    let cluster = Cluster::builder().setting("SILT_SPARE_COMPUTES", 1).start().await;
    let (api, host) = (cluster.api().await, cluster.pid_of("compute-1").cast_signed());
    on_every_version(&cluster, async |_| {}).await;
    // A spare may not be ready yet. But from one stock for all, no turn would have two warm starts.
    until("each version in turn starts from a spare", async || {
        let mut are_all_warm = true;
        for tenant in PostgresVersion::ALL.map(|version| format!("v{version}")) {
            let processes = family(host);
            cluster.connect(&format!("{tenant}/main")).await;
            let pid = api.compute(&tenant, "main").await.unwrap().pid;
            are_all_warm &= processes.contains(&pid.cast_signed());
            cluster.silt(&format!("compute stop {tenant}/main --kill")).await;
        }
        are_all_warm
    })
    .await;
}
