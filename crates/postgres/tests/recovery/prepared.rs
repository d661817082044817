//! How a start finds the prepared transactions that are open.

use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::SystemTime;

use bytes::Bytes;
use futures::executor::block_on;
use silt_base::{Key, KeyRange, Lsn, Result};
use silt_postgres::directory::{Access, Boot, Export, LOADED_DIRECTORIES_MAX, Snapshot};
use silt_postgres::image::DirectoryImage;
use silt_postgres::version_under_test;
use silt_postgres::wal::record::{HEADER_BYTES, Header, Manager};
use silt_postgres::wal::{Boundary, WalValidator};
use silt_postgres::{Store, history, key};

use crate::exported::Exported;
use crate::memory::Memory;
use crate::validator::reseal;
use crate::{SEGMENT_HEADER_BYTES, ingested, record, validator_at};

/// Counts the keys that scans pass over. In layers, an erased key costs as much as another.
struct Counting<'a>(&'a Memory, AtomicUsize);

impl Store for Counting<'_> {
    async fn get(&self, key: Key, at: Lsn) -> Result<Option<Bytes>> {
        self.0.get(key, at).await
    }

    async fn scan(&self, range: KeyRange, at: Lsn, limit: usize) -> Result<Vec<(Key, Bytes)>> {
        self.1.fetch_add(self.0.keys_ever_written(range.clone()), Relaxed);
        self.0.scan(range, at, limit).await
    }
}

#[test]
fn a_start_finds_every_open_transaction_and_passes_over_no_long_ended_one() {
    const ENDED: usize = 100;
    let prepare = |name| format!("BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION '{name}';");
    let memory = ingested(|stock| {
        stock.sql("CREATE TABLE t (n int)");
        stock.sql(&prepare("forgotten"));
        stock.sql(&format!("{} COMMIT PREPARED 'brief';", prepare("brief")).repeat(ENDED));
        // It has its id before the checkpoint, and is prepared after it.
        stock.sql("BEGIN; INSERT INTO t VALUES (1); CHECKPOINT; PREPARE TRANSACTION 'slow'");
        stock.sql(&prepare("late"));
    });
    let [first, last] = [0, u32::MAX].map(|xid| key::parse(&format!("pg_twophase/{xid}")).unwrap());
    let open_at = |at| {
        let store = Counting(&memory, 0.into());
        let boot =
            block_on(Snapshot::read(&store, at)).unwrap().boot(Access::Read, SystemTime::now());
        (Vec::from_iter(boot.prepared.iter().map(|(xid, _)| *xid)), store.1.into_inner())
    };
    for &at in &memory.positions {
        let all = block_on(memory.scan(first..=last, at, usize::MAX)).unwrap();
        assert_eq!(open_at(at).0, Vec::from_iter(all.iter().map(|(key, _)| key.object)), "at {at}");
    }
    let (open, passed_over) = open_at(memory.end());
    assert_eq!(open.len(), 3);
    assert!(passed_over < ENDED / 4, "{passed_over} keys");
}

/// The log of `sql`, with each record of one kind changed by `edit`.
fn edited(sql: &str, kind: (Manager, u8), edit: impl Fn(&mut [u8])) -> (Memory, Bytes) {
    const PAGE: u64 = 8192;
    const PAGE_HEADER: u64 = 24;
    let (memory, log) = record(|stock| drop(stock.sql(sql)));
    let (mut honest, mut forged) = (memory.clone(), log.to_vec());
    honest.ingest(&log);
    for &end in &honest.positions {
        let start = block_on(history::last_record(&honest, end)).unwrap().last_start;
        let places = (start.0..end.0).filter(|lsn| lsn % PAGE >= PAGE_HEADER);
        let places = Vec::from_iter(places.map(|lsn| (lsn - memory.start.0) as usize));
        let mut bytes = Vec::from_iter(places.iter().map(|&place| log[place]));
        let header = Header::decode(&bytes).unwrap();
        if (header.manager, header.info) == (kind.0 as u8, kind.1) {
            bytes.truncate(header.length as usize);
            edit(&mut bytes);
            reseal(&mut bytes);
            places.iter().zip(bytes).for_each(|(&place, byte)| forged[place] = byte);
        }
    }
    (memory, forged.into())
}

