//! Replay against stock Postgres, on workloads that reach every type of record.

mod oracle;

use std::collections::BTreeSet;

use oracle::after_images::{self, Report};
use oracle::kinds::kind_of;
use oracle::log::Entry;
use oracle::writer::Writer;
use oracle::{COPIES, Model, Server, WORKLOADS, recovery, run_workloads};
use silt_base::planted;
use silt_postgres::version_under_test;
use silt_postgres::wal::record::{Compression, Manager, Record};

#[test]
fn every_block_equals_its_after_image() {
    after_images::check(&[], run_workloads).assert_complete();
}

#[test]
fn pages_equal_those_of_stock_recovery() {
    let mut server = Server::start(&[]);
    run_workloads(&server);
    server.stop();
    recovery::check(&server, 4);
}

#[test]
fn storage_equals_the_writer_at_its_shutdown() {
    let mut writer = Writer::start();
    for sql in WORKLOADS.into_iter().chain([COPIES]) {
        writer.server.psql(sql);
        writer.compare();
    }
    writer.findings.assert_all_listed();
}

/// Shows that the writer, unlike recovery, objects to what the WAL leaves out.
fn unlisted_differences_with(bug: &'static str) -> BTreeSet<String> {
    let mut writer = Writer::start();
    let [prelude, heap, .., brin, _] = WORKLOADS;
    [prelude, heap, brin, COPIES].into_iter().for_each(|sql| writer.server.psql(sql));
    planted::with(bug, || writer.compare());
    let kind = |failure: &String| failure.split(' ').next().unwrap().into();
    writer.findings.failures.iter().map(kind).collect()
}

#[test]
fn the_writer_finds_a_sequence_that_is_behind() {
    assert_eq!(unlisted_differences_with("sequence-log-count"), ["Sequence".into()].into());
}

#[test]
fn the_writer_finds_a_lost_range_map() {
    assert_eq!(unlisted_differences_with("brin-hole"), ["BrinMap".into()].into());
}

/// Full-page writes put an image in place of each page's first change after a checkpoint.
fn images_equal_those_of_stock_recovery(setting: &str, expected: Compression) {
    let mut server = Server::start(&["full_page_writes=on", setting]);
    server.with_checkpoints(run_workloads);
    server.stop();
    let has_expected_image = |entry: Entry| {
        let record = Record::decode(version_under_test(), &entry.bytes).unwrap();
        record
            .blocks
            .iter()
            .any(|block| block.image.is_some_and(|image| image.compression == expected))
    };
    assert!(server.log().any(has_expected_image));
    recovery::check(&server, 1);
}

#[test]
fn pglz_images_equal_those_of_stock_recovery() {
    images_equal_those_of_stock_recovery("wal_compression=pglz", Compression::Pglz);
}

#[test]
fn lz4_images_equal_those_of_stock_recovery() {
    images_equal_those_of_stock_recovery("wal_compression=lz4", Compression::Lz4);
}

#[test]
fn zstd_images_equal_those_of_stock_recovery() {
    images_equal_those_of_stock_recovery("wal_compression=zstd", Compression::Zstd);
}

/// Shows that the witnesses can object, and why there are two.
#[test]
fn a_lost_lock_mode_escapes_the_masks_but_not_recovery() {
    const HEAP_LOCK: (Manager, u8) = (Manager::Heap, 0x60);
    // A lock record ends with the transaction, the slot, the mode and a byte of flags.
    const XID_FROM_END: usize = 8;
    const MODE_FROM_END: usize = 2;
    const KEY_SHARE: u8 = 0x08;

    let mut server = Server::start(&["wal_consistency_checking=all"]);
    server.psql("CREATE TABLE one AS SELECT 1; SELECT FROM one FOR SHARE");
    server.stop();
    let is_lock = |entry: &Entry| {
        kind_of(&Record::decode(version_under_test(), &entry.bytes).unwrap()) == HEAP_LOCK
    };
    let lock = server.log().find(is_lock).unwrap().start;
    let recovered = server.recover(lock);

    let objections = |from_end: usize, bits: u8| {
        let tamper = |mut entry: Entry| {
            if entry.start == lock {
                *entry.bytes.iter_mut().nth_back(from_end - 1).unwrap() ^= bits;
                oracle::log::reseal(&mut entry.bytes);
            }
            entry
        };
        let log = server.log().take_while(|entry| entry.start <= lock);
        let (report, model) =
            Report::of(log.map(tamper), Model::of_directory(&server.path("initial")));
        (report.failures.len(), recovery::compare(&model, &recovered.data()).1.len())
    };
    assert_eq!(objections(XID_FROM_END, 0), (0, 0));
    assert_eq!(objections(XID_FROM_END, 1), (1, 1));
    assert_eq!(objections(MODE_FROM_END, KEY_SHARE), (0, 1));
}
