//! Keeps the cluster's time, and records the times that it has gone back across.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures::future::join_all;
use parking_lot::Mutex;
use silt_api::Timestamp;
use silt_base::{Error, NodeName, Result};
use silt_wire::health::read_clock;
use silt_wire::{Dialer, Role};

use super::Nodes;
use super::roster::{Health, Known};
use super::skew::{ClusterTime, Offset};
use crate::rows::{ClockUncertainties, ClockUncertainty, Key, LastComparison, Now, Rows};

const COMPARE_INTERVAL: Duration = Duration::from_secs(1);
const ANSWER_PATIENCE: Duration = Duration::from_secs(1);
/// How often a row is written while nothing changes.
const RECORD_INTERVAL: Duration = Duration::from_secs(10);

pub struct Clocks {
    rows: Rows,
    nodes: Arc<Nodes>,
    dialer: Dialer,
    origin: Instant,
    /// Moves on only once a setback that it has found is stored.
    cluster: Mutex<Option<ClusterTime>>,
    /// Held during a comparison. Has the instant at which the last finished one began.
    comparing: tokio::sync::Mutex<i64>,
}

impl Clocks {
    pub fn new(rows: Rows, nodes: Arc<Nodes>, dialer: Dialer) -> Self {
        let (cluster, comparing) = Default::default();
        Self { rows, nodes, dialer, origin: Instant::now(), cluster, comparing }
    }

    /// The cluster's time, if this controller's clock is known to differ from it.
    pub fn correction(&self) -> Option<Timestamp> {
        let (cluster, own) = (self.cluster.lock().as_ref()?.offset, self.own());
        own.differs_from(cluster).then(|| cluster.time_at(self.instant()))
    }

    /// Fails unless this controller's clock has been compared with others, or can be now.
    pub async fn require_comparison(&self) -> Result<()> {
        self.now().await?;
        match self.cluster.lock().is_some() {
            true => Ok(()),
            false => Err(Error::unavailable("too few acceptors answer to tell the time")),
        }
    }

    /// For a compute's credentials. A date that is too late would let them outlive a tombstone.
    pub fn date_of_issue(&self) -> SystemTime {
        let correction = self.correction();
        let cluster = correction.map(SystemTime::from);
        cluster.into_iter().fold(SystemTime::now(), Ord::min)
    }

    /// Compares the clocks first, if that has never been done and can be.
    pub async fn now(&self) -> Result<Now> {
        if self.cluster.lock().is_none() {
            let acceptors = self.read_acceptors().await;
            if acceptors.is_empty() || acceptors.iter().any(Option::is_some) {
                self.compare().await?;
            }
        }
        let own = Timestamp::now();
        Ok(Now { cluster: self.correction().unwrap_or(own), own })
    }

    /// The earliest and the latest time that `time` may stand for, if the cluster's time passed it twice.
    pub async fn bounds(&self, time: Timestamp) -> Result<Option<[Timestamp; 2]>> {
        self.compare().await?;
        Ok(self.rows.get(&ClockUncertainties::at(None)).await?.and_then(|it| it.bounds(time)))
    }

    pub async fn keep_comparing(&self) {
        let mut recorded_at = None::<Instant>;
        loop {
            match self.compare().await {
                Ok(Some(time)) if recorded_at.is_none_or(|at| at.elapsed() >= RECORD_INTERVAL) => {
                    // It raises no edition: an older value only makes a doubt begin earlier.
                    let rows = self.rows.unguarded();
                    let written = rows.write(|it| it.put(&LastComparison(time))).await;
                    recorded_at = written.ok().map(|()| Instant::now());
                }
                Ok(_) => {}
                Err(error) => tracing::debug!(%error, "cannot compare clocks"),
            }
            tokio::time::sleep(COMPARE_INTERVAL).await;
        }
    }

    /// Returns the cluster's time, unless too few acceptors answer or another call has done the work.
    pub async fn compare(&self) -> Result<Option<Timestamp>> {
        let asked = self.instant();
        let mut last_began = self.comparing.lock().await;
        if *last_began > asked {
            return Ok(None);
        }
        if self.nodes.roster().of(Role::Acceptor).next().is_none() {
            self.nodes.sync().await?;
        }
        let known = *self.cluster.lock();
        // Before the clocks, or another controller's later comparison would look like a step back.
        let last = match known {
            Some(_) => None,
            None => self.rows.get(&Key::<LastComparison>::all()).await?.map(|last| last.0),
        };
        let began = self.instant();
        let acceptors = self.read_acceptors().await;
        let answers = Vec::from_iter(acceptors.iter().copied().flatten());
        // With fewer, one wrong clock could pass for the cluster's.
        if answers.len() < acceptors.len().clamp(1, 2) {
            *last_began = began;
            return Ok(None);
        }
        let (cluster, now) = (Offset::median(answers, self.own()), self.instant());
        let before = known.unwrap_or_else(|| ClusterTime::resume(cluster, now, last));
        if let Some(doubt) = before.setback(cluster, now) {
            self.store(doubt).await?;
        }
        *self.cluster.lock() = Some(ClusterTime { offset: cluster, read_at: began });
        *last_began = began;
        Ok(Some(cluster.time_at(began)))
    }

    async fn read_acceptors(&self) -> Vec<Option<Offset>> {
        let is_there = |node: &&Known| node.health != Health::Gone;
        let describe = |node: &Known| (node.row.name, node.is_silent());
        let nodes =
            Vec::from_iter(self.nodes.roster().of(Role::Acceptor).filter(is_there).map(describe));
        let read = |(name, is_silent): (NodeName, bool)| async move {
            if is_silent {
                return None;
            }
            let asked = self.instant();
            let time =
                read_clock(&self.dialer, name, Role::Acceptor, ANSWER_PATIENCE).await.ok()?;
            Some(Offset::of(time.into(), asked, self.instant()))
        };
        join_all(nodes.into_iter().map(read)).await
    }

    async fn store(&self, doubt: ClockUncertainty) -> Result<()> {
        let store = self.rows.transact(|transaction| async move {
            let stored = transaction.get(&ClockUncertainties::at(None)).await?;
            let mut doubts = stored.unwrap_or_else(|| ClockUncertainties::none(None));
            if !doubts.covers(doubt) {
                tracing::warn!(by = ?doubt.by, "the cluster's time has gone back");
                doubts.add(ClockUncertainty { to: doubt.to + RECORD_INTERVAL, ..doubt });
                transaction.put(&doubts);
            }
            Ok(())
        });
        store.await
    }

    fn own(&self) -> Offset {
        let (before, time) = (self.instant(), Timestamp::now());
        Offset::of(time, before, self.instant())
    }

    fn instant(&self) -> i64 {
        self.origin.elapsed().as_micros() as i64
    }
}
