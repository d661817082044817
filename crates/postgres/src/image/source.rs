//! Copies someone's own Postgres into a staging directory. The source is only ever read.

use std::fs;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{BufRead, BufReader};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::str::FromStr;

use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};
use silt_base::{Context, Error, Lsn, PostgresVersion, Result};

use super::confinement::{self, Reach};
use super::copy::{Listing, PID_FILE, copy_data};
use super::placeholders::Placeholders;
use super::server::{Server, split_password};
use super::settings::ServerSettings;
use super::staging::StagingDirectory;
use super::{Omission, lost_rows};
use crate::Binaries;
use crate::directory::control::ControlFile;
use crate::directory::path::{CONTROL_FILE, TABLESPACES, VERSION_FILE};

const TABLESPACES_QUERY: &str = "SELECT oid, pg_tablespace_location(oid) FROM pg_tablespace
    WHERE pg_tablespace_location(oid) LIKE '/%' ORDER BY oid";
/// A server that was restored or promoted is on another timeline, and may lack what was copied.
const IDENTITY_QUERY: &str = "SELECT system_identifier, timeline_id, current_database()
    FROM pg_control_system(), pg_control_checkpoint()";
/// A record that is still being applied may have reached the files already.
const APPLIED_QUERY: &str = "SELECT greatest(pg_last_wal_replay_lsn(), min_recovery_end_lsn)
    FROM pg_control_recovery() WHERE pg_is_in_recovery()";

/// What only a running server can say of its copy.
#[derive(Debug, Default)]
pub struct Copied {
    /// The database that a connection to it lands in.
    pub landed: Option<String>,
    /// How far a standby had applied its WAL. Its backup also has the WAL that it holds back.
    pub applied: Option<Lsn>,
}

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
    /// Where it is, without a password.
    pub fn location(&self) -> Result<String> {
        Ok(match self {
            Self::Server(connection) => {
                let url = split_password(connection).map(|(url, _)| url);
                let parts = url.as_ref().unwrap_or(connection).split_inclusive([' ', '?', '&']);
                parts.filter(|part| !part.starts_with("password=")).collect()
            }
            Self::Directory(path) => std::path::absolute(path)?.display().to_string(),
        })
    }

    /// The essential omissions that show before any file is copied. A copy can have more.
    pub fn foreseen_omissions(&self, config_file: Option<&Path>) -> Result<Vec<Omission>> {
        let binaries = &Binaries::find(self.version()?)?;
        Ok(match self {
            Self::Server(it) => lost_rows::Survey::of(&Server::new(it, binaries))?.lost,
            Self::Directory(it) => {
                Vec::from_iter(ServerSettings::of_directory(it, config_file)?.unread)
            }
        })
    }

    /// Must follow [`Self::copy`] at once, since a base backup's configuration is soon replaced.
    pub(super) fn settings(
        &self,
        staging: &StagingDirectory,
        config_file: Option<&Path>,
    ) -> Result<ServerSettings> {
        match self {
            Self::Server(it) => {
                ServerSettings::of_server(&Server::new(it, &staging.binaries), &staging.data())
            }
            Self::Directory(it) => ServerSettings::of_directory(it, config_file),
        }
    }

    /// Differs for another server, and for a directory in which any file has changed.
    pub(super) fn fingerprint(
        &self,
        version: PostgresVersion,
        config_file: Option<&Path>,
    ) -> Result<u64> {
        let hasher = BuildHasherDefault::<DefaultHasher>::new();
        match self {
            Self::Server(connection) => {
                let binaries = &Binaries::find(version)?;
                Ok(hasher.hash_one(Server::new(connection, binaries).ask(IDENTITY_QUERY)?))
            }
            Self::Directory(path) => {
                let path = &std::path::absolute(path)?;
                let state =
                    || -> Result<_> { Ok((stopped_control(path)?, Listing::of(path, version)?)) };
                let settings = ServerSettings::of_directory(path, config_file)?;
                Ok(hasher.hash_one((state().context(path.display())?, settings)))
            }
        }
    }

    pub(super) fn version(&self) -> Result<PostgresVersion> {
        match self {
            Self::Server(connection) => {
                // The client of any version can ask.
                let binaries = &Binaries::installed()?[0];
                let release = Server::new(connection, binaries).ask("SHOW server_version")?;
                supported(release.split(['.', ' ']).next().unwrap_or_default())
            }
            Self::Directory(path) => version_of_directory(path).context(path.display()),
        }
    }

    pub(super) fn copy(
        &self,
        staging: &StagingDirectory,
        placeholders: &mut Placeholders,
        progress: Progress,
    ) -> Result<Copied> {
        match self {
            Self::Server(connection) => {
                Server::new(connection, &staging.binaries).copy(staging, progress)
            }
            Self::Directory(directory) => {
                copy_directory(directory, staging, placeholders, progress)
                    .context(directory.display())
                    .map(|()| Copied::default())
            }
        }
    }
}

