//! Rebuilds the unlogged indexes that Silt 0.2 may have damaged. See [`unlogged_indexes`].
//!
//! One that cannot be rebuilt is marked as invalid, which no query then uses. If a constraint rests
//! on it, writes fail too.

use std::time::Duration;

use silt_base::{Error, Lsn, Result, planted};
use silt_postgres::legacy::unlogged_indexes::{self, Suspects};
use silt_postgres::page::PAGE_BYTES;
use tokio::time::sleep;

use super::repair::{LOCK_TIMEOUT, Repair, about, column, in_database, query};
use crate::postmaster::AdminSession;

/// The planted bug that starts and stops as Silt 0.2: it repairs no index, and vouches for none.
pub const STOPS_OF_0_2: &str = "stops-of-0.2";

/// A repair that was cut short has left such a database open, with a limit of no connections.
const CLOSED: &str =
    "select from pg_database where oid = any('{$1}') and (not datallowconn or datconnlimit = 0)";
/// If the index is valid: its size, whether it calls a function that is neither built in nor in C, and
/// whether a constraint rests on it.
///
/// The names in such a function can mean something else in this session than in the tenant's, whose
/// `search_path` is unknown, and unsafe for a superuser. A rebuild could then leave rows out.
const DESCRIBE: &str = "select pg_relation_size(indexrelid), exists ( \
        select from pg_depend \
        left join pg_operator on (pg_operator.tableoid, pg_operator.oid) = (refclassid, refobjid) \
        join pg_proc on pg_proc.oid = case refclassid \
            when 'pg_proc'::regclass then refobjid else oprcode::oid end \
        join pg_language on pg_language.oid = prolang \
        where classid = 'pg_class'::regclass and objid = indexrelid \
            and lanname not in ('internal', 'c')), indisexclusion or indisunique \
    from pg_index where indexrelid = '$1' and indisvalid";
/// Postgres runs an index's expressions as the owner of its table, as it does for autovacuum.
const REBUILD: &str = "do $$ begin execute 'reindex index ' || '$1'::regclass::text; end $$";
const INVALIDATE: &str = "update pg_index set indisvalid = false where indexrelid = '$1'";
/// A constraint uses even an invalid index. One that is a page of zeros makes each write ask for its
/// `REINDEX` instead. Of the kinds that a constraint can have, only B-trees and hashes lost rows.
const BLANK: &str = "do $$ declare path text; zeros oid; begin \
    select pg_relation_filepath(oid) into path from pg_class join pg_index on indexrelid = oid \
        where oid = '$1' and relam in (403, 405) and (indisexclusion or indisunique); \
    if found then \
        zeros := lo_from_bytea(0, decode(repeat('00', 8192), 'hex')); \
        perform lo_export(zeros, path); \
        perform lo_unlink(zeros); \
    end if; end $$";
const STATEMENT_TIMEOUT: &str = "set statement_timeout = '5min'";
/// Rebuilt indexes stay in the scratch until the stop, so they get only one of this many parts of it.
const SCRATCH_PARTS: u64 = 4;
/// A session takes only so many answers.
const INDEXES_PER_SESSION: usize = 500;
const READ_RETRY_PAUSE: Duration = Duration::from_millis(250);

impl Repair<'_> {
    pub(super) async fn unlogged_indexes(&self, epoch: Lsn, scratch_pages: u32) -> Result<()> {
        if planted::is_on(STOPS_OF_0_2) {
            return Ok(());
        }
        let find = |floor| unlogged_indexes::suspects(self.storage, floor, epoch);
        let suspects = loop {
            match self.storage.at_floor(find).await {
                Err(error) if error.is_retryable() => sleep(READ_RETRY_PAUSE).await,
                found => break found?,
            }
        };
        if suspects.is_empty() {
            return Ok(());
        }
        let databases = Vec::from_iter(suspects.iter().map(|it| it.database.to_string()));
        let closed = query(&self.session(None).await?, &about(CLOSED, databases.join(","))).await?;
        let budget = u64::from(scratch_pages) * PAGE_BYTES as u64 / SCRATCH_PARTS;
        let rebuild = self.rebuild_all(&suspects, budget);
        if closed.is_empty() { rebuild.await } else { self.with_open_databases(rebuild).await }
    }

    async fn rebuild_all(&self, suspects: &[Suspects], mut budget: u64) -> Result<()> {
        for Suspects { database, indexes, .. } in suspects {
            let Some(name) = self.names(&[*database]).await?.pop() else { continue };
            let indexes = Vec::from_iter(indexes.iter().copied());
            for some in indexes.chunks(INDEXES_PER_SESSION) {
                in_database(&name, self.rebuild_in(&name, some, &mut budget).await)?;
            }
        }
        Ok(())
    }

    async fn rebuild_in(&self, database: &[u8], indexes: &[u32], budget: &mut u64) -> Result<()> {
        let open = async || {
            let session = self.session(Some(database)).await?;
            query(&session, LOCK_TIMEOUT).await?;
            query(&session, STATEMENT_TIMEOUT).await.map(|_| session)
        };
        let mut session = open().await?;
        for &index in indexes {
            if let Err(why) = rebuild(&session, index, budget).await {
                // The failure may have ended the session.
                if query(&session, "select").await.is_err() {
                    drop(session);
                    session = open().await?;
                }
                query(&session, &about(BLANK, index)).await?;
                query(&session, &about(INVALIDATE, index)).await?;
                let (compute, database) = (self.name, &*String::from_utf8_lossy(database));
                tracing::warn!(compute, database, index, %why, "an unlogged index awaits REINDEX");
            }
        }
        Ok(())
    }
}

async fn rebuild(session: &AdminSession, index: u32, budget: &mut u64) -> Result<()> {
    let Some(row) = query(session, &about(DESCRIBE, index)).await?.pop() else {
        return Ok(());
    };
    if column(&row, 1)? {
        return Err(Error::conflict("its functions may depend on the search path"));
    }
    let left = budget.checked_sub(column::<i64>(&row, 0)?.unsigned_abs());
    // A constraint's index that does not fit is rebuilt anyway, and leaves the others their share.
    let left = left.or(column::<bool>(&row, 2)?.then_some(*budget));
    let left = left.ok_or_else(|| Error::busy("it would crowd the scratch"))?;
    query(session, &about(REBUILD, index)).await?;
    *budget = left;
    Ok(())
}
