//! `silt node`.

use std::time::Duration;

use silt_api::{Client, Node, NodeState};
use silt_base::{Error, NodeName, Result};

use crate::context::Context;
use crate::local::LocalCluster;

const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a node of the local cluster, and return once it serves
    Start { name: NodeName },
    /// Stop a node of the local cluster; it stays stopped until started
    Stop {
        name: NodeName,
        /// Kill it, as a crash would
        #[arg(long)]
        kill: bool,
    },
    /// Move all of a node's work to others, and return once it is empty
    Drain {
        name: NodeName,
        /// Return at once; `silt status` shows the node as drained when it is empty
        #[arg(long)]
        no_wait: bool,
    },
    /// Let a drained node take work again
    Resume { name: NodeName },
    /// Say that an acceptor's disk is no old copy, when a peer that it waits for will not return
    ///
    /// After its machine restarts, an acceptor counts only once it has caught up with the other
    /// acceptors of a branch. Vouch for it only if its disk was not restored from a snapshot or a
    /// backup. If it was, commits are lost and pages may be wrong: stop it and use `silt rescue`
    Vouch {
        name: NodeName,
        /// The start whose disk you have checked, as `silt status` names it; a later one refuses
        /// [default: the one that runs now]
        #[arg(long, value_name = "ID")]
        start: Option<String>,
    },
    /// Say that a compute host's machine is off, so that no request waits for its read-only computes to end
    ///
    /// If it is only frozen, an old read-only URL may work just after it thaws
    DeclareOff {
        name: NodeName,
        /// Which run of that host, as that request's error names it
        boot: String,
    },
    /// Forget a node that is switched off and holds nothing
    Remove { name: NodeName },
}

impl Command {
    pub async fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Start { name } => {
                let cluster = context.local()?;
                cluster.start(std::slice::from_ref(cluster.node(name)?)).await?;
                context.output.done(format_args!("{name} is up."))
            }
            Self::Stop { name, kill } => {
                let cluster = context.local()?;
                cluster.stop_process(cluster.node(name)?, kill).await?;
                context.output.done(format_args!("{name} is stopped."))
            }
            Self::Drain { name, no_wait } => drain(context, name, no_wait).await,
            Self::Resume { name } => {
                let node = context.client()?.resume_node(name.as_str()).await?;
                context.output.show(&node, format_args!("{name} is {}.", node.state))
            }
            Self::Vouch { name, start } => {
                let node = context.client()?.vouch_for_node(name.as_str(), start).await?;
                context.output.show(&node, format_args!("{name} counts again, on your word."))
            }
            Self::DeclareOff { name, boot } => {
                context.client()?.declare_off(name.as_str(), &boot).await?;
                context.output.done(format_args!("That run of {name} has ended, on your word."))
            }
            Self::Remove { name } => remove(context, name).await,
        }
    }
}

async fn remove(context: &Context, name: NodeName) -> Result<()> {
    let client = context.client()?;
    let local = (!context.is_remote()).then(|| context.local()).transpose()?;
    let planned = local.as_ref().and_then(|cluster| Some((cluster, cluster.node(name).ok()?)));
    match planned {
        // It may be paused, and then no `silt down` would ever stop it.
        Some((cluster, node)) if cluster.process_of(node).is_some() => {
            return Err(Error::conflict(format_args!("drain {name} and switch it off first")));
        }
        Some(_) => {}
        // The API lets a removal be repeated, and so would pass over a misspelt name.
        None => drop(listed(&client, name).await?),
    }
    client.remove_node(name.as_str()).await?;
    if planned.is_some() {
        LocalCluster::remove_node(&context.local_dir, name)?;
    }
    context.output.done(format_args!("Removed {name}."))
}

async fn drain(context: &Context, name: NodeName, no_wait: bool) -> Result<()> {
    let client = context.client()?;
    let mut node = client.drain_node(name.as_str()).await?;
    if !no_wait && node.state == NodeState::Draining {
        eprintln!("Waiting for {name} to empty. It goes on draining if this is interrupted.");
    }
    while !no_wait && node.state == NodeState::Draining {
        tokio::time::sleep(DRAIN_POLL_INTERVAL).await;
        node = listed(&client, name).await?;
    }
    context.output.show(&node, format_args!("{name} is {}.", node.state))
}

async fn listed(client: &Client, name: NodeName) -> Result<Node> {
    let node = client.nodes().await?.into_iter().find(|node| node.name == name);
    node.ok_or_else(|| Error::not_found(format_args!("there is no node {name}")))
}
