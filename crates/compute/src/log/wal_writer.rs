//! Postgres's background process that writes out its log's buffers.
//!
//! It sleeps after every write, and 25 times as long once it has been idle. A bulk load fills the
//! buffers meanwhile, and its backend then writes them a page at a time. No setting has it woken
//! for that, but the host sees it happen, and any Postgres process wakes up at `SIGUSR1`.

use std::fs;
use std::os::fd::OwnedFd;
use std::sync::OnceLock;

use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

pub struct WalWriter {
    postmaster: u32,
    /// It starts later than the first writes. Without it, loads are only slower.
    found: OnceLock<(u32, OwnedFd)>,
}

impl WalWriter {
    pub fn of(postmaster: u32) -> Self {
        Self { postmaster, found: OnceLock::new() }
    }

    /// Wakes it, unless its process id is `except`.
    pub fn wake(&self, except: Option<u32>) {
        let look = || self.find().map(|found| self.found.get_or_init(|| found));
        if let Some((id, process)) = self.found.get().or_else(look)
            && except != Some(*id)
        {
            let _ = pidfd_send_signal(process, Signal::USR1);
        }
    }

    fn find(&self) -> Option<(u32, OwnedFd)> {
        let children = format!("/proc/{0}/task/{0}/children", self.postmaster);
        fs::read_to_string(children).ok()?.split_whitespace().find_map(|child| {
            let id: u32 = child.parse().ok()?;
            let process = pidfd_open(Pid::from_raw(id.cast_signed())?, PidfdFlags::empty()).ok()?;
            let title = fs::read_to_string(format!("/proc/{id}/cmdline")).ok()?;
            title.trim_end_matches(['\0', ' ']).ends_with(": walwriter").then_some((id, process))
        })
    }
}
