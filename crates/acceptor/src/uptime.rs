//! The machine's uptime, and a watch for time in which the machine did not run.
//!
//! Most hypervisors resume a snapshot with the uptime that it had, which
//! [peers notice](silt_consensus::Uptime). Others move it on to the present, and then a thread
//! that sleeps briefly wakes much too late. It also does on a busy machine or in a stopped process,
//! but there the kernel's accounts of the thread say why.
//!
//! Some hypervisors also [tell the guest](crate::restores) of a restore, which leaves no doubt.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use rustix::event::{Timespec, poll};
use rustix::time::{ClockId, clock_gettime};

use crate::restores::Restores;

/// A machine that has not run for longer than this may have been resumed from a snapshot.
pub const GAP_MAX: Duration = Duration::from_secs(5);
const NAP: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };
const TIME_NAMESPACE_OFFSETS: &str = "proc/self/timens_offsets";

/// Reads the machine's uptime, which no time service sets or slews.
#[derive(Clone, Debug)]
pub struct UptimeClock {
    shifted_seconds: Arc<AtomicI64>,
    /// Added by the process's time namespace. The next process may be in another.
    namespace_nanos: i128,
    restores: Option<Arc<Restores>>,
}

impl Default for UptimeClock {
    fn default() -> Self {
        Self::with_root(Path::new("/"))
    }
}

impl UptimeClock {
    /// Looks for `dev` and `proc` in `root`, and does without the files that it cannot open.
    pub fn with_root(root: &Path) -> Self {
        Self {
            shifted_seconds: Arc::default(),
            namespace_nanos: namespace_nanos(root).unwrap_or(0),
            restores: Restores::open(root).map(Arc::new),
        }
    }

    /// See [`Restores::generation`].
    pub(crate) fn vm_generation(&self) -> Option<u64> {
        self.restores.as_ref()?.generation()
    }

    pub(crate) fn now(&self) -> Duration {
        let time = clock_gettime(ClockId::MonotonicRaw);
        let seconds = time.tv_sec + self.shifted_seconds.load(Ordering::Relaxed);
        let nanos = to_nanos(seconds, time.tv_nsec) - self.namespace_nanos;
        Duration::from_nanos(nanos.max(0) as u64)
    }

    /// Lets a test do to this clock and its clones what a hypervisor does.
    pub fn shift(&self, seconds: i64) {
        self.shifted_seconds.fetch_add(seconds, Ordering::Relaxed);
    }
}

fn namespace_nanos(root: &Path) -> Option<i128> {
    let offsets = fs::read_to_string(root.join(TIME_NAMESPACE_OFFSETS)).ok()?;
    let offset = offsets.lines().find_map(|line| line.strip_prefix("monotonic"))?;
    let mut numbers = offset.split_whitespace().map(str::parse);
    Some(to_nanos(numbers.next()?.ok()?, numbers.next()?.ok()?))
}

fn to_nanos(seconds: i64, nanos: i64) -> i128 {
    i128::from(seconds) * 1_000_000_000 + i128::from(nanos)
}

/// The kernel's accounts of one thread. A kernel that keeps none excuses no gap.
#[derive(Clone, Copy, Default)]
struct Accounts {
    /// The time that it has run, or waited for a processor.
    runnable: Duration,
    /// How often it has slept, been stopped, or waited for a page.
    blocked: u64,
}

/// A reading of the clock, between two of the accounts, since a delay may come at any point.
#[derive(Clone, Copy, Default)]
struct Tick {
    before: Accounts,
    uptime: Duration,
    after: Accounts,
}

impl Tick {
    /// The time since `last` for which nothing explains why a thread overslept one nap.
    fn gap_since(&self, last: &Self) -> Option<Duration> {
        let runnable = self.after.runnable.saturating_sub(last.before.runnable);
        let has_only_napped = self.after.blocked <= last.before.blocked + 1;
        let gap = self.uptime.saturating_sub(last.uptime + runnable);
        (has_only_napped && gap > GAP_MAX).then_some(gap)
    }
}

/// Must stay on the thread that made it, which does nothing else that blocks.
pub struct GapWatch {
    clock: UptimeClock,
    schedstat: Option<File>,
    status: Option<File>,
    last: Tick,
}

impl GapWatch {
    pub fn new(clock: UptimeClock) -> Self {
        let open = |name| File::open(format!("/proc/thread-self/{name}")).ok();
        let (schedstat, status) = (open("schedstat"), open("status"));
        let mut watch = Self { clock, schedstat, status, last: Tick::default() };
        watch.last = watch.tick();
        watch
    }

    /// Naps. Returns the uptime then, and the gap since the last call if there was one.
    pub fn nap(&mut self) -> (Duration, Option<Duration>) {
        // The freezer of cgroup v1 leaves no trace in the accounts of a thread that is in `sleep`.
        // One that is in `poll` it must wake first.

        poll(&mut [], Some(&NAP)).ok();

        let tick = self.tick();
        (tick.uptime, tick.gap_since(&std::mem::replace(&mut self.last, tick)))
    }

    fn tick(&self) -> Tick {
        Tick { before: self.accounts(), uptime: self.clock.now(), after: self.accounts() }
    }

