//! Finds the unlogged indexes that an eviction of Silt 0.2 may have damaged.
//!
//! That release could lose a newly set bit 16 of any word below `pd_lower` that is no line pointer.
//! Every stop that it saved is in doubt. A later one is too, until its compute has repaired those
//! indexes and vouches for them: see [`crate::directory::Snapshot::doubted_epoch`].

use std::collections::BTreeSet;

use silt_base::{Key, Lsn, Result};

use crate::catalog::{
    Catalog, OID, PG_CLASS, PG_SHSECLABEL, RELAM, RELFILENODE, RELTABLESPACE, relkind,
};
use crate::directory::Snapshot;
use crate::key::{self, Database};
use crate::page::{Field, Page};
use crate::redo::btree::layout as btree;
use crate::redo::heap::tuple;
use crate::store::scan_all;
use crate::{Fork, RelationFile, Store};

const PG_INDEX: u32 = 2610;
const BTREE: u32 = 403;
const HASH: u32 = 405;
const INDISUNIQUE: Field<u8> = Field::at(12);
const INDISEXCLUSION: Field<u8> = Field::at(15);
const INDISVALID: Field<u8> = Field::at(18);
const INDEXES_AT_ONCE: usize = 64;

/// Those of one database.
pub struct Suspects {
    /// The database's OID, and those of the indexes.
    pub database: u32,
    pub indexes: BTreeSet<u32>,
    /// There are two while a prepared transaction rewrites that catalog.
    pg_index: Vec<RelationFile>,
    /// The first pages of the hash indexes and B-trees on which a constraint rests.
    metapages_of_constraints: Vec<Key>,
}

/// The indexes that were saved in `epoch`, and cannot be shown to be sound without their tables.
pub async fn suspects(store: &impl Store, at: Lsn, epoch: Lsn) -> Result<Vec<Suspects>> {
    let relkind = relkind(store, at).await?;
    let mut all = Vec::new();
    for (key, relation_map) in scan_all(store, key::DIRECTORIES, at).await? {
        if key.kind == key::DATABASE && !relation_map.is_empty() {
            let found = suspects_in(store, at, epoch, Database::of_key(key), relkind).await?;
            all.extend((!found.indexes.is_empty()).then_some(found));
        }
    }
    Ok(all)
}

/// Whether a repair of these indexes was cut short after [`crate::image::OPEN_DATABASES`].
pub async fn has_opened_databases(store: &impl Store, start: &Snapshot) -> Result<bool> {
    /// `provider` follows two OIDs, and begins with its length.
    const PROVIDER: &[u8] = b"\x0bsilt";
    if !start.may_be_amid_repair() {
        return Ok(false);
    }
    let is_ours =
        |row: &[u8]| row.get(size_of::<[u32; 2]>()..)?.starts_with(PROVIDER).then_some(());
    let mut shared = Catalog::new(store, start.position(), Database::GLOBAL);
    Ok(!shared.scan_mapped(PG_SHSECLABEL, is_ours).await?.is_empty())
}

async fn suspects_in(
    store: &impl Store,
    at: Lsn,
    epoch: Lsn,
    database: Database,
    relkind: Field<u8>,
) -> Result<Suspects> {
    let relpersistence = Field::<u8>::at(usize::from(relkind.offset()) - 1);
    let select = |row: &[u8]| {
        let kind = [relpersistence.read(row).ok()?, relkind.read(row).ok()?];
        let own_tablespace = RELTABLESPACE.read(row).ok().filter(|it| *it != 0);
        let tablespace = own_tablespace.unwrap_or(database.tablespace);
        let file = Database { tablespace, ..database }.relation(RELFILENODE.read(row).ok()?);
        (kind == *b"ui" || OID.read(row).ok()? == PG_INDEX).then_some((file, RELAM.read(row).ok()?))
    };
    let rows = Catalog::new(store, at, database).scan_mapped(PG_CLASS, select).await?;
    let (catalogs, unlogged): (Vec<_>, Vec<_>) =
        rows.into_iter().partition(|it| it.oid == PG_INDEX);
    let mut found = Vec::new();
    for some in unlogged.chunks(INDEXES_AT_ONCE) {
        let asks = Vec::from_iter(some.iter().map(|it| is_suspect(store, at, epoch, it.value)));
        let answers = futures::future::try_join_all(asks).await?;
        found.extend(some.iter().zip(answers).filter(|it| it.1).map(|it| it.0));
    }
    let indexes = BTreeSet::from_iter(found.iter().map(|it| it.oid));
    let pg_index = Vec::from_iter(catalogs.into_iter().map(|it| it.value.0));
    // Of the kinds that a constraint can have, only these two lost rows.
    found.retain(|it| [BTREE, HASH].contains(&it.value.1));
    let mut metapages_of_constraints = Vec::new();
    for file in pg_index.iter().filter(|_| !found.is_empty()) {
        let rows = Catalog::new(store, at, database).scan(file.number, of_constraint).await?;
        let theirs = found.iter().filter(|it| rows.iter().any(|row| row.oid == it.oid));
        metapages_of_constraints.extend(theirs.map(|it| it.value.0.page(Fork::Main, 0).key()));
    }
    Ok(Suspects { database: database.id, indexes, pg_index, metapages_of_constraints })
}

