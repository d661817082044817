//! A stock Postgres that archives its log, in a directory of its own.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use silt_base::Lsn;
use silt_postgres::Binaries;
use tempfile::TempDir;

use super::log::Log;

const SUPERUSER: &str = "oracle";
const PATIENCE: Duration = Duration::from_secs(600);

/// What a Silt compute runs with, as far as it shapes the log.
const SETTINGS: &[&str] = &[
    "listen_addresses=",
    "fsync=off",
    "full_page_writes=off",
    "wal_init_zero=off",
    "wal_recycle=off",
    "max_wal_size=256MB",
    "max_prepared_transactions=10",
    "max_connections=50",
];

pub struct Server {
    postmaster: Option<Postmaster>,
    binaries: Binaries,
    root: TempDir,
}

impl Server {
    pub fn start(settings: &[&str]) -> Self {
        let binaries = Binaries::find().unwrap();
        let mut server = Self { postmaster: None, binaries, root: TempDir::new().unwrap() };
        fs::create_dir(server.path("archive")).unwrap();
        server.hand_over(server.root.path());
        let mut initdb = server.command("initdb");
        initdb.args(["--no-sync", "--no-locale", "--encoding=UTF8", "--username", SUPERUSER]);
        succeed(initdb.arg(server.path("initial")));

        let archive = format!("archive_command=ln %p {}/%f", server.path("archive").display());
        let settings = [&["archive_mode=on", &archive], settings].concat();
        server.postmaster = Some(server.start_copy("data", &settings, &[]));
        server
    }

    /// `initial` is the data directory as `initdb` left it, and `data` the one that is in use.
    pub fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    /// Gives `path` to the account that Postgres runs as.
    pub fn hand_over(&self, path: &Path) {
        self.binaries.account().take(path).unwrap();
    }

    /// Runs one of Postgres's programs, or any by its absolute path, aimed at this server.
    pub fn command(&self, program: &str) -> Command {
        let mut command = self.binaries.command(program);
        command.env("PGHOST", self.root.path()).env("PGUSER", SUPERUSER);
        command.env("PGDATABASE", "postgres").env("PATH", "/usr/bin:/bin");
        command
    }

    pub fn bin_directory(&self) -> PathBuf {
        self.binaries.path("")
    }

    pub fn psql(&self, sql: &str) {
        let mut script = tempfile::NamedTempFile::new_in(self.root.path()).unwrap();
        script.write_all(sql.as_bytes()).unwrap();
        self.hand_over(script.path());
        succeed(self.command("psql").args(["-Xq", "-vON_ERROR_STOP=1", "-f"]).arg(script.path()));
    }

    /// Runs `workload` while checkpoints follow each other closely.
    pub fn with_checkpoints(&self, workload: impl FnOnce(&Self) + Send) {
        std::thread::scope(|scope| {
            let running = scope.spawn(|| workload(self));
            while !running.is_finished() {
                self.psql("CHECKPOINT");
            }
        });
    }

    /// The log from `initdb`'s end on. It can be read while the server runs.
    pub fn log(&self) -> Log {
        Log::after_checkpoint_of(&self.path("initial"), self.path("archive"))
    }

    /// Shuts down cleanly, which archives the last of the log.
    pub fn stop(&mut self) {
        self.postmaster.take().expect("the server runs").stop();
        Log::mark_end(&self.path("archive"));
    }

    /// Has Postgres replay the archive up to and with the record that begins at `last`. Returns
    /// the resulting data directory, which the next call replaces.
    pub fn recover(&self, last: Lsn) -> PathBuf {
        let restore = format!("restore_command=cp {}/%f %p", self.path("archive").display());
        let target = format!("recovery_target_lsn={last}");
        // Nothing may read the pages afterwards, since even a read sets hint bits.
        let no_readers = ["hot_standby=off", "autovacuum=off", "max_logical_replication_workers=0"];
        let settings = [[&restore, &target, "recovery_target_action=promote"], no_readers].concat();
        let _ = fs::remove_dir_all(self.path("recovered"));
        self.start_copy("recovered", &settings, &["recovery.signal"]).stop();
        self.path("recovered")
    }

    fn start_copy(&self, name: &str, settings: &[&str], signal_files: &[&str]) -> Postmaster {
        let directory = self.path(name);
        succeed(Command::new("cp").arg("-a").arg(self.path("initial")).arg(&directory));
        for file in signal_files {
            File::create(directory.join(file)).unwrap();
            self.hand_over(&directory.join(file));
        }
        let output = directory.with_extension("log");
        let mut postgres = self.command("postgres");
        postgres.arg("-D").arg(&directory).arg("-k").arg(self.root.path());
        postgres.args(SETTINGS.iter().chain(settings).flat_map(|setting| ["-c", setting]));
        postgres.stdout(Stdio::null()).stderr(File::create(&output).unwrap());
        let mut postmaster = Postmaster(postgres.spawn().unwrap());

        let started = Instant::now();
        let status = || fs::read_to_string(directory.join("postmaster.pid")).unwrap_or_default();
        while !status().lines().any(|line| line.trim() == "ready") {
            let is_alive = postmaster.0.try_wait().unwrap().is_none();
            let failure = || fs::read_to_string(&output).unwrap();
            assert!(is_alive && started.elapsed() < PATIENCE, "no start:\n{}", failure());
            std::thread::sleep(Duration::from_millis(10));
        }
        postmaster
    }
}

struct Postmaster(Child);

impl Postmaster {
    fn stop(mut self) {
        self.signal(Signal::SIGINT);
        assert!(self.0.wait().unwrap().success(), "Postgres did not shut down cleanly");
    }

    fn signal(&mut self, signal: Signal) {
        if matches!(self.0.try_wait(), Ok(None)) {
            let _ = kill(Pid::from_raw(self.0.id() as i32), signal);
        }
    }
}

impl Drop for Postmaster {
    fn drop(&mut self) {
        self.signal(Signal::SIGQUIT);
        let _ = self.0.wait();
    }
}

pub fn succeed(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
    assert!(output.status.success(), "{command:?} failed:\n{stdout}{stderr}");
    stdout
}
