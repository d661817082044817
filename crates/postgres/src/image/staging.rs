//! A private data directory, and Postgres in single-user mode to work on it.

use std::ffi::OsStr;
use std::fs;
use std::io::{Seek, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use silt_base::{Context, Error, PostgresVersion, Result};
use tempfile::TempDir;

use super::confinement::{self, Reach};
use super::placeholders::Originals;
use super::tree::Tree;
use super::{ADMIN_ROLE, APP_DATABASE, IcuLocale, SuperuserAccess};
use crate::binaries::{Binaries, pass_library};
use crate::directory::control::ControlFile;
use crate::directory::path::CONTROL_FILE;
use crate::directory::settings;

pub const ROLES: &str = include_str!("sql/roles.sql");
const CREATE_DATABASE: &str = "CREATE DATABASE app OWNER app TEMPLATE template0;\n\n";
/// Frozen pages need no transaction status and no hint bits, so reading them dirties nothing.
const SETTLE: &str = "VACUUM (FREEZE, ANALYZE);\n\n";

/// The database from which the others are found.
pub const TEMPLATE_DATABASE: &str = "template1";
const PROMPT: &str = "backend> ";
pub const STANDBY_SIGNAL: &str = "standby.signal";
pub const RECOVERY_SIGNAL: &str = "recovery.signal";
/// The default of `max_wal_size`.
const WAL_MEGABYTES_MIN: u32 = 1024;

/// Deleted when it is dropped.
pub struct StagingDirectory {
    pub binaries: Binaries,
    pub originals: Originals,
    root: TempDir,
    /// Whether its data may make Postgres run any code.
    is_hostile: bool,
}

impl StagingDirectory {
    pub fn new(parent: &Path, version: PostgresVersion) -> Result<Self> {
        let binaries = Binaries::find(version)?;
        let root =
            tempfile::Builder::new().prefix("silt-image-").tempdir_in(std::path::absolute(parent)?);
        let root = root.context(format_args!("making a directory in {}", parent.display()))?;
        fs::set_permissions(root.path(), fs::Permissions::from_mode(0o700))?;
        binaries.account().take(root.path())?;
        Ok(Self { binaries, originals: Originals::default(), root, is_hostile: false })
    }

    pub fn for_source(parent: &Path, version: PostgresVersion) -> Result<Self> {
        Ok(Self { is_hostile: true, ..Self::new(parent, version)? })
    }

    #[cfg(test)]
    pub fn trusted(self) -> Self {
        Self { is_hostile: false, ..self }
    }

    pub fn data(&self) -> PathBuf {
        self.root.path().join("data")
    }

    /// Leaves it on disk, and returns the data directory.
    pub fn keep(mut self) -> PathBuf {
        self.root.disable_cleanup(true);
        self.data()
    }

    /// A cluster as Postgres makes it.
    pub fn plain_initdb(&self, locale: Option<&IcuLocale>) -> Result<()> {
        let mut initdb = self.binaries.command("initdb");
        initdb.args(["--no-sync", "--auth=trust", "--encoding=UTF8", "--locale=C.UTF-8"]);
        initdb.args(self.binaries.without_checksums());
        if let Some(locale) = locale {
            initdb.args(["--locale-provider=icu", "--icu-locale", locale.as_str()]);
        }
        run(initdb.args(["--username", ADMIN_ROLE, "--pgdata"]).arg(self.data()))?;
        self.configure().map(drop)
    }

    pub fn initdb(&self, locale: Option<&IcuLocale>) -> Result<()> {
        self.plain_initdb(locale)?;
        if let Some(locale) = locale
            && self.query(TEMPLATE_DATABASE, &locale.language_query())?.is_empty()
        {
            return Err(Error::invalid(format_args!("ICU has no locale {}", locale.as_str())));
        }
        self.execute("postgres", &[ROLES, CREATE_DATABASE, SETTLE].join("\n"))?;
        self.execute("template1", SETTLE)?;
        self.execute(APP_DATABASE, SETTLE)?;
        Ok(())
    }

    /// Replaces the directory's configuration by a compute's. The image then records the same
    /// parameters as a compute has, and the first start need not log a change.
    ///
    /// It follows links, so it must come before anything of a source's has run.
    pub fn configure(&self) -> Result<ControlFile> {
        let file = ControlFile::decode(&fs::read(self.data().join(CONTROL_FILE))?)?;
        let parameters = file.control.parameters;
        let prepared_transactions = settings::PREPARED_TRANSACTIONS_MIN
            .max(parameters.prepared_transactions_max() as usize);
        let tracks_commit_times = parameters.tracks_commit_times;
        // Postgres wants room for two segments.
        let wal_megabytes = (2 * (file.wal_segment_bytes >> 20)).max(WAL_MEGABYTES_MIN);
        let pinned = settings::pinned(self.binaries.version());
        let pinned = String::from_iter(pinned.map(|(name, value)| format!("{name} = '{value}'\n")));
        // A source's WAL can name every replication origin that there can be.
        let origins = if self.is_hostile { u16::MAX.into() } else { settings::ORIGINS_MIN };
        let origin_slots = settings::origin_slots(self.binaries.version());
        let configuration = format!(
            "{pinned}max_prepared_transactions = {prepared_transactions}\n\
             track_commit_timestamp = {tracks_commit_times}\n\
             min_wal_size = {wal_megabytes}\nmax_wal_size = {wal_megabytes}\n\
             {origin_slots} = {origins}\ndynamic_shared_memory_type = mmap\n\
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
        Ok(file)
    }

    /// Runs commands, each ended by a semicolon and an empty line, as the first superuser.
    /// Postgres recovers first if it must, and shuts down cleanly afterwards.
    pub fn execute(&self, database: &str, script: &str) -> Result<String> {
        self.run_script(database.as_bytes(), script)
    }

    /// The rows of a query of one column.
    pub fn query(&self, database: &str, query: &str) -> Result<Vec<String>> {
        let rows = self.rows(database.as_bytes(), "", query)?.into_iter().map(String::from_utf8);
        let rows: Result<_, _> = rows.collect();
        rows.map_err(|_| Error::invalid("the name of a role or a database is not UTF-8"))
    }

    pub fn tree(&self) -> Result<Tree> {
        Tree::open(&self.data(), &self.originals)
    }

    pub fn root(&self) -> &Path {
        self.root.path()
    }

    pub(super) fn run_postgres(
        &self,
        needs_shell: bool,
        prepare: impl FnOnce(&mut Command) -> &mut Command,
    ) -> Result<String> {
        printed_by("postgres", self.output_of_postgres(needs_shell, prepare)?)
    }

    pub(super) fn output_of_postgres(
        &self,
        needs_shell: bool,
        prepare: impl FnOnce(&mut Command) -> &mut Command,
    ) -> Result<Output> {
        let mut command = self.binaries.command("postgres");
        prepare(&mut command);
        let run = |command: &mut Command| command.output().context("running postgres");
        if !self.is_hostile {
            return run(&mut command);
        }
        confinement::limit(&mut command, needs_shell);
        let _library = pass_library(&mut command)?;
        confinement::within(self.root(), Reach::Programs(&self.binaries), || run(&mut command))
    }
}

impl SuperuserAccess for StagingDirectory {
    fn run_script(&self, database: &[u8], script: &str) -> Result<String> {
        let mut input = tempfile::tempfile_in(self.root.path())?;
        input.write_all(script.as_bytes())?;
        input.rewind()?;
        let printed = self.run_postgres(false, |postgres| {
            postgres.args(["--single", "-j", "-c", "default_transaction_read_only=off"]);
            // Only a prepared transaction can hold a lock here, and it will not end.
            postgres.args(["-c", "lock_timeout=10ms", "-D"]).arg(self.data());
            postgres.arg("--").arg(OsStr::from_bytes(database)).stdin(input)
        })?;
        Ok(printed.lines().flat_map(|line| [line.trim_start_matches(PROMPT), "\n"]).collect())
    }
}

/// Returns what the command printed, or its last words if it fails.
pub fn run(command: &mut Command) -> Result<String> {
    let program = Path::new(command.get_program()).file_name().unwrap_or_default();
    let program = program.to_string_lossy().into_owned();
    printed_by(&program, command.output().context(format_args!("running {program}"))?)
}

/// The same for a program that has run.
pub fn printed_by(program: &str, output: Output) -> Result<String> {
    const LINES_SHOWN: usize = 6;
    if output.status.success() {
        return Ok(String::from_utf8_lossy(&output.stdout).into_owned());
    }
    let complaint = String::from_utf8_lossy(&output.stderr);
    let lines: Vec<_> = complaint.lines().collect();
    let last = lines[lines.len().saturating_sub(LINES_SHOWN)..].join("\n");
    Err(Error::invalid(format_args!("{program} failed ({}): {last}", output.status)))
}
