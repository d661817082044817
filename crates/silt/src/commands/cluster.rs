//! `silt up`, `silt down` and `silt status`.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use serde::Serialize;
use serde_json::json;
use silt_api::Client;
use silt_base::{Error, NodeName, Result};
use silt_wire::Role;
use tokio::time::sleep;

use crate::context::Context;
use crate::interruption::StopRequests;
use crate::local::{LocalCluster, LocalNode, Shape, run_supervisor, supervise};
use crate::output::{cell, table};

const WATCH_INTERVAL: Duration = Duration::from_millis(200);
/// `silt status` is what one runs when a controller is stuck, so it does not wait long for one.
const STATUS_PATIENCE: Duration = Duration::from_secs(3);
const READY_PATIENCE: Duration = Duration::from_secs(60);
/// With a controller, which lists them, these can make a tenant and run its Postgres.
const NODES_NEEDED: [(Role, usize); 4] =
    [(Role::Acceptor, 3), (Role::PageServer, 1), (Role::Compute, 1), (Role::Gateway, 1)];

#[derive(clap::Args)]
#[command(
    after_help = "SILT_* variables set the nodes' options (see `silt serve ROLE --help`), and \
                        are remembered in cluster.toml.\n\
                        A node that dies is restarted, unless `silt node stop` stopped it."
)]
pub struct Up {
    /// Return once the cluster serves, and leave it running
    #[arg(long, short)]
    detach: bool,
    /// Only restart dead nodes; `--detach` leaves such a command behind
    #[arg(long, hide = true)]
    supervise: bool,
    #[command(flatten)]
    shape: Shape,
}

impl Up {
    pub async fn run(self, context: &Context) -> Result<()> {
        if self.supervise {
            return run_supervisor(&context.local_dir).await;
        }
        let mut stop_requests = StopRequests::listen()?;
        let cluster = LocalCluster::prepare(&context.local_dir, &self.shape)?;
        let is_down = || cluster.nodes().iter().all(|node| cluster.process_of(node).is_none());
        let was_down = is_down();
        let serve = async {
            cluster.start(cluster.nodes()).await?;
            if self.detach {
                cluster.start_supervisor().await?;
                return self.announce(context, &cluster);
            }
            self.announce(context, &cluster)?;
            let until_stopped = async {
                while cluster.nodes().iter().any(|node| cluster.should_run(node)) || !is_down() {
                    sleep(WATCH_INTERVAL).await;
                }
            };
            tokio::select! {
                ended = supervise(&context.local_dir) => ended,
                () = until_stopped => Ok(()),
            }
        };
        let outcome = tokio::select! {
            outcome = serve => outcome,
            _ = stop_requests.next() => return cluster.stop().await,
        };
        if outcome.is_err() && was_down {
            cluster.stop().await?;
        }
        outcome
    }

    fn announce(&self, context: &Context, cluster: &LocalCluster) -> Result<()> {
        let (dir, url, token_file) = (&context.local_dir, cluster.url(), cluster.token_file());
        let how_to_stop = if self.detach { "`silt down`" } else { "Ctrl-C" };
        let text = format!(
            "Silt is up in {}. Stop it with {how_to_stop}.\n  API and console  {url}\n  \
             Operator's token {}",
            dir.display(),
            token_file.display()
        );
        context.output.show(&json!({ "dir": dir, "url": url, "token_file": token_file }), text)
    }
}

pub async fn down(context: &Context) -> Result<()> {
    let dir = &context.local_dir;
    if !LocalCluster::exists_in(dir) {
        return context.output.done(format_args!("There is no cluster in {}.", dir.display()));
    }
    context.local()?.stop().await?;
    context.output.done("Silt is down.")
}

/// What a controller says of a node, what this machine knows of it, or both.
#[derive(Serialize)]
struct NodeStatus {
    name: NodeName,
    role: String,
    state: String,
    problem: Option<String>,
    protection: Option<String>,
    zone: Option<String>,
    address: Option<String>,
    pid: Option<i32>,
    dir: Option<PathBuf>,
    log: Option<PathBuf>,
    monitor_url: Option<String>,
    load: BTreeMap<String, u64>,
}

impl NodeStatus {
    fn listed(node: silt_api::Node) -> Self {
        let (role, state) = (node.role.to_string(), node.state.to_string());
        let silt_api::Node { name, problem, protection, zone, address, load, .. } = node;
        Self {
            name,
            role,
            state,
            problem,
            protection,
            zone,
            address: Some(address),
            pid: None,
            dir: None,
            log: None,
            monitor_url: None,
            load,
        }
    }

