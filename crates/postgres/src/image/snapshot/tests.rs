//! A running server whose large files are stashed must give what a whole copy gives.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use silt_base::{Key, KeyRange, planted};

use super::*;
use crate::image::staging::run;
use crate::image::{CopyOptions, IMPORTED_ADMIN_ROLE, ImagePart, PreparedCopy, Source};
use crate::page::header;
use crate::{Fork, Stock};

/// Each table has about 3 MB, and is named for what happens to it during the backup.
const TABLES: [&str; 7] =
    ["idle", "updated", "vacuumed", "shortened", "dropped", "emptied", "indexed"];
const DURING_BACKUP: [&str; 11] = [
    "UPDATE updated SET n = -n WHERE n % 1000 = 0",
    "VACUUM vacuumed",
    "DELETE FROM shortened WHERE n > 1000",
    "VACUUM shortened",
    "INSERT INTO shortened SELECT n, 'again' FROM generate_series(1, 3000) n",
    "DROP TABLE dropped",
    "TRUNCATE emptied",
    "INSERT INTO indexed SELECT n, 'more' FROM generate_series(1, 300) n",
    "CREATE TABLE added AS TABLE idle",
    "CREATE DATABASE twin TEMPLATE model STRATEGY file_copy",
    "VACUUM FULL pg_proc",
];

type Pages = BTreeMap<Key, Bytes>;

/// The backup waits while `on_put` runs.
struct Memory<'a> {
    batches: Mutex<HashMap<u32, Pages>>,
    pages_read: AtomicUsize,
    on_put: Box<dyn Fn(Key) + Sync + 'a>,
}

impl<'a> Memory<'a> {
    fn new(on_put: impl Fn(Key) + Sync + 'a) -> Self {
        Self { batches: Mutex::default(), pages_read: 0.into(), on_put: Box::new(on_put) }
    }

    fn read(&self, batch: u32, keys: KeyRange) -> Vec<(Key, Bytes)> {
        let batches = self.batches.lock().unwrap();
        batches[&batch].range(keys).map(|(key, page)| (*key, page.clone())).collect()
    }
}

impl Stash for Memory<'_> {
    fn width(&self) -> usize {
        1
    }

    fn put(&self, batch: u32, first: Key, pages: Bytes) -> Result<()> {
        (self.on_put)(first);
        let keys = (first.block..).map(|block| Key { block, ..first });
        let pages = keys.zip(pages.chunks(PAGE_BYTES).map(|page| pages.slice_ref(page)));
        assert!(self.batches.lock().unwrap().insert(batch, pages.collect()).is_none());
        Ok(())
    }

    fn get(&self, batch: u32, ranges: Vec<KeyRange>) -> Result<Vec<(Key, Bytes)>> {
        let pages = Vec::from_iter(ranges.into_iter().flat_map(|keys| self.read(batch, keys)));
        self.pages_read.fetch_add(pages.len(), SeqCst);
        Ok(pages)
    }
}

fn sql(source: &Stock, database: &str, statement: &str) -> String {
    let mut psql = source.command("psql");
    run(psql.args(["-XAtq", "-Upostgres", "-d", database, "-c", statement])).unwrap().trim().into()
}

fn start(has_checksums: bool) -> Stock {
    let mut source = Stock::new().unwrap();
    let mut initdb = source.command("initdb");
    match has_checksums {
        true => initdb.arg("--data-checksums"),
        false => initdb.args(source.binaries().without_checksums()),
    };
    run(initdb.args(["-N", "-Upostgres", "--wal-segsize=1"])).unwrap();
    source.start(&["fsync=off", "autovacuum=off"]).unwrap();
    source
}

fn fill(source: &Stock, database: &str, table: &str) {
    let rows = "SELECT n, repeat('x', 100) note FROM generate_series(1, 22000) n";
    sql(source, database, &format!("CREATE TABLE {table} AS {rows}"));
}

fn url_of(source: &Stock) -> String {
    format!("postgresql:///postgres?user=postgres&host={}", source.root().display())
}

/// The image's values, and how many of them this machine did not hold.
fn import(source: &Stock, stash: &Memory) -> Result<(Pages, usize)> {
    let (from, work) = (Source::Server(url_of(source)), Stock::new().unwrap());
    let (options, role) = (CopyOptions::default(), IMPORTED_ADMIN_ROLE);
    let made = PreparedCopy::make(&from, &options, role, &work.data(), Some(stash), &mut |_, _| ());
    let image = made?.0.reopen(&from, &options)?;
    let (mut pages, mut stashed) = (Pages::new(), 0);
    for mut piece in image.pieces() {
        while let Some(part) = piece.next_part()? {
            match part {
                ImagePart::Value(key, value) => drop(pages.insert(key, value)),
                ImagePart::Stashed(batch, keys) => {
                    pages.extend(stash.read(batch, keys).into_iter().inspect(|_| stashed += 1));
                }
            }
        }
    }
    Ok((pages, stashed))
}

