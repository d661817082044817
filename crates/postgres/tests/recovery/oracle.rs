//! At any position, storage must hold what stock crash recovery makes of the same log.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::FileExt;
use std::time::SystemTime;

use bytes::Bytes;
use futures::executor::block_on;
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use silt_base::Lsn;
use silt_postgres::Fork;
use silt_postgres::directory::{Access, RelationPath, Snapshot};
use silt_postgres::image::DirectoryImage;
use silt_postgres::page::PAGE_BYTES;
use silt_postgres::version_under_test;
use silt_postgres::wal::SEGMENT_BYTES;

use crate::exported::Exported;
use crate::memory::Memory;

const WORKLOAD: &str = include_str!("workload.sql");
const STATUS_DIRECTORIES: [&str; 4] =
    ["pg_xact", "pg_multixact/offsets", "pg_multixact/members", "pg_commit_ts"];
/// The segment in which transaction ids wrap around. Postgres overlooks it.
const NEVER_TRUNCATED: &str = "pg_commit_ts/28028";
const STATUS_SEGMENT_BYTES: usize = 32 * PAGE_BYTES;
const COUNTERS: [&str; 8] = [
    "NextXID",
    "NextOID",
    "NextMultiXactId",
    "NextMultiOffset",
    "oldestMultiXid",
    "oldestMulti's DB",
    "oldestCommitTsXid",
    "newestCommitTsXid",
];
const RANDOM_POSITIONS: usize = 8;
const CHECKS_AT_ONCE: usize = 4;

struct History {
    /// Before the log.
    image: Memory,
    /// `pg_control` as it was once the server had started: it asks for crash recovery.
    running_control: Vec<u8>,
    log: Bytes,
    marks: Vec<Lsn>,
}

impl History {
    fn make() -> Self {
        let image = near_wraparound();
        let mut stock = Exported::at(&image, image.start);
        stock.configure("track_commit_timestamp = on");
        stock.start();
        let running_control = fs::read(stock.data().join("global/pg_control")).unwrap();
        let marks = stock.sql(WORKLOAD).lines().map(|line| line.parse().unwrap()).collect();
        let log = stock.finish(image.start);
        assert!(stock.control("Latest checkpoint's NextXID").starts_with("8:"));
        let is_status = |path: &&String| {
            STATUS_DIRECTORIES.iter().any(|name| path.starts_with(&format!("{name}/")))
        };
        for path in stock.files().iter().filter(is_status) {
            assert!(path.ends_with("/0000") || path == NEVER_TRUNCATED, "{path} is left");
        }
        Self { image, running_control, log, marks }
    }

    fn ingested(&self) -> Memory {
        let mut memory = self.image.clone();
        memory.ingest(&self.log);
        memory
    }

    /// A directory that crashed at `at`.
    fn crashed(&self, at: Lsn) -> Exported {
        let start = self.image.start;
        let stock = Exported::at(&self.image, start);
        stock.configure("track_commit_timestamp = on");
        fs::write(stock.data().join("global/pg_control"), &self.running_control).unwrap();
        let log = &self.log[..at.since(start) as usize];
        for (index, bytes) in (0..).zip(log.chunks(SEGMENT_BYTES as usize)) {
            let file = fs::File::create(stock.segment_path(start + index * SEGMENT_BYTES)).unwrap();
            file.write_all_at(bytes, 0).unwrap();
            file.set_len(SEGMENT_BYTES).unwrap();
        }
        stock
    }
}

