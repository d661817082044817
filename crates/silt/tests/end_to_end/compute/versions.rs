//! One cluster runs every major version of Postgres at once.

use futures::future::join_all;
use silt_base::MajorVersion;
use silt_postgres::{Binaries, Stock, Version};
use silt_testkit::{Cluster, Session, run, until};
use tokio::process::Command;

/// What differs most between versions: bulk extension, pruning and freezing, the visibility map,
/// dropped statistics, two-phase files, tablespaces, and the catalog of a copied sequence.
const WORK: [&str; 9] = [
    "create table items (id serial primary key, note text)",
    "insert into items (note) select md5(n::text) from generate_series(1, 30000) n",
    "vacuum (freeze) items",
    "delete from items where id % 3 = 0; create table gone (); drop table gone",
    "vacuum items",
    "update items set note = 'changed' where id % 1000 = 1",
    "create sequence by_tens increment 10; select nextval('by_tens')",
    "alter sequence by_tens set unlogged; select nextval('by_tens');
        alter sequence by_tens set logged",
    "begin; insert into items values (-1, 'prepared'); prepare transaction 'open'",
];
const DIGEST: &str = "select count(*), md5(string_agg(items::text, '' order by id)) from items";
const MAJOR: &str = "select current_setting('server_version_num')::int / 10000";

async fn for_each_version(check: impl AsyncFn(Version, String)) {
    join_all(Version::ALL.map(|version| check(version, format!("v{}", version.major)))).await;
}

async fn create(cluster: &Cluster, version: Version, name: &str) -> Session {
    cluster.silt(&format!("tenant create {name} --postgres {}", version.major)).await;
    cluster.connect(&format!("{name}/main")).await
}

#[tokio::test]
async fn every_version_forks_restarts_and_reads_the_past_on_one_host() {
    let builder = Cluster::builder().setting("SILT_SHARED_BUFFERS", "2MiB");
    let cluster = &builder.setting("SILT_SCRATCH_TARGET", "256KiB").start().await;
    for_each_version(async |version, name| {
        let main = create(cluster, version, &name).await;
        for statement in WORK {
            main.execute(statement).await;
        }
        let used = main.number("select nextval('by_tens')").await;
        let (digest, then) = (main.value(DIGEST).await, cluster.lsn(&format!("{name}/main")).await);
        cluster.silt(&format!("branch create {name}/fork --from main")).await;
        main.execute("rollback prepared 'open'").await;
        main.execute("truncate items").await;
        cluster.silt(&format!("compute stop {name}/main --kill")).await;

        let past = cluster.connect(&format!("{name}/main --at {then}")).await;
        let fork = cluster.connect(&format!("{name}/fork")).await;
        for session in [&past, &fork] {
            assert_eq!(session.number(MAJOR).await, i64::from(version.major.0));
            assert_eq!(session.value(DIGEST).await, digest, "{version}");
        }
        assert!(fork.number("select nextval('by_tens')").await > used, "{version}");
        fork.execute("commit prepared 'open'").await;
        assert_eq!(fork.value("select note from items where id = -1").await, "prepared");
        let main = cluster.connect(&format!("{name}/main")).await;
        assert_eq!(main.number("select count(*) from items").await, 0);
    })
    .await;
}

#[tokio::test]
async fn an_unlogged_bloom_index_works_after_a_restart() {
    let cluster = Cluster::start().await;
    let newest = *Version::ALL.last().unwrap();
    let app = create(&cluster, newest, "shop").await;
    let admin = cluster.connect("shop/main --admin").await;
    admin.execute("create extension bloom").await;
    app.execute("create unlogged table seen (n int); create index on seen using bloom (n)").await;
    for rewrite in ["", "vacuum full pg_am"] {
        cluster.connect("shop/main --admin").await.execute(rewrite).await;
        cluster.silt("compute stop shop/main").await;
        let app = cluster.connect("shop/main").await;
        app.execute("insert into seen select generate_series(1, 5000); set enable_seqscan = off")
            .await;
        assert_eq!(app.rows("select n from seen where n = 77").await, ["77"]);
    }
}

#[tokio::test]
async fn app_manages_roles_alike_in_every_version() {
    let cluster = &Cluster::start().await;
    for_each_version(async |version, name| {
        let app = create(cluster, version, &name).await;
        let has = "select pg_has_role('pg_read_all_data', 'usage')";
        assert_eq!(app.value(has).await, "f", "{version}");
        let admin = cluster.connect(&format!("{name}/main --admin")).await;
        admin.execute("grant pg_read_all_data to app").await;
        assert_eq!(app.value(has).await, "t", "{version}");
        for statement in [
            "create role reader login; alter role reader createdb; comment on role reader is ''",
            "grant pg_read_all_data, pg_write_all_data, pg_monitor, pg_checkpoint to reader",
            "grant pg_signal_backend, reader to app; grant create on schema public to reader",
            "create table owned (); alter table owned owner to reader; set role reader; reset role",
            "drop owned by reader; drop role reader",
            "create database other",
            "grant pg_checkpoint to app",
            "checkpoint",
        ] {
            app.try_rows(statement).await.unwrap_or_else(|why| panic!("{version}: {why}"));
        }
        for attack in [
            "grant admin to app",
            "grant pg_read_server_files to app",
            "grant pg_execute_server_program to app",
            "grant pg_create_subscription to app",
            "create role other superuser",
            "alter role admin nologin",
        ] {
            assert!(app.try_rows(attack).await.is_err(), "{version}: {attack}");
        }
    })
    .await;
}

