//! Databases come in from plain Postgres, and go out to it.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use futures::{StreamExt, stream};
use silt_api::{ImageFrame, ImportTenant};
use silt_base::{Error, Key};
use silt_postgres::Stock;
use silt_testkit::{
    Cluster, Session, Signal, files_under, postgres_program, run, send_signal, until,
};
use tokio::process::Command;

/// Owned partly by the superuser and partly by another role, with a table in another tablespace.
const SHOP: &str = "
    CREATE EXTENSION pgcrypto;
    CREATE TYPE mood AS ENUM ('calm', 'cross');
    CREATE TABLE orders (id serial PRIMARY KEY, mood mood, note text) TABLESPACE outside;
    INSERT INTO orders (mood, note) SELECT 'calm', md5(n::text) FROM generate_series(1, 50000) n;
    CREATE TABLE events (id int GENERATED ALWAYS AS IDENTITY, day int) PARTITION BY LIST (day);
    CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1);
    CREATE VIEW totals AS SELECT count(*) FROM orders;
    CREATE FUNCTION whoami() RETURNS name STABLE SECURITY DEFINER RETURN current_user;
    CREATE DOMAIN positive AS int CHECK (VALUE > 0);
    CREATE STATISTICS moods ON id, mood FROM orders;
    SELECT lo_from_bytea(0, 'large');
    CREATE ROLE clerk;
    GRANT pg_read_server_files TO clerk;
    CREATE SCHEMA books AUTHORIZATION clerk CREATE TABLE ledger (amount int);
    GRANT SELECT ON orders TO clerk;";
const DIGEST: &str = "SELECT count(*), md5(string_agg(orders::text, '' ORDER BY id)) FROM orders";
const SETTINGS: &[&str] = &["fsync=off", "max_prepared_transactions=5"];

/// A running server, unlike Silt's own in all that `initdb` can choose.
async fn stock_with_shop() -> (Stock, Session) {
    let mut stock = Stock::new().unwrap();
    let mut initdb = Command::from(stock.command("initdb"));
    let options = "-N -U postgres --data-checksums --wal-segsize=1 -E LATIN1 --locale=C";
    run(initdb.args(options.split(' '))).await.success();
    let outside = stock.root().join("outside");
    fs::create_dir(&outside).unwrap();
    stock.start(SETTINGS).unwrap();
    let maintenance = Session::connect(&url(&stock, "postgres", "postgres")).await;
    maintenance
        .execute(&format!("CREATE TABLESPACE outside LOCATION '{}'", outside.display()))
        .await;
    maintenance.execute("CREATE DATABASE \"my shop\"").await;
    let shop = Session::connect(&url(&stock, "postgres", "my%20shop")).await;
    shop.execute(SHOP).await;
    (stock, shop)
}

fn url(stock: &Stock, user: &str, database: &str) -> String {
    format!("postgresql:///{database}?user={user}&host={}", stock.root().display())
}

fn checksums_of_files(stock: &Stock) -> BTreeMap<PathBuf, u32> {
    let with_checksum =
        |path: PathBuf| (path.clone(), silt_base::checksum(&fs::read(path).unwrap()));
    files_under(stock.root()).into_iter().map(with_checksum).collect()
}

async fn dump(url: &str) -> String {
    let text = run(postgres_program("pg_dump").arg(url)).await.success();
    // These lines hold a random key.
    text.lines().filter(|line| !line.contains("restrict ")).collect::<Vec<_>>().join("\n")
}

fn images(cluster: &Cluster) -> usize {
    let paths = files_under(&cluster.dir().join("objects"));
    paths.iter().filter(|path| path.to_string_lossy().contains("/images/")).count()
}

