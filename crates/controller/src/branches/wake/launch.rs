//! Has a host start a compute that the catalog has recorded, or finds it running.

use std::future::{pending, ready};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, Shared};
use silt_base::waits::{self, Waits};
use silt_base::{Error, ErrorKind, Lsn, Result};
use silt_wire::ComputeMode;
use silt_wire::protocol::compute::{ComputeInfo, ComputeSpec};

use super::spec::{StartOptions, Storage};
use super::{ComputePlan, Waker, announcements};
use crate::cluster::hosts::{self, PlacementHints};
use crate::rows::Timeline;

const PAUSE: Duration = Duration::from_millis(50);

/// A plan, and the reads that its host needs besides.
pub struct Launch {
    pub plan: ComputePlan,
    /// It makes progress only [`beside`] the commit, after [`Waker::warm`], and while it is awaited.
    storage: Shared<BoxFuture<'static, (Result<Storage>, Waits)>>,
    /// What its host has been told beside the commit, and is told again after it.
    early_spec: Option<ComputeSpec>,
}

impl Launch {
    pub fn started_early(plan: ComputePlan, storage: Storage, spec: ComputeSpec) -> Self {
        let storage = ready((Ok(storage), Waits::default())).boxed().shared();
        Self { plan, storage, early_spec: Some(spec) }
    }
}

/// How an attempt to reach a compute ended.
pub enum Outcome {
    Running(ComputeInfo),
    /// Its host could not start it. The cause may lie in the host, or in the branch.
    Refused(Error),
    /// Its host is full or does not answer, so the next attempt should pick another if it can.
    Elsewhere(Error),
    /// Its host is short of memory, and would make room only if no other will do.
    Declined(Error),
    Again(Error),
}

/// Awaits `commit`, and meanwhile reads what the host of `launch` needs. Those reads end with
/// `launch`, if the commit fails.
pub async fn beside<T>(launch: Option<&Launch>, commit: impl Future<Output = T>) -> T {
    let reads = OptionFuture::from(launch.map(|it| it.storage.clone()));
    tokio::select! {
        biased;
        outcome = commit => outcome,
        never = reads.then(|_| pending()) => never,
    }
}

impl Waker {
    /// This does nothing yet.
    pub(super) fn prepare(&self, plan: ComputePlan) -> Launch {
        let storage = Storage::read(self.history.clone(), self.shards.clone(), plan.clone());
        Launch { storage: waits::apart(storage).boxed().shared(), plan, early_spec: None }
    }

    /// Has page servers fetch what a compute that is committed will read.
    pub(super) fn warm(&self, Launch { plan, storage, .. }: &Launch) {
        let at = if plan.first_members().is_some() { plan.timeline.start } else { Lsn::MAX };
        let (residency, storage) = (self.shards.residency.clone(), storage.clone());
        tokio::spawn(async move {
            if let (Ok(Storage { lineage, routes, .. }), _) = storage.await {
                residency.warm_beside(lineage, routes, at);
            }
        });
    }

    /// Starts a new fork's writer beside its announcement, and has it answer clients once that is made.
    /// After a failure, the first login's wake does what is left.
    pub(super) async fn start_ahead(&self, launch: Launch, announcement: announcements::Outcome) {
        let ComputePlan { compute, label, .. } = &launch.plan;
        let host = compute.host;
        let admit = || async {
            announcement.clone().await.0?;
            self.computes.admit_clients(compute).await
        };
        let (outcome, admitted) = tokio::join!(
            self.start(&launch, self.options_ahead(&launch.plan)),
            waits::uncounted(admit())
        );
        match outcome {
            Ok(Outcome::Running(_)) => {
                // The call may have overtaken the start.
                if admitted.is_err() {
                    admit().await.ok();
                }
                self.nodes.roster().note_start(host, &[]);
            }
            Ok(
                Outcome::Refused(error)
                | Outcome::Elsewhere(error)
                | Outcome::Declined(error)
                | Outcome::Again(error),
            )
            | Err(error) => tracing::debug!(%host, %error, "cannot start {label} ahead"),
        }
    }

