//! The server settings that a tenant may set for a branch.
//!
//! None of them runs a program, names a file, or changes what the host relies on. A setting that
//! any role can `SET` is allowed too, without being listed: see [`is_for_sessions_only`].

use std::ops::RangeInclusive;

/// Numbers that Postgres reads only when it starts. The ranges bound its processes and its shared
/// memory. `max_connections` and `shared_buffers` have limits of the operator's.
pub const AT_START: &[(&str, RangeInclusive<u64>)] = &[
    ("autovacuum_freeze_max_age", 100_000..=2_000_000_000),
    ("autovacuum_max_workers", 1..=16),
    ("autovacuum_multixact_freeze_max_age", 10_000..=2_000_000_000),
    ("cron.max_running_jobs", 0..=32),
    ("max_locks_per_transaction", 10..=4096),
    ("max_pred_locks_per_transaction", 10..=4096),
    ("max_worker_processes", 0..=64),
    ("pg_stat_statements.max", 100..=100_000),
    ("track_activity_query_size", 100..=32_768),
];

/// Names that Postgres reads only when it starts.
pub const NAMES_AT_START: [&str; 2] = ["cron.database_name", "cron.timezone"];

/// Those that a reload applies. One that ends in `_` or `.` stands for all that begin so.
#[rustfmt::skip]
const RELOADED: &[&str] = &[
    "app.", "auto_explain.", "autovacuum", "autovacuum_analyze_", "autovacuum_naptime",
    "autovacuum_vacuum_", "autovacuum_work_mem", "bgwriter_", "checkpoint_completion_target",
    "compute_query_id", "cron.log_run", "cron.log_statement", "deadlock_timeout", "hnsw.",
    "ivfflat.", "log_autovacuum_min_duration", "log_checkpoints", "log_connections",
    "log_disconnections", "log_duration", "log_lock_waits", "log_min_duration_",
    "log_min_error_statement", "log_parameter_max_length", "log_statement",
    "log_statement_sample_rate", "log_temp_files", "log_transaction_sample_rate",
    "max_pred_locks_per_page", "max_pred_locks_per_relation", "pg_stat_statements.track",
    "pg_stat_statements.track_", "pg_trgm.", "track_activities", "track_functions",
    "track_io_timing", "track_wal_io_timing",
];

/// A session may set these, but as a server's default they would break logins.
#[rustfmt::skip]
const FOR_SESSIONS_ONLY: &[&str] = &[
    "exit_on_error", "local_preload_libraries", "transaction_deferrable", "transaction_isolation",
    "transaction_read_only",
];

pub fn is_reloaded(name: &str) -> bool {
    let matches = |listed: &&str| match listed.ends_with(['_', '.']) {
        true => name.starts_with(listed),
        false => name == *listed,
    };
    RELOADED.iter().any(matches)
}

pub fn is_for_sessions_only(name: &str) -> bool {
    FOR_SESSIONS_ONLY.contains(&name)
}
