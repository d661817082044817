//! An import has all that its source has, or is refused.

use std::fs;
use std::os::unix::fs::symlink;

use silt_postgres::Stock;
use silt_testkit::{Cluster, Session, run, until};
use tokio::process::Command;

pub const ORDERS: &str = "CREATE TABLE orders AS SELECT generate_series(1, 1000) id";
pub const COUNT: &str = "SELECT count(*) FROM orders";

pub async fn start(mut stock: Stock) -> (Stock, Session) {
    stock.start(&["fsync=off"]).unwrap();
    let url = format!("postgresql:///postgres?user=postgres&host={}", stock.root().display());
    (stock, Session::connect(&url).await)
}

pub async fn primary(wal_megabytes: u32) -> (Stock, Session) {
    let stock = Stock::new().unwrap();
    let options = ["-N", "-Upostgres", &format!("--wal-segsize={wal_megabytes}")];
    run(Command::from(stock.command("initdb")).args(options)).await.success();
    start(stock).await
}

async fn back_up(source: &Stock, target: &Stock, option: &str) {
    let mut backup = Command::from(source.command("pg_basebackup"));
    run(backup.args(["-N", "-Upostgres", "-cfast", option, "-D"]).arg(target.data()))
        .await
        .success();
}

pub async fn standby_of(source: &Stock) -> (Stock, Session) {
    let standby = Stock::new().unwrap();
    back_up(source, &standby, "--write-recovery-conf").await;
    start(standby).await
}

pub fn import(source: &Stock) -> String {
    format!("tenant import shop --from {}", source.data().display())
}

#[tokio::test]
async fn a_crashed_standby_brings_the_commits_of_its_latest_timeline() {
    let (cluster, (mut old, session)) = tokio::join!(Cluster::start(), primary(1));
    session.execute(ORDERS).await;
    let (new, promoted) = standby_of(&old).await;
    let (mut standby, reader) = standby_of(&new).await;
    old.stop().unwrap();
    promoted.execute("SELECT pg_promote()").await;
    promoted.execute("INSERT INTO orders SELECT generate_series(1001, 2000)").await;
    until("the standby has all", async || reader.number(COUNT).await == 2000).await;
    standby.crash();

    cluster.silt(&import(&standby)).await;
    assert_eq!(cluster.connect("shop/main").await.number(COUNT).await, 2000);
}

#[tokio::test]
async fn a_directory_that_lacks_some_of_its_data_is_refused() {
    let (cluster, (source, session)) = tokio::join!(Cluster::start(), primary(1));
    let location = source.root().join("big");
    fs::create_dir(&location).unwrap();
    source.take_files().unwrap();
    session.execute(&format!("CREATE TABLESPACE big LOCATION '{}'", location.display())).await;
    session.execute(&format!("SET default_tablespace = big; {ORDERS}")).await;
    let id = session.value("SELECT oid FROM pg_tablespace WHERE spcname = 'big'").await;
    let table = session.value("SELECT pg_relation_filepath('orders')").await;

    let (archives, backup) = (Stock::new().unwrap(), Stock::new().unwrap());
    back_up(&source, &archives, "--format=tar").await;
    let (data, unpacked) = (backup.data(), backup.root().join("big"));
    for (name, target) in [("base", &data), ("pg_wal", &data.join("pg_wal")), (&id, &unpacked)] {
        let archive = fs::File::open(archives.data().join(format!("{name}.tar"))).unwrap();
        tar::Archive::new(archive).unpack(target).unwrap();
    }
    let assert_refused = async |reason: &str| {
        backup.take_files().unwrap();
        let refusal = cluster.try_silt(&import(&backup)).await.failure();
        assert!(refusal.contains(reason), "{refusal}");
    };
    assert_refused(&format!("the files of tablespace {id} are missing")).await;
    symlink(&unpacked, data.join("pg_tblspc").join(&id)).unwrap();

    let aside = backup.root().join("aside");
    fs::rename(data.join(&table), &aside).unwrap();
    assert_refused(&table).await;
    fs::rename(&aside, data.join(&table)).unwrap();

    fs::write(data.join("recovery.signal"), "").unwrap();
    assert_refused("in a WAL archive").await;
    fs::remove_file(data.join("recovery.signal")).unwrap();

    cluster.silt(&import(&backup)).await;
    assert_eq!(cluster.connect("shop/main").await.number(COUNT).await, 1000);
}

#[tokio::test]
async fn a_source_with_large_wal_segments_is_imported() {
    let (cluster, (mut source, session)) = tokio::join!(Cluster::start(), primary(64));
    session.execute(ORDERS).await;
    source.stop().unwrap();
    cluster.silt(&import(&source)).await;
    assert_eq!(cluster.connect("shop/main").await.number(COUNT).await, 1000);
}