    fn local(cluster: &LocalCluster, node: &LocalNode, listed: Option<Self>) -> Self {
        let process = cluster.process_of(node);
        let state = match (process, &listed) {
            (None, _) if cluster.should_run(node) => "dead",
            (None, _) => "stopped",
            (Some(process), _) if !process.is_serving => "starting",
            (Some(_), Some(listed)) => &listed.state,
            (Some(_), None) => "up",
        };
        let state = state.to_owned();
        let (problem, protection, zone, address, load) = listed
            .map(|node| (node.problem, node.protection, node.zone, node.address, node.load))
            .unwrap_or_default();
        Self {
            name: node.name,
            role: node.role.to_string(),
            state,
            problem,
            protection,
            zone,
            address,
            pid: process.map(|process| process.pid.as_raw_pid()),
            dir: Some(cluster.dir_of(node)),
            log: Some(cluster.log_file(node)),
            monitor_url: Some(cluster.monitor_url(node)),
            load,
        }
    }
}

#[derive(clap::Args)]
pub struct Status {
    /// Wait until enough nodes are up to make and open a branch, and fail after a minute
    #[arg(long)]
    wait: bool,
}

impl Status {
    pub async fn run(self, context: &Context) -> Result<()> {
        let deadline = Instant::now() + READY_PATIENCE;
        loop {
            let found = find_nodes(context).await;
            let ready = found.and_then(|(url, nodes)| {
                if self.wait { check_ready(&nodes) } else { Ok(()) }.map(|()| (url, nodes))
            });
            match ready {
                Err(_) if self.wait && Instant::now() < deadline => sleep(WATCH_INTERVAL).await,
                ready => return ready.and_then(|(url, nodes)| show_status(context, url, nodes)),
            }
        }
    }
}

/// The local cluster's URL, and the nodes.
async fn find_nodes(context: &Context) -> Result<(Option<String>, Vec<NodeStatus>)> {
    if context.is_remote() {
        let nodes = context.client()?.nodes().await?;
        return Ok((None, nodes.into_iter().map(NodeStatus::listed).collect()));
    }
    let cluster = context.local()?;
    Ok((Some(cluster.url()), local_status(&cluster, context.client().ok()).await))
}

fn check_ready(nodes: &[NodeStatus]) -> Result<()> {
    for (role, needed) in NODES_NEEDED {
        // Only a node that a controller lists has an address.
        let serves = |it: &&NodeStatus| it.role == role.as_str() && it.address.is_some();
        let up = nodes.iter().filter(serves).filter(|node| node.state == "up").count();
        if up < needed {
            return Err(Error::unavailable(format!("{role}: {up} up, and {needed} needed")));
        }
    }
    Ok(())
}

fn show_status(context: &Context, url: Option<String>, nodes: Vec<NodeStatus>) -> Result<()> {
    let rows = nodes.iter().map(|node: &NodeStatus| {
        let (name, role, state) = (node.name.to_string(), node.role.clone(), node.state.clone());
        [name, role, state, cell(node.zone.as_ref()), cell(node.address.as_ref()), cell(node.pid)]
    });
    let mut text = table(["NAME", "ROLE", "STATE", "ZONE", "ADDRESS", "PID"], rows);
    for NodeStatus { name, problem, protection, .. } in &nodes {
        text.extend(protection.iter().map(|it| format!("\n{name} confines computes by {it}")));
        text.extend(problem.iter().map(|problem| format!("\n{name} is unhealthy: {problem}")));
    }
    context.output.show(&json!({ "url": url, "nodes": nodes }), text)
}

async fn local_status(cluster: &LocalCluster, client: Option<Client>) -> Vec<NodeStatus> {
    let ask = async { client?.retrying_for(Duration::ZERO).nodes().await.ok() };
    let listed = tokio::time::timeout(STATUS_PATIENCE, ask).await.ok().flatten();
    let mut listed: BTreeMap<_, _> =
        listed.into_iter().flatten().map(|node| (node.name, NodeStatus::listed(node))).collect();
    let local = |node| NodeStatus::local(cluster, node, listed.remove(&node.name));
    let mut nodes: Vec<_> = cluster.nodes().iter().map(local).collect();
    nodes.extend(listed.into_values());
    nodes
}
