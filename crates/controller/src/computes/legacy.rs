//! Learns whether the holder of a [`Claim`], a host of Silt 0.2, has let go.
//!
//! Only its host's word counts, or an operator's. The catalog's own rows prove nothing: a lease ends
//! unheard once its host is silent, and that node can then be removed, or its name given to another.

use std::time::{Duration, Instant};

use silt_base::{BootId, Error, NodeName, Result, TimelineId};
use silt_consensus::{Claim, ClaimHolder, SOLE_WRITER_LEASE};
use silt_wire::protocol::compute;

use super::{Computes, PROMPT_ANSWER};
use crate::rows::{EndedBoot, Row};

const RELEASE_PATIENCE: Duration = Duration::from_secs(10);
const START_PATIENCE: Duration = Duration::from_secs(10);
const START_CHECK_INTERVAL: Duration = Duration::from_millis(50);

impl Computes {
    /// Succeeds once the holder can no longer answer a client.
    pub async fn end_holder(&self, claim: &Claim) -> Result<()> {
        self.ask_for(claim.holder, true).await
    }

    /// Fails as [`Self::end_holder`] would now, and changes nothing.
    pub async fn check_holder(&self, claim: &Claim) -> Result<()> {
        self.ask_for(claim.holder, false).await
    }

    /// For a holder that is fenced and gets no successor: ends it, or else waits out its lease.
    pub async fn outlast_holder(&self, claim: &Claim) {
        tokio::select! {
            Ok(()) = self.end_holder(claim) => {}
            () = tokio::time::sleep(SOLE_WRITER_LEASE) => {}
        }
    }

    /// Has the holder go on as an ordinary writer. Fails with `NotFound` if it is not running.
    pub async fn release_claim(&self, claim: &Claim) -> Result<()> {
        let ClaimHolder { host, compute, .. } = claim.holder;
        let client = compute::Client::new(&self.dialer, host).with_timeout(RELEASE_PATIENCE);
        self.nodes.unless_down(host, client.release_claim(compute)).await
    }

    /// Returns once the writer that is recorded now has been elected, or has lost its lease.
    pub async fn await_start(&self, timeline: TimelineId) -> Result<()> {
        let Some(writer) = self.writer(timeline).await? else { return Ok(()) };
        let began = Instant::now();
        while let Err(error) = self.inspect(&writer).await
            && self.writer(timeline).await?.is_some_and(|it| it.id == writer.id)
        {
            if began.elapsed() > START_PATIENCE {
                return Err(Error::unavailable(format_args!("a writer is starting: {error}")));
            }
            tokio::time::sleep(START_CHECK_INTERVAL).await;
        }
        Ok(())
    }

    /// For a run of a host that is heard. A declaration would otherwise void its later claims too.
    pub(super) async fn withdraw_declaration(&self, host: NodeName, boot: BootId) -> Result<()> {
        if let Some(mistaken) = self.rows.get(&EndedBoot::at(host, boot)).await? {
            tracing::warn!(%host, "a host that was declared off is running");
            self.rows.write(|transaction| transaction.delete(mistaken.key())).await?;
        }
        Ok(())
    }

    pub async fn is_declared_off(&self, holder: ClaimHolder) -> Result<bool> {
        Ok(self.rows.get(&EndedBoot::at(holder.host, holder.boot)).await?.is_some())
    }

    async fn ask_for(&self, holder: ClaimHolder, kill: bool) -> Result<()> {
        let ClaimHolder { host, boot, .. } = holder;
        if self.is_declared_off(holder).await? {
            return Ok(());
        }
        let client = compute::Client::new(&self.dialer, host);
        let client = client.with_timeout(PROMPT_ANSWER + SOLE_WRITER_LEASE);
        self.nodes.unless_down(host, client.answer_for(holder, kill)).await.map_err(|error| {
            Error::conflict(format_args!(
                "the branch is disposable, and its writer may still run on {host} ({error}); fork \
                 it, delete it, or bring that host back; if its machine is off for certain, an \
                 operator can run `silt node declare-off {host} {boot}`"
            ))
        })
    }
}