/// An image whose counters are about to wrap around.
fn near_wraparound() -> Memory {
    let fresh = Memory::new(DirectoryImage::initdb(version_under_test(), None).unwrap());
    let stock = Exported::at(&fresh, fresh.start);
    stock.alone("postgres", "ALTER DATABASE template0 ALLOW_CONNECTIONS true\n");
    let freeze = || {
        for database in ["template0", "template1", "app", "postgres"] {
            stock.alone(database, "VACUUM (FREEZE)\n");
        }
    };
    freeze();
    let [xid, multi, member] = [1000, 300, 1000].map(|left| (u32::MAX - left).to_string());
    let data = stock.data();
    let options =
        ["-e", "7", "-x", &xid, "-u", &xid, "-m", &format!("{multi},{multi}"), "-O", &member];
    stock.must_run("pg_resetwal", &[&options[..], &[data.to_str().unwrap()]].concat(), "");
    for (directory, last) in STATUS_DIRECTORIES.into_iter().zip(["0FFF", "FFFF", "14078"]) {
        fs::remove_file(data.join(directory).join("0000")).unwrap();
        fs::write(data.join(directory).join(last), vec![0; STATUS_SEGMENT_BYTES]).unwrap();
    }
    freeze();
    Memory::new(DirectoryImage::open(&data).unwrap())
}

/// Set `SILT_TEST_POSITIONS` to check more.
#[test]
fn files_and_counters_equal_those_of_crash_recovery() {
    let count =
        std::env::var("SILT_TEST_POSITIONS").map_or(RANDOM_POSITIONS, |n| n.parse().unwrap());
    compare_with_crash_recovery(&History::make(), count);
}

/// At its marks, at its end, and at `count` other positions.
fn compare_with_crash_recovery(history: &History, count: usize) {
    let memory = history.ingested();
    // The first records start the server, and commit times with it.
    let mut generator = rand::rngs::StdRng::seed_from_u64(1);
    let random = memory.positions[3..].choose_multiple(&mut generator, count);
    let mut positions: Vec<_> = random.chain(&history.marks).copied().collect();
    positions.push(memory.end());
    in_parallel(&positions, |at| {
        let snapshot = block_on(Snapshot::read(&memory, at)).unwrap();
        let (ours, theirs) = (Exported::at(&memory, at), history.crashed(snapshot.position()));
        check_next_offset(&ours);
        memory.check_pages_lie_within_sizes(at);
        for stock in [&ours, &theirs] {
            stock.alone("postgres", "");
        }
        for counter in COUNTERS.map(|name| format!("Latest checkpoint's {name}")) {
            assert_eq!(ours.control(&counter), theirs.control(&counter), "{counter} at {at}");
        }
        compare_files(&ours, &theirs, at);
    });
}

#[test]
fn writers_and_readers_answer_as_after_crash_recovery() {
    let history = History::make();
    let memory = history.ingested();
    // Inside a transaction, with others prepared; with a copied database; and at the very end.
    in_parallel(&[history.marks[1], history.marks[4], memory.end()], |at| {
        let snapshot = block_on(Snapshot::read(&memory, at)).unwrap();
        let (mut writer, mut reader) = (Exported::at(&memory, at), Exported::at(&memory, at));
        for file in snapshot.boot(Access::Read, SystemTime::now()).files {
            let target = fs::File::create(reader.data().join(&file.path)).unwrap();
            target.set_len(file.length).unwrap();
            for (offset, bytes) in file.pieces {
                target.write_all_at(&bytes, offset).unwrap();
            }
        }
        let mut theirs = history.crashed(snapshot.position());
        let answers = [&mut theirs, &mut writer, &mut reader].map(|stock| {
            stock.start();
            let dump = stock.must_run("pg_dumpall", &["--no-unlogged-table-data"], "");
            let lines = dump.lines().filter(|line| !line.contains("restrict "));
            let times = "SELECT id, pg_xact_commit_timestamp(xmin) FROM accounts ORDER BY id";
            (lines.collect::<Vec<_>>().join("\n"), stock.sql(times))
        });
        assert!(answers[0] == answers[1], "the writer differs at {at}");
        assert!(answers[0] == answers[2], "the reader differs at {at}");
        assert!(reader.try_sql("CREATE TABLE refused ()").unwrap_err().contains("read-only"));

        let finish = "SELECT format('COMMIT PREPARED %L', gid) FROM pg_prepared_xacts \\gexec
            INSERT INTO fleeting DEFAULT VALUES RETURNING id;
            SELECT count(*), sum(balance), max(note) FROM accounts;";
        assert_eq!(writer.sql(finish), theirs.sql(finish));
        writer.must_run("pg_amcheck", &["--heapallindexed", "--parent-check"], "");
        let wrong_bits = "SELECT pg_check_visible(oid) FROM pg_class WHERE relkind = 'r'
            UNION ALL SELECT pg_check_frozen(oid) FROM pg_class WHERE relkind = 'r'";
        assert_eq!(writer.sql(wrong_bits), "");
    });
}

