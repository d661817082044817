//! A private data directory, and Postgres in single-user mode to work on it.

use std::fs;
use std::io::{Seek, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use silt_base::{Context, Error, Result};
use tempfile::TempDir;

use super::{ADMIN_ROLE, APP_DATABASE};
use crate::Binaries;
pub(super) use crate::binaries::run;
use crate::directory::settings;

pub const ROLES: &str = include_str!("sql/roles.sql");
const CREATE_DATABASE: &str = "CREATE DATABASE app OWNER app TEMPLATE template0;\n\n";
/// Frozen pages need no transaction status and no hint bits, so reading them dirties nothing.
const SETTLE: &str = "VACUUM (FREEZE, ANALYZE);\n\n";

/// Deleted when it is dropped.
pub struct Workshop {
    pub binaries: Binaries,
    root: TempDir,
}

impl Workshop {
    /// An unusable `parent` is reported before `binaries` is called, which may wait for a server.
    pub fn new(parent: &Path, binaries: impl FnOnce() -> Result<Binaries>) -> Result<Self> {
        let root =
            tempfile::Builder::new().prefix("silt-image-").tempdir_in(std::path::absolute(parent)?);
        let root = root.context(format_args!("making a directory in {}", parent.display()))?;
        fs::set_permissions(root.path(), fs::Permissions::from_mode(0o700))?;
        let binaries = binaries()?;
        binaries.account().take(root.path())?;
        Ok(Self { binaries, root })
    }

    pub fn data(&self) -> PathBuf {
        self.root.path().join("data")
    }

    pub fn initdb(&self) -> Result<()> {
        let mut initdb = self.binaries.command("initdb");
        initdb.args(["--no-sync", "--auth=trust", "--encoding=UTF8", "--locale=C.UTF-8"]);
        run(initdb.args(["--username", ADMIN_ROLE, "--pgdata"]).arg(self.data()))?;
        self.configure(settings::PREPARED_TRANSACTIONS_MIN, false)?;
        let privileges = self.binaries.version().app_privileges;
        self.execute("postgres", &[ROLES, privileges, CREATE_DATABASE, SETTLE].join("\n"))?;
        self.execute("template1", SETTLE)?;
        self.execute(APP_DATABASE, SETTLE)?;
        Ok(())
    }

    /// Replaces the directory's configuration by a compute's. The image then records the same
    /// parameters as a compute has, and the first start need not log a change.
    pub fn configure(&self, prepared_transactions: usize, tracks_commit_times: bool) -> Result<()> {
        let pinned = settings::pinned(self.binaries.version());
        let pinned: String = pinned.map(|(name, value)| format!("{name} = '{value}'\n")).collect();
        let configuration = format!(
            "{pinned}max_prepared_transactions = {prepared_transactions}\n\
             track_commit_timestamp = {tracks_commit_times}\n\
             allow_in_place_tablespaces = on\nexit_on_error = on\nlog_checkpoints = off\n\
             log_line_prefix = ''\nlog_min_error_statement = panic\nlog_min_messages = error\n"
        );
        for (name, text) in [("postgresql.conf", &*configuration), ("postgresql.auto.conf", "")] {
            let path = self.data().join(name);
            // A copied file may be read-only.
            fs::remove_file(&path).ok();
            fs::write(&path, text)?;
            self.binaries.account().take(&path)?;
        }
        Ok(())
    }

    /// Runs commands, each ended by a semicolon and an empty line, as the first superuser.
    /// Postgres recovers first if it must, and shuts down cleanly afterwards.
    pub fn execute(&self, database: &str, script: &str) -> Result<String> {
        let mut input = tempfile::tempfile_in(self.root.path())?;
        input.write_all(script.as_bytes())?;
        input.rewind()?;
        let mut postgres = self.binaries.command("postgres");
        postgres.args(["--single", "-j", "-c", "default_transaction_read_only=off", "-D"]);
        run(postgres.arg(self.data()).arg("--").arg(database).stdin(input))
    }

    /// The rows of a query of one column.
    pub fn query(&self, database: &str, query: &str) -> Result<Vec<String>> {
        let rows = self.query_after(database, "", query)?.into_iter().map(String::from_utf8);
        let rows: Result<_, _> = rows.collect();
        rows.map_err(|_| Error::invalid("the name of a role or a database is not UTF-8"))
    }

    /// Runs `script` and then `query` in one session. The rows are in the database's encoding.
    pub fn query_after(&self, database: &str, script: &str, query: &str) -> Result<Vec<Vec<u8>>> {
        // Single-user mode prints for people, so each value is marked and spelled in digits.
        const MARK: &str = "value=";
        let script = format!(
            "SET search_path = pg_catalog;\n\n{script}\n\
             SELECT '{MARK}' || encode(textsend(it::text), 'hex') FROM ({query}) AS rows (it);\n"
        );
        let printed = self.execute(database, &script)?;
        let values = printed.split(MARK).skip(1).map(|rest| rest.split('"').next());
        values
            .map(|digits| hex::decode(digits.unwrap_or_default()).map_err(Error::internal))
            .collect()
    }
}
