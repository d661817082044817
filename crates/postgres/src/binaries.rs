//! Finds Postgres's programs, and the account that runs them.

use std::ffi::OsStr;
use std::fs::File;
use std::io::Write;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::OnceLock;

use nix::unistd::User;
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use rustix::process::{getegid, geteuid, getpid};
use rustix::thread::{CapabilitySet, capabilities};
use silt_base::{Context, Error, PostgresVersion, Result};

const DIRECTORY_VARIABLE: &str = "SILT_POSTGRES_BIN";
/// Debian's place, Red Hat's, and that of `scripts/setup.sh`. The version and `/bin` follow.
const USUAL_PREFIXES: [&str; 3] = ["/usr/lib/postgresql/", "/usr/pgsql-", "/opt/silt/postgres/"];
/// Postgres refuses to run as root.
const UNPRIVILEGED_USER: &str = "nobody";

static LIBRARY: OnceLock<&[u8]> = OnceLock::new();
/// The same in a sealed memfd, from its first use on.
static LIBRARY_FILE: OnceLock<File> = OnceLock::new();

/// Has `library` preloaded into those of Postgres's programs that cannot run without: the ones that
/// must run as root, and the ones that are confined.
pub fn provide_library(library: &'static [u8]) {
    LIBRARY.get_or_init(|| library);
}

pub(crate) fn has_library() -> bool {
    LIBRARY.get().is_some()
}

fn library_file() -> std::io::Result<Option<&'static File>> {
    let Some(library) = LIBRARY.get() else { return Ok(None) };
    if LIBRARY_FILE.get().is_none() {
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let mut file = File::from(memfd_create("library", flags)?);
        file.write_all(library)?;
        fcntl_add_seals(&file, SealFlags::WRITE | SealFlags::SHRINK | SealFlags::GROW)?;
        LIBRARY_FILE.get_or_init(|| file);
    }
    Ok(LIBRARY_FILE.get())
}

/// Preloads the library, which the program inherits if the descriptor is open when it starts. A
/// confined program could open it by no other name.
pub(crate) fn pass_library(command: &mut Command) -> std::io::Result<Option<OwnedFd>> {
    let Some(library) = library_file()?.map(rustix::io::dup).transpose()? else { return Ok(None) };
    command.env("LD_PRELOAD", format!("/proc/self/fd/{}", library.as_raw_fd()));
    Ok(Some(library))
}

