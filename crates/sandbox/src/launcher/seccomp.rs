//! The system calls that a sandbox may make. They are the same under every kind of isolation.
//!
//! A filter has one verdict, so there are three. A call that none of them names fails with
//! `ENOSYS`, which libraries take for an old kernel: io_uring, `clone3`, `ptrace`, `mount`,
//! `unshare`, `bpf`, keyrings, extended attributes, inotify, all of System V IPC, and
//! `listen`. Nor is there `sendmsg`: descriptors in flight count against a limit for the whole user,
//! at which the host could hand over no more sessions.

use std::collections::BTreeMap;

use libc::*;
use seccompiler::SeccompCmpOp::{self, Eq, MaskedEq, Ne};
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCondition, SeccompFilter, SeccompRule,
};
use silt_base::{Error, Result};

use crate::protection::{Isolation, landlock_version};

/// Allowed, unless [`refusals`] names their arguments.
#[rustfmt::skip]
const ALLOWED: &[c_long] = &[
    SYS_read, SYS_write, SYS_pread64, SYS_pwrite64, SYS_readv, SYS_writev, SYS_preadv, SYS_pwritev,
    SYS_preadv2, SYS_pwritev2, SYS_lseek, SYS_close, SYS_close_range, SYS_recvfrom, SYS_sendto,
    SYS_recvmsg, SYS_recvmmsg, SYS_socket, SYS_socketpair,
    SYS_shutdown, SYS_getsockname, SYS_getpeername,
    SYS_getsockopt, SYS_setsockopt, SYS_epoll_create1, SYS_epoll_ctl, SYS_epoll_pwait,
    SYS_epoll_pwait2, SYS_ppoll, SYS_pselect6, SYS_eventfd2, SYS_signalfd4, SYS_timerfd_create,
    SYS_timerfd_settime, SYS_timerfd_gettime, SYS_futex, SYS_openat, SYS_fstat, SYS_newfstatat,
    SYS_statx, SYS_statfs, SYS_fstatfs, SYS_faccessat, SYS_faccessat2, SYS_readlinkat,
    SYS_getdents64, SYS_getcwd, SYS_chdir, SYS_fchdir, SYS_mkdirat, SYS_mknodat, SYS_unlinkat,
    SYS_renameat2, SYS_linkat, SYS_symlinkat, SYS_truncate, SYS_ftruncate, SYS_fallocate, SYS_fsync,
    SYS_fdatasync, SYS_sync_file_range, SYS_readahead, SYS_copy_file_range, SYS_umask, SYS_fcntl,
    SYS_ioctl, SYS_dup, SYS_dup3, SYS_pipe2, SYS_mmap, SYS_munmap, SYS_mremap,
    SYS_mprotect, SYS_madvise, SYS_msync, SYS_mincore, SYS_brk, SYS_membarrier,
    SYS_clone, SYS_execve, SYS_exit, SYS_exit_group, SYS_wait4,
    SYS_waitid, SYS_kill, SYS_tkill, SYS_tgkill, SYS_setsid, SYS_setpgid, SYS_getsid, SYS_getpgid,
    SYS_getpid, SYS_getppid, SYS_gettid, SYS_getuid, SYS_geteuid, SYS_getgid, SYS_getegid,
    SYS_getresuid, SYS_getresgid, SYS_getgroups, SYS_set_tid_address, SYS_set_robust_list, SYS_rseq,
    SYS_prctl, SYS_prlimit64, SYS_getrusage, SYS_getpriority, SYS_sched_yield,
    SYS_sched_getaffinity, SYS_getcpu, SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_rt_sigreturn,
    SYS_rt_sigpending, SYS_rt_sigsuspend, SYS_rt_sigtimedwait, SYS_sigaltstack, SYS_restart_syscall,
    SYS_clock_gettime, SYS_clock_getres, SYS_clock_nanosleep, SYS_nanosleep, SYS_gettimeofday,
    SYS_times, SYS_setitimer, SYS_getitimer, SYS_timer_create, SYS_timer_settime, SYS_timer_gettime,
    SYS_timer_delete, SYS_getrandom, SYS_uname, SYS_sysinfo,
];
#[cfg(target_arch = "x86_64")]
#[rustfmt::skip]
const ALLOWED_HERE: &[c_long] = &[
    SYS_open, SYS_stat, SYS_lstat, SYS_access, SYS_readlink, SYS_getdents, SYS_mkdir, SYS_rmdir,
    SYS_unlink, SYS_rename, SYS_renameat, SYS_link, SYS_symlink, SYS_dup2, SYS_pipe, SYS_poll,
    SYS_select, SYS_epoll_create, SYS_epoll_wait, SYS_fork, SYS_vfork, SYS_getpgrp, SYS_getrlimit,
    SYS_arch_prctl, SYS_alarm, SYS_pause, SYS_time, SYS_fadvise64,
];
/// `renameat`, `getrlimit` and `fadvise64`, which `libc` does not name on every target.
#[cfg(target_arch = "aarch64")]
const ALLOWED_HERE: &[c_long] = &[38, 163, 223];

