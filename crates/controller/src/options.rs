//! A controller's settings.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use humantime::parse_duration;
use silt_base::{Context, PostgresVersion, Result};
use silt_catalog::{Catalog, EtcdOptions, EtcdTls};
use silt_postgres::directory::LOADED_DIRECTORIES_MAX;
use silt_wire::security::PublicTlsOptions;

const CATALOG_FILE: &str = "catalog.redb";

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Where to serve the HTTP API
    #[arg(long, env = "SILT_HTTP_LISTEN", default_value = "127.0.0.1:0")]
    pub http_listen: SocketAddr,
    #[command(flatten)]
    pub public_tls: PublicTlsOptions,
    #[command(flatten)]
    pub catalog: CatalogOptions,
    /// etcd's own --quota-backend-bytes, which it tells only from its version 3.6 on
    #[arg(long, env = "SILT_ETCD_QUOTA", default_value = "2GiB", value_parser = silt_base::parse_size)]
    pub etcd_quota: u64,
    /// The major version of Postgres for a new tenant that names none [default: the one that the
    /// cluster began with]
    #[arg(long, env = "SILT_DEFAULT_POSTGRES", value_name = "VERSION")]
    pub default_postgres: Option<PostgresVersion>,
    /// How often the catalog, if it has changed, is copied to object storage
    #[arg(long, env = "SILT_CATALOG_SNAPSHOT_INTERVAL", default_value = "5m", value_parser = parse_duration)]
    pub catalog_snapshot_interval: Duration,
    /// Go on with an old copy of the catalog, because this later edition is lost; see the runbook
    #[arg(long, env = "SILT_LOST_CATALOG_EDITION")]
    pub lost_catalog_edition: Option<u64>,
    /// The host:port to put in branches' URLs [default: those of two gateways]
    #[arg(long, env = "SILT_GATEWAY_ADDRESS")]
    pub gateway_address: Option<String>,
    /// How long a node may be silent before its work goes to others
    #[arg(long, env = "SILT_DOWN_AFTER", default_value = "3s", value_parser = parse_duration)]
    pub down_after: Duration,
    /// How long a node may be silent before its logs are copied elsewhere and its leases end
    #[arg(long, env = "SILT_GONE_AFTER", default_value = "10m", value_parser = parse_duration)]
    pub gone_after: Duration,
    /// The shortest time between two cleanups of one timeline
    #[arg(long, env = "SILT_CLEANUP_PERIOD", default_value = "30s", value_parser = parse_duration)]
    pub cleanup_period: Duration,
    /// An active shard of this size or more is also kept on the disk of a second page server
    #[arg(long, env = "SILT_STANDBY_FROM", default_value = "1GiB", value_parser = silt_base::parse_size)]
    pub standby_from: u64,
    /// The most requests in progress at once, each for tenants' tokens, for operators and for logins
    #[arg(long, env = "SILT_REQUESTS_MAX", default_value_t = 4096)]
    pub requests_max: usize,
    /// The most databases and tablespaces with which a branch is exported. Only an earlier release
    /// can have made more than the default
    #[arg(long, env = "SILT_LOADED_DATABASES_MAX", default_value_t = LOADED_DIRECTORIES_MAX as u32)]
    pub loaded_databases_max: u32,
}

/// Where the catalog is.
#[derive(Clone, Debug, clap::Args)]
pub struct CatalogOptions {
    /// The client URL of every member of etcd [default: a catalog in this node's directory, for one controller]
    #[arg(long, env = "SILT_ETCD", value_delimiter = ',')]
    pub etcd: Vec<String>,
    /// Put before every key in etcd
    #[arg(long, env = "SILT_ETCD_NAMESPACE", default_value = "silt/")]
    pub etcd_namespace: String,
    /// A directory with ca.pem, client.pem and client-key.pem, for mutual TLS with etcd
    #[arg(long, env = "SILT_ETCD_TLS_DIR")]
    pub etcd_tls_dir: Option<PathBuf>,
}

impl CatalogOptions {
    /// `dir` is the controller's, and `machine` the name of the one that it runs on.
    pub async fn open(&self, dir: &Path, machine: Option<&str>) -> Result<Catalog> {
        if self.etcd.is_empty() {
            return Catalog::embedded(&dir.join(CATALOG_FILE));
        }
        Catalog::etcd(EtcdOptions {
            endpoints: nearest_first(&self.etcd, machine),
            namespace: self.etcd_namespace.clone(),
            tls: self.etcd_tls_dir.as_deref().map(read_tls).transpose()?,
        })
        .await
    }
}

/// The first member is used until it fails, and one member should not answer every controller.
fn nearest_first(members: &[String], machine: Option<&str>) -> Vec<String> {
    let mut members = members.to_vec();
    members.sort_by_key(|url| machine.is_none_or(|it| !url.contains(&format!("//{it}:"))));
    members
}

fn read_tls(directory: &Path) -> Result<EtcdTls> {
    let read = |name| {
        let path = directory.join(name);
        std::fs::read(&path).context(format_args!("read {}", path.display()))
    };
    Ok(EtcdTls {
        authority: read("ca.pem")?,
        certificate: read("client.pem")?,
        key: read("client-key.pem")?,
    })
}
