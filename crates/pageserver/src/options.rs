//! What an operator can set.

use std::num::NonZeroUsize;
use std::path::Path;
use std::time::Duration;

use humantime::parse_duration;
use silt_base::parse_size;

/// Beyond the caches: replies, log being decoded, and layers being built or merged. Each of these
/// has a bound of its own.
const WORKING_MEMORY: u64 = 512 << 20;

#[derive(Clone, Debug, clap::Args)]
#[group(id = "pageserver")]
pub struct Options {
    /// Memory for blocks of layers and for pages. Less is used while the process nears its limit,
    /// which is this, plus --unflushed-memory, plus 512 MiB, plus 256 MiB for each TiB on the disk
    #[arg(long, env = "SILT_MEMORY_CACHE", default_value = "1GiB", value_parser = parse_size)]
    pub memory_cache: u64,
    /// The most local disk for layers; active shards may take 80% of it [default: all but
    /// --spill-disk and a fifth of what others leave of the disk]
    #[arg(long, env = "SILT_DISK_CACHE", value_parser = parse_size)]
    pub disk_cache: Option<u64>,
    /// How long a branch's layers are kept on the local disk after it was last forked, woken or read
    #[arg(long, env = "SILT_RESIDENT_FOR", default_value = "4days", value_parser = parse_duration)]
    pub resident_for: Duration,
    /// Memory for what has been ingested but is in no layer yet, over all timelines
    #[arg(long, env = "SILT_UNFLUSHED_MEMORY", default_value = "512MiB", value_parser = parse_size)]
    pub unflushed_memory: u64,
    /// Local disk for layers that have not been uploaded yet
    #[arg(long, env = "SILT_SPILL_DISK", default_value = "8GiB", value_parser = parse_size)]
    pub spill_disk: u64,
    /// A timeline that holds this much outside object storage is uploaded without being asked
    #[arg(long, env = "SILT_UPLOAD_BACKLOG", default_value = "128MiB", value_parser = parse_size)]
    pub upload_backlog: u64,
    /// A timeline that is not asked for during this long stops ingesting and leaves memory
    #[arg(long, env = "SILT_TIMELINE_IDLE", default_value = "5m", value_parser = parse_duration)]
    pub timeline_idle: Duration,
    /// The most timelines in memory at once
    #[arg(long, env = "SILT_TIMELINES_MAX", default_value_t = 20_000)]
    pub timelines_max: usize,
    /// How long a read waits for its position to be ingested before it fails
    #[arg(long, env = "SILT_INGEST_WAIT", default_value = "20s", value_parser = parse_duration)]
    pub ingest_wait: Duration,
    /// Threads that decode the log [default: a quarter of the cores, at least 4]
    #[arg(long, env = "SILT_INGEST_THREADS")]
    pub ingest_threads: Option<NonZeroUsize>,
}

impl Options {
    /// What the process should stay within.
    pub(crate) fn memory_limit(&self) -> u64 {
        self.memory_cache + self.unflushed_memory + WORKING_MEMORY
    }

    pub(crate) fn ingest_threads(&self) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        self.ingest_threads.map_or((cores / 4).max(4), NonZeroUsize::get)
    }

    pub(crate) fn for_layers(&self, node_directory: &Path) -> silt_layers::Options {
        silt_layers::Options {
            memory_cache_bytes: self.memory_cache,
            disk_cache_bytes: self.disk_cache.unwrap_or(u64::MAX),
            resident_for: self.resident_for,
            unflushed_bytes: self.unflushed_memory,
            spill_bytes: self.spill_disk,
            ..silt_layers::Options::new(node_directory.join("cache"))
        }
    }
}
