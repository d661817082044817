//! Keeps clients from the BRIN indexes that Silt 0.1 may have left stale.
//!
//! Only the table tells such an index from a sound one. So a writer marks each suspect as invalid
//! before its first client, which no query then uses. It rebuilds those that are quick to rebuild, and
//! empties the rest, since `pg_dump` leaves out what is invalid. See [`stale_brin`].

use silt_base::{Error, Result};
use silt_postgres::legacy::stale_brin;

use super::repair::{LOCK_TIMEOUT, Repair, about, column, in_database, query};
use crate::postmaster::AdminSession;

/// Returns each index, and whether it can be rebuilt without running any of the tenant's code.
///
/// An index is spared only if both its OID and its transaction are later than its database's. Either
/// counter can wrap around, and `CREATE DATABASE` can be given an OID. Its file must be its first,
/// too: `ALTER COLUMN TYPE` can make a new index of an old one's file.
const INVALIDATE: &str = "update pg_index set indisvalid = false \
    from pg_class, pg_database \
    where pg_class.oid = indexrelid and relam = '3580' and relkind = 'i' and relpersistence = 'p' \
        and indisready and datname = current_database() \
        and not (indexrelid > pg_database.oid and relfilenode = indexrelid and not exists ( \
            select from ( \
                select xmin from pg_attribute where attrelid = indexrelid \
                union all select xmin from pg_depend where objid = indexrelid) as made (xid) \
            where age(xid) not between 0 and age(pg_database.xmin)::int8 - 1)) \
    returning indexrelid, indexprs is null and indpred is null";
const TABLE_BYTES: &str = "select pg_relation_size(indrelid) from pg_index where indexrelid = '$1'";
const REBUILD: &str = "do $$ begin execute 'reindex index ' || '$1'::regclass::text; end $$";
/// Gives an index a file without summaries, so that a scan reads every block until a vacuum has made
/// new ones. Such a file is the same for any columns. To remove the summaries would not do: those that
/// no map leads to come back when the map grows. Resetting an option that it cannot have locks it.
const EMPTY: &str = "do $$ declare stale oid = '$1'; blank oid; begin \
    set local session_replication_role = replica; \
    execute format('alter index %s reset (buffering)', stale::regclass); \
    create schema silt_repair create table nothing (n int); \
    execute format( \
        'create index blank on silt_repair.nothing using brin (n) with (pages_per_range = %L)', \
        coalesce((select option_value from pg_class, pg_options_to_table(reloptions) \
            where oid = stale and option_name = 'pages_per_range'), '128')); \
    blank = to_regclass('silt_repair.blank'); \
    perform brin_desummarize_range(blank, 0); \
    update pg_class set relfilenode = other.relfilenode, reltablespace = other.reltablespace \
        from pg_class other where (pg_class.oid, other.oid) in ((stale, blank), (blank, stale)); \
    drop schema silt_repair cascade; \
    update pg_index set indisvalid = true where indexrelid = stale; end $$";

/// How much of its tables a compute reads for rebuilding while clients wait.
const REBUILT_BYTES_MAX: u64 = 128 << 20;
impl Repair<'_> {
    pub(super) async fn brin_indexes(&self) -> Result<()> {
        let image_lsn = self.storage.client.lineage().image_lsn();
        let find = |floor| stale_brin::suspects(self.storage, floor, image_lsn);
        let suspects = self.storage.at_floor(find).await?;
        if !suspects.is_empty() {
            self.with_open_databases(self.brin_indexes_in_all(&suspects)).await?;
        }
        // The indexes are safe without it. It only saves the next compute the same work.
        if let Err(error) = self.execute(stale_brin::ADD_LABEL).await {
            tracing::warn!(compute = self.name, %error, "cannot record the repair of BRIN indexes");
        }
        Ok(())
    }

    async fn brin_indexes_in_all(&self, databases: &[u32]) -> Result<()> {
        let mut budget = REBUILT_BYTES_MAX;
        for name in self.names(databases).await? {
            in_database(&name, self.brin_indexes_in(&name, &mut budget).await)?;
        }
        Ok(())
    }

    async fn brin_indexes_in(&self, database: &[u8], budget: &mut u64) -> Result<()> {
        let session = self.session(Some(database)).await?;
        query(&session, LOCK_TIMEOUT).await?;
        for row in query(&session, INVALIDATE).await? {
            let (index, is_plain) = (column(&row, 0)?, column(&row, 1)?);
            if is_plain && rebuild(&session, index, budget).await.is_ok() {
                continue;
            }
            let (compute, database) = (self.name, &*String::from_utf8_lossy(database));
            match query(&session, &about(EMPTY, index)).await {
                Ok(_) => tracing::warn!(compute, database, index, "a BRIN index awaits VACUUM"),
                Err(why) => {
                    tracing::warn!(compute, database, index, %why, "a BRIN index awaits REINDEX");
                }
            }
        }
        Ok(())
    }
}

async fn rebuild(session: &AdminSession, index: u32, budget: &mut u64) -> Result<()> {
    for size in query(session, &about(TABLE_BYTES, index)).await? {
        let left = budget.checked_sub(column::<i64>(&size, 0)?.unsigned_abs());
        *budget = left.ok_or_else(|| Error::busy("its table would keep clients waiting"))?;
    }
    query(session, &about(REBUILD, index)).await.map(drop)
}
