//! Rebuilds the unlogged indexes that Silt 0.2 may have damaged. See [`unlogged_indexes`].
//!
//! One that cannot be rebuilt is marked as invalid, which no query then uses. If a constraint rests
//! on it, writes fail too, so a constraint's hash index is first checked, and kept if it is sound.

use std::time::Duration;

use silt_base::{Error, Key, Lsn, Result, planted};
use silt_postgres::Store;
use silt_postgres::directory::RelationPath;
use silt_postgres::legacy::hash_check::HashCheck;
use silt_postgres::legacy::unlogged_indexes::{self, Suspects};
use silt_postgres::page::{PAGE_BYTES, Tid};
use tokio::time::sleep;
use tokio_postgres::error::SqlState;

use super::repair::{LOCK_TIMEOUT, Repair, about, column, in_database, query};
use crate::postmaster::{AdminSession, failed};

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
/// The files of a constraint's hash index and of its table.
const HASH_FILES: &str = "select pg_relation_filepath(indexrelid), pg_relation_filepath(indrelid) \
    from pg_index, pg_class own, pg_class heap \
    where indexrelid = '$1' and indisvalid and indisexclusion \
        and (own.oid, own.relam, heap.oid, heap.relam) = (indexrelid, 405, indrelid, 2)";
/// Fails if one of the tuples `$2` is a row that belongs in the index. Unless `$3` allows the index's
/// expressions to be used, every row does. They run as the table's owner, in a transaction that never
/// commits. The lock shows that no prepared transaction has rows there.
const REQUIRE_NO_ROW: &str = "begin; do $$ declare it record; begin \
    select indrelid::regclass as heap, relowner::regrole as owner, \
        $3 and num_nonnulls(indexprs, indpred) > 0 as runs_code, \
        case when $3 then format('num_nonnulls(%s) = 1 and %s', \
            pg_get_indexdef(indexrelid, 1, false), coalesce(pg_get_expr(indpred, indrelid), 'true')) \
            else 'true' end as belongs \
        into strict it from pg_index join pg_class on oid = indrelid where indexrelid = '$1'; \
    set local session_replication_role = replica; set local row_security = off; set local jit = off; \
    set local enable_seqscan = off; set local enable_indexscan = off; \
    set local enable_bitmapscan = off; set local enable_tidscan = on; \
    set local check_function_bodies = off; \
    execute format('lock table only %s in share mode', it.heap); \
    execute format( \
        'create function pg_temp.has_row() returns bool security definer language sql as %L', \
        format('select exists (select from only %s where ctid = any(%L) and %s)', \
            it.heap, '{$2}', it.belongs)); \
    if it.runs_code then execute format('alter function pg_temp.has_row owner to %s', it.owner); end if; \
    if pg_temp.has_row() then raise 'it lacks a row'; end if; end $$";
