//! Answers the calls of controllers and gateways.

use std::sync::Arc;

use silt_base::{ComputeId, Error, Result, TenantId, TimelineId};
use silt_wire::protocol::compute::{
    self, CancelKey, ComputeInfo, ComputeSpec, ServerLog, SessionName,
};
use silt_wire::term_port::Pass;
use silt_wire::{ComputeMode, Principal, Role};

use super::roster::Entry;
use super::{Host, early, forwarding};
use crate::disk_work::on_disk;
use crate::metrics::METRICS;
use crate::session;
use crate::standing::Stage;

/// The host as its callers see it.
pub(super) struct Calls(pub(super) Arc<Host>);

impl compute::Service for Calls {
    async fn start(&self, caller: &Principal, spec: ComputeSpec) -> Result<ComputeInfo> {
        caller.require(&[Role::Controller])?;
        let writes = (spec.mode == ComputeMode::Writer).then_some(spec.lineage.timeline.id);
        let (entry, is_new) = self.0.roster.lock().enrol(spec.id, writes)?;
        entry.standing.raise(if spec.awaits_announcement {
            Stage::Leased
        } else {
            Stage::Confirmed
        });
        if is_new {
            tokio::spawn(self.0.clone().tend(spec, entry.clone()));
        }
        let compute = entry.started().await?;
        if entry.closing.check().is_err() {
            // A controller of 0.2 kills a compute whose start has failed, and so cuts its stop short.
            entry.silenced.cancelled().await;
        }
        compute.termination().check().and(entry.closing.check()).map_err(session::over)?;
        Ok(compute.info())
    }

    async fn start_early(&self, caller: &Principal, spec: ComputeSpec) -> Result<()> {
        caller.require(&[Role::Controller])?;
        if spec.mode != ComputeMode::Writer || !spec.is_first_writer {
            return Err(Error::invalid("only a timeline's first writer is started early"));
        }
        let (entry, is_new) =
            self.0.roster.lock().enrol(spec.id, Some(spec.lineage.timeline.id))?;
        entry.standing.note_early_start();
        METRICS.early_starts.inc();
        if is_new {
            tokio::spawn(self.0.clone().tend(spec.clone(), entry.clone()));
        }
        tokio::spawn(early::follow_up(self.0.node.clone(), spec, entry));
        Ok(())
    }

    async fn stop(&self, caller: &Principal, id: ComputeId, kill: bool) -> Result<()> {
        caller.require(&[Role::Controller])?;
        let reason = Error::unavailable("it was told to");
        let entry = self.0.roster.lock().find_or_bar(id, &reason);
        let Some(entry) = entry else { return Ok(()) };
        entry.stop(reason, kill).await;
        entry.kept.get().filter(|_| !kill).cloned().unwrap_or(Ok(()))
    }

    async fn stop_if_unused(&self, caller: &Principal, id: ComputeId) -> Result<bool> {
        caller.require(&[Role::Controller])?;
        let entry = self.0.roster.lock().find(id)?;
        if let Some(compute) = entry.compute() {
            compute.close_if_unused().await;
        }
        Ok(entry.closing.check().is_err())
    }

    async fn has_kept_unlogged_data(&self, caller: &Principal, id: ComputeId) -> Result<bool> {
        caller.require(&[Role::Controller])?;
        Ok(self.0.roster.lock().has_kept(id) == Some(true))
    }

    async fn check_storage(&self, caller: &Principal, id: ComputeId) -> Result<()> {
        caller.require(&[Role::Controller])?;
        let entry = self.0.roster.lock().find(id)?;
        entry.started().await?.check_storage().await
    }

    async fn is_over(&self, caller: &Principal, id: ComputeId) -> Result<bool> {
        caller.require(&[Role::Gateway])?;
        Ok(!self.0.roster.lock().entries.contains_key(&id))
    }

    async fn find_sessions(
        &self,
        caller: &Principal,
        keys: Vec<CancelKey>,
    ) -> Result<Vec<(CancelKey, ComputeId)>> {
        caller.require(&[Role::Gateway])?;
        Ok(self.0.cancel_keys.find(&keys))
    }