/// Succeed and do nothing. Landlock does not govern them, and they work on a read-only descriptor
/// of a file that the same user owns. They cannot fail, since Postgres calls `chmod` on tablespaces.
/// It also calls `bind`, with which the socket of a client that has left could take a node's port.
const IGNORED: &[c_long] = &[SYS_bind, SYS_fchmod, SYS_fchmodat, SYS_utimensat];
#[cfg(target_arch = "x86_64")]
const IGNORED_HERE: &[c_long] = &[SYS_chmod, SYS_utime, SYS_utimes];
#[cfg(target_arch = "aarch64")]
const IGNORED_HERE: &[c_long] = &[];

/// The first version of Landlock that governs truncation (Linux 6.2).
const LANDLOCK_WITH_TRUNCATE: u32 = 3;
const F_SETSIG: c_int = 10;
const F_SETOWN_EX: c_int = 15;

/// Compares the low 32 bits of the argument with this index.
type Condition = (u8, SeccompCmpOp, c_int);
/// A call, and conditions that must all hold. A call with none must not be named a second time.
type Rule = (c_long, Vec<Condition>);

/// The calls that fail with `EPERM`.
fn refusals(isolation: Isolation) -> Vec<Rule> {
    let mut rules = [network_refusals(), descriptor_refusals(), process_refusals()].concat();
    if isolation != Isolation::Namespaces && landlock_version() < LANDLOCK_WITH_TRUNCATE {
        let truncates = |at| vec![(at, MaskedEq((O_ACCMODE | O_TRUNC) as u64), O_RDONLY | O_TRUNC)];
        let unusable = |at| vec![has(at, O_ACCMODE)];
        rules.extend([
            (SYS_truncate, vec![]),
            (SYS_openat, truncates(2)),
            (SYS_openat, unusable(2)),
        ]);
        #[cfg(target_arch = "x86_64")]
        rules.extend([(SYS_open, truncates(1)), (SYS_open, unusable(1))]);
    }
    rules
}

/// A sandbox holds its clients' TCP sockets, which `connect` or TCP Fast Open could point elsewhere.
/// A datagram socket could send to any name without connecting.
fn network_refusals() -> Vec<Rule> {
    let mut rules = vec![
        (SYS_connect, vec![]),
        (SYS_sendto, vec![has(3, MSG_FASTOPEN)]),
        (SYS_setsockopt, none_of(1, &[SOL_SOCKET, IPPROTO_TCP])),
        (SYS_setsockopt, vec![(1, Eq, IPPROTO_TCP), (2, Eq, TCP_ULP)]),
        (SYS_setsockopt, vec![(1, Eq, SOL_SOCKET), (2, Eq, SO_ATTACH_FILTER)]),
        // Whoever closes a lingering socket last has to wait, and that may be the host.
        (SYS_setsockopt, vec![(1, Eq, SOL_SOCKET), (2, Eq, SO_LINGER)]),
    ];
    for call in [SYS_socket, SYS_socketpair] {
        // The bit of `SOCK_DGRAM` is also set in `SOCK_RAW`, and not in the two connected types.
        rules.extend([(call, vec![(0, Ne, AF_UNIX)]), (call, vec![has(1, SOCK_DGRAM)])]);
    }
    rules
}

