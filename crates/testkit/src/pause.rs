//! Pausing a process that has several threads.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use crate::{Signal, send_signal};

/// A thread that waits for a disk stops only when that answers.
const STOP_TIMEOUT: Duration = Duration::from_secs(1);

/// `SIGSTOP` wakes one thread, which then stops the others. Until it gets a processor they go on
/// answering requests, so this waits for all of them.
pub(crate) fn pause(pid: u32) {
    send_signal(pid, Signal::STOP);
    let deadline = Instant::now() + STOP_TIMEOUT;
    while has_running_thread(pid) && Instant::now() < deadline {
        sleep(Duration::from_millis(1));
    }
}

fn has_running_thread(pid: u32) -> bool {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let mut statuses = threads.filter_map(|it| fs::read_to_string(it.path().join("status")).ok());
    statuses.any(|status| !status.contains("State:\tT"))
}
