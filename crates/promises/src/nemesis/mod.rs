//! Runs a cluster on this machine, strikes it in rounds of overlapping faults, and records them.

mod cluster;
mod disk;
mod drain;
mod etcd;
mod mistakes;
mod network;
mod node;
mod strike;

use std::ffi::OsStr;
use std::path::Path;
use std::time::{Duration, Instant};

use futures::future::join_all;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use silt_base::{Context, Error, Result};
use tokio::time::sleep;

use self::cluster::MEMBERS;
pub use self::cluster::{Cluster, Layout};
use self::node::{Kind, Node};
use self::strike::Strike;
use crate::record::FaultKind::{self, *};
use crate::record::{FAULTS_FILE, Fault, Recorder, Span, now};

/// Dealt like cards, so that a short run meets most kinds.
#[rustfmt::skip]
const DECK: [FaultKind; 35] = [
    Kill, Kill, Kill, Kill, Pause, Pause, Pause, Slow, Partition, Partition, OneWayPartition,
    OneWayPartition, PacketLoss, EmptyDisk, EmptyDisk, OldDisk, FullDisk, FullDisk, FlippedBits,
    FlippedBits, DamagedObjects, SkewedClock, NoMajority, Blackout, Retirement, Retirement,
    DamagedCatalog, PartialPartition, PartialPartition, HungDisk, HungDisk, SlowDisk,
    Misconfiguration, Misconfiguration, NoControlPlane,
];
const NEEDS_ISOLATION: [FaultKind; 4] = [Partition, OneWayPartition, PartialPartition, PacketLoss];
const NEEDS_DISKS: [FaultKind; 3] = [FullDisk, HungDisk, SlowDisk];
/// These have a round to themselves. An old disk with no witness in reach is a documented limit,
/// and etcd would copy a damaged member to one that lags.
const SOLITARY: [FaultKind; 5] = [NoMajority, Blackout, OldDisk, DamagedCatalog, NoControlPlane];
const OVERLAP_MAX: usize = 3;
const CALM_MS_MAX: u64 = 4000;
/// After this much of faults, and at the end of a run that is no shorter than the second, the
/// cluster is left to heal. That time is added to the run's length.
const HEALING_EVERY: Duration = Duration::from_secs(300);
const LENGTH_WITH_HEALING_MIN: Duration = Duration::from_secs(100);

/// Causes faults of the `wanted` kinds, or of all if there are none. Returns with each healed.
pub async fn rage(
    cluster: &Cluster,
    wanted: &[FaultKind],
    seed: u64,
    length: Duration,
    out: &Path,
) -> Result<()> {
    let recorder = Recorder::create(&out.join(FAULTS_FILE))?;
    let mut cards = DECK.to_vec();
    cards.retain(|kind| wanted.is_empty() || wanted.contains(kind));
    cards.retain(|kind| cluster.is_isolated || !NEEDS_ISOLATION.contains(kind));
    cards.retain(|kind| cluster.has_disks || !NEEDS_DISKS.contains(kind));
    if cards.is_empty() {
        return Err(Error::invalid("these faults need root, nftables and loop devices"));
    }
    let mut dealer =
        Dealer { cluster, cards, random: ChaCha8Rng::seed_from_u64(!seed), deck: Vec::new() };
    let mut left = length;
    while !left.is_zero() {
        let began = Instant::now();
        while began.elapsed() < left.min(HEALING_EVERY) {
            sleep(Duration::from_millis(dealer.random.random_range(0..CALM_MS_MAX))).await;
            play(cluster, dealer.round(), &recorder).await?;
        }
        left = left.saturating_sub(began.elapsed());
        if length >= LENGTH_WITH_HEALING_MIN {
            play(cluster, Vec::from_iter(dealer.strike(KillAfterHealing, &[])), &recorder).await?;
        }
    }
    Ok(())
}