    fn accounts(&self) -> Accounts {
        let (schedstat, status) = (text(self.schedstat.as_ref()), text(self.status.as_ref()));
        let number = |word: &str| word.trim().parse::<u64>().ok();
        let runnable = schedstat.split(' ').take(2).filter_map(number).sum();
        let blocked = status.lines().find_map(|it| it.strip_prefix("voluntary_ctxt_switches:"));
        Accounts {
            runnable: Duration::from_nanos(runnable),
            blocked: blocked.and_then(number).unwrap_or(0),
        }
    }
}

fn text(file: Option<&File>) -> String {
    let mut bytes = [0; 8 << 10];
    let length = file.and_then(|file| file.read_at(&mut bytes, 0).ok()).unwrap_or(0);
    String::from_utf8_lossy(&bytes[..length]).into_owned()
}

#[cfg(test)]
mod tests {
    use std::path::PathBuf;
    use std::sync::atomic::AtomicBool;
    use std::sync::mpsc;
    use std::thread::sleep;

    use rustix::thread::{Pid, gettid};

    use super::*;

    #[test]
    fn only_a_gap_that_the_kernel_cannot_explain_counts() {
        let tick = |uptime, runnable, blocked| {
            let accounts = Accounts { runnable: Duration::from_secs(runnable), blocked };
            Tick { before: accounts, uptime: Duration::from_secs(uptime), after: accounts }
        };
        let gap = |next: Tick| next.gap_since(&tick(100, 1, 7)).map(|gap| gap.as_secs());
        assert_eq!(gap(tick(160, 1, 8)), Some(60));
        assert_eq!(gap(tick(104, 1, 8)), None, "too short");
        assert_eq!(gap(tick(160, 60, 8)), None, "a busy machine");
        assert_eq!(gap(tick(160, 1, 10)), None, "a stopped process");
    }

    #[test]
    fn a_time_namespace_adds_no_uptime() {
        let (plain, shifted) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let offsets = shifted.path().join(TIME_NAMESPACE_OFFSETS);
        fs::create_dir_all(offsets.parent().unwrap()).unwrap();
        fs::write(offsets, "monotonic       -1001 500000000\nboottime            7         0\n")
            .unwrap();
        let [plain, shifted] = [plain, shifted].map(|root| UptimeClock::with_root(root.path()));
        let (before, machine, after) = (plain.now(), shifted.now(), plain.now());
        assert!((before..=after).contains(&(machine - Duration::from_millis(1_000_500))));
    }

    /// A new group of the freezer of cgroup v1, if there is one that we may use.
    fn freezer_group() -> Option<PathBuf> {
        let groups = fs::read_to_string("/proc/self/cgroup").ok()?;
        let (_, own) = groups.lines().find_map(|it| it.split_once(":freezer:"))?;
        Some(tempfile::tempdir_in(format!("/sys/fs/cgroup/freezer{own}")).ok()?.keep())
    }

    /// Freezes `thread` for what its `clock` shows as a minute.
    fn freeze(group: &Path, thread: Pid, clock: &UptimeClock) {
        let set = |name, value: &str| fs::write(group.join(name), value).unwrap();
        set("tasks", &thread.to_string());
        set("freezer.state", "FROZEN");
        while fs::read_to_string(group.join("freezer.state")).unwrap().trim() != "FROZEN" {
            sleep(Duration::from_millis(10));
        }
        clock.shift(60);
        set("freezer.state", "THAWED");
        set("../tasks", &thread.to_string());
        fs::remove_dir(group).unwrap();
    }

    /// Waits until `thread` is in one of the system calls for a nap, and returns its number.
    fn nap_of(thread: Pid) -> libc::c_long {
        let naps = [libc::SYS_ppoll, libc::SYS_nanosleep, libc::SYS_clock_nanosleep];
        loop {
            let call = fs::read_to_string(format!("/proc/self/task/{thread}/syscall")).unwrap();
            match call.split(' ').next().and_then(|number| number.parse().ok()) {
                Some(number) if naps.contains(&number) => return number,
                _ => sleep(Duration::from_millis(10)),
            }
        }
    }

    /// Every machine can show where the thread naps. Few have the freezer, which shows why that matters.
    #[test]
    fn the_watch_naps_where_a_freezer_must_wake_it() {
        let (clock, (tell, told)) = (UptimeClock::default(), mpsc::channel());
        let is_over = Arc::new(AtomicBool::new(false));
        let (its_clock, has_ended) = (clock.clone(), is_over.clone());
        let watcher = std::thread::spawn(move || {
            let (mut watch, mut gaps) = (GapWatch::new(its_clock), Vec::new());
            tell.send(gettid()).unwrap();
            while !has_ended.load(Ordering::Acquire) {
                gaps.extend(watch.nap().1);
            }
            gaps
        });
        let thread = told.recv().unwrap();
        let nap = nap_of(thread);
        if let Some(group) = freezer_group() {
            freeze(&group, thread, &clock);
        }
        is_over.store(true, Ordering::Release);
        assert_eq!((nap, watcher.join().unwrap()), (libc::SYS_ppoll, Vec::new()));
    }
}
