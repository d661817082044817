//! `silt upgrade`.

use std::time::{Duration, Instant};

use silt_api::{Client, Upgrade, UpgradeNode};
use silt_base::{Error, Result};

use crate::context::Context;
use crate::output::{cell, table};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the cluster version, and what each node runs
    Status,
    /// Wait until it is safe to restart the next node
    Wait {
        /// Fail after this long, and say what is in the way
        #[arg(long, default_value = "10m", value_parser = humantime::parse_duration)]
        timeout: Duration,
    },
    /// Raise the cluster version, once every node runs the new release; this cannot be undone
    Finish,
}

impl Command {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.client()?;
        match self {
            Self::Status => {
                let upgrade = client.upgrade().await?;
                context.output.show(&upgrade, describe(&upgrade))
            }
            Self::Wait { timeout } => {
                let upgrade = wait(&client, timeout).await?;
                context.output.show(&upgrade, "It is safe to restart one node.")
            }
            Self::Finish => {
                let upgrade = client.upgrade().await?;
                let newest = newest_versions(&upgrade).max().unwrap_or_default();
                let version = newest.max(upgrade.cluster_version);
                client.finish_upgrade(version).await?;
                context.output.done(format_args!("The cluster is at version {version}."))
            }
        }
    }
}

async fn wait(client: &Client, timeout: Duration) -> Result<Upgrade> {
    let began = Instant::now();
    loop {
        let reason = match client.upgrade().await {
            Ok(upgrade) if upgrade.is_ready => return Ok(upgrade),
            Ok(upgrade) => Error::unavailable(obstacles(&upgrade).join("; ")),
            Err(error) if error.is_retryable() => error,
            Err(error) => return Err(error),
        };
        if began.elapsed() >= timeout {
            return Err(reason.context("restart no node yet"));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn newest_versions(upgrade: &Upgrade) -> impl Iterator<Item = u32> {
    upgrade.nodes.iter().map(|node| node.newest_cluster_version)
}

fn obstacles(upgrade: &Upgrade) -> Vec<String> {
    let line = |node: &UpgradeNode| Some(format!("{}: {}", node.name, node.obstacle.as_ref()?));
    upgrade.nodes.iter().filter_map(line).collect()
}

fn describe(upgrade: &Upgrade) -> String {
    let rows = upgrade.nodes.iter().map(|node| {
        [
            node.name.to_string(),
            cell(node.release.as_ref()),
            node.newest_cluster_version.to_string(),
        ]
    });
    let version = upgrade.cluster_version;
    let mut lines = vec![
        table(["NAME", "RELEASE", "SUPPORTS UP TO"], rows),
        format!("The cluster is at version {version}."),
    ];
    if newest_versions(upgrade).min() > Some(version) {
        lines.push(
            format!("Every node supports the next. Until `silt upgrade finish`, you can go back to a release that supports {version}."),
        );
    }
    lines.push(
        if upgrade.is_ready { "It is safe to restart one node." } else { "Restart no node yet." }
            .into(),
    );
    lines.extend(obstacles(upgrade));
    lines.join("\n")
}
