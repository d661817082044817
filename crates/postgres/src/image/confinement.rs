//! Keeps the programs that work on a source's copy away from the caller's files.
//!
//! A source can make a Postgres that opens it run any code, and that Postgres may be running as the
//! operator. So on a kernel without Landlock nothing is run.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use landlock::{
    ABI, Access, AccessFs, AccessNet, Ruleset, RulesetAttr, RulesetCreatedAttr, RulesetStatus,
    Scope, path_beneath_rules,
};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use silt_base::{Error, Result};
use silt_sandbox::Isolation;

use crate::binaries::{Binaries, can_switch_user, has_library};

const LANDLOCK: ABI = ABI::V6;
/// The system's programs, libraries, locales and time zones.
#[rustfmt::skip]
const SYSTEM: [&str; 13] = [
    "/bin", "/lib", "/lib64", "/usr/bin", "/usr/lib", "/usr/lib64", "/usr/local/lib", "/usr/share",
    "/dev/urandom", "/etc/ld.so.cache", "/etc/localtime", "/etc/nsswitch.conf", "/etc/passwd",
];

/// Twice Postgres's largest file.
const FILE_BYTES_MAX: u64 = 2 << 30;
/// A small machine may have swap, and not all that is mapped is used.
const MEMORY_BYTES_MIN: u64 = 4 << 30;

/// What a program may use outside its directory, where it can write nothing.
pub enum Reach<'a> {
    /// This installation and the system's own files, and no sockets.
    Programs(&'a Binaries),
    /// All that the caller can read, and the network. Credentials may be anywhere.
    CallersFiles,
}

/// Runs `body` on a thread that is confined to `directory`, as are the processes that it starts.
pub fn within<T: Send>(
    directory: &Path,
    reach: Reach,
    body: impl FnOnce() -> Result<T> + Send,
) -> Result<T> {
    let confined = || {
        let runs_source = matches!(reach, Reach::Programs(_));
        let status = restrict_thread(directory, reach).map_err(Error::internal)?;
        if status == RulesetStatus::NotEnforced {
            return Err(Error::invalid(
                "an import needs Landlock (Linux 5.13 or later), to keep the source's code from \
                 this machine's files: import on another machine, or load a pg_dump",
            ));
        }
        if runs_source {
            filter_system_calls()?;
        }
        body()
    };
    let outcome = std::thread::scope(|scope| scope.spawn(confined).join());
    outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Gives `command` half of the machine's memory, by limits that take no privilege. They hold for
/// each process, so it gets no second one unless it `needs_shell`.
#[allow(unsafe_code)]
pub fn limit(command: &mut Command, needs_shell: bool) {
    // SAFETY: it only returns a number.
    let [pages, page_bytes] = [libc::_SC_PHYS_PAGES, libc::_SC_PAGESIZE]
        .map(|name| unsafe { libc::sysconf(name) } as u64);
    let processes = getrlimit(Resource::Nproc).current.unwrap_or(u16::MAX.into());
    let limits = [
        (Resource::As, (pages.saturating_mul(page_bytes) / 2).max(MEMORY_BYTES_MIN)),
        (Resource::Core, 0),
        (Resource::Fsize, FILE_BYTES_MAX),
        (Resource::Nproc, if needs_shell { processes } else { 0 }),
    ];
    let set = move || {
        limits.into_iter().try_for_each(|(resource, limit)| {
            let limit = Some(limit.min(getrlimit(resource).current.unwrap_or(u64::MAX)));
            Ok(setrlimit(resource, Rlimit { current: limit, maximum: limit })?)
        })
    };
    // SAFETY: it makes only system calls, and allocates nothing.
    unsafe { command.pre_exec(set) };
}

/// Landlock governs neither Unix sockets, on which the caller's service manager or Docker listens,
/// nor the modes of files, nor System V memory. So a source gets the system calls of a compute.
fn filter_system_calls() -> Result<()> {
    let mut also_allowed = Vec::new();
    if can_switch_user() {
        also_allowed.extend([libc::SYS_setgroups, libc::SYS_setgid, libc::SYS_setuid]);
    }
    // Postgres does not start without one segment, or the library's stand-in for it.
    if !has_library() {
        also_allowed.extend([libc::SYS_shmget, libc::SYS_shmat, libc::SYS_shmdt, libc::SYS_shmctl]);
    }
    silt_sandbox::filter_system_calls(Isolation::Landlock, &also_allowed)
}

fn restrict_thread(
    directory: &Path,
    reach: Reach,
) -> Result<RulesetStatus, landlock::RulesetError> {
    let (all, reading) = (AccessFs::from_all(LANDLOCK), AccessFs::from_read(LANDLOCK));
    let mut rules = Ruleset::default().handle_access(all)?;
    let readable = match reach {
        Reach::CallersFiles => vec![PathBuf::from("/")],
        Reach::Programs(binaries) => {
            rules = rules.handle_access(AccessNet::from_all(LANDLOCK))?;
            rules = rules.scope(Scope::from_all(LANDLOCK))?;
            SYSTEM.iter().map(PathBuf::from).chain(binaries.installation()).collect()
        }
    };
    let writable = path_beneath_rules([directory, Path::new("/dev/null")], all);
    let rules = rules.create()?.add_rules(path_beneath_rules(readable, reading))?;
    rules.add_rules(writable)?.restrict_self().map(|status| status.ruleset)
}
