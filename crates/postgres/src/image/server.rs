//! Reaches a running source with Postgres's own clients.

use std::process::{Command, Stdio};

use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use silt_base::{Context, Error, Result};

use super::staging;
use crate::Binaries;

/// We may be a superuser in a database whose owner has chosen its search path. Nothing outlasts the
/// query, and it does not wait long behind a migration.
const FOR_ONE_QUERY: &str =
    "SET LOCAL search_path = pg_catalog; SET LOCAL quote_all_identifiers = off;
    SET LOCAL lock_timeout = '10s';";
/// By these, libpq gives a session other settings than the server's.
const SETTING_VARIABLES: [&str; 4] = ["PGCLIENTENCODING", "PGDATESTYLE", "PGOPTIONS", "PGTZ"];
/// How `psql` ends if the server has refused a `--command`. A failed connection gives 2.
const REFUSED: i32 = 1;

#[derive(Clone)]
pub struct Server<'a> {
    /// A URL without its password, or libpq's `key=value` settings.
    connection: String,
    password: Option<String>,
    binaries: &'a Binaries,
    is_for_replication: bool,
}

impl<'a> Server<'a> {
    pub fn new(text: &str, binaries: &'a Binaries) -> Self {
        let (url, password) = split_password(text).unzip();
        Self {
            connection: url.unwrap_or(text.into()),
            password,
            binaries,
            is_for_replication: false,
        }
    }

    /// The same with another value for one of libpq's settings. The last one counts.
    pub fn with(&self, key: &str, value: &str) -> Self {
        let text = &self.connection;
        let connection = if text.starts_with("postgresql://") || text.starts_with("postgres://") {
            let url = text.trim_end_matches(['?', '&']);
            let separator = if url.contains('?') { '&' } else { '?' };
            format!("{url}{separator}{key}={}", utf8_percent_encode(value, NON_ALPHANUMERIC))
        } else {
            format!("{text} {key}='{}'", value.replace('\\', r"\\").replace('\'', r"\'"))
        };
        Self { connection, ..self.clone() }
    }

    /// Of several servers, the one that libpq chooses now. Answers must come from where the files do.
    pub fn pinned(&self) -> Result<Self> {
        // Which address goes with the chosen name, `psql` does not say.
        if self.connection.contains("hostaddr") {
            return Ok(self.clone());
        }
        let mut psql = self.client("psql");
        let printed = staging::run(psql.args(["--no-psqlrc", "--command", r"\echo :PORT :HOST"]))?;
        let (port, host) = printed.trim_end_matches('\n').split_once(' ').unwrap_or_default();
        Ok(self.with("host", host).with("port", port))
    }

    /// Its sessions take only replication commands, and have no settings but the server's.
    pub fn for_replication(&self) -> Self {
        Self { is_for_replication: true, ..self.with("replication", "true").with("options", "") }
    }

    /// A line for each row, with `|` between the values.
    pub fn ask(&self, query: &str) -> Result<String> {
        Ok(staging::run(&mut self.psql(query))?.trim_end().into())
    }

    pub fn rows<const N: usize>(&self, query: &str) -> Result<Vec<[String; N]>> {
        Ok(split_rows(&staging::run(&mut self.psql_for_rows(query))?))
    }

    /// `None` if the server answers with an error.
    pub fn rows_unless_refused<const N: usize>(
        &self,
        query: &str,
    ) -> Result<Option<Vec<[String; N]>>> {
        let output = self.psql_for_rows(query).output().context("running psql")?;
        match output.status.code() {
            Some(0) => Ok(Some(split_rows(&String::from_utf8_lossy(&output.stdout)))),
            Some(REFUSED) => Ok(None),
            _ => Err(Error::invalid(String::from_utf8_lossy(&output.stderr).trim())),
        }
    }

    fn psql_for_rows(&self, query: &str) -> Command {
        let mut psql = self.psql(query);
        psql.args(["--field-separator-zero", "--record-separator-zero"]);
        psql
    }

    fn psql(&self, query: &str) -> Command {
        let mut psql = self.client("psql");
        psql.args(["--no-psqlrc", "--quiet", "--no-align", "--tuples-only", "--command"]);
        if self.is_for_replication {
            SETTING_VARIABLES.iter().fold(&mut psql, Command::env_remove).arg(query);
        } else {
            // Names then arrive as the copy has them, whatever encoding the server would choose.
            psql.env("PGCLIENTENCODING", "SQL_ASCII").arg(format!("{FOR_ONE_QUERY} {query}"));
        }
        psql
    }

    /// Runs as the caller, whose environment and files may hold the credentials. A URL's password
    /// is kept out of the list of processes.
    pub fn client(&self, program: &str) -> Command {
        let mut command = Command::new(self.binaries.path(program));
        command.stdin(Stdio::null()).args(["--no-password", "--dbname", &self.connection]);
        command.envs(self.password.iter().map(|it| ("PGPASSWORD", it)));
        command
    }
}

/// Each value ends in a zero byte.
fn split_rows<const N: usize>(printed: &str) -> Vec<[String; N]> {
    let values = Vec::from_iter(printed.split_terminator('\0').map(String::from));
    values.as_chunks().0.to_vec()
}

/// A URL without its password, and that password.
pub fn split_password(connection: &str) -> Option<(String, String)> {
    let (scheme, rest) = connection.split_once("://")?;
    let (credentials, place) = rest.split_once('@').filter(|(it, _)| !it.contains('/'))?;
    let (user, password) = credentials.split_once(':')?;
    let password = percent_decode_str(password).decode_utf8_lossy().into();
    Some((format!("{scheme}://{user}@{place}"), password))
}
