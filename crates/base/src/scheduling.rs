//! Who wants a processor, and who should get one first. The latter is only advice to the kernel:
//! what it does not know, or this user may not ask for, is ignored.
//!
//! A commit wakes about nine threads in turn, each of which may find bulk work on its processor.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::Duration;

use rustix::process::{Pid, getpriority_process};

/// How long a thread runs at a time. From Linux 6.12, one that wakes displaces one with a longer
/// slice at once. It gets no larger a share for that. New threads and processes inherit it.
#[derive(Clone, Copy, Debug)]
pub enum Slice {
    /// For threads that commits wait for.
    Short,
    /// For bulk work.
    Long,
}

impl Slice {
    /// Sets the slice of `thread`, or else of the calling one.
    pub fn give_to(self, thread: Option<Pid>) {
        let Ok(niceness) = getpriority_process(thread) else { return };
        // The kernel's own choice is 0.7 to 3 ms.
        let length = match self {
            Self::Short => Duration::from_micros(300),
            Self::Long => Duration::from_millis(4),
        };
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: libc::SCHED_OTHER as u32,
            sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
            sched_nice: niceness,
            sched_priority: 0,
            sched_runtime: length.as_nanos() as u64,
            sched_deadline: 0,
            sched_period: 0,
        };
        #[allow(unsafe_code)]
        // SAFETY: the call only reads `attributes`, which outlives it and states its own size.
        unsafe {
            libc::syscall(libc::SYS_sched_setattr, Pid::as_raw(thread), &raw const attributes, 0);
        }
    }
}

/// The threads of the whole machine that are running or want to. Keep it, to look again cheaply.
pub struct RunQueue(Option<File>);

impl RunQueue {
    pub fn open() -> Self {
        Self(File::open("/proc/loadavg").ok())
    }

    /// How many there are now, unless the kernel does not say.
    pub fn threads(&self) -> Option<usize> {
        let mut text = [0; 64];
        let length = self.0.as_ref()?.read_at(&mut text, 0).ok()?;
        Self::parse(str::from_utf8(&text[..length]).ok()?)
    }

    fn parse(load_averages: &str) -> Option<usize> {
        let (runnable, _all) = load_averages.split(' ').nth(3)?.split_once('/')?;
        runnable.parse().ok()
    }
}

/// Where a process stands among the others.
#[derive(Clone, Copy, Debug)]
pub struct ProcessClass {
    pub parent: u32,
    /// Zero if the session began outside this PID namespace.
    pub session_leader: u32,
}

impl ProcessClass {
    pub fn of(process: u32) -> Option<Self> {
        let stat = fs::read_to_string(format!("/proc/{process}/stat")).ok()?;
        let mut fields = stat.rsplit_once(')')?.1.split_whitespace();
        let [_state, parent, _group, session] = std::array::from_fn(|_| fields.next());
        Some(Self { parent: parent?.parse().ok()?, session_leader: session?.parse().ok()? })
    }
}

/// Outside control groups, Linux shares processors between sessions first. A thread's own niceness
/// then counts only within its session, and this counts between them.
pub fn set_session_niceness(leader: u32, niceness: i32) {
    let _ = fs::write(format!("/proc/{leader}/autogroup"), niceness.to_string());
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_run_queue_is_the_figure_before_the_slash() {
        assert_eq!(RunQueue::parse("0.20 0.18 0.12 3/80 11206\n"), Some(3));
        assert_eq!(RunQueue::parse("0.20 0.18 0.12"), None);
    }

    #[test]
    fn a_process_knows_its_parent() {
        let class = ProcessClass::of(std::process::id()).unwrap();
        assert_eq!(class.parent, std::os::unix::process::parent_id());
        assert!(ProcessClass::of(u32::MAX).is_none());
    }
}
