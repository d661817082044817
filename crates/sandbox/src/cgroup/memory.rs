//! The limits that others have set on the memory of the host and its sandboxes, as for a container.

use std::fs;
use std::path::Path;
use std::sync::LazyLock;

use super::{Group, locate_own};

/// What one control group may have, in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryLimit {
    pub total: u64,
    /// Includes cached files, which the kernel drops, but not shared memory.
    pub available: u64,
}

/// The limits of the host's group and its ancestors that are below `machine_bytes`, as of now.
pub fn memory_limits(machine_bytes: u64) -> Vec<MemoryLimit> {
    static GROUPS: LazyLock<Vec<Group>> = LazyLock::new(locate_own);
    let groups = GROUPS.iter().filter(|group| group.has("memory"));
    groups.flat_map(|group| limits_above(group, machine_bytes)).collect()
}

fn limits_above(group: &Group, machine_bytes: u64) -> Vec<MemoryLimit> {
    let (limits, usage, cached): (&[_], _, _) = match group.is_v2 {
        true => {
            (&["memory.max", "memory.high"], "memory.current", ["active_file", "inactive_file"])
        }
        false => (
            &["memory.limit_in_bytes"],
            "memory.usage_in_bytes",
            ["total_active_file", "total_inactive_file"],
        ),
    };
    let limit_of = |directory: &Path| {
        let read = |file: &str| fs::read_to_string(directory.join(file)).ok();
        let number = |file: &str| read(file)?.trim().parse::<u64>().ok();
        let total =
            limits.iter().filter_map(|it| number(it)).min().filter(|it| *it < machine_bytes)?;
        let figures = read("memory.stat")?;
        let files = figures.lines().filter_map(|line| {
            line.split_once(' ').filter(|(name, _)| cached.contains(name))?.1.parse::<u64>().ok()
        });
        let held = number(usage)?.saturating_sub(files.sum());
        Some(MemoryLimit { total, available: total.saturating_sub(held) })
    };
    let directories = group.path.ancestors().take_while(|it| it.join("cgroup.procs").exists());
    directories.filter_map(limit_of).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plain files stand in for the kernel's, since a machine has the controller in only one version.
    #[test]
    fn an_ancestors_limit_counts_and_its_cached_files_are_free() {
        let v1 =
            ["memory.limit_in_bytes", "9223372036854771712", "memory.usage_in_bytes", "total_"];
        let v2 = ["memory.max", "max", "memory.current", ""];
        for (is_v2, [limit, none, usage, prefix]) in [(false, v1), (true, v2)] {
            let root = tempfile::tempdir().unwrap();
            let outer = Group { path: root.path().into(), is_v2, controllers: Vec::new() };
            let inner = Group { path: root.path().join("leaf"), ..outer.clone() };
            fs::create_dir(&inner.path).unwrap();
            let figures = format!("shmem 9\n{prefix}active_file 5\n{prefix}inactive_file 20\n");
            for (group, bytes) in [(&outer, "100\n"), (&inner, none)] {
                let files = [
                    (limit, bytes),
                    (usage, "90\n"),
                    ("memory.stat", &figures),
                    ("cgroup.procs", ""),
                ];
                files.into_iter().for_each(|(file, value)| group.set(file, value).unwrap());
            }
            assert_eq!(limits_above(&inner, 1000), [MemoryLimit { total: 100, available: 35 }]);
            assert_eq!(limits_above(&inner, 100), []);
        }
    }
}
