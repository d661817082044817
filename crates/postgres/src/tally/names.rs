//! Finds the tables that a tally has counted, in the stored catalogs of the databases that it concerns.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use futures::{StreamExt, TryStreamExt, stream};
use silt_base::{Lsn, PostgresVersion, Result};

use super::classes::Class;
use super::{Counts, LockTimes, Oid, Relation, Tally};
use crate::catalog::{
    Catalog, PG_CLASS, PG_DATABASE, PG_INHERITS, PG_NAMESPACE, by_oid, mapped_files, name_in,
};
use crate::directory::LOADED_DIRECTORIES_MAX;
use crate::key::{self, Database};
use crate::page::Page;
use crate::redo::heap::tuple;
use crate::{Fork, RelationFile, Store};

const READS_AT_ONCE: usize = 16;

/// A table or a view, by its last name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TableName {
    pub database: String,
    /// `None` if it was created and dropped again within the tally's WAL.
    pub schema: Option<String>,
    pub name: String,
    pub is_dropped: bool,
}

/// A [`Tally`] for users. It leaves out catalogs, indexes, temporary tables, and databases that were
/// created and dropped again.
#[derive(Debug, Default)]
pub struct NamedTally {
    pub counts: BTreeMap<TableName, Counts>,
    pub locks: BTreeMap<TableName, LockTimes>,
    /// By the OIDs of database and table, those that have lost rows, or earlier versions of rows.
    /// `pg_inherits` stands for the parents that have lost a child, and so its rows.
    pub overwritten: BTreeSet<(u32, u32)>,
    /// The OIDs of the databases whose catalogs may have changed. Zero is for the shared ones.
    pub changed_catalogs: BTreeSet<u32>,
    /// Whether rows were changed in a file that no catalog names, so that `counts` may lack them.
    pub has_unknown_files: bool,
}

/// One database's relations at one LSN. It is empty if there was no such database.
#[derive(Default)]
struct Relations {
    classes: HashMap<u32, Class>,
    /// With the files of transactions that have not ended, since a prepared one can still commit.
    by_file: HashMap<u32, Class>,
    /// The rows that such transactions have made.
    pending: HashMap<u32, Class>,
    mapped_files: HashSet<u32>,
    schemas: HashMap<u32, String>,
}

impl Relations {
    async fn read(
        store: &impl Store,
        at: Lsn,
        database: u32,
        version: PostgresVersion,
    ) -> Result<Self> {
        let directories = store.scan(key::DIRECTORIES, at, LOADED_DIRECTORIES_MAX).await?;
        // A directory without a map is one where a database has only some of its relations.
        let homes =
            directories.iter().filter(|(key, map)| key.kind == key::DATABASE && !map.is_empty());
        let mut homes = homes.map(|(key, map)| (Database::of_key(*key), map));
        let Some((home, map)) = homes.find(|(home, _)| home.id == database) else {
            return Ok(Self::default());
        };
        let mut catalog = Catalog::new(store, at, home);
        let rows = catalog.scan_mapped(PG_CLASS, |row| Class::read(row, version)).await?;
        let pending = rows.iter().filter(|it| it.pending.is_some());
        let pending = HashMap::from_iter(pending.map(|it| (it.oid, it.value.clone())));
        let classes = by_oid(rows);
        let schemas = match classes.get(&PG_NAMESPACE) {
            Some(class) => by_oid(catalog.scan(class.file, name_in).await?),
            None => HashMap::new(),
        };
        let all = pending.values().chain(classes.values());
        let by_file = all.map(|class| (class.file, class.clone())).collect();
        let mapped_files = mapped_files(map).map(|(_, number)| number).collect();
        Ok(Self { classes, by_file, pending, mapped_files, schemas })
    }
}

/// The names of all databases at `at`, by their OIDs.
pub async fn database_names(store: &impl Store, at: Lsn) -> Result<HashMap<u32, String>> {
    let mut shared = Catalog::new(store, at, Database::GLOBAL);
    Ok(by_oid(shared.scan_mapped(PG_DATABASE, name_in).await?))
}

impl Relation {
    fn database(self) -> u32 {
        match self {
            Self::File { database, .. } | Self::Oid(Oid { database, .. }) => database,
            Self::Row { pg_class, .. } => pg_class.database,
        }
    }
}

