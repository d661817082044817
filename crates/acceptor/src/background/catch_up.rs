//! Levels the members of timelines that have no writer to do it.
//!
//! Those who hold log, here or in object storage, start the work, because a member that was down
//! may never have heard of the timeline.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use silt_base::{Error, Generation, Lsn, Member, Result};
use silt_consensus::{LastLogPosition, WRITER_SILENCE};
use silt_log_client::{Acceptors, Log};
use tokio::time::sleep;

use super::BackgroundTasks;
use crate::store::{Holding, LogId};

const TICK: Duration = Duration::from_secs(1);
/// Each member waits this much longer than the one before, so that they seldom copy the same log.
const STAGGER: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(2);
const TIMELINES_AT_ONCE: usize = 16;

/// What a timeline looked like when its members were found level.
type Sighting = (Generation, LastLogPosition, Lsn);

fn sighting(Holding { status, .. }: &Holding) -> Sighting {
    (status.membership.generation, status.reach(), status.commit)
}

impl BackgroundTasks {
    pub(super) async fn catch_up_laggards(&self) -> Result<()> {
        let acceptors = Acceptors::new(self.node.dialer());
        let mut level: HashMap<LogId, Sighting> = HashMap::new();
        loop {
            sleep(TICK).await;
            let (before, mut doubtful) = (std::mem::take(&mut level), Vec::new());
            for holding in self.engine.store.holdings(Instant::now()) {
                let quiet_after = WRITER_SILENCE + STAGGER * self.rank(&holding.status.membership);
                if before.get(&holding.id) == Some(&sighting(&holding)) {
                    level.insert(holding.id, sighting(&holding));
                } else if holding.status.silence >= quiet_after {
                    doubtful.push(holding);
                }
            }
            let attempts = stream::iter(doubtful).map(async |holding| {
                let log = acceptors.log(holding.id.tenant, &holding.spec());
                let is_level = self.catch_up(holding.id, &log).await.ok()?;
                is_level.then(|| (holding.id, sighting(&holding)))
            });
            let results: Vec<_> = attempts.buffer_unordered(TIMELINES_AT_ONCE).collect().await;
            level.extend(results.into_iter().flatten());
        }
    }

    /// Says whether every member is level afterwards.
    ///
    /// A member that has forgotten a deletion looks like a laggard. So unless most members remember
    /// the timeline, the catalog must; this fails as `NotFound` if it does not.
    pub(super) async fn catch_up(&self, id: LogId, log: &Log) -> Result<bool> {
        let standing = &self.engine.store.standing;
        let is_safe = |it: Member| it == self.me() || standing.shares_history_with(it.node);
        if !log.membership().is_none_or(|members| members.everyone().all(is_safe)) {
            return Err(Error::unavailable("a member may be of another history"));
        }
        if !log.is_remembered().await {
            let control = self.node.control().with_timeout(PATIENCE);
            let membership = control.membership(id.tenant, id.timeline).await?;
            membership.ok_or_else(|| Error::not_found("the catalog has no such log"))?;
        }
        let is_level = log.clone().with_patience(PATIENCE).catch_up().await;
        is_level.inspect_err(|error| tracing::debug!(%error, %id.timeline, "cannot catch up"))
    }
}