/// As in a container that has dropped its capabilities. Another user has none to drop.
#[tokio::test]
async fn root_that_cannot_give_files_away_exports_and_imports() {
    let (cluster, target) = (Cluster::start().await, tempfile::tempdir().unwrap());
    cluster.create_tenant("source").await.execute(ORDERS).await;
    let may_drop = ["--bounding-set=-chown", "--inh-caps=-all"];
    let can_drop = run(Command::new("setpriv").args(may_drop).arg("true")).await.code == Some(0);
    for line in ["tenant export source/main --to", "tenant import shop --from"] {
        let mut silt = Command::new("setpriv");
        silt.args(if can_drop { &may_drop[..] } else { &[] }).arg(Cluster::binary());
        silt.args(line.split(' ')).arg(target.path());
        run(silt.env("SILT_DIR", cluster.dir()).env_remove("SILT_URL")).await.success();
    }
    assert_eq!(cluster.connect("shop/main").await.number(COUNT).await, 1000);
}

#[tokio::test]
async fn a_backup_is_held_to_its_manifest_until_it_has_run() {
    let (cluster, (source, session)) = tokio::join!(Cluster::start(), primary(1));
    session.execute(ORDERS).await;
    let table = session.value("SELECT pg_relation_filepath('orders')").await;
    let backups = ["NONE", "CRC32C", "SHA224"].map(|sum| (sum, Stock::new().unwrap()));
    for (sum, backup) in &backups {
        back_up(&source, backup, &format!("--manifest-checksums={sum}")).await;
        let file = backup.data().join(&table);
        let whole = fs::read(&file).unwrap();
        let mut damaged = whole[..8192].to_vec();
        if *sum != "NONE" {
            damaged.resize(whole.len(), 0);
        }
        fs::write(&file, damaged).unwrap();
        let refusal = cluster.try_silt(&import(backup)).await.failure();
        assert!(refusal.contains(&format!("the backup is damaged: {table} ")), "{refusal}");
        fs::write(&file, whole).unwrap();
    }
    let [_, (_, used), (_, whole)] = backups;
    cluster.silt(&import(&whole).replace("import shop", "import whole")).await;
    assert_eq!(cluster.connect("whole/main").await.number(COUNT).await, 1000);

    let (mut used, session) = start(used).await;
    session.execute("INSERT INTO orders SELECT generate_series(1001, 2000)").await;
    let later = Stock::new().unwrap();
    back_up(&used, &later, "--no-manifest").await;
    used.stop().unwrap();
    fs::copy(used.data().join("backup_manifest"), later.data().join("backup_manifest")).unwrap();
    later.take_files().unwrap();
    for (name, source) in [("used", &used), ("later", &later)] {
        cluster.silt(&format!("tenant import {name} --from {}", source.data().display())).await;
        assert_eq!(cluster.connect(&format!("{name}/main")).await.number(COUNT).await, 2000);
    }
}

#[tokio::test]
async fn unlogged_rows_of_a_stopped_source_arrive_and_last_until_a_crash() {
    const FILL: &str =
        "INSERT INTO orders (at) SELECT point(n, n) FROM generate_series(1, 50000) n";
    let (cluster, (mut source, session)) = tokio::join!(Cluster::start(), primary(1));
    session.execute("CREATE UNLOGGED TABLE orders (id serial PRIMARY KEY, at point)").await;
    session.execute(&format!("CREATE INDEX places ON orders USING gist (at); {FILL}")).await;
    session.execute("CREATE UNLOGGED TABLE untouched AS SELECT 1").await;
    let index_file = session.value("SELECT pg_relation_filenode('places')").await;
    source.stop().unwrap();
    cluster.silt(&format!("{} --shards 2", import(&source))).await;
    cluster.silt("branch create shop/fork --from main").await;

    let app = cluster.connect("shop/main").await;
    assert_eq!(app.number(COUNT).await, 50_000);
    assert_eq!(app.value("SELECT pg_relation_filenode('places')").await, index_file);
    app.execute(FILL).await;
    cluster.silt("compute stop shop/main").await;
    let app = cluster.connect("shop/main").await;
    app.execute("SET enable_seqscan = off").await;
    assert_eq!(app.number("SELECT max(id) FROM orders").await, 100_000);
    assert_eq!(app.number(&format!("{COUNT} WHERE at <@ box '(1,1),(9000,9000)'")).await, 18_000);
    assert_eq!(app.number("SELECT count(*) FROM untouched").await, 1);

    assert_eq!(cluster.connect("shop/fork").await.number(COUNT).await, 50_000);
    cluster.try_silt("compute stop shop/fork --kill").await;
    cluster.connect("shop/fork").await.execute("INSERT INTO untouched VALUES (2)").await;
    cluster.silt("compute stop shop/fork").await;
    assert_eq!(cluster.connect("shop/fork").await.number(COUNT).await, 0);
}

#[tokio::test]
async fn an_export_has_the_defaults_on_which_answers_depend() {
    const ANSWERS: &str = "SELECT to_tsvector('shoes')::text || current_setting('timezone')";
    let (cluster, mut plain) = (Cluster::start().await, Stock::new().unwrap());
    let expected = cluster.create_tenant("shop").await.value(ANSWERS).await;
    cluster.silt(&format!("tenant export shop/main --to {}", plain.data().display())).await;
    plain.start(&["fsync=off"]).unwrap();
    let url = format!("postgresql:///app?user=admin&host={}", plain.root().display());
    assert_eq!(Session::connect(&url).await.value(ANSWERS).await, expected);
}

