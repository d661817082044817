//! Tells the host when Postgres accepts connections.
//!
//! Settings can change or silence what Postgres logs. So this goes by the status in
//! `postmaster.pid`, as `pg_ctl` does. The postmaster syncs that file after each change.

use rustix::process::{Pid, getpid};
use silt_preload_protocol::READY_LINE;

const LOCK_FILE: &str = "postmaster.pid";
/// Postgres's `LOCK_FILE_LINE_PM_STATUS`, counted from zero.
const STATUS_LINE: usize = 7;
const STATUS_READY: &[u8] = b"ready";

pub struct Readiness {
    postmaster: Pid,
}

impl Readiness {
    /// Only the postmaster may call this.
    pub fn new() -> Self {
        Self { postmaster: getpid() }
    }

    pub fn report_if_ready(&self) {
        if getpid() == self.postmaster && is_ready() {
            // One write, which begins a line even if another process has left one unfinished.
            let line = format!("\n{READY_LINE}\n");
            let _ = std::io::Write::write_all(&mut std::io::stderr(), line.as_bytes());
        }
    }
}

fn is_ready() -> bool {
    let text = std::fs::read(LOCK_FILE).unwrap_or_default();
    let status = text.split(|&byte| byte == b'\n').nth(STATUS_LINE);
    status.is_some_and(|status| status.starts_with(STATUS_READY))
}
