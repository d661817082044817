//! The settings that a compute's Postgres must run with.

use silt_base::PostgresVersion;

/// Only the command line outranks `ALTER SYSTEM`, and no session can change any of these.
const PINNED: [(&str, &str); 12] = [
    // Below this, bulk loads skip the log.
    ("wal_level", "replica"),
    // The flush of the WAL is what waits for the acceptors. No other flush does anything.
    ("fsync", "on"),
    // No page is ever torn.
    ("full_page_writes", "off"),
    ("wal_log_hints", "off"),
    // Every write to a segment must be log.
    ("wal_init_zero", "off"),
    ("wal_recycle", "off"),
    // Recovery from local files would bring back commits that were never saved.
    ("restart_after_crash", "off"),
    ("archive_mode", "off"),
    ("synchronous_standby_names", ""),
    // Every branch of a subscriber would consume the publisher's one slot.
    ("max_logical_replication_workers", "0"),
    // A read-only compute is a standby that has no primary.
    ("hot_standby", "on"),
    ("primary_conninfo", ""),
];

/// The same for settings that came with a later version.
const PINNED_SINCE: [(PostgresVersion, &str, &str); 4] = [
    (PostgresVersion::V16, "debug_io_direct", ""),
    // A running Postgres cannot read its WAL back.
    (PostgresVersion::V17, "summarize_wal", "off"),
    // The library sees only calls to libc, and a wait can be cancelled only in its own backend.
    (PostgresVersion::V18, "io_method", "sync"),
    (PostgresVersion::V18, "file_copy_method", "copy"),
];

pub fn pinned(version: PostgresVersion) -> impl Iterator<Item = (&'static str, &'static str)> {
    let later = PINNED_SINCE.into_iter().filter(move |(since, ..)| *since <= version);
    PINNED.into_iter().chain(later.map(|(_, name, value)| (name, value)))
}

/// The defaults on which answers depend, so that an export has them too.
pub const ANSWER_DEFAULTS: [(&str, &str); 3] = [
    ("timezone", "UTC"),
    ("datestyle", "iso, mdy"),
    ("default_text_search_config", "pg_catalog.english"),
];

pub const PREPARED_TRANSACTIONS: &str = "max_prepared_transactions";
/// Postgres does not start with fewer slots than it has prepared transactions.
pub const PREPARED_TRANSACTIONS_MIN: usize = 100;

/// They size the tables of locks and of predicate locks.
pub const LOCK_TABLES: [&str; 2] = ["max_locks_per_transaction", "max_pred_locks_per_transaction"];

/// Postgres's default for [`origin_slots`].
pub const ORIGINS_MIN: usize = 10;
const ORIGIN_SLOTS: [&str; 2] = ["max_replication_slots", "max_active_replication_origins"];

/// The setting that says of how many replication origins Postgres can track the progress.
pub fn origin_slots(version: PostgresVersion) -> &'static str {
    ORIGIN_SLOTS[usize::from(version >= PostgresVersion::V18)]
}

/// Whether a stored state only needs this setting to be high enough, so that an operator's may be higher.
pub fn is_minimum(name: &str) -> bool {
    LOCK_TABLES.contains(&name) || ORIGIN_SLOTS.contains(&name)
}

/// The `options` of Silt's own sessions. They outrank whatever was set for the role or the database.
pub fn superuser_options(version: PostgresVersion) -> String {
    const ALWAYS: &str = "-c search_path=pg_catalog -c synchronous_commit=on -c jit=off \
        -c default_transaction_read_only=off -c default_transaction_isolation=read\\ committed \
        -c statement_timeout=0 -c lock_timeout=0 -c max_parallel_workers_per_gather=0 -c role=none \
        -c client_min_messages=error -c local_preload_libraries= -c idle_session_timeout=0 \
        -c idle_in_transaction_session_timeout=0";
    // A login trigger would run the tenant's code as a superuser.
    const SINCE_17: &str = " -c transaction_timeout=0 -c event_triggers=off";
    [ALWAYS, if version >= PostgresVersion::V17 { SINCE_17 } else { "" }].concat()
}
