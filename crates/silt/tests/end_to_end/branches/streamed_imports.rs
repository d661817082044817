//! Imports of a running server, whose large tables never lie on the importing machine.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::process::Stdio;

use silt_testkit::{Cluster, files_under, run, until};
use tokio::sync::watch;

use super::import_sources::{primary, standby_of};
use super::resumed_imports::{Import, TOTAL, url_of};
use super::transfer_faults::relay;

/// 80 MB, which is three batches.
const ACCOUNTS: &str = "CREATE TABLE accounts (id int PRIMARY KEY, balance int, filler text);
    INSERT INTO accounts SELECT n, 0, repeat('x', 1000) FROM generate_series(1, 70000) n;
    CREATE TABLE transfers (id serial)";
const TRANSFER: &str = "INSERT INTO transfers DEFAULT VALUES;
    UPDATE accounts SET balance = balance + 1 WHERE id = (SELECT 1 + (random() * 999)::int * 40);
    SELECT pg_sleep(0.01)";
const TRACES: &str = "SELECT (SELECT count(*) FROM pg_replication_slots)
    + (SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'walsender')";

#[tokio::test(flavor = "multi_thread")]
async fn a_busy_standby_is_imported_without_a_copy_and_a_killed_import_leaves_it_alone() {
    let (cluster, (source, writer)) = tokio::join!(Cluster::start_embedded(), primary(1));
    writer.execute(&format!("{ACCOUNTS}; {TRANSFER}")).await;
    let (standby, reader) = standby_of(&source).await;
    let import = Import::new(&cluster, url_of(&standby));
    let stashed = || {
        let objects = files_under(&cluster.dir().join("objects")).into_iter();
        Vec::from_iter(objects.filter(|path| path.parent().unwrap().ends_with("stash")))
    };

    let mut stalled = import.through(relay(&cluster, "/stash/1 ", std::future::pending).await);
    let mut child = stalled.arg("--jobs=1").stdout(Stdio::null()).spawn().unwrap();
    until("a batch is stashed", async || !stashed().is_empty()).await;
    assert_eq!(reader.number(TRACES).await, 3, "two connections and a slot");
    child.kill().await.unwrap();
    until("the source is rid of it", async || reader.number(TRACES).await == 0).await;

    let (room, taken) = watch::channel(0);
    let work = import.work.data();
    let measure = move || {
        let blocks = files_under(&work).into_iter().map(|it| it.metadata().unwrap().blocks());
        room.send_replace(blocks.sum::<u64>() * 512);
        std::future::ready(true)
    };
    let mut command = import.through(relay(&cluster, "/finish ", measure).await);
    tokio::select! {
        outcome = run(&mut command) => drop(outcome.success()),
        () = async { loop { writer.execute(TRANSFER).await } } => {}
    }
    // The catalogs of three databases take 23 MB, and the transfers touch 8 MB at most.
    assert!((1..40 << 20).contains(&*taken.borrow()), "{taken:?}");
    assert!(stashed().is_empty(), "of the killed import too");

    let app = cluster.connect("shop/main").await;
    assert_eq!(app.number("SELECT sum(length(filler)) FROM accounts").await, 70_000_000);
    assert_eq!(app.number(TOTAL).await, app.number("SELECT count(*) FROM transfers").await);
    cluster.amcheck("shop/main").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_url_means_what_it_means_to_psql() {
    let (cluster, (source, writer)) = tokio::join!(Cluster::start_embedded(), primary(1));
    writer.execute("CREATE TABLE notes AS SELECT 'early' AS note").await;
    writer.execute("CREATE ROLE reader LOGIN PASSWORD 'a:b' IN ROLE pg_read_all_data").await;
    let (standby, reader) = standby_of(&source).await;
    reader.execute("SELECT pg_wal_replay_pause()").await;
    let is_paused = "SELECT pg_get_wal_replay_pause_state()";
    until("it has paused", async || reader.value(is_paused).await == "paused").await;
    writer.execute("UPDATE notes SET note = 'late'").await;
    let rules = "local all reader scram-sha-256\nlocal all all trust\nlocal replication all trust";
    fs::write(source.data().join("pg_hba.conf"), rules).unwrap();
    writer.execute("SELECT pg_reload_conf()").await;

    let (passwords, services) = (source.root().join("passwords"), source.root().join("services"));
    let [first, second] = [&source, &standby].map(|it| it.root().display().to_string());
    fs::write(&passwords, format!("*:*:*:other:wrong\n{first}:5432:*:reader:a\\:b\n")).unwrap();
    fs::set_permissions(&passwords, fs::Permissions::from_mode(0o600)).unwrap();
    fs::write(&services, format!("[other]\nhost=/\n[shop]\nhost={first}\nuser=reader\n")).unwrap();
    let both = format!("user=postgres&host={first},{second}&target_session_attrs=prefer-standby");
    let tuned = "keepalives_idle=60&keepalives_count=5&gssencmode=disable&client_encoding=UTF8";
    for (name, settings, option, note) in [
        ("files", both.clone(), "", "early"),
        ("rows", format!("{both}&{tuned}"), "--logical", "early"),
        ("filed", "service=shop".into(), "", "late"),
    ] {
        let line =
            format!("tenant import {name} --from postgresql:///postgres?{settings} {option}");
        let mut command = cluster.command(line.trim());
        run(command.env("PGPASSFILE", &passwords).env("PGSERVICEFILE", &services)).await.success();
        let app = cluster.connect(&format!("{name}/main")).await;
        assert_eq!(app.rows("TABLE notes").await, [note], "{name}");
    }
}
