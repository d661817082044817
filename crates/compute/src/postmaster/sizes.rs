//! What a compute of each size may use.

use silt_base::ComputeSize;
use silt_sandbox::Limits;

use crate::memory::Memory;
use crate::options::Options;

/// Postgres's default, which a sandbox's default limit on processes allows for.
const CONNECTIONS_DEFAULT: u64 = 100;
/// A size's buffers take at most one part in this many of the machine's memory.
const MEMORY_PARTS: u64 = 4;

/// A small compute has what its host's options say. No other has less.
#[derive(Clone, Copy)]
pub struct Resources {
    /// Without those that a host's or a tenant's setting adds. Zero leaves them to such settings.
    pub connections: u64,
    pub buffer_bytes: u64,
    pub memory_bytes: u64,
}

impl Resources {
    pub fn of(size: ComputeSize, options: &Options) -> Self {
        let small = Self {
            connections: 0,
            buffer_bytes: options.shared_buffers_within_disk(options.shared_buffers),
            memory_bytes: options.compute_memory,
        };
        let (connections, buffers, memory) = match size {
            ComputeSize::Small => return small,
            ComputeSize::Medium => (300, 1_u64 << 30, 16 << 30),
            ComputeSize::Large => (1000, 4 << 30, 32 << 30),
        };
        let buffers = buffers.min(Memory::of_machine().total / MEMORY_PARTS);
        Self {
            connections,
            buffer_bytes: small.buffer_bytes.max(options.shared_buffers_within_disk(buffers)),
            memory_bytes: small.memory_bytes.max(memory),
        }
    }

    /// For a Postgres whose `max_connections` is `connections`, if that is set.
    pub fn sandbox_limits(self, connections: Option<u64>, options: &Options) -> Limits {
        // A database starts as a directory and two files of a page each. The rest is for prepared
        // transactions and Postgres's own.
        const FILES_PER_DATABASE: u64 = 4;
        const BYTES_PER_DATABASE: u64 = 16 << 10;
        let databases = u64::from(options.loaded_databases_max);
        let directory_bytes = databases * BYTES_PER_DATABASE;
        // A stop passes the scratch's limit by Postgres's buffers, of which SLRUs have their own.
        let scratch_bytes = options.scratch_limit + 2 * self.buffer_bytes;
        let more_backends = connections.unwrap_or(0).saturating_sub(CONNECTIONS_DEFAULT);
        Limits {
            memory_bytes: self.memory_bytes,
            shared_bytes: self.buffer_bytes,
            processes: Limits::default().processes.saturating_add(more_backends),
            file_bytes: scratch_bytes.max(directory_bytes),
            directory_bytes,
            directory_files: databases * FILES_PER_DATABASE,
        }
    }
}
