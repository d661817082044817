//! Starting from awkward places, finding places by time, and what a new cluster allows.

use std::time::{Duration, SystemTime};

use futures::executor::block_on;
use silt_base::{ErrorKind, Lsn};
use silt_postgres::directory::{Access, Snapshot};
use silt_postgres::history;
use silt_postgres::image::DirectoryImage;
use silt_postgres::wal::SEGMENT_BYTES;
use silt_postgres::wal::record::{HEADER_BYTES, Header, Manager};

use crate::exported::Exported;
use crate::intake::{reseal, short_records};
use crate::memory::Memory;
use crate::{ingested, record};

const LOG_PAGE_BYTES: u64 = 8192;

/// Logs messages until one ends `room` bytes before the end of a page or a segment.
fn pad(stock: &Exported, unit: u64, room: u64) -> Lsn {
    let script = format!(
        "DO $$ DECLARE gap int; BEGIN LOOP
            gap := {unit} - {room} - (pg_current_wal_insert_lsn() - '0/0') % {unit};
            IF gap NOT BETWEEN 400 AND 8000 THEN
                PERFORM pg_logical_emit_message(false, '', repeat('x', 4000));
            ELSE
                -- Headers and the prefix take 54 bytes.
                EXIT WHEN (pg_logical_emit_message(false, '', repeat('x', gap - 54)) - '0/0'
                    + {room}) % {unit} = 0;
            END IF;
        END LOOP; END $$"
    );
    let before = stock.insert_position();
    stock.sql(&script);
    let after = stock.insert_position();
    let end = Lsn((after.0 + room) / unit * unit - room);
    assert!(before < end);
    end
}

#[test]
fn starts_wherever_the_checkpoint_falls_and_logs_on_from_there() {
    let mut positions = Vec::new();
    let memory = ingested(|stock| {
        stock.sql("CREATE TABLE places (n int)");
        let in_page = [0, 8, 24, 112, 120].map(|room| (LOG_PAGE_BYTES, room));
        for (unit, room) in in_page.into_iter().chain([(SEGMENT_BYTES, 16), (SEGMENT_BYTES, 120)]) {
            stock.sql("INSERT INTO places VALUES (1)");
            positions.push(pad(stock, unit, room));
        }
    });
    for (count, at) in (1..).zip(positions) {
        assert!(memory.positions.contains(&at));
        let mut stock = Exported::at(&memory, at);
        stock.start();
        stock.sql("INSERT INTO places VALUES (1)");
        // A crash makes Postgres read across the join.
        stock.crash();
        stock.start();
        assert_eq!(stock.sql("SELECT count(*) - 1 FROM places"), count.to_string());
    }
}

#[test]
fn a_time_finds_the_last_position_before_the_next_commit() {
    let mut commits = Vec::new();
    let memory = ingested(|stock| {
        for table in 0..4 {
            let before = stock.insert_position();
            stock.sql(&format!("CREATE TABLE t{table} ()"));
            commits.push((before, stock.insert_position(), SystemTime::now()));
        }
    });
    let find = |time| block_on(history::position_at(&memory, time, memory.start..=memory.end()));
    for pair in commits.windows(2) {
        let [(begun, _, time), (next_begun, next_committed, _)] = *pair else { unreachable!() };
        let commit = history::last_commit_by(&memory, time, memory.start..=memory.end());
        let commit = block_on(commit).unwrap();
        assert!(memory.positions.contains(&commit) && begun < commit && commit <= next_begun);
        let found = find(time).unwrap();
        assert!(memory.positions.contains(&found) && next_begun < found && found < next_committed);
    }
    assert_eq!(find(SystemTime::now()), Ok(memory.end()));
    let long_ago = SystemTime::now() - Duration::from_secs(86_400);
    assert_eq!(find(long_ago).unwrap_err().kind(), ErrorKind::NotKept);

    for pair in memory.positions.windows(2) {
        let inside = Lsn(pair[1].0 - 1);
        assert_eq!(block_on(history::last_record(&memory, inside)).unwrap().end, pair[0]);
    }
}

