//! What the runbook has an operator do.

use std::convert::Infallible;
use std::time::Duration;

use silt_base::{Error, Result};
use tokio::process::Command;
use tokio::time::sleep;

use super::cluster::Cluster;
use super::node::{Kind, Node};

const POLL_PAUSE: Duration = Duration::from_secs(1);
/// A lost disk that is still missed after this many is not being replaced.
const POLLS_BEFORE_VOUCHING: u32 = 5;

/// Vouches for the acceptors whose disks never go back, once for each restart of their machines, and
/// only while the frail one's lost disk is not being replaced. So a lost disk alone gets no help,
/// and nor does one beside a process that was only killed or paused.
pub async fn stand_by(cluster: &Cluster) -> Result<Infallible> {
    let api = cluster.target.api()?;
    let frail = cluster.of(Kind::Acceptor).next().expect("there are three");
    let mut vouched = Vec::from_iter(cluster.of(Kind::Acceptor).skip(1).map(|node| (node, 0)));
    let mut polls = 0;
    loop {
        sleep(POLL_PAUSE).await;
        match misses_a_disk(cluster, frail).await {
            Ok(true) => polls += 1,
            Ok(false) => polls = 0,
            Err(_) => {}
        }
        if polls == POLLS_BEFORE_VOUCHING {
            polls = 0;
            for (node, covered) in &mut vouched {
                let reboots = *node.reboots.lock();
                // It may be struck just now, and the next turn tries again.
                if reboots > *covered && api.vouch_for_node(&node.name, None).await.is_ok() {
                    *covered = reboots;
                    eprintln!("the operator vouches for {}", node.name);
                }
            }
        }
    }
}

/// Whether some timeline has a member on a disk that `acceptor` no longer runs on.
pub async fn misses_a_disk(cluster: &Cluster, acceptor: &Node) -> Result<bool> {
    let nodes = cluster.target.api()?.nodes().await?;
    let shown = nodes.iter().find(|it| it.name.as_str() == acceptor.name);
    let count = shown.and_then(|it| it.load.get("timelines_on_other_disks"));
    count.map(|&count| count > 0).ok_or_else(|| Error::unavailable("the catalog is silent"))
}

/// Runs the command line with the words of `line`, and returns what it printed.
pub async fn silt(cluster: &Cluster, line: &str) -> Result<String> {
    let (mut command, target) = (Command::new(&cluster.command_line), &cluster.target);
    command.args(line.split(' ')).kill_on_drop(true).env("SILT_URL", &target.url);
    command.env("SILT_TOKEN", target.token()?.trim()).env("SILT_CA_FILE", target.authority());
    let output = command.output().await?;
    match output.status.success() {
        true => Ok(String::from_utf8_lossy(&output.stdout).into_owned()),
        false => Err(Error::unavailable(String::from_utf8_lossy(&output.stderr))),
    }
}

/// Accepts the loss of whatever is listed, and calls no node switched off.
pub async fn rescue(cluster: &Cluster) -> Result<()> {
    silt(cluster, "rescue --accept-loss").await.map(drop)
}
