//! The settings that a compute's Postgres must run with.

use crate::Version;

/// Only the command line outranks `ALTER SYSTEM`, and no session can change any of these.
pub fn pinned(version: Version) -> impl Iterator<Item = (&'static str, &'static str)> {
    PINNED.into_iter().chain(version.pinned_settings.iter().copied())
}

/// In every version.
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

/// Postgres does not start with fewer slots than it has prepared transactions.
pub const PREPARED_TRANSACTIONS_MIN: usize = 100;
