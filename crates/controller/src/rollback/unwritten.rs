//! The proof that a timeline whose row has no members was never written.
//!
//! An old copy of the catalog has such a row for every timeline that was first written later. Logs
//! come only from [`WalSearch::log`], and writers need a [`Verified`] row, so no head, seal or first
//! members can go without the proof.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, TryStreamExt};
use silt_base::{Error, Generation, Result};
use silt_consensus::Goal;
use silt_log_client::Log;
use tokio::time::timeout;

use super::WalSearch;
use super::wal_search::Standing;
use crate::rows::{Key, Row, Timeline};

/// A deletion must work without object storage, so a seal waits no longer for it.
const SEAL_PATIENCE: Duration = Duration::from_secs(1);
const LEASE_POLL_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_PAUSE: Duration = Duration::from_secs(2);
/// Few, so that a cluster with many idle branches takes nothing from its requests.
const CHECKS_AT_ONCE: usize = 4;

/// A row that may be believed about where the timeline's WAL is, or that it has none.
pub struct Verified(Timeline);

impl Verified {
    /// For a timeline whose transaction has not committed yet, so that no other catalog has it.
    pub fn being_made(timeline: Timeline) -> Self {
        Self(timeline)
    }

    pub fn into_row(self) -> Timeline {
        self.0
    }
}

impl WalSearch {
    /// Without members, it has an end only once the timeline is shown to be unwritten. With members
    /// that may have forgotten it, it can only be sealed or deleted: any other goal would begin it anew.
    pub fn log(self: &Arc<Self>, timeline: &Timeline) -> Log {
        let log = self.unchecked_log(timeline);
        if timeline.membership.is_some() {
            let Err(refusal) = timeline.check_has_head() else { return log };
            let may_seal = !timeline.was_purged;
            return log.with_check(Arc::new(move |goal| {
                let is_allowed = goal == Goal::Delete || goal == Goal::Seal && may_seal;
                ready(if is_allowed { Ok(()) } else { Err(refusal.clone()) }).boxed()
            }));
        }
        let subject = Arc::new((self.clone(), timeline.clone()));
        log.with_check(Arc::new(move |goal| {
            let subject = subject.clone();
            async move { subject.0.check_unwritten(&subject.1, goal).await }.boxed()
        }))
    }

    pub async fn verify(&self, timeline: Timeline) -> Result<Verified> {
        if timeline.membership.is_none() {
            Box::pin(self.check_unwritten(&timeline, Goal::Head)).await?;
        }
        timeline.check_has_head().map(|()| Verified(timeline))
    }

    /// Under each new lease, checks all timelines without members while object storage answers. The
    /// witnesses then stand for that check, so that a later outage stops none of them.
    pub async fn keep_checking_unwritten(&self) {
        loop {
            tokio::time::sleep(LEASE_POLL_INTERVAL).await;
            let lease = self.rollback_guard.witnessed_since();
            if lease.is_none() || lease == *self.unwritten_checked_under.lock() {
                continue;
            }
            let check = |timeline: Timeline| async move {
                while timeline.membership.is_none()
                    && let Err(error) = self.doubt_if_written(&timeline).await
                {
                    tracing::debug!(%error, "cannot check a branch that has had no writer");
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
                Ok(())
            };
            match self.rows.scan(Key::all()).try_for_each_concurrent(CHECKS_AT_ONCE, check).await {
                Ok(()) => *self.unwritten_checked_under.lock() = lease,
                Err(_) => tokio::time::sleep(RETRY_PAUSE).await,
            }
        }
    }

    async fn doubt_if_written(&self, timeline: &Timeline) -> Result<()> {
        match self.first_members(timeline.reference()).await? {
            None => Ok(()),
            first => self.store(timeline, first, Standing::InDoubt(Generation(0))).await,
        }
    }

    /// If an old copy of the catalog has passed for current, this puts the row in doubt.
    async fn check_unwritten(&self, timeline: &Timeline, goal: Goal) -> Result<()> {
        let written = || Err(Error::unavailable("the branch may have had a writer meanwhile"));
        if !self.rollback_guard.was_vouched_for() {
            self.rollback_guard.check_vouched_for().await?;
            // The wait also ends if another controller accepts a loss, and doubts every row.
            if self.rows.get(&timeline.key()).await?.is_some_and(|now| now.membership.is_some()) {
                return written();
            }
        }
        // Witnesses that have confirmed every change since it was made, or checked, would have
        // refused the copy.
        let since = self.rollback_guard.witnessed_since();
        let is_checked = since == *self.unwritten_checked_under.lock();
        if since.is_some() && (since < timeline.created_at || is_checked) {
            return Ok(());
        }
        // Earlier ones may have been given up.
        let look = self.first_members(timeline.reference());
        let first = match goal {
            Goal::Head => look.await?,
            Goal::Seal => timeout(SEAL_PATIENCE, look).await.ok().and_then(Result::ok).flatten(),
            // Nothing is built on the end that they find.
            _ => None,
        };
        if first.is_none() {
            return Ok(());
        }
        self.store(timeline, first, Standing::InDoubt(Generation(0))).await.and(written())
    }
}
