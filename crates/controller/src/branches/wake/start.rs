//! Has a host start a compute that the catalog has recorded, or finds it running.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use silt_base::{ComputeId, Error, ErrorKind, Lineage, Result};
use silt_wire::protocol::compute::{BranchSpec, ComputeInfo, ComputeSpec, LogOwner};
use silt_wire::protocol::control::Login;
use silt_wire::protocol::pages::Routes;
use silt_wire::{Access, Principal};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::{BranchPath, Waker};
use crate::cluster::hosts::{self, Wishes};
use crate::rows::{Branch, Compute, Timeline};

const PAUSE: Duration = Duration::from_millis(50);
/// A start that takes longer is tried on another host, if one is ready. A usual one takes 30 ms, and
/// one of a tenant that is only in object storage 300 ms.
const SLOW_START: Duration = Duration::from_millis(750);
/// How long a request waits for a host before it looks again whether the start has been moved.
const BRIEFLY: Duration = Duration::from_millis(250);

/// What a host must be told of a timeline. It is read while the compute's rows are committed.
pub(super) struct Preparation {
    reads: AbortOnDropHandle<Result<(Arc<Lineage>, Routes)>>,
    is_first_writer: bool,
}

/// The branch that a compute is for.
#[derive(Clone, Copy)]
pub(super) struct Woken<'a> {
    pub path: BranchPath<'a>,
    pub branch: &'a Branch,
}

/// How an attempt to reach a compute ended.
pub(super) enum Attempt {
    Running(ComputeInfo),
    /// Its host could not start it. The cause may lie in the host, or in the branch.
    Refused(Error),
    /// Its host is full or does not answer, so the next attempt should pick another if it can.
    Elsewhere(Error),
    /// Its host is still starting it, or is slow. If it is gone by the next attempt, that should pick
    /// another host if it can.
    Late,
    Again(Error),
}

impl Waker {
    pub(super) fn prepare(&self, timeline: Timeline, is_first_writer: bool) -> Preparation {
        let (history, shards) = (self.history.clone(), self.shards.clone());
        let reads = tokio::spawn(async move {
            let routes = shards.routes(timeline.tenant.id);
            let (ancestry, routes) = tokio::try_join!(history.ancestry(&timeline), routes)?;
            Ok((ancestry.lineage(), routes))
        });
        Preparation { reads: AbortOnDropHandle::new(reads), is_first_writer }
    }

    pub(super) async fn reach(
        &self,
        branch: Woken<'_>,
        compute: &Compute,
        fresh: Option<Preparation>,
    ) -> Result<Attempt> {
        if let Some(preparation) = fresh {
            return self.start(branch, compute, preparation).await;
        }
        let error = match timeout(BRIEFLY, self.computes.inspect(compute)).await {
            Ok(Ok(info)) => return Ok(Attempt::Running(info)),
            Ok(Err(error)) => error,
            Err(_) if !self.computes.has_lost_host(compute) => return Ok(Attempt::Late),
            Err(_) => Error::unavailable(format_args!("{} is down", compute.host)),
        };
        // A host that misses one call may be serving clients, so it is given until it is down.
        if self.computes.has_lost_host(compute) {
            self.computes.record_gone(compute).await?;
        } else if error.kind() == ErrorKind::NotFound {
            return self.join(branch, compute).await;
        } else {
            sleep(PAUSE).await;
        }
        Ok(Attempt::Again(error))
    }