/// A descriptor from the host shares its file, and perhaps its status flags, with the host.
fn descriptor_refusals() -> Vec<Rule> {
    let requests = [TCGETS, TIOCGWINSZ, FIONREAD, FIONBIO, FIOCLEX, FIONCLEX].map(|it| it as c_int);
    let mut rules = vec![(SYS_flock, vec![]), (SYS_ioctl, none_of(1, &requests))];
    let locks = [F_SETLK, F_SETLKW, F_OFD_SETLK, F_OFD_SETLKW, F_SETLEASE];
    let signals = [F_SETOWN, F_SETOWN_EX, F_SETSIG, F_NOTIFY];
    let commands = locks.into_iter().chain(signals);
    rules.extend(commands.map(|command| (SYS_fcntl, vec![(1, Eq, command)])));
    let flags = [O_APPEND, O_DIRECT, O_ASYNC];
    rules.extend(flags.map(|flag| (SYS_fcntl, vec![(1, Eq, F_SETFL), has(2, flag)])));
    rules
}

fn process_refusals() -> Vec<Rule> {
    let options = [PR_SET_PDEATHSIG, PR_SET_NAME, PR_GET_NAME, PR_CAPBSET_READ, PR_SET_THP_DISABLE];
    vec![
        // Every other namespace needs a capability, which only a user namespace would give.
        (SYS_clone, vec![has(0, CLONE_NEWUSER)]),
        (SYS_prlimit64, vec![(0, Ne, 0)]),
        (SYS_prctl, none_of(0, &options)),
    ]
}

fn has(argument: u8, bits: c_int) -> Condition {
    (argument, MaskedEq(bits as u64), bits)
}

fn none_of(argument: u8, values: &[c_int]) -> Vec<Condition> {
    values.iter().map(|&value| (argument, Ne, value)).collect()
}

/// Installs the filters, for good, in this thread and all that it starts.
pub fn install(isolation: Isolation, also_allowed: &[c_long]) -> Result<()> {
    let always = |calls: &[&[c_long]]| calls.concat().into_iter().map(|it| (it, vec![])).collect();
    let known = always(&[
        ALLOWED,
        ALLOWED_HERE,
        also_allowed,
        IGNORED,
        IGNORED_HERE,
        &[SYS_connect, SYS_flock, SYS_seccomp],
    ]);
    let (allow, fail) = (SeccompAction::Allow, |code| SeccompAction::Errno(code as u32));
    // Allocating without writing fills a disk in an instant, and can pass the limit on a file's size.
    // With this error, `posix_fallocate` writes instead.
    let allocation = (SYS_fallocate, vec![(1, Ne, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE)]);
    // The refusals come last, since they include the `prctl` with which a filter is installed.
    let filters = [
        (always(&[IGNORED, IGNORED_HERE]), fail(0), allow.clone()),
        (vec![allocation], fail(EOPNOTSUPP), allow.clone()),
        (known, allow.clone(), fail(ENOSYS)),
        ([refusals(isolation), vec![(SYS_seccomp, vec![])]].concat(), fail(EPERM), allow),
    ];
    for (rules, if_named, otherwise) in filters {
        let program = compile(rules, if_named, otherwise).map_err(Error::internal)?;
        seccompiler::apply_filter(&program).map_err(Error::unavailable)?;
    }
    Ok(())
}

fn compile(
    rules: Vec<Rule>,
    if_named: SeccompAction,
    otherwise: SeccompAction,
) -> Result<BpfProgram, seccompiler::BackendError> {
    let mut calls = BTreeMap::<_, Vec<_>>::new();
    for (call, conditions) in rules {
        assert!(!conditions.is_empty() || !calls.contains_key(&call), "call {call} is named twice");
        let alternatives = calls.entry(call).or_default();
        if !conditions.is_empty() {
            let conditions = conditions.into_iter().map(|(index, operator, value)| {
                SeccompCondition::new(index, SeccompCmpArgLen::Dword, operator, value as u64)
            });
            alternatives.push(SeccompRule::new(conditions.collect::<Result<_, _>>()?)?);
        }
    }
    SeccompFilter::new(calls, otherwise, if_named, std::env::consts::ARCH.try_into()?)?.try_into()
}
