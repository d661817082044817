//! The small process that stands between the host and one postmaster.
//!
//! It makes the mount and the data directory, starts Postgres, and clears both away when either
//! Postgres or the host is gone, however that came about. Its standard input is a socket to the
//! host, over which it sends the mount's device and a [`Launched`], and then takes orders.

use std::ffi::OsString;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use clap::Parser;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{AtFlags, CWD, StatxFlags};
use rustix::process::{self, Pid, PidfdFlags, Resource, Rlimit, Signal};
use silt_base::{Context, Error, Result};

use super::cgroup;
use super::data_directory::{self, DATA, MOUNT};
use super::enclosure::Enclosure;
use super::orders::Obedience;

pub const SUBCOMMAND: &str = "compute-launcher";
/// Every backend waits on the host, so the host goes first.
const NICENESS_BELOW_HOST: i32 = 5;

#[derive(Parser)]
struct Arguments {
    #[arg(long)]
    small_scratch: bool,
    /// The control group to make for this compute.
    #[arg(long)]
    cgroup: Option<PathBuf>,
    /// The compute's own directory on the host.
    directory: PathBuf,
    memory_limit: u64,
    postgres: PathBuf,
    /// The text of `postgresql.conf`.
    configuration: String,
    /// The blueprint's `pg_control`, in hexadecimal.
    control_file: String,
    #[arg(last = true)]
    postgres_arguments: Vec<OsString>,
}

/// What the host learns once the postmaster exists.
pub struct Launched {
    pub postmaster: u32,
    /// The minor number of the mount's device.
    pub device: u32,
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
    // Out of reach of signals for the host's group, and of the host's share of the processors.
    process::setsid().map_err(std::io::Error::from)?;
    let mut host = UnixStream::from(std::io::stdin().as_fd().try_clone_to_owned()?);
    if let Some(group) = &arguments.cgroup {
        cgroup::enter(group, arguments.memory_limit)?;
    }
    let mut enclosure = Enclosure::enter(&arguments.directory, &host, arguments.small_scratch)?;
    let control_file = hex::decode(&arguments.control_file).map_err(Error::invalid)?;
    data_directory::create(&arguments.configuration, &control_file, enclosure.user())
        .context("create the data directory")?;
    // This asks nothing of the mount, which answers only once the host has a branch for it.
    let mount = rustix::fs::statx(CWD, MOUNT, AtFlags::STATX_DONT_SYNC, StatxFlags::empty());
    let device = mount.map_err(std::io::Error::from)?.stx_dev_minor;

    let mut postmaster = start_postgres(arguments, enclosure.user()).context("run postgres")?;
    enclosure.hold(&postmaster)?;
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
    let obedience = Obedience::new(Pid::from_child(postmaster))?;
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
        obedience.obey(&line);
    }
}