    async fn confirm_session(
        &self,
        caller: &Principal,
        session: SessionName,
        takes_holds: bool,
    ) -> Result<Option<Pass>> {
        caller.require(&[Role::Gateway])?;
        let entry = self.0.roster.lock().find(session.compute)?;
        forwarding::confirm(&entry, &session, takes_holds).await
    }

    async fn cancel_start(&self, caller: &Principal, id: ComputeId) -> Result<Option<ComputeInfo>> {
        caller.require(&[Role::Controller])?;
        let reason = Error::unavailable("its start was cancelled");
        let entry = self.0.roster.lock().find_or_bar(id, &reason);
        let Some(entry) = entry else { return Ok(None) };
        if entry.compute().is_none() {
            // That ends a start at once, unless it has taken over unlogged data, which it must save.
            entry.dismiss(reason.clone(), false);
        }
        if let Ok(compute) = entry.started().await
            && compute.termination().check().is_ok()
        {
            return Ok(Some(compute.info()));
        }
        entry.stop(reason, true).await;
        Ok(None)
    }

    async fn kill_writers(&self, caller: &Principal, timeline: TimelineId) -> Result<()> {
        caller.require(&[Role::Controller])?;
        let mut writers = Vec::from_iter(self.0.roster.lock().entries.values().cloned());
        writers.retain(|entry| entry.writes == Some(timeline));
        let kill = |entry: Arc<Entry>| async move {
            entry.stop(Error::unavailable("it was told to"), true).await;
        };
        futures::future::join_all(writers.into_iter().map(kill)).await;
        Ok(())
    }

    async fn protect(&self, caller: &Principal, id: ComputeId, is_protected: bool) -> Result<()> {
        caller.require(&[Role::Controller])?;
        let entry = self.0.roster.lock().find(id)?;
        entry.started().await?.set_protected(is_protected);
        Ok(())
    }

    async fn save_commits(&self, caller: &Principal, id: ComputeId) -> Result<()> {
        caller.require(&[Role::Controller])?;
        let entry = self.0.roster.lock().find(id)?;
        let compute = entry.started().await?;
        compute.wal.save_asynchronous_commits(|| compute.sessions.connect_host()).await
    }

    async fn remove_remnants(
        &self,
        caller: &Principal,
        id: ComputeId,
        rewrites: bool,
    ) -> Result<()> {
        caller.require(&[Role::Controller])?;
        let entry = self.0.roster.lock().find(id)?;
        let compute = entry.started().await?;
        let remove = async {
            compute.repaired.wait().await.clone()?;
            let _turn = compute.removing_remnants.lock().await;
            crate::remnants::remove(&compute.sessions, rewrites).await
        };
        entry.closing.interrupt(compute.termination().guard(Box::pin(remove))).await??
    }

    async fn forget(&self, caller: &Principal, timeline: TimelineId, is_read: bool) -> Result<()> {
        caller.require(&[Role::Controller])?;
        if !is_read {
            self.0.services.page_caches.forget(timeline).await;
        }
        let statistics = self.0.services.statistics.clone();
        on_disk(move || statistics.forget(timeline)).await
    }

    async fn server_logs(
        &self,
        caller: &Principal,
        timeline: TimelineId,
    ) -> Result<Vec<ServerLog>> {
        caller.require(&[Role::Controller])?;
        Ok(self.0.server_logs.of(timeline))
    }

    async fn evict(&self, caller: &Principal, tenant: TenantId) -> Result<()> {
        caller.require(&[Role::Controller])?;
        self.0.services.page_caches.evict(tenant).await;
        Ok(())
    }

    async fn admit_clients(&self, caller: &Principal, id: ComputeId) -> Result<ComputeInfo> {
        caller.require(&[Role::Controller])?;
        self.0.roster.lock().find(id)?.standing.raise(Stage::Confirmed);
        self.inspect(caller, id).await
    }

    async fn inspect(&self, caller: &Principal, id: ComputeId) -> Result<ComputeInfo> {
        caller.require(&[Role::Controller])?;
        let entry = self.0.roster.lock().find(id)?;
        let compute = entry.started().await.map_err(session::over)?;
        compute.termination().check().map_err(session::over)?;
        Ok(compute.info())
    }
}