#[tokio::test]
async fn data_checksums_survive_an_import_and_an_export_in_every_version() {
    let cluster = &Cluster::start().await;
    for_each_version(async |version, name| {
        let binaries = Binaries::find(version.major).unwrap();
        let stock = || Stock::new_in(&std::env::temp_dir(), binaries.clone()).unwrap();
        let (mut source, mut exported) = (stock(), stock());
        let mut initdb = Command::from(source.command("initdb"));
        run(initdb.args(["-N", "-U", "postgres", "--data-checksums"])).await.success();
        let connect = async |stock: &mut Stock, user: &str| {
            stock.start(&["fsync=off", "max_prepared_transactions=5"]).unwrap();
            let host = stock.root().display();
            Session::connect(&format!("postgresql:///postgres?user={user}&host={host}")).await
        };
        let session = connect(&mut source, "postgres").await;
        for statement in WORK.into_iter().take(5).chain(["create role clerk"]) {
            session.execute(statement).await;
        }
        source.stop().unwrap();

        let import = format!("tenant import {name} --from {}", source.data().display());
        assert_eq!(cluster.json(&import).await["postgres"], version.major.0);
        let app = cluster.connect(&format!("{name}/main")).await;
        app.execute("update items set note = '' where id % 7 = 0; drop role clerk").await;
        cluster
            .silt(&format!("tenant export {name}/main --to {}", exported.data().display()))
            .await;
        exported.take_files().unwrap();
        run(Command::from(exported.command("pg_checksums")).arg("--check")).await.success();
        let session = connect(&mut exported, "admin").await;
        assert_eq!(session.value("show data_checksums").await, "on");
        assert_eq!(session.value(DIGEST).await, app.value(DIGEST).await, "{version}");
    })
    .await;
}

#[tokio::test]
async fn a_database_is_copied_by_cloning_files() {
    let cluster = Cluster::start().await;
    let app = create(&cluster, Version::of(MajorVersion(18)).unwrap(), "shop").await;
    app.execute("create table kept as select generate_series(1, 50000) n").await;
    app.execute("set file_copy_method = clone").await;
    app.execute("create database twin template app strategy file_copy").await;
    let url = cluster.url("shop/main").await;
    let separator = if url.contains('?') { '&' } else { '?' };
    let twin = Session::connect(&format!("{url}{separator}dbname=twin")).await;
    assert_eq!(twin.value("select current_database(), count(*) from kept").await, "twin|50000");
}

#[tokio::test]
async fn a_compute_goes_to_a_host_that_has_its_version() {
    let directory = |major| Binaries::find(MajorVersion(major)).unwrap().directory().to_owned();
    let cluster = Cluster::builder().arguments("--compute-hosts 2").start().await;
    let restart_with = async |host: &str, majors: &[u16]| {
        cluster.silt(&format!("node stop {host}")).await;
        let directories = std::env::join_paths(majors.iter().copied().map(directory)).unwrap();
        let mut start = cluster.command(&format!("node start {host}"));
        run(start.env("SILT_POSTGRES_BIN", directories)).await.success();
    };
    restart_with("compute-1", &[15]).await;
    restart_with("compute-2", &[15, 17]).await;
    let hosts = async || {
        let listed = cluster.json("postgres list").await;
        Vec::from_iter(
            listed["versions"].as_array().unwrap().iter().map(|it| it["hosts"].to_string()),
        )
    };
    let expected = [r#"["compute-1","compute-2"]"#, "[]", r#"["compute-2"]"#, "[]"];
    until("the hosts have reported", async || hosts().await == expected).await;

    for (version, reason) in [("18", "postgres install 18"), ("14", "runs 15, 16"), ("x", "17")] {
        let create = format!("tenant create shop --postgres {version}");
        let refusal = cluster.try_silt(&create).await.failure();
        assert!(refusal.contains(reason), "{refusal}");
    }
    cluster.silt("tenant create shop --postgres 17").await;
    for fork in ["a", "b", "c"] {
        cluster.silt(&format!("branch create shop/{fork} --from main")).await;
        assert_eq!(cluster.connect(&format!("shop/{fork}")).await.number(MAJOR).await, 17);
    }
}

#[tokio::test]
async fn the_default_is_the_newest_version() {
    let cluster = Cluster::builder().without_default_postgres().start().await;
    let newest = Version::ALL.last().unwrap().major.0;
    assert_eq!(cluster.json("tenant create shop").await["postgres"], newest);
    assert_eq!(cluster.connect("shop/main").await.number(MAJOR).await, i64::from(newest));
}
