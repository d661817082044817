//! Has a host start a compute that the catalog has recorded, or finds it running.

use std::sync::LazyLock;
use std::time::Duration;

use silt_base::waits::{self, Waits};
use silt_base::{BootId, ClusterVersion, Error, ErrorKind, Lsn, Result, Term, planted};
use silt_wire::protocol::compute::{ComputeInfo, ComputeSpec};
use silt_wire::protocol::pages::Routes;
use silt_wire::{Access, Principal};
use tokio_util::task::AbortOnDropHandle;

use super::announcements::Outcome;
use super::{BranchPath, Waker};
use crate::history::Ancestry;
use crate::rows::{Compute, Disposability, Timeline};

static BOOT: LazyLock<BootId> = LazyLock::new(BootId::generate);

const PAUSE: Duration = Duration::from_millis(50);

/// What a host must be told of a timeline. It is read while the compute's rows are committed.
pub(super) struct Preparation {
    reads: AbortOnDropHandle<(Result<(Ancestry, Routes)>, Waits)>,
    pub timeline: Timeline,
    is_first_writer: bool,
    awaits_announcement: bool,
}

/// The branch that a compute is for.
#[derive(Clone, Copy)]
pub(super) struct Woken<'a> {
    pub path: BranchPath<'a>,
    pub is_fork: bool,
    pub is_protected: bool,
    pub has_superuser: bool,
    pub is_app_ordinary: bool,
    pub disposability: Disposability,
}

/// How an attempt to reach a compute ended.
pub(super) enum Attempt {
    Running(ComputeInfo),
    /// Its host could not start it. The cause may lie in the host, or in the branch.
    Refused(Error),
    /// Its host is full or does not answer, so the next attempt should pick another if it can.
    Elsewhere(Error),
    /// Its host is short of memory, and would make room only if no other will do.
    Declined(Error),
    Again(Error),
}

impl Waker {
    pub(super) fn prepare(&self, timeline: Timeline, is_first_writer: bool) -> Preparation {
        let (history, shards) = (self.history.clone(), self.shards.clone());
        let row = timeline.clone();
        let reads = tokio::spawn(waits::apart(async move {
            let routes = shards.routes(timeline.tenant.id);
            let at = if is_first_writer { timeline.start } else { Lsn::MAX };
            tokio::try_join!(history.ancestry(&timeline), routes).inspect(|(ancestry, routes)| {
                shards.residency.warm_beside(ancestry.lineage(), routes.clone(), at);
            })
        }));
        let reads = AbortOnDropHandle::new(reads);
        Preparation { reads, timeline: row, is_first_writer, awaits_announcement: false }
    }

    /// Starts a new fork's writer beside its announcement, and lets clients in once that is made.
    pub(super) async fn start_ahead(
        &self,
        branch: Woken<'_>,
        compute: &Compute,
        preparation: Preparation,
        announcement: Outcome,
    ) -> Result<Attempt> {
        let postgres = preparation.timeline.tenant.postgres;
        let may_decline = self.has_other_host(Some(postgres), &[compute.host]);
        let preparation = Preparation { awaits_announcement: true, ..preparation };
        let admit = || async {
            announcement.clone().await.0?;
            self.computes.admit_clients(compute).await
        };
        let (attempt, admitted) = tokio::join!(
            self.start(branch, compute, preparation, may_decline),
            waits::uncounted(admit())
        );
        // That may have overtaken the start. After any other failure, the first login's wake admits.
        if admitted.is_err() && matches!(attempt, Ok(Attempt::Running(_))) {
            admit().await.ok();
        }
        attempt
    }

    /// A writer's announcement must not be due.
    pub(super) async fn reach(
        &self,
        branch: Woken<'_>,
        compute: &Compute,
        fresh: Option<Preparation>,
        may_decline: bool,
    ) -> Result<Attempt> {
        if let Some(preparation) = fresh {
            return self.start(branch, compute, preparation, may_decline).await;
        }
        let error = match self.computes.admit_clients(compute).await {
            Ok(info) => return Ok(Attempt::Running(info)),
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
            return self.join(branch, compute, may_decline).await;
        } else if !is_lost || self.computes.is_still_served(compute).await {
            tokio::time::sleep(PAUSE).await;
        } else if let Some(claim) = self.branches.end_lease_unheard(compute).await? {
            self.computes.check_holder(&claim).await?;
            tokio::time::sleep(PAUSE).await;
        }
        Ok(Attempt::Again(error))
    }

