//! Dumps a branch's schema with Postgres's own programs, and compares two dumps. `silt diff` and the
//! controller differ only in how they run those programs.

use std::time::Duration;

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use silt_base::{Context, Error, Result};
use similar::TextDiff;

/// Each database's name, and whether the caller may connect to it, as JSON.
const DATABASES: &str = "select pg_catalog.json_agg(pg_catalog.json_build_array(datname,
        datallowconn and datconnlimit <> -2 and pg_catalog.has_database_privilege(oid, 'connect'))
        order by datname)
    from pg_catalog.pg_database where datname <> 'template0'";
/// After this long a diff is still correct, but may not be the shortest.
const DIFF_EFFORT: Duration = Duration::from_secs(5);

/// One run of `psql`, `pg_dump` or `pg_dumpall` on the branch.
pub struct Invocation {
    pub program: &'static str,
    /// Percent-encoded, so that no name can pass for a connection string. `None` is the branch's usual one.
    pub database: Option<String>,
    pub arguments: Vec<String>,
}

/// The roles of a branch, and then each database with its settings and its schema, as SQL.
pub struct Schema {
    /// What a diff calls it.
    pub label: String,
    /// The databases that refuse connections, of which only the names are compared.
    pub closed_databases: Vec<String>,
    sql: String,
}

impl Schema {
    /// `run` returns what the program printed.
    pub async fn dump<F>(label: String, run: impl Fn(Invocation) -> F) -> Result<Self>
    where
        F: Future<Output = Result<String>>,
    {
        let run = |program, database: Option<&str>, arguments: &[&str]| {
            let arguments = arguments.iter().map(|&word| word.to_owned()).collect();
            run(Invocation { program, database: database.map(encoded), arguments })
        };
        let query = ["--no-psqlrc", "--no-align", "--tuples-only", "--command", DATABASES];
        let listing = match run("psql", None, &query).await {
            // The branch may have dropped the database that its URL names.
            Err(error) => run("psql", Some("postgres"), &query).await.or(Err(error)),
            listing => listing,
        };
        let databases =
            listing.and_then(|it| serde_json::from_str(&it).map_err(Error::unavailable));
        let databases: Vec<(String, bool)> = databases.context(&label)?;

        let (any, _) = databases.iter().find(|(_, is_open)| *is_open).ok_or_else(|| {
            Error::unavailable(format_args!("{label} has no database to connect to"))
        })?;
        let first = format!("postgresql:///{}", encoded(any));
        let roles = ["--roles-only", "--no-role-passwords", "--database", &first];
        let mut text = run("pg_dumpall", None, &roles).await.context(&label)?;
        let mut closed_databases = Vec::new();
        for (name, is_open) in databases {
            if is_open {
                let schema = run("pg_dump", Some(&name), &["--schema-only", "--create"]);
                text += &schema.await.context(&label)?;
            } else {
                text += &format!("-- Database {name:?}, which is closed\n");
                closed_databases.push(name);
            }
        }
        let sql =
            text.lines().filter(|line| !is_noise(line)).flat_map(|line| [line, "\n"]).collect();
        Ok(Self { label, closed_databases, sql })
    }

    /// A unified diff from this schema to `new`, which is empty if they are the same. It blocks.
    pub fn diff(&self, new: &Self) -> String {
        let changes = TextDiff::configure().timeout(DIFF_EFFORT).diff_lines(&self.sql, &new.sql);
        changes.unified_diff().header(&self.label, &new.label).to_string()
    }
}

fn encoded(name: &str) -> String {
    utf8_percent_encode(name, NON_ALPHANUMERIC).to_string()
}

/// Comments and psql's own commands differ from one dump to the next.
fn is_noise(line: &str) -> bool {
    ["\\restrict ", "\\unrestrict ", "-- Name: "].iter().any(|start| line.starts_with(start))
        || matches!(line, "" | "--")
}
