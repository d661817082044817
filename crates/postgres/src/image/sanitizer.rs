//! Leaves the ordinary roles of a cluster no way to a superuser, and no secrets of other servers.
//!
//! Whoever was a superuser there is taken to be hostile. Every database is processed, since anyone
//! may copy a template, closed or not. Then the result is examined, and refused if a way is left.

use std::path::Path;

use silt_base::{Context, Error, PostgresVersion, Result};

use super::reference::{Reference, TRAITS};
use super::roles::{DEMOTE, GRANTS, NAME_SUPERUSER};
use super::staging::TEMPLATE_DATABASE;

const PARK: &str = include_str!("sql/park.sql");
const VOUCHED: &str = include_str!("sql/vouched.sql");
const UNPARK: &str = include_str!("sql/unpark.sql");
const SUPERUSERS: &str = include_str!("sql/roles/superusers.sql");
const PLAIN_OBJECTS: &str = include_str!("sql/roles/plain_objects.sql");
const HEIR: &str = include_str!("sql/roles/heir.sql");
const OWNERS: &str = include_str!("sql/roles/owners.sql");
const DEFAULT_PRIVILEGES: &str = include_str!("sql/roles/default_privileges.sql");
const LABEL_DEMOTED: &str = include_str!("sql/roles/label_demoted.sql");
const ADMIT_APP: &str = include_str!("sql/roles/admit_app.sql");
const SANITIZE: &str = include_str!("sql/sanitize.sql");
const EXAMINE: &str = include_str!("sql/examine.sql");
/// This must follow the last statement that gives a catalog a new file.
pub const REFUSE_INIT_FORKS: &str = include_str!("sql/init_forks.sql");

/// The first two outrank what is set for a database, and the planner's guesses here are wild.
const SETTINGS: &str = "SET search_path = pg_catalog;\n\nSET standard_conforming_strings = on;

    SET quote_all_identifiers = off;\n\nSET jit = off;\n\n";
/// What is harmless was no way to a superuser, and nobody's secret but the tenant's own.
const BEGIN_REPORT: &str =
    "CREATE TEMPORARY TABLE removed (what text, is_harmless boolean DEFAULT false);\n";
const LABEL_REMOVALS: &str = include_str!("sql/label_removals.sql");
/// A line that begins with `!` is harmful.
const REPORT: &str = "SELECT CASE WHEN is_harmless THEN '-' ELSE '!' END || what FROM removed";
const REMOVAL_LABEL: &str = "pg_shseclabel WHERE provider = 'silt removal'";
/// A connection limit of -2 marks a database that is half dropped.
pub const DATABASES: &str = "SELECT datname FROM pg_database WHERE datconnlimit <> -2 ORDER BY oid";

/// Opens closed databases to superusers, since one can still be copied, or opened by its owner.
///
/// The history keeps this state, so a connection limit of zero keeps everybody else out. A label
/// has the former limit, and by it the next run closes the database if this one is cut short.
/// The catalogs may still be hostile, so these two use no cast, and only exact signatures.
pub const OPEN_DATABASES: &str = "WITH opened AS (
        UPDATE pg_catalog.pg_database SET datallowconn = true, datconnlimit = 0
        FROM pg_catalog.pg_database former
        WHERE former.oid OPERATOR(pg_catalog.=) pg_database.oid AND NOT pg_database.datallowconn
            AND pg_database.datconnlimit OPERATOR(pg_catalog.<>) -2
        RETURNING former.oid, former.tableoid, former.datconnlimit)
    INSERT INTO pg_catalog.pg_shseclabel
    SELECT oid, tableoid, 'silt', pg_catalog.textin(pg_catalog.int4out(datconnlimit)) FROM opened;";
/// A limit that was set meanwhile stays. An earlier release's label has none.
pub const CLOSE_DATABASES: &str = "WITH labels AS (
        DELETE FROM pg_catalog.pg_shseclabel
        WHERE provider OPERATOR(pg_catalog.=) 'silt'::pg_catalog.text RETURNING objoid, label)
    UPDATE pg_catalog.pg_database SET datallowconn = false, datconnlimit = CASE
        WHEN datconnlimit OPERATOR(pg_catalog.=) 0
            AND label OPERATOR(pg_catalog.<>) 'closed'::pg_catalog.text
        THEN pg_catalog.int4in(pg_catalog.textout(label)) ELSE datconnlimit END
    FROM labels WHERE oid OPERATOR(pg_catalog.=) objoid;";

