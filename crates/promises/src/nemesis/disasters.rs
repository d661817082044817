//! The faults that need an operator, or outlast every deadline, while clients go on writing.
//!
//! In each, something that is left has every acknowledged commit. So none may be lost.

use std::fs;
use std::time::{Duration, Instant};

use futures::future::join_all;
use rustix::process::Signal;
use silt_base::{Error, Result};
use tokio::time::sleep;

use super::cluster::Cluster;
use super::network::{Barrier, Cut};
use super::node::{Kind, Node};
use super::{etcd, operator};
use crate::record::{Fault, FaultKind, Recorder, Span, now};
use crate::workload::Workload;

/// Long enough for commits on several branches, and for acceptors to catch up with each other.
const STAGE: Duration = Duration::from_secs(6);
/// Well beyond the time after which a silent host counts as gone.
const LONG_CUT: Duration = Duration::from_secs(40);
const PATIENCE: Duration = Duration::from_secs(120);
const POLL_PAUSE: Duration = Duration::from_millis(500);
/// A controller that refuses an old catalog ends with this, and the number.
const EDITION_FLAG: &str = "--lost-catalog-edition ";

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Disaster {
    /// Every acceptor is killed, a client then commits, and its host is killed before they return
    LateCommit,
    /// Each controller is cut from the hosts for long: both ways, one way, and from one host
    LongCuts,
    /// One acceptor's machine restarts, and another's disk is lost before it is back
    RebootBesideLostDisk,
    /// The catalog is lost, and its backup names only disks that have been replaced since
    OldCatalog,
    /// One disk is lost, and a rescue is tried while a second acceptor and a host are only cut off
    HastyRescue,
    /// The power fails and two disks are lost
    PowerCut,
    /// The same, and the survivor stalls during the first rescue
    StalledSurvivor,
}

pub async fn befall(
    cluster: &Cluster,
    disaster: Disaster,
    workload: &mut Workload,
    recorder: &Recorder,
) -> Result<()> {
    if !cluster.is_isolated && matches!(disaster, Disaster::LongCuts | Disaster::HastyRescue) {
        return Err(Error::invalid(format_args!("{disaster:?} needs root and nftables")));
    }
    let start = now();
    let (kind, nodes) = match disaster {
        Disaster::LateCommit => return black_out_a_commit(cluster, workload, recorder).await,
        Disaster::LongCuts => return cut_for_long(cluster, recorder).await,
        Disaster::RebootBesideLostDisk => (FaultKind::LostDisks, reboot(cluster).await?),
        Disaster::OldCatalog => (FaultKind::OldCatalog, lose_the_catalog(cluster).await?),
        Disaster::HastyRescue => (FaultKind::LostDisks, rescue_in_haste(cluster).await?),
        Disaster::PowerCut => (FaultKind::LostDisks, lose_two_disks(cluster, false).await?),
        Disaster::StalledSurvivor => (FaultKind::LostDisks, lose_two_disks(cluster, true).await?),
    };
    let nodes = nodes.iter().map(|node| node.name.clone()).collect();
    recorder.append(&Fault { span: Span::since(start), kind, nodes });
    Ok(())
}

/// Each step waits for the one before, so no load can keep the commit from meeting the blackout.
async fn black_out_a_commit(
    cluster: &Cluster,
    workload: &mut Workload,
    recorder: &Recorder,
) -> Result<()> {
    let commit = workload.ready_a_commit().await?;
    join_all(cluster.of(Kind::Acceptor).map(Node::kill)).await;
    let start = now();
    commit.await;
    let victims = Vec::from_iter(cluster.of(Kind::Acceptor).chain(cluster.of(Kind::Compute)));
    join_all(victims.iter().map(|node| node.kill())).await;
    let nodes = victims.iter().map(|node| node.name.clone()).collect();
    recorder.append(&Fault { span: Span::since(start), kind: FaultKind::Blackout, nodes });
    victims.into_iter().try_for_each(Node::start)
}

async fn cut_for_long(cluster: &Cluster, recorder: &Recorder) -> Result<()> {
    let hosts: Vec<_> = cluster.of(Kind::Compute).collect();
    let (all, one) = (&hosts[..], &hosts[..1]);
    for (cut, hosts) in [(Cut::Everything, all), (Cut::CallsOut, all), (Cut::Everything, one)] {
        for controller in cluster.of(Kind::Controller) {
            // The one that is not restarted leads.
            for other in cluster.of(Kind::Controller).filter(|it| it.name != controller.name) {
                other.kill().await;
                sleep(STAGE).await;
                other.start()?;
            }
            sleep(STAGE).await;
            let barrier = Barrier::raise(controller, hosts, cut).await?;
            let start = now();
            sleep(LONG_CUT).await;
            let (span, nodes) = (Span::since(start), vec![controller.name.clone()]);
            barrier.lift().await?;
            recorder.append(&Fault { span, kind: FaultKind::CutFromHosts, nodes });
            sleep(STAGE).await;
        }
    }
    Ok(())
}