#[tokio::test]
async fn a_running_server_is_imported_used_and_exported_again() {
    let (cluster, (source, shop)) = tokio::join!(Cluster::start(), stock_with_shop());
    let from = url(&source, "postgres", "postgres");
    let imported = cluster.try_silt(&format!("tenant import shop --shards 2 --from {from}")).await;
    assert!(
        imported.stderr.contains("Copying") && imported.stderr.contains("(100%)"),
        "{imported:?}"
    );
    assert!(imported.success().contains("my shop"));
    let original = dump(&url(&source, "postgres", "my%20shop")).await;
    assert_eq!(dump(&cluster.url("shop/main --admin").await).await, original);
    assert_eq!(shop.value("SELECT rolname FROM pg_roles WHERE oid = 10").await, "postgres");

    // The ordinary URL can migrate everything, and is no way to a superuser.
    let app = cluster.connect("shop/main").await;
    let (before, then) = (app.value(DIGEST).await, cluster.lsn("shop/main").await);
    app.execute(
        "ALTER TABLE orders ADD paid bool; ALTER TYPE mood ADD VALUE 'glad'; DROP TABLE events;
         ALTER TABLE books.ledger ADD day date; INSERT INTO orders DEFAULT VALUES;
         CREATE TABLE fresh AS SELECT 1; DROP DOMAIN positive",
    )
    .await;
    assert_eq!(app.value("SELECT rolsuper FROM pg_roles WHERE rolname = whoami()").await, "f");
    for attack in [
        "GRANT silt_admin TO app",
        "COPY fresh FROM '/etc/passwd'",
        "GRANT pg_read_server_files TO app",
    ] {
        let refusal = app.try_rows(attack).await.unwrap_err();
        assert!(refusal.contains("superuser") || refusal.contains("Only roles with"), "{refusal}");
    }
    cluster.amcheck("shop/main").await;

    for (at, expected) in
        [(format!("--at {then}"), before), (String::new(), app.value(DIGEST).await)]
    {
        let mut plain = Stock::new().unwrap();
        let export = format!("tenant export shop/main {at} --to {}", plain.data().display());
        cluster.silt(&export).await;
        assert!(cluster.try_silt(&export).await.failure().contains("not empty"));
        plain.start(SETTINGS).unwrap();
        let url = url(&plain, "silt_admin", "my%20shop");
        assert_eq!(Session::connect(&url).await.value(DIGEST).await, expected);
        let checks = ["--install-missing", "--heapallindexed", &url];
        run(postgres_program("pg_amcheck").args(checks)).await.success();
    }
}

#[tokio::test]
async fn a_crashed_directory_is_recovered_and_left_untouched() {
    let (cluster, (mut source, shop)) = tokio::join!(Cluster::start(), stock_with_shop());
    let expected = shop.value(DIGEST).await;
    shop.execute("CHECKPOINT").await;
    shop.execute("INSERT INTO books.ledger VALUES (1)").await;
    // A superuser's table could not be given away while it is locked.
    shop.execute("ALTER TABLE events OWNER TO clerk; ALTER TABLE events_1 OWNER TO clerk").await;
    shop.execute("BEGIN; INSERT INTO events (day) VALUES (1); PREPARE TRANSACTION 'open'").await;
    let import = format!("tenant import shop --from {}", source.data().display());
    assert!(cluster.try_silt(&import).await.failure().contains("is running"));

    source.crash();
    let files = checksums_of_files(&source);
    cluster.silt(&import).await;
    assert!(checksums_of_files(&source) == files);
    assert!(cluster.try_silt(&import).await.failure().contains("already a tenant"));

    let app = cluster.connect("shop/main").await;
    assert_eq!(app.value(DIGEST).await, expected);
    assert_eq!(app.number("SELECT count(*) FROM books.ledger").await, 1);
    assert_eq!(app.number("SELECT count(*) FROM events").await, 0);
    cluster.connect("shop/main --admin").await.execute("COMMIT PREPARED 'open'").await;
    assert_eq!(app.number("SELECT count(*) FROM events").await, 1);

    // An export is itself a source.
    let exported = Stock::new().unwrap();
    cluster.silt(&format!("tenant export shop/main --to {}", exported.data().display())).await;
    cluster.silt(&format!("tenant import twin --from {}", exported.data().display())).await;
    let stored = cluster.json("tenant show twin").await["storage"]["bytes"].as_u64();
    assert!(stored > Some(1 << 20), "an import counts as {stored:?} bytes");
    let [shop, twin] = ["shop/main --admin", "twin/main --admin"].map(|branch| cluster.url(branch));
    assert_eq!(dump(&twin.await).await, dump(&shop.await).await);
}

