//! Finds the files of system catalogs, which Postgres reads while it works on an import's copy.
//!
//! `VACUUM FULL` and `REINDEX` give a catalog a file with a number like any table's. Postgres cannot
//! be asked before its catalogs are there, so this reads the relation map and `pg_class` itself. It
//! takes every version of every row, since a file too many does no harm.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{BufReader, Read};
use std::path::Path;

use silt_base::Result;

use crate::Fork;
use crate::catalog::{PG_CLASS, RELFILENODE, mapped_file, mapped_files, rows_of};
use crate::directory::path::{RELATION_MAP_FILE, RelationPath};
use crate::key::Database;
use crate::page::PAGE_BYTES;

/// `FirstNormalObjectId`.
const FIRST_USER_OID: u32 = 16_384;
/// The one catalog that holds users' data. An import reads only `pg_largeobject_metadata`.
const PG_LARGEOBJECT: u32 = 2613;

/// Whether a relation with this OID, or a file with this number, may be left out of the copy.
pub fn may_be_bulk(number: u32) -> bool {
    number >= FIRST_USER_OID || number == PG_LARGEOBJECT
}

/// The numbers of the files that a database's relation map names.
pub fn mapped(directory: &Path) -> BTreeSet<u32> {
    mapped_files(&relation_map(directory)).map(|(_, file)| file).collect()
}

/// The numbers of the other catalogs' files. The [`mapped`] ones must be whole.
pub fn listed(directory: &Path, database: Database) -> Result<BTreeSet<u32>> {
    let (map, mut files) = (relation_map(directory), BTreeSet::new());
    let Some(class) = mapped_file(&map, PG_CLASS) else {
        return Ok(files);
    };
    let name =
        |segment| RelationPath { relation: database.relation(class), fork: Fork::Main, segment };
    for file in (0..).map_while(|segment| File::open(directory.join(name(segment).name())).ok()) {
        let (pages, mut page) = (file.metadata()?.len() / PAGE_BYTES as u64, [0; PAGE_BYTES]);
        let mut file = BufReader::new(file);
        for _ in 0..pages {
            file.read_exact(&mut page)?;
            let rows = rows_of(&page, |row| RELFILENODE.read(row).ok()).into_iter();
            files.extend(rows.filter(|(_, oid, _)| !may_be_bulk(*oid)).map(|(_, _, file)| file));
        }
    }
    Ok(files)
}

/// Only a database's directory in its default tablespace has one, and its catalogs are there too.
fn relation_map(directory: &Path) -> Vec<u8> {
    fs::read(directory.join(RELATION_MAP_FILE)).unwrap_or_default()
}
