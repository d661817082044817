//! What a replica's wake has beyond any other.
//!
//! Postgres admits no client to a standby before it has replayed a list of the running transactions. So
//! the writer is woken before the replica's lease is taken, and logs that list after it. Where that fails,
//! as without a majority of acceptors, the replica is fixed at the last LSN that is known to be saved.

use std::convert::Infallible;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use silt_base::{ClusterVersion, Error, ErrorKind, Lsn, NodeName, Result};
use silt_wire::protocol::compute::{ComputeInfo, ComputeSpec, ReplicaStart};

use super::facts::Facts;
use super::{ComputePlan, Occasion, Waker};
use crate::rows::Timeline;

/// How long no majority may answer before a replica does without its writer.
const OUTAGE_PATIENCE: Duration = Duration::from_secs(2);
/// How often the writer logs a new list for a replica that is still starting.
const LIST_INTERVAL: Duration = Duration::from_secs(1);

impl Waker {
    /// Fails unless every node knows what a replica is.
    pub async fn check_replicas_allowed(&self) -> Result<()> {
        let is_allowed = |version| version >= ClusterVersion::PRIMARIES;
        if self.version.current().is_some_and(is_allowed) || is_allowed(self.version.read().await?)
        {
            return Ok(());
        }
        Err(Error::conflict("replicas need a newer cluster version: run `silt upgrade finish`"))
    }

    /// Returns the writer's host, if a writer runs. A first writer changes the timeline's row, so the
    /// replica's plan is then made again, with the acceptors.
    pub(super) fn wake_writer_for_replica<'a>(
        &'a self,
        facts: &'a Facts,
    ) -> BoxFuture<'a, Result<Option<NodeName>>> {
        let wake = async move {
            self.check_replicas_allowed().await?;
            let has_acceptors =
                facts.timeline.membership.is_some() && !facts.timeline.is_membership_unverified();
            let wake = self.wake(facts.path(), Occasion::Replica { stops: facts.branch.stops });
            match self.unless_outage(&facts.timeline, wake).await {
                Ok((writer, _)) => Ok(Some(writer.host)),
                // A fixed replica could not learn that its branch has moved on.
                Err(error) if !has_acceptors => Err(error),
                Err(error) => {
                    tracing::warn!(%error, "the replica of {} finds no writer", facts.path());
                    Ok(None)
                }
            }
        };
        wake.boxed()
    }

    /// The lease is committed, so cleanup passes no LSN from now on that the replica may begin at.
    pub(super) async fn start_replica(
        &self,
        ComputePlan { compute, timeline, label, new_lease, .. }: &ComputePlan,
        spec: ComputeSpec,
    ) -> Result<ComputeInfo> {
        let prepare = async {
            match self.have_writer_prepare(timeline).await {
                // It cannot write, or has indexes that are not repaired.
                Err(error) if error.kind() == ErrorKind::Conflict => Err(error),
                prepared => Ok(prepared),
            }
        };
        let prepared = match new_lease {
            Some(lease) if lease.lacks_writer => None,
            _ => self.unless_outage(timeline, prepare).await.ok(),
        };
        let start = match prepared {
            // If the writer has ended since its wake, the next attempt wakes another.
            Some(prepared) => ReplicaStart::Following(prepared.map_err(Error::superseded)?),
            None => {
                tracing::warn!("the replica of {label} has no writer, and so is fixed");
                ReplicaStart::Fixed(self.last_known_saved(timeline).await?)
            }
        };
        let host = self.computes.host(compute);
        tokio::select! {
            started = host.start(ComputeSpec { replica_start: Some(start), ..spec }) => started,
            never = self.keep_listing(timeline) => match never {},
        }
    }

    async fn have_writer_prepare(&self, timeline: &Timeline) -> Result<Lsn> {
        let writer = self.computes.writer(timeline.id).await?;
        let writer = writer.ok_or_else(|| Error::unavailable("the branch has no writer"))?;
        let host = self.computes.host(&writer);
        self.nodes.unless_down(writer.host, host.prepare_replica(writer.id)).await
    }

    /// A list lacks the subtransactions of a transaction that has over 64. Postgres then waits for a
    /// later list, which the writer by itself would log only after 15 s.
    async fn keep_listing(&self, timeline: &Timeline) -> Infallible {
        loop {
            tokio::time::sleep(LIST_INTERVAL).await;
            self.have_writer_prepare(timeline).await.ok();
        }
    }

    /// An acceptor that lags may name an LSN whose pages are gone. What is uploaded is still kept.
    async fn last_known_saved(&self, timeline: &Timeline) -> Result<Lsn> {
        let log = self.history.log(timeline);
        let (heard, uploads) =
            tokio::join!(log.last_known_saved(Lsn::MAX), self.history.uploads(timeline));
        Ok(uploads?.everywhere().max(timeline.start).max(heard.unwrap_or_default()))
    }

    async fn unless_outage<T>(
        &self,
        timeline: &Timeline,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let log = self.history.log(timeline);
        tokio::select! {
            biased;
            done = work => done,
            outage = log.outage(OUTAGE_PATIENCE) => Err(outage),
        }
    }
}
