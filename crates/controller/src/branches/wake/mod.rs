//! Finds a branch's compute, or records a new one and has its host start it.

mod announcements;
mod start;

use std::sync::Arc;
use std::time::{Duration, Instant};

use silt_api::{CreateBranch, Timestamp};
use silt_base::{
    ComputeId, Context, Error, ErrorKind, Generation, Lsn, Membership, NodeName, PostgresVersion,
    Result, waits,
};
use silt_wire::Secrets;
use silt_wire::protocol::compute::{ComputeInfo, host_is_stopping};
use silt_wire::protocol::control::{Login, Lookup, Password};

pub use self::announcements::Announcements;
use self::start::{Attempt, Preparation, Woken};
use super::sanitizing::{check_login, is_app_ordinary};
use super::{BranchPath, Branches, Logins, is_for_a_run};
use crate::admission::Admitted;
use crate::cluster::hosts::{self, PlacementHints};
use crate::cluster::{Memberships, Nodes, Shards, placement, require_nodes, set_membership};
use crate::computes::Computes;
use crate::history::History;
use crate::metrics::METRICS;
use crate::migrations::VersionKeeper;
use crate::rollback::Verified;
use crate::rows::{
    Announcement, Branch, Compute, Decision, Holder, Receipt, RequestId, Rows, Slot, Tenant,
    Timeline, Transaction, Unconfirmed,
};

/// Long enough for a silent host to be found down, and shorter than a gateway waits.
const PATIENCE: Duration = Duration::from_secs(15);
const PAUSE_FOR_HOST: Duration = Duration::from_millis(250);
/// How many hosts may fail to start a branch before the fault is taken to be the branch's.
const REFUSALS_MAX: usize = 3;
/// How many hosts may decline a start before one must make room for it.
const DECLINES_MAX: usize = 4;
const DEPOSED_MAX: usize = 8;

/// Why a branch is woken.
#[derive(Clone, Copy)]
pub enum Occasion<'a> {
    /// Someone logged in as `role` with the password `proven`, read-only if `at` is given.
    Login {
        gateway: NodeName,
        role: &'a str,
        proven: &'a Password,
        at: Option<Lsn>,
        /// As of the login's look-up.
        stops: Option<u32>,
    },
    Start(RequestId),
    /// Starts a new writer even if there is one.
    Takeover(RequestId),
}

/// A compute that the catalog has recorded.
struct Reserved {
    compute: Compute,
    /// Set if this request recorded it.
    fresh: Option<Preparation>,
}

#[derive(Clone)]
pub struct Waker {
    pub rows: Rows,
    pub nodes: Arc<Nodes>,
    pub memberships: Arc<Memberships>,
    pub shards: Arc<Shards>,
    pub computes: Arc<Computes>,
    pub branches: Arc<Branches>,
    pub history: Arc<History>,
    pub logins: Arc<Logins>,
    pub secrets: Secrets,
    pub announcements: Arc<Announcements>,
    pub version: Arc<VersionKeeper>,
}

