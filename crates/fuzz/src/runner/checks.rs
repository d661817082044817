//! Compares all that a branch holds with its reference, and looks for damage in it.

use silt_base::{Context, Error, Result};

use super::connection::Answer;
use super::pair::{Pair, Session};
use crate::schema::{CONTROL_DATABASE, DENSE_BLOOM, INDEX_SLOTS, PRIMARY_KEY};
use crate::tally::Tally;

/// The databases that a script has made.
pub const DATABASES: &str = "select datname from pg_database where datname ~ '^d[0-9]'";

/// Holds for a row `c` of `pg_class` if its size can be read without waiting.
pub const IS_UNLOCKED: &str = "c.oid not in (select relation from pg_locks \
    where mode = 'AccessExclusiveLock' and relation is not null)";

const SHARED_STATE: &[&str] = &[
    "select datname, spcname from pg_database d join pg_tablespace s on s.oid = dattablespace",
    "select rolname, rolconnlimit from pg_roles where rolname ~ '^r[0-9]'",
    "select count(*), sum(id) from commits",
    "select count(*), sum(n) from ballast",
];

const DATABASE_STATE: &[&str] = &[
    "select relname, count(*), sum(hashtext(attname || atttypid::regtype || attnum)) \
        from pg_attribute join pg_class c on c.oid = attrelid \
        where relnamespace = 'public'::regnamespace and not attisdropped group by 1",
    "select oid, md5(lo_get(oid)) from pg_largeobject_metadata",
];

const RELATIONS: &str = "select relname, relkind, relpersistence, amname, indisvalid, \
    reloptions, (select spcname from pg_tablespace where oid = reltablespace) \
    from pg_class c left join pg_am m on m.oid = relam left join pg_index on indexrelid = c.oid \
    where relnamespace = 'public'::regnamespace";

const CATALOG_DAMAGE: &[&str] = &[
    "select relname, msg from pg_class, fuzz.verify_heapam(oid) \
        where relnamespace = 'pg_catalog'::regnamespace and relkind = 'r'",
    "select relname from pg_class where case when relkind = 'i' \
        and relnamespace = 'pg_catalog'::regnamespace then fuzz.bt_index_check(oid, true) is null end",
];

/// `pg_check_visible` raises false alarms while another session holds the horizon back.
const NOBODY_HOLDS_THE_HORIZON: &str = "not exists (select from pg_prepared_xacts) \
    and not exists (select from pg_stat_activity where pid <> pg_backend_pid() \
    and (backend_xid is not null or backend_xmin is not null))";

/// `verify_heapam` wants the TOAST of every row that was deleted after its snapshot's `xmin`, but a
/// transaction of another database holds only that back, and `REINDEX CONCURRENTLY` drops them.
/// The TOAST of live rows is always read, for the table's digest.
const NO_OLD_XID_RUNS: &str =
    "pg_snapshot_xmin(pg_current_snapshot()) = pg_snapshot_xmax(pg_current_snapshot())";

/// Checks every database. It passes over what an open or prepared transaction has locked.
pub async fn check(pair: &Pair, salt: u64, tally: &mut Tally) -> Result<()> {
    let control = pair.connect(CONTROL_DATABASE).await?;
    for sql in SHARED_STATE {
        control.rows(sql).await?;
    }
    // A read-only compute is a standby, where Postgres lists none.
    if !pair.is_read_only {
        control.rows("select gid, database from pg_prepared_xacts").await?;
    }
    for database in control.rows(DATABASES).await? {
        let session = pair.connect(&database).await?;
        let mut checker = Checker { session, is_read_only: pair.is_read_only, salt, tally };
        checker.database().await.context(format_args!("database {database}"))?;
    }
    Ok(())
}

struct Checker<'a> {
    session: Session,
    is_read_only: bool,
    salt: u64,
    tally: &'a mut Tally,
}

