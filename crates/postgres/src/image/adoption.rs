//! Makes a copy of someone's own Postgres fit to be a tenant.
//!
//! It is recovered and checked, and gets Silt's roles. Its superusers become ordinary roles.

use silt_base::{Context, Error, Result};

use super::contents::{Contents, path_of};
use super::roles::{ADMIN_IS_TAKEN, ADMIN_ROLE, APP_IS_USED};
use super::sanitizer::{self, REFUSE_INIT_FORKS, Subject, SuperuserAccess};
use super::staging::{ROLES, StagingDirectory, TEMPLATE_DATABASE};
use super::{APP_DATABASE, Sanitizer, checksums, recovery};
use crate::RelationFile;
use crate::directory::path::PREPARED;

const SKIP_BUILT_IN_OIDS: &str = include_str!("sql/skip_built_in_oids.sql");
const TRY_COLLATIONS: &str = include_str!("sql/try_collations.sql");
const ADVANCE_SEQUENCES: &str = include_str!("sql/advance_sequences.sql");

/// The database that clients expect to find.
const MAINTENANCE_DATABASE: &str = "postgres";

/// Postgres gives its first role the OID 10.
const LATER_ADMIN: &str = "SELECT rolname FROM pg_authid WHERE rolname = 'admin' AND oid <> 10";
const APP: &str = "SELECT rolname FROM pg_authid WHERE rolname = 'app'";
/// A connection limit of -2 marks a database that is half dropped.
const DATABASES: &str = "SELECT datname FROM pg_database WHERE datallowconn AND datconnlimit <> -2";
const TABLE_COUNT: &str = "SELECT count(*) FROM pg_class WHERE oid >= 16384 AND relkind = 'r'";
const MISSING_FILES: &str = "SELECT pg_relation_filepath(oid) FROM pg_class
    WHERE relpersistence = 'p' AND pg_relation_filepath(oid) IS NOT NULL
        AND (pg_stat_file(pg_relation_filepath(oid), true)).size IS NULL LIMIT 3";

/// The catalogs from which `sanitize.sql` removes secrets.
const REWRITE_SECRETS: &str = "SET search_path = pg_catalog;\n
    VACUUM FULL pg_authid, pg_subscription, pg_user_mapping, pg_foreign_server,
        pg_foreign_data_wrapper, pg_foreign_table, pg_statistic;\n";

/// A database of the source that takes connections.
pub struct Adopted {
    name: String,
    tables: u64,
}

/// `was_standby` is for a copy that has been promoted already. Also returns each privilege, secret
/// or stray segment that was left behind.
pub fn adopt(
    staging: &StagingDirectory,
    was_standby: bool,
    sanitizer: &mut Sanitizer,
) -> Result<(Vec<Adopted>, Vec<String>)> {
    let recovered = recovery::recover(staging, None);
    let started =
        recovered.and_then(|it| staging.execute(TEMPLATE_DATABASE, "").and(Ok(it.source)));
    let control = started.context("recovering the copy")?;
    if control.has_data_checksums {
        checksums::check_copy(&staging.tree()?, staging.binaries.version())?;
    }
    let mut removed = sanitizer.clear_catalogs(staging)?;

    if sanitizer.superuser == ADMIN_ROLE
        && !staging.query(TEMPLATE_DATABASE, LATER_ADMIN)?.is_empty()
    {
        return Err(Error::invalid(format_args!("the source has a role admin: {ADMIN_IS_TAKEN}")));
    }
    let is_app_free = !is_app_used(staging)?;
    staging.execute(
        TEMPLATE_DATABASE,
        &format!("SET search_path = pg_catalog;\n\n{SKIP_BUILT_IN_OIDS}"),
    )?;
    removed.extend(sanitizer.name_heir(staging)?);
    let mut databases = staging.query(TEMPLATE_DATABASE, DATABASES)?;
    let mut script = ROLES.to_owned();
    if !databases.iter().any(|name| name == MAINTENANCE_DATABASE) {
        script += &format!("\nCREATE DATABASE {MAINTENANCE_DATABASE} TEMPLATE template0;\n");
        databases.push(MAINTENANCE_DATABASE.into());
    }
    staging.execute(TEMPLATE_DATABASE, &script)?;

    let mut counted = Vec::new();
    for name in databases {
        let tables = count_tables(staging, &name).context(format_args!("database {name:?}"))?;
        counted.push(Adopted { name, tables });
    }
    removed.extend(sanitizer.sanitize(staging, Subject::Import { is_app_free })?);
    if control.is_standby || was_standby {
        for database in staging.rows(TEMPLATE_DATABASE.as_bytes(), "", sanitizer::DATABASES)? {
            staging.run_script(&database, ADVANCE_SEQUENCES)?;
        }
    }
    let orphans = drop_orphaned_strays(staging)?;
    drop_dead_secrets(staging)?;
    Ok((counted, removed.into_iter().map(|change| change.line).chain(orphans).collect()))
}

