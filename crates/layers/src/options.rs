//! A store's limits, and the sizes that shape its layers.

use std::path::{Path, PathBuf};
use std::time::Duration;

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;
const GIB: u64 = 1 << 30;

/// What a store may use of its machine.
#[derive(Clone, Debug)]
pub struct Options {
    /// Holds the disk cache and spilled layers. Only the cache outlives a restart. It may vanish.
    pub directory: PathBuf,
    /// Says how much is free on the directory's disk, if that is known. Tests pretend a small one.
    pub free_bytes: fn(&Path) -> Option<u64>,
    pub memory_cache_bytes: u64,
    /// The cache takes less to leave a fifth of the disk free, and room for spilled layers.
    pub disk_cache_bytes: u64,
    /// How long a timeline stays resident after its last use.
    pub resident_for: Duration,
    /// The limit on all memtables together.
    pub unflushed_bytes: u64,
    /// The limit on all layers that are flushed but not uploaded.
    pub spill_bytes: u64,
    /// Threads that flush, merge and upload. With none, that work runs on the caller's runtime.
    pub background_threads: usize,
    pub tuning: Tuning,
}

impl Options {
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self {
            directory: directory.into(),
            free_bytes,
            memory_cache_bytes: GIB,
            disk_cache_bytes: 8 * GIB,
            resident_for: Duration::from_hours(4 * 24),
            unflushed_bytes: GIB / 2,
            spill_bytes: 8 * GIB,
            background_threads: 8,
            tuning: Tuning::default(),
        }
    }
}

fn free_bytes(directory: &Path) -> Option<u64> {
    // Some file systems give no size at all.
    let space = rustix::fs::statvfs(directory).ok().filter(|space| space.f_blocks > 0)?;
    Some(space.f_bavail.saturating_mul(space.f_frsize))
}

/// Sizes that change what a read costs, never what it returns.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// A version that would need more records replayed than this is stored as an image.
    pub chain_max: u8,
    /// A memtable is flushed at this size, or at a quarter of `unflushed_bytes` or `spill_bytes`.
    pub memtable_bytes: usize,
    /// The unit of compression and of the memory cache, before compression.
    pub block_bytes: usize,
    /// The most that the rows of a directory's page take. A look-up reads one page of keys.
    pub page_bytes: usize,
    /// The size of a layer, after compression.
    pub layer_bytes: usize,
    /// The unit of the disk cache and of reads from object storage.
    pub chunk_bytes: usize,
    /// How many runs of like size are merged into one.
    pub merge_width: usize,
    /// Cleanups and merges publish their work after this many layers' worth, or at most twice that.
    pub section_layers: usize,
    /// A run with this many layers is listed once, in a part, and not in every manifest.
    pub part_layers: usize,
}

impl Tuning {
    pub(crate) fn section_bytes(self) -> u64 {
        (self.section_layers * self.layer_bytes) as u64
    }
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            chain_max: 64,
            memtable_bytes: 64 * MIB,
            block_bytes: 16 * KIB,
            page_bytes: 4 * KIB,
            layer_bytes: 16 * MIB,
            chunk_bytes: 128 * KIB,
            merge_width: 6,
            section_layers: 128,
            part_layers: 256,
        }
    }
}