#[tokio::test]
async fn a_source_with_eleven_replication_origins_is_imported() {
    let (cluster, (mut source, session)) = tokio::join!(Cluster::start(), primary(1));
    let slots =
        "SELECT min(name) FROM pg_settings WHERE name ~ '^max.*replication_(slots|origins)'";
    session.execute(&format!("ALTER SYSTEM SET {} = 20", session.value(slots).await)).await;
    source.stop().unwrap();
    let (mut source, session) = start(source).await;
    for call in ["create(n::text)", "advance(n::text, '0/1')"] {
        session
            .execute(&format!("SELECT pg_replication_origin_{call} FROM generate_series(1, 11) n"))
            .await;
    }
    session.execute(ORDERS).await;
    source.crash();
    cluster.silt(&import(&source)).await;
    assert_eq!(cluster.connect("shop/main").await.number(COUNT).await, 1000);
}

#[tokio::test]
async fn the_directory_of_a_crashed_container_is_imported() {
    let (cluster, (mut source, session)) = tokio::join!(Cluster::start(), primary(1));
    session.execute(ORDERS).await;
    source.crash();
    let stranger = Command::new("sleep").arg("600").kill_on_drop(true).spawn().unwrap();
    let lock = source.data().join("postmaster.pid");
    fs::write(&lock, format!("{}\n", stranger.id().unwrap())).unwrap();
    let outcome = cluster.try_silt(&import(&source)).await;
    fs::remove_file(lock).unwrap();
    outcome.success();
    assert_eq!(cluster.connect("shop/main").await.number(COUNT).await, 1000);
}

#[tokio::test]
async fn an_aggregate_without_arguments_is_imported() {
    let (cluster, (mut source, session)) = tokio::join!(Cluster::start(), primary(1));
    session
        .execute("CREATE AGGREGATE tally(*) (sfunc = int8inc, stype = int8, initcond = 0)")
        .await;
    source.stop().unwrap();
    cluster.silt(&import(&source)).await;
    assert_eq!(cluster.connect("shop/main").await.number("SELECT tally(*)").await, 1);
}

#[tokio::test]
async fn app_may_create_in_a_superusers_tablespace() {
    let (cluster, (mut source, session)) = tokio::join!(Cluster::start(), primary(1));
    session.execute("SET allow_in_place_tablespaces = on").await;
    session.execute("CREATE TABLESPACE fast LOCATION ''").await;
    source.stop().unwrap();
    cluster.silt(&import(&source)).await;
    let app = cluster.connect("shop/main").await;
    app.execute(&format!("SET default_tablespace = fast; {ORDERS}")).await;
    app.execute("SET ROLE postgres; CREATE TABLE more (); RESET ROLE").await;
    assert_eq!(app.number("SELECT count(*) FROM pg_tables WHERE tablespace = 'fast'").await, 2);
}

#[tokio::test]
async fn a_column_whose_locale_is_missing_is_refused() {
    const SCHEMA: &str = "
        CREATE COLLATION idle (locale = 'C.UTF-8'); CREATE COLLATION used (locale = 'C.UTF-8');
        CREATE TABLE people (name text COLLATE used);
        UPDATE pg_collation SET collcollate = 'xx_' || collname WHERE collname IN ('idle', 'used')";
    let (cluster, (mut source, session)) = tokio::join!(Cluster::start(), primary(1));
    session.execute(SCHEMA).await;
    source.stop().unwrap();
    let refusal = cluster.try_silt(&import(&source)).await.failure();
    assert!(refusal.contains("xx_used"), "{refusal}");

    let (mut source, session) = start(source).await;
    session.execute("DROP TABLE people").await;
    source.stop().unwrap();
    cluster.silt(&import(&source)).await;
}

#[tokio::test]
async fn an_import_keeps_the_progress_of_replication_origins() {
    let (cluster, (mut source, session)) = tokio::join!(Cluster::start(), primary(16));
    session.execute("SELECT pg_replication_origin_create('feed')").await;
    session.execute("SELECT pg_replication_origin_advance('feed', '1/5')").await;
    let others =
        "SELECT pg_replication_origin_create(n::text), pg_replication_origin_advance(n::text, '1/5')
        FROM generate_series";
    session.execute(&format!("{others}(2, 10) n")).await;
    source.stop().unwrap();
    cluster.silt(&import(&source)).await;
    let admin = cluster.connect("shop/main --admin").await;
    let progress = admin.rows("SELECT remote_lsn FROM pg_replication_origin_status").await;
    assert_eq!(progress, ["1/5"; 10], "their progress");
    admin.execute(&format!("{others}(11, 20) n")).await;

    // The new one has the same id.
    let anew =
        "SELECT pg_replication_origin_drop('feed'); SELECT pg_replication_origin_create('new')";
    admin.execute(anew).await;
    cluster.silt("compute stop shop/main").await;
    let admin = cluster.connect("shop/main --admin").await;
    assert_eq!(admin.value("SELECT pg_replication_origin_progress('new', false)").await, "");
}
