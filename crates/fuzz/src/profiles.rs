//! The cluster's settings: the only place that knows how to make its caches small.

use std::time::Duration;

use silt_base::{Error, Result};

/// A named set of `SILT_*` variables. No profile may change an answer.
pub struct Profile {
    pub name: &'static str,
    /// How long a script waits for written pages to leave the scratch.
    pub eviction_time: Duration,
    groups: &'static [Settings],
}

type Settings = &'static [(&'static str, &'static str)];

/// A compute must end only when the script says so, even on a busy machine.
const PATIENT: Settings = &[
    ("SILT_IDLE_TIMEOUT", "24h"),
    ("SILT_READ_ONLY_IDLE_TIMEOUT", "2s"),
    ("SILT_QUORUM_PATIENCE", "60s"),
    ("SILT_SPARE_COMPUTES", "1"),
    // Autovacuum takes locks at times of its own. The script vacuums instead.
    ("SILT_POSTGRES_SETTINGS", "autovacuum=off"),
];

/// Pages leave Postgres and the compute's scratch within moments, and are read back from storage.
const TINY_COMPUTE: Settings =
    &[("SILT_SHARED_BUFFERS", "1MiB"), ("SILT_SCRATCH_TARGET", "256KiB"), ("SILT_FLOOR_AGE", "1s")];
const TINY_COMPUTE_EVICTION_TIME: Duration = Duration::from_millis(600);

/// The scratch holds more than Postgres does, so the pages that it keeps on reading are read again.
const SMALL_SCRATCH: Settings =
    &[("SILT_SHARED_BUFFERS", "1MiB"), ("SILT_SCRATCH_TARGET", "3MiB"), ("SILT_FLOOR_AGE", "1s")];

/// Pages leave Postgres, but the scratch keeps them, so a fork goes on reading at its fork point.
const TINY_BUFFERS: Settings = &[("SILT_SHARED_BUFFERS", "1MiB")];

/// The cache that a host's computes share reuses its slots all the time.
const TINY_HOST_CACHE: Settings = &[("SILT_PAGE_CACHE", "2MiB")];

/// Page servers flush, upload, compact and evict all the time, and acceptors trim their WAL.
const TINY_STORAGE: Settings = &[
    ("SILT_MEMORY_CACHE", "8MiB"),
    ("SILT_DISK_CACHE", "64MiB"),
    ("SILT_UNFLUSHED_MEMORY", "16MiB"),
    ("SILT_UPLOAD_BACKLOG", "4MiB"),
    ("SILT_TIMELINE_IDLE", "5s"),
    ("SILT_LOG_UPLOAD_AGE", "3s"),
    ("SILT_LOG_UPLOAD_SIZE", "2MiB"),
    ("SILT_CLEANUP_PERIOD", "2s"),
];

/// A seed picks one by its remainder, so that consecutive seeds cover all.
pub const PROFILES: &[Profile] = &[
    Profile {
        name: "small-scratch",
        eviction_time: TINY_COMPUTE_EVICTION_TIME,
        groups: &[SMALL_SCRATCH, TINY_HOST_CACHE],
    },
    // A stale page shows only if the host's cache is large enough to keep it.
    Profile {
        name: "tiny-compute",
        eviction_time: TINY_COMPUTE_EVICTION_TIME,
        groups: &[TINY_COMPUTE],
    },
    Profile {
        name: "tiny-buffers",
        eviction_time: Duration::ZERO,
        groups: &[TINY_BUFFERS, TINY_STORAGE],
    },
    Profile { name: "default", eviction_time: Duration::ZERO, groups: &[] },
    Profile {
        name: "tiny",
        eviction_time: TINY_COMPUTE_EVICTION_TIME,
        groups: &[TINY_COMPUTE, TINY_HOST_CACHE, TINY_STORAGE],
    },
];

impl Profile {
    pub fn named(name: &str) -> Result<&'static Self> {
        let profile = PROFILES.iter().find(|profile| profile.name == name);
        profile.ok_or_else(|| Error::invalid(format_args!("there is no profile {name}")))
    }

    pub fn settings(&self) -> impl Iterator<Item = (&'static str, &'static str)> {
        PATIENT.iter().chain(self.groups.iter().copied().flatten()).copied()
    }
}
