//! What is asked of the kernel, and what this machine's kernel grants.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The first version of Landlock that can keep signals inside a sandbox (Linux 6.12).
const LANDLOCK_WITH_SIGNAL_SCOPE: u32 = 6;

/// What one sandbox may use.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Limits {
    /// For the private memory of each process, and with cgroups for the whole sandbox as well.
    pub memory_bytes: u64,
    /// The shared memory that it is meant to have.
    pub shared_bytes: u64,
    /// Processes and threads.
    pub processes: u64,
    /// The greatest offset that it may write in any file, including those that it is handed.
    pub file_bytes: u64,
    /// The size of the working directory. On a disk it may have `memory_bytes`, if that is more.
    pub directory_bytes: u64,
    /// The files in it. In a tmpfs each takes about 1 KiB of kernel memory, which counts towards a
    /// memory cgroup, and not towards its size.
    pub directory_files: u64,
}

impl Limits {
    /// One process that keeps growing must meet its own limit first, which fails only an allocation.
    pub(crate) fn polled_memory_bytes(self) -> u64 {
        self.memory_bytes.saturating_mul(2).saturating_add(self.shared_bytes)
    }

    /// Polling kills where the kernel would refuse one `fork`, so it spares a mere rush of logins.
    pub(crate) fn polled_processes(self) -> u64 {
        const SLACK: u64 = 5;
        self.processes * SLACK
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            memory_bytes: 4 << 30,
            shared_bytes: 0,
            processes: 1024,
            file_bytes: 1 << 40,
            directory_bytes: 2 << 30,
            directory_files: 1 << 19,
        }
    }
}

/// What hides the machine's files and processes, from the strongest to the weakest.
/// Each comes with the same seccomp filter, which keeps a sandbox off the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Isolation {
    /// Mount, PID and IPC namespaces, inside a user namespace unless the host is root.
    Namespaces,
    /// Landlock denies what namespaces would hide.
    Landlock,
}

/// Whom a sandbox runs as.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum User {
    /// A user id that nothing else on the machine has.
    Unique,
    /// User 65534, for root in a container that maps few user ids.
    Nobody,
    /// The host's own user, without any capability.
    Host,
}

impl User {
    /// The user and group id to switch to, if any. No two running launchers have the same pid.
    pub(crate) fn id(self, launcher: u32) -> Option<u32> {
        match self {
            Self::Unique => Some(0x6000_0000 + launcher),
            Self::Nobody => Some(65534),
            Self::Host => None,
        }
    }
}

/// The protection in force. It displays as one line for an operator, gaps included.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Protection {
    /// What hides files and processes.
    pub isolation: Isolation,
    /// Whom sandboxes run as.
    pub user: User,
    /// Those of the cgroup controllers `cpu`, `memory` and `pids` that are in use.
    pub controllers: Vec<&'static str>,
}

impl Protection {
    fn lacks(&self, controller: &str) -> bool {
        !self.controllers.contains(&controller)
    }

    pub(crate) fn polls_memory(&self) -> bool {
        self.lacks("memory")
    }

    /// The kernel counts processes for each user id in each user namespace, and exempts id 0.
    pub(crate) fn polls_processes(&self) -> bool {
        let is_counted = match (self.user, self.isolation) {
            (User::Host, Isolation::Namespaces) => !rustix::process::geteuid().is_root(),
            (user, _) => user == User::Unique,
        };
        self.lacks("pids") && !is_counted
    }

    pub(crate) fn polls_files(&self) -> bool {
        self.isolation != Isolation::Namespaces
    }

    /// What a hostile program can still do here that it could not under root with cgroups.
    pub fn gaps(&self) -> Vec<&'static str> {
        let shares_user = self.user != User::Unique;
        let is_exposed = self.isolation != Isolation::Namespaces;
        let scopes_signals = self.isolation == Isolation::Landlock
            && landlock_version() >= LANDLOCK_WITH_SIGNAL_SCOPE;
        let gaps = [
            (is_exposed && shares_user && !scopes_signals, "signals are NOT confined"),
            (self.polls_files(), "disk use is limited only by polling"),
            (self.polls_memory(), "memory is limited only by polling"),
            (self.polls_processes(), "processes are limited only by polling"),
            (self.lacks("cpu"), "CPU is shared per process"),
        ];
        gaps.into_iter().filter_map(|(applies, gap)| applies.then_some(gap)).collect()
    }
}

impl fmt::Display for Protection {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match (self.isolation, self.user) {
            (Isolation::Namespaces, User::Host) => "user namespaces, seccomp",
            (Isolation::Namespaces, _) => "namespaces, seccomp",
            (Isolation::Landlock, _) => "Landlock, seccomp",
        })?;
        if self.user == User::Unique {
            formatter.write_str(", a user id each")?;
        }
        match self.controllers.as_slice() {
            [] => formatter.write_str(", no cgroups")?,
            controllers => write!(formatter, ", cgroups ({})", controllers.join(", "))?,
        }
        self.gaps().iter().try_for_each(|gap| write!(formatter, "; {gap}"))
    }
}

/// The version of the kernel's Landlock ABI, or 0 if it has none.
pub(crate) fn landlock_version() -> u32 {
    const ASK_FOR_VERSION: usize = 1;
    #[allow(unsafe_code)]
    // SAFETY: with this flag the call takes no pointer.
    let version = unsafe {
        libc::syscall(libc::SYS_landlock_create_ruleset, 0usize, 0usize, ASK_FOR_VERSION)
    };
    version.try_into().unwrap_or(0)
}