impl Waker {
    /// Forks a branch. Given a `place` among the wakes, it records a writer in the same transaction
    /// and returns its host, which starts it while the fork is confirmed. The fork needs no host: if
    /// none can start it now, the first connection wakes it.
    pub async fn fork(
        &self,
        tenant: &Tenant,
        wanted: &CreateBranch,
        request: RequestId,
        place: Option<Admitted>,
    ) -> Result<(Branch, Option<NodeName>)> {
        if place.is_some() {
            self.memberships.check_disks().await?;
        }
        let reserve = |transaction: &Transaction, timeline: Timeline| {
            place.as_ref()?;
            transaction.expect_absent(Slot::at(timeline.id, None));
            let slot = Slot::empty(timeline.id, None);
            let is_for_a_run = is_for_a_run(wanted);
            let hints = PlacementHints { is_for_a_run, ..Default::default() };
            let timeline = Verified::being_made(timeline);
            let reserved = self.record_writer(transaction, timeline, slot, hints).ok()?;
            // Beside the commit, which takes longer.
            let (nodes, host, id) = (self.nodes.clone(), reserved.compute.host, tenant.facts.id);
            Some((reserved, tokio::spawn(async move { nodes.check_way_to(host, id).await })))
        };
        let (branch, reserved) =
            self.branches.create_with(tenant, wanted, request, reserve).await?;
        let Some((Reserved { compute, fresh: Some(fresh) }, host_answers)) = reserved else {
            // This may be a repeat of a request whose controller has failed, and its zone with it.
            let home = hosts::home(&self.nodes.roster(), tenant.facts.id);
            if let Some(home) = home.filter(|_| wanted.start) {
                self.nodes.check_way_to(home, tenant.facts.id).await;
            }
            return Ok((branch, None));
        };
        if !host_answers.await.map_err(Error::internal)?
            && self.has_other_host(Some(tenant.facts.postgres), &[compute.host])
        {
            // Nothing ties the fork to it, unless a repeat of this request has got further.
            self.branches.end_lease_unheard(&compute).await?;
            return Ok((branch, None));
        }
        // So the answer and the announcement share one raise.
        let decision = Decision(self.rows.commits());
        decision.note();
        let announcement = self.announcements.begin(&fresh.timeline, &branch.name, Some(decision));
        let (waker, tenant, name, host) =
            (self.clone(), tenant.clone(), branch.name.clone(), compute.host);
        let (disposability, has_superuser) = (branch.disposability, branch.grants_superuser());
        let is_app_ordinary = is_app_ordinary(&tenant, &branch, false);
        tokio::spawn(async move {
            let path = BranchPath { tenant: &tenant, name: &name };
            let branch = Woken {
                path,
                is_fork: true,
                is_protected: false,
                disposability,
                has_superuser,
                is_app_ordinary,
            };
            let start = waker.start_ahead(branch, &compute, fresh, announcement);
            match waits::operation("start_ahead", start).await {
                Ok(Attempt::Running(_)) => waker.nodes.roster().note_start(host, &[]),
                Ok(
                    Attempt::Refused(error)
                    | Attempt::Elsewhere(error)
                    | Attempt::Declined(error)
                    | Attempt::Again(error),
                )
                | Err(error) => {
                    tracing::debug!(%host, %error, "cannot start {} ahead", branch.path)
                }
            }
            drop(place);
        });
        Ok((branch, Some(host)))
    }

    /// A login's password, and the compute that [`Self::wake`] would have found at the same moment.
    pub async fn look_up(&self, path: BranchPath<'_>, login: &Login) -> Result<Lookup> {
        let rows = self.rows.speculative();
        let look_up = rows.transact(|transaction| async move {
            let branch = async {
                match login.at {
                    Some(_) => self.branches.unsettled(&transaction, path).await,
                    None => {
                        self.check_change_can_finish(&transaction, path).await?;
                        self.branches.settled(&transaction, path).await
                    }
                }
            };
            let (tenant, branch) = tokio::try_join!(path.tenant.check_alive(&transaction), branch)?;
            let slot = transaction.get(&Slot::at(branch.timeline, login.at)).await?;
            if slot.is_none() {
                // The wake that follows works on this guess too.
                transaction.prefetch(Timeline::at(branch.timeline_ref())).await?;
            }
            // Only someone who has proven the password is told of a refusal, by the wake.
            let allowed =
                check_login(&transaction, &tenant, &branch, &login.role, login.at).await?;
            let compute = slot.and_then(|slot| slot.current).filter(|compute| {
                allowed.is_ok()
                    && tenant.check_room_to_write(branch.is_production()).is_ok()
                    && !self.computes.has_lost_host(compute)
                    && !self.computes.seems_restarted(compute)
            });
            Ok(Lookup {
                password: self.logins.password(&branch, &login.role, login.at)?,
                placement: compute.map(|it| it.placement()),
                stops: Some(branch.stops),
                is_app_ordinary: is_app_ordinary(&tenant, &branch, login.at.is_some()),
            })
        });
        look_up.await
    }

