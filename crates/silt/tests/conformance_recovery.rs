//! A branch at any position equals stock Postgres recovered to that position from the same log.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use silt_base::Lsn;
use silt_log_client::Acceptors;
use silt_postgres::Fork;
use silt_postgres::directory::{RelationPath, lay_wal_over};
use silt_postgres::page::PAGE_BYTES;
use silt_testkit::{Cluster, Credentials, postgres_program, run};
use tempfile::TempDir;
use tokio::process::Command;

const POSITIONS: usize = 12;

const SCHEMA: &str = "
    create table items (id int primary key, tags int[], place point, span int4range, note text);
    create index on items using gin (tags);
    create index on items using gist (span);
    create index on items using spgist (place);
    create index on items using hash (note);
    create index on items using brin (id);
    create table events (id bigserial primary key, item int references items on delete cascade);
    insert into items select n, array[n % 50], point(n, n), int4range(n, n + 9), md5(n::text)
        from generate_series(1, 5000) n";

const TRANSACTION: &str = r"
    \set id random_zipfian(1, 6000, 1.1)
    \set choice random(1, 100)
    begin;
    insert into items values (:id, array[:choice], point(:choice, :id), int4range(:id, :id + 5), 'new')
        on conflict (id) do update set tags = array[:choice, :id];
    savepoint halfway;
    insert into events (item) values (:id);
    update items set note = repeat(md5(:choice::text), :choice * :choice) where id = :id;
    \if :choice < 15
        rollback to halfway;
    \elif :choice < 25
        delete from items where id = :id;
    \endif
    \if :choice > 90
        rollback;
    \else
        commit;
    \endif
    select count(*) from (select from items where id < 20 for key share skip locked) locked;
";

#[tokio::test(flavor = "multi_thread")]
async fn branches_at_random_positions_equal_stock_recovery() {
    // Acceptors keep the whole log, while page servers flush and merge many layers.
    let builder = Cluster::builder().setting("SILT_LOG_UPLOAD_AGE", "1h");
    let builder = builder.setting("SILT_LOG_UPLOAD_SIZE", "1GiB");
    let cluster = builder.setting("SILT_UNFLUSHED_MEMORY", "8MiB").start().await;
    cluster.silt("tenant create shop --shards 3").await;
    let start = cluster.lsn("shop/main").await;
    work(&cluster).await;
    let end = cluster.lsn("shop/main").await;
    let log = read_log(&cluster, start, end).await;

    let positions = (1..POSITIONS).map(|_| Lsn(rand::random_range(start.0..end.0))).chain([end]);
    for (number, inside) in positions.enumerate() {
        let branch = cluster.json(&format!("branch create shop/at-{number} --at {inside}")).await;
        let ours = export(&cluster, &format!("shop/at-{number}")).await;
        // Stock Postgres finds the last whole record for itself.
        let theirs = export(&cluster, &format!("shop/main --at {start}")).await;
        prepare_recovery(theirs.path(), start, &cut(&log, inside.since(start) as usize));

        let (ours, theirs) = tokio::join!(relations_of(ours.path()), relations_of(theirs.path()));
        assert!(ours.keys().eq(theirs.keys()), "the files differ at {inside}");
        for (path, bytes) in &ours {
            let how = || first_difference(bytes, &theirs[path]);
            assert!(*bytes == theirs[path], "{path} differs at {inside}: {}", how());
        }
        let pages = ours.values().map(Vec::len).sum::<usize>() / PAGE_BYTES;
        println!("{pages} pages are equal at {}", branch["forked_at"]);
    }
}

/// The first page that differs: its header, its last bytes, which tell its kind, and the changes.
fn first_difference(ours: &[u8], theirs: &[u8]) -> String {
    let mut pages = ours.chunks(PAGE_BYTES).zip(theirs.chunks(PAGE_BYTES)).enumerate();
    let Some((block, (ours, theirs))) = pages.find(|(_, (ours, theirs))| ours != theirs) else {
        return format!("we have {} bytes, and stock has {}", ours.len(), theirs.len());
    };
    let changes = (0..PAGE_BYTES).map(|at| (at, ours[at], theirs[at])).filter(|it| it.1 != it.2);
    let changes: Vec<_> = changes.take(32).collect();
    let (header, last) = (&theirs[..24], &theirs[PAGE_BYTES - 16..]);
    format!("block {block}, {header:02x?} .. {last:02x?}; (offset, ours, stock's): {changes:?}")
}

