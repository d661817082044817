//! Keeps the programs that work on a source's copy away from the caller's files.
//!
//! A source can make a Postgres that opens it run any code, and that Postgres may be running as the
//! operator. So on a kernel without Landlock nothing is run.

use std::path::{Path, PathBuf};

use landlock::{
    ABI, Access, AccessFs, AccessNet, Ruleset, RulesetAttr, RulesetCreatedAttr, RulesetStatus,
    Scope, path_beneath_rules,
};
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