/// What is the same in every copy of a main fork's page. Hint bits are not, since they are not logged.
fn sum_up(pages: &Pages) -> BTreeMap<Key, (u16, u16, u16)> {
    let is_main = |key: &Key| key.kind == Key::STRIPED && key.part == Fork::Main as u8;
    let of_page = |page: &Bytes| {
        let [lower, upper, flags] =
            [header::LOWER, header::UPPER, header::FLAGS].map(|it| it.read(page).unwrap());
        (lower, upper, flags & header::ALL_VISIBLE)
    };
    pages.iter().filter(|(key, _)| is_main(key)).map(|(key, page)| (*key, of_page(page))).collect()
}

/// The pages of the source's own files, for the relations that users have made.
fn files_of(source: &Stock) -> Pages {
    sql(source, "postgres", "CHECKPOINT");
    let list = "SELECT pg_relation_filepath(oid) FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'i')";
    let mut pages = Pages::new();
    for database in ["postgres", "model", "twin"] {
        for path in sql(source, database, list).lines() {
            let (name, bytes) =
                (RelationPath::parse(path).unwrap(), fs::read(source.data().join(path)));
            for (index, page) in bytes.unwrap().chunks(PAGE_BYTES).enumerate() {
                let key = name.page_at((index * PAGE_BYTES) as u64).key();
                pages.insert(key, Bytes::copy_from_slice(page));
            }
        }
    }
    pages
}

/// Whether the image has the source's pages, of a source that changes after its files were sent.
fn is_faithful_under_changes(has_checksums: bool) -> Result<(bool, usize, usize)> {
    let source = start(has_checksums);
    sql(&source, "postgres", "CREATE DATABASE model");
    fill(&source, "model", "copied");
    TABLES.iter().for_each(|table| fill(&source, "postgres", table));
    sql(
        &source,
        "postgres",
        "CREATE INDEX ON indexed USING hash (n); CREATE INDEX ON indexed USING brin (n)",
    );
    // Tablespaces are sent before the data directory, whose tables then hold the backup up.
    let location = source.root().join("first");
    fs::create_dir(&location).unwrap();
    source.take_files().unwrap();
    sql(&source, "postgres", &format!("CREATE TABLESPACE first LOCATION '{}'", location.display()));
    sql(&source, "postgres", "ALTER DATABASE model SET TABLESPACE first");
    sql(&source, "postgres", "ALTER TABLE ALL IN TABLESPACE pg_default SET TABLESPACE first");
    ["brake", "second_brake", "third_brake"]
        .iter()
        .for_each(|table| fill(&source, "postgres", table));

    let changed = std::sync::Once::new();
    let stash = Memory::new(|first| {
        if crate::PageId::of_key(first).unwrap().relation.tablespace == 1663 {
            changed.call_once(|| {
                DURING_BACKUP.iter().for_each(|it| drop(sql(&source, "postgres", it)))
            });
        }
    });
    let (pages, stashed) = import(&source, &stash)?;
    let (wanted, mut found) = (sum_up(&files_of(&source)), sum_up(&pages));
    let relations = HashSet::<_>::from_iter(wanted.keys().map(|key| (key.space, key.object)));
    found.retain(|key, _| relations.contains(&(key.space, key.object)));
    Ok((found == wanted, stashed, stash.pages_read.load(SeqCst)))
}

#[test]
fn a_source_that_changes_during_its_backup_arrives_as_it_is_at_the_end() {
    for has_checksums in [false, true] {
        let (is_faithful, stashed, read) = is_faithful_under_changes(has_checksums).unwrap();
        assert!(is_faithful, "{has_checksums}");
        // A table has 380 pages. Those of `shortened` and `copied` come back, and those of `vacuumed`
        // unless there are checksums: then the WAL holds each page that is only read, for its hints.
        let (tables_stashed, tables_read) = if has_checksums { (3, 2) } else { (5, 3) };
        assert!(
            stashed > tables_stashed * 370 && (read + 50) / 380 == tables_read,
            "{stashed} stashed, {read} read back"
        );
    }
}

#[test]
fn each_kind_of_page_that_recovery_needs_is_missed_if_it_is_not_brought_back() {
    let with = |bug| planted::with(bug, || is_faithful_under_changes(false));
    for bug in ["import-omits-pages", "import-omits-copies"] {
        assert!(!with(bug).is_ok_and(|(is_faithful, ..)| is_faithful), "{bug}");
    }
    let source = start(false);
    let read_too_little = || import(&source, &Memory::new(drop));
    let refusal =
        planted::with("import-reads-too-little-wal", read_too_little).unwrap_err().to_string();
    assert!(refusal.contains("its pages were there only up to"), "{refusal}");
}