/// Concurrent transactions, with upkeep and a killed compute between the rounds.
async fn work(cluster: &Cluster) {
    cluster.connect("shop/main").await.execute(SCHEMA).await;
    let (url, script) = (cluster.url("shop/main").await, cluster.dir().join("transaction.sql"));
    fs::write(&script, TRANSACTION).unwrap();
    for upkeep in
        ["vacuum", "reindex table items", "cluster items using items_pkey", "vacuum freeze"]
    {
        let mut pgbench = postgres_program("pgbench");
        pgbench.args(["-n", "-c", "6", "-t", "300", "--max-tries", "100", "-f"]).arg(&script);
        run(pgbench.arg(&url)).await.success();
        cluster.connect("shop/main --admin").await.execute(upkeep).await;
        cluster.silt("compute stop shop/main --kill").await;
    }
}

async fn read_log(cluster: &Cluster, start: Lsn, end: Lsn) -> Vec<u8> {
    let Credentials { dialer, lineage, .. } = Credentials::of_controller(cluster, "shop").await;
    let objects = silt_objects::open(cluster.dir().join("objects").to_str().unwrap()).unwrap();
    let log = Acceptors::new(&dialer).log(lineage.tenant, &lineage.timeline);
    let (mut reader, mut bytes) = (log.reader(start, objects), Vec::new());
    while reader.position() < end {
        bytes.extend(reader.read(end).await.unwrap());
    }
    bytes
}

async fn export(cluster: &Cluster, branch: &str) -> TempDir {
    let root = TempDir::new().unwrap();
    cluster.silt(&format!("tenant export {branch} --to {}/data", root.path().display())).await;
    root
}

/// The log without any record that ends, padding included, beyond `length`. Merely cutting it there
/// would leave whole a record that lacks only padding or zeros, so the next word is spoiled too.
fn cut(log: &[u8], length: usize) -> Vec<u8> {
    const ALIGNMENT: usize = 8;
    let (kept, rest) = log.split_at(length - length % ALIGNMENT);
    kept.iter().copied().chain(rest.iter().take(ALIGNMENT).map(|byte| !byte)).collect()
}

/// Lays `log` over the directory's own from `start` on, and asks for all of it to be replayed.
fn prepare_recovery(root: &Path, start: Lsn, log: &[u8]) {
    lay_wal_over(&root.join("data"), start, log).unwrap();
    fs::write(root.join("data/recovery.signal"), "").unwrap();
}

/// Starts and stops Postgres there, and returns every relation file but the free-space maps.
async fn relations_of(root: &Path) -> BTreeMap<String, Vec<u8>> {
    let (binaries, data) = (silt_testkit::postgres_binaries(), root.join("data"));
    binaries.account().take(root).unwrap();
    let mut postgres = Command::from(binaries.command("postgres"));
    postgres.args([
        "--single",
        "--fsync=off",
        "--restore_command=false",
        "--hot_standby=off",
        "-D",
    ]);
    run(postgres.arg(&data).arg("app")).await.success();

    let files =
        run(Command::new("find").args(["base", "global"]).current_dir(&data)).await.success();
    let is_compared =
        |path: &&str| RelationPath::parse(path).is_some_and(|it| it.fork != Fork::FreeSpace);
    let sets_obsolete_flag = binaries.minor_version().unwrap() < 20;
    let read = |path: &str| {
        let file = without_free_space(fs::read(data.join(path)).unwrap());
        (path.to_owned(), if sets_obsolete_flag { without_obsolete_flag(file) } else { file })
    };
    files.lines().filter(is_compared).map(read).collect()
}

/// Clears what lies between each page's line pointers and its rows.
fn without_free_space(mut file: Vec<u8>) -> Vec<u8> {
    const HEADER_BYTES: usize = 24;
    for page in file.chunks_mut(PAGE_BYTES) {
        let [lower, upper] = [12, 14].map(|at| u16::from_le_bytes([page[at], page[at + 1]]).into());
        // A visibility map keeps its bits there.
        if (lower, upper) != (HEADER_BYTES, PAGE_BYTES) {
            page[lower..upper].fill(0);
        }
    }
    file
}

/// Releases before 15.20 flag the GiST pages that have lost a tuple, and never read the flag. Silt
/// does not set it.
fn without_obsolete_flag(mut file: Vec<u8>) -> Vec<u8> {
    const GIST_PAGE: u16 = 0xFF81;
    const TUPLES_DELETED: u8 = 1 << 2;
    for page in file.chunks_mut(PAGE_BYTES) {
        if page.ends_with(&GIST_PAGE.to_le_bytes()) {
            page[PAGE_BYTES - 4] &= !TUPLES_DELETED;
        }
    }
    file
}
