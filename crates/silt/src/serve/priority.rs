//! Puts a node ahead of the Postgres backends that it shares a machine with.
//!
//! One node serves hundreds of them, and each commit waits for several nodes in turn. Were it to
//! get only one backend's share of the processors, a crowd of forks could starve a primary.

use std::fs;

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
    if session_leader() == Some(std::process::id()) {
        let _ = fs::write("/proc/self/autogroup", SESSION_NICENESS);
    }
}

/// Zero if the session began outside this PID namespace, which rustix's `getsid` cannot return.
fn session_leader() -> Option<u32> {
    /// In proc_pid_stat(5), counted from the field after the command's name.
    const SESSION_FIELD: usize = 3;
    let stat = fs::read_to_string("/proc/self/stat").ok()?;
    stat.rsplit_once(')')?.1.split_whitespace().nth(SESSION_FIELD)?.parse().ok()
}
