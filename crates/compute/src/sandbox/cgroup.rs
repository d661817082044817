//! Limits the memory of a whole compute, where the operator has delegated a control group.

use std::fs;
use std::path::Path;

use silt_base::{Context, Result};

/// Creates `group` with a limit, and moves `processes` into it.
pub fn confine(group: &Path, memory_limit: u64, processes: &[u32]) -> Result<()> {
    let confined = || {
        fs::create_dir(group)?;
        let unified = group.join("memory.max");
        let limit = if unified.exists() { unified } else { group.join("memory.limit_in_bytes") };
        fs::write(limit, memory_limit.to_string())?;
        processes.iter().try_for_each(|pid| fs::write(group.join("cgroup.procs"), pid.to_string()))
    };
    confined().context(format_args!("limit memory in {}", group.display()))
}