#[tokio::test]
async fn of_two_exports_to_one_directory_only_one_writes() {
    let (cluster, plain) = (Cluster::start().await, Stock::new().unwrap());
    cluster.silt("tenant create shop").await;
    let export = format!("tenant export shop/main --to {}", plain.data().display());
    std::fs::create_dir_all(plain.data()).unwrap();
    // As an export that has yet to get its first file.
    let other = std::fs::File::open(plain.data()).unwrap();
    other.lock().unwrap();
    assert!(cluster.try_silt(&export).await.failure().contains("another export is writing"));
    other.unlock().unwrap();
    cluster.silt(&export).await;
}

#[tokio::test]
async fn recovery_of_a_new_tablespace_stays_out_of_the_source() {
    let (cluster, (mut source, shop)) = tokio::join!(Cluster::start(), stock_with_shop());
    shop.execute("CHECKPOINT").await;
    let [kept, dropped] = ["kept", "dropped"].map(|name| source.root().join(name));
    for (name, location) in [("dropped", &dropped), ("kept", &kept)] {
        fs::create_dir(location).unwrap();
        source.binaries().account().take(location).unwrap();
        shop.execute(&format!("CREATE TABLESPACE {name} LOCATION '{}'", location.display())).await;
    }
    shop.execute("DROP TABLESPACE dropped").await;
    fs::remove_dir(dropped).unwrap();
    shop.execute("CREATE TABLE late TABLESPACE kept AS SELECT generate_series(1, 1000) n").await;
    source.crash();

    let files = checksums_of_files(&source);
    cluster.silt(&format!("tenant import shop --from {}", source.data().display())).await;
    assert!(checksums_of_files(&source) == files);
    let app = cluster.connect("shop/main").await;
    assert_eq!(app.number("SELECT sum(n) FROM late").await, 500_500);
}

#[tokio::test]
async fn what_cannot_be_imported_is_named() {
    let (cluster, (mut source, shop)) = tokio::join!(Cluster::start(), stock_with_shop());
    let data = source.data();
    let refusal = async |options: &str| {
        let import = format!("tenant import shop --from {} {options}", data.display());
        cluster.try_silt(&import).await.failure()
    };
    let table = source.data().join(shop.value("SELECT pg_relation_filepath('orders')").await);
    source.stop().unwrap();
    assert!(refusal("--database nowhere").await.contains("no database \"nowhere\""));

    source.start(SETTINGS).unwrap();
    let shop = Session::connect(&url(&source, "postgres", "my%20shop")).await;
    shop.execute("UPDATE pg_extension SET extname = 'exotic' WHERE extname = 'pgcrypto'").await;
    source.stop().unwrap();
    assert!(refusal("").await.contains("not installed here: exotic"));

    source.start(SETTINGS).unwrap();
    let shop = Session::connect(&url(&source, "postgres", "my%20shop")).await;
    shop.execute("UPDATE pg_extension SET extname = 'pgcrypto' WHERE extname = 'exotic'").await;
    let index = data.join(shop.value("SELECT pg_relation_filepath('orders_pkey')").await);
    source.stop().unwrap();
    // The one is small, and so is copied. The other is checked as it is uploaded.
    for file in [index, table] {
        let intact = fs::read(&file).unwrap();
        let mut pages = intact.clone();
        pages[8000] ^= 1;
        fs::write(&file, pages).unwrap();
        assert!(refusal("").await.contains("checksum verification failed"));
        fs::write(&file, intact).unwrap();
    }

    fs::write(source.data().join("PG_VERSION"), "14\n").unwrap();
    assert!(refusal("").await.contains("PostgreSQL 14"));
    assert!(cluster.api().await.all_tenants("").await.unwrap().is_empty());
}

