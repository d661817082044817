//! What a host's options and its memory allow its scratches.

use std::path::Path;

use silt_preload_protocol::{PAGE_BYTES, TABLE_BYTES_PER_PAGE};

use super::Bounds;
use crate::memory::Memory;
use crate::options::Options;

/// Cached pages may cost one part in this many of a compute's memory, and of its host's.
const COMPUTE_MEMORY_PARTS: u64 = 4;
const HOST_MEMORY_PARTS: u64 = 8;
/// From `linux/magic.h`.
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

/// All in bytes of disk.
#[derive(Clone, Copy)]
pub struct Capacity {
    /// What each scratch gets while there is plenty.
    pub ample: Bounds,
    /// The most that all hold together.
    pub budget: u64,
    /// The same for pages that could be dropped.
    pub cached: u64,
    pub shared_buffers: u64,
}

impl Capacity {
    /// For a host whose scratches lie under `directory`.
    pub fn of(options: &Options, directory: &Path) -> Self {
        let is_in_memory = rustix::fs::statfs(directory).is_ok_and(|it| it.f_type == TMPFS_MAGIC);
        let page = PAGE_BYTES as u64;
        let cost = TABLE_BYTES_PER_PAGE + if is_in_memory { page } else { 0 };
        let cached_in = |memory: u64| (memory / cost).saturating_mul(page);
        let target = cached_in(options.compute_memory / COMPUTE_MEMORY_PARTS);
        let host_memory = Some(Memory::of_machine().total).filter(|&it| it > 0);
        Self {
            ample: Bounds {
                limit: options.scratch_limit,
                coming: 0,
                target: target.min(options.scratch_target.unwrap_or(u64::MAX)),
            },
            budget: options.scratch_disk.unwrap_or(u64::MAX),
            cached: host_memory.map_or(u64::MAX, |it| cached_in(it / HOST_MEMORY_PARTS)),
            shared_buffers: options.effective_shared_buffers(),
        }
    }

    /// How much of `room` cached pages may take. The library begins to refuse writes above that.
    pub fn cached_of(&self, room: u64) -> u64 {
        room.saturating_sub(self.room_for_buffers()) / 4 * 3
    }

    /// The limit at which the library lets a scratch of `bytes` write all its buffers, and not grow.
    pub fn limit_with_buffers(&self, bytes: u64) -> u64 {
        (bytes + self.room_for_buffers()) / 31 * 32
    }

    fn room_for_buffers(&self) -> u64 {
        self.shared_buffers / 4 * 5
    }
}
