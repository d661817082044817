//! The metrics of a host's page caches.

use std::sync::LazyLock;

use silt_base::metrics::{Counter, Gauge, Histogram, latency_histogram, register};

pub struct Metrics {
    pub pages_filled: Counter,
    pub pages_filled_scattered: Counter,
    pub pages_evicted: Counter,
    pub pages_outdated: Counter,
    pub profiles_stored: Counter,
    pub changes_seconds: Histogram,
    pub bytes: Gauge,
}

pub static METRICS: LazyLock<Metrics> = LazyLock::new(|| {
    let counter = |name, help| register(name, help, Counter::default());
    Metrics {
        pages_filled: counter("compute_pages_filled", "Pages fetched in the background"),
        pages_filled_scattered: counter(
            "compute_pages_filled_scattered",
            "Pages fetched in the background because forks read scattered pages of their relation",
        ),
        pages_evicted: counter("compute_cache_evictions", "Cached pages that made room for others"),
        pages_outdated: counter("compute_pages_outdated", "Cached pages that were then changed"),
        profiles_stored: counter("compute_profiles_stored", "Read profiles put in object storage"),
        changes_seconds: register(
            "compute_cache_changes_seconds",
            "Waits for page servers to list what has changed",
            latency_histogram(),
        ),
        bytes: register("compute_cache_bytes", "Disk that cached pages take", Gauge::default()),
    }
});
