//! An import keeps the settings that decide answers, and names the settings and the rows that it loses.

use std::fs;

use silt_api::PostgresUrl;
use silt_postgres::Stock;
use silt_testkit::{Cluster, Session, run, until};
use tokio::process::Command;

use super::import_sources::{primary, standby_of};

const ANSWERS: &str =
    "SELECT '2027-01-05 02:00Z'::timestamptz::date::text, '03/04/2027'::date - '2027-01-01',
    to_tsvector('shoes'), interval '1 day', current_setting('search_path'), region(),
    current_setting('plpgsql.variable_conflict', true), current_setting('default_transaction_isolation')";
const EXPECTED: &str =
    "2027-01-04|92|'shoes':1|P1D|\"Sales, East\", public|it's east|use_column|serializable";
const REGION: &str =
    "CREATE FUNCTION region() RETURNS text RETURN current_setting('app.region', true)";

fn url(source: &Stock, role: &str) -> String {
    format!("postgresql:///postgres?user={role}&host={}", source.root().display())
}

async fn connect(cluster: &Cluster, branch: &str, database: &str) -> Session {
    let url = cluster.url(branch).await;
    Session::connect(&PostgresUrl::parse(&url).unwrap().with_database(database)).await
}

/// As on Debian, its configuration is outside its data directory. Each setting comes another way.
async fn configured_server() -> Stock {
    let (mut source, session) = primary(1).await;
    for sql in [
        "ALTER SYSTEM SET default_transaction_isolation = serializable",
        "CREATE ROLE reader LOGIN IN ROLE pg_read_all_data",
        "CREATE ROLE backup LOGIN REPLICATION",
        "ALTER ROLE postgres SET timezone = 'Asia/Dubai'",
        REGION,
        "CREATE DATABASE tokyo",
        "ALTER DATABASE tokyo SET timezone = 'Asia/Tokyo'",
    ] {
        session.execute(sql).await;
    }
    source.stop().unwrap();
    fs::remove_file(source.data().join("postgresql.conf")).unwrap();
    let (main, more) = (source.root().join("postgresql.conf"), source.root().join("conf.d"));
    let lines = "timezone = UTC\nwork_mem = 5MB\ninclude_dir 'conf.d'\napp.region = 'it''s east'
        search_path = '\"Sales, East\", public'\ndatestyle = 'iso, dmy'\nplpgsql.variable_conflict = use_column";
    fs::write(&main, lines).unwrap();
    fs::create_dir(&more).unwrap();
    fs::write(more.join("zone.conf"), "TimeZone = 'America/Los_Angeles'").unwrap();
    source
        .start(&["fsync=off", &format!("config_file={}", main.display()), "intervalstyle=iso_8601"])
        .unwrap();
    source
}

#[tokio::test]
async fn the_servers_settings_come_along_from_every_kind_of_source() {
    let (cluster, mut source) = tokio::join!(Cluster::start(), configured_server());
    assert_eq!(Session::connect(&url(&source, "reader")).await.value(ANSWERS).await, EXPECTED);
    let import = async |name: &str, from: &str| {
        let mut import = cluster.command(&format!("tenant import {name} --from {from}"));
        let said = run(import.env("PGTZ", "Africa/Cairo")).await;
        assert!(said.code == Some(0) && said.stderr.contains("work_mem"), "{name}: {said:?}");
        let app = cluster.connect(&format!("{name}/main")).await;
        assert_eq!(app.value(ANSWERS).await, EXPECTED, "{name}");
        app
    };
    let (whole, one) = (url(&source, "postgres") + " --database postgres", url(&source, "reader"));
    let (app, copy) = tokio::join!(import("running", &whole), import("copied", &one));
    // Not beside the first: one base backup's checkpoint can remove the WAL that another is about to ask for.
    import("unlisted", &(url(&source, "backup") + " --database postgres")).await;
    assert_eq!(copy.number("SELECT count(*) FROM pg_parameter_acl").await, 0);
    app.execute("CREATE DATABASE later").await;
    for (database, zone) in [("later", "America/Los_Angeles"), ("tokyo", "Asia/Tokyo")] {
        let session = connect(&cluster, "running/main", database).await;
        assert_eq!(session.value("SHOW timezone").await, zone);
    }
    let hidden = format!("tenant import hidden --from {} --logical", url(&source, "postgres"));
    assert!(cluster.try_silt(&hidden).await.failure().contains("the server's timezone"));

    let backup = Stock::new().unwrap();
    let mut back_up = Command::from(source.command("pg_basebackup"));
    run(back_up.args(["-N", "-Upostgres", "-cfast", "-D"]).arg(backup.data())).await.success();
    source.stop().unwrap();
    let [stopped, backup] =
        [&source, &backup].map(|it| format!("{} --database postgres", it.data().display()));
    let refusal =
        cluster.try_silt(&format!("tenant import backup --from {backup}")).await.failure();
    assert!(refusal.contains("--config-file"), "{refusal}");
    let named = source.root().join("named.conf");
    fs::write(&named, "include 'postgresql.conf'\nintervalstyle = iso_8601").unwrap();
    let backup = format!("{backup} --config-file {}", named.display());
    tokio::join!(import("backup", &backup), import("stopped", &stopped));

    // A standby of Postgres refuses serializable transactions.
    let past = format!("stopped/main --at {}", cluster.lsn("stopped/main").await);
    let expected = EXPECTED.replace("serializable", "repeatable read");
    assert_eq!(cluster.connect(&past).await.value(ANSWERS).await, expected);
}

