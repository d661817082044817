//! A stock Postgres that archives its log, in a directory of its own.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;

use silt_base::Lsn;
use silt_postgres::Stock;

use super::log::Log;

const SUPERUSER: &str = "oracle";

/// What a Silt compute runs with, as far as it shapes the log.
const SETTINGS: &[&str] = &[
    "fsync=off",
    "full_page_writes=off",
    "wal_init_zero=off",
    "wal_recycle=off",
    "max_wal_size=256MB",
    "max_prepared_transactions=10",
    "max_connections=50",
];

pub struct Server(Stock);

impl Server {
    /// A stopped server with an empty `data`.
    pub fn initdb() -> Self {
        let server = Self(Stock::new().unwrap());
        fs::create_dir(server.path("archive")).unwrap();
        let mut initdb = server.command("initdb");
        initdb.args(["--no-sync", "--no-locale", "--encoding=UTF8", "--username", SUPERUSER]);
        initdb.args(server.0.binaries().without_checksums());
        succeed(initdb.arg(server.path("initial")));
        server
    }

    pub fn start(settings: &[&str]) -> Self {
        let mut server = Self::initdb();
        server.copy_initial_data_to(&server.0);
        let archive = format!("archive_command=ln %p {}/%f", server.path("archive").display());
        server.resume(&[&["archive_mode=on", &archive], settings].concat());
        server
    }

    /// Starts on whatever `data` holds.
    pub fn resume(&mut self, settings: &[&str]) {
        self.0.start(&[SETTINGS, settings].concat()).unwrap();
    }

    /// `initial` is the data directory as `initdb` left it, and `data` the one that is in use.
    pub fn path(&self, name: &str) -> PathBuf {
        self.0.root().join(name)
    }

    /// Gives `path` to the account that Postgres runs as.
    pub fn hand_over(&self, path: &Path) {
        self.0.binaries().account().take(path).unwrap();
    }

    /// Runs one of Postgres's programs, or any by its absolute path, aimed at this server.
    pub fn command(&self, program: &str) -> Command {
        let mut command = self.0.command(program);
        command.env("PGUSER", SUPERUSER).env("PGDATABASE", "postgres").env("PATH", "/usr/bin:/bin");
        command
    }

    pub fn bin_directory(&self) -> PathBuf {
        self.0.binaries().path("")
    }

    pub fn psql(&self, sql: &str) {
        let mut script = tempfile::NamedTempFile::new_in(self.0.root()).unwrap();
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
        self.0.stop().unwrap();
        Log::mark_end(&self.path("archive"));
    }

    /// Has Postgres replay the archive up to and with the record that begins at `last`. Returns
    /// that Postgres, stopped.
    pub fn recover(&self, last: Lsn) -> Stock {
        let restore = format!("restore_command=cp {}/%f %p", self.path("archive").display());
        let target = format!("recovery_target_lsn={last}");
        // Nothing may read the pages afterwards, since even a read sets hint bits.
        let no_readers = ["hot_standby=off", "autovacuum=off", "max_logical_replication_workers=0"];
        let recovery = [restore.as_str(), &target, "recovery_target_action=promote"];
        let mut recovered = Stock::new().unwrap();
        self.copy_initial_data_to(&recovered);
        File::create(recovered.data().join("recovery.signal")).unwrap();
        recovered.start(&[SETTINGS, &recovery, &no_readers].concat()).unwrap();
        recovered.stop().unwrap();
        recovered
    }

    fn copy_initial_data_to(&self, stock: &Stock) {
        succeed(Command::new("cp").arg("-aT").arg(self.path("initial")).arg(stock.data()));
    }
}

pub fn succeed(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
    assert!(output.status.success(), "{command:?} failed:\n{stdout}{stderr}");
    stdout
}
