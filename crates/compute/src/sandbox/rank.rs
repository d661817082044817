//! Where one compute's processes stand when processors or memory are short.

use std::collections::HashSet;
use std::fs;

use parking_lot::Mutex;
use rustix::process::{Pid, getpriority_process, setpriority_process};
use silt_base::scheduling::{Kin, Slice, set_session_niceness};

/// A fork's process gets a sixth of what a primary's does, when both want the same processor.
const FORK_NICENESS: i32 = 8;
const PROCESSES_REMEMBERED: usize = 1024;

/// Nodes come first, then tenants' first branches, and forks last.
pub struct Rank {
    postmaster: u32,
    is_fork: bool,
    seen: Mutex<HashSet<u32>>,
}

impl Rank {
    /// The postmaster's children inherit this, so it must come before the mount is served.
    pub(super) fn give(postmaster: u32, is_fork: bool) -> Self {
        let rank = Self { postmaster, is_fork, seen: Mutex::default() };
        let score = if is_fork { "900" } else { "500" };
        let _ = fs::write(format!("/proc/{postmaster}/oom_score_adj"), score);
        if let process @ Some(_) = Pid::from_raw(postmaster.cast_signed()) {
            rank.slice().give_to(process);
            if is_fork && let Ok(niceness) = getpriority_process(process) {
                let _ = setpriority_process(process, niceness + FORK_NICENESS);
            }
        }
        rank
    }

    /// For Postgres, and for the threads that answer it.
    pub fn slice(&self) -> Slice {
        if self.is_fork { Slice::Long } else { Slice::Short }
    }

    /// Each child of a postmaster begins a session, whose niceness is not inherited. Nobody tells
    /// us of a new child, so it gets its own when it first asks the mount for something.
    pub fn note_request_of(&self, process: u32) {
        if self.is_fork
            && self.is_new(process)
            && Kin::of(process)
                .is_some_and(|kin| kin.parent == self.postmaster && kin.session_leader == process)
        {
            set_session_niceness(process, FORK_NICENESS);
        }
    }

    fn is_new(&self, process: u32) -> bool {
        let mut seen = self.seen.lock();
        if seen.len() == PROCESSES_REMEMBERED {
            seen.clear();
        }
        seen.insert(process)
    }
}
