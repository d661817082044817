//! Removes what a branch still holds of values that were overwritten or deleted.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use silt_base::{Context, Error, Result};
use silt_postgres::image::{CLOSE_DATABASES, OPEN_DATABASES};
use tokio::time::{sleep, timeout};
use tokio_postgres::Row;
use tokio_postgres::error::SqlState;
use tokio_postgres::types::Type;

use crate::compute::Compute;
use crate::postmaster::{AdminSession, failed};
use crate::session::Sessions;

const TRANSACTION_PATIENCE: Duration = Duration::from_secs(10);
const TRANSACTION_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// How long the answer waits for statistics that were dropped to be made anew.
const ANALYZE_PATIENCE: Duration = Duration::from_secs(1);
const LOCKED_TABLE_INTERVAL: Duration = Duration::from_secs(1);
const LOCKED_TABLE_PATIENCE: Duration = Duration::from_hours(1);

/// A connection limit of -2 marks a database that is half dropped.
const DATABASES: &str = "select namesend(datname), datallowconn, oid from pg_database \
    where datconnlimit <> -2 and (datallowconn or datname <> 'template0') order by oid";
const NEXT_TRANSACTION: &str = "select pg_snapshot_xmax(pg_current_snapshot())::xid::text";
/// The asker's own snapshot stands for transactions that have written, and for prepared ones.
/// Autovacuum is cancelled, since the rewrite does its work.
const OLDER_SNAPSHOT: &str = "select \
    case when backend_type = 'autovacuum worker' then pg_cancel_backend(pid) end \
    from pg_stat_get_activity(null) where age(backend_xmin) > age($1::xid) limit 1";

/// The search path for the functions in the indexes of the table `c`: the one that its owner logs in
/// with, and then the schemas of the table and those functions, in case only sessions set one.
/// Postgres runs the functions as that owner. No query of ours may look a name up on this path.
const SEARCH_PATH: &str = r#"concat_ws(', ',
    nullif(coalesce((
        select substr(setting, length('search_path=') + 1)
        from pg_db_role_setting, unnest(setconfig) setting
        where starts_with(setting, 'search_path=') and setrole in (0, c.relowner)
            and setdatabase in (0, (select oid from pg_database where datname = current_database()))
        order by setrole desc, setdatabase desc limit 1), '"$user", public'), ''),
    (with tables as (
        select c.oid union select relid from pg_partition_tree(case c.relkind when 'p' then c.oid end)
    ), users (classid, objid) as (
        select 'pg_class'::regclass::oid, indexrelid from pg_index
        where indrelid = any(array(table tables))
        union all select tableoid, oid from pg_statistic_ext where stxrelid = any(array(table tables)))
    select c.relnamespace::regnamespace::text || ', '
        || string_agg(distinct pronamespace::regnamespace::text, ', ')
    from users join pg_depend using (classid, objid)
        join pg_proc p on (p.tableoid, p.oid) = (refclassid, refobjid)),
    'public')"#;
const TABLE_NAME: &str = "format('%s.%I', c.relnamespace::regnamespace, c.relname)";
const SET_SEARCH_PATH: &str = "select \
    pg_catalog.set_config('search_path', pg_catalog.convert_from($1, 'SQL_ASCII'), false)";

/// The tables that have statistics of their own, of an index, or extended ones.
const ANALYZED: &str = "select oid from pg_class
    where relpersistence <> 't' and relkind in ('r', 'm', 'p', 'f') and oid in (
        select coalesce(indrelid, starelid)
        from pg_statistic left join pg_index on indexrelid = starelid
        union select stxrelid from pg_statistic_ext)";

/// Deletes the statistics of the tables `$1`, or of all if that is null, and gives those that had any.
/// A parent's statistics have its children's values, and the WAL tells of no unlogged table.
/// If `$1` has `pg_inherits`, any parent may have lost a child.
fn delete_statistics() -> String {
    format!(
        "with recursive changed (oid) as (
            select oid from pg_class where $1 is null or oid = any($1) or relpersistence = 'u'
                or 'pg_inherits'::regclass::oid = any($1)
                    and (relkind = 'p' or oid in (select starelid from pg_statistic where stainherit))
            union select inhparent from pg_inherits join changed on inhrelid = oid),
        tables as ({ANALYZED} intersect table changed),
        plain as (delete from pg_statistic where starelid in (
            table tables union select indexrelid from pg_index where indrelid in (table tables))),
        extended as (delete from pg_statistic_ext_data where stxoid in (
            select oid from pg_statistic_ext where stxrelid in (table tables)))
        select array(table tables)"
    )
}