    /// Waits for a compute that another request recorded: it is starting, or has ended.
    async fn join(
        &self,
        branch: Woken<'_>,
        compute: &Compute,
        may_decline: bool,
    ) -> Result<Attempt> {
        let mut shown = compute.timeline;
        shown.id = compute.pin.map_or(shown.id, |pin| pin.timeline);
        let Some(timeline) = self.rows.get(&Timeline::at(shown)).await? else {
            return Ok(Attempt::Again(Error::not_found("its timeline was deleted")));
        };
        Ok(match self.start(branch, compute, self.prepare(timeline, false), may_decline).await? {
            Attempt::Refused(error) if error.kind() == ErrorKind::Unavailable => {
                Attempt::Refused(error)
            }
            Attempt::Refused(error) | Attempt::Elsewhere(error) => Attempt::Again(error),
            other => other,
        })
    }

    async fn start(
        &self,
        branch: Woken<'_>,
        compute: &Compute,
        preparation: Preparation,
        may_decline: bool,
    ) -> Result<Attempt> {
        if compute.pin.is_none() && preparation.timeline.announcement.is_none() {
            let Preparation { timeline, is_first_writer, .. } = &preparation;
            let announced = self.history.search.announce_writer(timeline, *is_first_writer).await;
            announced.map_err(|error| error.context(format_args!("start {}", branch.path)))?;
        }
        let mut released = Term(0);
        let is_later_writer = compute.pin.is_none() && !preparation.is_first_writer;
        if is_later_writer && branch.disposability.may_have_claim() {
            match Box::pin(self.branches.clear_way_for(compute, &preparation.timeline)).await {
                Ok(term) => released = term,
                Err(error) => return self.computes.record_gone(compute).await.and(Err(error)),
            }
        }
        let spec = self.spec(branch, compute, preparation, may_decline, released).await?;
        let host = self.computes.host(compute);
        let error = match self.nodes.unless_down(compute.host, host.start(spec)).await {
            Ok(info) => return Ok(Attempt::Running(info)),
            Err(error) => error,
        };
        // Only the answer may be lost, or another controller may have joined this start and succeeded.
        let host_answers = match self.computes.cancel_start(compute).await {
            Ok(Some(info)) => return Ok(Attempt::Running(info)),
            answer => answer.is_ok(),
        };
        if host_answers && error.kind() == ErrorKind::NotFound {
            self.computes.record_over(compute).await?;
        } else if host_answers {
            self.computes.record_gone(compute).await?;
        } else if !self.nodes.is_reached_by_another_controller(compute.host) {
            self.branches.end_lease_unheard(compute).await?;
        }
        Ok(match error.kind() {
            _ if !host_answers => Attempt::Elsewhere(error),
            ErrorKind::Busy => Attempt::Elsewhere(error),
            ErrorKind::Conflict if may_decline => Attempt::Declined(error),
            // The branch was reset or the compute stopped while it started.
            ErrorKind::Superseded | ErrorKind::NotFound => {
                tokio::time::sleep(PAUSE).await;
                Attempt::Again(error)
            }
            _ => Attempt::Refused(error),
        })
    }

    async fn spec(
        &self,
        branch: Woken<'_>,
        compute: &Compute,
        Preparation { reads, is_first_writer, awaits_announcement, .. }: Preparation,
        may_decline: bool,
        released_claim: Term,
    ) -> Result<ComputeSpec> {
        let (read, took) = reads.await.map_err(Error::internal)?;
        waits::add(took);
        let (id, (ancestry, routes)) = (compute.id, read?);
        let lineage = ancestry.lineage();
        let access = compute.read_only_at().map_or(Access::Write, Access::ReadAt);
        let hours_old = if planted::is_on("hours-pass-at-once") { 13 } else { 0 };
        let issued_at = self.history.clocks.date_of_issue() - Duration::from_hours(hours_old);
        let bearer = Principal::Compute { id, lineage: lineage.clone(), access, issued_at };
        let token = self.secrets.sign(&bearer)?;
        let (label, is_fork) = (branch.path.to_string(), branch.is_fork);
        let stand_ins = match is_fork {
            true => self.shards.stand_ins(&lineage, &routes),
            false => Vec::new(),
        };
        let version = match self.version.current() {
            Some(version) => version,
            None => self.version.read().await?,
        };
        Ok(ComputeSpec {
            id,
            label,
            lineage,
            access,
            is_fork,
            is_protected: branch.is_protected,
            has_superuser: branch.has_superuser,
            is_app_ordinary: branch.is_app_ordinary && !planted::is_on("starts-of-0.2"),
            follows_origins: version >= ClusterVersion::RECORDED_ENDINGS,
            is_disposable: branch.disposability == Disposability::Disposable
                && planted::is_on("forks-are-disposable"),
            released_claim,
            may_decline,
            is_first_writer,
            awaits_announcement,
            is_from_0_1: ancestry.is_from_0_1(),
            controller_boot: *BOOT,
            routes,
            stand_ins,
            token,
        })
    }
}
