//! Tells whether a node runs, by a lock that the kernel releases however the process ends.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::process::{Flock, FlockType, Pid, fcntl_getlk, getpid};
use silt_base::{Context, Error, Result};

const SERVING: &str = "serving\n";

/// Held for the life of a node. The process must not open the file again, since closing any
/// descriptor of it would release the lock.
pub struct PidFile(File);

#[derive(Clone, Copy)]
pub struct Process {
    pub pid: Pid,
    pub is_serving: bool,
}

impl PidFile {
    pub fn hold(path: &Path) -> Result<Self> {
        let opened = File::options().write(true).create(true).truncate(false).open(path);
        let mut file = opened.context(path.display())?;
        fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive).map_err(|_| {
            Error::conflict(format_args!("this node already runs: {} is locked", path.display()))
        })?;
        file.set_len(0)?;
        writeln!(file, "{}", getpid())?;
        Ok(Self(file))
    }

    pub fn mark_serving(&self) -> Result<()> {
        Ok((&self.0).write_all(SERVING.as_bytes())?)
    }

    pub fn holder(path: &Path) -> Option<Process> {
        let file = File::open(path).ok()?;
        let lock = fcntl_getlk(&file, &Flock::from(FlockType::WriteLock)).ok()??;
        // A holder in another pid namespace has no id here.
        let pid = lock.pid?;
        let text = std::io::read_to_string(file).unwrap_or_default();
        Some(Process { pid, is_serving: text == format!("{pid}\n{SERVING}") })
    }
}

impl Process {
    /// Whether all its threads are gone, and its ports and locks with them.
    pub fn has_ended(&self) -> bool {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid));
        status.map_or(true, |text| text.contains("State:\tZ") && text.contains("Threads:\t1\n"))
    }
}
