//! Copies someone's own Postgres into a workshop. The source is only ever read.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::str::FromStr;

use percent_encoding::percent_decode_str;
use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};
use silt_base::{Context, Error, Result};

use super::bulk::Bulk;
use super::copy::copy_data;
use super::{base_backup, workshop};
use crate::directory::control::ControlFile;
use crate::directory::path::{CONTROL_FILE, VERSION_FILE};
use crate::{Binaries, Version};

const PID_FILE: &str = "postmaster.pid";

/// Hears how many bytes have been copied, and of how many.
pub type Progress<'a> = &'a mut dyn FnMut(u64, u64);

/// A Postgres to import.
#[derive(Clone)]
pub enum Source {
    /// A running server, as a URL or as libpq's `key=value` settings.
    Server(String),
    /// The data directory of a server that is not running. It may have crashed.
    Directory(PathBuf),
}

impl FromStr for Source {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let is_server = text.contains("://") || text.contains('=') && !Path::new(text).exists();
        Ok(if is_server { Self::Server(text.into()) } else { Self::Directory(text.into()) })
    }
}

impl Source {
    /// This machine's programs of the source's version.
    pub(super) fn binaries(&self) -> Result<Binaries> {
        let release = match self {
            Self::Server(connection) => {
                Server { connection, binaries: &Binaries::newest()? }.ask("SHOW server_version")?
            }
            Self::Directory(directory) => fs::read_to_string(directory.join(VERSION_FILE))
                .map_err(|error| {
                    Error::invalid(format_args!(
                        "this is no data directory: {VERSION_FILE}: {error}"
                    ))
                })
                .context(directory.display())?,
        };
        let major = release.split(|it: char| !it.is_ascii_digit()).next().unwrap_or_default();
        let version = major.parse().and_then(Version::of).map_err(|error| {
            Error::invalid(format_args!("{error}. Create a tenant, and load a pg_dump into it"))
        })?;
        Binaries::find(version.major)
    }

    /// Returns the database that a connection to the source lands in, if it is a server.
    pub(super) fn copy(
        &self,
        binaries: &Binaries,
        bulk: &mut Bulk,
        progress: Progress,
    ) -> Result<Option<String>> {
        match self {
            Self::Server(connection) => {
                Server { connection, binaries }.copy(bulk, progress).map(Some)
            }
            Self::Directory(directory) => copy_directory(directory, bulk, progress)
                .context(directory.display())
                .map(|()| None),
        }
    }
}

fn copy_directory(source: &Path, bulk: &mut Bulk, progress: Progress) -> Result<()> {
    let control = stopped_control(source)?;
    // A server verifies the pages that it sends.
    bulk.checks_pages = ControlFile::decode(&control)?.control.traits().has_data_checksums;
    copy_data(source, bulk, progress)?;
    if stopped_control(source)? != control {
        return Err(Error::conflict("Postgres ran there while it was being copied"));
    }
    Ok(())
}

/// The control file of a directory in which no server is running.
fn stopped_control(directory: &Path) -> Result<Vec<u8>> {
    let lock = fs::read_to_string(directory.join(PID_FILE)).unwrap_or_default();
    // The number is negative for single-user mode.
    let pid = lock.lines().next().and_then(|line| line.trim_start_matches('-').parse().ok());
    if let Some(pid) = pid.and_then(Pid::from_raw)
        && test_kill_process(pid) != Err(Errno::SRCH)
    {
        return Err(Error::conflict(format_args!(
            "Postgres is running there, as process {pid}: stop it, or import from its URL"
        )));
    }
    fs::read(directory.join(CONTROL_FILE)).context(CONTROL_FILE)
}

struct Server<'a> {
    connection: &'a str,
    binaries: &'a Binaries,
}

impl Server<'_> {
    fn copy(&self, bulk: &mut Bulk, progress: Progress) -> Result<String> {
        let tablespaces = self.ask("SELECT oid FROM pg_tablespace")?;
        let tablespaces =
            Vec::from_iter(tablespaces.lines().filter(|it| it.parse::<u32>().is_ok()));
        base_backup::stream(self.client("pg_basebackup"), &tablespaces, bulk, progress)?;
        self.ask("SELECT current_database()")
    }

    fn ask(&self, query: &str) -> Result<String> {
        let mut psql = self.client("psql");
        psql.args(["--no-psqlrc", "--no-align", "--tuples-only", "--command", query]);
        Ok(workshop::run(&mut psql)?.trim_end().into())
    }

    /// Runs as the caller, whose environment and files may hold the credentials. A URL's password
    /// is kept out of the list of processes.
    fn client(&self, program: &str) -> Command {
        let mut command = Command::new(self.binaries.path(program));
        command.stdin(Stdio::null()).args(["--no-password", "--dbname"]);
        let split = || {
            let (scheme, rest) = self.connection.split_once("://")?;
            let (credentials, place) = rest.split_once('@').filter(|(it, _)| !it.contains('/'))?;
            let (user, password) = credentials.split_once(':')?;
            Some((format!("{scheme}://{user}@{place}"), percent_decode_str(password)))
        };
        match split() {
            Some((url, password)) => {
                command.arg(url).env("PGPASSWORD", &*password.decode_utf8_lossy())
            }
            None => command.arg(self.connection),
        };
        command
    }
}
