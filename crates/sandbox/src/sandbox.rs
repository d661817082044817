//! The host's handle on one running sandbox.

use std::fs::File;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;
use std::process::ExitStatus;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use rustix::fs::OFlags;
use rustix::process::{Pid, Signal, pidfd_send_signal};
use silt_base::{Context, Result};
use tokio::io::unix::AsyncFd;
use tokio::net::UnixStream;
use tokio::process::ChildStderr;
use tokio_util::sync::CancellationToken;

use crate::cgroup::Groups;
use crate::directory::{Entry, WorkingDirectory};
use crate::priority::{OomScore, Priority};
use crate::processes::{memory_of_family, number, processor_time_of_family};

/// A running program and all that it starts. Dropping this kills them and removes their files.
pub struct Sandbox {
    pub(crate) main: Pid,
    pub(crate) pidfd: OwnedFd,
    pub(crate) directory: Arc<WorkingDirectory>,
    pub(crate) groups: Groups,
    pub(crate) stderr: Option<ChildStderr>,
    pub(crate) owner: Owner,
    pub(crate) oom_score: OomScore,
}

/// What the handle shares with the task that waits for the launcher.
pub(crate) struct Lifetime {
    pub lifeline: AsyncFd<OwnedFd>,
    /// Set, if at all, before `cleared` is cancelled.
    pub status: OnceLock<ExitStatus>,
    /// What it had too much of. Set before it is killed for that.
    pub excess: OnceLock<&'static str>,
    pub cleared: CancellationToken,
    pub dropped: CancellationToken,
}

/// Ends the sandbox when dropped, even if its start was never completed.
pub(crate) struct Owner(pub Arc<Lifetime>);

impl Lifetime {
    pub fn kill(&self) {
        let _ = rustix::net::shutdown(&self.lifeline, rustix::net::Shutdown::Write);
    }
}

impl Drop for Owner {
    fn drop(&mut self) {
        self.0.kill();
        self.0.dropped.cancel();
    }
}

impl Sandbox {
    /// The main process's id, as the host sees it.
    pub fn pid(&self) -> u32 {
        number(self.main)
    }

    /// The memory that it holds, apart from cached files. Blocks while it reads `/proc`.
    pub fn memory_bytes(&self) -> u64 {
        if self.owner.0.cleared.is_cancelled() {
            return 0;
        }
        memory_of_family(self.main, self.directory.memory_bytes())
    }

    /// What its processes have used, or `None` once it has ended. Blocks while it reads `/proc`.
    pub fn processor_time(&self) -> Option<Duration> {
        (!self.owner.0.cleared.is_cancelled()).then(|| processor_time_of_family(self.main))
    }

    /// The standard error of all its processes, once. It ends when they all have.
    pub fn take_stderr(&mut self) -> Option<ChildStderr> {
        self.stderr.take()
    }

    /// Creates entries in the working directory, in order, owned by the sandbox's user.
    pub fn add(&self, entries: &[Entry]) -> Result<()> {
        entries.iter().try_for_each(|it| self.directory.add(it).context(it.path().display()))
    }

    /// Opens a regular file of the working directory for reading, without following links.
    /// This still works after the sandbox has ended. The sandbox chose the file's size.
    pub fn open(&self, path: impl AsRef<Path>) -> std::io::Result<File> {
        self.directory.open(path.as_ref())
    }

    /// Connects to a Unix socket in the working directory, without following links.
    pub async fn connect(&self, path: impl AsRef<Path>) -> std::io::Result<UnixStream> {
        let socket = self.directory.resolve(path.as_ref(), OFlags::PATH)?;
        UnixStream::connect(format!("/proc/self/fd/{}", socket.as_raw_fd())).await
    }

    /// Applies to present and future processes. Call it before any untrusted code runs, and after
    /// that only to go from [`Priority::NewFork`] to [`Priority::Fork`].
    pub fn set_priority(&self, priority: Priority) {
        let cleared = self.owner.0.cleared.clone();
        if !cleared.is_cancelled() {
            let apply = priority.apply(self.main, &self.groups, self.oom_score.clone());
            tokio::spawn(cleared.run_until_cancelled_owned(apply));
        }
    }

    /// Has the OOM killer rank a sandbox of [`Priority::Fork`] with primaries, or with forks again.
    pub fn set_protected(&self, is_protected: bool) {
        let change = self.oom_score.change(self.main, is_protected);
        tokio::spawn(self.owner.0.cleared.clone().run_until_cancelled_owned(change));
    }

    /// Signals the main process, unless it has ended.
    pub fn signal(&self, signal: Signal) {
        let _ = pidfd_send_signal(&self.pidfd, signal);
    }

    /// Has every process killed, and returns at once.
    pub fn kill(&self) {
        self.owner.0.kill();
    }

    /// The limit for passing which its host has killed it: `memory`, `processes` or `files`.
    pub fn passed_limit(&self) -> Option<&'static str> {
        self.owner.0.excess.get().copied()
    }

    /// Waits until no process is left. Returns how the main process ended, if it ended first.
    pub async fn cleared(&self) -> Option<ExitStatus> {
        self.owner.0.cleared.cancelled().await;
        self.owner.0.status.get().copied()
    }
}