/// [`operator::stand_by`] vouches for the one that restarted.
async fn reboot(cluster: &Cluster) -> Result<Vec<&Node>> {
    let both: Vec<_> = cluster.of(Kind::Acceptor).take(2).collect();
    let (lost, rebooted) = (both[0], both[1]);
    sleep(STAGE).await;
    rebooted.kill().await;
    rebooted.forget_the_boot();
    // So the last commits are on the lost disk, and not on this one.
    sleep(STAGE).await;
    lost.kill().await;
    rebooted.start()?;
    replace_disk(cluster, lost).await?;
    sleep(STAGE).await;
    Ok(both)
}

/// Returns once every timeline has moved to the new one.
async fn replace_disk(cluster: &Cluster, acceptor: &Node) -> Result<()> {
    acceptor.kill().await;
    acceptor.wipe().await?;
    acceptor.start()?;
    sleep(STAGE).await;
    cluster.until_up().await?;
    let is_replaced = async || operator::misses_a_disk(cluster, acceptor).await.map(|it| !it);
    until("a lost disk is replaced", is_replaced).await
}

async fn lose_the_catalog(cluster: &Cluster) -> Result<Vec<&Node>> {
    let controller = cluster.of(Kind::Controller).next().expect("there are two");
    let backup = controller.disk.join("backup");
    etcd::back_up(cluster, &backup).await?;
    for acceptor in cluster.of(Kind::Acceptor) {
        replace_disk(cluster, acceptor).await?;
    }
    sleep(STAGE).await;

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
    let release = format!("catalog release {edition}");
    let release = async || operator::silt(cluster, &release).await.map(|_| true);
    until("the deletions that it held are released", release).await?;
    sleep(STAGE).await;
    Ok(vec![controller])
}

/// The computes of the host that is cut off still have a majority, and go on committing.
async fn rescue_in_haste(cluster: &Cluster) -> Result<Vec<&Node>> {
    let controllers: Vec<_> = cluster.of(Kind::Controller).collect();
    let mut struck: Vec<_> = cluster.of(Kind::Acceptor).take(2).collect();
    sleep(STAGE).await;
    struck.push(host_of_a_first_branch(cluster).await?);
    let mut barriers = Vec::new();
    for node in &struck[1..] {
        barriers.push(Barrier::raise(node, &controllers, Cut::Everything).await?);
    }
    struck[0].kill().await;
    struck[0].wipe().await?;
    struck[0].start()?;
    try_a_rescue(cluster).await;
    for barrier in barriers {
        barrier.lift().await?;
    }
    replace_disk(cluster, struck[0]).await?;
    Ok(struck)
}

async fn host_of_a_first_branch(cluster: &Cluster) -> Result<&Node> {
    let api = cluster.target.api()?.retrying_for(PATIENCE);
    let tenants = api.all_tenants("").await?;
    let tenant = tenants.first().ok_or_else(|| Error::internal("there is no tenant"))?;
    let host = api.compute(&tenant.name, silt_api::FIRST_BRANCH).await?.host;
    let node = cluster.of(Kind::Compute).find(|it| it.name == host.as_str());
    node.ok_or_else(|| Error::internal("a compute runs on an unknown host"))
}

/// At a time when it could lose commits. So it must refuse, or else make sure that it does not.
async fn try_a_rescue(cluster: &Cluster) {
    sleep(STAGE).await;
    if operator::rescue(cluster).await.is_err() {
        eprintln!("a rescue was refused, as it may be");
    }
    sleep(STAGE).await;
}

/// One goes well before the other, so that the last commits have reached a third. The power cut
/// leaves them only there, and before it has noted that they are committed.
async fn lose_two_disks(cluster: &Cluster, has_stall: bool) -> Result<Vec<&Node>> {
    let lost: Vec<_> = cluster.of(Kind::Acceptor).take(2).collect();
    let survivor = cluster.of(Kind::Acceptor).nth(2).expect("there are three");
    lost[0].kill().await;
    sleep(STAGE).await;
    let powered = || cluster.ours().filter(|it| it.kind != Kind::Controller);
    join_all(powered().map(Node::kill)).await;
    for node in &lost {
        node.wipe().await?;
    }
    if has_stall {
        cluster.of(Kind::Acceptor).try_for_each(Node::start)?;
        sleep(STAGE).await;
        survivor.signal(Signal::STOP);
        powered().try_for_each(Node::start)?;
        try_a_rescue(cluster).await;
        survivor.signal(Signal::CONT);
    }
    powered().try_for_each(Node::start)?;
    sleep(STAGE).await;
    cluster.until_up().await?;
    let api = cluster.target.api()?;
    let rescue_all = async || {
        operator::rescue(cluster).await?;
        Ok(api.stranded_timelines("").await?.is_empty())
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
