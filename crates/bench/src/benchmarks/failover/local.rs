//! Strikes the nodes of a cluster on this machine, with signals.
//!
//! The job's time is divided evenly among the faults. The first third of each share is calm, the
//! node is out for the second, and it is back for the third.

use std::time::{Duration, Instant};

use silt_api::NodeRole;
use silt_base::{Error, Result};
use tokio::time::sleep;

use super::fault::Fault;
use crate::harness::{Cluster, LocalNode, progress};

const PARTS_OF_A_SHARE: u32 = 3;
/// A slow node is stopped for the first of these, and runs for the second, in turn.
const STUTTER: [Duration; 2] = [Duration::from_millis(80), Duration::from_millis(20)];
/// Each with how many nodes it takes to spare one, and whether the benchmark insists on that.
const ROLES: [(NodeRole, usize, bool); 5] = [
    (NodeRole::Acceptor, 3, true),
    (NodeRole::Pageserver, 2, true),
    (NodeRole::Compute, 2, false),
    (NodeRole::Gateway, 2, false),
    (NodeRole::Controller, 2, false),
];

#[derive(Clone, Copy)]
enum Blow {
    Killed,
    Frozen,
    Slow,
}

pub struct Victim<'a> {
    role: NodeRole,
    node: &'a LocalNode,
    blow: Blow,
}

pub fn victims(cluster: &Cluster) -> Result<Vec<Victim<'_>>> {
    let mut victims = Vec::new();
    for (role, count_min, is_needed) in ROLES {
        let nodes = cluster.local_nodes(role);
        if nodes.len() >= count_min {
            for blow in [Blow::Killed, Blow::Frozen, Blow::Slow] {
                victims.extend(nodes.iter().map(|&node| Victim { role, node, blow }));
            }
        } else if is_needed {
            let needed = format!("a local cluster with at least {count_min} {role} nodes");
            return Err(Error::invalid(format_args!("this needs --timetable, or {needed}")));
        }
    }
    Ok(victims)
}

pub async fn strike_each(victims: &[Victim<'_>], length: Duration) -> Result<Vec<Fault>> {
    let part = length / (PARTS_OF_A_SHARE * victims.len() as u32);
    let mut faults = Vec::new();
    for victim in victims {
        sleep(part).await;
        faults.push(victim.strike(part).await?);
        sleep(part).await;
    }
    Ok(faults)
}

impl Victim<'_> {
    async fn strike(&self, length: Duration) -> Result<Fault> {
        let Self { role, node, blow } = *self;
        let state = match blow {
            Blow::Killed => "killed",
            Blow::Frozen => "frozen",
            Blow::Slow => "slow",
        };
        progress(format_args!("{} is {state}", node.name));
        let began = Instant::now();
        match blow {
            Blow::Killed => {
                node.kill().await?;
                sleep(length).await;
                node.start().await?;
            }
            Blow::Frozen => hold(node, length).await?,
            Blow::Slow => {
                while began.elapsed() < length {
                    hold(node, STUTTER[0]).await?;
                    sleep(STUTTER[1]).await;
                }
            }
        }
        let (name, nodes) = (format!("{role} {state}"), vec![(node.name, role)]);
        Ok(Fault { name, began, ended: Instant::now(), nodes, machines: Vec::new() })
    }
}

async fn hold(node: &LocalNode, length: Duration) -> Result<()> {
    let _frozen = node.freeze()?;
    sleep(length).await;
    Ok(())
}