/// Makes each use of an index fail until its `REINDEX`. A B-tree or a hash that is a page of zeros asks
/// for that. Other kinds could take such a page for their own, so they get none.
///
/// Unless `$2` says that it is still valid, only a constraint's needs this, which uses even an invalid
/// index. Of the kinds that a constraint can have, only those two lost rows.
const BLANK: &str = "do $$ declare path text; pages int; zeros oid; begin \
    select pg_relation_filepath(oid), (relam in (403, 405))::int into path, pages \
        from pg_class join pg_index on indexrelid = oid \
        where oid = '$1' and ($2 or relam in (403, 405) and (indisexclusion or indisunique)); \
    if found then \
        zeros := lo_from_bytea(0, decode(repeat('00', 8192 * pages), 'hex')); \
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
        let suspects = self.insist(find).await?;
        if suspects.is_empty() {
            return Ok(());
        }
        let databases = Vec::from_iter(suspects.iter().map(|it| it.database.to_string()));
        let closed = query(&self.session(None).await?, &about(CLOSED, databases.join(","))).await?;
        let budget = u64::from(scratch_pages) * PAGE_BYTES as u64 / SCRATCH_PARTS;
        let rebuild = self.rebuild_all(&suspects, budget);
        if closed.is_empty() { rebuild.await } else { self.with_open_databases(rebuild).await }
    }

    async fn insist<T, Read>(&self, read: impl Fn(Lsn) -> Read) -> Result<T>
    where
        Read: Future<Output = Result<T>>,
    {
        loop {
            match self.storage.at_floor(&read).await {
                Err(error) if error.is_retryable() => sleep(READ_RETRY_PAUSE).await,
                found => return found,
            }
        }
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
        let mut session = self.bounded_session(database).await?;
        let (compute, name) = (self.name, &*String::from_utf8_lossy(database));
        for &index in indexes {
            match self.is_sound_hash(&session, database, index).await {
                Ok(true) => continue,
                Ok(false) => {}
                Err(why) => tracing::info!(compute, database = name, index, %why, "a check failed"),
            }
            if let Err(why) = rebuild(&session, index, budget).await {
                // The failure may have ended the session.
                if query(&session, "select").await.is_err() {
                    drop(session);
                    session = self.bounded_session(database).await?;
                }
                set_aside(&session, index).await?;
                let message = "an unlogged index awaits REINDEX";
                tracing::warn!(compute, database = name, index, %why, "{message}");
            }
        }
        Ok(())
    }

    async fn bounded_session(&self, database: &[u8]) -> Result<AdminSession> {
        let session = self.session(Some(database)).await?;
        query(&session, LOCK_TIMEOUT).await?;
        query(&session, STATEMENT_TIMEOUT).await.map(|_| session)
    }

    /// False unless it is a constraint's hash index. Fails if that cannot be shown to be sound.
    async fn is_sound_hash(
        &self,
        session: &AdminSession,
        database: &[u8],
        index: u32,
    ) -> Result<bool> {
        let Some(paths) = query(session, &about(HASH_FILES, index)).await?.pop() else {
            return Ok(false);
        };
        let file = |number| {
            let path = RelationPath::parse(column(&paths, number)?);
            path.map(|it| it.relation).ok_or_else(|| Error::invalid("Postgres has named no file"))
        };
        let read = |keys: Vec<Key>| async move {
            self.insist(|floor| self.storage.get_many(&keys, floor)).await
        };
        let mut check = HashCheck::begin(read, file(0)?, file(1)?).await?;
        loop {
            let tuples = check.next().await?;
            if tuples.is_empty() {
                return Ok(true);
            }
            require_no_row(self.bounded_session(database).await?, index, &tuples).await?;
        }
    }
}

/// It takes the session, in which the tenant's code may have run.
async fn require_no_row(session: AdminSession, index: u32, tuples: &[Tid]) -> Result<()> {
    let described = query(&session, &about(DESCRIBE, index)).await?.pop();
    let has_functions = described.map_or(Ok(true), |row| column(&row, 1))?;
    let tuples = Vec::from_iter(tuples.iter().map(|it| format!(r#""({},{})""#, it.block, it.slot)));
    let script = about(REQUIRE_NO_ROW, index).replace("$3", &(!has_functions).to_string());
    session.client.batch_execute(&script.replace("$2", &tuples.join(","))).await.map_err(failed)
}

/// Keeps Postgres from relying on the index. A prepared transaction that drops it holds its row, which
/// then stays valid, and may yet be rolled back.
async fn set_aside(session: &AdminSession, index: u32) -> Result<()> {
    let blank = |is_valid: bool| about(BLANK, index).replace("$2", &is_valid.to_string());
    query(session, &blank(false)).await?;
    match session.client.batch_execute(&about(INVALIDATE, index)).await {
        Err(held) if held.code() == Some(&SqlState::LOCK_NOT_AVAILABLE) => {
            query(session, &blank(true)).await.map(drop)
        }
        marked => marked.map_err(failed),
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
