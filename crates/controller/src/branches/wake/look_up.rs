//! Answers a gateway before its client has proven the password. It starts nothing.

use std::time::{Duration, Instant};

use silt_base::{ClusterVersion, Error, Result};
use silt_wire::ComputeMode;
use silt_wire::protocol::control::{Login, Lookup};
use silt_wire::protocol::gateway;

use super::{ComputePlan, WAKE_TIMEOUT, Waker, plan};
use crate::branches::BranchPath;
use crate::branches::logins::LoginPolicy;
use crate::branches::sanitizing::check_login;
use crate::rows::{Branch, Compute, Sanitized, Slot, Tenant, Timeline, Transaction};

const OFFER_TIMEOUT: Duration = Duration::from_secs(1);

impl Waker {
    /// A login's password, and the compute that [`Self::wake`] would have found at the same moment.
    pub async fn look_up(&self, path: BranchPath<'_>, login: &Login) -> Result<Lookup> {
        let (began, rows) = (Instant::now(), self.rows.speculative());
        while began.elapsed() <= WAKE_TIMEOUT {
            let read =
                |transaction| async move { self.read_login(&transaction, path, login).await };
            match rows.transact(read).await? {
                Ok(lookup) => return Ok(lookup),
                Err(changing) => Box::pin(self.await_change(path, &changing)).await?,
            }
        }
        Err(Error::unavailable(format_args!("{path} is being changed")))
    }

    /// Gives the branch instead, if the login must wait until that is in the middle of no change.
    async fn read_login(
        &self,
        transaction: &Transaction,
        path: BranchPath<'_>,
        login: &Login,
    ) -> Result<Result<Lookup, Branch>> {
        let (key, mode) = (path.key(), login.mode);
        let (tenant, branch) =
            tokio::try_join!(path.tenant.check_alive(transaction), transaction.get(&key))?;
        let branch = branch.ok_or_else(|| path.not_found())?;
        let must_wait = match mode {
            ComputeMode::Writer => branch.change.is_some(),
            // To finish a change takes a majority of acceptors, and a reader needs none.
            ComputeMode::ReadAt(_) => branch.is_reserved(),
        };
        if must_wait {
            return Ok(Err(branch));
        }
        let slot = transaction.get(&Slot::at(branch.timeline, mode)).await?;
        // Without a slot, the wake that follows works on this guess too.
        let timeline = match slot.is_none() || tenant.policy.sanitized == Sanitized::InPart {
            true => transaction.get(&Timeline::at(branch.timeline_ref())).await?,
            false => None,
        };
        let compute = slot.and_then(|slot| slot.current);
        self.lookup_of(&tenant, &branch, timeline.as_ref(), compute, login).map(Ok)
    }

    /// Sends the look-up of a fork that was just committed with the writer of `plan` to the gateways
    /// at which its first logins may arrive. If they overtake it, those gateways ask as usual.
    pub(super) fn offer_login(&self, tenant: &Tenant, branch: &Branch, plan: &ComputePlan) {
        // A gateway of the previous release would drop a connection for each offer.
        if self.version.current() < Some(ClusterVersion::LARGE_TENANTS) {
            return;
        }
        let login = Login {
            role: Login::OWNER_ROLE.into(),
            tenant: tenant.facts.name.clone(),
            branch: branch.name.clone(),
            mode: plan.mode,
        };
        let (timeline, compute) = (Some(&plan.timeline), Some(plan.compute.clone()));
        let Ok(lookup) = self.lookup_of(tenant, branch, timeline, compute, &login) else { return };
        for node in self.logins.first_gateways(branch, plan.compute.host) {
            let gateway = gateway::Client::new(self.logins.node.dialer(), node);
            let (login, lookup) = (login.clone(), lookup.clone());
            tokio::spawn(async move {
                gateway.with_timeout(OFFER_TIMEOUT).offer_login(login, lookup).await
            });
        }
    }

    /// `timeline` is needed if the tenant is sanitized in part.
    fn lookup_of(
        &self,
        tenant: &Tenant,
        branch: &Branch,
        timeline: Option<&Timeline>,
        compute: Option<Compute>,
        &Login { ref role, mode, .. }: &Login,
    ) -> Result<Lookup> {
        // Only someone who has proven the password is told of a refusal, by the wake.
        let is_allowed = plan::check_room(tenant, branch, mode).is_ok()
            && timeline.is_none_or(|it| check_login(tenant, branch, it, role, mode).is_ok());
        let compute = compute.filter(|compute| {
            is_allowed
                && !self.computes.has_lost_host(compute)
                && !self.computes.seems_restarted(compute)
        });
        Ok(Lookup {
            password: self.logins.password(branch, role, mode)?,
            placement: compute.map(|it| it.placement()),
            stops: Some(branch.stops),
            is_app_ordinary: LoginPolicy::of(tenant, branch, mode).is_app_ordinary,
        })
    }

    /// Finishes the change. A gateway gives up on a look-up long before a seal fails, and its client
    /// would learn no reason, so this fails at once if the acceptors are known to be stalled.
    async fn await_change(&self, path: BranchPath<'_>, changing: &Branch) -> Result<()> {
        if self.nodes.roster().all().any(|node| !node.status.awaited.is_empty())
            && let Some(timeline) = self.rows.get(&Timeline::at(changing.timeline_ref())).await?
            && let Some(membership) = timeline.membership
            && let Some(stall) = self.nodes.roster().explain_stall(&membership)
        {
            return Err(Error::unavailable(format_args!("{path} is being changed: {stall}")));
        }
        self.branches.get(path).await.map(drop)
    }
}
