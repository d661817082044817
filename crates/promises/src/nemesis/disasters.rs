//! The two losses that need an operator, who follows the runbook while clients go on writing.
//!
//! In both, something that is left has every acknowledged commit. So none may be lost.

use std::fs;
use std::time::{Duration, Instant};

use futures::future::join_all;
use silt_base::{Error, Result};
use tokio::time::sleep;

use super::cluster::Cluster;
use super::etcd;
use super::node::{Kind, Node};
use crate::record::{Fault, FaultKind, Span, now};

pub const DISASTERS: [FaultKind; 2] = [FaultKind::OldCatalog, FaultKind::LostDisks];
/// Long enough for commits on several branches, and for acceptors to catch up with each other.
const STAGE: Duration = Duration::from_secs(6);
const PATIENCE: Duration = Duration::from_secs(120);
const POLL_PAUSE: Duration = Duration::from_millis(500);
/// A controller that refuses an old catalog ends with this, and the number.
const EDITION_FLAG: &str = "--lost-catalog-edition ";

pub async fn befall(cluster: &Cluster, kind: FaultKind) -> Result<Fault> {
    let start = now();
    let nodes = match kind {
        FaultKind::OldCatalog => lose_the_catalog(cluster).await?,
        _ => lose_two_disks(cluster).await?,
    };
    let nodes = nodes.iter().map(|node| node.name.clone()).collect();
    Ok(Fault { span: Span::since(start), kind, nodes })
}

/// After the backup an acceptor gets a new disk, so the old catalog names the wrong members.
async fn lose_the_catalog(cluster: &Cluster) -> Result<Vec<&Node>> {
    let [controller, acceptor] = [Kind::Controller, Kind::Acceptor]
        .map(|kind| cluster.of(kind).next().expect("there is one of each kind"));
    let backup = controller.disk.join("backup");
    etcd::back_up(cluster, &backup).await?;
    acceptor.kill().await;
    acceptor.wipe().await?;
    acceptor.start()?;
    sleep(2 * STAGE).await;

    join_all(cluster.ours().chain(cluster.of(Kind::Etcd)).map(Node::kill)).await;
    etcd::restore(cluster, &backup).await?;
    cluster.of(Kind::Etcd).chain([controller]).try_for_each(Node::start)?;
    until("a controller refuses the old catalog", async || Ok(controller.pid().is_none())).await?;
    let log = String::from_utf8_lossy(&fs::read(&controller.log)?).into_owned();
    let edition =
        log.rsplit_once(EDITION_FLAG).and_then(|(_, rest)| rest.split_whitespace().next());
    let edition = edition.ok_or_else(|| Error::internal("the controller named no edition"))?;
    controller.start_with(&[("SILT_LOST_CATALOG_EDITION", edition)])?;
    let api = cluster.target.api()?;
    until("it accepts the old catalog", async || api.nodes().await.map(|_| true)).await?;
    cluster.ours().try_for_each(Node::start)?;
    cluster.until_up().await?;
    sleep(STAGE).await;
    Ok(vec![controller])
}

/// One goes well before the other, so that the last commits have reached a third.
async fn lose_two_disks(cluster: &Cluster) -> Result<Vec<&Node>> {
    let lost: Vec<_> = cluster.of(Kind::Acceptor).take(2).collect();
    lost[0].kill().await;
    sleep(STAGE).await;
    lost[1].kill().await;
    for node in &lost {
        node.wipe().await?;
        node.start()?;
    }
    let (api, mut rescues) = (cluster.target.api()?, 0);
    let rescue_all = async || {
        let stranded = api.stranded_timelines("").await?;
        rescues += stranded.len();
        let outcomes = join_all(stranded.iter().map(|listed| api.rescue(listed))).await;
        outcomes.into_iter().collect::<Result<Vec<_>>>()?;
        Ok(stranded.is_empty() && rescues > 0)
    };
    until("every timeline is rescued", rescue_all).await?;
    sleep(STAGE).await;
    Ok(lost)
}

async fn until(what: &str, mut holds: impl AsyncFnMut() -> Result<bool>) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match holds().await {
            Ok(true) => return Ok(()),
            outcome if Instant::now() > deadline => {
                return Err(Error::unavailable(format_args!("waited until {what}: {outcome:?}")));
            }
            _ => sleep(POLL_PAUSE).await,
        }
    }
}
