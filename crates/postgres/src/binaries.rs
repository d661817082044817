//! Finds Postgres's programs, and the account that runs them.

use std::env::split_paths;
use std::fs::File;
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::OnceLock;

use nix::unistd::User;
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::{getegid, geteuid};
use rustix::thread::{CapabilitySet, capabilities};
use silt_base::{Context, Error, MajorVersion, Result};

use crate::Version;

/// Directories of programs, separated by colons. If it is set, no others are looked in.
const DIRECTORY_VARIABLE: &str = "SILT_POSTGRES_BIN";
/// Where `silt postgres install` puts versions for all users, and for one under their home.
const SYSTEM_INSTALLATIONS: &str = "/usr/local/lib/silt/postgresql";
const USER_INSTALLATIONS: &str = ".local/lib/silt/postgresql";
/// Postgres refuses to run as root.
const UNPRIVILEGED_USER: &str = "nobody";

/// Set only for a root that cannot become another user.
static ROOT_LIBRARY: OnceLock<File> = OnceLock::new();

/// Has `library` preloaded into Postgres's programs if they must run as root, to hide that from them.
pub fn preload_if_stuck_as_root(library: &[u8]) -> Result<()> {
    if geteuid().is_root() && !can_switch_user() {
        let file = memfd_create("library", MemfdFlags::CLOEXEC).map_err(std::io::Error::from)?;
        ROOT_LIBRARY.get_or_init(|| file.into()).write_all(library)?;
    }
    Ok(())
}

/// Whether this process can run a program as another user, and share files with it.
fn can_switch_user() -> bool {
    let needed = CapabilitySet::SETUID | CapabilitySet::SETGID | CapabilitySet::CHOWN;
    geteuid().is_root() && capabilities(None).is_ok_and(|sets| sets.effective.contains(needed))
}

/// Who Postgres runs as.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Account {
    pub uid: u32,
    pub gid: u32,
}

