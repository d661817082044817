//! Finds each sequence's increment in the stored pages of `pg_class` and `pg_sequence`.

use std::collections::{BTreeSet, HashMap};

use silt_base::{Lsn, Result};

use crate::Store;
use crate::catalog::{Catalog, OID, PG_CLASS, RELFILENODE, SEQINCREMENT, Version, relkind};
use crate::key::Database;

/// By the number of the sequence's file.
pub type Increments = HashMap<u32, i64>;

const PG_SEQUENCE: u32 = 2224;

/// The increments of `database`'s sequences, which are all in the same tablespace as its catalogs.
pub async fn read_increments(
    store: &impl Store,
    at: Lsn,
    database: Database,
) -> Result<Increments> {
    let mut catalog = Catalog::new(store, at, database);
    let relkind = relkind(store, at).await?;
    let file_of = |row: &[u8]| {
        let is_wanted = relkind.read(row).ok()? == b'S' || OID.read(row).ok()? == PG_SEQUENCE;
        is_wanted.then_some(RELFILENODE.read(row).ok()?)
    };
    let classes = catalog.scan_mapped(PG_CLASS, file_of).await?;

    // There are two files while a `VACUUM FULL` of this catalog runs, and the old one is whole.
    let own = classes.iter().find(|class| class.oid == PG_SEQUENCE && class.pending.is_none());
    let Some(own) = own else { return Ok(Increments::new()) };
    let rows = catalog.scan(own.value, |row| SEQINCREMENT.read(row).ok()).await?;
    Ok(join(&classes, &rows))
}

/// Gives the file of each version of `pg_class` the increment that its transaction sees.
///
/// `SET LOGGED` and `GRANT` leave `pg_sequence` alone, so its row may be that of another
/// subtransaction. `pg_subtrans` is not stored, but each new increment also updates `pg_class`,
/// whose chain of updates therefore names the subtransactions that matter.
fn join(classes: &[Version<u32>], rows: &[Version<u64>]) -> Increments {
    let mut rows_by_writer = HashMap::<_, Vec<_>>::new();
    for row in rows {
        rows_by_writer.entry((row.oid, row.pending)).or_default().push(row);
    }
    let mut earlier_writers = HashMap::<_, Vec<_>>::new();
    for class in classes.iter().filter(|class| class.pending_deleter.is_some()) {
        let earlier = earlier_writers.entry((class.oid, class.pending_deleter)).or_default();
        earlier.push(class.pending);
    }
    let increment = |class: &Version<u32>| {
        // `None` stands for all that has committed. Only a chain's last version follows the chain,
        // so that each link is followed once.
        let mut writers = BTreeSet::from([None, class.pending]);
        let mut unvisited =
            Vec::from_iter(class.pending_deleter.is_none().then_some(class.pending));
        while let Some(writer) = unvisited.pop() {
            let earlier = earlier_writers.remove(&(class.oid, writer)).into_iter().flatten();
            unvisited.extend(earlier.filter(|&earlier| writers.insert(earlier)));
        }
        let written = writers.iter().filter_map(|&writer| rows_by_writer.get(&(class.oid, writer)));
        let newest = written.flatten().min_by_key(|row| {
            let is_replaced = row.pending_deleter.map(|xid| writers.contains(&Some(xid)));
            (row.pending.is_none(), is_replaced)
        });
        Some((class.value, newest?.value as i64))
    };
    // A pending `GRANT`, say, names the same file as the committed version, which comes last.
    let (pending, committed): (Vec<_>, Vec<_>) =
        classes.iter().partition(|class| class.pending.is_some());
    // Of a transaction's versions only the last can come to count. Earlier ones may name its file too.
    let last = pending.into_iter().filter(|class| class.pending_deleter.is_none());
    last.chain(committed).filter_map(increment).collect()
}
