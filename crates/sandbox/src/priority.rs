//! Where a sandbox stands when CPU or memory is short.

use std::fs;
use std::io::ErrorKind;
use std::time::Duration;

use rustix::process::{Pid, getpriority_process, setpriority_process};
use silt_base::scheduling::Slice;

use crate::cgroup::Groups;
use crate::processes::visit_tree;

/// Gives a sixth of the CPU weight, as the cgroup does.
const FORK_NICENESS: i32 = 8;
const SECOND_PASS_DELAY: Duration = Duration::from_millis(200);
/// An ordinary user may renice a session only if nobody on the machine has for 100 ms.
const AUTOGROUP_RETRY: Duration = Duration::from_millis(50);

/// The host comes first, then primaries, and forks last.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// The CPU weight of one ordinary process, in short time slices.
    Primary,
    /// A sixth of that in long time slices, and the first choice of the OOM killer.
    Fork,
}

impl Priority {
    /// The time slice of the sandbox, which suits the host's threads that serve it as well.
    pub fn slice(self) -> Slice {
        if self == Self::Fork { Slice::Long } else { Slice::Short }
    }

    pub(crate) fn set_oom_score(self, process: Pid) {
        let score = if self == Self::Fork { "900" } else { "500" };
        let _ = fs::write(format!("/proc/{process}/oom_score_adj"), score);
    }

    /// Takes effect at once. The future that it returns must then run while the sandbox does.
    pub(crate) fn apply(self, main: Pid, groups: &Groups) -> impl Future<Output = ()> + use<> {
        let has_weight = groups.set_cpu_weight(if self == Self::Fork { 17 } else { 100 });
        let niceness = getpriority_process(Some(main)).unwrap_or(0) + FORK_NICENESS;
        let give_to = move |process| {
            self.set_oom_score(process);
            self.slice().give_to(Some(process));
            if self == Self::Fork {
                let _ = setpriority_process(Some(process), niceness);
            }
        };
        visit_tree(main, give_to);
        async move {
            let second_pass = async {
                // A `fork` that was under way had copied the old values, and its child was not listed.
                tokio::time::sleep(SECOND_PASS_DELAY).await;
                visit_tree(main, give_to);
            };
            let session = async {
                if self == Self::Fork && !has_weight {
                    renice_session(main).await;
                }
            };
            tokio::join!(second_pass, session);
        }
    }
}

/// Outside a CPU cgroup, Linux shares CPU between sessions first. A sandbox is one session.
async fn renice_session(main: Pid) {
    let renice = || fs::write(format!("/proc/{main}/autogroup"), FORK_NICENESS.to_string());
    while renice().is_err_and(|error| error.kind() == ErrorKind::WouldBlock) {
        tokio::time::sleep(AUTOGROUP_RETRY).await;
    }
}
