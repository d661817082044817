//! Whether a state of a tenant that Silt 0.1 made may have BRIN indexes that miss rows.
//!
//! That release lost the range map of an index that `CREATE DATABASE` copied through the WAL, and
//! Postgres then changed rows without widening their summaries. A compute repairs that, and leaves a
//! label. The label is part of the history: a fork or a restore has it exactly if it has the repair.

use silt_base::{Lsn, Result};

use crate::catalog::{Catalog, LABELLED_CLASS, PG_CLASS, PG_SHSECLABEL, RELAM, relkind};
use crate::key::{self, Database};
use crate::page::{Page, header};
pub use crate::redo::brin::map_as_copied as blank_map;
use crate::store::scan_all;
use crate::{Fork, Store};

/// The label is on no object, so no dump has it. Only a superuser can write it.
pub const ADD_LABEL: &str = "insert into pg_shseclabel values (0, 0, 'silt brin', 'repaired')";

const BRIN: u32 = 3580;
/// The file of `pg_am_oid_index`, whose metapage hardly ever changes.
const QUIET_FILE: u32 = 2652;

/// Whether [`ADD_LABEL`] has committed.
pub async fn is_repaired(store: &impl Store, at: Lsn) -> Result<bool> {
    let is_ours = |row: &[u8]| LABELLED_CLASS.read(row).ok().filter(|class| *class == 0);
    let mut shared = Catalog::new(store, at, Database::GLOBAL);
    let labels = shared.scan_mapped(PG_SHSECLABEL, is_ours).await?;
    Ok(labels.iter().any(|label| label.pending.is_none()))
}

/// The OIDs of the databases that have a BRIN index, and may have been copied through the WAL.
pub async fn suspects(store: &impl Store, at: Lsn, image_lsn: Lsn) -> Result<Vec<u32>> {
    let relkind = relkind(store, at).await?;
    let is_brin_index = |row: &[u8]| {
        (RELAM.read(row).ok()? == BRIN && relkind.read(row).ok()? == b'i').then_some(())
    };
    let mut suspects = Vec::new();
    for (key, relation_map) in scan_all(store, key::DIRECTORIES, at).await? {
        let database = Database::of_key(key);
        if key.kind != key::DATABASE || relation_map.is_empty() {
            continue;
        }
        // Such a copy gives every page a new LSN, so one that is as old as the image rules it out.
        let quiet = store.get(database.relation(QUIET_FILE).page(Fork::Main, 0).key(), at).await?;
        let quiet = quiet.and_then(|bytes| Page::from_bytes(&bytes).ok());
        let mut catalog = Catalog::new(store, at, database);
        if quiet.is_none_or(|page| page.get(header::LSN) > image_lsn)
            && !catalog.scan_mapped(PG_CLASS, is_brin_index).await?.is_empty()
        {
            suspects.push(database.id);
        }
    }
    Ok(suspects)
}
