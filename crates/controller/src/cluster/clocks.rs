//! Compares the nodes' clocks, and records for each tenant the times that are in doubt.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use silt_api::Timestamp;
use silt_base::{Error, NodeName, Result, TenantId, planted};
use silt_wire::health::read_clock;
use silt_wire::{Dialer, Role};

use super::Nodes;
use super::roster::{Health, Known};
use super::skew::{Offset, Reading, Skews};
use crate::rows::{ClockUncertainties, ClockUncertainty, Compute, Key, LastComparison, Now, Rows};

const COMPARE_INTERVAL: Duration = Duration::from_secs(1);
const ANSWER_PATIENCE: Duration = Duration::from_secs(1);
/// How often a row is written while nothing changes.
const RECORD_INTERVAL: Duration = Duration::from_secs(10);
const WRITES_AT_ONCE: usize = 32;

pub struct Clocks {
    rows: Rows,
    nodes: Arc<Nodes>,
    dialer: Dialer,
    origin: Instant,
    /// Moves on only once the doubts that it has found are stored.
    skews: Mutex<Option<Skews>>,
    /// Held during a comparison. Has the instant at which the last finished one began.
    comparing: tokio::sync::Mutex<i64>,
    /// When a tenant's lease last ended on a host, until that host's clock has been read again.
    ended: Mutex<HashMap<(NodeName, TenantId), i64>>,
    /// The hosts that did not answer in the last comparison.
    unread: Mutex<Vec<NodeName>>,
}

impl Clocks {
    pub fn new(rows: Rows, nodes: Arc<Nodes>, dialer: Dialer) -> Self {
        let (skews, comparing, ended, unread) = Default::default();
        Self { rows, nodes, dialer, origin: Instant::now(), skews, comparing, ended, unread }
    }

    /// The cluster's time, if this controller's clock is known to differ from it.
    pub fn correction(&self) -> Option<Timestamp> {
        let (cluster, own) = (self.skews.lock().as_ref()?.cluster, self.own());
        own.differs_from(cluster).then(|| cluster.time_at(self.instant()))
    }

    /// For a compute's credentials. A date that is too late would let them outlive a tombstone.
    pub fn date_of_issue(&self) -> SystemTime {
        let correction = self.correction();
        let cluster = correction.map(SystemTime::from);
        cluster.into_iter().fold(SystemTime::now(), Ord::min)
    }

    /// Compares the clocks first, if that has never been done and can be.
    pub async fn now(&self) -> Result<Now> {
        if self.skews.lock().is_none() {
            let acceptors = self.read(Role::Acceptor).await;
            if acceptors.is_empty() || acceptors.iter().any(|(_, reading)| reading.is_some()) {
                self.compare().await?;
            }
        }
        let own = Timestamp::now();
        Ok(Now { cluster: self.correction().unwrap_or(own), own })
    }

    /// The earliest and the latest times that `time` may stand for among a tenant's commits. There
    /// are none unless clocks disagreed about it.
    pub async fn bounds(&self, tenant: TenantId, time: Timestamp) -> Result<Vec<Timestamp>> {
        self.compare().await?;
        self.check_writers_are_watched(tenant).await?;
        let (own, common) = (ClockUncertainties::at(Some(tenant)), ClockUncertainties::at(None));
        let (own, common) = tokio::try_join!(self.rows.get(&own), self.rows.get(&common))?;
        Ok(own.iter().chain(&common).filter_map(|doubts| doubts.bounds(time)).flatten().collect())
    }

    /// Fails while the tenant may be committing on a host whose clock no controller can read.
    async fn check_writers_are_watched(&self, tenant: TenantId) -> Result<()> {
        let mut unread = self.unread.lock().clone();
        unread.retain(|&host| !self.nodes.is_reached_by_another_controller(host));
        unread.retain(|&host| {
            let roster = self.nodes.roster();
            roster.get(host).is_some_and(|host| !roster.is_lost(host))
        });
        for host in unread {
            if self.writing_on(host).await?.contains(&tenant) {
                return Err(Error::unavailable(format_args!(
                    "{host} dates this tenant's commits, and its clock cannot be read; give an LSN"
                )));
            }
        }
        Ok(())
    }

    /// To be called before the lease is deleted, so that a comparison sees one or the other.
    ///
    /// Other controllers will see neither, so a doubt that a writer's host shows is stored now.
    pub async fn note_end(&self, compute: &Compute) -> Result<()> {
        let host = compute.host;
        self.ended.lock().insert((host, compute.timeline.tenant), self.instant());
        if compute.read_only_at().is_some() || self.nodes.roster().is_down(host) {
            return Ok(());
        }
        let asked = self.instant();
        let answer = read_clock(&self.dialer, host, Role::Compute, ANSWER_PATIENCE);
        let Ok(answer) = self.nodes.unless_down(host, answer).await else { return Ok(()) };
        let reading = Reading::of(answer, asked, self.instant());
        if !self.skews.lock().as_ref().is_some_and(|skews| skews.is_right(host, &reading)) {
            self.compare().await?;
        }
        Ok(())
    }

