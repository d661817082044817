//! Makes a copy of someone's own Postgres fit to be a tenant.
//!
//! It is recovered and checked, and gets Silt's roles. The `app` role must be able to migrate the
//! data without being a superuser, so what superusers own passes to ordinary roles that it has.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;

use silt_base::{Context, Error, Lsn, Result};

use super::workshop::{self, ROLES, Workshop};
use super::{ADMIN_ROLE, APP_DATABASE, APP_ROLE, SANITIZE, SANITIZE_REPORT};
use crate::directory::control::ControlFile;
use crate::directory::path::CONTROL_FILE;
use crate::directory::settings::PREPARED_TRANSACTIONS_MIN;

const ADOPT_CLUSTER: &str = include_str!("sql/adopt_cluster.sql");
const ADOPT_DATABASE: &str = include_str!("sql/adopt_database.sql");
const GRANT_OWNERS: &str = include_str!("sql/grant_owners.sql");

/// The database from which the others are found, and the one that clients expect to find.
const TEMPLATE_DATABASE: &str = "template1";
const MAINTENANCE_DATABASE: &str = "postgres";
/// These would have Postgres wait for more log, or follow links out of the copy.
const LEFT_BEHIND: [&str; 4] =
    ["standby.signal", "recovery.signal", "tablespace_map", "postmaster.pid"];

/// Postgres gives its first role the OID 10, and what users make OIDs from 16384 on.
const FIRST_SUPERUSER: &str = "SELECT rolname FROM pg_authid WHERE oid = 10";
/// A connection limit of -2 marks a database that is half dropped.
const DATABASES: &str = "SELECT datname FROM pg_database WHERE datallowconn AND datconnlimit <> -2";
const REPLAYED: &str = "SELECT coalesce(pg_last_wal_replay_lsn(), '0/0')";
const TABLE_COUNT: &str = "SELECT count(*) FROM pg_class WHERE oid >= 16384 AND relkind = 'r'";
const MISSING_EXTENSIONS: &str =
    "SELECT extname FROM pg_extension EXCEPT SELECT name FROM pg_available_extensions";
/// `template0` is left frozen. A closed database is included, since its owner can open it.
const ALL_DATABASES: &str =
    "SELECT datname FROM pg_database WHERE (datallowconn OR oid >= 16384) AND datconnlimit <> -2";

/// A database of the source that takes connections.
pub struct Adopted {
    name: String,
    tables: u64,
}

/// `recovered` runs once the copy has been recovered, before anything is changed. It is told where
/// the WAL that was replayed ends.
pub fn adopt(
    workshop: &Workshop,
    recovered: impl FnOnce(Lsn) -> Result<()>,
) -> Result<Vec<Adopted>> {
    let has_data_checksums = make_startable(workshop)?;
    let replayed = workshop.query(TEMPLATE_DATABASE, REPLAYED).context("recovering the copy")?;
    recovered(replayed.concat().parse()?)?;
    let first = workshop.query(TEMPLATE_DATABASE, FIRST_SUPERUSER)?;
    if has_data_checksums {
        workshop::run(workshop.binaries.command("pg_checksums").arg(workshop.data()))?;
    }
    let app = format!("SELECT 1 FROM pg_authid WHERE rolname = '{APP_ROLE}'");
    let first = first.concat();
    // An export of Silt's is already arranged as a tenant is.
    let is_export = first == ADMIN_ROLE && !workshop.query(TEMPLATE_DATABASE, &app)?.is_empty();
    let heir = if first == ADMIN_ROLE { APP_ROLE } else { &first };
    let preamble =
        format!("SET search_path = pg_catalog;\n\nSET silt.heir = '{}';\n", hex::encode(heir));

    let mut databases = workshop.query(TEMPLATE_DATABASE, DATABASES)?;
    let mut script = [&preamble, ADOPT_CLUSTER, ROLES].join("\n");
    if !databases.iter().any(|name| name == MAINTENANCE_DATABASE) {
        script += &format!("\nCREATE DATABASE {MAINTENANCE_DATABASE} TEMPLATE template0;\n");
        databases.push(MAINTENANCE_DATABASE.into());
    }
    workshop.execute(TEMPLATE_DATABASE, &script)?;

    let mut counted = Vec::new();
    for database in databases {
        let script = if is_export { String::new() } else { [&preamble, ADOPT_DATABASE].join("\n") };
        let tables = adopt_database(workshop, &database, &script);
        let tables = tables.context(format_args!("database {database:?}"))?;
        counted.push(Adopted { name: database, tables });
    }
    if !is_export {
        let privileges = workshop.binaries.version().app_privileges;
        workshop.execute(TEMPLATE_DATABASE, &[GRANT_OWNERS, privileges].join("\n"))?;
    }
    Ok(counted)
}

/// Removes the source's privileges and secrets, and says what they were.
pub fn sanitize(workshop: &Workshop) -> Result<Vec<String>> {
    let mut removed = Vec::new();
    for database in workshop.query(TEMPLATE_DATABASE, ALL_DATABASES)? {
        let changes = workshop.query_after(&database, SANITIZE, SANITIZE_REPORT);
        let changes = changes.context(format_args!("sanitizing database {database:?}"))?;
        let describe =
            |change: Vec<u8>| format!("{database}: {}", String::from_utf8_lossy(&change));
        removed.extend(changes.into_iter().map(describe));
    }
    Ok(removed)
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

/// Returns whether the copy's pages have checksums.
fn make_startable(workshop: &Workshop) -> Result<bool> {
    let data = workshop.data();
    let file = ControlFile::decode(&fs::read(data.join(CONTROL_FILE))?)?;
    for name in LEFT_BEHIND {
        match fs::remove_file(data.join(name)) {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
            _ => {}
        }
    }
    let slots = data.join("pg_replslot");
    if slots.try_exists()? {
        fs::remove_dir_all(&slots)?;
    }
    fs::create_dir(slots)?;
    fs::set_permissions(&data, fs::Permissions::from_mode(0o700))?;

    let parameters = file.control.parameters;
    let prepared = PREPARED_TRANSACTIONS_MIN.max(parameters.prepared_transactions_max() as usize);
    workshop.configure(prepared, parameters.tracks_commit_times)?;
    workshop.binaries.account().take(&data)?;
    Ok(file.control.traits().has_data_checksums)
}

/// Returns its number of tables.
fn adopt_database(workshop: &Workshop, database: &str, script: &str) -> Result<u64> {
    let missing = workshop.query(database, MISSING_EXTENSIONS)?;
    if !missing.is_empty() {
        return Err(Error::invalid(format_args!(
            "it uses extensions that are not installed here: {}",
            missing.join(", ")
        )));
    }
    workshop.execute(database, script)?;
    workshop.query(database, TABLE_COUNT)?.concat().parse().map_err(Error::internal)
}
