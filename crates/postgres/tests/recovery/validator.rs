//! What a compute accepts of Postgres's writes, and which of them wait.

use futures::executor::block_on;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use silt_base::{ErrorKind, Lsn, Shard};
use silt_postgres::version_under_test;
use silt_postgres::wal::record::{self, HEADER_BYTES, Header, Manager};
use silt_postgres::wal::{Boundary, WalValidator};
use silt_postgres::{Ingest, history};

use crate::exported::Exported;
use crate::memory::Memory;
use crate::{record, validator_at};

const PAGE: usize = 8192;
const MIXED: &str = "CREATE TABLE t (id serial PRIMARY KEY, body text);
    INSERT INTO t (body) SELECT repeat('x', n % 900) FROM generate_series(1, 2000) n;
    BEGIN; SELECT FROM t WHERE id = 1 FOR SHARE; PREPARE TRANSACTION 'p';
    BEGIN; SELECT FROM t WHERE id = 1 FOR SHARE; SAVEPOINT s; DELETE FROM t WHERE id > 900; COMMIT;
    COMMIT PREPARED 'p'; VACUUM t; VACUUM FULL pg_proc; CHECKPOINT;
    CREATE TABLESPACE s LOCATION ''; DROP TABLESPACE s; DROP TABLE t;
    SELECT pg_logical_emit_message(false, '', repeat('x', 50000));";

/// The records that lie on one page, each with the boundary before it.
fn short_records(memory: &Memory, log: &[u8]) -> Vec<(Boundary, Vec<u8>)> {
    let boundary = |at| block_on(history::last_record(memory, at)).unwrap();
    let pairs = memory.positions.windows(2).map(|pair| (boundary(pair[0]), boundary(pair[1])));
    pairs
        .filter(|(before, this)| before.end == this.last_start)
        .filter(|(_, this)| this.last_start.0 / PAGE as u64 == this.end.0 / PAGE as u64)
        .map(|(before, this)| {
            let bytes = &log[this.last_start.since(memory.start) as usize..];
            (before, bytes[..Header::decode(bytes).unwrap().length as usize].to_vec())
        })
        .collect()
}

/// Writes `bytes` as one record after `before`.
fn offer(
    before: Boundary,
    bytes: &[u8],
) -> silt_base::Result<Option<silt_postgres::wal::RecordBatch>> {
    let mut padded = bytes.to_vec();
    padded.resize(bytes.len().next_multiple_of(8), 0);
    WalValidator::new(version_under_test(), before).write(before.end, &padded)
}

pub fn reseal(bytes: &mut [u8]) {
    let checksum = record::checksum(bytes);
    bytes[HEADER_BYTES - 4..HEADER_BYTES].copy_from_slice(&checksum.to_le_bytes());
}

#[test]
fn half_copied_pages_yield_exactly_the_log() {
    let (mut memory, log) =
        record(|stock| drop(stock.sql(&format!("{MIXED} SELECT pg_switch_wal()"))));
    memory.ingest(&log);
    let (mut validator, mut accepted) = (validator_at(&log, memory.start), Vec::new());
    let mut random = StdRng::seed_from_u64(1);
    for (index, page) in log.chunks(PAGE).enumerate() {
        for attempts_left in (0..4).rev() {
            let mut written = page.to_vec();
            written.resize(PAGE, 0);
            // Backends copy their records in at the same time, so any stretch may be missing.
            for _ in 0..attempts_left {
                let from = random.random_range(0..PAGE);
                written[from..random.random_range(from..=PAGE)].fill(0);
            }
            if let Some(run) =
                validator.write(memory.start + (index * PAGE) as u64, &written).unwrap()
            {
                assert!(memory.positions.binary_search(&run.end()).is_ok());
                accepted.extend_from_slice(&run.bytes);
            }
        }
    }
    assert!(accepted == log);
}

#[test]
fn a_flaw_that_postgres_has_moved_past_is_an_error() {
    let (memory, log) = record(|stock| drop(stock.sql(MIXED)));
    let mut flawed = log.to_vec();
    flawed[3 * PAGE..][100..200].fill(0xEE);
    let mut validator = validator_at(&log, memory.start);
    assert!(validator.write(memory.start, &flawed[..4 * PAGE]).unwrap().is_some());
    let next = memory.start + 4 * PAGE as u64;
    assert!(validator.write(next + 8192, &flawed[..PAGE]).is_err(), "a gap");
    assert!(validator.write(next, &flawed[4 * PAGE..8 * PAGE]).is_err());
}