/// The log of `sql`, as a hostile Postgres would write it: it says that no transaction is running.
fn with_none_running(sql: &str) -> (Memory, Bytes) {
    const RUNNING_TRANSACTIONS: u8 = 0x10;
    // Their number follows the two bytes that announce the main data.
    edited(sql, (Manager::Standby, RUNNING_TRANSACTIONS), |it| it[HEADER_BYTES + 2..][..4].fill(0))
}

/// As after an error late in `PREPARE TRANSACTION 'failed'`: a plain abort follows its record. Also
/// returns the end of that abort.
fn with_failed_prepare() -> (Memory, Bytes, Lsn) {
    const ABORT: u8 = 0xA0;
    const ABORT_PREPARED: u8 = 0xC0;
    let prepare = |name| format!("BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION '{name}';");
    let (open, failed) = (prepare("open"), prepare("failed"));
    let sql = format!("CREATE TABLE t (n int); {open} {failed} ROLLBACK PREPARED 'failed'");
    let previous = Cell::new(Lsn::ZERO);
    let (memory, log) = edited(&sql, (Manager::Transaction, ABORT_PREPARED), |bytes| {
        let header = Header { info: ABORT, ..Header::decode(bytes).unwrap() };
        bytes[..HEADER_BYTES].copy_from_slice(&header.encode());
        previous.set(header.previous);
    });
    let mut stored = memory.clone();
    stored.ingest(&log);
    let mut later = stored.positions.into_iter().filter(|end| *end > previous.get());
    (memory, log, later.nth(1).unwrap())
}

#[test]
fn a_plain_abort_of_a_prepared_transaction_is_refused() {
    let (memory, log, _) = with_failed_prepare();
    let refusal = validator_at(&log, memory.start).write(memory.start, &log).err();
    assert!(refusal.is_some_and(|error| error.to_string().contains("stays prepared")));
}

#[test]
fn a_branch_on_which_a_prepared_transaction_was_plainly_aborted_goes_on() {
    let (mut memory, log, end) = with_failed_prepare();
    memory.ingest(&log.slice(..end.since(memory.start) as usize));
    let boot =
        block_on(Snapshot::read(&memory, end)).unwrap().boot(Access::Write, SystemTime::now());
    let mut stock = Exported::at(&memory, end);
    stock.start();
    stock.sql("CHECKPOINT");
    assert_eq!(stock.sql("SELECT gid FROM pg_prepared_xacts"), "open");
    stock.crash();

    // What Postgres has written since lists the running transactions.
    let segment = std::fs::read(stock.segment_path(memory.start)).unwrap();
    let written = &segment[..end.since(memory.start) as usize + 1024];
    WalValidator::after_boot(&boot).write(memory.start, written).unwrap().unwrap();
    memory.ingest(&boot.run);
    let [first, last] = [0, u32::MAX].map(|xid| key::parse(&format!("pg_twophase/{xid}")).unwrap());
    assert_eq!(block_on(memory.scan(first..=last, memory.end(), 9)).unwrap().len(), 1);
}

/// Known issue: the hosts of earlier releases took this log, and storage keeps both outcomes.
#[test]
#[should_panic(expected = "its row is lost")]
fn a_commit_prepared_after_a_plain_abort_is_kept() {
    const ABORT_WITHOUT_FLAGS: u8 = 0x20;
    let sql = "CREATE TABLE t (n int); BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'p';
        BEGIN; SELECT txid_current(); ROLLBACK; COMMIT PREPARED 'p'";
    let (mut memory, log) = edited(sql, (Manager::Transaction, ABORT_WITHOUT_FLAGS), |bytes| {
        let header = Header::decode(bytes).unwrap();
        bytes[..HEADER_BYTES].copy_from_slice(&Header { xid: header.xid - 1, ..header }.encode());
    });
    memory.ingest(&log);
    let mut stock = Exported::at(&memory, memory.end());
    stock.start();
    assert_eq!(stock.sql("SELECT count(*) FROM t"), "1", "its row is lost");
}

