//! Follows `docs/upgrading.md`: upgrades a cluster under load, goes back, and upgrades it for good.

use std::path::Path;
use std::time::Duration;

use futures::TryFutureExt;
use futures::future::try_join_all;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::process::Signal;
use silt_base::{Error, Result};
use tokio::time::timeout;

use super::cluster::Cluster;
use super::node::{Kind, Node, STOP_PATIENCE};
use super::{operator, rage};
use crate::record::{Fault, FaultKind, Recorder, Span, now};
use crate::workload::Workload;

/// No run lives on these, so a kill of one excuses nothing, and is recorded as a plain restart.
const REDUNDANT: [Kind; 3] = [Kind::Controller, Kind::Acceptor, Kind::Pageserver];

/// Faults come with one machine upgraded, with all, with one gone back, and after the finish.
const SPELLS_OF_FAULTS: u32 = 4;
const RESTART_PATIENCE: &str = "1m";
/// A lost disk has to be replaced as well.
const REPAIR_PATIENCE: &str = "3m";

/// The two programs of an upgrade, and the faults that come between its steps.
pub struct Upgrade<'a> {
    pub older: &'a Path,
    pub newer: &'a Path,
    /// All kinds, if it is empty.
    pub faults: &'a [FaultKind],
    /// Of all spells together. With zero there are none.
    pub length_of_faults: Duration,
    pub seed: u64,
}

struct Upgrader<'a> {
    cluster: &'a Cluster,
    plan: &'a Upgrade<'a>,
    recorder: &'a Recorder,
}

/// The cluster must be running the older program.
pub async fn upgrade(
    cluster: &Cluster,
    plan: &Upgrade<'_>,
    workload: &mut Workload,
    recorder: &Recorder,
) -> Result<()> {
    let &Upgrade { older, newer, seed, .. } = plan;
    let upgrader = Upgrader { cluster, plan, recorder };
    let mut random = ChaCha8Rng::seed_from_u64(!seed);
    let mut is_killed_by_chance = |node: &Node| REDUNDANT.contains(&node.kind) && random.random();
    let one_by_one = Vec::from_iter(cluster.ours().map(|node| vec![node]));
    // As on machines that each run every role.
    let machine = |number| {
        Vec::from_iter(cluster.ours().filter(|node| node.name.ends_with(&format!("-{number}"))))
    };
    let machines = Vec::from_iter((1..).map(machine).take_while(|nodes| !nodes.is_empty()));

    workload.resume_waking();
    let (all_but_one, last) = one_by_one.split_at(one_by_one.len() - 1);
    upgrader.roll(all_but_one, newer, |_| false).await?;
    let early = operator::silt(cluster, "upgrade finish").await;
    expect(early.is_err_and(|it| it.to_string().contains("first upgrade")), "it finished early")?;
    upgrader.roll(last, newer, |_| false).await?;
    upgrader.roll(&machines, older, |node| REDUNDANT.contains(&node.kind)).await?;

    let has_faults = !plan.length_of_faults.is_zero();
    if has_faults {
        // The first machine has the nodes that lose their disks. They meet peers of the other
        // release both ways round, and the older program then opens what the faults have left.
        let (first, others) = machines.split_at(1);
        for (spell, (machines, program)) in
            (0..).zip([(first, newer), (others, newer), (first, older)])
        {
            upgrader.roll(machines, program, &mut is_killed_by_chance).await?;
            upgrader.strike(spell, workload).await?;
        }
        upgrader.roll(others, older, &mut is_killed_by_chance).await?;
    }

    upgrader.roll(&machines, newer, &mut is_killed_by_chance).await?;
    eprint!("{}", operator::silt(cluster, "upgrade finish").await?);
    upgrader.try_to_go_back(&machines[0]).await?;
    if has_faults {
        upgrader.strike(SPELLS_OF_FAULTS - 1, workload).await?;
    }
    Ok(())
}

impl Upgrader<'_> {
    /// Causes one spell of faults. Once `silt upgrade wait` has returned, no run may fail again.
    async fn strike(&self, spell: u32, workload: &mut Workload) -> Result<()> {
        let &Upgrade { faults, length_of_faults, seed, .. } = self.plan;
        let (seed, length) = (seed ^ u64::from(spell) << 32, length_of_faults / SPELLS_OF_FAULTS);
        workload.pause_waking().await;
        eprintln!("faults come for {length:?}");
        rage(self.cluster, faults, seed, length, self.recorder).await?;
        self.until_ready(REPAIR_PATIENCE).await?;
        workload.resume_waking();
        Ok(())
    }

    /// Restarts one group of nodes after another on `program`.
    async fn roll(
        &self,
        groups: &[Vec<&Node>],
        program: &Path,
        mut is_killed: impl FnMut(&Node) -> bool,
    ) -> Result<()> {
        for nodes in groups {
            let start = now();
            let restarts = nodes.iter().map(|node| self.restart(node, program, is_killed(node)));
            let outcome =
                try_join_all(restarts).and_then(|_| self.until_ready(RESTART_PATIENCE)).await;
            self.record(start, nodes);
            outcome?;
        }
        Ok(())
    }

    async fn restart(&self, node: &Node, program: &Path, is_killed: bool) -> Result<()> {
        let start = now();
        if is_killed {
            node.kill().await;
        } else {
            let ended = timeout(STOP_PATIENCE, node.until_ended(Some(Signal::TERM))).await;
            let is_orderly = matches!(ended, Ok(Ok(status)) if status.success());
            expect(is_orderly, &format!("{} did not stop in order: {ended:?}", node.name))?;
        }
        // A new release often comes in a new container.
        node.forget_the_boot();
        let (name, took) = (&node.name, Duration::from_micros(now() - start));
        let how = if is_killed { "be killed" } else { "stop" };
        eprintln!("{name} took {took:.1?} to {how}, and now runs {}", program.display());
        node.start_on(program)
    }

    /// Once the cluster version has risen, the older release must refuse to run.
    async fn try_to_go_back(&self, nodes: &[&Node]) -> Result<()> {
        let &Upgrade { older, newer, .. } = self.plan;
        let start = now();
        let attempts = nodes.iter().map(async |node| {
            self.restart(node, older, REDUNDANT.contains(&node.kind)).await?;
            let ended = timeout(STOP_PATIENCE, node.until_ended(None)).await;
            let says_why = std::fs::read_to_string(&node.log)?.contains("run the newer release");
            expect(ended.is_ok() && says_why, &format!("{} has gone back", node.name))?;
            node.start_on(newer)
        });
        let outcome = try_join_all(attempts).and_then(|_| self.until_ready(RESTART_PATIENCE)).await;
        self.record(start, nodes);
        outcome
    }

    async fn until_ready(&self, patience: &str) -> Result<()> {
        operator::silt(self.cluster, &format!("upgrade wait --timeout {patience}")).await.map(drop)
    }

    fn record(&self, start: u64, nodes: &[&Node]) {
        let nodes = nodes.iter().map(|node| node.name.clone()).collect();
        self.recorder.append(&Fault {
            span: Span::since(start),
            kind: FaultKind::RollingRestart,
            nodes,
        });
    }
}

fn expect(holds: bool, otherwise: &str) -> Result<()> {
    if holds {
        Ok(())
    } else {
        Err(Error::internal(format_args!("the upgrade went wrong: {otherwise}")))
    }
}
