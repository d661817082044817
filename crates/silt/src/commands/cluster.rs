//! `silt up`, `silt down` and `silt status`.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use serde::Serialize;
use serde_json::json;
use silt_api::{
    CATALOG_SNAPSHOT_AGE, Client, DELETIONS_HELD, MIGRATIONS_PENDING, TIMELINES_TO_UPLOAD,
};
use silt_base::{Error, NodeName, Result};
use silt_wire::protocol::pages::SHARDS_WITHOUT_ROOM;

use crate::context::Context;
use crate::interruption::StopRequests;
use crate::local::{LocalCluster, LocalNode, Shape};
use crate::output::{cell, table};

const WATCH_INTERVAL: Duration = Duration::from_millis(200);
/// `silt status` is what one runs when a controller is stuck, so it does not wait long for one.
const STATUS_PATIENCE: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
#[command(
    after_help = "SILT_* variables set the nodes' options (see `silt serve ROLE --help`), and \
                        are remembered in cluster.toml."
)]
pub struct Up {
    /// Return once the cluster serves, and leave it running
    #[arg(long, short)]
    detach: bool,
    #[command(flatten)]
    shape: Shape,
}

impl Up {
    pub async fn run(self, context: &Context) -> Result<()> {
        let mut stop_requests = StopRequests::listen()?;
        let cluster = LocalCluster::prepare(&context.local_dir, &self.shape)?;
        let is_down = || cluster.nodes().iter().all(|node| cluster.process_of(node).is_none());
        let was_down = is_down();
        let mut is_announced = false;
        let serve = async {
            cluster.start(cluster.nodes()).await?;
            self.announce(context, &cluster)?;
            is_announced = true;
            while !self.detach && !is_down() {
                tokio::time::sleep(WATCH_INTERVAL).await;
            }
            Ok(())
        };
        let outcome = tokio::select! {
            outcome = serve => Some(outcome),
            _ = stop_requests.next() => None,
        };
        let Some(outcome) = outcome else {
            cluster.stop().await?;
            return if is_announced { Ok(()) } else { Err(Error::unavailable("interrupted")) };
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
    start: Option<String>,
    problem: Option<String>,
    storage_faults: Vec<String>,
    waiting: Option<String>,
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
        let silt_api::Node { name, problem, waiting, protection, zone, address, load, .. } = node;
        Self {
            name,
            role,
            state,
            start: node.start,
            problem,
            storage_faults: node.storage_faults,
            waiting,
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
            (None, _) => "stopped",
            (Some(process), _) if !process.is_serving => "starting",
            (Some(_), Some(listed)) => &listed.state,
            (Some(_), None) => "unknown",
        };
        let state = state.to_owned();
        let storage_faults = listed.iter().flat_map(|it| it.storage_faults.clone()).collect();
        let start = listed.as_ref().and_then(|it| it.start.clone());
        let (problem, waiting, protection, zone, address, load) = listed
            .map(|it| (it.problem, it.waiting, it.protection, it.zone, it.address, it.load))
            .unwrap_or_default();
        Self {
            name: node.name,
            role: node.role.to_string(),
            state,
            start,
            problem,
            storage_faults,
            waiting,
            protection,
            zone,
            address,
            pid: process.map(|process| process.pid.as_raw_pid()),
            dir: Some(cluster.dir_of(node)),
            log: Some(cluster.log_file(node)),
            monitor_url: Some(cluster.url_of(node.monitor_port)),
            load,
        }
    }
}

pub async fn status(context: &Context) -> Result<()> {
    let (url, (nodes, error)) = if context.is_remote() {
        let listed = context.client()?.nodes().await?;
        (None, (listed.into_iter().map(NodeStatus::listed).collect(), None))
    } else {
        let cluster = context.local()?;
        (Some(cluster.url()), local_status(&cluster, context.client()).await)
    };
    let rows = nodes.iter().map(|node: &NodeStatus| {
        let (name, role, state) = (node.name.to_string(), node.role.clone(), node.state.clone());
        [name, role, state, cell(node.zone.as_ref()), cell(node.address.as_ref()), cell(node.pid)]
    });
    let mut text = table(["NAME", "ROLE", "STATE", "ZONE", "ADDRESS", "PID"], rows);
    for NodeStatus { name, problem, waiting, protection, load, .. } in &nodes {
        text.extend(load.get(SHARDS_WITHOUT_ROOM).filter(|count| **count > 0).map(|count| {
            format!("\n{name} has no room on its disk for the whole of some active shards ({count}), so they are slower")
        }));
        text.extend(load.get("catalog_witnesses_silent").filter(|it| **it > 0).map(|_| {
            format!(
                "\n{name} confirms no change, since most acceptors that witness the catalog do not \
                 answer. Start them, or read \"The catalog's witnesses are silent\" in docs/runbook.md."
            )
        }));
        text.extend(protection.iter().map(|it| format!("\n{name} confines computes by {it}")));
        text.extend(problem.iter().map(|problem| format!("\n{name} is unhealthy: {problem}")));
        text.extend(waiting.iter().map(|waiting| format!("\nSome branches wait: {waiting}")));
    }
    for NodeStatus { name, storage_faults, .. } in &nodes {
        text.extend(storage_faults.iter().map(|fault| {
            format!(
                "
{name} says that {fault}"
            )
        }));
    }
    let crowded = nodes.iter().filter_map(|node| node.load.get("timelines_in_too_few_zones")).max();
    text.extend(crowded.filter(|count| **count > 0).map(|count| {
        format!(
            "\nSome branches (at least {count}) have two acceptors in one zone, and would stop \
             without it. They move by themselves while their acceptors and another zone are up."
        )
    }));
    text.extend(unfinished_upgrade(&nodes));
    let running = nodes.iter().filter(|node| node.state == "up");
    let held = running.clone().filter_map(|node| node.load.get(DELETIONS_HELD)).max();
    text.extend(held.map(|edition| {
        format!(
            "\nDeletions are held since an old catalog was accepted, so space is not freed. Once no \
             newer catalog will be put back, run `silt catalog release {edition}`."
        )
    }));
    let age = running.filter_map(|node| node.load.get(CATALOG_SNAPSHOT_AGE)).min();
    text += &match age.map(|seconds| humantime::format_duration(Duration::from_secs(*seconds))) {
        Some(age) => format!("\nThe catalog is backed up as of {age} ago"),
        None => "\nNo controller reports a backup of the catalog".into(),
    };
    text.extend(error.iter().map(|it| format!("\nNo controller says how the nodes are: {it}")));
    let fields = json!({ "url": url, CATALOG_SNAPSHOT_AGE: age, "nodes": nodes, "error": error });
    context.output.show(&fields, text)
}

fn unfinished_upgrade(nodes: &[NodeStatus]) -> Option<String> {
    let figure =
        |name| nodes.iter().filter_map(|node| node.load.get(name)).max().filter(|&&n| n > 0);
    figure(MIGRATIONS_PENDING)?;
    let detail = figure(TIMELINES_TO_UPLOAD).map(|count| {
        format!(": the earlier release's WAL of {count} timelines is not uploaded yet")
    });
    Some(format!("\nThe upgrade is not finished{}", detail.unwrap_or_default()))
}

/// Processes and ports are known without a controller, so its error comes beside them.
async fn local_status(
    cluster: &LocalCluster,
    client: Result<Client>,
) -> (Vec<NodeStatus>, Option<String>) {
    let ask = async { client?.retrying_for(Duration::ZERO).nodes().await };
    let listed = tokio::time::timeout(STATUS_PATIENCE, ask).await;
    let listed = listed.unwrap_or_else(|_| Err(Error::unavailable("no answer in time")));
    let error = listed.as_ref().err().map(Error::to_string);
    let mut listed: BTreeMap<_, _> =
        listed.into_iter().flatten().map(|node| (node.name, NodeStatus::listed(node))).collect();
    let local = |node| NodeStatus::local(cluster, node, listed.remove(&node.name));
    let mut nodes: Vec<_> = cluster.nodes().iter().map(local).collect();
    nodes.extend(listed.into_values());
    (nodes, error)
}