/// `ANALYZE` alone keeps the statistics of a table without rows, and of a column that it skips. Each
/// table's are replaced in one transaction, so that no plan is made without any.
///
/// A table that cannot be analyzed loses its statistics only if it `may_lose` them. Otherwise that is
/// an error, unless it has none, or they describe another server's rows.
fn renew_statistics(tables: &str, may_lose: bool) -> String {
    format!(
        "do $$
declare
    relation oid;
    it record;
    had_any boolean;
    keeps_old boolean;
begin
    for relation in {tables} loop
        select relkind, {TABLE_NAME} as name, {SEARCH_PATH} as path into it
        from pg_class c where oid = relation;
        continue when not found;
        if it.relkind in ('r', 'p') then
            execute format('lock table only %s in share update exclusive mode', it.name);
        end if;
        delete from pg_statistic where starelid =
            any(relation || array(select indexrelid from pg_index where indrelid = relation));
        had_any = found;
        delete from pg_statistic_ext_data
        where stxoid in (select oid from pg_statistic_ext where stxrelid = relation);
        had_any = had_any or found;
        begin
            execute format('select set_config(''search_path'', %L, true); analyze %s;
                set local search_path = pg_catalog', it.path, it.name);
            keeps_old = false;
        exception
            when lock_not_available or transaction_rollback or insufficient_resources then raise;
            when others then
                keeps_old = had_any and not {may_lose};
                if keeps_old and it.relkind <> 'f' then
                    raise 'cannot analyze %: %', it.name, sqlerrm;
                end if;
                raise log 'cannot analyze %: %', it.name, sqlerrm;
        end;
        if keeps_old then rollback; else commit; end if;
    end loop;
end $$"
    )
}

/// Each search path, with the tables to rewrite under it. If one path serves all indexes that use more
/// than Postgres's own functions, its list is empty, which means every table.
fn rewrites_by_path() -> String {
    format!(
        "with special as (
            select oid, {SEARCH_PATH} as path from pg_class c
            where relkind in ('r', 'm') and relpersistence <> 't' and oid in (
                select indrelid from pg_index join pg_depend on objid = indexrelid
                where classid = 'pg_class'::regclass and refclassid::regclass::text
                    in ('pg_proc', 'pg_operator', 'pg_opclass', 'pg_type')))
        select textsend(coalesce(path, (select min(path) from special), 'pg_catalog')),
            case when (select count(distinct path) from special) > 1
                then string_agg({TABLE_NAME}, ',') else '' end
        from pg_class c left join special using (oid)
        where relkind in ('r', 'm') and relpersistence <> 't' group by 1"
    )
}

/// Renews the statistics of every database. If it `rewrites`, dead rows and dropped columns go too,
/// which locks each table in turn. Safe to cut short and repeat.
pub async fn remove(sessions: &Arc<Sessions>, rewrites: bool) -> Result<()> {
    let _keeps_it_awake = sessions.admit_client()?;
    let admin = AdminSession::open(|| sessions.connect_worker()).await?;
    if rewrites {
        let is_open = |_| Error::busy("an open or prepared transaction may still need old rows");
        timeout(TRANSACTION_PATIENCE, outlast_transactions(&admin)).await.map_err(is_open)??;
    }
    let remove = |_, session| remove_from(session, rewrites);
    in_databases(sessions, &admin, |_| true, remove).await.map(drop)
}

/// Deletes the statistics of `tables`, which are OIDs of databases and of tables, or else of all. That
/// locks and reads no table. `ANALYZE` follows, and goes on after the answer if it takes long.
pub async fn drop_statistics(compute: &Arc<Compute>, tables: Option<&[(u32, u32)]>) -> Result<()> {
    let keeps_it_awake = compute.sessions.admit_client()?;
    let admin = AdminSession::open(|| compute.sessions.connect_worker()).await?;
    let of = |database| {
        Some(Vec::from_iter(tables?.iter().filter(|it| it.0 == database).map(|it| it.1)))
    };
    let delete = |database, session: AdminSession| async move {
        let (sql, tables) = (delete_statistics(), of(database));
        let rows = session.client.query_typed(&sql, &[(&tables, Type::OID_ARRAY)]).await?;
        let bare: Vec<u32> = rows.first().map_or(Ok(Vec::new()), |it| it.try_get(0))?;
        Ok((!bare.is_empty()).then_some((session, bare)))
    };
    let is_changed = |database| of(database).is_none_or(|it| !it.is_empty());
    let bare = in_databases(&compute.sessions, &admin, is_changed, delete).await?;
    let compute = compute.clone();
    // Its statements fail once the compute stops.
    let analyze = tokio::spawn(async move {
        let _keeps_it_awake = keeps_it_awake;
        let each = bare.into_iter().flatten().map(|(session, tables)| analyze(session, tables));
        for error in join_all(each).await.into_iter().filter_map(|it| it.map_err(failed).err()) {
            tracing::info!(compute = compute.label, %error, "cannot renew statistics");
        }
    });
    let _ = timeout(ANALYZE_PATIENCE, analyze).await;
    Ok(())
}

