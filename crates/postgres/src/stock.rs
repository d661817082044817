//! An ordinary Postgres on an ordinary directory, which benchmarks and tests hold Silt against.

use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use silt_base::{Context, Error, PostgresVersion, Result};
use tempfile::TempDir;

use crate::Binaries;

/// A start may have a long log to recover, on a busy machine.
const START_PATIENCE: Duration = Duration::from_secs(600);
const START_POLL: Duration = Duration::from_millis(10);

/// The version for a test that names none: that of `TEST_POSTGRES`, or else the oldest.
pub fn version_under_test() -> PostgresVersion {
    static VERSION: LazyLock<PostgresVersion> = LazyLock::new(|| {
        let named = std::env::var("TEST_POSTGRES").ok().filter(|text| !text.is_empty());
        named.map_or(PostgresVersion::ALL[0], |text| text.parse().expect("TEST_POSTGRES"))
    });
    *VERSION
}

/// A temporary directory for a server's data, socket and log. Dropping it stops the server and
/// removes them all. Every method blocks.
pub struct Stock {
    postmaster: Option<Child>,
    binaries: Binaries,
    root: TempDir,
}

impl Stock {
    /// A stopped server of the [`version_under_test`], with an empty data directory.
    pub fn new() -> Result<Self> {
        Self::new_in(&std::env::temp_dir(), Binaries::find(version_under_test())?)
    }

    pub fn new_in(parent: &Path, binaries: Binaries) -> Result<Self> {
        let root =
            tempfile::Builder::new().prefix("silt-stock-").tempdir_in(std::path::absolute(parent)?);
        let root = root.context(format_args!("make a directory in {}", parent.display()))?;
        let stock = Self { postmaster: None, binaries, root };
        DirBuilder::new().mode(0o700).create(stock.data())?;
        stock.take_files()?;
        Ok(stock)
    }

    /// Holds the server's socket, and has room for the caller's own files.
    pub fn root(&self) -> &Path {
        self.root.path()
    }

    pub fn data(&self) -> PathBuf {
        self.root().join("data")
    }

    pub fn binaries(&self) -> &Binaries {
        &self.binaries
    }

    /// Gives the server's account the files that the caller has put under [`Self::root`].
    pub fn take_files(&self) -> Result<()> {
        self.binaries.account().take(self.root())
    }

    /// Appends to `postgresql.conf`.
    pub fn configure(&self, lines: &str) -> Result<()> {
        let mut file = File::options().append(true).open(self.data().join("postgresql.conf"))?;
        Ok(writeln!(file, "{lines}")?)
    }

    /// One of Postgres's programs, or any by its absolute path, aimed at this server and its data.
    pub fn command(&self, program: &str) -> Command {
        let mut command = self.binaries.command(program);
        command.current_dir(self.root()).env("PGHOST", self.root()).env("PGDATA", self.data());
        command
    }

    /// Starts the server with `settings` such as `fsync=off`, and returns once it takes
    /// connections. It listens only on its socket, unless the settings say otherwise.
    pub fn start(&mut self, settings: &[impl AsRef<str>]) -> Result<()> {
        self.take_files()?;
        self.launch(settings)?;
        let (launched, lock_file) = (Instant::now(), self.data().join("postmaster.pid"));
        let own_first_line = format!("{}\n", self.postmaster.as_ref().map_or(0, Child::id));
        let is_ready = |lock: String| {
            lock.starts_with(&own_first_line) && lock.lines().any(|line| line.trim() == "ready")
        };
        while !fs::read_to_string(&lock_file).is_ok_and(is_ready) {
            self.check_starting(launched)?;
            std::thread::sleep(START_POLL);
        }
        Ok(())
    }

    /// Like [`Self::start`], but returns at once, and takes no files. For timing a start.
    pub fn launch(&mut self, settings: &[impl AsRef<str>]) -> Result<()> {
        let mut postgres = self.command("postgres");
        postgres.args(["-h", "", "-k"]).arg(self.root());
        postgres.args(settings.iter().flat_map(|setting| ["-c", setting.as_ref()]));
        postgres.stdout(Stdio::null()).stderr(File::create(self.log_file())?);
        self.postmaster = Some(postgres.spawn().context("run postgres")?);
        Ok(())
    }

    /// Fails if it is no use waiting longer for the server that was `launched` then.
    pub fn check_starting(&mut self, launched: Instant) -> Result<()> {
        let is_running =
            self.postmaster.as_mut().is_some_and(|it| matches!(it.try_wait(), Ok(None)));
        if is_running && launched.elapsed() < START_PATIENCE {
            return Ok(());
        }
        Err(self.failure("did not start"))
    }

    /// Shuts the server down cleanly.
    pub fn stop(&mut self) -> Result<()> {
        match self.end(Signal::INT) {
            Some(status) if status.success() => Ok(()),
            _ => Err(self.failure("did not shut down cleanly")),
        }
    }

    /// Ends the server at once, so that its next start has to recover.
    pub fn crash(&mut self) {
        self.end(Signal::QUIT);
    }

    /// What the server has logged since its last start.
    pub fn log(&self) -> String {
        fs::read_to_string(self.log_file()).unwrap_or_default()
    }

    fn log_file(&self) -> PathBuf {
        self.root().join("log")
    }

    fn end(&mut self, signal: Signal) -> Option<ExitStatus> {
        let mut postmaster = self.postmaster.take()?;
        if matches!(postmaster.try_wait(), Ok(None)) {
            // A test may have left it paused.
            for signal in [signal, Signal::CONT] {
                kill_process(Pid::from_child(&postmaster), signal).ok();
            }
        }
        postmaster.wait().ok()
    }

    fn failure(&self, what: &str) -> Error {
        Error::internal(format_args!("stock Postgres {what}, and said:\n{}", self.log()))
    }
}

impl Drop for Stock {
    fn drop(&mut self) {
        self.crash();
    }
}
