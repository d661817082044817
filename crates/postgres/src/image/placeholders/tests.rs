//! A source whose large files are not copied must give the image that a whole copy gives.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use silt_base::{Result, planted};

use crate::image::staging::{StagingDirectory, run};
use crate::image::{CopyOptions, DirectoryImage, IMPORTED_ADMIN_ROLE, PreparedCopy, Source};
use crate::{Stock, version_under_test};

/// A stopped cluster with checksums, and the file of its large table.
fn source() -> (StagingDirectory, PathBuf) {
    let source = StagingDirectory::new(&std::env::temp_dir(), version_under_test()).unwrap();
    source.plain_initdb(None).unwrap();
    // Single-user mode would hand out the OIDs of built-in objects.
    run(source.binaries.command("pg_resetwal").arg("--next-oid=20000").arg(source.data())).unwrap();
    let fill =
        "CREATE TABLE notes AS SELECT n, repeat('x', 20) note FROM generate_series(1, 120000) n;
        \nALTER TABLE notes ADD PRIMARY KEY (n);\n\n";
    source.execute("postgres", fill).unwrap();
    let table = source.query("postgres", "SELECT pg_relation_filepath('public.notes')").unwrap();
    let mut enable = source.binaries.command("pg_checksums");
    run(enable.args(["--enable", "--no-sync"]).arg(source.data())).unwrap();
    let table = source.data().join(table.concat());
    (source, table)
}

fn prepare(source: &StagingDirectory, work: &Stock) -> DirectoryImage {
    let source = Source::Directory(source.data());
    PreparedCopy::make(
        &source,
        &CopyOptions::default(),
        IMPORTED_ADMIN_ROLE,
        &work.data(),
        None,
        &mut |_, _| {},
    )
    .unwrap()
    .1
}

fn has(image: DirectoryImage, text: &[u8]) -> Result<bool> {
    let entries = image.collect::<Result<Vec<_>>>()?;
    Ok(entries.iter().any(|(_, value)| value.windows(text.len()).any(|it| it == text)))
}

#[test]
fn large_files_are_read_from_the_source_if_they_are_intact_and_unchanged() {
    let ((source, table), work) = (source(), Stock::new().unwrap());
    let (image, pages) = (prepare(&source, &work), fs::read(&table).unwrap());
    assert_eq!(image.tree.originals.versions.len(), 2, "the table and its index");
    assert_eq!(has(image.another_reader(), &pages[pages.len() - 8192..]), Ok(true));

    // A page that has been read changes, and then the rest of its file is read.
    let mut reader = image.another_reader();
    reader.find(|entry| entry.as_ref().unwrap().1 == pages[8192..2 * 8192]).unwrap().unwrap();
    fs::File::options().write(true).open(&table).unwrap().write_all_at(b"!", 8000).unwrap();
    for reader in [reader, image] {
        assert!(has(reader, b"x").unwrap_err().to_string().contains("changed during the import"));
    }
    let refusal = has(prepare(&source, &work), b"x").unwrap_err();
    assert!(refusal.to_string().contains("checksum verification failed"), "{refusal}");
}

#[test]
fn a_large_file_that_recovery_changes_is_copied() {
    let ((source, table), work) = (source(), Stock::new().unwrap());
    // As after a crash: the WAL has an update, and neither the table nor the control file does.
    let control = source.data().join("global/pg_control");
    let update = "UPDATE notes SET note = 'only in the WAL' WHERE n = 1;\n
        COPY (SELECT) TO PROGRAM 'cat; cp global/pg_control running';\n\n";
    let before = fs::read(&table).unwrap();
    source.execute("postgres", update).unwrap();
    fs::write(&table, before).unwrap();
    fs::rename(source.data().join("running"), control).unwrap();

    let has_update = || has(prepare(&source, &work), b"only in the WAL").unwrap();
    assert!(has_update());
    assert!(!planted::with("import_trusts_placeholders", has_update));
}

#[test]
fn a_large_catalog_that_was_rewritten_is_copied_and_sanitized() {
    let ((source, _), work) = (source(), Stock::new().unwrap());
    let grow = "DO $$BEGIN FOR n IN 1..1500 LOOP
            EXECUTE format('CREATE FUNCTION f%s() RETURNS int LANGUAGE sql AS %L', n, 'SELECT 1' || repeat(' ', 1500));
        END LOOP; END$$;\n
        GRANT EXECUTE ON FUNCTION lo_import(text) TO PUBLIC;\n\nVACUUM FULL pg_proc;\n\n";
    source.execute("postgres", grow).unwrap();
    let source = Source::Directory(source.data());
    let (copy, image) = PreparedCopy::make(
        &source,
        &CopyOptions::default(),
        IMPORTED_ADMIN_ROLE,
        &work.data(),
        None,
        &mut |_, _| {},
    )
    .unwrap();
    assert!(copy.removed.concat().contains("lo_import"), "{:?}", copy.removed);
    assert_eq!(has(image, b"f1500\0"), Ok(true));
}
