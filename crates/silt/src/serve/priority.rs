//! Puts a node ahead of the Postgres backends that it shares a machine with.
//!
//! One node serves hundreds of them, and each commit waits for several nodes in turn. Were it to
//! get only one backend's share of the processors, a crowd of forks could starve a primary.

use std::fs;

use nix::unistd::{getpid, getsid};
use rustix::process::{Pid, getpriority_process, setpriority_process};

const THREAD_ADVANTAGE: i32 = 5;
/// Where Linux shares processors between sessions first, each backend being one, only this counts.
const SESSION_NICENESS: &str = "-15";

/// Does nothing without the privilege to.
pub fn raise() {
    let Ok(niceness) = getpriority_process(None) else { return };
    for thread in fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
        let thread = thread.file_name().to_str().and_then(|id| Pid::from_raw(id.parse().ok()?));
        let _ = setpriority_process(thread, niceness - THREAD_ADVANTAGE);
    }
    // The answer is zero if the session began outside this PID namespace, which rustix cannot hold.
    if getsid(None) == Ok(getpid()) {
        let _ = fs::write("/proc/self/autogroup", SESSION_NICENESS);
    }
}