    /// Starts a new compute, or finds one that was recorded before. A writer's announcement must
    /// not be due.
    pub(super) async fn reach(&self, launch: &Launch, may_decline: bool) -> Result<Outcome> {
        let options = StartOptions { may_decline, awaits_announcement: false };
        if launch.plan.new_lease.is_some() {
            return self.start(launch, options).await;
        }
        let compute = &launch.plan.compute;
        let error = match self.computes.admit_clients(compute).await {
            Ok(info) => return Ok(Outcome::Running(info)),
            Err(error) => error,
        };
        if self.nodes.roster().get(compute.host).is_none() {
            self.nodes.sync().await?;
        }
        // A host that misses one call may be serving clients, so it is given until it is lost.
        let is_unknown = error.kind() == ErrorKind::NotFound;
        let is_lost = self.computes.has_lost_host(compute);
        if is_unknown && (is_lost || self.computes.seems_restarted(compute)) {
            self.computes.record_vanished(compute).await?;
        } else if is_unknown {
            return self.join(&launch.plan, options).await;
        } else if !is_lost || self.computes.is_still_served(compute).await {
            tokio::time::sleep(PAUSE).await;
        } else {
            // Its sessions go on when its host is back, unless a successor can take their place.
            let postgres = Some(launch.plan.timeline.tenant.postgres);
            let hints = PlacementHints { postgres, ..PlacementHints::default() };
            let successor = hosts::host(&self.nodes.roster(), hints).map(drop);
            match successor {
                Err(none) if !hosts::is_worth_waiting(&self.nodes.roster(), &none) => {
                    return Err(none);
                }
                Err(_) => tokio::time::sleep(PAUSE).await,
                Ok(()) => self.computes.record_lost(compute).await?,
            }
        }
        Ok(Outcome::Again(error))
    }

    /// Waits for a compute that another request recorded: it is starting, or has ended.
    async fn join(&self, plan: &ComputePlan, options: StartOptions) -> Result<Outcome> {
        let mut shown = plan.compute.timeline;
        shown.id = plan.compute.pin.map_or(shown.id, |pin| pin.timeline);
        let Some(timeline) = self.rows.get(&Timeline::at(shown)).await? else {
            return Ok(Outcome::Again(Error::not_found("its timeline was deleted")));
        };
        let launch = self.prepare(ComputePlan { timeline, ..plan.clone() });
        self.warm(&launch);
        Ok(match self.start(&launch, options).await? {
            Outcome::Refused(error) if error.kind() == ErrorKind::Unavailable => {
                Outcome::Refused(error)
            }
            Outcome::Refused(error) | Outcome::Elsewhere(error) => Outcome::Again(error),
            other => other,
        })
    }

    async fn read_spec(&self, launch: &Launch, options: StartOptions) -> Result<ComputeSpec> {
        let (storage, took) = launch.storage.clone().await;
        waits::add(took);
        let version = match self.version.current() {
            Some(version) => version,
            None => self.version.read().await?,
        };
        self.spec(version, &launch.plan, storage?, options)
    }

    async fn start(&self, launch: &Launch, options: StartOptions) -> Result<Outcome> {
        let plan @ ComputePlan { compute, timeline, label, .. } = &launch.plan;
        if plan.mode == ComputeMode::Writer && timeline.announcement.is_none() {
            let is_first = plan.first_members().is_some();
            let announced = self.history.search.announce_writer(timeline, is_first).await;
            announced.map_err(|error| error.context(format_args!("start {label}")))?;
        }
        let spec = match &launch.early_spec {
            Some(spec) => spec.clone(),
            None => self.read_spec(launch, options).await?,
        };
        let host = self.computes.host(compute);
        let error = match self.nodes.unless_down(compute.host, host.start(spec)).await {
            Ok(info) => return Ok(Outcome::Running(info)),
            Err(error) => error,
        };
        // Only the answer may be lost, or another controller may have joined this start and succeeded.
        let host_answers = match self.computes.cancel_start(compute).await {
            Ok(Some(info)) => return Ok(Outcome::Running(info)),
            answer => answer.is_ok(),
        };
        if host_answers && error.kind() == ErrorKind::NotFound {
            self.computes.record_over(compute).await?;
        } else if host_answers {
            self.computes.record_gone(compute).await?;
        } else if !self.nodes.is_reached_by_another_controller(compute.host) {
            self.computes.record_lost(compute).await?;
        }
        Ok(match error.kind() {
            _ if !host_answers => Outcome::Elsewhere(error),
            ErrorKind::Busy => Outcome::Elsewhere(error),
            ErrorKind::Conflict if options.may_decline => Outcome::Declined(error),
            // The branch was reset or the compute stopped while it started.
            ErrorKind::Superseded | ErrorKind::NotFound => {
                tokio::time::sleep(PAUSE).await;
                Outcome::Again(error)
            }
            _ => Outcome::Refused(error),
        })
    }
}
