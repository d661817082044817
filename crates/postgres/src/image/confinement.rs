//! Keeps the programs that work on a source's copy away from the caller's files.
//!
//! A source can make a Postgres that opens it run any code, and that Postgres may be running as the
//! operator. A kernel without Landlock keeps it only from sockets.

use std::path::{Path, PathBuf};

use landlock::{
    ABI, Access, AccessFs, AccessNet, Ruleset, RulesetAttr, RulesetCreatedAttr, Scope,
    path_beneath_rules,
};
use seccompiler::SeccompCmpOp::MaskedEq;
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCondition, SeccompFilter, SeccompRule,
};
use silt_base::{Error, Result};

use crate::Binaries;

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
        if matches!(reach, Reach::Programs(_)) {
            deny_sockets().map_err(Error::internal)?;
        }
        restrict_thread(directory, reach).map_err(Error::internal)?;
        body()
    };
    let outcome = std::thread::scope(|scope| scope.spawn(confined).join());
    outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Landlock does not govern Unix sockets, and the caller's service manager or Docker listens on one.
fn deny_sockets() -> Result<(), seccompiler::Error> {
    /// Marks the calls of the x32 ABI, which has the same architecture as x86-64.
    const X32: i64 = 1 << 30;
    // Starting a program takes a connected pair. One for datagrams could send to any name.
    let bit = libc::SOCK_DGRAM as u64;
    let datagrams = SeccompCondition::new(1, SeccompCmpArgLen::Dword, MaskedEq(bit), bit)?;
    let rules = [
        (libc::SYS_socket, Vec::new()),
        (libc::SYS_io_uring_setup, Vec::new()),
        (libc::SYS_socketpair, vec![SeccompRule::new(vec![datagrams])?]),
    ];
    let rules = rules.into_iter().flat_map(|(call, it)| [(call, it.clone()), (call | X32, it)]);
    let (denied, machine) =
        (SeccompAction::Errno(libc::EACCES.cast_unsigned()), std::env::consts::ARCH.try_into()?);
    let filter = SeccompFilter::new(rules.collect(), SeccompAction::Allow, denied, machine)?;
    seccompiler::apply_filter(&BpfProgram::try_from(filter)?)
}

fn restrict_thread(directory: &Path, reach: Reach) -> Result<(), landlock::RulesetError> {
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
    rules.add_rules(writable)?.restrict_self().map(drop)
}