    /// Waits for a compute that another request recorded: it is starting, or has ended.
    async fn join(&self, branch: Woken<'_>, compute: &Compute) -> Result<Attempt> {
        let mut shown = compute.timeline;
        shown.id = compute.pin.map_or(shown.id, |pin| pin.timeline);
        let Some(timeline) = self.rows.get(&Timeline::at(shown)).await? else {
            return Ok(Attempt::Again(Error::not_found("its timeline was deleted")));
        };
        Ok(match self.start(branch, compute, self.prepare(timeline, false)).await? {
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
    ) -> Result<Attempt> {
        let access = compute.read_only_at().map_or(Access::Write, Access::ReadAt);
        let spec = self.spec(branch, compute.id, access, preparation).await?;
        let spec = ComputeSpec { host_boot: Some(compute.host_boot), ..spec };
        let host = self.computes.host(compute);
        let started = tokio::select! {
            biased;
            started = self.nodes.unless_down(compute.host, host.start(spec)) => started,
            () = self.until_withdrawn(branch, compute) => {
                self.computes.record_gone(compute).await?;
                let slow = format_args!("{} took over {SLOW_START:?} to start it", compute.host);
                return Ok(Attempt::Elsewhere(Error::unavailable(slow)));
            }
        };
        let error = match started {
            Ok(info) => return Ok(Attempt::Running(info)),
            Err(error) => error,
        };
        let host_answers = self.computes.kill(compute).await.is_ok();
        self.computes.record_gone(compute).await?;
        Ok(match error.kind() {
            _ if !host_answers => Attempt::Elsewhere(error),
            ErrorKind::Busy => Attempt::Elsewhere(error),
            // The branch was reset, the host restarted, or the compute stopped while it started.
            ErrorKind::Superseded | ErrorKind::NotFound => {
                sleep(PAUSE).await;
                Attempt::Again(error)
            }
            _ => Attempt::Refused(error),
        })
    }

    /// A host that is dead, cut off, starved or stuck in its disk looks the same from here, and
    /// checks take seconds to tell. A compute that has not started has nothing to lose.
    async fn until_withdrawn(&self, branch: Woken<'_>, compute: &Compute) {
        sleep(SLOW_START).await;
        let postgres = Some(branch.path.tenant.postgres());
        let others = Wishes { postgres, avoid: &[compute.host], ..Wishes::default() };
        self.nodes.roster().note_lag(compute.host);
        let is_any_ready = hosts::is_any_ready(&self.nodes.roster(), others);
        // Even a busy host is better than a silent one.
        let is_worth_it = is_any_ready
            || self.has_other_host(branch.path.tenant, others.avoid)
                && !self.computes.is_prompt(compute.host, BRIEFLY).await;
        if !is_worth_it
            || !self.computes.may_move_start(compute.timeline.id)
            || !self.withdraw(compute).await
        {
            std::future::pending().await
        }
    }

    /// `false` if the host says that it has just started. A silent host gets the request later, or
    /// the answer to its next report stops the compute. Should that win an election first, it
    /// deposes its successor, which costs sessions and no commit.
    async fn withdraw(&self, compute: &Compute) -> bool {
        let (host, id) = (self.computes.host(compute), compute.id);
        let withdrawal = tokio::spawn(async move { host.withdraw(id).await });
        !matches!(timeout(BRIEFLY, withdrawal).await, Ok(Ok(Ok(false))))
    }

    pub(super) async fn spec(
        &self,
        Woken { path, branch }: Woken<'_>,
        id: ComputeId,
        access: Access,
        Preparation { reads, is_first_writer }: Preparation,
    ) -> Result<ComputeSpec> {
        let (lineage, routes) = reads.await.map_err(Error::internal)??;
        let read_only_at = if let Access::ReadAt(at) = access { Some(at) } else { None };
        let issued_at = SystemTime::now();
        let bearer = Principal::Compute { id, lineage: lineage.clone(), access, issued_at };
        let token = self.secrets.sign(&bearer)?;
        let (label, is_fork) = (path.to_string(), branch.is_fork());
        let stand_ins = match is_fork {
            true => self.shards.stand_ins(lineage.tenant, &routes),
            false => Vec::new(),
        };
        Ok(ComputeSpec {
            host_boot: None,
            id,
            label,
            lineage,
            access,
            is_fork,
            is_first_writer,
            has_shared_image: !path.tenant.owns_image,
            routes,
            stand_ins,
            token,
            branch: BranchSpec {
                log_owner: LogOwner {
                    branch_id: branch.id.0,
                    is_open_to_forks_only: branch.is_open_to_forks_only(),
                },
                database: path.tenant.database.clone(),
                settings: branch.settings().clone(),
                has_superuser: branch.has_superuser(),
                password: self.logins.password(branch, Login::OWNER_ROLE, read_only_at)?,
            },
        })
    }
}
