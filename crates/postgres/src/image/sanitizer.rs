//! Leaves the ordinary roles of a cluster no way to a superuser, and no secrets of other servers.
//!
//! Whoever was a superuser there is taken to be hostile. Every database is processed, since anyone
//! may copy a template, closed or not. Then the result is examined, and refused if a way is left.

use std::path::Path;

use silt_base::{Context, Error, PostgresVersion, Result};

use super::reference::{Reference, TRAITS};
use super::staging::TEMPLATE_DATABASE;

const PARK: &str = include_str!("sql/park.sql");
const VOUCHED: &str = include_str!("sql/vouched.sql");
const UNPARK: &str = include_str!("sql/unpark.sql");
const ADOPT_DATABASE: &str = include_str!("sql/adopt_database.sql");
const SANITIZE: &str = include_str!("sql/sanitize.sql");
const GRANT_OWNERS: &str = include_str!("sql/grant_owners.sql");
const INHERIT_RULES: &str = include_str!("sql/inherit_rules.sql");
const JOIN_OWNERS: &str = include_str!("sql/join_owners.sql");
const HEIRS: &str = include_str!("sql/heirs.sql");
const LIMITS_OF_APP: &str = include_str!("sql/limits_of_app.sql");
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

/// What a source's roles were, before it got Silt's.
pub struct Origin {
    pub first_superuser: String,
    /// The OIDs of the roles that `add_namesakes.sql` has made.
    pub namesakes: Vec<String>,
    /// `None` if it had no `app`.
    pub was_app_superuser: Option<bool>,
}

pub struct Change {
    pub line: String,
    pub is_harmful: bool,
}

/// Its methods block, return each change, and are safe to repeat.
pub struct Sanitizer {
    reference: Reference,
    begin_report: String,
}

impl Sanitizer {
    /// Keeps a small cluster under `work_directory` until it is dropped.
    pub fn new(work_directory: &Path, version: PostgresVersion) -> Result<Self> {
        Ok(Self {
            reference: Reference::new(work_directory, version)?,
            begin_report: BEGIN_REPORT.into(),
        })
    }

    /// For clusters with a past, which keeps what is removed. See [`Sanitizer::has_removed`].
    pub fn labelling(work_directory: &Path, version: PostgresVersion) -> Result<Self> {
        let begin_report = [BEGIN_REPORT, LABEL_REMOVALS].join("\n");
        Ok(Self { begin_report, ..Self::new(work_directory, version)? })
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

    /// An import gives its `origin`. Without one `app` gets what the first superuser owns, but no
    /// built-in database: any change closes a tenant's past, so a sound tenant must need none.
    pub fn sanitize(
        &mut self,
        access: &impl SuperuserAccess,
        origin: Option<&Origin>,
    ) -> Result<Vec<Change>> {
        let list = || access.rows(TEMPLATE_DATABASE.as_bytes(), "", DATABASES);
        let (databases, mut changes) = (list()?, Vec::new());
        let mut limits = Vec::new();
        if origin.is_none_or(|it| it.was_app_superuser == Some(false)) {
            let is_import = origin.is_some();
            let query = format!("WITH run (is_import) AS (VALUES ({is_import}))\n{LIMITS_OF_APP}");
            for database in &databases {
                limits.extend(access.rows(database, "", &query)?);
            }
        }
        let (app, grant_owners) = match origin.and_then(|it| it.was_app_superuser) {
            _ if !limits.is_empty() => ("limited", ""),
            Some(true) => ("superuser", GRANT_OWNERS),
            Some(false) => ("ordinary", GRANT_OWNERS),
            None => ("new", GRANT_OWNERS),
        };
        if let Some(why) = origin.and(limits.first()) {
            let line =
                format!("role app: it joins no owner, since {}", String::from_utf8_lossy(why));
            changes.push(Change { line, is_harmful: false });
        }
        let [inherit, join, grant] =
            origin.map_or([""; 3], |_| [INHERIT_RULES, JOIN_OWNERS, super::FORMER_SUPERUSERS]);
        let first = hex::encode(origin.map_or("", |it| &it.first_superuser));
        let namesakes = origin.map(|it| it.namesakes.join(",")).unwrap_or_default();
        let roles = format!(
            "SET silt.first_superuser = '{first}';\n\nSET silt.app = '{app}';\n
            SET silt.namesakes = '{{{namesakes}}}';\n"
        );
        let begin_report = &self.begin_report.clone();
        let sanitize = |genuine: &str| {
            let judge = [begin_report, TRAITS, genuine, VOUCHED];
            // The checkpoint gives each prepared transaction its file.
            let change = [
                &roles,
                HEIRS,
                ADOPT_DATABASE,
                inherit,
                SANITIZE,
                grant_owners,
                join,
                grant,
                "CHECKPOINT;\n",
            ];
            [&judge[..], &change, &[EXAMINE, REFUSE_INIT_FORKS]].concat().join("\n")
        };
        for database in &databases {
            changes.extend(self.run(access, database, sanitize)?);
        }
        // A new one may be a copy of one that had not had its turn.
        if list()? != databases {
            return Err(Error::conflict("its databases changed meanwhile: try again"));
        }
        Ok(changes)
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
        let changes = run().context(format_args!("database {name:?}"))?;
        let change = |(mark, what): (&u8, &[u8])| Change {
            line: format!("{name}: {}", String::from_utf8_lossy(what)),
            is_harmful: *mark == b'!',
        };
        Ok(changes.iter().filter_map(|row| row.split_first()).map(change).collect())
    }
}
