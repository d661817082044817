//! How Postgres is configured.

use std::fmt::Write;

use silt_base::{Error, Result};
use silt_postgres::directory::{ANSWER_DEFAULTS, PostmasterConfig, is_minimum};

use crate::options::Options;

const LIBRARIES: &str = "shared_preload_libraries";
const STATEMENTS_LIBRARY: &str = "pg_stat_statements";

/// What the host relies on. These go on the command line, which `ALTER SYSTEM` cannot override.
const PINNED: &[(&str, &str)] = &[
    ("listen_addresses", ""),
    ("port", "5432"),
    // The sandbox's `bind` does nothing, and for an abstract name Postgres expects no file.
    ("unix_socket_directories", "@silt"),
    ("shared_memory_type", "mmap"),
    ("dynamic_shared_memory_type", "mmap"),
    ("logging_collector", "off"),
    ("log_destination", "stderr"),
    ("log_line_prefix", super::output::LINE_PREFIX),
    // The library takes this call, and no other, for the flush that waits for the acceptors.
    ("wal_sync_method", "fdatasync"),
    // Segments hold nothing for a standby to read.
    ("max_wal_senders", "0"),
    // The host must get in when a tenant has taken every other connection.
    ("superuser_reserved_connections", "3"),
];

/// What a role or a session may still change, besides [`ANSWER_DEFAULTS`].
const DEFAULTS: &[(&str, &str)] = &[
    ("log_timezone", "UTC"),
    ("lc_messages", "C"),
    // Checkpoints only bound what Postgres keeps locally: storage needs none.
    ("checkpoint_timeout", "10min"),
    ("max_wal_size", "16GB"),
    ("log_checkpoints", "off"),
    // A query whose client has gone would keep the compute awake.
    ("client_connection_check_interval", "10s"),
    // Each prefetch becomes a read that runs beside the others.
    ("effective_io_concurrency", "32"),
    ("maintenance_io_concurrency", "32"),
    // Like `auto`, but EXPLAIN prints what it does without that library.
    ("compute_query_id", "regress"),
];

/// Postgres's command line.
pub fn arguments(postmaster_config: &PostmasterConfig, options: &Options) -> Vec<String> {
    let from_storage = postmaster_config.settings.iter().map(|&(name, ref needed)| {
        let given = options.given_settings().filter(|it| is_minimum(name) && it.0 == name);
        let size = |value: &&str| value.parse::<u64>().ok();
        (name, given.fold(needed.as_str(), |most, it| std::cmp::max_by_key(most, it.1, size)))
    });
    PINNED
        .iter()
        .copied()
        .chain(from_storage)
        .map(|(name, value)| format!("--{name}={value}"))
        .collect()
}

/// Refuses an operator's setting that the command line would silently override.
pub fn check_given(postmaster_config: &PostmasterConfig, options: &Options) -> Result<()> {
    let from_storage = postmaster_config.settings.iter().map(|(name, value)| (*name, &**value));
    for (name, fixed) in PINNED.iter().copied().chain(from_storage) {
        if !is_minimum(name) && options.given_settings().any(|it| it.0 == name && it.1 != fixed) {
            return Err(Error::invalid(format_args!(
                "Silt needs {name} to be '{fixed}'; take it out of --postgres-setting"
            )));
        }
    }
    Ok(())
}

/// The text of `postgresql.conf`.
pub fn configuration(options: &Options) -> String {
    let buffers = format!("{}kB", options.effective_shared_buffers() >> 10);
    let temporary = format!("{}kB", ((options.scratch_limit / 2) >> 10).min(i32::MAX as u64));
    let sizes = [("shared_buffers", buffers.as_str()), ("temp_file_limit", temporary.as_str())];
    let libraries = libraries(options);
    let defaults = DEFAULTS.iter().copied().chain(ANSWER_DEFAULTS).chain(sizes);
    let mut text = String::new();
    for (name, value) in defaults.chain(options.given_settings()).chain([(LIBRARIES, &*libraries)])
    {
        let value = value.replace('\\', r"\\").replace('\'', "''").replace('\n', r"\n");
        let _ = writeln!(text, "{name} = '{value}'");
    }
    text
}

/// An operator's libraries come on top of the one that tenants are promised. Only an empty list
/// leaves that out, for a Postgres that lacks it.
fn libraries(options: &Options) -> String {
    match options.given_settings().filter(|it| it.0 == LIBRARIES).last() {
        None => STATEMENTS_LIBRARY.into(),
        Some((_, "")) => String::new(),
        // Postgres loads a library once, however often it is named.
        Some((_, given)) => format!("{given},{STATEMENTS_LIBRARY}"),
    }
}
