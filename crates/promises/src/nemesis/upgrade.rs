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
use super::operator;
use crate::record::{Fault, FaultKind, Recorder, Span, now};

/// No run lives on these, so a kill of one excuses nothing, and is recorded as a plain restart.
const REDUNDANT: [Kind; 3] = [Kind::Controller, Kind::Acceptor, Kind::Pageserver];

struct Upgrader<'a> {
    cluster: &'a Cluster,
    recorder: &'a Recorder,
}

/// `next` is the program of the next release.
pub async fn upgrade(cluster: &Cluster, next: &Path, seed: u64, recorder: &Recorder) -> Result<()> {
    let (upgrader, mut random) = (Upgrader { cluster, recorder }, ChaCha8Rng::seed_from_u64(!seed));
    let one_by_one = Vec::from_iter(cluster.ours().map(|node| vec![node]));
    let present = &one_by_one[0][0].program;
    // As on machines that each run every role.
    let machine = |number| {
        Vec::from_iter(cluster.ours().filter(|node| node.name.ends_with(&format!("-{number}"))))
    };
    let machines = Vec::from_iter((1..).map(machine).take_while(|nodes| !nodes.is_empty()));

    let (all_but_one, last) = one_by_one.split_at(one_by_one.len() - 1);
    upgrader.roll(all_but_one, next, |_| false).await?;
    let early = operator::silt(cluster, "upgrade finish").await;
    expect(early.is_err_and(|it| it.to_string().contains("first upgrade")), "it finished early")?;
    upgrader.roll(last, next, |_| false).await?;

    upgrader.roll(&machines, present, |node| REDUNDANT.contains(&node.kind)).await?;
    upgrader
        .roll(&machines, next, |node| REDUNDANT.contains(&node.kind) && random.random())
        .await?;
    eprint!("{}", operator::silt(cluster, "upgrade finish").await?);
    upgrader.try_to_go_back(&machines[0], present, next).await
}

impl Upgrader<'_> {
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
            let outcome = try_join_all(restarts).and_then(|_| self.until_ready()).await;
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
        node.start_program(program, &[])
    }

    /// Once the cluster version has risen, the older release must refuse to run.
    async fn try_to_go_back(&self, nodes: &[&Node], older: &Path, newer: &Path) -> Result<()> {
        let start = now();
        let attempts = nodes.iter().map(async |node| {
            self.restart(node, older, REDUNDANT.contains(&node.kind)).await?;
            let ended = timeout(STOP_PATIENCE, node.until_ended(None)).await;
            let says_why = std::fs::read_to_string(&node.log)?.contains("run the newer release");
            expect(ended.is_ok() && says_why, &format!("{} has gone back", node.name))?;
            node.start_program(newer, &[])
        });
        let outcome = try_join_all(attempts).and_then(|_| self.until_ready()).await;
        self.record(start, nodes);
        outcome
    }

    async fn until_ready(&self) -> Result<()> {
        operator::silt(self.cluster, "upgrade wait --timeout 1m").await.map(drop)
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
