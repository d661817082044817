//! Repeats a wake, on other hosts if need be, until a compute runs.

use std::time::{Duration, Instant};

use silt_base::{Context, Error, ErrorKind, NodeName, PostgresVersion, Result};
use silt_wire::ComputeMode;
use silt_wire::protocol::compute::{ComputeInfo, host_is_stopping};

use super::launch::Outcome;
use super::{Occasion, Recorded, WAKE_TIMEOUT, Waker};
use crate::branches::BranchPath;
use crate::cluster::hosts::{self, PlacementHints};
use crate::metrics::METRICS;
use crate::rows::Compute;

const PAUSE_FOR_HOST: Duration = Duration::from_millis(250);
/// How many hosts may fail to start a branch before the fault is taken to be the branch's.
const REFUSALS_MAX: usize = 3;
/// How many hosts may decline a start before one must make room for it.
const DECLINES_MAX: usize = 4;

impl Waker {
    /// Returns a compute of the branch that takes connections.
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
        let is_gateway_in_url = self.logins.gateway_address.is_none();
        let (controller, mut postgres) = (Some(self.nodes.me()), None);
        loop {
            // Hosts that have declined are asked again once no other is left.
            let mut tried = [&avoid[..], &declined].concat();
            let has_choice = declined.len() < DECLINES_MAX && self.has_other_host(postgres, &tried);
            let shunned = if has_choice { &tried } else { &avoid };
            let hints = PlacementHints {
                gateway,
                is_gateway_in_url,
                controller,
                avoid: shunned,
                ..Default::default()
            };
            let launch = match self.record_wake(path, occasion, hints).await {
                Err(error)
                    if began.elapsed() <= WAKE_TIMEOUT
                        && hosts::is_worth_waiting(&self.nodes.roster(), &error) =>
                {
                    tokio::time::sleep(PAUSE_FOR_HOST).await;
                    continue;
                }
                Err(error) => return Err(error),
                Ok(Recorded::SilentHost(host)) => {
                    avoid.push(host);
                    continue;
                }
                Ok(Recorded::Compute(launch)) => launch,
            };
            let (plan, host) = (&launch.plan, launch.plan.compute.host);
            if plan.mode == ComputeMode::Writer {
                let announced = self.announcements.finish(&plan.timeline, Some(path.name)).await;
                announced.context(format_args!("start {path}"))?;
            }
            if plan.new_lease.is_some() {
                postgres = Some(plan.timeline.tenant.postgres);
            }
            tried.push(host);
            let may_decline = has_choice && self.has_other_host(postgres, &tried);
            let failure = match self.reach(&launch, may_decline).await? {
                Outcome::Running(info) => {
                    METRICS.wake_seconds.observe(began.elapsed().as_secs_f64());
                    if plan.new_lease.is_some() {
                        self.nodes.roster().note_start(host, &refusals);
                    }
                    return Ok((launch.plan.compute, info));
                }
                Outcome::Refused(error) => {
                    tracing::debug!(%host, %error, "cannot start {path}");
                    avoid.push(host);
                    refusals.push(host);
                    let is_worth_it =
                        refusals.len() < REFUSALS_MAX && began.elapsed() <= WAKE_TIMEOUT;
                    if !is_worth_it || !self.has_other_host(postgres, &avoid) {
                        return Err(error.context(format_args!("start {path}")));
                    }
                    error
                }
                Outcome::Elsewhere(error) => {
                    avoid.push(host);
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
                Outcome::Declined(error) => {
                    declined.push(host);
                    error
                }
                Outcome::Again(error) => error,
            };
            if began.elapsed() > WAKE_TIMEOUT {
                return Err(Error::unavailable(format_args!("cannot wake {path}: {failure}")));
            }
        }
    }

    pub(super) fn has_other_host(
        &self,
        postgres: Option<PostgresVersion>,
        avoid: &[NodeName],
    ) -> bool {
        let hints = PlacementHints { postgres, avoid, ..PlacementHints::default() };
        hosts::host(&self.nodes.roster(), hints).is_ok()
    }
}