fn version_of_directory(directory: &Path) -> Result<PostgresVersion> {
    let text = fs::read_to_string(directory.join(VERSION_FILE)).map_err(|error| {
        Error::invalid(format_args!("this is no data directory: {VERSION_FILE}: {error}"))
    })?;
    supported(text.trim())
}

fn supported(major: &str) -> Result<PostgresVersion> {
    major.parse().map_err(|error| {
        Error::invalid(format_args!("{error}: create a tenant, and load a pg_dump into it"))
    })
}

fn copy_directory(
    source: &Path,
    staging: &StagingDirectory,
    placeholders: &mut Placeholders,
    progress: Progress,
) -> Result<()> {
    let control = stopped_control(source)?;
    ControlFile::decode(&control)?;

    copy_data(source, &staging.data(), staging.binaries.version(), placeholders, progress)?;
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
        && may_serve(pid, directory)
    {
        return Err(Error::conflict(format_args!(
            "Postgres is running there, as process {pid}: stop it, or import from its URL"
        )));
    }
    fs::read(directory.join(CONTROL_FILE)).context(CONTROL_FILE)
}

/// The number of a server that ran in a container, or before a reboot, may be any process's here.
fn may_serve(pid: Pid, directory: &Path) -> bool {
    match (fs::metadata(format!("/proc/{pid}/cwd")), fs::metadata(directory)) {
        (Ok(its), Ok(ours)) => (its.dev(), its.ino()) == (ours.dev(), ours.ino()),
        // Of another user's process, at most the name shows.
        _ => fs::read_to_string(format!("/proc/{pid}/comm"))
            .map_or(true, |name| ["postgres", "postmaster"].contains(&name.trim_end())),
    }
}

impl Server<'_> {
    fn copy(&self, staging: &StagingDirectory, progress: Progress) -> Result<Copied> {
        let (data, tablespaces) = (staging.data(), self.ask(TABLESPACES_QUERY)?);
        // The source chooses what it answers, and an OID becomes part of a path here.
        let is_oid = |(id, _): &(&str, &str)| id.parse::<u32>().is_ok();
        let outside = || tablespaces.lines().filter_map(|line| line.split_once('|')).filter(is_oid);
        let escape = |path: &str| path.replace('=', "\\=");

        let mut backup = self.client("pg_basebackup");
        backup.args(["--checkpoint=fast", "--no-sync", "--no-manifest", "--progress", "--pgdata"]);
        backup.arg(&data);
        for (id, location) in outside() {
            let landing = data.with_file_name(id).display().to_string();
            backup.arg(format!("--tablespace-mapping={}={}", escape(location), escape(&landing)));
        }
        // The source names the files and the links that the backup writes.
        let root = staging.root();
        let backup = confinement::within(root, Reach::CallersFiles, || {
            backup.env("LC_ALL", "C").stderr(Stdio::piped()).spawn().context("pg_basebackup")
        })?;
        follow_backup(backup, progress)?;

        // The backup was told where to put only the tablespaces that there were.
        if self.ask(TABLESPACES_QUERY)? != tablespaces {
            return Err(Error::conflict("the source's tablespaces changed while it was copied"));
        }
        let links: Vec<_> = outside().map(|(id, _)| data.join(TABLESPACES).join(id)).collect();
        refuse_links(root, &links)?;
        for ((id, _), link) in outside().zip(&links) {
            fs::remove_file(link)?;
            fs::rename(data.with_file_name(id), link)?;
        }
        let applied = Some(self.ask(APPLIED_QUERY)?).filter(|it| !it.is_empty());
        Ok(Copied {
            landed: Some(self.ask("SELECT current_database()")?),
            applied: applied.map(|it| it.parse()).transpose()?,
        })
    }
}

/// The caller is about to write in `directory`, and may be root.
fn refuse_links(directory: &Path, expected: &[PathBuf]) -> Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let (path, kind) = (entry.path(), entry.file_type()?);
        if kind.is_dir() {
            refuse_links(&path, expected)?;
        } else if kind.is_symlink() && !expected.contains(&path) {
            let name = entry.file_name();
            return Err(Error::invalid(format_args!("the backup has a symbolic link {name:?}")));
        }
    }
    Ok(())
}

/// Passes on lines such as `1024/8192 kB (12%), 0/1 tablespace`, and keeps others for an error.
fn follow_backup(mut child: Child, progress: Progress) -> Result<()> {
    let mut complaint = String::new();
    for line in BufReader::new(child.stderr.take().expect("it is piped")).split(b'\n') {
        let line = String::from_utf8_lossy(&line?).into_owned();
        let kilobytes = || -> Option<(u64, u64)> {
            let (done, total) = line.split_once(" kB")?.0.trim().split_once('/')?;
            Some((done.parse().ok()?, total.parse().ok()?))
        };
        match kilobytes() {
            Some((done, total)) => progress(done << 10, total << 10),
            None => complaint += &format!("\n{line}"),
        }
    }
    match child.wait()?.success() {
        true => Ok(()),
        false => Err(Error::invalid(format_args!("the base backup failed:{complaint}"))),
    }
}