fn is_app_used(staging: &StagingDirectory) -> Result<bool> {
    if staging.query(TEMPLATE_DATABASE, APP)?.is_empty() {
        return Ok(false);
    }
    for database in staging.rows(TEMPLATE_DATABASE.as_bytes(), "", sanitizer::DATABASES)? {
        if !staging.rows(&database, "", APP_IS_USED)?.is_empty() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// A base backup can have a stray segment of a table that was dropped meanwhile, or of an index that
/// was still being built. Returns a line for each.
///
/// The sanitizer has refused a prepared transaction that would bring such a relation to light.
fn drop_orphaned_strays(staging: &StagingDirectory) -> Result<Vec<String>> {
    let (data, mut lines) = (staging.tree()?, Vec::new());
    for stray in Contents::strays(&data).context("reading the copy")? {
        if is_orphan(staging, stray.relation)? {
            let path = path_of(stray, staging.binaries.version());
            data.remove(&path)?;
            lines.push(format!("{path}: a stray segment of no relation was left behind"));
        }
    }
    Ok(lines)
}

/// Whether no relation has that file, or only an invalid index, which no query reads.
fn is_orphan(staging: &StagingDirectory, file: RelationFile) -> Result<bool> {
    let (first, RelationFile { tablespace, database, number, .. }) =
        (TEMPLATE_DATABASE.as_bytes(), file);
    let named =
        format!("SELECT datname FROM pg_database WHERE oid = '{database}' AND datconnlimit <> -2");
    let name = match database {
        0 => Some(first.to_vec()),
        _ => staging.rows(first, "", &named)?.pop(),
    };
    let Some(name) = name else { return Ok(true) };
    let users = format!(
        "SELECT relname FROM pg_class c JOIN pg_database ON datname = current_database()
        WHERE pg_relation_filenode(c.oid) = '{number}'
            AND coalesce(nullif(reltablespace, 0), dattablespace) = '{tablespace}'
            AND c.oid NOT IN (SELECT indexrelid FROM pg_index WHERE NOT indisvalid)"
    );
    Ok(staging.rows(&name, "", &users)?.is_empty())
}

/// A prepared transaction makes the sanitizer's `VACUUM FULL` keep the rows that held secrets, or
/// skip a catalog that it has locked. So that is repeated by a Postgres that knows of none.
///
/// That Postgres takes their rows for aborted. But it reads only catalogs, and the sanitizer has
/// refused a prepared transaction that changes those.
fn drop_dead_secrets(staging: &StagingDirectory) -> Result<()> {
    const ASIDE: &str = "pg_twophase.aside";
    let data = staging.tree()?;
    if data.names(PREPARED)?.is_empty() {
        return Ok(());
    }
    data.rename(PREPARED, ASIDE)?;
    data.make_directory(PREPARED)?;
    for database in staging.rows(TEMPLATE_DATABASE.as_bytes(), "", sanitizer::DATABASES)? {
        staging.run_script(&database, &[REWRITE_SECRETS, REFUSE_INIT_FORKS].join("\n"))?;
    }
    data.rename(ASIDE, PREPARED)
}

/// The database for a tenant's URLs: the one that `wanted` names, or else the one in which a
/// connection to the source `landed` if that has tables, or else the one with the most.
pub fn choose_database(
    databases: Vec<Adopted>,
    wanted: Option<&str>,
    landed: Option<&str>,
) -> Result<String> {
    let names: Vec<_> = databases.iter().map(|database| database.name.clone()).collect();
    let rank = |Adopted { name, tables }: &Adopted| {
        let is_built_in = [TEMPLATE_DATABASE, MAINTENANCE_DATABASE].contains(&name.as_str());
        let is_landing = landed == Some(name) && (*tables > 0 || !is_built_in);
        (is_landing, *tables, name == APP_DATABASE, !is_built_in, name == MAINTENANCE_DATABASE)
    };
    let allowed = databases.into_iter().filter(|it| wanted.is_none_or(|wanted| wanted == it.name));
    allowed.max_by_key(rank).map(|database| database.name).ok_or_else(|| {
        let wanted = wanted.unwrap_or_default();
        Error::invalid(format_args!("the source has no database {wanted:?}, only {names:?}"))
    })
}

/// Fails if some are not there, or need a locale that is not.
fn count_tables(staging: &StagingDirectory, database: &str) -> Result<u64> {
    let missing = staging.query(database, MISSING_FILES)?;
    if !missing.is_empty() {
        return Err(Error::invalid(format_args!(
            "the source lacks the files of some tables or indexes, such as {}",
            missing.join(", ")
        )));
    }
    let count = staging.rows(database.as_bytes(), TRY_COLLATIONS, TABLE_COUNT)?.concat();
    String::from_utf8_lossy(&count).parse().map_err(Error::internal)
}
