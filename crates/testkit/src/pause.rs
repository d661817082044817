//! Pausing a process that has several threads.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use crate::{PATIENCE, Signal, send_signal};

/// A thread that waits for a disk stops only when that answers, but runs none of its code before.
const DISK_PATIENCE: Duration = Duration::from_secs(1);

/// `SIGSTOP` wakes one thread, which then stops the others. Until it gets a processor they go on
/// answering requests, so this waits for all of them.
pub(crate) fn pause(pid: u32) {
    send_signal(pid, Signal::STOP);
    let began = Instant::now();
    let may_go_on = |state| match state {
        'D' => began.elapsed() < DISK_PATIENCE,
        _ => matches!(state, 'R' | 'S'),
    };
    while thread_states(pid).any(may_go_on) {
        assert!(began.elapsed() < PATIENCE, "process {pid} does not stop");
        sleep(Duration::from_millis(1));
    }
}

fn thread_states(pid: u32) -> impl Iterator<Item = char> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let statuses = threads.filter_map(|it| fs::read_to_string(it.path().join("status")).ok());
    statuses.filter_map(|status| status.split_once("State:\t")?.1.chars().next())
}