impl Checker<'_> {
    async fn database(&mut self) -> Result<()> {
        for sql in DATABASE_STATE {
            self.session.rows(sql).await?;
        }
        let relations = self.session.rows(RELATIONS).await?;
        let relations = relations.iter().map(|row| row.split('|').collect::<Vec<_>>());
        // A read-only compute is a standby, where Postgres does not read unlogged relations.
        let relations: Vec<_> = relations.filter(|it| !self.is_read_only || it[2] != "u").collect();
        for relation in &relations {
            if let [table, "r" | "m", ..] = relation[..] {
                self.table(table).await?;
                if relation[2] == "u" {
                    self.tally.add("unlogged tables checked");
                }
            }
        }
        self.force_plans().await?;
        for relation in &relations {
            if let [index, "i", _, method, "t", ..] = relation[..] {
                self.index(index, method).await.context(format_args!("index {index}"))?;
            }
        }
        if self.salt.is_multiple_of(5) {
            // This size comes from listing directories.
            self.expect_nothing(&format!(
                "select sum(pg_relation_size(c.oid)), pg_database_size(current_database()) \
                from pg_class c where not relisshared and relpersistence = 'p' and {IS_UNLOCKED} \
                having sum(pg_relation_size(c.oid)) > pg_database_size(current_database())"
            ))
            .await?;
            for sql in CATALOG_DAMAGE {
                self.expect_nothing(sql).await?;
            }
        }
        Ok(())
    }

    async fn table(&mut self, table: &str) -> Result<()> {
        let digest = format!(
            "select id / 500, count(*), sum(hashtextextended(whole::text, 0)) \
            from {table} whole group by 1"
        );
        if !self.compare(&digest).await? {
            return Ok(());
        }
        self.tally.add("tables compared");
        let heap = format!(
            "select * from fuzz.verify_heapam('{table}', check_toast => {NO_OLD_XID_RUNS})"
        );
        self.expect_nothing(&heap).await?;
        // Postgres learns a file's size in two ways: here by `stat`, and by `lseek`.
        self.expect_nothing(&format!(
            "select * from pg_relation_size('{table}') bytes, \
            (select count(*) from fuzz.pg_visibility_map('{table}')) blocks \
            where bytes <> count * 8192"
        ))
        .await?;
        if !self.is_read_only {
            self.expect_nothing(&format!(
                "select 'not frozen', * from fuzz.pg_check_frozen('{table}') union all \
                select 'not visible', * from fuzz.pg_check_visible('{table}') \
                where {NOBODY_HOLDS_THE_HORIZON}"
            ))
            .await?;
        }
        Ok(())
    }

    /// From here on Silt scans indexes, and the reference scans tables.
    async fn force_plans(&self) -> Result<()> {
        let Session { silt, reference } = &self.session;
        reference.rows("set enable_indexscan = off; set enable_bitmapscan = off").await?;
        let bitmaps_only = self.salt.is_multiple_of(2);
        silt.rows(&format!(
            "set enable_seqscan = off; set enable_hashjoin = off; set enable_mergejoin = off; \
            set random_page_cost = 1; set enable_indexscan = {}",
            !bitmaps_only
        ))
        .await
        .map(drop)
    }

    async fn index(&mut self, index: &str, method: &str) -> Result<()> {
        let (table, name) = index.split_once('_').unwrap_or_default();
        let slot =
            INDEX_SLOTS.iter().chain([&PRIMARY_KEY, &DENSE_BLOOM]).find(|slot| slot.name == name);
        if let Some(slot) = slot {
            let probe = format!(
                "select count(*), sum(hashint4extended(id::int, g)) \
                from generate_series(0, {}) g join {table} on {}",
                slot.probes - 1,
                slot.probe
            );
            if !self.compare(&probe).await.context("an index scan differs from a table scan")? {
                return Ok(());
            }
            let plan = self.session.silt.rows(&format!("explain {probe}")).await?;
            if plan.iter().any(|line| line.contains(index)) {
                self.tally.add(format!("index scans compared: {method}"));
            }
        }
        let sql = match method {
            "brin" => format!("select * from fuzz.brin_check('{index}')"),
            // The stronger check blocks writers, and a standby refuses it.
            "btree" if self.is_read_only || self.salt.is_multiple_of(3) => {
                format!("select 1 where fuzz.bt_index_check('{index}', true) is null")
            }
            "btree" => {
                format!("select 1 where fuzz.bt_index_parent_check('{index}', true, true) is null")
            }
            _ => return Ok(()),
        };
        self.expect_nothing(&sql).await
    }

    /// Returns false if a lock is in the way.
    async fn compare(&self, sql: &str) -> Result<bool> {
        let expectation = self.session.expect(sql).await?;
        match &expectation.answer {
            Answer::Rows { .. } => self.session.confirm(sql, &expectation).await.map(|()| true),
            answer if answer.is_conflict() => Ok(false),
            failed => Err(Error::internal(format_args!("{sql}\n  failed on stock: {failed}"))),
        }
    }

    /// Runs a query whose rows describe damage.
    async fn expect_nothing(&mut self, sql: &str) -> Result<()> {
        if self.session.reference.answer(sql, None).await.is_conflict() {
            return Ok(());
        }
        self.tally.add("checks of structure");
        match self.session.silt.answer(sql, None).await {
            Answer::Rows { rows, .. } if rows.is_empty() => Ok(()),
            found => {
                let stock = self.session.reference.answer(sql, None).await;
                Err(Error::damaged(format_args!("{sql}\n  stock: {stock}\n  Silt:  {found}")))
            }
        }
    }
}