#[tokio::test]
async fn an_ordinary_role_brings_its_own_zone_and_no_setting_of_a_library() {
    let (cluster, (source, session)) = tokio::join!(Cluster::start(), primary(1));
    let roles = "CREATE ROLE backup LOGIN REPLICATION; CREATE ROLE web LOGIN;
        ALTER ROLE web SET timezone = 'Asia/Dubai'; CREATE SCHEMA AUTHORIZATION web CREATE TABLE orders ()";
    session.execute(roles).await;
    // Once the library is loaded, no role can read the one that it does not define.
    let lines = "session_preload_libraries = auto_explain\nauto_explain.log_timing = off
        auto_explain.secret = hunter2\napp.region = east";
    fs::write(source.data().join("postgresql.auto.conf"), lines).unwrap();
    session.execute("SELECT pg_reload_conf()").await;
    let region = "SELECT current_setting('app.region', true)";
    until("the server has read them", async || session.value(region).await == "east").await;

    let [files, copy] = [("files", "backup"), ("copy", "web")]
        .map(|(name, role)| format!("tenant import {name} --from {}", url(&source, role)));
    let (_, copied) = tokio::join!(cluster.silt(&files), cluster.try_silt(&copy));
    assert!(copied.code == Some(0) && copied.stderr.contains("server's timezone"), "{copied:?}");
    let stored = "SELECT it FROM pg_db_role_setting, unnest(setconfig) it WHERE it ~ '^a|Dubai' ORDER BY it COLLATE \"C\"";
    assert_eq!(cluster.connect("copy/main").await.rows(stored).await, ["TimeZone=Asia/Dubai"]);
    let of_files = cluster.connect("files/main").await.rows(stored).await;
    assert_eq!(of_files, ["TimeZone=Asia/Dubai", "app.region=east"]);
}

#[tokio::test]
async fn unlogged_rows_that_cannot_come_along_stop_an_import() {
    let (cluster, (mut source, session)) = tokio::join!(Cluster::start(), primary(1));
    let server = url(&source, "postgres");
    let tables =
        "CREATE UNLOGGED TABLE fresh (id serial); CREATE UNLOGGED TABLE drained AS SELECT 1;
        DELETE FROM drained; CREATE UNLOGGED SEQUENCE unused;
        CREATE UNLOGGED SEQUENCE tickets; SELECT nextval('tickets')";
    session.execute(tables).await;
    // Of backups that run side by side, one's checkpoint can remove WAL that another's new slot needs.
    session.execute("ALTER SYSTEM SET wal_keep_size = '1GB'").await;
    session.execute("SELECT pg_reload_conf()").await;
    let other = Session::connect(&server.replace("/postgres?", "/template1?")).await;
    other.execute("CREATE UNLOGGED TABLE seeds AS SELECT 1").await;
    let named = async |tenant: &str, from: &str| {
        let said = cluster.try_silt(&format!("tenant import {tenant} --from {from}")).await;
        assert_eq!(said.code == Some(0), from.ends_with("--partial"), "{said:?}");
        let names = ["drained", "fresh", "seeds", "tickets", "unused"].into_iter();
        Vec::from_iter(names.filter(|it| said.stderr.contains(&format!("public.{it}")))).join(" ")
    };
    assert_eq!(named("shop", &server).await, "seeds tickets");

    // A database that takes no connections can be asked only in the copy.
    session
        .execute("DROP SEQUENCE tickets; ALTER DATABASE template1 ALLOW_CONNECTIONS false")
        .await;
    let (mut standby, _) = standby_of(&source).await;
    let (part, over_sql) =
        (format!("{server} --partial"), url(&standby, "postgres") + " --logical");
    let lists =
        tokio::join!(named("shop", &server), named("part", &part), named("copy", &over_sql));
    assert_eq!(<[_; 3]>::from(lists), ["seeds", "seeds", "drained fresh unused"]);

    standby.stop().unwrap();
    source.crash();
    let [standby, crashed] = [&standby, &source].map(|it| it.data().display().to_string());
    let lists = tokio::join!(named("shop", &standby), named("shop", &crashed));
    assert_eq!(<[_; 2]>::from(lists), ["drained fresh seeds unused", "drained seeds unused"]);
}
