//! A controller's settings.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use humantime::parse_duration;
use silt_base::{Context, MajorVersion, Result, parse_size};
use silt_catalog::{Catalog, EtcdOptions, EtcdTls};
use silt_wire::NodeOptions;

use crate::tokens::ChosenToken;

const CATALOG_FILE: &str = "catalog.redb";

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Where to serve the HTTP API
    #[arg(long, env = "SILT_HTTP_LISTEN", default_value = "127.0.0.1:0")]
    pub http_listen: SocketAddr,
    #[command(flatten)]
    pub catalog: CatalogOptions,
    /// Go on with an old copy of the catalog, because this later edition is lost; see the runbook
    #[arg(long, env = "SILT_LOST_CATALOG_EDITION")]
    pub lost_catalog_edition: Option<u64>,
    /// The host:port to put in branches' URLs [default: those of two gateways]
    #[arg(long, env = "SILT_GATEWAY_ADDRESS")]
    pub gateway_address: Option<String>,
    /// The version of Postgres for a new tenant that names none [default: the newest that the cluster has]
    #[arg(long, env = "SILT_DEFAULT_POSTGRES", value_name = "VERSION")]
    pub default_postgres: Option<MajorVersion>,
    /// A text of your choice, of 16 characters or more, that works as the operator's first token does
    #[arg(long, env = "SILT_OPERATOR_TOKEN", hide_env_values = true)]
    pub operator_token: Option<ChosenToken>,
    /// How long a node may be silent before its work goes to others
    #[arg(long, env = "SILT_DOWN_AFTER", default_value = "3s", value_parser = parse_duration)]
    pub down_after: Duration,
    /// How long a node may be silent before its logs are copied elsewhere and its leases end
    #[arg(long, env = "SILT_GONE_AFTER", default_value = "10m", value_parser = parse_duration)]
    pub gone_after: Duration,
    /// The shortest time between two cleanups of one timeline
    #[arg(long, env = "SILT_CLEANUP_PERIOD", default_value = "30s", value_parser = parse_duration)]
    pub cleanup_period: Duration,
    /// Split a tenant that stores more than this for each shard, while there are page servers to spare
    #[arg(long, env = "SILT_SHARD_SIZE", default_value = "64GiB", value_parser = parse_size)]
    pub shard_size: u64,
    /// How often every stored object is read, checked and, if need be, repaired
    #[arg(long, env = "SILT_SCRUB_PERIOD", default_value = "7d", value_parser = parse_duration)]
    pub scrub_period: Duration,
    /// The most requests in progress at once, each for tenants' tokens, for operators and for logins
    #[arg(long, env = "SILT_REQUESTS_MAX", default_value_t = 4096)]
    pub requests_max: usize,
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

impl Options {
    pub(crate) async fn open_catalog(&self, node: &NodeOptions) -> Result<Catalog> {
        self.catalog.open(&node.dir, node.advertise.as_deref()).await
    }
}

impl CatalogOptions {
    /// Opens the catalog of a controller that has the directory `dir`, and runs on `machine`.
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
