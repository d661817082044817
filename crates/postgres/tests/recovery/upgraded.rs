//! Clusters that `pg_upgrade` has carried over from older releases.

use std::fs::File;
use std::os::unix::fs::FileExt;

use silt_postgres::image::DirectoryImage;
use silt_postgres::page::{HEADER_BYTES, header};
use silt_postgres::version_under_test;

use crate::exported::Exported;
use crate::memory::Memory;

#[test]
fn a_copy_keeps_metapages_from_before_release_11() {
    let fresh = Memory::new(DirectoryImage::initdb(version_under_test(), None).unwrap());
    let mut old = Exported::at(&fresh, fresh.start);
    old.start();
    let paths = old.sql(
        "CREATE TABLE t AS SELECT n, ARRAY[n] AS list, n::text AS word FROM generate_series(1, 99) n;
         CREATE INDEX ON t USING brin (n);
         CREATE INDEX ON t USING gin (list);
         CREATE INDEX ON t USING spgist (word);
         CREATE EXTENSION pageinspect;
         SELECT pg_relation_filepath(indexrelid) FROM pg_index WHERE indrelid = 't'::regclass",
    );
    let metapages = "SELECT substr(get_raw_page(indexrelid::regclass::text, 0), 9)
        FROM pg_index WHERE indrelid = 't'::regclass ORDER BY indexrelid";
    let expected = old.sql(metapages);
    old.finish(fresh.start);
    for path in paths.lines() {
        let file = File::options().write(true).open(old.data().join(path)).unwrap();
        let lower = (HEADER_BYTES as u16).to_le_bytes();
        file.write_all_at(&lower, header::LOWER.offset().into()).unwrap();
    }

    let mut memory = Memory::new(DirectoryImage::open(&old.data()).unwrap());
    let mut writer = Exported::at(&memory, memory.start);
    writer.start();
    writer.sql("\\connect postgres\nCREATE DATABASE copy TEMPLATE app STRATEGY WAL_LOG");
    memory.ingest(&writer.finish(memory.start));
    let mut fork = Exported::at(&memory, memory.end());
    fork.start();
    assert!(fork.sql(&format!("\\connect copy\n{metapages}")) == expected);
}
