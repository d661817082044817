//! Names the unlogged tables that a fork has empty, though its parent may have rows in them.

use std::collections::HashMap;

use silt_base::{Lsn, Result};

use super::LOADED_DIRECTORIES_MAX;
use crate::Store;
use crate::catalog::{Catalog, OID, PG_CLASS, RELFILENODE, Version, relkind};
use crate::key::{self, Database};
use crate::page::Field;
use crate::state::{self, CleanStop, SinceStop};

const PG_DATABASE: u32 = 1262;
const PG_NAMESPACE: u32 = 2615;
const RELNAMESPACE: Field<u32> = Field::at(68);
/// In all three catalogs, the name follows the OID.
const NAME: std::ops::Range<usize> = 4..68;
/// No further database is read once there are so many.
const TABLES_ENOUGH: usize = 1000;

/// An unlogged table or sequence.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct UnloggedTable {
    pub is_sequence: bool,
    pub database: String,
    pub schema: String,
    pub name: String,
}

/// For a fork at the end of a record. It takes one read unless unlogged relations have changed since
/// they were last saved or emptied. Tables come before sequences.
pub async fn lost_tables(store: &impl Store, at: Lsn) -> Result<Vec<UnloggedTable>> {
    let stop = state::read_if_present::<CleanStop>(store, at).await?;
    if stop.is_none_or(|it| it.epoch_at(at).is_some() || it.since == Some(SinceStop::Emptied)) {
        return Ok(Vec::new());
    }
    let mut shared = Catalog::new(store, at, Database::GLOBAL);
    let (directories, databases, relkind) = futures::try_join!(
        store.scan(key::DIRECTORIES, at, LOADED_DIRECTORIES_MAX),
        shared.scan_mapped(PG_DATABASE, name_in),
        relkind(store, at)
    )?;
    let (databases, mut tables) = (by_oid(databases), Vec::new());
    for (key, relation_map) in directories {
        // A directory without a map is one where a database has only some of its relations.
        if key.kind == key::DATABASE && !relation_map.is_empty() && tables.len() < TABLES_ENOUGH {
            let directory = Database::of_key(key);
            if let Some(name) = databases.get(&directory.id) {
                tables.extend(tables_in(Catalog::new(store, at, directory), name, relkind).await?);
            }
        }
    }
    tables.sort();
    Ok(tables)
}

async fn tables_in(
    mut catalog: Catalog<'_, impl Store>,
    database: &str,
    relkind: Field<u8>,
) -> Result<Vec<UnloggedTable>> {
    let relpersistence = Field::<u8>::at(usize::from(relkind.offset()) - 1);
    let select = |row: &[u8]| {
        let kind = [relpersistence.read(row).ok()?, relkind.read(row).ok()?];
        let is_wanted = matches!(&kind, b"ur" | b"uS") || OID.read(row).ok()? == PG_NAMESPACE;
        let place = (RELNAMESPACE.read(row).ok()?, RELFILENODE.read(row).ok()?);
        Some((is_wanted.then(|| name_in(row))??, kind[1] == b'S', place))
    };
    let mut rows = by_oid(catalog.scan_mapped(PG_CLASS, select).await?);
    let Some((.., (_, file))) = rows.remove(&PG_NAMESPACE).filter(|_| !rows.is_empty()) else {
        return Ok(Vec::new());
    };
    let schemas = by_oid(catalog.scan(file, name_in).await?);
    let table = |(name, is_sequence, (schema, _))| {
        let schema = schemas.get(&schema)?.clone();
        Some(UnloggedTable { is_sequence, database: database.to_owned(), schema, name })
    };
    Ok(rows.into_values().filter_map(table).collect())
}

/// Leaves out what transactions that have not ended have made.
fn by_oid<T>(rows: Vec<Version<T>>) -> HashMap<u32, T> {
    rows.into_iter().filter(|it| it.pending.is_none()).map(|it| (it.oid, it.value)).collect()
}

fn name_in(row: &[u8]) -> Option<String> {
    Some(String::from_utf8_lossy(row.get(NAME)?.split(|&byte| byte == 0).next()?).into_owned())
}
