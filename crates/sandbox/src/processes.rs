//! Finds a sandbox's processes in `/proc`.

use std::fs;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use rustix::process::Pid;
use silt_base::scheduling::ProcessClass;

/// The children that one thread started or adopted. A process's id is that of its main thread.
pub fn children(parent: Pid) -> Vec<Pid> {
    if let Ok(list) = fs::read_to_string(format!("/proc/{parent}/task/{parent}/children")) {
        return list.split_whitespace().filter_map(parse).collect();
    }
    if Path::new("/proc/thread-self/children").exists() {
        return Vec::new();
    }
    // This kernel was built without `CONFIG_PROC_CHILDREN`.
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    let all = entries.filter_map(|entry| parse(entry.file_name().to_str()?));
    all.filter(|&it| {
        ProcessClass::of(number(it)).is_some_and(|class| class.parent == number(parent))
    })
    .collect()
}

/// Visits `ancestor` and its descendants, each before its children are listed.
pub fn visit_tree(ancestor: Pid, mut visit: impl FnMut(Pid)) {
    let mut pending = vec![ancestor];
    while let Some(process) = pending.pop() {
        visit(process);
        pending.extend(children(process));
    }
}

/// The parent of `main`, which adopts the sandbox's orphans.
fn init_of(main: Pid) -> Option<Pid> {
    Pid::from_raw(ProcessClass::of(number(main))?.parent.cast_signed())
}

/// The processor time of `main`, the sandbox's orphans and their descendants, with that of the
/// children that they have waited for.
pub fn processor_time_of_family(main: Pid) -> Duration {
    // From the state, which follows the name, to utime, stime, cutime and cstime; see proc_pid_stat(5).
    const TIMES: Range<usize> = 11..15;
    let ticks_of = |process| {
        let Facts(stat) = Facts::read(process, "stat")?;
        let times = stat.rsplit_once(')')?.1.split_whitespace().take(TIMES.end).skip(TIMES.start);
        times.map(|ticks| ticks.parse::<u64>().ok()).sum::<Option<u64>>()
    };
    let mut ticks = 0;
    for eldest in init_of(main).map(children).unwrap_or_default() {
        visit_tree(eldest, |process| ticks += ticks_of(process).unwrap_or_default());
    }
    Duration::from_millis(ticks * 1000 / rustix::param::clock_ticks_per_second())
}

/// One of a process's files that have a name and a number on each line.
pub struct Facts(String);

impl Facts {
    pub fn read(process: Pid, file: &str) -> Option<Self> {
        // The process chooses its name, which need not be UTF-8.
        let bytes = fs::read(format!("/proc/{process}/{file}")).ok()?;
        Some(Self(String::from_utf8_lossy(&bytes).into_owned()))
    }

    pub fn sum(&self, names: &[&str]) -> u64 {
        let field = |name: &&str| -> Option<u64> {
            let line = self.0.lines().find_map(|line| line.strip_prefix(name))?;
            line.split_whitespace().next()?.parse().ok()
        };
        names.iter().filter_map(field).sum()
    }
}

/// Each process below the parent of `main`, which adopts the sandbox's orphans, with its `status`.
pub fn family(main: Pid) -> Vec<(Pid, Facts)> {
    let (mut pending, mut found) = (init_of(main).map(children).unwrap_or_default(), Vec::new());
    while let Some(process) = pending.pop() {
        let Some(status) = Facts::read(process, "status") else { continue };
        if status.sum(&["Threads:"]) > 1 {
            let threads = fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten();
            let threads = threads.filter_map(|it| parse(it.ok()?.file_name().to_str()?));
            pending.extend(threads.flat_map(children));
        } else {
            pending.extend(children(process));
        }
        found.push((process, status));
    }
    found
}

/// The private memory of the [`family`] of `main`. Shared memory counts once: the most that one
/// process maps, or the `file_bytes` that they keep in a tmpfs if that is more. A sum would count
/// twice the files that parallel queries map.
pub fn memory_of_family(main: Pid, file_bytes: u64) -> u64 {
    let family = family(main);
    let bytes = |name| family.iter().map(move |(_, status)| status.sum(&[name]) << 10);
    bytes("RssAnon:").sum::<u64>() + bytes("RssShmem:").fold(file_bytes, u64::max)
}

fn parse(text: &str) -> Option<Pid> {
    Pid::from_raw(text.parse().ok()?)
}

pub fn number(process: Pid) -> u32 {
    process.as_raw_pid().cast_unsigned()
}