impl Account {
    /// This process's own account, unless that is root and can switch to another.
    pub fn for_postgres() -> Result<Self> {
        if !can_switch_user() {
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

/// An installation of a major version that Silt can run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Binaries {
    version: Version,
    directory: PathBuf,
    account: Account,
}

impl Binaries {
    /// One installation of each version that this machine has, oldest first.
    pub fn installed() -> Result<Vec<Self>> {
        /// Each takes a run of `postgres`, so they are asked once.
        static LISTED: OnceLock<Result<Vec<Binaries>>> = OnceLock::new();
        let mut found = Vec::new();
        if let Some(directories) = std::env::var_os(DIRECTORY_VARIABLE) {
            let ask = || split_paths(&directories).map(|it| Self::in_directory(&it)).collect();
            found = LISTED.get_or_init(ask).clone()?;
        } else {
            let account = Account::for_postgres()?;
            for version in Version::ALL {
                let directory = usual_directories(version).find(|it| has_server(it));
                found.extend(directory.map(|directory| Self { version, directory, account }));
            }
        }
        found.sort_by_key(|binaries| binaries.version.major);
        found.dedup_by_key(|binaries| binaries.version);
        Ok(found)
    }

    /// Fails, saying how to get it, unless this machine has that version.
    pub fn find(major: MajorVersion) -> Result<Self> {
        let version = Version::of(major)?;
        Self::installed()?.into_iter().find(|it| it.version == version).ok_or_else(|| {
            let remedy = match std::env::var_os(DIRECTORY_VARIABLE) {
                Some(_) => format!("add its programs' directory to {DIRECTORY_VARIABLE}"),
                None => format!("run `silt postgres install {major}`"),
            };
            Error::invalid(format_args!("{version} is not installed: {remedy}"))
        })
    }

    /// The newest version that this machine has.
    pub fn newest() -> Result<Self> {
        Self::installed()?.pop().ok_or_else(|| {
            Error::invalid("no PostgreSQL is installed: run `silt postgres install`")
        })
    }

    /// Asks the programs in `directory` for their version.
    pub fn in_directory(directory: &Path) -> Result<Self> {
        if !has_server(directory) {
            return Err(Error::invalid(format_args!(
                "there is no PostgreSQL in {}: correct or unset {DIRECTORY_VARIABLE}",
                directory.display()
            )));
        }
        let (directory, account) = (std::path::absolute(directory)?, Account::for_postgres()?);
        let unknown = Self { version: Version::OLDEST, directory, account };
        Ok(Self { version: Version::of(unknown.release()?.0)?, ..unknown })
    }

    /// The directory that `silt postgres install` fills for this user. It holds `bin`.
    pub fn own_installation(version: Version) -> Result<PathBuf> {
        let parent = match geteuid().is_root() {
            true => SYSTEM_INSTALLATIONS.into(),
            false => user_installations().ok_or_else(|| Error::invalid("HOME is not set"))?,
        };
        Ok(parent.join(version.major.to_string()))
    }

    pub fn version(&self) -> Version {
        self.version
    }

    /// The one that holds the programs.
    pub fn directory(&self) -> &Path {
        &self.directory
    }

    pub fn account(&self) -> Account {
        self.account
    }

    /// The 20 of 15.20.
    pub fn minor_version(&self) -> Result<u32> {
        Ok(self.release()?.1)
    }

    /// What `postgres --version` says.
    fn release(&self) -> Result<(MajorVersion, u32)> {
        let output = self.command("postgres").arg("--version").output();
        let output = output.context(format_args!("run {}", self.path("postgres").display()))?;
        let text = String::from_utf8_lossy(&output.stdout);
        let mut numbers = text.split(|it: char| !it.is_ascii_digit()).filter(|it| !it.is_empty());
        let mut parse = || Some((numbers.next()?.parse().ok()?, numbers.next()?.parse().ok()?));
        parse().ok_or_else(|| {
            let (program, complaint) = (self.path("postgres"), output.stderr.trim_ascii());
            let complaint = String::from_utf8_lossy(complaint);
            Error::invalid(format_args!("{} does not run: {text}{complaint}", program.display()))
        })
    }

    pub fn path(&self, program: &str) -> PathBuf {
        self.directory.join(program)
    }

    /// Runs `program` as [`Binaries::account`], with no input and none of our environment but the
    /// path to shared libraries.
    pub fn command(&self, program: &str) -> Command {
        let mut command = Command::new(self.path(program));
        command.env_clear().current_dir("/").stdin(Stdio::null());
        let inherited = std::env::var_os("LD_LIBRARY_PATH").filter(|paths| !paths.is_empty());
        let own = own_libpq(&self.directory).map(PathBuf::into_os_string);
        let paths = Vec::from_iter(own.into_iter().chain(inherited));
        if !paths.is_empty() {
            command.env("LD_LIBRARY_PATH", paths.join(":".as_ref()));
        }
        if let Some(library) = ROOT_LIBRARY.get() {
            let path = format!("/proc/{}/fd/{}", std::process::id(), library.as_raw_fd());
            command.env("LD_PRELOAD", path);
        } else if can_switch_user() {
            command.uid(self.account.uid).gid(self.account.gid);
        }
        command
    }
}

/// The directory beside `bin` that has the installation's own libpq, if it has one. The `dblink`
/// and `postgres_fdw` of a relocated build would otherwise load the system's, which may be older.
pub fn own_libpq(bin: &Path) -> Option<PathBuf> {
    Some(bin.with_file_name("lib")).filter(|lib| lib.join("libpq.so.5").exists())
}

/// The system's packages come first, since the system keeps those up to date.
fn usual_directories(version: Version) -> impl Iterator<Item = PathBuf> {
    let major = version.major;
    let debian = format!("/usr/lib/postgresql/{major}");
    let red_hat = format!("/usr/pgsql-{major}");
    let for_all = format!("{SYSTEM_INSTALLATIONS}/{major}");
    let own = user_installations().map(|parent| parent.join(major.to_string()));
    [debian, red_hat, for_all].map(PathBuf::from).into_iter().chain(own).map(|it| it.join("bin"))
}

fn user_installations() -> Option<PathBuf> {
    Some(std::env::home_dir()?.join(USER_INSTALLATIONS))
}

fn has_server(directory: &Path) -> bool {
    directory.join("postgres").is_file()
}

/// Returns what the command printed, or its last words if it fails.
pub(crate) fn run(command: &mut Command) -> Result<String> {
    const LINES_SHOWN: usize = 6;
    let program = Path::new(command.get_program()).file_name().unwrap_or_default().to_owned();
    let output = command.output().context(format_args!("running {}", program.display()))?;
    if output.status.success() {
        return Ok(String::from_utf8_lossy(&output.stdout).into_owned());
    }
    let complaint = String::from_utf8_lossy(&output.stderr);
    let lines: Vec<_> = complaint.lines().collect();
    let last = lines[lines.len().saturating_sub(LINES_SHOWN)..].join("\n");
    Err(Error::invalid(format_args!("{} failed ({}): {last}", program.display(), output.status)))
}
