//! `silt serve ROLE`: runs one node in this process until it is told to stop.

mod config_file;
mod logging;
mod memory;
mod monitor;
mod object_storage;
mod pid_file;
mod priority;
mod stop;
mod variables;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use futures::future::OptionFuture;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use silt_base::{Error, Result};
use silt_wire::{Node, NodeOptions, Role, Secrets};

use crate::interruption::StopRequests;

pub use config_file::with_defaults_from_file;
pub use memory::PAGE_SERVER_FILE_THREADS_MAX;
pub use pid_file::{PidFile, Process};
pub use variables::check_variables;

#[derive(clap::Subcommand)]
pub enum Serve {
    /// Keep timelines' logs
    Acceptor(Settings<silt_acceptor::Options>),
    /// Run a Postgres server for each awake branch
    Compute(Settings<silt_compute::Options>),
    /// Ingest the log, and serve pages as of any position
    #[command(name = "pageserver")]
    PageServer(Settings<silt_pageserver::Options>),
    /// Keep the catalog, place work and serve the HTTP API
    Controller(Settings<silt_controller::Options>),
    /// Give each branch a Postgres URL
    Gateway(Settings<silt_gateway::Options>),
}

#[derive(clap::Args)]
pub struct Settings<RoleOptions: clap::Args> {
    #[command(flatten, next_help_heading = "This role")]
    role: RoleOptions,
    #[command(flatten, next_help_heading = "Every role")]
    node: NodeOptions,
    /// The directory that `silt secrets init` made; only this role's file is needed
    #[arg(long, env = "SILT_SECRETS")]
    secrets: PathBuf,
    /// A TOML file of these options, by their names; flags and variables win over it
    #[arg(long, env = "SILT_CONFIG")]
    config: Option<PathBuf>,
    /// Where to serve /health and /metrics
    #[arg(long, env = "SILT_MONITOR_LISTEN")]
    monitor_listen: Option<SocketAddr>,
    /// The file that is locked while the node runs [default: node.pid in --dir]
    #[arg(long)]
    pid_file: Option<PathBuf>,
    /// How long after SIGTERM the node may serve on, while its work ends or moves to others
    #[arg(long, env = "SILT_DRAIN_TIMEOUT", default_value = "30m")]
    #[arg(value_parser = humantime::parse_duration)]
    drain_timeout: Duration,
    /// What to log, such as `info` or `warn,silt_compute=debug`
    #[arg(long, env = "SILT_LOG", default_value = "info")]
    log: String,
    /// Log one JSON object to a line
    #[arg(long, env = "SILT_LOG_JSON")]
    log_json: bool,
}

impl Serve {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Acceptor(settings) => settings.run(Role::Acceptor, silt_acceptor::run).await,
            Self::Compute(settings) => settings.run(Role::Compute, silt_compute::run).await,
            Self::PageServer(settings) => {
                settings.run(Role::PageServer, silt_pageserver::run).await
            }
            Self::Controller(settings) => {
                settings.run(Role::Controller, silt_controller::run).await
            }
            Self::Gateway(settings) => settings.run(Role::Gateway, silt_gateway::run).await,
        }
    }
}

impl<RoleOptions: clap::Args> Settings<RoleOptions> {
    /// Each role's `run` returns a boxed future. Rust compiles an `async fn` in the crate that awaits
    /// it, so otherwise all roles would be compiled here, after their own crates and at each change.
    async fn run(
        self,
        role: Role,
        run: impl AsyncFnOnce(Node, RoleOptions) -> Result<()>,
    ) -> Result<()> {
        logging::start(&self.log, self.log_json)?;
        priority::raise(role);
        allow_many_open_files()?;
        crate::private_directory::create(&self.node.dir)?;
        let pid_file = PidFile::hold(&self.pid_file.unwrap_or(self.node.dir.join("node.pid")))?;
        let stop_requests = StopRequests::listen()?;
        memory::keep_tight(role);

        let node = Node::start(role, self.node, Secrets::load(&self.secrets, role)?)?;
        tracing::info!(name = %node.name(), address = node.address(), "starting");
        self.monitor_listen.map(|address| monitor::start(&node, address)).transpose()?;
        tokio::spawn(stop::when_asked(node.clone(), stop_requests, self.drain_timeout));
        let writes_objects = matches!(role, Role::Acceptor | Role::PageServer);
        let check = writes_objects.then(|| object_storage::watch(&node)).transpose()?;
        let announce = async {
            node.until_serving().await;
            tracing::info!("serving");
            pid_file.mark_serving()?;
            std::future::pending().await
        };
        tokio::select! {
            stopped = run(node.clone(), self.role) => stopped,
            failed = announce => failed,
            refusal = node.controllers().until_version_is_unsupported() => Err(refusal),
            refusal = node.until_cluster_is_another() => Err(refusal),
            Some(refusal) = OptionFuture::from(check) => Err(refusal),
        }
    }
}

pub fn allow_many_open_files() -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).map_err(Error::internal)
}