    /// A gateway gives up on a look-up long before a seal fails, so its client would learn no reason.
    async fn check_change_can_finish(
        &self,
        transaction: &Transaction,
        path: BranchPath<'_>,
    ) -> Result<()> {
        if self.nodes.roster().all().all(|node| node.status.awaited.is_empty()) {
            return Ok(());
        }
        let changing = transaction.get(&path.key()).await?.filter(|it| it.change.is_some());
        let Some(branch) = changing else { return Ok(()) };
        let timeline = transaction.get(&Timeline::at(branch.timeline_ref())).await?;
        let membership = timeline.and_then(|timeline| timeline.membership);
        match membership.and_then(|it| self.nodes.roster().explain_stall(&it)) {
            Some(stall) => {
                Err(Error::unavailable(format_args!("{path} is being changed: {stall}")))
            }
            None => Ok(()),
        }
    }

    pub async fn wake(
        &self,
        path: BranchPath<'_>,
        occasion: Occasion<'_>,
    ) -> Result<(Compute, ComputeInfo)> {
        let began = Instant::now();
        let (mut avoid, mut declined, mut refusals) = (Vec::new(), Vec::new(), Vec::new());
        let gateway = match occasion {
            Occasion::Login { gateway, .. } => Some(gateway),
            Occasion::Start(_) | Occasion::Takeover(_) => None,
        };
        let mut postgres = None;
        loop {
            // Hosts that have declined are asked again once no other is left.
            let mut tried = [&avoid[..], &declined].concat();
            let has_choice = declined.len() < DECLINES_MAX && self.has_other_host(postgres, &tried);
            let shunned = if has_choice { &tried } else { &avoid };
            let hints = PlacementHints { gateway, avoid: shunned, ..PlacementHints::default() };
            let (Reserved { compute, fresh }, branch) =
                match self.reserve(path, occasion, hints).await {
                    Err(error)
                        if began.elapsed() <= PATIENCE
                            && hosts::is_worth_waiting(&self.nodes.roster(), &error) =>
                    {
                        tokio::time::sleep(PAUSE_FOR_HOST).await;
                        continue;
                    }
                    reserved => reserved?,
                };
            let is_fresh = fresh.is_some();
            postgres = fresh.as_ref().map(|it| it.timeline.tenant.postgres).or(postgres);
            tried.push(compute.host);
            let may_decline = has_choice && self.has_other_host(postgres, &tried);
            let failure = match self.reach(branch, &compute, fresh, may_decline).await? {
                Attempt::Running(info) => {
                    METRICS.wake_seconds.observe(began.elapsed().as_secs_f64());
                    if is_fresh {
                        self.nodes.roster().note_start(compute.host, &refusals);
                    }
                    return Ok((compute, info));
                }
                Attempt::Refused(error) => {
                    tracing::debug!(host = %compute.host, %error, "cannot start {path}");
                    avoid.push(compute.host);
                    refusals.push(compute.host);
                    let is_worth_it = refusals.len() < REFUSALS_MAX && began.elapsed() <= PATIENCE;
                    if !is_worth_it || !self.has_other_host(postgres, &avoid) {
                        return Err(error.context(format_args!("start {path}")));
                    }
                    error
                }
                Attempt::Elsewhere(error) => {
                    avoid.push(compute.host);
                    if !self.has_other_host(postgres, &avoid) {
                        if error.kind() == ErrorKind::Busy && error != host_is_stopping() {
                            return Err(error);
                        }
                        // The only host may be restarting.
                        avoid.clear();
                        tokio::time::sleep(PAUSE_FOR_HOST).await;
                    }
                    error
                }
                Attempt::Declined(error) => {
                    declined.push(compute.host);
                    error
                }
                Attempt::Again(error) => error,
            };
            if began.elapsed() > PATIENCE {
                return Err(Error::unavailable(format_args!("cannot wake {path}: {failure}")));
            }
        }
    }

    fn has_other_host(&self, postgres: Option<PostgresVersion>, avoid: &[NodeName]) -> bool {
        let hints = PlacementHints { postgres, avoid, ..PlacementHints::default() };
        hosts::host(&self.nodes.roster(), hints).is_ok()
    }