/// Whether this process can run a program as another user, and share files with it.
pub fn can_switch_user() -> bool {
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

/// An installation of one major version.
#[derive(Clone, Debug)]
pub struct Binaries {
    directory: PathBuf,
    account: Account,
    version: PostgresVersion,
}

impl Binaries {
    /// One installation of each version that this machine has, and at least one: those that
    /// `SILT_POSTGRES_BIN` lists, in its order, or else those in the usual places, oldest first.
    pub fn installed() -> Result<Vec<Self>> {
        let all = Self::search()?;
        if all.is_empty() { Err(not_installed(PostgresVersion::ALL[0])) } else { Ok(all) }
    }

    pub fn find(version: PostgresVersion) -> Result<Self> {
        Self::among(Self::search()?, version)
    }

    pub fn among(all: Vec<Self>, version: PostgresVersion) -> Result<Self> {
        all.into_iter().find(|it| it.version == version).ok_or_else(|| not_installed(version))
    }

    fn search() -> Result<Vec<Self>> {
        if let Some(list) = std::env::var_os(DIRECTORY_VARIABLE) {
            return Self::in_directories(&list);
        }
        let account = Account::for_postgres()?;
        let in_usual_place = |version| {
            let places = USUAL_PREFIXES.map(|it| PathBuf::from(format!("{it}{version}/bin")));
            let directory = places.into_iter().find(|it| it.join("postgres").is_file())?;
            Some(Self { directory, account, version })
        };
        Ok(PostgresVersion::ALL.into_iter().filter_map(in_usual_place).collect())
    }

    /// The first of each version in a list of directories that colons separate.
    pub fn in_directories(list: &OsStr) -> Result<Vec<Self>> {
        let (account, mut all) = (Account::for_postgres()?, Vec::<Self>::new());
        for directory in std::env::split_paths(list) {
            let postgres = directory.join("postgres");
            if !postgres.is_file() {
                return Err(Error::invalid(format_args!(
                    "there is no PostgreSQL in {directory:?}: install it, or change {DIRECTORY_VARIABLE}"
                )));
            }
            let (version, _minor) = release_of(&postgres).context(postgres.display())?;
            if all.iter().all(|earlier| earlier.version != version) {
                all.push(Self { directory: std::path::absolute(directory)?, account, version });
            }
        }
        Ok(all)
    }

    pub fn account(&self) -> Account {
        self.account
    }

    pub fn version(&self) -> PostgresVersion {
        self.version
    }

    /// The 20 of 15.20.
    pub fn minor_version(&self) -> Result<u32> {
        Ok(release_of(&self.path("postgres"))?.1)
    }

    /// What `initdb` needs to make pages without checksums, as a compute's are.
    pub fn without_checksums(&self) -> Option<&'static str> {
        (self.version >= PostgresVersion::V18).then_some("--no-data-checksums")
    }

    /// The directories that the programs may load code and data from, besides the system's.
    pub(crate) fn installation(&self) -> Vec<PathBuf> {
        let real = self.path("postgres").canonicalize().unwrap_or_default();
        let prefixes = [self.directory.parent(), real.ancestors().nth(2)].into_iter().flatten();
        let parts =
            prefixes.flat_map(|it| ["bin", "lib", "lib64", "share"].map(|part| it.join(part)));
        let libraries = std::env::var_os("LD_LIBRARY_PATH").unwrap_or_default();
        let others = self.reported_directories().into_iter().chain([self.directory.clone()]);
        parts.chain(std::env::split_paths(&libraries)).chain(others).collect()
    }

    /// Where the server looks for its data and its modules, if `pg_config` is there to say so. In
    /// Debian's layout the first is not beside `bin`, and moves with an unpacked copy.
    pub fn reported_directories(&self) -> Vec<PathBuf> {
        let Ok(real) = self.path("postgres").canonicalize() else { return Vec::new() };
        let mut ask = Command::new(real.with_file_name("pg_config"));
        let answer = ask.args(["--sharedir", "--pkglibdir"]).stdin(Stdio::null()).output();
        let answer = answer.map(|it| it.stdout).unwrap_or_default();
        let paths = answer.split(|it| *it == b'\n').map(|it| PathBuf::from(OsStr::from_bytes(it)));
        paths.filter(|it| it.is_absolute() && it.is_dir()).collect()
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
        if can_switch_user() {
            command.uid(self.account.uid).gid(self.account.gid);
        } else if geteuid().is_root()
            // Without it, Postgres itself says that it will not run as root.
            && let Ok(Some(library)) = library_file()
        {
            command.env("LD_PRELOAD", format!("/proc/{}/fd/{}", getpid(), library.as_raw_fd()));
        }
        command
    }
}

/// Reads an answer such as `postgres (PostgreSQL) 15.20 (Debian 15.20-1)`.
fn release_of(postgres: &Path) -> Result<(PostgresVersion, u32)> {
    let output = Command::new(postgres).arg("--version").stdin(Stdio::null()).output()?;
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    let release = text.split_whitespace().nth(2).and_then(|release| release.split_once('.'));
    match release.map(|(major, minor)| (major, minor.parse())) {
        Some((major, Ok(minor))) => Ok((major.parse()?, minor)),
        _ => Err(Error::invalid(format_args!("{text:?} names no release of PostgreSQL"))),
    }
}

fn not_installed(version: PostgresVersion) -> Error {
    Error::invalid(format_args!(
        "PostgreSQL {version} is not installed: install the package postgresql-{version}, and if \
         {DIRECTORY_VARIABLE} is set, add the directory of its programs to that"
    ))
}