#[test]
fn a_time_that_a_clock_passed_twice_is_refused() {
    const HOUR: Duration = Duration::from_secs(3600);
    let (mut before, mut ahead) = (SystemTime::now(), Lsn::ZERO);
    let (mut memory, log) = record(|stock| {
        stock.sql("CREATE TABLE t ()");
        (before, ahead) = (SystemTime::now(), stock.insert_position());
        (0..5).for_each(|_| drop(stock.sql("INSERT INTO t DEFAULT VALUES")));
    });
    let mut right = memory.clone();
    right.ingest(&log);
    let is_ending = |bytes| Header::decode(bytes).unwrap().manager == Manager::Transaction as u8;
    let records = short_records(&right, &log);
    let (start, mut commit) = records
        .iter()
        .find(|(start, bytes)| start.end > ahead && is_ending(bytes))
        .unwrap()
        .clone();
    // Its time follows the two bytes that announce its data.
    let time = commit[HEADER_BYTES + 2..].first_chunk_mut().unwrap();
    *time = (u64::from_le_bytes(*time) + HOUR.as_micros() as u64).to_le_bytes();
    reseal(&mut commit);
    let mut log = log.to_vec();
    log[start.end.since(memory.start) as usize..][..commit.len()].copy_from_slice(&commit);
    memory.ingest(&log.into());

    let (all, now) = (memory.start..=memory.end(), SystemTime::now());
    let find = |time| block_on(history::position_at(&memory, time, all.clone()));
    assert_eq!(find(now).unwrap_err().kind(), ErrorKind::Invalid, "it would miss commits");
    assert_eq!(find(before), block_on(history::position_at(&right, before, all.clone())));
    assert_eq!(find(now + HOUR), Ok(memory.end()));
    assert!(block_on(history::last_commit_by(&memory, now, all.clone())).unwrap() <= start.end);
}

#[test]
fn a_relation_past_a_gigabyte_has_a_second_file() {
    let mut path = String::new();
    let memory = ingested(|stock| {
        path = stock.sql("CREATE TABLE big (n int); SELECT pg_relation_filepath('big')");
        // Unlogged growth, as when Postgres extends a table for many writers at once.
        let first = stock.data().join(&path);
        std::fs::File::create(&first).unwrap().set_len(1 << 30).unwrap();
        stock.sql("INSERT INTO big SELECT generate_series(1, 300)");
    });
    let snapshot = block_on(Snapshot::read(&memory, memory.end())).unwrap();
    let files = block_on(snapshot.lookup(&memory, memory.end(), &format!("{path}_vm"))).unwrap();
    let [first, second] = &files[..] else { panic!("{files:?}") };
    assert_eq!((first.length, second.length), (1 << 30, 8192));
    assert_eq!(second.name, format!("{}.1", first.name));
    let is_stored = |key| memory.read(key, memory.end()).is_some();
    assert!(!is_stored(first.key_at(0)) && is_stored(first.key_at((1 << 30) - 1)));
    assert!(is_stored(second.key_at(0)));
}

#[test]
fn unrelated_clusters_start_from_the_same_blueprint() {
    let [one, other] = [(); 2].map(|()| {
        let memory = Memory::new(DirectoryImage::initdb().unwrap());
        let snapshot = block_on(Snapshot::read(&memory, memory.start)).unwrap();
        snapshot.boot(Access::Write, SystemTime::now()).blueprint
    });
    assert_eq!(one, other);
}

#[test]
fn the_application_role_cannot_reach_the_host() {
    let memory = Memory::new(DirectoryImage::initdb().unwrap());
    let mut stock = Exported::at(&memory, memory.start);
    stock.start();
    let as_app = |script: &str| stock.try_sql(&format!("\\connect app app\n{script}"));
    as_app("CREATE TABLE t (); CREATE ROLE r; CREATE DATABASE d; CREATE EXTENSION pgcrypto;")
        .unwrap();
    for attack in [
        "GRANT pg_execute_server_program TO app",
        "GRANT pg_read_server_files TO app",
        "CREATE ROLE sly IN ROLE pg_write_server_files",
        "GRANT admin TO app",
        "ALTER ROLE pg_read_server_files NOSUPERUSER",
        "GRANT pg_write_all_data TO app; UPDATE pg_authid SET rolsuper = true",
        "COPY t FROM PROGRAM 'true'",
        "ALTER SYSTEM SET wal_level = minimal",
    ] {
        assert!(as_app(attack).is_err(), "{attack}");
    }
}
