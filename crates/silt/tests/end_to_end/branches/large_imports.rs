//! Imports whose large relations go straight to the cluster, past the copy that Postgres recovers.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use silt_postgres::Stock;
use silt_testkit::{Cluster, Session, run};
use tokio::process::Command;

use super::import_export::{stock_with_shop, url};
use super::transfer_faults::relay;

const SETTINGS: &[&str] = &["fsync=off", "autovacuum=off"];

/// A table of about 1 MiB for each thousand rows.
fn table(name: &str, rows: u32) -> String {
    format!(
        "CREATE TABLE {name} AS SELECT n, repeat(md5(n::text), 31) AS text FROM generate_series(1, {rows}) n;
         CREATE UNIQUE INDEX ON {name} (n);"
    )
}

async fn digest(session: &Session, table: &str) -> String {
    let sql = format!("SELECT count(*), sum(hashtext(n || text)) FROM {table}");
    session.value(&sql).await
}

fn bytes_on_disk(path: &Path) -> u64 {
    let below = std::fs::read_dir(path).into_iter().flatten().flatten();
    let own = path.symlink_metadata().map_or(0, |metadata| metadata.blocks() * 512);
    own + below.map(|entry| bytes_on_disk(&entry.path())).sum::<u64>()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_busy_server_is_imported_in_little_room_and_a_second_attempt_resumes() {
    const ROWS: u32 = 200_000;
    let (cluster, (source, shop)) = tokio::join!(Cluster::start_embedded(), stock_with_shop());
    shop.execute(&format!("SET default_tablespace = outside; {}", table("still", ROWS))).await;
    shop.execute(&format!("RESET default_tablespace; {}", table("busy", 20_000))).await;
    shop.execute("VACUUM FREEZE").await;
    let work = Stock::new().unwrap();
    let from = url(&source, "postgres", "my%20shop");
    let line = format!("tenant import shop --from {from} --work-dir {}", work.data().display());

    // The first attempt is killed at its ninth part. One of the others is cut off and sent again.
    let parts = Arc::new(AtomicU64::new(0));
    let counted = parts.clone();
    let hook = move || {
        let number = counted.fetch_add(1, SeqCst);
        async move { if number > 8 { std::future::pending().await } else { number != 2 } }
    };
    let mut first = cluster.command(&line);
    first.env("SILT_URL", relay(&cluster, "/parts/", hook).await);
    let mut first = first.env("SILT_TOKEN", cluster.secret("operator.token")).spawn().unwrap();
    silt_testkit::until("parts have been sent", async || parts.load(SeqCst) > 9).await;
    silt_testkit::send_signal(first.id().unwrap(), silt_testkit::Signal::TERM);
    assert!(!first.wait().await.unwrap().success());

    // Each transaction keeps the sum of `n`, and the text of each row is that of one number.
    let write = async {
        for round in 1.. {
            let (one, other) = (round * 37 % 10_000 + 1, round * 91 % 10_000 + 10_001);
            let change = format!(
                "UPDATE busy SET text = repeat(md5(n::text), 30) WHERE n IN ({one}, {other})"
            );
            shop.execute(&change).await;
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let mut most = 0;
    let watch = async {
        loop {
            most = most.max(bytes_on_disk(&work.data()));
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let second = tokio::select! {
        outcome = cluster.try_silt(&line) => outcome,
        _ = async { tokio::join!(write, watch) } => unreachable!(),
    };
    let report = second.stderr.lines().find(|line| line.ends_with("parts had arrived before"));
    let reused: u32 = report.and_then(|it| it.split(' ').next()?.parse().ok()).unwrap_or(0);
    assert!(reused >= 4, "{second:?}");
    second.success();
    assert!(most < u64::from(ROWS) * 1000 / 2, "the copy took {most} bytes");

    let app = cluster.connect("shop/main").await;
    assert_eq!(digest(&app, "still").await, digest(&shop, "still").await);
    let whole = "SELECT count(*) FROM busy WHERE starts_with(text, repeat(md5(n::text), 30))";
    assert_eq!(app.number(whole).await, 20_000);
    app.execute("UPDATE busy SET n = -n").await;
    cluster.amcheck("shop/main").await;
    cluster.silt("scrub").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_finds_all_that_it_reads_of_large_relations() {
    let mut source = Stock::new().unwrap();
    let mut initdb = Command::from(source.command("initdb"));
    let (cluster, made) =
        tokio::join!(Cluster::start(), run(initdb.args(["-N", "-U", "postgres"])));
    made.success();
    // Without whole pages in the WAL, recovery reads every page that it changes.
    source.start(&[SETTINGS, &["full_page_writes=off", "wal_keep_size=1GB"]].concat()).unwrap();
    let connect =
        async |source: &Stock, name| Session::connect(&url(source, "postgres", name)).await;
    let shop = connect(&source, "postgres").await;
    shop.execute("CREATE DATABASE model").await;
    connect(&source, "model").await.execute(&table("copied", 10_000)).await;
    let tables = ["changed", "shortened", "emptied", "dropped"];
    shop.execute(&tables.map(|name| table(name, 20_000)).concat()).await;
    // Catalogs that are large, in files with numbers like any table's.
    let columns = Vec::from_iter((0..1500).map(|number| format!("c{number} int"))).join(",");
    for number in 0..45 {
        shop.execute(&format!("CREATE TABLE wide{number} ({columns})")).await;
    }
    shop.execute("VACUUM FULL pg_attribute").await;
    shop.execute("CHECKPOINT").await;
    // These files are put back after the crash, as a backup would have them that began now.
    let mut early = vec![source.data().join("global/pg_control")];
    for name in tables {
        let path = shop.value(&format!("SELECT pg_relation_filepath('{name}')")).await;
        early.push(source.data().join(path));
    }
    let early = Vec::from_iter(early.into_iter().map(|it| (std::fs::read(&it).unwrap(), it)));
    for step in [
        "CREATE DATABASE twin TEMPLATE model STRATEGY FILE_COPY",
        "UPDATE changed SET text = 'new' WHERE n % 1000 = 0",
        "VACUUM changed",
        "DELETE FROM shortened WHERE n > 16000",
        "VACUUM shortened",
        "INSERT INTO shortened SELECT n, 'again' FROM generate_series(16001, 30000) n",
        "TRUNCATE emptied",
        "DROP TABLE dropped",
    ] {
        shop.execute(step).await;
    }
    let mut expected = Vec::new();
    for name in &tables[..3] {
        expected.push(digest(&shop, name).await);
    }
    let copied = digest(&connect(&source, "twin").await, "copied").await;
    source.crash();
    for (bytes, path) in early {
        std::fs::write(&path, bytes).unwrap();
        source.binaries().account().take(&path).unwrap();
    }

    let from = source.data().display().to_string();
    let line = format!("tenant import shop --database postgres --from {from}");
    let mut misread = cluster.command(&line);
    let misread = run(misread.env("SILT_PLANTED_BUG", "import-reads-too-little-wal")).await;
    // Only a build with debug assertions has planted bugs.
    if cfg!(debug_assertions) {
        assert!(misread.failure().contains("Postgres replayed the WAL up to"));
        cluster.silt(&line).await;
    }
    let app = cluster.connect("shop/main").await;
    for (name, expected) in tables.iter().zip(expected) {
        assert_eq!(digest(&app, name).await, expected, "{name}");
    }
    app.execute("ALTER TABLE wide44 ADD last int").await;
    let twin = cluster.url("shop/main --admin").await.replacen("/postgres", "/twin", 1);
    assert_eq!(digest(&Session::connect(&twin).await, "copied").await, copied);
    cluster.amcheck("shop/main").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wrong_checksum_in_a_large_relation_is_found() {
    let (cluster, (mut source, shop)) = tokio::join!(Cluster::start(), stock_with_shop());
    shop.execute(&table("large", 10_000)).await;
    let path = source.data().join(shop.value("SELECT pg_relation_filepath('large')").await);
    source.stop().unwrap();
    let mut pages = std::fs::read(&path).unwrap();
    pages[500 * 8192 + 8000] ^= 1;
    std::fs::write(&path, pages).unwrap();
    let refusal = async |from: String| {
        let refusal =
            cluster.try_silt(&format!("tenant import shop --from {from}")).await.failure();
        assert!(refusal.contains("checksum verification failed"), "{refusal}");
    };
    refusal(source.data().display().to_string()).await;
    source.start(SETTINGS).unwrap();
    refusal(url(&source, "postgres", "postgres")).await;
}
