//! Removes what a branch still holds of values that were overwritten or deleted.

use std::sync::Arc;
use std::time::Duration;

use silt_base::{Context, Error, Result};
use silt_postgres::image::{CLOSE_DATABASES, OPEN_DATABASES};
use tokio::time::{sleep, timeout};
use tokio_postgres::Row;
use tokio_postgres::types::Type;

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

/// `ANALYZE` alone keeps the statistics of a table without rows, and of a column that it skips. Each
/// table's are replaced in one transaction, so that no plan is made without any. An index's functions
/// may need the usual search path; Postgres runs them as the table's owner.
const RENEW_STATISTICS: &str = "do $$
declare
    relation oid;
    kind \"char\";
begin
    for relation, kind in
        select oid, relkind from pg_class
        where relpersistence <> 't' and relkind in ('r', 'm', 'p', 'f') and oid in (
            select coalesce(indrelid, starelid)
            from pg_statistic left join pg_index on indexrelid = starelid
            union select stxrelid from pg_statistic_ext)
    loop
        continue when not exists (select from pg_class where oid = relation);
        if kind in ('r', 'p') then
            execute format('lock table only %s in share update exclusive mode', relation::regclass);
        end if;
        delete from pg_statistic where starelid =
            any(relation || array(select indexrelid from pg_index where indrelid = relation));
        delete from pg_statistic_ext_data
        where stxoid in (select oid from pg_statistic_ext where stxrelid = relation);
        begin
            execute format('set local search_path = pg_catalog, public; analyze %s;
                set local search_path = pg_catalog', relation::regclass);
        exception
            when lock_not_available or transaction_rollback or insufficient_resources then raise;
            when others then raise log '% is left without statistics: %', relation::regclass, sqlerrm;
        end;
        commit;
    end loop;
end $$";

/// Renews the statistics of every database. If it `rewrites`, dead rows and dropped columns go too,
/// which locks each table in turn. Safe to cut short and repeat.
pub async fn remove(sessions: &Arc<Sessions>, rewrites: bool) -> Result<()> {
    let _keeps_it_awake = sessions.admit_client()?;
    let admin = sessions.open_admin().await?;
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
    let mut statements = vec!["set lock_timeout = '10s'", RENEW_STATISTICS];
    if rewrites {
        statements.extend(["set search_path = pg_catalog, public", "vacuum full"]);
    }
    for database in databases {
        let name: &[u8] = database.try_get(0).map_err(failed)?;
        let session = AdminSession::enter(name, sessions.connect_host()?).await?;
        for statement in &statements {
            let outcome = session.client.batch_execute(statement).await.map_err(failed);
            outcome.context(format_args!("database {:?}", String::from_utf8_lossy(name)))?;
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
