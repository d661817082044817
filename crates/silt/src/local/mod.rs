//! A whole cluster on this machine, each node a process of its own.
//!
//! Nothing supervises the nodes: one that stops stays stopped until it is started.
//!
//! | In `SILT_DIR` | Holds |
//! |---|---|
//! | `cluster.toml` | the nodes, their ports, and the settings that `silt up` was given |
//! | `secrets/` | keys, certificates and the operator's token |
//! | `objects/` | object storage |
//! | `<node>/` | that node's disk |
//! | `logs/`, `run/` | each node's log and pid file, which outlive its disk |

mod plan;
mod ports;
mod process;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::Duration;

use futures::future::try_join_all;
use silt_api::{Client, ClientOptions, NodeState};
use silt_base::{Context, Error, NodeName, Result};
use silt_wire::Role;
use silt_wire::security::ClusterSecrets;
use tokio::task::AbortHandle;

use plan::Plan;
pub use plan::{LocalNode, MASKING_KEY_VARIABLE, Shape};
use ports::Claims;

const PLAN_FILE: &str = "cluster.toml";
const JOIN_PATIENCE: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub struct LocalCluster {
    dir: PathBuf,
    plan: Plan,
    /// Keeps other clusters off the ports of new nodes until those listen.
    _claims: Claims,
    /// The nodes that this process has started, each with the task that waits for its end.
    children: Mutex<Vec<(LocalNode, AbortHandle)>>,
}

impl LocalCluster {
    pub fn exists_in(dir: &Path) -> bool {
        dir.join(PLAN_FILE).exists()
    }

    pub fn open(dir: &Path) -> Result<Self> {
        let cluster = Self::read(dir)?;
        if !cluster.settings().contains_key(MASKING_KEY_VARIABLE) {
            return Ok(cluster);
        }
        let _one_at_a_time = lock_plan(dir)?;
        Self::open_locked(dir)
    }

    /// Also removes a masking key that Silt 0.2 has stored in the plan.
    fn open_locked(dir: &Path) -> Result<Self> {
        let mut cluster = Self::read(dir)?;
        if cluster.plan.settings.remove(MASKING_KEY_VARIABLE).is_some() {
            cluster.store_plan().context(format_args!("remove a masking key from {PLAN_FILE}"))?;
        }
        Ok(cluster)
    }

    fn read(dir: &Path) -> Result<Self> {
        if !Self::exists_in(dir) {
            return Err(Error::not_found(format_args!(
                "there is no cluster in {}: run `silt up`, or set SILT_DIR or SILT_URL",
                dir.display()
            )));
        }
        let file = dir.join(PLAN_FILE);
        let text = fs::read_to_string(&file).context(file.display())?;
        let plan = toml::from_str(&text).map_err(Error::invalid).context(file.display())?;
        Ok(Self {
            dir: dir.to_owned(),
            plan,
            _claims: Claims::default(),
            children: Mutex::default(),
        })
    }

    /// Opens the cluster in `dir`, making it or growing it to `shape` as needed.
    pub fn prepare(dir: &Path, shape: &Shape) -> Result<Self> {
        let is_new = !dir.exists();
        for folder in ["logs", "objects", "run"] {
            crate::private_directory::create(&dir.join(folder))?;
        }
        if is_new {
            // It holds secrets, and by default lies in someone's checkout.
            fs::write(dir.join(".gitignore"), "*\n")?;
        }
        let _one_at_a_time = lock_plan(dir)?;
        let plan =
            if Self::exists_in(dir) { Self::open_locked(dir)?.plan } else { Plan::new(shape) };
        let mut claims = Claims::default();
        let plan = plan.grown_to(shape, &mut claims)?;
        let cluster =
            Self { dir: dir.to_owned(), plan, _claims: claims, children: Mutex::default() };
        if !cluster.secrets_dir().exists() {
            let names = [cluster.plan.address.to_string()];
            ClusterSecrets::generate(&names)?.store(&cluster.secrets_dir())?;
        }
        cluster.store_plan()?;
        Ok(cluster)
    }

    /// Takes a node out of the cluster in `dir`, so that `silt up` does not start it again.
    pub fn remove_node(dir: &Path, name: NodeName) -> Result<()> {
        let _one_at_a_time = lock_plan(dir)?;
        let mut cluster = Self::open_locked(dir)?;
        cluster.plan.nodes.retain(|node| node.name != name);
        cluster.store_plan()
    }

    fn store_plan(&self) -> Result<()> {
        let draft = self.dir.join(PLAN_FILE).with_extension("new");
        // The settings can hold credentials for object storage.
        let file =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        fs::write(&draft, toml::to_string(&self.plan).map_err(Error::internal)?)?;
        file.sync_all()?;
        Ok(fs::rename(draft, self.dir.join(PLAN_FILE))?)
    }

