//! The small process that stands between the host and one postmaster.
//!
//! It makes the mount and the data directory, starts Postgres, and clears both away when either
//! Postgres or the host is gone, however that came about. Its standard input is a socket to the
//! host, over which it sends the mount's device and a [`Launched`], and then takes [`Order`]s.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::num::NonZero;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use clap::Parser;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{Advice, AtFlags, CWD, StatxFlags};
use rustix::process::{self, Pid, PidfdFlags, Resource, Rlimit, Signal};
use silt_base::{Context, Error, Result};

use super::data_directory::{self, DATA, MOUNT};
use super::enclosure::Enclosure;
use crate::warming::REGION_BYTES;

pub const SUBCOMMAND: &str = "compute-launcher";
/// Every backend waits on the host, so the host goes first.
const NICENESS_BELOW_HOST: i32 = 5;

#[derive(Parser)]
struct Arguments {
    #[arg(long)]
    small_scratch: bool,
    /// The compute's own directory on the host.
    directory: PathBuf,
    memory_limit: u64,
    postgres: PathBuf,
    /// The text of `postgresql.conf`.
    configuration: String,
    #[arg(last = true)]
    postgres_arguments: Vec<OsString>,
}

/// What the host learns once the postmaster exists.
pub struct Launched {
    pub postmaster: u32,
    /// The minor number of the mount's device.
    pub device: u32,
}

/// One line from the host.
pub enum Order<'a> {
    /// Hand the host all that the kernel has accepted from Postgres.
    WriteBack,
    /// Empty the kernel's cache of one file of the mount.
    DropCache(&'a str),
    /// Have Postgres make a fast shutdown.
    ShutDown,
    /// Have the kernel read the region of one file that begins at `offset`.
    ReadAhead { path: &'a str, offset: u64 },
}

impl<'a> Order<'a> {
    pub fn encode(&self) -> String {
        match self {
            Self::WriteBack => "\n".into(),
            Self::ShutDown => ".\n".into(),
            Self::DropCache(path) => format!("{path}\n"),
            Self::ReadAhead { path, offset } => format!("{path} {offset}\n"),
        }
    }

    fn decode(line: &'a str) -> Self {
        let mut words = line.split_whitespace();
        match (words.next(), words.next().and_then(|offset| offset.parse().ok())) {
            (None, _) => Self::WriteBack,
            (Some("."), _) => Self::ShutDown,
            (Some(path), None) => Self::DropCache(path),
            (Some(path), Some(offset)) => Self::ReadAhead { path, offset },
        }
    }

    fn obey(&self, postmaster: &Child) -> std::io::Result<()> {
        match self {
            Self::ShutDown => process::kill_process(Pid::from_child(postmaster), Signal::INT)?,
            Self::WriteBack => rustix::fs::syncfs(File::open(MOUNT)?)?,
            Self::DropCache(path) => {
                let file = File::open(Path::new(MOUNT).join(path))?;
                file.sync_data()?;
                rustix::fs::fadvise(file, 0, None, Advice::DontNeed)?;
            }
            Self::ReadAhead { path, offset } => {
                let file = File::open(Path::new(MOUNT).join(path))?;
                rustix::fs::fadvise(file, *offset, NonZero::new(REGION_BYTES), Advice::WillNeed)?;
            }
        }
        Ok(())
    }
}

/// Becomes the launcher, and never returns, if a compute host started this process as one.
///
/// A program that runs a compute host must call this first, while it has only one thread.
pub fn run_launcher_if_asked() {
    if std::env::args_os().nth(1).is_none_or(|argument| argument != SUBCOMMAND) {
        return;
    }
    let result = launch(&Arguments::parse_from(std::env::args_os().skip(1)));
    if let Err(error) = &result {
        let _ = writeln!(std::io::stderr(), "{}{error}", super::output::LAUNCHER_PREFIX);
    }
    std::process::exit(result.is_err().into())
}

fn launch(arguments: &Arguments) -> Result<()> {
    let _ = rustix::thread::set_name(c"silt-launcher");
    let mut host = UnixStream::from(std::io::stdin().as_fd().try_clone_to_owned()?);
    let mut enclosure = Enclosure::enter(&arguments.directory, &host, arguments.small_scratch)?;
    data_directory::create(&arguments.configuration, enclosure.user())
        .context("create the data directory")?;
    // This asks nothing of the mount, which answers only once the host has a branch for it.
    let mount = rustix::fs::statx(CWD, MOUNT, AtFlags::STATX_DONT_SYNC, StatxFlags::empty());
    let device = mount.map_err(std::io::Error::from)?.stx_dev_minor;

    let mut postmaster = start_postgres(arguments, enclosure.user()).context("run postgres")?;
    enclosure.hold(&postmaster);
    host.write_all(&[postmaster.id().to_be_bytes(), device.to_be_bytes()].concat())?;
    attend(&host, &postmaster)?;
    match postmaster.try_wait()? {
        Some(status) => Err(Error::unavailable(format_args!("Postgres ended with {status}"))),
        None => Ok(()),
    }
}

fn start_postgres(arguments: &Arguments, user: Option<u32>) -> std::io::Result<Child> {
    let limit = |bytes| Rlimit { current: Some(bytes), maximum: Some(bytes) };
    let memory = process::getrlimit(Resource::Data).maximum.unwrap_or(u64::MAX);
    process::setrlimit(Resource::Data, limit(arguments.memory_limit.min(memory)))?;
    process::setrlimit(Resource::Core, limit(0))?;
    let _ = process::nice(NICENESS_BELOW_HOST);

    let mut command = Command::new(&arguments.postgres);
    command.arg("-D").arg(fs::canonicalize(DATA)?).args(&arguments.postgres_arguments);
    command.env_clear().env("PATH", "/usr/bin:/bin").stdin(Stdio::null());
    if let Some(user) = user {
        command.uid(user).gid(user);
    }
    let confine = || {
        rustix::thread::set_no_new_privs(true)?;
        Ok(process::set_parent_process_death_signal(Some(Signal::KILL))?)
    };
    #[allow(unsafe_code)]
    // SAFETY: the closure makes two system calls and touches no memory.
    unsafe { command.pre_exec(confine) }.spawn()
}

/// Obeys the host until it hangs up or the postmaster ends.
fn attend(host: &UnixStream, postmaster: &Child) -> std::io::Result<()> {
    let ended = process::pidfd_open(Pid::from_child(postmaster), PidfdFlags::empty())?;
    let mut orders = BufReader::new(host);
    loop {
        if orders.buffer().is_empty() {
            let mut events = [PollFd::new(&ended, PollFlags::IN), PollFd::new(host, PollFlags::IN)];
            rustix::io::retry_on_intr(|| poll(&mut events, None))?;
            if !events[0].revents().is_empty() || events[1].revents().contains(PollFlags::HUP) {
                return Ok(());
            }
        }
        let mut line = String::new();
        if orders.read_line(&mut line).unwrap_or(0) == 0 {
            return Ok(());
        }
        // The file may be gone by now, and an order only ever hastens what would happen anyway.
        let _ = Order::decode(&line).obey(postmaster);
    }
}
