//! Tells whether a node runs, by a lock that the kernel releases however the process ends.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use nix::unistd::Pid;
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
        fcntl(&file, FcntlArg::F_SETLK(&whole_file())).map_err(|_| {
            Error::conflict(format_args!("this node already runs: {} is locked", path.display()))
        })?;
        file.set_len(0)?;
        writeln!(file, "{}", Pid::this())?;
        Ok(Self(file))
    }

    pub fn mark_serving(&self) -> Result<()> {
        Ok((&self.0).write_all(SERVING.as_bytes())?)
    }

    pub fn holder(path: &Path) -> Option<Process> {
        let file = File::open(path).ok()?;
        let mut lock = whole_file();
        fcntl(&file, FcntlArg::F_GETLK(&mut lock)).ok()?;
        // A holder in another pid namespace shows as zero, which must never be signalled.
        (libc::c_int::from(lock.l_type) != libc::F_UNLCK && lock.l_pid > 0).then(|| {
            let pid = Pid::from_raw(lock.l_pid);
            let text = std::io::read_to_string(file).unwrap_or_default();
            Process { pid, is_serving: text == format!("{pid}\n{SERVING}") }
        })
    }
}

impl Process {
    /// Whether all its threads are gone, and its ports and locks with them.
    pub fn has_ended(&self) -> bool {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid));
        status.map_or(true, |text| text.contains("State:\tZ") && text.contains("Threads:\t1\n"))
    }
}

fn whole_file() -> libc::flock {
    let (l_type, l_whence) = (libc::F_WRLCK as _, libc::SEEK_SET as _);
    libc::flock { l_type, l_whence, l_start: 0, l_len: 0, l_pid: 0 }
}