/// Selects the rows of `pg_index` for the indexes that Postgres consults even while they are invalid.
fn of_constraint(row: &[u8]) -> Option<()> {
    (INDISUNIQUE.read(row).ok()? != 0 || INDISEXCLUSION.read(row).ok()? != 0).then_some(())
}

async fn is_suspect(
    store: &impl Store,
    at: Lsn,
    epoch: Lsn,
    (file, access_method): (RelationFile, u32),
) -> Result<bool> {
    let saved_in = store.get(file.epoch_key(), at).await?;
    let is_saved = saved_in.is_some_and(|it| *it == epoch.0.to_le_bytes());
    Ok(is_saved && !(access_method == BTREE && is_sound_btree(store, at, file).await?))
}

/// The only such words that a B-tree's contents rest on are the two roots in its metapage. Each root
/// is the one live page that begins its level, so a wrong number shows.
async fn is_sound_btree(store: &impl Store, at: Lsn, file: RelationFile) -> Result<bool> {
    let Some(meta) = read_page(store, at, file, 0).await? else { return Ok(false) };
    for (block, level) in btree::META_ROOTS {
        // An index that was never written to has no root.
        if meta.get(block) != 0 {
            let root = read_page(store, at, file, meta.get(block)).await?;
            if !root.is_some_and(|it| btree::begins_level(&it, meta.get(level))) {
                return Ok(false);
            }
        }
    }
    Ok(true)
}

async fn read_page(
    store: &impl Store,
    at: Lsn,
    file: RelationFile,
    block: u32,
) -> Result<Option<Box<Page>>> {
    let bytes = store.get(file.page(Fork::Main, block).key(), at).await?;
    Ok(bytes.and_then(|it| Page::from_bytes(&it).ok()).map(Box::new))
}

impl Suspects {
    /// If `bytes` is a page of their `pg_index`, marks them as invalid in it, so that no query uses them.
    ///
    /// A constraint still would. So its index loses its metapage, and each write to its table fails
    /// until a `REINDEX`, as on a compute that cannot rebuild it.
    pub(crate) fn invalidate_in(&self, key: Key, bytes: &mut [u8]) -> Result<()> {
        if self.metapages_of_constraints.contains(&key) {
            bytes.fill(0);
        }
        if !self.pg_index.iter().any(|file| file.page(Fork::Main, key.block).key() == key) {
            return Ok(());
        }
        let mut page = Page::from_bytes(bytes)?;
        for slot in 1..=page.slot_count().unwrap_or(0) {
            if let Ok(row) = tuple::live(&mut page, slot).and_then(tuple::columns)
                && OID.read(row).is_ok_and(|index| self.indexes.contains(&index))
            {
                INDISVALID.write(row, 0)?;
            }
        }
        bytes.copy_from_slice(page.bytes());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use silt_base::KeyRange;

    use super::*;

    /// One fork's pages.
    struct Pages(Vec<Page>);

    impl Store for Pages {
        async fn get(&self, key: Key, _: Lsn) -> Result<Option<Bytes>> {
            Ok(self.0.get(key.block as usize).map(|it| Bytes::copy_from_slice(it.bytes())))
        }

        async fn scan(&self, _: KeyRange, _: Lsn, _: usize) -> Result<Vec<(Key, Bytes)>> {
            unreachable!("the check names each page")
        }
    }

    #[test]
    fn a_btree_is_sound_only_if_both_roots_begin_their_levels() {
        let is_sound = |roots: [(u32, u32); 2]| {
            let [mut meta, first, mut second] = [16; 3].map(Page::empty);
            second.set(btree::LEFT, 1);
            for ((block, level), root) in btree::META_ROOTS.into_iter().zip(roots) {
                meta.set(block, root.0);
                meta.set(level, root.1);
            }
            let (store, file) = (Pages(vec![meta, first, second]), Database::GLOBAL.relation(1));
            futures::executor::block_on(is_sound_btree(&store, Lsn::ZERO, file)).unwrap()
        };
        assert!(is_sound([(0, 0); 2]) && is_sound([(1, 0); 2]));
        for wrong in [(1, 1), (2, 0), (3, 0)] {
            assert!(!is_sound([wrong, (1, 0)]) && !is_sound([(1, 0), wrong]), "{wrong:?}");
        }
    }
}