    /// The one transaction of a wake: it finds the compute, or picks a host, takes the lease and,
    /// the first time, picks the acceptors. Also says what its host must know of the branch.
    async fn reserve<'a>(
        &self,
        path: BranchPath<'a>,
        occasion: Occasion<'_>,
        hints: PlacementHints<'_>,
    ) -> Result<(Reserved, Woken<'a>)> {
        // A login's look-up has just brought most of the guesses up to date.
        let is_login = matches!(occasion, Occasion::Login { at: None, .. });
        let rows = if is_login { self.rows.speculative() } else { self.rows.clone() };
        let reserve = rows.transact(|transaction| async move {
            let (branch, timeline) = match occasion {
                Occasion::Login { at: Some(_), .. } => {
                    self.branches.open_to_read(&transaction, path).await?
                }
                _ => self.branches.open(&transaction, path).await?,
            };
            let row = timeline.clone();
            if let Occasion::Start(request) | Occasion::Takeover(request) = occasion {
                request.caller.require_access(&branch)?;
            }
            let tenant = path.tenant.check_alive(&transaction).await?;
            let is_read_only = matches!(occasion, Occasion::Login { at: Some(_), .. });
            if !is_read_only {
                tenant.check_room_to_write(branch.is_production())?;
            }
            if let Occasion::Login { role, at, .. } = occasion {
                check_login(&transaction, &tenant, &branch, role, at).await??;
            }
            let mut is_overtaken = matches!(occasion, Occasion::Login { stops: Some(seen), .. } if seen != branch.stops);
            let reserved = match occasion {
                Occasion::Login { role, proven, at, .. }
                    if self.logins.password(&branch, role, at)? != *proven =>
                {
                    Err(Error::denied("the password has changed"))
                }
                Occasion::Login { at: Some(at), .. } => {
                    let reserved = self.reserve_reader(&transaction, &timeline, at, hints).await?;
                    // So that a rotation of the passwords which has listed the computes runs again.
                    if reserved.fresh.is_some() {
                        transaction.touch(&branch);
                    }
                    Ok(reserved)
                }
                Occasion::Takeover(request) => {
                    let receipt = Receipt::find(&transaction, request).await?;
                    let annex = Receipt::annex_of(&transaction, request).await?;
                    path.check_same(&annex, branch.clone())?;
                    let (is_first, stops) = (receipt.is_none(), Some(branch.stops.to_string()));
                    let made = receipt.and_then(|it| it.made).or(stops.clone());
                    is_overtaken = made != stops;
                    transaction.put(&Receipt { made, ..Receipt::new(request) });
                    if is_first {
                        transaction.put(&Receipt::annex(request, branch.id));
                        path.audit(request, "compute.takeover").record(&transaction);
                    }
                    self.reserve_writer(&transaction, timeline, is_first, hints).await
                }
                _ => self.reserve_writer(&transaction, timeline, false, hints).await,
            }?;
            if let (Occasion::Start(request), Some(_)) = (occasion, &reserved.fresh) {
                // It has a receipt only once it has been answered.
                is_overtaken = Receipt::find(&transaction, request).await?.is_some();
            }
            if is_overtaken && reserved.fresh.is_some() {
                return Err(Error::superseded(format_args!("{path} has stopped since that request")));
            }
            let (is_fork, is_protected) = (branch.is_fork(), branch.safeguards.is_protected);
            Ok((
                reserved,
                Woken {
                    path,
                    is_fork,
                    is_protected,
                    disposability: branch.disposability,
                    has_superuser: branch.grants_superuser(),
                    is_app_ordinary: is_app_ordinary(&tenant, &branch, is_read_only),
                },
                row,
            ))
        });
        let (reserved, woken, timeline) = reserve.await?;
        if reserved.compute.pin.is_none() {
            let timeline = reserved.fresh.as_ref().map_or(&timeline, |it| &it.timeline);
            self.announcements
                .finish(timeline, path.name)
                .await
                .context(format_args!("start {path}"))?;
        }
        Ok((reserved, woken))
    }

    async fn reserve_writer(
        &self,
        transaction: &Transaction,
        timeline: Timeline,
        takes_over: bool,
        hints: PlacementHints<'_>,
    ) -> Result<Reserved> {
        let keys =
            (Slot::at(timeline.id, None), Unconfirmed::at(&Tenant::at(&timeline.tenant.name)));
        let (slot, arrival) = tokio::try_join!(transaction.get(&keys.0), transaction.get(&keys.1))?;
        let mut slot = slot.unwrap_or_else(|| Slot::empty(timeline.id, None));
        match slot.current.take() {
            Some(compute) if !takes_over => return Ok(Reserved { compute, fresh: None }),
            Some(_) if slot.deposed.len() >= DEPOSED_MAX => {
                return Err(Error::busy("too many deposed writers are still running"));
            }
            former => slot.deposed.extend(former),
        }
        let is_first_writer = timeline.membership.is_none();
        let timeline = self.history.search.verify(timeline).await?;
        if is_first_writer {
            self.memberships.check_disks().await?;
        } else if arrival.is_some() {
            // An old catalog would have the tenant deleted, and purge these commits with it. A
            // first writer waits later, when it is announced.
            let confirmed = Box::pin(self.history.search.rollback_guard.confirm()).await;
            confirmed.context("the tenant's undelete cannot be confirmed yet")?;
        }
        self.record_writer(transaction, timeline, slot, hints)
    }

    /// Writes nothing if it fails.
    fn record_writer(
        &self,
        transaction: &Transaction,
        timeline: Verified,
        slot: Slot,
        hints: PlacementHints<'_>,
    ) -> Result<Reserved> {
        let mut timeline = timeline.into_row();
        let compute = self.place(&timeline, hints)?;
        let is_first_writer = timeline.membership.is_none();
        if is_first_writer {
            let mut roster = self.nodes.roster();
            let members = placement::members(&roster)?;
            require_nodes(transaction, &roster, &members);
            members.iter().for_each(|member| roster.count_placed(member.node));
            let first = Membership { generation: Generation(1), members, successors: None };
            timeline.announcement = Some(Announcement::Due);
            set_membership(transaction, &roster, &mut timeline, first);
        }
        transaction.put(&compute);
        transaction.put(&Slot { current: Some(compute.clone()), ..slot });
        Ok(Reserved { compute, fresh: Some(self.prepare(timeline, is_first_writer)) })
    }

    async fn reserve_reader(
        &self,
        transaction: &Transaction,
        timeline: &Timeline,
        at: Lsn,
        hints: PlacementHints<'_>,
    ) -> Result<Reserved> {
        let slot = transaction.get(&Slot::at(timeline.id, Some(at))).await?;
        if let Some(compute) = slot.and_then(|slot| slot.current) {
            return Ok(Reserved { compute, fresh: None });
        }
        // The password shows that a controller found `at` to be the end of a saved record, so no
        // acceptor is asked. But garbage collection may have dropped it since.
        let point = self.history.kept_point(transaction, timeline, at).await?;
        let mut compute = self.place(timeline, hints)?;
        let pin = point.pin(Holder(compute.id.0));
        compute.pin = Some(pin);
        transaction.put(&pin);
        transaction.put(&compute);
        let slot = Slot::empty(timeline.id, Some(point.position));
        transaction.put(&Slot { current: Some(compute.clone()), ..slot });
        Ok(Reserved { compute, fresh: Some(self.prepare(point.timeline, false)) })
    }

    fn place(&self, timeline: &Timeline, hints: PlacementHints<'_>) -> Result<Compute> {
        let mut roster = self.nodes.roster();
        let fork_of = timeline.parent.map(|_| timeline.tenant.id);
        let controller = Some(self.nodes.me());
        let postgres = Some(timeline.tenant.postgres);
        let hints = PlacementHints { fork_of, controller, postgres, ..hints };
        let host = &hosts::host(&roster, hints)?.row;
        let compute = Compute {
            id: ComputeId::generate(),
            host: host.name,
            host_boot: host.boot,
            timeline: timeline.reference(),
            pin: None,
            created_at: Timestamp::now(),
            is_for_a_run: hints.is_for_a_run,
        };
        roster.count_placed(compute.host);
        Ok(compute)
    }
}
