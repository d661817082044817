//! What operators see of the store.

use std::sync::LazyLock;

use silt_base::metrics::{Counter, Gauge, register};

macro_rules! metrics {
    ($($name:ident: $kind:ident = $help:literal,)*) => {
        pub struct Metrics {
            $(pub $name: $kind,)*
        }

        pub static METRICS: LazyLock<Metrics> = LazyLock::new(|| Metrics {
            $($name: register(concat!("layers_", stringify!($name)), $help, $kind::default()),)*
        });
    };
}

metrics! {
    unflushed_bytes: Gauge = "Memory held by memtables",
    spilled_bytes: Gauge = "Local layers that are not uploaded yet",
    cleanup_pending_bytes: Gauge = "Stored history that the cleanups under way have yet to go through",
    memory_cache_misses: Counter = "Blocks and directories that had to be loaded",
    disk_cache_misses: Counter = "Chunks fetched from object storage",
    prefetched_bytes: Counter = "Layers fetched from object storage ahead of reads",
    awaited_chunks: Counter = "Chunks for which a read waited for object storage",
    displaced_shards: Counter = "Resident shards that could no longer be kept whole",
    hedged_reads: Counter = "Slow requests for a chunk that were sent a second time",
    damaged_copies: Counter = "Local copies that failed their checksum",
    chain_images: Counter = "Images written to cut a long chain of records",
    failed_images: Counter = "Images that could not be made because replay failed",
    slowed_appends: Counter = "Batches delayed because background work is falling behind",
    refused_appends: Counter = "Batches refused because background work is behind",
    uploaded_bytes: Counter = "Layers written to object storage",
    rewritten_bytes: Counter = "Layers written by merges and cleanup",
    relinked_bytes: Counter = "Layers that merges kept, as they overlapped no other",
    deleted_objects: Counter = "Replaced and orphaned objects that were deleted",
    background_failures: Counter = "Flushes, merges and uploads that failed",
}
