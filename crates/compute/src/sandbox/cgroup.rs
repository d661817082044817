//! Limits the memory of a whole compute, where the operator has delegated a control group.

use std::fs;
use std::path::Path;

use silt_base::{Context, Result};

/// Creates `group` with a limit, and moves this process into it.
pub fn enter(group: &Path, memory_limit: u64) -> Result<()> {
    let confined = || {
        fs::create_dir(group)?;
        let unified = group.join("memory.max");
        let limit = if unified.exists() { unified } else { group.join("memory.limit_in_bytes") };
        fs::write(limit, memory_limit.to_string())?;
        fs::write(group.join("cgroup.procs"), std::process::id().to_string())
    };
    confined().context(format_args!("limit memory in {}", group.display()))
}
