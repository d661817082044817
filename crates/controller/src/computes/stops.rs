//! Has hosts stop computes, cleanly unless a kill is asked for.

use std::time::{Duration, Instant};

use futures::future::join_all;
use silt_base::{Error, ErrorKind, Result, TimelineId};
use silt_wire::Role;
use silt_wire::protocol::compute::ComputeInfo;
use tokio::time::sleep;

use super::{Computes, Ending, PROMPT_ANSWER};
use crate::cluster::roster::Known;
use crate::rows::{Compute, Row, Slot};

/// Any role can hold up a shutdown. So a fence waits only this long for a stop that makes no progress.
const STALL_PATIENCE: Duration = Duration::from_secs(3);
const STALL_PATIENCE_FOR_UNLOGGED: Duration = Duration::from_secs(30);
/// How long a fork waits for its parent's save. A client repeats a failed request for a little longer.
const FORK_PATIENCE: Duration = Duration::from_secs(8);
const PROGRESS_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// After this a request is answered, and its stop goes on.
const OUTCOME_PATIENCE: Duration = Duration::from_secs(25);
const STILL_STOPPING: &str =
    "the compute is still stopping; `silt compute stop --kill` would crash it";
const STALLED: &str = "Postgres does not shut down, and a kill would empty its unlogged tables. The \
    change takes effect once it has stopped; `silt compute stop --kill` gives up those rows";
/// A host that has died counts as down sooner than this.
const SILENCE_PATIENCE: Duration = Duration::from_secs(5);

/// What a stop has heard of a writer's unlogged data.
pub enum Unlogged {
    Saved,
    InDoubt,
    Lost(Error),
}

/// What becomes of a stop that makes no progress.
#[derive(Clone, Copy, PartialEq, Eq)]
enum OnStall {
    Kill,
    /// It is killed only if it has no unlogged data.
    SpareRows,
}

impl Computes {
    /// Stops a compute and ends its lease. If its host is down, the host is told when it is back.
    pub async fn stop(&self, compute: &Compute, kill: bool) -> Result<()> {
        self.stop_and_tell_loss(compute, kill).await.map(drop)
    }

    /// Kills the writer and the read-only computes that were started for `timeline`.
    pub async fn kill_all(&self, timeline: TimelineId) -> Result<()> {
        self.stop_in(&self.rows.all(Slot::of(timeline)).await?, true).await.map(drop)
    }

    /// Stops the computes of `slots`, and returns the worst that became of their unlogged data.
    pub async fn stop_in(&self, slots: &[Slot], kill: bool) -> Result<Unlogged> {
        let computes = slots.iter().flat_map(Slot::computes);
        let stops = join_all(computes.map(|compute| self.stop_and_tell_loss(compute, kill))).await;
        stops.into_iter().try_fold(Unlogged::Saved, |worst, stop| {
            Ok(match (worst, stop?) {
                (worse @ Unlogged::Lost(_), _) | (worse, Unlogged::Saved) | (_, worse) => worse,
            })
        })
    }

    /// Like a clean [`Self::stop`], for a compute that is about to be fenced. It waits for as long as
    /// the stop advances, and kills one that stalls. If that would cost unlogged rows, it fails as
    /// `Busy` instead, and the stop goes on.
    pub async fn stop_unless_stalled(&self, compute: &Compute) -> Result<()> {
        loop {
            let stopped = self.try_stop_unless_stalled(compute, OnStall::SpareRows).await;
            if stopped != Err(Error::busy(STILL_STOPPING)) {
                return stopped;
            }
        }
    }

    /// Like [`Self::stop_unless_stalled`], where only the sessions must end. A stop begins with that.
    pub async fn end_sessions(&self, compute: &Compute) -> Result<()> {
        match self.stop_unless_stalled(compute).await {
            Err(error) if error == Error::busy(STALLED) => Ok(()),
            stopped => stopped,
        }
    }

    /// Gives up waiting after [`OUTCOME_PATIENCE`].
    async fn try_stop_unless_stalled(&self, compute: &Compute, on_stall: OnStall) -> Result<()> {
        tokio::select! {
            stopped = self.stop(compute, false) => stopped,
            info = self.until_stalled(compute, STALL_PATIENCE_FOR_UNLOGGED) => {
                if info.has_unlogged_data && on_stall == OnStall::SpareRows {
                    return Err(Error::busy(STALLED));
                }
                tracing::warn!(compute = %compute.id, "its stop has stalled, so it is killed");
                self.record_doubt(compute).await?;
                self.stop(compute, true).await
            }
        }
    }

    /// Stops the timeline's writer cleanly if it has no session, and waits a while for that. Returns
    /// whether its WAL may have grown. No failure matters to the caller, a fork that can do without.
    pub async fn stop_if_unused(&self, timeline: TimelineId) -> bool {
        let Ok(Some(writer)) = &self.writer(timeline).await else { return true };
        let host = self.host(writer).with_timeout(PROMPT_ANSWER);
        match self.nodes.unless_down(writer.host, host.stop_if_unused(writer.id)).await {
            Ok(true) => {}
            answer => return answer.is_err_and(|it| it.kind() == ErrorKind::NotFound),
        }
        tokio::select! {
            _ = self.stop(writer, false) => {}
            _ = self.until_stalled(writer, STALL_PATIENCE) => {}
            () = sleep(FORK_PATIENCE) => {}
        }
        true
    }

    /// Whether any host counts as down, and so may still have a stop to finish.
    pub fn is_any_host_down(&self) -> bool {
        self.nodes.roster().all().any(|node| node.row.role == Role::Compute && node.is_down())
    }

