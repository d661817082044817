//! Finds a sandbox's processes in `/proc`.

use std::fs;
use std::path::Path;

use rustix::process::Pid;
use silt_base::scheduling::ProcessClass;

/// The children that the main thread of `parent` started or adopted.
pub fn children(parent: Pid) -> Vec<Pid> {
    let parse = |text: &str| Pid::from_raw(text.parse().ok()?);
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

/// The private memory of all below the parent of `main`, which adopts the sandbox's orphans. Shared
/// memory counts once: the most that one process maps, or the `file_bytes` that they keep in a tmpfs
/// if that is more. A sum would count twice the files that parallel queries map.
pub fn memory_of_family(main: Pid, file_bytes: u64) -> u64 {
    let parent =
        ProcessClass::of(number(main)).and_then(|class| Pid::from_raw(class.parent.cast_signed()));
    let (mut private_kibibytes, mut shared_kibibytes) = (0, 0);
    visit_tree(parent.unwrap_or(main), |process| {
        // The process chooses its name, which need not be UTF-8.
        let status = fs::read(format!("/proc/{process}/status")).unwrap_or_default();
        let status = String::from_utf8_lossy(&status);
        let field = |name| -> Option<u64> {
            let line = status.lines().find_map(|line| line.strip_prefix(name))?;
            line.split_whitespace().next()?.parse().ok()
        };
        private_kibibytes += field("RssAnon:").unwrap_or(0);
        shared_kibibytes = field("RssShmem:").unwrap_or(0).max(shared_kibibytes);
    });
    (private_kibibytes << 10) + file_bytes.max(shared_kibibytes << 10)
}

pub fn number(process: Pid) -> u32 {
    process.as_raw_pid().cast_unsigned()
}
