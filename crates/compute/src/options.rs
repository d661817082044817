//! What an operator can set on a compute host.

use std::path::PathBuf;
use std::time::Duration;

use humantime::parse_duration;
use silt_base::{Error, Result, parse_size};
use silt_postgres::directory::LOADED_DIRECTORIES_MAX;
use silt_wire::transport::lanes::LaneOptions;

use crate::postmaster::SettingList;

const SCRATCH_LIMIT_MIN: u64 = 8 << 20;
/// Their scripts only declare objects, and name none but their own and built-in ones.
const TRUSTED_EXTENSIONS: &str = "autoinc,bloom,insert_username,moddatetime,\
    pg_buffercache,pg_stat_statements,pgrowlocks,vector";

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The most computes that this host runs at once
    #[arg(long, env = "SILT_COMPUTES_MAX", default_value_t = 500)]
    pub computes_max: usize,
    /// How many Postgres servers wait, half started, for a branch; in a burst, up to four times as many
    #[arg(long, env = "SILT_SPARE_COMPUTES", default_value_t = 4)]
    pub spare_computes: usize,
    /// How much of each spare's shared memory is allocated while it waits
    #[arg(long, env = "SILT_SPARE_MEMORY", default_value = "16MiB", value_parser = parse_size)]
    pub spare_memory: u64,
    /// How long a writable compute lives without a session
    #[arg(long, env = "SILT_IDLE_TIMEOUT", default_value = "5m", value_parser = parse_duration)]
    pub idle_timeout: Duration,
    /// How long a read-only compute lives without a session
    #[arg(long, env = "SILT_READ_ONLY_IDLE_TIMEOUT", default_value = "30s")]
    #[arg(value_parser = parse_duration)]
    pub read_only_idle_timeout: Duration,
    /// How long a page read waits for page servers before its query fails
    #[arg(long, env = "SILT_READ_TIMEOUT", default_value = "2m", value_parser = parse_duration)]
    pub read_timeout: Duration,
    /// The most disk for cached pages; never more than half of what is free for them, or about three
    /// times the host's memory. 0 caches none
    #[arg(long, env = "SILT_PAGE_CACHE", default_value = "256GiB", value_parser = parse_size)]
    pub page_cache: u64,
    /// How long a commit waits for a majority of acceptors, or for room on their disks, before it
    /// fails. A deposed compute that is cut off also stops answering within this time
    #[arg(long, env = "SILT_QUORUM_PATIENCE", default_value = "10s", value_parser = parse_duration)]
    pub quorum_patience: Duration,
    /// How long a new connection waits while no majority of acceptors answers at all
    #[arg(long, env = "SILT_CONNECT_PATIENCE", default_value = "3s", value_parser = parse_duration)]
    pub connect_patience: Duration,
    /// Postgres's shared buffers; at most a quarter of the scratch's limit or disk is used
    #[arg(long, env = "SILT_SHARED_BUFFERS", default_value = "128MiB", value_parser = parse_size)]
    pub shared_buffers: u64,
    /// The most local disk that one compute uses for written pages and temporary data, if its share
    /// of the disk is not less
    #[arg(long, env = "SILT_SCRATCH_LIMIT", default_value = "1TiB", value_parser = parse_size)]
    pub scratch_limit: u64,
    /// The most local disk that all computes use; never more than 80% of what is free for them
    #[arg(long, env = "SILT_SCRATCH_DISK", value_parser = parse_size)]
    pub scratch_disk: Option<u64>,
    /// The most that one compute keeps of pages that page servers have too; by default, its fair share
    /// of three quarters of the scratches' disk
    #[arg(long, env = "SILT_SCRATCH_TARGET", value_parser = parse_size)]
    pub scratch_target: Option<u64>,
    /// How long a writer keeps its floor, and so holds back the cleanup of history
    #[arg(long, env = "SILT_FLOOR_AGE", default_value = "2m", value_parser = parse_duration)]
    pub floor_age: Duration,
    /// A writer is slowed to stay half a second ahead of live page servers: by at most this much
    /// WAL, and at least an eighth of it
    #[arg(long, env = "SILT_INGEST_LAG_MAX", default_value = "256MiB", value_parser = parse_size)]
    pub ingest_lag_max: u64,
    /// The most memory for each compute; without control groups, for each process, and twice it for all
    #[arg(long, env = "SILT_COMPUTE_MEMORY", default_value = "8GiB", value_parser = parse_size)]
    pub compute_memory: u64,
    /// The most databases and tablespaces with which a branch starts. Only an earlier release can
    /// have made more than the default
    #[arg(long, env = "SILT_LOADED_DATABASES_MAX", default_value_t = LOADED_DIRECTORIES_MAX as u32)]
    #[arg(value_parser = clap::value_parser!(u32).range(LOADED_DIRECTORIES_MAX as i64..))]
    pub loaded_databases_max: u32,
    /// The most disk for the statistics of sleeping branches, by which autovacuum goes
    #[arg(long, env = "SILT_STATISTICS_DISK", default_value = "4GiB", value_parser = parse_size)]
    pub statistics_disk: u64,
    /// Defaults for every Postgres, written as in postgresql.conf and separated by semicolons. The
    /// host offers only the versions of Postgres that start with them
    #[arg(long = "postgres-setting", env = "SILT_POSTGRES_SETTINGS")]
    pub postgres_settings: Vec<SettingList>,
    /// The extensions that a database's owner may create, besides those that Postgres trusts. List
    /// none that gives ordinary roles files, programs or an untrusted language, or whose script can
    /// run the owner's code, as that of earthdistance can
    #[arg(long, env = "SILT_TRUSTED_EXTENSIONS", value_delimiter = ',')]
    #[arg(default_value = TRUSTED_EXTENSIONS)]
    pub trusted_extensions: Vec<String>,
    /// A directory that every compute may read and write, for Postgres's own test suites
    #[arg(long, env = "SILT_SHARED_DIRECTORY", hide = true)]
    pub shared_directory: Option<PathBuf>,
    #[command(flatten)]
    pub lanes: LaneOptions,
}

impl Options {
    pub(crate) fn check(&self) -> Result<()> {
        let least = SCRATCH_LIMIT_MIN >> 20;
        if self.scratch_limit < SCRATCH_LIMIT_MIN {
            return Err(Error::invalid(format!("--scratch-limit must be at least {least}MiB")));
        }
        if self.scratch_disk.is_some_and(|disk| disk < SCRATCH_LIMIT_MIN) {
            return Err(Error::invalid(format!("--scratch-disk must be at least {least}MiB")));
        }
        Ok(())
    }

    /// The names and values of all `--postgres-setting`, in their order.
    pub(crate) fn given_settings(&self) -> impl Iterator<Item = (&str, &str)> {
        let all = self.postgres_settings.iter().flat_map(|list| &list.0);
        all.map(|(name, value)| (name.as_str(), value.as_str()))
    }

    /// A checkpoint writes all shared buffers at once, and the scratch must have room for them.
    pub(crate) fn effective_shared_buffers(&self) -> u64 {
        let room = self.scratch_limit.min(self.scratch_disk.unwrap_or(u64::MAX));
        self.shared_buffers.min(room / 4)
    }
}
