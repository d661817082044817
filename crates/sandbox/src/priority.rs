//! Where a sandbox stands when CPU or memory is short.

use std::fs;
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::process::{Pid, getpriority_process, setpriority_process};
use silt_base::scheduling::Slice;

use crate::cgroup::Groups;
use crate::processes::visit_tree;

/// Gives a sixth of the CPU weight, as the cgroup does.
const FORK_NICENESS: i32 = 8;
const SECOND_PASS_DELAY: Duration = Duration::from_millis(200);
const AUTOGROUP_INTERVAL: Duration = Duration::from_secs(1);
/// An ordinary user may renice a session only if nobody on the machine has for 100 ms.
const AUTOGROUP_RETRY: Duration = Duration::from_millis(50);

/// The host comes first, then primaries, and forks last.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// The CPU weight of one ordinary process, in short time slices.
    Primary,
    /// The same, but unless protected the first choice of the OOM killer.
    NewFork,
    /// As a new fork for the OOM killer, with a sixth of the weight in long time slices.
    Fork,
}

impl Priority {
    /// The time slice of the sandbox, which suits the host's threads that serve it as well.
    pub fn slice(self) -> Slice {
        if self == Self::Fork { Slice::Long } else { Slice::Short }
    }

    /// Takes effect at once. The future that it returns must then run while the sandbox does.
    pub(crate) fn apply(
        self,
        main: Pid,
        groups: &Groups,
        oom_score: OomScore,
    ) -> impl Future<Output = ()> + use<> {
        oom_score.0.fetch_or(self == Self::Primary, Relaxed);
        let has_weight = groups.set_cpu_weight(if self == Self::Fork { 17 } else { 100 });
        let niceness = getpriority_process(Some(main)).unwrap_or(0) + FORK_NICENESS;
        let give_to = move |process| {
            oom_score.give_to(process);
            self.slice().give_to(Some(process));
            if self == Self::Fork {
                let _ = setpriority_process(Some(process), niceness);
            }
        };
        visit_tree(main, &give_to);
        async move {
            // A `fork` that was under way had copied the old values, and its child was not listed.
            tokio::time::sleep(SECOND_PASS_DELAY).await;
            visit_tree(main, give_to);
            let has_autogroups = || {
                fs::read("/proc/sys/kernel/sched_autogroup_enabled").is_ok_and(|on| on == b"1\n")
            };
            if self == Self::Fork && !has_weight && has_autogroups() {
                renice_sessions(main).await;
            }
        }
    }
}

/// Whether the OOM killer takes a sandbox only after the forks. At first it does not.
#[derive(Clone, Default)]
pub(crate) struct OomScore(Arc<AtomicBool>);

impl OomScore {
    pub fn give_to(&self, process: Pid) {
        let score = if self.0.load(Relaxed) { "500" } else { "900" };
        let _ = fs::write(format!("/proc/{process}/oom_score_adj"), score);
    }

    /// The future that it returns tells the kernel. Each pass writes the score as it is by then.
    pub fn change(&self, main: Pid, is_spared: bool) -> impl Future<Output = ()> + use<> {
        self.0.store(is_spared, Relaxed);
        let score = self.clone();
        async move {
            visit_tree(main, |process| score.give_to(process));
            tokio::time::sleep(SECOND_PASS_DELAY).await;
            visit_tree(main, |process| score.give_to(process));
        }
    }
}

/// Outside a CPU cgroup, Linux shares CPU between sessions first. Each Postgres backend starts a
/// session, which inherits no niceness, and nothing announces it. So this polls, and never returns.
async fn renice_sessions(main: Pid) {
    loop {
        let mut is_throttled = false;
        visit_tree(main, |process| {
            let path = format!("/proc/{process}/autogroup");
            if !is_throttled && fs::read(&path).is_ok_and(|text| text.ends_with(b"nice 0\n")) {
                let written = fs::write(path, FORK_NICENESS.to_string());
                is_throttled = written.is_err_and(|error| error.kind() == ErrorKind::WouldBlock);
            }
        });
        tokio::time::sleep(if is_throttled { AUTOGROUP_RETRY } else { AUTOGROUP_INTERVAL }).await;
    }
}
