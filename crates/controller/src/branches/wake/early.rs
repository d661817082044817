//! Has a host start a new fork's writer beside the commit that records it.
//!
//! The host is told what this attempt has read, which may be guesses. It is not elected, and so reaches
//! no client, until it is told that the commit has compared them all.

use std::sync::Arc;

use silt_base::{ComputeId, Error, Lsn, Result};

use super::launch::Launch;
use super::spec::{StartOptions, Storage};
use super::{ComputePlan, Waker};
use crate::computes::Computes;
use crate::history::{self, Ancestry};
use crate::rows::{Compute, Owners, Slot, Timeline, TimelineRef, Transaction};

/// A fork with more is started after its commit, which would have to compare each.
const ANCESTORS_MAX: u32 = 16;

/// The rows that say where a fork's pages are.
pub struct StorageFacts {
    /// The parent's.
    ancestry: Ancestry,
    owners: Owners,
}

impl StorageFacts {
    /// `None` if there are too many, or one is gone.
    pub async fn read(transaction: &Transaction, parent: &Timeline) -> Result<Option<Self>> {
        if parent.depth >= ANCESTORS_MAX {
            return Ok(None);
        }
        let mut ancestry = Ancestry::of(parent.clone());
        while let Some(next) = ancestry.next_for(Lsn::ZERO) {
            let Some(row) = transaction.get(&Timeline::at(next)).await? else { return Ok(None) };
            ancestry.push(row);
        }
        let owners = transaction.get(&Owners::at(parent.tenant.id)).await?;
        Ok(owners.map(|owners| Self { ancestry, owners }))
    }
}

/// A start that is cancelled when this is dropped, unless it is kept.
pub struct EarlyStart {
    computes: Arc<Computes>,
    compute: Option<Compute>,
}

impl EarlyStart {
    pub fn keep(mut self) {
        self.compute = None;
    }
}

impl Drop for EarlyStart {
    fn drop(&mut self) {
        // A commit without an answer may have been applied, and another controller may have started
        // the compute for clients. This call leaves such a one running.
        if let Some(compute) = self.compute.take() {
            let computes = self.computes.clone();
            tokio::spawn(async move { computes.cancel_start(&compute).await });
        }
    }
}

impl Waker {
    /// Like [`Self::prepare`], and calls the host at once if `facts` tell it all that it needs. A
    /// host of the previous release fails that call, and so starts the compute after the commit.
    pub(super) fn start_early(
        &self,
        plan: ComputePlan,
        facts: Option<StorageFacts>,
    ) -> (Launch, Option<EarlyStart>) {
        let told = facts.and_then(|StorageFacts { ancestry, owners }| {
            let routes = self.shards.routes_unless_moving(&owners)?;
            let storage = Storage::new(&plan, &ancestry.of_fork(&plan.timeline)?, routes);
            let (version, options) = (self.version.current()?, self.options_ahead(&plan));
            Some((self.spec(version, &plan, storage.clone(), options).ok()?, storage))
        });
        let Some((spec, storage)) = told else { return (self.prepare(plan), None) };
        let (host, compute) = (self.computes.host(&plan.compute), Some(plan.compute.clone()));
        let launch = Launch::started_early(plan, storage, spec.clone());
        tokio::spawn(async move { host.start_early(spec).await });
        (launch, Some(EarlyStart { computes: self.computes.clone(), compute }))
    }

    /// For a writer that is started together with its fork.
    pub(super) fn options_ahead(&self, plan: &ComputePlan) -> StartOptions {
        let (postgres, host) = (plan.timeline.tenant.postgres, plan.compute.host);
        let may_decline = self.has_other_host(Some(postgres), &[host]);
        StartOptions { may_decline, awaits_announcement: true }
    }

    /// For a host that has heard no more of an early start. It does what that fork's controller
    /// would have done after its commit.
    pub async fn confirm_writer(&self, timeline: TimelineRef, compute: ComputeId) -> Result<()> {
        let read = self.rows.transact(|transaction| async move {
            let key = Slot::of_writers(timeline.id);
            let (slot, row) =
                tokio::try_join!(transaction.get(&key), history::row_of(&transaction, timeline))?;
            match slot.and_then(|it| it.current).is_some_and(|it| it.id == compute) {
                true => Ok(row),
                false => Err(Error::not_found("the catalog has no such writer")),
            }
        });
        self.announcements.finish(&read.await?, None).await
    }
}
