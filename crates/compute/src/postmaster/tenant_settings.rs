//! Which settings a tenant may have, and which of them Postgres reads only at its start.

use std::collections::HashMap;

use silt_base::{Context, Error, PostgresVersion, Result, TenantSettings};
use silt_postgres::Binaries;
use silt_preload_protocol::SESSIONS_MAX;

use super::settings;

/// The gateway, the acceptors and the page servers do this work in Postgres's place.
const RESERVED_GROUPS: [&str; 7] = [
    "Connections and Authentication",
    "File Locations",
    "Replication",
    "Reporting and Logging / Where to Log",
    "Write-Ahead Log / Archive Recovery",
    "Write-Ahead Log / Archiving",
    "Write-Ahead Log / Recovery",
];
const ALLOWED_IN_RESERVED_GROUPS: [&str; 6] = [
    "client_connection_check_interval",
    "max_active_replication_origins",
    "max_connections",
    "max_replication_slots",
    "max_slot_wal_keep_size",
    "track_commit_timestamp",
];
/// The host's own sessions, and those that are logging in or out, need slots too.
const CONNECTIONS_MAX: usize = SESSIONS_MAX - 96;
/// For the timeouts that end a session.
const SESSION_TIMEOUT_MS_MIN: f64 = 100.0;
const ALWAYS_CONVERTED: [&str; 4] = ["UTF8", "UTF-8", "UNICODE", "SQL_ASCII"];

/// The built-in settings of one version of Postgres, without those for its developers.
pub struct KnownSettings {
    version: PostgresVersion,
    by_name: HashMap<String, Description>,
}

struct Description {
    needs_restart: bool,
    group: String,
}

/// A tenant's settings, by when Postgres takes them up. An extension's are in both.
#[derive(Default)]
pub struct SortedSettings {
    pub at_start: TenantSettings,
    pub at_reload: TenantSettings,
}

impl KnownSettings {
    /// Blocks while it runs that Postgres.
    pub fn ask(binaries: &Binaries) -> Result<Self> {
        let answer = binaries.command("postgres").arg("--describe-config").output();
        let answer = answer.context("have Postgres list its settings")?;
        if !answer.status.success() {
            let complaint = String::from_utf8_lossy(&answer.stderr);
            return Err(Error::unavailable(format_args!(
                "Postgres lists no settings: {complaint}"
            )));
        }
        let describe = |line: &str| {
            let mut columns = line.split('\t');
            let name = columns.next()?.to_ascii_lowercase();
            let needs_restart = columns.next()? == "postmaster";
            Some((name, Description { needs_restart, group: columns.next()?.into() }))
        };
        let by_name =
            String::from_utf8_lossy(&answer.stdout).lines().filter_map(describe).collect();
        Ok(Self { version: binaries.version(), by_name })
    }

    pub fn sort(&self, settings: &TenantSettings) -> SortedSettings {
        let unless = |needs_restart| {
            let kind = |name| self.by_name.get(name).map(|it| it.needs_restart);
            let kept = settings.iter().filter(|(name, _)| kind(*name) != Some(needs_restart));
            kept.map(|(name, value)| (name.clone(), value.clone())).collect()
        };
        SortedSettings { at_start: unless(false), at_reload: unless(true) }
    }

    /// Refuses what a trial start would accept, though it would be ignored or would break the branch.
    pub fn check(&self, name: &str, value: &str) -> Result<()> {
        let is_reserved = |it: &Description| {
            RESERVED_GROUPS.iter().any(|group| it.group.starts_with(group))
                && !ALLOWED_IN_RESERVED_GROUPS.contains(&name)
        };
        let known = self.by_name.get(name);
        let why = match name {
            "shared_buffers" => {
                "a branch's size decides it; see `silt branch update --size`".into()
            }
            // Postgres would start without the library, and then refuse every login.
            "session_preload_libraries" | "local_preload_libraries" => {
                "put the library in shared_preload_libraries".into()
            }
            "max_connections" if !value.parse().is_ok_and(|it: usize| it <= CONNECTIONS_MAX) => {
                format!("it must be a whole number of at most {CONNECTIONS_MAX}")
            }
            "transaction_timeout" | "idle_session_timeout" if is_momentary(value) => format!(
                "under {SESSION_TIMEOUT_MS_MIN}ms it would end sessions before their first answer. \
                 A number without a unit is in milliseconds"
            ),
            // Postgres refuses a login if it cannot convert between this and the database's encoding.
            "client_encoding" if !ALWAYS_CONVERTED.contains(&&*value.to_ascii_uppercase()) => {
                "it must fit each database's encoding, so use ALTER DATABASE or ALTER ROLE".into()
            }
            "wal_level" => "Silt chooses it for each branch".into(),
            _ if settings::is_fixed(name, self.version) || known.is_some_and(is_reserved) => {
                "Silt's own work depends on it, or replaces what it configures".into()
            }
            _ if known.is_none() && !name.contains('.') => {
                format!("PostgreSQL {} has no such setting for postgresql.conf", self.version)
            }
            _ => return Ok(()),
        };
        Err(Error::invalid(format_args!("a tenant cannot set {name}: {why}")))
    }
}

/// Whether a timeout is on, but too short for any client. Postgres judges what this cannot read.
fn is_momentary(value: &str) -> bool {
    let number = value.trim().trim_end_matches(char::is_alphabetic);
    let unit_ms = match &value.trim()[number.len()..] {
        "us" => 0.001,
        "" | "ms" => 1.0,
        "s" => 1000.0,
        _ => return false,
    };
    number.trim().parse().is_ok_and(|it: f64| it > 0.0 && it * unit_ms < SESSION_TIMEOUT_MS_MIN)
}