/// `store` must keep the tally's whole stretch of history.
pub async fn name_tables(
    store: &impl Store,
    version: PostgresVersion,
    tally: &Tally,
) -> Result<NamedTally> {
    let concerned = tally.committed.keys().map(|it| it.database());
    let concerned = BTreeSet::from_iter(concerned.chain(tally.locks.keys().map(|it| it.database)));
    let mut named = NamedTally::default();
    if concerned.is_empty() {
        return Ok(named);
    }
    let (earlier, later) =
        futures::try_join!(database_names(store, tally.start), database_names(store, tally.end))?;
    for id in concerned {
        let Some(database) = later.get(&id).or(earlier.get(&id)) else {
            named.changed_catalogs.insert(0);
            continue;
        };
        let start = tally.annex.copies.get(&id).copied().unwrap_or(tally.start);
        let (first, last) = futures::try_join!(
            Relations::read(store, start, id, version),
            Relations::read(store, tally.end, id, version)
        )?;
        let name_of = |oid: u32, seen: Option<&Class>| {
            let created = tally.created.get(&Oid { database: id, relation: oid });
            let class = last.classes.get(&oid).or(first.classes.get(&oid)).or(created).or(seen);
            let class = class.or(first.pending.get(&oid)).filter(|it| it.is_reported)?;
            let schemas = [&last, &first].into_iter().map(|it| &it.schemas);
            Some(TableName {
                database: database.clone(),
                schema: schemas.filter_map(|it| it.get(&class.namespace)).next().cloned(),
                name: class.name.clone(),
                is_dropped: !last.classes.contains_key(&oid),
            })
        };
        let own = Vec::from_iter(tally.committed.keys().copied().filter(|it| it.database() == id));
        let classes = classes_of(store, version, &own, [&first, &last], tally.start).await?;
        for (relation, class) in own.iter().zip(classes) {
            let is_mapped = |number| {
                first.mapped_files.contains(&number)
                    || tally.annex.mapped_files.contains(&(id, number))
            };
            let oid = match (*relation, &class) {
                (Relation::Oid(oid), _) => oid.relation,
                (_, Some(class)) => class.oid,
                (Relation::File { number, .. }, None) if is_mapped(number) => PG_CLASS,
                (_, None) => {
                    named.has_unknown_files = true;
                    continue;
                }
            };
            let counts = tally.committed[relation];
            let has_lost_rows = (Counts { inserted: 0, ..counts }) != Counts::default();
            if oid < RelationFile::FIRST_USER_NUMBER {
                named.changed_catalogs.insert(id);
                if oid == PG_INHERITS && has_lost_rows {
                    named.overwritten.insert((id, oid));
                }
            } else if let Some(name) = name_of(oid, class.as_ref()) {
                if !name.is_dropped && has_lost_rows {
                    named.overwritten.insert((id, oid));
                }
                *named.counts.entry(name).or_default() += counts;
            }
        }
        for (oid, times) in tally.locks.iter().filter(|(oid, _)| oid.database == id) {
            if let Some(name) = name_of(oid.relation, None) {
                *named.locks.entry(name).or_default() += *times;
            }
        }
    }
    named.counts.retain(|_, counts| *counts != Counts::default());
    Ok(named)
}

/// The row of each relation that is not known by its OID. All are of one database, whose relations
/// `ends` has as of `start` or its later creation, and as of the tally's end.
async fn classes_of(
    store: &impl Store,
    version: PostgresVersion,
    relations: &[Relation],
    ends: [&Relations; 2],
    start: Lsn,
) -> Result<Vec<Option<Class>>> {
    let read_row = |relation: Relation| async move {
        let Relation::Row { pg_class, block, slot, at } = relation else { return Ok(None) };
        let page = store.get(pg_class.page(Fork::Main, block).key(), at).await?;
        Ok::<_, silt_base::Error>(page.and_then(|bytes| {
            let mut page = Page::from_bytes(&bytes).ok()?;
            Class::read(tuple::columns(tuple::live(&mut page, slot).ok()?).ok()?, version)
        }))
    };
    let rows = stream::iter(relations.to_vec()).map(read_row).buffered(READS_AT_ONCE);
    let mut classes: Vec<_> = rows.try_collect().await?;
    let mut between = HashMap::new();
    for (relation, class) in relations.iter().zip(&mut classes) {
        let Relation::File { database, number, at } = *relation else { continue };
        *class = ends.iter().find_map(|it| it.by_file.get(&number)).cloned();
        // An earlier writer of the same fork made the file, and it has been replaced since.
        if class.is_none() && at != start && number >= RelationFile::FIRST_USER_NUMBER {
            if !between.contains_key(&at) {
                between =
                    HashMap::from([(at, Relations::read(store, at, database, version).await?)]);
            }
            *class = between[&at].by_file.get(&number).cloned();
        }
    }
    Ok(classes)
}
