//! What an acceptor tells Prometheus.

use std::sync::LazyLock;

use silt_base::metrics::{Counter, Gauge, Histogram, latency_histogram, register};

pub struct Metrics {
    pub sync_seconds: Histogram,
    pub queue_seconds: Histogram,
    pub journal_bytes: Counter,
    pub offloaded_bytes: Counter,
    pub repaired_bytes: Counter,
    pub disks_given_up: Counter,
    pub term_questions: Counter,
    pub term_questions_refused: Counter,
    pub term_questions_limited: Counter,
    pub term_questions_invalid: Counter,
    pub disk_bytes: Gauge,
    pub log_bytes: Gauge,
    pub timelines: Gauge,
}

pub static METRICS: LazyLock<Metrics> = LazyLock::new(|| {
    let histogram = |name, help| register(name, help, latency_histogram());
    let counter = |name, help| register(name, help, Counter::default());
    let gauge = |name, help| register(name, help, Gauge::default());
    Metrics {
        sync_seconds: histogram("acceptor_sync_seconds", "Time to write and sync one batch"),
        queue_seconds: histogram(
            "acceptor_queue_seconds",
            "Time that a request waits for its batch",
        ),
        journal_bytes: counter("acceptor_journal_bytes", "Bytes written to the journal"),
        offloaded_bytes: counter("acceptor_offloaded_bytes", "Log copied to object storage"),
        repaired_bytes: counter("acceptor_repaired_bytes", "Damaged log replaced from peers"),
        disks_given_up: counter("acceptor_disks_given_up", "Damaged or old disks set aside"),
        term_questions: counter("acceptor_term_questions", "Questions answered on the term port"),
        term_questions_refused: counter("acceptor_term_questions_refused", "Those answered no"),
        term_questions_limited: counter(
            "acceptor_term_questions_limited",
            "Questions dropped by a compute's rate limit",
        ),
        term_questions_invalid: counter(
            "acceptor_term_questions_invalid",
            "Datagrams dropped for want of a valid key",
        ),
        disk_bytes: gauge("acceptor_disk_bytes", "Size of the journal's segments in use"),
        log_bytes: gauge("acceptor_log_bytes", "Log held, waiting for page servers to upload it"),
        timelines: gauge("acceptor_timelines", "Timelines in memory"),
    }
});