/// Comes back later to a table that is locked. To wait with a snapshot could be a deadlock with
/// `CREATE INDEX CONCURRENTLY`, which Postgres might end by failing that.
async fn analyze(session: AdminSession, tables: Vec<u32>) -> Result<(), tokio_postgres::Error> {
    let (mut tables, began) = (VecDeque::from(tables), Instant::now());
    session.client.batch_execute("set lock_timeout = '100ms'").await?;
    while let Some(table) = tables.pop_front() {
        let sql = renew_statistics(&format!("select {table}::oid"), true);
        match session.client.batch_execute(&sql).await {
            Err(error)
                if error.code() == Some(&SqlState::LOCK_NOT_AVAILABLE)
                    && began.elapsed() < LOCKED_TABLE_PATIENCE =>
            {
                tables.push_back(table);
                sleep(LOCKED_TABLE_INTERVAL).await;
            }
            outcome => outcome?,
        }
    }
    Ok(())
}

/// Gives `work` the OID of each database that `is_wanted`, and a session there, even if it is closed.
async fn in_databases<T, Work: Future<Output = Result<T, tokio_postgres::Error>>>(
    sessions: &Arc<Sessions>,
    admin: &AdminSession,
    is_wanted: impl Fn(u32) -> bool,
    work: impl Fn(u32, AdminSession) -> Work,
) -> Result<Vec<T>> {
    let execute = async |script| admin.client.batch_execute(script).await.map_err(failed);
    let read = |row: &Row| Ok((row.try_get(0)?, row.try_get(1)?, row.try_get(2)?));
    let rows = admin.client.query_typed(DATABASES, &[]).await.map_err(failed)?;
    let mut databases: Vec<(Vec<u8>, bool, u32)> =
        rows.iter().map(read).collect::<Result<_, _>>().map_err(failed)?;
    databases.retain(|(.., id)| is_wanted(*id));
    if databases.iter().any(|(_, is_open, _)| !is_open) {
        execute(OPEN_DATABASES).await?;
    }
    let visit_each = async {
        let mut outcomes = Vec::new();
        for (name, _, id) in databases {
            let session = AdminSession::enter(&name, sessions.connect_worker()?).await?;
            session.client.batch_execute("set lock_timeout = '10s'").await.map_err(failed)?;
            let outcome = work(id, session).await.map_err(failed);
            outcomes.push(
                outcome.context(format_args!("database {:?}", String::from_utf8_lossy(&name)))?,
            );
        }
        Ok(outcomes)
    };
    let outcomes = visit_each.await;
    execute(CLOSE_DATABASES).await.and(outcomes)
}

async fn remove_from(session: AdminSession, rewrites: bool) -> Result<(), tokio_postgres::Error> {
    let database = &session.client;
    database.batch_execute(&renew_statistics(ANALYZED, rewrites)).await?;
    if rewrites {
        for group in database.query_typed(&rewrites_by_path(), &[]).await? {
            let (path, tables): (&[u8], &str) = (group.try_get(0)?, group.try_get(1)?);
            database.query_typed(SET_SEARCH_PATH, &[(&path, Type::BYTEA)]).await?;
            database.batch_execute(&format!("vacuum full {tables}")).await?;
        }
    }
    Ok(())
}

/// A rewrite keeps the dead rows that any snapshot can see.
async fn outlast_transactions(admin: &AdminSession) -> Result<()> {
    let next = admin.client.query_one(NEXT_TRANSACTION, &[]).await.map_err(failed)?;
    let next: &str = next.try_get(0).map_err(failed)?;
    loop {
        let older = admin.client.query_typed(OLDER_SNAPSHOT, &[(&next, Type::TEXT)]).await;
        if older.map_err(failed)?.is_empty() {
            return Ok(());
        }
        sleep(TRANSACTION_CHECK_INTERVAL).await;
    }
}