    pub async fn keep_comparing(&self) {
        let mut recorded_at = None::<Instant>;
        while !planted::is_on("next-comparison-never-comes") {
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
        std::future::pending().await
    }

    /// Returns the cluster's time, unless too few acceptors answer or another call has done the work.
    async fn compare(&self) -> Result<Option<Timestamp>> {
        let asked = self.instant();
        let mut last_began = self.comparing.lock().await;
        if *last_began > asked || planted::is_on("times-trust-one-clock") {
            return Ok(None);
        }
        if self.nodes.roster().of(Role::Acceptor).next().is_none() {
            self.nodes.sync().await?;
        }
        let known = self.skews.lock().clone();
        // Before the clocks, or another controller's later comparison would look like a step back.
        let last = match known {
            Some(_) => None,
            None => self.rows.get(&Key::<LastComparison>::all()).await?.map(|last| last.0),
        };
        let began = self.instant();
        let (acceptors, hosts) = tokio::join!(self.read(Role::Acceptor), self.read(Role::Compute));
        *self.unread.lock() = hosts.iter().filter(|it| it.1.is_none()).map(|it| it.0).collect();
        let answers = Vec::from_iter(
            acceptors.iter().filter_map(|(_, reading)| Some(reading.as_ref()?.offset)),
        );
        // With fewer, one wrong clock could pass for the cluster's.
        if answers.len() < acceptors.len().clamp(1, 2) {
            *last_began = began;
            return Ok(None);
        }
        let (cluster, now) = (Offset::median(answers, self.own()), self.instant());
        let mut skews = known.unwrap_or_else(|| Skews::resume(cluster, now, last));
        for (host, doubt) in skews.compare((began, now), cluster, &hosts) {
            self.record(host, doubt).await?;
        }
        self.ended.lock().retain(|(host, _), at| skews.read_at(*host).is_some_and(|it| it <= *at));
        (*self.skews.lock(), *last_began) = (Some(skews), began);
        Ok(Some(cluster.time_at(began)))
    }

    async fn read(&self, role: Role) -> Vec<(NodeName, Option<Reading>)> {
        let is_there = |node: &&Known| node.health != Health::Gone;
        let nodes = Vec::from_iter(
            self.nodes.roster().of(role).filter(is_there).map(|it| (it.row.name, it.is_silent())),
        );
        let read = |(name, is_silent): (NodeName, bool)| async move {
            if is_silent {
                return (name, None);
            }
            let asked = self.instant();
            let answer = read_clock(&self.dialer, name, role, ANSWER_PATIENCE).await.ok();
            (name, answer.map(|answer| Reading::of(answer, asked, self.instant())))
        };
        join_all(nodes.into_iter().map(read)).await
    }

    /// Stores `doubt` for the tenants that may have written on `host` meanwhile, or else for all.
    async fn record(&self, host: Option<NodeName>, doubt: ClockUncertainty) -> Result<()> {
        let Some(host) = host else { return self.store(None, None, doubt).await };
        let mut tenants = self.writing_on(host).await?;
        tenants.extend(self.ended.lock().keys().filter(|it| it.0 == host).map(|it| it.1));
        let store = |tenant| self.store(Some(host), Some(tenant), doubt);
        stream::iter(tenants).map(Ok).try_for_each_concurrent(WRITES_AT_ONCE, store).await
    }

    async fn writing_on(&self, host: NodeName) -> Result<HashSet<TenantId>> {
        let leases = self.rows.all(Compute::on(host)).await?;
        let writers = leases.iter().filter(|compute| compute.read_only_at().is_none());
        Ok(writers.map(|writer| writer.timeline.tenant).collect())
    }

    async fn store(
        &self,
        host: Option<NodeName>,
        tenant: Option<TenantId>,
        doubt: ClockUncertainty,
    ) -> Result<()> {
        let store = self.rows.transact(|transaction| async move {
            let stored = transaction.get(&ClockUncertainties::at(tenant)).await?;
            let mut doubts = stored.unwrap_or_else(|| ClockUncertainties::none(tenant));
            if !doubts.covers(doubt) {
                tracing::warn!(?host, ?tenant, by = ?doubt.by, "a clock is wrong, so times are in doubt");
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
