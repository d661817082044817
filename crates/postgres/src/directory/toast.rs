//! Finds the pages of TOAST indexes whose dead marks a clean stop must save.
//!
//! No record has an `LP_DEAD` mark, and other indexes can do without them. But Postgres gives a new
//! value the OID of a marked entry, and then only the mark hides the old chunks.

use std::collections::HashSet;

use silt_base::{Lsn, Result};

use crate::catalog::{Catalog, PG_CLASS, RELFILENODE, RELTABLESPACE, mapped_file, relkind};
use crate::key::{self, Database};
use crate::page::{Field, LineState, Page};
use crate::store::scan_all;
use crate::{RelationFile, Store};

const RELNAMESPACE: Field<u32> = Field::at(68);
const PG_TOAST_NAMESPACE: u32 = 99;

/// The files of the TOAST indexes of the database with this OID.
pub async fn toast_indexes(store: &impl Store, at: Lsn, id: u32) -> Result<HashSet<RelationFile>> {
    let mut directories = scan_all(store, key::DIRECTORIES, at).await?.into_iter();
    let home = directories.find(|(key, map)| Database::of_key(*key).id == id && !map.is_empty());
    let Some((key, relation_map)) = home else { return Ok(HashSet::new()) };
    let (database, relkind) = (Database::of_key(key), relkind(store, at).await?);
    let select = |row: &[u8]| {
        let kind = (RELNAMESPACE.read(row).ok()?, relkind.read(row).ok()?);
        let place = (RELTABLESPACE.read(row).ok()?, RELFILENODE.read(row).ok()?);
        (kind == (PG_TOAST_NAMESPACE, b'i')).then_some(place)
    };
    let rows = Catalog::new(store, at, database).scan_mapped(PG_CLASS, select).await?;
    let files = rows.into_iter().filter_map(|row| match row.value {
        (_, 0) => Some(database.relation(mapped_file(&relation_map, row.oid)?)),
        (0, number) => Some(database.relation(number)),
        (tablespace, number) => Some(Database { tablespace, id }.relation(number)),
    });
    Ok(files.collect())
}

pub(super) fn has_dead_marks(page: &Page) -> bool {
    page.layout()
        .is_ok_and(|it| it.lines().any(|(_, line)| page.get(line).state == LineState::Dead))
}
