//! How each kind of fault is caused, and healed.

use std::time::{Duration, Instant};

use futures::future::join_all;
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use rustix::process::{Signal, kill_process};
use silt_base::{Error, Result};
use tokio::time::{sleep, timeout};

use super::cluster::Cluster;
use super::network::{Barrier, Cut};
use super::node::{Kind, Node, STOP_PATIENCE};
use super::{clock, disk, drain, etcd};
use crate::cue;
use crate::record::{Fault, FaultKind, Span, now};

const HOLD_MS: std::ops::Range<u64> = 300..7000;
/// Now and then a fault outlasts every deadline in the settings, so that the node counts as gone.
const LONG_HOLD: Duration = Duration::from_secs(25);
const LONG_HOLD_ONE_IN: u32 = 30;
const NO_MAJORITY_HOLD: Duration = Duration::from_secs(8);
/// Long enough for each side to give up on the other, and for clients to log in after that.
const CUT_FROM_HOSTS_HOLD: Duration = Duration::from_secs(12);
/// Long enough for a node to start, or to find that it cannot.
const SETTLE: Duration = Duration::from_secs(3);
const AIM_PATIENCE: Duration = Duration::from_secs(3);
const AIM_DELAY_MAX: Duration = Duration::from_millis(150);
const SIGNAL_DELIVERY: Duration = Duration::from_millis(200);
const STUTTER_MS_MAX: u64 = 300;
const BREATH: Duration = Duration::from_millis(20);
/// The furthest that a clock is set off.
const SKEW_MAX: Duration = Duration::from_secs(120);
const FILES_DAMAGED: usize = 12;
/// One bit may pass for a torn write. It takes many to hit something that a query looks at.
const BITS_PER_FILE: [usize; 3] = [1, 64, 64];
/// Most of etcd's file is old revisions.
const CATALOG_BITS: usize = 256;
const OBJECTS_DAMAGED: usize = 40;

pub struct Strike<'a> {
    pub cluster: &'a Cluster,
    pub kind: FaultKind,
    pub node: &'a Node,
    pub random: ChaCha8Rng,
}

impl<'a> Strike<'a> {
    /// `None` if it met no packet or file, or was refused, and so was no fault.
    pub async fn run(mut self) -> Result<Option<Fault>> {
        let nodes = self.victims();
        let span = match self.kind {
            FaultKind::Kill | FaultKind::Blackout => Some(self.kill(&nodes, None).await?),
            FaultKind::Pause => Some(self.pause(&nodes, None).await),
            FaultKind::AimedKill => {
                self.aim(FaultKind::Kill).await;
                Some(self.kill(&nodes, None).await?)
            }
            FaultKind::AimedPause => {
                self.aim(FaultKind::Pause).await;
                Some(self.pause(&nodes, None).await)
            }
            FaultKind::NoMajority => Some(self.take_the_majority(&nodes).await?),
            FaultKind::Slow => Some(self.stutter().await),
            FaultKind::Partition => self.cut(&[Cut::Everything]).await?,
            FaultKind::OneWayPartition => {
                self.cut(&[Cut::PacketsOut, Cut::PacketsIn, Cut::CallsOut, Cut::CallsIn]).await?
            }
            FaultKind::PacketLoss => self.cut(&[Cut::Percent(5), Cut::Percent(30)]).await?,
            FaultKind::EmptyDisk => Some(self.empty_the_disk().await?),
            FaultKind::OldDisk | FaultKind::OldCatalogMember => {
                Some(self.roll_the_disk_back().await?)
            }
            FaultKind::UnwitnessedOldDisk => Some(self.roll_back_unwitnessed().await?),
            FaultKind::LostMount => Some(self.lose_the_mount().await?),
            FaultKind::CutFromHosts => self.cut_from_hosts().await?,
            FaultKind::FullDisk => Some(self.fill_the_disk().await?),
            FaultKind::FlippedBits => self.flip_bits().await?,
            FaultKind::DamagedAcceptor => Some(self.damage_the_acceptor().await?),
            FaultKind::DamagedCatalog => Some(self.damage_the_catalog().await?),
            FaultKind::Retirement | FaultKind::Drain => self.drain().await?,
            FaultKind::DamagedObjects => Some(self.damage_objects().await?),
            FaultKind::SkewedClock => Some(self.skew_the_clock().await?),
            FaultKind::Termination => self.terminate().await?,
            FaultKind::Calm => None,
            FaultKind::UnrecordedCrash => self.crash().await,
            FaultKind::PowerLoss
            | FaultKind::Starvation
            | FaultKind::RollingRestart
            | FaultKind::OldCatalog
            | FaultKind::LostDisks => {
                return Err(Error::invalid("that fault is not dealt"));
            }
        };
        let nodes = nodes.iter().map(|node| node.name.clone()).collect();
        Ok(span.map(|span| Fault { span, kind: self.kind, nodes }))
    }

