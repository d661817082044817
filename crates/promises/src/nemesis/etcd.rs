//! Replaces a member of etcd, and backs up and restores them all, as its manual has an operator do.

use std::path::Path;
use std::time::Duration;

use silt_base::{Error, Result};
use tokio::time::sleep;

use super::cluster::{Cluster, PEER_PORT, PUBLIC_PORT, join};
use super::node::{Kind, Node};
use super::run;

const ATTEMPTS: u32 = 120;
const PAUSE: Duration = Duration::from_millis(500);

/// The value of `--initial-cluster`.
pub fn peers(nodes: &[Node]) -> String {
    join(nodes, Kind::Etcd, |it| format!("{}=http://{}:{PEER_PORT}", it.name, it.address))
}

/// Saves what the last member has, which has never lost its disk.
pub async fn back_up(cluster: &Cluster, file: &Path) -> Result<()> {
    let address = cluster.of(Kind::Etcd).last().expect("there are three").address;
    let line = format!("--endpoints {address}:{PUBLIC_PORT} snapshot save {}", file.display());
    run("etcdctl", &line).await.map(drop)
}

/// No member may be running.
pub async fn restore(cluster: &Cluster, file: &Path) -> Result<()> {
    for node @ Node { name, address, .. } in cluster.of(Kind::Etcd) {
        node.wipe().await?;
        let line = format!(
            "snapshot restore {} --name {name} --data-dir {} --initial-cluster {} \
             --initial-advertise-peer-urls http://{address}:{PEER_PORT}",
            file.display(),
            node.dir().display(),
            peers(&cluster.nodes)
        );
        run("etcdctl", &line).await?;
    }
    Ok(())
}

/// Gives `node` an empty disk and a new identity. The other members may be struck just now.
pub async fn replace(cluster: &Cluster, node: &Node) -> Result<()> {
    node.kill().await;
    node.wipe().await?;
    let url = |node: &Node| format!("http://{}:{PUBLIC_PORT}", node.address);
    let member = format!("--endpoints {} member", join(&cluster.nodes, Kind::Etcd, url));
    let Node { name, address, .. } = node;
    let peer = format!("http://{address}:{PEER_PORT}");
    let step = async || {
        let list = run("etcdctl", &format!("{member} list")).await?;
        let line = match list.lines().find(|line| line.contains(&peer)) {
            Some(line) if line.contains("unstarted") => return Ok(true),
            Some(line) => format!("remove {}", line.split(',').next().unwrap_or_default()),
            None => format!("add {name} --peer-urls {peer}"),
        };
        run("etcdctl", &format!("{member} {line}")).await.map(|_| false)
    };
    for _ in 0..ATTEMPTS {
        if step().await == Ok(true) {
            return node.start_with(&[("ETCD_INITIAL_CLUSTER_STATE", "existing")]);
        }
        sleep(PAUSE).await;
    }
    Err(Error::unavailable("etcd did not take its new member"))
}
