//! Finds Postgres's programs, and the account that runs them.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use nix::unistd::User;
use rustix::process::{getegid, geteuid};
use silt_base::{Error, Result};

use crate::MAJOR_VERSION;

const DIRECTORY_VARIABLE: &str = "SILT_POSTGRES_BIN";
/// Postgres refuses to run as root.
const UNPRIVILEGED_USER: &str = "nobody";

/// Who Postgres runs as.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Account {
    pub uid: u32,
    pub gid: u32,
}

impl Account {
    /// This process's own account, unless that is root.
    pub fn for_postgres() -> Result<Self> {
        if !geteuid().is_root() {
            return Ok(Self { uid: geteuid().as_raw(), gid: getegid().as_raw() });
        }
        Self::named(UNPRIVILEGED_USER).ok_or_else(|| {
            Error::internal(format_args!("there is no user {UNPRIVILEGED_USER} to run Postgres"))
        })
    }

    pub fn named(name: &str) -> Option<Self> {
        let user = User::from_name(name).ok()??;
        Some(Self { uid: user.uid.as_raw(), gid: user.gid.as_raw() })
    }

    /// Gives the account a file, or a directory and all in it. Links are not followed.
    pub fn take(self, path: &Path) -> Result<()> {
        if path.symlink_metadata()?.is_dir() {
            for entry in path.read_dir()? {
                self.take(&entry?.path())?;
            }
        }
        Ok(std::os::unix::fs::lchown(path, Some(self.uid), Some(self.gid))?)
    }
}

/// An installation of the major version that this crate understands.
#[derive(Clone, Debug)]
pub struct Binaries {
    directory: PathBuf,
    account: Account,
}

impl Binaries {
    /// Looks in `SILT_POSTGRES_BIN`, or else where Debian puts them.
    pub fn find() -> Result<Self> {
        let debian = || format!("/usr/lib/postgresql/{MAJOR_VERSION}/bin").into();
        Self::in_directory(Path::new(&std::env::var_os(DIRECTORY_VARIABLE).unwrap_or_else(debian)))
    }

    pub fn in_directory(directory: &Path) -> Result<Self> {
        if !directory.join("postgres").is_file() {
            return Err(Error::invalid(format_args!(
                "there is no PostgreSQL {MAJOR_VERSION} in {}: install the package \
                 postgresql-{MAJOR_VERSION}, or set {DIRECTORY_VARIABLE}",
                directory.display()
            )));
        }
        Ok(Self { directory: std::path::absolute(directory)?, account: Account::for_postgres()? })
    }

    pub fn account(&self) -> Account {
        self.account
    }

    pub fn path(&self, program: &str) -> PathBuf {
        self.directory.join(program)
    }

    /// Runs `program` as [`Binaries::account`], with no input and none of our environment but the
    /// path to shared libraries.
    pub fn command(&self, program: &str) -> Command {
        let mut command = Command::new(self.path(program));
        command.env_clear().current_dir("/").stdin(Stdio::null());
        command.envs(std::env::vars_os().filter(|(name, _)| name == "LD_LIBRARY_PATH"));
        if geteuid().is_root() {
            command.uid(self.account.uid).gid(self.account.gid);
        }
        command
    }
}