#[tokio::test]
async fn an_interrupted_import_leaves_nothing() {
    let (cluster, (source, _shop)) = tokio::join!(Cluster::start(), stock_with_shop());
    // Each controller may store an empty image, and all but one delete theirs before they answer this.
    let urls = cluster.api_urls().await;
    for (number, url) in urls.split(',').enumerate() {
        let mut create = cluster.command(&format!("tenant create other-{number}"));
        create.env("SILT_URL", url).env("SILT_TOKEN", cluster.secret("operator.token"));
        run(&mut create).await.success();
    }
    let (api, images_before) = (cluster.api().await, images(&cluster));

    // An upload that breaks off once some of its layers are stored.
    let page = |block| {
        let (key, mut frame) = (Key { block, ..Key::MIN }, Vec::new());
        let mut noise = vec![0; 8192];
        rand::fill(&mut noise[..]);
        ImageFrame::Entry(key, noise.into()).encode(&mut frame);
        Ok(frame)
    };
    let (cut, is_cut) = tokio::sync::oneshot::channel::<()>();
    let body = stream::iter(0..).map(page).take_until(is_cut);
    let body = body.chain(stream::iter([Err(Error::unavailable("the line is down"))]));
    let request = ImportTenant { name: "shop".into(), shards: None };
    let id = api.begin_import(&request).await.unwrap().id;
    let cut_when_stored = async {
        until("a layer is stored", async || images(&cluster) > images_before).await;
        drop(cut);
    };
    let mut body = Some(body);
    tokio::join!(
        api.import_part(id, silt_api::ImportPart::Piece(0), || body.take().unwrap()),
        cut_when_stored
    )
    .0
    .unwrap_err();
    until("its layers are deleted", async || images(&cluster) == images_before).await;

    // A command that is told to stop while the source keeps it waiting.
    let work = Stock::new().unwrap();
    let postmaster = fs::read_to_string(source.data().join("postmaster.pid")).unwrap();
    let postmaster = postmaster.lines().next().unwrap().parse().unwrap();
    send_signal(postmaster, Signal::STOP);
    let line = format!(
        "tenant import shop --from {} --work-dir {}",
        url(&source, "postgres", "postgres"),
        work.data().display()
    );
    let mut import = cluster.command(&line).stderr(Stdio::null()).spawn().unwrap();
    let entries = |path: &Path| {
        fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()).collect::<Vec<_>>()
    };
    let threads = PathBuf::from(format!("/proc/{}/task", import.id().unwrap()));
    until("it has started a client", async || {
        let children = |thread: &PathBuf| fs::read(thread.join("children")).unwrap_or_default();
        entries(&threads).iter().any(|thread| !children(thread).is_empty())
    })
    .await;
    fs::write(entries(&work.data())[0].join("part of a copy"), "").unwrap();
    send_signal(import.id().unwrap(), Signal::TERM);
    assert_eq!(import.wait().await.unwrap().code(), Some(1));
    send_signal(postmaster, Signal::CONT);
    assert_eq!(entries(&work.data()), [""; 0].map(PathBuf::from));

    assert_eq!(api.all_tenants("").await.unwrap().len(), urls.split(',').count());
    cluster.silt(&line).await;
    cluster.silt("tenant delete shop --purge").await;
    until("the image goes with its tenant", async || images(&cluster) == images_before).await;
}

#[tokio::test]
async fn an_export_keeps_its_position_from_cleanup_until_it_ends() {
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop --history 1s").await;
    let (api, app) = (cluster.api().await, cluster.connect("shop/main").await);
    // Far more than the sockets between here and the controller hold.
    app.execute("CREATE TABLE t AS SELECT n, repeat('x', 1000) FROM generate_series(1, 60000) n")
        .await;
    let (position, mut download) = api.export("shop", "main", None).await.unwrap();
    app.execute("DROP TABLE t").await;
    cluster.silt("compute stop shop/main").await;
    let clean = async || api.cleanup("shop", "main").await.unwrap();
    until("cleanup has passed the export", async || clean().await.horizon > position).await;
    assert_eq!(clean().await.points, 1);

    let mut archive = Vec::new();
    while let Some(chunk) = download.next().await.unwrap() {
        archive.extend_from_slice(&chunk);
    }
    let mut plain = Stock::new().unwrap();
    tar::Archive::new(&archive[..]).unpack(plain.data()).unwrap();
    plain.start(SETTINGS).unwrap();
    let exported = Session::connect(&url(&plain, "admin", "app")).await;
    assert_eq!(exported.number("SELECT count(*) FROM t").await, 60_000);
    until("the position is released", async || clean().await.points == 0).await;
}