#[test]
fn only_changes_to_pages_skip_the_wait() {
    let (mut memory, log) = record(|stock| drop(stock.sql(MIXED)));
    memory.ingest(&log);
    let mut waits = std::collections::BTreeMap::<_, Vec<_>>::new();
    let boundary = |at| block_on(history::last_record(&memory, at)).unwrap();
    let offset = |position: Lsn| position.since(memory.start) as usize;
    for pair in memory.positions.windows(2) {
        let outside_page_headers =
            (offset(boundary(pair[1]).last_start)..).filter(|at| at % PAGE >= 24);
        let header: Vec<_> = outside_page_headers.take(HEADER_BYTES).map(|at| log[at]).collect();
        let manager = Manager::from_id(Header::decode(&header).unwrap().manager).unwrap();
        let run = offer(boundary(pair[0]), &log[offset(pair[0])..offset(pair[1])]);
        waits.entry(manager).or_default().push(run.unwrap().unwrap().must_wait);
    }
    for manager in
        [Manager::Transaction, Manager::Sequence, Manager::RelationMap, Manager::Tablespace]
    {
        assert!(waits[&manager].iter().all(|waits| *waits), "{manager:?}");
    }
    assert!(waits[&Manager::Btree].iter().all(|waits| !waits));
    assert!(waits[&Manager::Storage].contains(&true), "a truncation");
}

#[test]
fn a_prepared_transaction_can_be_read_back() {
    let mut prepared = Lsn::ZERO;
    let (memory, log) = record(|stock| {
        // Its locks make the record span pages.
        stock.sql(
            "BEGIN; SELECT pg_advisory_xact_lock(generate_series(1, 900)); PREPARE TRANSACTION 'p'",
        );
        prepared = stock.insert_position();
    });
    let mut validator = validator_at(&log, memory.start);
    validator.write(memory.start, &log).unwrap();
    let mut read = vec![1; 5 * PAGE];
    validator.read(memory.start, &mut read);
    let end = prepared.since(memory.start) as usize;
    assert!(read[end - 2 * PAGE..end - 200] == log[end - 2 * PAGE..end - 200]);
}

#[test]
fn minimal_logging_and_huge_records_are_refused() {
    let refusal = |workload: &dyn Fn(&Exported)| {
        let memory = Memory::new(
            silt_postgres::image::DirectoryImage::initdb(version_under_test(), None).unwrap(),
        );
        let stock = Exported::at(&memory, memory.start);
        workload(&stock);
        let mut log = std::fs::read(stock.segment_path(memory.start)).unwrap();
        // A message would be shortened, so it is given another kind.
        let huge = (0..log.len()).step_by(8).find_map(|at| {
            let header = Header::decode(&log[at..]).ok()?;
            (header.length / 100 == 500_000).then_some((at, header))
        });
        if let Some((at, header)) = huge {
            let header = Header { manager: Manager::Generic as u8, ..header };
            log[at..][..HEADER_BYTES].copy_from_slice(&header.encode());
        }
        let error = validator_at(&log, memory.start).write(memory.start, &log).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::Invalid);
        error.to_string()
    };
    let minimal = refusal(&|stock| {
        stock.configure("wal_level = minimal\nmax_wal_senders = 0");
        stock.alone("app", "");
    });
    assert!(minimal.contains("wal_level"), "{minimal}");
    let huge = refusal(&|stock| {
        stock.alone("app", "SELECT pg_logical_emit_message(true, '', repeat('x', 50000000))\n");
    });
    assert!(huge.contains("over the limit"), "{huge}");
}

#[test]
fn any_record_that_is_accepted_can_be_ingested() {
    let (mut memory, log) = record(|stock| drop(stock.sql(MIXED)));
    memory.ingest(&log);
    // One of each kind, so that the rare ones get their share.
    let kinds = short_records(&memory, &log).into_iter().map(|(before, bytes)| {
        let header = Header::decode(&bytes).unwrap();
        ((header.manager, header.info), (before, bytes))
    });
    let mut random = StdRng::seed_from_u64(1);
    let (mut accepted, mut refused) = (0, 0);
    for (before, original) in kinds.collect::<std::collections::BTreeMap<_, _>>().into_values() {
        for _ in 0..500 {
            let mut bytes = original.clone();
            for _ in 0..random.random_range(1..4) {
                let at = random.random_range(16..bytes.len().min(100));
                let noise = [0, 0xFF, random.random()][random.random_range(0..3)];
                let length = [1, 4][random.random_range(0..2)].min(bytes.len() - at);
                bytes[at..at + length].fill(noise);
            }
            reseal(&mut bytes);
            let Ok(Some(run)) = offer(before, &bytes) else {
                refused += 1;
                continue;
            };
            accepted += 1;
            let (mut ingest, mut changes) =
                (Ingest::new(version_under_test(), Shard::WHOLE, before.end), Vec::new());
            ingest.push(run.bytes.clone());
            while block_on(ingest.next(&memory, &mut changes)).unwrap().is_some() {}
            assert_eq!(ingest.position(), run.end());
            crate::memory::assert_well_formed(&changes);
        }
    }
    assert!(accepted > 1000 && refused > 1000, "{accepted} accepted, {refused} refused");
}
