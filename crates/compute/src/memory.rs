//! How much of the machine's memory is free, or of the container's.

use std::fs;

/// Memory is short when less than this part of it is available.
const RESERVE_PART: u64 = 10;

#[derive(Clone, Copy, Default)]
pub struct Memory {
    pub total: u64,
    pub available: u64,
}

impl Memory {
    pub fn of_machine() -> Self {
        let memory = fs::read_to_string("/proc/meminfo").unwrap_or_default();
        let bytes = |name| {
            let line = memory.lines().find_map(|line| line.strip_prefix(name))?;
            Some(line.split_whitespace().next()?.parse::<u64>().ok()? << 10)
        };
        let machine = Self {
            total: bytes("MemTotal:").unwrap_or(0),
            available: bytes("MemAvailable:").unwrap_or(u64::MAX),
        };
        silt_sandbox::memory_limits(machine.total).into_iter().fold(machine, |least, limit| Self {
            total: least.total.min(limit.total),
            available: least.available.min(limit.available),
        })
    }

    /// What the page cache's indexes may take.
    pub fn for_page_indexes(self) -> u64 {
        const INDEX_PART: u64 = 8;
        if self.total == 0 { u64::MAX } else { self.total / INDEX_PART }
    }

    pub fn count_as_free(&mut self, bytes: u64) {
        self.available = self.available.saturating_add(bytes);
    }

    pub fn deficit(self) -> u64 {
        (self.total / RESERVE_PART).saturating_sub(self.available)
    }

    /// What may be spent on speed alone. It leaves a second reserve for computes to grow into.
    pub fn surplus(self) -> u64 {
        self.available.saturating_sub(2 * self.total / RESERVE_PART)
    }
}