#[test]
fn shards_cuts_and_failed_reads_change_nothing() {
    let history = History::make();
    let mut hard = history.image.clone();
    hard.ingest_the_hard_way(&history.log, 3);
    assert!(hard == history.ingested());
}

/// A start fills this entry in, but only for the last multixact: when two are logged out of order,
/// the earlier one's record is all that says where it ends.
fn check_next_offset(stock: &Exported) {
    const ENTRIES_PER_SEGMENT: usize = STATUS_SEGMENT_BYTES / 4;
    let [multi, offset] = ["NextMultiXactId", "NextMultiOffset"].map(|name| {
        stock.control(&format!("Latest checkpoint's {name}")).parse::<u32>().unwrap().max(1)
    });
    let (segment, entry) =
        (multi as usize / ENTRIES_PER_SEGMENT, multi as usize % ENTRIES_PER_SEGMENT);
    let file = fs::read(stock.data().join(format!("pg_multixact/offsets/{segment:04X}"))).unwrap();
    assert_eq!(file[entry * 4..][..4], offset.to_le_bytes());
}

fn in_parallel(positions: &[Lsn], check: impl Fn(Lsn) + Sync) {
    std::thread::scope(|scope| {
        for share in positions.chunks(positions.len().div_ceil(CHECKS_AT_ONCE)) {
            scope.spawn(|| share.iter().copied().for_each(&check));
        }
    });
}

fn compare_files(ours: &Exported, theirs: &Exported, at: Lsn) {
    let paths: BTreeSet<_> = ours.files().into_iter().chain(theirs.files()).collect();
    for path in paths {
        let [mut one, mut other] =
            [ours, theirs].map(|stock| fs::read(stock.data().join(&path)).ok());
        let is_status = STATUS_DIRECTORIES.iter().any(|directory| path.starts_with(directory));
        match RelationPath::parse(&path).map(|file| file.fork) {
            Some(Fork::FreeSpace) => continue,
            Some(_) => [&mut one, &mut other].into_iter().flatten().for_each(|file| mask(file)),
            None if path == NEVER_TRUNCATED && one.is_none() => continue,
            // Silt's segments are always whole, and the next one exists a little early.
            None if is_status => {
                for file in [&mut one, &mut other] {
                    file.get_or_insert_default().resize(STATUS_SEGMENT_BYTES, 0);
                }
            }
            None if path.starts_with("pg_twophase") || path.ends_with(".map") => {}
            None if path.starts_with("pg_wal/") || path.ends_with(".init") => continue,
            None if path.starts_with("pg_subtrans/") => continue,
            None => {
                let [one, other] = [ours, theirs].map(|stock| stock.data().join(&path).exists());
                assert_eq!(one, other, "the existence of {path} at {at}");
                continue;
            }
        }
        let lengths = [&one, &other].map(|file| file.as_ref().map(Vec::len));
        assert_eq!(lengths[0], lengths[1], "the length of {path} at {at}");
        let (one, other) = (one.unwrap_or_default(), other.unwrap_or_default());
        let difference = one.iter().zip(&other).position(|(one, other)| one != other);
        assert_eq!(difference, None, "the bytes of {path} at {at}");
    }
}

/// Clears what lies between each page's line pointers and its rows.
fn mask(file: &mut [u8]) {
    for page in file.chunks_mut(PAGE_BYTES) {
        let [lower, upper] = [12, 14].map(|at| u16::from_le_bytes([page[at], page[at + 1]]).into());
        // A visibility map keeps its bits there.
        if (lower, upper) != (24, PAGE_BYTES) {
            page[lower..upper].fill(0);
        }
    }
}
