//! How Postgres is configured.

use std::fmt::Write;

use silt_base::{BranchOptions, ComputeSize, Error, PostgresVersion, Result, TenantSettings};
use silt_postgres::directory::{ANSWER_DEFAULTS, PostmasterConfig, is_minimum};

use super::{Choices, Resources};
use crate::options::Options;

const CONNECTIONS: &str = "max_connections";
const BUFFERS: &str = "shared_buffers";
const LIBRARIES: &str = "shared_preload_libraries";
const STATEMENTS_LIBRARY: &str = "pg_stat_statements";

/// What the host relies on. These go on the command line, which no file can override.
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
    // Only a branch with logical replication can read its WAL back.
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
    // With `max_wal_size`, it stays within what storage keeps for a slot.
    ("max_slot_wal_keep_size", "48GB"),
    ("log_checkpoints", "off"),
    // A query whose client has gone would keep the compute awake.
    ("client_connection_check_interval", "10s"),
    // Each prefetch becomes a read that runs beside the others.
    ("effective_io_concurrency", "32"),
    ("maintenance_io_concurrency", "32"),
    // Like `auto`, but EXPLAIN prints what it does without that library.
    ("compute_query_id", "regress"),
];

/// The settings of one Postgres, from its host's options and what was chosen for its branch.
pub struct Settings<'a> {
    pub resources: Resources,
    host: &'a Options,
    tenants: &'a TenantSettings,
    /// What follows from the branch's options. It outranks all else.
    branchs: Vec<(&'static str, String)>,
}

impl<'a> Settings<'a> {
    pub fn new(host: &'a Options, Choices { options, settings }: &'a Choices) -> Self {
        let resources = Resources::of(options.size, host);
        let mut all = Self { resources, host, tenants: settings, branchs: Vec::new() };
        all.branchs = all.of_branch(*options);
        all
    }

    fn of_branch(&self, options: BranchOptions) -> Vec<(&'static str, String)> {
        let mut settings = Vec::new();
        if options.size != ComputeSize::Small {
            let connections = self.resources.connections.max(self.connections().unwrap_or(0));
            settings.push((CONNECTIONS, connections.to_string()));
            settings.push((BUFFERS, kilobytes(self.resources.buffer_bytes)));
        }
        if options.is_logical {
            settings.push(("wal_level", "logical".into()));
            settings.push(("max_wal_senders", silt_postgres::SLOTS_MAX.to_string()));
        }
        settings
    }

    /// The host's, and then the tenant's, which outrank them.
    fn given(&self) -> impl Iterator<Item = (&'a str, &'a str)> + use<'a> {
        self.host.given_settings().chain(pairs(self.tenants))
    }

    /// The value that Postgres gets, unless that is left to a default or to the stored state.
    pub fn get(&self, name: &str) -> Option<&str> {
        let branchs = self.branchs.iter().map(|(name, value)| (*name, &**value));
        let given = self.given().map(|(name, value)| (name as &str, value as &str));
        let all = given.chain(PINNED.iter().copied()).chain(branchs);
        all.filter(|it| it.0 == name).last().map(|it| it.1)
    }

    /// `None` if that is left to Postgres.
    pub fn connections(&self) -> Option<u64> {
        self.get(CONNECTIONS)?.parse().ok()
    }

    /// Postgres's command line.
    pub fn arguments(&self, postmaster_config: &PostmasterConfig) -> Vec<String> {
        let from_storage = postmaster_config.settings.iter().map(|&(name, ref needed)| {
            let given = self.get(name).filter(|_| is_minimum(name));
            let size = |value: &&str| value.parse::<u64>().ok();
            (name, given.into_iter().chain([&**needed]).max_by_key(size).unwrap_or(needed))
        });
        let branchs = self.branchs.iter().map(|(name, value)| (*name, &**value));
        let all = PINNED.iter().copied().chain(from_storage).chain(branchs);
        all.map(|(name, value)| format!("--{name}={value}")).collect()
    }

    /// The text of `postgresql.conf`.
    pub fn configuration(&self) -> String {
        let buffers = kilobytes(self.resources.buffer_bytes);
        let (temporary, libraries) = (kilobytes(self.host.scratch_limit / 2), self.libraries());
        let sizes = [(BUFFERS, &*buffers), ("temp_file_limit", &*temporary)];
        let defaults = DEFAULTS.iter().copied().chain(ANSWER_DEFAULTS).chain(sizes);
        file_text(defaults) + &file_text(self.given()) + &file_text([(LIBRARIES, &*libraries)])
    }

    /// A host's and a tenant's libraries come on top of the one that tenants are promised. Only a
    /// host's empty list leaves that out, for a Postgres that lacks it.
    fn libraries(&self) -> String {
        let hosts = self.host.given_settings().filter(|it| it.0 == LIBRARIES).last().map(|it| it.1);
        let tenants = self.tenants.get(LIBRARIES).map(String::as_str);
        let promised = (hosts != Some("")).then_some(STATEMENTS_LIBRARY);
        // Postgres loads a library once, however often it is named.
        let lists = [hosts, tenants, promised].into_iter().flatten().filter(|it| !it.is_empty());
        Vec::from_iter(lists).join(",")
    }
}

fn kilobytes(bytes: u64) -> String {
    format!("{}kB", (bytes >> 10).min(i32::MAX as u64))
}

pub fn pairs(settings: &TenantSettings) -> impl Iterator<Item = (&str, &str)> {
    settings.iter().map(|(name, value)| (name.as_str(), value.as_str()))
}

/// The lines of a configuration file.
pub fn file_text<'a>(settings: impl IntoIterator<Item = (&'a str, &'a str)>) -> String {
    let mut text = String::new();
    for (name, value) in settings {
        let value = value.replace('\\', r"\\").replace('\'', "''").replace('\n', r"\n");
        let _ = writeln!(text, "{name} = '{value}'");
    }
    text
}

/// Whether every compute has this setting on its command line, or must keep its default.
pub fn is_fixed(name: &str, version: PostgresVersion) -> bool {
    let from_storage = PostmasterConfig::of_new_tenant(version).settings;
    // The host reads what Postgres prints, and the library maps Postgres's shared memory.
    ["lc_messages", "huge_pages"].contains(&name)
        || PINNED
            .iter()
            .map(|it| it.0)
            .chain(from_storage.iter().map(|it| it.0))
            .any(|it| it == name)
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