    fn victims(&mut self) -> Vec<&'a Node> {
        let cluster = self.cluster;
        match self.kind {
            // The one that is left has never lost its disk, and is a minority of any timeline.
            FaultKind::NoMajority => {
                cluster.of(Kind::Acceptor).filter(|it| it.name != self.node.name).collect()
            }
            FaultKind::Blackout => {
                let is_durable = |node: &Node| matches!(node.kind, Kind::Acceptor | Kind::Objects);
                cluster.nodes.iter().filter(|it| is_durable(it) || self.random.random()).collect()
            }
            _ => vec![self.node],
        }
    }

    /// Returns at some step of a fork that is started early, from its request to its first answer.
    /// The early steps are the shortest, so each tenfold of the delay is as likely as the next.
    async fn aim(&mut self, recorded_as: FaultKind) {
        self.kind = recorded_as;
        let delay = AIM_DELAY_MAX.div_f64(100_f64.powf(self.random.random()));
        if timeout(AIM_PATIENCE, cue::EARLY_FORK.notified()).await.is_ok() {
            sleep(delay).await;
        }
    }

    fn any_length(&mut self) -> Duration {
        let usual = Duration::from_millis(self.random.random_range(HOLD_MS));
        if self.random.random_ratio(1, LONG_HOLD_ONE_IN) { LONG_HOLD } else { usual }
    }

    async fn hold(&mut self, length: Option<Duration>) -> Span {
        let start = now();
        sleep(length.unwrap_or_else(|| self.any_length())).await;
        Span::since(start)
    }

    /// Kills them. The machines of the acceptors among them may restart too.
    async fn end(&mut self, nodes: &[&Node]) {
        join_all(nodes.iter().map(|node| node.kill())).await;
        if nodes.iter().any(|node| node.kind == Kind::Acceptor) && self.random.random() {
            nodes.iter().for_each(|node| node.forget_the_boot());
        }
    }

    async fn kill(&mut self, nodes: &[&Node], length: Option<Duration>) -> Result<Span> {
        self.end(nodes).await;
        let span = self.hold(length).await;
        nodes.iter().try_for_each(|node| node.start())?;
        Ok(span)
    }

    async fn terminate(&mut self) -> Result<Option<Span>> {
        let (node, start) = (self.node, now());
        let Some(pid) = node.pid() else { return Ok(None) };
        let mut ended = std::pin::pin!(node.until_ended(Some(Signal::TERM)));
        if timeout(self.any_length(), &mut ended).await.is_err() {
            let signal = if self.random.random() { Signal::INT } else { Signal::KILL };
            let _ = kill_process(pid, signal);
            let hung = |_| Error::internal(format_args!("{} did not stop", node.name));
            timeout(STOP_PATIENCE, ended).await.map_err(hung)??;
        }
        node.start()?;
        Ok(Some(Span::since(start)))
    }

    async fn pause(&mut self, nodes: &[&Node], length: Option<Duration>) -> Span {
        nodes.iter().for_each(|node| node.signal(Signal::STOP));
        sleep(SIGNAL_DELIVERY).await;
        let span = self.hold(length).await;
        nodes.iter().for_each(|node| node.signal(Signal::CONT));
        span
    }

    async fn crash(&mut self) -> Option<Span> {
        if self.node.kind == Kind::Compute {
            for process in self.node.postgres_processes() {
                let _ = kill_process(process, Signal::SEGV);
            }
        } else {
            self.node.signal(Signal::ABORT);
        }
        sleep(SETTLE).await;
        None
    }

    async fn take_the_majority(&mut self, nodes: &[&Node]) -> Result<Span> {
        sleep(SETTLE).await;
        if self.random.random() {
            self.kill(nodes, Some(NO_MAJORITY_HOLD)).await
        } else {
            Ok(self.pause(nodes, Some(NO_MAJORITY_HOLD)).await)
        }
    }

    async fn stutter(&mut self) -> Span {
        let (start, deadline) = (now(), Instant::now() + self.any_length());
        while Instant::now() < deadline {
            self.node.signal(Signal::STOP);
            sleep(Duration::from_millis(self.random.random_range(0..STUTTER_MS_MAX))).await;
            self.node.signal(Signal::CONT);
            sleep(BREATH).await;
        }
        Span::since(start)
    }

    /// Comes between the node and either all others or about half of them.
    async fn cut(&mut self, cuts: &[Cut]) -> Result<Option<Span>> {
        let is_total: bool = self.random.random();
        let others = self.cluster.nodes.iter().filter(|other| other.name != self.node.name);
        let others: Vec<_> = others.filter(|_| is_total || self.random.random()).collect();
        let cut = *cuts.choose(&mut self.random).expect("there is a way to cut");
        let barrier = Barrier::raise(self.node, &others, cut).await?;
        let span = self.hold(None).await;
        Ok(barrier.lift().await?.then_some(span))
    }

    async fn cut_from_hosts(&mut self) -> Result<Option<Span>> {
        sleep(SETTLE).await;
        let hosts: Vec<_> = self.cluster.of(Kind::Compute).collect();
        let cut =
            *[Cut::Everything, Cut::CallsOut].choose(&mut self.random).expect("there are two");
        let barrier = Barrier::raise(self.node, &hosts, cut).await?;
        let span = self.hold(Some(CUT_FROM_HOSTS_HOLD)).await;
        Ok(barrier.lift().await?.then_some(span))
    }

    async fn lose_the_mount(&mut self) -> Result<Span> {
        disk::cover(self.node)?;
        let span = self.hold(None).await;
        disk::uncover(self.node)?;
        Ok(span)
    }

    async fn empty_the_disk(&mut self) -> Result<Span> {
        self.node.kill().await;
        self.node.wipe().await?;
        let span = self.hold(None).await;
        if self.node.kind == Kind::Etcd {
            etcd::replace(self.cluster, self.node).await?;
        }
        self.node.start()?;
        Ok(span)
    }

    /// The span is the time that the disk forgets.
    async fn roll_the_disk_back(&mut self) -> Result<Span> {
        self.node.kill().await;
        self.node.keep_a_copy().await?;
        self.node.start()?;
        let length = SETTLE + self.any_length();
        let span = self.hold(Some(length)).await;
        self.end(&[self.node]).await;
        self.node.go_back_to_the_copy().await?;
        self.node.start()?;
        sleep(SETTLE).await;
        if self.node.kind == Kind::Etcd {
            etcd::replace(self.cluster, self.node).await?;
        }
        Ok(span)
    }

    /// With the controllers and the second acceptor down, commits reach only this acceptor and the
    /// later ones. Then all of Silt goes down, and returns without those, and with this one's old disk.
    async fn roll_back_unwitnessed(&mut self) -> Result<Span> {
        let (cluster, start) = (self.cluster, now());
        sleep(SETTLE).await;
        let unaware =
            cluster.of(Kind::Acceptor).skip(1).take(1).chain(cluster.of(Kind::Controller));
        join_all(unaware.map(Node::kill)).await;
        self.node.signal(Signal::STOP);
        sleep(SIGNAL_DELIVERY).await;
        self.node.keep_a_copy().await?;
        self.node.signal(Signal::CONT);
        sleep(SETTLE).await;
        join_all(cluster.ours().map(Node::kill)).await;
        self.node.forget_the_boot();
        self.node.go_back_to_the_copy().await?;
        let witnesses: Vec<_> = cluster.of(Kind::Acceptor).skip(2).map(|it| &it.name).collect();
        cluster.ours().filter(|it| !witnesses.contains(&&it.name)).try_for_each(Node::start)?;
        self.hold(Some(NO_MAJORITY_HOLD)).await;
        cluster.ours().try_for_each(Node::start)?;
        Ok(Span::since(start))
    }

    async fn fill_the_disk(&mut self) -> Result<Span> {
        disk::fill(self.node)?;
        let span = self.hold(None).await;
        disk::make_room(self.node)?;
        self.node.start()?;
        Ok(span)
    }

    /// The node first runs on with the damage, and then starts from it. If it refuses to, it gets
    /// an empty disk.
    async fn flip_bits(&mut self) -> Result<Option<Span>> {
        let start = now();
        let bits = *BITS_PER_FILE.choose(&mut self.random).expect("there are some");
        if disk::flip_bits(self.node, FILES_DAMAGED, bits, &mut self.random).is_empty() {
            return Ok(None);
        }
        self.hold(None).await;
        self.kill(&[self.node], Some(Duration::ZERO)).await?;
        sleep(SETTLE).await;
        if self.node.pid().is_none() {
            eprintln!("{} refused its damaged disk, and gets an empty one", self.node.name);
            self.node.wipe().await?;
            self.node.start()?;
        }
        Ok(Some(Span::since(start)))
    }

    /// It restarts first, so that it has no page of its index in memory. It runs on with the damage,
    /// and then starts from what is left.
    async fn damage_the_acceptor(&mut self) -> Result<Span> {
        let start = now();
        self.node.kill().await;
        disk::delete_what_was_given_up(self.node)?;
        self.node.start()?;
        sleep(SETTLE).await;
        let bits = *BITS_PER_FILE.choose(&mut self.random).expect("there are some");
        disk::flip_bits(self.node, usize::MAX, bits, &mut self.random);
        self.hold(None).await;
        self.kill(&[self.node], Some(Duration::ZERO)).await?;
        sleep(SETTLE).await;
        Ok(Span::since(start))
    }

    /// The member runs on with the damage, and then starts from it. It never repairs itself.
    async fn damage_the_catalog(&mut self) -> Result<Span> {
        let start = now();
        self.restart_controllers().await?;
        disk::flip_bits(self.node, FILES_DAMAGED, CATALOG_BITS, &mut self.random);
        self.hold(None).await;
        self.kill(&[self.node], Some(Duration::ZERO)).await?;
        self.restart_controllers().await?;
        etcd::replace(self.cluster, self.node).await?;
        Ok(Span::since(start))
    }

    /// Controllers stay away from a member of etcd that has once failed them. New ones try it.
    async fn restart_controllers(&mut self) -> Result<()> {
        sleep(SETTLE).await;
        let controllers: Vec<_> = self.cluster.of(Kind::Controller).collect();
        self.kill(&controllers, Some(Duration::ZERO)).await?;
        sleep(SETTLE).await;
        Ok(())
    }

    async fn drain(&mut self) -> Result<Option<Span>> {
        let start = now();
        let Some(kind) = drain::retire(self.cluster, self.node).await? else { return Ok(None) };
        self.kind = kind;
        Ok(Some(Span::since(start)))
    }

    /// Objects have no second copy, so the damage is undone.
    async fn damage_objects(&mut self) -> Result<Span> {
        let flips = disk::flip_bits(self.node, OBJECTS_DAMAGED, 1, &mut self.random);
        let span = self.hold(None).await;
        flips.into_iter().try_for_each(disk::Flip::undo)?;
        Ok(span)
    }

    /// The node restarts with its clock off, and again with it right.
    async fn skew_the_clock(&mut self) -> Result<Span> {
        let most = SKEW_MAX.as_secs() as i64;
        clock::restart_with_offset(self.node, self.random.random_range(-most..=most)).await?;
        let length = SETTLE + self.any_length();
        let span = self.hold(Some(length)).await;
        self.kill(&[self.node], Some(Duration::ZERO)).await?;
        Ok(span)
    }
}
