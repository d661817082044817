//! The stock Postgres that stands beside each branch.
//!
//! The reference is the writer's own pages, never what recovery makes of its WAL, since recovery
//! can share a fault with Silt's replay. So a copy or a crash follows a checkpoint: nothing is
//! replayed, open transactions abort, prepared ones stay, and unlogged tables become empty
//! unless a fork is to keep them.

use std::path::{Path, PathBuf};
use std::process::Command;

use silt_base::{Context, Error, Result};
use silt_postgres::{Binaries, Stock};
use tokio_postgres::Config;

use super::connection::Connection;
use crate::schema::CONTROL_DATABASE;

const SETTINGS: &[&str] = &[
    "fsync=off",
    "full_page_writes=off",
    "autovacuum=off",
    "shared_buffers=32MB",
    "min_wal_size=2MB",
    "max_wal_size=64MB",
    "max_prepared_transactions=100",
    "allow_in_place_tablespaces=on",
    "timezone=UTC",
    // One statement runs at a time, so a lock that is not granted at once never will be.
    "lock_timeout=2ms",
    "max_parallel_workers=0",
];

/// A data directory, and the server on it once that is started.
pub struct Reference(Stock);

impl Reference {
    /// A running server with the roles and the database of a new tenant.
    pub async fn create(parent: &Path, binaries: Binaries) -> Result<Self> {
        let mut reference = Self(Stock::new_in(parent, binaries)?);
        let mut initdb = reference.0.command("initdb");
        initdb.args(["--no-sync", "--auth=trust", "--encoding=UTF8", "--locale=C.UTF-8"]);
        initdb.args(reference.0.binaries().without_checksums());
        run(initdb.args(["--username=admin", "--wal-segsize=1"]))?;
        reference.start()?;
        let admin = reference.connect("admin", CONTROL_DATABASE).await?;
        admin.rows("create role app login createdb createrole").await?;
        admin.rows("create database app owner app").await?;
        Ok(reference)
    }

    pub async fn connect(&self, role: &str, database: &str) -> Result<Connection> {
        let mut config = Config::new();
        config.host_path(self.0.root()).user(role).dbname(database);
        Connection::open(&config).await.context("the reference")
    }

    pub fn start(&mut self) -> Result<()> {
        self.0.start(SETTINGS)
    }

    /// Starts a snapshot with the unlogged rows that it has. Recovery empties only those relations
    /// whose init forks it finds.
    pub fn start_with_unlogged_rows(&mut self) -> Result<()> {
        let forks = init_forks(&self.0.data())?;
        forks.iter().try_for_each(|fork| std::fs::rename(fork, fork.with_extension("aside")))?;
        self.start()?;
        Ok(forks.iter().try_for_each(|fork| std::fs::rename(fork.with_extension("aside"), fork))?)
    }

    /// A stopped copy of this running server, whose sessions must be idle.
    pub async fn snapshot(&self) -> Result<Self> {
        // An ordinary checkpoint leaves out the buffers of unlogged relations, but this one's does not.
        let admin = self.connect("admin", CONTROL_DATABASE).await?;
        admin.rows("create database flushing template template0 strategy file_copy").await?;
        admin.rows("drop database flushing").await?;
        self.checkpoint().await?;
        self.copy()
    }

    /// A stopped copy of a snapshot, or of a stopped server.
    pub fn copy(&self) -> Result<Self> {
        let parent = self.0.root().parent().expect("it was made in a directory");
        let copy = Stock::new_in(parent, self.0.binaries().clone())?;
        copy_directory(&self.0.data(), &copy.data())?;
        Ok(Self(copy))
    }

    /// Does what a compute's clean stop should do.
    pub fn stop(&mut self) -> Result<()> {
        self.0.stop()
    }

    /// Does what any other end of a compute should do, and starts again.
    pub async fn restart(&mut self) -> Result<()> {
        self.checkpoint().await?;
        self.0.crash();
        self.start()
    }

    async fn checkpoint(&self) -> Result<()> {
        self.connect("admin", CONTROL_DATABASE).await?.rows("checkpoint").await.map(drop)
    }
}

fn init_forks(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut forks = Vec::new();
    for entry in directory.read_dir()? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            forks.extend(init_forks(&entry.path())?);
        } else if entry.file_name().to_string_lossy().ends_with("_init") {
            forks.push(entry.path());
        }
    }
    Ok(forks)
}

/// Leaves out the lock file, and the caches that backends rename while they start.
fn copy_directory(from: &Path, to: &Path) -> Result<()> {
    for entry in from.read_dir()? {
        let entry = entry?;
        let name = entry.file_name();
        if entry.file_type()?.is_dir() {
            std::fs::create_dir(to.join(&name))?;
            copy_directory(&entry.path(), &to.join(&name))?;
        } else if name != "postmaster.pid" && !name.to_string_lossy().starts_with("pg_internal") {
            std::fs::copy(entry.path(), to.join(&name)).context(entry.path().display())?;
        }
    }
    Ok(())
}

fn run(command: &mut Command) -> Result<()> {
    let output = command.output()?;
    if output.status.success() {
        return Ok(());
    }
    Err(Error::internal(String::from_utf8_lossy(&output.stderr)))
}