#[test]
fn a_template_that_changes_after_its_files_were_copied_is_refused() {
    let source = start(false);
    sql(&source, "postgres", "CREATE DATABASE model");
    fill(&source, "model", "copied");
    TABLES.iter().for_each(|table| fill(&source, "postgres", table));
    let changed = std::sync::Once::new();
    let stash = Memory::new(|_| {
        changed.call_once(|| {
            sql(&source, "postgres", "CREATE DATABASE twin TEMPLATE model STRATEGY file_copy");
            sql(&source, "model", "UPDATE copied SET n = -n WHERE n % 100 = 0");
        });
    });
    let refusal = import(&source, &stash).map(drop).unwrap_err().to_string();
    assert!(refusal.contains("as files and then changed it"), "{refusal}");
}

#[test]
fn so_is_a_directory_with_such_a_backup_unless_the_template_changed_only_after_it() {
    let source = start(false);
    sql(&source, "postgres", "SELECT pg_create_physical_replication_slot('keeps_wal', true)");
    sql(&source, "postgres", "CREATE DATABASE model");
    let (psql, data) = (source.command("psql").get_program().to_owned(), source.data());
    let backup = |name: &str, changes_during_it: bool| {
        let copy = source.root().join(name);
        let [from, to] = [&data, &copy].map(|it| it.display());
        let change =
            format!(r"\! {} -Xq -Upostgres -c 'CREATE TABLE {name} ()' model", psql.display());
        let mut steps = vec![
            "DO $$BEGIN PERFORM pg_backup_start('it', true); END$$".into(),
            format!("CREATE DATABASE {name} TEMPLATE model STRATEGY file_copy"),
            format!(r"\! cp -a {from} {to}"),
            "SELECT labelfile FROM pg_backup_stop(false)".into(),
            format!(r"\! cp -a {from}/pg_wal {to} && rm {to}/postmaster.pid"),
        ];
        steps.insert(if changes_during_it { 2 } else { 4 }, change);
        let mut session = source.command("psql");
        session.args(["-XAtq", "-Upostgres"]).args(steps.iter().flat_map(|it| ["-c", it]));
        fs::write(copy.join("backup_label"), run(&mut session).unwrap()).unwrap();
        copy
    };
    let (from, work) = (Source::Directory(backup("mixed", true)), Stock::new().unwrap());
    let (options, role) = (CopyOptions::default(), IMPORTED_ADMIN_ROLE);
    let made = PreparedCopy::make(&from, &options, role, &work.data(), None, &mut |_, _| ());
    let refusal = made.map(drop).unwrap_err().to_string();
    assert!(refusal.contains("as files and then changed it"), "{refusal}");
    RecoveryReads::check_backup(&backup("sound", false), source.binaries().version()).unwrap();
}

#[test]
fn a_large_catalog_that_was_rewritten_comes_back_and_is_sanitized() {
    let source = start(false);
    let grow = "DO $$BEGIN FOR n IN 1..1500 LOOP
            EXECUTE format('CREATE FUNCTION f%s() RETURNS int LANGUAGE sql AS %L', n, 'SELECT 1' || repeat(' ', 1500));
        END LOOP; END$$; GRANT EXECUTE ON FUNCTION lo_import(text) TO PUBLIC";
    for database in ["template1", "postgres"] {
        [grow, "VACUUM FULL pg_proc"].iter().for_each(|it| drop(sql(&source, database, it)));
    }
    let (from, work, stash) =
        (Source::Server(url_of(&source)), Stock::new().unwrap(), Memory::new(drop));
    let (options, role) = (CopyOptions::default(), IMPORTED_ADMIN_ROLE);
    let made =
        PreparedCopy::make(&from, &options, role, &work.data(), Some(&stash), &mut |_, _| ());
    let (copy, image) = made.unwrap();
    assert_eq!(copy.removed.iter().filter(|line| line.contains("lo_import")).count(), 2);
    assert_eq!(stash.batches.lock().unwrap().len(), 2);
    // Iterating fails at a stashed page.
    let has_last = |value: &Bytes| value.windows(6).any(|name| name == b"f1500\0");
    assert!(image.map(Result::unwrap).filter(|(_, value)| has_last(value)).count() >= 2);
}

#[test]
fn a_stashed_table_keeps_its_visibility_map_and_has_its_checksums_verified() {
    let source = start(true);
    fill(&source, "postgres", "idle");
    sql(&source, "postgres", "VACUUM idle");
    let path = sql(&source, "postgres", "SELECT pg_relation_filepath('idle')");
    let (pages, stashed) = import(&source, &Memory::new(drop)).unwrap();
    let table = RelationPath::parse(&path).unwrap().relation;
    let map = fs::read(source.data().join(format!("{path}_vm"))).unwrap();
    assert_eq!(pages[&table.page(Fork::Visibility, 0).key()], map);
    assert!(stashed > 370, "{stashed}");

    // The server does not verify a page that seems newer than the backup's start.
    let file = File::options().write(true).open(source.data().join(path)).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, &[0x7F; 4], 5 * PAGE_BYTES as u64).unwrap();
    let refusal = import(&source, &Memory::new(drop)).unwrap_err().to_string();
    assert!(refusal.contains("checksum verification failed in block 5"), "{refusal}");
}