/// A cluster, any of whose databases can be entered as a superuser.
pub trait SuperuserAccess {
    /// Runs commands, each ended by a semicolon and an empty line, until one fails. Returns what
    /// they copied to `STDOUT`, and perhaps other lines that have no tab.
    fn run_script(&self, database: &[u8], script: &str) -> Result<String>;

    /// Runs `script`, and then a query of one column. The rows are in the database's encoding.
    fn rows(&self, database: &[u8], script: &str, query: &str) -> Result<Vec<Vec<u8>>> {
        let script = format!(
            "{SETTINGS}{script}\nCOPY (SELECT 'row', encode(textsend(it::text), 'hex')
                FROM ({query}) AS rows (it)) TO STDOUT;\n"
        );
        let printed = self.run_script(database, &script)?;
        let rows = printed.lines().filter_map(|line| line.strip_prefix("row\t"));
        rows.map(|digits| hex::decode(digits).map_err(Error::internal)).collect()
    }
}

/// What is being sanitized.
#[derive(Clone, Copy)]
pub enum Subject {
    /// A source's files. `is_app_free` if [`super::roles::APP_IS_USED`] has no row in any database.
    Import { is_app_free: bool },
    /// A branch. Any harmful change closes its past, so a sound one must need none: its superuser
    /// keeps its name unless it owns something, and keeps the built-in databases.
    Branch,
}

pub struct Change {
    pub line: String,
    pub is_harmful: bool,
}

/// Its methods block, return each change, and are safe to repeat.
pub struct Sanitizer {
    reference: Reference,
    begin_report: String,
    /// The name that the bootstrap superuser gets when it gives its own to its heir.
    pub(super) superuser: &'static str,
}

impl Sanitizer {
    /// Keeps a small cluster under `work_directory` until it is dropped.
    pub fn new(
        work_directory: &Path,
        version: PostgresVersion,
        superuser: &'static str,
    ) -> Result<Self> {
        Ok(Self {
            reference: Reference::new(work_directory, version)?,
            begin_report: BEGIN_REPORT.into(),
            superuser,
        })
    }

    /// For clusters with a past, which keeps what is removed. See [`Sanitizer::has_removed`].
    pub fn labelling(
        work_directory: &Path,
        version: PostgresVersion,
        superuser: &'static str,
    ) -> Result<Self> {
        let begin_report = [BEGIN_REPORT, LABEL_REMOVALS].join("\n");
        Ok(Self { begin_report, ..Self::new(work_directory, version, superuser)? })
    }

    /// Whether any labelling run, even one that was cut short, has found something harmful since
    /// [`Sanitizer::forget_removals`]. Both need the catalogs to have been cleared.
    pub fn has_removed(access: &impl SuperuserAccess) -> Result<bool> {
        let query = format!("SELECT label FROM {REMOVAL_LABEL}");
        Ok(!access.rows(TEMPLATE_DATABASE.as_bytes(), "", &query)?.is_empty())
    }

    /// A script for once the cluster's past has been closed.
    pub fn forget_removals() -> String {
        format!("{SETTINGS}DELETE FROM {REMOVAL_LABEL};\n")
    }

    /// Makes it safe for a superuser to run SQL that names only what is built in. This comes first.
    pub fn clear_catalogs(&mut self, access: &impl SuperuserAccess) -> Result<Vec<Change>> {
        let begin_report = &self.begin_report.clone();
        let clear = |genuine: &str| {
            ["BEGIN;\n", PARK, begin_report, TRAITS, genuine, VOUCHED, UNPARK, "COMMIT;\n"]
                .join("\n")
        };
        let first = TEMPLATE_DATABASE.as_bytes();
        let mut changes = self.run(access, first, clear)?;
        for database in access.rows(first, "", DATABASES)?.iter().filter(|name| *name != first) {
            changes.extend(self.run(access, database, clear)?);
        }
        Ok(changes)
    }

    /// For an import, whose bootstrap superuser may have a name that Silt's roles need.
    pub(super) fn name_heir(&self, access: &impl SuperuserAccess) -> Result<Vec<Change>> {
        let settings = self.settings(Subject::Import { is_app_free: false });
        let script = [&settings, &self.begin_report, SUPERUSERS, "SET silt.needs_heir = on;\n"];
        self.change_roles(access, &[&script.join("\n"), &*heir_script()].join("\n"))
    }

