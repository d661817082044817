//! Names the unlogged tables and sequences whose contents an import of files cannot bring.
//!
//! No base backup and no standby has them, and the recovery of a crashed directory empties them.

use std::collections::HashSet;
use std::fs;
use std::path::Path;

use silt_base::Result;

use super::copy::BACKUP_LABEL;
use super::server::Server;
use super::staging::{STANDBY_SIGNAL, StagingDirectory, TEMPLATE_DATABASE};
use super::{Omission, Source, SuperuserAccess};
use crate::directory::control::ControlFile;
use crate::directory::path::{CONTROL_FILE, RelationPath};

/// A connection limit of -2 marks a database that is half dropped.
const DATABASES: &str = "SELECT datname FROM pg_catalog.pg_database WHERE datconnlimit <> -2";
/// A sequence goes with the unlogged table that owns it.
const UNLOGGED: &str = "SELECT c.oid, relkind, pg_catalog.format('%I.%I', nspname, relname) AS name
    FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
    WHERE relpersistence = 'u' AND (relkind = 'r' OR relkind = 'S' AND NOT EXISTS (
        SELECT FROM pg_catalog.pg_depend JOIN pg_catalog.pg_class owner ON owner.oid = refobjid
        WHERE (classid, objid, refclassid) = (c.tableoid, c.oid, c.tableoid)
            AND owner.relpersistence = 'u'))";
/// A condition that holds if the relation has anything to lose, or else may have.
const HAS_CONTENTS: &str = "CASE
    WHEN pg_catalog.pg_is_in_recovery() THEN 'true'
    WHEN pg_catalog.pg_relation_size(oid) = 0 THEN 'false'
    WHEN NOT pg_catalog.has_table_privilege(oid, 'select') OR pg_catalog.row_security_active(oid)
        OR NOT (SELECT pg_catalog.has_schema_privilege(relnamespace, 'usage')
            FROM pg_catalog.pg_class c WHERE c.oid = it.oid) THEN 'true'
    WHEN relkind = 'S' THEN '(SELECT is_called FROM ' || name || ')'
    ELSE 'EXISTS (SELECT FROM ONLY ' || name || ')' END";
/// Their query is one argument of `psql`.
const RELATIONS_PER_QUERY: usize = 200;

const OF_SERVER: &str =
    "it is unlogged, so no base backup has them; --logical copies them from a primary";
const OF_STANDBY: &str = "it is unlogged, so no backup or standby has them";
const OF_CRASH: &str = "it is unlogged, and the server was not shut down cleanly";

fn omission(database: &str, name: &str, why: &str) -> Omission {
    Omission::essential(&format!("the rows of {name} in database {database}"), why)
}

/// What a running server says of its unlogged relations. Of a database that lets us in, that is.
#[derive(Default)]
pub struct Survey {
    pub lost: Vec<Omission>,
    /// By database and name.
    empty: HashSet<(String, String)>,
}

impl Survey {
    pub fn of(server: &Server) -> Result<Self> {
        let mut survey = Self::default();
        let open = format!(
            "{DATABASES} AND datallowconn AND pg_catalog.has_database_privilege(oid, 'connect')"
        );
        for [database] in server.rows(&open)? {
            let server = server.with("dbname", &database);
            // `pg_hba.conf` may keep us out, and a table may be dropped meanwhile. The copy then decides.
            for (name, has_contents) in relations(&server).unwrap_or_default() {
                if has_contents {
                    survey.lost.push(omission(&database, &name, OF_SERVER));
                } else {
                    survey.empty.insert((database.clone(), name));
                }
            }
        }
        Ok(survey)
    }
}

fn relations(server: &Server) -> Result<Vec<(String, bool)>> {
    let listed = server.rows(&format!("SELECT name, {HAS_CONTENTS} FROM ({UNLOGGED}) it"))?;
    let mut answers = Vec::new();
    for some in listed.chunks(RELATIONS_PER_QUERY) {
        let conditions = Vec::from_iter(some.iter().map(|[_, condition]| &**condition)).join(", ");
        let rows = server.rows(&format!("SELECT pg_catalog.unnest(ARRAY[{conditions}])"))?;
        answers.extend(some.iter().zip(rows).map(|([name, _], [it])| (name.clone(), it != "f")));
    }
    Ok(answers)
}

/// The unlogged relations of a sanitized copy, unless they were empty in `source`, or have arrived.
pub fn in_copy(source: &Source, staging: &StagingDirectory) -> Result<Vec<Omission>> {
    match source {
        Source::Server(connection) => {
            let Survey { empty, .. } = Survey::of(&Server::new(connection, &staging.binaries))?;
            list(staging, OF_SERVER, |database, name, _| {
                !empty.contains(&(database.into(), name.into()))
            })
        }
        Source::Directory(directory) => {
            let control = ControlFile::decode(&fs::read(directory.join(CONTROL_FILE))?)?;
            let has = |name| directory.join(name).exists();
            if control.is_standby || has(BACKUP_LABEL) || has(STANDBY_SIGNAL) {
                list(staging, OF_STANDBY, |_, _, _| true)
            } else if control.is_shut_down {
                Ok(Vec::new())
            } else {
                list(staging, OF_CRASH, |_, _, path| has_pages(directory, path))
            }
        }
    }
}

/// Postgres extends a file at once, so a table that had rows only in memory has pages there too.
fn has_pages(directory: &Path, path: &str) -> bool {
    RelationPath::parse(path).is_some()
        && fs::metadata(directory.join(path)).is_ok_and(|it| it.len() > 0)
}

/// `is_lost` is given a relation's database, its name and its file.
fn list(
    staging: &StagingDirectory,
    why: &str,
    is_lost: impl Fn(&str, &str, &str) -> bool,
) -> Result<Vec<Omission>> {
    let query = format!("SELECT pg_relation_filepath(oid) || ' ' || name FROM ({UNLOGGED}) it");
    let mut lost = Vec::new();
    for database in staging.rows(TEMPLATE_DATABASE.as_bytes(), "", DATABASES)? {
        for row in staging.rows(&database, "", &query)? {
            let [database, row] = [&database, &row].map(|it| String::from_utf8_lossy(it));
            let (path, name) = row.split_once(' ').unwrap_or_default();
            lost.extend(is_lost(&database, name, path).then(|| omission(&database, name, why)));
        }
    }
    Ok(lost)
}
