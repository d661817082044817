//! The host's metrics, summed over its computes.

use std::sync::LazyLock;

use silt_base::metrics::{Counter, Histogram, latency_histogram, register};

pub struct Metrics {
    pub start_seconds: Histogram,
    pub early_starts: Counter,
    pub early_starts_abandoned: Counter,
    pub discarded: Counter,
    pub quorum_losses: Counter,
    pub port_rounds: Counter,
    pub writer_rounds: Counter,
    pub commit_seconds: Histogram,
    pub log_bytes: Counter,
    pub slowed_writes: Counter,
    pub held_appends: Counter,
    pub read_seconds: Histogram,
    pub miss_seconds: Histogram,
    pub distant_misses: Counter,
    pub miss_object_requests: Counter,
    pub mailbox_pages: Counter,
    pub pages_fetched: Counter,
    pub pages_refetched: Counter,
    pub pages_dropped: Counter,
    pub pages_read_back: Counter,
}

pub static METRICS: LazyLock<Metrics> = LazyLock::new(|| {
    let counter = |name, help| register(name, help, Counter::default());
    let latency = |name, help| register(name, help, latency_histogram());
    Metrics {
        start_seconds: latency("compute_start_seconds", "From a start to accepting connections"),
        early_starts: counter("compute_early_starts", "Starts begun beside their fork's commit"),
        early_starts_abandoned: counter(
            "compute_early_starts_abandoned",
            "Those that got no lease",
        ),
        discarded: counter("computes_discarded", "Computes thrown away after a failure"),
        quorum_losses: counter("compute_quorum_losses", "Computes that lost their majority"),
        port_rounds: counter("compute_port_rounds", "Rounds for replies that term ports confirmed"),
        writer_rounds: counter("compute_writer_rounds", "Rounds for replies that went over TCP"),
        commit_seconds: latency("compute_commit_seconds", "Waits for a majority of acceptors"),
        log_bytes: counter("compute_log_bytes", "Log handed to acceptors"),
        slowed_writes: counter("compute_slowed_writes", "Pauses of backends that outran ingest"),
        held_appends: counter(
            "compute_held_appends",
            "Delays of all of a compute's WAL for ingest",
        ),
        read_seconds: latency("compute_read_seconds", "Waits for page servers"),
        miss_seconds: latency("compute_miss_seconds", "Postgres's waits for pages not on its host"),
        distant_misses: counter("compute_distant_misses", "Misses that may cross the network"),
        miss_object_requests: counter("compute_miss_object_requests", "Waits for S3 behind misses"),
        mailbox_pages: counter("compute_mailbox_pages", "Cached pages given through mailboxes"),
        pages_fetched: counter("compute_pages_fetched", "Pages read from page servers"),
        pages_refetched: counter("compute_pages_refetched", "Pages read again after eviction"),
        pages_dropped: counter("compute_pages_dropped", "Pages evicted from a scratch"),
        pages_read_back: counter("compute_pages_read_back", "Pages read in order to evict them"),
    }
});
