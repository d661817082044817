//! Keeps a sandbox within those of its limits that this machine's kernel does not enforce.
//!
//! The host looks at what the sandbox holds, which needs no privilege, and kills one that has too much.

use std::collections::HashMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::process::Pid;
use tokio::time::sleep;

use crate::directory::{BLOCK_BYTES, WorkingDirectory};
use crate::processes::{Facts, family};
use crate::protection::{Limits, Protection};

const INTERVAL: Duration = Duration::from_millis(500);
const FILES_INTERVAL: Duration = Duration::from_secs(2);
/// A pause is this many times as long as the look before it took, within bounds.
const PAUSE_PER_LOOK: u32 = 20;
const PAUSE_MAX: Duration = Duration::from_secs(5);
/// What ends during a look can be counted twice, so an excess must show in this many in a row.
const LOOKS: usize = 3;
const RECHECK_PAUSE: Duration = Duration::from_millis(20);

pub(crate) struct Watch {
    pub main: Pid,
    pub directory: Arc<WorkingDirectory>,
    pub limits: Limits,
    pub protection: Protection,
}

/// Names what a sandbox has too much of.
type Look = fn(&Watch) -> Option<&'static str>;

impl Watch {
    /// Returns once the sandbox has too much of something, and names that.
    pub async fn until_excess(self) -> &'static str {
        let polls_processes = self.protection.polls_memory() || self.protection.polls_processes();
        let (polls_files, watch) = (self.protection.polls_files(), Arc::new(self));
        tokio::select! {
            excess = watch.poll(Self::look_at_processes, INTERVAL), if polls_processes => excess,
            excess = watch.poll(Self::look_at_files, FILES_INTERVAL), if polls_files => excess,
            else => std::future::pending().await,
        }
    }

    async fn poll(self: &Arc<Self>, look: Look, interval: Duration) -> &'static str {
        let (mut pause, mut in_a_row) = (interval, 0);
        loop {
            sleep(pause).await;
            let (watch, began) = (self.clone(), Instant::now());
            let excess = tokio::task::spawn_blocking(move || look(&watch)).await;
            (pause, in_a_row) = match excess.unwrap_or_default() {
                Some(excess) if in_a_row + 1 == LOOKS => return excess,
                Some(_) => (RECHECK_PAUSE, in_a_row + 1),
                None => ((began.elapsed() * PAUSE_PER_LOOK).clamp(interval, PAUSE_MAX), 0),
            };
        }
    }

    fn look_at_processes(&self) -> Option<&'static str> {
        let family = family(self.main);
        let threads: u64 = family.iter().map(|(_, status)| status.sum(&["Threads:"])).sum();
        if self.protection.polls_processes() && threads > self.limits.polled_processes() {
            return Some("processes");
        }
        let limit = self.limits.polled_memory_bytes();
        (self.protection.polls_memory() && has_more_memory(&family, limit >> 10))
            .then_some("memory")
    }

    fn look_at_files(&self) -> Option<&'static str> {
        // Parallel queries keep their shared memory in files.
        let bytes = self.limits.directory_bytes.max(self.limits.memory_bytes);
        let left = bytes.checked_sub(self.unlinked_bytes());
        let fits = left.is_some_and(|left| self.directory.fits(left, self.limits.directory_files));
        (!fits).then_some("files")
    }

    /// What files take that are open and have no name. Root in a container may not see them.
    fn unlinked_bytes(&self) -> u64 {
        let device = rustix::fs::fstat(&self.directory.descriptor).map(|it| it.st_dev);
        let open = |(process, _)| fs::read_dir(format!("/proc/{process}/fd")).ok();
        let descriptors = family(self.main).into_iter().filter_map(open).flatten().flatten();
        let files = descriptors.filter_map(|it| fs::metadata(it.path()).ok());
        let unlinked = files.filter(|it| it.nlink() == 0 && Ok(it.dev()) == device);
        let sizes: HashMap<_, _> =
            unlinked.map(|it| (it.ino(), it.blocks() * BLOCK_BYTES)).collect();
        sizes.into_values().sum()
    }
}

/// A `status` counts a page for each process that has it. To count it once takes a walk of the page
/// tables, and the right to. Without that, shared memory counts as the most that one process maps.
fn has_more_memory(family: &[(Pid, Facts)], limit_kibibytes: u64) -> bool {
    let at_most = |status: &Facts| status.sum(&["RssAnon:", "VmSwap:", "RssShmem:", "VmPTE:"]);
    if family.iter().map(|(_, status)| at_most(status)).sum::<u64>() <= limit_kibibytes {
        return false;
    }
    let (mut own, mut shared) = (0, 0);
    for (process, status) in family {
        own += status.sum(&["VmPTE:"]);
        match Facts::read(*process, "smaps_rollup") {
            Some(shares) => own += shares.sum(&["Pss_Anon:", "SwapPss:", "Pss_Shmem:"]),
            None => {
                own += status.sum(&["RssAnon:", "VmSwap:"]);
                shared = status.sum(&["RssShmem:"]).max(shared);
            }
        }
    }
    own + shared > limit_kibibytes
}