    /// Whether a compute on a broken host still does its work. The host may then only be starved.
    pub async fn is_still_served(&self, compute: &Compute) -> bool {
        let may_be_starved =
            self.nodes.roster().get(compute.host).is_some_and(Known::may_be_starved);
        let host = self.host(compute).with_timeout(PROMPT_ANSWER);
        may_be_starved && host.check_storage(compute.id).await.is_ok()
    }

    /// Ends a compute on a broken host, unless it is still served.
    pub async fn evacuate(&self, compute: &Compute, host: &Known) -> Result<()> {
        let prompt = self.host(compute).with_timeout(PROMPT_ANSWER);
        let (is_served, info) =
            tokio::join!(self.is_still_served(compute), prompt.inspect(compute.id));
        match info {
            _ if is_served => Ok(()),
            // It has lost its storage, so its clients would wait for a stop that can save nothing.
            Ok(info) if host.may_be_starved() && !info.has_unlogged_data => {
                self.stop(compute, true).await
            }
            _ => self.try_stop_unless_stalled(compute, OnStall::Kill).await,
        }
    }

    /// Has the timeline's writer save all that it holds, where the state lives on behind a seal.
    /// It gives up on a silent host without waiting for that to count as down.
    pub async fn stop_before_seal(&self, timeline: TimelineId) -> Result<()> {
        let Some(writer) = &self.writer(timeline).await? else { return Ok(()) };
        let stopped = tokio::select! {
            stopped = self.stop_unless_stalled(writer) => stopped,
            silence = self.until_silent(writer) => Err(silence),
        };
        match stopped {
            Err(error) if error != Error::busy(STALLED) => self.record_doubt(writer).await,
            stopped => stopped,
        }
    }

    async fn stop_and_tell_loss(&self, compute: &Compute, kill: bool) -> Result<Unlogged> {
        let unless_saved = |is_saved: bool| match is_saved || !compute.is_writer() {
            true => Unlogged::Saved,
            false => Unlogged::InDoubt,
        };
        let answer = match kill {
            true => {
                self.nodes
                    .unless_down(compute.host, self.host(compute).stop(compute.id, true))
                    .await
            }
            false => self.ask_for_clean_stop(compute).await,
        };
        match answer {
            Err(loss) if loss.kind() == ErrorKind::Conflict => {
                self.record_vanished(compute).await.map(|()| Unlogged::Lost(loss))
            }
            Err(slow) if slow.kind() == ErrorKind::Busy => Err(slow),
            Err(error) if !self.nodes.roster().is_down(compute.host) => Err(error),
            // That one can stop it cleanly.
            Err(error) if !kill && self.nodes.is_reached_by_another_controller(compute.host) => {
                Err(error)
            }
            Err(_) => self.record_lost(compute).await.map(|()| unless_saved(false)),
            Ok(()) if kill => self.record_gone(compute).await.map(|()| unless_saved(false)),
            Ok(()) => self.record_over(compute).await.map(unless_saved),
        }
    }

    /// Waits for the outcome, since a repeat could find a successor in its place. A host that counts as
    /// down may still be saving, so it is given up only if it is silent too.
    async fn ask_for_clean_stop(&self, compute: &Compute) -> Result<()> {
        let (host, prompt) = (self.host(compute), self.host(compute).with_timeout(PROMPT_ANSWER));
        let is_heard = || self.nodes.roster().get(compute.host).is_some_and(|it| !it.is_silent());
        let is_down = || self.nodes.roster().is_down(compute.host);
        let began = Instant::now();
        loop {
            let error =
                match self.nodes.unless_down(compute.host, host.stop(compute.id, false)).await {
                    Err(error) if error.kind() == ErrorKind::Unavailable && is_heard() => error,
                    answer => return answer,
                };
            match prompt.inspect(compute.id).await {
                Ok(_) if began.elapsed() < OUTCOME_PATIENCE => {}
                Ok(_) => return Err(Error::busy(STILL_STOPPING)),
                Err(over) if over.kind() == ErrorKind::NotFound => {
                    return prompt.stop(compute.id, true).await;
                }
                // A host that has stopped takes no calls, but has reported.
                Err(_) if self.rows.get(&compute.key()).await?.is_none() => return Ok(()),
                Err(_) if began.elapsed() < SILENCE_PATIENCE && !is_down() => {}
                Err(_) => return Err(error),
            }
            sleep(PROGRESS_CHECK_INTERVAL).await;
        }
    }

    /// Ends the lease of a compute that its host says is over. Returns whether its end was clean.
    pub async fn record_over(&self, compute: &Compute) -> Result<bool> {
        let host = self.host(compute).with_timeout(PROMPT_ANSWER);
        match !compute.is_writer() || host.has_kept_unlogged_data(compute.id).await == Ok(true) {
            true => self.end_lease(compute, Ending::Clean).await.map(|()| true),
            false => self.record_vanished(compute).await.map(|()| false),
        }
    }

    async fn until_stalled(&self, compute: &Compute, with_unlogged: Duration) -> ComputeInfo {
        let host = self.host(compute).with_timeout(PROMPT_ANSWER);
        loop {
            sleep(PROGRESS_CHECK_INTERVAL).await;
            let Ok(info) = host.inspect(compute.id).await else { continue };
            let patience = if info.has_unlogged_data { with_unlogged } else { STALL_PATIENCE };
            if info.stop_stalled_for >= Some(patience) {
                return info;
            }
        }
    }

    async fn until_silent(&self, compute: &Compute) -> Error {
        let host = self.host(compute).with_timeout(PROMPT_ANSWER);
        loop {
            sleep(PROGRESS_CHECK_INTERVAL).await;
            match host.inspect(compute.id).await {
                Err(error) if error.kind() != ErrorKind::NotFound => return error,
                _ => {}
            }
        }
    }
}
