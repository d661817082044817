//! Removes what a branch still holds of values that were overwritten or deleted.

use std::sync::Arc;
use std::time::Duration;

use silt_base::{Context, Error, Result};
use silt_postgres::image::{CLOSE_DATABASES, OPEN_DATABASES};
use tokio::time::{sleep, timeout};
use tokio_postgres::types::Type;
use tokio_postgres::{Client, Row};

use crate::postmaster::{AdminSession, failed};
use crate::session::Sessions;

const TRANSACTION_PATIENCE: Duration = Duration::from_secs(10);
const TRANSACTION_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// A connection limit of -2 marks a database that is half dropped.
const DATABASES: &str = "select namesend(datname), datallowconn from pg_database \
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

/// `ANALYZE` alone keeps the statistics of a table without rows, and of a column that it skips. Each
/// table's are replaced in one transaction, so that no plan is made without any.
///
/// A table that cannot be analyzed loses its statistics only if it `may_lose` them. Otherwise that is
/// an error, unless it has none, or they describe another server's rows.
fn renew_statistics(may_lose: bool) -> String {
    format!(
        "do $$
declare
    relation oid;
    it record;
    had_any boolean;
    keeps_old boolean;
begin
    for relation in
        select oid from pg_class
        where relpersistence <> 't' and relkind in ('r', 'm', 'p', 'f') and oid in (
            select coalesce(indrelid, starelid)
            from pg_statistic left join pg_index on indexrelid = starelid
            union select stxrelid from pg_statistic_ext)
    loop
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
    let execute = async |script| admin.client.batch_execute(script).await.map_err(failed);
    if rewrites {
        let is_open = |_| Error::busy("an open or prepared transaction may still need old rows");
        timeout(TRANSACTION_PATIENCE, outlast_transactions(&admin)).await.map_err(is_open)??;
    }
    let databases = admin.client.query_typed(DATABASES, &[]).await.map_err(failed)?;
    if databases.iter().any(|row| matches!(row.try_get(1), Ok(false))) {
        execute(OPEN_DATABASES).await?;
    }
    let outcome = remove_from_each(sessions, &databases, rewrites).await;
    execute(CLOSE_DATABASES).await.and(outcome)
}

async fn remove_from_each(
    sessions: &Arc<Sessions>,
    databases: &[Row],
    rewrites: bool,
) -> Result<()> {
    for database in databases {
        let name: &[u8] = database.try_get(0).map_err(failed)?;
        let session = AdminSession::enter(name, sessions.connect_worker()?).await?;
        let outcome = remove_from(&session.client, rewrites).await.map_err(failed);
        outcome.context(format_args!("database {:?}", String::from_utf8_lossy(name)))?;
    }
    Ok(())
}

async fn remove_from(database: &Client, rewrites: bool) -> Result<(), tokio_postgres::Error> {
    database.batch_execute("set lock_timeout = '10s'").await?;
    database.batch_execute(&renew_statistics(rewrites)).await?;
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
