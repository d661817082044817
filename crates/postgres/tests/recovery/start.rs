//! Starting from awkward places, and what a new cluster allows.

use std::time::SystemTime;

use futures::executor::block_on;
use silt_base::Lsn;
use silt_postgres::directory::{Access, Export, LOADED_DIRECTORIES_MAX, Snapshot};
use silt_postgres::image::DirectoryImage;
use silt_postgres::version_under_test;
use silt_postgres::wal::SEGMENT_BYTES;

use crate::exported::Exported;
use crate::ingested;
use crate::memory::Memory;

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
    let (directory, number) = path.rsplit_once('/').unwrap();
    let numbers = number.parse().unwrap()..=number.parse().unwrap();
    let files = block_on(snapshot.list(&memory, memory.end(), directory, numbers)).unwrap().files;
    let [first, second] = &files[..] else { panic!("{files:?}") };
    assert_eq!((first.length, second.length), (1 << 30, 8192));
    assert_eq!(second.name, format!("{}.1", first.name));
    let is_stored = |key| memory.read(key, memory.end()).is_some();
    assert!(!is_stored(first.key_at(0)) && is_stored(first.key_at((1 << 30) - 1)));
    assert!(is_stored(second.key_at(0)));
}

/// A fresh cluster, with relations from number 100,000 on in `base/5`. Each has three forks of `blocks`.
fn with_relations(count: u32, blocks: u32) -> Memory {
    let mut memory = Memory::new(DirectoryImage::initdb(version_under_test(), None).unwrap());
    for number in 100_000..100_000 + count {
        for fork in ["main", "fsm", "vm"] {
            let key = silt_postgres::key::parse(&format!("1663/5/{number}/{fork}/size")).unwrap();
            memory.put(key, blocks.to_le_bytes().to_vec().into());
        }
    }
    memory
}

#[test]
fn endless_relations_are_listed_one_at_a_time_and_not_exported() {
    let memory = with_relations(12, u32::MAX);
    let snapshot = block_on(Snapshot::read(&memory, memory.start)).unwrap();
    let list = snapshot.list(&memory, memory.start, "base/5", 100_000..=u32::MAX);
    let listing = block_on(list).unwrap();
    assert_eq!((listing.files.len(), listing.next_number), (3 << 15, Some(100_001)));
    let (at, now) = (memory.start, SystemTime::now());
    let export = block_on(Export::begin(
        &memory,
        at,
        at,
        silt_base::TenantId(2),
        now,
        LOADED_DIRECTORIES_MAX,
    ));
    assert!(export.is_err_and(|error| error.to_string().contains("1 PiB")));
}

#[test]
fn an_export_has_every_file_of_a_directory_that_takes_several_listings() {
    let (memory, directory) = (with_relations(3000, 0), tempfile::tempdir().unwrap());
    memory.export(memory.start, directory.path());
    let names = std::fs::read_dir(directory.path().join("base/5")).unwrap();
    let names = names.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let is_added = |name: &String| name.get(..6).is_some_and(|it| it.parse::<u32>().is_ok());
    assert_eq!(names.filter(is_added).count(), 9000);
}

#[test]
fn unrelated_clusters_start_from_the_same_blueprint() {
    let [one, other] = [(); 2].map(|()| {
        let memory = Memory::new(DirectoryImage::initdb(version_under_test(), None).unwrap());
        let snapshot = block_on(Snapshot::read(&memory, memory.start)).unwrap();
        snapshot.boot(Access::Write, SystemTime::now()).postmaster_config
    });
    assert_eq!(one, other);
}

#[test]
fn the_application_role_cannot_reach_the_host() {
    let memory = Memory::new(DirectoryImage::initdb(version_under_test(), None).unwrap());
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