    pub fn nodes(&self) -> &[LocalNode] {
        &self.plan.nodes
    }

    /// The variables that `silt up` was given.
    pub fn settings(&self) -> &BTreeMap<String, String> {
        &self.plan.settings
    }

    pub fn node(&self, name: NodeName) -> Result<&LocalNode> {
        self.nodes().iter().find(|node| node.name == name).ok_or_else(|| {
            Error::not_found(format_args!("there is no local node {name}: see `silt status`"))
        })
    }

    pub fn dir_of(&self, node: &LocalNode) -> PathBuf {
        self.dir.join(node.name.as_str())
    }

    pub fn sockets_of(&self, node: &LocalNode) -> [SocketAddr; 3] {
        [node.port, node.public_port, node.monitor_port].map(|port| self.plan.socket(port))
    }

    pub fn uses_tls(&self) -> bool {
        self.plan.tls
    }

    pub fn secrets_dir(&self) -> PathBuf {
        self.dir.join("secrets")
    }

    /// The controllers' URLs, as `SILT_URL` takes them.
    pub fn url(&self) -> String {
        let urls = self.plan.nodes_of(Role::Controller).map(|node| self.url_of(node.public_port));
        urls.collect::<Vec<_>>().join(",")
    }

    pub fn url_of(&self, port: u16) -> String {
        let scheme = if self.plan.tls { "https" } else { "http" };
        format!("{scheme}://{}", self.plan.socket(port))
    }

    pub fn token_file(&self) -> PathBuf {
        self.secrets_dir().join(ClusterSecrets::OPERATOR_TOKEN_FILE)
    }

    pub fn client_options(&self) -> Result<ClientOptions> {
        if !self.nodes().iter().any(|node| self.process_of(node).is_some()) {
            let dir = self.dir.display();
            return Err(Error::unavailable(format!("the cluster in {dir} is down: run `silt up`")));
        }
        let mut options = ClientOptions::new(&self.url());
        let token = fs::read_to_string(self.token_file()).context(self.token_file().display())?;
        options.token = Some(token);
        options.ca_file = if self.plan.settings.contains_key("SILT_PUBLIC_CERTIFICATE") {
            crate::context::ca_file()
        } else {
            self.plan.tls.then(|| self.secrets_dir().join(ClusterSecrets::AUTHORITY_FILE))
        };
        Ok(options)
    }

    /// Starts those of `nodes` that are not running, and returns once all of them serve.
    pub async fn start(&self, nodes: &[LocalNode]) -> Result<()> {
        try_join_all(nodes.iter().map(|node| self.start_process(node))).await?;
        let mut failure = Error::unavailable("no controller lists them all");
        let joined =
            tokio::time::timeout(JOIN_PATIENCE, self.until_joined(nodes, &mut failure)).await;
        joined.map_err(|_| failure.context("the nodes run, but have not joined"))?
    }

    async fn until_joined(&self, nodes: &[LocalNode], last_failure: &mut Error) -> Result<()> {
        let is_up = |node: &LocalNode| self.process_of(node).is_some();
        let mut client = None;
        loop {
            if let Some(node) = nodes.iter().find(|node| !is_up(node)) {
                return Err(self.failure(node, "stopped while joining"));
            } else if !self.plan.nodes_of(Role::Controller).any(is_up) {
                return Ok(());
            }
            let client = match &client {
                Some(client) => client,
                None => client.insert(Client::new(self.client_options()?)?),
            };
            let listed = match client.retrying_for(Duration::ZERO).nodes().await {
                // The first token has been revoked, say. The nodes serve, and no more can be known.
                Err(error) if !error.is_retryable() => return Ok(()),
                listed => {
                    listed.inspect_err(|error| *last_failure = error.clone()).unwrap_or_default()
                }
            };
            // A node serves before the controller has heard so, and may get no work until then.
            let is_heard = |state| !matches!(state, NodeState::Down | NodeState::Starting);
            let has_joined = |node: &LocalNode| {
                listed.iter().any(|entry| entry.name == node.name && is_heard(entry.state))
            };
            if nodes.iter().all(has_joined) {
                return Ok(());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Stops every node, computes first, so that they can still save their last writes.
    pub async fn stop(&self) -> Result<()> {
        self.until_children_can_be_found().await?;
        let is_front = |node: &&LocalNode| matches!(node.role, Role::Gateway | Role::Compute);
        let (front, storage): (Vec<_>, Vec<_>) = self.nodes().iter().partition(is_front);
        for group in [front, storage] {
            try_join_all(group.into_iter().map(|node| self.stop_process(node, false))).await?;
        }
        Ok(())
    }
}

/// Keeps other commands from changing the plan, until the file is dropped.
fn lock_plan(dir: &Path) -> Result<File> {
    let directory = File::open(dir)?;
    directory.lock()?;
    Ok(directory)
}