/// What a start does not find counts towards no limit, so it could pile up until a start finds all.
#[test]
fn a_transaction_that_is_prepared_after_it_was_said_to_have_ended_is_found() {
    let (mut memory, log) =
        with_none_running("BEGIN; CREATE TABLE t (); CHECKPOINT; PREPARE TRANSACTION 'p'");
    memory.ingest(&log);
    let snapshot = block_on(Snapshot::read(&memory, memory.end())).unwrap();
    assert_eq!(snapshot.boot(Access::Read, SystemTime::now()).prepared.len(), 1);
}

#[test]
fn a_log_that_says_that_a_prepared_transaction_has_ended_is_refused() {
    let (memory, log) =
        with_none_running("BEGIN; CREATE TABLE t (); PREPARE TRANSACTION 'p'; CHECKPOINT");
    let refusal = validator_at(&log, memory.start).write(memory.start, &log).err();
    assert!(refusal.is_some_and(|error| error.to_string().contains("not listed as running")));
}

fn with_databases(count: usize) -> Memory {
    let mut memory = Memory::new(DirectoryImage::initdb(version_under_test(), None).unwrap());
    let database = |id| key::parse(&format!("1663/{id}/map")).unwrap();
    (100_000..100_000 + count).for_each(|id| memory.put(database(id), Bytes::new()));
    memory
}

#[test]
fn a_start_does_not_load_endless_directories() {
    let memory = with_databases(LOADED_DIRECTORIES_MAX);
    let refusal = block_on(Snapshot::read(&memory, memory.start)).err();
    assert!(refusal.is_some_and(|error| error.to_string().contains("databases and tablespaces")));
}

/// An earlier release set no limit, so it has more than this one lets it create.
#[test]
fn a_branch_starts_with_as_many_databases_as_it_could_create() {
    let full = with_databases(70_000);
    let snapshot = block_on(Snapshot::read(&full, full.start)).unwrap();
    let boot = snapshot.boot(Access::Write, SystemTime::now());

    let write = |sql| {
        let (memory, log) = record(|stock| drop(stock.sql(sql)));
        let last_start = Header::decode(&log[SEGMENT_HEADER_BYTES..]).unwrap().previous;
        let boot = Boot { boundary: Boundary { last_start, end: memory.start }, ..boot.clone() };
        WalValidator::after_boot(&boot).write(memory.start, &log)
    };
    write("CREATE TABLE t ()").unwrap();
    let refusal = write("CREATE DATABASE more STRATEGY file_copy").unwrap_err();
    assert!(refusal.to_string().contains("databases and tablespaces"), "{refusal}");
}

/// Known issue: an earlier release set no limit, and a start must have one.
#[test]
#[should_panic(expected = "databases and tablespaces")]
fn a_branch_starts_with_any_number_of_databases_from_an_earlier_release() {
    let memory = with_databases(140_000);
    block_on(Snapshot::read(&memory, memory.start)).unwrap();
}

#[test]
fn a_higher_bound_loads_and_exports_more_databases() {
    let memory = with_databases(140_000);
    let refusal = block_on(Snapshot::read(&memory, memory.start)).unwrap_err().to_string();
    assert!(refusal.contains("--loaded-databases-max"), "{refusal}");
    let snapshot = block_on(Snapshot::read_up_to(&memory, memory.start, 150_000)).unwrap();
    assert!(snapshot.boot(Access::Write, SystemTime::now()).directory_keys.len() > 140_000);
    let (at, now) = (memory.start, SystemTime::now());
    let export =
        |bound| block_on(Export::begin(&memory, at, at, silt_base::TenantId(2), now, bound));
    assert!(export(LOADED_DIRECTORIES_MAX).is_err());
    assert!(export(150_000).unwrap().length() > 140_000 * 512);
}
