//! Stopping and fencing a branch's computes while it keeps its timeline.

use std::ops::ControlFlow::{Break, Continue};

use futures::future::join_all;
use silt_base::{Context, Error, ErrorKind, Result};
use silt_wire::protocol::compute::ROUND_AGE_MAX;

use super::{BranchPath, Branches};
use crate::computes::Unlogged;
use crate::rows::{Branch, Receipt, RequestId, Slot, Tenant, TenantFacts, Timeline};

impl Branches {
    /// Returns why a stop that was to be clean leaves unlogged tables empty, if it does.
    pub async fn stop(
        &self,
        path: BranchPath<'_>,
        kill: bool,
        request: RequestId,
    ) -> Result<Option<Error>> {
        // The computes are listed while the request is unanswered, so a late copy hits no later one.
        let begin = self.rows.transact(|transaction| async move {
            if let Some(receipt) = Receipt::find(&transaction, request).await? {
                return Ok(Break(receipt.made));
            }
            let branch = match transaction.get(&path.key()).await? {
                // Its change may be waiting for the very stop that is to be cut short.
                Some(branch) if kill && !branch.is_reserved() => branch,
                _ => self.settled(&transaction, path).await?,
            };
            request.caller.require_access(&branch)?;
            transaction.prefetch(Slot::of_writers(branch.timeline)).await?;
            let slots = self.rows.all(Slot::of(branch.timeline)).await?;
            let (timeline, is_changing) = (branch.timeline_ref(), branch.change.is_some());
            transaction.touch(&Branch { stops: branch.stops.wrapping_add(1), ..branch });
            Ok(Continue((timeline, slots, is_changing)))
        });
        let (timeline, slots, is_changing) = match begin.await? {
            Break(loss) => return Ok(loss.map(Error::conflict)),
            Continue(listed) => listed,
        };
        // Whoever asked for the change must hear of the loss too.
        if is_changing {
            for writer in slots.iter().flat_map(Slot::computes) {
                if writer.is_writer() {
                    self.computes.record_doubt(writer).await?;
                }
            }
        }
        // The row alone would not do: a stop that waited for the same writer may have cleared its doubt.
        let (mut loss, is_in_doubt) = match self.computes.stop_in(&slots, kill).await? {
            Unlogged::Lost(loss) => (Some(loss), false),
            heard => (None, matches!(heard, Unlogged::InDoubt)),
        };
        if loss.is_none()
            && !kill
            && let Some(timeline) = self.rows.get(&Timeline::at(timeline)).await?
            && (timeline.may_have_crashed || is_in_doubt)
        {
            let judged = Box::pin(self.loss_by_last_stop(&timeline)).await;
            loss = judged.context("it has stopped, but may not have saved unlogged tables")?;
        }
        let made = &loss.map(|loss| loss.to_string());
        let record = self.rows.transact(|transaction| async move {
            let key = Timeline::at(timeline);
            let (receipt, timeline) =
                tokio::try_join!(Receipt::find(&transaction, request), transaction.get(&key))?;
            // Another copy of the request may have taken the doubt away.
            if let Some(receipt) = receipt {
                return Ok(receipt.made.or(made.clone()));
            }
            if let Some(timeline) = timeline.filter(|it| it.may_have_crashed && !is_changing) {
                transaction.put(&Timeline { may_have_crashed: false, ..timeline });
            }
            transaction.put(&Receipt { made: made.clone(), ..Receipt::new(request) });
            path.audit(request, "compute.stop").record(&transaction);
            Ok(made.clone())
        });
        Ok(record.await?.map(Error::conflict))
    }

    /// Ends the sessions of a branch whose tenant is being deleted, and may be undeleted. Whatever
    /// has started after an undelete is left alone, however late this runs.
    pub async fn suspend_with_tenant(&self, tenant: &TenantFacts, branch: &Branch) -> Result<()> {
        let is_marked = || async {
            let now = self.rows.get(&Tenant::at(&tenant.name)).await?;
            Ok(now.is_some_and(|now| now.facts.id == tenant.id && now.is_being_deleted))
        };
        let key = Timeline::at(branch.timeline_ref());
        let stop_and_fence = async {
            let slots = self.rows.all(Slot::of(branch.timeline)).await?;
            if !slots.is_empty() && is_marked().await? {
                let computes = slots.iter().flat_map(Slot::computes);
                let stops = Vec::from_iter(computes.map(|it| self.computes.end_sessions(it)));
                join_all(stops).await.into_iter().collect::<Result<()>>()?;
                // Its election has fenced all before it, and a fence now would cut its save short.
                if let Some(writer) = self.computes.writer(branch.timeline).await?
                    && let Ok(info) = self.computes.inspect(&writer).await
                    && info.stop_stalled_for.is_some()
                {
                    return Ok(());
                }
            }
            match self.rows.get(&key).await? {
                Some(timeline) => self.depose_if(&timeline, is_marked).await,
                None => Ok(()),
            }
        };
        let Err(error) = stop_and_fence.await else { return Ok(()) };
        match self.rows.get(&key).await? {
            Some(timeline) if !timeline.is_ended && is_marked().await? => {
                self.fence_without_quorum(&timeline, error).await
            }
            _ => Ok(()),
        }
    }

    /// Ends the sessions of a writer whose host counts as down, and so has not been told to stop it.
    /// No writer is hit that was elected after `is_due` was asked.
    pub(super) async fn depose_if<F: Future<Output = Result<bool>>>(
        &self,
        timeline: &Timeline,
        is_due: impl Fn() -> F,
    ) -> Result<()> {
        let log = self.history.log(timeline);
        while log.membership().is_some() {
            let seen = log.head_in_detail().await?;
            if !is_due().await? {
                break;
            }
            match log.depose_writer_of(&seen).await {
                Err(error) if error.kind() == ErrorKind::Superseded => {
                    if log.head_in_detail().await?.term == seen.term {
                        return Err(Error::unavailable(error));
                    }
                }
                Err(error) => return Err(error),
                Ok(_) => break,
            }
        }
        // Until then, a writer that its host has not stopped may rely on its last round.
        if timeline.has_lost_a_writer {
            tokio::time::sleep(ROUND_AGE_MAX).await;
        }
        Ok(())
    }
}