async fn play(cluster: &Cluster, round: Vec<Strike<'_>>, recorder: &Recorder) -> Result<()> {
    for fault in join_all(round.into_iter().map(Strike::run)).await {
        fault?.inspect(|fault| recorder.append(fault));
    }
    for node in cluster.nodes.iter().filter(|node| node.pid().is_none()) {
        eprintln!("{} ended by itself, and is started again", node.name);
        if node.kind.is_silt() {
            let (span, nodes) = (Span::since(now()), vec![node.name.clone()]);
            recorder.append(&Fault { span, kind: Exit, nodes });
        }
        node.start()?;
    }
    Ok(())
}

struct Dealer<'a> {
    cluster: &'a Cluster,
    random: ChaCha8Rng,
    cards: Vec<FaultKind>,
    /// Those that have not been dealt since the last shuffle.
    deck: Vec<FaultKind>,
}

impl<'a> Dealer<'a> {
    /// Faults for different nodes.
    fn round(&mut self) -> Vec<Strike<'a>> {
        let mut strikes: Vec<Strike> = Vec::new();
        for _ in 0..self.random.random_range(1..=OVERLAP_MAX) {
            let kind = self.draw();
            if SOLITARY.contains(&kind) && !strikes.is_empty() {
                self.deck.push(kind);
                break;
            }
            let strike = self.strike(kind, &strikes);
            strikes.extend(strike);
            if SOLITARY.contains(&kind) {
                break;
            }
        }
        strikes
    }

    /// A fault for a node that none of `others` strikes.
    fn strike(&mut self, kind: FaultKind, others: &[Strike]) -> Option<Strike<'a>> {
        let mut candidates = self.candidates(kind);
        candidates.retain(|node| others.iter().all(|strike| strike.node.name != node.name));
        let &node = candidates.choose(&mut self.random)?;
        let random = ChaCha8Rng::from_rng(&mut self.random);
        Some(Strike { cluster: self.cluster, kind, node, random })
    }

    fn draw(&mut self) -> FaultKind {
        if self.deck.is_empty() {
            self.deck = self.cards.clone();
            self.deck.shuffle(&mut self.random);
        }
        self.deck.pop().expect("the deck was just filled")
    }

    /// A client cannot see when a lost disk is fully repaired, so the same acceptor and the same
    /// member of etcd lose theirs every time. That is always a minority.
    fn candidates(&self, kind: FaultKind) -> Vec<&'a Node> {
        let cluster = self.cluster;
        let frail = |kind| cluster.of(kind).take(1);
        let disposable = || cluster.of(Kind::Pageserver).chain(cluster.of(Kind::Compute));
        let weighted = frail(Kind::Acceptor).chain(frail(Kind::Acceptor)).chain(disposable());
        match kind {
            EmptyDisk | OldDisk => weighted.chain(frail(Kind::Etcd)).collect(),
            DamagedCatalog => frail(Kind::Etcd).collect(),
            Retirement => {
                let has_spare = cluster.of(Kind::Acceptor).count() > MEMBERS.into();
                cluster.of(Kind::Acceptor).filter(|_| has_spare).chain(disposable()).collect()
            }
            FlippedBits => weighted.chain(cluster.of(Kind::Compute)).collect(),
            DamagedObjects => cluster.of(Kind::Objects).collect(),
            NoMajority | KillAfterHealing => cluster.of(Kind::Acceptor).skip(1).collect(),
            NoControlPlane => frail(Kind::Controller).chain(frail(Kind::Etcd)).collect(),
            SkewedClock | Misconfiguration => {
                cluster.nodes.iter().filter(|node| node.kind.is_silt()).collect()
            }
            _ => cluster.nodes.iter().chain(cluster.of(Kind::Acceptor)).collect(),
        }
    }
}

/// Runs a program with the words of `line`, and returns what it printed.
async fn run(program: impl AsRef<OsStr>, line: &str) -> Result<String> {
    let name = program.as_ref().display();
    let mut command = tokio::process::Command::new(&program);
    let output = command.args(line.split_whitespace()).output().await.context(&name)?;
    if !output.status.success() {
        let complaint = String::from_utf8_lossy(&output.stderr);
        return Err(Error::internal(format_args!("{name} {line}: {complaint}")));
    }
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}