    /// Removes the ways to a superuser from every database, and then demotes the later superusers.
    /// In that order, a run that is cut short gives no ordinary role what such a superuser had.
    pub fn sanitize(
        &mut self,
        access: &impl SuperuserAccess,
        subject: Subject,
    ) -> Result<Vec<Change>> {
        let list = || access.rows(TEMPLATE_DATABASE.as_bytes(), "", DATABASES);
        let (databases, mut changes) = (list()?, Vec::new());
        let (settings, begin_report) = (&self.settings(subject), &self.begin_report.clone());
        let (heir, defaults) = match subject {
            Subject::Import { .. } => (String::new(), DEFAULT_PRIVILEGES),
            Subject::Branch => (heir_script(), ""),
        };
        let sanitize = |genuine: &str| {
            let judge = [settings, begin_report, TRAITS, genuine, VOUCHED];
            // The checkpoint gives each prepared transaction its file.
            let change = [PLAIN_OBJECTS, &heir, OWNERS, defaults, SANITIZE, "CHECKPOINT;\n"];
            [&judge[..], &change, &[EXAMINE, REFUSE_INIT_FORKS]].concat().join("\n")
        };
        for database in &databases {
            changes.extend(self.run(access, database, sanitize)?);
        }
        // A new one may be a copy of one that had not had its turn.
        if list()? != databases {
            return Err(Error::conflict("its databases changed meanwhile: try again"));
        }
        changes.extend(self.demote(access, subject, &databases)?);
        Ok(changes)
    }

    fn demote(
        &self,
        access: &impl SuperuserAccess,
        subject: Subject,
        databases: &[Vec<u8>],
    ) -> Result<Vec<Change>> {
        let (first, settings) = (TEMPLATE_DATABASE.as_bytes(), self.settings(subject));
        let script = [
            &settings,
            &self.begin_report,
            SUPERUSERS,
            "BEGIN;\n",
            LABEL_DEMOTED,
            DEMOTE,
            "COMMIT;\n",
        ];
        let changes = self.change_roles(access, &script.join("\n"))?;
        let demoted = access.rows(first, SUPERUSERS, "TABLE demoted")?.join(&b',');
        if demoted.is_empty() {
            return Ok(changes);
        }
        let list =
            format!("SET silt.former_superusers = '{{{}}}';\n", String::from_utf8_lossy(&demoted));
        let admit = if matches!(subject, Subject::Import { .. }) { ADMIT_APP } else { "" };
        for database in databases {
            let granted = access.run_script(database, &[SETTINGS, &list, GRANTS, admit].join("\n"));
            granted.context(format_args!("database {:?}", String::from_utf8_lossy(database)))?;
        }
        let unlabel = "DELETE FROM pg_shseclabel WHERE provider = 'silt demoted';\n";
        access.run_script(first, &[SETTINGS, unlabel].concat()).and(Ok(changes))
    }

    /// What the scripts about roles are told.
    fn settings(&self, subject: Subject) -> String {
        let is_import = matches!(subject, Subject::Import { .. });
        let is_app_free = matches!(subject, Subject::Import { is_app_free: true });
        format!(
            "SET silt.superuser = '{}';\n\nSET silt.is_import = {is_import};\n\n\
             SET silt.is_app_free = {is_app_free};\n",
            self.superuser
        )
    }

    /// Runs a script that changes only what all databases share.
    fn change_roles(&self, access: &impl SuperuserAccess, script: &str) -> Result<Vec<Change>> {
        Ok(changes_in("roles", &access.rows(TEMPLATE_DATABASE.as_bytes(), script, REPORT)?))
    }

    /// `script` is given the commands that make the table `genuine`.
    fn run(
        &mut self,
        access: &impl SuperuserAccess,
        database: &[u8],
        script: impl Fn(&str) -> String,
    ) -> Result<Vec<Change>> {
        let name = String::from_utf8_lossy(database);
        let mut run = || {
            let extensions = self.reference.check(access, database)?;
            access.rows(database, &script(self.reference.genuine(extensions)?), REPORT)
        };
        Ok(changes_in(&name, &run().context(format_args!("database {name:?}"))?))
    }
}

/// The superuser is without a name only within one transaction.
fn heir_script() -> String {
    let report = "INSERT INTO removed SELECT what, true FROM renamed;\n";
    ["BEGIN;\n", HEIR, NAME_SUPERUSER, report, "COMMIT;\n"].join("\n")
}

/// Reads the rows of [`REPORT`].
fn changes_in(place: &str, rows: &[Vec<u8>]) -> Vec<Change> {
    let change = |(mark, what): (&u8, &[u8])| Change {
        line: format!("{place}: {}", String::from_utf8_lossy(what)),
        is_harmful: *mark == b'!',
    };
    rows.iter().filter_map(|row| row.split_first()).map(change).collect()
}
