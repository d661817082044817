//! Runs a cluster on this machine, strikes it in rounds of overlapping faults, and records them.

mod clock;
mod cluster;
mod disasters;
mod disk;
mod drain;
mod endings;
mod etcd;
mod network;
mod node;
mod operator;
mod starvation;
mod strike;
mod upgrade;

use std::ffi::OsStr;
use std::time::{Duration, Instant};

use futures::future::join_all;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use silt_base::{Context, Error, Result};
use tokio::time::sleep;

use self::cluster::MEMBERS;
pub use self::cluster::{Cluster, Layout};
pub use self::disasters::{Disaster, befall};
pub use self::endings::watch;
use self::node::{Kind, Node};
pub use self::operator::stand_by;
pub use self::starvation::record_starvation;
use self::strike::Strike;
pub use self::upgrade::{Upgrade, upgrade};
use crate::record::FaultKind::{self, *};
use crate::record::Recorder;

/// Dealt like cards, so that a short run meets most kinds. Others come only when they are asked for.
#[rustfmt::skip]
const DECK: [FaultKind; 40] = [
    AimedKill, AimedKill, AimedPause, AimedPause,
    Kill, Kill, Kill, Kill, Pause, Pause, Pause, Slow, Partition, Partition, OneWayPartition,
    OneWayPartition, PacketLoss, EmptyDisk, EmptyDisk, OldDisk, FullDisk, FullDisk, FlippedBits,
    FlippedBits, DamagedObjects, SkewedClock, NoMajority, Blackout, Retirement, Retirement,
    DamagedCatalog, OldDisk, UnwitnessedOldDisk, OldCatalogMember, LostMount, LostMount,
    SkewedClock, CutFromHosts, DamagedAcceptor, DamagedAcceptor,
];
/// A damaged acceptor may dial any address, so it too needs a network of its own.
const NEEDS_ISOLATION: [FaultKind; 7] =
    [Partition, OneWayPartition, PacketLoss, CutFromHosts, FullDisk, LostMount, DamagedAcceptor];
/// These have a round to themselves. Some strike many nodes, or are judged by what goes on despite
/// them. And etcd would copy a damaged or old member to one that lags.
const SOLITARY: [FaultKind; 6] =
    [NoMajority, Blackout, UnwitnessedOldDisk, CutFromHosts, DamagedCatalog, OldCatalogMember];
const OVERLAP_MAX: usize = 3;
const CALM_MS_MAX: u64 = 4000;

/// Causes faults of the `wanted` kinds, or of all if there are none. Returns with each healed.
pub async fn rage(
    cluster: &Cluster,
    wanted: &[FaultKind],
    seed: u64,
    length: Duration,
    recorder: &Recorder,
) -> Result<()> {
    let mut cards = DECK.to_vec();
    cards.retain(|kind| wanted.is_empty() || wanted.contains(kind));
    cards.extend(wanted.iter().filter(|kind| !DECK.contains(kind)));
    cards.retain(|kind| cluster.is_isolated || !NEEDS_ISOLATION.contains(kind));
    cards.retain(|&kind| cluster.layout.object_directory || kind != LostMount);
    if cards.is_empty() {
        return Err(Error::invalid("these faults need root and nftables, or another layout"));
    }
    let mut dealer =
        Dealer { cluster, cards, random: ChaCha8Rng::seed_from_u64(!seed), deck: Vec::new() };
    let deadline = Instant::now() + length;
    while Instant::now() < deadline {
        sleep(Duration::from_millis(dealer.random.random_range(0..CALM_MS_MAX))).await;
        for fault in join_all(dealer.round().into_iter().map(Strike::run)).await {
            fault?.inspect(|fault| recorder.append(fault));
        }
        for node in cluster.nodes.iter().filter(|node| node.pid().is_none()) {
            eprintln!("{} ended by itself, and is started again", node.name);
            node.start()?;
        }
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
            let mut candidates = self.candidates(kind);
            candidates.retain(|node| strikes.iter().all(|strike| strike.node.name != node.name));
            if let Some(&node) = candidates.choose(&mut self.random) {
                let random = ChaCha8Rng::from_rng(&mut self.random);
                strikes.push(Strike { cluster: self.cluster, kind, node, random });
            }
            if SOLITARY.contains(&kind) {
                break;
            }
        }
        strikes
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
        // Earlier releases' acceptors may take damage for a timeline that they never heard of.
        let is_checked = |node: &&Node| {
            node.kind != Kind::Acceptor || *node.program.lock() == cluster.command_line
        };
        match kind {
            EmptyDisk => weighted.chain(frail(Kind::Etcd)).collect(),
            OldDisk => weighted.collect(),
            UnwitnessedOldDisk => frail(Kind::Acceptor).collect(),
            AimedKill | AimedPause => {
                use Kind::{Acceptor, Compute, Controller, Etcd, Gateway};
                let on_the_way = [Controller, Controller, Compute, Gateway, Acceptor, Etcd];
                on_the_way.into_iter().flat_map(|kind| cluster.of(kind)).collect()
            }
            CutFromHosts => cluster.of(Kind::Controller).collect(),
            DamagedCatalog | OldCatalogMember => frail(Kind::Etcd).collect(),
            Retirement => {
                let has_spare = cluster.of(Kind::Acceptor).count() > MEMBERS.into();
                cluster.of(Kind::Acceptor).filter(|_| has_spare).chain(disposable()).collect()
            }
            FlippedBits => weighted.filter(is_checked).chain(cluster.of(Kind::Compute)).collect(),
            DamagedAcceptor => frail(Kind::Acceptor).filter(is_checked).collect(),
            UnrecordedCrash => disposable().collect(),
            DamagedObjects | LostMount => cluster.of(Kind::Objects).collect(),
            NoMajority => cluster.of(Kind::Acceptor).skip(1).collect(),
            SkewedClock => {
                let daters = [Kind::Acceptor, Kind::Compute, Kind::Controller];
                let daters = daters.into_iter().flat_map(|kind| cluster.of(kind));
                cluster.ours().chain(daters).collect()
            }
            _ => {
                // A directory has a disk, and no server that anybody uses.
                let is_served = !cluster.layout.object_directory || kind == FullDisk;
                let nodes = cluster.nodes.iter().filter(|it| is_served || it.kind != Kind::Objects);
                nodes.chain(cluster.of(Kind::Acceptor)).collect()
            }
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
